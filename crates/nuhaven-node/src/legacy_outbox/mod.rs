//! Imports the directory `outbox/`, in which releases 0.2.0 to 0.6.0 kept the updates that they had not signed.
//!
//! One rename ends the import, after its records are durable and before the node serves a client. A crash before it
//! repeats the import, which the engine recognizes, and no client can have deleted an update in between.

mod files;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{io, time::SystemTime};

use anyhow::{Context, Result};
pub use files::verify_outbox;
use files::{DIRECTORY_NAME, FileKind, list_files, read_document};
use nuhaven_client::types::Problem;
use nuhaven_proto::engine::{Engine, FailureCause, ImportedUpdate, Link, PublishRequest};
use nuhaven_proto::message::{Attributes, OutboxId, compute_request_digest};
use nuhaven_proto::storage::Recovered;
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, Seq};
use serde::Deserialize;

/// The directory's name after the import. Only the files that were unreadable stay in it.
const IMPORTED_DIRECTORY_NAME: &str = "outbox.imported";

#[derive(Deserialize)]
struct UpdateFile {
    metadata: Metadata,
    /// Base64.
    payload: String,
}

#[derive(Deserialize)]
struct Metadata {
    timestamp_micros: u64,
    links: Vec<MessageId>,
    content_type: String,
    error: Option<Problem>,
    bare_key_hash: Option<KeyHash>,
}

/// What the log of an earlier release knew about other data directories of its member.
pub struct LogState {
    /// Another directory may have sent or deleted the updates with a lower number.
    outdated_end: u64,
    last_seqs: Vec<(MemberId, Seq)>,
}

impl LogState {
    pub fn new(recovered: &Recovered) -> Self {
        let delivered = recovered.frontier.chains().map(|chain| chain.last);
        let slots = delivered.chain(recovered.messages.iter().map(|header| header.slot()));
        Self {
            outdated_end: recovered.outdated_updates.map_or(0, |updates| updates.queue_end),
            last_seqs: slots.map(|slot| (slot.sender, slot.seq)).collect(),
        }
    }

    fn has_message_after(&self, member_id: MemberId, baseline: Seq) -> bool {
        self.last_seqs.iter().any(|&(sender, seq)| sender == member_id && seq > baseline)
    }
}

/// An import whose records may not be durable.
pub struct Import {
    data_directory: PathBuf,
    unreadable_names: Vec<String>,
    /// Call [`Self::remove_directory`] when this batch is durable.
    pub batch: u64,
}

impl Import {
    /// `engine` must not have run yet. A read error fails the import, because the file may be intact.
    pub fn start(data_directory: &Path, mut log: LogState, engine: &mut Engine) -> Result<Self> {
        let directory = data_directory.join(DIRECTORY_NAME);
        let mut import = Self { data_directory: data_directory.to_owned(), unreadable_names: Vec::new(), batch: 0 };
        let mut updates: Vec<ImportedUpdate> = Vec::new();
        for (kind, name) in list_files(&directory).with_context(|| format!("cannot list {directory:?}"))? {
            let path = directory.join(&name);
            let describe_error =
                || format!("cannot read {path:?}; if it does not recover, set its extension to .damaged");
            match kind {
                // A later message shows that the interrupted recovery had found another directory's messages.
                FileKind::Baseline => {
                    let baseline = read_document(&path).with_context(describe_error)?.unwrap_or_default();
                    if log.has_message_after(engine.member_id(), baseline) {
                        log.outdated_end = u64::MAX;
                    }
                }
                FileKind::Replacements => {
                    let pairs: Option<Vec<[String; 2]>> = read_document(&path).with_context(describe_error)?;
                    import.unreadable_names.extend(pairs.is_none().then_some(name));
                    for [old, new] in pairs.unwrap_or_default() {
                        import.batch = import.batch.max(engine.import_earlier_id(old.parse()?, new.parse()?));
                    }
                }
                FileKind::Update { number, key_hash, is_marked_damaged } => {
                    let file = match read_document(&path) {
                        Err(_) if is_marked_damaged => None,
                        result => result.with_context(describe_error)?,
                    };
                    let mut update = file.and_then(|file| convert_update(key_hash, file)).unwrap_or_else(|| {
                        import.unreadable_names.push(name);
                        create_lost_update(key_hash, &path)
                    });
                    update.failure = (update.failure)
                        .or(is_marked_damaged.then_some(FailureCause::Damaged))
                        .or((number < log.outdated_end).then_some(FailureCause::Overtaken));
                    // A crash could leave the file of an update that a retry had replaced.
                    updates.retain(|earlier| earlier.request.key_hash != key_hash);
                    updates.push(update);
                }
            }
        }
        for update in updates {
            import.batch = import.batch.max(engine.import_update(update));
        }
        Ok(import)
    }

    pub fn remove_directory(self) -> io::Result<()> {
        let [directory, imported] =
            [DIRECTORY_NAME, IMPORTED_DIRECTORY_NAME].map(|name| self.data_directory.join(name));
        if !directory.try_exists()? {
            return Ok(());
        }
        // It is left over if a backup of `outbox/` was restored after an import.
        if imported.try_exists()? {
            fs::remove_dir_all(&imported)?;
        }
        fs::rename(&directory, &imported)?;
        File::open(&self.data_directory)?.sync_all()?;
        if self.unreadable_names.is_empty() {
            return fs::remove_dir_all(&imported);
        }
        tracing::warn!(directory = ?imported, files = ?self.unreadable_names, "kept the unreadable files of the outbox");
        let mut files = list_files(&imported)?.into_iter().filter(|(_, name)| !self.unreadable_names.contains(name));
        files.try_for_each(|(_, name)| fs::remove_file(imported.join(name)))
    }
}

fn convert_update(key_hash: KeyHash, UpdateFile { metadata, payload }: UpdateFile) -> Option<ImportedUpdate> {
    let Metadata { timestamp_micros, links, content_type, error, bare_key_hash } = metadata;
    let payload = base64_simd::STANDARD.decode_to_vec(payload).ok()?;
    // The client has an outbox id that does not cover the links.
    let digest =
        compute_request_digest(key_hash, blake3::hash(&payload).into(), &content_type, &[], &Attributes::default());
    let links = links.into_iter().map(|id| Link { id, update: None }).collect();
    let request = PublishRequest {
        key_hash,
        bare_key_hash,
        links,
        content_type,
        payload: payload.into(),
        may_queue: true,
        ..PublishRequest::default()
    };
    let failure = error.as_ref().map(convert_error);
    Some(ImportedUpdate { request, outbox_id: OutboxId::new(key_hash, digest), timestamp_micros, failure })
}

fn create_lost_update(key_hash: KeyHash, path: &Path) -> ImportedUpdate {
    let write_time = fs::symlink_metadata(path).and_then(|metadata| metadata.modified()).ok();
    let unix_time = write_time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
    ImportedUpdate {
        request: PublishRequest { key_hash, ..PublishRequest::default() },
        outbox_id: OutboxId::from_key(key_hash),
        timestamp_micros: unix_time.unwrap_or_default().as_micros() as u64,
        failure: Some(FailureCause::Damaged),
    }
}

/// The codes `keys_full` and `unverifiable_retry` no longer exist. Such an update stays failed, because later ones were sent.
fn convert_error(problem: &Problem) -> FailureCause {
    let id = problem.detail.split([' ', ',']).find_map(|word| word.parse().ok()).unwrap_or_default();
    match problem.code.as_str() {
        "unknown_link" => FailureCause::UnknownLink(id),
        "key_reused" => FailureCause::KeyReused(id),
        "damaged" => FailureCause::Damaged,
        _ => FailureCause::Overtaken,
    }
}
