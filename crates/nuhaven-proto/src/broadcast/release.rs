//! Which undelivered messages are discarded. One that a proposal needs, or that may still be decided, stays.

use std::time::Duration;

use super::Broadcast;
use super::chain::Chain;
use super::promises::Pins;
use crate::timeouts::DISCARD_TIMEOUT;
use crate::types::{MemberId, Slot, Votes};

/// Messages of superseded incarnations that have ready votes leave a key's window at one window per this time.
const WINDOW_RELEASE_TIME: Duration = Duration::from_secs(30 * 86_400);

/// The slot of each discarded message with an echo, and that of its original.
type DiscardedEchoes = Vec<(Slot, Slot)>;

impl Broadcast {
    /// Compacts stalled chains, and discards messages that can never be echoed. Call it every few seconds.
    pub fn release_memory(&mut self) {
        self.compact_chains();
        self.expire_proposals();
        self.list_senders().into_iter().for_each(|sender| self.release_chains(sender));
        self.clean_carrier_index();
        let chains = &self.chains;
        self.waiters.retain(|(_, waiter)| chains[waiter.sender].iter().any(|chain| chain.first == waiter.chain()));
        self.limit_forked_chains();
    }

    fn release_chains(&mut self, sender: MemberId) {
        let is_overdue =
            |broadcast: &Self, chain: &Chain| broadcast.now >= chain.discard_timeout_start + DISCARD_TIMEOUT;
        let has_overdue = self.chains[sender].iter().any(|chain| is_overdue(self, chain));
        let pins = if has_overdue { self.find_pins(sender) } else { Pins::default() };
        let mut chains = std::mem::take(&mut self.chains[sender]);
        let (mut released_version, mut echoes) = (None, DiscardedEchoes::new());
        let last_signed = chains.iter().rfind(|chain| chain.signing_key.is_some()).map(|chain| chain.first);
        let last_delivered = self.frontier.get_chains(sender).last().map(|chain| chain.last);
        let last_version = last_signed.max(last_delivered).map_or(0, |slot| slot.seq.roster_version());
        for chain in &mut chains {
            let (discarded_count, is_superseded) = (self.changes.discarded.len(), self.is_superseded(chain.first));
            let is_below_promise = chain.signing_key.is_some_and(|key| self.is_below_promise(chain.first, key));
            if chain.is_echoable && !is_superseded && !is_below_promise {
                chain.discard_timeout_start = self.now;
            } else if is_overdue(self, chain) {
                if is_below_promise || chain.first.seq.roster_version() < last_version {
                    self.discard_echoed_messages(chain, &pins, &mut echoes);
                }
                // Each window releases from one chain at a time.
                let version = Some(chain.first.seq.roster_version());
                let may_release = is_superseded
                    && chain.window_usage.message_count > 0
                    && std::mem::replace(&mut released_version, version) != version;
                self.discard_messages(chain, may_release, &pins, &mut echoes);
                chain.has_expected_messages &=
                    chain.versions.back().is_some_and(|last| self.is_pinned(&pins, chain, last));
            }
            chain.are_all_changed |= std::mem::take(&mut chain.is_rate_limited);
            if (chain.are_all_changed || self.changes.discarded.len() > discarded_count)
                && !std::mem::replace(&mut chain.is_changed, true)
            {
                self.changed_chains.push(chain.first);
            }
        }
        self.chains[sender] = chains;
        echoes.into_iter().for_each(|(slot, origin)| self.forget_echo(slot, origin));
    }

    /// Discards from the end of `chain` what no honest member is known to be ready for. Its sender has moved to a later roster
    /// version or term, so echoes count no longer in `chain`. Only a message that had ready votes can be decided, and the
    /// members that are ready keep it.
    fn discard_echoed_messages(&mut self, chain: &mut Chain, pins: &Pins, echoes: &mut DiscardedEchoes) {
        let honest_count = self.samples.current().thresholds.feedback_threshold;
        while let Some(version) = chain.versions.back()
            && version.index >= chain.ends.committed
            && Votes::ECHO.contains(version.votes)
            && !self.is_pinned(pins, chain, version)
            && chain.get_tally(chain.versions.len() - 1).is_some_and(|tally| tally.get_counts(0).readies < honest_count)
        {
            let (index, position) = (version.index, chain.versions.len() - 1);
            if !version.votes.is_empty() {
                echoes.push((chain.first.with_index(index), chain.get_origin_slot(version)));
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

    /// Discards from the end of `chain` what has no vote. With `may_release`, one message with votes goes when it is due.
    fn discard_messages(&mut self, chain: &mut Chain, may_release: bool, pins: &Pins, echoes: &mut DiscardedEchoes) {
        while let Some(version) = chain.versions.back().filter(|version| version.index >= chain.ends.committed) {
            if self.is_pinned(pins, chain, version) {
                return;
            }
            if version.votes.is_empty() && version.index >= chain.ends.voted {
                let position = chain.versions.len() - 1;
                self.changes.discarded.push(chain.get_reference(position));
                chain.remove_version(position);
                continue;
            }
            let Some(position) = chain.versions.iter().rposition(|version| version.is_stored()) else { return };
            let (slot, origin) = (chain.get_reference(position).slot, chain.get_origin_slot(&chain.versions[position]));
            let may_release = may_release && !self.is_pinned(pins, chain, &chain.versions[position]);
            let (version, window) = (&mut chain.versions[position], self.get_window(chain.first.sender));
            let messages_per_window = window.message_count.min(window.byte_count / u64::from(version.stored_size));
            let release_time =
                chain.released_at.max(chain.advanced_at) + WINDOW_RELEASE_TIME / messages_per_window.max(1) as u32;
            if may_release && !version.is_decided && self.now >= release_time {
                echoes.extend(version.votes.contains(Votes::ECHO).then_some((slot, origin)));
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
