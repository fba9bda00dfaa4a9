//! Verifies group hashes. A group waits until the ids of all its tips are known, and is then hashed once.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use super::{Binder, MATCH_PLANE, SlotState, VersionTable, retry_claim};
use crate::sample::Voter;
use crate::types::{MemberId, MessageId, MessageRef, Slot};
use crate::wire::{GroupHash, MAX_QUERY_SLOTS, StreamPosition, compute_group_hash};

/// Most unknown tips arrive by push within this time.
const FETCH_DELAY: Duration = Duration::from_millis(150);
const FETCH_INTERVAL: Duration = Duration::from_millis(400);
const MAX_FETCH_COUNT: u8 = 12;
const MAX_GROUPS_PER_VOTER: usize = 256;
const MAX_IDS_PER_GENERATION: usize = 14_000;

/// A slot, and the vote that its tip states as an index into `Votes::KINDS`.
pub type Tip = (Slot, Option<usize>);
/// The voter's number and a serial number.
type GroupKey = (u16, u64);

#[derive(Clone, Copy)]
pub struct GroupHead {
    pub voter: Voter,
    pub position: StreamPosition,
    pub salt: u64,
    pub hash: GroupHash,
}

struct Group {
    head: GroupHead,
    tips: Vec<Tip>,
    ids: Vec<Option<MessageId>>,
    /// The hash did not match, so all ids must come from the voter.
    has_mismatch: bool,
    fetch_at: Duration,
    fetch_count: u8,
}

#[derive(Default)]
pub struct WaitingGroups {
    now: Duration,
    groups: BTreeMap<GroupKey, Box<Group>>,
    /// Each group is listed under its first unknown tip.
    by_slot: BTreeMap<Slot, Vec<GroupKey>>,
    next_serial: u64,
    /// Two generations of the ids of inserted versions. A late voter's group has delivered tips.
    recent_ids: [HashMap<Slot, MessageId>; 2],
    /// Tips that were bound after they had waited. Later steps may have become claims.
    late_tips: Vec<(Voter, Slot)>,
}

impl WaitingGroups {
    pub fn guess_id(&self, slot: Slot) -> Option<MessageId> {
        self.recent_ids.iter().find_map(|ids| ids.get(&slot).copied())
    }

    pub fn remove_voter(&mut self, voter: Voter) {
        self.groups.extract_if((voter.number, 0)..=(voter.number, u64::MAX), |_, _| true).count();
    }
}

impl Binder {
    pub fn set_time(&mut self, now: Duration) {
        self.groups.now = now;
    }

    pub fn has_waiting_groups(&self) -> bool {
        !self.groups.groups.is_empty()
    }

    pub fn add_group(&mut self, table: &mut impl VersionTable, head: GroupHead, tips: Vec<Tip>) {
        let (mut ids, mut has_open_tip, voter) = (Vec::with_capacity(tips.len()), false, head.voter);
        for &(slot, kind) in &tips {
            let position = self.find_ballot(table, slot);
            let ballot = &self.ballots.ballots()[position];
            has_open_tip |= !matches!(ballot.state, SlotState::Decided);
            let id = if let SlotState::Single(id) = ballot.state { Some(id) } else { self.groups.guess_id(slot) };
            if let (None, Some(kind)) = (id, kind) {
                self.ballots.set_bit(position, 1 + kind, voter);
            }
            ids.push(id);
        }
        if !has_open_tip {
            return;
        }
        let mut group =
            Group { head, tips, ids, has_mismatch: false, fetch_at: self.groups.now + FETCH_DELAY, fetch_count: 0 };
        self.groups.next_serial += 1;
        let key = (voter.number, self.groups.next_serial);
        if self.get_state(voter).group_count == MAX_GROUPS_PER_VOTER {
            self.get_state(voter).claim_usage.has_dropped_commit = true;
        } else if !self.try_bind_group(table, key, &mut group) {
            self.get_state(voter).group_count += 1;
            self.groups.groups.insert(key, Box::new(group));
        }
    }

    /// Returns false if the group must wait.
    fn try_bind_group(&mut self, table: &mut impl VersionTable, key: GroupKey, group: &mut Group) -> bool {
        for (id, &(slot, _)) in group.ids.iter_mut().zip(&group.tips).filter(|(id, _)| id.is_none()) {
            if group.has_mismatch {
                return false;
            }
            *id = self.groups.guess_id(slot);
            if id.is_none() {
                self.groups.by_slot.entry(slot).or_default().push(key);
                return false;
            }
        }
        let GroupHead { voter, salt, hash, .. } = group.head;
        if !group.has_mismatch && compute_group_hash(salt, group.ids.iter().flatten()) != hash {
            group.ids.fill(None);
            (group.has_mismatch, group.fetch_at) = (true, Duration::ZERO);
            return false;
        }
        for (&(slot, kind), id) in group.tips.iter().zip(group.ids.iter().flatten()) {
            let position = self.find_ballot(table, slot);
            kind.into_iter().for_each(|kind| self.ballots.set_bit(position, 1 + kind, voter));
            match &self.ballots.ballots()[position].state {
                SlotState::Single(known_id) if known_id == id => self.ballots.set_bit(position, MATCH_PLANE, voter),
                SlotState::Decided => {}
                _ => {
                    let tag = self.get_state(voter).key.compute_tag(id);
                    self.add_tip(table, voter, slot, tag, None);
                }
            }
        }
        true
    }

    fn retry_groups(&mut self, table: &mut impl VersionTable, keys: Vec<GroupKey>) {
        for key in keys {
            let Some(mut group) = self.groups.groups.remove(&key) else { continue };
            if self.try_bind_group(table, key, &mut group) {
                self.get_state(group.head.voter).group_count -= 1;
                self.groups.late_tips.extend(group.tips.iter().map(|&(slot, _)| (group.head.voter, slot)));
            } else {
                self.groups.groups.insert(key, group);
            }
        }
    }

    pub(super) fn handle_new_versions(&mut self, table: &mut impl VersionTable, versions: &[MessageRef]) {
        let mut keys = Vec::new();
        for &MessageRef { slot, id } in versions {
            if self.groups.recent_ids[0].len() == MAX_IDS_PER_GENERATION {
                self.groups.recent_ids.swap(0, 1);
                self.groups.recent_ids[0].clear();
            }
            self.groups.recent_ids[0].entry(slot).or_insert(id);
            keys.extend(self.groups.by_slot.remove(&slot).into_iter().flatten());
        }
        self.retry_groups(table, keys);
        if !self.groups.late_tips.is_empty() {
            self.count_ballots(table);
        }
    }

    pub(super) fn retry_late_claims(&mut self, table: &mut impl VersionTable) {
        while let Some((voter, slot)) = self.groups.late_tips.pop() {
            let Ok(index) = self.search_chain(slot) else { continue };
            let (chain, state) = (&mut self.chains[slot.sender][index], &self.voters[usize::from(voter.number)]);
            let claim = chain.find_claim(voter).map(|position| &mut chain.claims_mut()[position]);
            if let Some(claim) = claim.filter(|claim| claim.epoch == state.epoch) {
                retry_claim(table, claim, &state.key, slot, table.get_next_index(slot));
            }
        }
    }

    /// Stores the voter's reply to [`Self::poll_id_requests`].
    pub fn handle_ids(&mut self, table: &mut impl VersionTable, voter: Voter, ids: &[(StreamPosition, MessageRef)]) {
        let get_key = |position: StreamPosition, slot| (position.kind as u8, position.stream, position.number, slot);
        let ids: BTreeMap<_, _> = ids.iter().map(|&(position, tip)| (get_key(position, tip.slot), tip.id)).collect();
        let mut keys = Vec::new();
        for (&key, group) in self.groups.groups.range_mut((voter.number, 0)..=(voter.number, u64::MAX)) {
            for (id, &(slot, _)) in group.ids.iter_mut().zip(&group.tips).filter(|(id, _)| id.is_none()) {
                *id = ids.get(&get_key(group.head.position, slot)).copied();
                keys.extend(id.map(|_| key));
            }
        }
        keys.dedup();
        self.retry_groups(table, keys);
    }

    /// Returns the tips whose ids must be fetched from each voter.
    pub fn poll_id_requests(&mut self, now: Duration) -> BTreeMap<MemberId, Vec<(StreamPosition, Slot)>> {
        let (WaitingGroups { groups, by_slot, .. }, mut requests) = (&mut self.groups, BTreeMap::<_, Vec<_>>::new());
        groups.retain(|&(number, _), group| {
            if now < group.fetch_at {
                return true;
            }
            if group.fetch_count == MAX_FETCH_COUNT {
                let state = &mut self.voters[usize::from(number)];
                (state.group_count, state.claim_usage.has_dropped_commit) = (state.group_count - 1, true);
                return false;
            }
            let tips = requests.entry(group.head.voter.member).or_default();
            if tips.len() + group.tips.len() <= MAX_QUERY_SLOTS {
                let unknown = group.tips.iter().zip(&group.ids).filter(|(_, id)| id.is_none());
                tips.extend(unknown.map(|(&(slot, _), _)| (group.head.position, slot)));
                (group.fetch_at, group.fetch_count) = (now + FETCH_INTERVAL, group.fetch_count + 1);
            }
            true
        });
        by_slot.retain(|_, keys| {
            keys.retain(|key| groups.contains_key(key));
            !keys.is_empty()
        });
        requests
    }
}
