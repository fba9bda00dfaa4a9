//! Decides whether a newer incarnation has an update that was first signed after a message, which is then `late`.
//!
//! A sender signs its copies in order and before any new update, so a chain that ends with a copy has only copies. But
//! after a disk loss, clients' retries can surround a new update. Such a chain is compared slot by slot.

use std::task::{Poll, ready};

use super::{History, LogHistory, MAX_LOOKUPS_PER_SENDER, is_same_request_time};
use crate::frontier::Chain;
use crate::message::{Header, MAX_COPY_OFFSET_MICROS};
use crate::storage::{Lookup, derive_alias_key};
use crate::types::{MessageId, MessageRef, Slot};

/// Another delivery of an update.
#[derive(Clone, Copy)]
enum LowerCopy {
    Known(MessageRef),
    /// The log remembers only that it exists.
    Pruned,
}

impl LogHistory<'_> {
    /// See [`History::poll_is_late`].
    pub(super) fn poll_has_newer_update(&mut self, chain: &Chain, header: &Header) -> Poll<bool> {
        // The results of a long scan would expire before its end. A copy below `header` is below its successors too.
        let scan = (header.slot().chain(), chain.last.chain());
        let mut compared_end = self.lookups.compared_ends.iter().find_map(|ends| ends.get(&scan)).copied().unwrap_or(0);
        let result = self.poll_compare_chain(chain, header, &mut compared_end);
        self.lookups.compared_ends[0].insert(scan, compared_end);
        result
    }

    /// Advances `compared_end` up to the first index of `chain` that has a newer update, and returns whether one does.
    fn poll_compare_chain(&mut self, chain: &Chain, header: &Header, compared_end: &mut u32) -> Poll<bool> {
        let Some([last, first]) = self.find_delivered_ends(chain).filter(|[last, _]| *compared_end < last.end()) else {
            return Poll::Ready(false);
        };
        for newer in [last, first] {
            if ready!(self.poll_copy_below(newer, header.slot())).is_none()
                && !ready!(self.poll_repeats_skipped_ancestor(newer, header))
            {
                return Poll::Ready(true);
            }
        }
        *compared_end = first.end().max(*compared_end);
        if *compared_end < last.index() && !ready!(self.poll_is_signed_again(last, header)) {
            let pruned_end = self.storage.list_dropped_indexes(last).first().map_or(0, |pruned| pruned.end);
            if *compared_end < pruned_end && ready!(self.poll_may_have_forgotten_aliases([last, first], header)) {
                *compared_end = pruned_end;
            }
            while *compared_end < last.index() {
                let Poll::Ready(is_newer) = self.poll_is_newer_update(last.with_index(*compared_end), header) else {
                    // The lookups of the next slots run in parallel.
                    for index in (*compared_end + 1..last.index()).take(MAX_LOOKUPS_PER_SENDER) {
                        let _ = self.poll_is_newer_update(last.with_index(index), header);
                    }
                    return Poll::Pending;
                };
                if is_newer {
                    return Poll::Ready(true);
                }
                *compared_end += 1;
            }
        }
        *compared_end = last.end();
        Poll::Ready(false)
    }

    /// Returns whether the copies of a newer chain start below the slots before `header` that the log retains or remembers.
    /// A pruned update of that chain may then have an alias that the log has forgotten.
    fn poll_may_have_forgotten_aliases(&mut self, [last, first]: [Slot; 2], header: &Header) -> Poll<bool> {
        let (end, floor) = (header.slot(), self.storage.get_retention_floor(header.slot()));
        let pruned = (floor.saturating_sub(last.end())..floor).rev().map(|index| end.with_index(index));
        let remembered = pruned.take_while(|&slot| self.storage.find_pruned_copy(slot, end).is_some());
        let known_start = remembered.last().unwrap_or(end.with_index(floor));
        self.poll_copy_below(first, known_start).map(|copy| copy.is_some())
    }

    /// Returns whether the log shows that `slot` is the first delivery of an update that `header` does not follow. An
    /// alias needs no check: its first delivery is below `header`, or in a chain that is compared too.
    fn poll_is_newer_update(&mut self, slot: Slot, header: &Header) -> Poll<bool> {
        let (id, is_copy) = match ready!(self.poll_reference(slot.sender, Lookup::Id(slot))) {
            Some(reference) => {
                (reference.id, ready!(self.poll_reference(slot.sender, Lookup::DuplicateOf(reference))).is_some())
            }
            None => {
                let Some(pruned) = self.storage.find_pruned_copy(slot, header.slot()) else {
                    return Poll::Ready(false);
                };
                pruned
            }
        };
        Poll::Ready(
            !is_copy
                && ready!(self.poll_alias_below(id, header.slot())).is_none()
                && !ready!(self.poll_repeats_skipped_ancestor(slot, header)),
        )
    }

    /// Returns whether the timestamps show that the delivered `slot` is no client's retry of its copy below `header`.
    fn poll_is_signed_again(&mut self, slot: Slot, header: &Header) -> Poll<bool> {
        let copy = match ready!(self.poll_copy_below(slot, header.slot())) {
            Some(LowerCopy::Known(copy)) => copy,
            Some(LowerCopy::Pruned) => return Poll::Ready(false),
            None => return self.poll_repeats_skipped_ancestor(slot, header),
        };
        let [newer, copy] = [self.poll_delivered_header(slot), self.poll_header(copy)];
        Poll::Ready(
            ready!(newer)
                .zip(ready!(copy))
                .is_some_and(|(newer, copy)| is_same_request_time(newer.timestamp_micros(), copy.timestamp_micros())),
        )
    }

    /// Returns a delivery below `end` of the update in the delivered `slot`.
    fn poll_copy_below(&mut self, slot: Slot, end: Slot) -> Poll<Option<LowerCopy>> {
        let (first_id, copy) = if let Some(reference) = ready!(self.poll_reference(slot.sender, Lookup::Id(slot))) {
            let Some(header) = ready!(self.poll_header(reference)) else { return Poll::Ready(None) };
            let first = ready!(self.poll_key_use(&header)).original.unwrap_or(reference);
            (first.id, (first.slot < end).then_some(LowerCopy::Known(first)))
        } else {
            let Some((first_id, has_copy)) = self.storage.find_pruned_copy(slot, end) else { return Poll::Ready(None) };
            (first_id, has_copy.then_some(LowerCopy::Pruned))
        };
        if copy.is_some() {
            return Poll::Ready(copy);
        }
        self.poll_alias_below(first_id, end).map(|alias| alias.map(LowerCopy::Known))
    }

    /// Returns the indexed alias of `first_id` in the roster version of `end`, if it is below `end`.
    fn poll_alias_below(&mut self, first_id: MessageId, end: Slot) -> Poll<Option<MessageRef>> {
        self.poll_key(end.sender, derive_alias_key(first_id, end.seq.roster_version()))
            .map(|alias| alias.filter(|alias| alias.slot < end))
    }

    /// Returns the last and the first slot of `chain` that are not inside a retained gap.
    fn find_delivered_ends(&mut self, chain: &Chain) -> Option<[Slot; 2]> {
        let (dropped, chain_end) = (self.storage.list_dropped_indexes(chain.last), chain.last.end());
        let gaps = dropped.get(1..).unwrap_or_default();
        let start = gaps.first().filter(|gap| gap.start == 0).map_or(0, |gap| gap.end);
        let end = gaps.last().filter(|gap| gap.end == chain_end).map_or(chain_end, |gap| gap.start);
        (start < end).then(|| [end - 1, start].map(|index| chain.last.with_index(index)))
    }

    /// Returns whether the delivered `slot` is a copy of an ancestor of `header` that is inside a gap. Only the timestamp
    /// shows that, which a copy keeps.
    fn poll_repeats_skipped_ancestor(&mut self, slot: Slot, header: &Header) -> Poll<bool> {
        if header.prev().is_none_or(|prev| self.storage.get_gap_floor(prev.slot) == 0) {
            return Poll::Ready(false);
        }
        let max_timestamp_micros = header.timestamp_micros().saturating_add(MAX_COPY_OFFSET_MICROS);
        self.poll_delivered_header(slot)
            .map(|copy| copy.is_some_and(|copy| copy.timestamp_micros() <= max_timestamp_micros))
    }

    /// Returns `None` if `slot` is pruned, skipped or damaged.
    fn poll_delivered_header(&mut self, slot: Slot) -> Poll<Option<Header>> {
        let reference = ready!(self.poll_reference(slot.sender, Lookup::Id(slot)));
        reference.map_or(Poll::Ready(None), |reference| self.poll_header(reference))
    }
}
