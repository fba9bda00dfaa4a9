//! The hash chain of roster versions that a node holds.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;

use super::{Manifest, Roster, RosterError, SignedRoster};

/// The verified roster versions that a node holds. Cloning is cheap, and versions share unchanged members.
#[derive(Clone, Debug)]
pub struct RosterHistory {
    versions: Arc<BTreeMap<u16, SignedRoster>>,
}

impl RosterHistory {
    /// Verifies the configured roster and adds the `stored` encodings from the log.
    ///
    /// Both are trusted, so they need not be consecutive; [`super::RosterSync`] fetches the missing versions.
    pub fn new(configured: SignedRoster, stored: &[Bytes]) -> Result<Self, RosterError> {
        configured.verify()?;
        let configured_version = configured.roster().version;
        let mut history = Self { versions: Arc::new([(configured_version, configured)].into()) };
        for bytes in stored {
            let roster = SignedRoster::decode(bytes.clone())?;
            history.check_chain(&roster.manifest)?;
            if history.get(roster.roster().version).is_none() {
                roster.verify_signatures()?;
                history.add_version(roster)?;
            }
        }
        if history.current_version() != configured_version {
            history.current().verify()?;
        }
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

    pub fn get_signed(&self, version: u16) -> Option<&SignedRoster> {
        self.versions.get(&version)
    }

    /// The held versions in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &SignedRoster> {
        self.versions.values()
    }

    /// Returns the highest version below the current one that is not held.
    pub fn find_missing_version(&self) -> Option<u16> {
        if self.versions.len() == usize::from(self.current_version()) {
            return None;
        }
        (1..self.current_version()).rev().find(|version| !self.versions.contains_key(version))
    }

    /// Verifies and adds the successor of the current version, or the missing predecessor of a held version.
    /// Returns false if `roster` is the current one, and [`RosterError::Stale`] if it is an older held one.
    pub fn insert(&mut self, roster: SignedRoster) -> Result<bool, RosterError> {
        if roster.hash() == self.current().hash() {
            return roster.verify_signatures().map(|()| false);
        }
        self.check_insertable(&roster.manifest)?;
        roster.verify()?;
        self.add_version(roster)?;
        Ok(true)
    }

    /// Checks that `manifest` is new and that a held version vouches for it, provided that its signatures are valid.
    pub(super) fn check_insertable(&self, manifest: &Manifest) -> Result<(), RosterError> {
        self.check_chain(manifest)?;
        let (version, current) = (manifest.header.version, self.current_version());
        if version > current + 1 {
            return Err(RosterError::Gap { version, expected: current + 1 });
        }
        // Only the hash in its successor vouches for an older version, because its authority keys may be retired.
        if version <= current && (self.get(version).is_some() || self.get(version + 1).is_none()) {
            return Err(RosterError::Stale { version, current });
        }
        Ok(())
    }

    /// Checks `manifest` against the held rosters with the same, the previous and the next version.
    fn check_chain(&self, manifest: &Manifest) -> Result<(), RosterError> {
        manifest.check_federation(self.current().roster().federation)?;
        let version = manifest.header.version;
        if self.get_signed(version).is_some_and(|held| held.manifest.header != manifest.header) {
            return Err(RosterError::Conflict { version });
        }
        let [previous, next] = self.get_adjacent(version);
        previous.map_or(Ok(()), |previous| manifest.check_successor_of(&previous.manifest))?;
        next.map_or(Ok(()), |next| next.manifest.check_successor_of(manifest))
    }

    /// Returns the previous and the next version.
    pub(super) fn get_adjacent(&self, version: u16) -> [Option<&SignedRoster>; 2] {
        [version.checked_sub(1), version.checked_add(1)].map(|version| self.get_signed(version?))
    }

    fn add_version(&mut self, mut roster: SignedRoster) -> Result<(), RosterError> {
        let version = roster.roster().version;
        let [previous, next] = self.get_adjacent(version);
        previous.map_or(Ok(()), |previous| roster.roster().check_member_changes(previous.roster()))?;
        roster.share_members(next.or(previous).unwrap_or(self.current()).roster());
        Arc::make_mut(&mut self.versions).insert(version, roster);
        Ok(())
    }
}
