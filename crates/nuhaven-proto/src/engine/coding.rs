//! Erasure-coded two-hop relay: a sender gives each shard to a random relay, which forwards it to every member.
//!
//! The sender learns which relays work from the shards that they forward to it, and adds only the redundancy that the chosen
//! relays require. Pull remains as the fallback.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::SliceRandom;
use reed_solomon_simd::ReedSolomonDecoder;

use super::Engine;
use super::rate::{Bucket, Rate};
use super::tally::Handle;
use crate::types::{Class, MemberId, Transmit};
use crate::wire::{self, Code, MAX_SHARD_COUNT, MAX_SHARD_SIZE, Shard};

/// The estimated probability that too few relays forward their shards.
const MAX_FAILURE_PROBABILITY: f64 = 0.0005;
const PROVEN_RELAY_LOSS: f64 = 0.02;
const UNKNOWN_RELAY_LOSS: f64 = 0.2;
const RETURN_TIMEOUT: Duration = Duration::from_millis(400);
const SUSPICION_DURATION: Duration = Duration::from_secs(60);
const MAX_ATTEMPT_COUNT: u32 = 4;
const ASSEMBLY_LIFETIME: Duration = Duration::from_secs(2);
/// Relays are chosen at random, so each accepts this multiple of its mean share.
const SHARE_MARGIN: f64 = 8.0;

/// `NUHAVEN_FIXED_REDUNDANCY` trusts no relay. It costs bandwidth, and withstands relays that return a shard only to
/// its sender; see `journal/dissemination-erasure-coding.md`.
static IS_REDUNDANCY_FIXED: LazyLock<bool> = LazyLock::new(|| std::env::var_os("NUHAVEN_FIXED_REDUNDANCY").is_some());

thread_local! {
    /// The decoder is not `Send`, so it cannot be a field of the engine.
    static DECODER: std::cell::RefCell<Option<ReedSolomonDecoder>> = const { std::cell::RefCell::new(None) };
}

/// Per-member state.
#[derive(Default)]
pub struct RelayRecord {
    /// Other senders' shards that this member has forwarded to this node.
    forwarded_count: u64,
    suspected_until: Duration,
    inject_bucket: Bucket,
    push_bucket: Bucket,
}

struct Dispersal {
    handle: Handle,
    deadline: Duration,
    attempt_count: u32,
    awaited: Vec<MemberId>,
    returned_count: u8,
}

#[derive(Default)]
pub struct Coding {
    dispersals: BTreeMap<Code, Dispersal>,
    /// The shards received so far, or `None` after decoding. `push_bucket` and the lifetime bound its size.
    assemblies: BTreeMap<Code, Option<Vec<(u8, Bytes)>>>,
    expirations: VecDeque<(Duration, Code)>,
    last_restored: Option<Bytes>,
    forwarded_total: u64,
}

impl Engine {
    /// Returns the message that the last shard completed, for a wrapper that observes arrivals.
    pub fn take_restored_message(&mut self) -> Option<Bytes> {
        self.coding.last_restored.take()
    }

    pub(super) fn is_coded(&self, handle: Handle) -> bool {
        self.table[handle].header.as_ref().is_some_and(|header| header.message_size() >= *wire::MIN_CODED_SIZE)
    }

    pub(super) fn disperse_message(&mut self, handle: Handle, attempt_count: u32) {
        let Some(message) = self.load_message(handle) else { return };
        let data_count = wire::get_data_count(message.bytes().len(), self.peers.len());
        let relays = self.choose_relays(data_count, attempt_count);
        if relays.is_empty() {
            return;
        }
        let shards = wire::encode_shards(message.bytes(), data_count, relays.len());
        let code = Shard::decode(&shards[0]).expect("encode_shards returns valid shards").code;
        let transmits = relays.iter().zip(shards).map(|(&peer, bytes)| Transmit { peer, class: Class::Inject, bytes });
        self.output.transmits.extend(transmits);
        let deadline = self.now + (RETURN_TIMEOUT + self.get_overload_delay()) * (1 << attempt_count);
        self.coding
            .dispersals
            .insert(code, Dispersal { handle, deadline, attempt_count, awaited: relays, returned_count: 0 });
    }

    /// Adds random relays until `data_count` of them are likely to work. In a small network a relay may repeat.
    fn choose_relays(&mut self, data_count: usize, attempt_count: u32) -> Vec<MemberId> {
        let mean_count = self.coding.forwarded_total / self.peers.len() as u64;
        let (mut candidates, suspected): (Vec<_>, Vec<_>) =
            self.roster.active_ids().filter(|&member| member != self.member_id).partition(|&member| {
                self.peers[member].is_responsive(self.now)
                    && self.peers[member].relay.suspected_until <= self.now
                    && self.peers[member].relay.forwarded_count >= mean_count / 4
            });
        if candidates.len() < suspected.len() {
            candidates.extend(suspected);
        }
        let (candidates, _) = candidates.partial_shuffle(&mut self.rng, MAX_SHARD_COUNT.min(2 * data_count + 8));
        // The distribution of the number of working relays, below `data_count`.
        let mut probabilities = vec![0.0; data_count];
        probabilities[0] = 1.0;
        let mut relays = Vec::new();
        for &relay in candidates.iter().cycle().take(MAX_SHARD_COUNT) {
            let is_trusted = self.peers[relay].relay.forwarded_count > 0 && attempt_count == 0 && !*IS_REDUNDANCY_FIXED;
            let loss = if is_trusted { PROVEN_RELAY_LOSS } else { UNKNOWN_RELAY_LOSS };
            let mut previous = 0.0;
            for probability in &mut probabilities {
                (*probability, previous) = (*probability * loss + previous * (1.0 - loss), *probability);
            }
            relays.push(relay);
            if probabilities.iter().sum::<f64>() < MAX_FAILURE_PROBABILITY {
                break;
            }
        }
        relays
    }

    pub(super) fn handle_shard(&mut self, peer: MemberId, class: Class, bytes: &Bytes) {
        let Some(shard) = Shard::decode(bytes) else {
            self.counters.malformed_packets += 1;
            return;
        };
        if self.catch_up.is_far_behind
            || self.now < self.peers[peer].banned_until
            || !self.try_charge_shard(peer, class, bytes.len())
        {
            self.counters.refused_shards += 1;
            return;
        }
        self.counters.received_shards += 1;
        if class == Class::Inject && self.settings.is_relay {
            let roster = self.roster.clone();
            self.send_to_all(roster.active_ids(), Class::Push, bytes);
        }
        match self.coding.dispersals.get_mut(&shard.code) {
            Some(dispersal) => {
                if let Some(index) = dispersal.awaited.iter().position(|&relay| relay == peer) {
                    dispersal.awaited.swap_remove(index);
                    dispersal.returned_count += 1;
                }
            }
            None => self.add_shard(peer, class, &shard, bytes),
        }
    }

    fn try_charge_shard(&mut self, peer: MemberId, class: Class, size: usize) -> bool {
        let (share, quota) = (SHARE_MARGIN / self.peers.len() as f64, &self.roster.members[peer.index()].quota);
        let (record, budget) = (&mut self.peers[peer].relay, self.roster.budget.bytes_per_second);
        let (bucket, per_second, burst) = match class {
            Class::Inject => (&mut record.inject_bucket, quota.bytes_per_second, quota.burst_bytes / 4),
            _ => (&mut record.push_bucket, budget, budget),
        };
        let rate = Rate::new(per_second as f64 * share, (burst as f64 * share).max(4.0 * MAX_SHARD_SIZE as f64));
        bucket.try_take(self.now, rate, size.max(1024) as f64)
    }

    fn add_shard(&mut self, peer: MemberId, class: Class, shard: &Shard<'_>, bytes: &Bytes) {
        let Coding { assemblies, expirations, forwarded_total, .. } = &mut self.coding;
        self.peers[peer].relay.forwarded_count += u64::from(class == Class::Push);
        *forwarded_total += u64::from(class == Class::Push);
        if !assemblies.contains_key(&shard.code) {
            expirations.push_back((self.now + ASSEMBLY_LIFETIME, shard.code));
        }
        let assembly = assemblies.entry(shard.code).or_insert(Some(Vec::new()));
        let Some(shards) = assembly.as_mut().filter(|shards| shards.iter().all(|(index, _)| *index != shard.index))
        else {
            return;
        };
        if !shard.verify_path() {
            self.counters.malformed_packets += 1;
            return;
        }
        shards.push((shard.index, bytes.slice_ref(shard.data)));
        if let Some(shards) = assembly.take_if(|shards| shards.len() == usize::from(shard.code.data_count))
            && let Some(message) = DECODER.with_borrow_mut(|decoder| shard.code.restore_message(&shards, decoder))
        {
            self.coding.last_restored = Some(message.clone());
            // No single relay is responsible for a restored message, so it is attributed to this node.
            self.handle_message(self.member_id, Class::Push, message);
        }
    }

    pub(super) fn maintain_coding(&mut self) {
        let now = self.now;
        while let Some((_, code)) = self.coding.expirations.pop_front_if(|(expires_at, _)| *expires_at <= now) {
            self.coding.assemblies.remove(&code);
        }
        let overdue: Vec<_> = self.coding.dispersals.extract_if(.., |_, dispersal| dispersal.deadline <= now).collect();
        for (code, Dispersal { handle, attempt_count, awaited, returned_count, .. }) in overdue {
            awaited.into_iter().for_each(|relay| self.peers[relay].relay.suspected_until = now + SUSPICION_DURATION);
            if *IS_REDUNDANCY_FIXED && returned_count >= code.data_count {
                // Only echoes prove that other members received the shards.
                let deadline = now + RETURN_TIMEOUT / 2;
                self.coding.dispersals.insert(
                    code,
                    Dispersal { handle, deadline, attempt_count, awaited: Vec::new(), returned_count: 0 },
                );
            } else if returned_count < code.data_count
                && attempt_count + 1 < MAX_ATTEMPT_COUNT
                && self.table.get(handle).is_some_and(|entry| !entry.is_decided && !entry.is_closed)
                && !self.is_popular(handle)
            {
                self.counters.repeated_dispersals += 1;
                self.disperse_message(handle, attempt_count + 1);
            }
        }
    }
}
