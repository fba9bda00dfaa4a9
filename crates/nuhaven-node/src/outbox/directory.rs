//! Small files that are replaced atomically and survive a damaged sector.
//!
//! A file is two identical halves, each padded to [`BLOCK_SIZE`]: the BLAKE3 hash of the rest of the half, the format
//! version, and a JSON document.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Serialize, de::DeserializeOwned};

const FORMAT_VERSION: u8 = 1;
const BLOCK_SIZE: usize = 4096;
const TEMPORARY_NAME: &str = "unfinished";

/// Only one thread at a time may write.
#[derive(Clone)]
pub struct Directory(PathBuf);

impl Directory {
    /// The first write creates the directory.
    pub fn new(path: PathBuf) -> Self {
        Self(path)
    }

    pub fn list_names(&self) -> io::Result<Vec<String>> {
        if !self.0.try_exists()? {
            return Ok(Vec::new());
        }
        fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    pub fn read_file<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        let file = File::open(self.0.join(name))?;
        let half_size = file.metadata()?.len() / 2;
        let read_half = |offset| {
            let mut half = vec![0; half_size as usize];
            file.read_exact_at(&mut half, offset)?;
            match half.split_first_chunk::<{ blake3::OUT_LEN }>() {
                Some((hash, body @ [FORMAT_VERSION, json @ ..])) if blake3::hash(body) == *hash => {
                    Ok(serde_json::from_slice(json)?)
                }
                _ => Err(io::Error::new(io::ErrorKind::InvalidData, "wrong checksum or format version")),
            }
        };
        read_half(0).or_else(|_| read_half(half_size))
    }

    /// The file is durable when this returns.
    pub fn write_file(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let mut body = vec![FORMAT_VERSION];
        serde_json::to_writer(&mut body, value)?;
        body.resize((blake3::OUT_LEN + body.len()).next_multiple_of(BLOCK_SIZE) - blake3::OUT_LEN, b' ');
        let half = [blake3::hash(&body).as_bytes(), &body[..]].concat();
        fs::create_dir_all(&self.0)?;
        let temporary_path = self.0.join(TEMPORARY_NAME);
        let mut file = File::create(&temporary_path)?;
        file.write_all(&half.repeat(2))?;
        file.sync_data()?;
        fs::rename(temporary_path, self.0.join(name))?;
        self.0.ancestors().take(2).try_for_each(sync_directory)
    }

    /// The removal is durable when this returns.
    pub fn remove_files(&self, names: &[String]) -> io::Result<()> {
        for name in names {
            match fs::remove_file(self.0.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        sync_directory(&self.0)
    }
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
