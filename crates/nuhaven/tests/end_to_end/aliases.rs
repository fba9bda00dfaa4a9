//! Commands that count records, on a log that ends with an alias.

use nuhaven_node::files::{read_key, read_roster};
use nuhaven_proto::message::{Content, Draft};
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::{KeyHash, MemberId, Seq, Slot};
use nuhaven_store::DiskFileSystem;

use crate::support::{Testnet, wait_until};

#[test]
fn aliases_count_only_if_they_are_printed() {
    let testnet = Testnet::start(4);
    testnet.kill_node(0);
    let config = nuhaven_node::Config::load(&testnet.nodes[0].config).unwrap();
    let federation = read_roster(&config.roster_file).unwrap().roster().federation;
    let file_system = DiskFileSystem::open(&config.data_directory).unwrap();
    let (mut writer, mut flusher, ..) =
        nuhaven_store::open(file_system, nuhaven_store::Config::new(rand::random())).unwrap();
    let (mut ids, delivered_at_micros) = (Vec::new(), jiff::Timestamp::now().as_microsecond() as u64);
    let mut links = Vec::new();
    for (incarnation, key) in [(1, "closure"), (2, "reply"), (3, "reply")] {
        let slot = Slot { sender: MemberId(0), seq: Seq::new(1, incarnation, 0) };
        let content =
            Content { key_hash: KeyHash::from_key(key.as_bytes()), links: links.clone(), ..Content::default() };
        let draft = Draft { federation, slot, content, ..Draft::default() };
        let message = draft.sign(&read_key(&config.key_file).unwrap()).unwrap();
        let notes = DeliveryNotes { delivered_at_micros, duplicate_of: ids.get(1).copied(), ..Default::default() };
        writer.append(Record::Message(&message));
        writer.append(Record::Delivery(message.header(), &notes));
        links.extend(ids.is_empty().then(|| message.header().reference()));
        ids.push(message.header().id());
    }
    writer.start_sync();
    flusher.flush_batches().unwrap();
    drop((writer, flusher));
    // A child that another test is spawning holds a copy of the lock until its `exec`.
    wait_until("the data directory is unlocked", || {
        testnet.spawn_client(0, "storage verify").wait_for_exit().success()
    });

    let _node = testnet.spawn_client(0, "run");
    wait_until("the node is ready", || {
        let mut process = testnet.spawn_client(0, "status --json");
        process.wait_for_exit().success() && process.expect_json()["state"] == "ready"
    });
    for command in ["history --json --limit 1", "subscribe --json --no-follow --last 1"] {
        assert_eq!(testnet.spawn_client(0, command).expect_success().read_fields("id"), [ids[1].to_string()]);
        let line = testnet.spawn_client(0, &format!("{command} --aliases")).expect_json();
        assert_eq!(line["alias"]["id"], ids[2].to_string());
    }
    let replies = testnet.spawn_client(0, &format!("replies {} --json --aliases", ids[0])).expect_success();
    assert_eq!(replies.read_json_lines()[1]["alias"]["id"], ids[2].to_string());
}
