//! The updates that are not signed yet. Each is one file, and memory holds all but its payload.
//!
//! A file that was once damaged gets the extension `damaged`. That fails the update without overwriting its content.

use std::collections::{BTreeMap, HashMap};
use std::{io, sync::Arc, time::SystemTime};

use bytes::Bytes;
use nuhaven_client::types::Problem;
use nuhaven_proto::message::Content;
use nuhaven_proto::types::{KeyHash, MessageId, MessageRef};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::directory::{DIRECTORY_NAME, Directory, add_file_name, is_read_error};
use super::{create_key_only_id, create_outbox_id, create_unresolved_link};
use crate::api::{ApiError, ApiResult};

const MAX_QUEUED_UPDATES: usize = 4096;
const MAX_QUEUED_BYTES: usize = 32 << 20;

/// What a client has published, without the payload.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Metadata {
    pub timestamp_micros: u64,
    /// Message ids and outbox ids.
    pub links: Vec<MessageId>,
    pub content_type: String,
    pub payload_size: usize,
    /// Once it is set, the update is never signed.
    pub error: Option<Problem>,
    /// See [`super::PublishRequest::bare_key_hash`].
    pub bare_key_hash: Option<KeyHash>,
}

#[derive(Clone)]
pub struct QueuedUpdate {
    /// Increases in the order of acceptance.
    pub number: u64,
    pub key_hash: KeyHash,
    pub outbox_id: MessageId,
    pub metadata: Metadata,
    pub source: Source,
    /// What each link resolved to when this process accepted the update. Empty for an update from a file.
    pub accepted_links: Vec<MessageRef>,
    /// Held by a client's read, so that a file which hangs takes one thread.
    pub read_lock: Arc<tokio::sync::Mutex<()>>,
}

/// Where this process has a queued update from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Request,
    OriginalFile,
    /// A restored backup. The original file may have been signed or deleted.
    CopiedFile,
    DamagedFile,
}

#[derive(Serialize, Deserialize)]
struct UpdateFile {
    metadata: Metadata,
    /// Base64.
    payload: String,
    /// That of the file which the node wrote. Format 1 lacks it.
    creation_time: Option<SystemTime>,
}

/// The methods that return `io::Result` block, and only one thread at a time may change the queue.
pub struct Queue {
    directory: Directory,
    index: Mutex<Index>,
    /// The log marks updates as outdated by their number, so a process reuses none of an earlier one.
    pub min_new_number: u64,
}

#[derive(Default)]
struct Index {
    /// Release 0.2.0 could give one number to several updates, of which it confirmed at most one.
    updates: BTreeMap<(u64, KeyHash), Arc<QueuedUpdate>>,
    numbers: HashMap<KeyHash, u64>,
}

impl Queue {
    /// A damaged file becomes a failed update. A read error fails the start, because the file may be intact.
    pub fn open(directory: Directory) -> io::Result<Self> {
        let queue = Self { directory, index: Mutex::default(), min_new_number: 0 };
        let mut files: Vec<_> = queue.directory.list_names()?.iter().filter_map(|name| parse_file_name(name)).collect();
        // A `damaged` file overrides a file of the same update that an operator has put back.
        files.sort_by_key(|update| (update.number, update.source == Source::DamagedFile));
        files.into_iter().try_for_each(|update| queue.load_update(update))?;
        Ok(queue)
    }

    /// `update` comes from [`parse_file_name`].
    fn load_update(&self, mut update: QueuedUpdate) -> io::Result<()> {
        let (file, payload) = match self.read_file(&update) {
            Ok(content) => content,
            Err(error) if is_read_error(&error) && update.source != Source::DamagedFile => {
                return Err(add_file_name(error, &update.get_file_name()));
            }
            Err(error) => {
                let creation_time = self.directory.get_creation_time(&update.get_file_name()).unwrap_or_default();
                let age = creation_time.unwrap_or_else(SystemTime::now).duration_since(SystemTime::UNIX_EPOCH);
                update.metadata.timestamp_micros = age.unwrap_or_default().as_micros() as u64;
                return self.mark_damaged(update, &error);
            }
        };
        update.metadata = file.metadata;
        update.outbox_id = create_outbox_id(&update.to_content(payload));
        if update.source == Source::DamagedFile {
            return self.mark_damaged(update, &io::Error::other("an earlier read has failed"));
        }
        let creation_times = file.creation_time.zip(self.directory.get_creation_time(&update.get_file_name())?);
        if creation_times.is_some_and(|(original, actual)| original != actual) {
            update.source = Source::CopiedFile;
        }
        self.index_update(update)
    }

    pub fn find_update(&self, key_hash: KeyHash) -> Option<Arc<QueuedUpdate>> {
        let index = self.index.lock();
        index.updates.get(&(*index.numbers.get(&key_hash)?, key_hash)).cloned()
    }

    /// Returns whether `update` has been neither removed nor replaced.
    pub fn is_current(&self, update: &Arc<QueuedUpdate>) -> bool {
        self.find_update(update.key_hash).is_some_and(|current| Arc::ptr_eq(&current, update))
    }

    pub fn list_updates(&self) -> Vec<Arc<QueuedUpdate>> {
        self.index.lock().updates.values().cloned().collect()
    }

    pub fn count_failed(&self) -> usize {
        self.index.lock().updates.values().filter(|update| !update.is_waiting()).count()
    }

    pub fn has_waiting_update(&self) -> bool {
        self.index.lock().updates.values().any(|update| update.is_waiting())
    }

    /// Returns the number of the next update, if the queue has capacity for it in place of the one with `key_hash`.
    pub fn get_next_number(&self, key_hash: KeyHash, payload_size: usize) -> ApiResult<u64> {
        let index = self.index.lock();
        let updates: Vec<_> = index.updates.values().filter(|update| update.key_hash != key_hash).collect();
        let byte_count: usize = updates.iter().map(|update| update.metadata.payload_size).sum();
        if updates.len() >= MAX_QUEUED_UPDATES || byte_count + payload_size > MAX_QUEUED_BYTES {
            let detail = format!(
                "the outbox holds {} queued or failed updates with {byte_count} bytes; its limits are {MAX_QUEUED_UPDATES} \
                 and {MAX_QUEUED_BYTES}",
                updates.len()
            );
            return Err(ApiError::new(429, "outbox_full", detail));
        }
        drop(index);
        Ok(self.get_end_number().max(self.min_new_number))
    }

    /// Returns one more than the highest number of an update, or 0 if the queue is empty.
    pub fn get_end_number(&self) -> u64 {
        self.index.lock().updates.last_key_value().map_or(0, |((number, _), _)| number + 1)
    }

    pub fn read_payload(&self, update: &QueuedUpdate) -> io::Result<Bytes> {
        self.read_file(update).map(|(_, payload)| payload)
    }

    fn read_file(&self, update: &QueuedUpdate) -> io::Result<(UpdateFile, Bytes)> {
        let file: UpdateFile = self.directory.read_file(&update.get_file_name())?;
        let payload = base64_simd::STANDARD.decode_to_vec(&file.payload).map_err(io::Error::other)?;
        Ok((file, payload.into()))
    }

    /// Adds `update`, or replaces the one with its key.
    pub fn write_update(&self, update: QueuedUpdate, payload: &[u8]) -> io::Result<()> {
        let (metadata, payload) = (update.metadata.clone(), base64_simd::STANDARD.encode_to_string(payload));
        let create_file = |creation_time| UpdateFile { metadata, payload, creation_time };
        self.directory.write_file(&update.get_file_name(), create_file)?;
        self.index_update(update)
    }

    /// Fails `update`, whose file is damaged or missing, as `error` shows.
    pub fn mark_damaged(&self, mut update: QueuedUpdate, error: &io::Error) -> io::Result<()> {
        let name = update.get_file_name();
        if std::mem::replace(&mut update.source, Source::DamagedFile) != Source::DamagedFile {
            tracing::error!(%error, name, "cannot read a queued update");
            self.directory.rename_or_create_file(&name, &update.get_file_name())?;
        }
        update.metadata.error.get_or_insert_with(|| *create_damage_error(error, &name).0);
        self.index_update(update)
    }

    pub fn remove_updates(&self, updates: &[Arc<QueuedUpdate>]) -> io::Result<()> {
        if updates.is_empty() {
            return Ok(());
        }
        self.directory.remove_files(&updates.iter().flat_map(|update| update.list_file_names()).collect::<Vec<_>>())?;
        let mut index = self.index.lock();
        for update in updates {
            index.updates.remove(&(update.number, update.key_hash));
            index.numbers.remove(&update.key_hash);
        }
        Ok(())
    }

    /// Removes the file of an earlier update with the same key.
    fn index_update(&self, update: QueuedUpdate) -> io::Result<()> {
        let replaced = self.find_update(update.key_hash);
        if let Some(replaced) = replaced.filter(|replaced| replaced.number != update.number) {
            self.directory.remove_files(&replaced.list_file_names())?;
        }
        let mut index = self.index.lock();
        if let Some(number) = index.numbers.insert(update.key_hash, update.number) {
            index.updates.remove(&(number, update.key_hash));
        }
        index.updates.insert((update.number, update.key_hash), Arc::new(update));
        Ok(())
    }
}

impl QueuedUpdate {
    pub fn is_waiting(&self) -> bool {
        self.metadata.error.is_none()
    }

    /// Returns whether it has failed because its key belongs to a message that is, or may be, another update.
    pub fn has_key_conflict(&self) -> bool {
        self.has_error_code("key_reused") || self.has_error_code("unverifiable_retry")
    }

    pub fn has_error_code(&self, code: &str) -> bool {
        self.metadata.error.as_ref().is_some_and(|error| error.code == code)
    }

    /// Its links are unresolved.
    pub fn to_content(&self, payload: Bytes) -> Content {
        let links = self.metadata.links.iter().copied().map(create_unresolved_link).collect();
        Content {
            attributes: Default::default(),
            links,
            content_type: self.metadata.content_type.clone(),
            key_hash: self.key_hash,
            payload,
            request_digest: None,
        }
    }

    pub fn get_file_name(&self) -> String {
        self.format_file_name(if self.source == Source::DamagedFile { "damaged" } else { "update" })
    }

    /// Returns the names to remove, in an order that never leaves a failed update with only its `update` file.
    /// An operator may have renamed the file.
    fn list_file_names(&self) -> [String; 2] {
        ["update", "damaged"].map(|extension| self.format_file_name(extension))
    }

    fn format_file_name(&self, extension: &str) -> String {
        format!("{:010}-{}.{extension}", self.number, const_hex::encode(self.key_hash.0))
    }
}

pub fn create_damage_error(error: &io::Error, file_name: &str) -> ApiError {
    ApiError::new(503, "damaged", format!("cannot read the queued update {DIRECTORY_NAME}/{file_name}: {error}"))
}

/// Returns an update without metadata.
pub fn parse_file_name(name: &str) -> Option<QueuedUpdate> {
    let (stem, source) = match name.split_once('.')? {
        (stem, "update") => (stem, Source::OriginalFile),
        (stem, "damaged") => (stem, Source::DamagedFile),
        _ => return None,
    };
    let (number, key_hash) = stem.split_once('-')?;
    let (number, key_hash) = (number.parse().ok()?, KeyHash(const_hex::decode_to_array(key_hash).ok()?));
    Some(QueuedUpdate {
        number,
        key_hash,
        outbox_id: create_key_only_id(key_hash),
        metadata: Metadata::default(),
        source,
        accepted_links: Vec::new(),
        read_lock: Arc::default(),
    })
}
