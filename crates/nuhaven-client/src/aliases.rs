//! Makes the records of every node cite the copy of an update that a subscription has returned.
//!
//! A checkpoint that covers both copies does not show which of them was the record, so the next node cannot do that.

use std::collections::{HashMap, VecDeque};

use nuhaven_proto::types::MessageId;

use crate::types::{Alias, Delivery};

/// They take about 10 MB. A roster change at peak traffic causes a few thousand.
const MAX_ALIAS_COUNT: usize = 65_536;

/// The latest aliases, each with the id of its record.
#[derive(Default)]
pub struct SeenAliases {
    record_ids: HashMap<MessageId, MessageId>,
    /// The keys of `record_ids`, oldest first.
    alias_ids: VecDeque<MessageId>,
}

impl SeenAliases {
    /// Makes `alias` name its record too, because another node's first copy may have been an alias.
    pub fn add_alias(&mut self, alias: &mut Alias) {
        let (Ok(id), Ok(original_id)) = (alias.id.parse(), alias.duplicate_of.parse()) else { return };
        let record_id = self.record_ids.get(&original_id).copied().unwrap_or(original_id);
        if record_id != id && self.record_ids.insert(id, record_id).is_none() {
            alias.duplicate_of = record_id.to_string();
            self.alias_ids.push_back(id);
        }
        if self.alias_ids.len() > MAX_ALIAS_COUNT
            && let Some(oldest_id) = self.alias_ids.pop_front()
        {
            self.record_ids.remove(&oldest_id);
        }
    }

    /// A record with a header keeps its signed ids.
    pub fn resolve_citations(&self, delivery: &mut Delivery) {
        if delivery.header.is_some() || self.record_ids.is_empty() {
            return;
        }
        for cited_id in delivery.prev.iter_mut().chain(&mut delivery.links) {
            if let Some(record_id) = cited_id.parse().ok().and_then(|id| self.record_ids.get(&id)) {
                *cited_id = record_id.to_string();
            }
        }
    }
}
