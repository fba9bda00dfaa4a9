//! The protocol engine of one node.
#![allow(unused_variables)]

mod api;

use std::time::Duration;

pub use api::*;
use bytes::Bytes;

use crate::keys::NodeKey;
use crate::message::{Content, Evidence};
use crate::roster::{RosterError, RosterHistory, SignedRoster};
use crate::storage::{Recovered, Storage};
use crate::types::{Class, MemberId, MessageId, MessageRef, Now};
use crate::verify::Verifier;

/// Everything that an engine starts from.
pub struct Setup {
    pub settings: Settings,
    pub key: NodeKey,
    /// Built from the configured roster and `recovered.rosters`.
    pub rosters: RosterHistory,
    pub recovered: Recovered,
    pub storage: Box<dyn Storage>,
    pub verifier: Box<dyn Verifier>,
    /// Must be secret and differ at every start.
    pub seed: [u8; 32],
}

pub struct Engine {}

impl Engine {
    pub fn new(now: Now, setup: Setup) -> Result<Self, StartError> {
        unimplemented!()
    }
    /// Reports that all batches up to `batch` are durable.
    pub fn handle_durable(&mut self, batch: u64) {
        unimplemented!()
    }
    pub fn durable_batch(&self) -> u64 {
        unimplemented!()
    }
    /// Signs and broadcasts `content`, or returns the message that already has its `key_hash`.
    pub fn publish(&mut self, now: Now, content: Content) -> Result<Published, PublishError> {
        unimplemented!()
    }
    /// Returns this node's own undelivered message with this id.
    pub fn find_pending(&self, id: MessageId) -> Option<MessageRef> {
        unimplemented!()
    }
    /// Applies and spreads a roster. Returns the batch that makes it durable.
    pub fn apply_roster(&mut self, now: Now, roster: SignedRoster) -> Result<u64, RosterError> {
        unimplemented!()
    }
    pub fn member_id(&self) -> MemberId {
        unimplemented!()
    }
    pub fn rosters(&self) -> &RosterHistory {
        unimplemented!()
    }
    /// This node's sample under the current roster.
    pub fn sample(&self) -> &[MemberId] {
        unimplemented!()
    }
    pub fn state(&self) -> NodeState {
        unimplemented!()
    }
    pub fn get_status(&self) -> Status {
        unimplemented!()
    }
    pub fn list_peers(&self) -> Vec<PeerStatus> {
        unimplemented!()
    }
    pub fn list_evidence(&self) -> Vec<Evidence> {
        unimplemented!()
    }
}

impl Protocol for Engine {
    fn handle_packet(&mut self, now: Now, peer: MemberId, class: Class, bytes: Bytes) {
        unimplemented!()
    }
    fn poll_output(&mut self, now: Now, output: &mut Output) {
        unimplemented!()
    }
    fn next_deadline(&self) -> Duration {
        unimplemented!()
    }
    fn engine(&mut self) -> &mut Engine {
        self
    }
}
