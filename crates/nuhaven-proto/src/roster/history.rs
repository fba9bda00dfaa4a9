//! The hash chain of roster versions that a node holds.
//!
//! If the authorities sign two rosters with one version, the chain forks. A higher version ends the fork: a node
//! accepts it on the signatures of its current authority, fetches its branch back to a held version, and switches to
//! that branch unless it contradicts the sender or key of a delivered message.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use super::log::decode_records;
use super::{Manifest, Roster, RosterError, RosterHash, RosterLog, SignedRoster};
use crate::frontier::Frontier;

const MAX_FORK_HASH_COUNT: usize = 16;

/// The verified roster versions that a node holds. Cloning is cheap, and versions share unchanged chunks.
#[derive(Clone, Debug)]
pub struct RosterHistory {
    versions: Arc<BTreeMap<u16, SignedRoster>>,
    missing_version: Option<u16>,
    /// The versions for which this node, in any process, has held another roster.
    replaced_versions: BTreeSet<u16>,
    /// Other rosters with the current version number and authority, which peers hold.
    fork_hashes: Vec<RosterHash>,
    /// The fetched part of a higher branch, in descending order from the next version.
    branch: Vec<SignedRoster>,
}

impl RosterHistory {
    /// Verifies the configured roster and adds the `stored` records from the log, which are in log order.
    ///
    /// Both are trusted, so they need not be consecutive; [`super::RosterSync`] fetches the missing versions. Of two
    /// rosters with one version, the later one is kept. A configured roster that the log lacks counts as the latest,
    /// unless the next version contradicts it.
    pub fn new(configured: SignedRoster, stored: &[Bytes]) -> Result<Self, RosterError> {
        configured.verify()?;
        let configured_version = configured.roster().version;
        let versions = Arc::new([(configured_version, configured.clone())].into());
        let mut history = Self {
            versions,
            missing_version: None,
            replaced_versions: BTreeSet::new(),
            fork_hashes: Vec::new(),
            branch: Vec::new(),
        };
        let mut is_configured_stored = false;
        for roster in decode_records(stored) {
            let roster = roster?;
            roster.manifest.check_federation(configured.roster().federation)?;
            is_configured_stored |= roster.hash() == configured.hash();
            if !history.contains(roster.roster().version, roster.hash()) {
                roster.verify_signatures()?;
                history.add_version(roster)?;
            }
        }
        let next = history.get(configured_version + 1);
        if !is_configured_stored && next.is_none_or(|next| next.previous_hash == configured.hash()) {
            history.add_version(configured.clone())?;
        }
        if history.current().hash() != configured.hash() {
            history.current().verify()?;
        }
        history.update_missing_version();
        Ok(history)
    }

    pub fn current(&self) -> &SignedRoster {
        self.versions.values().next_back().expect("a history holds at least one roster")
    }

    pub fn current_version(&self) -> u16 {
        self.current().roster().version
    }

    pub fn get(&self, version: u16) -> Option<&Arc<Roster>> {
        self.get_signed(version).map(SignedRoster::roster)
    }

    /// Returns the key that signs `slot`, if the slot's roster is held and lists its sender as active.
    pub fn get_signing_key(&self, slot: crate::types::Slot) -> Option<[u8; 32]> {
        Some(self.get(slot.seq.roster_version())?.get_active(slot.sender)?.keys.signing)
    }

    pub fn get_signed(&self, version: u16) -> Option<&SignedRoster> {
        self.versions.get(&version)
    }

    /// The held versions in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &SignedRoster> {
        self.versions.values()
    }

    /// Returns the highest version below the current one that is not held, or that its successor contradicts.
    pub fn find_missing_version(&self) -> Option<u16> {
        self.missing_version
    }

    /// Returns whether the log may hold headers that were verified with the keys of another roster with this `version`.
    pub fn has_replaced_version(&self, version: u16) -> bool {
        self.replaced_versions.contains(&version)
    }

    /// Returns whether the next version to fetch is one that this node holds, and that its successor contradicts.
    pub fn has_discarded_version(&self) -> bool {
        self.missing_version.is_some_and(|version| self.versions.contains_key(&version))
    }

    /// Verifies and adds a roster from the operator: the successor of the current version, or a missing version.
    /// Returns false if `roster` is the current one, and [`RosterError::Stale`] if it is an older held one.
    ///
    /// A roster of another branch is a [`RosterError::Conflict`] unless a peer holds it or its predecessor, so that an
    /// outdated file cannot undo a change that all nodes have.
    pub fn insert(&mut self, roster: SignedRoster) -> Result<bool, RosterError> {
        if roster.hash() == self.current().hash() {
            return roster.verify_signatures().map(|()| false);
        }
        if !self.fork_hashes.contains(&roster.hash()) {
            self.check_insertable(&roster.manifest)?;
            let (previous_hash, current) = (roster.roster().previous_hash, self.current_version());
            let is_known = previous_hash == self.current().hash() || self.fork_hashes.contains(&previous_hash);
            if roster.roster().version > current && !is_known {
                return Err(RosterError::Conflict { version: current });
            }
        }
        roster.verify()?;
        self.insert_verified(roster).map(|()| true)
    }

    /// Verifies a peer's roster that [`Self::check_insertable`] has accepted, and adds it to the history or the branch.
    pub(super) fn insert_authorized(&mut self, roster: SignedRoster, frontier: &Frontier) -> Result<(), RosterError> {
        roster.verify()?;
        if self.is_next_of_other_branch(&roster.manifest) {
            self.branch = vec![roster];
        } else if let Some(successor) = self.find_branch_successor(&roster.manifest) {
            successor.check_successor_of(&roster)?;
            self.branch.push(roster);
        } else {
            if self.versions.contains_key(&roster.roster().version) {
                self.check_deliveries(std::slice::from_ref(&roster), frontier)?;
            }
            self.insert_verified(roster)?;
        }
        Ok(())
    }

    pub(super) fn is_next_of_other_branch(&self, manifest: &Manifest) -> bool {
        manifest.header.version == self.current_version() + 1 && manifest.header.previous_hash != self.current().hash()
    }

    pub(super) fn is_in_branch(&self, hash: RosterHash) -> bool {
        self.branch.iter().any(|roster| roster.hash() == hash)
    }

    /// Returns the held version that the fetched part of the branch contradicts and does not yet replace.
    pub(super) fn find_missing_branch_version(&self) -> Option<u16> {
        let successor = self.branch.last()?;
        let version = successor.roster().version - 1;
        (self.get_signed(version)?.hash() != successor.roster().previous_hash).then_some(version)
    }

    fn find_branch_successor(&self, manifest: &Manifest) -> Option<&SignedRoster> {
        self.branch.last().filter(|lowest| lowest.manifest.check_successor_of(manifest).is_ok())
    }

    /// Switches to the fetched branch if it is complete and agrees with `frontier`. Returns the added versions.
    /// A refused branch is kept, so that it is not fetched again.
    pub(super) fn try_switch_branch(&mut self, frontier: &Frontier) -> Vec<SignedRoster> {
        if self.find_missing_branch_version().is_some() {
            return Vec::new();
        }
        let (branch, mut switched) = (self.branch.clone(), self.clone());
        let result = self.check_deliveries(&branch, frontier);
        if let Err(error) =
            result.and_then(|()| branch.iter().try_for_each(|roster| switched.insert_verified(roster.clone())))
        {
            tracing::warn!(%error, "refused a roster branch with valid authority signatures");
            return Vec::new();
        }
        *self = switched;
        branch
    }

    /// Checks that each delivery in `frontier` keeps its sender and key under the versions of `branch`, which is in
    /// descending order. Other versions of that branch are checked when they arrive.
    pub fn check_deliveries(&self, branch: &[SignedRoster], frontier: &Frontier) -> Result<(), RosterError> {
        let Some(highest) = branch.first() else { return Ok(()) };
        let slots = frontier.chains().map(|chain| chain.last);
        for slot in slots.filter(|slot| slot.seq.roster_version() <= highest.roster().version) {
            let Some(sender) = self.current().roster().members.get(slot.sender.index()) else { continue };
            let version = slot.seq.roster_version();
            let replacement = branch.iter().map(SignedRoster::roster).find(|roster| roster.version == version);
            let has_same_key = replacement.zip(self.get_signing_key(slot)).is_none_or(|(roster, key)| {
                roster.get_active(slot.sender).is_some_and(|member| member.keys.signing == key)
            });
            let member = highest.roster().members.get(slot.sender.index());
            if !has_same_key || member.is_none_or(|member| member.name != sender.name) {
                return Err(RosterError::ContradictedDelivery { name: sender.name.clone(), version });
            }
        }
        Ok(())
    }

    /// Checks that the configured roster has not replaced the branch of the `stored` ones with one that contradicts the
    /// deliveries in `frontier`.
    pub fn check_stored_branch(&self, stored: &[Bytes], frontier: &Frontier) -> Result<(), RosterError> {
        let log = RosterLog::open(stored)?;
        let Some(last) = log.last().filter(|_| !log.contains(self.current())) else { return Ok(()) };
        Self::new(last.clone(), stored)?.check_deliveries(std::slice::from_ref(self.current()), frontier)
    }

    fn insert_verified(&mut self, roster: SignedRoster) -> Result<(), RosterError> {
        let is_current = roster.roster().version >= self.current_version();
        self.add_version(roster)?;
        if is_current {
            self.fork_hashes.clear();
            self.branch.clear();
        }
        self.update_missing_version();
        Ok(())
    }

    /// Checks that `manifest` is new and that a held version vouches for it, provided that its signatures are valid.
    pub(super) fn check_insertable(&self, manifest: &Manifest) -> Result<(), RosterError> {
        manifest.check_federation(self.current().roster().federation)?;
        let (version, current) = (manifest.header.version, self.current_version());
        if version > current + 1 {
            return Err(RosterError::Gap { version, expected: current + 1 });
        }
        if version > current {
            let is_authorized = *manifest.get_previous_authority() == self.current().roster().authority;
            return if is_authorized { Ok(()) } else { Err(RosterError::Unauthorized { version }) };
        }
        // Only the hash in its successor vouches for an older version, because its authority keys may be retired.
        if self.find_branch_successor(manifest).is_some() {
            Ok(())
        } else if self.missing_version == Some(version) {
            self.versions[&(version + 1)].manifest.check_successor_of(manifest)
        } else if self.get_signed(version).is_some_and(|held| held.manifest.header != manifest.header) {
            Err(RosterError::Conflict { version })
        } else {
            Err(RosterError::Stale { version, current })
        }
    }

    /// Verifies a peer's manifest, which has the number of the `held` version and another hash. Returns whether the
    /// operator may select it: it has the current version number, and the current authority has signed it.
    pub(super) fn record_fork(&mut self, held: &Manifest, manifest: &Manifest) -> Result<bool, RosterError> {
        manifest.check_federation(held.header.federation)?;
        if ![held.get_previous_authority(), &held.header.authority].contains(&manifest.get_previous_authority()) {
            return Err(RosterError::Unauthorized { version: manifest.header.version });
        }
        manifest.verify_signatures()?;
        let is_current = manifest.header.version == self.current_version()
            && [manifest.get_previous_authority(), &manifest.header.authority]
                .contains(&&self.current().roster().authority);
        if is_current {
            self.record_fork_hash(manifest.compute_hash());
        }
        Ok(is_current)
    }

    pub(super) fn record_fork_hash(&mut self, hash: RosterHash) {
        if !self.fork_hashes.contains(&hash) {
            self.fork_hashes.insert(0, hash);
            self.fork_hashes.truncate(MAX_FORK_HASH_COUNT);
        }
    }

    pub(super) fn contains(&self, version: u16, hash: RosterHash) -> bool {
        self.get_signed(version).is_some_and(|held| held.hash() == hash)
    }

    /// Returns the previous and the next version.
    pub(super) fn get_adjacent(&self, version: u16) -> [Option<&SignedRoster>; 2] {
        [version.checked_sub(1), version.checked_add(1)].map(|version| self.get_signed(version?))
    }

    fn update_missing_version(&mut self) {
        let predecessors = self.iter().rev().map(|signed| (signed.roster().version - 1, signed.roster().previous_hash));
        let missing = predecessors
            .take_while(|(version, _)| *version > 0)
            .find(|(version, hash)| !self.contains(*version, *hash));
        self.missing_version = missing.map(|(version, _)| version);
    }

    fn add_version(&mut self, mut roster: SignedRoster) -> Result<(), RosterError> {
        let version = roster.roster().version;
        let [previous, next] = self.get_adjacent(version);
        if let Some(previous) = previous.filter(|previous| previous.hash() == roster.roster().previous_hash) {
            roster.check_successor_of(previous)?;
        }
        roster.share_members(next.or(previous).unwrap_or(self.current()).roster());
        let hash = roster.hash();
        let replaced = Arc::make_mut(&mut self.versions).insert(version, roster);
        self.replaced_versions.extend(replaced.filter(|replaced| replaced.hash() != hash).map(|_| version));
        Ok(())
    }
}
