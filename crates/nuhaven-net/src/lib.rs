//! Authenticated, encrypted transport between Nuhaven members, on one UDP port.
//!
//! One thread owns an [`Endpoint`] and loops over [`Endpoint::receive`], [`Endpoint::send`], [`Endpoint::flush`]
//! and [`Endpoint::wait`]. Every `now` is `Now::monotonic`.
//!
//! The endpoint owns a `scheduler`, an estimator of the `uplink` rate, and one `peer` per member in use. A peer has send
//! queues (`queue`), a `connector` that runs handshakes, and up to three sessions. A `session` has a `channel` (`cipher`,
//! route, `path_mtu` and `liveness`), the `sender` and `receiver` halves of loss repair with `congestion` control, and
//! `reassembly` buffers. Only `udp`, `waker` and `resolver` perform I/O.

mod batch;
mod channel;
mod cipher;
mod config;
mod congestion;
mod connector;
mod context;
mod control_message;
mod counters;
mod delay;
mod endpoint;
mod entropy;
mod fork_notice;
mod gaps;
mod handshake;
mod introduction;
mod liveness;
mod parity;
mod path_mtu;
mod peer;
mod queue;
mod rate_limit;
mod reassembly;
mod receiver;
mod rejection;
mod reordering;
mod resolver;
mod scheduler;
mod sender;
mod session;
mod socket;
mod thread_pool;
mod udp;
mod unreachable;
mod uplink;
mod validator;
mod waker;
mod wire;
mod x25519;

pub use config::{Config, ConfigError};
pub use counters::{Counters, PeerInfo, Traffic};
pub use endpoint::Endpoint;
pub use fork_notice::ForkNotice;
pub use handshake::create_initiation;
pub use socket::{Datagrams, Socket};
pub use udp::UdpSocket;
pub use unreachable::UnreachableCause;
pub use waker::Waker;
