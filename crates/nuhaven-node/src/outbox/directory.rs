//! Small files that are replaced atomically and survive a damaged sector.
//!
//! A file is two identical halves, each padded to [`BLOCK_SIZE`]: the BLAKE3 hash of the rest of the half, the format
//! version, and a JSON document. The documents of format 1 lack some optional fields.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{sync::Arc, time::SystemTime};

use nuhaven_store::FileProgress;
use serde::{Serialize, de::DeserializeOwned};

const FORMAT_VERSION: u8 = 2;
const BLOCK_SIZE: usize = 4096;
const TEMPORARY_NAME: &str = "unfinished";
pub const DIRECTORY_NAME: &str = "outbox";

/// Runs before each write, sync, rename and removal in the outbox directory. Its error fails that operation.
pub type OperationHook = Arc<dyn Fn() -> io::Result<()> + Send + Sync>;

/// Returns whether `error` is a failed system call, which shows neither damage nor absence and may not recur.
pub fn is_read_error(error: &io::Error) -> bool {
    error.raw_os_error().is_some() && error.kind() != io::ErrorKind::NotFound
}

/// Names the file `name` in an `error` that prevents the start.
pub fn add_file_name(error: io::Error, name: &str) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read {DIRECTORY_NAME}/{name}: {error}"))
}

/// Only one thread at a time may write. Every change is durable when its method returns.
#[derive(Clone)]
pub struct Directory {
    path: PathBuf,
    hook: Option<OperationHook>,
}

impl Directory {
    /// The first write creates the directory.
    pub fn new(data_directory: &Path, hook: Option<OperationHook>) -> Self {
        Self { path: data_directory.join(DIRECTORY_NAME), hook }
    }

    /// Syncs the changes that a crash has interrupted, and restricts a directory of release 0.2.0 to its owner.
    pub fn recover_directory(&self) -> io::Result<()> {
        if !self.path.try_exists()? {
            return Ok(());
        }
        let metadata = fs::metadata(&self.path)?;
        if metadata.mode() & 0o007 != 0 && metadata.uid() == rustix::process::geteuid().as_raw() {
            fs::set_permissions(&self.path, fs::Permissions::from_mode(0o700))?;
        }
        self.remove_files(&[TEMPORARY_NAME.to_owned()])
    }

    pub fn list_names(&self) -> io::Result<Vec<String>> {
        if !self.path.try_exists()? {
            return Ok(Vec::new());
        }
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    /// Returns `None` if the file system records no such time. A copy of a file has a new one.
    pub fn get_creation_time(&self, name: &str) -> io::Result<Option<SystemTime>> {
        Ok(fs::metadata(self.path.join(name))?.created().ok())
    }

    pub fn read_file<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        let [(_, first), (_, second)] = self.read_halves(name)?;
        let json = first.or_else(|error| if is_read_error(&error) { second.or(Err(error)) } else { second })?;
        Ok(serde_json::from_slice(&json)?)
    }

    /// Returns the file offset and the JSON document of each half.
    pub fn read_halves(&self, name: &str) -> io::Result<[(u64, io::Result<Vec<u8>>); 2]> {
        FileProgress::record_operation();
        let file = File::open(self.path.join(name))?;
        let half_size = file.metadata()?.len() / 2;
        let read_half = |offset| {
            let mut half = vec![0; half_size as usize];
            file.read_exact_at(&mut half, offset)?;
            match half.split_first_chunk::<{ blake3::OUT_LEN }>() {
                Some((hash, body @ [1..=FORMAT_VERSION, json @ ..])) if blake3::hash(body) == *hash => {
                    Ok(json.to_vec())
                }
                _ => Err(io::Error::new(io::ErrorKind::InvalidData, "wrong checksum or format version")),
            }
        };
        Ok([0, half_size].map(|offset| (offset, read_half(offset))))
    }

    /// Overwrites one half of a file with the other. That keeps the file's [creation time](Self::get_creation_time).
    pub fn copy_half(&self, name: &str, source_offset: u64, target_offset: u64) -> io::Result<()> {
        let file = File::options().read(true).write(true).open(self.path.join(name))?;
        let mut half = vec![0; source_offset.abs_diff(target_offset) as usize];
        file.read_exact_at(&mut half, source_offset)?;
        self.run_operation(|| file.write_all_at(&half, target_offset))?;
        self.run_operation(|| file.sync_data())
    }

    /// `create_value` gets the file's [creation time](Self::get_creation_time).
    pub fn write_file<T: Serialize>(
        &self,
        name: &str,
        create_value: impl FnOnce(Option<SystemTime>) -> T,
    ) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
        nuhaven_store::DiskFileSystem::inherit_group_access(&File::open(&self.path)?, &self.path)?;
        let temporary_path = self.path.join(TEMPORARY_NAME);
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&temporary_path)?;
        nuhaven_store::DiskFileSystem::inherit_group_access(&file, &temporary_path)?;
        let mut body = vec![FORMAT_VERSION];
        serde_json::to_writer(&mut body, &create_value(self.get_creation_time(TEMPORARY_NAME)?))?;
        body.resize((blake3::OUT_LEN + body.len()).next_multiple_of(BLOCK_SIZE) - blake3::OUT_LEN, b' ');
        let half = [blake3::hash(&body).as_bytes(), &body[..]].concat();
        self.run_operation(|| file.write_all(&half.repeat(2)))?;
        self.run_operation(|| file.sync_data())?;
        self.rename_file(TEMPORARY_NAME, name)
    }

    pub fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.run_operation(|| fs::rename(self.path.join(name), self.path.join(new_name)))?;
        self.sync_directory()
    }

    /// Like [`Self::rename_file`], but `name` may be missing. Unless `new_name` exists, it then gets the document `null`.
    pub fn rename_or_create_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        match self.rename_file(name, new_name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let exists = self.list_names()?.iter().any(|name| name == new_name);
                if exists { self.sync_directory() } else { self.write_file(new_name, |_| ()) }
            }
            result => result,
        }
    }

    pub fn remove_files(&self, names: &[String]) -> io::Result<()> {
        for name in names {
            match self.run_operation(|| fs::remove_file(self.path.join(name))) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        self.sync_directory()
    }

    /// Also syncs the parent, in which the directory may be new.
    fn sync_directory(&self) -> io::Result<()> {
        self.path.ancestors().take(2).try_for_each(|path| self.run_operation(|| File::open(path)?.sync_all()))
    }

    fn run_operation(&self, operation: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        FileProgress::record_operation();
        self.hook.as_ref().map_or(Ok(()), |hook| hook())?;
        operation()
    }
}
