//! Answers the fetches of the current state at a Byzantine member. All such members tell one requester the same lie.

use std::collections::{BTreeMap, BTreeSet};

use nuhaven_proto::current_state::{
    Completeness, ListedEntry, Listing, MAX_PULL_BYTES, MissingRange, StateReply, StateRequest, get_listing_size,
};
use nuhaven_proto::message::Message;
use nuhaven_proto::types::{MessageId, Seq, Slot};
use nuhaven_store::{Cursor, Delivery, EntryBody, ReadOptions, Reader};

#[derive(Default)]
pub struct FalseListings {
    /// Every delivered original that has created an entry, also if it is replaced, cancelled or pruned.
    originals: BTreeMap<Slot, Message>,
    cursor: Option<Cursor>,
}

impl FalseListings {
    pub fn read_log(&mut self, reader: &Reader) {
        let is_retained = |cursor: &Cursor| cursor.position() >= reader.get_oldest_cursor().position();
        let cursor = self.cursor.filter(is_retained).unwrap_or_else(|| reader.get_oldest_cursor());
        let options = ReadOptions { with_payload: true, ..ReadOptions::default() };
        for entry in reader.read_entries(cursor, options).unwrap_or_default() {
            self.cursor = Some(entry.cursor);
            let EntryBody::Delivery(Delivery { header, payload: Some(payload), .. }) = entry.body else { continue };
            let values = header.attribute_values();
            if values.subject.is_some() && !values.cancel {
                let bytes = [&header.to_original().bytes()[..], &payload].concat();
                self.originals.insert(header.origin_slot(), Message::decode(bytes.into()).expect("it was delivered"));
            }
        }
    }

    pub fn answer_request(&self, request: &StateRequest) -> StateReply {
        match request {
            StateRequest::List(ranges, requester_micros) => {
                let (size, seed) = (get_listing_size(ranges.len()), requester_micros.unwrap_or_default() / 1000);
                StateReply::Listings(
                    ranges.iter().map(|range| Some(self.create_listing(range, size, seed))).collect(),
                    Some(u64::MAX),
                )
            }
            StateRequest::Pull(references) => {
                let messages = references.iter().filter_map(|reference| self.originals.get(&reference.slot));
                let mut byte_count = 0;
                let has_room = |message: &&Message| {
                    let is_first = byte_count == 0;
                    byte_count += message.bytes().len();
                    is_first || byte_count <= MAX_PULL_BYTES
                };
                StateReply::Messages(messages.take_while(has_room).map(|message| message.bytes().clone()).collect())
            }
        }
    }

    /// It claims to be complete, and has no entry, the first update of each subject, all updates, or invented ids.
    fn create_listing(&self, range: &MissingRange, size: usize, seed: u64) -> Listing {
        let originals = self.originals.range(range.first..=Slot { seq: range.last, ..range.first });
        let (mut subjects, lie_index) = (BTreeSet::new(), (seed + u64::from(range.first.sender.0)) % 4);
        let create_entry = |(slot, message): (&Slot, &Message)| {
            let header = message.header();
            let id = match lie_index {
                0 => None,
                1 => subjects.insert(header.attribute_values().subject?.to_owned()).then(|| header.id()),
                2 => Some(header.id()),
                _ => Some(MessageId(header.id().0.map(|byte| !byte))),
            };
            Some(ListedEntry { seq: slot.seq, id: id?, size: message.bytes().len() as u32 })
        };
        let entries = originals.filter_map(create_entry).take(size).collect();
        Listing { completeness: Completeness::Complete, end: Seq(0), entries }
    }
}
