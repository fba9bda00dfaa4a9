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
            attributes: Attributes::new([(1, &b"road/9"[..]), (200, b"")]).unwrap(),
        },
        request_digest: [8; 16],
        prior: Prior::Prev,
    }
}

fn create_key() -> NodeKey {
    NodeKey::from_seed([1; 32])
}

fn sign_carrier(original: &Message, modify: impl FnOnce(&mut CarrierDraft<'_>)) -> Result<Message, MessageError> {
    let (seq, prev) = (Seq::new(2, Seq::MIN_TERM, 0), Some(create_reference(4, 7, 1)));
    let mut draft = CarrierDraft { seq, prev, is_renumbered: false, original };
    modify(&mut draft);
    draft.sign(&create_key())
}

/// Encodes the fields of [`create_draft`] that format 1 has.
fn encode_format_1() -> Message {
    let message = sign_modified(|draft| draft.content.attributes = Attributes::default()).unwrap();
    let bytes = message.bytes();
    let header = [&[1], &bytes[65..154], &bytes[175..message.header().bytes().len()]].concat();
    let signature = create_key().sign(blake3::hash(&header).as_bytes());
    Message::decode([&signature[..], &header, &message.payload()].concat().into()).unwrap()
}

/// Release 0.7.0 wrote a hint for its relay trees at offset 155.
fn encode_release_0_7_0() -> Message {
    let message = sign_modified(|_| {}).unwrap();
    let mut bytes = message.bytes().to_vec();
    bytes[155] = 5;
    let signature = create_key().sign(blake3::hash(&bytes[64..message.header().bytes().len()]).as_bytes());
    bytes[..64].copy_from_slice(&signature);
    Message::decode(bytes.into()).unwrap()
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
    assert_eq!((header.prior(), header.request_digest()), (draft.prev, [8; 16]));
    assert_eq!(Vec::from_iter(header.attributes().iter()), [(1, &b"road/9"[..]), (200, b"")]);
    let released = encode_release_0_7_0();
    assert_eq!(&blake3::hash(released.bytes()).to_hex()[..16], "d6d67de97dc46680");
    assert_eq!(released.to_content(), message.to_content());
}

#[test]
fn format_1_decodes_and_is_carried_only_with_a_new_seq() {
    let (draft, message) = (create_draft(), encode_format_1());
    assert_eq!(&blake3::hash(message.bytes()).to_hex()[..16], "4cc367c61f795ef8");
    assert!(message.header().is_format_1());
    assert_eq!((message.header().prev(), message.header().prior()), (draft.prev, draft.prev));
    assert_eq!(message.to_content(), Content { attributes: Attributes::default(), ..draft.content });
    assert!(matches!(sign_carrier(&message, |_| {}), Err(MessageError::Kind(_))));
    assert_eq!(sign_carrier(&message, |carrier| carrier.is_renumbered = true).unwrap().to_original(), message);
}

#[test]
fn carrier_has_its_own_slot_and_the_fields_of_its_original() {
    let original = encode_release_0_7_0();
    let carrier = sign_carrier(&original, |carrier| carrier.prev = None).unwrap();
    let header = carrier.header();
    assert_eq!((header.slot().seq, header.prev()), (Seq::new(2, Seq::MIN_TERM, 0), None));
    assert_eq!((header.origin(), header.prior()), (original.header().reference(), original.header().prev()));
    assert!(header.is_carrier() && !header.is_renumbered() && header.id() != original.header().id());
    assert_eq!((carrier.to_content(), carrier.to_original()), (original.to_content(), original));
    assert_eq!(&blake3::hash(carrier.bytes()).to_hex()[..16], "57d079dca7e3ae92");
}

#[test]
fn slot_determines_the_kind_of_message() {
    let original = sign_modified(|_| {}).unwrap();
    let is_kind_error = |result| matches!(result, Err(MessageError::Kind(_)));
    for seq in [Seq::new(2, Seq::MIN_TERM + 1, 0), Seq::new(2, 8, 0), Seq::new(0, Seq::MIN_TERM, 0)] {
        assert!(is_kind_error(sign_carrier(&original, |carrier| (carrier.seq, carrier.prev) = (seq, None))), "{seq:?}");
    }
    let slot = create_reference(4, Seq::MIN_TERM, 0).slot;
    assert!(is_kind_error(sign_modified(|draft| (draft.slot, draft.prev) = (slot, None))));
    let carrier = sign_carrier(&original, |_| {}).unwrap();
    let nested = sign_carrier(&carrier, |outer| outer.seq = Seq::new(3, Seq::MIN_TERM, 0));
    assert_eq!(nested, Err(MessageError::Version(130)));
}

#[test]
fn prior_differs_from_prev_only_at_the_start_of_a_chain() {
    let carrier = create_reference(4, Seq::MIN_TERM, 3);
    let first = create_reference(4, Seq::MIN_TERM + 1, 0);
    let [earlier, foreign] = [4, 5].map(|sender| Some(create_reference(sender, 7, 1)));
    for (slot, prev, prior, expected) in [
        (first.slot, carrier, Prior::Other(earlier), Some(earlier)),
        (first.slot, carrier, Prior::Other(None), Some(None)),
        (first.slot, carrier, Prior::Prev, None),
        (first.slot, carrier, Prior::Other(foreign), None),
        (first.slot, carrier, Prior::Other(Some(first)), None),
        (first.slot.with_index(1), first, Prior::Other(earlier), None),
    ] {
        let result = sign_modified(|draft| (draft.slot, draft.prev, draft.prior) = (slot, Some(prev), prior));
        assert_eq!(result.map(|message| message.header().prior()), expected.ok_or(MessageError::Prior(slot)));
    }
}

#[test]
fn attributes_must_be_whole_ascending_and_within_their_limit() {
    assert!(Attributes::new([(0, &[0; MAX_ATTRIBUTES_SIZE - 3][..])]).is_ok());
    assert!(Attributes::new([(0, &[0; MAX_ATTRIBUTES_SIZE - 2][..])]).is_err());
    assert!(Attributes::new([(0, &[0; 65_536][..])]).is_err());
    for bytes in [&[2, 0, 0, 1, 0, 0][..], &[1, 0, 0, 1, 0, 0], &[1, 2, 0, 7], &[1, 0]] {
        assert_eq!(Attributes::try_from(bytes::Bytes::from(bytes)), Err(MessageError::Attributes(bytes.len())));
    }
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
    assert_eq!(sign_with_sizes(0, 0, 0), Ok(229));
    let largest = sign_modified(|Draft { slot, prev, prior, content, .. }| {
        (*slot, *prev) = (slot.chain(), Some(create_reference(4, 6, 0)));
        *prior = Prior::Other(*prev);
        (content.payload, content.content_type) = (vec![0; 65_536].into(), "a".repeat(255));
        content.links = vec![create_reference(5, 1, 0); 64];
        content.attributes = Attributes::new([(0, &[0; MAX_ATTRIBUTES_SIZE - 3][..])]).unwrap();
    });
    assert_eq!(sign_carrier(&largest.unwrap(), |_| {}).unwrap().bytes().len(), MAX_MESSAGE_SIZE);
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
    let original = sign_modified(|_| {}).unwrap();
    for message in [sign_carrier(&original, |_| {}).unwrap(), original, encode_format_1()] {
        assert_changes_are_detected(message.bytes());
    }
}

fn assert_changes_are_detected(bytes: &[u8]) {
    let (mut verifier, key) = (BatchVerifier::new([0; 32]), create_key().public_keys().signing);
    let mut is_accepted = |bytes: Vec<u8>| {
        Message::decode(bytes.into()).is_ok_and(|message| {
            verifier.verify_payload(&message) && verifier.verify_signatures(&[(key, message.header())])[0]
        })
    };
    assert!(is_accepted(bytes.to_vec()) && !is_accepted([bytes, &[0]].concat()));
    for bit in 0..bytes.len() * 8 {
        let mut corrupt = bytes.to_vec();
        corrupt[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_accepted(corrupt) && !is_accepted(bytes[..bit / 8].to_vec()), "bit {bit}");
    }
}
