//! `nuhaven subscribe --checkpoint`.

use std::fs;

use nuhaven_node::Config;
use rustix::process::Signal;

use crate::support::{Testnet, assert_complete_history, select_node, wait_until};

/// Publishes concurrently at three nodes, so that the logs of different nodes interleave differently.
fn publish_concurrently(testnet: &Testnet, count_per_node: usize, inject_fault: impl FnOnce()) -> Vec<String> {
    std::thread::scope(|scope| {
        let publishers = [7, 8, 9].map(|index| {
            scope.spawn(move || {
                (0..count_per_node).map(|_| testnet.publish_message(index, b"update")).collect::<Vec<_>>()
            })
        });
        inject_fault();
        publishers.into_iter().flat_map(|publisher| publisher.join().unwrap()).collect()
    })
}

#[test]
fn subscriber_fails_over_from_killed_and_paused_nodes_under_load() {
    let testnet = Testnet::start(10);
    let nodes = [0, 1, 2].map(select_node).join(" ");
    let subscriber = testnet.spawn_command(&format!("subscribe --json --checkpoint checkpoint.json {nodes}"));
    let wait_for_records =
        |count| wait_until("the subscriber has the records", || subscriber.read_json_lines().len() >= count);

    let mut ids = Vec::new();
    for (index, signal) in [(0, Signal::KILL), (1, Signal::STOP)] {
        ids.extend(publish_concurrently(&testnet, 10, || {
            wait_for_records(ids.len() + 5);
            testnet.signal_node(index, signal);
        }));
        wait_for_records(ids.len());
        let expected_report = format!("connected to {}", testnet.nodes[index + 1].api);
        wait_until(&expected_report, || subscriber.read_stderr().contains(&expected_report));
    }
    testnet.signal_node(1, Signal::CONT);
    testnet.spawn_client(2, "subscribe --checkpoint checkpoint.json").expect_failure("another subscriber");

    subscriber.send_signal(Signal::TERM);
    let mut records = subscriber.expect_success().read_json_lines();
    ids.extend(publish_concurrently(&testnet, 1, || {}));
    let resumed = testnet.spawn_client(3, "subscribe --json --checkpoint checkpoint.json --limit 3");
    records.extend(resumed.expect_success().read_json_lines());
    assert_complete_history(&records, &ids);
}

#[test]
fn checkpoint_resumes_at_every_node_and_after_disk_loss() {
    let testnet = Testnet::start(10);
    let mut ids = publish_concurrently(&testnet, 10, || {});
    let mut records = Vec::new();
    for index in (0..10).rev() {
        let subscriber = testnet.spawn_client(index, "subscribe --json --checkpoint checkpoint.json --limit 2");
        records.extend(subscriber.expect_success().read_json_lines());
    }

    let subscriber = testnet.spawn_client(0, "subscribe --json --checkpoint checkpoint.json --limit 19");
    wait_until("the subscriber has the old messages", || subscriber.read_json_lines().len() >= 10);
    testnet.kill_node(0);
    fs::remove_dir_all(&testnet.nodes[0].data_directory).unwrap();
    ids.extend(publish_concurrently(&testnet, 3, || {}));
    let _node = testnet.spawn_client(0, "run");
    records.extend(subscriber.expect_success().read_json_lines());
    assert_complete_history(&records, &ids);
}

#[test]
fn killed_subscriber_resumes_without_gap() {
    let testnet = Testnet::start(10);
    let mut subscriber = testnet.spawn_client(0, "subscribe --json --checkpoint checkpoint.json");
    let ids = publish_concurrently(&testnet, 10, || {
        wait_until("the checkpoint has an entry", || {
            fs::read_to_string(testnet.resolve_path("checkpoint.json")).is_ok_and(|text| text.contains("seq"))
        });
        subscriber.send_signal(Signal::KILL);
        subscriber.wait_for_exit();
    });
    testnet.wait_for_deliveries(1, ids.len());
    let resumed = testnet.spawn_client(1, "subscribe --json --checkpoint checkpoint.json --no-follow");
    let (first_records, mut later_records) = (subscriber.read_json_lines(), resumed.expect_success().read_json_lines());
    assert!(later_records.len() < ids.len());
    later_records.retain(|record| first_records.iter().all(|first| first["id"] != record["id"]));
    assert_complete_history(&[first_records, later_records].concat(), &ids);
}

#[test]
fn pruned_checkpoint_is_refused_unless_gap_is_accepted() {
    let testnet = Testnet::start_with(5, |node| {
        let mut config = Config::load(&node.config).unwrap();
        config.retention.max_size_mib = 1;
        fs::write(&node.config, config.to_toml().unwrap()).unwrap();
    });
    let subscribe = |options| testnet.spawn_client(0, &format!("subscribe --json --no-follow --no-payload {options}"));
    subscribe("--checkpoint old.json --last 0").expect_success();
    let first_id = testnet.publish_message(1, b"the only message of this sender");
    testnet.wait_for_deliveries(0, 1);
    let ids: Vec<_> = (0..40).map(|_| testnet.publish_message(0, &[7; 65_536])).collect();
    for id in [&first_id, &ids[0]] {
        wait_until("the message is pruned", || {
            !testnet.spawn_client(0, &format!("get {id}")).wait_for_exit().success()
        });
    }

    subscribe("--checkpoint old.json").expect_failure("--accept-gap");
    let lines = subscribe("--checkpoint old.json --accept-gap").expect_success().read_json_lines();
    assert!(lines.iter().any(|line| line["gap"]["sender"] == "node-0001"), "{lines:?}");
    assert_eq!(lines.last().unwrap()["id"], ids[39]);

    let retained_ids = subscribe("--checkpoint new.json").expect_success().read_fields("id");
    assert!(!retained_ids.is_empty() && ids[1..].ends_with(&retained_ids));
    let next_id = testnet.publish_message(0, b"next");
    assert_eq!(subscribe("--checkpoint new.json").expect_success().read_fields("id"), [next_id]);
}

#[test]
fn invalid_and_foreign_checkpoints_are_refused_and_kept() {
    let testnet = Testnet::start(5);
    let path = testnet.resolve_path("checkpoint.json");
    let foreign = format!(r#"{{"federation":"{}","last_seen":[]}}"#, "0".repeat(32));
    for (content, expected_error) in
        [("", "not a checkpoint"), ("{\"a\":1}", "not a checkpoint"), (&foreign, "HTTP 409")]
    {
        fs::write(&path, content).unwrap();
        testnet.spawn_client(0, "subscribe --checkpoint checkpoint.json").expect_failure(expected_error);
        assert_eq!(fs::read_to_string(&path).unwrap(), content);
    }
}

#[test]
fn subscriber_loses_no_update_and_does_not_hang_after_all_nodes_are_restored_from_backups() {
    let mut testnet = Testnet::start(3);
    let restart_nodes = |testnet: &mut Testnet, script: &str| {
        testnet.supervisor.send_signal(Signal::INT);
        testnet.supervisor.wait_for_exit();
        testnet.spawn_script(&format!("for node in testnet/node-*; do {script}; done")).expect_success();
        testnet.restart_supervisor();
    };
    let publish_messages = |testnet: &Testnet| [0, 1, 2].map(|index| testnet.publish_message(index, b"update"));
    publish_messages(&testnet);
    (0..3).for_each(|index| drop(testnet.wait_for_deliveries(index, 3)));
    restart_nodes(&mut testnet, "cp -a $node/data $node/backup");
    publish_messages(&testnet);
    let subscriber = testnet.spawn_client(2, "subscribe --checkpoint feed.checkpoint");
    let read_checkpoint = || fs::read_to_string(testnet.resolve_path("feed.checkpoint")).unwrap_or_default();
    wait_until("each sender has a mark", || read_checkpoint().matches("ancestors").count() == 3);
    let checkpoint = read_checkpoint();
    drop(subscriber);

    restart_nodes(&mut testnet, "rm -r $node/data; mv $node/backup $node/data");
    let expected_ids = publish_messages(&testnet);
    (0..3).for_each(|index| drop(testnet.wait_for_deliveries(index, 6)));
    let spawn_subscriber = |index: usize, options: &str| {
        fs::write(testnet.resolve_path(&format!("{index}.checkpoint")), &checkpoint).unwrap();
        testnet.spawn_client(2, &format!("subscribe --json --checkpoint {index}.checkpoint {options}"))
    };
    let options = [&select_node(1), "--no-follow", "--accept-gap --limit 6", "--accept-gap --no-follow"];
    let [first, second, accepting @ ..] = [0, 1, 2, 3].map(|index| spawn_subscriber(index, options[index]));
    [first, second].into_iter().for_each(|subscriber| subscriber.expect_failure("restored from backups"));
    for subscriber in accepting {
        let ids = subscriber.expect_success().read_fields("id");
        assert!(expected_ids.iter().all(|id| ids.contains(id)), "{ids:?}");
    }
}
