//! The answer to an initiation with another header version, an unknown sender or a wrong key.
//!
//! A rejection is not authenticated. It repeats the initiation's MAC, which only hosts on the path know. It sets
//! the cause that `Endpoint::list_unreachable_peers` gives, and may carry an [`Introduction`].

use std::time::Duration;

use nuhaven_proto::types::MemberId;

use crate::context::Context;
use crate::handshake::{LEGACY_HANDSHAKE_SIZE, MAC_SIZE, parse_header_version};
use crate::introduction::Introduction;
use crate::socket::Route;
use crate::wire;

/// An endpoint sends `REJECTION_BURST` rejections at once, and then one per `REJECTION_INTERVAL`.
const REJECTION_BURST: u32 = 100;
const REJECTION_INTERVAL: Duration = Duration::from_millis(10);

/// Answers `datagram` if it has the form of an initiation.
pub fn send_rejection(context: &mut Context, route: Route, datagram: &[u8], introduction: Option<Introduction>) {
    if parse_header_version(datagram, wire::INITIATION).is_some()
        && context.rejection_limit.try_take_token(context.now, REJECTION_INTERVAL, REJECTION_BURST)
    {
        context.batch.push_datagram(route, |output| {
            wire::write_header(output, wire::REJECTION, context.identity.id);
            output.extend_from_slice(&datagram[datagram.len() - MAC_SIZE..]);
            introduction.iter().for_each(|introduction| introduction.write_to(output));
        });
    }
}

/// Wire versions 2 to 7 answer only initiations of their own size. They reject this datagram as if it were the initiation
/// with `mac`, and later versions ignore it.
pub fn send_legacy_query(context: &mut Context, route: Route, mac: &[u8; MAC_SIZE]) {
    context.batch.push_datagram(route, |output| {
        wire::write_header(output, wire::INITIATION, context.identity.id);
        output.extend([0; LEGACY_HANDSHAKE_SIZE - wire::HEADER_SIZE - MAC_SIZE].iter().chain(mac));
    });
}

/// If `datagram` rejects an unanswered initiation, returns that initiation's peer, and the peer's header version and
/// introduction.
pub fn parse_rejection(context: &Context, datagram: &[u8]) -> Option<(MemberId, u8, Option<Introduction>)> {
    let (version, _) = wire::parse_type(datagram).filter(|(_, kind)| *kind == wire::REJECTION)?;
    let (mac, rest) = datagram.get(wire::HEADER_SIZE..)?.split_first_chunk::<MAC_SIZE>()?;
    Some((
        *context.initiations.get(mac)?,
        version,
        Introduction::parse(rest).filter(|_| version == wire::HEADER_VERSION),
    ))
}
