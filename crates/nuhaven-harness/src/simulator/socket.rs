//! The in-memory socket between a process's endpoint and its host's network interface.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use nuhaven_net::{Datagrams, Socket};
use nuhaven_proto::types::MemberId;
use parking_lot::Mutex;

/// IPv4 and UDP headers.
pub const HEADER_SIZE: usize = 28;
/// Bytes that wait for a busy or paused process, including `GROUP_OVERHEAD`.
const RECEIVE_BUFFER_SIZE: usize = 8 << 20;
/// Kernel memory of a group on top of its bytes.
const GROUP_OVERHEAD: usize = 1024;
const GROUPS_PER_READ: usize = 32;
/// The address of member 0. No real socket uses it.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);

pub fn to_address(member: MemberId) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + u32::from(member.0)), member.0 + 1).into()
}

/// Consecutive datagrams that segmentation offload handles as one.
pub struct DatagramGroup {
    /// The receiver of an outgoing group, or the sender of an incoming one.
    pub peer: MemberId,
    pub bytes: Vec<u8>,
    /// Size of each datagram in `bytes`. The last one may be shorter.
    pub segment_size: usize,
}

impl DatagramGroup {
    /// Keeps the datagrams whose wire size `is_kept` accepts, and returns the number of the others.
    pub fn retain_datagrams(&mut self, mut is_kept: impl FnMut(usize) -> bool) -> u64 {
        let (mut start, mut drop_count) = (0, 0);
        while start < self.bytes.len() {
            let end = self.bytes.len().min(start + self.segment_size);
            if is_kept(end - start + HEADER_SIZE) {
                start = end;
            } else {
                self.bytes.drain(start..end);
                drop_count += 1;
            }
        }
        drop_count
    }

    /// Divides the group into groups of at most `max_size` bytes, or of single datagrams if those are larger.
    pub fn split_by_size(self, max_size: usize) -> impl Iterator<Item = Self> {
        let Self { peer, mut bytes, segment_size } = self;
        std::iter::from_fn(move || {
            let size = if bytes.len() <= max_size { max_size } else { (max_size / segment_size).max(1) * segment_size };
            let rest = bytes.split_off(size.min(bytes.len()));
            let bytes = std::mem::replace(&mut bytes, rest);
            (!bytes.is_empty()).then_some(Self { peer, bytes, segment_size })
        })
    }

    fn as_datagrams(&self) -> Datagrams<'_> {
        Datagrams { segment_size: self.segment_size, ..Datagrams::from_single(to_address(self.peer), &self.bytes) }
    }
}

pub type SharedBuffers = Arc<Mutex<SocketBuffers>>;

#[derive(Default)]
pub struct SocketBuffers {
    pub outgoing: Vec<DatagramGroup>,
    /// Groups that the endpoint has read since this field was reset.
    pub read_count: u64,
    /// With their arrival times.
    incoming: VecDeque<(Duration, DatagramGroup)>,
    incoming_size: usize,
}

impl SocketBuffers {
    /// Returns the number of datagrams that are dropped because the receive buffer is full.
    pub fn push_incoming(&mut self, arrival_time: Duration, group: DatagramGroup) -> u64 {
        if self.incoming_size >= RECEIVE_BUFFER_SIZE {
            return group.as_datagrams().iter().len() as u64;
        }
        self.incoming_size += group.bytes.len() + GROUP_OVERHEAD;
        self.incoming.push_back((arrival_time, group));
        0
    }

    pub fn is_readable(&self) -> bool {
        !self.incoming.is_empty()
    }
}

pub struct MemorySocket {
    pub member: MemberId,
    pub buffers: SharedBuffers,
}

impl Socket for MemorySocket {
    fn send(&mut self, _now: Duration, batch: &[Datagrams<'_>]) {
        self.buffers.lock().outgoing.extend(batch.iter().map(|datagrams| DatagramGroup {
            peer: MemberId(datagrams.address.port() - 1),
            bytes: datagrams.bytes.to_vec(),
            segment_size: datagrams.segment_size,
        }));
    }

    fn receive(&mut self, _now: Duration, handler: &mut dyn FnMut(&[Datagrams<'_>])) -> bool {
        let SocketBuffers { incoming, incoming_size, read_count, .. } = &mut *self.buffers.lock();
        let count = incoming.len().min(GROUPS_PER_READ);
        let groups = incoming
            .range(..count)
            .map(|(time, group)| Datagrams { arrival_time: Some(*time), ..group.as_datagrams() });
        handler(&groups.collect::<Vec<_>>());
        *incoming_size -= incoming.drain(..count).map(|(_, group)| group.bytes.len() + GROUP_OVERHEAD).sum::<usize>();
        *read_count += count as u64;
        !incoming.is_empty()
    }

    fn local_address(&self) -> SocketAddr {
        to_address(self.member)
    }

    fn readable_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    fn receive_buffer_size(&self) -> usize {
        RECEIVE_BUFFER_SIZE
    }
}
