//! Floods that go through the engine's own publisher, so that no packet distinguishes them from an honest sender's.

use nuhaven_proto::engine::Engine;
use nuhaven_proto::message::{Content, Header, MAX_PAYLOAD_SIZE};
use nuhaven_proto::types::{Class, KeyHash, MemberId, Transmit};
use nuhaven_proto::wire::{FencePacket, Offer};
use rand::RngExt;

use super::context::{Context, decode_fence_packet};
use super::node::Attack;

/// The outboxes of the flooding members together hold this time of the budget, so a run ends soon after its workload.
const OUTBOX_SECONDS: u64 = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum Pace {
    /// A whole coalition takes a fifth of the budget, divided by quota, with the default workload's payload sizes.
    BudgetShare,
    /// The member's byte quota, in messages as large as its message quota needs.
    Quota,
    /// As fast as the network delivers.
    Unlimited,
}

pub struct PublisherFlood {
    pace: Pace,
    byte_count: u64,
}

impl PublisherFlood {
    pub fn new(pace: Pace) -> Self {
        Self { pace, byte_count: 0 }
    }

    fn compute_byte_rate(&self, context: &Context) -> f64 {
        let get_quota = |member: &MemberId| {
            context.roster.members.get(member.index()).map_or(0.0, |member| member.quota.bytes_per_second as f64)
        };
        match self.pace {
            Pace::BudgetShare => {
                let total_quota: f64 = context.coalition.members.iter().map(get_quota).sum();
                context.roster.budget.bytes_per_second as f64 / 5.0 * get_quota(&context.own_id) / total_quota
            }
            Pace::Quota => get_quota(&context.own_id),
            Pace::Unlimited => f64::MAX,
        }
    }

    fn choose_payload_size(&self, context: &mut Context) -> usize {
        let quota = context.roster.members[context.own_id.index()].quota;
        match (self.pace, context.rng.random_range(0..100)) {
            (Pace::Quota, _) => {
                MAX_PAYLOAD_SIZE.min((quota.bytes_per_second / u64::from(quota.messages_per_second)) as usize)
            }
            (Pace::Unlimited, _) => [8192, MAX_PAYLOAD_SIZE][context.own_id.index() % 2],
            (Pace::BudgetShare, 0..80) => 1024,
            (Pace::BudgetShare, 80..97) => context.rng.random_range(2048..=16_384),
            (Pace::BudgetShare, _) => MAX_PAYLOAD_SIZE,
        }
    }
}

impl Attack for PublisherFlood {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        let is_own = |header: Header| header.slot().sender == context.own_id;
        let is_needed = match transmit.class {
            Class::Vote => false,
            Class::Control => matches!(decode_fence_packet(&transmit.bytes), Some(FencePacket::Request(_))),
            Class::Inject => {
                Offer::decode(&transmit.bytes).is_some_and(|offer| offer.descriptor.first.sender == context.own_id)
            }
            Class::Shard => false,
            _ => Header::decode(transmit.bytes.clone()).is_ok_and(is_own),
        };
        if is_needed {
            context.transmits.push(transmit);
        } else {
            context.send_unless_helpful(transmit);
        }
    }

    fn publish_messages(&mut self, context: &mut Context, engine: &mut Engine) {
        let max_byte_count = self.compute_byte_rate(context) * context.get_elapsed().as_secs_f64();
        let max_outbox_bytes = context.roster.budget.bytes_per_second * OUTBOX_SECONDS / context.partners.len() as u64;
        let room = max_outbox_bytes.saturating_sub(engine.get_status().outbox_bytes as u64);
        let max_byte_count = (max_byte_count as u64).min(self.byte_count + room);
        while self.byte_count < max_byte_count {
            let size = self.choose_payload_size(context).max(1);
            let (key_hash, payload) = (KeyHash(context.rng.random()), context.generate_bytes(size).into());
            if engine.publish(context.now, Content { key_hash, payload, ..Content::default() }).is_err() {
                return;
            }
            self.byte_count += size as u64;
            context.counters.increment("imitated_messages");
        }
    }
}
