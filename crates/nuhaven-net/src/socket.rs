//! The datagram I/O interface below an endpoint.

use std::net::{IpAddr, SocketAddr};
use std::{os::fd::BorrowedFd, time::Duration};

/// The two ends between which datagrams travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub address: SocketAddr,
    pub local_ip: Option<IpAddr>,
}

/// Consecutive datagrams to or from one address, as segmentation offload passes them.
#[derive(Clone, Copy, Debug)]
pub struct Datagrams<'a> {
    pub address: SocketAddr,
    pub bytes: &'a [u8],
    /// Size of each datagram in `bytes`. The last one may be shorter.
    pub segment_size: usize,
    /// This host's address, if the socket is bound to a wildcard. With `None`, the routing table selects the source.
    pub local_ip: Option<IpAddr>,
    /// The monotonic time at which received datagrams reached this host, if it is known. It keeps the time for which
    /// a busy process leaves its socket unread out of the delay that congestion control measures.
    pub arrival_time: Option<Duration>,
}

impl<'a> Datagrams<'a> {
    pub fn from_single(address: SocketAddr, bytes: &'a [u8]) -> Self {
        Self { address, bytes, segment_size: bytes.len(), local_ip: None, arrival_time: None }
    }

    pub(crate) fn route(&self) -> Route {
        Route { address: self.address, local_ip: self.local_ip }
    }

    pub fn iter(&self) -> std::slice::Chunks<'a, u8> {
        self.bytes.chunks(self.segment_size.max(1))
    }

    /// The number of datagrams. It includes an empty one, for which [`Self::iter`] has no item.
    pub fn count_datagrams(&self) -> usize {
        self.iter().len().max(1)
    }

    /// Total size, including IP and UDP headers.
    pub fn wire_size(&self) -> usize {
        self.bytes.len() + self.count_datagrams() * get_header_size(self.address)
    }
}

/// A non-blocking datagram socket.
pub trait Socket: Send {
    /// Sends `batch` in order. Datagrams that cannot be sent are dropped.
    fn send(&mut self, now: Duration, batch: &[Datagrams<'_>]);

    /// Passes a bounded number of received datagrams to `handler`, in batches. Returns true if more may be waiting.
    fn receive(&mut self, now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool;

    fn local_address(&self) -> SocketAddr;

    /// The descriptor that becomes readable when [`Self::receive`] has work.
    fn readable_fd(&self) -> Option<BorrowedFd<'_>>;

    /// The memory for unread datagrams, including the kernel's overhead. 0 if it is unknown.
    fn receive_buffer_size(&self) -> usize {
        0
    }

    /// Returns whether a recent send to `address` failed because this host has no route to it.
    fn is_unroutable(&self, _now: Duration, _address: SocketAddr) -> bool {
        false
    }

    /// Sends delayed datagrams that are due. Called at the end of every `Endpoint::flush`.
    fn flush(&mut self, _now: Duration) {}

    /// Returns whether sent datagrams wait for a later [`Self::flush`].
    fn has_unsent_datagrams(&self) -> bool {
        false
    }

    /// The time at which [`Self::receive`] or [`Self::flush`] has delayed work.
    fn next_deadline(&self) -> Option<Duration> {
        None
    }
}

/// Size of the IP and UDP headers of a datagram to `address`.
pub(crate) fn get_header_size(address: SocketAddr) -> usize {
    if address.is_ipv4() { 28 } else { 48 }
}
