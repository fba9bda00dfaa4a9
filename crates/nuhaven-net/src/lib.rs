//! Authenticated, encrypted transport between Nuhaven members, on one UDP port.
//!
//! One thread owns an [`Endpoint`] and loops over [`Endpoint::receive`], [`Endpoint::send`], [`Endpoint::flush`]
//! and [`Endpoint::wait`]. Every `now` is `Now::monotonic`.

mod config;
mod counters;
mod endpoint;
mod socket;
mod udp;
mod waker;

pub use config::{Config, ConfigError};
pub use counters::{Counters, PeerInfo, Traffic};
pub use endpoint::Endpoint;
pub use socket::{Datagrams, Socket};
pub use udp::UdpSocket;
pub use waker::Waker;
