//! Lets the previous publisher compile, until the fence replaces it.
#![allow(dead_code, missing_docs)]

use std::collections::BTreeMap;

use super::Engine;
use crate::broadcast::Broadcast;
use crate::message::{Header, MAX_COPY_OFFSET_MICROS};
use crate::storage::Gap;
use crate::types::{MemberId, Slot};

impl Engine {
    pub(super) fn handle_own_delivery(&mut self, _: &Header) {}

    pub(super) fn handle_own_gap(&mut self, _: Gap) {}

    pub(super) fn handle_own_message(&mut self, _: &Header) {}
}

impl Broadcast {
    pub fn set_reported_slots(&mut self, _: impl Iterator<Item = Slot>, _: Option<&Header>) {}

    pub fn list_reported_prevs(&self, _: usize) -> BTreeMap<Slot, Vec<MemberId>> {
        BTreeMap::new()
    }

    pub fn is_reported_old_slot(&self, _: Slot, _: [u8; 32]) -> bool {
        false
    }
}

pub fn is_same_request_time(first_micros: u64, second_micros: u64) -> bool {
    first_micros == second_micros
}

pub fn is_signed_again(header: &Header, other: &Header) -> bool {
    header.timestamp_micros().abs_diff(other.timestamp_micros()) <= MAX_COPY_OFFSET_MICROS
}
