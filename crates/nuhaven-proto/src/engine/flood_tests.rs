//! The rules that keep a flood from multiplying its quota, and from delaying other senders or a catch-up.

use std::time::Duration;

use super::budget::Standing;
use super::test_support::{create_key, create_reference, create_time, start_engine};
use super::{Engine, Protocol};
use crate::message::{Draft, Evidence, Message};
use crate::storage::Record;
use crate::types::{Class, MemberId, Votes};
use crate::wire::{Packet, Target, VoteFrame, VoteQuery, hash_group};

fn sign_message(sender: u8, incarnation: u32, index: u32) -> Message {
    let slot = create_reference(sender.into(), incarnation, index).slot;
    let prev = index.checked_sub(1).map(|index| create_reference(sender.into(), incarnation, index));
    Draft { slot, prev, ..Draft::default() }.sign(&create_key(sender)).unwrap()
}

fn try_admit(engine: &mut Engine, message: &Message, is_popular: bool) -> bool {
    let index = message.header().slot().index();
    let standing = Standing { predecessor_count: index, is_popular, incarnation_count: 0, quota_factor: 1.0 };
    engine.admission.try_admit(Duration::ZERO, &engine.roster, message.header(), standing, index == 0)
}

#[test]
fn only_three_undelivered_forks_are_admitted_unless_they_are_popular() {
    for (is_popular, is_delivered, expected_count) in [(false, false, 3), (true, false, 64), (false, true, 64)] {
        let mut engine = start_engine(4, Default::default(), Default::default());
        let admitted = (1..100).map(|incarnation| sign_message(1, incarnation, 0)).filter(|message| {
            let is_admitted = try_admit(&mut engine, message, is_popular);
            if is_admitted && is_delivered {
                engine.admission.release(message.header());
            }
            is_admitted
        });
        assert_eq!(admitted.count(), expected_count);
    }
}

#[test]
fn claims_of_a_coalition_fill_one_pool_and_leave_each_member_16_pulls() {
    let mut engine = start_engine(101, Default::default(), Default::default());
    for (member, index) in (1..=100).flat_map(|member| (0..300).map(move |index| (member, index))) {
        engine.record_claim(MemberId(member), Target::Slot(create_reference(member, 1, index).slot), Duration::ZERO);
    }
    assert_eq!(engine.pulls.by_target.len(), 64 * 256 + 36 * 16);
}

#[test]
fn contended_network_counts_predecessors_that_took_other_stripes() {
    // The default quota is 10 messages/s, and a tenth of a second of the default budget is 1,200 messages.
    for (other_count, index, expected) in [(0, 200, true), (1300, 42, true), (1300, 43, false)] {
        let mut engine = start_engine(20, Default::default(), Default::default());
        for other_index in 0..other_count {
            assert!(try_admit(&mut engine, &sign_message(2 + (other_index % 10) as u8, 1, 1), true));
        }
        assert_eq!(try_admit(&mut engine, &sign_message(1, 1, index), false), expected, "index is {index}");
    }
}

#[test]
fn early_rare_and_heavy_senders_messages_get_separate_groups() {
    const RARE_SENDER: u8 = 1;
    const HEAVY_SENDER: u8 = 2;
    let mut engine = start_engine(160, Default::default(), Default::default());
    engine.set_subscription(MemberId(1), true);
    (0..6).for_each(|index| assert!(try_admit(&mut engine, &sign_message(HEAVY_SENDER, 1, index), false)));
    for sender in 0..5 {
        let handle = engine.find_or_insert(create_reference(sender.into(), 1, 0), MemberId(0)).unwrap();
        engine.table[handle].is_rare = sender == RARE_SENDER;
        engine.announcer.unsent.push((handle, Votes::ECHO));
    }
    engine.send_frames();
    let (bytes, mut names) = (engine.output.transmits.pop().unwrap().bytes, Vec::new());
    assert_eq!(VoteFrame::decode(&bytes, &mut names).unwrap().group_sizes, [2, 1, 1, 1]);
    let senders: Vec<_> = names.iter().map(|name| name.sender().0 as u8).collect();
    assert_eq!(senders, [3, 4, 0, RARE_SENDER, HEAVY_SENDER]);
}

#[test]
fn busy_relay_serves_history_only_to_members_in_bulk_catch_up() {
    for (queue_ms, is_in_bulk_mode, expected) in
        [(20, false, true), (150, false, false), (150, true, true), (300, true, false)]
    {
        let (mut engine, message) = (start_engine(4, Default::default(), Default::default()), sign_message(2, 1, 0));
        engine.storage.append(Record::Message(&message));
        engine.peers.record_upload((engine.settings.uplink_bytes_per_second * queue_ms / 1000) as usize);
        engine.peers[MemberId(1)].has_unsubscribed = is_in_bulk_mode;
        engine.handle_pull(MemberId(1), vec![Target::Exact(message.header().reference())], false);
        assert_eq!(engine.output.transmits.pop().unwrap().class == Class::Pull, expected, "queue_ms is {queue_ms}");
    }
}

#[test]
fn vote_reply_keeps_an_equivocator_out_of_the_group_hash() {
    let mut engine = start_engine(4, Default::default(), Default::default());
    let [honest, contested] = [1, 2].map(|sender| sign_message(sender, 1, 0).header().clone());
    let evidence = Evidence { first: contested.clone(), second: contested.clone() };
    engine.evidence.insert(create_key(2).public_keys().signing, evidence);
    for header in [&honest, &contested] {
        let handle = engine.find_or_insert(header.reference(), MemberId(0)).unwrap();
        engine.table[handle].durable_votes = Votes::READY;
    }
    let query =
        VoteQuery { salt: Default::default(), slots: vec![honest.slot(), contested.slot()], is_explicit: false };
    engine.handle_packet(create_time(0), MemberId(3), Class::Control, Packet::VoteQuery(query).encode());
    let Some(Packet::VoteReply(reply)) = Packet::decode(&engine.output.transmits.pop().unwrap().bytes) else {
        panic!("the last packet is not a VoteReply");
    };
    assert_eq!(reply.votes, [Votes::READY, Votes::NONE]);
    assert_eq!(reply.hashes, [hash_group(reply.salt, &[honest.id().0])]);
    assert_eq!(reply.explicit, [(contested.reference(), Votes::READY)]);
}
