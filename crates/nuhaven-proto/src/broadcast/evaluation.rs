//! Collects the facts about each changed version, and takes the steps that the rules allow.

use std::task::Poll;

use super::Broadcast;
use super::admission::is_restart;
use super::chain::{Chain, Details, Ends, Version};
use super::progress::Certainty;
use super::records::{Delivery, UpdateState};
use super::rules::{Facts, PrevState, Quorums, apply_rules};
use crate::history::{History, MAX_LOOKUPS_PER_SENDER};
use crate::message::Header;
use crate::params::Thresholds;
use crate::types::{MemberId, MessageRef, Seq, Slot, Votes};

/// The deliveries whose lookups one chain starts at once.
const MAX_PARALLEL_DELIVERY_LOOKUPS: usize = 32;
/// Of the versions that are delivered elsewhere, a finished lookup starts the evaluation of only the first. Otherwise
/// the time of a catch-up would grow with the square of its length.
const MAX_CHECKED_BACKLOG_COUNT: usize = 16 * MAX_LOOKUPS_PER_SENDER;
const DELIVERED_PREV: PrevState = PrevState { is_echoed: true, is_ready: true, is_committed: true, is_delivered: true };
const VOTED_PREV: PrevState = PrevState { is_delivered: false, ..DELIVERED_PREV };

/// The votes that this node may cast.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    None,
    /// Ready and commit for undecided or queried versions, which totality needs.
    Feedback,
    All,
}

/// What a version implies for a slot that may be in another chain. A link or `prior` implies nothing for its slot, because
/// a carrier may have recorded that update.
enum Effect {
    Decide(MessageRef),
    Fetch(MessageRef),
    /// An honest member has delivered the slot.
    Require(Slot),
    Echoed(Slot),
}

impl Broadcast {
    /// Applies the rules to every changed chain. Deliveries are left to [`Self::poll_delivery`].
    pub fn evaluate_changes(&mut self, history: &mut impl History, permission: Permission) {
        let mut effects = Vec::new();
        while let Some(first) = self.changed_chains.pop() {
            self.prefetch_evaluations();
            let index = self.search_chain(first).expect("a changed chain is removed only here");
            let mut chain = self.chains[first.sender].remove(index);
            (chain.is_changed, chain.changed_at) = (false, self.now);
            if std::mem::take(&mut chain.are_all_changed) {
                (0..chain.versions.len()).for_each(|position| chain.mark_changed(position));
            }
            if std::mem::take(&mut chain.has_finished_lookup) {
                let backlog_end = chain.find_slot(chain.ends.delivered).start;
                let positions =
                    (0..backlog_end.min(MAX_CHECKED_BACKLOG_COUNT)).chain(backlog_end..chain.versions.len());
                positions.for_each(|position| chain.mark_changed(position));
            }
            let quorums = self.get_quorums(&chain);
            chain.changed_indexes.sort_unstable_by_key(|&index| std::cmp::Reverse(index));
            while let Some(changed_index) = chain.changed_indexes.pop() {
                for position in chain.find_slot(changed_index) {
                    while self.evaluate_version(&mut chain, position, &quorums, permission, history, &mut effects) {}
                    self.collect_effects(&mut chain, position, &quorums, &mut effects);
                    chain.versions[position].is_changed = false;
                }
            }
            if chain.find_slot(chain.next_index).any(|position| chain.versions[position].is_decided) {
                self.deliverable_chains.push_back(first);
            }
            if chain.is_forked {
                self.forked_chains.insert(first);
            }
            if chain.has_hole() {
                self.chains_with_holes.insert(first);
            }
            chain.ends.voted = chain.voter_ends.find_honest_end(quorums.report_threshold, chain.ends.voted);
            self.update_progress(&mut chain);
            if !chain.versions.is_empty() || chain.ends.voted > chain.next_index {
                self.chains[first.sender].insert(index, chain);
            }
            effects.drain(..).for_each(|effect| self.apply_effect(effect));
            // Its head shows which cited updates its gap has skipped.
            if first.seq.is_carrier() && first == self.recorded.get_carrier_floor(first.sender) {
                let lowest = *Slot::range_of(first.sender).start();
                self.wake_waiters_in(lowest..=Slot { seq: Seq(first.seq.0 - 1), ..first });
            }
        }
        let missing = std::mem::take(&mut self.changes.missing);
        self.changes.missing = self.sort_missing_slots(missing);
    }

    /// Marks the versions of `sender` that a finished lookup can advance.
    pub fn mark_lookup_finished(&mut self, sender: MemberId) {
        for chain in &mut self.chains[sender] {
            chain.has_finished_lookup = true;
            if !std::mem::replace(&mut chain.is_changed, true) {
                self.changed_chains.push(chain.first);
            }
        }
    }

    pub(super) fn get_quorums(&self, chain: &Chain) -> Quorums {
        Quorums {
            votes: chain.thresholds.unwrap_or(Thresholds::UNREACHABLE),
            report_threshold: self.samples.current().thresholds.feedback_threshold,
            committee_threshold: self.samples.committee().report_threshold,
        }
    }

    /// Returns true if this node's own new vote has changed the tally.
    #[inline]
    fn evaluate_version(
        &mut self,
        chain: &mut Chain,
        position: usize,
        quorums: &Quorums,
        permission: Permission,
        history: &mut impl History,
        effects: &mut Vec<Effect>,
    ) -> bool {
        // Compaction has freed the tally, and this node sends no query to itself.
        if let Version { index, votes, .. } = chain.versions[position]
            && index < chain.uncounted_end
            && !votes.is_empty()
        {
            chain.count_own_votes(position, &self.samples, self.member_id, votes);
        }
        let version = &chain.versions[position];
        let needs_echo = permission == Permission::All && !version.votes.contains(Votes::ECHO);
        let mut facts = self.collect_vote_facts(chain, position);
        if facts.is_stored && (needs_echo || version.is_decided) {
            self.collect_message_facts(chain, position, &mut facts, history);
        }
        let steps = apply_rules(&facts, quorums);
        let version = &chain.versions[position];
        if steps.decide && !version.is_decided {
            // Each backlog gives about one sample, so that a few slow chains do not determine the median.
            let details = version.details.as_ref().filter(|_| version.index + 1 >= chain.awaited_end);
            self.changes.decision_times.extend(details.map(|details| self.now - details.received_at));
            chain.decide_with_ancestors(position);
            if self.is_unrecovered(chain.first.sender) {
                let slot = chain.get_reference(position).slot;
                chain.mark_slot_changed(slot.end());
                effects.push(Effect::Echoed(slot));
            }
        }
        let allowed =
            Votes(u8::from(steps.echo && needs_echo) | u8::from(steps.ready) << 1 | u8::from(steps.commit) << 2);
        let votes = allowed.without(chain.versions[position].votes);
        let is_omitted =
            permission == Permission::Feedback && steps.decide && chain.versions[position].index >= chain.queried_end;
        if votes.is_empty() || permission == Permission::None || is_omitted {
            return false;
        }
        let reference = chain.get_reference(position);
        chain.versions[position].votes |= votes;
        chain.mark_slot_changed(reference.slot.end());
        self.changes.votes.push((reference, votes));
        if self.unannounced_chains.last() != Some(&chain.first) {
            self.unannounced_chains.push(chain.first);
        }
        if votes.contains(Votes::ECHO) {
            chain
                .signing_key
                .into_iter()
                .for_each(|key| self.set_promise(chain.first.sender, key, chain.first.seq.term()));
            if chain.versions[position]
                .details
                .as_ref()
                .is_some_and(|details| self.carries_unknown_chain(chain, &details.header))
            {
                self.charge_incarnation(reference.slot.sender);
            }
            effects.extend((!self.chains[chain.first.sender].is_empty()).then_some(Effect::Echoed(reference.slot)));
        }
        chain.count_own_votes(position, &self.samples, self.member_id, votes)
    }

    /// The facts that ready, commit and decide depend on. The others are false.
    #[inline]
    pub(super) fn collect_vote_facts(&self, chain: &Chain, position: usize) -> Facts {
        let version = &chain.versions[position];
        let is_unrecovered = self.is_unrecovered(chain.first.sender);
        let prev = match chain.find_prev(position).map(|prev| &chain.versions[prev]) {
            Some(prev) if is_unrecovered && prev.is_decided => VOTED_PREV,
            Some(&Version { votes, .. }) => PrevState {
                is_echoed: votes.contains(Votes::ECHO),
                is_ready: votes.contains(Votes::READY),
                is_committed: votes.contains(Votes::COMMIT),
                is_delivered: false,
            },
            None if version.index == 0 => PrevState { is_echoed: false, ..VOTED_PREV },
            None if chain.is_next(version) => DELIVERED_PREV,
            // After a gap without an id, a vote would cover a `prev` that this node cannot check.
            None if version.index == chain.next_index && chain.last_id.is_none() => {
                PrevState { is_delivered: true, ..PrevState::default() }
            }
            None => PrevState::default(),
        };
        let has_evidence = || self.evidence.covers_slot(chain.first.with_index(version.index));
        Facts {
            counts: version.tally.get_counts(self.samples.tag_margin()),
            is_stored: version.is_stored(),
            has_other_version: (chain.is_forked && chain.find_slot(version.index).len() > 1)
                || (!chain.is_echoable && has_evidence()),
            is_below_promise: chain.signing_key.is_some_and(|key| self.is_below_promise(chain.first, key)),
            prev,
            is_prev_of_decided: version.is_decided,
            awaits_pruned_history: is_unrecovered,
            ..Facts::default()
        }
    }

    /// Adds the facts that echo and deliver depend on, and registers the chain as a waiter for what blocks them.
    /// It runs before `prev` is complete, so that the messages of one chain wait for the disk in parallel.
    fn collect_message_facts(
        &mut self,
        chain: &mut Chain,
        position: usize,
        facts: &mut Facts,
        history: &mut impl History,
    ) {
        let reference = chain.get_reference(position);
        let is_echoable = chain.is_echoable && !facts.is_below_promise && !chain.has_other_successor(position);
        let version = &chain.versions[position];
        let (is_first, is_decided) = (version.index == 0, version.is_decided);
        facts.is_sender_eligible =
            (facts.prev.is_echoed || is_first) && is_echoable && !self.is_superseded(reference.slot);
        // Other decided versions would take the sender's lookups from the head, and compaction could free their headers again.
        let needs_header =
            if version.is_decided { version.index == chain.next_index } else { facts.is_sender_eligible };
        if needs_header {
            self.load_header(chain, position, history);
        }
        let Some(Details { header, links, .. }) = chain.versions[position].details.as_deref_mut() else {
            facts.is_sender_eligible = false;
            return;
        };
        if !links.is_complete || links.unverified_links != 0 {
            self.check_links(links, header, history);
        }
        (facts.are_citations_recorded, facts.has_false_reference) = (links.is_complete, links.has_mismatch);
        // Members without that gap would wait for an invented link forever, so an honest one must have echoed first.
        facts.is_sender_eligible &=
            !links.needs_witness || facts.counts.echoes >= self.samples.current().thresholds.feedback_threshold;
        let header = &chain.versions[position].details.as_ref().expect("the version has a header").header;
        let awaited_prev = if is_first { self.collect_prev_facts(header, facts, history) } else { None };
        facts.is_sender_eligible &= (header.is_carrier() || !header.is_format_1())
            && (!facts.awaits_pruned_history || self.follows_all_deliveries(chain, header));
        let mut is_rate_limited = false;
        // Within a chain of originals, `prior` is `prev`.
        if is_first || header.is_carrier() {
            self.collect_prior_facts(chain, header, is_decided, facts, history);
            is_rate_limited = facts.is_sender_eligible && self.exceeds_incarnation_rate(chain, header);
            facts.is_sender_eligible &= !is_rate_limited && !self.is_refused_fork(header);
        }
        if header.is_carrier() && facts.is_sender_eligible && !chain.versions[position].votes.contains(Votes::ECHO) {
            facts.is_sender_eligible = self.poll_origin_permission(chain, header, history) == Poll::Ready(true);
        }
        let is_blocking = if is_decided { is_first || facts.prev.is_delivered } else { facts.is_sender_eligible };
        // The echo of a first message waits for its citations only, once `prev` has an echo.
        let awaits_citations = !is_decided && facts.prev.is_echoed && !facts.are_citations_recorded;
        let awaited = awaited_prev.filter(|_| !awaits_citations).or_else(|| {
            let may_wait = is_blocking && !facts.are_citations_recorded;
            may_wait.then(|| self.find_awaited_citation(chain, header)).flatten()
        });
        chain.is_rate_limited |= is_rate_limited;
        if let Some((slot, details)) = awaited.filter(|_| is_blocking).zip(chain.versions[position].details.as_mut()) {
            details.has_waited = true;
            self.waiters.insert((slot, reference.slot));
        }
    }

    /// Returns an unrecorded link, or else `prior` unless `prev` holds it.
    fn find_awaited_citation(&self, chain: &Chain, header: &Header) -> Option<Slot> {
        let prior = header.prior().filter(|_| !self.does_prev_hold_prior(chain, header));
        header.links().chain(prior).map(|cited| cited.slot).find(|&slot| self.is_awaited(slot))
    }

    /// For a carrier, or the first original of a chain.
    fn collect_prior_facts(
        &self,
        chain: &Chain,
        header: &Header,
        is_decided: bool,
        facts: &mut Facts,
        history: &mut impl History,
    ) {
        let Some(prior) = header.prior().filter(|_| !self.does_prev_hold_prior(chain, header)) else { return };
        facts.are_citations_recorded &= !self.is_awaited(prior.slot);
        // Only an echo compares the id, and the check of `prev` does that if both name one message.
        if facts.is_sender_eligible && !is_decided && header.prev() != Some(prior) {
            let state = self.poll_update_state(prior.slot.sender, prior, history);
            facts.has_false_reference |= matches!(state, Poll::Pending | Poll::Ready(UpdateState::Contradicted));
        }
    }

    /// Reads the header of a stored version again if it was freed. A damaged message counts as missing.
    fn load_header(&self, chain: &mut Chain, position: usize, history: &mut impl History) {
        let (reference, version) = (chain.get_reference(position), &mut chain.versions[position]);
        if version.details.is_some() || !version.is_stored() {
            return;
        }
        match history.poll_header(reference) {
            Poll::Ready(Some(header)) => {
                self.charge_header(&header);
                version.details = Some(Details::new(self.now, header));
            }
            Poll::Ready(None) => {
                chain.scanned_end = chain.scanned_end.min(reference.slot.index());
                chain.set_stored_size(position, 0);
            }
            Poll::Pending => {}
        }
    }

    /// For the first message of a chain. Returns the slot of `prev` if it is undelivered.
    fn collect_prev_facts(&self, header: &Header, facts: &mut Facts, history: &mut impl History) -> Option<Slot> {
        let Some(prev) = header.prev() else {
            facts.prev = DELIVERED_PREV;
            return None;
        };
        if !self.frontier.contains(prev.slot) {
            // An echo quorum of this roster version need not intersect the one that another id in the slot of `prev` has.
            let is_same_roster = prev.slot.seq.roster_version() == header.slot().seq.roster_version();
            facts.prev.is_echoed = self.get_version(prev).is_some_and(|version| {
                (!header.is_carrier() && is_same_roster && version.votes.contains(Votes::ECHO))
                    || (facts.awaits_pruned_history && version.is_decided)
            });
            return Some(prev.slot);
        }
        let delivered_id = self.poll_delivered_id(prev.slot.sender, prev.slot, history);
        // Carriers continue from a stable slot, which may be pruned. The first therefore vouches for no id, like a link.
        if header.is_carrier() {
            facts.has_false_reference |= !matches!(delivered_id, Poll::Ready(id) if id.is_none_or(|id| id == prev.id));
            facts.prev = DELIVERED_PREV;
            return None;
        }
        // An original decides its `prev`, so that must match an id that this node holds.
        facts.has_false_reference |= delivered_id != Poll::Ready(Some(prev.id));
        // A decided message may follow a pruned `prev`, but never another id.
        let is_delivered = matches!(delivered_id, Poll::Ready(id) if id.is_none_or(|id| id == prev.id));
        facts.prev = PrevState { is_delivered, ..DELIVERED_PREV };
        None
    }

    /// Records what a version shows about its chain, and about a `prev` that the chain does not hold.
    #[inline]
    fn collect_effects(&mut self, chain: &mut Chain, position: usize, quorums: &Quorums, effects: &mut Vec<Effect>) {
        let has_prev = chain.find_prev(position).is_some();
        let version = &chain.versions[position];
        let (slot, feedback_threshold) = (chain.first.with_index(version.index), quorums.report_threshold);
        let counts = version.tally.get_counts(0);
        let has_honest_vote = counts.echoes.max(counts.readies).max(counts.commits) >= feedback_threshold;
        if has_honest_vote {
            chain.ends.voted = chain.ends.voted.max(slot.end());
            if counts.commits >= feedback_threshold {
                chain.ends.committed = chain.ends.committed.max(slot.end());
            }
        }
        if version.is_decided && !version.is_stored() && slot.index() < chain.scanned_end {
            self.changes.missing.push((slot, Certainty::Committed));
        }
        let prev = match version.index {
            _ if has_prev => None,
            0 => version.details.as_ref().and_then(|details| details.header.prev()),
            index => version.prev_id.map(|id| MessageRef { slot: slot.with_index(index - 1), id }),
        };
        let is_open = |prev: &MessageRef| {
            version.index > chain.next_index || (version.index == 0 && !self.frontier.contains(prev.slot))
        };
        let Some(prev) = prev.filter(is_open) else { return };
        if version.index == 0 && slot.seq.is_carrier() {
            effects.extend((version.is_decided || has_honest_vote).then_some(Effect::Require(prev.slot)));
        } else if version.is_decided {
            effects.push(Effect::Decide(prev));
        } else if has_honest_vote && (version.index == 0 || !chain.find_slot(prev.slot.index()).is_empty()) {
            effects.push(Effect::Fetch(prev));
        }
    }

    fn apply_effect(&mut self, effect: Effect) {
        if let Effect::Decide(MessageRef { slot, .. })
        | Effect::Fetch(MessageRef { slot, .. })
        | Effect::Require(slot) = effect
        {
            self.record_earlier_chain(slot);
        }
        match effect {
            Effect::Decide(prev) => self.decide_version(prev),
            Effect::Fetch(prev) if self.get_version(prev).is_none() => self.insert_reference(prev),
            Effect::Fetch(prev) => self.raise_ends(prev.slot, Ends { voted: prev.slot.end(), ..Ends::default() }),
            Effect::Require(slot) => self.raise_ends(slot, Ends::from_delivered(slot.end())),
            Effect::Echoed(slot) => self.wake_waiters(slot),
        }
    }

    /// Decides a version that an honest member has delivered, or that precedes a decided one.
    pub fn decide_version(&mut self, reference: MessageRef) {
        if !self.frontier.contains(reference.slot) && !self.is_decided(reference) {
            let (index, position) = self.find_or_insert_version(reference);
            self.chains[reference.slot.sender][index].decide_with_ancestors(position);
        }
    }

    /// Delivers the next message. The caller must append it to the log before the next call, which may look it up.
    pub fn poll_delivery(&mut self, history: &mut impl History) -> Option<Delivery> {
        while let Some(&first) = self.deliverable_chains.front() {
            self.prefetch_deliveries();
            let delivery = self.search_chain(first).ok().and_then(|index| {
                let mut chain = self.chains[first.sender].remove(index);
                let delivery = self.try_deliver_head(&mut chain, history);
                self.chains[first.sender].insert(index, chain);
                delivery
            });
            let Some(delivery) = delivery else {
                self.deliverable_chains.pop_front();
                continue;
            };
            let (header, slot) = (&delivery.header, delivery.header.slot());
            self.frontier.advance(slot, Some(header.id()), header.prev().map(|prev| prev.slot));
            if self.unannounced_chains.last() != Some(&first) {
                self.unannounced_chains.push(first);
            }
            self.mark_changed(first);
            if slot.index() == 0 {
                self.raise_promise(slot);
            }
            self.wake_waiters(slot);
            if header.is_carrier() {
                self.wake_waiters(header.origin_slot());
            }
            // An echo may wait for that id.
            if delivery.is_second_id {
                self.mark_all_changed();
            }
            return Some(delivery);
        }
        None
    }

    fn try_deliver_head(&mut self, chain: &mut Chain, history: &mut impl History) -> Option<Delivery> {
        let position = chain.find_slot(chain.next_index).find(|&position| chain.versions[position].is_decided)?;
        if chain.versions[position].is_stored() && chain.versions[position].details.is_none() {
            for position in position..chain.versions.len().min(position + MAX_LOOKUPS_PER_SENDER) {
                if chain.versions[position].is_decided {
                    self.load_header(chain, position, history);
                }
            }
        }
        let mut facts = self.collect_vote_facts(chain, position);
        if facts.is_stored {
            self.collect_message_facts(chain, position, &mut facts, history);
        }
        if !apply_rules(&facts, &self.get_quorums(chain)).deliver {
            return None;
        }
        let Details { header, links, .. } = chain.versions[position].details.as_deref()?;
        let Poll::Ready(delivery) = self.poll_record(header, links.unverified_links, history) else {
            let following = chain.versions.range(position + 1..).take(MAX_PARALLEL_DELIVERY_LOOKUPS);
            for Details { header, .. } in following.filter_map(|version| version.details.as_deref()) {
                let _ = self.poll_update_state(chain.first.sender, header.origin(), history);
                let _ = header.is_format_1().then(|| history.poll_first_copy(header));
            }
            return None;
        };
        if !chain.versions[position].is_history && is_restart(&delivery.header) {
            self.charge_incarnation(chain.first.sender);
        }
        self.backlog_size.record_delivery(chain);
        chain.advance(self.now, delivery.header.slot().index(), Some(delivery.header.id()));
        Some(delivery)
    }
}
