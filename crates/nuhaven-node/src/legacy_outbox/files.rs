//! The files in `outbox/`.
//!
//! A file is two identical halves. Each is the BLAKE3 hash of the rest of the half, the format version (1 or 2), and a
//! JSON document that is padded with spaces.

use std::fs::{self, File};
use std::{io, os::unix::fs::FileExt, path::Path};

use nuhaven_proto::types::KeyHash;
use nuhaven_store::Problem;
use serde::de::DeserializeOwned;

pub const DIRECTORY_NAME: &str = "outbox";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileKind {
    /// Release 0.3.0 kept the log's last own `seq` here, from the start of a recovery to its end.
    Baseline,
    /// Pairs of an earlier and a later id of one update.
    Replacements,
    /// `number` increases in the order of acceptance. An update that was once unreadable stays failed.
    Update { number: u64, key_hash: KeyHash, is_marked_damaged: bool },
}

impl FileKind {
    fn parse(name: &str) -> Option<Self> {
        match name.split_once('.') {
            None if name == "baseline" => Some(Self::Baseline),
            None if name == "replacements" => Some(Self::Replacements),
            Some((stem, extension @ ("update" | "damaged"))) => {
                let (number, key_hash) = stem.split_once('-')?;
                let key_hash = KeyHash(const_hex::decode_to_array(key_hash).ok()?);
                Some(Self::Update { number: number.parse().ok()?, key_hash, is_marked_damaged: extension == "damaged" })
            }
            _ => None,
        }
    }
}

/// Returns the files that the import reads, sorted, with their names. A missing `directory` has none.
pub fn list_files(directory: &Path) -> io::Result<Vec<(FileKind, String)>> {
    let mut files = Vec::new();
    if directory.try_exists()? {
        for entry in fs::read_dir(directory)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            files.extend(FileKind::parse(&name).map(|kind| (kind, name)));
        }
    }
    files.sort();
    Ok(files)
}

/// Returns `None` if both halves are damaged. An error is a failed system call, so the file may be intact.
pub fn read_document<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match read_halves(path)?.map(|(_, half)| half) {
        [Ok(json), _] | [_, Ok(json)] => Ok(serde_json::from_slice(&json).ok()),
        [Err(error), _] | [_, Err(error)] if error.raw_os_error().is_some() => Err(error),
        _ => Ok(None),
    }
}

/// Checks both halves of every file that a start would import from `data_directory`, without changing any.
pub fn verify_outbox(data_directory: &Path) -> io::Result<Vec<Problem>> {
    let (directory, mut problems) = (data_directory.join(DIRECTORY_NAME), Vec::new());
    for (kind, name) in list_files(&directory)? {
        let (offset, description, is_repairable) = match read_halves(&directory.join(&name)) {
            Ok([(_, Ok(_)), (_, Ok(_))]) => continue,
            Ok([(offset, Err(error)), (_, Ok(_))] | [(_, Ok(_)), (offset, Err(error))]) => {
                (offset, format!("one copy is damaged ({error}); the node uses the other"), true)
            }
            Ok([(_, Err(error)), (_, Err(_))]) | Err(error) => {
                let consequence = match kind {
                    FileKind::Baseline => "the queued updates fail with outcome_unknown",
                    FileKind::Replacements => "some earlier ids of updates are lost",
                    FileKind::Update { .. } => "the queued update is lost",
                };
                (0, format!("both copies are damaged ({error}); {consequence}"), false)
            }
        };
        problems.push(Problem { file: format!("{DIRECTORY_NAME}/{name}"), offset, description, is_repairable });
    }
    Ok(problems)
}

/// Returns the file offset and the JSON document of each half.
fn read_halves(path: &Path) -> io::Result<[(u64, io::Result<Vec<u8>>); 2]> {
    let file = File::open(path)?;
    let half_size = file.metadata()?.len() / 2;
    let read_half = |offset| {
        let mut half = vec![0; half_size as usize];
        file.read_exact_at(&mut half, offset)?;
        match half.split_first_chunk::<{ blake3::OUT_LEN }>() {
            Some((hash, body @ [1..=2, json @ ..])) if blake3::hash(body) == *hash => Ok(json.to_vec()),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "wrong checksum or format version")),
        }
    };
    Ok([0, half_size].map(|offset| (offset, read_half(offset))))
}
