//! Which messages are stored and can be echoed. Only echo has limits, and the window bounds what a key can leave here.

use std::task::{Poll, ready};

use super::chain::Chain;
use super::{Broadcast, EvidenceSet};
use crate::config::{EchoWindows, MAX_VERSIONS_WITH_FULL_WINDOWS, Window};
use crate::flow::Rate;
use crate::frontier::Frontier;
use crate::history::History;
use crate::message::Header;
use crate::roster::Roster;
use crate::types::{MemberId, MessageRef, Seq, Slot};

/// Incarnations that are not explained by a roster change, an exhausted index or the carriers of their term.
const INCARNATION_RATE: Rate = Rate::new(1.0 / 60.0, 256.0);
/// Every incarnation is remembered forever, so its rate falls with the square of a sender's count divided by this.
const INCARNATION_COUNT_SCALE: f64 = 64.0;
/// Every tip of a sender's history is in every complete merged frame. The limit applies to each roster version.
const MAX_TIP_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Store,
    /// Others have voted for it, but its key's window or the backlog is full. The payload is pulled after the decision.
    HeaderOnly,
    Known,
    /// Its slot is delivered or has another version.
    Occupied,
    Refused,
}

impl Chain {
    pub(super) fn update_key_state(&mut self, roster: &Roster, evidence: &EvidenceSet) {
        self.is_echoable = self.signing_key.is_some_and(|key| is_key_eligible(self.first, key, roster, evidence));
    }
}

/// Returns whether `signing_key`, which signs `slot`, can get echoes there under the `current` roster.
fn is_key_eligible(slot: Slot, signing_key: [u8; 32], current: &Roster, evidence: &EvidenceSet) -> bool {
    slot.seq.roster_version() == current.version && !evidence.contains_key(&signing_key)
}

impl Broadcast {
    /// Decides what becomes of a message, if `signing_key` has signed it.
    pub fn check_admission(&self, MessageRef { slot, id }: MessageRef, signing_key: [u8; 32]) -> Admission {
        let chain = self.get_chain(slot);
        let version = chain.and_then(|chain| Some(&chain.versions[chain.find_version(slot.index(), id)?]));
        match version {
            Some(version) if version.is_stored() => return Admission::Known,
            Some(version) if version.is_decided => return Admission::Store,
            None if self.frontier.contains(slot) => return Admission::Occupied,
            None if chain.is_some_and(|chain| !chain.find_slot(slot.index()).is_empty()) => return Admission::Occupied,
            _ => {}
        }
        let is_needed = version.is_some() || chain.is_some_and(|chain| slot.index() < chain.ends.voted);
        let is_backlog_full = chain.is_some_and(|chain| slot.index() < chain.floor && self.backlog_size.is_full());
        if !is_backlog_full
            && (is_needed || self.is_echo_possible(slot, signing_key) || self.has_room_for_expected(slot))
            && self.has_window_room(slot, signing_key)
        {
            Admission::Store
        } else if is_needed && version.is_none_or(|version| !version.is_signed) {
            Admission::HeaderOnly
        } else {
            Admission::Refused
        }
    }

    /// Returns whether `reference` is an undelivered version without a header, or would be the first one in its slot.
    pub fn lacks_header(&self, reference: MessageRef) -> bool {
        let is_slot_empty = |chain: &Chain| chain.find_slot(reference.slot.index()).is_empty();
        match self.get_version(reference) {
            Some(version) => !version.is_signed,
            None => !self.frontier.contains(reference.slot) && self.get_chain(reference.slot).is_none_or(is_slot_empty),
        }
    }

    /// Returns whether the roster version, key and term of `slot` permit an echo.
    pub fn is_echo_possible(&self, slot: Slot, signing_key: [u8; 32]) -> bool {
        is_key_eligible(slot, signing_key, &self.roster, &self.evidence)
            && !self.is_superseded(slot)
            && !self.is_below_promise(slot, signing_key)
    }

    /// Each roster version has its own window, because the undecided messages of an older one may stay undecided.
    /// A `slot` beyond the current version selects the current one.
    pub fn has_window_room(&self, slot: Slot, signing_key: [u8; 32]) -> bool {
        let version = slot.seq.roster_version().min(self.roster.version);
        self.has_room_among(slot, |chain| {
            chain.first.seq.roster_version() == version && chain.signing_key == Some(signing_key)
        })
    }

    /// The expected messages of all roster versions share one window.
    fn has_room_for_expected(&self, slot: Slot) -> bool {
        self.is_expected(slot) && self.has_room_among(slot, |chain| chain.has_expected_messages)
    }

    fn has_room_among(&self, slot: Slot, is_counted: impl Fn(&Chain) -> bool) -> bool {
        let (mut usage, mut other_chain_count) = (Window::default(), 0);
        for chain in self.chains[slot.sender].iter().filter(|chain| is_counted(chain)) {
            // The index of carriers doubles their memory.
            usage.message_count += chain.window_usage.message_count << u32::from(chain.first.seq.is_carrier());
            usage.byte_count += chain.window_usage.byte_count;
            other_chain_count += u64::from(chain.first != slot.chain() && chain.window_usage.message_count > 0);
        }
        let window = self.get_window_for(slot);
        let limit = if self.version_count > MAX_VERSIONS_WITH_FULL_WINDOWS { window.to_guaranteed() } else { window };
        limit.has_room(usage, window.compute_chain_charge(other_chain_count), 1)
    }

    /// The window may have shrunk since the roster version of an expected message, and the sender's `Accept` needs all that it
    /// has sent under the earlier one.
    fn get_window_for(&self, slot: Slot) -> Window {
        let (window, version) = (self.get_window(slot.sender), slot.seq.roster_version());
        let roster =
            (version < self.roster.version && self.is_expected(slot)).then(|| self.rosters.get(version)).flatten();
        let earlier =
            roster.and_then(|roster| Some(EchoWindows::new(roster).get_window(roster.get_active(slot.sender)?)));
        earlier.map_or(window, |earlier| Window {
            message_count: window.message_count.max(earlier.message_count),
            byte_count: window.byte_count.max(earlier.byte_count),
        })
    }

    pub fn get_window(&self, sender: MemberId) -> Window {
        self.roster.members.get(sender.index()).map_or_else(Window::default, |member| self.windows.get_window(member))
    }

    /// Returns the header of another version in the slot of `reference`, which `peer` has sent.
    pub fn poll_other_header(
        &self,
        peer: MemberId,
        reference: MessageRef,
        history: &mut impl History,
    ) -> Poll<Option<Header>> {
        let slot = reference.slot;
        let other_id = if self.frontier.contains(slot) {
            ready!(self.poll_delivered_id(peer, slot, history)).filter(|&id| id != reference.id)
        } else {
            self.get_chain(slot).and_then(|chain| {
                let mut versions = chain.versions.range(chain.find_slot(slot.index()));
                Some(versions.find(|version| version.is_signed && version.id != reference.id)?.id)
            })
        };
        let Some(other) = other_id.map(|id| MessageRef { slot, id }) else { return Poll::Ready(None) };
        self.get_header(other).map_or_else(|| history.poll_header(other), |header| Poll::Ready(Some(header.clone())))
    }

    /// Returns whether this node has delivered from a newer incarnation of the slot's sender.
    pub fn is_superseded(&self, slot: Slot) -> bool {
        self.frontier.get_chains(slot.sender).last().is_some_and(|latest| latest.last.chain() > slot.chain())
    }

    /// Returns whether `header` forks a history that has too many tips in its roster version.
    pub fn is_refused_fork(&self, header: &Header) -> bool {
        let (slot, prev) = (header.slot(), header.prev().map(|prev| prev.slot));
        let chains = self.frontier.chains_of(slot.sender).rev();
        let chains = chains.take_while(|chain| chain.last.seq.roster_version() >= slot.seq.roster_version());
        slot.index() == 0
            && prev < self.frontier.get_chains(slot.sender).last().map(|chain| chain.last)
            && chains.filter(|chain| chain.is_tip && chain.last_id.is_some()).count() >= MAX_TIP_COUNT
    }

    /// Returns whether `header` is a carrier that would add a chain to the recorded updates. Its echo is charged as an
    /// incarnation, because one chain of carriers can add a window of them before any is delivered.
    pub(super) fn carries_unknown_chain(&self, chain: &Chain, header: &Header) -> bool {
        let origin = header.origin_slot();
        header.is_carrier()
            && self.recorded.get_chain(origin).is_none()
            && (origin.index() == 0 || !self.does_prev_hold_prior(chain, header))
    }

    pub(super) fn exceeds_incarnation_rate(&mut self, chain: &Chain, header: &Header) -> bool {
        (is_restart(header) || self.carries_unknown_chain(chain, header))
            && self.drain_incarnation_bucket(header.slot().sender) >= INCARNATION_RATE.burst
    }

    pub(super) fn charge_incarnation(&mut self, sender: MemberId) {
        self.drain_incarnation_bucket(sender);
        self.incarnation_buckets[sender].add(1.0, INCARNATION_RATE.burst + 1.0);
    }

    fn drain_incarnation_bucket(&mut self, sender: MemberId) -> f64 {
        self.incarnation_buckets[sender].drain(self.now, compute_incarnation_rate(&self.frontier, sender))
    }
}

/// Returns how many incarnations per second `sender` regains.
pub fn compute_incarnation_rate(frontier: &Frontier, sender: MemberId) -> f64 {
    INCARNATION_RATE.per_second / (1.0 + (frontier.get_chains(sender).len() as f64 / INCARNATION_COUNT_SCALE).powi(2))
}

pub(super) fn is_restart(header: &Header) -> bool {
    let seq = header.slot().seq;
    let is_explained = |prev: MessageRef| {
        prev.slot.seq.roster_version() != seq.roster_version()
            || prev.slot.index() == Seq::MAX_INDEX
            || (prev.slot.seq.is_carrier() && prev.slot.seq.term() == seq.term())
    };
    seq.index() == 0 && !header.prev().is_some_and(is_explained)
}
