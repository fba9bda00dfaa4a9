//! Slots of a roster version that is no longer the current one.

use super::*;
use crate::broadcast::Broadcast;
use crate::roster::{Budget, Member, Role, RosterDraft, RosterHistory, SignedRoster};
use crate::sample::Samples;
use crate::test_support::create_signed_roster;
use crate::wire::TagSize;

fn list_members(member_count: u16) -> Vec<Member> {
    create_roster(member_count).members.iter().map(|member| Member::clone(member)).collect()
}

/// Applies version 2, which `edit` derives from the roster of [`TestNode::new`].
pub(super) fn change_roster(node: &mut TestNode, edit: impl FnOnce(&mut RosterDraft)) {
    let members = list_members(node.broadcast.roster().members.len() as u16);
    let first = SignedRoster::create_single_authority([0; 32], members, Budget::DEFAULT).unwrap();
    let second = first.create_successor([0; 32], edit).unwrap();
    node.broadcast.handle_rosters(&RosterHistory::new(second, &[first.encode()]).unwrap());
}

fn create_second_version_header(incarnation: u32, prev: Option<MessageRef>) -> Header {
    create_chain(Slot { sender: MemberId(1), seq: Seq::new(2, incarnation, 0) }, prev, 1, 0).remove(0)
}

pub(super) fn get_own_votes(node: &TestNode, header: &Header) -> Votes {
    let votes = node.broadcast.changes.votes.iter().filter(|&&(reference, _)| reference == header.reference());
    votes.fold(Votes::NONE, |all, &(_, votes)| all | votes)
}

#[test]
fn full_window_of_an_old_version_leaves_room_in_the_current_one() {
    let (mut node, signing_key) = (TestNode::new(10), create_key(1).public_keys().signing);
    (1..=16).for_each(|incarnation| node.store_headers(&create_chain(create_slot(1, incarnation, 0), None, 1, 0)));
    change_roster(&mut node, |_| ());
    assert!(!node.broadcast.has_window_room(create_slot(1, 17, 0), signing_key));
    let copy = create_second_version_header(17, None);
    assert_eq!(node.broadcast.check_admission(copy.reference(), signing_key), Admission::Store);
}

#[test]
fn originals_of_an_accept_fit_although_their_sender_has_become_one_of_many_observers() {
    let (mut node, signing_key) = (TestNode::new(10), create_key(1).public_keys().signing);
    change_roster(&mut node, |draft| {
        draft.members = list_members(1000);
        (10..1000).chain([1]).for_each(|index| draft.members[index].role = Role::Observer);
    });
    let originals = create_chain(create_slot(1, 1, 0), None, 200, 0);
    assert!(node.broadcast.get_window(MemberId(1)).message_count < 100);
    node.broadcast.expect_messages(MemberId(1), originals[199].slot());
    for header in &originals {
        assert_eq!(node.broadcast.check_admission(header.reference(), signing_key), Admission::Store);
        node.store_headers(std::slice::from_ref(header));
    }
}

#[test]
fn chain_is_echoed_although_it_skips_a_delivery_of_an_older_version() {
    let (mut node, original) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 1, 0));
    let voters = node.list_voters();
    node.store_headers(&original);
    assert_eq!(count_votes(&mut node, &voters, &original[0], Votes::COMMIT).len(), 1);
    change_roster(&mut node, |_| ());
    let copy = create_second_version_header(2, None);
    node.store_headers(std::slice::from_ref(&copy));
    node.apply_rules();
    assert_eq!(get_own_votes(&node, &copy), Votes::ECHO);
}

/// Returns member 0 of `member_count` members, which holds the returned message of version 1 and has not voted.
fn create_node_with_header(member_count: u16) -> (TestNode, Header) {
    let (mut node, mut chain) = (TestNode::new(member_count), create_chain(create_slot(1, 1, 0), None, 1, 0));
    node.store_headers(&chain);
    (node, chain.remove(0))
}

fn grow_roster(node: &mut TestNode, member_count: u16) {
    change_roster(node, |draft| draft.members = list_members(member_count));
}

fn shrink_roster(node: &mut TestNode, member_count: usize) {
    change_roster(node, |draft| draft.members[member_count..].iter_mut().for_each(|member| member.is_revoked = true));
}

fn select_voters(node: &TestNode, members: std::ops::Range<u16>) -> Vec<Voter> {
    node.list_voters().into_iter().filter(|voter| members.contains(&voter.member.0)).collect()
}

#[test]
fn old_slot_gets_no_echo_and_no_ready_by_echoes() {
    let (mut node, header) = create_node_with_header(10);
    change_roster(&mut node, |_| ());
    let voters = node.list_voters();
    count_votes(&mut node, &voters, &header, Votes::ECHO);
    assert_eq!(get_own_votes(&node, &header), Votes::NONE);
}

#[test]
fn new_members_decide_an_old_slot_by_feedback() {
    let (mut node, header) = create_node_with_header(4);
    grow_roster(&mut node, 10);
    let voters = select_voters(&node, 4..10);
    count_votes(&mut node, &voters[..3], &header, Votes::READY);
    assert_eq!(get_own_votes(&node, &header), Votes::READY);
    assert_eq!(count_votes(&mut node, &voters, &header, Votes::READY | Votes::COMMIT), [header.reference()]);
}

#[test]
fn node_that_enters_its_own_sample_counts_its_earlier_votes() {
    let (mut node, chain) = (TestNode::new(9), create_chain(create_slot(1, 1, 0), None, 1, 0));
    let rosters = RosterHistory::new(create_signed_roster(9), &[]).unwrap();
    let mut all_samples = (0..100).map(|index| Samples::new(&create_key(index), rosters.current().roster()));
    let samples = all_samples.find(|samples| samples.get_voter(MemberId(0)).is_none()).unwrap();
    node.broadcast = Broadcast::new(MemberId(0), &rosters, samples, Default::default(), Default::default());
    node.store_headers(&chain);
    let (header, revoked) = (chain[0].clone(), select_voters(&node, 6..9));
    let feedback_threshold = node.broadcast.samples().current().thresholds.feedback_threshold;
    count_votes(&mut node, &revoked[..feedback_threshold.into()], &header, Votes::READY);
    assert_eq!(get_own_votes(&node, &header), Votes::ECHO | Votes::READY);
    shrink_roster(&mut node, 6);
    let (voters, ready_threshold) = (node.list_voters(), node.broadcast.samples().current().thresholds.ready_threshold);
    count_votes(&mut node, &voters[..usize::from(ready_threshold) - 1], &header, Votes::READY);
    assert!(get_own_votes(&node, &header).contains(Votes::COMMIT));
}

#[test]
fn founders_below_the_current_thresholds_cause_no_vote_in_an_old_slot() {
    let (mut node, header) = create_node_with_header(4);
    grow_roster(&mut node, 20);
    let founders = select_voters(&node, 1..4);
    assert_eq!(count_votes(&mut node, &founders, &header, Votes::DELIVERED), []);
    assert_eq!((get_own_votes(&node, &header), node.broadcast.backlog().voted), (Votes::NONE, 0));
}

#[test]
fn echo_waits_for_the_delivery_of_a_prev_in_another_version() {
    let (mut node, prev) = create_node_with_header(10);
    node.apply_rules();
    change_roster(&mut node, |_| ());
    let (successor, voters) = (create_second_version_header(2, Some(prev.reference())), node.list_voters());
    node.store_headers(std::slice::from_ref(&successor));
    node.apply_rules();
    assert_eq!([&prev, &successor].map(|header| get_own_votes(&node, header)), [Votes::ECHO, Votes::NONE]);
    assert_eq!(count_votes(&mut node, &voters, &prev, Votes::COMMIT), [prev.reference()]);
    assert_eq!(get_own_votes(&node, &successor), Votes::ECHO);
}

#[test]
fn decided_message_is_not_delivered_after_another_id_in_the_slot_of_its_prev() {
    let (mut node, delivered) = create_node_with_header(10);
    let (other, voters) = (create_chain(delivered.slot(), None, 1, 1).remove(0), node.list_voters());
    assert_eq!(count_votes(&mut node, &voters, &delivered, Votes::COMMIT).len(), 1);
    change_roster(&mut node, |_| ());
    let successor = create_second_version_header(2, Some(other.reference()));
    node.store_headers(std::slice::from_ref(&successor));
    assert_eq!(count_votes(&mut node, &voters, &successor, Votes::DELIVERED), []);
}

#[test]
fn votes_of_a_replaced_key_are_forgotten() {
    let (mut node, header) = create_node_with_header(10);
    let [thief, liars] = [2..3, 3..5].map(|members| select_voters(&node, members));
    count_votes(&mut node, &thief, &header, Votes::DELIVERED);
    change_roster(&mut node, |draft| draft.members[2].keys = create_key(99).public_keys());
    assert_eq!(count_votes(&mut node, &liars, &header, Votes::DELIVERED), []);
}

#[test]
fn unbound_votes_of_a_removed_voter_are_forgotten() {
    let (mut node, mut binder) = (TestNode::new(10), Binder::default());
    let (unknown, voters) = (create_chain(create_slot(1, 1, 0), None, 1, 0)[0].reference(), node.list_voters());
    for (voters, expected_count) in [(&voters[..2], 0), (&voters[2..3], 0), (&voters[3..5], 1)] {
        voters.iter().for_each(|&voter| binder.bind_explicit(&mut node.broadcast, voter, unknown, Votes::READY));
        let samples = node.broadcast.samples();
        assert_eq!(
            [binder.take_honest_ids(samples).len(), binder.take_honest_ends(samples).len()],
            [expected_count; 2]
        );
        binder.remove_voters(&voters[..1]);
    }
}

#[test]
fn only_reports_decide_an_old_slot_after_a_steep_shrink_of_a_sampled_roster() {
    let (mut node, header) = create_node_with_header(100);
    shrink_roster(&mut node, 10);
    let voters = node.list_voters();
    assert_eq!(count_votes(&mut node, &voters, &header, Votes::READY | Votes::COMMIT), []);
    assert_eq!(get_own_votes(&node, &header), Votes::NONE);
    assert_eq!(count_votes(&mut node, &voters[..3], &header, Votes::DELIVERED), [header.reference()]);
}

#[test]
fn tag_size_and_margin_follow_the_current_roster() {
    let mut node = TestNode::new(400);
    let get_tags = |node: &TestNode| (node.broadcast.samples().tag_size(), node.broadcast.samples().tag_margin());
    assert_eq!(get_tags(&node).0, TagSize::Short);
    shrink_roster(&mut node, 5);
    assert_eq!(get_tags(&node), (TagSize::Long, 0));
}

#[test]
fn echoed_messages_of_an_old_version_are_released_after_their_copies() {
    let (mut node, originals) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 100, 0));
    node.store_headers(&originals);
    node.apply_rules();
    assert_eq!(get_own_votes(&node, &originals[99]), Votes::ECHO);
    change_roster(&mut node, |_| ());
    let (copy, voters) = (create_second_version_header(2, None), node.list_voters());
    node.store_headers(std::slice::from_ref(&copy));
    assert_eq!(count_votes(&mut node, &voters, &copy, Votes::COMMIT).len(), 1);
    for minutes in 0..10 {
        node.broadcast.set_time(std::time::Duration::from_mins(minutes));
        node.broadcast.release_memory();
    }
    assert!(!node.broadcast.is_stored(originals[0].reference()));
}

/// Node 0 has echoed three messages of version 1, and is ready for the first.
fn list_retained_originals(has_copy: bool) -> Vec<u32> {
    let (mut node, originals) = (TestNode::new(10), create_chain(create_slot(1, 1, 0), None, 3, 0));
    let voters = node.list_voters();
    node.store_headers(&originals);
    count_votes(&mut node, &voters, &originals[0], Votes::ECHO);
    count_votes(&mut node, &voters[..3], &originals[2], Votes::ECHO);
    change_roster(&mut node, |_| ());
    node.store_headers(Vec::from_iter(has_copy.then(|| create_second_version_header(2, None))).as_slice());
    for minutes in 0..10 {
        node.broadcast.set_time(std::time::Duration::from_mins(minutes));
        node.broadcast.release_memory();
        node.apply_rules();
    }
    let retained = originals.iter().filter(|header| node.broadcast.is_stored(header.reference()));
    let indexes = Vec::from_iter(retained.map(|header| header.slot().index()));
    assert_eq!(node.broadcast.backlog().voted, indexes.len() as u64, "a released message counts as missing");
    node.store_headers(&originals);
    assert_eq!(count_votes(&mut node, &voters, &originals[2], Votes::DELIVERED), list_references(&originals));
    indexes
}

#[test]
fn old_version_keeps_its_ready_messages_and_all_of_a_sender_without_a_later_one() {
    assert_eq!(list_retained_originals(true), [0]);
    assert_eq!(list_retained_originals(false), [0, 1, 2]);
}

/// No voter repeats its votes, so a node that discarded them would never add its own.
#[test]
fn recovering_node_keeps_an_old_message_that_an_honest_member_is_ready_for() {
    let (mut node, original) = create_node_with_header(10);
    node.permission = crate::broadcast::Permission::None;
    let voters = node.list_voters();
    count_votes(&mut node, &voters[..3], &original, Votes::READY);
    change_roster(&mut node, |_| ());
    node.store_headers(&[create_second_version_header(2, None)]);
    node.broadcast.set_time(std::time::Duration::from_mins(1));
    node.broadcast.release_memory();
    node.permission = crate::broadcast::Permission::All;
    node.broadcast.mark_all_changed();
    node.apply_rules();
    assert_eq!(get_own_votes(&node, &original), Votes::READY);
}
