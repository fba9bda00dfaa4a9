//! The configuration file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::{fmt::Display, ops::RangeInclusive, time::Duration};

use anyhow::{Context, Result, ensure};
use nuhaven_client::types::Scope;
use nuhaven_proto::engine::Settings;
use serde::{Deserialize, Serialize};

use crate::files::read_text;

const TEMPLATE: &str = include_str!("config_template.toml");
const ADMIN_TOKEN_FILE_NAME: &str = "admin.token";
const BYTES_PER_MBIT: f64 = 125_000.0;
/// The uplink that the engine plans for when pacing is disabled.
const UNPACED_UPLINK_MBIT: f64 = 10_000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The absolute path of this configuration, from which SIGHUP reloads it.
    #[serde(skip)]
    pub source_file: Option<PathBuf>,
    pub key_file: PathBuf,
    pub roster_file: PathBuf,
    pub data_directory: PathBuf,
    /// See `DiskFileSystem::with_direct_writes`.
    pub direct_writes: bool,
    pub network: NetworkConfig,
    pub retention: RetentionConfig,
    pub log: LogConfig,
    pub api: ApiConfig,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    pub listen: SocketAddr,
    pub mtu: usize,
    /// 0 disables pacing.
    pub uplink_mbit: f64,
    pub relay: bool,
    /// `None` derives it from the subscriber count and the uplink.
    pub vote_interval_ms: Option<u64>,
    /// `None` uses the engine's default.
    pub batch_interval_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RetentionConfig {
    pub max_age_hours: f64,
    /// 0 derives it from the disk's size.
    pub max_size_mib: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub format: LogFormat,
    pub level: LogLevel,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
    Trace,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub listen: SocketAddr,
    /// The base URL for client commands, if it differs from `listen`.
    pub url: Option<String>,
    pub max_connections: usize,
    /// The name of the token that `nuhaven publish --config` uses. `None` means `admin.token`.
    pub cli_publish_token: Option<String>,
    pub tls: Option<TlsConfig>,
    pub tokens: Vec<TokenConfig>,
    /// Whether `tokens` is the default because the file has no `[[api.tokens]]` section.
    #[serde(skip)]
    pub has_implicit_tokens: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// A private certificate authority for client commands to trust.
    pub ca_file: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenConfig {
    pub file: PathBuf,
    pub scopes: Vec<Scope>,
    /// Tokens with one name share their idempotency keys. `None` uses `file` as the configuration file spells it.
    pub name: Option<String>,
}

impl TokenConfig {
    pub fn get_name(&self) -> String {
        self.name.clone().unwrap_or_else(|| self.file.display().to_string())
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            source_file: None,
            key_file: "node.key".into(),
            roster_file: "roster.bin".into(),
            data_directory: "data".into(),
            direct_writes: true,
            network: NetworkConfig::default(),
            retention: RetentionConfig::default(),
            log: LogConfig::default(),
            api: ApiConfig::default(),
        }
    }
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::UNSPECIFIED, 7000).into(),
            mtu: nuhaven_net::Config::default().mtu,
            uplink_mbit: Settings::default().uplink_bytes_per_second as f64 / BYTES_PER_MBIT,
            relay: true,
            vote_interval_ms: None,
            batch_interval_ms: None,
        }
    }
}

impl Default for RetentionConfig {
    fn default() -> Self {
        let store = nuhaven_store::Config::new(0);
        Self { max_age_hours: store.max_age.as_secs_f64() / 3600.0, max_size_mib: 0 }
    }
}

impl RetentionConfig {
    /// The size limit on a disk that is large enough.
    pub(crate) fn get_max_bytes(&self) -> u64 {
        if self.max_size_mib == 0 { nuhaven_store::Config::new(0).max_bytes } else { self.max_size_mib << 20 }
    }
}

impl Default for ApiConfig {
    fn default() -> Self {
        let tokens = [
            (ADMIN_TOKEN_FILE_NAME, &[Scope::Read, Scope::Publish, Scope::Admin][..]),
            ("publish.token", &[Scope::Read, Scope::Publish]),
            ("read.token", &[Scope::Read]),
        ];
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7001).into(),
            url: None,
            max_connections: 4096,
            cli_publish_token: None,
            tls: None,
            tokens: tokens
                .map(|(file, scopes)| TokenConfig { file: file.into(), scopes: scopes.into(), name: None })
                .into(),
            has_implicit_tokens: false,
        }
    }
}

impl Config {
    /// Reads and validates the file at `path`, and resolves its relative paths against its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config = Self::parse(&read_text(path)?).with_context(|| format!("config file {path:?} is invalid"))?;
        config.resolve_paths(&std::path::absolute(path)?);
        Ok(config)
    }

    /// Parses and validates TOML text.
    pub fn parse(text: &str) -> Result<Self> {
        let mut config: Self = toml::from_str(text)?;
        let table: toml::Table = toml::from_str(text)?;
        config.api.has_implicit_tokens = table.get("api").and_then(|api| api.get("tokens")).is_none();
        // Every release has generated its files with this line and with token sections, so those were removed.
        if config.api.has_implicit_tokens && text.lines().any(|line| TEMPLATE.lines().next() == Some(line.trim())) {
            config.api.tokens.clear();
        }
        config.validate()?;
        Ok(config)
    }

    /// Checks every value without reading a file.
    pub fn validate(&self) -> Result<()> {
        let Self { network, retention, api, .. } = self;
        if network.uplink_mbit != 0.0 {
            check_range("network.uplink_mbit", network.uplink_mbit, 0.064..=1e6)?;
        }
        self.to_transport_config().validate()?;
        check_range("network.vote_interval_ms", network.vote_interval_ms.unwrap_or(1), 1..=60_000)?;
        check_range("network.batch_interval_ms", network.batch_interval_ms.unwrap_or(0), 0..=1000)?;
        check_range("retention.max_age_hours", retention.max_age_hours, 0.001..=1e6)?;
        check_range("retention.max_size_mib", retention.max_size_mib, 0..=1 << 30)?;
        check_range("api.max_connections", api.max_connections, 8..=1_000_000)?;
        ensure!(
            api.listen.ip().is_loopback() || api.tls.is_some(),
            "api.listen {} is not a loopback address, so tokens would travel unencrypted; add an [api.tls] section \
             with certificate_file and key_file",
            api.listen
        );
        ensure!(!api.tokens.is_empty(), "api.tokens is empty; add an [[api.tokens]] section with file and scopes");
        for token in &api.tokens {
            ensure!(!token.scopes.is_empty(), "token {:?} has no scopes; list read, publish or admin", token.file);
        }
        if let Some(name) = &api.cli_publish_token {
            ensure!(
                self.find_cli_publish_token().is_some(),
                "api.cli_publish_token {name:?} is not the name of a token with the scope publish"
            );
        }
        Ok(())
    }

    /// The base URL at which a client reaches the API.
    pub fn get_api_url(&self) -> String {
        let ApiConfig { listen, url, tls, .. } = &self.api;
        let scheme = if tls.is_some() { "https" } else { "http" };
        match url {
            Some(url) => url.clone(),
            None if listen.ip().is_unspecified() => format!("{scheme}://localhost:{}", listen.port()),
            None => format!("{scheme}://{listen}"),
        }
    }

    /// Reads the token for a command that needs [`Scope::Read`].
    pub fn read_token(&self) -> Result<String> {
        self.read_token_with_scope(Scope::Read)
    }

    /// Reads the token with the most scopes, among those that have `scope` if there is any.
    pub fn read_token_with_scope(&self, scope: Scope) -> Result<String> {
        let token = self.api.tokens.iter().max_by_key(|token| (token.scopes.contains(&scope), token.scopes.len()));
        crate::files::read_token(&token.context("api.tokens is empty")?.file)
    }

    /// Returns the token of `api.cli_publish_token`. Idempotency keys belong to a token's name, so this choice must not
    /// depend on the other tokens.
    pub fn find_cli_publish_token(&self) -> Option<&TokenConfig> {
        let name = self.api.cli_publish_token.as_deref().unwrap_or(ADMIN_TOKEN_FILE_NAME);
        self.api.tokens.iter().find(|token| token.get_name() == name && token.scopes.contains(&Scope::Publish))
    }

    /// The content of a commented configuration file.
    pub fn to_toml(&self) -> Result<String> {
        let values = toml::Value::try_from(self)?;
        let mut text = String::new();
        for section in TEMPLATE.split("\n\n\n") {
            let header = section.lines().find(|line| line.starts_with('[')).unwrap_or_default();
            let mut path = header.trim_matches(['[', ']']).split_terminator('.');
            match path.try_fold(&values, |table, name| table.get(name)) {
                Some(toml::Value::Array(tables)) => {
                    tables.iter().for_each(|table| render_section(&mut text, section, Some(table)));
                }
                table => render_section(&mut text, section, table),
            }
        }
        Ok(text.trim_end().to_owned() + "\n")
    }

    pub(crate) fn resolve_paths(&mut self, source_file: &Path) {
        self.source_file = Some(source_file.to_owned());
        self.api.tokens.iter_mut().for_each(|token| token.name = Some(token.get_name()));
        let mut paths = vec![&mut self.key_file, &mut self.roster_file, &mut self.data_directory];
        paths.extend(self.api.tokens.iter_mut().map(|token| &mut token.file));
        if let Some(tls) = &mut self.api.tls {
            paths.extend([&mut tls.certificate_file, &mut tls.key_file].into_iter().chain(&mut tls.ca_file));
        }
        for path in paths {
            *path = source_file.parent().unwrap_or(source_file).join(&path);
        }
    }

    pub(crate) fn to_settings(&self) -> Settings {
        let NetworkConfig { uplink_mbit, relay, vote_interval_ms, batch_interval_ms, .. } = self.network;
        let uplink_mbit = if uplink_mbit == 0.0 { UNPACED_UPLINK_MBIT } else { uplink_mbit };
        Settings {
            vote_interval: vote_interval_ms.map(Duration::from_millis),
            batch_interval: batch_interval_ms.map(Duration::from_millis),
            uplink_bytes_per_second: (uplink_mbit * BYTES_PER_MBIT) as u64,
            is_relay: relay,
            ..Settings::default()
        }
    }

    pub(crate) fn to_transport_config(&self) -> nuhaven_net::Config {
        let rate = (self.network.uplink_mbit * BYTES_PER_MBIT) as u64;
        nuhaven_net::Config {
            mtu: self.network.mtu,
            uplink_bytes_per_second: (rate > 0).then_some(rate),
            ..Default::default()
        }
    }

    pub(crate) fn to_store_config(&self) -> nuhaven_store::Config {
        nuhaven_store::Config {
            max_bytes: self.retention.get_max_bytes(),
            max_age: Duration::from_secs_f64(self.retention.max_age_hours * 3600.0),
            ..nuhaven_store::Config::new(rand::random())
        }
    }
}

/// Copies a template section with the values of `table`. An unset key keeps its example value, commented out.
fn render_section(text: &mut String, section: &str, table: Option<&toml::Value>) {
    for line in section.lines() {
        let key = line.split(" = ").next().unwrap_or_default();
        let is_literal = line.is_empty() || line.starts_with('#') || line.starts_with('[') && table.is_some();
        *text += &match table.and_then(|table| table.get(key)) {
            Some(value) => format!("{key} = {value}\n"),
            None if is_literal => format!("{line}\n"),
            None => format!("# {line}\n"),
        };
    }
    text.push('\n');
}

fn check_range<T: PartialOrd + Display>(name: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(range.contains(&value), "{name} {value} is outside the range {} to {}", range.start(), range.end());
    Ok(())
}
