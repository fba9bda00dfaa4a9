//! `nuhaven state`.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Testnet, wait_until};

#[test]
fn follower_removes_entries_at_their_expiry_after_an_outage_and_at_a_revocation() {
    let testnet = Testnet::start(4);
    let publish_update = |options: &str| {
        testnet.spawn_client(0, &format!("publish --timeout-ms 60000 --priority urgent {options}")).expect_success()
    };
    let follower = testnet.spawn_client(3, "state --follow --json --min-priority urgent");
    let list_changes = || {
        let records = follower.read_json_lines().into_iter();
        let get_sign =
            |record: &Value| if record["leaves_filter"] == true || record["cancel"] == true { '-' } else { '+' };
        Vec::from_iter(records.map(|record| format!("{}{}", get_sign(&record), record["subject"].as_str().unwrap())))
    };
    publish_update("--subject kept");
    publish_update("--subject ended");
    wait_until("the follower has two entries", || list_changes().len() == 2);
    publish_update(&format!("--subject brief --expires {}", jiff::Timestamp::now() + Duration::from_secs(1)));
    wait_until("the expiry", || list_changes().len() == 4);

    testnet.kill_node(3);
    std::fs::remove_dir_all(testnet.resolve_path("testnet/node-0003/data")).unwrap();
    publish_update("--subject ended --cancel");
    publish_update("--subject added");
    let _node = testnet.spawn_client(3, "run");
    wait_until("the follower has the differences", || list_changes().len() == 6);
    publish_update("--subject last");
    wait_until("the follower continues", || list_changes().len() == 7);
    assert_eq!(list_changes(), ["+kept", "+ended", "+brief", "-brief", "+added", "-ended", "+last"]);
    assert!(follower.read_stderr().contains("changes are delayed"));

    testnet.spawn_command("roster revoke testnet/roster.bin --name node-0000").expect_success();
    testnet.spawn_command("roster sign testnet/roster.bin --yes --key testnet/testnet-authority.key").expect_success();
    testnet.spawn_client(1, "roster apply testnet/roster.bin").expect_success();
    wait_until("the revocation", || list_changes().len() == 10);
    assert_eq!(list_changes()[7..], ["-added", "-kept", "-last"]);
}

#[test]
fn feed_has_no_terminal_controls_and_keeps_its_text() {
    let (testnet, text) = (Testnet::start(1), "Route 9 \u{9b}2J \u{202e}nepo si Zürich");
    std::fs::write(testnet.resolve_path("closure.txt"), text).unwrap();
    testnet.spawn_client(0, "publish --timeout-ms 60000 --subject road/9 closure.txt").expect_success();
    let feed = testnet.spawn_client(0, "state --feed geojson").expect_success().read_stdout();
    assert!(!feed.contains(['\u{9b}', '\u{202e}']), "{feed:?}");
    assert_eq!(serde_json::from_str::<Value>(&feed).unwrap()["features"][0]["properties"]["text"], text);
}

#[test]
fn update_from_before_a_revocation_fails_at_the_reinstated_member() {
    let testnet = Testnet::start(5);
    testnet.publish_message(0, b"first");
    (1..5).for_each(|index| testnet.kill_node(index));
    testnet.spawn_client(0, "publish --timeout-ms 500 --subject road/9 /dev/null").wait_for_exit();
    assert!(testnet.spawn_client(0, "outbox --json").expect_success().read_stdout().contains("pending"));
    testnet.kill_node(0);
    let _nodes = Vec::from_iter((1..5).map(|index| testnet.spawn_client(index, "run")));
    let key = testnet.spawn_command("init --json --dir rotated").expect_success().read_fields("public_key").remove(0);
    for edit in ["revoke", &format!("rotate --public-key {key}")] {
        testnet.spawn_command(&format!("roster {edit} testnet/roster.bin --name node-0000")).expect_success();
        testnet
            .spawn_command("roster sign testnet/roster.bin --yes --key testnet/testnet-authority.key")
            .expect_success();
        wait_until("the roster is applied", || {
            testnet.spawn_client(1, "roster apply testnet/roster.bin").wait_for_exit().success()
        });
    }
    std::fs::rename(testnet.resolve_path("rotated/node.key"), testnet.resolve_path("testnet/node-0000/node.key"))
        .unwrap();
    let _member = testnet.spawn_client(0, "run");
    wait_until("the update has failed", || {
        let mut outbox = testnet.spawn_client(0, "outbox --json");
        outbox.wait_for_exit().success() && outbox.read_stdout().contains("before this member's revocation")
    });
    testnet.spawn_client(0, "publish --timeout-ms 60000 --subject road/9 /dev/null").expect_success();
}

#[test]
fn commands_that_the_testnet_prints_show_the_state_and_the_map() {
    let mut testnet = Testnet::start(4);
    testnet.supervisor.send_signal(Signal::INT);
    assert!(testnet.supervisor.wait_for_exit().success());
    testnet.supervisor = testnet.spawn_command("testnet");
    wait_until("the summary", || testnet.supervisor.read_stdout().contains("Ctrl-C"));
    let summary = testnet.supervisor.read_stdout();
    let commands =
        Vec::from_iter(summary.split("as a map:\n\n").nth(1).unwrap().lines().take_while(|line| !line.is_empty()));
    testnet.spawn_script(commands[0]).expect_success();
    testnet.wait_for_deliveries(3, 1);
    let output = testnet.spawn_script(&commands[1..].join(" && ")).expect_success().read_stdout_bytes();
    let map = std::fs::read_to_string(testnet.resolve_path("map.geojson")).unwrap();
    let output = String::from_utf8(output).unwrap();
    assert!(output.contains("| Bridge 2 is closed") && output.ends_with(&map), "{output}");
    assert_eq!(serde_json::from_str::<Value>(&map).unwrap()["features"][0]["geometry"]["type"], "Polygon");
    assert!(summary.contains(&format!("/#token={}&view=state", testnet.nodes[0].token)));
}

#[test]
fn state_prints_the_entries_near_a_point_and_follows_them_out_of_the_filter() {
    let testnet = Testnet::start(4);
    let publish_update = |options: &str| {
        let id =
            testnet.spawn_client(0, &format!("publish --timeout-ms 60000 {options}")).expect_success().read_stdout();
        id.trim().to_owned()
    };
    let (sydney, perth) = ("--bbox 151.1,-33.9,151.3,-33.8", "--bbox 115.8,-32.0,115.9,-31.9");
    publish_update(&format!("--subject road/1 {perth} /dev/null"));
    let closure = publish_update(&format!("--subject road/9 {sydney} /dev/null"));
    let command = "state --near -33.87,151.21,30000";
    let text = testnet.spawn_client(0, command).expect_success().read_stdout();
    assert!(text.contains("subject: road/9") && !text.contains("road/1"), "{text}");

    let follower = testnet.spawn_client(0, &format!("{command} --follow --json"));
    wait_until("the follower has the state", || !follower.read_json_lines().is_empty());
    testnet.publish_message(0, b"no subject");
    let moved = publish_update(&format!("--subject road/9 {perth} /dev/null"));
    wait_until("the follower has the change", || follower.read_json_lines().len() > 1);
    assert_eq!(follower.read_fields("id"), [closure, moved]);
    assert_eq!(follower.read_json_lines()[1]["leaves_filter"], true);

    (1..4).for_each(|index| testnet.signal_node(index, Signal::KILL));
    wait_until("the node is cut off", || !testnet.spawn_client(0, "state").wait_for_exit().success());
    testnet.spawn_client(0, "state").expect_failure("or pass --provisional");
    let provisional = testnet.spawn_client(0, "state --provisional --json").expect_success();
    assert!(provisional.read_json_lines().len() == 2 && provisional.read_stderr().contains("incomplete"));
}
