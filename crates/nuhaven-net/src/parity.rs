//! XOR parity over a group of consecutive sequenced datagrams. It repairs one loss per group without a round trip.

use std::collections::VecDeque;

/// A shorter burst gets no parity.
pub const MIN_BURST_SIZE: usize = 8;
pub const MAX_GROUP_SIZE: u8 = 24;
/// Datagrams with more bytes of frames get no parity.
pub const MAX_BODY_SIZE: usize = 1500;
/// Jitter reorders datagrams of neighboring groups.
const MAX_OPEN_GROUP_COUNT: usize = 3;

/// XORs `body` into `accumulator`. The shorter one is padded with zeros, which end a list of frames.
pub fn xor_into(accumulator: &mut Vec<u8>, body: &[u8]) {
    accumulator.resize(accumulator.len().max(body.len()), 0);
    accumulator.iter_mut().zip(body).for_each(|(sum, byte)| *sum ^= byte);
}

/// Keeps one running XOR per group, so no datagram is stored.
#[derive(Default)]
pub struct ParityDecoder {
    groups: VecDeque<Group>,
}

#[derive(Default)]
struct Group {
    first_sequence: u32,
    /// Bit `index` is set if that datagram of the group is part of `accumulator`.
    received_mask: u32,
    /// Datagram count, which the parity datagram states.
    size: Option<u8>,
    accumulator: Vec<u8>,
}

#[derive(Clone, Copy)]
pub enum GroupPart {
    Data { index: u8 },
    Parity { group_size: u8 },
}

impl ParityDecoder {
    /// Returns the sequence number and the frames of the group's last missing datagram.
    pub fn insert_part(&mut self, first_sequence: u32, part: GroupPart, body: &[u8]) -> Option<(u32, Vec<u8>)> {
        if body.len() > MAX_BODY_SIZE {
            return None;
        }
        let group_index =
            self.groups.iter().position(|group| group.first_sequence == first_sequence).unwrap_or_else(|| {
                self.groups.truncate(MAX_OPEN_GROUP_COUNT - 1);
                self.groups.push_front(Group { first_sequence, ..Group::default() });
                0
            });
        let group = &mut self.groups[group_index];
        match part {
            GroupPart::Data { index } => group.received_mask |= 1u32.checked_shl(index.into())?,
            GroupPart::Parity { group_size } => group.size = Some(group_size),
        }
        xor_into(&mut group.accumulator, body);
        let missing_count = u32::from(group.size?).saturating_sub(group.received_mask.count_ones());
        if missing_count > 1 {
            return None;
        }
        let group = self.groups.remove(group_index)?;
        (missing_count == 1).then_some((first_sequence + group.received_mask.trailing_ones(), group.accumulator))
    }
}
