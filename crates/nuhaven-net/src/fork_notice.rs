//! Shows a fork of the roster to nodes that cannot open a session, because one branch adds, revokes or rotates a key.
//!
//! A node whose handshake is rejected sends that peer a *fork notice* with its signed manifest. A peer that holds another
//! roster with that version answers with its own. The authorities' signatures prove the fork, so the sender need not be
//! known. A key that is derived from the federation id hides the manifest from other hosts, and keeps out their notices.

use bytes::Bytes;
use nuhaven_proto::roster::MAX_MANIFEST_SIZE;
use nuhaven_proto::types::{FederationId, MemberId};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::context::Context;
use crate::socket::Route;
use crate::wire;

/// The bytes of a manifest in one datagram, which then fits the smallest path MTU.
const FRAGMENT_SIZE: usize = 480;
const MAX_FRAGMENT_COUNT: usize = MAX_MANIFEST_SIZE.div_ceil(FRAGMENT_SIZE);

/// A received notice.
pub struct ForkNotice {
    pub manifest: Bytes,
    /// Absent in a reply, which gets no reply.
    pub(crate) reply_route: Option<Route>,
}

/// Holds one notice of each kind: to send, partly received, and received. Lost ones are repeated after the next rejection.
pub struct ForkNotices {
    key: LessSafeKey,
    /// Of the peers that have rejected a handshake, the next one after `last_recipient`.
    recipient: Option<(MemberId, Route)>,
    last_recipient: MemberId,
    partial: Option<(Route, Vec<u8>)>,
    pub received: Option<ForkNotice>,
}

impl ForkNotices {
    pub fn new(federation: FederationId) -> Self {
        let key = blake3::derive_key("nuhaven 1 fork notice", &federation.0);
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("the key has 32 bytes"));
        Self { key, recipient: None, last_recipient: MemberId(u16::MAX), partial: None, received: None }
    }

    /// The peers that reject handshakes get the notices in turn.
    pub fn handle_rejection(&mut self, id: MemberId, route: Route) {
        let get_rank = |id: MemberId| id.0.wrapping_sub(self.last_recipient.0).wrapping_sub(1);
        if self.recipient.is_none_or(|(recipient, _)| get_rank(id) < get_rank(recipient)) {
            self.recipient = Some((id, route));
        }
    }

    pub fn send_notice(&mut self, context: &mut Context, manifest: &[u8]) {
        if let Some((id, route)) = self.recipient.take() {
            self.last_recipient = id;
            self.send_fragments(context, route, false, manifest);
        }
    }

    pub fn send_fragments(&self, context: &mut Context, route: Route, is_reply: bool, manifest: &[u8]) {
        let count = manifest.len().div_ceil(FRAGMENT_SIZE) as u8;
        for (index, fragment) in (0..count).zip(manifest.chunks(FRAGMENT_SIZE)) {
            let (nonce, mut bytes) =
                (context.identity.entropy.generate_bytes(), [&[is_reply.into(), index, count], fragment].concat());
            let result =
                self.key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes);
            result.expect("a fragment is within the size limit of AES-GCM");
            context.batch.push_datagram(route, |output| {
                wire::write_header(output, wire::FORK_NOTICE, context.identity.id);
                output.extend(nonce.into_iter().chain(bytes));
            });
        }
    }

    /// Returns `None` if the datagram is not the next fragment of a notice.
    pub fn handle_datagram(&mut self, route: Route, datagram: &[u8]) -> Option<()> {
        let (nonce, ciphertext) = datagram.get(wire::HEADER_SIZE..)?.split_first_chunk::<NONCE_LEN>()?;
        let mut bytes = ciphertext.to_vec();
        let plaintext = self.key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), &mut bytes).ok()?;
        let (&[is_reply, index, count], fragment) = plaintext.split_first_chunk()?;
        if usize::from(count) > MAX_FRAGMENT_COUNT || index >= count || fragment.len() > FRAGMENT_SIZE {
            return None;
        }
        if index == 0 {
            self.partial = Some((route, Vec::new()));
        }
        let offset = usize::from(index) * FRAGMENT_SIZE;
        let (_, manifest) =
            self.partial.as_mut().filter(|(source, bytes)| *source == route && bytes.len() == offset)?;
        manifest.extend_from_slice(fragment);
        if index + 1 == count {
            let manifest = self.partial.take()?.1.into();
            self.received = Some(ForkNotice { manifest, reply_route: (is_reply == 0).then_some(route) });
        }
        Some(())
    }
}
