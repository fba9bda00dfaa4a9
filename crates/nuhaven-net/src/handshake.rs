//! The Noise handshake, and the MAC that filters handshake datagrams before any per-handshake key exchange.
//!
//! Both Noise messages carry their sender's [`Version`], which the handshake hash covers. No failure makes a node offer a
//! lower version, so a third party cannot cause a downgrade.

use std::{sync::Arc, time::Duration};

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::{FederationId, MemberId};
use nuhaven_proto::version::Version;

use crate::cipher::Cipher;
use crate::entropy::Entropy;
use crate::wire;
use crate::x25519::{HandshakeKeys, KeyPair, StaticKeys};

const NOISE_PROTOCOL: &str = "Noise_KK_25519_AESGCM_SHA256";
/// An ephemeral key, the payload and its tag.
const NOISE_MESSAGE_SIZE: usize = 32 + wire::VERSION_SIZE + 16;
pub const MAC_SIZE: usize = 16;
const TIMESTAMP_SIZE: usize = 8;
const NOISE_OFFSET: usize = wire::HEADER_SIZE + TIMESTAMP_SIZE;
/// Size of both datagrams, so a response does not amplify an initiation.
pub const HANDSHAKE_SIZE: usize = NOISE_OFFSET + NOISE_MESSAGE_SIZE + MAC_SIZE;
/// The size in wire versions 1 to 7.
pub const LEGACY_HANDSHAKE_SIZE: usize = HANDSHAKE_SIZE - wire::VERSION_SIZE;

/// Returns the header version of `datagram`, if it has the type and the size of a handshake datagram of `kind`.
pub fn parse_header_version(datagram: &[u8], kind: u8) -> Option<u8> {
    let (version, actual_kind) = wire::parse_type(datagram)?;
    let size = if version < wire::HEADER_VERSION { LEGACY_HANDSHAKE_SIZE } else { HANDSHAKE_SIZE };
    (actual_kind == kind && datagram.len() == size).then_some(version)
}

/// Returns a new datagram that opens a session with `peer`, or `None` if `peer` is not an active member.
///
/// An [`Endpoint`](crate::Endpoint) sends these by itself. Load tests use this function to exercise the rate limits.
pub fn create_initiation(key: &NodeKey, own_id: MemberId, roster: &Roster, peer: MemberId) -> Option<Vec<u8>> {
    let mut identity = Identity::new(key, own_id, roster.federation, Entropy::System);
    let peer_key = PeerKey::new(&identity, peer, roster.get_active(peer)?.keys.transport)?;
    Some(Initiator::new(&mut identity, &peer_key, Duration::ZERO)?.datagram)
}

/// This node's side of every handshake.
pub struct Identity {
    pub id: MemberId,
    federation: FederationId,
    key_pair: Arc<KeyPair>,
    pub entropy: Entropy,
    pub version: Version,
}

impl Identity {
    pub fn new(key: &NodeKey, id: MemberId, federation: FederationId, entropy: Entropy) -> Self {
        Self { id, federation, key_pair: KeyPair::new(key.transport_secret()), entropy, version: Version::CURRENT }
    }
}

/// A peer's static key, and the MAC key that only this pair of members can derive.
pub struct PeerKey {
    id: MemberId,
    static_keys: StaticKeys,
    mac_key: [u8; 32],
}

/// A handshake datagram with a valid MAC. It may be a replay.
pub struct HandshakeMessage<'a> {
    /// The initiator's clock in microseconds, which the response repeats.
    pub timestamp: u64,
    noise_message: &'a [u8],
}

impl HandshakeMessage<'_> {
    fn read_version(&self, state: &mut snow::HandshakeState) -> Option<Version> {
        let mut payload = [0; wire::VERSION_SIZE];
        let size = state.read_message(self.noise_message, &mut payload).ok()?;
        (size == payload.len()).then(|| wire::parse_version(payload))
    }
}

/// The result of a handshake.
pub struct Outcome {
    pub cipher: Cipher,
    pub peer_version: Version,
}

impl PeerKey {
    /// Costs one X25519 operation. Returns `None` if `public_key` has low order.
    pub fn new(identity: &Identity, id: MemberId, public_key: [u8; 32]) -> Option<Self> {
        let static_keys = StaticKeys::new(&identity.key_pair, public_key)?;
        let key_material = [&static_keys.shared_secret[..], &identity.federation.0].concat();
        // The context string is the same in every wire version.
        let mac_key = blake3::derive_key("nuhaven 1 handshake mac", &key_material);
        Some(Self { id, static_keys, mac_key })
    }

    pub fn verify_datagram<'a>(&self, datagram: &'a [u8]) -> Option<HandshakeMessage<'a>> {
        let (content, mac) = datagram.split_last_chunk::<MAC_SIZE>()?;
        aws_lc_rs::constant_time::verify_slices_are_equal(&self.compute_mac(content), mac).ok()?;
        let (timestamp, noise_message) = content.get(wire::HEADER_SIZE..)?.split_first_chunk()?;
        Some(HandshakeMessage { timestamp: u64::from_le_bytes(*timestamp), noise_message })
    }

    /// Also responds if there is no common wire version, so that the initiator learns this node's.
    pub fn create_response(
        &self,
        identity: &mut Identity,
        initiation: &HandshakeMessage<'_>,
    ) -> Option<(Vec<u8>, Outcome)> {
        let mut state = self.build_state(identity, false, initiation.timestamp).ok()?;
        let peer_version = initiation.read_version(&mut state)?;
        let datagram = self.write_datagram(identity, wire::RESPONSE, initiation.timestamp, &mut state)?;
        Some((datagram, Outcome { cipher: Cipher::new(identity.id, &mut state), peer_version }))
    }

    fn build_state(
        &self,
        identity: &mut Identity,
        is_initiator: bool,
        timestamp: u64,
    ) -> Result<snow::HandshakeState, snow::Error> {
        let ids =
            if is_initiator { [identity.id, self.id] } else { [self.id, identity.id] }.map(|id| id.0.to_le_bytes());
        let prologue = [
            &b"nuhaven"[..],
            &[wire::HEADER_VERSION],
            &identity.federation.0,
            ids.as_flattened(),
            &timestamp.to_le_bytes(),
        ]
        .concat();
        let keys = HandshakeKeys {
            static_keys: self.static_keys.clone(),
            ephemeral_secret: identity.entropy.generate_bytes(),
        };
        let builder = snow::Builder::with_resolver(NOISE_PROTOCOL.parse()?, Box::new(keys))
            .prologue(&prologue)?
            .local_private_key(self.static_keys.own_secret())?
            .remote_public_key(&self.static_keys.peer_public_key)?;
        if is_initiator { builder.build_initiator() } else { builder.build_responder() }
    }

    fn write_datagram(
        &self,
        identity: &Identity,
        datagram_type: u8,
        timestamp: u64,
        state: &mut snow::HandshakeState,
    ) -> Option<Vec<u8>> {
        let mut datagram = Vec::with_capacity(HANDSHAKE_SIZE);
        wire::write_header(&mut datagram, datagram_type, identity.id);
        datagram.extend(timestamp.to_le_bytes());
        datagram.resize(NOISE_OFFSET + NOISE_MESSAGE_SIZE, 0);
        let mut payload = [0; wire::VERSION_SIZE];
        wire::write_version(&mut payload, identity.version);
        state.write_message(&payload, &mut datagram[NOISE_OFFSET..]).ok()?;
        datagram.extend(self.compute_mac(&datagram));
        Some(datagram)
    }

    fn compute_mac(&self, content: &[u8]) -> [u8; MAC_SIZE] {
        let hash = blake3::keyed_hash(&self.mac_key, content);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}

/// An initiation that awaits its response.
pub struct Initiator {
    pub datagram: Vec<u8>,
    pub timestamp: u64,
    state: snow::HandshakeState,
}

impl Initiator {
    pub fn new(identity: &mut Identity, peer_key: &PeerKey, now: Duration) -> Option<Self> {
        // A wrong wall clock only moves this node's initiations to the responder's second rate limit.
        let timestamp = identity.entropy.get_timestamp(now);
        let mut state = peer_key.build_state(identity, true, timestamp).ok()?;
        let datagram = peer_key.write_datagram(identity, wire::INITIATION, timestamp, &mut state)?;
        Some(Self { datagram, timestamp, state })
    }

    pub fn get_mac(&self) -> &[u8; MAC_SIZE] {
        self.datagram.last_chunk().expect("an initiation ends with its MAC")
    }

    pub fn complete_handshake(mut self, identity: &Identity, response: &HandshakeMessage<'_>) -> Option<Outcome> {
        let peer_version = response.read_version(&mut self.state)?;
        Some(Outcome { cipher: Cipher::new(identity.id, &mut self.state), peer_version })
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Returns the identity of member `index` (0 or 1) and its key for the other one.
    pub fn create_side(index: u8) -> (Identity, PeerKey) {
        let identity = Identity::new(
            &NodeKey::from_seed([index; 32]),
            MemberId(index.into()),
            FederationId::default(),
            Entropy::System,
        );
        let public_key = NodeKey::from_seed([1 - index; 32]).public_keys().transport;
        let peer_key = PeerKey::new(&identity, MemberId((1 - index).into()), public_key).unwrap();
        (identity, peer_key)
    }

    pub fn create_ciphers() -> [Cipher; 2] {
        let [(mut first, first_key), (mut second, second_key)] = [0, 1].map(create_side);
        let initiator = Initiator::new(&mut first, &first_key, Duration::ZERO).unwrap();
        let initiation = second_key.verify_datagram(&initiator.datagram).unwrap();
        let (response, outcome) = second_key.create_response(&mut second, &initiation).unwrap();
        [initiator.complete_handshake(&first, &first_key.verify_datagram(&response).unwrap()).unwrap(), outcome]
            .map(|outcome| outcome.cipher)
    }

    #[test]
    fn handshake_agrees_with_the_default_back_end_of_snow() {
        let (mut identity, peer_key) = create_side(0);
        let mut initiator = Initiator::new(&mut identity, &peer_key, Duration::ZERO).unwrap();
        let prologue = [&b"nuhaven\x08"[..], &[0; 16], &[0, 0, 1, 0], &initiator.timestamp.to_le_bytes()].concat();
        let (secret, public_key) =
            (NodeKey::from_seed([1; 32]).transport_secret(), NodeKey::from_seed([0; 32]).public_keys().transport);
        let builder = snow::Builder::new(NOISE_PROTOCOL.parse().unwrap()).prologue(&prologue).unwrap();
        let builder = builder.local_private_key(&secret).unwrap().remote_public_key(&public_key).unwrap();
        let (mut responder, mut response) = (builder.build_responder().unwrap(), [0; NOISE_MESSAGE_SIZE]);
        let initiation = &initiator.datagram[NOISE_OFFSET..][..NOISE_MESSAGE_SIZE];
        let mut payload = [0; wire::VERSION_SIZE];
        responder.read_message(initiation, &mut payload).unwrap();
        assert_eq!(wire::parse_version(payload), Version::CURRENT);
        responder.write_message(&[8, 9, 1, 0, 2, 0, 3, 1], &mut response).unwrap();
        let message = HandshakeMessage { timestamp: initiator.timestamp, noise_message: &response };
        let Version { release, min_wire_version, max_wire_version } =
            message.read_version(&mut initiator.state).unwrap();
        assert_eq!((release.to_string().as_str(), min_wire_version, max_wire_version), ("1.2.259", 8, 9));
        assert_eq!(initiator.state.dangerously_get_raw_split(), responder.dangerously_get_raw_split());
        let other = Initiator::new(&mut identity, &peer_key, Duration::ZERO).unwrap();
        assert_ne!(initiation[..32], other.datagram[NOISE_OFFSET..][..32], "an ephemeral key was reused");
    }

    /// The MAC is recomputed, so only Noise can detect the change.
    #[test]
    fn altered_version_fails_the_handshake_in_either_direction() {
        let [(mut first, first_key), (mut second, second_key)] = [0, 1].map(create_side);
        for offset in (NOISE_OFFSET + 32..).take(wire::VERSION_SIZE) {
            let alter_datagram = |datagram: &[u8]| {
                let mut content = datagram[..HANDSHAKE_SIZE - MAC_SIZE].to_vec();
                content[offset] ^= 1;
                [&content[..], &first_key.compute_mac(&content)].concat()
            };
            let initiator = Initiator::new(&mut first, &first_key, Duration::ZERO).unwrap();
            let mut respond_to = |datagram: &[u8]| {
                second_key.create_response(&mut second, &second_key.verify_datagram(datagram).unwrap())
            };
            assert!(respond_to(&alter_datagram(&initiator.datagram)).is_none());
            let response = alter_datagram(&respond_to(&initiator.datagram).unwrap().0);
            assert!(initiator.complete_handshake(&first, &first_key.verify_datagram(&response).unwrap()).is_none());
        }
    }

    #[test]
    fn low_order_roster_key_is_refused() {
        assert!(PeerKey::new(&create_side(0).0, MemberId(1), [0; 32]).is_none());
    }
}
