//! The portable position of a subscriber, and the rules by which the lines of a stream advance it. It does no I/O.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::types::{SEQ_INDEX_BITS, StreamLine, decimal};
use crate::{Error, Filter, Result};

/// The last message seen from one incarnation of a sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LastSeen {
    pub sender_id: u16,
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub seq: u64,
    /// Whether the entry also covers the sender's updates that precede this incarnation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ancestors: bool,
}

/// Replaces entries of a checkpoint by the mark `ancestors` on the entry of `seq`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AncestorsMark {
    pub sender_id: u16,
    #[serde(with = "decimal")]
    #[schema(value_type = String)]
    pub seq: u64,
    /// For each of these `seq` values, delete the entry of its incarnation, unless that entry is higher.
    #[serde(with = "decimal::list")]
    #[schema(value_type = Vec<String>)]
    pub covers: Vec<u64>,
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

type LastSeenMap = BTreeMap<(u16, u64), LastSeen>;

fn get_key(sender_id: u16, seq: u64) -> (u16, u64) {
    (sender_id, seq >> SEQ_INDEX_BITS)
}

impl Checkpoint {
    /// Applies one line of a stream. Returns whether it covers a message that the checkpoint lacked.
    pub fn add_line(&mut self, line: &StreamLine) -> bool {
        if let Some((sender_id, seqs)) = line.get_seq_range() {
            return self.add_entry(LastSeen { sender_id, seq: *seqs.end(), ancestors: false });
        }
        let StreamLine::Progress(progress) = line else { return false };
        let mut has_advanced = false;
        progress.last_seen.iter().for_each(|&entry| has_advanced |= self.add_entry(entry));
        progress.ancestors.iter().for_each(|mark| self.apply_mark(mark));
        has_advanced
    }

    /// Records [`crate::types::Delivery::get_origin_seq`], the `seq` of an alias, or the `last_seq` of a gap.
    pub fn advance(&mut self, sender_id: u16, seq: u64) {
        self.add_entry(LastSeen { sender_id, seq, ancestors: false });
    }

    pub fn apply_mark(&mut self, &AncestorsMark { sender_id, seq, ref covers }: &AncestorsMark) {
        for &covered_seq in covers {
            if self.get_last_seq(sender_id, covered_seq) <= Some(covered_seq) {
                self.last_seen.remove(&get_key(sender_id, covered_seq));
            }
        }
        self.add_entry(LastSeen { sender_id, seq, ancestors: true });
    }

    /// Returns the highest seen sequence number in the incarnation of `seq`.
    pub fn get_last_seq(&self, sender_id: u16, seq: u64) -> Option<u64> {
        self.last_seen.get(&get_key(sender_id, seq)).map(|entry| entry.seq)
    }

    /// One entry per incarnation, ordered by `sender_id` and `seq`.
    pub fn entries(&self) -> impl Iterator<Item = LastSeen> {
        self.last_seen.values().copied()
    }

    /// Whether an entry names `seq` or a later message of its incarnation. Only a node can expand `ancestors`.
    pub fn contains(&self, sender_id: u16, seq: u64) -> bool {
        self.get_last_seq(sender_id, seq) >= Some(seq)
    }

    /// Like [`Self::contains`], but also true below an `ancestors` mark, which covers `seq` unless its sender has forked.
    pub fn may_contain(&self, sender_id: u16, seq: u64) -> bool {
        let mut entries = self.last_seen.range(get_key(sender_id, seq)..=(sender_id, u64::MAX)).map(|(_, entry)| entry);
        self.contains(sender_id, seq) || entries.any(|entry| entry.ancestors && entry.seq > seq)
    }

    /// The messages outside it may be covered without having been seen.
    pub fn filter(&self) -> &Filter {
        &self.filter
    }

    /// Performs [`Self::check_filter`], and records the filter of a stream that a node has accepted.
    pub fn narrow_filter(&mut self, filter: &Filter) -> Result<()> {
        self.check_filter(filter)?;
        self.filter.clone_from(filter);
        Ok(())
    }

    /// Fails if `filter` selects messages that an earlier filter may have skipped.
    pub fn check_filter(&self, filter: &Filter) -> Result<()> {
        if !self.filter.contains(filter) {
            let (old, new) = (serde_json::to_string(&self.filter)?, serde_json::to_string(filter)?);
            return Err(Error::InvalidArgument(format!(
                "the checkpoint has skipped the messages outside its filter {old}, and the filter {new} selects some of \
                 them; start a new checkpoint to get those, or remove its \"filter\" field to continue without them"
            )));
        }
        Ok(())
    }

    /// The form in which a request has it. Nodes of release 0.6.0 and earlier refuse the `filter` field.
    pub(crate) fn without_filter(&self) -> Self {
        Self { filter: Filter::default(), ..self.clone() }
    }

    /// Returns whether `entry` is new or higher.
    fn add_entry(&mut self, entry: LastSeen) -> bool {
        let is_new = !self.contains(entry.sender_id, entry.seq);
        let stored = self.last_seen.entry(get_key(entry.sender_id, entry.seq)).or_insert(entry);
        (stored.seq, stored.ancestors) = (stored.seq.max(entry.seq), stored.ancestors || entry.ancestors);
        is_new
    }
}

mod last_seen_list {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Checkpoint, LastSeen, LastSeenMap};

    pub fn serialize<S: Serializer>(map: &LastSeenMap, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map.values())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<LastSeenMap, D::Error> {
        let mut checkpoint = Checkpoint::default();
        for entry in Vec::<LastSeen>::deserialize(deserializer)? {
            checkpoint.add_entry(entry);
        }
        Ok(checkpoint.last_seen)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::types::Delivery;

    fn create_seq(incarnation: u64, index: u64) -> u64 {
        incarnation << SEQ_INDEX_BITS | index
    }

    #[test]
    fn renumbered_record_and_its_original_are_one_entry() {
        let (mut checkpoint, origin_seq) = (Checkpoint::default(), create_seq(1, 3));
        let renumbered = Delivery { seq: create_seq(2, 0), origin_seq: Some(origin_seq), ..Delivery::default() };
        assert!(checkpoint.add_line(&StreamLine::Delivery(renumbered)));
        assert!(!checkpoint.add_line(&StreamLine::Delivery(Delivery { seq: origin_seq, ..Delivery::default() })));
        assert_eq!(Vec::from_iter(checkpoint.entries().map(|entry| entry.seq)), [origin_seq]);
    }

    #[test]
    fn mark_deletes_only_the_entries_that_it_covers() {
        let mut checkpoint = Checkpoint::default();
        [1, 3, 5].into_iter().for_each(|incarnation| checkpoint.advance(4, create_seq(incarnation, 7)));
        let [first, second, third] =
            [(1, 7), (3, 6), (5, 0)].map(|(number, index)| create_seq(number, index).to_string());
        let mark = json!({"sender_id": 4, "seq": third, "covers": [first, second]});
        let line = json!({"heartbeat": {"state": "ready", "lag_ms": 0, "cursor": "", "ancestors": [mark]}});
        assert!(!checkpoint.add_line(&StreamLine::parse(line.to_string().as_bytes()).unwrap()));
        checkpoint.advance(4, create_seq(5, 8));

        let expected = json!({"last_seen": [
            {"sender_id": 4, "seq": create_seq(3, 7).to_string()},
            {"sender_id": 4, "seq": create_seq(5, 8).to_string(), "ancestors": true},
        ]});
        assert_eq!(json!(checkpoint), expected);
        assert_eq!(checkpoint, serde_json::from_value(expected).unwrap());
        assert!(!checkpoint.contains(4, create_seq(1, 7)) && checkpoint.may_contain(4, create_seq(1, 7)));
        assert!(!checkpoint.may_contain(4, create_seq(5, 9)) && !checkpoint.may_contain(3, 0));
    }
}
