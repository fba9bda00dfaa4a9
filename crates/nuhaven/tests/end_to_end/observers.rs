//! An observer behind a NAT.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde_json::json;

use crate::support::{Testnet, assert_complete_history, wait_until};

const VOTER_COUNT: usize = 4;
const CREW: &str = "--config crew/nuhaven.toml";

/// A symmetric NAT for every client of the voters. A voter sees only the port of a mapping, which forwards only that voter's
/// datagrams, and only after the client has sent one.
struct Nat {
    /// By voter, the address at which clients reach it.
    public_addresses: Vec<SocketAddr>,
    must_drop_mappings: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl Nat {
    fn start(voter_ports: Vec<u16>) -> Self {
        let bind_socket = || {
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            socket.set_nonblocking(true).map(|()| socket).unwrap()
        };
        let sockets = Vec::from_iter(voter_ports.iter().map(|_| bind_socket()));
        let public_addresses = sockets.iter().map(|socket| socket.local_addr().unwrap()).collect();
        let must_drop_mappings = Arc::new(AtomicBool::new(false));
        let flag = Arc::downgrade(&must_drop_mappings);
        let thread = thread::spawn(move || {
            let (mut mappings, mut buffer) = (HashMap::new(), [0; 65_536]);
            while let Some(flag) = flag.upgrade() {
                if flag.swap(false, Ordering::SeqCst) {
                    mappings.clear();
                }
                for (voter, socket) in sockets.iter().enumerate() {
                    while let Ok((size, client)) = socket.recv_from(&mut buffer) {
                        let mapping = mappings.entry((voter, client)).or_insert_with(|| {
                            let mapping = bind_socket();
                            mapping.connect(("127.0.0.1", voter_ports[voter])).map(|()| mapping).unwrap()
                        });
                        _ = mapping.send(&buffer[..size]);
                    }
                }
                for (&(voter, client), mapping) in &mappings {
                    while let Ok(size) = mapping.recv(&mut buffer) {
                        _ = sockets[voter].send_to(&buffer[..size], client);
                    }
                }
                thread::sleep(Duration::from_millis(1));
            }
        });
        Self { public_addresses, must_drop_mappings, thread }
    }

    fn drop_mappings(&self) {
        self.must_drop_mappings.store(true, Ordering::SeqCst);
        wait_until("the mappings are dropped", || !self.must_drop_mappings.load(Ordering::SeqCst));
    }

    fn stop(self) {
        drop(self.must_drop_mappings);
        self.thread.join().unwrap();
    }
}

fn apply_roster_edits(testnet: &Testnet, edits: &[String]) {
    let commands = edits.iter().map(String::as_str).chain(["sign --yes --key testnet/testnet-authority.key"]);
    commands.for_each(|command| {
        drop(testnet.spawn_command(&format!("roster {command} testnet/roster.bin")).expect_success())
    });
    testnet.spawn_client(0, "roster apply testnet/roster.bin").expect_success();
}

#[test]
fn observer_behind_a_nat_publishes_receives_and_becomes_a_voter() {
    let testnet = Testnet::start(VOTER_COUNT);
    let get_port = |index: usize| testnet.ports.base_port + 2 * index as u16;
    let (nat, crew_port) = (Nat::start((0..VOTER_COUNT).map(get_port).collect()), get_port(VOTER_COUNT));
    let mut ids = vec![testnet.publish_message(0, b"Evacuate zone 3")];

    let init =
        format!("init --json --dir crew --listen 127.0.0.1:{crew_port} --api-listen 127.0.0.1:{}", crew_port + 1);
    let public_key = testnet.spawn_command(&init).expect_json()["public_key"].as_str().unwrap().to_owned();
    let to_edit = |(index, address)| format!("update --name node-{index:04} --address {address}");
    let mut edits = Vec::from_iter(nat.public_addresses.iter().enumerate().map(to_edit));
    edits.push(format!("add --name crew --public-key {public_key} --role observer"));
    apply_roster_edits(&testnet, &edits);
    std::fs::copy(testnet.resolve_path("testnet/roster.bin"), testnet.resolve_path("crew/roster.bin")).unwrap();

    let run_client = |arguments: &str| testnet.spawn_command(&format!("{arguments} --json {CREW}"));
    let wait_for_mode = |expected: &str| {
        wait_until(&format!("the mode is {expected}"), || {
            let mut status = run_client("status");
            status.wait_for_exit().success() && status.read_json_lines()[0]["mode"] == expected
        })
    };
    let publish_at_crew = || {
        let receipt = run_client("publish --timeout-ms 60000").expect_json();
        assert_eq!(receipt["state"], "saved");
        receipt["id"].as_str().unwrap().to_owned()
    };
    let assert_history_at_crew = |ids: &[String]| {
        assert_complete_history(
            &run_client(&format!("subscribe --limit {}", ids.len())).expect_success().read_json_lines(),
            ids,
        )
    };
    let crew = testnet.spawn_command(&format!("run {CREW}"));
    wait_for_mode("observing");
    ids.extend([publish_at_crew(), testnet.publish_message(1, &[7; 60_000])]);
    assert_history_at_crew(&ids);
    let peers = testnet.spawn_client(2, "peers --json").expect_json()["peers"].take();
    let observer = &peers[VOTER_COUNT - 1];
    assert_eq!(
        [&observer["role"], &observer["in_sample"], &observer["child"]],
        [&json!("observer"), &json!(false), &json!(false)]
    );
    let receipts = testnet.spawn_client(2, &format!("receipts {} --json", ids[2])).expect_json();
    assert!(receipts["delivered"].as_array().unwrap().contains(&json!("crew")), "{receipts}");

    nat.drop_mappings();
    ids.push(testnet.publish_message(2, b"after the crew has changed its network"));
    assert_history_at_crew(&ids);

    // Four voters tolerate one fault, so these would stall if the crew were a fifth.
    drop(crew);
    testnet.kill_node(3);
    ids.push(testnet.publish_message(0, b"while the crew and a voter are down"));
    let _crew = testnet.spawn_command(&format!("run {CREW}"));
    wait_for_mode("observing");
    assert_history_at_crew(&ids);

    // Five voters need four votes, so these need that of the crew.
    apply_roster_edits(&testnet, &[format!("update --name crew --role voter --address 127.0.0.1:{crew_port}")]);
    wait_for_mode("voting");
    ids.extend([testnet.publish_message(1, b"with the vote of the crew"), publish_at_crew()]);
    assert_history_at_crew(&ids);
    assert_complete_history(&testnet.wait_for_deliveries(2, ids.len()).read_json_lines(), &ids);
    nat.stop();
}
