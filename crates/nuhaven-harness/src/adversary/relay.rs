//! Attacks that only drop or delay the engine's packets.

use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::types::{Class, Transmit};

use super::context::Context;
use super::node::Attack;
use super::shards::send_entries;

/// The delay of [`DelayAll`] grows to this value, through every timeout of an honest node.
const MAX_DELAY: Duration = Duration::from_millis(2500);

pub struct Silent;

impl Attack for Silent {
    fn is_offline(&self) -> bool {
        true
    }
}

pub struct DropAll;

impl Attack for DropAll {}

/// Relays, and casts only the coalition's votes.
pub struct RelayOnly;

impl Attack for RelayOnly {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        context.send_as_relay(transmit);
    }
}

/// Gains a good record as a partner and as a pull source before it drops.
pub struct DropLate;

impl Attack for DropLate {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        if context.get_elapsed() < context.coalition.duration / 3 {
            context.transmits.push(transmit);
        } else {
            context.send_unless_helpful(transmit);
        }
    }
}

/// Drops few enough messages to keep its rank. All colluders drop the same ones.
pub struct DropSome;

impl Attack for DropSome {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        // A message and an offer start with a signature, whose first byte is uniform, like that of a label.
        match transmit.class {
            Class::Shard => send_entries(context, &transmit, |entry| entry.key.label[0] > u8::MAX / 10),
            Class::Inject | Class::Push | Class::Pull if transmit.bytes[0] > u8::MAX / 10 => {
                context.transmits.push(transmit)
            }
            _ => context.send_unless_helpful(transmit),
        }
    }
}

/// Relays copies of old shards and offers in place of new ones, so that it seems to contribute.
#[derive(Default)]
pub struct DropAndRepeat {
    /// By whether it is an offer.
    repeated_packets: [Option<Bytes>; 2],
}

impl Attack for DropAndRepeat {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        const COPY_COUNT: usize = 3;
        if matches!(transmit.class, Class::Inject | Class::Shard) {
            let packet = &mut self.repeated_packets[usize::from(transmit.class == Class::Inject)];
            let repeated = packet.take().filter(|bytes| bytes.len() <= transmit.bytes.len());
            let bytes = packet.insert(repeated.unwrap_or_else(|| transmit.bytes.clone()));
            context.counters.increment("repeated_pushes");
            (0..COPY_COUNT).for_each(|_| context.send_bytes(transmit.peer, transmit.class, bytes.clone()));
        }
        context.send_unless_helpful(transmit);
    }
}

/// Raises its delay slowly at first, so that adaptive timeouts follow it. Control replies inflate round-trip estimates.
pub struct DelayAll;

impl Attack for DelayAll {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        let progress = context.get_elapsed().div_duration_f64(context.coalition.duration).min(1.0);
        context.counters.increment("delayed_packets");
        context.send_after(MAX_DELAY.mul_f64(progress * progress), transmit);
    }
}
