//! One engine without peers or a log, for states that a simulation cannot reach or observe.

use std::time::Duration;

use super::{Engine, Output, Protocol, Settings, Setup};
use crate::keys::NodeKey;
use crate::message::Message;
use crate::roster::{Budget, Member, Quota, RosterHistory, SignedRoster};
use crate::storage::{Found, Lookup, LookupOwner, NotInMemory, Record, Recovered, Storage};
use crate::types::{KeyHash, MemberId, MessageId, MessageRef, Now, Seq, Slot, Votes};
use crate::verify::BatchVerifier;

/// Counts batches and keeps only messages.
#[derive(Default)]
struct MessageStorage {
    last_batch: u64,
    messages: Vec<Message>,
}

impl Storage for MessageStorage {
    fn append(&mut self, record: Record<'_>) {
        if let Record::Message(message) = record {
            self.messages.push(message.clone());
        }
    }

    fn commit_batch(&mut self) -> u64 {
        self.last_batch += 1;
        self.last_batch
    }

    fn read_message(&mut self, reference: MessageRef) -> Option<Message> {
        self.messages.iter().find(|message| message.header().reference() == reference).cloned()
    }

    fn get_delivered_id(&mut self, _: Slot) -> Option<MessageId> {
        None
    }

    fn try_look_up(&mut self, lookup: Lookup) -> Result<Found, NotInMemory> {
        Ok(if let Lookup::Message(reference) = lookup { self.read_message(reference).into() } else { Found::Nothing })
    }

    fn start_lookups(&mut self, _: LookupOwner, _: &[Lookup]) {}

    fn cancel_lookups(&mut self, _: &[LookupOwner]) {}

    fn find_by_key(&mut self, _: MemberId, _: KeyHash) -> Option<MessageRef> {
        None
    }

    fn get_retention_floor(&mut self, _: Slot) -> u32 {
        0
    }

    fn list_ready_versions(&self, _: Slot) -> Vec<(MessageRef, Votes)> {
        Vec::new()
    }

    fn take_damaged(&mut self) -> Vec<MessageRef> {
        Vec::new()
    }
}

pub fn create_key(member: u8) -> NodeKey {
    NodeKey::from_seed([member + 1; 32])
}

pub fn create_reference(sender: u16, incarnation: u32, index: u32) -> MessageRef {
    MessageRef { slot: Slot { sender: MemberId(sender), seq: Seq::new(1, incarnation, index) }, ..Default::default() }
}

pub fn create_time(at_ms: u64) -> Now {
    Now { monotonic: Duration::from_millis(at_ms), unix_micros: at_ms * 1000 }
}

/// Starts member 0 at time 0.
pub fn start_engine(member_count: u8, settings: Settings, recovered: Recovered) -> Engine {
    let members = (0..member_count).map(|index| {
        let addresses = vec![format!("member-{index}.invalid:1")];
        Member::new(format!("member-{index}"), create_key(index).public_keys(), addresses, Quota::DEFAULT)
    });
    let roster = SignedRoster::create_single_authority([0; 32], members.collect(), Budget::DEFAULT).unwrap();
    let setup = Setup {
        settings,
        key: create_key(0),
        rosters: RosterHistory::new(roster, &[]).unwrap(),
        recovered,
        storage: Box::new(MessageStorage::default()),
        verifier: Box::new(BatchVerifier::new([0; 32])),
        seed: [0; 32],
    };
    Engine::new(create_time(0), setup).unwrap()
}

pub fn poll_engine(engine: &mut Engine, at_ms: u64) -> Output {
    let mut output = Output::default();
    engine.poll_output(create_time(at_ms), &mut output);
    output
}
