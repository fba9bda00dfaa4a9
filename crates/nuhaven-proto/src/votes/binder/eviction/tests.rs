use std::ops::Range;

use super::*;
use crate::sample::Voter;
use crate::test_support::{TestNode, create_chain, create_slot};
use crate::types::{MessageId, Votes};
use crate::votes::Ends;
use crate::wire::{TagKey, TagSize};

const HOSTILE_VOTER_COUNT: usize = 102;
const HOSTILE_SENDERS: Range<u16> = 0..600;
const ECHO_KIND: usize = 0;
const COMMIT_KIND: usize = 2;

struct Fixture {
    node: TestNode,
    binder: Binder,
    voters: Vec<Voter>,
    key: TagKey,
}

impl Fixture {
    fn new() -> Self {
        let (mut node, key) = (TestNode::new(3000), TagKey::new([1; 16], TagSize::Long));
        let (mut binder, voters) = (Binder::new([0x9e37_79b9_7f4a_7c15; 2]), node.list_voters());
        binder.set_member_count(3000);
        voters.iter().for_each(|&voter| binder.start_stream(&mut node.broadcast, voter, key.clone()));
        Self { node, binder, voters, key }
    }

    /// The voters at `ranks` cast a vote of `kind` for each of `slots`, with the tag of `id`.
    fn add_votes(&mut self, ranks: Range<usize>, slots: &[Slot], id: MessageId, kind: usize) {
        let tag = self.key.compute_tag(&id);
        for &voter in &self.voters[ranks] {
            for &slot in slots {
                self.binder.add_tip(&mut self.node.broadcast, voter, slot, tag, Some(kind));
            }
            self.binder.count_table_votes(&mut self.node.broadcast);
        }
        let byte_count: usize = self.binder.chains.values().flatten().map(ChainClaims::get_allocated_bytes).sum();
        assert_eq!(self.binder.claim_bytes, byte_count);
        assert!(byte_count <= MAX_CLAIM_BYTES + (32 << 10), "byte_count is {byte_count}");
    }

    /// Each hostile voter commits in 6,000 chains of its own.
    fn add_hostile_commits(&mut self) {
        for rank in 0..HOSTILE_VOTER_COUNT {
            let incarnations = [100 + 2 * rank as u32, 101 + 2 * rank as u32];
            let create_slots = |sender| incarnations.map(|incarnation| create_slot(sender, incarnation, 0));
            let slots = Vec::from_iter((0..3000).flat_map(create_slots));
            self.add_votes(rank..rank + 1, &slots, MessageId::default(), COMMIT_KIND);
        }
    }

    /// The voters at `ranks` echo a message that the node lacks in four active chains of each hostile sender.
    fn add_induced_echoes(&mut self, ranks: Range<usize>) {
        let create_slots = |sender| (10..14).map(move |incarnation| create_slot(sender, incarnation, 0));
        let slots = Vec::from_iter(HOSTILE_SENDERS.flat_map(create_slots));
        slots.iter().for_each(|&slot| self.node.broadcast.raise_ends(slot, Ends { voted: 1, ..Ends::default() }));
        self.add_votes(ranks, &slots, MessageId::default(), ECHO_KIND);
    }

    fn count_claims(&mut self, slots: &[Slot]) -> usize {
        slots.iter().map(|&slot| self.binder.get_claims(slot).len()).sum()
    }
}

#[test]
fn hostile_voters_displace_no_claim_of_a_committee_that_is_ahead_in_every_chain() {
    let (mut fixture, ranks) = (Fixture::new(), HOSTILE_VOTER_COUNT..HOSTILE_VOTER_COUNT + 128);
    let slots = Vec::from_iter((0..3000).map(|sender| create_slot(sender, 1, 0)));
    fixture.add_votes(ranks.clone(), &slots, MessageId::default(), COMMIT_KIND);
    fixture.add_hostile_commits();
    assert_eq!(fixture.count_claims(&slots), ranks.len() * slots.len());
    let has_dropped_commits = |rank: usize| fixture.binder.has_dropped_commits(fixture.voters[rank]);
    assert!(has_dropped_commits(0) && !ranks.clone().any(has_dropped_commits));
}

#[test]
fn full_windows_shrink_the_pool_and_leave_a_committee_its_claims_in_1000_chains() {
    let (mut fixture, ranks) = (Fixture::new(), HOSTILE_VOTER_COUNT..HOSTILE_VOTER_COUNT + 128);
    let slots = Vec::from_iter((0..1000).map(|sender| create_slot(sender, 1, 0)));
    fixture.add_votes(ranks.clone(), &slots, MessageId::default(), COMMIT_KIND);
    fixture.add_hostile_commits();
    let min_bytes = MAX_CLAIM_BYTES / MAX_SHRINK_DIVISOR;
    assert!(fixture.binder.claim_bytes > min_bytes, "precondition: the claims exceed the minimum");
    fixture.binder.set_version_count(&fixture.node.broadcast, 520_000);
    assert!(fixture.binder.claim_bytes <= min_bytes, "claim_bytes is {}", fixture.binder.claim_bytes);
    assert_eq!(fixture.count_claims(&slots), ranks.len() * slots.len());
}

#[test]
fn hostile_senders_displace_no_commit_and_no_echo_for_an_honest_sender() {
    let (mut fixture, ranks) = (Fixture::new(), HOSTILE_VOTER_COUNT..512);
    let echoed = Vec::from_iter((2500..3000).map(|sender| create_slot(sender, 1, 0)));
    let committed = Vec::from_iter((1..10).map(|incarnation| create_slot(0, incarnation, 0)));
    fixture.add_votes(ranks.clone(), &echoed, MessageId::default(), ECHO_KIND);
    fixture.add_votes(ranks.clone(), &committed, MessageId::default(), COMMIT_KIND);
    fixture.add_hostile_commits();
    fixture.add_induced_echoes(ranks.clone());
    let honest_claim_count =
        fixture.binder.iter_claims().filter(|(chain, _)| chain.seq == create_slot(0, 10, 0).seq).count();
    assert!(honest_claim_count < ranks.len() * HOSTILE_SENDERS.len(), "precondition: honest voters lose claims");
    assert_eq!(fixture.count_claims(&echoed), ranks.len() * echoed.len());
    assert_eq!(fixture.count_claims(&committed), ranks.len() * committed.len());
    assert!(fixture.binder.has_evicted_claims(create_slot(599, 10, 7)));
}

#[test]
fn sample_that_is_ahead_in_every_chain_retains_the_same_chains_and_is_asked_again() {
    let mut fixture = Fixture::new();
    let slots = Vec::from_iter((0..3000).map(|sender| create_slot(sender, 1, 0)));
    fixture.add_votes(0..512, &slots, MessageId::default(), COMMIT_KIND);
    assert_eq!(fixture.count_claims(&slots[..1000]), 512 * 1000);
    assert!(fixture.count_claims(&slots[2999..]) < 512 && fixture.binder.needs_restart(fixture.voters[0]));
}

#[test]
fn evicted_mismatch_permits_no_second_attempt_to_match_a_tag() {
    let mut fixture = Fixture::new();
    let chain = create_chain(create_slot(599, 1, 0), None, 2, 0);
    fixture.node.store_headers(&chain[..1]);
    let slots = [chain[0].slot(), chain[1].slot()];
    fixture.add_votes(0..1, &slots[..1], MessageId::default(), ECHO_KIND);
    fixture.add_hostile_commits();
    assert_eq!(fixture.count_claims(&slots[..1]), 0, "precondition: the claim with the mismatch is evicted");
    fixture.add_votes(0..2, &slots[..1], chain[0].id(), ECHO_KIND);
    fixture.add_votes(0..2, &slots[1..], chain[1].id(), ECHO_KIND);
    fixture.node.store_headers(&chain[1..]);
    let broadcast = &mut fixture.node.broadcast;
    fixture.binder.retry_claims(broadcast, &mut vec![chain[1].reference()]);
    for header in &chain {
        let version = broadcast.locate_version(header.reference()).unwrap();
        let is_bound = |voter: Voter| broadcast.is_on_branch(version, voter);
        assert_eq!([0, 1].map(|rank| is_bound(fixture.voters[rank])), [false, true]);
    }
}

#[test]
fn unknown_ids_of_hostile_voters_displace_none_within_the_fair_share() {
    let Fixture { mut node, mut binder, voters, .. } = Fixture::new();
    let id = create_chain(create_slot(1, 1, 0), None, 1, 0)[0].id();
    let mut add_ids = |voter, incarnation, id_count, votes| {
        for slot in (0..id_count).map(|index| create_slot(1, incarnation, index)) {
            binder.bind_id(&mut node.broadcast, voter, MessageRef { slot, id }, votes);
            assert!(binder.unknown_ids.len() <= MAX_UNKNOWN_IDS);
        }
    };
    voters[HOSTILE_VOTER_COUNT..].iter().for_each(|&voter| add_ids(voter, 1, 150, Votes::READY));
    for (rank, &voter) in (1..).zip(&voters[..HOSTILE_VOTER_COUNT]) {
        add_ids(voter, 2 * rank, 1024, Votes::ECHO);
        add_ids(voter, 2 * rank + 1, 1024, Votes::COMMIT);
    }
    assert_eq!(binder.take_honest_ids(node.broadcast.samples()).len(), 150);
    assert!(binder.unknown_ids.values().map(|voters| voters.len()).sum::<usize>() <= MAX_UNKNOWN_IDS);
    binder.set_version_count(&node.broadcast, 520_000);
    assert!(binder.unknown_ids.len() <= MAX_UNKNOWN_IDS / MAX_SHRINK_DIVISOR);
}
