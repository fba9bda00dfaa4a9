//! The signed workload, and the model of when each member receives a message and votes for it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, atomic::AtomicBool, atomic::AtomicUsize};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::roster::{Roster, SignedRoster};
use nuhaven_proto::topology::{Topology, create_nonce};
use nuhaven_proto::types::{KeyHash, MemberId, MessageRef, Seq, Slot};
use nuhaven_proto::unit::Unit;
use nuhaven_proto::wire::{Offer, RosterSummary, UnitKey};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::scenario::{Scenario, format_content_type};

/// One-way delays of the `wan` profile.
const MIN_LINK_DELAY: Duration = Duration::from_millis(10);
const LINK_DELAY_RANGE: Duration = Duration::from_millis(70);
/// Time from a root until most members hold a message, and for most votes to cross a link.
const QUORUM_ARRIVAL_DELAY: Duration = Duration::from_millis(150);
const QUORUM_LINK_DELAY: Duration = Duration::from_millis(50);
/// Spread of the times at which different members see one quorum.
const QUORUM_JITTER: Duration = Duration::from_millis(40);

pub struct ScheduledMessage {
    pub message: Message,
    pub published_at: Duration,
}

/// What one sender has published in one batch.
pub struct ScheduledUnit {
    pub key: UnitKey,
    /// By stripe.
    pub offers: Vec<Offer>,
    pub sent_at: Duration,
}

/// Distinguishes the independent pseudorandom delays.
#[derive(Clone, Copy)]
pub enum Delay {
    SenderLink,
    RootLink,
    PartnerLink,
    VoterLink,
    Batching,
    Quorum,
    Phase,
}

pub struct Traffic {
    pub scenario: Scenario,
    pub roster: Arc<Roster>,
    pub roster_summary: RosterSummary,
    pub topology: Topology,
    /// The real node.
    pub node: MemberId,
    pub vote_interval: Duration,
    pub batch_interval: Duration,
    /// Sorted by `published_at`. A message's content type holds its index.
    pub messages: Vec<ScheduledMessage>,
    /// Sorted by `sent_at`.
    pub units: Vec<ScheduledUnit>,
    pub by_slot: FxHashMap<Slot, usize>,
    /// Each sender's only chain.
    pub by_sender: Vec<Vec<MessageRef>>,
    /// The origin of schedule times, set once the node is ready.
    pub start: OnceLock<Instant>,
    pub is_stopping: AtomicBool,
    /// The members that have answered the fence of the node.
    pub promise_count: AtomicUsize,
}

impl Traffic {
    pub fn new(scenario: Scenario, signed_roster: &SignedRoster) -> Result<Self> {
        let (roster, node) = (signed_roster.roster().clone(), MemberId(0));
        let settings = scenario.get_settings(node.index());
        let (messages, units, by_slot, start, is_stopping) = Default::default();
        let mut traffic = Self {
            vote_interval: settings.get_base_vote_interval(roster.thresholds.sample_size),
            batch_interval: settings.get_batch_interval(roster.thresholds.sample_size),
            roster_summary: RosterSummary { version: roster.version, digest: signed_roster.digest() },
            topology: Topology::new(&roster),
            by_sender: vec![Vec::new(); scenario.node_count()],
            scenario,
            roster,
            node,
            messages,
            units,
            by_slot,
            start,
            is_stopping,
            promise_count: AtomicUsize::new(0),
        };
        traffic.sign_messages()?;
        Ok(traffic)
    }

    fn sign_messages(&mut self) -> Result<()> {
        let (unix_now, node_count) = (UNIX_EPOCH.elapsed()?, self.scenario.node_count());
        let keys: Vec<_> = (0..node_count).map(|index| self.scenario.derive_key(index)).collect();
        for (index, publication) in self.scenario.publications.iter().enumerate() {
            // The next member publishes the real node's share.
            let sender = (publication.node + usize::from(publication.node == self.node.index())) % node_count;
            let (member, prev) = (MemberId(sender as u16), self.by_sender[sender].last().copied());
            let first_slot = Slot { sender: member, seq: Seq::new(self.roster.version, 1, 0) };
            let slot = prev.map_or(first_slot, |prev| Slot { sender: member, seq: Seq(prev.slot.seq.0 + 1) });
            let links = publication.links.iter().map(|&link| link as usize);
            let links = links.filter(|&link| self.get_vote_times(member, link)[3] <= publication.at);
            let content_type = format_content_type(index as u32);
            let content = Content {
                links: links.map(|link| self.messages[link].message.header().reference()).collect(),
                key_hash: KeyHash::from_key(content_type.as_bytes()),
                content_type,
                payload: self.scenario.generate_payload(index as u32),
                ..Content::default()
            };
            let (federation, timestamp_micros) =
                (self.roster.federation, (unix_now + publication.at).as_micros() as u64);
            let draft = Draft { federation, slot, prev, timestamp_micros, content, ..Draft::default() };
            let message = draft.sign(&keys[sender])?;
            self.by_slot.insert(slot, index);
            self.by_sender[sender].push(message.header().reference());
            self.messages.push(ScheduledMessage { message, published_at: publication.at });
        }
        self.encode_units(&keys);
        Ok(())
    }

    fn encode_units(&mut self, keys: &[NodeKey]) {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for ScheduledMessage { message, published_at } in &self.messages {
            let sender = message.header().slot().sender;
            let phase = self.draw_delay(Delay::Phase, [sender.index(), 0], self.batch_interval);
            let batch_number = (*published_at + phase).div_duration_f64(self.batch_interval) as u32;
            batches
                .entry((self.batch_interval * (batch_number + 1) - phase, sender))
                .or_default()
                .push(message.clone());
        }
        let (data_shard_count, stripe_count) =
            (self.topology.compute_data_shard_count(1.0), self.topology.stripe_count());
        for (&(sent_at, sender), messages) in &batches {
            for messages in Unit::split_messages(messages) {
                let unit = Unit::new(
                    messages,
                    create_nonce(sent_at.as_micros() as u64, self.units.len() as u16),
                    data_shard_count,
                )
                .encode(stripe_count);
                let (key, offers) = unit.sign_offers(self.roster.federation, &keys[sender.index()]);
                self.units.push(ScheduledUnit { key, offers, sent_at });
            }
        }
    }

    /// Returns the schedule time, or `None` before the start.
    pub fn get_time(&self) -> Option<Duration> {
        Instant::now().checked_duration_since(*self.start.get()?)
    }

    pub fn count_published(&self, time: Duration) -> usize {
        self.messages.partition_point(|scheduled| scheduled.published_at <= time)
    }

    pub fn find_message(&self, slot: Slot) -> Option<&Message> {
        Some(&self.messages[*self.by_slot.get(&slot)?].message)
    }

    /// Returns a delay below `range` that is fixed for each `kind` and `key`.
    pub fn draw_delay(&self, kind: Delay, key: [usize; 2], range: Duration) -> Duration {
        let input = (kind as u64) << 56 | (key[0] as u64) << 32 | key[1] as u64;
        let hash = xxh3_64_with_seed(&input.to_le_bytes(), self.scenario.arguments.seed);
        Duration::from_micros(((hash >> 32) * range.as_micros() as u64) >> 32)
    }

    fn draw_link_delay(&self, kind: Delay, member: MemberId, stripe: usize) -> Duration {
        MIN_LINK_DELAY + self.draw_delay(kind, [member.index(), stripe], LINK_DELAY_RANGE)
    }

    /// Returns when a packet that `member` sends for unit `index` reaches the node: an offer as a root, or else a shard.
    pub fn get_relay_time(&self, member: MemberId, index: usize, is_root: bool) -> Duration {
        let root_delay = if is_root { Duration::ZERO } else { self.draw_link_delay(Delay::RootLink, member, index) };
        self.units[index].sent_at
            + self.draw_link_delay(Delay::SenderLink, member, index)
            + root_delay
            + self.draw_link_delay(Delay::PartnerLink, member, 0)
    }

    /// Returns the time from a publication until the push of `member`, which must first decode it, reaches the node.
    pub fn get_push_delay(&self, member: MemberId) -> Duration {
        let root_delay = self.batch_interval + QUORUM_LINK_DELAY;
        root_delay + QUORUM_ARRIVAL_DELAY + self.draw_link_delay(Delay::PartnerLink, member, 0)
    }

    /// Returns when `member` has message `index`. The delays are those of 16 paths, each of three links.
    fn get_arrival_time(&self, member: MemberId, index: usize) -> Duration {
        self.get_root_time(index)
            + self.draw_link_delay(Delay::RootLink, member, index % 16)
            + self.draw_link_delay(Delay::PartnerLink, member, index % 16)
            + self.draw_delay(Delay::Batching, [member.index(), index], self.batch_interval * 2)
    }

    fn get_root_time(&self, index: usize) -> Duration {
        let ScheduledMessage { ref message, published_at } = self.messages[index];
        published_at
            + self.batch_interval
            + self.draw_link_delay(Delay::SenderLink, message.header().slot().sender, index % 16)
    }

    /// Returns when the echo, ready, commit and delivery report of `voter` for message `index` can reach the node.
    pub fn get_vote_times(&self, voter: MemberId, index: usize) -> [Duration; 4] {
        let echo_time = self.get_arrival_time(voter, index);
        let step = self.vote_interval * 3 / 4 + QUORUM_LINK_DELAY;
        let jitter = self.draw_delay(Delay::Quorum, [voter.index(), index], QUORUM_JITTER);
        let ready_time = self.get_root_time(index) + QUORUM_ARRIVAL_DELAY + step + jitter;
        let link_delay = self.draw_link_delay(Delay::VoterLink, voter, 0);
        [echo_time, ready_time, ready_time + step, ready_time + step * 2].map(|time| time + link_delay)
    }
}
