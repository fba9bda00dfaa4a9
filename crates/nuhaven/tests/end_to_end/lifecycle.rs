//! The procedures of docs/operations.md, on a federation whose members publish throughout.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use nuhaven_client::types::Delivery;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{PortBlock, Process, assert_complete_history, spawn_nuhaven, wait_until};

const PUBLISHERS_PER_AGENCY: usize = 3;

struct Agency {
    name: String,
    directory: PathBuf,
    subscriber: Process,
    is_publishing: AtomicBool,
    /// Each payload that the node accepted, with its receipt.
    receipts: Mutex<Vec<(String, Value)>>,
}

impl Agency {
    /// Creates the agency's node and adds it to the roster draft in `root`.
    fn enrol(root: &Path, ports: &PortBlock, index: u16) -> Arc<Self> {
        let (name, port) = (format!("agency-{index}"), ports.base_port + 2 * index);
        let arguments =
            format!("init --json --dir {name} --listen 127.0.0.1:{port} --api-listen 127.0.0.1:{}", port + 1);
        let key = run_command(root, &arguments).read_fields("public_key").remove(0);
        let member = format!("--name {name} --public-key {key} --address 127.0.0.1:{port} --quota hub");
        run_command(root, &format!("roster add roster.bin {member}"));
        let directory = root.join(&name);
        let subscriber = spawn_nuhaven(&directory, "subscribe --json --aliases --config nuhaven.toml", b"");
        Arc::new(Self { name, directory, subscriber, is_publishing: true.into(), receipts: Mutex::default() })
    }

    fn spawn_command(&self, arguments: &str, input: &str) -> Process {
        spawn_nuhaven(&self.directory, &format!("{arguments} --json --config nuhaven.toml"), input.as_bytes())
    }

    fn start_node(&self) -> Process {
        fs::copy(self.directory.join("../roster.bin"), self.directory.join("roster.bin")).unwrap();
        assert_eq!(self.spawn_command("config check", "").expect_json()["name"], self.name);
        self.spawn_command("run", "")
    }

    /// Each thread publishes replies to the newest delivery, and repeats a failed command unchanged.
    fn start_publishers(self: &Arc<Self>) -> [thread::JoinHandle<()>; PUBLISHERS_PER_AGENCY] {
        std::array::from_fn(|publisher_index| {
            // The weak reference ends the thread if the test fails.
            let agency = Arc::downgrade(self);
            thread::spawn(move || {
                let (mut message_index, mut link_option) = (0, String::new());
                while let Some(agency) = agency.upgrade().filter(|agency| agency.is_publishing.load(Ordering::Relaxed))
                {
                    let payload = format!("{}-{publisher_index}-{message_index}", agency.name);
                    let arguments = format!("publish --timeout-ms 3000 --idempotency-key {payload} {link_option}");
                    let mut process = agency.spawn_command(&arguments, &payload);
                    if process.wait_for_exit().success() {
                        agency.receipts.lock().unwrap().push((payload, process.expect_json()));
                        message_index += 1;
                        if let Some(line) = agency.subscriber.read_stdout().lines().next_back() {
                            link_option = format!("--link {}", parse_record(line)["id"].as_str().unwrap());
                        }
                    } else {
                        let error = process.read_stderr();
                        assert!(error.contains("revoked") || error.contains("to retry without a duplicate"));
                    }
                }
            })
        })
    }

    fn count_saved(&self) -> usize {
        self.receipts.lock().unwrap().iter().filter(|(_, receipt)| receipt["state"] == "saved").count()
    }

    fn read_records(&self) -> Vec<Value> {
        self.subscriber.read_stdout().lines().map(parse_record).collect()
    }

    /// Returns the delivered payloads, and asserts that none is repeated.
    fn read_payloads(&self) -> BTreeSet<String> {
        let mut payloads = BTreeSet::new();
        for line in self.subscriber.read_stdout().lines().filter(|line| !line.starts_with(r#"{"alias":"#)) {
            let delivery: Delivery = serde_json::from_str(line).unwrap();
            let is_new = payloads.insert(String::from_utf8(delivery.decode_payload().unwrap()).unwrap());
            assert!(is_new && delivery.duplicate_of.is_none(), "{line}");
        }
        payloads
    }
}

/// Returns the fields of a delivery or alias record.
fn parse_record(line: &str) -> Value {
    let record: Value = serde_json::from_str(line).unwrap();
    record.get("alias").cloned().unwrap_or(record)
}

#[track_caller]
fn run_command(directory: &Path, arguments: &str) -> Process {
    spawn_nuhaven(directory, arguments, b"").expect_success()
}

fn sign_roster(root: &Path) {
    run_command(root, "roster sign roster.bin --key first.key");
    run_command(root, "roster sign roster.bin --key third.key");
}

/// Signs the draft, applies it at the first of `agencies`, and waits until all of them have it.
fn apply_roster(root: &Path, agencies: &[Arc<Agency>]) {
    sign_roster(root);
    let applied = agencies[0].spawn_command("roster apply ../roster.bin", "").expect_json();
    for agency in agencies {
        wait_until(&format!("{} has roster {applied}", agency.name), || {
            agency.spawn_command("status", "").expect_json()["roster_version"] == applied["version"]
        });
    }
}

#[track_caller]
fn wait_for_progress(agencies: &[Arc<Agency>]) {
    let initial_counts: Vec<_> = agencies.iter().map(|agency| agency.count_saved()).collect();
    for (agency, initial_count) in agencies.iter().zip(initial_counts) {
        wait_until(&format!("{} saves 10 more messages", agency.name), || agency.count_saved() >= initial_count + 10);
    }
}

fn stop_node(node: &mut Process) {
    node.send_signal(Signal::TERM);
    assert!(node.wait_for_exit().success());
}

#[test]
fn enrolment_revocation_rotation_and_restore_under_load_lose_nothing() {
    let (directory, ports) = (TempDir::new().unwrap(), PortBlock::new());
    let root = directory.path();

    // Five agencies enrol under a 2-of-3 authority.
    for name in ["first", "second", "third"] {
        run_command(root, &format!("roster keygen {name}.key"));
    }
    let authorities = "--authority first.key.pub --authority second.key.pub --authority third.key.pub";
    run_command(root, &format!("roster create roster.bin --threshold 2 {authorities}"));
    let mut agencies: Vec<_> = (0..5).map(|index| Agency::enrol(root, &ports, index)).collect();
    sign_roster(root);
    let mut nodes: Vec<_> = agencies.iter().map(|agency| agency.start_node()).collect();
    let mut publishers: Vec<_> = agencies.iter().flat_map(Agency::start_publishers).collect();
    wait_for_progress(&agencies);

    // A sixth joins.
    agencies.push(Agency::enrol(root, &ports, 5));
    apply_roster(root, &agencies[..5]);
    nodes.push(agencies[5].start_node());
    publishers.extend(agencies[5].start_publishers());
    wait_for_progress(&agencies);

    // One is revoked, and keeps trying to publish.
    let revoked = agencies.remove(4);
    run_command(root, "roster revoke roster.bin --name agency-4");
    apply_roster(root, &agencies);
    revoked.spawn_command("publish --timeout-ms 0", "after revocation").wait_for_exit();
    wait_for_progress(&agencies);

    // One rotates its key.
    let key = run_command(root, "init --json --dir new-key").read_fields("public_key").remove(0);
    run_command(root, &format!("roster rotate roster.bin --name agency-1 --public-key {key}"));
    apply_roster(root, &agencies[2..]);
    stop_node(&mut nodes[1]);
    fs::rename(root.join("new-key/node.key"), root.join("agency-1/node.key")).unwrap();
    nodes[1] = agencies[1].start_node();
    wait_for_progress(&agencies);

    // One loses its data directory, and later restores that outdated directory as a backup.
    let (data_directory, backup_directory) = (root.join("agency-2/data"), root.join("backup"));
    stop_node(&mut nodes[2]);
    fs::rename(&data_directory, &backup_directory).unwrap();
    nodes[2] = agencies[2].start_node();
    wait_for_progress(&agencies);
    stop_node(&mut nodes[2]);
    run_command(root, "storage verify backup");
    fs::remove_dir_all(&data_directory).and_then(|()| fs::rename(&backup_directory, &data_directory)).unwrap();
    nodes[2] = agencies[2].start_node();
    wait_for_progress(&agencies);

    agencies.iter().chain([&revoked]).for_each(|agency| agency.is_publishing.store(false, Ordering::Relaxed));
    publishers.into_iter().for_each(|publisher| publisher.join().unwrap());

    // A pending message must arrive too, unless its sender was revoked or lost its disk.
    let (mut expected_payloads, mut saved_ids) = (BTreeSet::new(), BTreeSet::new());
    for agency in agencies.iter().chain([&revoked]) {
        for (payload, receipt) in agency.receipts.lock().unwrap().iter() {
            if receipt["state"] == "saved" {
                saved_ids.insert(receipt["id"].as_str().unwrap().to_owned());
            } else if ["agency-2", "agency-4"].contains(&agency.name.as_str()) {
                continue;
            }
            expected_payloads.insert(payload.clone());
        }
    }
    for agency in &agencies {
        let description = format!("{} has all {} accepted payloads", agency.name, expected_payloads.len());
        wait_until(&description, || agency.read_payloads().is_superset(&expected_payloads));
    }
    let read_ids = |agency: &Agency| {
        BTreeSet::from_iter(agency.read_records().iter().map(|record| record["id"].as_str().unwrap().to_owned()))
    };
    wait_until("all members have the same messages", || {
        agencies.iter().all(|agency| read_ids(agency) == read_ids(&agencies[0]))
    });
    let ids = read_ids(&agencies[0]);
    assert!(ids.is_superset(&saved_ids) && ids.is_superset(&read_ids(&revoked)));
    for agency in &agencies {
        assert_complete_history(&agency.read_records(), &Vec::from_iter(ids.clone()));
        let messages = agency.read_records().into_iter().filter(|record| record.get("duplicate_of").is_none());
        let message_ids: Vec<_> = messages.map(|record| record["id"].as_str().unwrap().to_owned()).collect();
        let default_stream = run_command(&agency.directory, "subscribe --json --no-follow --config nuhaven.toml");
        assert_complete_history(&default_stream.read_json_lines(), &message_ids);
        assert!(!agency.read_payloads().contains("after revocation"));
        assert_eq!(agency.spawn_command("status", "").expect_json()["evidence_count"], 0);
    }
    println!("{} messages, of which {} have a saved receipt", ids.len(), saved_ids.len());
}
