//! Authenticated, encrypted transport between Nuhaven members, on one UDP port.
//!
//! One thread owns an [`Endpoint`] and loops over [`Endpoint::receive`], [`Endpoint::send`], [`Endpoint::flush`]
//! and [`Endpoint::wait`]. Every `now` is `Now::monotonic`.
//!
//! The endpoint owns a `scheduler` and one `peer` per member in use. A peer has send queues (`queue`), a `connector`
//! that runs handshakes, an address `validator`, and up to three sessions. A `session` is a `cipher`, the `sender` and
//! `receiver` halves of loss repair, and `reassembly` buffers. Only `udp`, `waker` and `resolver` perform I/O.

mod batch;
mod cipher;
mod config;
mod connector;
mod context;
mod counters;
mod endpoint;
mod entropy;
mod handshake;
mod parity;
mod peer;
mod queue;
mod reassembly;
mod receiver;
mod resolver;
mod scheduler;
mod sender;
mod session;
mod socket;
mod udp;
mod validator;
mod waker;
mod window;
mod wire;
mod x25519;

pub use config::{Config, ConfigError};
pub use counters::{Counters, PeerInfo, Traffic};
pub use endpoint::Endpoint;
pub use handshake::create_initiation;
pub use socket::{Datagrams, Socket};
pub use udp::UdpSocket;
pub use waker::Waker;
