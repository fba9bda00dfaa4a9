//! Roster files and their archived versions.

use std::path::{Path, PathBuf};
use std::{fs::File, io::Read};

use anyhow::{Context, Result, ensure};
use nuhaven_proto::roster::{MAX_ROSTER_SIZE, Roster, RosterError, SignedRoster};

use crate::files::{IfExists, PUBLIC_MODE, write_file};

pub fn read_roster(path: &Path) -> Result<SignedRoster> {
    let read_and_decode = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_ROSTER_SIZE as u64 + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() <= MAX_ROSTER_SIZE, "the file exceeds max_roster_size {MAX_ROSTER_SIZE}");
        Ok(SignedRoster::decode(bytes.into())?)
    };
    read_and_decode().with_context(|| format!("cannot read roster file {path:?}"))
}

pub fn write_roster(path: &Path, roster: &SignedRoster, if_exists: IfExists) -> Result<()> {
    write_file(path, &roster.encode(), PUBLIC_MODE, if_exists)
}

/// Reads the signed roster at `path` and checks that `successor` follows it.
pub fn read_previous(successor: &SignedRoster, path: &Path) -> Result<SignedRoster> {
    let previous = read_roster(path)?;
    let result = previous.verify().and_then(|()| successor.check_successor_of(&previous));
    result
        .with_context(|| format!("{path:?} is not the signed predecessor of version {}", successor.roster().version))?;
    Ok(previous)
}

/// Checks that `roster` lists no retired key of the versions that are archived beside `path`.
pub fn check_new_keys(path: &Path, roster: &Roster, previous: &Roster) -> Result<()> {
    let archives = (1..previous.version).map(|version| get_archive_path(path, version));
    for archive in archives.filter(|archive| archive.exists()) {
        roster.check_new_keys(previous, read_roster(&archive)?.roster())?;
    }
    Ok(())
}

/// Returns whether `roster` has enough signatures. An invalid signature is an error.
pub fn is_fully_signed(roster: &SignedRoster) -> Result<bool> {
    match roster.verify_signatures() {
        Ok(()) => Ok(true),
        Err(RosterError::UnderSigned { .. }) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

pub fn get_archive_path(path: &Path, version: u16) -> PathBuf {
    path.with_added_extension(format!("v{version}"))
}

/// Keeps a copy of the signed `roster` before `path` is replaced by its next version.
pub fn archive_roster(path: &Path, roster: &SignedRoster) -> Result<()> {
    let archive = get_archive_path(path, roster.roster().version);
    ensure!(
        !archive.exists() || read_roster(&archive)?.hash() == roster.hash(),
        "{archive:?} holds a different roster than {path:?}; keep only the one that the nodes have"
    );
    write_roster(&archive, roster, IfExists::Replace)
}

/// Serializes the commands that modify roster files in the directory of `path`, until the result is dropped.
pub fn lock_directory(path: &Path) -> Result<File> {
    let open_and_lock = || {
        let directory = File::open(std::path::absolute(path)?.with_file_name(""))?;
        directory.lock().map(|()| directory)
    };
    open_and_lock().with_context(|| format!("cannot lock the directory of {path:?}"))
}

pub fn check_absent(path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{path:?} already exists and is never overwritten; use another file name");
    Ok(())
}
