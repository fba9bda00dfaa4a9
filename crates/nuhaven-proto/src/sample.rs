//! A node's private sample, in which it counts the votes of every roster version's slots.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::config::{choose_tag_size, compute_tag_margin};
use crate::keys::NodeKey;
use crate::member_table::MemberTable;
use crate::params::{FollowerParameters, Thresholds, compute_old_slot_thresholds};
use crate::roster::Roster;
use crate::tag::TagSize;
use crate::types::MemberId;

/// The `sample_size` voters with the lowest keyed hash. No peer has any input.
#[derive(Clone, Debug)]
pub struct Sample {
    pub roster_version: u16,
    pub thresholds: Thresholds,
    members: Vec<MemberId>,
    membership: MemberTable<bool>,
    /// A bit for each member's voter number.
    pub(crate) bitmap: Vec<u64>,
}

impl Sample {
    pub fn new(key: &NodeKey, roster: &Roster) -> Self {
        let secret = key.sample_secret();
        let mut members: Vec<_> = roster.voter_ids().collect();
        members.sort_by_cached_key(|member| *blake3::keyed_hash(&secret, &member.0.to_le_bytes()).as_bytes());
        members.truncate(roster.thresholds.sample_size.into());
        let mut membership = MemberTable::default();
        members.iter().for_each(|&member| membership[member] = true);
        Self { roster_version: roster.version, thresholds: roster.thresholds, members, membership, bitmap: Vec::new() }
    }

    /// In ascending order of their hashes.
    pub fn members(&self) -> &[MemberId] {
        &self.members
    }

    #[inline]
    pub fn contains(&self, member: MemberId) -> bool {
        self.membership[member]
    }
}

/// A member of the current sample.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Voter {
    pub member: MemberId,
    /// Dense, and constant while the process runs.
    pub number: u16,
    /// The committee is the prefix of the current sample from whose delivery reports a following node decides.
    pub is_in_committee: bool,
}

impl Voter {
    /// The index of its word in a bitmap of voters.
    #[inline]
    pub fn word(self) -> usize {
        usize::from(self.number / 64)
    }

    #[inline]
    pub fn bit(self) -> u64 {
        1 << (self.number % 64)
    }
}

/// Numbers the members of all samples that this process has used.
#[derive(Default)]
struct Numbering {
    numbers: MemberTable<Option<u16>>,
    members: Vec<MemberId>,
}

impl Numbering {
    fn get_number(&mut self, member: MemberId) -> u16 {
        *self.numbers[member].get_or_insert_with(|| {
            self.members.push(member);
            self.members.len() as u16 - 1
        })
    }

    fn create_bitmap(&mut self, members: &[MemberId]) -> Vec<u64> {
        let numbers: Vec<_> = members.iter().map(|&member| self.get_number(member)).collect();
        let mut bitmap = vec![0; self.members.len().div_ceil(64)];
        numbers.into_iter().for_each(|number| bitmap[usize::from(number / 64)] |= 1 << (number % 64));
        bitmap
    }

    fn create_sample(&mut self, key: &NodeKey, roster: &Roster) -> Sample {
        let sample = Sample::new(key, roster);
        Sample { bitmap: self.create_bitmap(&sample.members), ..sample }
    }
}

/// The sample of the current roster, and its committee.
pub(crate) struct Samples {
    key: NodeKey,
    roster: Arc<Roster>,
    current: Sample,
    /// Caches [`Self::load_thresholds`] by roster version.
    old_slot_thresholds: BTreeMap<u16, Thresholds>,
    committee: FollowerParameters,
    tag_size: TagSize,
    tag_margin: u16,
    numbering: Numbering,
    committee_bitmap: Vec<u64>,
    voters: Vec<Voter>,
    by_member: MemberTable<Option<Voter>>,
}

impl Samples {
    pub fn new(key: &NodeKey, roster: &Arc<Roster>) -> Self {
        let mut numbering = Numbering::default();
        let mut samples = Self {
            key: key.clone(),
            roster: roster.clone(),
            current: numbering.create_sample(key, roster),
            old_slot_thresholds: BTreeMap::new(),
            committee: roster.get_follower_parameters(),
            tag_size: TagSize::default(),
            tag_margin: 0,
            numbering,
            committee_bitmap: Vec::new(),
            voters: Vec::new(),
            by_member: MemberTable::default(),
        };
        samples.update_voters();
        samples
    }

    /// Returns the share of the committee that `commit_threshold` is of the sample.
    pub fn get_committee_quorum_size(&self) -> usize {
        let Thresholds { commit_threshold, sample_size, .. } = self.current.thresholds;
        (usize::from(commit_threshold) * usize::from(self.committee.sample_size)).div_ceil(sample_size.into())
    }

    /// Returns the voters whose votes so far must be forgotten: those that have left the sample, those whose former key
    /// may have been stolen, and all of them if their votes were bound with tags of another size.
    pub fn set_roster(&mut self, roster: &Arc<Roster>) -> Vec<Voter> {
        let (previous, mut voters, tag_size) =
            (std::mem::replace(&mut self.roster, roster.clone()), std::mem::take(&mut self.voters), self.tag_size);
        self.current = self.numbering.create_sample(&self.key, roster);
        self.committee = roster.get_follower_parameters();
        self.old_slot_thresholds.clear();
        self.update_voters();
        let get_keys = |roster: &Roster, member| roster.get_active(member).map(|member| member.keys);
        voters.retain(|&Voter { member, .. }| {
            !self.current.contains(member)
                || get_keys(&previous, member) != get_keys(roster, member)
                || tag_size != self.tag_size
        });
        voters
    }

    /// Returns the thresholds, within the current sample, for the slots of `roster`.
    pub fn load_thresholds(&mut self, roster: &Roster) -> Thresholds {
        if roster.version == self.current.roster_version {
            return self.current.thresholds;
        }
        *self.old_slot_thresholds.entry(roster.version).or_insert_with(|| {
            let [old, current] = [roster, &self.roster].map(|roster| (roster.voter_ids().count(), roster.thresholds));
            compute_old_slot_thresholds(old, current).expect("the thresholds of a verified roster are in range")
        })
    }

    pub fn current(&self) -> &Sample {
        &self.current
    }

    pub fn committee(&self) -> FollowerParameters {
        self.committee
    }

    pub fn tag_size(&self) -> TagSize {
        self.tag_size
    }

    pub fn tag_margin(&self) -> u16 {
        self.tag_margin
    }

    /// Returns whether `voters` include an honest member.
    pub fn has_honest_voter(&self, voters: impl ExactSizeIterator<Item = Voter>) -> bool {
        voters.len() >= self.current.thresholds.feedback_threshold.into()
            || voters.filter(|voter| voter.is_in_committee).count() >= self.committee.report_threshold.into()
    }

    /// The committee comes first. This node is included if it is in its own sample.
    pub fn voters(&self) -> &[Voter] {
        &self.voters
    }

    pub fn get_voter(&self, member: MemberId) -> Option<Voter> {
        self.by_member[member]
    }

    /// The length of a bitmap of all voters.
    pub fn word_count(&self) -> usize {
        self.numbering.members.len().div_ceil(64)
    }

    pub fn committee_bitmap(&self) -> &[u64] {
        &self.committee_bitmap
    }

    fn update_voters(&mut self) {
        self.committee_bitmap =
            self.numbering.create_bitmap(&self.current.members[..self.committee.sample_size.into()]);
        (self.voters, self.by_member) = Default::default();
        let sample_size = self.current.thresholds.sample_size;
        self.tag_size = choose_tag_size(sample_size);
        self.tag_margin = compute_tag_margin(self.tag_size, self.roster.members.len(), sample_size);
        for &member in self.current.members() {
            let number = self.numbering.get_number(member);
            let is_in_committee = self.voters.len() < self.committee.sample_size.into();
            let voter = Voter { member, number, is_in_committee };
            self.voters.push(voter);
            self.by_member[member] = Some(voter);
        }
    }
}
