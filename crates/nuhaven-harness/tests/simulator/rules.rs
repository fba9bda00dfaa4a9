//! One scripted test per broadcast rule. `tests/binding.rs` has those that need a large sample.

use std::time::Duration;

use nuhaven_harness::scenario::Operation::Restart;
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::config::Window;
use nuhaven_proto::message::Message;
use nuhaven_proto::roster::Quota;
use nuhaven_proto::types::{Class, MemberId, MessageId, MessageRef, Votes};

use crate::byzantine::{Attack, SENDER, is_vote_packet};
use crate::support::{BYZANTINE, HONEST, NODE_COUNT, Script};

const HONEST_COUNT: usize = HONEST.end;
const OTHER_SENDER: MemberId = MemberId(SENDER as u16 + 1);

/// Also returns two versions of one slot.
fn start_attack() -> (Attack, Message, Message) {
    let attack = Attack::start(Script::new());
    let [first, second] = [1, 2].map(|tag| attack.sign_message(1, tag, |_| ()));
    (attack, first, second)
}

fn deliver_message(attack: &mut Attack, message: &Message) {
    attack.offer_message(message, HONEST);
    assert_eq!(attack.count_deliveries(message), HONEST_COUNT);
}

fn assert_no_echo(attack: &mut Attack, message: &Message) {
    attack.offer_message(message, HONEST);
    assert_eq!(attack.count_votes(message), [0; 3]);
}

fn sign_reply(attack: &Attack, incarnation: u32, link: MessageRef) -> Message {
    attack.sign_message(incarnation, incarnation as u8, |draft| {
        (draft.slot.sender, draft.content.links) = (OTHER_SENDER, vec![link])
    })
}

fn create_false_reference(message: &Message) -> MessageRef {
    MessageRef { slot: message.header().slot(), id: MessageId([7; 32]) }
}

/// Returns the number of honest votes that reach `threshold` together with all Byzantine votes.
fn count_required_honest(threshold: u16) -> usize {
    usize::from(threshold) - BYZANTINE.len()
}

/// Has `message` echoed by so few nodes that only those that also get every Byzantine echo become ready.
fn offer_below_echo_threshold(attack: &mut Attack, message: &Message) -> usize {
    let echo_count = count_required_honest(attack.thresholds().echo_threshold);
    attack.offer_message(message, 0..echo_count);
    assert_eq!(attack.count_votes(message), [echo_count, 0, 0]);
    echo_count
}

#[test]
fn echo_requires_a_valid_signature() {
    let (mut attack, ..) = start_attack();
    let forgery = attack.sign_message(u32::MAX, 1, |draft| draft.slot.sender = MemberId(0));
    assert_no_echo(&mut attack, &forgery);
    assert!(attack.simulation.get_engine(1).get_status().counters.invalid_signatures > 0);
    attack.assert_promises();
}

#[test]
fn echo_requires_the_signed_payload() {
    let (mut attack, message, _) = start_attack();
    let altered = Message::decode([&message.header().bytes()[..], &[99]].concat().into()).unwrap();
    assert_no_echo(&mut attack, &altered);
    assert!(attack.simulation.get_engine(1).get_status().counters.invalid_signatures > 0);
    attack.assert_promises();
}

#[test]
fn echo_waits_for_every_link() {
    let (mut attack, cited, _) = start_attack();
    let reply = sign_reply(&attack, 1, cited.header().reference());
    assert_no_echo(&mut attack, &reply);
    deliver_message(&mut attack, &cited);
    assert_eq!(attack.count_deliveries(&reply), HONEST_COUNT);
    attack.assert_promises();
}

#[test]
fn echo_requires_the_delivered_id_of_a_link() {
    let (mut attack, cited, _) = start_attack();
    deliver_message(&mut attack, &cited);
    let reply = sign_reply(&attack, 1, create_false_reference(&cited));
    assert_no_echo(&mut attack, &reply);
    attack.assert_promises();
}

#[test]
fn pruned_link_is_unverified_and_must_not_exceed_the_last_index() {
    let mut attack = Attack::start(Script::new().with_retention(6000));
    let first = attack.sign_message(1, 1, |_| ());
    let last = attack.sign_successor(&first);
    [&first, &last].into_iter().for_each(|message| deliver_message(&mut attack, message));
    attack.simulation.run_for(Duration::from_secs(20));
    assert_eq!(attack.simulation.get_reader(0).find_by_id(last.header().id()).unwrap(), None);
    let reply = sign_reply(&attack, 1, attack.sign_successor(&last).header().reference());
    assert_no_echo(&mut attack, &reply);
    for (incarnation, cited) in [(2, &last), (3, &first)] {
        let reply = sign_reply(&attack, incarnation, create_false_reference(cited));
        deliver_message(&mut attack, &reply);
        let (_, delivery) = attack.simulation.get_reader(0).read_by_id(reply.header().id(), false).unwrap().unwrap();
        assert_eq!(delivery.notes.unverified_links, 1, "incarnation {incarnation}");
    }
    attack.assert_promises();
}

#[test]
fn echo_waits_for_prev() {
    let (mut attack, prev, _) = start_attack();
    let successor = attack.sign_successor(&prev);
    assert_no_echo(&mut attack, &successor);
    deliver_message(&mut attack, &prev);
    assert_eq!(attack.count_deliveries(&successor), HONEST_COUNT);
    attack.assert_promises();
}

#[test]
fn echo_requires_the_delivered_id_of_prev() {
    let (mut attack, delivered, undelivered) = start_attack();
    deliver_message(&mut attack, &delivered);
    let successor = attack.sign_successor(&undelivered);
    assert_no_echo(&mut attack, &successor);
    attack.assert_promises();
}

#[test]
fn echo_stops_at_the_end_of_the_window() {
    let (mut attack, first, _) = start_attack();
    let window = Window::for_member(NODE_COUNT, &Quota::DEFAULT).message_count as usize;
    let chain = attack.sign_chain(first, window + 1);
    attack.offer_chain(&chain, 0);
    assert_eq!(attack.count_votes(&chain[window - 1]), [1, 0, 0]);
    assert_eq!(attack.count_votes(&chain[window]), [0; 3]);
}

#[test]
fn echo_stops_in_an_incarnation_older_than_a_delivered_one() {
    let (mut attack, older, _) = start_attack();
    let newer = attack.sign_message(2, 3, |_| ());
    deliver_message(&mut attack, &newer);
    assert_no_echo(&mut attack, &older);
    attack.assert_promises();
}

#[test]
fn node_echoes_one_version_even_across_a_power_loss() {
    let (mut attack, first, second) = start_attack();
    attack.offer_message(&first, 0..8);
    attack.wait_for_votes();
    attack.simulation.apply_action(&Action::LosePower(HONEST.collect()));
    attack.simulation.apply_action(&Action::Trace(Restart, HONEST.collect()));
    attack.wait_for_votes();
    attack.offer_message(&second, HONEST);
    assert_eq!([&first, &second].map(|message| attack.count_votes(message)), [[8, 0, 0]; 2]);
    attack.assert_promises();
}

#[test]
fn votes_count_only_for_the_id_that_they_are_bound_to() {
    let (mut attack, first, second) = start_attack();
    attack.offer_message(&first, 0..8);
    attack.offer_message(&second, 8..16);
    assert_eq!([&first, &second].map(|message| attack.count_votes(message)), [[8, 0, 0]; 2]);
    attack.assert_promises();
}

#[test]
fn ready_requires_echo_threshold_distinct_echoes() {
    let (mut attack, message, _) = start_attack();
    let echo_count = offer_below_echo_threshold(&mut attack, &message);
    for _ in 0..2 {
        attack.send_votes(&message, Votes::ECHO, BYZANTINE.skip(1), [0]);
        assert_eq!(attack.count_votes(&message), [echo_count, 0, 0]);
    }
    attack.send_votes(&message, Votes::ECHO, BYZANTINE.take(1), [0]);
    assert_eq!(attack.count_votes(&message), [echo_count, 1, 0]);
    attack.assert_promises();
}

#[test]
fn ready_by_echoes_requires_that_no_other_version_is_known() {
    let (mut attack, first, second) = start_attack();
    let echo_count = offer_below_echo_threshold(&mut attack, &first);
    attack.send_evidence(&first, &second, [0]);
    attack.wait_for_votes();
    attack.send_votes(&first, Votes::ECHO, BYZANTINE, [0, 1]);
    assert_eq!(attack.count_votes(&first), [echo_count, 1, 0]);
    attack.assert_promises();
}

/// The nodes that echoed `second` become ready for `first`, commit and deliver it, although all nodes hold evidence.
#[test]
fn feedback_spreads_ready_despite_evidence_and_another_echo() {
    let (mut attack, first, second) = start_attack();
    let echo_count = offer_below_echo_threshold(&mut attack, &first);
    let ready_count = usize::from(attack.thresholds().feedback_threshold) - 1;
    attack.send_votes(&first, Votes::ECHO, BYZANTINE, 0..ready_count);
    attack.offer_message(&second, echo_count..HONEST_COUNT);
    assert_eq!(attack.count_votes(&second), [HONEST_COUNT - echo_count, 0, 0]);
    attack.send_evidence(&first, &second, HONEST);
    assert_eq!(attack.count_votes(&first), [echo_count, ready_count, 0]);
    attack.send_votes(&first, Votes::READY, [SENDER], [ready_count]);
    assert_eq!(attack.count_deliveries(&first), HONEST_COUNT);
    attack.assert_promises();
}

/// Runs a broadcast in which node 0 gets the frames of `honest_count` nodes, itself included, and no answers.
fn restrict_votes_to_node_0(attack: &mut Attack, message: &Message, honest_count: usize) {
    attack.drop_packets(move |packet: &Packet| {
        let is_allowed = packet.class == Class::Vote && !(honest_count..HONEST_COUNT).contains(&packet.sender.index());
        packet.receiver.index() == 0 && is_vote_packet(packet) && !is_allowed
    });
    attack.offer_message(message, HONEST);
    assert_eq!(attack.count_deliveries(message), HONEST_COUNT - 1);
}

#[test]
fn commit_requires_ready_threshold_readies() {
    let (mut attack, message, _) = start_attack();
    let ready_count = count_required_honest(attack.thresholds().ready_threshold);
    attack.drop_packets(move |packet| is_vote_packet(packet) && packet.receiver.index() >= ready_count);
    attack.offer_message(&message, HONEST);
    attack.send_votes(&message, Votes::READY, BYZANTINE.skip(1), [0]);
    assert_eq!(attack.count_votes(&message), [HONEST_COUNT, ready_count, 0]);
    attack.send_votes(&message, Votes::READY, BYZANTINE.take(1), [0]);
    assert_eq!(attack.count_votes(&message), [HONEST_COUNT, ready_count, 1]);
    attack.assert_promises();
}

#[test]
fn decision_by_votes_requires_commit_threshold_commits() {
    let (mut attack, message, _) = start_attack();
    let honest_count = usize::from(attack.thresholds().commit_threshold) - 1;
    attack.send_votes(&message, Votes::ECHO | Votes::READY, BYZANTINE, [0]);
    restrict_votes_to_node_0(&mut attack, &message, honest_count);
    attack.send_votes(&message, Votes::COMMIT, [SENDER], [0]);
    assert_eq!(attack.count_deliveries(&message), HONEST_COUNT);
    attack.assert_promises();
}

#[test]
fn decision_by_reports_requires_feedback_threshold_reports() {
    let (mut attack, message, _) = start_attack();
    let threshold = usize::from(attack.thresholds().feedback_threshold);
    restrict_votes_to_node_0(&mut attack, &message, 1);
    for (reporter_count, expected) in [(threshold - 1, HONEST_COUNT - 1), (threshold, HONEST_COUNT)] {
        attack.drop_packets(move |packet| {
            packet.receiver.index() == 0 && is_vote_packet(packet) && packet.sender.index() > reporter_count
        });
        assert_eq!(attack.count_deliveries(&message), expected);
    }
}

#[test]
fn delivery_waits_for_the_payload() {
    let (mut attack, message, _) = start_attack();
    attack.drop_packets(|packet| packet.receiver.index() == 0 && packet.class > Class::Control);
    attack.offer_message(&message, HONEST);
    assert_eq!(attack.count_deliveries(&message), HONEST_COUNT - 1);
    attack.assert_promises();
}

#[test]
fn evidence_spreads_survives_power_loss_and_stops_echoes_for_the_key() {
    let (mut attack, first, second) = start_attack();
    attack.drop_packets(|packet| packet.sender.index() == SENDER && packet.receiver.index() > 0);
    attack.send_evidence(&first, &second, HONEST);
    attack.wait_for_votes();
    attack.drop_packets(|_| false);
    attack.simulation.apply_action(&Action::LosePower(HONEST.collect()));
    attack.simulation.apply_action(&Action::Trace(Restart, HONEST.collect()));
    assert!(HONEST.into_iter().all(|node| attack.simulation.get_engine(node).list_evidence().len() == 1));
    attack.wait_for_votes();
    let later = attack.sign_message(2, 3, |_| ());
    assert_no_echo(&mut attack, &later);
    let other_sender = attack.sign_message(2, 3, |draft| draft.slot.sender = OTHER_SENDER);
    deliver_message(&mut attack, &other_sender);
    attack.assert_promises();
}

#[test]
fn returning_nodes_complete_the_feedback_for_a_slot_that_they_cannot_echo() {
    let (mut attack, first, second) = start_attack();
    let message = attack.sign_message(2, 3, |_| ());
    let online = 0..usize::from(attack.thresholds().ready_threshold) - 1;
    let offline = online.end..HONEST_COUNT;
    attack.send_evidence(&first, &second, offline.clone());
    attack.wait_for_votes();
    attack.simulation.apply_action(&Action::LosePower(offline.clone().collect()));
    attack.offer_message(&message, online.clone());
    let commit_count = count_required_honest(attack.thresholds().commit_threshold);
    for (votes, nodes) in [(Votes::ECHO, online), (Votes::READY, 0..commit_count), (Votes::COMMIT, 0..1)] {
        attack.wait_for_votes();
        attack.send_votes(&message, votes, BYZANTINE, nodes);
    }
    assert_eq!(attack.count_deliveries(&message), 1);
    attack.simulation.apply_action(&Action::Trace(Restart, offline.collect()));
    attack.assert_promises();
}
