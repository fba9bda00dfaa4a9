//! What one node has stated about the updates that are not decided yet.
//!
//! An honest node sends each chain in ascending order, so a line also states that no other match precedes it in its chain.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use nuhaven_proto::types::{MessageId, Seq};

use super::{Key, get_chain, get_chain_end};

/// The fields of a record that its sender has not signed, and that a consumer may act on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Notes {
    /// Bit `i` stands for the signed link `i`.
    pub unverified_links: u64,
    pub is_late: bool,
    pub is_possible_duplicate: bool,
    pub duplicate_of: Option<MessageId>,
}

pub struct Vote {
    pub id: MessageId,
    pub notes: Notes,
    /// The links that the node had sent, as open records or gaps. The vote counts once they are decided.
    pub cited_keys: Vec<Key>,
    /// Whether the node had sent a later chain of the sender.
    pub is_late: bool,
    /// The [`Statements::stream_number`] of the last stream that has sent the record.
    pub stream_number: u64,
}

#[derive(Clone, Copy)]
struct OpenGap {
    first_seq: u64,
    is_pruned: bool,
    is_late: bool,
}

/// A node's statement about one `seq`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stance {
    Record,
    Gap {
        last_seq: u64,
        is_pruned: bool,
    },
    /// No update matches from there through `last_seq`, which the node has reached in that chain.
    Absent {
        last_seq: u64,
    },
    /// The node has sent a later chain, so this one has no further match unless the sender has forked.
    Later,
    /// The node has sent a later chain across a gap, which may hide the end of this one.
    Unknown,
    Silent,
}

#[derive(Clone, Copy, Default)]
struct SenderPosition {
    last_seq: u64,
    /// The highest chain whose predecessors a gap hides from the node.
    unknown_end: u64,
}

#[derive(Default)]
pub struct Statements {
    pub votes: BTreeMap<Key, Vote>,
    /// By their last `seq`. Each is within one chain.
    gaps: BTreeMap<Key, OpenGap>,
    /// By chain, the highest `seq` that the node has reached, unless that is decided.
    frontiers: BTreeMap<Key, u64>,
    senders: HashMap<u16, SenderPosition>,
    pub stream_number: u64,
}

impl Statements {
    /// Counts the entries that are not records.
    pub fn count_ranges(&self) -> usize {
        self.gaps.len() + self.frontiers.len()
    }

    pub fn get_last_seq(&self, sender_id: u16) -> u64 {
        self.senders.get(&sender_id).map_or(0, |position| position.last_seq)
    }

    pub fn get_frontier(&self, key: Key) -> Option<u64> {
        self.frontiers.get(&get_chain(key)).copied()
    }

    pub fn has_later_chain(&self, key: Key) -> bool {
        self.get_last_seq(key.0) > get_chain_end(key).1
    }

    /// Notes that the node has reached the chain of `key`.
    pub fn advance_sender(&mut self, (sender_id, seq): Key) {
        let position = self.senders.entry(sender_id).or_default();
        position.last_seq = position.last_seq.max(seq);
    }

    pub fn advance_frontier(&mut self, key: Key) {
        self.advance_sender(key);
        self.frontiers.entry(get_chain(key)).and_modify(|seq| *seq = key.1.max(*seq)).or_insert(key.1);
    }

    /// Notes a recorded gap that starts at `key`. One at the start of a chain or over carriers hides what precedes it.
    pub fn mark_unknown(&mut self, key: Key) {
        if key == get_chain(key) || Seq(key.1).is_carrier() {
            let position = self.senders.entry(key.0).or_default();
            position.unknown_end = position.unknown_end.max(get_chain(key).1);
        }
    }

    /// `first_seq` must be in the chain of `last`, and above the frontier.
    pub fn insert_gap(&mut self, first_seq: u64, last: Key, is_pruned: bool) {
        self.gaps.insert(last, OpenGap { first_seq, is_pruned, is_late: self.has_later_chain(last) });
    }

    pub fn get_stance(&self, key: Key) -> Stance {
        if let Some(frontier) = self.get_frontier(key).filter(|&frontier| frontier >= key.1) {
            return match (self.find_next(key), self.find_gap(key)) {
                (Some((seq, _)), Some((last_seq, gap))) if seq == key.1 && gap.first_seq <= seq => {
                    Stance::Gap { last_seq, is_pruned: gap.is_pruned }
                }
                (Some((seq, _)), _) if seq == key.1 => Stance::Record,
                (next, _) => Stance::Absent { last_seq: next.map_or(frontier, |(seq, _)| seq - 1) },
            };
        }
        match self.senders.get(&key.0) {
            Some(position) if key.1 < position.unknown_end => Stance::Unknown,
            _ if self.has_later_chain(key) => Stance::Later,
            _ => Stance::Silent,
        }
    }

    /// Returns the first `seq` from `key` to the end of its chain with a record or gap, and whether that came late.
    pub fn find_next(&self, key: Key) -> Option<(u64, bool)> {
        let vote = self.votes.range(key..=get_chain_end(key)).next().map(|(key, vote)| (key.1, vote.is_late));
        let gap = self.find_gap(key).map(|(_, gap)| (gap.first_seq.max(key.1), gap.is_late));
        vote.into_iter().chain(gap).min()
    }

    /// Whether the node has a record or gap at `key`.
    pub fn is_open(&self, key: Key) -> bool {
        self.votes.contains_key(&key) || self.has_gap(key)
    }

    pub fn has_gap(&self, key: Key) -> bool {
        self.find_gap(key).is_some_and(|(_, gap)| gap.first_seq <= key.1)
    }

    /// Removes the records and gaps of the chain of `last` up to it. Returns whether the node had a record there.
    pub fn remove_through(&mut self, last: Key) -> bool {
        self.remove_gaps_through(last);
        self.votes.extract_if(get_prefix(last), |_, _| true).count() > 0
    }

    pub fn remove_gaps_through(&mut self, last: Key) {
        self.gaps.extract_if(get_prefix(last), |_, _| true).for_each(drop);
        if let Some((_, gap)) = self.gaps.range_mut(last..=get_chain_end(last)).next() {
            gap.first_seq = gap.first_seq.max(last.1 + 1);
        }
    }

    /// Call it once the chain of `last` is decided up to it.
    pub fn release_frontier(&mut self, last: Key) {
        if self.get_frontier(last).is_some_and(|frontier| frontier <= last.1) {
            self.frontiers.remove(&get_chain(last));
        }
    }

    /// Returns the first gap in the chain of `key` that ends at or after it, with its last `seq`.
    fn find_gap(&self, key: Key) -> Option<(u64, OpenGap)> {
        self.gaps.range(key..=get_chain_end(key)).next().map(|(last, gap)| (last.1, *gap))
    }
}

/// Returns the keys from the start of the chain of `last` up to it.
pub fn get_prefix(last: Key) -> RangeInclusive<Key> {
    get_chain(last)..=last
}
