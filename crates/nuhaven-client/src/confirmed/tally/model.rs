//! A seeded model: honest logs in different orders, with filters, gaps, pruning and restarts, beside liars that send anything.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use nuhaven_proto::types::{MessageId, Seq};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::rules::NOTES_TIMEOUT_TICKS;
use super::{Decision, Key, Limits, Notes, RECORD_SIZE, Record, Statement, TIMEOUT_TICKS, Tally, get_chain};
use crate::confirmed::SharedRange;
use crate::types::{Checkpoint, Delivery};

const SENDER_COUNT: u16 = 3;
const UPDATE_COUNT: usize = 40;
const FAULT_STEP_COUNT: usize = 400;
/// Enough for a timeout per update, and for several doublings of a window's restart delay.
const MAX_TICK_COUNT: u64 = 200 * TIMEOUT_TICKS;
const SMALL_LIMITS: Limits = Limits { record_count: 3, range_count: 100, copy_size: RECORD_SIZE };

struct Update {
    key: Key,
    links: Vec<Key>,
    is_match: bool,
}

impl Update {
    fn create_record(&self) -> Record {
        let mut id = MessageId::default();
        id.0[..10].copy_from_slice(&[&self.key.0.to_le_bytes()[..], &self.key.1.to_le_bytes()].concat());
        let links = self.links.iter().map(|link| format!("{link:?}")).collect();
        let delivery =
            Delivery { id: id.to_string(), sender_id: self.key.0, seq: self.key.1, links, ..Delivery::default() };
        Record { id, timestamp_micros: 0, cited_keys: self.links.clone(), notes: Notes::default(), delivery }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Honest,
    /// Honest, but it stops for good during the faults.
    Crashing,
    Liar,
}

struct Node {
    kind: Kind,
    /// The indexes of the updates in the order of its log, each with whether the node has only a gap there.
    log: Vec<(usize, bool)>,
    pruned_count: usize,
    stream: VecDeque<Statement>,
}

struct Model {
    rng: StdRng,
    history: Vec<Update>,
    nodes: Vec<Node>,
    confirmation_count: usize,
    limits: Limits,
    accept_gap: bool,
    tally: Tally,
    checkpoint: Checkpoint,
    /// The keys before the start, and those of the returned records and gaps.
    returned: BTreeSet<Key>,
    tick_count: u64,
    /// Whether an honest node has been slow or down for a timeout, which lets a liar turn a record into a gap.
    has_timeouts: bool,
    /// The ticks of this tally at which an honest node had unread or discarded lines.
    unread_tick_count: u64,
    /// The records that a liar has sent to this tally with an unverified link.
    altered_keys: BTreeSet<Key>,
    counts: BTreeMap<&'static str, usize>,
}

fn create_history(rng: &mut StdRng) -> Vec<Update> {
    let (mut next_seqs, mut history) =
        ([Seq::new(1, Seq::MIN_TERM + 1, 0).0; SENDER_COUNT as usize], Vec::<Update>::new());
    let match_probability = *[1.0, 0.6, 0.2].choose(rng).unwrap();
    for _ in 0..UPDATE_COUNT {
        let sender_id = rng.random_range(0..SENDER_COUNT);
        let next_seq = &mut next_seqs[usize::from(sender_id)];
        if rng.random_bool(0.15) {
            *next_seq = Seq::new(1, Seq(*next_seq).incarnation() + 2, 0).0;
        }
        let links = Vec::from_iter(history.choose(rng).filter(|_| rng.random_bool(0.3)).map(|cited| cited.key));
        history.push(Update { key: (sender_id, *next_seq), links, is_match: rng.random_bool(match_probability) });
        *next_seq += 1;
    }
    history
}

/// Returns a causal order that prefers one sender, as the log of a node that has caught up does.
fn create_log(history: &[Update], gap_probability: f64, rng: &mut StdRng) -> Vec<(usize, bool)> {
    let (mut rest, mut log) = (Vec::from_iter(0..history.len()), Vec::new());
    let preferred_sender = rng.random_range(0..2 * SENDER_COUNT);
    while !rest.is_empty() {
        let precedes =
            |first: &Update, second: &Update| first.key.0 == second.key.0 || second.links.contains(&first.key);
        let is_ready = |&position: &usize| {
            !rest[..position].iter().any(|&other| precedes(&history[other], &history[rest[position]]))
        };
        let ready = Vec::from_iter((0..rest.len()).filter(is_ready));
        let preferred = ready.iter().find(|&&position| history[rest[position]].key.0 == preferred_sender);
        log.push((rest.remove(*preferred.or(ready.choose(rng)).unwrap()), rng.random_bool(gap_probability)));
    }
    log
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let (history, confirmation_count) = (create_history(&mut rng), rng.random_range(1..=3));
        let mut kinds = vec![Kind::Honest; confirmation_count];
        kinds.extend((0..rng.random_range(0..confirmation_count)).map(|_| Kind::Liar));
        kinds.extend((0..rng.random_range(0..=1)).map(|_| *[Kind::Honest, Kind::Crashing].choose(&mut rng).unwrap()));
        kinds.shuffle(&mut rng);
        let create_node = |kind| {
            let log = create_log(&history, *[0.0, 0.0, 0.0, 0.2].choose(&mut rng).unwrap(), &mut rng);
            let pruned_count = if rng.random_bool(0.2) { rng.random_range(0..UPDATE_COUNT) } else { 0 };
            Node { kind, log, pruned_count, stream: VecDeque::new() }
        };
        let nodes = Vec::from_iter(kinds.into_iter().map(create_node));
        let limits = if rng.random_bool(0.4) { SMALL_LIMITS } else { Limits::default() };
        let (checkpoint, returned, altered_keys, counts) = Default::default();
        let (accept_gap, has_timeouts) = (rng.random(), rng.random_bool(0.3));
        let tally = Tally::new(nodes.len(), confirmation_count, Checkpoint::default(), accept_gap, limits);
        let mut model = Self {
            rng,
            history,
            nodes,
            confirmation_count,
            limits,
            accept_gap,
            tally,
            checkpoint,
            returned,
            tick_count: 0,
            has_timeouts,
            unread_tick_count: 0,
            altered_keys,
            counts,
        };
        if model.rng.random_bool(0.3) {
            model.select_start();
        }
        model.restart_subscriber();
        model
    }

    /// Starts without a checkpoint, from the answers of `K` or more nodes.
    fn select_start(&mut self) {
        let (mut starts, mut ends) = (Vec::new(), Vec::new());
        let mut nodes = Vec::from_iter(&self.nodes);
        nodes.shuffle(&mut self.rng);
        for node in &nodes[..self.rng.random_range(self.confirmation_count..=nodes.len())] {
            let start_count = if node.kind == Kind::Liar { UPDATE_COUNT } else { node.pruned_count };
            for (checkpoints, count) in [(&mut starts, start_count), (&mut ends, UPDATE_COUNT)] {
                let mut checkpoint = Checkpoint::default();
                node.log[..count]
                    .iter()
                    .map(|&(index, _)| self.history[index].key)
                    .for_each(|key| checkpoint.advance(key.0, key.1));
                checkpoints.push(checkpoint);
            }
        }
        let range = SharedRange::new(&starts, &ends, self.confirmation_count);
        for (index, Update { key, .. }) in self.history.iter().enumerate() {
            let has_pruned = |node: &Node| {
                node.kind != Kind::Liar && node.log[..node.pruned_count].iter().any(|entry| entry.0 == index)
            };
            assert!(
                !range.pruned.contains(key.0, key.1) || self.nodes.iter().any(has_pruned),
                "the start omits {key:?}"
            );
            // The subscription returns the rest of `oldest` as gaps.
            self.returned.extend(range.oldest.contains(key.0, key.1).then_some(key));
        }
        self.checkpoint = range.oldest;
    }

    fn restart_subscriber(&mut self) {
        let checkpoint = self.checkpoint.clone();
        self.tally = Tally::new(self.nodes.len(), self.confirmation_count, checkpoint, self.accept_gap, self.limits);
        self.handle_tick();
        (self.unread_tick_count, self.altered_keys) = (0, BTreeSet::new());
        (0..self.nodes.len()).for_each(|index| self.open_stream(index));
    }

    /// Creates what an honest node sends for the checkpoint. A liar edits it as it goes.
    fn open_stream(&mut self, node_index: usize) {
        let node = &mut self.nodes[node_index];
        let (mut pruned_gaps, mut unreported, mut lines) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for (position, &(index, is_gap)) in node.log.iter().enumerate() {
            let update @ &Update { key, .. } = &self.history[index];
            if self.checkpoint.contains(key.0, key.1) {
            } else if position < node.pruned_count {
                pruned_gaps.entry(get_chain(key)).or_insert((key.1, key)).1 = key;
            } else if is_gap {
                lines.push(Statement::Gap { first_seq: key.1, last: key, is_pruned: false });
            } else if update.is_match {
                lines.push(Statement::Record(update.create_record()));
            } else {
                unreported.insert(get_chain(key), key);
            }
            if position + 1 == UPDATE_COUNT || self.rng.random_bool(0.05) {
                lines.extend(std::mem::take(&mut unreported).into_values().map(Statement::Passed));
            }
        }
        let create_gap = |(first_seq, last)| Statement::Gap { first_seq, last, is_pruned: true };
        node.stream = pruned_gaps.into_values().map(create_gap).chain(lines).collect();
        self.tally.restart_stream(node_index);
    }

    /// Returns any line that passes verification. A liar has every update, and senders may sign further ones for it.
    fn create_lie(&mut self, node_index: usize) -> Statement {
        let rng = &mut self.rng;
        let update = self.history.choose(rng).unwrap();
        let mut record = match self.nodes[node_index].stream.pop_front() {
            Some(Statement::Record(record)) if rng.random_bool(0.8) => record,
            _ => update.create_record(),
        };
        let (sender_id, seq) = (record.delivery.sender_id, record.delivery.seq);
        let offset = *[0, 1, 5, 1 << 18, 2 << 18, u64::MAX].choose(rng).unwrap();
        let key = (sender_id, if rng.random() { seq.saturating_add(offset) } else { seq.saturating_sub(offset) });
        match rng.random_range(0..12) {
            0 => return Statement::Passed(key),
            1 | 2 => return Statement::Gap { first_seq: update.key.1, last: key, is_pruned: rng.random() },
            3 => {
                record.notes = Notes { unverified_links: 1, is_late: true, ..Notes::default() };
                self.altered_keys.insert((sender_id, seq));
            }
            4 => (record.id.0[31], record.delivery.seq, record.delivery.id) = (1, key.1, "forged".into()),
            _ => {}
        }
        Statement::Record(record)
    }

    /// Returns whether the node had a line.
    fn read_line(&mut self, node_index: usize) -> bool {
        if !self.tally.should_read(node_index) {
            return false;
        }
        let is_lie = self.nodes[node_index].kind == Kind::Liar && self.rng.random_bool(0.5);
        let statement =
            if is_lie { Some(self.create_lie(node_index)) } else { self.nodes[node_index].stream.pop_front() };
        let Some(statement) = statement else { return false };
        self.tally.add_statement(node_index, statement);
        self.apply_decisions();
        true
    }

    fn handle_tick(&mut self) {
        let has_unread_lines = |(node, state): (&Node, &super::Node)| {
            let has_discarded = (0..SENDER_COUNT).any(|sender_id| state.window.get_discarded_seq(sender_id).is_some());
            node.kind == Kind::Honest && (!node.stream.is_empty() || has_discarded)
        };
        self.unread_tick_count += u64::from(self.nodes.iter().zip(&self.tally.nodes).any(has_unread_lines));
        self.tick_count += 1;
        self.tally.handle_tick(self.tick_count);
        self.apply_decisions();
    }

    fn apply_decisions(&mut self) {
        while let Some(decision) = self.tally.take_decision() {
            let name = self.apply_decision(decision);
            *self.counts.entry(name).or_default() += 1;
        }
        let Limits { record_count, range_count, copy_size } = self.limits;
        assert!(self.tally.slots.len() <= 2 * self.nodes.len() * record_count && self.tally.copy_size <= copy_size);
        assert!(self.tally.nodes.iter().all(|node| node.statements.count_ranges() <= range_count + 2));
    }

    fn apply_decision(&mut self, decision: Decision) -> &'static str {
        let (last, name) = match decision {
            Decision::Delivery(delivery) => (self.check_delivery(&delivery), "delivery"),
            Decision::Gap { first_seq, last } => {
                assert!(
                    get_chain((last.0, first_seq)) == get_chain(last) && !self.checkpoint.contains(last.0, first_seq)
                );
                for (index, update) in self.history.iter().enumerate() {
                    if ((last.0, first_seq)..=last).contains(&update.key) {
                        assert!(self.may_be_gap(index), "{:?} is in a gap", update.key);
                        self.returned.insert(update.key);
                    }
                }
                (last, "gap")
            }
            Decision::Skip(last) => (last, "skip"),
            Decision::Contradicted { node_index, .. } | Decision::Overflow { node_index } => {
                assert!(self.nodes[node_index].kind == Kind::Liar, "{decision:?}");
                return "accusation";
            }
            Decision::Overdue { is_interrupted, node_index, .. } => {
                let may_be_slow = self.has_timeouts || self.limits.record_count < UPDATE_COUNT;
                assert!(is_interrupted || may_be_slow || self.nodes[node_index].kind != Kind::Honest, "{decision:?}");
                return "overdue";
            }
            Decision::Restart { node_index } => {
                self.open_stream(node_index);
                return "restart";
            }
            Decision::Pruned { key, .. } => {
                let index = self.history.iter().position(|update| update.key == key);
                assert!(!self.accept_gap && index.is_none_or(|index| self.may_be_gap(index)), "{decision:?}");
                self.accept_gap = true;
                self.restart_subscriber();
                return "pruned";
            }
            Decision::Undecidable { .. } => panic!("{decision:?}"),
        };
        self.checkpoint.advance(last.0, last.1);
        for Update { key, is_match, .. } in &self.history {
            let is_lost = *is_match && self.checkpoint.contains(key.0, key.1) && !self.returned.contains(key);
            assert!(!is_lost, "the checkpoint passes {key:?} after a {name}");
        }
        name
    }

    fn check_delivery(&mut self, delivery: &Delivery) -> Key {
        let key = (delivery.sender_id, delivery.seq);
        let update = self.history.iter().find(|update| update.key == key && update.is_match).expect("it is a match");
        // A liar can make a link unverified only if too few honest nodes have the record, or one stays unread for 2 s.
        let mut restored = delivery.clone();
        let lacks_honest_notes = !self.has_confirmations(key) || self.unread_tick_count >= NOTES_TIMEOUT_TICKS;
        if self.altered_keys.contains(&key) && lacks_honest_notes {
            restored.links.append(&mut restored.unverified_links);
        }
        assert_eq!(restored, update.create_record().delivery);
        for earlier in self.history.iter().filter(|other| other.is_match && !self.returned.contains(&other.key)) {
            let precedes = earlier.key.0 == key.0 && earlier.key < key || update.links.contains(&earlier.key);
            assert!(!precedes, "{key:?} precedes {:?}", earlier.key);
        }
        assert!(self.returned.insert(key), "{key:?} is repeated");
        key
    }

    /// Whether `K` honest nodes that stay up have the record.
    fn has_confirmations(&self, key: Key) -> bool {
        let has_record = |node: &&Node| {
            let mut retained = node.log[node.pruned_count..].iter();
            node.kind == Kind::Honest && retained.any(|&(index, is_gap)| self.history[index].key == key && !is_gap)
        };
        self.nodes.iter().filter(has_record).count() >= self.confirmation_count
    }

    fn may_be_gap(&self, index: usize) -> bool {
        // A node with a gap cannot tell a liar that an update of an earlier chain is no match.
        let Update { key, is_match, .. } = self.history[index];
        let has_gap = |node: &Node| node.kind != Kind::Liar && node.log.iter().any(|entry| entry.1);
        self.has_timeouts || !self.has_confirmations(key) || !is_match && self.nodes.iter().any(has_gap)
    }

    fn inject_faults(&mut self) {
        let weights = Vec::from_iter(self.nodes.iter().map(|_| self.rng.random_range(1..10)));
        let indexes = Vec::from_iter(0..self.nodes.len());
        for _ in 0..self.rng.random_range(0..FAULT_STEP_COUNT) {
            let index = *indexes.choose_weighted(&mut self.rng, |&index| weights[index]).unwrap();
            match self.rng.random_range(0..200) {
                0 => self.restart_subscriber(),
                1..3 => self.open_stream(index),
                3 if self.nodes[index].kind != Kind::Liar => {
                    self.nodes[index].pruned_count = UPDATE_COUNT.min(self.nodes[index].pruned_count + 5);
                    self.open_stream(index);
                }
                4..8 if self.has_timeouts => (0..TIMEOUT_TICKS).for_each(|_| self.handle_tick()),
                _ => _ = self.read_line(index),
            }
        }
    }

    /// Only the honest nodes go on, and the checkpoint must reach the end of their logs.
    fn complete_run(&mut self) {
        let honest_indexes =
            Vec::from_iter((0..self.nodes.len()).filter(|&index| self.nodes[index].kind == Kind::Honest));
        let end_tick = self.tick_count + MAX_TICK_COUNT;
        while let Some(key) =
            self.history.iter().map(|update| update.key).find(|key| !self.checkpoint.contains(key.0, key.1))
        {
            assert!(self.tick_count < end_tick, "the checkpoint stays before {key:?}");
            while honest_indexes.iter().filter(|&&index| self.read_line(index)).count() > 0 {}
            self.handle_tick();
        }
    }
}

#[test]
fn each_match_is_returned_once_and_in_order_or_is_in_a_gap() {
    let seed_count = std::env::var("NUHAVEN_MODEL_SEEDS").map_or(3000, |text| text.parse().unwrap());
    let mut counts = BTreeMap::<_, usize>::new();
    for seed in 0..seed_count {
        let run_model = || {
            let mut model = Model::new(seed);
            model.inject_faults();
            model.complete_run();
            model.counts
        };
        let result = std::panic::catch_unwind(run_model).unwrap_or_else(|_| panic!("seed {seed} fails"));
        result.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count);
    }
    let expected = ["accusation", "delivery", "gap", "overdue", "pruned", "restart", "skip"];
    assert_eq!(Vec::from_iter(counts.keys().copied()), expected, "{counts:?}");
}
