//! Configuration, key and token files.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use nuhaven_node::config::{ApiConfig, Config, TlsConfig};
use nuhaven_node::files::{init_node, read_key};

#[test]
fn written_file_preserves_every_value() {
    let mut config = Config::default();
    let api = ApiConfig { has_implicit_tokens: true, ..ApiConfig::default() };
    assert_eq!(Config::parse("").unwrap(), Config { api, ..Config::default() });
    assert_eq!(Config::parse(&config.to_toml().unwrap()).unwrap(), config);
    config.data_directory = r#"C:\my "data""#.into();
    config.network.vote_interval_ms = Some(7);
    config.network.batch_interval_ms = Some(0);
    config.api.cli_publish_token = Some("publish.token".into());
    config.api.url = Some("https://agency.example".into());
    config.api.tls = Some(TlsConfig { certificate_file: "a".into(), key_file: "b".into(), ca_file: Some("c".into()) });
    assert_eq!(Config::parse(&config.to_toml().unwrap()).unwrap(), config);
}

#[test]
fn invalid_value_is_named_with_its_limit() {
    for (text, expected) in [
        ("data_dir = 'x'", "unknown field `data_dir`"),
        ("[network]\nmut = 1500", "unknown field `mut`"),
        ("[network]\nmtu = 500", "mtu 500 is outside the range 1280"),
        ("[network]\nuplink_mbit = -3", "uplink_mbit -3 is outside"),
        ("[retention]\nmax_age_hours = nan", "max_age_hours NaN is outside"),
        ("[retention]\nmax_size_mib = 2000000000", "max_size_mib 2000000000 is outside the range 0"),
        ("[api]\ncli_publish_token = 'read.token'", "is not the name of a token with the scope publish"),
        ("[api]\nlisten = '0.0.0.0:7001'", "[api.tls]"),
        ("[api]\ntokens = []", "api.tokens is empty"),
        ("[[api.tokens]]\nfile = 'a'\nscopes = ['write']", "unknown variant `write`"),
    ] {
        let error = Config::parse(text).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let node = init_node(directory.path(), &Config::default()).unwrap();
    let token = node.config.read_token().unwrap();
    for entry in fs::read_dir(&directory).unwrap() {
        let path = entry.unwrap().path();
        fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap().replace('\n', "\r\n"))).unwrap();
    }
    let config = Config::load(&node.config_file).unwrap();
    assert_eq!(config, node.config);
    assert_eq!(config.data_directory, directory.path().join("data"));
    assert_eq!(config.read_token().unwrap(), token);
    assert_eq!(read_key(&config.key_file).unwrap().public_keys(), node.key.public_keys());
}

#[test]
fn utf_16_files_are_read_and_other_encodings_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let node = init_node(directory.path(), &Config::default()).unwrap();
    let token = node.config.read_token().unwrap();
    for entry in fs::read_dir(&directory).unwrap() {
        let path = entry.unwrap().path();
        let text = format!("\u{feff}{}", fs::read_to_string(&path).unwrap());
        fs::write(&path, text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>()).unwrap();
    }
    assert_eq!(Config::load(&node.config_file).unwrap().read_token().unwrap(), token);
    assert_eq!(read_key(&node.config.key_file).unwrap().public_keys(), node.key.public_keys());
    fs::write(&node.config_file, b"data_directory = 'Z\xfcrich'").unwrap();
    assert!(Config::load(&node.config_file).unwrap_err().to_string().contains("not UTF-8"));
}

#[test]
fn secrets_are_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let node = init_node(directory.path(), &Config::default()).unwrap();
    for path in [&node.config.key_file, &node.config.api.tokens[0].file] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    }
    fs::remove_file(&node.config_file).unwrap();
    assert!(init_node(directory.path(), &Config::default()).is_err());
    assert_eq!(read_key(&node.config.key_file).unwrap().public_keys(), node.key.public_keys());
    fs::set_permissions(&node.config.key_file, Permissions::from_mode(0o644)).unwrap();
    assert!(read_key(&node.config.key_file).err().unwrap().to_string().contains("chmod 600"));
}
