//! Causal order, duplicates and reordering: properties of one delivery log.

use std::collections::{BTreeSet, HashSet};
use std::fmt;

use nuhaven_proto::types::{MessageId, Seq};

use super::gaps::GapIndex;
use super::{Promise, Violations, map_publications};
use crate::history::{History, Log, Marks, Version};
use crate::scenario::{Operation, Scenario};

/// What the checks of all logs share.
struct Context<'a> {
    scenario: &'a Scenario,
    versions: &'a [Version],
    publications: Vec<Option<u32>>,
    /// For each version, the catalog index of each of [`list_dependencies`].
    dependencies: Vec<Vec<Option<u32>>>,
    /// For each version, the lowest `seq` of its copies. A retry after the expiry of its key is no copy.
    first_seqs: Vec<Seq>,
    /// For each publication, the lifetime of its idempotency key, or `u64::MAX` if its client has not retried it after that.
    max_age_micros: Vec<u64>,
    /// For each member, whether it is honest and has never lost data.
    is_intact: Vec<bool>,
    confirmed_ids: HashSet<MessageId>,
    is_pruning: bool,
}

/// The state of one log before the delivery at `position`.
struct LogChecker<'a> {
    context: &'a Context<'a>,
    node: usize,
    log: &'a Log,
    position: usize,
    gaps: GapIndex,
    is_delivered: Vec<bool>,
    /// For each publication, the id of the copy that this log has first.
    first_copies: Vec<Option<MessageId>>,
    /// By sender: the lowest `seq` among the copies of each update so far, with the id of its message.
    update_seqs: Vec<BTreeSet<(Seq, MessageId)>>,
    /// By sender: the highest `seq` of a message or an alias.
    highest_seqs: Vec<Option<Seq>>,
    violations: &'a mut Violations,
}

pub(super) fn check_order(scenario: &Scenario, history: &History, violations: &mut Violations) {
    let context = Context::new(scenario, history);
    for node in &history.nodes {
        for log in node.logs() {
            let checker = LogChecker {
                context: &context,
                node: node.node,
                log,
                position: 0,
                gaps: GapIndex::new(log),
                is_delivered: vec![false; context.versions.len()],
                first_copies: vec![None; scenario.publications.len()],
                update_seqs: vec![BTreeSet::new(); scenario.node_count()],
                highest_seqs: vec![None; scenario.node_count()],
                violations,
            };
            checker.check_log();
        }
    }
}

impl<'a> Context<'a> {
    fn new(scenario: &'a Scenario, history: &'a History) -> Self {
        let (versions, publications) = (history.catalog.versions(), map_publications(scenario, history));
        let mut max_age_micros = vec![u64::MAX; scenario.publications.len()];
        for node in &history.nodes {
            for &publication in &node.expired_retries {
                max_age_micros[publication as usize] = node.max_age.map_or(u64::MAX, |age| age.as_micros() as u64);
            }
        }
        let mut copies = vec![Vec::new(); scenario.publications.len()];
        for (version, publication) in versions.iter().zip(&publications) {
            publication.iter().for_each(|&publication| copies[publication as usize].push(version));
        }
        let find_first_seq = |(version, publication): (&Version, &Option<u32>)| {
            let copies = publication.iter().flat_map(|&publication| &copies[publication as usize]);
            let unexpired = copies.filter(|copy| is_within_key_lifetime(&max_age_micros, version, copy));
            unexpired.map(|copy| copy.slot.seq).fold(version.slot.seq, Seq::min)
        };
        let first_seqs = versions.iter().zip(&publications).map(find_first_seq).collect();
        let mut is_intact: Vec<_> = (0..scenario.node_count()).map(|node| scenario.is_honest(node)).collect();
        let disk_losses =
            scenario.faults.iter().filter(|fault| matches!(fault.operation, Operation::Wipe | Operation::Rollback));
        let observed = history.nodes.iter().filter(|node| node.has_lost_data()).map(|node| &node.node);
        disk_losses.flat_map(|fault| &fault.nodes).chain(observed).for_each(|node| is_intact[*node] = false);
        let resolve = |version| list_dependencies(version).map(|id| history.catalog.find_index(id)).collect();
        Self {
            scenario,
            versions,
            publications,
            dependencies: versions.iter().map(resolve).collect(),
            first_seqs,
            max_age_micros,
            is_intact,
            confirmed_ids: list_confirmed_ids(scenario, history),
            is_pruning: scenario.arguments.retention_bytes.is_some(),
        }
    }
}

/// Returns whether two messages of one publication were written within their sender's age limit of each other.
fn is_within_key_lifetime(max_age_micros: &[u64], first: &Version, second: &Version) -> bool {
    let offset_micros = first.timestamp_micros.abs_diff(second.timestamp_micros);
    first.publication.is_none_or(|publication| offset_micros <= max_age_micros[publication as usize])
}

/// Returns the saved messages that must never be late. A request that spans a disk loss or a second signing is exempt,
/// because its retry can find the message delivered after the sender has already forked.
fn list_confirmed_ids(scenario: &Scenario, history: &History) -> HashSet<MessageId> {
    let mut ids = HashSet::new();
    for node in &history.nodes {
        let disk_losses = node.logs().skip(1).map(|log| log.opened_at);
        let fork_times: Vec<_> = disk_losses.chain(node.resign_times.iter().copied()).collect();
        for saved in &node.confirmations {
            let requested_at = scenario.publications.get(saved.publication as usize).map_or(saved.at, |item| item.at);
            if !fork_times.iter().any(|time| (requested_at..saved.at).contains(time)) {
                ids.insert(saved.id);
            }
        }
    }
    ids
}

fn list_dependencies(version: &Version) -> impl Iterator<Item = &MessageId> {
    version.links.iter().chain(&version.prev)
}

impl LogChecker<'_> {
    fn check_log(mut self) {
        let (log, no_marks) = (self.log, Marks::default());
        for (position, delivery) in log.deliveries.iter().enumerate() {
            let (index, marks) = (delivery.version as usize, log.marks.get(&position).unwrap_or(&no_marks));
            self.position = position;
            if self.is_delivered[index] {
                self.add_violation(Promise::NoDuplicates, "twice");
                continue;
            }
            if self.gaps.find_position(self.context.versions[index].slot).is_some() {
                self.add_violation(Promise::NoReordering, "and also reports that slot inside a gap");
            }
            self.check_dependencies(index, marks);
            self.check_sender_order(index, marks);
            self.check_repeat(index, marks);
            self.is_delivered[index] = true;
        }
    }

    fn check_dependencies(&mut self, index: usize, marks: &Marks) {
        let (context, version) = (self.context, &self.context.versions[index]);
        for (rank, (id, dependency)) in list_dependencies(version).zip(&context.dependencies[index]).enumerate() {
            let gap_position = match dependency.map(|dependency| dependency as usize) {
                Some(dependency) if self.is_delivered[dependency] => continue,
                Some(dependency) => self.gaps.find_position(context.versions[dependency].slot),
                None => self.log.gaps.first().map(|(position, _)| *position),
            };
            let is_in_earlier_gap = gap_position.is_some_and(|gap_position| gap_position <= self.position);
            let is_link = rank < version.links.len();
            // Only a Byzantine sender can pair a pruned slot with an id that was never delivered in it.
            let may_be_false =
                is_link && context.is_pruning && !context.scenario.is_honest(version.slot.sender.index());
            // An alias shows no links.
            let is_checked_link = is_link && !marks.unverified_links.contains(id) && marks.duplicate_of.is_none();
            if is_checked_link {
                self.add_violation(
                    Promise::CausalOrder,
                    format_args!("with {id} under links, without delivering it before"),
                );
            } else if !is_in_earlier_gap && !may_be_false {
                self.add_violation(Promise::CausalOrder, format_args!("before its dependency {id}"));
            }
        }
    }

    fn check_sender_order(&mut self, index: usize, marks: &Marks) {
        let (context, Version { id, slot, .. }) = (self.context, &self.context.versions[index]);
        let Some(highest_record) = self.highest_seqs.get_mut(slot.sender.index()) else { return };
        *highest_record = Some(slot.seq).max(*highest_record);
        let update_seqs = &mut self.update_seqs[slot.sender.index()];
        if let Some(original_id) = marks.duplicate_of {
            // The chains of the originals and of their copies can be delivered alternately.
            if update_seqs.extract_if((slot.seq, *id).., |(_, other)| *other == original_id).next().is_some() {
                update_seqs.insert((slot.seq, original_id));
            }
            return;
        }
        // Signing a chain again keeps the order of its updates, whichever copy of each a node delivers first.
        let is_intact = context.is_intact[slot.sender.index()];
        let seq = if is_intact { context.first_seqs[index] } else { slot.seq };
        let is_after_newer_message = update_seqs.last().is_some_and(|(highest, _)| seq < *highest);
        update_seqs.insert((seq, *id));
        let is_after_newer_gap = || {
            let mut earlier_gaps = self.log.gaps.iter().take_while(|(position, _)| *position <= self.position);
            earlier_gaps.any(|(_, gap)| gap.last.sender == slot.sender && gap.last.seq > slot.seq)
        };
        let problem = match (marks.is_late, is_after_newer_message) {
            (false, false) => return,
            (false, true) => "after a newer message of its sender, not marked late",
            (true, _) if is_intact => "late, although its sender is honest and has an intact disk",
            (true, _) if *highest_record == Some(slot.seq) && !is_after_newer_gap() => "in order, but marked it late",
            (true, _) if context.confirmed_ids.contains(id) => "late, although it was confirmed as saved",
            (true, _) => return,
        };
        self.add_violation(Promise::NoReordering, problem);
    }

    fn check_repeat(&mut self, index: usize, marks: &Marks) {
        let (context, version) = (self.context, &self.context.versions[index]);
        let publication = context.publications[index];
        let first_copy =
            publication.map(|publication| *self.first_copies[publication as usize].get_or_insert(version.id));
        let expected = first_copy.filter(|id| *id != version.id);
        let is_earlier_copy = |id| {
            let mut earlier =
                self.log.deliveries[..self.position].iter().rev().map(|delivery| delivery.version as usize);
            earlier.find(|other| context.versions[*other].id == id).is_some_and(|other| {
                (context.versions[other].slot.sender, context.publications[other]) == (version.slot.sender, publication)
            })
        };
        // The client has retried after its key had expired at the sender, and no copy of that retry is delivered.
        let is_new_update = || {
            let mut earlier = self.log.deliveries[..self.position].iter().map(|delivery| delivery.version as usize);
            !earlier.any(|other| {
                context.publications[other] == publication
                    && is_within_key_lifetime(&context.max_age_micros, version, &context.versions[other])
            })
        };
        let is_valid = match marks.duplicate_of {
            actual if actual == expected => true,
            // A node that has pruned the first copy can name only a later one.
            Some(id) => (context.is_pruning || publication.is_none()) && is_earlier_copy(id),
            None => (context.is_pruning && !context.is_intact[version.slot.sender.index()]) || is_new_update(),
        };
        if !is_valid {
            let actual = marks.duplicate_of;
            self.add_violation(Promise::NoDuplicates, format_args!("as an alias of {actual:?}, expected {expected:?}"));
        }
    }

    fn add_violation(&mut self, promise: Promise, problem: impl fmt::Display) {
        let Version { id, slot, .. } = &self.context.versions[self.log.deliveries[self.position].version as usize];
        self.violations.add(promise, format_args!("node {} delivered {id} in slot {slot:?} {problem}", self.node));
    }
}
