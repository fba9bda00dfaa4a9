//! The signed workload, and the model of when each member receives a message and votes for it.

use std::sync::{Arc, OnceLock, atomic::AtomicBool};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::roster::{Roster, SignedRoster};
use nuhaven_proto::topology::{Route, Topology};
use nuhaven_proto::types::{KeyHash, MemberId, MessageRef, Seq, Slot};
use nuhaven_proto::wire::RosterSummary;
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
    pub route: Route,
    pub published_at: Duration,
}

/// Distinguishes the independent pseudorandom delays.
#[derive(Clone, Copy)]
pub enum Delay {
    SenderLink,
    RootLink,
    BranchLink,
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
    pub by_slot: FxHashMap<Slot, usize>,
    /// Each sender's only chain.
    pub by_sender: Vec<Vec<MessageRef>>,
    /// The origin of schedule times, set once the node is ready.
    pub start: OnceLock<Instant>,
    pub is_stopping: AtomicBool,
}

impl Traffic {
    pub fn new(scenario: Scenario, signed_roster: &SignedRoster) -> Result<Self> {
        let (roster, node) = (signed_roster.roster().clone(), MemberId(0));
        let settings = scenario.get_settings(node.index());
        let (messages, by_slot, start, is_stopping) = Default::default();
        let mut traffic = Self {
            vote_interval: settings.get_base_vote_interval(roster.thresholds.sample_size),
            batch_interval: settings.batch_interval,
            roster_summary: RosterSummary { version: roster.version, digest: signed_roster.digest() },
            topology: Topology::new(&roster),
            by_sender: vec![Vec::new(); scenario.node_count()],
            scenario,
            roster,
            node,
            messages,
            by_slot,
            start,
            is_stopping,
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
            let stripe = xxh3_64_with_seed(&index.to_le_bytes(), 0) as usize % self.topology.stripe_count();
            let route = self.topology.get_route(stripe, sender + stripe);
            let (timestamp_micros, route_hint) = ((unix_now + publication.at).as_micros() as u64, route as u16);
            let draft = Draft {
                federation: self.roster.federation,
                slot,
                prev,
                timestamp_micros,
                route_hint,
                content,
                ..Draft::default()
            };
            let message = draft.sign(&keys[sender])?;
            self.by_slot.insert(slot, index);
            self.by_sender[sender].push(message.header().reference());
            self.messages.push(ScheduledMessage { message, route, published_at: publication.at });
        }
        Ok(())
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

    /// Returns when message `index` reaches `member` through a root and a branch.
    pub fn get_arrival_time(&self, member: MemberId, index: usize) -> Duration {
        let stripe = self.topology.get_stripe(self.messages[index].route);
        self.get_root_time(index)
            + self.draw_link_delay(Delay::RootLink, member, stripe)
            + self.draw_link_delay(Delay::BranchLink, member, stripe)
            + self.draw_delay(Delay::Batching, [member.index(), index], self.batch_interval * 2)
    }

    fn get_root_time(&self, index: usize) -> Duration {
        let ScheduledMessage { ref message, route, published_at } = self.messages[index];
        published_at
            + self.batch_interval
            + self.draw_link_delay(Delay::SenderLink, message.header().slot().sender, route)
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
