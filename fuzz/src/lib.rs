//! A fixed federation for the fuzz targets.

use std::sync::LazyLock;

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Content, Draft, Message, MessageError};
use nuhaven_proto::roster::{Budget, Member, Quota, RosterHistory, SignedRoster};
use nuhaven_proto::types::{KeyHash, MessageRef, Slot};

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
    Draft { federation, slot, prev, timestamp_micros: 0, content }.sign(&KEYS[slot.sender.index()])
}
