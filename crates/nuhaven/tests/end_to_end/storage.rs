//! Unsaved updates in the data directory: their space, and the loss of a sector.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Testnet, wait_until};

const SECTOR_SIZE: usize = 4096;

fn list_data_files(testnet: &Testnet) -> Vec<PathBuf> {
    let entries = fs::read_dir(testnet.nodes[0].config.with_file_name("data")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Publishes 64 KiB of `byte` at node 0 without waiting.
fn accept_update(testnet: &Testnet, byte: u8) -> Value {
    fs::write(testnet.resolve_path("update.bin"), [byte; 65_536]).unwrap();
    testnet.spawn_client(0, "publish update.bin --json --timeout-ms 0").expect_json()
}

#[test]
fn lost_sector_of_an_update_in_the_last_sync_is_reported_and_fails_it() {
    for state in ["pending", "queued"] {
        let testnet = Testnet::start(4);
        let start_node = || {
            let node = testnet.spawn_client(0, "run");
            wait_until("the API answers", || testnet.spawn_client(0, "status").wait_for_exit().success());
            node
        };
        testnet.publish_message(0, b"first");
        (1..4).for_each(|index| testnet.kill_node(index));
        let restarted = (state == "queued").then(|| {
            testnet.kill_node(0);
            start_node()
        });
        let receipt = accept_update(&testnet, b'.');
        restarted.map_or_else(|| testnet.kill_node(0), drop);
        assert_eq!(receipt["state"], state);

        // Every copy loses a sector.
        let segment =
            list_data_files(&testnet).into_iter().find(|path| path.ends_with("0000000000000000.log")).unwrap();
        let mut content = fs::read(&segment).unwrap();
        let payload_sectors = content.chunks_mut(SECTOR_SIZE).filter(|sector| **sector == [b'.'; SECTOR_SIZE]);
        payload_sectors.step_by(15).for_each(|sector| sector.fill(0));
        fs::write(segment, content).unwrap();
        let mut verification = testnet.spawn_client(0, "storage verify");
        assert!(!verification.wait_for_exit().success());
        assert!(verification.read_stdout().contains("a payload in the outbox is damaged"), "{state}");

        let _nodes = (start_node(), [1, 2, 3].map(|index| testnet.spawn_client(index, "run")));
        let arguments = format!("outbox {} --wait --timeout-ms 60000", receipt["outbox_id"].as_str().unwrap());
        testnet.spawn_client(0, &arguments).expect_failure("unreadable");
    }
}

#[test]
fn pending_updates_use_the_working_space_and_prune_little_history() {
    const MAX_BYTES: u64 = 4 << 20;
    const PENDING_COUNT: u64 = 64;
    let testnet = Testnet::start_with(4, |node| {
        let text = fs::read_to_string(&node.config).unwrap();
        fs::write(&node.config, text.replace("max_size_mib = 0", "max_size_mib = 4")).unwrap();
    });
    let ids = Vec::from_iter((0..80).map(|_| testnet.publish_message(1, &[0; 65_536])));
    let has_message = |id: &String| {
        let history = testnet.spawn_client(0, "history --json --limit 1000").expect_success();
        history.read_fields("id").contains(id)
    };
    testnet.publish_message(0, b"first");
    wait_until("the first update is pruned", || !has_message(&ids[0]) && has_message(&ids[79]));

    (1..4).for_each(|index| testnet.signal_node(index, Signal::STOP));
    (0..PENDING_COUNT).for_each(|_| assert_eq!(accept_update(&testnet, 1)["state"], "pending"));
    let measure_directory =
        || list_data_files(&testnet).iter().flat_map(fs::metadata).map(|file| file.len()).sum::<u64>();
    wait_until("the updates have their copies", || measure_directory() > MAX_BYTES / 2 + 2 * PENDING_COUNT * 65_536);
    assert!(measure_directory() <= MAX_BYTES + 2 * 3 * PENDING_COUNT * 65_536);
    assert!(has_message(&ids[48]), "half of max_size_mib must remain history");
    (1..4).for_each(|index| testnet.signal_node(index, Signal::CONT));
}
