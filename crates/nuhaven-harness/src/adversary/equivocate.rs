//! Equivocation, supported by the votes of the whole coalition.
//!
//! Evidence stops echoes for a key, so each equivocator has one effective attempt. The attempts are spread over the
//! workload. Every colluder derives each attempt from the seed, and votes for and serves to each honest node the
//! version that is meant for that node.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::message::{Content, Draft, Message};
use nuhaven_proto::types::{Class, KeyHash, MemberId, Seq, Slot, Transmit, Votes};
use nuhaven_proto::wire::Packet;
use rand::RngExt;

use super::context::{Context, ROUNDS_PER_SECOND, derive_term, to_round};
use super::node::Attack;
use super::transport::SecondEndpoint;
use super::votes::{ALL_VOTES, Binding, VoteBatch, create_answers};
use super::{Behavior, Coalition};

/// Each colluder pushes to its partners at once. After this time the sender pushes to every node.
const PUSH_DELAY: Duration = Duration::from_millis(180);
const MANY_VERSION_COUNT: u8 = 32;
/// Rounds after which the first version of `equivocate-late` is delivered.
const LATE_ROUND_COUNT: u64 = 12;

struct Attempt {
    round: u64,
    sender: MemberId,
    split: Split,
}

/// Which version each honest member gets.
#[derive(Clone, Copy)]
enum Split {
    /// All get this version.
    Single(u8),
    /// This many versions, in equal shares.
    Even(u8),
    /// Version 0 has this percentage of the echoes that it needs, the coalition's included.
    Threshold { percent: usize, is_victim_only: bool },
    /// The isolated members of the partition with this index get version 1.
    Partition(usize),
}

/// An attempt that has started.
struct Equivocation {
    slot: Slot,
    versions: Vec<Message>,
    /// Indexes into `versions`, by member id.
    assignments: Vec<u8>,
    /// If set, only this member gets the coalition's votes.
    victim: Option<MemberId>,
}

pub struct Equivocations {
    /// In ascending order of rounds.
    schedule: VecDeque<Attempt>,
    started: BTreeMap<Slot, Equivocation>,
}

impl Equivocations {
    /// `attacks` lists the attack of each member of `coalition`, and `own_rank` is this node's index in it.
    pub fn new(coalition: &Coalition, attacks: &[Behavior], own_rank: usize) -> Self {
        let mut family = Behavior::Equivocate.list_attacks();
        // Evidence against its key would end that attack.
        family.retain(|attack| *attack != Behavior::EquivocateCarrier);
        // These attacks send the engine's vote stream, which a crafted one would interrupt.
        let is_supporter = !matches!(attacks[own_rank], Behavior::DropLate | Behavior::DelayAll);
        let members = coalition.members.iter().zip(attacks);
        let equivocators: Vec<_> = members.filter(|(_, attack)| is_supporter && family.contains(attack)).collect();
        let round_count = to_round(coalition.duration).saturating_sub(LATE_ROUND_COUNT + 1);
        let mut schedule = Vec::new();
        for (index, &(&sender, attack)) in equivocators.iter().enumerate() {
            let mut round = round_count * (2 * index as u64 + 1) / (2 * equivocators.len() as u64);
            let percent = [100, 106, 94, 112][index % 4];
            let split = match attack {
                Behavior::EquivocateThreshold => Split::Threshold { percent, is_victim_only: false },
                Behavior::EquivocateVictim => Split::Threshold { percent: percent + 20, is_victim_only: true },
                Behavior::EquivocateMany => Split::Even(MANY_VERSION_COUNT),
                Behavior::EquivocateLate => {
                    schedule.push(Attempt { round: round + LATE_ROUND_COUNT, sender, split: Split::Single(1) });
                    Split::Single(0)
                }
                Behavior::EquivocatePartition if !coalition.partitions.is_empty() => {
                    let partition_index = index % coalition.partitions.len();
                    round = to_round(coalition.partitions[partition_index].0) + 2;
                    Split::Partition(partition_index)
                }
                _ => Split::Even(2),
            };
            schedule.push(Attempt { round, sender, split });
        }
        schedule.sort_by_key(|attempt| attempt.round);
        Self { schedule: schedule.into(), started: BTreeMap::new() }
    }

    pub fn run_round(&mut self, context: &mut Context) {
        let mut entries_by_peer = BTreeMap::<_, Vec<_>>::new();
        while let Some(attempt) = self.schedule.pop_front_if(|attempt| attempt.round <= context.get_round()) {
            let equivocation = Equivocation::new(context, &attempt);
            if attempt.sender == context.own_id {
                context.counters.increment("equivocation_broadcasts");
                if matches!(attempt.split, Split::Even(_)) {
                    // Honest members relay both, and many decode both.
                    equivocation
                        .versions
                        .iter()
                        .take(2)
                        .for_each(|version| context.inject_partially(version.clone(), 85));
                }
                for &peer in context.honest_members.clone().iter() {
                    let bytes = equivocation.get_version(peer).bytes().clone();
                    // This packet has no effect, except that the handshake is complete before the version is sent.
                    context.send_packet(peer, &Packet::Unavailable(Vec::new()));
                    context.send_after(PUSH_DELAY, Transmit { peer, class: Class::Push, bytes });
                }
            }
            for peer in context.recipients.clone() {
                context.push_message(&[peer], equivocation.get_version(peer));
            }
            for peer in context.votes.list_subscribers().into_iter().filter(|peer| equivocation.is_voted_to(*peer)) {
                entries_by_peer.entry(peer).or_default().push(equivocation.get_version(peer).header().reference());
            }
            self.started.insert(equivocation.slot, equivocation);
        }
        let mut batches = BTreeMap::<Vec<_>, _>::new();
        for (peer, entries) in entries_by_peer {
            context.counters.increment("equivocation_vote_frames");
            let batch = batches
                .entry(entries)
                .or_insert_with_key(|entries| VoteBatch::new(entries.clone(), Votes::ALL, Binding::TagAndId));
            context.send_votes(peer, batch);
        }
    }

    /// Answers for the started attempts. Returns true if nothing else needs `request`.
    pub fn handle_request(&self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        match request {
            Packet::Pull(targets, _) => {
                let requested = targets.iter().filter_map(|target| self.started.get(&target.slot));
                let messages = requested.map(|equivocation| equivocation.get_version(peer).clone()).collect();
                context.serve_messages(peer, messages);
                false
            }
            Packet::Query(slots) => {
                let queried = slots.iter().filter_map(|slot| self.started.get(slot));
                let voted = queried.filter(|equivocation| equivocation.is_voted_to(peer));
                let versions: Vec<_> = voted.map(|voted| voted.get_version(peer).header().reference()).collect();
                let has_votes = !versions.is_empty();
                if has_votes {
                    context.send_packet(peer, &create_answers(versions));
                }
                has_votes
            }
            _ => false,
        }
    }
}

impl Equivocation {
    fn new(context: &Context, &Attempt { sender, split, .. }: &Attempt) -> Self {
        let Context { coalition, roster, honest_members, .. } = context;
        let member_count = honest_members.len() + coalition.members.len();
        let thresholds = roster.thresholds;
        let echo_count = member_count * usize::from(thresholds.echo_threshold) / usize::from(thresholds.sample_size);
        let mut assignments = vec![0; roster.members.len()];
        for (rank, member) in honest_members.iter().enumerate() {
            assignments[member.index()] = match split {
                Split::Single(version) => version,
                Split::Even(version_count) => (rank % usize::from(version_count)) as u8,
                Split::Threshold { percent, .. } => {
                    (rank + coalition.members.len() >= echo_count * percent / 100).into()
                }
                Split::Partition(index) => coalition.partitions[index].1.contains(&member.index()).into(),
            };
        }
        let key = coalition.derive_first_key(sender);
        let roster_version = coalition.equivocation_version.unwrap_or(roster.version);
        let slot = Slot { sender, seq: Seq::new(roster_version, derive_term(coalition.start_unix_micros) + 1, 0) };
        let sign_version = |version: u8| {
            let payload = Bytes::from(vec![version; 256]);
            let content = Content { key_hash: KeyHash([version; 16]), payload, ..Content::default() };
            let draft = Draft { federation: roster.federation, slot, content, ..Draft::default() };
            draft.sign(&key).expect("the draft is well-formed")
        };
        let versions = (0..=assignments.iter().copied().max().unwrap_or(0)).map(sign_version).collect();
        let is_victim_only = matches!(split, Split::Threshold { is_victim_only: true, .. });
        Self { slot, versions, assignments, victim: honest_members.first().copied().filter(|_| is_victim_only) }
    }

    fn get_version(&self, member: MemberId) -> &Message {
        &self.versions[usize::from(self.assignments.get(member.index()).copied().unwrap_or(0))]
    }

    fn is_voted_to(&self, member: MemberId) -> bool {
        self.victim.is_none_or(|victim| victim == member)
    }
}

/// One key on two hosts. The second host has its own vote stream and, in a real process, its own socket and sessions.
/// It talks to the members that get version 1 of this node's equivocation.
#[derive(Default)]
pub struct SecondHost {
    endpoint: Option<SecondEndpoint>,
}

impl Attack for SecondHost {
    fn run_round(&mut self, context: &mut Context) {
        if context.get_round().is_multiple_of(ROUNDS_PER_SECOND) {
            context.counters.increment("second_host_streams");
            context.votes.restart_streams(context.rng.random());
            context.broadcast_votes(&VoteBatch::new(Vec::new(), ALL_VOTES, Binding::Tag));
        }
        if context.link.is_some() {
            self.endpoint.get_or_insert_with(|| SecondEndpoint::bind(context));
        }
    }

    fn divert_transmits(&mut self, context: &Context, transmits: &mut Vec<Transmit>) {
        if let Some(endpoint) = &mut self.endpoint {
            endpoint.divert_transmits(context, transmits);
        }
    }
}
