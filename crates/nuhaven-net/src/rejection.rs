//! The answer to an initiation with another wire version, an unknown sender or a wrong key.
//!
//! A rejection is not authenticated. It repeats the initiation's MAC, which only hosts on the path know, and it
//! changes nothing except the cause that `Endpoint::list_unreachable_peers` gives.

use std::time::Duration;

use nuhaven_proto::types::MemberId;

use crate::context::Context;
use crate::handshake::{HANDSHAKE_SIZE, MAC_SIZE};
use crate::socket::Route;
use crate::wire;

/// An endpoint sends `REJECTION_BURST` rejections at once, and then one per `REJECTION_INTERVAL`.
const REJECTION_BURST: u32 = 100;
const REJECTION_INTERVAL: Duration = Duration::from_millis(10);

/// Answers `datagram` if it has the form of an initiation.
pub fn send_rejection(context: &mut Context, route: Route, datagram: &[u8]) {
    if datagram.len() == HANDSHAKE_SIZE
        && matches!(wire::parse_type(datagram), Some((_, wire::INITIATION)))
        && context.rejection_limit.try_take_token(context.now, REJECTION_INTERVAL, REJECTION_BURST)
    {
        context.batch.push_datagram(route, |output| {
            wire::write_header(output, wire::REJECTION, context.identity.id);
            output.extend_from_slice(&datagram[HANDSHAKE_SIZE - MAC_SIZE..]);
        });
    }
}

/// If `datagram` rejects an unanswered initiation, returns that initiation's peer and the peer's wire version.
pub fn parse_rejection(context: &Context, datagram: &[u8]) -> Option<(MemberId, u8)> {
    let (version, _) = wire::parse_type(datagram).filter(|(_, kind)| *kind == wire::REJECTION)?;
    Some((*context.initiations.get(datagram.get(wire::HEADER_SIZE..)?)?, version))
}
