//! The curl example, and the Python examples of release 0.7.0, which users have copied. `python/tests` has the present ones.

use std::{fs, net::TcpListener, process::Command};

use crate::support::{Process, Testnet, wait_until};

fn get_path(name: &str) -> String {
    let prefix = if name.ends_with(".py") { "tests/release-0.7.0/standalone_" } else { "../../examples/" };
    format!("{}/{prefix}{name}", env!("CARGO_MANIFEST_DIR"))
}

#[test]
fn curl_and_python_examples_publish_and_fail_over() {
    let testnet = Testnet::start(10);
    let create_command = |name: &str| {
        let mut command = Command::new(get_path(name));
        command.env("NUHAVEN_TOKEN", &testnet.nodes[0].token);
        command
    };
    let mut command = create_command("subscribe.py");
    for node in &testnet.nodes[1..3] {
        command.arg(&node.api).arg(node.config.with_file_name("read.token"));
    }
    let subscriber = Process::spawn(&mut command, b"");

    let api = &testnet.nodes[0].api;
    let output = Process::spawn(create_command("curl.sh").arg(api), b"").expect_success().read_stdout();
    assert!(output.ends_with("}\nUse Route 12\n"), "{output}");
    wait_until("subscribe.py has two messages", || subscriber.read_stdout().lines().count() >= 2);

    testnet.kill_node(1);
    let link = testnet.wait_for_deliveries(0, 1).read_fields("id").remove(0);
    Process::spawn(create_command("publish.py").args([api, &link]), b"Reopened\x1b").expect_success();
    assert_eq!(testnet.wait_for_deliveries(0, 3).read_json_lines()[2]["links"][0], link);
    fs::write(testnet.resolve_path("note"), b"\x93\x8c\x8b\x9e").unwrap();
    testnet
        .spawn_client(0, "publish note --content-type text/plain;charset=Shift_JIS --payload-encoding gzip")
        .expect_success();
    wait_until("subscribe.py has four messages", || subscriber.read_stdout().lines().count() >= 4);
    let expected_lines =
        ["Route 9 is closed", "Use Route 12", r"Reopened\x1b", "東京"].map(|text| format!("'node-0000': '{text}'\n"));
    assert_eq!(subscriber.read_stdout(), expected_lines.concat());
}

#[test]
fn python_subscriber_prints_messages_with_any_content_type_and_characters() {
    let testnet = Testnet::start(1);
    fs::write(testnet.resolve_path("note"), "東").unwrap();
    testnet.spawn_client(0, "publish note --content-type text/plain;charset*=a;charset*0=b").expect_success();
    // Python's decoder raises `RuntimeError` for these bytes.
    fs::write(testnet.resolve_path("note"), b"\x1b.J\x1bNA").unwrap();
    testnet.spawn_client(0, "publish note --content-type text/plain;charset=iso-2022-jp-2").expect_success();
    let node = &testnet.nodes[0];
    let mut command = Command::new(get_path("subscribe.py"));
    command.arg(&node.api).arg(node.config.with_file_name("read.token")).env("PYTHONIOENCODING", "ascii");
    let mut subscriber = Process::spawn(&mut command, b"");
    wait_until("subscribe.py prints or exits", || {
        subscriber.read_stdout().lines().count() >= 2 || !subscriber.is_running()
    });
    assert_eq!(subscriber.read_stdout(), "'node-0000': '\\u6771'\n'node-0000': b'\\x1b.J\\x1bNA'\n");
}

#[test]
fn examples_ignore_proxy_variables() {
    let testnet = Testnet::start(1);
    let (node, proxy) = (&testnet.nodes[0], TcpListener::bind("127.0.0.1:0").unwrap());
    proxy.set_nonblocking(true).unwrap();
    for name in ["curl.sh", "publish.py", "subscribe.py"] {
        let mut command = Command::new("env");
        command.args(["-u", "no_proxy", "-u", "NO_PROXY"]).env("NUHAVEN_TOKEN", &node.token);
        command.env("http_proxy", format!("http://{}", proxy.local_addr().unwrap()));
        command.arg(get_path(name)).arg(&node.api);
        command.args((name == "subscribe.py").then(|| node.config.with_file_name("read.token")));
        let example = Process::spawn(&mut command, b"closed");
        wait_until("the example prints", || {
            assert!(proxy.accept().is_err(), "{name} has connected to the proxy");
            !example.read_stdout().is_empty()
        });
    }
}

#[test]
fn repeated_commands_with_first_attempt_publish_one_update() {
    let (testnet, time) = (Testnet::start(1), jiff::Timestamp::now().to_string());
    let run_example = |time: &str| {
        let mut command = Command::new(get_path("publish.py"));
        command
            .env("NUHAVEN_TOKEN", &testnet.nodes[0].token)
            .env("IDEMPOTENCY_KEY", "python")
            .env("FIRST_ATTEMPT", time);
        Process::spawn(command.arg(&testnet.nodes[0].api), b"closed")
    };
    let run_cli =
        |time: &str| testnet.spawn_client(0, &format!("publish --json --idempotency-key cli --first-attempt {time}"));
    for run_command in [&run_example as &dyn Fn(&str) -> Process, &run_cli] {
        run_command("yesterday").expect_failure("first_attempt");
        assert_eq!(run_command(&time).expect_json()["id"], run_command(&time).expect_json()["id"]);
    }
}

#[test]
fn examples_refuse_plain_http_beyond_loopback() {
    for name in ["curl.sh", "publish.py", "subscribe.py"] {
        let mut command = Command::new(get_path(name));
        // The port is invalid, so not even a faulty example opens a connection.
        command.env("NUHAVEN_TOKEN", "token").args(["http://localhost.invalid:port", "/dev/null"]);
        Process::spawn(&mut command, b"").expect_failure("unencrypted");
    }
}

#[test]
fn python_subscriber_stays_in_the_federation_of_a_node_that_has_pruned() {
    let pruning = Testnet::start_with(1, |node| {
        let mut config = nuhaven_node::Config::load(&node.config).unwrap();
        config.retention.max_size_mib = 1;
        fs::write(&node.config, config.to_toml().unwrap()).unwrap();
    });
    (0..40).for_each(|_| drop(pruning.publish_message(0, &[b'a'; 65_536])));
    let testnets = [pruning, Testnet::start(1)];
    let subscriber = subscribe_to_both(&testnets);
    wait_until("subscribe.py prints an update", || {
        ["incident", "exercise"].iter().any(|text| subscriber.read_stdout().contains(text))
    });
    assert!(!subscriber.read_stdout().contains("exercise"));
}

/// Publishes "incident" in the first federation and "exercise" in the second, and lists a node of each.
fn subscribe_to_both(testnets: &[Testnet; 2]) -> Process {
    let mut command = Command::new(get_path("subscribe.py"));
    for (testnet, payload) in testnets.iter().zip([b"incident", b"exercise"]) {
        testnet.publish_message(0, payload);
        command.arg(&testnet.nodes[0].api).arg(testnet.nodes[0].config.with_file_name("read.token"));
    }
    Process::spawn(&mut command, b"")
}

#[test]
fn python_subscriber_does_not_fail_over_to_another_federation() {
    let testnets = [Testnet::start(1), Testnet::start(1)];
    let subscriber = subscribe_to_both(&testnets);
    wait_until("subscribe.py prints", || !subscriber.read_stdout().is_empty());
    testnets[0].kill_node(0);
    wait_until("subscribe.py has tried the second node", || {
        subscriber.read_stderr().contains("HTTPError 409") || subscriber.read_stdout().contains("exercise")
    });
    assert_eq!(subscriber.read_stdout(), "'node-0000': 'incident'\n");
}
