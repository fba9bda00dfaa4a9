//! Chooses what a recovering node fetches so that it does not echo a second version of a slot.
//!
//! It may have lost its echo with its disk. If that version can still be decided, an honest member of every quorum has
//! voted for it too. The node therefore fetches what single members vote for, and either echoes it again or obtains
//! evidence against its sender.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;

use super::Engine;
use super::connectivity::MAX_HINTS_PER_MEMBER;
use crate::durability::EntryKind;
use crate::roster::Roster;
use crate::storage::{Record, Recovered, Storage};
use crate::types::{MemberId, Seq, Slot};

/// Hostile senders can make each honest member vote in thousands of chains.
const MAX_FETCHED_CLAIMS: usize = 256;

/// Releases up to 0.6.0 discarded echoes of earlier roster versions and of superseded incarnations without an echo floor.
/// This sets the floors at the first start on such a log, which has a roster but no sender state.
pub(super) fn raise_legacy_echo_floors(recovered: &mut Recovered, storage: &mut dyn Storage, roster: &Roster) {
    if recovered.rosters.is_empty() || recovered.entries.contains_key(&EntryKind::Sender.to_key(0)) {
        return;
    }
    let earlier_versions = roster.active_ids().map(|sender| Slot { sender, seq: Seq::new(roster.version, 0, 0) });
    let voted = recovered.votes.iter().map(|(reference, _)| reference.slot);
    let delivered = recovered.frontier.chains().map(|chain| chain.last);
    let mut floors = BTreeMap::new();
    for slot in earlier_versions.chain(voted).chain(delivered) {
        let floor = floors.entry(slot.sender).or_insert(slot);
        *floor = slot.max(*floor);
    }
    for floor in floors.into_values() {
        recovered.recorded.raise_echo_floor(floor);
        storage.append(Record::EchoFloor(floor));
    }
}

impl Engine {
    fn may_echo(&self, slot: Slot) -> bool {
        self.rosters.get_signing_key(slot).is_some_and(|signing_key| self.broadcast.is_echo_possible(slot, signing_key))
    }

    /// Lists each member's last unbound vote in each chain that this node may echo.
    pub(super) fn list_claimed_tips(&mut self) -> Vec<(MemberId, Slot)> {
        let claims = self.binder.iter_claims().filter(|&(chain, _)| self.may_echo(chain));
        let mut tips: Vec<_> = claims
            .filter_map(|(chain, claim)| {
                Some((claim.voter.member, chain.with_index(claim.get_ends().voted.checked_sub(1)?)))
            })
            .collect();
        tips.shuffle(&mut self.rng);
        // The requester fetches what has `feedback_threshold` votes in any case.
        tips.sort_by_key(|&(_, tip)| tip.index() < self.broadcast.get_ends(tip).voted);
        tips.truncate(MAX_FETCHED_CLAIMS);
        tips
    }

    /// Adds the missing slots up to `claimed_tips`, and each slot in which a member votes for an unknown second version.
    pub(super) fn add_vote_hints(&self, claimed_tips: &[(MemberId, Slot)], hints: &mut BTreeMap<MemberId, Vec<Slot>>) {
        let (broadcast, frontier) = (&self.broadcast, self.broadcast.frontier());
        let conflicts = self.binder.iter_claims().filter_map(|(chain, claim)| {
            let slot = chain.with_index(claim.mismatch_end.max(claim.explicit_end).checked_sub(1)?);
            let is_open = !frontier.contains(slot) && broadcast.is_slot_signed(slot);
            (is_open && self.may_echo(slot)).then_some((claim.voter.member, slot))
        });
        let missing = claimed_tips.iter().flat_map(|&(member, tip)| {
            let slots =
                (broadcast.get_first_echoable_index(tip)..tip.end()).map(move |index| (member, tip.with_index(index)));
            slots.filter(|&(_, slot)| broadcast.find_target(slot).is_some()).take(MAX_HINTS_PER_MEMBER)
        });
        // The requester fetches one copy of each slot with `feedback_threshold` votes. A hint for one of them makes the
        // recovery wait for that, whereas a hint for every voter would fill the link with duplicates.
        let (voted, unvoted): (Vec<_>, Vec<_>) =
            missing.partition(|&(_, slot)| slot.index() < broadcast.get_ends(slot).voted);
        for (member, slot) in conflicts.chain(unvoted).chain(voted.into_iter().take(1)) {
            let slots = hints.entry(member).or_default();
            slots.extend((slots.len() < MAX_HINTS_PER_MEMBER).then_some(slot));
        }
    }
}
