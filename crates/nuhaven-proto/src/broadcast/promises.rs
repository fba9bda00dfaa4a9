//! A voter's side of the fence: the term below which it casts no echo (rule F5), and the originals that it must hold.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Broadcast;
use super::chain::{Chain, Version};
use crate::fence::MAX_REPLY_SLOTS;
use crate::timeouts::EXPECTATION_TIMEOUT;
use crate::types::{MemberId, MessageRef, Slot, Votes};

/// Per sender and source, so that no source displaces the chains of another. The oldest expectation gives way.
const MAX_EXPECTED_CHAINS: usize = MAX_REPLY_SLOTS + 1;

#[derive(Clone, Copy, Default)]
pub struct Promise {
    signing_key: [u8; 32],
    term: u32,
}

#[derive(Default)]
pub struct Proposals {
    tips: BTreeMap<MemberId, MessageRef>,
    /// For each chain and source, the end of its expected slots and their deadline.
    expected: BTreeMap<(Slot, MemberId), (u32, Duration)>,
}

/// The last slot of each chain of one sender that a proposal needs. The unrecorded messages up to it are pinned.
pub type Pins = Vec<Slot>;

impl Broadcast {
    /// Raises the promise to `signing_key`, unless the current roster has another key for `sender`. This node's echoes and
    /// deliveries raise it too.
    pub fn set_promise(&mut self, sender: MemberId, signing_key: [u8; 32], term: u32) {
        let promise = &mut self.promises[sender];
        if promise.signing_key == signing_key {
            promise.term = promise.term.max(term);
        } else if self.roster.get_active(sender).is_some_and(|member| member.keys.signing == signing_key) {
            *promise = Promise { signing_key, term };
        }
    }

    /// Returns the term below which `signing_key` gets no echo, or 0 if it is not the current key of `sender`.
    pub fn get_promise(&self, sender: MemberId, signing_key: [u8; 32]) -> u32 {
        let promise = &self.promises[sender];
        if promise.signing_key == signing_key { promise.term } else { 0 }
    }

    /// Records an echo, a delivery or a gap in `slot`.
    pub(super) fn raise_promise(&mut self, slot: Slot) {
        if let Some(signing_key) = self.rosters.get_signing_key(slot) {
            self.set_promise(slot.sender, signing_key, slot.seq.term());
        }
    }

    pub(super) fn is_below_promise(&self, slot: Slot, signing_key: [u8; 32]) -> bool {
        slot.seq.term() < self.get_promise(slot.sender, signing_key)
    }

    pub fn count_sender_versions(&self, sender: MemberId) -> usize {
        self.chains[sender].iter().map(|chain| chain.versions.len()).sum()
    }

    /// Returns the undelivered message with this node's echo that is highest by term, and then by `origin_seq`.
    pub fn find_highest_echo(&self, sender: MemberId, signing_key: [u8; 32]) -> Option<MessageRef> {
        let chains = self.chains[sender].iter().filter(|chain| chain.signing_key == Some(signing_key));
        let echoes = chains.flat_map(|chain| {
            let echoed = chain.versions.iter().filter(|version| version.votes.contains(Votes::ECHO));
            echoed.map(move |version| {
                let reference = MessageRef { slot: chain.first.with_index(version.index), id: version.id };
                (chain.first.seq.term(), chain.get_origin_slot(version), reference)
            })
        });
        echoes.max().map(|(.., reference)| reference)
    }

    /// Keeps the unrecorded originals up to `tip` from being discarded, in place of those of the sender's last proposal.
    pub fn set_proposal(&mut self, sender: MemberId, tip: Option<MessageRef>) {
        self.proposals.tips.remove(&sender);
        self.proposals.tips.extend(tip.map(|tip| (sender, tip)));
    }

    /// Admits the messages up to `last` in its chain for [`EXPECTATION_TIMEOUT`], although they may get no echo.
    pub fn expect_messages(&mut self, source: MemberId, last: Slot) {
        let expected = &mut self.proposals.expected;
        let (end, deadline) = expected.entry((last.chain(), source)).or_default();
        (*end, *deadline) = (last.end().max(*end), self.now + EXPECTATION_TIMEOUT);
        let (first_slot, last_slot) = Slot::range_of(last.sender).into_inner();
        let chains = expected.range((first_slot, source)..=(last_slot, source));
        let chains = chains.filter(|((_, member), _)| *member == source);
        if chains.clone().count() > MAX_EXPECTED_CHAINS
            && let Some((&oldest, _)) = chains.min_by_key(|(_, (_, deadline))| *deadline)
        {
            expected.remove(&oldest);
        }
    }

    pub fn is_expected(&self, slot: Slot) -> bool {
        let mut expected =
            self.proposals.expected.range((slot.chain(), MemberId(0))..=(slot.chain(), MemberId(u16::MAX)));
        expected.any(|(_, &(end, deadline))| slot.index() < end && self.now < deadline)
    }

    pub(super) fn expire_proposals(&mut self) {
        self.proposals.expected.retain(|_, (_, deadline)| self.now < *deadline);
        self.proposals.tips.retain(|_, tip| !self.recorded.is_below_end(tip.slot));
    }

    /// Pins the sender's proposal, and this node's highest echo with its ancestors unless a higher term is delivered.
    pub(super) fn find_pins(&self, sender: MemberId) -> Pins {
        let tip = self.proposals.tips.get(&sender).into_iter();
        let mut pins =
            Pins::from_iter(tip.flat_map(|&tip| self.iter_unrecorded_ancestors(tip)).filter_map(|(_, slot)| slot));
        pins.sort_unstable_by(|first, second| second.cmp(first));
        pins.dedup_by_key(|slot| slot.chain());
        let Some(signing_key) = self.roster.get_active(sender).map(|member| member.keys.signing) else { return pins };
        let is_outranked = |echo: Slot| {
            self.frontier.chains_of(sender).any(|chain| {
                chain.last.seq.term() > echo.seq.term() && self.rosters.get_signing_key(chain.last) == Some(signing_key)
            })
        };
        let mut next =
            self.find_highest_echo(sender, signing_key).map(|echo| echo.slot).filter(|&echo| !is_outranked(echo));
        while let Some(slot) = next {
            pins.push(slot);
            let first =
                self.get_chain(slot).and_then(|chain| chain.versions.front()).filter(|version| version.index == 0);
            next = first.and_then(|version| Some(version.details.as_ref()?.header.prev()?.slot));
        }
        pins
    }

    pub(super) fn is_pinned(&self, pins: &Pins, chain: &Chain, version: &Version) -> bool {
        let slot = chain.first.with_index(version.index);
        pins.iter().any(|&last| (last.chain()..=last).contains(&slot))
            && !self.recorded.is_below_end(chain.get_origin_slot(version))
    }
}
