//! Tells a copy of an update from a later update that repeats its expired idempotency key and its content.
//!
//! Both have the digest of the earlier message. Two signed fields show what the sender knew:
//!
//! | The later message | It is |
//! |---|---|
//! | Has the same `timestamp` | A copy: the sender has signed the update again |
//! | Otherwise descends from the earlier one, or from an alias of it, through `prev` | New: the sender had the earlier one, so its key had expired |
//! | Otherwise | A copy, within the age limit: the sender had lost the earlier one, and a client has retried it |
//!
//! This node's age limit need not be the sender's, so it does not apply if the earlier message is delivered second.
//!
//! A sender can descend from a message that it has skipped in a gap. No member served that message, so the second row
//! applies to a pruned one only within its incarnation.
//!
//! The copies of a reply have different digests if the log lacks a cited copy. Then only the first row applies.

use std::task::{Poll, ready};

use super::{History, KeyUse, LogHistory};
use crate::message::{Header, MAX_COPY_OFFSET_MICROS, bind_timestamp, compute_fallback_digest};
use crate::roster::MAX_MEMBER_COUNT;
use crate::storage::{Lookup, derive_alias_key, derive_content_key};
use crate::types::{MemberId, MessageRef, Slot};

/// A route changes a timestamp by less than the route count, which is a fraction of the member count. Unlike
/// [`MAX_COPY_OFFSET_MICROS`], this leaves a sender no time to lose its disk and accept another request.
const MAX_ROUTE_OFFSET_MICROS: u64 = MAX_MEMBER_COUNT as u64;

impl LogHistory<'_> {
    /// See [`History::poll_key_use`].
    pub(super) fn poll_original(&mut self, header: &Header) -> Poll<KeyUse> {
        let retained = ready!(self.poll_retained_original(header));
        if let Some(original) = retained.original
            && ready!(self.poll_reference(original.slot.sender, Lookup::DuplicateOf(original))).is_none()
        {
            return Poll::Ready(retained);
        }
        // A retained alias is the original only if the log has forgotten the first copy.
        let pruned = ready!(self.poll_pruned_original(header));
        let original = pruned.or(retained.original).or_else(|| self.find_pruned_tip(header));
        Poll::Ready(KeyUse { original, content_key: retained.content_key.filter(|_| original.is_none()) })
    }

    fn poll_retained_original(&mut self, header: &Header) -> Poll<KeyUse> {
        let sender = header.slot().sender;
        let Some(first) = ready!(self.poll_key(sender, header.key_hash())) else {
            return Poll::Ready(KeyUse::default());
        };
        // The index has the first delivery with each key: by `key_hash`, then by content without the link ids, then with
        // them, then by content and time.
        let digest = ready!(self.poll_update_digest(header));
        let derive_timed_key = |micros| derive_content_key(bind_timestamp(digest, micros));
        let [min_key, max_key] = header.get_copy_timestamps().map(derive_timed_key);
        let content_keys = [header.compute_unlinked_digest(), digest].map(derive_content_key);
        let [by_unlinked, by_content, by_min_key, by_max_key] =
            [content_keys[0], content_keys[1], min_key, max_key].map(|key| self.poll_key(sender, key));
        let by_content = [ready!(by_unlinked), ready!(by_content)];
        let references = [Some(first), by_content[0], by_content[1], ready!(by_min_key), ready!(by_max_key)];
        let mut equal_headers = Vec::new();
        for reference in references.into_iter().flatten() {
            // A delivery that stays unreadable must not hide this one.
            if let Some(other) = ready!(self.poll_repaired_header(reference))
                && (ready!(self.poll_update_digest(&other)) == digest
                    || ready!(self.poll_is_same_request(header, &other)))
            {
                equal_headers.push(other);
            }
        }
        if let Some(nearest) = equal_headers.iter().min_by_key(|other| get_offset_micros(header, other))
            && ready!(self.poll_is_copy(header, nearest))
        {
            return Poll::Ready(KeyUse { original: Some(nearest.reference()), content_key: None });
        }
        let unused_index = by_content.iter().position(Option::is_none);
        let content_key = unused_index.map_or(derive_timed_key(header.timestamp_micros()), |index| content_keys[index]);
        Poll::Ready(KeyUse { original: None, content_key: Some(content_key) })
    }

    /// Returns whether `header` and the delivery `other` sign one request, although their links resolve to other ids.
    fn poll_is_same_request(&mut self, header: &Header, other: &Header) -> Poll<bool> {
        if !is_same_request_time(header.timestamp_micros(), other.timestamp_micros())
            || header.slot().chain() == other.slot().chain()
            || header.compute_unlinked_digest() != other.compute_unlinked_digest()
        {
            return Poll::Ready(false);
        }
        // The lookups of all links run in parallel.
        let sender = header.slot().sender;
        let pairs = header.links().zip(other.links());
        let results = Vec::from_iter(pairs.map(|links| self.poll_may_be_copies(sender, links.into())));
        if results.contains(&Poll::Ready(false)) {
            return Poll::Ready(false);
        }
        if results.contains(&Poll::Pending) { Poll::Pending } else { Poll::Ready(true) }
    }

    /// Returns whether `links` cite one update, or may do so because the log does not retain one of them.
    fn poll_may_be_copies(&mut self, asking_sender: MemberId, links: [MessageRef; 2]) -> Poll<bool> {
        let [first, second] = links.map(|link| {
            self.poll_reference(asking_sender, Lookup::DuplicateOf(link)).map(|original| original.unwrap_or(link).id)
        });
        if ready!(first) == ready!(second) {
            return Poll::Ready(true);
        }
        let [first, second] = links.map(|link| link.slot);
        if first.sender != second.sender || first.chain() == second.chain() {
            return Poll::Ready(false);
        }
        let [first, second] = [first, second].map(|slot| self.poll_delivered_id(asking_sender, slot));
        Poll::Ready(ready!(first).is_none() || ready!(second).is_none())
    }

    /// Applies the module's table to `header` and the retained delivery `other`, which has the same digest.
    fn poll_is_copy(&mut self, header: &Header, other: &Header) -> Poll<bool> {
        if is_signed_again(header, other) {
            return Poll::Ready(true);
        }
        let (slot, other_slot) = (header.slot(), other.slot());
        if slot.chain() <= other_slot.chain() {
            return Poll::Ready(slot.chain() < other_slot.chain());
        }
        if get_offset_micros(header, other) > self.storage.get_max_age_micros() {
            return Poll::Ready(false);
        }
        if ready!(self.poll_ancestor_up_to(header, other_slot.chain())) >= Some(other_slot) {
            return Poll::Ready(false);
        }
        let Some(alias) = ready!(self.poll_ancestor_alias(header, other)) else { return Poll::Ready(true) };
        self.poll_repaired_header(alias).map(|alias| alias.is_some_and(|alias| is_signed_again(header, &alias)))
    }

    /// Follows `prev` from `header` to its last ancestor in the incarnation `chain` or a lower one, as far as the log
    /// retains them.
    fn poll_ancestor_up_to(&mut self, header: &Header, chain: Slot) -> Poll<Option<Slot>> {
        // The results of a long search would expire before its end.
        let search = (header.slot().chain(), chain);
        let mut reached = self.lookups.ancestors.iter().find_map(|ancestors| ancestors.get(&search)).copied();
        loop {
            self.lookups.ancestors[0].extend(reached.map(|slot| (search, slot)));
            match ready!(self.poll_chain_prev(header, reached.unwrap_or(header.slot()))) {
                Some(prev) if prev.chain() > chain => reached = Some(prev),
                prev => return Poll::Ready(prev),
            }
        }
    }

    /// Returns the nearest indexed alias of `other` that `header` descends from. An alias is delivered after `other`, and
    /// so is no ancestor of it. The search therefore ends in the first incarnation that both descend from.
    fn poll_ancestor_alias(&mut self, header: &Header, other: &Header) -> Poll<Option<MessageRef>> {
        // The stored progress excludes the incarnation of `header`, whose earlier slots may still be undelivered.
        if let Some(alias) = ready!(self.poll_alias_in_chain(other, header.slot())) {
            return Poll::Ready(Some(alias));
        }
        let search = (header.slot().chain(), other.slot());
        let stored = self.lookups.alias_searches.iter().find_map(|searches| searches.get(&search)).copied();
        let [mut ancestor, mut other_ancestor] = match stored {
            Some(ancestors) => ancestors,
            None => [ready!(self.poll_chain_prev(header, header.slot())), Some(other.slot())],
        };
        while let Some(slot) = ancestor {
            self.lookups.alias_searches[0].insert(search, [ancestor, other_ancestor]);
            if let Some(other_slot) = other_ancestor.filter(|other_slot| other_slot.chain() > slot.chain()) {
                other_ancestor = ready!(self.poll_chain_prev(other, other_slot));
                continue;
            }
            let alias = ready!(self.poll_alias_in_chain(other, slot));
            if alias.is_some() || other_ancestor.is_some_and(|other_slot| other_slot.chain() == slot.chain()) {
                return Poll::Ready(alias);
            }
            ancestor = ready!(self.poll_chain_prev(header, slot));
        }
        Poll::Ready(None)
    }

    /// Returns the indexed alias of `original` in the incarnation of `last`, if it is not above `last`.
    fn poll_alias_in_chain(&mut self, original: &Header, last: Slot) -> Poll<Option<MessageRef>> {
        self.poll_key(last.sender, derive_alias_key(original.id(), last.seq.roster_version()))
            .map(|alias| alias.filter(|alias| (last.chain()..=last).contains(&alias.slot)))
    }

    /// Returns the `prev` of the incarnation of `slot`, if its first message is `header` or the log retains it.
    fn poll_chain_prev(&mut self, header: &Header, slot: Slot) -> Poll<Option<Slot>> {
        let prev = if slot.chain() == header.slot() {
            header.prev()
        } else if let Some(first) = ready!(self.poll_reference(slot.sender, Lookup::Id(slot.chain()))) {
            ready!(self.poll_repaired_header(first)).and_then(|first| first.prev())
        } else {
            None
        };
        Poll::Ready(prev.map(|prev| prev.slot))
    }

    fn poll_pruned_original(&mut self, header: &Header) -> Poll<Option<MessageRef>> {
        let candidates = self.storage.list_pruned_updates(header);
        for &(original, content_key) in candidates.iter().rev() {
            let fallback_digests = (header.get_copy_timestamps())
                .map(|micros| compute_fallback_digest(header.key_hash(), header.payload_size(), micros));
            if fallback_digests.map(derive_content_key).contains(&content_key)
                || derive_content_key(ready!(self.poll_update_digest(header))) == content_key
            {
                return Poll::Ready(Some(original));
            }
        }
        Poll::Ready(if candidates.is_empty() { None } else { self.storage.find_unreadable_original(header) })
    }

    /// A copy in a newer roster version can be decided long after its original, if that is its `prev`.
    fn find_pruned_tip(&mut self, header: &Header) -> Option<MessageRef> {
        let slot = header.slot();
        let prev = header.prev().filter(|prev| prev.slot.seq.roster_version() < slot.seq.roster_version())?;
        let digests = header.get_copy_timestamps().map(|micros| header.compute_tip_digest(prev.id, micros));
        digests.contains(&self.storage.get_pruned_tip(slot.sender)?).then_some(prev)
    }
}

/// Returns whether two timestamps with one idempotency key differ only by their routes, and so stem from one request.
pub fn is_same_request_time(first_micros: u64, second_micros: u64) -> bool {
    first_micros.abs_diff(second_micros) <= MAX_ROUTE_OFFSET_MICROS
}

/// Returns whether two messages with the same update are too close for its key to expire between them. That holds for
/// the copies of one request, and for a client's immediate retry.
pub fn is_signed_again(header: &Header, other: &Header) -> bool {
    get_offset_micros(header, other) <= MAX_COPY_OFFSET_MICROS
}

fn get_offset_micros(header: &Header, other: &Header) -> u64 {
    header.timestamp_micros().abs_diff(other.timestamp_micros())
}
