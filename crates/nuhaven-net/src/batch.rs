//! Collects outgoing datagrams in one buffer, grouped for segmentation offload.

use std::{ops::Range, time::Duration};

use smallvec::SmallVec;

use crate::socket::{Route, get_header_size};
use crate::{Datagrams, Socket};

/// Kernel limits of one segmented send.
const MAX_SEGMENT_COUNT: usize = 64;
const MAX_GROUP_SIZE: usize = 65_000;
/// A batch is full at either size, so that it stays in the CPU cache.
const FULL_BYTE_COUNT: usize = 128 << 10;
const FULL_GROUP_COUNT: usize = 32;

#[derive(Default)]
pub struct Batch {
    buffer: Vec<u8>,
    groups: Vec<Group>,
    /// Total of all datagrams so far, including IP and UDP headers.
    pub wire_bytes: u64,
    pub datagram_count: u64,
}

struct Group {
    route: Route,
    range: Range<usize>,
    segment_size: usize,
}

impl Group {
    fn can_append(&self, route: Route, size: usize) -> bool {
        self.route == route
            && size <= self.segment_size
            && self.range.len().is_multiple_of(self.segment_size)
            && self.range.len() + size <= MAX_GROUP_SIZE.min(MAX_SEGMENT_COUNT * self.segment_size)
    }
}

impl Batch {
    /// Adds the datagram that `write_datagram` appends to its argument, unless it is empty.
    pub fn push_datagram(&mut self, route: Route, write_datagram: impl FnOnce(&mut Vec<u8>)) {
        let start = self.buffer.len();
        write_datagram(&mut self.buffer);
        let range = start..self.buffer.len();
        if range.is_empty() {
            return;
        }
        self.wire_bytes += (range.len() + get_header_size(route.address)) as u64;
        self.datagram_count += 1;
        match self.groups.last_mut() {
            Some(group) if group.can_append(route, range.len()) => group.range.end = range.end,
            _ => self.groups.push(Group { route, segment_size: range.len(), range }),
        }
    }

    pub fn push_copy(&mut self, route: Route, datagram: &[u8]) {
        self.push_datagram(route, |output| output.extend_from_slice(datagram));
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= FULL_BYTE_COUNT || self.groups.len() >= FULL_GROUP_COUNT
    }

    pub fn send_to(&mut self, now: Duration, socket: &mut dyn Socket) {
        if self.is_empty() {
            return;
        }
        let to_datagrams = |Group { route, range, segment_size }| Datagrams {
            segment_size,
            local_ip: route.local_ip,
            ..Datagrams::from_single(route.address, &self.buffer[range])
        };
        socket.send(now, &self.groups.drain(..).map(to_datagrams).collect::<SmallVec<[_; FULL_GROUP_COUNT]>>());
        self.buffer.clear();
    }
}
