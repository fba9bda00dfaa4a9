//! `nuhaven state`.

use rustix::process::Signal;

use crate::support::{Testnet, wait_until};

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
