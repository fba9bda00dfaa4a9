//! Which messages are stored and can be echoed. Only echo has limits, and the window bounds what a key can leave here.

use std::task::{Poll, ready};
use std::time::Duration;

use super::chain::Chain;
use super::links::poll_delivered_id;
use super::{Broadcast, EvidenceSet};
use crate::config::Window;
use crate::flow::Rate;
use crate::history::History;
use crate::message::Header;
use crate::publisher::MAX_RANDOM_STEP;
use crate::roster::Roster;
use crate::types::{MemberId, MessageRef, Seq, Slot, Votes};

/// Incarnations that are not explained by a roster change or an exhausted index.
const INCARNATION_RATE: Rate = Rate::new(1.0 / 60.0, 64.0);
/// Every incarnation is remembered forever, so its rate falls with the square of a sender's count divided by this.
const INCARNATION_COUNT_SCALE: f64 = 64.0;
/// Every tip of a sender's history is in every complete merged frame. The limit applies to each roster version.
const MAX_TIP_COUNT: usize = 16;
/// A message without a vote is kept this long after it has become impossible to echo.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);
/// Echoed messages of superseded incarnations leave a key's window at one window per this time.
const WINDOW_RELEASE_TIME: Duration = Duration::from_secs(30 * 86_400);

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
            && (is_needed || self.is_echo_possible(slot, signing_key) || self.is_reported_old_slot(slot, signing_key))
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

    /// Returns whether the roster version, key and incarnation of `slot` permit an echo.
    pub fn is_echo_possible(&self, slot: Slot, signing_key: [u8; 32]) -> bool {
        is_key_eligible(slot, signing_key, &self.roster, &self.evidence) && !self.is_superseded(slot)
    }

    /// Each roster version has its own window, because the undecided messages of an older one may stay undecided.
    /// A `slot` beyond the current version selects the current one.
    pub fn has_window_room(&self, slot: Slot, signing_key: [u8; 32]) -> bool {
        let (mut usage, mut other_chain_count) = (Window::default(), 0);
        let version = slot.seq.roster_version().min(self.roster.version);
        let is_counted =
            |chain: &&Chain| chain.first.seq.roster_version() == version && chain.signing_key == Some(signing_key);
        for chain in self.chains[slot.sender].iter().filter(is_counted) {
            usage.message_count += chain.window_usage.message_count;
            usage.byte_count += chain.window_usage.byte_count;
            other_chain_count += u64::from(chain.first != slot.chain() && chain.window_usage.message_count > 0);
        }
        self.get_window(slot.sender).has_room(usage, other_chain_count, 1)
    }

    pub fn get_window(&self, sender: MemberId) -> Window {
        let members = &self.roster.members;
        let Some(member) = members.get(sender.index()) else { return Window::default() };
        let window = Window::for_member(members.len(), &member.quota);
        Window { message_count: window.message_count.min(self.max_window_message_count), ..window }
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
            ready!(poll_delivered_id(&self.frontier, history, peer, slot)).filter(|&id| id != reference.id)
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

    /// Returns whether `header` opens an incarnation that skips a delivered one which may have been opened later, or
    /// forks a history with too many tips. The former is a message that was lost with a disk and has the higher `seq`.
    /// It must not make its sender's saved messages late.
    ///
    /// Older roster versions do not count: a copy skips its original, which only some members may have delivered.
    pub fn is_refused_fork(&self, header: &Header) -> bool {
        let (slot, prev) = (header.slot(), header.prev().map(|prev| prev.slot));
        let chains = self.frontier.get_chains(slot.sender);
        let chains =
            &chains[chains.partition_point(|chain| chain.last.seq.roster_version() < slot.seq.roster_version())..];
        let mut skipped = chains.iter().rev().take_while(|chain| prev < Some(chain.last.chain()));
        let is_counted_tip = |chain: &&crate::frontier::Chain| {
            chain.is_tip && chain.last_id.is_some() && chain.last.seq.roster_version() == slot.seq.roster_version()
        };
        slot.index() == 0
            && prev < chains.last().map(|chain| chain.last)
            && (skipped
                .any(|chain| chain.last.seq.incarnation().saturating_add(MAX_RANDOM_STEP) > slot.seq.incarnation())
                || chains.iter().filter(is_counted_tip).count() >= MAX_TIP_COUNT)
    }

    pub(super) fn exceeds_incarnation_rate(&mut self, header: &Header) -> bool {
        is_restart(header) && self.drain_incarnation_bucket(header.slot().sender) >= INCARNATION_RATE.burst
    }

    pub(super) fn charge_incarnation(&mut self, header: &Header) {
        if is_restart(header) {
            self.drain_incarnation_bucket(header.slot().sender);
            self.incarnation_buckets[header.slot().sender].add(1.0, INCARNATION_RATE.burst + 1.0);
        }
    }

    fn drain_incarnation_bucket(&mut self, sender: MemberId) -> f64 {
        let divisor = 1.0 + (self.frontier.get_chains(sender).len() as f64 / INCARNATION_COUNT_SCALE).powi(2);
        self.incarnation_buckets[sender].drain(self.now, INCARNATION_RATE.per_second / divisor)
    }

    /// Compacts stalled chains, and discards messages that can never be echoed. Call it every few seconds.
    pub fn release_memory(&mut self) {
        let senders: Vec<_> = self.chains.values().filter_map(|chains| Some(chains.first()?.first.sender)).collect();
        self.version_count = self.chains.values().flatten().map(|chain| chain.versions.len()).sum();
        self.compact_chains(&senders);
        for sender in senders {
            let mut chains = std::mem::take(&mut self.chains[sender]);
            let mut released_version = None;
            let last_signed = chains.iter().rfind(|chain| chain.signing_key.is_some()).map(|chain| chain.first);
            let last_delivered = self.frontier.get_chains(sender).last().map(|chain| chain.last);
            let last_version = last_signed.max(last_delivered).map_or(0, |slot| slot.seq.roster_version());
            for chain in &mut chains {
                let discarded_count = self.changes.discarded.len();
                let is_superseded = self.is_superseded(chain.first);
                // The outbox needs this node's own messages until they are signed again.
                let is_ineligible = !chain.is_echoable && sender != self.member_id;
                if !is_superseded && !is_ineligible {
                    chain.discard_timeout_start = self.now;
                } else if self.now >= chain.discard_timeout_start + DISCARD_TIMEOUT {
                    if chain.first.seq.roster_version() < last_version {
                        self.discard_echoed_messages(chain);
                    }
                    // Each window releases from one chain at a time.
                    let version = Some(chain.first.seq.roster_version());
                    let may_release = is_superseded
                        && chain.window_usage.message_count > 0
                        && std::mem::replace(&mut released_version, version) != version;
                    self.discard_messages(chain, may_release);
                }
                chain.are_all_changed |= std::mem::take(&mut chain.is_rate_limited);
                if (chain.are_all_changed || self.changes.discarded.len() > discarded_count)
                    && !std::mem::replace(&mut chain.is_changed, true)
                {
                    self.changed_chains.push(chain.first);
                }
            }
            self.chains[sender] = chains;
        }
        let chains = &self.chains;
        self.waiters.retain(|(_, waiter)| chains[waiter.sender].iter().any(|chain| chain.first == waiter.chain()));
        self.limit_forked_chains();
    }

    /// Discards from the end of `chain` what no honest member is known to be ready for. Its sender has signed under a later roster
    /// version, which has a window of its own. Echoes count no longer in `chain`, so only a message that had ready votes
    /// before the change can be decided, and the members that are ready keep it.
    fn discard_echoed_messages(&mut self, chain: &mut Chain) {
        let honest_count = self.samples.current().thresholds.feedback_threshold;
        while let Some(version) = chain.versions.back()
            && version.index >= chain.ends.committed
            && Votes::ECHO.contains(version.votes)
            && chain.get_tally(chain.versions.len() - 1).is_some_and(|tally| tally.get_counts(0).readies < honest_count)
        {
            let (index, position) = (version.index, chain.versions.len() - 1);
            if !version.votes.is_empty() {
                // Subscribers may still know the echo, so later votes must name their ids.
                chain.is_forked = true;
                self.unannounced_chains.push(chain.first);
            }
            self.changes.discarded.push(chain.get_reference(position));
            chain.remove_version(position);
            (chain.ends.voted, chain.scanned_end) = (chain.ends.voted.min(index), chain.scanned_end.min(index));
            chain.voter_ends = Default::default();
        }
    }

    /// Discards from the end of `chain` what has no vote. With `may_release`, one echoed message goes when it is due.
    fn discard_messages(&mut self, chain: &mut Chain, may_release: bool) {
        while let Some(version) = chain.versions.back().filter(|version| version.index >= chain.ends.committed) {
            if version.votes.is_empty() && version.index >= chain.ends.voted {
                let position = chain.versions.len() - 1;
                self.changes.discarded.push(chain.get_reference(position));
                chain.remove_version(position);
                continue;
            }
            let Some(position) = chain.versions.iter().rposition(|version| version.is_stored()) else { return };
            let (version, window) = (&mut chain.versions[position], self.get_window(chain.first.sender));
            let messages_per_window = window.message_count.min(window.byte_count / u64::from(version.stored_size));
            let release_time =
                chain.released_at.max(chain.advanced_at) + WINDOW_RELEASE_TIME / messages_per_window.max(1) as u32;
            if may_release && !version.is_decided && self.now >= release_time {
                version.votes = version.votes.without(Votes::ECHO);
                (chain.released_at, chain.is_forked) = (self.now, true);
                let has_votes = !version.votes.is_empty();
                self.changes.discarded.push(chain.get_reference(position));
                chain.set_stored_size(position, 0);
                if !has_votes && position + 1 == chain.versions.len() {
                    chain.ends.voted = chain.ends.voted.min(chain.versions[position].index);
                    chain.remove_version(position);
                }
            }
            return;
        }
    }
}

fn is_restart(header: &Header) -> bool {
    let seq = header.slot().seq;
    let is_explained = |prev: MessageRef| {
        prev.slot.seq.roster_version() != seq.roster_version() || prev.slot.index() == Seq::MAX_INDEX
    };
    seq.index() == 0 && !header.prev().is_some_and(is_explained)
}
