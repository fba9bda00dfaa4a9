//! Compaction and discards must free memory whatever voters and senders do, and lose no vote for good.

use std::time::Duration;

use super::rosters::change_roster;
use super::{count_votes, list_references};
use crate::broadcast::compaction::{MAX_LAGGING_COUNT, MAX_LARGE_HEADER_BYTES, MAX_RECENT_COUNT};
use crate::broadcast::{Admission, Broadcast, Ends};
use crate::config::MAX_VERSIONS_WITH_FULL_WINDOWS;
use crate::message::{Draft, Header};
use crate::roster::Quota;
use crate::sample::Samples;
use crate::test_support::{TestNode, create_chain, create_key, create_slot};
use crate::types::{MemberId, Seq, Slot, Votes};
use crate::votes::Binder;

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
    let [first, second, third] = [2, 3, 4].map(|number| create_chain(create_slot(1, number, 0), None, 1, 0).remove(0));
    node.store_headers(&[first.clone(), second.clone()]);
    node.apply_rules();
    node.broadcast.restore_votes(first.reference(), Votes::READY);
    deliver_message(&mut node, &third);
    [100, 200].into_iter().for_each(|seconds| release_memory_at(&mut node, seconds));
    assert_eq!(node.broadcast.changes.discarded, list_references(&[first, second]));
}

#[test]
fn votes_that_compaction_has_freed_are_queried_again() {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 7, 0));
    let voters = node.list_voters();
    node.store_headers(&create_chain(create_slot(2, 1, 0), None, LONG_CHAIN_LENGTH, 0));
    [0, 2, 4, 6].into_iter().for_each(|index| node.store_headers(&chain[index..=index]));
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
    assert!(node.broadcast.get_chain(chain[0].slot()).unwrap().is_compacted(), "precondition: the chain is compacted");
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

/// Returns a node with two long chains that advance slowly. Of the second, it holds what `is_stored` selects.
fn exceed_lagging_count(is_stored: impl Fn(u32) -> bool) -> (TestNode, [Vec<Header>; 2]) {
    let mut node = TestNode::new(10);
    let chains = [1, 2].map(|sender| create_chain(create_slot(sender, 1, 0), None, 2 * MAX_LAGGING_COUNT as u32, 0));
    node.store_headers(&chains[0][10..]);
    node.store_headers(&Vec::from_iter(
        chains[1][10..].iter().filter(|header| is_stored(header.slot().index())).cloned(),
    ));
    for (index, seconds) in [2, 4, 6, 8].into_iter().enumerate() {
        chains.iter().for_each(|chain| deliver_message(&mut node, &chain[index]));
        release_memory_at(&mut node, seconds);
    }
    (node, chains)
}

fn count_tallies(node: &TestNode) -> usize {
    let versions = node.broadcast.chains.values().flatten().flat_map(|chain| chain.versions.iter());
    versions.filter(|version| !version.tally.is_empty()).count()
}

#[test]
fn votes_for_every_version_of_advancing_chains_allocate_a_bounded_number_of_tallies() {
    for step in [1, 2] {
        let (mut node, chains) = exceed_lagging_count(|index| index % step == 0);
        let voter = node.list_voters()[0];
        for header in chains[0].iter().skip(10).chain(chains[1].iter().skip(10).step_by(step as usize)) {
            Binder::default().bind_explicit(&mut node.broadcast, voter, header.reference(), Votes::ECHO);
        }
        let tally_count = count_tallies(&node);
        assert!((MAX_LAGGING_COUNT / 2..=MAX_LAGGING_COUNT + 16).contains(&tally_count), "tally_count {tally_count}");
    }
}

#[test]
fn lagging_headers_with_honest_votes_are_freed_above_the_limit() {
    let (mut node, length) = (TestNode::new(10), MAX_LAGGING_COUNT as u32 + 1000);
    let chain = create_chain(create_slot(1, 1, 0), None, length, 0);
    node.store_headers(&chain);
    node.broadcast.raise_ends(chain[0].slot(), Ends { voted: length, ..Ends::default() });
    node.broadcast.set_time(Duration::from_secs(5));
    chain[..3].iter().for_each(|header| deliver_message(&mut node, header));
    release_memory_at(&mut node, 6);
    let header_count = chain.iter().filter_map(|header| node.broadcast.get_header(header.reference())).count();
    assert_eq!(header_count, 1 + MAX_LAGGING_COUNT, "the head and its share");
}

/// Returns the first `length` headers of `sender`, each with 64 links.
fn create_linked_chain(sender: u16, length: u32, links: &[Header]) -> Vec<Header> {
    let (key, mut draft) = (create_key(sender), Draft::default());
    draft.content.links = list_references(links).into_iter().collect();
    let create_header = |index| {
        draft.slot = create_slot(sender, 1, index);
        let header = draft.clone().sign(&key).unwrap().header().clone();
        draft.prev = Some(header.reference());
        header
    };
    (0..length).map(create_header).collect()
}

#[test]
fn recent_large_headers_are_freed_above_their_share_and_read_again_for_delivery() {
    let mut node = TestNode::new(100);
    let links = Vec::from_iter((10..74).flat_map(|sender| create_chain(create_slot(sender, 1, 0), None, 1, 0)));
    links.iter().for_each(|header| deliver_message(&mut node, header));
    let chains = [(1, 8000), (2, 1000)].map(|(sender, length)| create_linked_chain(sender, length, &links));
    node.store_headers(&create_chain(create_slot(3, 1, 0), None, LONG_CHAIN_LENGTH - 9000, 0));
    chains.iter().for_each(|chain| node.store_headers(chain));
    node.apply_rules();
    release_memory_at(&mut node, 1);
    let [long_count, short_count] = chains
        .each_ref()
        .map(|chain| chain.iter().filter_map(|header| node.broadcast.get_header(header.reference())).count());
    let expected_count = MAX_LARGE_HEADER_BYTES / chains[0][1].bytes().len();
    assert!(short_count == 1000 && (long_count + short_count).abs_diff(expected_count) <= 2, "long_count {long_count}");
    let voters = node.list_voters();
    assert_eq!(count_votes(&mut node, &voters, &chains[0][7999], Votes::COMMIT), list_references(&chains[0]));
}

#[test]
fn chain_above_its_share_is_queried_and_doubles_its_deliveries_with_each_query() {
    let (mut node, chains) = exceed_lagging_count(|_| true);
    let (voters, tip) = (node.list_voters(), chains[0].last().unwrap());
    node.store_headers(&chains[0][4..10]);
    let mut delivery_counts = Vec::new();
    while !node.broadcast.frontier().contains(tip.slot()) {
        delivery_counts.push(count_votes(&mut node, &voters, tip, Votes::COMMIT).len());
        let stall = node.broadcast.list_stalls(Duration::MAX / 2).find(|stall| stall.head.sender == MemberId(1));
        assert!(stall.is_some_and(|stall| stall.has_uncounted_votes) != node.broadcast.frontier().contains(tip.slot()));
    }
    assert_eq!(delivery_counts.len(), 3, "delivery_counts {delivery_counts:?}");
    assert!(delivery_counts[1] >= 2 * delivery_counts[0] - 8, "delivery_counts {delivery_counts:?}");
}

#[test]
fn chain_within_its_share_counts_every_vote_while_others_exceed_theirs() {
    let (mut node, _) = exceed_lagging_count(|_| true);
    let (voters, chain) = (node.list_voters(), create_chain(create_slot(3, 1, 0), None, 5000, 0));
    node.store_headers(&chain);
    for (header, seconds) in chain.iter().zip([10, 14, 16]) {
        assert_eq!(count_votes(&mut node, &voters, header, Votes::COMMIT), [header.reference()]);
        release_memory_at(&mut node, seconds);
    }
    assert_eq!(count_votes(&mut node, &voters, chain.last().unwrap(), Votes::COMMIT), list_references(&chain[3..]));
}

#[test]
fn vote_beyond_the_tallies_counts_for_no_version_of_another_branch() {
    let (mut node, chains) = exceed_lagging_count(|_| true);
    let (voters, fork_index) = (node.list_voters(), 20);
    let prev = Some(chains[0][fork_index - 1].reference());
    let branch = create_chain(chains[0][fork_index].slot(), prev, MAX_LAGGING_COUNT as u32, 1);
    node.store_headers(&chains[0][4..10]);
    node.store_headers(&branch);
    let deliveries = count_votes(&mut node, &voters, branch.last().unwrap(), Votes::COMMIT);
    let expected = [list_references(&chains[0][4..fork_index]), list_references(&branch)].concat();
    assert!(deliveries.len() > fork_index && expected.starts_with(&deliveries));
}

#[test]
fn recent_versions_above_their_limit_keep_an_equal_fraction_of_their_tallies_and_headers() {
    let mut node = TestNode::new(10);
    let [long, short] = [(1, 3), (2, 1)]
        .map(|(sender, factor)| create_chain(create_slot(sender, 1, 0), None, factor * MAX_RECENT_COUNT as u32 / 2, 0));
    [&long, &short].into_iter().for_each(|chain| node.store_headers(chain));
    node.apply_rules();
    assert!(node.broadcast.needs_compaction());
    node.broadcast.compact_chains();
    assert!(!node.broadcast.needs_compaction());
    assert!(count_tallies(&node) <= MAX_RECENT_COUNT + 2, "tally_count {}", count_tallies(&node));
    let voters = node.list_voters();
    for chain in [long, short] {
        let header_count = chain.iter().filter_map(|header| node.broadcast.get_header(header.reference())).count();
        assert_eq!(header_count, 1 + chain.len() / 2, "the head and half of the chain");
        let deliveries = [(); 2].map(|()| count_votes(&mut node, &voters, chain.last().unwrap(), Votes::COMMIT));
        assert_eq!(deliveries.concat(), list_references(&chain), "one query supplies the other votes");
    }
}

/// Returns how many messages of `chain` the node stores.
fn offer_chain(node: &mut TestNode, chain: &[Header]) -> usize {
    let signing_key = create_key(chain[0].slot().sender.0).public_keys().signing;
    let store_header = |header: &&Header| {
        let is_admitted = node.broadcast.check_admission(header.reference(), signing_key) == Admission::Store;
        is_admitted.then(|| node.store_headers(std::slice::from_ref(header))).is_some()
    };
    chain.iter().take_while(store_header).count()
}

#[test]
fn many_open_versions_leave_each_key_its_send_window_and_room_beside_an_abandoned_one() {
    let mut node = TestNode::new(3000);
    let create_window = |sender, incarnation| create_chain(create_slot(sender, incarnation, 0), None, 1100, 0);
    assert_eq!(offer_chain(&mut node, &create_window(1, 1)), 1024);
    node.store_headers(&create_chain(create_slot(2, 1, 0), None, MAX_VERSIONS_WITH_FULL_WINDOWS as u32, 0));
    node.broadcast.compact_chains();
    assert_eq!(offer_chain(&mut node, &create_window(3, 1)), 640);
    assert_eq!(offer_chain(&mut node, &create_window(4, 1)[..512]), 512);
    assert_eq!(offer_chain(&mut node, &create_window(4, 2)), 64);
}

#[test]
#[should_panic(expected = "exceeds one window")]
fn known_issue_m11_messages_with_ready_votes_accumulate_over_roster_versions() {
    let mut node = TestNode::new(3000);
    for version in 1..=2 {
        let chain = create_chain(Slot { sender: MemberId(1), seq: Seq::new(version, 1, 0) }, None, 1024, 0);
        let stored_count = offer_chain(&mut node, &chain);
        chain[..stored_count].iter().for_each(|header| node.broadcast.restore_votes(header.reference(), Votes::READY));
        change_roster(&mut node, |_| ());
        [0, 100].into_iter().for_each(|seconds| release_memory_at(&mut node, 1000 * u64::from(version) + seconds));
    }
    let version_count = node.broadcast.version_count();
    assert!(version_count <= 1024, "version_count {version_count} exceeds one window");
}

#[test]
fn hubs_raise_the_windows_of_a_fifth_of_the_members_by_a_fixed_total() {
    let first = crate::test_support::create_signed_roster(3000);
    for (hub_count, min_hub_window) in [(1, 65_536), (30, 6524), (3000, 1299)] {
        let second = first.create_successor([0; 32], |draft| {
            draft.members[..hub_count].iter_mut().for_each(|member| member.quota = Quota::HUB)
        });
        let rosters = crate::roster::RosterHistory::new(second.unwrap(), &[]).unwrap();
        let samples = Samples::new(&create_key(0), rosters.current().roster());
        let broadcast = Broadcast::new(MemberId(0), &rosters, samples, Default::default(), Default::default());
        let message_count: u64 = (0..600).map(|member| broadcast.get_window(MemberId(member)).message_count).sum();
        assert!(message_count <= 600 * 1024 + 165_000, "hub_count {hub_count} gives message_count {message_count}");
        assert!(broadcast.get_window(MemberId(0)).message_count >= min_hub_window);
    }
}

#[test]
fn headers_in_any_order_give_a_compacted_chain_the_tally_distances_of_a_full_update() {
    use rand::{SeedableRng, seq::SliceRandom};

    let (mut node, first) = (TestNode::new(8), create_slot(1, 1, 0));
    let mut headers = create_chain(first, None, 30, 0);
    node.store_headers(&headers[..1]);
    node.broadcast.chains[first.sender][0].compact_to_head();
    headers[1..].shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(0));
    for header in headers[1..].chunks(1) {
        node.store_headers(header);
        let chain = &node.broadcast.chains[first.sender][0];
        let distances = Vec::from_iter(chain.versions.iter().map(|version| version.tally_distance));
        assert_eq!(
            distances,
            Vec::from_iter((0..distances.len()).map(|position| chain.compute_tally_distance(position)))
        );
    }
    assert_eq!(node.broadcast.chains[first.sender][0].versions[29].tally_distance, 29);
}
