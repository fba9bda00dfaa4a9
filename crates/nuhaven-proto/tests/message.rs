//! The message encoding.

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::*;
use nuhaven_proto::types::{FederationId, KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};
use nuhaven_proto::verify::{BatchVerifier, Verifier};

fn create_reference(sender: u16, incarnation: u32, index: u32) -> MessageRef {
    MessageRef { slot: Slot { sender: MemberId(sender), seq: Seq::new(1, incarnation, index) }, id: MessageId([9; 32]) }
}

fn create_draft() -> Draft {
    Draft {
        federation: FederationId([3; 16]),
        slot: create_reference(4, 7, 2).slot,
        prev: Some(create_reference(4, 7, 1)),
        timestamp_micros: 123_456,
        content: Content {
            links: vec![create_reference(5, 1, 0), create_reference(6, 2, 3)],
            content_type: "text/plain".into(),
            key_hash: KeyHash::from_key(b"report-1"),
            payload: "road closed".into(),
            request_digest: None,
        },
    }
}

fn create_key() -> NodeKey {
    NodeKey::from_seed([1; 32])
}

fn sign_modified(modify: impl FnOnce(&mut Draft)) -> Result<Message, MessageError> {
    let mut draft = create_draft();
    modify(&mut draft);
    draft.sign(&create_key())
}

#[test]
fn format_is_stable_and_round_trips() {
    let (draft, message) = (create_draft(), sign_modified(|_| {}).unwrap());
    let header = message.header();
    assert_eq!((header.federation(), header.slot(), header.prev()), (draft.federation, draft.slot, draft.prev));
    assert_eq!((header.timestamp_micros(), message.to_content()), (draft.timestamp_micros, draft.content));
    assert_eq!(Header::decode(header.bytes().clone()), Ok(header.to_detached()));
    assert_eq!(blake3::hash(&header.bytes()[64..]), header.id().0);
    assert_eq!(&blake3::hash(message.bytes()).to_hex()[..16], "4cc367c61f795ef8");
}

#[test]
fn size_limits_are_exact() {
    let sign_with_sizes = |payload_size, link_count, content_type_size| {
        let result = sign_modified(|Draft { content, .. }| {
            content.payload = vec![0; payload_size].into();
            content.links = vec![create_reference(5, 1, 0); link_count];
            content.content_type = "a".repeat(content_type_size);
        });
        result.map(|message| message.bytes().len())
    };
    assert_eq!(sign_with_sizes(0, 0, 0), Ok(196));
    assert_eq!(sign_with_sizes(65_536, 64, 255), Ok(MAX_MESSAGE_SIZE));
    assert_eq!(sign_with_sizes(65_537, 0, 0), Err(MessageError::PayloadSize(65_537)));
    assert_eq!(sign_with_sizes(0, 65, 0), Err(MessageError::LinkCount(65)));
    assert_eq!(sign_with_sizes(0, 0, 256), Err(MessageError::ContentType(256)));
    assert_eq!(sign_modified(|draft| draft.content.content_type = "a\r\nb".into()), Err(MessageError::ContentType(4)));
}

#[test]
fn prev_must_precede_the_slot_in_the_same_sender_chain() {
    for (index, prev, is_valid) in [
        (0, None, true),
        (0, Some(create_reference(4, 6, 9)), true),
        (0, Some(create_reference(4, 7, 0)), false),
        (0, Some(create_reference(3, 6, 9)), false),
        (2, None, false),
        (2, Some(create_reference(4, 7, 0)), false),
        (2, Some(create_reference(4, 6, 1)), false),
    ] {
        let slot = create_reference(4, 7, index).slot;
        let result = sign_modified(|draft| (draft.slot, draft.prev) = (slot, prev));
        assert_eq!(result.err(), (!is_valid).then_some(MessageError::Prev(slot)));
    }
}

#[test]
fn every_truncation_extension_and_flipped_bit_is_detected() {
    let bytes = sign_modified(|_| {}).unwrap().bytes().clone();
    let (mut verifier, key) = (BatchVerifier::new([0; 32]), create_key().public_keys().signing);
    let mut is_accepted = |bytes: Vec<u8>| {
        Message::decode(bytes.into()).is_ok_and(|message| {
            verifier.verify_payload(&message) && verifier.verify_signatures(&[(key, message.header())])[0]
        })
    };
    assert!(is_accepted(bytes.to_vec()) && !is_accepted([&bytes[..], &[0]].concat()));
    for bit in 0..bytes.len() * 8 {
        let mut corrupt = bytes.to_vec();
        corrupt[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_accepted(corrupt) && !is_accepted(bytes[..bit / 8].to_vec()), "bit {bit}");
    }
}
