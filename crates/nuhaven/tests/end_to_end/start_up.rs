//! What a start does with an edited configuration file and with other files in the data directory.

use std::{fs, path::Path};

use crate::support::{Process, Testnet, select_node, wait_until};

pub fn start_node(testnet: &Testnet) -> Process {
    let mut node = testnet.spawn_client(0, "run");
    wait_until("the node answers", || {
        assert!(node.is_running(), "the node has exited");
        testnet.spawn_client(0, "status").wait_for_exit().success()
    });
    node
}

/// Releases up to 0.2.0 do not write these files.
fn remove_token_markers(data_directory: &Path) {
    fs::remove_file(data_directory.join("explicit-tokens.marker")).unwrap();
    fs::remove_file(data_directory.with_added_extension("explicit-tokens.marker")).unwrap();
}

/// Returns a generated configuration as an operator would have written it.
fn remove_comments(text: &str) -> String {
    text.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect()
}

#[test]
fn default_tokens_apply_only_to_a_node_that_has_never_listed_tokens() {
    let testnet = Testnet::start(1);
    testnet.kill_node(0);
    let node = &testnet.nodes[0];
    let text = remove_comments(&fs::read_to_string(&node.config).unwrap());
    for first_removed_header in ["\n[api]", "\n[[api.tokens]]"] {
        fs::write(&node.config, text.split_once(first_removed_header).unwrap().0).unwrap();
        testnet.spawn_client(0, "config check").expect_failure("api.tokens is empty");
        testnet.spawn_client(0, "run").expect_failure("api.tokens is empty");
    }
    remove_token_markers(&node.data_directory);
    (0..2).for_each(|_| drop(start_node(&testnet)));
    let warnings = testnet.spawn_client(0, "config check").expect_success().read_stderr();
    assert!(warnings.contains("read.token are accepted"), "{warnings}");
}

#[test]
fn start_keeps_a_file_that_is_named_like_a_future_snapshot() {
    let testnet = Testnet::start(1);
    testnet.kill_node(0);
    let path = testnet.nodes[0].data_directory.join("20270109.snapshot");
    fs::write(&path, "notes").unwrap();
    let _node = start_node(&testnet);
    assert_eq!(fs::read_to_string(path).unwrap(), "notes");
}

#[test]
fn warning_does_not_abort_a_command_whose_standard_error_fails() {
    let testnet = Testnet::start(1);
    let unlisted_key = nuhaven_proto::keys::NodeKey::from_seed([7; 32]);
    fs::write(testnet.nodes[0].config.with_file_name("node.key"), unlisted_key.to_file_text()).unwrap();
    assert!(testnet.spawn_client(0, "config check").expect_success().read_stderr().contains("warning"));
    testnet.spawn_script(&format!("nuhaven config check {} 2>/dev/full", select_node(0))).expect_success();
}

/// Removes every token section, and returns whether a restarted node accepts the token that the file had listed.
fn is_removed_token_accepted(edit_text: fn(&str) -> String, edit_data_directory: impl FnOnce(&Path)) -> bool {
    let testnet = Testnet::start(1);
    testnet.kill_node(0);
    let files = &testnet.nodes[0];
    let text = edit_text(&fs::read_to_string(&files.config).unwrap());
    fs::write(&files.config, text.split_once("\n[[api.tokens]]").unwrap().0).unwrap();
    fs::write(files.config.with_file_name("client.toml"), text).unwrap();
    edit_data_directory(&files.data_directory);
    let (mut node, mut is_accepted) = (testnet.spawn_client(0, "run"), false);
    wait_until("the node answers or exits", || {
        let mut status = testnet.spawn_command("status --config testnet/node-0000/client.toml");
        is_accepted = status.wait_for_exit().success();
        is_accepted || status.read_stderr().contains("HTTP 401") || !node.is_running()
    });
    if !node.is_running() {
        node.expect_failure("api.tokens");
    }
    is_accepted
}

#[test]
fn token_removed_before_the_upgrade_is_refused() {
    assert!(!is_removed_token_accepted(str::to_owned, remove_token_markers));
}

#[test]
fn token_removed_with_the_data_directory_is_refused() {
    assert!(!is_removed_token_accepted(remove_comments, |directory| fs::remove_dir_all(directory).unwrap()));
}

#[test]
fn data_directory_of_another_member_is_refused_and_kept() {
    let testnet = Testnet::start(2);
    let id = testnet.publish_message(0, b"Shelter is full");
    (0..2).for_each(|node| testnet.kill_node(node));
    let [first, second] = [0, 1].map(|node| &testnet.nodes[node].data_directory);
    fs::remove_dir_all(second).unwrap();
    fs::rename(first, second).unwrap();
    testnet.spawn_client(1, "run").expect_failure("belongs to member id 0");
    fs::rename(second, first).unwrap();
    let _node = start_node(&testnet);
    assert_eq!(testnet.spawn_client(0, "history --json").expect_success().read_fields("id"), [id]);
}

#[test]
fn record_of_the_owner_has_no_content_that_can_be_damaged() {
    let testnet = Testnet::start(1);
    assert_eq!(fs::read(testnet.nodes[0].data_directory.join("0.member-id")).unwrap(), b"");
}

#[test]
fn config_check_refuses_a_corrupt_roster_backup_and_a_file_as_data_directory() {
    let testnet = Testnet::start(1);
    testnet.kill_node(0);
    let expect_refusal = |reason| {
        for command in ["config check", "run"] {
            testnet.spawn_client(0, command).expect_failure(reason);
        }
    };
    let data_directory = &testnet.nodes[0].data_directory;
    let backup_path = data_directory.with_added_extension("roster");
    fs::write(&backup_path, "corrupt").unwrap();
    expect_refusal("replace it with the current signed roster");
    fs::remove_file(&backup_path).unwrap();
    fs::remove_dir_all(data_directory).unwrap();
    testnet.spawn_client(0, "config check").expect_success();
    assert!(!data_directory.exists());
    fs::write(data_directory, "").unwrap();
    expect_refusal("cannot open data_directory");
    fs::remove_file(data_directory).unwrap();
    std::os::unix::fs::symlink("missing", data_directory).unwrap();
    expect_refusal("cannot open data_directory");
}
