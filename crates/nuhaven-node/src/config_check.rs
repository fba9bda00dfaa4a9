//! Checks a configuration and its files without starting a node.

use anyhow::Result;
use jiff::{SignedDuration, Timestamp};
use nuhaven_proto::roster::RosterHistory;
use serde::Serialize;

use crate::api::Tokens;
use crate::config::{Config, TlsConfig};
use crate::disk_space::SizeLimit;
use crate::files::{check_data_directory, check_token_marker, check_write_access, read_key, read_roster};
use crate::roster_backup::RosterBackup;
use crate::server::{TlsIdentity, read_certificates};

/// Equals the threshold of the alert `NuhavenCertificateExpiring`.
const EXPIRY_WARNING_TIME: SignedDuration = SignedDuration::from_hours(14 * 24);
pub(crate) const IMPLICIT_TOKENS_WARNING: &str = "the configuration has no [[api.tokens]] section, so admin.token, \
     publish.token and read.token are accepted; list the tokens that are valid";

/// What [`check_config`] found.
#[derive(Clone, Debug, Serialize)]
pub struct CheckReport {
    pub roster_version: u16,
    pub member_count: usize,
    /// `None` if the roster file does not list this node's key. The node then starts only if its log holds one that does.
    pub name: Option<String>,
    /// The size limit that a start would apply.
    pub max_size_mib: u64,
    pub warnings: Vec<String>,
}

/// Reads and verifies every file that `config` names. Binds no socket and does not open the log.
pub fn check_config(config: &Config) -> Result<CheckReport> {
    config.validate()?;
    let keys = read_key(&config.key_file)?.public_keys();
    check_data_directory(&config.data_directory)?;
    check_token_marker(config)?;
    Tokens::load(&config.api.tokens)?;
    let mut warnings = config.api.tls.as_ref().map(|tls| check_tls(config, tls)).transpose()?.unwrap_or_default();
    warnings.extend(config.api.has_implicit_tokens.then(|| IMPLICIT_TOKENS_WARNING.to_owned()));
    let parent = config.data_directory.parent().filter(|parent| parent.exists());
    let parent_error = parent.and_then(|parent| check_write_access(parent).err());
    warnings.extend(parent_error.map(|error| format!("{error:#}; the node keeps a copy of the latest roster there")));
    let SizeLimit { max_size_mib, warning, .. } = SizeLimit::measure(config)?;
    warnings.extend(warning);
    let rosters = RosterHistory::new(read_roster(&config.roster_file)?, &[])?;
    RosterBackup::new(&config.data_directory).select_latest(rosters.current().clone())?.check_wire_version()?;
    let roster = rosters.current().roster();
    let member = roster.members.iter().find(|member| member.keys == keys && !member.is_revoked);
    Ok(CheckReport {
        roster_version: roster.version,
        member_count: roster.active_ids().count(),
        name: member.map(|member| member.name.clone()),
        max_size_mib,
        warnings,
    })
}

/// Fails for what every client refuses, and returns warnings for the rest.
fn check_tls(config: &Config, tls: &TlsConfig) -> Result<Vec<String>> {
    let identity = TlsIdentity::load(tls)?;
    tls.ca_file.as_ref().map(|ca_file| read_certificates("ca_file", ca_file)).transpose()?;
    identity.check_validity_period()?;
    let mut warnings = Vec::from_iter(identity.check_as_client(config).err().map(|error| format!("{error:#}")));
    if identity.not_after.duration_since(Timestamp::now()) < EXPIRY_WARNING_TIME {
        warnings.push(format!("a certificate of api.tls.certificate_file expires at {}", identity.not_after));
    }
    Ok(warnings)
}
