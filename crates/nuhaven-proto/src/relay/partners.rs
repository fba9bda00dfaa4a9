//! This node's links in the topology, and what it sends over them. It never waits for a recipient.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::contributions::Contributions;
use super::pause::Pause;
use super::topology::Topology;
use crate::config::Limits;
use crate::flow::{Bucket, Rate};
use crate::message::Message;
use crate::types::{Class, MAX_PACKET_SIZE, MemberId, SendQueues, Transmit};
use crate::wire::{MAX_DATA_SHARD_COUNT, MAX_STRIPE_COUNT, ShardEntry, ShardPackets, UnitKey};

/// The uplink is *idle* with a backlog of two batches, and *full* with this much more.
const MAX_UPLINK_BACKLOG: Duration = Duration::from_millis(80);
/// A recipient is skipped while the uplink's load exceeds this, times its standing.
const MAX_SHARD_LOAD: f64 = 1.5;
/// A recipient is skipped while the transport holds this time of a stripe's share of the budget for it.
const RECIPIENT_QUEUE_SECONDS: f64 = 0.8;
/// A partner may send this multiple of the budget, as the cost of the units of its shards and requests: one shard per
/// round, and a request for each after the first.
const INTAKE_FACTOR: f64 = 5.0;
/// A recipient gets at most this multiple of its shards at the budget as pushes or pulls, since senders can choose which are large.
const PUSH_FACTOR: f64 = 2.0;

struct Recipient {
    member: MemberId,
    /// Its stripe, unless the link is one-way.
    source_stripe: Option<usize>,
    pause: Pause,
    /// The whole messages for it, during its pause.
    pushes: Vec<Bytes>,
    push_bucket: Bucket,
}

impl Recipient {
    fn get_standing(&self, contributions: &Contributions) -> f64 {
        self.source_stripe.map_or(1.0, |stripe| contributions.get_standing(stripe))
    }
}

/// The measure of the uplink's backlog for all decisions of the relay.
#[derive(Clone, Copy)]
pub struct Uplink {
    pub backlog: usize,
    idle_backlog: usize,
    queue_size: usize,
}

impl Uplink {
    pub fn new(limits: &Limits, backlog: usize) -> Self {
        let [idle_backlog, queue_size] =
            [2 * limits.batch_interval, MAX_UPLINK_BACKLOG].map(|time| limits.get_uplink_bytes(time));
        Self { backlog, idle_backlog, queue_size }
    }

    /// At most 0 for an idle uplink, and 1 for a full one.
    pub fn get_load(&self) -> f64 {
        (self.backlog as f64 - self.idle_backlog as f64) / self.queue_size as f64
    }
}

pub struct Partners {
    roster_version: u16,
    /// By stripe.
    sources: Vec<MemberId>,
    recipients: Vec<Recipient>,
    intake_buckets: BTreeMap<MemberId, Bucket>,
    /// For all recipients, for one recipient, and for one source.
    shards: ShardPackets,
    responses: BTreeMap<MemberId, ShardPackets>,
    requests: BTreeMap<MemberId, ShardPackets>,
    pub skipped_count: u64,
}

impl Partners {
    pub fn new(member_id: MemberId, roster_version: u16, topology: &Topology) -> Self {
        let sources =
            Vec::from_iter((0..topology.stripe_count()).filter_map(|stripe| topology.get_source(member_id, stripe)));
        let create_recipient = |member| Recipient {
            member,
            source_stripe: sources.iter().position(|&source| source == member),
            pause: Pause::default(),
            pushes: Vec::new(),
            push_bucket: Bucket::default(),
        };
        let recipients = topology.list_recipients(member_id).into_iter().map(create_recipient).collect();
        let (intake_buckets, shards, responses, requests, skipped_count) = Default::default();
        Self { roster_version, sources, recipients, intake_buckets, shards, responses, requests, skipped_count }
    }

    /// By stripe. That of this node's stripe is this node.
    pub fn sources(&self) -> &[MemberId] {
        &self.sources
    }

    pub fn find_source_stripe(&self, member: MemberId) -> Option<usize> {
        self.sources.iter().position(|&source| source == member)
    }

    pub fn is_recipient(&self, member: MemberId) -> bool {
        self.recipients.iter().any(|recipient| recipient.member == member)
    }

    /// Returns the bucket of `partner`, unless it is full.
    pub fn get_intake_bucket(&mut self, now: Duration, limits: &Limits, partner: MemberId) -> Option<&mut Bucket> {
        let (bucket, rate) = (self.intake_buckets.entry(partner).or_default(), limits.budget_rate * INTAKE_FACTOR);
        bucket.try_take(now, Rate::new(rate, rate), 0.0).then_some(bucket)
    }

    /// Returns `None` unless `member` is a recipient.
    pub fn get_pause(&mut self, member: MemberId) -> Option<&mut Pause> {
        self.recipients.iter_mut().find(|recipient| recipient.member == member).map(|recipient| &mut recipient.pause)
    }

    /// Keeps `message` for the recipients that have assigned it to `own_stripe`.
    pub fn push_message(&mut self, now: Duration, limits: &Limits, own_stripe: usize, message: &Message) {
        let (slot, rate) = (message.header().slot(), self.get_stripe_rate(limits) * PUSH_FACTOR);
        for recipient in self.recipients.iter_mut().filter(|other| other.pause.is_assigned(now, own_stripe, slot)) {
            if recipient.push_bucket.try_take(now, Rate::new(rate, rate / 2.0), message.bytes().len() as f64) {
                recipient.pushes.push(message.bytes().clone());
            }
        }
    }

    /// Lists the recipients that pull instead of getting shards or pushes, each with the bytes per second that this entitles it to.
    pub fn list_pull_rates(
        &self,
        now: Duration,
        limits: &Limits,
        contributions: &Contributions,
    ) -> BTreeMap<MemberId, f64> {
        let rate = self.get_stripe_rate(limits) * PUSH_FACTOR;
        let paused = self.recipients.iter().filter(|other| other.pause.is_active(now) && !other.pause.has_pushes(now));
        let rates = paused.map(|recipient| (recipient.member, rate * recipient.get_standing(contributions)));
        rates.filter(|&(_, rate)| rate > 0.0).collect()
    }

    /// Returns the bytes per second of one stripe's shards at the budget.
    fn get_stripe_rate(&self, limits: &Limits) -> f64 {
        limits.budget_rate * MAX_STRIPE_COUNT as f64 / (self.sources.len() * usize::from(MAX_DATA_SHARD_COUNT)) as f64
    }

    pub fn push_shard(&mut self, key: UnitKey, shard: &[u8]) {
        self.shards.push_entry(self.roster_version, ShardEntry { key, round: 0, shard: Some(shard) });
    }

    pub fn push_response(&mut self, peer: MemberId, key: UnitKey, round: u8, shard: &[u8]) {
        self.responses
            .entry(peer)
            .or_default()
            .push_entry(self.roster_version, ShardEntry { key, round, shard: Some(shard) });
    }

    pub fn push_request(&mut self, stripe: usize, key: UnitKey, round: u8) {
        let packets = self.requests.entry(self.sources[stripe]).or_default();
        packets.push_entry(self.roster_version, ShardEntry { key, round, shard: None });
    }

    /// Sends the pushed entries. A recipient without standing gets only an idle uplink.
    pub fn send_packets(
        &mut self,
        now: Duration,
        limits: &Limits,
        contributions: &Contributions,
        queues: &dyn SendQueues,
        transmits: &mut Vec<Transmit>,
    ) {
        for (peer, packets) in std::mem::take(&mut self.requests) {
            transmits.extend(packets.into_packets().map(|bytes| Transmit { peer, class: Class::Shard, bytes }));
        }
        let shards = Vec::from_iter(std::mem::take(&mut self.shards).into_packets());
        let has_pushes = self.recipients.iter().any(|recipient| !recipient.pushes.is_empty());
        if shards.is_empty() && self.responses.is_empty() && !has_pushes {
            return;
        }
        let stripe_rate = self.get_stripe_rate(limits);
        let max_queued_bytes = (stripe_rate * RECIPIENT_QUEUE_SECONDS).max(2.0 * MAX_PACKET_SIZE as f64) as usize;
        let mut uplink = Uplink::new(limits, queues.add_to_backlog(transmits));
        // A full uplink must not always skip the same recipients.
        let first_count = self.recipients.len().min(1);
        self.recipients.rotate_left(first_count);
        let mut recipients =
            Vec::from_iter(self.recipients.iter_mut().map(|other| (other.get_standing(contributions), other)));
        recipients.sort_by(|first, second| second.0.total_cmp(&first.0));
        for (standing, recipient) in recipients {
            let (peer, pause, pushes) = (recipient.member, recipient.pause, std::mem::take(&mut recipient.pushes));
            // Pushes take the place of repairs, so a recipient can still at most triple what it gets.
            let responses = self.responses.remove(&peer).filter(|_| !pause.is_active(now) && !pause.has_pushes(now));
            let shards = if pause.is_active(now) { &[] } else { &shards[..] };
            if shards.is_empty() && responses.is_none() && pushes.is_empty() {
                continue;
            }
            if uplink.get_load() > standing * MAX_SHARD_LOAD || queues.get_queued_bytes(peer) >= max_queued_bytes {
                self.skipped_count += 1;
                continue;
            }
            let packets = responses.into_iter().flat_map(ShardPackets::into_packets).chain(shards.iter().cloned());
            let packets = packets.map(|bytes| (Class::Shard, bytes));
            for (class, bytes) in packets.chain(pushes.into_iter().map(|bytes| (Class::Push, bytes))) {
                uplink.backlog += bytes.len();
                transmits.push(Transmit { peer, class, bytes });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_limits, create_messages, create_roster};
    use crate::types::EmptyQueues;

    /// Stripe 1 relays nothing, stripe 2 a tenth of its shards, and stripe 3 a quarter.
    fn create_contributions() -> Contributions {
        let mut contributions = Contributions::new(32, 0);
        for index in 0..10_000 {
            contributions.record_unit(!0b1110 | u32::from(index % 10 == 0) << 2 | u32::from(index % 4 == 0) << 3);
        }
        contributions
    }

    #[test]
    fn rising_uplink_load_skips_the_recipients_that_relay_least_first() {
        let (topology, limits) = (Topology::new(&create_roster(32)), create_limits(32));
        let list_served_stripes = |load: f64| {
            let Uplink { idle_backlog, queue_size, .. } = Uplink::new(&limits, 0);
            let bytes = Bytes::from(vec![0; (idle_backlog as f64 + load * queue_size as f64) as usize]);
            let mut transmits = vec![Transmit { peer: topology.members()[0], class: Class::Pull, bytes }];
            let mut partners = Partners::new(topology.members()[0], 1, &topology);
            partners.push_request(5, UnitKey::default(), 1);
            partners.shards = partners.requests.pop_first().unwrap().1;
            partners.send_packets(Duration::ZERO, &limits, &create_contributions(), &EmptyQueues, &mut transmits);
            Vec::from_iter((1..=4).filter(|&stripe| transmits.iter().any(|sent| sent.peer == partners.sources[stripe])))
        };
        let expected = [vec![1, 2, 3, 4], vec![2, 3, 4], vec![3, 4], vec![]];
        assert_eq!([-0.1, 0.5, 1.2, 1.6].map(list_served_stripes), expected);
    }

    #[test]
    fn only_a_paused_partner_that_relays_and_gets_no_pushes_has_a_pull_rate() {
        let (topology, limits) = (Topology::new(&create_roster(32)), create_limits(32));
        let mut partners = Partners::new(topology.members()[0], 1, &topology);
        for (stripe, stripe_mask) in [(1, 0), (3, 0), (4, u32::MAX)] {
            *partners.get_pause(partners.sources[stripe]).unwrap() = Pause::new(Duration::ZERO, stripe_mask);
        }
        let expected = BTreeMap::from([(partners.sources[3], PUSH_FACTOR * partners.get_stripe_rate(&limits))]);
        assert_eq!(partners.list_pull_rates(Duration::ZERO, &limits, &create_contributions()), expected);
    }

    #[test]
    fn pushes_to_one_recipient_are_limited_to_twice_its_shards() {
        let (topology, limits) = (Topology::new(&create_roster(32)), create_limits(32));
        let mut partners = Partners::new(MemberId(0), 1, &topology);
        *partners.get_pause(MemberId(1)).unwrap() = Pause::new(Duration::ZERO, 1);
        let (message, mut transmits) = (create_messages(1, &[60_000]).remove(0), Vec::new());
        for now in (0..1000).map(Duration::from_millis) {
            partners.push_message(now, &limits, 0, &message);
            partners.send_packets(now, &limits, &Contributions::new(32, 0), &EmptyQueues, &mut transmits);
        }
        assert!(transmits.iter().all(|transmit| (transmit.peer, transmit.class) == (MemberId(1), Class::Push)));
        // One second at that rate, and a burst of half a second.
        let factor = (transmits.len() * message.bytes().len()) as f64 / partners.get_stripe_rate(&limits);
        assert!((2.9..3.2).contains(&factor), "the pushes are {factor} times the shards of a second");
    }
}
