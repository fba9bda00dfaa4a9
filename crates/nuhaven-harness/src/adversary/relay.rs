//! Attacks that only drop or delay the engine's packets.

use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::message::Header;
use nuhaven_proto::types::{Class, MemberId, Transmit};

use super::context::Context;
use super::node::Attack;
use super::withhold::send_to_subtrees;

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

/// Forwards nothing that it gets from a sender, except back to that sender, which takes this as a sign of success.
pub struct ReturnToSender;

impl Attack for ReturnToSender {
    fn admit_packet(&mut self, context: &mut Context, peer: MemberId, class: Class, bytes: &Bytes) -> bool {
        let header = (class > Class::Control).then(|| Header::decode(bytes.clone()).ok()).flatten();
        let Some(sender) = header.map(|header| header.slot().sender) else { return true };
        // Colluders pass such a message on in the inject class, which no relay uses.
        if class != Class::Inject && (class, peer) != (Class::Push, sender) {
            return true;
        }
        if context.children.contains(&sender) {
            context.counters.increment("returned_messages");
            context.send_bytes(sender, Class::Push, bytes.clone());
        } else if peer == sender {
            let candidates =
                (0..context.topology.stripe_count()).map(|stripe| context.topology.list_candidates(sender, stripe));
            let parents = candidates.filter_map(|candidates| candidates.first().copied());
            for parent in parents.filter(|parent| context.partners.contains(parent)).collect::<Vec<_>>() {
                context.send_bytes(parent, Class::Inject, bytes.clone());
            }
        }
        false
    }

    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        context.send_as_relay(transmit);
    }
}

/// Keeps every fifth of its own messages from some honest roots. Their children pull it and replace those parents, until
/// they reach a colluder. After two thirds of the workload, all colluders drop at once.
pub struct ChildCapture;

impl Attack for ChildCapture {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        if context.get_elapsed() < context.coalition.duration * 2 / 3 {
            context.send_as_relay(transmit);
        } else {
            context.send_unless_helpful(transmit);
        }
    }

    fn run_round(&mut self, context: &mut Context) {
        const MESSAGES_PER_ROUND: usize = 2;
        for _ in 0..MESSAGES_PER_ROUND {
            let mut draft = context.create_draft(0);
            // The misses of the whole coalition fall on one stripe at a time.
            let route =
                context.topology.get_route(context.get_round() as usize / 5 % context.topology.stripe_count(), 0);
            if draft.slot.index() % 5 < 4 {
                let message = context.extend_chain(&draft);
                context.publish_message(message);
                continue;
            }
            draft.route_hint = route as u16;
            let message = context.extend_chain(&draft);
            send_to_subtrees(context, &message, 50);
            for root in context.topology.get_roots(route).to_vec() {
                if context.is_colluder(root) && root != context.own_id {
                    context.send_bytes(root, Class::Push, message.bytes().clone());
                }
            }
        }
    }
}
