//! Carriers, records and promises: rules R1 to R6 and F5.

use super::rosters::{change_roster, get_own_votes};
use super::*;
use crate::broadcast::Delivery;
use crate::message::{CarrierDraft, Content, Draft, Message, Prior};
use crate::roster::{Member, RosterHistory};
use crate::test_support::create_signed_roster;

const SENDER: MemberId = MemberId(1);
const TERM: u32 = Seq::MIN_TERM + 10;

fn sign_draft(draft: Draft) -> Message {
    draft.sign(&create_key(draft.slot.sender.0)).unwrap()
}

/// Signs the first `length` originals of [`TERM`] under version 1. Another `variant` gives other ids.
fn create_originals(length: u32, variant: u64) -> Vec<Message> {
    let mut prev = None;
    let sign = |index| {
        let slot = Slot { sender: SENDER, seq: Seq::new(1, TERM + 1, index) };
        let message = sign_draft(Draft { slot, prev, timestamp_micros: variant, ..Draft::default() });
        prev = Some(message.header().reference());
        message
    };
    (0..length).map(sign).collect()
}

fn create_carriers(version: u16, term: u32, is_renumbered: bool, originals: &[Message]) -> Vec<Header> {
    let mut prev = None;
    let sign = |(index, original)| {
        let draft = CarrierDraft { seq: Seq::new(version, term, index), prev, is_renumbered, original };
        let header = draft.sign(&create_key(SENDER.0)).unwrap().header().clone();
        prev = Some(header.reference());
        header
    };
    (0..).zip(originals).map(sign).collect()
}

fn create_reply(link: MessageRef) -> Header {
    let content = Content { links: vec![link], ..Content::default() };
    sign_draft(Draft { slot: create_slot(2, 1, 0), content, ..Draft::default() }).header().clone()
}

fn list_headers(messages: &[Message]) -> Vec<Header> {
    messages.iter().map(|message| message.header().clone()).collect()
}

/// Stores `headers`, and returns which of them get an echo.
fn list_echoes(node: &mut TestNode, headers: &[Header]) -> Vec<bool> {
    node.store_headers(headers);
    node.apply_rules();
    headers.iter().map(|header| get_own_votes(node, header).contains(Votes::ECHO)).collect()
}

/// Stores `headers`, and decides the last by delivery reports.
fn decide_headers(node: &mut TestNode, headers: &[Header]) -> Vec<Delivery> {
    node.store_headers(headers);
    let (mut binder, last) = (Binder::default(), headers[headers.len() - 1].reference());
    for voter in node.list_voters() {
        binder.bind_explicit(&mut node.broadcast, voter, last, Votes::DELIVERED);
    }
    node.take_deliveries()
}

fn list_repeats(deliveries: &[Delivery]) -> Vec<bool> {
    deliveries.iter().map(|delivery| delivery.is_repeat).collect()
}

fn release_after_timeout(node: &mut TestNode) {
    for seconds in [1, 100] {
        node.broadcast.set_time(Duration::from_secs(seconds));
        node.broadcast.release_memory();
    }
}

#[test]
fn update_has_one_record_in_whichever_order_its_slots_are_delivered() {
    let originals = create_originals(3, 0);
    let (slots, carriers) = (list_headers(&originals[..2]), create_carriers(1, TERM + 2, false, &originals));
    for (first, second, expected) in [(&slots, &carriers, &[true, true, false][..]), (&carriers, &slots, &[true, true])]
    {
        let mut node = TestNode::new(10);
        assert_eq!(list_repeats(&decide_headers(&mut node, first)), vec![false; first.len()]);
        let deliveries = decide_headers(&mut node, second);
        assert_eq!(list_repeats(&deliveries), expected);
        assert!(deliveries.iter().all(|delivery| !delivery.is_late && delivery.gaps.is_empty()));
    }
}

#[test]
fn pruned_update_is_not_recorded_again() {
    let (mut node, originals) = (TestNode::new(10), create_originals(2, 0));
    decide_headers(&mut node, &list_headers(&originals));
    node.log.records.clear();
    assert_eq!(list_repeats(&decide_headers(&mut node, &create_carriers(1, TERM + 2, true, &originals))), [true, true]);
}

#[test]
fn second_id_of_a_retained_index_gets_a_record_and_releases_the_echo_of_its_reply() {
    let (mut node, [first, second]) = (TestNode::new(10), [0, 1].map(|variant| create_originals(2, variant)));
    decide_headers(&mut node, &list_headers(&first));
    let reply = create_reply(second[0].header().reference());
    assert_eq!(list_echoes(&mut node, std::slice::from_ref(&reply)), [false]);
    let deliveries = decide_headers(&mut node, &create_carriers(1, TERM + 2, true, &second[..1]));
    assert!(matches!(deliveries[..], [Delivery { is_repeat: false, is_second_id: true, is_late: true, .. }]));
    assert_eq!(get_own_votes(&node, &reply), Votes::ECHO);
}

#[test]
fn decided_reply_with_a_contradicted_link_is_delivered_with_a_mark() {
    let (mut node, [first, second]) = (TestNode::new(10), [0, 1].map(|variant| create_originals(2, variant)));
    decide_headers(&mut node, &list_headers(&first));
    let deliveries = decide_headers(&mut node, &[create_reply(second[0].header().reference())]);
    assert!(matches!(deliveries[..], [Delivery { unverified_links: 1, .. }]));
}

#[test]
fn link_is_satisfied_by_a_carrier_and_does_not_require_its_slot() {
    let (mut node, originals) = (TestNode::new(10), create_originals(1, 0));
    let link = originals[0].header().reference();
    let reply = create_reply(link);
    assert!(decide_headers(&mut node, std::slice::from_ref(&reply)).is_empty());
    assert_eq!(node.broadcast.get_ends(link.slot).voted, 0);
    assert_eq!(node.broadcast.find_unlocated_citation(reply.slot()), Some(link.slot));
    let deliveries = decide_headers(&mut node, &create_carriers(1, TERM + 2, false, &originals));
    assert!(deliveries.iter().map(|delivery| delivery.header.origin()).eq([link, reply.reference()]));
}

#[test]
fn carrier_that_omits_its_prior_is_neither_echoed_nor_delivered() {
    let (mut node, originals) = (TestNode::new(10), create_originals(3, 0));
    let carriers = create_carriers(1, TERM + 2, false, &[originals[0].clone(), originals[2].clone()]);
    assert_eq!(list_echoes(&mut node, &carriers), [true, false]);
    assert_eq!(decide_headers(&mut node, &carriers).len(), 1);
    assert_eq!(list_repeats(&decide_headers(&mut node, &list_headers(&originals[..2]))), [true, false, false]);
}

fn create_carrier_after(prev: MessageRef, original: &Message) -> Header {
    let draft = CarrierDraft { seq: Seq::new(1, TERM + 2, 0), prev: Some(prev), is_renumbered: true, original };
    draft.sign(&create_key(SENDER.0)).unwrap().header().clone()
}

#[test]
fn first_carrier_is_echoed_after_a_pruned_prev() {
    let (mut node, originals) = (TestNode::new(10), create_originals(2, 0));
    decide_headers(&mut node, &list_headers(&originals));
    assert_eq!(
        list_echoes(&mut node, &[create_carrier_after(originals[0].header().reference(), &originals[1])]),
        [true]
    );
}

#[test]
fn first_carrier_requires_the_slot_of_its_prev_and_decides_no_id_there() {
    let (mut node, [first, second]) = (TestNode::new(10), [0, 1].map(|variant| create_originals(2, variant)));
    let false_prev = second[0].header().clone();
    let carrier = create_carrier_after(false_prev.reference(), &first[1]);
    assert_eq!(list_echoes(&mut node, std::slice::from_ref(&false_prev)), [true]);
    assert_eq!(list_echoes(&mut node, std::slice::from_ref(&carrier)), [false]);
    assert!(decide_headers(&mut node, std::slice::from_ref(&carrier)).is_empty());
    assert_eq!(node.broadcast.get_ends(false_prev.slot()).delivered, 1);
    let deliveries = decide_headers(&mut node, &list_headers(&first[..1]));
    assert!(
        deliveries
            .iter()
            .map(|delivery| delivery.header.origin())
            .eq(first.iter().map(|message| message.header().reference()))
    );
}

#[test]
fn original_after_undelivered_carriers_is_echoed() {
    let (mut node, originals) = (TestNode::new(10), create_originals(2, 0));
    let mut headers = create_carriers(1, TERM + 2, false, &originals);
    let (slot, prior) =
        (Slot { sender: SENDER, seq: Seq::new(1, TERM + 3, 0) }, Prior::Other(Some(headers[1].origin())));
    let draft = Draft { slot, prev: Some(headers[1].reference()), prior, ..Draft::default() };
    headers.push(sign_draft(draft).header().clone());
    assert_eq!(list_echoes(&mut node, &headers), [true; 3]);
}

#[test]
fn second_id_is_echoed_only_in_a_renumbered_carrier_of_a_newer_key() {
    for (is_recorded, is_rotated, is_renumbered) in (0..8).map(|bits| (bits & 1 != 0, bits & 2 != 0, bits & 4 != 0)) {
        let (mut node, [first, second]) = (TestNode::new(10), [0, 1].map(|variant| create_originals(1, variant)));
        assert_eq!(list_echoes(&mut node, &list_headers(&first)), [true]);
        if is_recorded {
            decide_headers(&mut node, &list_headers(&first));
        }
        change_roster(&mut node, |draft| {
            draft.members[1].keys = create_key(if is_rotated { 99 } else { 1 }).public_keys()
        });
        let echoes = list_echoes(&mut node, &create_carriers(2, TERM, is_renumbered, &second));
        assert_eq!(echoes, [is_rotated && is_renumbered], "is_recorded {is_recorded}, is_rotated {is_rotated}");
    }
}

#[test]
fn echoed_carrier_blocks_a_second_id() {
    let (mut node, [first, second]) = (TestNode::new(10), [0, 1].map(|variant| create_originals(1, variant)));
    assert_eq!(list_echoes(&mut node, &create_carriers(1, TERM + 2, false, &first)), [true]);
    assert_eq!(list_echoes(&mut node, &create_carriers(1, TERM + 4, true, &second)), [false]);
    assert_eq!(list_echoes(&mut node, &create_carriers(1, TERM + 4 + 2, false, &first)), [true]);
}

#[test]
fn unretained_index_gets_an_echo_only_if_it_is_renumbered() {
    for is_renumbered in [false, true] {
        let (mut node, originals) = (TestNode::new(10), create_originals(2, 0));
        decide_headers(&mut node, &list_headers(&originals));
        node.log.records.clear();
        assert_eq!(
            list_echoes(&mut node, &create_carriers(1, TERM + 2, is_renumbered, &originals[..1])),
            [is_renumbered]
        );
    }
}

#[test]
fn discarded_echo_still_blocks_a_second_id_under_its_seq() {
    let (mut node, [first, second]) = (TestNode::new(10), [0, 1].map(|variant| create_originals(1, variant)));
    list_echoes(&mut node, &list_headers(&first));
    change_roster(&mut node, |_| ());
    list_echoes(&mut node, &create_chain(Slot { sender: SENDER, seq: Seq::new(2, TERM + 3, 0) }, None, 1, 0));
    release_after_timeout(&mut node);
    assert_eq!(node.broadcast.changes.discarded, [first[0].header().reference()]);
    assert_eq!(node.broadcast.changes.echo_floors, [first[0].header().slot()]);
    assert_eq!(list_echoes(&mut node, &create_carriers(2, TERM + 4, false, &second)), [false]);
}

#[test]
fn highest_echo_and_proposal_keep_their_unrecorded_originals() {
    for is_proposal in [false, true] {
        let (mut node, originals) = (TestNode::new(10), create_originals(3, 0));
        let (headers, signing_key) = (list_headers(&originals), create_key(1).public_keys().signing);
        list_echoes(&mut node, &headers);
        change_roster(&mut node, |_| ());
        let carriers = create_carriers(2, if is_proposal { TERM + 2 } else { TERM }, false, &originals[..1]);
        node.broadcast.set_proposal(SENDER, is_proposal.then(|| headers[1].reference()));
        assert_eq!(list_echoes(&mut node, &carriers), [true]);
        release_after_timeout(&mut node);
        let (highest, discarded) = if is_proposal { (&carriers[0], &headers[2..]) } else { (&headers[2], &[][..]) };
        assert_eq!(node.broadcast.find_highest_echo(SENDER, signing_key), Some(highest.reference()));
        assert_eq!(node.broadcast.changes.discarded, list_references(discarded));
    }
}

#[test]
fn echoed_originals_leave_the_window_once_carriers_have_recorded_them() {
    let (mut node, originals) = (TestNode::new(10), create_originals(2, 0));
    list_echoes(&mut node, &list_headers(&originals));
    decide_headers(&mut node, &create_carriers(1, TERM + 2, false, &originals));
    release_after_timeout(&mut node);
    assert_eq!((node.broadcast.changes.discarded.len(), node.broadcast.changes.echo_floors.len()), (2, 0));
}

#[test]
fn dead_terms_leave_the_window_although_nothing_is_delivered() {
    let (mut node, originals) = (TestNode::new(10), create_originals(1, 0));
    list_echoes(&mut node, &list_headers(&originals));
    node.broadcast.set_proposal(SENDER, Some(originals[0].header().reference()));
    let carriers = [2, 4, 6].map(|offset| create_carriers(1, TERM + offset, false, &originals).remove(0));
    carriers.chunks(1).for_each(|carrier| assert_eq!(list_echoes(&mut node, carrier), [true]));
    release_after_timeout(&mut node);
    assert_eq!(node.broadcast.changes.discarded, list_references(&carriers[..2]));
    assert_eq!(node.broadcast.changes.echo_floors, []);
}

#[test]
fn missing_original_is_found_through_carriers() {
    let (mut node, originals) = (TestNode::new(10), create_originals(4, 0));
    let (headers, tip) = (list_headers(&originals), originals[3].header().reference());
    decide_headers(&mut node, &headers[..1]);
    node.store_headers(&create_carriers(1, TERM + 2, false, &originals[2..]));
    assert_eq!(node.broadcast.find_missing_original(tip), Some(headers[1].reference()));
    node.store_headers(&headers[1..2]);
    assert_eq!(node.broadcast.find_missing_original(tip), None);
}

#[test]
fn gap_over_carriers_becomes_a_gap_over_the_cited_updates() {
    let (mut node, originals) = (TestNode::new(10), create_originals(4, 0));
    let carriers = create_carriers(1, TERM + 2, false, &originals);
    assert!(decide_headers(&mut node, &[create_reply(carriers[0].origin())]).is_empty());
    node.broadcast.skip_history(Gap { first_index: 0, last: carriers[2].slot(), last_id: None });
    let deliveries = [node.take_deliveries(), decide_headers(&mut node, &carriers[3..])];
    let gaps = deliveries.iter().flatten().flat_map(|delivery| &delivery.gaps).map(|gap| (gap.first_index, gap.last));
    assert!(gaps.eq([(0, carriers[0].origin_slot()), (1, carriers[2].origin_slot())]));
    assert!(deliveries.iter().flatten().all(|delivery| !delivery.is_repeat && !delivery.is_late));
    assert_eq!(node.broadcast.frontier().get_next_index(carriers[0].origin_slot()), 0);
}

#[test]
fn reply_waits_for_a_carrier_after_the_gap_only_if_that_may_hold_its_link() {
    for (cited_index, expected_count) in [(0, 1), (2, 0)] {
        let (mut node, originals) = (TestNode::new(10), create_originals(3, 0));
        let carriers = create_carriers(1, TERM + 2, false, &originals);
        node.broadcast.raise_ends(carriers[2].slot(), crate::broadcast::Ends::from_delivered(3));
        node.broadcast.skip_history(Gap { first_index: 0, last: carriers[0].slot(), last_id: None });
        assert!(decide_headers(&mut node, &[create_reply(carriers[cited_index].origin())]).is_empty());
        assert_eq!(decide_headers(&mut node, &carriers[1..2]).len(), 1 + expected_count);
        assert_eq!(list_repeats(&decide_headers(&mut node, &carriers[2..])), vec![false; 2 - expected_count]);
    }
}

#[test]
fn term_below_the_promise_gets_no_echo_and_is_ready_only_by_readies() {
    let (mut node, headers) = (TestNode::new(10), list_headers(&create_originals(1, 0)));
    let voters = node.list_voters();
    node.broadcast.set_promise(SENDER, create_key(1).public_keys().signing, TERM + 2);
    node.store_headers(&headers);
    count_votes(&mut node, &voters, &headers[0], Votes::ECHO);
    assert_eq!(get_own_votes(&node, &headers[0]), Votes::NONE);
    count_votes(&mut node, &voters[..3], &headers[0], Votes::READY);
    assert_eq!(get_own_votes(&node, &headers[0]), Votes::READY);
}

#[test]
fn echo_raises_the_promise_of_its_key_only() {
    let (mut node, originals) = (TestNode::new(10), create_originals(1, 0));
    assert_eq!(list_echoes(&mut node, &create_carriers(1, TERM + 2, false, &originals)), [true]);
    assert_eq!(list_echoes(&mut node, &list_headers(&originals)), [false]);
    change_roster(&mut node, |draft| draft.members[1].keys = create_key(99).public_keys());
    assert_eq!(list_echoes(&mut node, &create_carriers(2, TERM, true, &originals)), [true]);
}

#[test]
fn carried_unknown_chains_count_against_the_incarnation_limit() {
    let create_first = |number| sign_draft(Draft { slot: create_slot(SENDER.0, number, 0), ..Draft::default() });
    let carriers = create_carriers(1, TERM, false, &Vec::from_iter((1..=300).map(create_first)));
    assert_eq!(list_echoes(&mut TestNode::new(10), &carriers).partition_point(|&is_echoed| is_echoed), 256);
}

#[test]
fn seq_is_kept_only_while_all_pairs_of_versions_overlap() {
    let add_member = |draft: &mut crate::roster::RosterDraft| {
        let index = draft.members.len() as u16;
        let (keys, addresses) = (create_key(index).public_keys(), vec![format!("member-{index}.invalid:1")]);
        draft.members.push(Member::new(format!("member-{index}"), keys, addresses, draft.members[0].quota));
    };
    let (mut node, mut versions) = (TestNode::new(100), vec![create_signed_roster(100)]);
    for added_count in 0..=3 {
        let next = versions[added_count]
            .create_successor([0; 32], |draft| (0..added_count.min(1)).for_each(|_| add_member(draft)));
        versions.push(next.unwrap());
        let stored = Vec::from_iter(versions.iter().map(|version| version.encode()));
        node.broadcast.handle_rosters(&RosterHistory::new(versions[0].clone(), &stored).unwrap());
        assert_eq!(node.broadcast.can_keep_seq(1), added_count <= 2, "added_count {added_count}");
    }
    assert!(node.broadcast.can_keep_seq(5));
    let originals = create_originals(1, 0);
    assert_eq!(list_echoes(&mut node, &create_carriers(5, TERM, false, &originals)), [false]);
    assert_eq!(list_echoes(&mut node, &create_carriers(5, TERM + 2, true, &originals)), [true]);
}
