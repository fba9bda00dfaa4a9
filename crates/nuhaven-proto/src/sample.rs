//! A node's private samples of the roster versions.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::config::{choose_tag_size, compute_tag_margin};
use crate::keys::NodeKey;
use crate::member_table::MemberTable;
use crate::params::{FollowerParameters, Thresholds};
use crate::roster::Roster;
use crate::types::MemberId;
use crate::wire::TagSize;

/// The `sample_size` active members with the lowest keyed hash. No peer has any input.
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
        let mut members: Vec<_> = roster.active_ids().collect();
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

/// An active member of a sample that is in use.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Voter {
    pub member: MemberId,
    /// Dense, and constant while the process runs.
    pub number: u16,
    pub is_in_current_sample: bool,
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

    fn create_sample(&mut self, key: &NodeKey, roster: &Roster) -> Arc<Sample> {
        let sample = Sample::new(key, roster);
        Arc::new(Sample { bitmap: self.create_bitmap(&sample.members), ..sample })
    }
}

/// The sample of the current roster, and those of the older versions in which this node has open slots.
pub(crate) struct Samples {
    key: NodeKey,
    roster: Arc<Roster>,
    current: Arc<Sample>,
    old: BTreeMap<u16, Arc<Sample>>,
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
            old: BTreeMap::new(),
            committee: roster.get_follower_parameters(),
            tag_size: choose_tag_size(roster.thresholds.sample_size),
            tag_margin: 0,
            numbering,
            committee_bitmap: Vec::new(),
            voters: Vec::new(),
            by_member: MemberTable::default(),
        };
        samples.update_voters();
        samples
    }

    /// The caller must load the older samples that it uses again.
    pub fn set_roster(&mut self, roster: &Arc<Roster>) {
        (self.current, self.old) = (self.numbering.create_sample(&self.key, roster), BTreeMap::new());
        (self.roster, self.committee) = (roster.clone(), roster.get_follower_parameters());
        self.update_voters();
    }

    /// Returns the sample of `roster`, which is in use until every copy of the result is dropped.
    pub fn load_sample(&mut self, roster: &Roster) -> Arc<Sample> {
        if roster.version == self.current.roster_version {
            return self.current.clone();
        }
        self.old.get(&roster.version).cloned().unwrap_or_else(|| {
            let sample = self.numbering.create_sample(&self.key, roster);
            self.old.insert(roster.version, sample.clone());
            self.update_voters();
            sample
        })
    }

    pub fn remove_unused_samples(&mut self) {
        if self.old.extract_if(.., |_, sample| Arc::strong_count(sample) == 1).count() > 0 {
            self.update_voters();
        }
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

    /// The lowest `feedback_threshold` of the samples in use.
    pub fn get_min_feedback_threshold(&self) -> u16 {
        let thresholds = self.old.values().map(|sample| sample.thresholds.feedback_threshold);
        thresholds.fold(self.current.thresholds.feedback_threshold, u16::min)
    }

    /// Returns whether `voters`, which have voted in a slot of `roster_version`, include an honest member. Each threshold
    /// holds only within its own sample.
    pub fn has_honest_voter(&self, roster_version: u16, voters: impl Iterator<Item = Voter> + Clone) -> bool {
        let is_reached = |sample: &Arc<Sample>| {
            voters.clone().filter(|voter| sample.contains(voter.member)).count()
                >= sample.thresholds.feedback_threshold.into()
        };
        is_reached(&self.current)
            || self.old.get(&roster_version).is_some_and(is_reached)
            || voters.clone().filter(|voter| voter.is_in_committee).count() >= self.committee.report_threshold.into()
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
        for sample in [&self.current].into_iter().chain(self.old.values()) {
            let margin = compute_tag_margin(self.tag_size, self.roster.members.len(), sample.thresholds.sample_size);
            self.tag_margin = self.tag_margin.max(margin);
            for &member in sample.members() {
                if self.by_member[member].is_some() || self.roster.get_active(member).is_none() {
                    continue;
                }
                let number = self.numbering.get_number(member);
                let is_in_committee = self.voters.len() < self.committee.sample_size.into();
                let voter =
                    Voter { member, number, is_in_current_sample: self.current.contains(member), is_in_committee };
                self.voters.push(voter);
                self.by_member[member] = Some(voter);
            }
        }
    }
}
