//! Signs this node's messages, and never reuses a sequence number.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;

use super::budget::get_quota_rates;
use super::rate::Bucket;
use super::table::Body;
use super::{Engine, PublishError, PublishState, Published};
use crate::message::{Content, Draft, Header};
use crate::storage::{Found, Lookup, Origin, Record};
use crate::types::{KeyHash, MemberId, MessageRef, Now, Seq, Slot};

/// Incarnation numbers count ticks of the wall clock since 2026-01-01, which lasts until 2058.
const CLOCK_EPOCH_MICROS: u64 = 1_767_225_600_000_000;
const CLOCK_TICK_MICROS: u64 = 250_000;
/// A clock that is far ahead must leave room for later incarnations.
const MAX_CLOCK_INCARNATION: u32 = u32::MAX - (1 << 27);
/// While the clock is behind a known incarnation, the next one is a random step higher. A fixed step would repeat an
/// incarnation that was lost with a disk and that only unreachable members have seen.
const MAX_RANDOM_STEP: u32 = 1 << 14;
pub const MAX_OUTBOX_MESSAGES: usize = 16_384;
const MAX_OUTBOX_BYTES: usize = 128 << 20;

pub struct Signer {
    /// The highest incarnation that the disk, the clock at start-up or a peer has shown.
    highest_incarnation: u32,
    /// The last message of the incarnation that this process has open.
    tail: Option<MessageRef>,
    quota_buckets: [Bucket; 2],
}

fn get_clock_incarnation(unix_micros: u64) -> u32 {
    (unix_micros.saturating_sub(CLOCK_EPOCH_MICROS) / CLOCK_TICK_MICROS).min(MAX_CLOCK_INCARNATION.into()) as u32
}

impl Signer {
    pub fn new(now: Now, last_incarnation: Option<Seq>) -> Self {
        let highest_incarnation =
            last_incarnation.map_or(0, Seq::incarnation).max(get_clock_incarnation(now.unix_micros));
        Self { highest_incarnation, tail: None, quota_buckets: Default::default() }
    }

    /// The next clock tick. Signing earlier could give a process that follows a disk loss the same incarnation.
    pub fn get_earliest_signing_time(now: Now) -> Duration {
        now.monotonic + Duration::from_micros(CLOCK_TICK_MICROS - now.unix_micros % CLOCK_TICK_MICROS)
    }

    pub fn close_incarnation(&mut self) {
        self.tail = None;
    }
}

impl Engine {
    /// Signs and broadcasts `content`, or returns the message that already has its `key_hash`.
    pub fn publish(&mut self, now: Now, content: Content) -> Result<Published, PublishError> {
        self.set_time(now);
        content.check_limits()?;
        self.check_outbox();
        if let Some(published) = self.find_published(content.key_hash) {
            return self.check_content(published.reference, &content).map(|()| published);
        }
        self.check_signing_key()?;
        if self.is_recovering() {
            return Err(PublishError::Recovering);
        }
        for link in &content.links {
            if !self.frontier.contains(link.slot) || self.get_delivered_id(link.slot).is_some_and(|id| id != link.id) {
                return Err(PublishError::UnknownLink(link.id));
            }
        }
        if self.outbox.len() >= MAX_OUTBOX_MESSAGES || self.outbox.byte_count >= MAX_OUTBOX_BYTES {
            return Err(self.create_outbox_error());
        }
        self.charge_quota(content.payload.len())?;
        self.sign_message(content)
    }

    /// Checks that the stored message `reference` has `content`.
    pub(super) fn check_content(&mut self, reference: MessageRef, content: &Content) -> Result<(), PublishError> {
        let original =
            self.storage.read_message(self.outbox.get_stored_reference(reference)).ok_or(PublishError::Recovering)?;
        let is_same = original.payload() == content.payload
            && original.header().content_type() == content.content_type
            && original.header().links().map(|link| link.id).eq(content.links.iter().map(|link| link.id));
        if is_same { Ok(()) } else { Err(PublishError::KeyReused(reference.id)) }
    }

    fn create_outbox_error(&self) -> PublishError {
        PublishError::OutboxFull {
            message_count: self.outbox.len(),
            byte_count: self.outbox.byte_count,
            max_messages: MAX_OUTBOX_MESSAGES,
            max_bytes: MAX_OUTBOX_BYTES,
        }
    }

    /// Returns this node's saved or pending message with `key_hash`.
    pub fn find_published(&mut self, key_hash: KeyHash) -> Option<Published> {
        if let Some(reference) = self.storage.find_by_key(self.member_id, key_hash) {
            return Some(Published { reference, batch: self.commits.request_batch(), state: PublishState::Saved });
        }
        let pending = self.outbox.find_by_key(key_hash)?;
        let reference = pending.header.reference();
        Some(Published { reference, batch: pending.batch, state: self.get_undelivered_state(reference) })
    }

    pub(super) fn check_signing_key(&self) -> Result<(), PublishError> {
        if self.roster.get_active(self.member_id).is_none_or(|member| member.keys != self.public_keys) {
            Err(PublishError::Revoked(self.roster.version))
        } else if self.evidence.contains_key(&self.public_keys.signing) {
            Err(PublishError::Equivocated)
        } else {
            Ok(())
        }
    }

    fn charge_quota(&mut self, payload_size: usize) -> Result<(), PublishError> {
        let quota = self.roster.members[self.member_id.index()].quota;
        let (rates, costs) = (get_quota_rates(&quota), [1.0, payload_size as f64]);
        let wait_seconds = (0..2).fold(0.0, |longest: f64, unit| {
            let level = self.signer.quota_buckets[unit].drain(self.now, rates[unit].per_second);
            longest.max((level + costs[unit] - rates[unit].burst) / rates[unit].per_second)
        });
        if wait_seconds > 0.0 {
            return Err(PublishError::QuotaExceeded {
                messages_per_second: quota.messages_per_second,
                bytes_per_second: quota.bytes_per_second,
                retry_after: Duration::try_from_secs_f64(wait_seconds).unwrap_or(Duration::MAX),
            });
        }
        (0..2).for_each(|unit| self.signer.quota_buckets[unit].add(costs[unit], f64::INFINITY));
        Ok(())
    }

    pub(super) fn sign_message(&mut self, content: Content) -> Result<Published, PublishError> {
        let tail = self.signer.tail.filter(|tail| {
            tail.slot.seq.roster_version() == self.roster.version
                && tail.slot.index() < Seq::MAX_INDEX
                && !self.is_superseded(tail.slot)
                && !self.is_slot_signed(tail.slot.with_index(tail.slot.index() + 1))
        });
        let (slot, prev) = match tail {
            Some(tail) => (tail.slot.with_index(tail.slot.index() + 1), Some(tail)),
            None => self.open_incarnation()?,
        };
        let draft = Draft {
            federation: self.roster.federation,
            slot,
            prev,
            timestamp_micros: self.choose_timestamp(),
            content,
        };
        let message = draft.sign(&self.key)?;
        let header = message.header().to_detached();
        let reference = header.reference();
        let handle = self.find_or_insert(reference, self.member_id).ok_or_else(|| self.create_outbox_error())?;
        let entry = &mut self.table[handle];
        entry.origin = Some(Origin::Client);
        (entry.body, entry.is_unsynced) = (Body::Cached(Box::new(message)), true);
        self.store_entry(handle);
        self.update_name(handle);
        self.commits.open.own_messages.push(handle);
        let batch = self.commits.request_batch();
        self.outbox.insert(header, batch);
        self.signer.tail = Some(reference);
        self.counters.published_messages += 1;
        Ok(Published { reference, batch, state: PublishState::Pending })
    }

    /// A slot above this process's last message is signed only if the key is stolen.
    fn is_slot_signed(&self, slot: Slot) -> bool {
        self.frontier.contains(slot)
            || self.table.get_versions(slot).iter().any(|&handle| self.table[handle].header.is_some())
    }

    /// Returns the first slot of a new incarnation and its `prev`.
    fn open_incarnation(&mut self) -> Result<(Slot, Option<MessageRef>), PublishError> {
        let sender = self.member_id;
        let delivered = self.frontier.chains_of(sender).map(|chain| chain.last);
        let entries = self.table.range(Slot::range_of(sender)).map(|handle| &self.table[handle]);
        let signed = entries.filter(|entry| entry.header.is_some()).map(|entry| entry.slot());
        // A stolen, replaced key may have exhausted its incarnations.
        let used = delivered.chain(signed).filter(|&slot| self.get_signing_key(slot) == Some(self.public_keys.signing));
        let highest = used.map(|slot| slot.seq.incarnation()).fold(self.signer.highest_incarnation, u32::max);
        self.signer.highest_incarnation = match get_clock_incarnation(self.unix_micros) {
            incarnation if incarnation > highest => incarnation,
            _ => highest.checked_add(self.rng.random_range(1..=MAX_RANDOM_STEP)).ok_or(PublishError::Equivocated)?,
        };
        let seq = Seq::new(self.roster.version, self.signer.highest_incarnation, 0);
        self.storage.append(Record::Incarnation(seq));
        let latest_delivered = self.frontier.chains_of(sender).next_back();
        let latest_delivered =
            latest_delivered.and_then(|chain| Some(MessageRef { slot: chain.last, id: chain.last_id? }));
        Ok((Slot { sender, seq }, self.outbox.last().map(Header::reference).max(latest_delivered)))
    }

    /// Returns the highest header signed by `sender` that this node holds, or the lookup that reads it.
    pub(super) fn find_latest_header(&mut self, sender: MemberId) -> Result<Option<Header>, Lookup> {
        let tracked =
            self.table.range(Slot::range_of(sender)).rev().find_map(|handle| self.table[handle].header.clone());
        match self.get_latest_delivered(sender) {
            Some(slot) if tracked.as_ref().is_none_or(|header| header.slot() < slot.chain()) => {
                let lookup = Lookup::Delivery(slot);
                self.storage.try_look_up(lookup).map(Found::into_header).or(Err(lookup))
            }
            _ => Ok(tracked),
        }
    }

    pub(super) fn handle_own_header(&mut self, peer: MemberId, bytes: Bytes) {
        if let Ok(header) = Header::decode(bytes)
            && header.slot().sender == self.member_id
            && (header.slot().seq.incarnation() > self.signer.highest_incarnation || self.is_new_own_tip(header.slot()))
            && self.get_signing_key(header.slot()) == Some(self.public_keys.signing)
            && self.verify_header(peer, &header)
        {
            self.signer.highest_incarnation = self.signer.highest_incarnation.max(header.slot().seq.incarnation());
            self.record_own_tip(header.slot(), Some(peer));
        }
    }
}
