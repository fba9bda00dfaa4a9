//! Commands that work on a node's local files: `init`, `run`, `config check` and `storage verify`.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result, ensure};
use nuhaven_node::config::{Config, LogFormat};
use nuhaven_node::files::{init_node, read_key};
use nuhaven_store::DiskFileSystem;

use crate::listen_check::list_warnings;
use crate::output::{escape_line, print_diagnostic, print_json, print_text, quote_path};
use crate::roster::read_roster;

#[derive(clap::Args)]
pub struct InitArguments {
    /// Directory for nuhaven.toml, the key and the tokens. Existing files are never overwritten.
    #[arg(long = "dir", value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// Directory for the log, relative to DIR.
    #[arg(long, value_name = "PATH", default_value_os_t = Config::default().data_directory)]
    data_directory: PathBuf,
    /// UDP address for peer traffic.
    #[arg(long, value_name = "IP:PORT", default_value_t = Config::default().network.listen)]
    listen: SocketAddr,
    /// TCP address of the HTTP API and the console.
    #[arg(long, value_name = "IP:PORT", default_value_t = Config::default().api.listen)]
    api_listen: SocketAddr,
}

#[derive(clap::Args)]
pub struct ConfigArguments {
    /// The node's configuration file.
    #[arg(long, value_name = "FILE", env = "NUHAVEN_CONFIG")]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum ConfigCommand {
    /// Check a configuration file and the key, tokens, certificate and roster that it names.
    Check(ConfigArguments),
}

#[derive(clap::Subcommand)]
pub enum StorageCommand {
    /// Verify every checksum in the data directory of a stopped node.
    Verify(VerifyArguments),
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// A data directory or a copy of one. Takes precedence over --config.
    data_directory: Option<PathBuf>,
    /// Verify the data directory of this configuration file.
    #[arg(long, value_name = "FILE", env = "NUHAVEN_CONFIG")]
    config: Option<PathBuf>,
}

pub fn create_node(arguments: InitArguments, json: bool) -> Result<()> {
    let mut config = Config { data_directory: arguments.data_directory, ..Config::default() };
    config.network.listen = arguments.listen;
    config.api.listen = arguments.api_listen;
    let node = init_node(&arguments.directory, &config)?;
    let public_key = node.key.public_keys().to_string();
    if json {
        return print_json(&serde_json::json!({
            "public_key": public_key,
            "config": node.config_file,
            "key_file": node.config.key_file,
            "roster_file": node.config.roster_file,
            "data_directory": node.config.data_directory,
            "api": node.config.get_api_url(),
        }));
    }
    let [config_file, key_file, roster_file] =
        [&node.config_file, &node.config.key_file, &node.config.roster_file].map(|path| quote_path(path));
    print_text(&format!(
        "Created {config_file}, a private key and API tokens.
Public key: {public_key}

1. Back up {key_file}.
2. Send the public key, your agency's name and this node's UDP address to the roster authorities.
3. Save the signed roster that they return as {roster_file}.
4. Start the node: nuhaven run --config {config_file}"
    ))
}

/// With `json`, the log format is JSON regardless of the configuration.
pub fn run_node(arguments: ConfigArguments, json: bool) -> Result<()> {
    let mut config = Config::load(&arguments.config)?;
    if json {
        config.log.format = LogFormat::Json;
    }
    nuhaven_node::run(&config)
}

pub fn check_config(arguments: ConfigArguments, json: bool) -> Result<()> {
    let config = Config::load(&arguments.config)?;
    let public_key = read_key(&config.key_file)?.public_keys().to_string();
    if !json {
        // An operator needs the public key for enrolment, when no roster exists yet and the check fails.
        print_text(&format!("Public key: {public_key}"))?;
    }
    let mut report = nuhaven_node::check_config(&config)?;
    let signed = read_roster(&config.roster_file)?;
    let listen_warnings = match signed.roster().members.iter().find(|member| Some(&member.name) == report.name.as_ref())
    {
        Some(member) => list_warnings(config.network.listen, member, signed.roster()),
        None => vec![
            "roster_file does not list this key; the node starts only if its log holds a roster that does".to_owned(),
        ],
    };
    report.warnings.extend(listen_warnings);
    report.warnings.iter().for_each(|warning| print_diagnostic!("warning: {warning}"));
    if json {
        let mut report = serde_json::to_value(report)?;
        report["public_key"] = public_key.into();
        return print_json(&report);
    }
    print_text(&format!(
        "Member: {}\nRoster file: version {}, {} members\nSize limit: {} MiB\nThe configuration is valid{}.",
        escape_line(report.name.as_deref().unwrap_or("(not listed)")),
        report.roster_version,
        report.member_count,
        report.max_size_mib,
        if report.warnings.is_empty() { "" } else { ", with warnings" }
    ))
}

pub fn verify_storage(arguments: VerifyArguments, json: bool) -> Result<()> {
    let directory = match arguments.data_directory {
        Some(directory) => directory,
        None => Config::load(&arguments.config.context("pass a data directory or --config FILE")?)?.data_directory,
    };
    ensure!(directory.is_dir(), "data directory {directory:?} does not exist; a node creates it at its first start");
    let mut report = nuhaven_store::verify(DiskFileSystem::open_read_only(&directory)?)?;
    ensure!(report.segment_count > 0 || !report.problems.is_empty(), "{directory:?} contains no log segment");
    report.problems.extend(nuhaven_node::verify_outbox(&directory).context("cannot list the outbox directory")?);
    if json {
        print_json(&report)?;
    } else {
        for problem in &report.problems {
            print_text(&escape_line(&format!(
                "{} at offset {}: {}",
                problem.file, problem.offset, problem.description
            )))?;
        }
        print_text(&format!(
            "{} problems in {} segments ({} bytes): {} deliveries, {} gaps, {} undelivered messages, torn tail of {} bytes",
            report.problems.len(),
            report.segment_count,
            report.disk_bytes,
            report.delivery_count,
            report.gap_count,
            report.open_message_count,
            report.torn_tail_bytes
        ))?;
    }
    ensure!(
        report.problems.iter().all(|problem| problem.is_repairable),
        "{directory:?} is damaged; move it away or restore a backup, and the node catches up from its peers"
    );
    ensure!(report.problems.is_empty(), "{directory:?} is damaged; start the node, which repairs it");
    Ok(())
}
