//! Delivers decided messages in causal order.

use super::table::Versions;
use super::tally::Handle;
use super::{Engine, Event, PublishState, Published};
use crate::message::Header;
use crate::storage::{DeliveryNotes, Gap, Record};
use crate::types::{MessageRef, Slot, Votes};

impl Engine {
    pub(super) fn advance_decided(&mut self, handle: Handle) {
        // The header, and with it `prev`, may have arrived after the decision.
        self.decide_with_ancestors(handle);
        if !self.table[handle].is_backlog {
            self.relay_entry(handle);
            self.cast_votes(handle, Votes::READY | Votes::COMMIT);
        }
        self.store_entry(handle);
        let entry = &self.table[handle];
        let Some(header) = entry.header.clone().filter(|_| entry.has_body()) else {
            return self.pull_entry(handle);
        };
        self.table.tallies.stop_counting(handle);
        let undelivered_prev = header.prev().map(|prev| prev.slot).filter(|&slot| !self.frontier.contains(slot));
        let dependency = undelivered_prev.or_else(|| self.find_undelivered_link(&header));
        self.set_dependency(handle, dependency);
        // An honest sender repeats an idempotency key only across a fork.
        let is_forked = self.is_forked_after(&header);
        let original = if is_forked { self.poll_original(handle, &header) } else { Ok(None) };
        if let (Some(check), Ok(original), None) = (self.check_links(handle, &header), original, dependency) {
            self.deliver_message(handle, header, check.unverified_links, original);
        }
    }

    /// Returns whether the sender's history may have several tips once `header` is delivered.
    fn is_forked_after(&self, header: &Header) -> bool {
        let sender = header.slot().sender;
        self.summaries.get_summary(sender).is_forked
            || header.prev().map(|prev| prev.slot) < self.get_latest_delivered(sender)
    }

    fn deliver_message(&mut self, handle: Handle, header: Header, unverified_links: u64, original: Option<MessageRef>) {
        let slot = header.slot();
        self.frontier.advance(slot, Some(header.id()), header.prev().map(|prev| prev.slot));
        self.summaries.record_advance(&self.frontier, slot);
        let notes = DeliveryNotes {
            delivered_at_micros: self.unix_micros,
            is_late: self.is_superseded(slot),
            duplicate_of: original.map(|reference| reference.id),
            unverified_links,
        };
        self.retain_displaced_message(header.reference());
        self.storage.append(Record::Delivery(&header, &notes));
        if let Some(reference) = original.filter(|_| slot.sender == self.member_id) {
            let new = Published { reference, batch: self.commits.request_batch(), state: PublishState::Saved };
            self.output.events.push(Event::Replaced { old: header.id(), new });
        }
        if !self.table[handle].is_backlog && !self.is_recovering() {
            self.admission.charge_quota(self.now, &self.roster, &header);
        }
        self.table[handle].is_delivered = true;
        for version in Versions::from_slice(self.table.get_versions(slot)) {
            self.close_entry(version);
            if version != handle {
                self.schedule_removal(version);
            }
        }
        self.reannouncer.record_delivery(self.now);
        self.counters.delivered_messages += 1;
        self.counters.delivered_payload_bytes += header.payload_size() as u64;
        self.commits.open.deliveries.push((handle, header));
        self.commits.has_records = true;
        self.handle_frontier_advance(slot, slot);
    }

    /// Skips history that no peer serves.
    pub(super) fn skip_history(&mut self, gap: Gap) {
        let first = gap.last.with_index(gap.first_index);
        tracing::warn!(?first, last = ?gap.last, "skipping history that no peer retains");
        if let Some(id) = gap.last_id {
            self.retain_displaced_message(MessageRef { slot: gap.last, id });
        }
        self.storage.append(Record::Gap(gap));
        self.frontier.advance(gap.last, gap.last_id, None);
        self.summaries.record_advance(&self.frontier, gap.last);
        for handle in self.table.range(first..=gap.last).collect::<Vec<_>>() {
            self.remove_entry(handle);
        }
        self.counters.skipped_messages += u64::from(gap.last.index() - gap.first_index + 1);
        self.commits.last_gap = self.commits.request_batch();
        self.handle_frontier_advance(first, gap.last);
    }

    fn handle_frontier_advance(&mut self, first: Slot, last: Slot) {
        self.wake_dependents(first, last);
        self.remove_abandoned(first, last);
        self.catch_up.record_progress(self.now, last);
        self.fetcher.remove_range(first, last);
        self.peers[last.sender].delivered_at = self.now;
        if last.sender == self.member_id {
            self.remove_delivered_from_outbox(first.seq, last.seq);
        }
    }
}
