//! The answer to an initiation with another wire version, an unknown sender or a wrong key.
//!
//! A rejection is not authenticated. It repeats the initiation's MAC, which only hosts on the path know. It sets
//! the cause that `Endpoint::list_unreachable_peers` gives, and may carry an [`Introduction`].

use std::time::Duration;

use nuhaven_proto::types::MemberId;

use crate::context::Context;
use crate::handshake::{HANDSHAKE_SIZE, MAC_SIZE};
use crate::introduction::Introduction;
use crate::socket::Route;
use crate::wire;

/// An endpoint sends `REJECTION_BURST` rejections at once, and then one per `REJECTION_INTERVAL`.
const REJECTION_BURST: u32 = 100;
const REJECTION_INTERVAL: Duration = Duration::from_millis(10);

/// Answers `datagram` if it has the form of an initiation.
pub fn send_rejection(context: &mut Context, route: Route, datagram: &[u8], introduction: Option<Introduction>) {
    if datagram.len() == HANDSHAKE_SIZE
        && matches!(wire::parse_type(datagram), Some((_, wire::INITIATION)))
        && context.rejection_limit.try_take_token(context.now, REJECTION_INTERVAL, REJECTION_BURST)
    {
        context.batch.push_datagram(route, |output| {
            wire::write_header(output, wire::REJECTION, context.identity.id);
            output.extend_from_slice(&datagram[HANDSHAKE_SIZE - MAC_SIZE..]);
            introduction.iter().for_each(|introduction| introduction.write_to(output));
        });
    }
}

/// If `datagram` rejects an unanswered initiation, returns that initiation's peer, and the peer's wire version and
/// introduction.
pub fn parse_rejection(context: &Context, datagram: &[u8]) -> Option<(MemberId, u8, Option<Introduction>)> {
    let (version, _) = wire::parse_type(datagram).filter(|(_, kind)| *kind == wire::REJECTION)?;
    let (mac, rest) = datagram.get(wire::HEADER_SIZE..)?.split_first_chunk::<MAC_SIZE>()?;
    Some((*context.initiations.get(mac)?, version, Introduction::parse(rest).filter(|_| version == wire::VERSION)))
}
