//! The sequenced and parity datagrams of one turn.

use crate::channel::Channel;
use crate::context::Context;
use crate::parity;
use crate::queue::{ENTRY_OVERHEAD, Lane, LaneSet, PeerQueues};
use crate::scheduler::Turn;
use crate::sender::Sender;
use crate::wire::{self, FRAGMENT_HEADER_SIZE, Prefix};

/// The last datagram before a parity datagram is padded to the size of the others if that takes at most this much.
const MAX_PADDING_SIZE: usize = 200;

/// Sends at least one datagram. `prefix` is that of the first.
pub fn send_burst(
    context: &mut Context,
    channel: &mut Channel,
    sender: &mut Sender,
    queues: &mut PeerQueues,
    turn: Turn,
    mut prefix: Prefix,
) {
    let max_capacity = channel.get_capacity() - wire::PREFIX_SIZE;
    let overhead = channel.path_mtu.mtu - max_capacity;
    let count_frame_bytes = |lanes: LaneSet| {
        let queued_lanes = lanes.intersection(turn.lanes);
        queues.count_bytes(queued_lanes) + sender.count_unsent_bytes(lanes)
            - queues.count_packets(queued_lanes) * (ENTRY_OVERHEAD - FRAGMENT_HEADER_SIZE)
    };
    let frame_bytes = count_frame_bytes(LaneSet::ALL);
    // Each datagram may start with the rest of a packet, which needs a further header.
    let datagram_count = frame_bytes.div_ceil(max_capacity - FRAGMENT_HEADER_SIZE);
    channel.path_mtu.is_limiting |= datagram_count > 1;
    // Shards are erasure-coded already.
    let needs_parity = context.now < context.parity_until
        && count_frame_bytes(LaneSet::default().with(Lane::Shard)) == 0
        && !turn.has_backlog
        && max_capacity <= parity::MAX_BODY_SIZE
        && !sender.is_limited_by_path(frame_bytes)
        && datagram_count.min(turn.quantum / max_capacity + 1) >= parity::MIN_BURST_SIZE;
    // A segmented send ends at its first short datagram. With equal sizes, the parity needs no send of its own.
    let is_equalized = needs_parity && !sender.has_lost_fragments();
    let capacity =
        if is_equalized { frame_bytes.div_ceil(datagram_count) + FRAGMENT_HEADER_SIZE } else { max_capacity };
    sender.start_burst(context.now, prefix.round_trip_time);
    let (mut budget, mut is_burst_end, mut accumulator) = (turn.get_budget(context), false, Vec::new());
    while !is_burst_end {
        sender.push_record(context, queues, turn.lanes, capacity, overhead);
        budget = budget.saturating_sub(capacity + overhead);
        is_burst_end = budget == 0 || !sender.can_send(queues, turn.lanes);
        let needs_report = sender.needs_report(context.now, is_burst_end);
        if needs_report {
            sender.record_request(context.now);
        }
        prefix.group += u8::from(needs_parity);
        let is_group_end = prefix.group == parity::MAX_GROUP_SIZE || is_burst_end && prefix.group > 1;
        channel.send_datagram(context, wire::SEQUENCED, needs_report, |output| {
            prefix.write_to(output);
            let body_start = output.len();
            sender.write_frames(output);
            if needs_parity {
                if output.len() + MAX_PADDING_SIZE >= body_start + capacity {
                    output.resize(body_start + capacity, 0);
                }
                parity::xor_into(&mut accumulator, &output[body_start..]);
            }
        });
        prefix.sequence += 1;
        if is_group_end {
            channel.send_datagram(context, wire::PARITY, false, |output| {
                Prefix { sequence: prefix.sequence - u32::from(prefix.group), ..prefix }.write_to(output);
                output.append(&mut accumulator);
            });
            prefix.group = 0;
        }
    }
}
