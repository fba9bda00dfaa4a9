//! Output and error handling of the client and operator commands.

use std::{fs, os::unix::fs::PermissionsExt};

use nuhaven_node::config::{Config, TlsConfig};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use crate::support::{Testnet, spawn_nuhaven};

#[test]
fn client_commands_report_state_and_escape_hostile_payloads() {
    let testnet = Testnet::start(5);
    let id = testnet.publish_message(0, "a\u{1b}]0;title\u{7}\u{9b}2J\u{202e}\rb\nforged heading".as_bytes());
    testnet.wait_for_deliveries(1, 1);
    for arguments in ["subscribe --limit 1", &format!("get {id}")] {
        let text = testnet.spawn_client(1, arguments).expect_success().read_stdout();
        let payload_lines: Vec<_> = text.lines().skip(1).collect();
        assert_eq!(payload_lines, [r"  | a\u{1b}]0;title\u{7}\u{9b}2J\u{202e}\rb", "  | forged heading"]);
    }

    let node = &testnet.nodes[1];
    let status =
        testnet.spawn_command(&format!("status --json --api {}/ --token {}", node.api, node.token)).expect_json();
    assert!(status["name"] == "node-0001" && status["member_count"] == 5, "{status}");
    assert!(testnet.spawn_client(1, "status").expect_success().read_stdout().contains("version 1, 5 members"));
    assert!(testnet.spawn_client(1, "peers").expect_success().read_stdout().contains("node-0000"));
    assert!(testnet.spawn_client(1, "senders").expect_success().read_stdout().contains("RESERVED BYTES/S"));
    assert_eq!(testnet.spawn_client(1, "config check --json").expect_json()["name"], "node-0001");
}

#[test]
fn invalid_requests_fail_and_publish_nothing() {
    let testnet = Testnet::start(5);
    let (api, unknown_id) = (&testnet.nodes[0].api, "0".repeat(64));
    let incompressible: [u8; 70_000] = StdRng::seed_from_u64(1).random();
    fs::write(testnet.resolve_path("large.bin"), incompressible).unwrap();
    for (arguments, expected_error) in [
        ("publish large.bin", "payload_size 70000 exceeds max_payload_size 65536"),
        ("publish missing.txt", "missing.txt"),
        (&format!("publish --link {unknown_id}"), "HTTP 422"),
        ("publish --link xyz", "HTTP 400"),
        ("get xyz", "not 64 hex digits"),
        (&format!("get {unknown_id}"), "HTTP 404"),
    ] {
        testnet.spawn_client(0, arguments).expect_failure(expected_error);
    }
    for (arguments, expected_error) in [
        ("status", "no node is selected"),
        (&format!("status --api {api}"), "needs a token"),
        (&format!("status --api {} --token x", api.trim_start_matches("http://")), "http[s]://HOST:PORT"),
        (&format!("subscribe --api {api} --token invalid"), "HTTP 401"),
        (&format!("publish --api {api} --token-file testnet/node-0000/read.token"), "HTTP 403"),
    ] {
        testnet.spawn_command(arguments).expect_failure(expected_error);
    }

    let [id, repeated_id] = [(); 2].map(|()| {
        testnet.spawn_client(0, "publish --idempotency-key k --timeout-ms 60000").expect_success().read_stdout()
    });
    assert_eq!(id, repeated_id);
    assert_eq!(testnet.spawn_client(0, "subscribe --json --no-follow").expect_success().read_fields("id"), [id.trim()]);
}

#[test]
fn init_creates_private_files_and_never_overwrites_them() {
    let directory = TempDir::new().unwrap();
    let spawn_command = |arguments| spawn_nuhaven(directory.path(), arguments, b"");
    spawn_command("init").expect_success();
    for name in ["node.key", "admin.token", "publish.token", "read.token"] {
        assert_eq!(fs::metadata(directory.path().join(name)).unwrap().permissions().mode() & 0o777, 0o600, "{name}");
    }
    let key = fs::read(directory.path().join("node.key")).unwrap();
    spawn_command("init").expect_failure("already exists");
    assert_eq!(fs::read(directory.path().join("node.key")).unwrap(), key);

    spawn_command("config check --config nuhaven.toml").expect_failure("roster_file");
    fs::write(directory.path().join("nuhaven.toml"), "data_dir = 'data'").unwrap();
    spawn_command("config check --config nuhaven.toml").expect_failure("unknown field `data_dir`");
    assert!(spawn_command("completions bash").expect_success().read_stdout().contains("--checkpoint"));
}

#[test]
fn storage_verify_detects_flipped_bit() {
    const PAYLOAD: &[u8] = b"payload that the test corrupts";
    let testnet = Testnet::start(5);
    testnet.publish_message(0, PAYLOAD);
    testnet.publish_message(0, b"later message");
    testnet.spawn_client(0, "storage verify").expect_failure("in use");
    testnet.kill_node(0);
    assert_eq!(testnet.spawn_client(0, "storage verify --json").expect_json()["delivery_count"], 2);

    for entry in fs::read_dir(&testnet.nodes[0].data_directory).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        if let Some(offset) = bytes.windows(PAYLOAD.len()).position(|window| window == PAYLOAD) {
            bytes[offset] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    testnet.spawn_client(0, "storage verify").expect_failure("is damaged");
    testnet.spawn_command("storage verify missing").expect_failure("does not exist");
}

#[test]
fn client_commands_verify_tls_certificate() {
    let testnet = Testnet::start(5);
    let node = &testnet.nodes[0];
    testnet.kill_node(0);
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let other_identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let write_file = |name, content| {
        let path = testnet.resolve_path(name);
        fs::write(&path, content).and_then(|()| fs::set_permissions(&path, fs::Permissions::from_mode(0o600))).unwrap();
        path
    };
    write_file("other.pem", other_identity.cert.pem());
    let certificate_file = write_file("certificate.pem", identity.cert.pem());
    let key_file = write_file("key.pem", identity.signing_key.serialize_pem());
    let mut config = Config::load(&node.config).unwrap();
    config.api.tls = Some(TlsConfig { ca_file: Some(certificate_file.clone()), certificate_file, key_file });
    fs::write(&node.config, config.to_toml().unwrap()).unwrap();

    let _process = testnet.spawn_client(0, "run");
    let id = testnet.publish_message(0, b"sent over TLS");
    let arguments = format!("subscribe --json --limit 1 --api {} --token {}", config.get_api_url(), node.token);
    let subscriber = testnet.spawn_command(&format!("{arguments} --ca-file certificate.pem"));
    assert_eq!(subscriber.expect_success().read_fields("id"), [id]);
    testnet.spawn_command(&format!("{arguments} --ca-file other.pem")).expect_failure("invalid peer certificate");
}

#[test]
fn publish_signs_the_types_of_field_formats_and_get_decodes_the_charset() {
    let testnet = Testnet::start(4);
    let publish_file = |name: &str, payload: &[u8], options: &str| {
        fs::write(testnet.resolve_path(name), payload).unwrap();
        let id = testnet
            .spawn_client(0, &format!("publish {name} --timeout-ms 60000 {options}"))
            .expect_success()
            .read_stdout();
        testnet.spawn_client(0, &format!("get {id}")).expect_success().read_stdout()
    };
    for (name, expected) in [
        ("alert.cap", "application/cap+xml"),
        ("ALERT.CAP", "application/cap+xml"),
        ("area.geojson", "application/geo+json"),
        ("area.kml", "application/vnd.google-earth.kml+xml"),
        ("area.gpkg", "application/geopackage+sqlite3"),
        ("wind.grib2", "application/grib"),
        ("depth.asc", "text/plain"),
        ("contacts.vcf", "text/vcard"),
    ] {
        let text = publish_file(name, b"x", "--no-derive");
        assert!(text.ends_with(&format!("  {expected}\n  | x\n")), "{text}");
    }
    let text = publish_file("note", b"Z\xfcrich", "--content-type text/plain;Charset=\"ISO-8859-1\"");
    assert!(text.ends_with("  | Zürich\n"), "{text}");
}
