//! Slots of a roster version that is no longer the current one.

use super::*;
use crate::roster::{Budget, Member, RosterDraft, RosterHistory, SignedRoster};

fn list_members(member_count: u16) -> Vec<Member> {
    create_roster(member_count).members.iter().map(|member| Member::clone(member)).collect()
}

/// Applies version 2, which `edit` derives from the roster of [`TestNode::new`].
fn change_roster(node: &mut TestNode, edit: impl FnOnce(&mut RosterDraft)) {
    let members = list_members(node.broadcast.roster().members.len() as u16);
    let first = SignedRoster::create_single_authority([0; 32], members, Budget::DEFAULT).unwrap();
    let second = first.create_successor([0; 32], edit).unwrap();
    node.broadcast.handle_rosters(&RosterHistory::new(second, &[first.encode()]).unwrap());
}

fn create_second_version_header(incarnation: u32, prev: Option<MessageRef>) -> Header {
    create_chain(Slot { sender: MemberId(1), seq: Seq::new(2, incarnation, 0) }, prev, 1, 0).remove(0)
}

fn get_own_votes(node: &TestNode, header: &Header) -> Votes {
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
fn copy_is_echoed_although_it_skips_its_delivered_original() {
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
