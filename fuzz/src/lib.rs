//! A fixed federation for the fuzz targets, and their checks of a message.

pub mod documents;

use std::sync::LazyLock;

use bytes::Bytes;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Content, Draft, Header, Message, MessageError};
use nuhaven_proto::roster::{Budget, Member, Quota, RosterHistory, SignedRoster};
use nuhaven_proto::types::MAX_PACKET_SIZE;
use nuhaven_proto::types::{KeyHash, MessageRef, Seq, Slot};
use nuhaven_proto::wire::{Offer, ShardEntries, ShardPackets};

pub const MEMBER_COUNT: usize = 5;
pub const AUTHORITY_SEED: [u8; 32] = [255; 32];

pub static KEYS: LazyLock<[NodeKey; MEMBER_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| NodeKey::from_seed([index as u8; 32])));

pub static ROSTERS: LazyLock<RosterHistory> = LazyLock::new(|| {
    let members = KEYS.iter().zip(1..).map(|(key, port)| {
        Member::new(format!("node-{port}"), key.public_keys(), vec![format!("127.0.0.1:{port}")], Quota::DEFAULT)
    });
    let roster = SignedRoster::create_single_authority(AUTHORITY_SEED, members.collect(), Budget::DEFAULT);
    RosterHistory::new(roster.unwrap(), &[]).unwrap()
});

/// Signs a message whose payload and idempotency key derive from `tag`.
pub fn sign_message(
    slot: Slot,
    prev: Option<MessageRef>,
    links: Vec<MessageRef>,
    tag: u8,
) -> Result<Message, MessageError> {
    let content = Content { links, key_hash: KeyHash([tag; 16]), payload: vec![tag].into(), ..Content::default() };
    let federation = ROSTERS.current().roster().federation;
    Draft { federation, slot, prev, content, ..Draft::default() }.sign(&KEYS[slot.sender.index()])
}

/// Maps a byte to one of two roster versions, four indexes and eight incarnations. Those are of message format 1, below
/// every term that an engine chooses, or above them.
pub fn select_seq(selector: u8) -> Seq {
    const INCARNATIONS: [u32; 8] =
        [1, Seq::MIN_TERM, Seq::MIN_TERM + 1, u32::MAX - 4, u32::MAX - 3, u32::MAX - 2, u32::MAX - 1, u32::MAX];
    Seq::new(1 + u16::from(selector >> 5 & 1), INCARNATIONS[usize::from(selector & 7)], u32::from(selector >> 3 & 3))
}

/// Decodes `bytes` in every way, and asserts what the engine relies on.
pub fn check_encoding(bytes: Bytes) {
    if let Ok(header) = Header::decode(bytes.clone()) {
        let (slot, original) = (header.slot(), header.to_original());
        let is_before = |earlier: MessageRef, slot: Slot| earlier.slot.sender == slot.sender && earlier.slot < slot;
        assert!(header.prev().is_none_or(|prev| is_before(prev, slot)));
        assert!(header.prior().is_none_or(|prior| is_before(prior, original.slot())));
        assert!(!original.is_carrier() && (original.is_format_1() || !original.slot().seq.is_carrier()));
        if header.is_carrier() {
            assert!(slot.seq.is_carrier() && is_before(header.origin(), slot.chain()));
            assert!(header.federation() == original.federation() && (header.is_renumbered() || !header.is_format_1()));
        }
        assert_eq!(header.request_digest(), original.request_digest());
        assert_eq!(Header::decode(original.bytes().clone()), Ok(original));
        assert_eq!(Header::decode(header.bytes().clone()), Ok(header));
    }
    if let Some(offer) = Offer::decode(&bytes) {
        assert_eq!(offer.encode(), bytes);
        assert!(offer.descriptor.first <= offer.descriptor.last());
    }
    if let Some(mut entries) = ShardEntries::decode(&bytes).filter(|_| bytes.len() <= MAX_PACKET_SIZE) {
        let (mut packets, version) = (ShardPackets::default(), entries.roster_version);
        entries.by_ref().for_each(|entry| packets.push_entry(version, entry));
        assert!(packets.into_packets().all(|packet| packet == bytes[..bytes.len() - entries.rest.len()]));
    }
    if let Ok(message) = Message::decode(bytes) {
        assert_eq!(message.to_content().check_limits(), Ok(()));
        assert_eq!(Message::decode(message.to_original().bytes().clone()), Ok(message.to_original()));
    }
}
