//! Data directories that are small, read-only or shared between user ids.

use std::os::unix::fs::PermissionsExt;
use std::{fs, path::Path};

use rustix::process::{Signal, geteuid};
use tempfile::TempDir;

use crate::support::{Process, Testnet, select_node, wait_until};

const GROUP_ID: u32 = 61_000;

/// Runs `nuhaven` as `user_id` if this process may change its user, and otherwise as the present user.
fn spawn_as_user(testnet: &Testnet, user_id: u32, arguments: &str) -> Process {
    let change_user = format!("setpriv --reuid {user_id} --regid {GROUP_ID} --clear-groups");
    let prefix = if geteuid().is_root() { change_user.as_str() } else { "" };
    // Another user may have no access to the build directory.
    let copy_binary = r#"[ -e nuhaven ] || install -m 755 "$(command -v nuhaven)" ."#;
    testnet.spawn_script(&format!("umask 077; {copy_binary}; exec {prefix} ./nuhaven {arguments} {}", select_node(0)))
}

/// Returns a stopped network whose first node has an empty data directory on a volume with Kubernetes' `fsGroup`.
fn create_shared_volume(node_count: usize) -> Testnet {
    let testnet = Testnet::start(node_count);
    (0..node_count).for_each(|index| testnet.kill_node(index));
    fs::remove_dir_all(&testnet.nodes[0].data_directory).unwrap();
    let change_group = if geteuid().is_root() { format!("chgrp -R {GROUP_ID} .") } else { "true".to_owned() };
    testnet
        .spawn_script(&format!("{change_group} && chmod -R g+rX . && chmod g+ws testnet/node-0000"))
        .expect_success();
    testnet
}

fn assert_group_access(path: &Path) {
    let mode = fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(mode, if path.is_dir() { 0o770 } else { 0o660 }, "{path:?} has mode {mode:o}");
    fs::read_dir(path).into_iter().flatten().for_each(|entry| assert_group_access(&entry.unwrap().path()));
}

/// The log holds the payloads of queued updates.
#[test]
fn only_the_owner_can_read_a_data_directory_outside_a_shared_volume() {
    let testnet = Testnet::start(1);
    testnet.publish_message(0, b"patient list");
    let directory = &testnet.nodes[0].data_directory;
    let get_mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(get_mode(directory), 0o700);
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let segments = Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|extension| extension == "log")));
    assert!(!segments.is_empty() && segments.iter().all(|path| get_mode(path) == 0o600), "{segments:?}");
}

#[test]
fn node_continues_under_another_user_id_on_a_group_writable_volume() {
    let testnet = create_shared_volume(2);
    let stop_node = |node: Process| {
        node.send_signal(Signal::TERM);
        node.expect_success();
        assert_group_access(&testnet.nodes[0].data_directory);
    };
    let node = spawn_as_user(&testnet, 61_001, "run");
    wait_until("the node answers", || testnet.spawn_client(0, "status").wait_for_exit().success());
    assert_eq!(testnet.spawn_client(0, "publish --json --timeout-ms 0").expect_json()["state"], "queued");
    stop_node(node);

    let _peer = testnet.spawn_client(1, "run");
    for (user_id, expected_count) in [(61_002, 2), (61_003, 3)] {
        assert_eq!(spawn_as_user(&testnet, user_id, "config check").expect_success().read_stderr(), "");
        let node = spawn_as_user(&testnet, user_id, "run");
        testnet.publish_message(0, &[7; 65_536]);
        testnet.wait_for_deliveries(0, expected_count);
        stop_node(node);
    }
}

#[test]
fn config_check_names_what_the_user_cannot_write() {
    let testnet = create_shared_volume(1);
    let data_directory = &testnet.nodes[0].data_directory;
    let (parent, journal) = (data_directory.parent().unwrap(), data_directory.join("tail.journal"));
    let set_mode = |path: &Path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    let spawn_check = || spawn_as_user(&testnet, 61_001, "config check");
    fs::create_dir(data_directory).and_then(|()| fs::write(&journal, "")).unwrap();
    set_mode(&journal, 0o440);
    set_mode(data_directory, 0o550);
    spawn_check().expect_failure("/data\": Permission denied");
    set_mode(data_directory, 0o770);
    spawn_check().expect_failure("tail.journal\": Permission denied");
    set_mode(&journal, 0o660);
    set_mode(parent, 0o550);
    assert!(spawn_check().expect_success().read_stderr().contains("copy of the latest roster"));
    set_mode(parent, 0o770);
}

#[test]
fn size_limit_above_the_disk_gets_a_warning_a_problem_and_metrics() {
    const MAX_SIZE_MIB: u64 = 1 << 30;
    let statistics = rustix::fs::statvfs(TempDir::new().unwrap().path()).unwrap();
    let testnet = Testnet::start_with(1, |node| {
        let text = fs::read_to_string(&node.config).unwrap();
        fs::write(&node.config, text.replace("max_size_mib = 0", &format!("max_size_mib = {MAX_SIZE_MIB}"))).unwrap();
    });
    let warnings = testnet.spawn_client(0, "config check").expect_success().read_stderr();
    assert!(warnings.contains(&format!("max_size_mib {MAX_SIZE_MIB} exceeds")), "{warnings}");
    assert_eq!(testnet.spawn_client(0, "status --json").expect_json()["problems"][0]["kind"], "disk_space_low");
    let metrics =
        testnet.spawn_script(&format!("curl -sf {}/metrics", testnet.nodes[0].api)).expect_success().read_stdout();
    let read_metric = |name| metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse::<u64>().unwrap();
    assert_eq!(read_metric("nuhaven_storage_max_bytes "), MAX_SIZE_MIB << 20);
    assert!((1..=statistics.f_blocks * statistics.f_frsize).contains(&read_metric("nuhaven_storage_available_bytes ")));
}
