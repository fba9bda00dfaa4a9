//! A node's key, token and roster files.

use std::fs::{self, File, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{io::Write, ops::RangeInclusive};

use anyhow::{Context, Result, ensure};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::SignedRoster;
use nuhaven_proto::types::MemberId;
use rustix::fs::{Access, AtFlags, CWD, accessat};

use crate::Config;

pub const CONFIG_FILE_NAME: &str = "nuhaven.toml";
/// An empty file that shows that the node has run with `[[api.tokens]]` sections.
const TOKEN_MARKER_FILE_NAME: &str = "explicit-tokens.marker";
/// Follows the id of the data directory's member in the name of an empty file, which has no sector to lose.
const OWNER_FILE_SUFFIX: &str = ".member-id";
const TOKEN_LENGTH: RangeInclusive<usize> = 16..=512;

/// The result of [`init_node`].
pub struct NodeFiles {
    /// Absolute path.
    pub config_file: PathBuf,
    /// The configuration with absolute paths.
    pub config: Config,
    pub key: NodeKey,
}

/// Writes `config`, a new key and new tokens to `directory`, durably. Fails before writing if any of them exists.
pub fn init_node(directory: &Path, config: &Config) -> Result<NodeFiles> {
    let node = write_node(directory, config, rand::random())?;
    for path in list_created_files(&node) {
        for path in path.ancestors().take(2) {
            File::open(path)?.sync_all().with_context(|| format!("cannot sync {path:?}"))?;
        }
    }
    Ok(node)
}

pub(crate) fn write_node(directory: &Path, config: &Config, key_seed: [u8; 32]) -> Result<NodeFiles> {
    config.validate()?;
    let directory = std::path::absolute(directory)?;
    let config_file = directory.join(CONFIG_FILE_NAME);
    let mut node = NodeFiles { config_file, config: config.clone(), key: NodeKey::from_seed(key_seed) };
    node.config.resolve_paths(&node.config_file);
    for path in list_created_files(&node) {
        ensure!(!path.exists(), "{path:?} already exists and is never overwritten; use another directory");
    }
    create_file(&node.config.key_file, &node.key.to_file_text(), 0o600)?;
    for token in &node.config.api.tokens {
        create_file(&token.file, &(const_hex::encode(rand::random::<[u8; 32]>()) + "\n"), 0o600)?;
    }
    create_file(&node.config_file, &config.to_toml()?, 0o644)?;
    Ok(node)
}

pub fn read_key(path: &Path) -> Result<NodeKey> {
    NodeKey::from_file_text(&read_secret(path)?).with_context(|| format!("key_file {path:?} is invalid"))
}

pub fn read_token(path: &Path) -> Result<String> {
    let token = read_secret(path)?;
    ensure!(
        TOKEN_LENGTH.contains(&token.len()) && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "token file {path:?} holds {} bytes; a token is {} to {} printable ASCII characters without spaces",
        token.len(),
        TOKEN_LENGTH.start(),
        TOKEN_LENGTH.end()
    );
    Ok(token)
}

/// Returns the marker in the data directory, and the one beside it, which outlasts a loss or restore of that directory.
fn list_token_markers(config: &Config) -> [PathBuf; 2] {
    [
        config.data_directory.join(TOKEN_MARKER_FILE_NAME),
        config.data_directory.with_added_extension(TOKEN_MARKER_FILE_NAME),
    ]
}

/// Fails if the last `[[api.tokens]]` section was removed, because the default tokens may be revoked ones.
pub(crate) fn check_token_marker(config: &Config) -> Result<()> {
    for path in list_token_markers(config) {
        ensure!(
            !config.api.has_implicit_tokens || !path.try_exists().with_context(|| format!("cannot access {path:?}"))?,
            "api.tokens is empty, and the default tokens do not apply to a node that has listed its tokens before; add an \
         [[api.tokens]] section with file and scopes"
        );
    }
    Ok(())
}

pub(crate) fn write_token_marker(config: &Config) -> Result<()> {
    if config.api.has_implicit_tokens {
        return Ok(());
    }
    fs::create_dir_all(&config.data_directory)?;
    let [inside, beside] = list_token_markers(config)
        .map(|path| if path.try_exists()? { Ok(()) } else { crate::atomic_file::replace_file(&path, b"") });
    // As for the roster's backup, a read-only parent of the data directory does not prevent the start.
    if let Err(error) = beside {
        tracing::warn!("cannot record the use of api.tokens beside the data directory: {error:#}");
    }
    inside
}

/// Fails unless this user can write `data_directory` and its files, or can create it.
pub(crate) fn check_data_directory(data_directory: &Path) -> Result<()> {
    let nearest_entry = find_nearest_entry(data_directory)?;
    let entries =
        fs::read_dir(&nearest_entry).with_context(|| format!("cannot open data_directory {data_directory:?}"))?;
    check_write_access(&nearest_entry)?;
    if nearest_entry != std::path::absolute(data_directory)? {
        return Ok(());
    }
    for entry in entries {
        let entry = entry?;
        // A volume's root has foreign directories, such as `lost+found`. A running node may delete a file meanwhile.
        if entry.metadata().is_ok_and(|metadata| metadata.is_file()) {
            check_write_access(&entry.path())
                .or_else(|error| if entry.path().exists() { Err(error) } else { Ok(()) })?;
        }
    }
    Ok(())
}

/// Returns the absolute `path`, or its nearest ancestor that exists.
pub(crate) fn find_nearest_entry(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let is_missing = |path: &&Path| path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound);
    Ok(path.ancestors().find(|ancestor| !is_missing(ancestor)).unwrap_or(&path).to_owned())
}

pub(crate) fn check_write_access(path: &Path) -> Result<()> {
    let access = Access::READ_OK | Access::WRITE_OK | if path.is_dir() { Access::EXEC_OK } else { Access::empty() };
    accessat(CWD, path, access, AtFlags::empty())
        .with_context(|| format!("user id {} cannot write {path:?}", rustix::process::getuid().as_raw()))
}

/// Fails if another member has used `data_directory`, because its log holds that member's votes, keys and updates.
pub(crate) fn claim_data_directory(data_directory: &Path, MemberId(member_id): MemberId) -> Result<()> {
    for entry in fs::read_dir(data_directory).with_context(|| format!("cannot list {data_directory:?}"))? {
        let name = entry?.file_name();
        if let Some(owner_id) = name.to_str().and_then(|name| name.strip_suffix(OWNER_FILE_SUFFIX)?.parse::<u16>().ok())
        {
            ensure!(
                owner_id == member_id,
                "data_directory {data_directory:?} belongs to member id {owner_id}, and key_file to member id \
                 {member_id}; restore this member's own backup, or start with an empty directory"
            );
            return Ok(());
        }
    }
    if let Err(error) =
        crate::atomic_file::replace_file(&data_directory.join(format!("{member_id}{OWNER_FILE_SUFFIX}")), b"")
    {
        // A node with a full disk still serves reads.
        tracing::warn!("{error:#}");
    }
    Ok(())
}

pub fn read_roster(path: &Path) -> Result<SignedRoster> {
    let bytes = fs::read(path)
        .with_context(|| format!("cannot read roster_file {path:?}; copy the federation's signed roster there"))?;
    SignedRoster::decode(bytes.into()).with_context(|| format!("roster_file {path:?} is invalid"))
}

/// Reads UTF-8 text, or UTF-16 text with a byte order mark, and omits that mark.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed && !text.contains('\0'), "{path:?} is not UTF-8 text");
    Ok(text.into_owned())
}

pub(crate) fn read_secret(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    let mode = fs::metadata(path)?.permissions().mode() & 0o777;
    ensure!(mode & 0o027 == 0, "{path:?} has mode {mode:o}, which exposes it to other users; run `chmod 600` on it");
    Ok(text.trim().to_owned())
}

fn list_created_files(node: &NodeFiles) -> impl Iterator<Item = &PathBuf> {
    [&node.config_file, &node.config.key_file].into_iter().chain(node.config.api.tokens.iter().map(|token| &token.file))
}

pub(crate) fn create_file(path: &Path, content: &impl AsRef<[u8]>, mode: u32) -> Result<()> {
    let write = || {
        path.parent().map(fs::create_dir_all).transpose()?;
        OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?.write_all(content.as_ref())
    };
    write().with_context(|| format!("cannot create {path:?}"))
}
