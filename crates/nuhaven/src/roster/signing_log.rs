//! The record of signed rosters, which keeps `roster sign` from forking a federation unnoticed.
//!
//! It is kept in `KEY_FILE.signing-log` and `ROSTER_FILE.signing-log`. Each line has a federation id, a version, a
//! roster hash, and `signed` if the roster then had enough signatures or `draft` if not.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use nuhaven_node::files::read_text;
use nuhaven_proto::roster::SignedRoster;

use super::file;
use crate::files::{IfExists, PUBLIC_MODE, write_file};
use crate::output::print_diagnostic;

pub struct SigningLog<'a> {
    paths: [PathBuf; 2],
    roster_file: &'a Path,
}

impl<'a> SigningLog<'a> {
    pub fn new(key_file: &Path, roster_file: &'a Path) -> Self {
        Self { paths: [key_file, roster_file].map(|path| path.with_added_extension("signing-log")), roster_file }
    }

    /// Fails if another roster with the version of `roster` is known to be fully signed, and warns if it may be.
    pub fn check_conflict(&self, roster: &SignedRoster, allow_conflict: bool) -> Result<()> {
        let mut entries = self.paths.iter().map(|path| read_entries(path)).collect::<Result<Vec<_>>>()?.concat();
        let archive = file::get_archive_path(self.roster_file, roster.roster().version);
        if archive.exists() {
            entries.push(create_entry(&file::read_roster(&archive)?)?);
        }
        let [federation, version, hash, _] = create_entry(roster)?;
        entries.retain(|entry| entry[0] == federation && entry[1] == version && entry[2] != hash);
        if let Some([.., other_hash, state]) = entries.iter().max_by_key(|[.., state]| state == "signed") {
            ensure!(
                allow_conflict || state != "signed",
                "conflicting roster: version {version} is already signed with other content (hash {other_hash}), and a \
                 second one would fork the federation; make the change in the next version of that roster, or pass \
                 --allow-conflict if no node ever gets it"
            );
            print_diagnostic!(
                "warning: version {version} was already signed with other content (hash {other_hash}); destroy every \
                 copy of that roster, because applying both forks the federation"
            );
        }
        Ok(())
    }

    /// A key may be on a read-only medium, so a failed write is a warning.
    pub fn append_entry(&self, roster: &SignedRoster) -> Result<()> {
        for path in &self.paths {
            let entries = read_entries(path)?.into_iter().chain([create_entry(roster)?]);
            let text: String = entries.map(|entry| entry.join(" ") + "\n").collect();
            if let Err(error) = write_file(path, text.as_bytes(), PUBLIC_MODE, IfExists::Replace) {
                print_diagnostic!("warning: the signature is not recorded: {error:#}");
            }
        }
        Ok(())
    }
}

fn create_entry(signed: &SignedRoster) -> Result<[String; 4]> {
    let (roster, state) = (signed.roster(), if file::is_fully_signed(signed)? { "signed" } else { "draft" });
    Ok([hex::encode(roster.federation.0), roster.version.to_string(), hex::encode(signed.hash()), state.to_owned()])
}

fn read_entries(path: &Path) -> Result<Vec<[String; 4]>> {
    let text = if path.try_exists()? { read_text(path)? } else { String::new() };
    let fields: Vec<_> = text.split_whitespace().map(str::to_owned).collect();
    let (entries, remainder) = fields.as_chunks();
    ensure!(remainder.is_empty(), "{path:?} is not a signing log with 4 fields per line; restore or move it");
    Ok(entries.to_vec())
}
