//! The latest blobs, which the engine reads back as soon as they are durable.

use bytes::Bytes;
use lru::LruCache;
use nuhaven_proto::storage::EntryKey;

/// Over a second of the default budget.
const MAX_SIZE: usize = 16 << 20;

pub struct RecentBlobs {
    values: LruCache<EntryKey, Bytes>,
    size: usize,
}

impl Default for RecentBlobs {
    fn default() -> Self {
        Self { values: LruCache::unbounded(), size: 0 }
    }
}

impl RecentBlobs {
    pub fn get(&self, key: EntryKey) -> Option<Bytes> {
        self.values.peek(&key).cloned()
    }

    /// `None` removes the blob.
    pub fn set(&mut self, key: EntryKey, value: Option<Bytes>) {
        self.size += value.as_ref().map_or(0, Bytes::len);
        let previous = match value {
            Some(value) => self.values.put(key, value),
            None => self.values.pop(&key),
        };
        self.size -= previous.map_or(0, |value| value.len());
        while self.size > MAX_SIZE
            && let Some((_, value)) = self.values.pop_lru()
        {
            self.size -= value.len();
        }
    }
}
