//! The newest records of the log, until they fill a block.
//!
//! A block takes at least two sectors, which is a hundred times the size of one vote. A small sync therefore goes to
//! the journal, a file that is reused, and its records join the tail in memory. Once the tail is large enough, it becomes
//! one block of the active segment, and the journal starts again at offset 0 with another tag.
//!
//! A block of the journal has no data. Its metadata is an [`Increment`], so each copy has all of it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::record::{Location, StoredMessage};

/// What one or more syncs add to the log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Increment {
    /// Encoded records.
    pub records: Bytes,
    pub messages: Vec<StoredMessage>,
}

impl Increment {
    pub fn get_size(&self) -> u64 {
        self.messages.as_flattened().iter().chain([&self.records]).map(|chunk| chunk.len() as u64).sum()
    }
}

/// The concatenation of the increments in the journal.
#[derive(Default)]
pub struct Tail {
    records: Vec<u8>,
    /// Each with its offset in the block's data.
    messages: Vec<(u64, StoredMessage)>,
    pub data_size: u64,
    /// The end of the last increment in the journal.
    pub journal_offset: u64,
}

impl Tail {
    pub fn get_size(&self) -> u64 {
        self.records.len() as u64 + self.data_size
    }

    pub fn push(&mut self, increment: Increment, journal_offset: u64) {
        self.records.extend_from_slice(&increment.records);
        for message in increment.messages {
            let size = (message[0].len() + message[1].len()) as u64;
            self.messages.push((self.data_size, message));
            self.data_size += size;
        }
        self.journal_offset = journal_offset;
    }

    /// Returns the tail followed by `increment`.
    pub fn prepend_to(&self, mut increment: Increment) -> Increment {
        if !self.records.is_empty() {
            increment.records = [&self.records, &increment.records[..]].concat().into();
            increment.messages.splice(..0, self.messages.iter().map(|(_, message)| message.clone()));
        }
        increment
    }

    /// Returns the message at `location`, given the log offset of the block's data.
    pub fn get_message(&self, data_offset: u64, location: Location, with_payload: bool) -> Option<StoredMessage> {
        let offset = location.offset.checked_sub(data_offset)?;
        let index = self.messages.binary_search_by_key(&offset, |(offset, _)| *offset).ok()?;
        let sizes = location.get_ranges(0, with_payload).map(|range| (range.end - range.start) as usize);
        let [checksums, bytes] = &self.messages[index].1;
        (checksums.len() == sizes[0] && bytes.len() >= sizes[1]).then(|| [checksums.clone(), bytes.slice(..sizes[1])])
    }
}
