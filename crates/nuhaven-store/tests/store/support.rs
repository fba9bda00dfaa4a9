//! Message generation, and a store with its three handles.

use std::time::Duration;

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{CarrierDraft, Content, Draft, Evidence, Message};
use nuhaven_proto::storage::{DeliveryNotes, Found, Gap, Lookup, LookupOwner, Purpose, Record, Recovered, Storage};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId, MessageRef, Now, Seq, Slot, Votes};
use nuhaven_store::*;

static KEY: std::sync::LazyLock<NodeKey> = std::sync::LazyLock::new(|| NodeKey::from_seed([1; 32]));

pub fn create_slot(sender: u16, index: u32) -> Slot {
    Slot { sender: MemberId(sender), seq: Seq::new(1, 1, index) }
}

pub fn create_message(slot: Slot, key: u64, payload: Vec<u8>) -> Message {
    sign_content(slot, 0, Content { key_hash: create_key_hash(key), payload: payload.into(), ..Content::default() })
}

pub fn sign_content(slot: Slot, timestamp_micros: u64, content: Content) -> Message {
    let prev = match slot.index() {
        0 => Slot { seq: Seq::new(1, (slot.seq.incarnation() - 1).min(Seq::MIN_TERM - 1), 3), ..slot },
        index => slot.with_index(index - 1),
    };
    let draft = Draft {
        slot,
        prev: Some(MessageRef { slot: prev, id: MessageId::default() }),
        timestamp_micros,
        content,
        ..Draft::default()
    };
    draft.sign(&KEY).unwrap()
}

/// Returns the message that a release up to 0.6.0 would have signed.
pub fn convert_to_format_1(message: &Message) -> Message {
    let mut bytes = [&message.bytes()[..154], &message.bytes()[175..]].concat();
    bytes[64] = 1;
    let signature = KEY.sign(&Message::decode(bytes.clone().into()).unwrap().header().id().0);
    bytes[..64].copy_from_slice(&signature);
    Message::decode(bytes.into()).unwrap()
}

/// Returns a slot in a chain of carriers above `origin`.
pub fn create_carrier_slot(origin: Slot, index: u32) -> Slot {
    let term = Seq::MIN_TERM.max(origin.seq.term() + 2);
    Slot { seq: Seq::new(origin.seq.roster_version(), term, index), ..origin }
}

pub fn create_carrier(index: u32, original: &Message) -> Message {
    let slot = create_carrier_slot(original.header().slot(), index);
    let prev = index.checked_sub(1).map(|index| MessageRef { slot: slot.with_index(index), id: MessageId::default() });
    CarrierDraft { seq: slot.seq, prev, is_renumbered: original.header().is_format_1(), original }.sign(&KEY).unwrap()
}

/// Like [`create_chain`], in the only message format whose idempotency keys the log indexes.
pub fn create_format_1_chain(sender: u16, indexes: std::ops::Range<u32>, payload_size: usize) -> Vec<Message> {
    create_chain(sender, indexes, payload_size).iter().map(convert_to_format_1).collect()
}

pub fn create_key_hash(key: u64) -> KeyHash {
    KeyHash(u128::from(key).to_le_bytes())
}

/// Messages of one sender whose idempotency keys are their indexes.
pub fn create_chain(sender: u16, indexes: std::ops::Range<u32>, payload_size: usize) -> Vec<Message> {
    indexes
        .map(|index| create_message(create_slot(sender, index), index.into(), vec![index as u8; payload_size]))
        .collect()
}

pub fn create_config(nonce: u64) -> Config {
    Config { segment_size: MIN_SEGMENT_SIZE, scrub_bytes_per_second: 1 << 40, ..Config::new(nonce) }
}

pub fn list_ids(entries: &[Entry]) -> Vec<MessageId> {
    let get_id = |entry: &Entry| match &entry.body {
        EntryBody::Delivery(delivery) => Some(delivery.header.id()),
        EntryBody::Gap(_) => None,
    };
    entries.iter().filter_map(get_id).collect()
}

pub fn find_last_segment(disk: &MemoryFileSystem) -> (FileId, u64) {
    disk.list_files().unwrap().into_iter().rfind(|(file, _)| matches!(file, FileId::Segment(_))).unwrap()
}

/// Returns the contents of every file except the reserve.
pub fn read_files(disk: &dyn FileSystem) -> Vec<(FileId, bytes::Bytes)> {
    let files = disk.list_files().unwrap().into_iter().filter(|(file, _)| *file != FileId::Reserve);
    files.map(|(file, size)| (file, disk.read_range(file, 0..size).unwrap())).collect()
}

pub struct TestStore {
    pub writer: Writer,
    pub flusher: Flusher,
    pub reader: Reader,
    pub recovered: Recovered,
    pub now: Now,
}

impl TestStore {
    pub fn try_open(file_system: impl FileSystem, config: Config) -> Result<Self, StoreError> {
        let (writer, flusher, reader, recovered) = open(file_system, config)?;
        Ok(Self { writer, flusher, reader, recovered, now: Now::default() })
    }

    pub fn open(disk: &MemoryFileSystem, nonce: u64) -> Self {
        Self::try_open(disk.clone(), create_config(nonce)).unwrap()
    }

    pub fn commit_records(&mut self, records: &[Record]) {
        records.iter().for_each(|record| self.writer.append(*record));
        let batch = self.writer.start_sync();
        assert_eq!(self.flush_all_batches().unwrap(), batch);
    }

    /// Advances the monotonic clock while the flush waits for followers.
    pub fn flush_all_batches(&mut self) -> Result<u64, StoreError> {
        loop {
            let durable_batch = self.flusher.flush_batches()?;
            if !self.flusher.is_flush_postponed() {
                return Ok(durable_batch);
            }
            self.now.monotonic += FOLLOWER_POLL_INTERVAL;
            self.flusher.advance_clock(self.now);
        }
    }

    /// Commits each message with its delivery.
    pub fn deliver_messages(&mut self, messages: &[Message]) {
        let notes = DeliveryNotes { delivered_at_micros: self.now.unix_micros, ..DeliveryNotes::default() };
        for message in messages {
            self.commit_records(&[Record::Message(message), Record::Delivery(message.header(), &notes)]);
        }
    }

    /// With [`create_config`], a minute is enough for one whole pass of the scrub.
    pub fn advance_minutes(&mut self, minutes: u64) -> Result<(), StoreError> {
        (0..minutes).try_for_each(|_| self.run_maintenance_pass())
    }

    /// Runs one step of each kind, a minute after the last pass.
    fn run_maintenance_pass(&mut self) -> Result<(), StoreError> {
        self.now.monotonic += Duration::from_mins(1);
        self.now.unix_micros += 60_000_000;
        self.flusher.run_maintenance(self.now)
    }

    pub fn search_all_pages(
        &self,
        mut range: std::ops::Range<Cursor>,
        filter: &Filter,
        direction: Direction,
        options: ReadOptions,
    ) -> Vec<Entry> {
        let mut entries = Vec::new();
        loop {
            let page = self.reader.search_entries(range.clone(), filter, direction, options).unwrap();
            assert!(page.entries.len() <= options.max_count);
            entries.extend(page.entries);
            match direction {
                _ if page.is_complete => return entries,
                Direction::Forward => range.start = page.next,
                Direction::Backward => range.end = page.next,
            }
        }
    }

    pub fn search_ids(&self, filter: &Filter) -> Vec<MessageId> {
        let range = self.reader.get_oldest_cursor()..self.reader.get_end_cursor();
        list_ids(&self.search_all_pages(range, filter, Direction::Forward, ReadOptions::default()))
    }

    pub fn run_lookup(&mut self, lookup: Lookup) -> Found {
        self.writer.start_lookups(LookupOwner { purpose: Purpose::Pull, member: MemberId(0), number: 0 }, &[lookup]);
        self.reader.run_lookup().unwrap().found
    }

    /// Looks up as the engine does: in memory, and in the background where that fails.
    pub fn look_up(&mut self, lookup: Lookup) -> Found {
        match (self.writer.try_look_up(lookup).unwrap_or_else(|_| self.run_lookup(lookup)), lookup) {
            (Found::NothingBefore(position), Lookup::Key(sender, key_hash, _)) => {
                self.look_up(Lookup::Key(sender, key_hash, position))
            }
            (found, _) => found,
        }
    }

    pub fn read_all_entries(&self) -> Result<Vec<Entry>, ReadError> {
        let mut entries: Vec<Entry> = Vec::new();
        loop {
            let cursor = entries.last().map_or(self.reader.get_oldest_cursor(), |entry| entry.cursor);
            let batch = self.reader.read_entries(cursor, ReadOptions { max_count: 100, ..ReadOptions::default() })?;
            if batch.is_empty() {
                return Ok(entries);
            }
            entries.extend(batch);
        }
    }

    /// Writes the records of the fixture `format-1`, and returns the messages. The last one is open, and its payload has
    /// only zeros, like an unwritten sector.
    pub fn write_sample_log(&mut self) -> Vec<Message> {
        let mut messages = create_format_1_chain(0, 0..7, 30);
        let open_message = convert_to_format_1(&create_message(create_slot(0, 7), 7, vec![0; 1100]));
        let second = convert_to_format_1(&create_message(create_slot(0, 7), 8, Vec::new()));
        let evidence = Evidence { first: open_message.header().clone(), second: second.header().clone() };
        let gap = Gap { first_index: 0, last: create_slot(1, 9), last_id: Some(MessageId([9; 32])) };
        self.commit_records(&[Record::Roster(&"first roster".into()), Record::Evidence(&evidence), Record::Gap(gap)]);
        self.commit_records(&[Record::Message(&second), Record::Votes(second.header().reference(), Votes::READY)]);
        self.deliver_messages(&messages);
        self.commit_records(&[
            Record::Discard(second.header().reference()),
            Record::Roster(&"second roster".into()),
            Record::Message(&open_message),
            Record::Votes(open_message.header().reference(), Votes::ECHO),
        ]);
        messages.push(open_message);
        messages
    }
}
