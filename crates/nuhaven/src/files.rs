//! Atomic file replacement.

use std::{fs::File, io::Write, path::Path};

use anyhow::{Context, Result};
use tempfile::NamedTempFile;

/// Durably replaces `path` with a file of mode 600. After a crash it has either the old or the new content.
pub fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("the path has no parent directory")?;
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        anyhow::Ok(File::open(directory)?.sync_all()?)
    };
    write_file().with_context(|| format!("cannot write {path:?}"))
}
