//! The portable position of a subscriber.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::types::{SEQ_INDEX_BITS, decimal};
use crate::{Error, Filter, Result};

/// The last message seen from one incarnation of a sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LastSeen {
    pub sender_id: u16,
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub seq: u64,
}

/// A set of seen messages, from which any node of the federation can resume a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// If present, a node of another federation refuses the checkpoint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub federation: Option<String>,
    /// Of several entries for one incarnation, the highest counts.
    #[serde(with = "last_seen_list")]
    #[schema(value_type = Vec<LastSeen>)]
    last_seen: LastSeenMap,
    /// If present, `last_seen` also covers unseen messages outside this filter. Only clients read it.
    #[serde(default, skip_serializing_if = "Filter::is_empty")]
    filter: Filter,
}

/// The highest `seq` by sender id and incarnation.
type LastSeenMap = BTreeMap<(u16, u64), u64>;

impl Checkpoint {
    /// Records the filter of the next stream. Fails if it selects messages that an earlier filter may have skipped.
    pub fn narrow_filter(&mut self, filter: &Filter) -> Result<()> {
        if !self.filter.contains(filter) {
            let (old, new) = (serde_json::to_string(&self.filter)?, serde_json::to_string(filter)?);
            return Err(Error::InvalidArgument(format!(
                "the checkpoint has skipped the messages outside its filter {old}, and the filter {new} selects some of \
                 them; start a new checkpoint to get those, or remove its \"filter\" field to continue without them"
            )));
        }
        self.filter.clone_from(filter);
        Ok(())
    }

    /// The form in which a request has it. Nodes of release 0.6.0 and earlier refuse the `filter` field.
    pub(crate) fn without_filter(&self) -> Self {
        Self { filter: Filter::default(), ..self.clone() }
    }

    /// Records the `seq` of a delivery or the `last_seq` of a gap.
    pub fn advance(&mut self, sender_id: u16, seq: u64) {
        let last = self.last_seen.entry((sender_id, seq >> SEQ_INDEX_BITS)).or_default();
        *last = seq.max(*last);
    }

    /// Returns the highest seen sequence number in the incarnation of `seq`.
    pub fn get_last_seq(&self, sender_id: u16, seq: u64) -> Option<u64> {
        self.last_seen.get(&(sender_id, seq >> SEQ_INDEX_BITS)).copied()
    }

    /// One entry per incarnation, ordered by `sender_id` and `seq`.
    pub fn entries(&self) -> impl Iterator<Item = LastSeen> {
        self.last_seen.iter().map(|(&(sender_id, _), &seq)| LastSeen { sender_id, seq })
    }

    pub fn contains(&self, sender_id: u16, seq: u64) -> bool {
        self.get_last_seq(sender_id, seq) >= Some(seq)
    }
}

mod last_seen_list {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Checkpoint, LastSeen, LastSeenMap};

    pub fn serialize<S: Serializer>(map: &LastSeenMap, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map.iter().map(|(&(sender_id, _), &seq)| LastSeen { sender_id, seq }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<LastSeenMap, D::Error> {
        let mut checkpoint = Checkpoint::default();
        for entry in Vec::<LastSeen>::deserialize(deserializer)? {
            checkpoint.advance(entry.sender_id, entry.seq);
        }
        Ok(checkpoint.last_seen)
    }
}
