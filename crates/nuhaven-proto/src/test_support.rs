//! Fixtures for testing one component alone.

use std::sync::Arc;
use std::task::Poll;

use crate::broadcast::{Broadcast, Delivery, Permission};
use crate::config::{Limits, Settings};
use crate::history::History;
use crate::keys::NodeKey;
use crate::message::{Content, Draft, Header, Message};
use crate::roster::{Budget, Member, Quota, Roster, RosterHistory, SignedRoster};
use crate::sample::{Samples, Voter};
use crate::storage::{Found, Lookup, LookupOwner, NotInMemory, Record, Storage};
use crate::types::{KeyHash, MemberId, MessageId, MessageRef, Seq, Slot};

pub fn create_key(member: u16) -> NodeKey {
    NodeKey::from_seed(blake3::hash(&member.to_le_bytes()).into())
}

pub fn create_slot(sender: u16, incarnation: u32, index: u32) -> Slot {
    Slot { sender: MemberId(sender), seq: Seq::new(1, incarnation, index) }
}

pub fn create_roster(member_count: u16) -> Arc<Roster> {
    create_signed_roster(member_count).roster().clone()
}

pub fn create_signed_roster(member_count: u16) -> SignedRoster {
    let members = (0..member_count).map(|index| {
        let addresses = vec![format!("member-{index}.invalid:1")];
        Member::new(format!("member-{index}"), create_key(index).public_keys(), addresses, Quota::DEFAULT)
    });
    SignedRoster::create_single_authority([0; 32], members.collect(), Budget::DEFAULT).unwrap()
}

pub fn create_limits(member_count: u16) -> Limits {
    Limits::new(&Settings::default(), &create_roster(member_count))
}

/// Signs `length` messages from `first` on. Chains with another `variant` have other ids.
pub fn create_chain(first: Slot, mut prev: Option<MessageRef>, length: u32, variant: u64) -> Vec<Header> {
    let key = create_key(first.sender.0);
    let sign = |offset| {
        let slot = first.with_index(first.index() + offset);
        let draft = Draft { slot, prev, timestamp_micros: variant, content: Content::default(), ..Draft::default() };
        let header = draft.sign(&key).unwrap().header().clone();
        prev = Some(header.reference());
        header
    };
    (0..length).map(sign).collect()
}

/// Signs one message per payload size, from the first slot of a chain of `sender` on.
pub fn create_messages(sender: u16, payload_sizes: &[usize]) -> Vec<Message> {
    let (key, mut prev) = (create_key(sender), None);
    let sign = |(index, &size): (u32, &usize)| {
        let content =
            Content { payload: (0..size).map(|offset| (offset * offset / 7) as u8).collect(), ..Content::default() };
        let message =
            Draft { slot: create_slot(sender, 1, index), prev, content, ..Draft::default() }.sign(&key).unwrap();
        prev = Some(message.header().reference());
        message
    };
    (0..).zip(payload_sizes).map(sign).collect()
}

/// A log that holds headers, and retains no slot.
#[derive(Default)]
pub struct HeaderLog {
    pub headers: Vec<Header>,
    /// The originals of the retained records.
    pub records: Vec<MessageRef>,
}

impl History for HeaderLog {
    fn poll_delivered_id(&mut self, _: MemberId, _: Slot) -> Poll<Option<MessageId>> {
        Poll::Ready(None)
    }

    fn poll_recorded_id(&mut self, _: MemberId, update: MessageRef) -> Poll<Option<MessageId>> {
        let records = self.records.iter().filter(|record| record.slot == update.slot);
        Poll::Ready(records.map(|record| record.id).max_by_key(|&id| id == update.id))
    }

    fn is_pruned(&mut self, _: Slot) -> bool {
        true
    }

    fn poll_header(&mut self, reference: MessageRef) -> Poll<Option<Header>> {
        Poll::Ready(self.headers.iter().find(|header| header.reference() == reference).cloned())
    }

    fn poll_first_copy(&mut self, _: &Header) -> Poll<Option<MessageId>> {
        Poll::Ready(None)
    }
}

/// The broadcast component of member 0.
pub struct TestNode {
    pub broadcast: Broadcast,
    pub log: HeaderLog,
    pub permission: Permission,
}

impl TestNode {
    pub fn new(member_count: u16) -> Self {
        let rosters = RosterHistory::new(create_signed_roster(member_count), &[]).unwrap();
        let samples = Samples::new(&create_key(0), rosters.current().roster());
        Self {
            broadcast: Broadcast::new(MemberId(0), &rosters, samples, Default::default(), Default::default()),
            log: HeaderLog::default(),
            permission: Permission::All,
        }
    }

    /// The other members of the sample, the committee first.
    pub fn list_voters(&self) -> Vec<Voter> {
        self.broadcast.samples().voters().iter().copied().filter(|voter| voter.member != MemberId(0)).collect()
    }

    pub fn store_headers(&mut self, headers: &[Header]) {
        let roster = self.broadcast.roster().clone();
        headers.iter().for_each(|header| self.broadcast.insert_header(header.clone(), &roster, true));
        self.log.headers.extend_from_slice(headers);
    }

    /// Returns the delivered slots.
    pub fn apply_rules(&mut self) -> Vec<MessageRef> {
        self.take_deliveries().iter().map(|delivery| delivery.header.reference()).collect()
    }

    pub fn take_deliveries(&mut self) -> Vec<Delivery> {
        let mut deliveries = Vec::new();
        while self.broadcast.has_changes() {
            self.broadcast.evaluate_changes(&mut self.log, self.permission);
            while let Some(delivery) = self.broadcast.poll_delivery(&mut self.log) {
                self.log.records.extend((!delivery.is_repeat).then(|| delivery.header.origin()));
                deliveries.push(delivery);
            }
        }
        deliveries
    }
}

/// Numbers the batches and keeps no record.
#[derive(Default)]
pub struct NullStorage {
    batch_count: u64,
    /// The result of every lookup in memory.
    pub cached_message: Option<Message>,
}

impl Storage for NullStorage {
    fn append(&mut self, _: Record<'_>) {}
    fn start_sync(&mut self) -> u64 {
        self.batch_count += 1;
        self.batch_count
    }
    fn read_message(&mut self, _: MessageRef) -> Option<Message> {
        None
    }
    fn read_blob(&mut self, _: crate::storage::EntryKey) -> Option<bytes::Bytes> {
        None
    }
    fn find_update(&mut self, _: MessageId) -> Option<MessageRef> {
        None
    }
    fn get_key_horizon_micros(&mut self, _: u64) -> u64 {
        0
    }
    fn get_delivered_id(&mut self, _: Slot) -> Option<MessageId> {
        None
    }
    fn find_by_key(&mut self, _: MemberId, _: KeyHash) -> Option<MessageRef> {
        None
    }
    fn find_saved_key(&mut self, _: KeyHash) -> Option<crate::storage::SavedKey> {
        None
    }
    fn get_clock_micros(&mut self) -> u64 {
        0
    }
    fn get_max_age_micros(&mut self) -> u64 {
        u64::MAX
    }
    fn try_look_up(&mut self, _: Lookup) -> Result<Found, NotInMemory> {
        self.cached_message.clone().map(|message| Found::Message(Box::new(message))).ok_or(NotInMemory)
    }
    fn start_lookups(&mut self, _: LookupOwner, _: &[Lookup]) {}
    fn cancel_lookups(&mut self, _: &[LookupOwner]) {}
    fn predates_saved_keys(&mut self, _: Slot) -> bool {
        false
    }
    fn mark_unrepairable(&mut self, _: MessageRef) {}

    fn has_waiting_reader(&mut self, _: MessageRef) -> bool {
        false
    }

    fn mark_overdue(&mut self, _: MessageRef) {}

    fn list_dropped_indexes(&mut self, _: Slot) -> Vec<std::ops::Range<u32>> {
        Vec::new()
    }
    fn get_last_carrier(&mut self, _slot: Slot) -> Option<(Slot, Slot)> {
        None
    }

    fn get_gap_floor(&mut self, _: Slot) -> u32 {
        0
    }

    fn get_retention_floor(&mut self, _: Slot) -> u32 {
        0
    }
    fn take_damaged(&mut self) -> Vec<MessageRef> {
        Vec::new()
    }
}
