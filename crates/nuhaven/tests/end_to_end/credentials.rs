//! Tokens and certificates: their selection, checks and reload.

use std::os::unix::fs::PermissionsExt;
use std::{fs, process::Command};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd};
use rustix::process::Signal;

use crate::start_up::start_node;
use crate::support::{Process, Testnet, select_node, wait_until};

const TLS_SECTION: &str = "[api.tls]\ncertificate_file = 'tls.pem'\nkey_file = 'tls.key'\nca_file = 'ca.pem'\n";
const NEW_TOKEN: &str = "a-new-secret-of-32-characters-00";

fn write_secret(testnet: &Testnet, name: &str, content: &str) {
    let path = testnet.nodes[0].config.with_file_name(name);
    fs::write(&path, content).and_then(|()| fs::set_permissions(&path, fs::Permissions::from_mode(0o600))).unwrap();
}

fn edit_config(testnet: &Testnet, edit: impl FnOnce(String) -> String) {
    let path = &testnet.nodes[0].config;
    fs::write(path, edit(fs::read_to_string(path).unwrap())).unwrap();
}

fn format_token_section(name: &str) -> String {
    format!("[[api.tokens]]\nfile = '{name}'\nscopes = ['read', 'publish', 'admin']\n")
}

/// Returns the node's log line with the result.
fn reload_node(testnet: &Testnet, node: Option<&Process>) -> String {
    let list_results = || {
        let log_file = testnet.nodes[0].config.with_file_name("node.log");
        let log = node.map_or_else(|| fs::read_to_string(log_file).unwrap(), Process::read_stderr);
        let is_result =
            |line: &&str| line.ends_with("reloaded\n") || line.contains("reload has failed") && line.ends_with('\n');
        log.split_inclusive('\n').filter(is_result).map(str::to_owned).collect::<Vec<_>>()
    };
    let count = list_results().len();
    node.map_or_else(|| testnet.signal_node(0, Signal::HUP), |node| node.send_signal(Signal::HUP));
    wait_until("the node logs the reload", || list_results().len() > count);
    list_results().remove(count)
}

fn read_status(testnet: &Testnet) -> String {
    testnet.spawn_client(0, "status --json").expect_success().read_stdout()
}

type Authority = CertifiedIssuer<'static, KeyPair>;

fn create_authority(name: &str, parent: Option<&Authority>) -> Authority {
    let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, name);
    match parent {
        Some(parent) => CertifiedIssuer::signed_by(parameters, key, parent).unwrap(),
        None => CertifiedIssuer::self_signed(parameters, key).unwrap(),
    }
}

/// Writes a chain for 127.0.0.1 that is valid until the year 4096, with the changes of `edit`.
fn issue_certificate(testnet: &Testnet, issuer: &Authority, suffix: &str, edit: impl FnOnce(&mut CertificateParams)) {
    let (mut parameters, key) =
        (CertificateParams::new(["127.0.0.1".to_owned()]).unwrap(), KeyPair::generate().unwrap());
    edit(&mut parameters);
    write_secret(testnet, "tls.pem", &format!("\u{feff}{}{suffix}", parameters.signed_by(&key, issuer).unwrap().pem()));
    write_secret(testnet, "tls.key", &key.serialize_pem());
}

/// Returns a stopped node that is configured for TLS, and the root that its client commands trust.
fn create_tls_node() -> (Testnet, Authority) {
    let (testnet, root) = (Testnet::start(1), create_authority("root", None));
    testnet.kill_node(0);
    write_secret(&testnet, "ca.pem", &root.pem());
    edit_config(&testnet, |text| text + TLS_SECTION);
    (testnet, root)
}

#[test]
fn retry_with_config_returns_the_same_message_whatever_tokens_are_added() {
    let testnet = Testnet::start(1);
    let spawn_publisher = || testnet.spawn_client(0, "publish --idempotency-key closure-17 --timeout-ms 60000");
    let id = spawn_publisher().expect_success().read_stdout();
    write_secret(&testnet, "first.token", NEW_TOKEN);
    write_secret(&testnet, "last.token", &NEW_TOKEN.to_uppercase());
    edit_config(&testnet, |text| {
        text.replacen("[[api.tokens]]", &(format_token_section("first.token") + "[[api.tokens]]"), 1)
            + &format_token_section("last.token")
    });
    assert!(reload_node(&testnet, None).contains("reloaded"));
    assert_eq!(spawn_publisher().expect_success().read_stdout(), id);

    edit_config(&testnet, |text| text.replace("\nfile = \"admin.token\"", "\nfile = \"admin.token\"\nname = 'other'"));
    spawn_publisher().expect_failure("set api.cli_publish_token");
    edit_config(&testnet, |text| text.replace("# cli_publish_token = \"admin.token\"", "cli_publish_token = 'other'"));
    assert_eq!(spawn_publisher().expect_success().read_stdout(), id);
}

#[test]
fn roster_is_applied_with_a_token_that_has_only_the_admin_scope() {
    let testnet = Testnet::start(1);
    edit_config(&testnet, |text| text.replace(r#"["read", "publish", "admin"]"#, r#"["admin"]"#));
    assert!(reload_node(&testnet, None).contains("reloaded"));
    let token_options = format!("--api {} --token {}", testnet.nodes[0].api, testnet.nodes[0].token);
    testnet.spawn_command(&format!("status {token_options}")).expect_failure("lacks the scope `read`");
    for (version, options) in [(2, token_options), (3, select_node(0))] {
        let run_command = |arguments: &str| testnet.spawn_command(arguments).expect_success();
        run_command(&format!("roster budget testnet/roster.bin --messages-per-second {}", 13_000 + version));
        run_command("roster sign testnet/roster.bin --key testnet/testnet-authority.key");
        let output = run_command(&format!("roster apply testnet/roster.bin --json {options}")).expect_json();
        assert_eq!(output["version"], version);
    }
}

#[test]
fn each_command_selects_a_token_of_the_configuration_that_has_its_scope() {
    let testnet = Testnet::start(1);
    edit_config(&testnet, |text| {
        text.replace(r#"["read", "publish", "admin"]"#, r#"["admin"]"#)
            .replace(r#"["read", "publish"]"#, r#"["publish"]"#)
    });
    assert!(reload_node(&testnet, None).contains("reloaded"));
    let id = testnet.spawn_client(0, "publish --timeout-ms 60000").expect_success().read_stdout();
    testnet.spawn_client(0, &format!("outbox {} --delete", id.trim())).expect_failure("HTTP 409");
    read_status(&testnet);
}

#[test]
fn exec_command_gets_the_environment_without_the_token() {
    let testnet = Testnet::start(1);
    testnet.publish_message(0, b"Route 9 is closed");
    let (api, token) = (&testnet.nodes[0].api, &testnet.nodes[0].token);
    let script = format!("REGION=north NUHAVEN_TOKEN={token} nuhaven subscribe --api {api} --limit 1 --exec env");
    let environment = testnet.spawn_script(&script).expect_success().read_stdout();
    assert!(environment.contains("REGION=north") && !environment.contains(token));
}

#[test]
fn reload_revokes_a_token_and_ends_only_its_streams() {
    let testnet = Testnet::start(1);
    let api = &testnet.nodes[0].api;
    let read_token = |name| fs::read_to_string(testnet.nodes[0].config.with_file_name(name)).unwrap().trim().to_owned();
    let [old_token, other_token] = ["read.token", "publish.token"].map(read_token);
    let [mut revoked, kept] = [&old_token, &other_token].map(|token| {
        let arguments = ["-sN", "--oauth2-bearer", token, &format!("{api}/v1/deliveries?follow=true")];
        let stream = Process::spawn(Command::new("curl").args(arguments), b"");
        wait_until("the stream is open", || stream.read_stdout().contains("heartbeat"));
        stream
    });
    let spawn_status = |token: &str| testnet.spawn_command(&format!("status --api {api} --token {token}"));

    write_secret(&testnet, "read.token", "short");
    assert!(reload_node(&testnet, None).contains("the old tokens stay in use"));
    assert!(spawn_status(&old_token).expect_success().read_stdout().contains("holds 5 bytes") && revoked.is_running());

    write_secret(&testnet, "read.token", NEW_TOKEN);
    assert!(reload_node(&testnet, None).contains("reloaded"));
    spawn_status(&old_token).expect_failure("HTTP 401");
    spawn_status(NEW_TOKEN).expect_success();
    wait_until("the problem ends", || !read_status(&testnet).contains("reload_failed"));
    let id = testnet.publish_message(0, b"after the revocation");
    wait_until("the other stream has the update", || kept.read_stdout().contains(&id));
    assert!(!revoked.wait_for_exit().success() && !revoked.read_stdout().contains(&id));

    edit_config(&testnet, |text| text + "[unknown]");
    assert!(reload_node(&testnet, None).contains("the old tokens and certificate stay in use"));
    spawn_status(NEW_TOKEN).expect_success();
}

#[test]
fn reload_replaces_an_expired_certificate_and_keeps_it_instead_of_a_bad_one() {
    let (testnet, root) = create_tls_node();
    issue_certificate(&testnet, &root, "", |parameters| parameters.not_after = date_time_ymd(2021, 1, 1));
    let node = testnet.spawn_client(0, "run");
    wait_until("the node reports its certificate", || node.read_stderr().contains("certificate_invalid"));
    testnet.spawn_client(0, "status").expect_failure("expired");

    issue_certificate(&testnet, &root, "", |parameters| parameters.not_after = date_time_ymd(2100, 1, 1));
    assert!(reload_node(&testnet, Some(&node)).contains("reloaded"));
    assert!(!read_status(&testnet).contains("certificate_invalid"));

    let expect_refusal = |reason: &str| {
        let line = reload_node(&testnet, Some(&node));
        assert!(line.contains("the old certificate stays in use") && line.contains(reason), "{line}");
        let url = testnet.nodes[0].api.replace("http:", "https:");
        let script = format!("curl -sf --cacert testnet/node-0000/ca.pem {url}/metrics");
        let metrics = testnet.spawn_script(&script).expect_success().read_stdout();
        assert!(metrics.contains("\nnuhaven_certificate_expiry_timestamp_seconds 4102444800"), "{metrics}");
    };
    write_secret(&testnet, "tls.key", &KeyPair::generate().unwrap().serialize_pem());
    expect_refusal("a certificate for the key");
    issue_certificate(&testnet, &create_authority("other", None), "", |_| {});
    expect_refusal("UnknownIssuer");
    issue_certificate(&testnet, &root, "", |parameters| parameters.not_before = date_time_ymd(4000, 1, 1));
    write_secret(&testnet, "admin.token", NEW_TOKEN);
    expect_refusal("not valid before");
    assert!(read_status(&testnet).contains("reload_failed"), "the new token is loaded despite the certificate");
}

#[test]
fn config_check_names_what_clients_refuse_in_a_certificate() {
    let (testnet, root) = create_tls_node();
    let spawn_check = || testnet.spawn_command(&format!("config check {}", select_node(0)));
    let expect_warning = |expected: &str| {
        let warnings = spawn_check().expect_success().read_stderr();
        assert!(warnings.contains(expected) && warnings.is_empty() == expected.is_empty(), "{expected}: {warnings}");
    };
    issue_certificate(&testnet, &root, "", |parameters| parameters.not_after = date_time_ymd(2021, 1, 1));
    spawn_check().expect_failure("expired at 2021-01-01");
    issue_certificate(&testnet, &root, "", |parameters| parameters.not_before = date_time_ymd(4000, 1, 1));
    spawn_check().expect_failure("not valid before 4000-01-01");
    issue_certificate(&testnet, &root, "", |parameters| {
        parameters.not_after = (std::time::SystemTime::now() + std::time::Duration::from_hours(24)).into();
    });
    expect_warning("expires at");
    issue_certificate(&testnet, &root, "", |parameters| parameters.subject_alt_names.clear());
    expect_warning("subject alternative names");
    issue_certificate(&testnet, &root, "", |parameters| parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained));
    expect_warning("CaUsedAsEndEntity");
    let intermediate = create_authority("intermediate", Some(&root));
    issue_certificate(&testnet, &intermediate, "", |_| {});
    expect_warning("UnknownIssuer");
    issue_certificate(&testnet, &intermediate, &intermediate.pem(), |_| {});
    expect_warning("");
    drop(start_node(&testnet));
}
