//! Which updates are recorded, and what a delivery adds to the log (rules R1 to R3 and R5).

use std::task::{Poll, ready};

use super::Broadcast;
use super::chain::Chain;
use crate::history::History;
use crate::message::{Header, MAX_COPY_OFFSET_MICROS};
use crate::storage::Gap;
use crate::timeouts::{GAP_DEADLINE, REACHABILITY_TIMEOUT};
use crate::types::{MemberId, MessageId, MessageRef, Seq, Slot};

/// What the log shows about one original.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpdateState {
    Unrecorded,
    /// It is at or above its chain's end, but a gap over carriers may have skipped it.
    MaybeSkipped,
    /// Its index is retained, and has only other ids.
    Contradicted,
    /// Its index is pruned or inside a gap.
    Unretained,
    Recorded,
}

pub struct Delivery {
    pub header: Header,
    /// The cited updates, or its own, that a gap over carriers has skipped without naming them. These precede the record.
    pub gaps: Vec<Gap>,
    pub is_repeat: bool,
    /// The log has another id at its `origin_seq`.
    pub is_second_id: bool,
    pub is_late: bool,
    /// See [`History::poll_first_copy`].
    pub duplicate_of: Option<MessageId>,
    /// See [`crate::storage::DeliveryNotes::is_possible_duplicate`].
    pub is_possible_duplicate: bool,
    pub unverified_links: u64,
}

/// The masks have one bit per link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkCheck {
    checked_links: u64,
    /// Links whose index is not retained, or has another id.
    pub unverified_links: u64,
    /// The log may record the cited id later, so such a link is compared again.
    pub has_mismatch: bool,
    /// Only a gap over carriers covers a link, which may therefore be invented. `prior` covers the links up to it.
    pub needs_witness: bool,
    /// Every link is recorded and compared.
    pub is_complete: bool,
}

impl Broadcast {
    /// Decides whether the original `update` is recorded. After [`Poll::Pending`], `asking_sender` is evaluated again.
    pub fn poll_update_state(
        &self,
        asking_sender: MemberId,
        update: MessageRef,
        history: &mut impl History,
    ) -> Poll<UpdateState> {
        Poll::Ready(match self.recorded.get_chain(update.slot).filter(|chain| update.slot <= chain.last) {
            None if self.may_be_skipped(update.slot) => UpdateState::MaybeSkipped,
            None => UpdateState::Unrecorded,
            Some(chain) if (chain.last, chain.last_id) == (update.slot, Some(update.id)) => UpdateState::Recorded,
            Some(_) => match ready!(history.poll_recorded_id(asking_sender, update)) {
                None => UpdateState::Unretained,
                Some(id) if id == update.id => UpdateState::Recorded,
                Some(_) => UpdateState::Contradicted,
            },
        })
    }

    /// Returns whether a decided message that cites the original in `slot` must wait. It compares no id: a quorum that has
    /// pruned the index may have echoed a false one, which would block the members that retain it forever.
    pub(super) fn is_awaited(&self, slot: Slot) -> bool {
        !self.recorded.is_below_end(slot) && !self.may_be_skipped(slot)
    }

    /// A chain holds its carriers in the order of their originals, so those after its gap may still record `slot`.
    fn may_be_skipped(&self, slot: Slot) -> bool {
        let floor = self.recorded.get_carrier_floor(slot.sender);
        let may_record = |chain: &Chain| {
            let mut heads = chain.versions.range(chain.find_slot(chain.next_index));
            let head = heads.find(|version| version.has_decided_header());
            chain.get_last_delivered_elsewhere().is_some()
                && !chain.is_head_unavailable
                && head.is_none_or(|head| head.origin_seq <= slot.seq)
        };
        slot < floor && !self.get_chain(floor).is_some_and(may_record)
    }

    /// Returns the first update that the delivery of `header` waits for.
    pub(super) fn find_awaited_update(&self, header: &Header) -> Option<Slot> {
        iter_citations(header).map(|cited| cited.slot).find(|&slot| self.is_awaited(slot))
    }

    /// Skips the `prior` for which the decided head in `slot` has waited, if its voters may have taken
    /// it for skipped by a gap over carriers. An honest sender's `prev` holds its `prior`, so this one is invented.
    pub fn skip_invented_prior(&mut self, slot: Slot) -> Option<Gap> {
        let chain = self.get_chain(slot)?;
        let header = &chain.find_complete_head()?.details.as_ref()?.header;
        let prior = header.prior().map(|prior| prior.slot).filter(|&prior| self.is_awaited(prior))?;
        let mut later_chains = self.frontier.get_chains(slot.sender).iter().filter(|chain| chain.last.chain() > prior);
        // Others deliver the head without a wait, so only a `prior` with an honest vote may use up the time limit of totality.
        let timeout = if prior.index() < self.get_ends(prior).voted { GAP_DEADLINE } else { REACHABILITY_TIMEOUT };
        if self.now < chain.awaited_since + timeout
            || header.prev().is_some_and(|prev| !self.frontier.contains(prev.slot))
            || !later_chains.any(|chain| chain.last.seq.is_carrier())
        {
            return None;
        }
        self.mark_sender_changed(slot.sender);
        self.skip_updates(prior)
    }

    /// Skips the unrecorded originals up to `last` in its chain. The caller must append the gap to the log.
    pub fn skip_updates(&mut self, last: Slot) -> Option<Gap> {
        let gap = self.record_update_gap(last)?;
        self.wake_waiters(last);
        Some(gap)
    }

    fn record_update_gap(&mut self, last: Slot) -> Option<Gap> {
        self.recorded.find_update_gap(last).inspect(|&gap| self.recorded.record_update_gap(gap))
    }

    /// Compares the links that are recorded.
    pub(super) fn check_links(&self, check: &mut LinkCheck, header: &Header, history: &mut impl History) {
        (check.is_complete, check.has_mismatch, check.needs_witness) = (true, false, false);
        for (index, link) in header.links().enumerate() {
            if check.checked_links >> index & 1 == 1 {
                continue;
            }
            let state = match self.poll_update_state(header.slot().sender, link, history) {
                Poll::Pending | Poll::Ready(UpdateState::Unrecorded) => {
                    check.is_complete = false;
                    continue;
                }
                Poll::Ready(state) => state,
            };
            // The end of a chain keeps its id when it is pruned or skipped.
            let is_last = self.recorded.get_end(link.slot) == link.slot.end();
            let is_verified = state == UpdateState::Recorded && !(is_last && history.is_pruned(link.slot))
                || history.contains_state_entry(link);
            check.unverified_links = check.unverified_links & !(1 << index) | u64::from(!is_verified) << index;
            check.has_mismatch |= state == UpdateState::Contradicted;
            check.needs_witness |= state == UpdateState::MaybeSkipped
                && header.prior().is_none_or(|prior| !(prior.slot.chain()..=prior.slot).contains(&link.slot));
            check.checked_links |=
                u64::from(!matches!(state, UpdateState::Contradicted | UpdateState::MaybeSkipped)) << index;
        }
    }

    /// Applies the delivery of `header`, whose citations are recorded, to the recorded updates.
    pub(super) fn poll_record(
        &mut self,
        header: &Header,
        unverified_links: u64,
        history: &mut impl History,
    ) -> Poll<Delivery> {
        let origin = header.origin();
        let state = ready!(self.poll_update_state(origin.slot.sender, origin, history));
        // A gap over carriers that too few members could name has skipped it, and a record now would be out of order.
        let is_skipped = self.recorded.is_below_carrier_gap(origin.slot)
            && self.is_below_latest(origin.slot)
            && state != UpdateState::Contradicted;
        let is_repeat = is_skipped || matches!(state, UpdateState::Recorded | UpdateState::Unretained);
        let duplicate_of =
            if header.is_format_1() && !is_repeat { ready!(history.poll_first_copy(header)) } else { None };
        let is_record = !is_repeat && duplicate_of.is_none();
        let is_late = is_record && self.record_order(header);
        let is_possible_duplicate = is_record && header.is_format_1() && self.lacks_other_chain(origin.slot, history);
        let skipped = iter_citations(header).filter(|_| !is_repeat).chain(is_skipped.then_some(origin));
        let gaps = skipped.filter_map(|update| self.record_update_gap(update.slot)).collect();
        self.recorded.record_delivery(header);
        Poll::Ready(Delivery {
            header: header.clone(),
            gaps,
            is_repeat,
            is_second_id: state == UpdateState::Contradicted,
            is_late,
            duplicate_of,
            is_possible_duplicate,
            unverified_links,
        })
    }

    /// Returns whether a slot of the sender of `origin` is pruned or inside a gap, outside the chain of `origin`.
    fn lacks_other_chain(&self, origin: Slot, history: &mut impl History) -> bool {
        let mut chains = self.frontier.chains_of(origin.sender).map(|chain| chain.last.chain());
        chains.any(|chain| chain != origin.chain() && history.is_pruned(chain))
    }

    fn is_below_latest(&self, origin: Slot) -> bool {
        self.recorded.get_chains(origin.sender).last().is_some_and(|chain| origin < chain.last)
    }

    /// Returns whether the new record of `header` is below a recorded `origin_seq`. A later chain of message format 1 may only
    /// repeat earlier updates, so among those chains the record must be older than another one too.
    fn record_order(&mut self, header: &Header) -> bool {
        let (origin, timestamp_micros) = (header.origin_slot(), header.timestamp_micros());
        let latest = self.recorded.get_chains(origin.sender).last().map(|chain| chain.last);
        let is_below_latest = self.is_below_latest(origin);
        if !header.is_format_1() || latest.is_some_and(|latest| latest.seq.incarnation() >= Seq::MIN_TERM) {
            return is_below_latest;
        }
        let newest_micros =
            self.format_1_timestamps.entry(origin.sender).or_insert(if is_below_latest { u64::MAX } else { 0 });
        *newest_micros = timestamp_micros.max(*newest_micros);
        is_below_latest && *newest_micros - timestamp_micros > MAX_COPY_OFFSET_MICROS
    }

    /// Returns the id in the delivered `slot`, or `None` if it is pruned.
    pub(super) fn poll_delivered_id(
        &self,
        asking_sender: MemberId,
        slot: Slot,
        history: &mut impl History,
    ) -> Poll<Option<MessageId>> {
        match self.frontier.get_chain(slot) {
            Some(chain) if chain.last == slot => Poll::Ready(chain.last_id),
            _ => history.poll_delivered_id(asking_sender, slot),
        }
    }
}

fn iter_citations(header: &Header) -> impl Iterator<Item = MessageRef> + '_ {
    header.prior().into_iter().chain(header.links())
}
