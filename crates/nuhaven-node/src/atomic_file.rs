//! Atomic file creation and replacement.

use std::fs::{File, Permissions};
use std::{io::Write, os::unix::fs::PermissionsExt, path::Path};

use anyhow::{Context, Result};
use nuhaven_store::DiskFileSystem;

pub const PRIVATE_MODE: u32 = 0o600;
pub const PUBLIC_MODE: u32 = 0o644;

pub enum IfExists {
    Replace,
    Fail,
}

/// Durably replaces `path` with a file of mode 600, or 660 in a group-writable directory. After a crash it has either the
/// old or the new content.
pub fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    let share_file = |file: &File| DiskFileSystem::inherit_group_access(file, path);
    write_prepared_file(path, content, PRIVATE_MODE, IfExists::Replace, share_file)
}

/// Writes `path` durably and atomically, with the permission bits `mode`.
pub fn write_file(path: &Path, content: &[u8], mode: u32, if_exists: IfExists) -> Result<()> {
    write_prepared_file(path, content, mode, if_exists, |_| Ok(()))
}

fn write_prepared_file(
    path: &Path,
    content: &[u8],
    mode: u32,
    if_exists: IfExists,
    prepare_file: impl FnOnce(&File) -> std::io::Result<()>,
) -> Result<()> {
    let write_and_rename = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("the path has no parent directory")?;
        let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
        prepare_file(file.as_file())?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        let result = match if_exists {
            IfExists::Replace => file.persist(&path),
            IfExists::Fail => file.persist_noclobber(&path),
        };
        result.map_err(|failure| failure.error)?;
        anyhow::Ok(File::open(directory)?.sync_all()?)
    };
    write_and_rename().with_context(|| format!("cannot write {path:?}"))
}
