//! Reads of consecutive or filtered entries, in either direction.

use std::ops::Range;

use nuhaven_proto::storage::Gap;
use nuhaven_proto::types::{MessageId, MessageRef};

use crate::entry::StoredEntry;
use crate::index::{Key, postings::read_candidates, terms::Clause};
use crate::reader::check_cursor;
use crate::shared::SEARCH_STEP_ENTRY_COUNT;
use crate::{Cursor, Direction, Entry, EntryBody, Filter, Page, ReadError, ReadOptions, Reader};

/// One read of a table covers at most this many entries.
const TABLE_READ_COUNT: u64 = 70;
/// These two bound the work of one call.
const MAX_STEP_SEGMENT_COUNT: usize = 64;
pub(crate) const MAX_STEP_ENTRY_COUNT: usize = 65_536;

impl Direction {
    /// Removes the positions up to and including `position` from the side of `positions` at which a search starts.
    fn advance_past(self, positions: &mut Range<u64>, position: u64) {
        match self {
            Self::Forward => positions.start = position + 1,
            Self::Backward => positions.end = position,
        }
    }

    /// Returns the first `count` of the ascending `positions` in this direction.
    fn take_first(self, positions: impl DoubleEndedIterator<Item = u64>, count: usize) -> Vec<u64> {
        match self {
            Self::Forward => positions.take(count).collect(),
            Self::Backward => positions.rev().take(count).collect(),
        }
    }

    /// Returns the first and the last of the nonempty `positions` in this direction.
    fn get_ends(self, positions: &Range<u64>) -> [u64; 2] {
        match self {
            Self::Forward => [positions.start, positions.end - 1],
            Self::Backward => [positions.end - 1, positions.start],
        }
    }
}

impl Reader {
    /// Empty if no visible entry follows `after`. Stops before a damaged message, or fails if that is the first entry.
    pub fn read_entries(&self, after: Cursor, options: ReadOptions) -> Result<Vec<Entry>, ReadError> {
        let mut range = after..self.get_end_cursor();
        loop {
            let page = self.search_entries(range.clone(), &Filter::default(), Direction::Forward, options)?;
            if page.is_complete || !page.entries.is_empty() {
                return Ok(page.entries);
            }
            range.start = page.next;
        }
    }

    /// Returns the first entries in `range` that match `filter`, after a bounded amount of work. A forward search fails
    /// if a visible entry after `range.start` is pruned. A backward search ends at the oldest retained entry. Either stops before a damaged
    /// message that may match, or fails if it has examined nothing else.
    pub fn search_entries(
        &self,
        range: Range<Cursor>,
        filter: &Filter,
        direction: Direction,
        options: ReadOptions,
    ) -> Result<Page, ReadError> {
        let is_forward = direction == Direction::Forward;
        let state = self.shared.state.read();
        let start = match check_cursor(&state, if is_forward { range.start } else { range.end }) {
            result if is_forward => result?.position.min(range.end.position.max(range.start.position)),
            Ok(_) | Err(ReadError::Pruned { .. }) => range.start.position,
            Err(error) => return Err(error),
        };
        let mut positions = start..range.end.position.min(state.positions().end);
        drop(state);
        let bodies = match self.search_positions(&mut positions, filter, direction, options) {
            Err(ReadError::Pruned { .. }) if is_forward => {
                let state = self.shared.state.read();
                positions.start = check_cursor(&state, range.start)?.position.min(positions.end);
                Vec::new()
            }
            Err(ReadError::Pruned { .. }) => {
                positions = range.end.position..range.end.position;
                Vec::new()
            }
            result => result?,
        };
        let state = self.shared.state.read();
        let entries = bodies.into_iter().map(|(position, body)| Entry { cursor: state.get_cursor(position + 1), body });
        Ok(Page {
            entries: entries.collect(),
            next: state.get_cursor(if is_forward { positions.start } else { positions.end }),
            is_complete: positions.is_empty() || !is_forward && positions.end <= state.positions().start,
        })
    }

    /// Returns the ids of the update that `id` names: the original, even if it is pruned, and its retained aliases.
    /// Empty if no copy is retained.
    pub fn list_copy_ids(&self, id: MessageId) -> Result<Vec<MessageId>, ReadError> {
        let found = self.shared.find_delivery(Key::Id(id))?;
        let original = found.as_ref().and_then(|(_, delivery)| delivery.notes.duplicate_of).unwrap_or(id);
        let (mut ids, clauses) = (vec![original], [Clause::for_aliases(original)]);
        let mut positions = self.find_min_position(&[original])?..self.get_end_cursor().position;
        while !positions.is_empty() {
            let aliases = self.search_aliases(&mut positions, &clauses)?;
            ids.extend(aliases.into_iter().filter(|&(_, other)| other == original).map(|(alias, _)| alias));
        }
        Ok(if found.is_none() && ids.len() == 1 { Vec::new() } else { ids })
    }

    /// Returns the `duplicate_of` note of a retained delivery. Succeeds for a damaged message too.
    pub fn find_duplicate_of(&self, id: MessageId) -> Result<Option<MessageId>, ReadError> {
        Ok(self.shared.find_delivery(Key::Id(id))?.and_then(|(_, delivery)| delivery.notes.duplicate_of))
    }

    /// Removes a prefix from `positions` with bounded work, and returns its ids that have a `duplicate_of` note.
    pub fn list_alias_ids(&self, positions: &mut Range<u64>) -> Result<Vec<MessageId>, ReadError> {
        Ok(self.search_aliases(positions, &[Clause::for_all_aliases()])?.into_iter().map(|(alias, _)| alias).collect())
    }

    /// Removes a prefix from `positions` with bounded work, and counts the entries in it that reads omit. It reads no message.
    pub fn count_repeats(&self, positions: &mut Range<u64>) -> Result<u64, ReadError> {
        let start = positions.start.max(self.get_oldest_cursor().position).min(positions.end);
        let Some(entries) =
            self.shared.read_stored_entries(start..positions.end.min(start + SEARCH_STEP_ENTRY_COUNT))?
        else {
            positions.start = start;
            return Ok(0);
        };
        positions.start = if entries.is_empty() { positions.end } else { start + entries.len() as u64 };
        Ok(entries.iter().filter(|entry| entry.get_visible_slot().is_none()).count() as u64)
    }

    /// Runs one step of a search, and returns the id and the `duplicate_of` note of each candidate.
    fn search_aliases(
        &self,
        positions: &mut Range<u64>,
        clauses: &[Clause],
    ) -> Result<Vec<(MessageId, MessageId)>, ReadError> {
        let mut aliases = Vec::new();
        positions.start = positions.start.max(self.get_oldest_cursor().position);
        for position in self.find_candidates(positions, clauses, Direction::Forward, MAX_STEP_ENTRY_COUNT) {
            let entries = self.shared.read_stored_entries(position..position + 1)?;
            let deliveries = entries.iter().flatten().filter_map(StoredEntry::as_delivery);
            aliases.extend(
                deliveries.filter_map(|delivery| Some((delivery.get_record()?.id, delivery.notes.duplicate_of?))),
            );
        }
        Ok(aliases)
    }

    /// Returns the lowest position of any of `ids`, or 0 unless all of them are retained and none is late.
    fn find_min_position(&self, ids: &[MessageId]) -> Result<u64, ReadError> {
        let find_position = |id| {
            let found = self.shared.find_delivery(Key::Id(id))?.filter(|(_, delivery)| !delivery.notes.is_late);
            Ok(found.map_or(0, |(position, _)| position))
        };
        let positions: Result<Vec<_>, ReadError> = ids.iter().copied().map(find_position).collect();
        Ok(positions?.into_iter().min().unwrap_or(0))
    }

    /// Returns matching entries with their positions, and removes the examined ones from `positions`.
    fn search_positions(
        &self,
        positions: &mut Range<u64>,
        filter: &Filter,
        direction: Direction,
        options: ReadOptions,
    ) -> Result<Vec<(u64, EntryBody)>, ReadError> {
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        // Only a late record can follow one that cites it.
        let min_position = self.find_min_position(&filter.cited_ids)?;
        positions.start = min_position.clamp(positions.start, positions.end);
        let (unexamined, max_count) = (positions.clone(), options.max_count.clamp(1, MAX_STEP_ENTRY_COUNT));
        let candidates = self.find_candidates(positions, &Clause::list_for_filter(filter), direction, max_count);
        if *positions == unexamined && !positions.is_empty() {
            return Err(self.build_pruned_error());
        }
        let bodies = self.load_bodies(&candidates, options)?;
        if bodies.len() < candidates.len() {
            direction.advance_past(positions, candidates[bodies.len() - 1]);
        }
        // The index has matched the links of a lost message, which its gap lacks.
        let unlinked_filter = Filter { cited_ids: Vec::new(), ..filter.clone() };
        let matches = candidates.into_iter().zip(bodies).filter_map(|(position, body)| {
            let (body, is_lost) = body?;
            if is_lost { &unlinked_filter } else { filter }.matches(&body).then_some((position, body))
        });
        Ok(matches.collect())
    }

    /// Returns up to `max_count` positions that may meet `clauses`, and removes the examined ones from `positions`.
    /// It stops at a pruned entry.
    pub(crate) fn find_candidates(
        &self,
        positions: &mut Range<u64>,
        clauses: &[Clause],
        direction: Direction,
        max_count: usize,
    ) -> Vec<u64> {
        let mut candidates = Vec::new();
        for _ in 0..MAX_STEP_SEGMENT_COUNT {
            let free_count = max_count - candidates.len();
            if positions.is_empty() || free_count == 0 {
                break;
            }
            let Some(found) = self.search_segment(positions, clauses, direction, free_count) else { break };
            candidates.extend(found);
        }
        candidates
    }

    /// Like [`Self::find_candidates`] for the first segment of `positions`. `None` if that is pruned.
    fn search_segment(
        &self,
        positions: &mut Range<u64>,
        clauses: &[Clause],
        direction: Direction,
        max_count: usize,
    ) -> Option<Vec<u64>> {
        let state = self.shared.state.read();
        let segment = state.find_retained_segment(direction.get_ends(positions)[0])?;
        let (first_position, source) = (segment.first_position, self.shared.get_postings_file(&segment));
        let range = positions.start.max(first_position)..positions.end.min(segment.positions().end);
        let is_active = segment.offset == state.active_segment().offset;
        // A search of many terms must not hold the lock, which would delay a sync.
        let active_postings = (is_active && !clauses.is_empty())
            .then(|| state.active_postings.copy_range(range.start - first_position..range.end - first_position));
        let has_file = !clauses.is_empty() && state.postings_sizes.contains_key(&segment.offset);
        drop(state);
        let indexes =
            match has_file.then(|| read_candidates(&*self.shared.file_system, source, segment.entry_count, clauses)) {
                Some(Ok(indexes)) => Some(indexes),
                Some(Err(_)) => {
                    self.shared.state.read().find_retained_segment(range.start)?;
                    self.shared.report_damaged_index(source.file);
                    None
                }
                None => active_postings.map(|postings| postings.find_candidates(clauses)),
            };
        // Without an index, every entry is a candidate.
        let candidates = indexes.map_or_else(
            || direction.take_first(range.clone(), max_count),
            |indexes| {
                let matches = indexes.ones().map(|index| first_position + index as u64);
                direction.take_first(matches.filter(|position| range.contains(position)), max_count)
            },
        );
        let last_position = candidates.get(max_count - 1).copied().unwrap_or(direction.get_ends(&range)[1]);
        direction.advance_past(positions, last_position);
        Some(candidates)
    }

    /// Loads the entries of a nonempty prefix of `positions`, each with whether it is the gap of a lost message. An
    /// entry that clients do not see gives `None`.
    fn load_bodies(
        &self,
        positions: &[u64],
        options: ReadOptions,
    ) -> Result<Vec<Option<(EntryBody, bool)>>, ReadError> {
        let stored_entries = self.select_entries(positions, options)?;
        let records =
            stored_entries.iter().filter_map(StoredEntry::as_delivery).filter(|stored| !stored.notes.is_repeat);
        let requests = Vec::from_iter(records.map(|stored| (stored.reference, stored.location)));
        let mut messages = self.shared.load_messages(&requests, options.with_payload).into_iter();
        let (mut bodies, mut first_error) = (Vec::with_capacity(stored_entries.len()), None);
        let mut damage = self.shared.damage.lock();
        if options.with_payload && !damage.messages.is_empty() {
            // A read error has ended.
            let loaded = requests.iter().zip(messages.as_slice()).filter(|(_, message)| message.is_some());
            loaded.for_each(|((reference, _), _)| damage.remove_message(*reference));
        }
        drop(damage);
        // The loop continues after an error, so that all damage in the range is repaired in one round trip.
        for (&position, stored_entry) in positions.iter().zip(stored_entries) {
            let body = match stored_entry {
                StoredEntry::Gap(..) | StoredEntry::UpdateGap(_) => {
                    Ok(stored_entry.get_visible_gap().map(|gap| (EntryBody::Gap(gap), false)))
                }
                StoredEntry::Delivery(stored) if stored.notes.is_repeat => Ok(None),
                StoredEntry::Delivery(stored) => {
                    let (MessageRef { slot: last, id }, location) = (stored.get_origin(), stored.location);
                    match self.build_delivery(position, stored, messages.next().flatten(), options.with_payload) {
                        Err(ReadError::Damaged(reference))
                            if self.shared.is_lost(reference, location, options.with_payload) =>
                        {
                            Ok(Some((EntryBody::Gap(Gap { first_index: last.index(), last, last_id: Some(id) }), true)))
                        }
                        result => result.map(|delivery| Some((EntryBody::Delivery(delivery), false))),
                    }
                }
            };
            match body {
                _ if first_error.is_some() => {}
                Ok(body) => bodies.push(body),
                Err(error) => first_error = Some(error),
            }
        }
        first_error.filter(|_| bodies.is_empty()).map_or(Ok(bodies), Err)
    }

    /// Reads the stored entries of `positions`, up to `options.max_bytes` of messages or to a pruned entry.
    fn select_entries(&self, positions: &[u64], options: ReadOptions) -> Result<Vec<StoredEntry>, ReadError> {
        let (mut entries, mut size) = (Vec::new(), 0);
        while let remaining @ [first, ..] = &positions[entries.len()..] {
            let segment = self.shared.state.read().find_retained_segment(*first).unwrap_or_default();
            let is_near = |position: &u64| position.abs_diff(*first) < TABLE_READ_COUNT;
            let count =
                remaining.partition_point(|position| is_near(position) && segment.positions().contains(position));
            let Some(last) = remaining[..count].last() else { break };
            let start = *first.min(last);
            let Some(stored_entries) = self.shared.read_stored_entries(start..first.max(last) + 1)? else { break };
            for entry in remaining[..count].iter().map(|position| &stored_entries[(position - start) as usize]) {
                size += entry.as_delivery().map_or(0, |delivery| delivery.location.get_size(options.with_payload));
                if size > options.max_bytes as u64 && !entries.is_empty() {
                    return Ok(entries);
                }
                entries.push(entry.clone());
            }
        }
        if entries.is_empty() && !positions.is_empty() { Err(self.build_pruned_error()) } else { Ok(entries) }
    }
}
