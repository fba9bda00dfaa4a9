//! Which voters' answers could change anything in a stalled chain.
//!
//! A query adds only those votes to a tally that its voter has cast, and a frame has already stated each of them without an
//! id. Their sum with the tally is therefore an upper bound of the count. While that bound is below every threshold that the
//! head still lacks, no answer can cause a step, and the frame that raises the bound ends the wait.
//!
//! Only the head matters, since a vote for a later slot is a vote for the head too.

use fixedbitset::FixedBitSet;

use super::rules::{Counts, Facts, apply_rules};
use super::tally::expand_report;
use super::{Broadcast, Stall, Version};
use crate::sample::Voter;
use crate::types::Votes;
use crate::votes::Claim;

impl Counts {
    fn add_votes(mut self, (voter, votes): (Voter, Votes)) -> Self {
        let [echo, ready, commit, report] = Votes::KINDS.map(|kind| u16::from(votes.contains(kind)));
        (self.echoes, self.readies) = (self.echoes + echo, self.readies + ready);
        (self.commits, self.reports) = (self.commits + commit, self.reports + report);
        self.committee_reports += report * u16::from(voter.is_in_committee);
        self
    }
}

impl Broadcast {
    /// Returns the numbers of the voters whose `claims` and `unstated_votes`, if all were for one version of the head, would
    /// cause a step or first show an honest vote. Those are all unless the head is undecided, has a header and is next.
    pub fn find_useful_voters(
        &self,
        stall: &Stall,
        claims: &[Claim],
        unstated_votes: &[(Voter, Votes)],
    ) -> FixedBitSet {
        let index = stall.head.index();
        // Totality needs no echo. One on this node's branch is bound by its tag once its message arrives.
        let iter_votes = |includes_own_branch: bool| {
            let to_votes = move |claim: &Claim| {
                let has_echo = includes_own_branch || claim.is_on_other_branch(index);
                let votes = claim.get_votes(index).without(if has_echo { Votes::NONE } else { Votes::ECHO });
                (claim.voter, Votes(expand_report(votes)))
            };
            claims.iter().map(to_votes).chain(unstated_votes.iter().copied())
        };
        let get_number = |(voter, _): (Voter, Votes)| usize::from(voter.number);
        let open_chain = self.get_chain(stall.head).filter(|chain| {
            let mut versions = chain.versions.range(chain.find_slot(index));
            chain.head() == stall.head
                && versions.clone().any(|version| version.is_signed)
                && !versions.any(|version| version.is_decided)
        });
        let Some(chain) = open_chain else { return iter_votes(true).map(get_number).collect() };
        let (positions, quorums, mut voters) = (chain.find_slot(index), self.get_quorums(chain), FixedBitSet::new());
        // `None` stands for a version that this node does not know.
        for position in positions.clone().map(Some).chain([None]) {
            let version = position.map(|position| &chain.versions[position]);
            let counting_versions =
                chain.versions.range(position.map_or(positions.clone(), |position| position..position + 1));
            let new_votes = iter_votes(version.is_some() && !stall.is_growing).filter_map(|(voter, votes)| {
                let remove_counted = |votes: Votes, version: &Version| votes.without(version.tally.get_votes(voter));
                let votes = counting_versions.clone().fold(votes, remove_counted);
                (!votes.is_empty()).then_some((voter, votes))
            });
            let facts = position.map(|position| self.collect_vote_facts(chain, position)).unwrap_or_default();
            let own_votes = version.map_or(Votes::NONE, |version| version.votes);
            // An honest echo vouches for links, and leads to `prev` or to evidence.
            let needs_echo = chain.is_echoable && !own_votes.contains(Votes::ECHO);
            let get_outcome = |counts: Counts| {
                let steps = apply_rules(&Facts { counts, ..facts }, &quorums);
                let vote_counts = [counts.echoes * u16::from(needs_echo), counts.readies, counts.commits];
                let has_honest_votes = vote_counts.map(|count| count >= quorums.report_threshold);
                (steps.ready || own_votes.contains(Votes::READY), steps.commit, steps.decide, has_honest_votes)
            };
            let counts = version.map(|version| version.tally.get_counts(0)).unwrap_or_default();
            if get_outcome(new_votes.clone().fold(counts, Counts::add_votes)) != get_outcome(facts.counts) {
                voters.extend(new_votes.map(get_number));
            }
        }
        voters
    }
}
