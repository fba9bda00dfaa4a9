//! The cache through which streams at the end of the log share their chunks.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use nuhaven_store::Cursor;
use tokio::sync::Mutex;

use super::chunk::{Chunk, Format};

/// About half a second of peak traffic with payloads.
const MAX_CACHE_BYTES: usize = 8 << 20;
const MAX_CACHE_CHUNKS: usize = 128;

#[derive(Default)]
pub struct ChunkCache {
    chunks: VecDeque<Arc<Chunk>>,
    byte_count: usize,
    /// The format and the start position of each shared read in progress.
    read_locks: Vec<(Format, u64, Weak<Mutex<()>>)>,
}

impl ChunkCache {
    /// Returns the lock of the shared read after `after`, so that one stream runs it and the others find its chunk.
    pub fn get_read_lock(&mut self, format: Format, after: Cursor) -> Arc<Mutex<()>> {
        self.read_locks.retain(|(.., lock)| lock.strong_count() > 0);
        let entry = self.read_locks.iter().find(|entry| (entry.0, entry.1) == (format, after.position()));
        entry.and_then(|(.., lock)| lock.upgrade()).unwrap_or_else(|| {
            let lock = Arc::default();
            self.read_locks.push((format, after.position(), Arc::downgrade(&lock)));
            lock
        })
    }

    pub fn find(&self, format: Format, after: Cursor) -> Option<Arc<Chunk>> {
        let mut chunks = self.chunks.iter().rev();
        chunks
            .find(|chunk| {
                chunk.format == format && (chunk.start_position..chunk.end.position()).contains(&after.position())
            })
            .cloned()
    }

    pub fn insert(&mut self, chunk: Arc<Chunk>) {
        self.byte_count += chunk.bytes.len();
        self.chunks.push_back(chunk);
        while self.byte_count > MAX_CACHE_BYTES || self.chunks.len() > MAX_CACHE_CHUNKS {
            self.byte_count -= self.chunks.pop_front().map_or(0, |chunk| chunk.bytes.len());
        }
    }
}
