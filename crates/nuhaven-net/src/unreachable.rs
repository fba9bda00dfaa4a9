//! Why a peer cannot be reached.

use std::net::{IpAddr, SocketAddr};

use nuhaven_proto::version::MAX_WIRE_VERSION;

use crate::path_mtu::MIN_PATH_MTU;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnreachableCause {
    #[error("the DNS lookup of {name:?} has failed: {error}")]
    Dns { name: String, error: String },
    #[error(
        "a socket on {local_ip} has no route to its address {address}; check the address family of `listen` and this host's routes"
    )]
    AddressFamily { address: SocketAddr, local_ip: IpAddr },
    #[error("the path to it carries small packets but drops those of {MIN_PATH_MTU} bytes, the minimum path MTU")]
    PacketSize,
    #[error("it uses wire version {version} and this node uses {MAX_WIRE_VERSION}; upgrade the older node")]
    WireVersion { version: u8 },
    #[error(
        "it rejects the handshake: its roster has another federation or key, or does not list this node as an active member"
    )]
    KeyMismatch,
    #[error("its datagrams arrive, but this node's do not reach it; check firewalls, NAT and its roster addresses")]
    OneWay,
    #[error("it does not answer; it is offline, or UDP is blocked between the two nodes")]
    NoAnswer,
}

impl UnreachableCause {
    /// A stable identifier of the variant.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Dns { .. } => "dns",
            Self::AddressFamily { .. } => "address_family",
            Self::PacketSize => "packet_size",
            Self::WireVersion { .. } => "wire_version",
            Self::KeyMismatch => "key_mismatch",
            Self::OneWay => "one_way",
            Self::NoAnswer => "no_answer",
        }
    }
}
