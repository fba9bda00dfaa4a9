//! Compaction and discards must free memory whatever voters and senders do, and lose no vote for good.

use std::time::Duration;

use super::{count_votes, list_references};
use crate::broadcast::{Broadcast, Ends};
use crate::message::Header;
use crate::roster::{Quota, Roster};
use crate::sample::Samples;
use crate::test_support::{TestNode, create_chain, create_key, create_roster, create_slot};
use crate::types::{MemberId, Votes};

/// With so many versions, a node compacts its stalled chains.
const LONG_CHAIN_LENGTH: u32 = 16_400;

fn release_memory_at(node: &mut TestNode, seconds: u64) {
    node.broadcast.set_time(Duration::from_secs(seconds));
    node.broadcast.release_memory();
    node.apply_rules();
}

fn deliver_message(node: &mut TestNode, header: &Header) {
    let voters = node.list_voters();
    node.store_headers(std::slice::from_ref(header));
    assert_eq!(count_votes(node, &voters, header, Votes::COMMIT), [header.reference()]);
}

#[test]
fn changes_of_a_superseded_chain_do_not_postpone_its_release() {
    let (mut node, old) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 1, 0));
    node.store_headers(&old);
    deliver_message(&mut node, &create_chain(create_slot(1, 2, 0), None, 1, 0)[0]);
    let voter = node.list_voters()[0];
    for (seconds, votes) in [(20, Votes::ECHO), (40, Votes::READY), (60, Votes::COMMIT)] {
        release_memory_at(&mut node, seconds);
        count_votes(&mut node, &[voter], &old[0], votes);
    }
    assert_eq!(node.broadcast.changes.discarded, list_references(&old));
}

#[test]
fn superseded_chain_without_stored_messages_does_not_block_the_release_of_the_next() {
    let mut node = TestNode::new(10);
    let [first, second, third] = [1, 2, 3].map(|number| create_chain(create_slot(1, number, 0), None, 1, 0).remove(0));
    node.store_headers(&[first.clone(), second.clone()]);
    node.broadcast.restore_votes(first.reference(), Votes::READY);
    deliver_message(&mut node, &third);
    [100, 200].into_iter().for_each(|seconds| release_memory_at(&mut node, seconds));
    assert_eq!(node.broadcast.changes.discarded, list_references(&[first, second]));
}

#[test]
fn votes_that_compaction_has_freed_are_queried_again() {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 5, 0));
    let voters = node.list_voters();
    node.store_headers(&create_chain(create_slot(2, 1, 0), None, LONG_CHAIN_LENGTH, 0));
    [0, 2, 4].into_iter().for_each(|index| node.store_headers(&chain[index..=index]));
    count_votes(&mut node, &voters, &chain[4], Votes::ECHO);
    release_memory_at(&mut node, 6);
    [1, 3].into_iter().for_each(|index| node.store_headers(&chain[index..=index]));
    node.apply_rules();
    let stall = node.broadcast.list_stalls(Duration::ZERO).find(|stall| stall.head == chain[0].slot()).unwrap();
    assert_eq!((stall.voter_count, stall.needs_all_votes), (1, true));
}

/// Returns a node that has echoed a chain of three messages, and has compacted it.
fn compact_echoed_chain() -> (TestNode, Vec<Header>) {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 3, 0));
    node.store_headers(&create_chain(create_slot(2, 1, 0), None, LONG_CHAIN_LENGTH, 0));
    node.store_headers(&chain);
    node.apply_rules();
    release_memory_at(&mut node, 6);
    assert!(node.broadcast.get_chain(chain[0].slot()).unwrap().is_compacted, "precondition: the chain is compacted");
    (node, chain)
}

#[test]
fn own_echo_counts_after_compaction() {
    let (mut node, chain) = compact_echoed_chain();
    let (voters, thresholds) = (node.list_voters(), node.broadcast.samples().current().thresholds);
    assert_eq!(count_votes(&mut node, &voters, &chain[0], Votes::COMMIT), [chain[0].reference()]);
    count_votes(&mut node, &voters[..usize::from(thresholds.echo_threshold) - 1], &chain[2], Votes::ECHO);
    assert!(chain[1..].iter().all(|header| node.broadcast.has_echo_quorum(header.reference())));
}

/// A chain with a missing slot is not queried for votes.
#[test]
fn compacted_chain_reports_no_stored_message_as_missing() {
    let (mut node, chain) = compact_echoed_chain();
    node.broadcast.set_lookahead(1000);
    node.broadcast.raise_ends(chain[0].slot(), Ends { voted: 3, ..Ends::default() });
    node.apply_rules();
    let stall = node.broadcast.list_stalls(Duration::ZERO).find(|stall| stall.head == chain[0].slot()).unwrap();
    assert_eq!(stall.first_missing, None);
}

/// The sender withholds the tenth message of a long chain, and supplies one of the earlier ones every 2 s.
fn advance_long_chain_slowly() -> (TestNode, Vec<Header>) {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, LONG_CHAIN_LENGTH, 0));
    node.store_headers(&chain[10..]);
    for (header, seconds) in chain.iter().zip([2, 4, 6, 8]) {
        deliver_message(&mut node, header);
        release_memory_at(&mut node, seconds);
    }
    (node, chain)
}

#[test]
fn chain_that_advances_slowly_keeps_no_header_without_an_honest_vote() {
    let (mut node, chain) = advance_long_chain_slowly();
    assert_eq!(chain.iter().filter_map(|header| node.broadcast.get_header(header.reference())).count(), 0);
    node.store_headers(&chain[4..10]);
    let voters = node.list_voters();
    assert_eq!(count_votes(&mut node, &voters, &chain[99], Votes::COMMIT), list_references(&chain[4..100]));
}

#[test]
#[should_panic(expected = "known issue M11")]
fn known_issue_m11_one_voter_allocates_a_tally_for_every_version_of_an_advancing_chain() {
    let (mut node, chain) = advance_long_chain_slowly();
    let voter = node.list_voters()[0];
    count_votes(&mut node, &[voter], chain.last().unwrap(), Votes::ECHO);
    release_memory_at(&mut node, 9);
    let versions = &node.broadcast.get_chain(chain[0].slot()).unwrap().versions;
    let tally_count = versions.iter().filter(|version| !version.tally.is_empty()).count();
    assert!(tally_count < versions.len() / 2, "known issue M11: tally_count {tally_count}");
}

#[test]
fn hubs_raise_the_windows_of_a_fifth_of_the_members_by_a_quarter_at_most() {
    let mut roster = Roster::clone(&create_roster(3000));
    for (hub_count, min_hub_window) in [(1, 65_536), (30, 12_000), (3000, 2700)] {
        roster.members[..hub_count].iter_mut().for_each(|member| std::sync::Arc::make_mut(member).quota = Quota::HUB);
        let samples = Samples::new(&create_key(0), &roster.clone().into());
        let broadcast = Broadcast::new(MemberId(0), roster.clone().into(), samples, Default::default());
        let message_count: u64 = (0..600).map(|member| broadcast.get_window(MemberId(member)).message_count).sum();
        assert!(message_count <= 1_625_000, "hub_count {hub_count} gives message_count {message_count}");
        assert!(broadcast.get_window(MemberId(0)).message_count >= min_hub_window);
    }
}
