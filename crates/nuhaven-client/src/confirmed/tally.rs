//! Decides which records enough nodes have sent, and in which order they are returned. It does no I/O.
//!
//! With `K` confirmations, any `K` nodes include an honest one. An honest node sends each sender's records in the order
//! of `origin_seq`, so a node that has *passed* a record, by sending a later one, has stated whether it exists.
//! Each sender's lowest open record or gap is decided as soon as `K` nodes agree on it.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use crate::types::{Checkpoint, Delivery, Gap};

const SLOT_SIZE: usize = 1024;

/// A sender id and an `origin_seq`.
pub type Key = (u16, u64);

#[derive(Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "most values are deliveries")]
pub enum Decision {
    Delivery(Delivery),
    Gap(Gap),
    /// The nodes have sent a record or gap that `K` others have passed without it.
    Contradicted {
        key: Key,
        node_indexes: Vec<usize>,
    },
    /// Every node has answered, and no `K` agree. The first list has sent the record, and the second has not.
    Undecidable {
        key: Key,
        node_indexes: [Vec<usize>; 2],
    },
    /// These nodes had not sent the preceding delivery when it was decided.
    Absent {
        key: Key,
        node_indexes: Vec<usize>,
    },
}

struct Vote {
    id: String,
    /// The cited records that the node had sent and that were open. The vote counts once they are decided.
    cited_keys: Vec<Key>,
}

#[derive(Default)]
struct Slot {
    votes: BTreeMap<usize, Vote>,
    /// The copy that completed `K` votes. The others keep only their ids, so nodes may differ widely in order and speed.
    delivery: Option<Box<Delivery>>,
    /// The index of the node that has sent `delivery`.
    source_index: usize,
    sender: String,
    /// The senders of the records that cite this one.
    citing_senders: BTreeSet<u16>,
}

#[derive(Default)]
struct Node {
    /// The highest `origin_seq` of each sender in a record or gap.
    last_seqs: HashMap<u16, u64>,
    /// The open ones, by their `last_seq`.
    gaps: BTreeMap<Key, Gap>,
    /// Of the open records that it has sent.
    keys_by_id: HashMap<String, Key>,
    /// The size of the copies that it has supplied.
    payload_size: usize,
    is_removed: bool,
}

pub struct Tally {
    confirmation_count: usize,
    nodes: Vec<Node>,
    slots: BTreeMap<Key, Slot>,
    /// Covers every decision, also those that are not taken yet.
    decided: Checkpoint,
    decisions: VecDeque<Decision>,
}

impl Tally {
    pub fn new(node_count: usize, confirmation_count: usize, checkpoint: Checkpoint) -> Self {
        let nodes = (0..node_count).map(|_| Node::default()).collect();
        Self { confirmation_count, nodes, slots: BTreeMap::new(), decided: checkpoint, decisions: VecDeque::new() }
    }

    pub fn take_decision(&mut self) -> Option<Decision> {
        self.decisions.pop_front()
    }

    /// The caller has verified `delivery`.
    pub fn add_delivery(&mut self, node_index: usize, delivery: Delivery) {
        let key @ (sender_id, seq) = (delivery.sender_id, delivery.get_origin_seq());
        let node = &mut self.nodes[node_index];
        node.record_seq(key);
        if !self.decided.contains(sender_id, seq) {
            let links = delivery.links.iter().chain(&delivery.unverified_links);
            let cited_keys = Vec::from_iter(links.filter_map(|id| node.keys_by_id.get(id).copied()));
            for cited_key in &cited_keys {
                self.slots.entry(*cited_key).and_modify(|slot| _ = slot.citing_senders.insert(sender_id));
            }
            let slot = self.slots.entry(key).or_default();
            node.keys_by_id.insert(delivery.id.clone(), key);
            slot.votes.insert(node_index, Vote { id: delivery.id.clone(), cited_keys });
            slot.sender.clone_from(&delivery.sender);
            let vote_count = slot.votes.values().filter(|vote| vote.id == delivery.id).count();
            if vote_count >= self.confirmation_count && slot.delivery.is_none() {
                node.payload_size += delivery.size;
                (slot.delivery, slot.source_index) = (Some(Box::new(delivery)), node_index);
            }
        }
        self.decide_senders([sender_id].into());
    }

    pub fn add_gap(&mut self, node_index: usize, gap: Gap) {
        let (node, key) = (&mut self.nodes[node_index], (gap.sender_id, gap.last_seq));
        node.record_seq(key);
        node.gaps.insert(key, gap);
        self.decide_senders([key.0].into());
    }

    /// The node sends nothing more. What it has sent still counts.
    pub fn remove_node(&mut self, node_index: usize) {
        self.nodes[node_index].is_removed = true;
        let keys = self.slots.keys().chain(self.nodes.iter().flat_map(|node| node.gaps.keys()));
        self.decide_senders(keys.map(|key| key.0).collect());
    }

    /// Estimates the memory for the node's open records and gaps.
    pub fn get_open_size(&self, node_index: usize) -> usize {
        let Node { keys_by_id, gaps, payload_size, .. } = &self.nodes[node_index];
        (keys_by_id.len() + gaps.len()) * SLOT_SIZE + payload_size
    }

    pub fn has_passed(&self, node_index: usize, key: Key) -> bool {
        self.nodes[node_index].has_passed(key)
    }

    pub fn is_in_gap(&self, node_index: usize, key: Key) -> bool {
        self.nodes[node_index].find_gap(key).is_some()
    }

    /// Records that `K` nodes have nothing more to send up to `key`, unless a record or gap below it is open.
    pub fn try_skip_through(&mut self, (sender_id, seq): Key) -> bool {
        let gap_seqs = self.nodes.iter().filter_map(|node| Some(get_first(&node.gaps, sender_id)?.1.first_seq));
        let mut open_seqs = gap_seqs.chain(get_first(&self.slots, sender_id).map(|(key, _)| key.1));
        let is_closed = open_seqs.all(|open_seq| open_seq > seq);
        if is_closed {
            self.decided.advance(sender_id, seq);
        }
        is_closed
    }

    /// Lists each sender's lowest open record, with the nodes that have not sent it.
    pub fn list_open_records(&self) -> Vec<(Key, Vec<usize>)> {
        let mut records = Vec::new();
        let mut next = self.slots.first_key_value();
        while let Some((&key, slot)) = next {
            records.push((key, self.list_nodes(|index, _| !slot.votes.contains_key(&index))));
            next = key.0.checked_add(1).and_then(|sender_id| self.slots.range((sender_id, 0)..).next());
        }
        records
    }

    fn decide_senders(&mut self, mut sender_ids: BTreeSet<u16>) {
        while let Some(sender_id) = sender_ids.pop_first() {
            let record_key = get_first(&self.slots, sender_id).map(|(&key, _)| key);
            let gap_key =
                self.nodes.iter().filter_map(|node| get_first(&node.gaps, sender_id)).map(|(&key, _)| key).min();
            let is_decided = match (record_key, gap_key) {
                (Some(key), _) if gap_key.is_none_or(|gap_key| key <= gap_key) => {
                    self.decide_record(key, &mut sender_ids)
                }
                (_, Some(key)) => self.decide_gap(key),
                _ => false,
            };
            sender_ids.extend(is_decided.then_some(sender_id));
        }
    }

    /// Adds the senders whose records have waited for this one to `sender_ids`.
    fn decide_record(&mut self, key: Key, sender_ids: &mut BTreeSet<u16>) -> bool {
        let (slot, threshold) = (&self.slots[&key], self.confirmation_count);
        let voters = Vec::from_iter(slot.votes.keys().copied());
        let deniers = self.list_nodes(|index, node| node.has_passed(key) && !voters.contains(&index));
        let gap_count = deniers.iter().filter(|&&index| self.is_in_gap(index, key)).count();
        if let Some(delivery) = &slot.delivery {
            let is_counted =
                |vote: &Vote| vote.id == delivery.id && !vote.cited_keys.iter().any(|key| self.slots.contains_key(key));
            if slot.votes.values().filter(|vote| is_counted(vote)).count() < threshold {
                return false;
            }
            let node_indexes =
                self.list_nodes(|index, _| slot.votes.get(&index).is_none_or(|vote| vote.id != delivery.id));
            let delivery = self.remove_slot(key, sender_ids).delivery.expect("it is checked above");
            self.decided.advance(key.0, key.1);
            self.decisions.extend([Decision::Delivery(*delivery), Decision::Absent { key, node_indexes }]);
            return true;
        }
        if deniers.len() < threshold && !self.have_all_passed(key) {
            return false;
        }
        if gap_count == 0 && deniers.len() < threshold {
            // The record stays open, so nothing passes it.
            self.decisions.push_back(Decision::Undecidable { key, node_indexes: [voters, deniers] });
            return false;
        }
        let sender = self.remove_slot(key, sender_ids).sender;
        if deniers.len() - gap_count >= threshold {
            self.decisions.push_back(Decision::Contradicted { key, node_indexes: voters });
        } else if gap_count < threshold {
            // Otherwise the decision on the nodes' own gaps covers it.
            self.push_gap(Gap { cursor: String::new(), sender, sender_id: key.0, first_seq: key.1, last_seq: key.1 });
        }
        true
    }

    fn decide_gap(&mut self, key: Key) -> bool {
        let gaps = Vec::from_iter(self.nodes.iter().filter_map(|node| node.find_gap(key)));
        let denier_count = self.list_nodes(|_, node| node.has_passed(key) && node.find_gap(key).is_none()).len();
        let is_contradicted = gaps.len() < self.confirmation_count && denier_count >= self.confirmation_count;
        if gaps.len() < self.confirmation_count && !is_contradicted && !self.have_all_passed(key) {
            return false;
        }
        let widest = gaps.into_iter().min_by_key(|gap| gap.first_seq).expect("a gap ends at key").clone();
        let node_indexes =
            Vec::from_iter((0..self.nodes.len()).filter(|&index| self.nodes[index].gaps.remove(&key).is_some()));
        if is_contradicted {
            self.decisions.push_back(Decision::Contradicted { key, node_indexes });
        } else {
            self.push_gap(Gap { last_seq: key.1, ..widest });
        }
        true
    }

    /// Omits the part that is decided.
    fn push_gap(&mut self, gap: Gap) {
        if !self.decided.contains(gap.sender_id, gap.last_seq) {
            let next_seq = self.decided.get_last_seq(gap.sender_id, gap.last_seq).map_or(0, |seq| seq + 1);
            self.decided.advance(gap.sender_id, gap.last_seq);
            self.decisions.push_back(Decision::Gap(Gap { first_seq: gap.first_seq.max(next_seq), ..gap }));
        }
    }

    fn remove_slot(&mut self, key: Key, sender_ids: &mut BTreeSet<u16>) -> Slot {
        let slot = self.slots.remove(&key).expect("the slot is open");
        slot.votes.iter().for_each(|(&index, vote)| _ = self.nodes[index].keys_by_id.remove(&vote.id));
        self.nodes[slot.source_index].payload_size -= slot.delivery.as_ref().map_or(0, |delivery| delivery.size);
        sender_ids.extend(&slot.citing_senders);
        slot
    }

    fn have_all_passed(&self, key: Key) -> bool {
        self.nodes.iter().all(|node| node.is_removed || node.has_passed(key))
    }

    fn list_nodes(&self, predicate: impl Fn(usize, &Node) -> bool) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| predicate(index, &self.nodes[index])).collect()
    }
}

impl Node {
    fn record_seq(&mut self, (sender_id, seq): Key) {
        self.last_seqs.entry(sender_id).and_modify(|last_seq| *last_seq = seq.max(*last_seq)).or_insert(seq);
    }

    fn has_passed(&self, (sender_id, seq): Key) -> bool {
        self.last_seqs.get(&sender_id).is_some_and(|&last_seq| last_seq >= seq)
    }

    fn find_gap(&self, key @ (sender_id, seq): Key) -> Option<&Gap> {
        let (_, gap) = self.gaps.range(key..=(sender_id, u64::MAX)).next()?;
        (gap.first_seq.min(gap.last_seq) <= seq).then_some(gap)
    }
}

fn get_first<T>(map: &BTreeMap<Key, T>, sender_id: u16) -> Option<(&Key, &T)> {
    map.range((sender_id, 0)..=(sender_id, u64::MAX)).next()
}

#[cfg(test)]
mod tests {
    use rand::seq::{IndexedRandom, SliceRandom};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn create_delivery(sender_id: u16, seq: u64) -> Delivery {
        Delivery { sender_id, seq, id: format!("{sender_id}/{seq}"), ..Delivery::default() }
    }

    fn create_gap(sender_id: u16, first_seq: u64, last_seq: u64) -> Gap {
        Gap { cursor: String::new(), sender: String::new(), sender_id, first_seq, last_seq }
    }

    fn take_decisions(tally: &mut Tally) -> Vec<Decision> {
        std::iter::from_fn(|| tally.take_decision())
            .filter(|decision| !matches!(decision, Decision::Absent { .. }))
            .collect()
    }

    /// Returns a random causal order of `history`.
    fn reorder_history(history: &[Delivery], rng: &mut StdRng) -> VecDeque<Delivery> {
        let (mut rest, mut log) = (history.to_vec(), VecDeque::new());
        while !rest.is_empty() {
            let precedes = |first: &Delivery, second: &Delivery| {
                first.sender_id == second.sender_id || second.links.contains(&first.id)
            };
            let indexes = Vec::from_iter(
                (0..rest.len()).filter(|&index| !rest[..index].iter().any(|other| precedes(other, &rest[index]))),
            );
            log.push_back(rest.remove(*indexes.choose(rng).unwrap()));
        }
        log
    }

    #[test]
    fn one_lying_node_of_three_changes_neither_the_records_nor_their_causal_order() {
        for seed in 0..500 {
            let (mut rng, mut history) = (StdRng::seed_from_u64(seed), Vec::<Delivery>::new());
            for seq in 0..20 {
                let links =
                    Vec::from_iter(history.choose(&mut rng).filter(|_| rng.random()).map(|cited| cited.id.clone()));
                history.push(Delivery { links, ..create_delivery(rng.random_range(0..3), 2 * seq) });
            }
            let mut logs = [(); 3].map(|()| reorder_history(&history, &mut rng));
            // Node 0 omits, adds, replaces and reorders records, and claims gaps.
            logs[0].retain(|_| rng.random_bool(0.7));
            logs[0].iter_mut().filter(|_| rng.random_bool(0.1)).for_each(|delivery| delivery.id += " other");
            logs[0].extend([1, 15, 41].map(|seq| create_delivery(rng.random_range(0..3), seq)));
            if rng.random() {
                logs[0].make_contiguous().shuffle(&mut rng);
            }
            let mut tally = Tally::new(3, 2, Checkpoint::default());
            while logs.iter().any(|log| !log.is_empty()) {
                let index = *[0, 0, 0, 1, 1, 2].choose(&mut rng).unwrap();
                match logs[index].pop_front() {
                    Some(Delivery { sender_id, seq, .. }) if index == 0 && rng.random_bool(0.1) => {
                        tally.add_gap(0, create_gap(sender_id, seq.saturating_sub(5), seq + rng.random_range(0..5)))
                    }
                    delivery => delivery.into_iter().for_each(|delivery| tally.add_delivery(index, delivery)),
                }
            }
            for decision in take_decisions(&mut tally) {
                match decision {
                    Decision::Delivery(delivery) => {
                        let index =
                            history.iter().position(|expected| *expected == delivery).expect("it is new and valid");
                        let is_earlier = |other: &Delivery| {
                            other.sender_id == delivery.sender_id || delivery.links.contains(&other.id)
                        };
                        assert!(!history[..index].iter().any(is_earlier), "seed {seed}: {} is early", delivery.id);
                        history.remove(index);
                    }
                    Decision::Contradicted { node_indexes, .. } => assert_eq!(node_indexes, [0], "seed {seed}"),
                    decision => panic!("seed {seed}: {decision:?}"),
                }
            }
            assert_eq!(history, [], "seed {seed}");
        }
    }

    #[test]
    fn omission_by_one_of_two_nodes_is_undecidable_and_blocks_later_records() {
        let mut tally = Tally::new(2, 2, Checkpoint::default());
        [(0, 0), (0, 1), (1, 1)]
            .into_iter()
            .for_each(|(index, seq)| tally.add_delivery(index, create_delivery(4, seq)));
        assert_eq!(
            take_decisions(&mut tally),
            [Decision::Undecidable { key: (4, 0), node_indexes: [vec![0], vec![1]] }]
        );
    }

    #[test]
    fn gap_of_an_honest_node_is_never_skipped_silently() {
        // With three nodes, node 1 omits the records in the gap of node 0.
        for node_count in [2, 3] {
            let mut tally = Tally::new(node_count, 2, Checkpoint::default());
            tally.add_gap(0, create_gap(4, 0, 1));
            (0..node_count - 1).for_each(|index| tally.add_delivery(index, create_delivery(4, 2)));
            assert_eq!(take_decisions(&mut tally), []);
            (0..3).for_each(|seq| tally.add_delivery(node_count - 1, create_delivery(4, seq)));
            let mut decisions = take_decisions(&mut tally);
            decisions.retain(|decision| !matches!(decision, Decision::Contradicted { .. }));
            let gaps = (0..2).map(|seq| Decision::Gap(create_gap(4, seq, seq)));
            assert_eq!(decisions, Vec::from_iter(gaps.chain([Decision::Delivery(create_delivery(4, 2))])));
        }
    }
}
