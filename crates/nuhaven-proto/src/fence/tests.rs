use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::*;
use crate::durability::Durability;
use crate::roster::{Role, Roster};
use crate::storage::Recovered;
use crate::test_support::{NullStorage, create_key, create_roster, create_slot};
use crate::types::MessageId;

const SENDER: MemberId = MemberId(0);

fn create_update(index: u32) -> MessageRef {
    MessageRef { slot: create_slot(0, 1, index), id: MessageId([index as u8; 32]) }
}

fn sign_request(term: u32, nonce: u64, tip: Option<MessageRef>) -> SignedRequest {
    FenceRequest { term, nonce, roster_version: 1, timestamp_micros: 0, tip }
        .sign(FederationId::default(), &create_key(0))
}

fn create_reply(roster_version: u16, accepted: Option<SignedRequest>, slots: &[MessageRef]) -> FenceReply {
    FenceReply { nonce: 1, roster_version, accepted, previous: None, slots: slots.to_vec() }
}

/// Ten members have a quorum of seven.
fn start_proposer(request: SignedRequest) -> Proposer {
    let mut proposer = Proposer::default();
    proposer.set_roster(&create_roster(10));
    proposer.apply_step(FenceStep::Send(request, 1));
    proposer
}

fn poll_members(proposer: &mut Proposer, now_ms: u64, durable_batch: u64, is_overdue: bool) -> Vec<u16> {
    let requests = proposer.poll_requests(Duration::from_millis(now_ms), Duration::ZERO, durable_batch, is_overdue);
    requests.into_iter().flat_map(|(_, members)| members).map(|member| member.0).collect()
}

#[test]
fn request_is_valid_only_for_its_key_federation_and_sender() {
    let (signed, key) = (sign_request(4, 1, Some(create_update(0))), create_key(0).public_keys().signing);
    assert!(signed.is_valid(FederationId::default(), SENDER, key));
    assert!(!signed.is_valid(FederationId([1; 16]), SENDER, key));
    assert!(!signed.is_valid(FederationId::default(), MemberId(1), key));
    assert!(!signed.is_valid(FederationId::default(), SENDER, create_key(1).public_keys().signing));
    let raised = SignedRequest { request: FenceRequest { term: 6, ..signed.request }, ..signed };
    assert!(!raised.is_valid(FederationId::default(), SENDER, key));
}

#[test]
fn acceptor_promises_a_term_to_one_process_and_starts_over_for_a_new_key() {
    let (mut acceptor, mut durability) =
        (Acceptor::new(&Recovered::default()), Durability::<()>::new(Box::<NullStorage>::default()));
    let (first, accept, second) =
        (sign_request(4, 1, None), sign_request(4, 1, Some(create_update(0))), sign_request(6, 2, None));
    let mut try_promise =
        |acceptor: &mut Acceptor, key: u8, signed| acceptor.try_promise(durability.log(), SENDER, [key; 32], signed);
    assert_eq!(try_promise(&mut acceptor, 0, first), Ok(()));
    assert_eq!(try_promise(&mut acceptor, 0, first), Ok(()));
    assert_eq!(try_promise(&mut acceptor, 0, sign_request(4, 9, None)), Err(first.into()));
    assert_eq!(try_promise(&mut acceptor, 0, sign_request(2, 1, None)), Err(first.into()));
    assert_eq!(try_promise(&mut acceptor, 0, accept), Ok(()));
    assert_eq!(acceptor.get_promise(SENDER, [0; 32]).unwrap().accepted, None);
    assert_eq!(try_promise(&mut acceptor, 0, second), Ok(()));
    assert_eq!(try_promise(&mut acceptor, 0, accept), Err(second.into()));
    assert_eq!(acceptor.get_promise(SENDER, [0; 32]).unwrap().previous, Some(accept));
    assert_eq!(try_promise(&mut acceptor, 1, first), Ok(()));
    assert_eq!(acceptor.get_promise(SENDER, [1; 32]).unwrap().previous, None);
}

#[test]
fn reply_counts_only_with_its_roster_version_and_its_messages() {
    let mut proposer = start_proposer(sign_request(8, 1, None));
    let (served, unserved) = (create_update(1), create_update(2));
    (0..5).for_each(|member| proposer.record_reply(MemberId(member), create_reply(1, None, &[])));
    proposer.record_reply(MemberId(5), create_reply(1, None, &[served]));
    proposer.record_reply(MemberId(6), create_reply(1, None, &[served, unserved]));
    proposer.record_reply(MemberId(7), create_reply(2, None, &[]));
    let highest = Some(Proposal { term: 2, update: Some(served) });
    let resolutions = BTreeMap::from([
        (Claim::Slot(served), Resolution::Held(highest)),
        (Claim::Slot(unserved), Resolution::Missing(Some(unserved))),
    ]);
    assert!(proposer.list_claims().iter().eq(resolutions.keys()));
    let count = proposer.count_replies(SENDER, 1, &resolutions);
    assert_eq!((count.has_replies, count.has_quorum, count.highest), (true, false, highest));
    assert_eq!(count.missing, BTreeMap::from([(unserved, vec![MemberId(6)])]));
    assert!(proposer.count_replies(SENDER, 2, &resolutions).has_quorum);
}

#[test]
fn term_outranks_origin_seq() {
    let [old, new] = [(2, 9), (4, 1)].map(|(term, index)| Proposal { term, update: Some(create_update(index)) });
    assert!(old < new && new < Proposal { update: old.update, ..new });
}

#[test]
fn accept_needs_a_quorum_of_acknowledgements() {
    let accept = sign_request(8, 1, Some(create_update(1)));
    let mut proposer = start_proposer(accept);
    (0..10).for_each(|member| proposer.record_reply(MemberId(member), create_reply(1, None, &[])));
    for member in 0..7 {
        assert!(!proposer.has_accept_quorum());
        proposer.record_reply(MemberId(member), create_reply(1, Some(accept), &[]));
    }
    assert!(proposer.has_accept_quorum());
}

#[test]
fn request_waits_for_its_sync_and_is_repeated_to_silent_and_added_members() {
    let prepare = sign_request(8, 1, None);
    let mut proposer = start_proposer(prepare);
    assert!(poll_members(&mut proposer, 0, 0, false).is_empty());
    assert_eq!(poll_members(&mut proposer, 0, 1, false).len(), 10);
    (0..9).for_each(|member| proposer.record_reply(MemberId(member), create_reply(1, None, &[])));
    proposer.apply_step(FenceStep::Finish(prepare));
    assert!(poll_members(&mut proposer, 249, 1, false).is_empty());
    assert_eq!(poll_members(&mut proposer, 250, 1, false), [9]);
    proposer.set_roster(&create_roster(11));
    assert_eq!(poll_members(&mut proposer, 251, 1, false), [10]);
    assert_eq!(poll_members(&mut proposer, 252, 1, true).len(), 11);
}

#[test]
fn observer_gets_no_request_and_its_reply_does_not_count() {
    let (accept, mut roster) = (sign_request(8, 1, Some(create_update(1))), Roster::clone(&create_roster(20)));
    (10..20).for_each(|index| Arc::make_mut(&mut roster.members[index]).role = Role::Observer);
    let mut proposer = start_proposer(accept);
    proposer.set_roster(&roster);
    proposer.repeat_request(MemberId(10));
    assert_eq!(poll_members(&mut proposer, 0, 1, false), Vec::from_iter(0..10));
    for member in (3..20).rev() {
        assert!(!proposer.has_accept_quorum());
        proposer.record_reply(MemberId(member), create_reply(1, Some(accept), &[]));
    }
    assert!(proposer.has_accept_quorum());
}
