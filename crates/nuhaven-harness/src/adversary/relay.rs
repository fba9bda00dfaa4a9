//! Attacks that only drop or delay the engine's packets.

use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::message::Header;
use nuhaven_proto::types::{Class, Transmit};

use super::context::Context;
use super::node::Attack;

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

/// Keeps its children, to which it can then push any version.
pub struct RelayOnly;

impl Attack for RelayOnly {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        // The engine holds one version of a colluder's slot, which some children are not meant to get.
        let header = (transmit.class == Class::Push).then(|| Header::decode(transmit.bytes.clone()).ok()).flatten();
        if !header.is_some_and(|header| context.is_colluder(header.slot().sender)) {
            context.send_as_relay(transmit);
        }
    }
}

/// Gains children and a good record as a pull source before it drops.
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

/// Drops few enough messages to remain a parent. All colluders drop the same ones.
pub struct DropSome;

impl Attack for DropSome {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        // A message starts with its signature, whose first byte is uniform.
        if !matches!(transmit.class, Class::Vote | Class::Control) && transmit.bytes[0] > u8::MAX / 10 {
            context.transmits.push(transmit);
        } else {
            context.send_unless_helpful(transmit);
        }
    }
}

/// Relays copies of one old message in place of new ones, so that a child's other parent appears to be the faulty one.
#[derive(Default)]
pub struct DropAndRepeat {
    repeated_message: Option<Bytes>,
}

impl Attack for DropAndRepeat {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        const COPY_COUNT: usize = 3;
        if transmit.class == Class::Push {
            let repeated = self.repeated_message.take().filter(|bytes| bytes.len() <= transmit.bytes.len());
            let bytes = self.repeated_message.insert(repeated.unwrap_or_else(|| transmit.bytes.clone()));
            context.counters.increment("repeated_pushes");
            (0..COPY_COUNT).for_each(|_| context.send_bytes(transmit.peer, Class::Push, bytes.clone()));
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
