//! The transport's public interface.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::{Class, MemberId, Transmit};

use crate::{Config, ConfigError, Counters, PeerInfo, Socket, Waker};

pub struct Endpoint {
    socket: Box<dyn Socket>,
}

impl Endpoint {
    pub fn new(
        socket: Box<dyn Socket>,
        _key: &NodeKey,
        _own_id: MemberId,
        _roster: Arc<Roster>,
        config: Config,
    ) -> Result<Self, ConfigError> {
        config.validate()?;
        Ok(Self { socket })
    }

    /// Replaces the roster, and closes the sessions of revoked members and of replaced keys.
    pub fn set_roster(&mut self, _roster: Arc<Roster>) {}

    /// Queues a packet until the next [`Self::flush`], and opens a session if there is none.
    pub fn send(&mut self, _now: Duration, _transmit: Transmit) {}

    /// Handles timeouts and sends as much as pacing allows.
    pub fn flush(&mut self, _now: Duration) {}

    /// Passes received packets to `handler`. Returns true if it stopped at its work limit and more may be waiting.
    pub fn receive(&mut self, _now: Duration, _handler: impl FnMut(MemberId, Class, Bytes)) -> bool {
        false
    }

    /// The time at which [`Self::receive`] and [`Self::flush`] are due even if nothing arrives.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.socket.next_deadline()
    }

    /// Blocks until `timeout` elapses, `waker` is woken or, if `wake_on_readable` is set, a datagram arrives.
    pub fn wait(&self, waker: &Waker, timeout: Duration, wake_on_readable: bool) {
        waker.wait(self.socket.readable_fd().filter(|_| wake_on_readable), timeout);
    }

    pub fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    pub fn counters(&self) -> Counters {
        Counters::default()
    }

    /// Returns `None` if there is no established session with `peer`.
    pub fn get_peer_info(&self, _peer: MemberId) -> Option<PeerInfo> {
        None
    }
}
