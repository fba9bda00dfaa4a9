//! The `roster sign` command.

use std::io::{IsTerminal, Write, stderr, stdin};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use nuhaven_proto::keys::AuthorityKey;

use super::changes::{format_changes, list_changes, summarize_changes};
use super::signing_log::SigningLog;
use super::{file, show};
use crate::files::IfExists;
use crate::output::{print_json, print_text};

#[derive(clap::Args)]
pub struct Arguments {
    /// The roster file.
    file: PathBuf,
    /// The private key file from `nuhaven roster keygen`.
    #[arg(long, value_name = "KEY_FILE")]
    key: PathBuf,
    /// The signed previous version, to compare with [default: FILE.v<previous version>]
    #[arg(long, value_name = "FILE")]
    previous: Option<PathBuf>,
    /// Do not ask for confirmation. The command asks only if standard input is a terminal.
    #[arg(long, short)]
    yes: bool,
    /// List every changed field, instead of a summary when many members change.
    #[arg(long)]
    all_changes: bool,
    /// Sign although another roster with this version is fully signed. Safe only if no node ever gets that one.
    #[arg(long)]
    allow_conflict: bool,
}

pub fn run(arguments: Arguments, json: bool) -> Result<()> {
    let Arguments { file: path, key: key_file, previous, yes, all_changes, allow_conflict } = arguments;
    let key = AuthorityKey::from_file_text(&nuhaven_node::files::read_text(&key_file)?)
        .with_context(|| format!("{key_file:?} is not a private key file from `nuhaven roster keygen`"))?;
    let _lock = file::lock_directory(&path)?;
    let signed = file::read_roster(&path)?.sign(&key)?;
    file::is_fully_signed(&signed)?;
    let roster = signed.roster();
    roster.validate()?;
    let signing_log = SigningLog::new(&key_file, &path);
    signing_log.check_conflict(&signed, allow_conflict)?;

    let previous = previous.or_else(|| (roster.version > 1).then(|| file::get_archive_path(&path, roster.version - 1)));
    let previous = previous.map(|previous| file::read_previous(&signed, &previous)).transpose();
    let previous = previous.context("cannot list the changes; pass the previous version as --previous FILE")?;
    if let Some(previous) = &previous {
        roster.check_growth(previous.roster(), |_| true)?;
        file::check_new_keys(&path, roster, previous.roster())?;
    }
    let changes = list_changes(previous.as_ref().map(|previous| &**previous.roster()), roster);
    let review = format!(
        "{}Federation {}, version {}, hash {}",
        if all_changes { format_changes(&changes) } else { summarize_changes(&changes) },
        hex::encode(roster.federation.0),
        roster.version,
        hex::encode(signed.hash())
    );
    if !yes && stdin().is_terminal() {
        write!(stderr(), "{review}\nSign this roster? [y/N] ").context("cannot print the changes")?;
        let answer = stdin().lines().next().transpose()?.unwrap_or_default().to_lowercase();
        ensure!(matches!(answer.trim(), "y" | "yes"), "cancelled; {path:?} is not modified");
    } else if !json {
        // A closed standard output must not end the command successfully before it has signed.
        ensure!(print_text(&review).is_ok(), "cannot print the changes; {path:?} is not modified");
    }

    signing_log.append_entry(&signed)?;
    file::write_roster(&path, &signed, IfExists::Replace)?;
    if !json {
        return show::print_summary(&signed, false);
    }
    let mut summary = show::create_summary(&signed);
    summary["changes"] = serde_json::to_value(changes)?;
    print_json(&summary)
}
