//! Decides which records enough nodes have sent, and in which order they are returned. It does no I/O, and time is an input.
//!
//! With `K` confirmations, any `K` nodes include an honest one. This file stores what the nodes state, within bounds, and
//! [`rules`] decides on it. The checkpoint passes a `seq` only if `K` nodes have stated something about it, and silently
//! only if `K` have stated that it is no match.

#[cfg(test)]
mod model;
mod rules;
mod statements;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use nuhaven_proto::types::MessageId;
pub use statements::Notes;
use statements::{Stance, Statements, Vote, get_prefix};
use window::{Account, Window};

use super::omissions::AwaitedRecords;
use crate::types::{Checkpoint, Delivery, SEQ_INDEX_BITS};

/// The calls of [`Tally::handle_tick`] after which a node should have sent what another one has.
pub const TIMEOUT_TICKS: u64 = 40;
/// Estimates the memory of a record without its payload.
const RECORD_SIZE: usize = 4096;

/// A sender id and an `origin_seq`. A chain, which is one incarnation of a sender, has the key of its first `seq`.
pub type Key = (u16, u64);

fn get_chain((sender_id, seq): Key) -> Key {
    (sender_id, seq >> SEQ_INDEX_BITS << SEQ_INDEX_BITS)
}

fn get_chain_end((sender_id, seq): Key) -> Key {
    (sender_id, seq | ((1 << SEQ_INDEX_BITS) - 1))
}

#[derive(Clone, Copy)]
pub struct Limits {
    /// The undecided records in each account of a node's window.
    pub record_count: usize,
    /// A node's undecided gaps and checkpoint entries. An honest node has about one per incarnation in the federation.
    pub range_count: usize,
    /// The bytes of all records that enough nodes have sent, and that wait for an earlier one.
    pub copy_size: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { record_count: 1 << 18, range_count: 1 << 20, copy_size: 128 << 20 }
    }
}

/// A record whose signature and signed fields are verified.
#[derive(Clone)]
pub struct Record {
    pub id: MessageId,
    pub timestamp_micros: u64,
    /// The signed links.
    pub cited_keys: Vec<Key>,
    pub notes: Notes,
    /// Its `seq` and `links` are the signed ones, and it lacks the fields of `notes`.
    pub delivery: Delivery,
}

/// What a node's stream states with one line.
#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "most values are records")]
pub enum Statement {
    Record(Record),
    /// With `is_pruned`, the node has sent it instead of 410.
    Gap {
        first_seq: u64,
        last: Key,
        is_pruned: bool,
    },
    /// The node has sent every match of this chain up to the key.
    Passed(Key),
}

#[derive(Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "most values are deliveries")]
pub enum Decision {
    Delivery(Delivery),
    Gap {
        first_seq: u64,
        last: Key,
    },
    /// The chain has no match up to the key.
    Skip(Key),
    /// The node has sent a record at or below the key that `K` others have passed without it.
    Contradicted {
        key: Key,
        node_index: usize,
    },
    /// The node has not sent the record [`TIMEOUT_TICKS`] after the others.
    Overdue {
        key: Key,
        /// Whether its stream has ended since. The next one starts after the decided records.
        is_interrupted: bool,
        node_index: usize,
    },
    /// The node exceeds [`Limits::range_count`], and must not be read any more.
    Overflow {
        node_index: usize,
    },
    /// Open a new stream of the node from the checkpoint, and call [`Tally::restart_stream`].
    Restart {
        node_index: usize,
    },
    /// The nodes have pruned the key, and the others cannot confirm it.
    Pruned {
        key: Key,
        node_indexes: Vec<usize>,
    },
    /// Every node has answered, and no `K` agree. The first list has sent a record, and the second has not.
    Undecidable {
        key: Key,
        node_indexes: [Vec<usize>; 2],
    },
}

/// A key for which a node has sent a record.
struct Slot {
    account: (usize, Account),
    /// One that `K` nodes have sent. The others keep only their ids, so nodes may differ widely in order and speed.
    copy: Option<Box<Delivery>>,
}

struct Node {
    statements: Statements,
    window: Window,
    awaited: AwaitedRecords,
    /// The lowest signed time of its records in the previous and the current period of [`TIMEOUT_TICKS`].
    oldest_timestamps: [u64; 2],
    /// The tick at which its stream was opened.
    stream_tick: u64,
    is_restarting: bool,
    is_removed: bool,
}

/// A sender whose next update `K` nodes have stated different things about, while others have stated nothing.
#[derive(Clone, Copy)]
struct Stall {
    tick: u64,
    unix_micros: u64,
    /// What `K` nodes had reached at that time.
    last_seq: u64,
}

pub struct Tally {
    confirmation_count: usize,
    accept_gap: bool,
    limits: Limits,
    nodes: Vec<Node>,
    slots: BTreeMap<Key, Slot>,
    copy_size: usize,
    /// The chains with an undecided record or gap for which their sender's later chains wait.
    blocking_chains: BTreeSet<Key>,
    /// By chain, the chains whose next record cites one of its undecided updates.
    citing_chains: BTreeMap<Key, BTreeSet<Key>>,
    /// The chains in which the checkpoint may be able to skip further.
    advanced_chains: Vec<Key>,
    /// The senders for which a decision may have become possible.
    changed_senders: BTreeSet<u16>,
    stalls: BTreeMap<u16, Stall>,
    /// By sender, the highest `seq` of a decided record.
    delivered_seqs: HashMap<u16, u64>,
    /// Covers every decision, also those that are not taken yet.
    decided: Checkpoint,
    decisions: VecDeque<Decision>,
    tick: u64,
    unix_micros: u64,
}

impl Tally {
    /// Without `accept_gap`, updates that are only pruned give [`Decision::Pruned`] instead of a gap.
    pub fn new(
        node_count: usize,
        confirmation_count: usize,
        checkpoint: Checkpoint,
        accept_gap: bool,
        limits: Limits,
    ) -> Self {
        let create_node = |_| Node {
            statements: Statements::default(),
            window: Window::new(limits.record_count),
            awaited: AwaitedRecords::default(),
            oldest_timestamps: [u64::MAX; 2],
            stream_tick: 0,
            is_restarting: false,
            is_removed: false,
        };
        Self {
            confirmation_count,
            accept_gap,
            limits,
            nodes: (0..node_count).map(create_node).collect(),
            slots: BTreeMap::new(),
            copy_size: 0,
            blocking_chains: BTreeSet::new(),
            citing_chains: BTreeMap::new(),
            advanced_chains: Vec::new(),
            changed_senders: BTreeSet::new(),
            stalls: BTreeMap::new(),
            delivered_seqs: HashMap::new(),
            decided: checkpoint,
            decisions: VecDeque::new(),
            tick: 0,
            unix_micros: 0,
        }
    }

    pub fn take_decision(&mut self) -> Option<Decision> {
        self.decisions.pop_front()
    }

    pub fn should_read(&self, node_index: usize) -> bool {
        !self.nodes[node_index].is_removed && !self.nodes[node_index].window.is_paused()
    }

    pub fn add_statement(&mut self, node_index: usize, statement: Statement) {
        if self.nodes[node_index].is_removed {
            return;
        }
        let key = match statement {
            Statement::Record(record) => self.add_record(node_index, record),
            Statement::Gap { first_seq, last, is_pruned } => self.add_gap(node_index, first_seq, last, is_pruned),
            Statement::Passed(key) => self.advance_node(node_index, key),
        };
        self.advanced_chains.push(key);
        self.reconsider_chain(key);
        self.decide_changed_senders();
        // The copy was needed for the decision, but it stays only within the limit.
        if self.copy_size > self.limits.copy_size {
            self.take_copy(key);
        }
        if self.nodes[node_index].statements.count_ranges() > self.limits.range_count {
            self.decisions.push_back(Decision::Overflow { node_index });
            self.remove_node(node_index);
        }
    }

    /// The node's next statement is the first of a stream that starts at the decisions taken so far.
    pub fn restart_stream(&mut self, node_index: usize) {
        let node = &mut self.nodes[node_index];
        node.window.restart_stream();
        node.stream_tick = self.tick;
        (node.statements.stream_number, node.is_restarting) = (node.statements.stream_number + 1, false);
    }

    /// The node sends nothing more. What it has sent still counts.
    pub fn remove_node(&mut self, node_index: usize) {
        (self.nodes[node_index].is_removed, self.nodes[node_index].awaited) = (true, AwaitedRecords::default());
        self.changed_senders.extend(self.blocking_chains.iter().map(|chain| chain.0));
        self.decide_changed_senders();
    }

    /// Timeouts count ticks, so that they do not expire while the consumer keeps the nodes from being read.
    pub fn handle_tick(&mut self, unix_micros: u64) {
        (self.tick, self.unix_micros) = (self.tick + 1, unix_micros);
        for node_index in 0..self.nodes.len() {
            let node = &mut self.nodes[node_index];
            if self.tick.is_multiple_of(TIMEOUT_TICKS) {
                node.oldest_timestamps = [node.oldest_timestamps[1], u64::MAX];
            }
            let is_interrupted = node.stream_tick + TIMEOUT_TICKS >= self.tick;
            let overdue_key = node.awaited.take_overdue(self.tick);
            self.decisions.extend(overdue_key.map(|key| Decision::Overdue { key, is_interrupted, node_index }));
            if node.window.handle_tick() {
                self.request_restart(node_index);
            }
        }
        self.changed_senders.extend(self.stalls.keys());
        self.decide_changed_senders();
    }

    fn add_record(&mut self, node_index: usize, record: Record) -> Key {
        let Record { id, timestamp_micros, mut cited_keys, notes, delivery } = record;
        let (key, node) = ((delivery.sender_id, delivery.seq), &mut self.nodes[node_index]);
        node.awaited.remove_range(key..=key);
        let stream_number = node.statements.stream_number;
        // A repeat within one stream shows no backlog.
        let is_sent_again = node.statements.votes.get(&key).is_some_and(|vote| vote.stream_number != stream_number);
        if is_sent_again || key.1 > node.statements.get_last_seq(key.0) {
            node.oldest_timestamps[1] = node.oldest_timestamps[1].min(timestamp_micros);
        }
        if let Some(vote) = node.statements.votes.get_mut(&key) {
            vote.stream_number = stream_number;
        } else if self.is_new(node_index, key) && self.reserve_slot(node_index, key, &cited_keys) {
            let statements = &mut self.nodes[node_index].statements;
            cited_keys.retain(|&cited_key| statements.is_open(cited_key));
            cited_keys.shrink_to_fit();
            let is_late = statements.has_later_chain(key);
            statements.votes.insert(key, Vote { id, notes, cited_keys, is_late, stream_number });
        }
        self.advance_node(node_index, key);
        if self.list_votes(key).filter(|(_, vote)| vote.id == id).count() >= self.confirmation_count
            && let Some(slot @ Slot { copy: None, .. }) = self.slots.get_mut(&key)
        {
            self.copy_size += estimate_size(&delivery);
            slot.copy = Some(Box::new(delivery));
        }
        key
    }

    /// Returns false if it discards the record, and with it the rest of the stream's lines for that sender.
    fn reserve_slot(&mut self, node_index: usize, key: Key, cited_keys: &[Key]) -> bool {
        let window = &self.nodes[node_index].window;
        let is_discarded =
            |&(sender_id, seq): &Key| window.get_discarded_seq(sender_id).is_some_and(|first| first <= seq);
        let cites_discarded = cited_keys.iter().any(is_discarded);
        if !cites_discarded && self.slots.contains_key(&key) {
            return true;
        }
        let gap_indexes = (0..self.nodes.len()).filter(|&index| self.nodes[index].statements.has_gap(key));
        let mut accounts =
            [(node_index, Account::Sent)].into_iter().chain(gap_indexes.map(|index| (index, Account::Covered)));
        let account = accounts.find(|&(index, account)| !cites_discarded && !self.nodes[index].window.is_full(account));
        if let Some(account @ (index, kind)) = account {
            self.nodes[index].window.add_record(kind);
            self.slots.insert(key, Slot { account, copy: None });
        } else {
            if key != get_chain(key) {
                self.advance_node(node_index, (key.0, key.1 - 1));
            }
            self.nodes[node_index].statements.advance_sender(key);
            self.nodes[node_index].window.discard_record(key);
        }
        account.is_some()
    }

    /// A gap of an honest node is within one chain, so only the part in the chain of `last` counts.
    fn add_gap(&mut self, node_index: usize, first_seq: u64, last: Key, is_pruned: bool) -> Key {
        let first = (last.0, first_seq.clamp(get_chain(last).1, last.1));
        let (is_new, node) = (self.is_new(node_index, last), &mut self.nodes[node_index]);
        node.awaited.remove_range(first..=last);
        if !is_pruned && node.window.get_discarded_seq(last.0).is_none() {
            node.statements.mark_unknown(first);
        }
        if is_new {
            let passed_seq = node.statements.get_frontier(last).max(self.decided.get_last_seq(last.0, last.1));
            node.statements.insert_gap(passed_seq.map_or(first.1, |seq| first.1.max(seq + 1)), last, is_pruned);
        }
        self.advance_node(node_index, last)
    }

    fn advance_node(&mut self, node_index: usize, key: Key) -> Key {
        if self.is_new(node_index, key) {
            self.nodes[node_index].statements.advance_frontier(key);
        } else if self.nodes[node_index].window.get_discarded_seq(key.0).is_none() {
            self.nodes[node_index].statements.advance_sender(key);
        }
        key
    }

    /// A node cannot revise a statement. A new stream repeats the undecided ones.
    fn is_new(&self, node_index: usize, key: Key) -> bool {
        let Node { statements, window, .. } = &self.nodes[node_index];
        !self.decided.contains(key.0, key.1)
            && statements.get_frontier(key) < Some(key.1)
            && window.get_discarded_seq(key.0).is_none()
    }

    /// Returns the first key of the chain of `key` at which a node has a record or gap.
    fn find_head(&self, key: Key) -> Option<Key> {
        let seqs = self.nodes.iter().filter_map(|node| node.statements.find_next(get_chain(key)));
        seqs.min().map(|(seq, _)| (key.0, seq))
    }

    fn list_votes(&self, key: Key) -> impl Iterator<Item = (usize, &Vote)> {
        self.nodes.iter().enumerate().filter_map(move |(index, node)| Some((index, node.statements.votes.get(&key)?)))
    }

    fn list_stances(&self, key: Key) -> Vec<Stance> {
        self.nodes.iter().map(|node| node.statements.get_stance(key)).collect()
    }

    fn reconsider_chain(&mut self, key: Key) {
        if self.find_head(key).is_some() {
            self.blocking_chains.insert(get_chain(key));
        } else {
            self.blocking_chains.remove(&get_chain(key));
        }
        self.changed_senders.insert(key.0);
    }

    /// Reconsiders the records that wait for an update in the chain of `key`.
    fn wake_citing_chains(&mut self, key: Key) {
        for chain in self.citing_chains.remove(&get_chain(key)).unwrap_or_default() {
            self.reconsider_chain(chain);
        }
    }

    /// Advances the checkpoint to `last`. Returns the nodes that had a record up to there.
    fn close_through(&mut self, last: Key) -> Vec<usize> {
        self.decided.advance(last.0, last.1);
        self.nodes.iter_mut().for_each(|node| node.statements.release_frontier(last));
        self.remove_through(last)
    }

    /// Removes the records and gaps of the chain of `last` up to it. Returns the nodes that had a record there.
    fn remove_through(&mut self, last: Key) -> Vec<usize> {
        while let Some((&key, &Slot { account: (node_index, account), .. })) = self.slots.range(get_prefix(last)).next()
        {
            self.take_copy(key);
            self.slots.remove(&key);
            self.nodes.iter_mut().for_each(|node| node.awaited.remove_range(key..=key));
            self.nodes[node_index].window.remove_record(account);
        }
        let voters = (0..self.nodes.len()).filter(|&index| self.nodes[index].statements.remove_through(last)).collect();
        self.handle_removal(last);
        voters
    }

    fn handle_removal(&mut self, key: Key) {
        self.advanced_chains.push(key);
        self.wake_citing_chains(key);
        self.reconsider_chain(key);
    }

    fn take_copy(&mut self, key: Key) -> Option<Delivery> {
        let copy = self.slots.get_mut(&key)?.copy.take()?;
        self.copy_size -= estimate_size(&copy);
        Some(*copy)
    }

    fn request_restart(&mut self, node_index: usize) {
        let node = &mut self.nodes[node_index];
        if !node.is_removed && !std::mem::replace(&mut node.is_restarting, true) {
            // The new stream begins with a backlog.
            node.oldest_timestamps[1] = 0;
            self.decisions.push_back(Decision::Restart { node_index });
        }
    }
}

fn estimate_size(delivery: &Delivery) -> usize {
    RECORD_SIZE + delivery.cursor.len() + delivery.payload.as_ref().map_or(0, String::len)
}
