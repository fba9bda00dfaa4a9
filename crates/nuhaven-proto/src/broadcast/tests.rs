mod carriers;
mod memory;
mod rosters;
mod slow_lookups;

use std::time::Duration;

use super::announcement::MAX_INACTIVE_FORKED_CHAINS;
use super::{Admission, Certainty};
use crate::message::{Evidence, Header};
use crate::roster::Roster;
use crate::sample::Voter;
use crate::storage::Gap;
use crate::test_support::{TestNode, create_chain, create_key, create_roster, create_slot};
use crate::types::{MemberId, MessageRef, Seq, Slot, Votes};
use crate::votes::{Binder, Branch};

fn count_votes(node: &mut TestNode, voters: &[Voter], header: &Header, votes: Votes) -> Vec<MessageRef> {
    let mut binder = Binder::default();
    voters.iter().for_each(|&voter| binder.bind_explicit(&mut node.broadcast, voter, header.reference(), votes));
    node.apply_rules()
}

fn list_references(headers: &[Header]) -> Vec<MessageRef> {
    headers.iter().map(Header::reference).collect()
}

#[test]
fn vote_covers_the_ancestors_once_a_hole_is_filled() {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 5, 0));
    let voters = node.list_voters();
    node.store_headers(&chain[..2]);
    node.store_headers(&chain[3..]);
    count_votes(&mut node, &voters[..3], &chain[4], Votes::READY);
    assert!(node.broadcast.changes.votes.iter().all(|&(_, votes)| votes == Votes::ECHO));
    assert_eq!(node.broadcast.changes.missing, [(chain[2].slot(), Certainty::Voted)]);

    node.store_headers(&chain[2..3]);
    node.apply_rules();
    let ready = node.broadcast.changes.votes.iter().filter(|(_, votes)| votes.contains(Votes::READY));
    assert!(ready.map(|&(reference, _)| reference).eq(list_references(&chain)));
    assert_eq!(count_votes(&mut node, &voters[..7], &chain[3], Votes::COMMIT), list_references(&chain[..4]));
}

#[test]
fn votes_on_both_sides_of_a_hole_show_that_an_earlier_hole_exists_elsewhere() {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 5, 0));
    let voters = node.list_voters();
    [0, 2, 4].into_iter().for_each(|index| node.store_headers(&chain[index..=index]));
    count_votes(&mut node, &voters[..2], &chain[2], Votes::ECHO);
    assert_eq!(node.broadcast.changes.missing, []);
    count_votes(&mut node, &voters[2..3], &chain[4], Votes::ECHO);
    assert_eq!(node.broadcast.changes.missing, [(chain[1].slot(), Certainty::Voted)]);
}

#[test]
fn first_unrequested_holes_of_each_chain_are_listed_in_turn() {
    let mut node = TestNode::new(10);
    let [first, second] = [1, 2].map(|sender| create_chain(create_slot(sender, 1, 0), None, 7, 0));
    [&first[2..3], &first[6..], &second[1..]].into_iter().for_each(|headers| node.store_headers(headers));
    node.apply_rules();
    let holes = node.broadcast.list_holes(Duration::from_secs(1), |_| 2, |slot| slot == first[0].slot());
    assert!(holes.iter().map(|&(_, slot)| slot).eq([&first[1], &second[0], &first[3]].map(Header::slot)));
    assert_eq!(node.broadcast.list_holes(Duration::ZERO, |_| 2, |_| false), []);
}

#[test]
fn threshold_of_a_small_old_roster_does_not_apply_to_the_current_sample() {
    let (mut node, mut binder) = (TestNode::new(50), Binder::default());
    let old_roster = Roster { version: 0, ..Roster::clone(&create_roster(5)) };
    let old_header = create_chain(Slot { sender: MemberId(1), seq: Seq::new(0, 1, 0) }, None, 1, 0).remove(0);
    node.broadcast.insert_header(old_header.clone(), &old_roster, true);
    let unsigned = MessageRef { slot: create_slot(2, 1, 0), id: old_header.id() };
    for voter in node.list_voters().into_iter().filter(|voter| voter.member.0 >= 40) {
        binder.bind_explicit(&mut node.broadcast, voter, unsigned, Votes::ALL);
        binder.bind_explicit(&mut node.broadcast, voter, old_header.reference(), Votes::ALL);
    }
    node.apply_rules();
    assert_eq!(
        (binder.take_honest_ids(node.broadcast.samples()), node.broadcast.get_ends(old_header.slot()).voted),
        (Vec::new(), 0)
    );
}

#[test]
fn full_window_stops_storage_and_no_later_vote() {
    let (mut node, signing_key) = (TestNode::new(10), create_key(1).public_keys().signing);
    let mut headers = (1..).map(|incarnation| create_chain(create_slot(1, incarnation, 0), None, 1, 0).remove(0));
    for header in headers.by_ref().take(16) {
        assert_eq!(node.broadcast.check_admission(header.reference(), signing_key), Admission::Store);
        node.store_headers(&[header]);
    }
    let (header, voters) = (headers.next().unwrap(), node.list_voters());
    assert_eq!(node.broadcast.check_admission(header.reference(), signing_key), Admission::Refused);

    node.broadcast.insert_reference(header.reference());
    assert_eq!(node.broadcast.check_admission(header.reference(), signing_key), Admission::HeaderOnly);
    node.broadcast.insert_header(header.clone(), &node.broadcast.roster().clone(), false);
    count_votes(&mut node, &voters[..6], &header, Votes::READY);
    let votes = node.broadcast.changes.votes.iter().filter(|&&(reference, _)| reference == header.reference());
    assert_eq!(votes.fold(Votes::NONE, |all, &(_, votes)| all | votes), Votes::READY | Votes::COMMIT);

    assert_eq!(count_votes(&mut node, &voters[..6], &header, Votes::COMMIT), []);
    assert_eq!(node.broadcast.check_admission(header.reference(), signing_key), Admission::Store);
    node.store_headers(std::slice::from_ref(&header));
    assert_eq!(node.apply_rules(), [header.reference()]);
}

#[test]
fn restored_votes_on_two_branches_are_announced_with_their_ids() {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 2, 0));
    let other = create_chain(chain[1].slot(), Some(chain[0].reference()), 1, 1).remove(0);
    let later_votes = Votes::READY | Votes::COMMIT;
    for (header, votes) in [(&chain[0], Votes::ECHO | later_votes), (&chain[1], later_votes), (&other, Votes::ECHO)] {
        node.store_headers(std::slice::from_ref(header));
        node.broadcast.restore_votes(header.reference(), votes);
    }
    let announcement = node.broadcast.take_announcements(Duration::from_secs(1)).remove(0);
    assert_eq!(announcement.branch, None);
    assert_eq!(announcement.explicit, [(other.reference(), Votes::ECHO), (chain[1].reference(), later_votes)]);
}

#[test]
fn votes_are_announced_with_their_ids_once_there_is_evidence_for_their_chain() {
    let mut node = TestNode::new(10);
    let [first, second] = [0, 1].map(|payload| create_chain(create_slot(1, 1, 0), None, 1, payload).remove(0));
    node.store_headers(std::slice::from_ref(&first));
    node.apply_rules();
    assert_eq!(node.broadcast.take_announcements(Duration::ZERO)[0].explicit, []);
    node.broadcast.add_evidence(create_key(1).public_keys().signing, Evidence { first: first.clone(), second });
    assert_eq!(node.broadcast.take_announcements(Duration::ZERO)[0].explicit, [(first.reference(), Votes::ECHO)]);
}

#[test]
fn voter_that_is_ahead_in_a_stalled_chain_announces_its_ready_prefix() {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 5, 0));
    let voters = node.list_voters();
    node.store_headers(&chain);
    count_votes(&mut node, &voters[1..4], &chain[1], Votes::READY);
    node.broadcast.set_time(Duration::from_secs(2));
    let ready_prefixes = [3, 1].map(Duration::from_secs).map(|stall_timeout| {
        node.broadcast.mark_unannounced(chain[0].slot());
        node.broadcast.take_announcements(stall_timeout)[0].ready_prefix
    });
    assert_eq!(ready_prefixes, [None, Some(Branch { tip: chain[1].reference(), ends: [2, 2, 0, 0] })]);
}

#[test]
fn compacted_chain_frees_its_headers_and_still_decides_its_head() {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 16_400, 0));
    let voters = node.list_voters();
    node.store_headers(&chain);
    node.apply_rules();
    node.broadcast.set_time(Duration::from_secs(6));
    node.broadcast.release_memory();
    assert_eq!(chain.iter().filter(|header| node.broadcast.get_header(header.reference()).is_some()).count(), 1);

    assert_eq!(count_votes(&mut node, &voters[..7], &chain[99], Votes::COMMIT), [chain[0].reference()]);
    let stalls: Vec<_> = node.broadcast.list_stalls(Duration::from_secs(1)).collect();
    assert!(stalls.len() == 1 && stalls[0].needs_all_votes);
    assert_eq!(count_votes(&mut node, &voters[..7], &chain[99], Votes::COMMIT), list_references(&chain[1..100]));
}

#[test]
fn successor_of_a_gap_without_an_id_gets_no_vote_and_is_delivered() {
    let (mut node, chain) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 2, 0));
    let voters = node.list_voters();
    node.broadcast.skip_history(Gap { first_index: 0, last: chain[0].slot(), last_id: None });
    node.store_headers(&chain[1..]);
    node.apply_rules();
    assert_eq!(node.broadcast.changes.votes, []);
    assert_eq!(count_votes(&mut node, &voters[..3], &chain[1], Votes::DELIVERED), [chain[1].reference()]);
}

#[test]
fn superseded_messages_with_ready_votes_leave_the_window_over_thirty_days() {
    let (mut node, old) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 3, 0));
    let (new, voters) = (create_chain(create_slot(1, 2, 0), None, 1, 0), node.list_voters());
    node.store_headers(&old);
    count_votes(&mut node, &voters[..3], &old[2], Votes::READY);
    node.store_headers(&new);
    assert_eq!(count_votes(&mut node, &voters[..7], &new[0], Votes::COMMIT).len(), 1);
    let interval = Duration::from_secs(30 * 86_400) / node.broadcast.get_window(MemberId(1)).message_count as u32;
    for (time, expected) in [(interval - Duration::from_secs(1), &old[..0]), (interval, &old[2..])] {
        node.broadcast.set_time(time);
        node.broadcast.release_memory();
        assert_eq!(node.broadcast.changes.discarded, list_references(expected));
    }
}

#[test]
fn committee_decides_with_fewer_reports_than_the_sample() {
    let (mut node, chain) = (TestNode::new(400), create_chain(create_slot(1, 1, 0), None, 1, 0));
    let (voters, threshold) = (
        node.list_voters(),
        usize::from(node.broadcast.samples().committee().report_threshold + node.broadcast.samples().tag_margin()),
    );
    node.store_headers(&chain);
    assert_eq!(count_votes(&mut node, &voters[..threshold - 1], &chain[0], Votes::DELIVERED), []);
    assert_eq!(count_votes(&mut node, &voters[200..210], &chain[0], Votes::DELIVERED), []);
    assert_eq!(count_votes(&mut node, &voters[..threshold], &chain[0], Votes::DELIVERED).len(), 1);
}

#[test]
fn forks_beyond_the_limit_are_forgotten_with_a_restart_of_the_stream() {
    let mut node = TestNode::new(10);
    let voters = node.list_voters();
    for fork_count in 1..=MAX_INACTIVE_FORKED_CHAINS + 2 {
        let slot = create_slot(1, fork_count as u32, 0);
        let versions = [0, 1].map(|variant| create_chain(slot, None, 1, variant).remove(0));
        node.store_headers(&versions);
        assert_eq!(count_votes(&mut node, &voters[..7], &versions[0], Votes::COMMIT).len(), 1);
        node.broadcast.release_memory();
        let (announcements, is_over_limit) =
            (node.broadcast.take_announcements(Duration::from_secs(1)), fork_count == MAX_INACTIVE_FORKED_CHAINS + 1);
        assert_eq!(announcements.len(), if is_over_limit { fork_count } else { 1 });
        for announcement in announcements {
            assert_eq!([announcement.restarts_stream, announcement.branch.is_some()], [is_over_limit; 2]);
        }
    }
}

#[test]
fn sender_that_restarts_every_minute_gets_a_bounded_number_of_incarnations_per_year() {
    let mut node = TestNode::new(10);
    let (voters, mut prev, mut delivery_minutes) = (node.list_voters(), None, Vec::new());
    let mut header = create_chain(create_slot(1, 1, 0), prev, 1, 0).remove(0);
    for minute in 0..365 * 24 * 60 {
        node.broadcast.set_time(Duration::from_secs(60 * minute));
        while !node.broadcast.exceeds_incarnation_rate(&Default::default(), &header) {
            node.store_headers(std::slice::from_ref(&header));
            prev = count_votes(&mut node, &voters, &header, Votes::COMMIT).pop();
            delivery_minutes.push(minute);
            assert!(prev.is_some() && delivery_minutes.len() < 2000, "minute {minute}");
            header = create_chain(create_slot(1, delivery_minutes.len() as u32 + 1, 0), prev, 1, 0).remove(0);
        }
    }
    assert_eq!(delivery_minutes.partition_point(|&minute| minute == 0), 256);
    node.broadcast.changes.votes.clear();
    node.store_headers(&[header]);
    node.apply_rules();
    assert_eq!(node.broadcast.changes.votes, []);
}
