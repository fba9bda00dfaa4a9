//! The updates that are not signed yet. Each is one file, and memory holds all but its payload.

use std::collections::{BTreeMap, HashMap};
use std::{io, sync::Arc};

use bytes::Bytes;
use nuhaven_client::types::Problem;
use nuhaven_proto::types::{KeyHash, MessageId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::directory::Directory;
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
}

#[derive(Clone)]
pub struct QueuedUpdate {
    /// Increases in the order of acceptance.
    pub number: u64,
    pub key_hash: KeyHash,
    pub metadata: Metadata,
}

#[derive(Serialize, Deserialize)]
struct UpdateFile {
    metadata: Metadata,
    /// Base64.
    payload: String,
}

/// The methods that return `io::Result` block, and only one thread at a time may change the queue.
pub struct Queue {
    directory: Directory,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    updates: BTreeMap<u64, Arc<QueuedUpdate>>,
    numbers: HashMap<KeyHash, u64>,
}

impl Queue {
    /// An unreadable file becomes a failed update, and does not prevent the start.
    pub fn open(directory: Directory) -> io::Result<Self> {
        let queue = Self { directory, index: Mutex::default() };
        for name in queue.directory.list_names()? {
            let Some((number, key_hash)) = parse_file_name(&name) else { continue };
            let metadata =
                queue.directory.read_file(&name).map(|file: UpdateFile| file.metadata).unwrap_or_else(|error| {
                    tracing::error!(%error, name, "cannot read a queued update");
                    Metadata { error: Some(*create_damage_error(&error).0), ..Metadata::default() }
                });
            queue.index_update(QueuedUpdate { number, key_hash, metadata });
        }
        Ok(queue)
    }

    pub fn find_update(&self, key_hash: KeyHash) -> Option<Arc<QueuedUpdate>> {
        let index = self.index.lock();
        index.updates.get(index.numbers.get(&key_hash)?).cloned()
    }

    pub fn list_updates(&self) -> Vec<Arc<QueuedUpdate>> {
        self.index.lock().updates.values().cloned().collect()
    }

    pub fn has_waiting_update(&self) -> bool {
        self.index.lock().updates.values().any(|update| update.is_waiting())
    }

    /// Returns the number of the next update, if the queue has capacity for its payload.
    pub fn get_next_number(&self, payload_size: usize) -> ApiResult<u64> {
        let updates = &self.index.lock().updates;
        let byte_count: usize = updates.values().map(|update| update.metadata.payload_size).sum();
        if updates.len() >= MAX_QUEUED_UPDATES || byte_count + payload_size > MAX_QUEUED_BYTES {
            let detail = format!(
                "the outbox holds {} queued or failed updates with {byte_count} bytes; its limits are {MAX_QUEUED_UPDATES} \
                 and {MAX_QUEUED_BYTES}",
                updates.len()
            );
            return Err(ApiError::new(429, "outbox_full", detail));
        }
        Ok(updates.last_key_value().map_or(0, |(number, _)| number + 1))
    }

    pub fn read_payload(&self, update: &QueuedUpdate) -> io::Result<Bytes> {
        let file: UpdateFile = self.directory.read_file(&update.get_file_name())?;
        Ok(base64_simd::STANDARD.decode_to_vec(file.payload).map_err(io::Error::other)?.into())
    }

    /// Adds `update`, or replaces the one with its number.
    pub fn write_update(&self, update: QueuedUpdate, payload: &[u8]) -> io::Result<()> {
        let file =
            UpdateFile { metadata: update.metadata.clone(), payload: base64_simd::STANDARD.encode_to_string(payload) };
        self.directory.write_file(&update.get_file_name(), &file)?;
        self.index_update(update);
        Ok(())
    }

    pub fn remove_updates(&self, updates: &[Arc<QueuedUpdate>]) -> io::Result<()> {
        if updates.is_empty() {
            return Ok(());
        }
        self.directory.remove_files(&updates.iter().map(|update| update.get_file_name()).collect::<Vec<_>>())?;
        let mut index = self.index.lock();
        for update in updates {
            index.updates.remove(&update.number);
            index.numbers.remove(&update.key_hash);
        }
        Ok(())
    }

    fn index_update(&self, update: QueuedUpdate) {
        let mut index = self.index.lock();
        index.numbers.insert(update.key_hash, update.number);
        index.updates.insert(update.number, Arc::new(update));
    }
}

impl QueuedUpdate {
    pub fn is_waiting(&self) -> bool {
        self.metadata.error.is_none()
    }

    fn get_file_name(&self) -> String {
        format!("{:010}-{}.update", self.number, const_hex::encode(self.key_hash.0))
    }
}

pub fn create_damage_error(error: &io::Error) -> ApiError {
    ApiError::new(503, "damaged", format!("cannot read the queued update from disk: {error}"))
}

fn parse_file_name(name: &str) -> Option<(u64, KeyHash)> {
    let (number, key_hash) = name.strip_suffix(".update")?.split_once('-')?;
    Some((number.parse().ok()?, KeyHash(const_hex::decode_to_array(key_hash).ok()?)))
}
