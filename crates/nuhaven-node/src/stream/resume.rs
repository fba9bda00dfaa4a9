//! Decides which records a client with a checkpoint has seen at another node.
//!
//! Nodes may deliver two copies of an update in opposite orders. A record is therefore an alias for this client if its
//! checkpoint contains a copy that is later in this log, or not yet in it. Such a copy belongs to another incarnation
//! of the same sender, so only the records that precede one of that sender's checkpoint entries need a lookup.

use std::collections::HashMap;

use nuhaven_client::types::Checkpoint;
use nuhaven_proto::message::Header;
use nuhaven_proto::types::{MemberId, MessageId, Seq, Slot};
use nuhaven_store::{Cursor, Filter, ReadError, Reader};

use super::alias::is_matching_copy;
use super::chunk::{Record, SlotRange};

/// They take 64 KiB per stream.
const MAX_SEEN_COPIES: usize = 896;

/// For each record that a stream has omitted, the other copy that its client has.
#[derive(Default)]
pub struct SeenCopies(HashMap<MessageId, MessageId>);

impl SeenCopies {
    pub fn insert(&mut self, omitted_id: MessageId, seen_id: MessageId) {
        self.0.extend((self.0.len() < MAX_SEEN_COPIES).then_some((omitted_id, seen_id)));
    }

    /// Returns the encoding of `record` with the client's ids, if it cites an omitted one.
    pub fn rewrite_record(&self, chunk_bytes: &[u8], record: &Record) -> Option<Vec<u8>> {
        if self.0.is_empty() {
            return None;
        }
        let (mut rewritten, mut offset) = (None, record.citation_range.start - record.byte_range.start);
        for token in chunk_bytes[record.citation_range.clone()].split(|&byte| byte == b'"') {
            if let Some(seen_id) = const_hex::decode_to_array(token).ok().and_then(|id| self.0.get(&MessageId(id))) {
                let bytes = rewritten.get_or_insert_with(|| chunk_bytes[record.byte_range.clone()].to_vec());
                bytes[offset..offset + token.len()].copy_from_slice(seen_id.to_string().as_bytes());
            }
            offset += token.len() + 1;
        }
        rewritten
    }
}

/// What a stream does with a record.
pub enum Action {
    Send,
    Skip,
    /// Send this part of a gap.
    SendGap(SlotRange),
    /// Send the header as an alias of the id.
    SendAlias(Header, MessageId),
    /// The node has yet to deliver a message of the checkpoint, which may be a copy of this one.
    Wait,
}

/// The entries of a checkpoint that a stream has not passed.
pub struct SeenSet {
    /// Sorted by slot, one per incarnation.
    entries: Vec<SeenEntry>,
    /// Every entry with `is_delivered` precedes this position.
    delivered_end: u64,
    /// The position after the last record of a sender that the client has seen, if all of them are delivered.
    seen_ends: HashMap<MemberId, u64>,
}

struct SeenEntry {
    last: Slot,
    is_delivered: bool,
    /// Cleared when it evidently names no message that this node will deliver.
    is_awaited: bool,
}

impl SeenSet {
    pub fn new(checkpoint: &Checkpoint) -> Self {
        let slots = checkpoint.entries().map(|seen| Slot { sender: MemberId(seen.sender_id), seq: Seq(seen.seq) });
        let entries = slots.map(|last| SeenEntry { last, is_delivered: false, is_awaited: true }).collect();
        Self { entries, delivered_end: 0, seen_ends: HashMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(&self.entries[..])
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        self.entries.iter().map(|entry| entry.last).collect()
    }

    /// Ends the wait for the entries for which `has_timed_out` holds. Returns those that were not found in the log.
    pub fn end_wait(&mut self, has_timed_out: impl Fn(Slot) -> bool) -> Vec<Slot> {
        let entries = self.entries.iter_mut().filter(|entry| !entry.is_delivered && has_timed_out(entry.last));
        let end_entry_wait = |entry: &mut SeenEntry| {
            entry.is_awaited = false;
            entry.last
        };
        entries.map(end_entry_wait).collect()
    }

    /// Returns the part of `slots` that the client has not seen.
    pub fn find_unseen(&self, SlotRange { first_index, last }: SlotRange) -> Option<SlotRange> {
        let index = self.entries.binary_search_by_key(&last.chain(), |entry| entry.last.chain());
        let next_index = index.map_or(0, |index| self.entries[index].last.index() + 1);
        (next_index <= last.index()).then_some(SlotRange { first_index: first_index.max(next_index), last })
    }

    /// Removes the entries that the previous call found in the log, once `cursor` has passed them. Returns whether
    /// it has removed any.
    pub fn remove_passed_entries(&mut self, reader: &Reader, cursor: Cursor) -> bool {
        let old_count = self.entries.len();
        if cursor.position() >= self.delivered_end {
            self.entries.retain(|entry| !entry.is_delivered);
            self.entries.shrink_to_fit();
            self.entries.iter_mut().for_each(|entry| entry.is_delivered = reader.contains_slot(entry.last));
            self.delivered_end = reader.get_end_cursor().position();
            self.seen_ends = HashMap::new();
        }
        self.entries.len() < old_count
    }

    /// Returns the action of each record, up to the first that must wait.
    pub fn choose_actions(
        &mut self,
        reader: &Reader,
        records: &[Record],
        filter: Option<&Filter>,
    ) -> Result<Vec<Action>, ReadError> {
        let mut actions = Vec::with_capacity(records.len());
        for record in records {
            actions.push(if record.matches(filter) {
                self.choose_action(reader, record, filter)?
            } else {
                Action::Skip
            });
            if matches!(actions.last(), Some(Action::Wait)) {
                break;
            }
        }
        Ok(actions)
    }

    fn choose_action(
        &mut self,
        reader: &Reader,
        record: &Record,
        filter: Option<&Filter>,
    ) -> Result<Action, ReadError> {
        let id = match (self.find_unseen(record.slots), record.message_id) {
            (None, _) => return Ok(Action::Skip),
            (Some(unseen), _) if unseen != record.slots => return Ok(Action::SendGap(unseen)),
            (Some(_), None) => return Ok(Action::Send),
            (Some(_), Some(id)) => id,
        };
        match self.find_seen_end(reader, record.slots.last.sender)? {
            None => Ok(Action::Wait),
            Some(seen_end) if record.cursor.position() >= seen_end => Ok(Action::Send),
            Some(_) => self.check_copies(reader, id, filter),
        }
    }

    fn find_seen_end(&mut self, reader: &Reader, sender: MemberId) -> Result<Option<u64>, ReadError> {
        if let Some(&seen_end) = self.seen_ends.get(&sender) {
            return Ok(Some(seen_end));
        }
        let first_index = self.entries.partition_point(|entry| entry.last.sender < sender);
        let mut seen_end = 0;
        for entry in self.entries[first_index..].iter().take_while(|entry| entry.last.sender == sender) {
            if reader.contains_slot(entry.last) {
                // A slot without a position is pruned, or is in a gap, which may be anywhere in the log.
                let position = reader.find_position(entry.last)?;
                seen_end = seen_end.max(position.map_or_else(|| reader.get_end_cursor().position(), |index| index + 1));
            } else if entry.is_awaited {
                return Ok(None);
            }
        }
        self.seen_ends.insert(sender, seen_end);
        Ok(Some(seen_end))
    }

    /// Removes the entries that `pruned_frontier`, which is sorted, contains.
    pub fn remove_pruned_entries(&mut self, pruned_frontier: &[Slot]) {
        self.entries.retain(|entry| {
            let index = pruned_frontier.partition_point(|slot| *slot < entry.last);
            pruned_frontier.get(index).is_none_or(|slot| slot.chain() != entry.last.chain())
        });
        self.entries.shrink_to_fit();
    }

    /// A checkpoint also covers the copies that `filter` has skipped, which its client has not seen.
    fn check_copies(&self, reader: &Reader, id: MessageId, filter: Option<&Filter>) -> Result<Action, ReadError> {
        for copy_id in reader.list_copy_ids(id)?.into_iter().filter(|copy_id| *copy_id != id) {
            if let Some(copy) = reader.find_by_id(copy_id)?
                && self.find_unseen(copy.slot.into()).is_none()
                && let Some(original) = reader.read_header_by_id(id)?
                && is_matching_copy(reader, &original.header, copy_id, filter)?
            {
                return Ok(Action::SendAlias(original.header, copy_id));
            }
        }
        Ok(Action::Send)
    }
}
