//! An endpoint on an in-memory socket, which receives raw datagrams and a member's encrypted plaintexts.
#![no_main]

// The member's side of the session uses the transport's private modules.
#[allow(dead_code)]
#[path = "../../crates/nuhaven-net/src/cipher.rs"]
mod cipher;
#[allow(dead_code)]
#[path = "../../crates/nuhaven-net/src/entropy.rs"]
mod entropy;
#[allow(dead_code)]
#[path = "../../crates/nuhaven-net/src/handshake.rs"]
mod handshake;
#[allow(dead_code)]
#[path = "../../crates/nuhaven-net/src/wire.rs"]
mod wire;
#[allow(dead_code)]
#[path = "../../crates/nuhaven-net/src/x25519.rs"]
mod x25519;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use arbitrary::Arbitrary;
use handshake::{Identity, Initiator, Outcome, PeerKey};
use nuhaven_fuzz::{KEYS, ROSTERS};
use nuhaven_net::{Config, Datagrams, Endpoint, Socket};
use nuhaven_proto::types::{MAX_PACKET_SIZE, MemberId, Transmit};
use nuhaven_proto::version::Version;

const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 2);
const PEER: MemberId = MemberId(1);

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    ReceiveRaw(&'a [u8]),
    ReceiveEncrypted(&'a [u8]),
    Handshake { version: [u8; wire::VERSION_SIZE] },
    Send { class_index: u8, size: u16 },
    Wait { milliseconds: u16 },
}

struct MemorySocket {
    incoming: Receiver<Vec<u8>>,
    outgoing: Sender<Vec<u8>>,
}

impl Socket for MemorySocket {
    fn send(&mut self, _now: Duration, batch: &[Datagrams<'_>]) {
        batch.iter().flat_map(Datagrams::iter).for_each(|datagram| self.outgoing.send(datagram.to_vec()).unwrap());
    }

    fn receive(&mut self, _now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
        self.incoming.try_iter().for_each(|datagram| handler(&[Datagrams::from_single(ADDRESS, &datagram)]));
        false
    }

    fn local_address(&self) -> SocketAddr {
        SocketAddr::new(ADDRESS.ip(), 1)
    }

    fn readable_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let roster = ROSTERS.current().roster();
    let ((peer_sender, incoming), (outgoing, peer_receiver)) = (channel(), channel());
    let socket = Box::new(MemorySocket { incoming, outgoing });
    let mut endpoint =
        Endpoint::new_seeded(socket, &KEYS[0], MemberId(0), roster.clone(), Config::default(), 0).unwrap();
    let poll_endpoint = |endpoint: &mut Endpoint, now| {
        endpoint.receive(now, |sender, _, bytes| assert!(sender == PEER && bytes.len() <= MAX_PACKET_SIZE));
        endpoint.flush(now);
    };

    let mut identity = Identity::new(&KEYS[PEER.index()], PEER, roster.federation, entropy::Entropy::from_seed(1));
    let peer_key = PeerKey::new(&identity, MemberId(0), roster.members[0].keys.transport).unwrap();
    let initiator = Initiator::new(&mut identity, &peer_key, Duration::ZERO).unwrap();
    let mut now = Duration::ZERO;
    peer_sender.send(initiator.datagram.clone()).unwrap();
    poll_endpoint(&mut endpoint, now);
    let response = peer_receiver.try_recv().unwrap();
    let outcome = initiator.complete_handshake(&identity, &peer_key.verify_datagram(&response).unwrap());
    let Outcome { mut cipher, peer_version } = outcome.unwrap();
    assert_eq!(peer_version, Version::CURRENT);

    for step in steps {
        match step {
            Step::ReceiveRaw(datagram) => peer_sender.send(datagram.to_vec()).unwrap(),
            Step::ReceiveEncrypted(plaintext) => {
                let mut datagram = Vec::new();
                cipher.write_datagram(&mut datagram, |output| output.extend(plaintext));
                peer_sender.send(datagram).unwrap();
            }
            Step::Handshake { version } => {
                identity.version = wire::parse_version(version);
                let initiator = Initiator::new(&mut identity, &peer_key, now).unwrap();
                peer_sender.send(initiator.datagram.clone()).unwrap();
                poll_endpoint(&mut endpoint, now);
                let response =
                    peer_receiver.try_iter().find(|datagram| wire::parse_type(datagram).unwrap().1 == wire::RESPONSE);
                let outcome = response.and_then(|response| {
                    initiator.complete_handshake(&identity, &peer_key.verify_datagram(&response)?)
                });
                // The member uses the session even if there is no common wire version.
                cipher = outcome.map_or(cipher, |outcome| outcome.cipher);
            }
            Step::Send { class_index, size } => {
                let class = wire::CLASSES[usize::from(class_index) % wire::CLASSES.len()];
                endpoint.send(now, Transmit { peer: PEER, class, bytes: vec![0; size.into()].into() });
            }
            Step::Wait { milliseconds } => now += Duration::from_millis(milliseconds.into()),
        }
        poll_endpoint(&mut endpoint, now);
        peer_receiver.try_iter().for_each(drop);
        let has_session = endpoint.counters().session_count == 1;
        assert_eq!(endpoint.get_peer_info(PEER).is_some(), has_session, "a session has no common wire version");
    }
});
