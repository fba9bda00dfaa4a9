//! The records with which a stream keeps a follower's entries equal to the current state.

use std::ops::Range;

use nuhaven_store::{
    CurrentState, Cursor, Direction, Entry, EntryBody, Filter, Page, ReadError, ReadOptions, Reader, RecordEffect,
    RecordTransition,
};

use super::chunk::{Format, estimate_size};

#[derive(Clone)]
pub struct StateFollower {
    pub state: CurrentState,
    /// The stream ends when the state has another one.
    pub generation: u64,
}

impl StateFollower {
    /// Returns the first records in `range` that change the entries that match `filter`, besides those that match it.
    /// One that does not match, or whose position is in the second result, removes the entry of its subject.
    pub(super) fn read_page(
        &self,
        reader: &Reader,
        range: Range<Cursor>,
        filter: &Filter,
        options: ReadOptions,
    ) -> Result<(Page, Vec<u64>), ReadError> {
        // Nearly every replacement changes the timestamp, so the state has no transitions for that.
        let untimed_filter = Filter { since_micros: None, until_micros: None, ..filter.clone() };
        let mut page = reader.search_entries(range.clone(), &untimed_filter, Direction::Forward, options)?;
        page.entries.retain(|entry| has_subject(entry) || filter.matches(&entry.body));
        let transitions =
            self.state.list_transitions(range.start..page.next, self.generation, &untimed_filter, options.max_count)?;
        let (mut removal_positions, mut size) = (Vec::new(), 0);
        for (count, RecordTransition { range, ends_entry, effect }) in (1..).zip(transitions) {
            match page.entries.binary_search_by_key(&range.end.position(), |entry| entry.cursor.position()) {
                Ok(index) if effect == RecordEffect::Superseded => _ = page.entries.remove(index),
                Err(index) if ends_entry => {
                    let read = reader.search_entries(range.clone(), &Filter::default(), Direction::Forward, options)?;
                    size +=
                        read.entries.iter().map(|entry| estimate_size(&entry.body, Format::default())).sum::<usize>();
                    page.entries.splice(index..index, read.entries);
                }
                _ => {}
            }
            removal_positions.extend((effect == RecordEffect::Refused).then_some(range.end.position()));
            if count == options.max_count || size >= options.max_bytes {
                page.next = range.end;
                break;
            }
        }
        page.entries.retain(|entry| entry.cursor.position() <= page.next.position());
        Ok((page, removal_positions))
    }
}

fn has_subject(entry: &Entry) -> bool {
    matches!(&entry.body, EntryBody::Delivery(delivery) if delivery.header.attribute_values().subject.is_some())
}
