//! The decision on the *head* of each sender: the lowest `seq` of its blocking chains at which a node has a record or gap.
//!
//! If `K` nodes have reached a `seq`, one of them is honest, and has sent every earlier match or a gap over it. Those have
//! been heads before, so a decision never passes an update that an honest node has yet to send.

use nuhaven_proto::types::MessageId;

use super::statements::{Notes, Stance, Vote};
use super::{Decision, Key, Stall, TIMEOUT_TICKS, Tally, get_chain, get_chain_end};

/// The wait for equal [`Notes`]: 2 s, in which an update reaches every node. Nothing extends it, because `K` nodes have the record.
pub(super) const NOTES_TIMEOUT_TICKS: u64 = TIMEOUT_TICKS / 5;

impl Tally {
    /// Advances the checkpoint in the chain of `key` as far as `K` nodes have no match in it.
    fn skip_absent(&mut self, key: Key) {
        let next_seq = match self.decided.get_last_seq(key.0, key.1) {
            Some(seq) if seq == get_chain_end(key).1 => return,
            seq => seq.map_or(get_chain(key).1, |seq| seq + 1),
        };
        let last_seqs = self.list_stances((key.0, next_seq)).into_iter().filter_map(|stance| match stance {
            Stance::Absent { last_seq } => Some(last_seq),
            _ => None,
        });
        if let Some(last_seq) = self.select_confirmed(last_seqs) {
            let key = (key.0, last_seq);
            let voters = self.close_through(key);
            self.decisions.extend(voters.into_iter().map(|node_index| Decision::Contradicted { key, node_index }));
            self.decisions.push_back(Decision::Skip(key));
        }
    }

    pub(super) fn decide_changed_senders(&mut self) {
        loop {
            if let Some(key) = self.advanced_chains.pop() {
                self.skip_absent(key);
            } else if let Some(sender_id) = self.changed_senders.pop_first() {
                let chain = self.blocking_chains.range((sender_id, 0)..=(sender_id, u64::MAX)).next();
                let head = chain.and_then(|&chain| self.find_head(chain));
                if self.stalls.get(&sender_id).is_some_and(|stall| head.is_none_or(|key| key.1 > stall.last_seq)) {
                    self.stalls.remove(&sender_id);
                }
                head.into_iter().for_each(|key| self.decide_head(key));
            } else {
                return;
            }
        }
    }

    fn decide_head(&mut self, key: Key) {
        let (stances, threshold) = (self.list_stances(key), self.confirmation_count);
        let count = |predicate: fn(&Stance) -> bool| stances.iter().filter(|&stance| predicate(stance)).count();
        let count_votes = |id| self.list_votes(key).filter(|(_, vote)| vote.id == id).count();
        let (vote_count, id) =
            self.list_votes(key).map(|(_, vote)| (count_votes(vote.id), vote.id)).max().unwrap_or_default();
        if vote_count >= threshold {
            if !self.decide_record(key, id, &stances) && self.can_unblock(key, &stances) {
                self.unblock_chain(key);
            }
            return;
        }
        // A liar can invent any number of gaps, but not of records.
        let hidden_count = if vote_count > 0 { count(|stance| *stance == Stance::Unknown) } else { 0 };
        let gap_count = count(|stance| matches!(stance, Stance::Gap { .. }));
        let absent_count = count(|stance| matches!(stance, Stance::Absent { .. }));
        let denial_count = absent_count + count(|stance| *stance == Stance::Later);
        let is_stated = count(|stance| *stance != Stance::Silent) >= threshold;
        let is_reached =
            count(|stance| *stance == Stance::Record) + gap_count + hidden_count + absent_count >= threshold;
        let can_unblock = self.can_unblock(key, &stances);
        let list_indexes = |predicate: &dyn Fn(usize, Stance) -> bool| {
            Vec::from_iter((0..stances.len()).filter(|&index| predicate(index, stances[index])))
        };
        let silent_indexes = list_indexes(&|index, stance| stance == Stance::Silent && !self.nodes[index].is_removed);
        let common_end = (key.0, find_common_end(key, &stances));

        if denial_count >= threshold && gap_count > 0 && (absent_count > 0 || gap_count >= threshold) {
            // The gaps hide no match. Their nodes now count as having none, so that the checkpoint can pass.
            self.nodes.iter_mut().for_each(|node| node.statements.remove_gaps_through(common_end));
            self.handle_removal(key);
        } else if denial_count < threshold && gap_count + hidden_count > 0 && is_stated && (is_reached || !can_unblock)
        {
            if vote_count.max(denial_count) + self.count_awaited_nodes(key, &stances) < threshold {
                self.decide_gap(key, &stances);
            } else {
                self.start_stall(key);
                for index in silent_indexes.into_iter().filter(|_| vote_count > 0) {
                    self.nodes[index].awaited.insert(self.tick, key);
                }
            }
        } else if can_unblock {
            self.unblock_chain(key);
        } else if denial_count >= threshold {
            let voters = self.remove_through(key);
            self.decisions.extend(voters.into_iter().map(|node_index| Decision::Contradicted { key, node_index }));
        } else if is_stated && silent_indexes.is_empty() {
            let voters = list_indexes(&|_, stance| stance == Stance::Record);
            let deniers = list_indexes(&|_, stance| !matches!(stance, Stance::Record | Stance::Silent));
            self.decisions.push_back(Decision::Undecidable { key, node_indexes: [voters, deniers] });
        } else if vote_count > 0 && stances.len() - vote_count < threshold {
            // The others are too few to contradict the record, so it stays undecided if one of them omits it.
            silent_indexes.into_iter().for_each(|index| self.nodes[index].awaited.insert(self.tick, key));
        }
    }

    /// Returns false if the record, which `K` nodes have sent with `id`, must wait.
    fn decide_record(&mut self, key: Key, id: MessageId, stances: &[Stance]) -> bool {
        let votes = Vec::from_iter(self.list_votes(key).filter(|(_, vote)| vote.id == id));
        let find_open_link = |&(index, vote): &(usize, &Vote)| {
            let is_open = |&key: &Key| {
                self.nodes[index].statements.is_open(key) && self.blocking_chains.contains(&get_chain(key))
            };
            vote.cited_keys.iter().copied().find(is_open)
        };
        let open_links = Vec::from_iter(votes.iter().filter_map(find_open_link));
        if votes.len() - open_links.len() < self.confirmation_count {
            for link in open_links {
                self.citing_chains.entry(get_chain(link)).or_default().insert(get_chain(key));
            }
            return false;
        }
        let is_due = self.stalls.get(&key.0).is_some_and(|stall| self.tick >= stall.tick + NOTES_TIMEOUT_TICKS);
        let awaited_count = if is_due { 0 } else { self.count_awaited_nodes(key, stances) };
        let Some(notes) = self.select_notes(&votes, awaited_count) else {
            self.start_stall(key);
            return false;
        };
        let voters = Vec::from_iter(votes.iter().map(|&(index, vote)| (index, vote.stream_number)));
        let Some(mut delivery) = self.take_copy(key) else {
            return self.request_copy(key, &voters);
        };
        let (links, unverified_links) = delivery
            .links
            .into_iter()
            .zip(0..)
            .partition::<Vec<_>, _>(|&(_, bit)| notes.unverified_links >> bit & 1 == 0);
        [delivery.links, delivery.unverified_links] =
            [links, unverified_links].map(|links| links.into_iter().map(|(link, _)| link).collect());
        let delivered_seq = self.delivered_seqs.entry(key.0).or_default();
        (delivery.late, *delivered_seq) = (notes.is_late || key.1 < *delivered_seq, key.1.max(*delivered_seq));
        delivery.possible_duplicate = notes.is_possible_duplicate;
        delivery.duplicate_of = notes.duplicate_of.map(|id| id.to_string());
        self.close_through(key);
        self.decisions.push_back(Decision::Delivery(delivery));
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let is_excused = node.is_removed || matches!(stances[index], Stance::Gap { .. } | Stance::Unknown);
            if !is_excused && voters.iter().all(|&(voter, _)| voter != index) {
                node.awaited.insert(self.tick, key);
            }
        }
        true
    }

    /// Returns the notes that `K` nodes have sent. If no `K` can agree, as honest nodes may not, it claims the least.
    fn select_notes(&self, votes: &[(usize, &Vote)], awaited_count: usize) -> Option<Notes> {
        let all_notes = votes.iter().map(|(_, vote)| vote.notes);
        let counted = all_notes.clone().map(|notes| (all_notes.clone().filter(|other| *other == notes).count(), notes));
        let (count, notes) = counted.max_by_key(|&(count, _)| count)?;
        if count >= self.confirmation_count {
            return Some(notes);
        }
        (count + awaited_count < self.confirmation_count).then(|| Notes {
            unverified_links: all_notes.clone().fold(0, |bits, notes| bits | notes.unverified_links),
            is_possible_duplicate: all_notes.clone().any(|notes| notes.is_possible_duplicate),
            ..Notes::default()
        })
    }

    /// Has the voters send a record again whose copy has exceeded the limit. Returns true if none does, which is a gap.
    fn request_copy(&mut self, key: Key, voters: &[(usize, u64)]) -> bool {
        let is_past_record = |&(index, stream_number): &(usize, u64)| {
            stream_number == self.nodes[index].statements.stream_number && !self.nodes[index].is_restarting
        };
        for (index, _) in Vec::from_iter(voters.iter().copied().filter(is_past_record)) {
            self.request_restart(index);
        }
        self.start_stall(key);
        let is_lost = !voters.iter().any(|&(index, _)| self.is_awaited(index, key));
        if is_lost {
            self.push_gap(key, key.1);
        }
        is_lost
    }

    /// `K` nodes have reached `key`, one may lack it, and no `K` can agree any more.
    fn decide_gap(&mut self, key: Key, stances: &[Stance]) {
        let gaps = Vec::from_iter(stances.iter().copied().filter(|stance| matches!(stance, Stance::Gap { .. })));
        let is_pruned = |stance: &Stance| matches!(stance, Stance::Gap { is_pruned: true, .. });
        if !self.accept_gap && !gaps.is_empty() && gaps.iter().all(is_pruned) {
            let node_indexes = Vec::from_iter((0..stances.len()).filter(|&index| is_pruned(&stances[index])));
            return self.decisions.push_back(Decision::Pruned { key, node_indexes });
        }
        // If the others are too few to confirm anything, their records need not split the gap.
        let is_decisive = gaps.len() >= self.confirmation_count && stances.len() - gaps.len() < self.confirmation_count;
        self.push_gap(key, find_common_end(key, if is_decisive { &gaps } else { stances }));
    }

    fn push_gap(&mut self, (sender_id, first_seq): Key, last_seq: u64) {
        self.close_through((sender_id, last_seq));
        match self.decisions.back_mut() {
            Some(Decision::Gap { last, .. })
                if get_chain(*last) == get_chain((sender_id, first_seq)) && last.1 + 1 == first_seq =>
            {
                last.1 = last_seq;
            }
            _ => self.decisions.push_back(Decision::Gap { first_seq, last: (sender_id, last_seq) }),
        }
    }

    /// Whether `K` nodes have sent a later chain than that of `key`, with nothing undecided of this one before it.
    fn can_unblock(&self, key: Key, stances: &[Stance]) -> bool {
        let may_hide_record = |stance| stance == Stance::Unknown && self.slots.contains_key(&key);
        let nodes = self.nodes.iter().zip(stances).filter(|&(node, &stance)| {
            node.statements.has_later_chain(key)
                && node.statements.find_next(key).is_none_or(|(_, is_late)| is_late)
                && !may_hide_record(stance)
        });
        nodes.count() >= self.confirmation_count
    }

    /// The chain keeps its statements, and the checkpoint stays before them, so a late record can still be confirmed.
    fn unblock_chain(&mut self, key: Key) {
        self.blocking_chains.remove(&get_chain(key));
        self.changed_senders.insert(key.0);
        self.wake_citing_chains(key);
    }

    fn start_stall(&mut self, key: Key) {
        let last_seqs = self.nodes.iter().map(|node| node.statements.get_last_seq(key.0));
        let last_seq = self.select_confirmed(last_seqs).unwrap_or_default().max(key.1);
        self.stalls.entry(key.0).or_insert(Stall { tick: self.tick, unix_micros: self.unix_micros, last_seq });
    }

    fn count_awaited_nodes(&self, key: Key, stances: &[Stance]) -> usize {
        (0..stances.len()).filter(|&index| stances[index] == Stance::Silent && self.is_awaited(index, key)).count()
    }

    /// A stalled sender waits for a node until the timeout, and then for as long as that node works through a backlog.
    fn is_awaited(&self, node_index: usize, key: Key) -> bool {
        let node = &self.nodes[node_index];
        let is_expired = |stall: &Stall| {
            self.tick >= stall.tick + TIMEOUT_TICKS
                && node.oldest_timestamps.iter().all(|&timestamp| timestamp >= stall.unix_micros)
                && node.window.get_discarded_seq(key.0).is_none_or(|seq| seq > key.1)
        };
        !node.is_removed && !self.stalls.get(&key.0).is_some_and(is_expired)
    }

    /// Returns the highest value that `K` of `seqs` reach.
    fn select_confirmed(&self, seqs: impl Iterator<Item = u64>) -> Option<u64> {
        let mut seqs = Vec::from_iter(seqs);
        seqs.sort_unstable();
        seqs.into_iter().nth_back(self.confirmation_count - 1)
    }
}

/// Returns the last `seq` up to which each of `stances`, which are those at `key`, stays the same.
fn find_common_end(key: Key, stances: &[Stance]) -> u64 {
    let last_seqs = stances.iter().filter_map(|stance| match *stance {
        Stance::Record => Some(key.1),
        Stance::Gap { last_seq, .. } | Stance::Absent { last_seq } => Some(last_seq),
        Stance::Later | Stance::Unknown | Stance::Silent => None,
    });
    last_seqs.min().unwrap_or(key.1)
}
