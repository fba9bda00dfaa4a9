//! A received message, which `payloads` verifies and `relay` may queue.

use crate::message::Message;
use crate::types::{Class, MemberId};

pub struct Arrival {
    pub peer: MemberId,
    /// [`Class::Shard`] if it was decoded, which includes the check of its payload.
    pub class: Class,
    /// The member that is banned if it is invalid.
    pub culprit: Option<MemberId>,
    pub signing_key: [u8; 32],
    /// The key that signs the original, which a carrier may have under an older roster version.
    pub origin_key: [u8; 32],
    pub message: Message,
}
