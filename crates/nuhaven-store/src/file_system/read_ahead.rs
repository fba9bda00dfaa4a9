//! Loads the parts of the log that peers request into the page cache, which direct writes bypass.
//!
//! A returning peer requests the messages of one period in no useful order. Without read-ahead, the engine thread would
//! wait for the disk once per message. A window is loaded at most once after its last write, so peers cannot make a node read more than
//! it has written.

use std::fs::File;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::{io, thread};

use lru::LruCache;

use crate::FileId;

const WINDOW_SIZE: u64 = 4 << 20;
/// About two minutes of peak traffic.
const MAX_WINDOW_COUNT: NonZeroUsize = NonZeroUsize::new(320).unwrap();
/// A window and its successor are loaded after this many reads, which cover about a fifth of its messages. A returning
/// peer spreads its requests over its sample, so earlier loading reads mostly unused bytes, and delays every fsync.
const MIN_READ_COUNT: u32 = 200;
const MAX_QUEUED_WINDOWS: usize = 32;
const READ_SIZE: usize = 512 << 10;

/// A file and the index of a window in it.
type Request = (Arc<File>, u64);

pub struct ReadAhead {
    /// The read count of each recently written window that is not loaded.
    read_counts: LruCache<(FileId, u64), u32>,
    requests: SyncSender<Request>,
}

impl ReadAhead {
    /// Starts a thread that exits when the result is dropped.
    pub fn start() -> io::Result<Self> {
        let (requests, receiver) = sync_channel(MAX_QUEUED_WINDOWS);
        thread::Builder::new().name("read-ahead".into()).spawn(move || load_windows(&receiver))?;
        Ok(Self { read_counts: LruCache::new(MAX_WINDOW_COUNT), requests })
    }

    pub fn record_write(&mut self, file: FileId, range: Range<u64>) {
        for window_index in range.start / WINDOW_SIZE..range.end.div_ceil(WINDOW_SIZE) {
            self.read_counts.get_or_insert((file, window_index), || 0);
        }
    }

    pub fn record_read(&mut self, file: FileId, handle: &Arc<File>, offset: u64) {
        let first_index = offset / WINDOW_SIZE;
        let Some(read_count) = self.read_counts.peek_mut(&(file, first_index)) else { return };
        *read_count = MIN_READ_COUNT.min(*read_count + 1);
        if *read_count < MIN_READ_COUNT {
            return;
        }
        for index in [first_index, first_index + 1] {
            if self.read_counts.contains(&(file, index)) && self.requests.try_send((handle.clone(), index)).is_ok() {
                self.read_counts.pop(&(file, index));
            }
        }
    }
}

fn load_windows(requests: &Receiver<Request>) {
    for (handle, window_index) in requests {
        let mut buffer = vec![0; READ_SIZE];
        let mut offsets = (window_index * WINDOW_SIZE..(window_index + 1) * WINDOW_SIZE).step_by(READ_SIZE);
        // The file may end within the window. Any other error is reported by the read that needs the data.
        let _ = offsets.try_for_each(|offset| handle.read_exact_at(&mut buffer, offset));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn written_windows_are_requested_once_after_repeated_reads() {
        let (requests, receiver) = sync_channel(MAX_QUEUED_WINDOWS);
        let mut read_ahead = ReadAhead { read_counts: LruCache::new(MAX_WINDOW_COUNT), requests };
        let (file, handle) = (FileId::Segment(0), Arc::new(tempfile::tempfile().unwrap()));
        read_ahead.record_write(file, 0..2 * WINDOW_SIZE + 1);
        let mut list_requests = |window_index: u64, read_count| -> Vec<_> {
            (0..read_count).for_each(|_| read_ahead.record_read(file, &handle, window_index * WINDOW_SIZE));
            receiver.try_iter().map(|(_, index)| index).collect()
        };
        assert!(list_requests(0, MIN_READ_COUNT - 1).is_empty());
        assert_eq!(list_requests(0, 1), [0, 1]);
        assert_eq!([0, 1, 2, 3].map(|index| list_requests(index, 2 * MIN_READ_COUNT)).concat(), [2]);
    }
}
