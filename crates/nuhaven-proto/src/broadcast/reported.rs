//! This node's own undelivered messages that single members have reported as delivered during its recovery.
//!
//! Another data directory may have confirmed them as saved, and their other holders may be offline. After a roster change
//! they get no echo, so only the report makes this node store them. It may be false, so it causes no vote and no signature.

use std::collections::BTreeMap;

use super::Broadcast;
use super::chain::Chain;
use crate::message::Header;
use crate::types::{MemberId, Slot};

impl Chain {
    /// Returns the slot that the first undelivered message follows.
    fn find_first_prev(&self) -> Option<Slot> {
        Some(self.versions.front()?.details.as_ref()?.header.prev()?.slot)
    }
}

impl Broadcast {
    /// Replaces the reported slots with the ancestors of the counted reports and of `unbound_reports`. It omits the chains
    /// that `first_pending`, the first undelivered message of a client, has bypassed.
    pub fn set_reported_slots(&mut self, unbound_reports: impl Iterator<Item = Slot>, first_pending: Option<&Header>) {
        let chains = &self.chains[self.member_id];
        let counted_reports = chains.iter().filter_map(|chain| {
            let version = chain.versions.iter().rfind(|version| version.tally.get_counts(0).reports > 0)?;
            Some(chain.first.with_index(version.index))
        });
        let mut ends = BTreeMap::new();
        let add_report = |ends: &mut BTreeMap<Slot, u32>, slot: Slot| {
            let end = ends.entry(slot.chain()).or_default();
            *end = slot.end().max(*end);
        };
        unbound_reports.chain(counted_reports).for_each(|slot| add_report(&mut ends, slot));
        for chain in chains.iter().rev() {
            if let Some(prev) = chain.find_first_prev().filter(|_| ends.contains_key(&chain.first)) {
                add_report(&mut ends, prev);
            }
        }
        let is_bypassed = |chain: Slot| {
            first_pending
                .is_some_and(|first| chain < first.slot().chain() && first.prev().is_none_or(|prev| prev.slot < chain))
        };
        ends.retain(|&chain, _| !is_bypassed(chain));
        self.reported_ends = ends;
    }

    /// Lists the `prev` of each reported chain that has no honest vote, with up to `source_count` members that report a
    /// descendant of it. Frames omit a chain that has a delivered successor.
    pub fn list_reported_prevs(&self, source_count: usize) -> BTreeMap<Slot, Vec<MemberId>> {
        let mut sources = BTreeMap::<Slot, Vec<MemberId>>::new();
        for chain in self.chains[self.member_id].iter().rev() {
            let (Some(prev), Some(first)) = (chain.find_first_prev(), chain.versions.front()) else { continue };
            if self.reported_ends.contains_key(&chain.first) && prev.index() >= self.get_ends(prev).voted {
                let inherited = sources.iter().filter(|(slot, _)| slot.chain() == chain.first);
                let reporters = self.samples.voters().iter().filter(|&&voter| first.tally.has_report(voter));
                let members =
                    reporters.map(|voter| voter.member).chain(inherited.flat_map(|(_, members)| members.clone()));
                let members = members.take(source_count).collect();
                sources.insert(prev, members);
            }
        }
        sources
    }

    /// Returns whether `slot` is reported, has an older roster version and is not superseded. Its `signing_key` must be
    /// this node's current one, so that a stolen key has no effect after its rotation.
    pub fn is_reported_old_slot(&self, slot: Slot, signing_key: [u8; 32]) -> bool {
        self.reported_ends.get(&slot.chain()).is_some_and(|&end| slot.index() < end)
            && slot.seq.roster_version() < self.roster.version
            && self.roster.get_active(slot.sender).is_some_and(|member| member.keys.signing == signing_key)
            && !self.evidence.contains_key(&signing_key)
            && !self.is_superseded(slot)
    }
}
