//! Schedules with a series of roster changes under load, each with a fault around it.

use std::ops::Range;
use std::time::Duration;

use nuhaven_proto::roster::Role;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{Schedule, choose_observers, list_clone_actions};
use crate::checker::TOTALITY_LIMIT;
use crate::scenario::Operation::{Heal, Kill, Partition, Pause, Restart, Resume, Rollback, Snapshot, Wipe};
use crate::scenario::{Network, Publication, Scenario, ScenarioArguments, assign_roles};
use crate::simulator::{Action, Options};

/// It is honest and never revoked, and every roster is applied at it.
const OPERATOR_NODE: usize = 0;
/// The attacks that roster changes, carriers and fences make possible, and two plain ones.
const BEHAVIORS: [&str; 10] = [
    "silent",
    "withhold-partial",
    "equivocate",
    "equivocate-late",
    "equivocate-carrier",
    "lie-carrier",
    "lie-retired",
    "lie-fence",
    "lie-stability",
    "withhold-proposal",
];

struct Generator {
    rng: ChaCha8Rng,
    now_ms: u64,
    /// The time without a fault in which all members catch up.
    settle_ms: u64,
    features: Vec<String>,
    node_count: usize,
    /// The active voters.
    honest: Vec<usize>,
    byzantine: Vec<usize>,
    observers: Vec<usize>,
    actions: Vec<(u64, Action)>,
    publications: Vec<Publication>,
}

impl Generator {
    fn add_action(&mut self, action: Action) {
        self.actions.push((self.now_ms, action));
    }

    fn add_publication(&mut self, node: usize, size: u32, may_cite: bool) {
        let index = self.publications.len() as u32;
        let has_link = may_cite && index > 0 && self.rng.random_bool(0.3);
        let links = Vec::from_iter(has_link.then(|| self.rng.random_range(index.saturating_sub(20)..index)));
        let cites_byzantine = may_cite && self.rng.random_bool(0.2);
        self.publications.push(Publication {
            at: Duration::from_millis(self.now_ms),
            node,
            size,
            links,
            cites_byzantine,
        });
    }

    /// Advances by a random part of `duration_ms`, in which about 40 messages per second are published.
    fn add_load(&mut self, duration_ms: Range<u64>) {
        let end_ms = self.now_ms + self.rng.random_range(duration_ms);
        while self.now_ms < end_ms {
            let node = *self.list_senders().choose(&mut self.rng).unwrap();
            self.add_publication(node, 500, true);
            self.now_ms += self.rng.random_range(1..50);
        }
    }

    /// Returns 1 to `max_count` honest members other than [`OPERATOR_NODE`].
    fn choose_nodes(&mut self, max_count: usize) -> Vec<usize> {
        let count = self.rng.random_range(1..=max_count);
        self.honest[1..].sample(&mut self.rng, count).copied().collect()
    }

    fn list_senders(&self) -> Vec<usize> {
        [&self.honest[..], &self.observers].concat()
    }

    fn count_members(&self) -> usize {
        self.honest.len() + self.byzantine.len()
    }

    /// Also revokes the Byzantine members that would exceed a fifth.
    fn change_members(&mut self, added_count: usize, mut revoked_nodes: Vec<usize>) {
        self.honest.retain(|node| !revoked_nodes.contains(node));
        self.honest.extend(self.node_count..self.node_count + added_count);
        self.node_count += added_count;
        while 5 * self.byzantine.len() > self.count_members() {
            revoked_nodes.extend(self.byzantine.pop());
        }
        self.add_action(Action::ChangeMembers { added_count, revoked_nodes });
        self.add_action(Action::ApplyRoster { node: OPERATOR_NODE });
    }

    fn set_role(&mut self, node: usize, role: Role) {
        self.add_action(Action::SetRoles(vec![(node, role)]));
        self.add_action(Action::ApplyRoster { node: OPERATOR_NODE });
    }

    fn add_roster_change(&mut self) {
        let member_count = self.count_members();
        match self.rng.random_range(0..if self.observers.is_empty() { 7 } else { 11 }) {
            0 if member_count < 20 => {
                self.features.push("growth".into());
                let added_count = self.rng.random_range(1..=member_count / 2);
                self.change_members(added_count, Vec::new());
            }
            1 if member_count > 5 => {
                self.features.push("revocation".into());
                let nodes = self.choose_nodes(member_count / 3);
                self.change_members(0, nodes);
            }
            // So many destroyed members can end the quorum until they are revoked.
            2 if member_count > 6 => {
                self.features.push("revocation-of-destroyed-members".into());
                let count = self.rng.random_range(member_count / 4..=member_count * 3 / 7);
                let nodes = Vec::from_iter(self.honest[1..].sample(&mut self.rng, count).copied());
                self.add_action(Action::Trace(Kill, nodes.clone()));
                self.honest.retain(|node| !nodes.contains(node));
                self.add_load(0..3000);
                self.change_members(0, nodes);
            }
            3 => {
                self.features.push("replacement".into());
                let nodes = self.choose_nodes(1);
                self.change_members(1, nodes);
            }
            4 => {
                self.features.push("key-rotation".into());
                let node = *[&self.honest[1..], &self.byzantine].concat().choose(&mut self.rng).unwrap();
                self.add_action(Action::RotateKey { node });
                self.add_action(Action::ApplyRoster { node: OPERATOR_NODE });
            }
            7 | 8 => {
                self.features.push("promotion".into());
                let node = self.observers.remove(0);
                self.honest.push(node);
                self.set_role(node, Role::Voter);
            }
            9 | 10 if member_count > 5 && 5 * self.byzantine.len() < member_count => {
                self.features.push("demotion".into());
                let node = self.choose_nodes(1)[0];
                self.honest.retain(|other| *other != node);
                self.observers.push(node);
                self.set_role(node, Role::Observer);
            }
            _ => {
                self.features.push("unchanged-members".into());
                for _ in 0..self.rng.random_range(1..=20) {
                    self.change_members(0, Vec::new());
                    self.add_load(0..300);
                }
            }
        }
    }

    /// Makes a member that is publishing lose its disk, return from a backup, or run beside a clone.
    fn add_disk_loss(&mut self) {
        let observer = self.observers.choose(&mut self.rng).copied().filter(|_| self.rng.random());
        let node = observer.unwrap_or_else(|| self.choose_nodes(1)[0]);
        let to_action = |operation| Action::Trace(operation, vec![node]);
        let (feature, first_actions, last_actions) = match self.rng.random_range(0..3) {
            0 => ("wipe", Vec::new(), vec![Wipe, Restart]),
            1 => ("rollback", vec![Snapshot, Restart], vec![Rollback, Restart]),
            _ => ("clone", Vec::new(), Vec::new()),
        };
        self.features.push(feature.into());
        first_actions.into_iter().for_each(|operation| self.add_action(to_action(operation)));
        let start_ms = self.now_ms;
        for _ in 0..self.rng.random_range(1..20) {
            self.add_publication(node, 500, true);
            self.add_load(0..200);
        }
        if last_actions.is_empty() {
            self.actions.extend(list_clone_actions(&mut self.rng, node, start_ms, self.now_ms));
        }
        last_actions.into_iter().for_each(|operation| self.add_action(to_action(operation)));
        self.add_publication(node, 500, false);
    }

    /// Adds a roster change, often during a fault and with a backlog at one sender.
    fn add_episode(&mut self) {
        self.add_load(0..700);
        let faults = [None, None, Some((Kill, Restart)), Some((Pause, Resume)), Some((Partition, Heal))];
        let (fault, mut nodes) = (*faults.choose(&mut self.rng).unwrap(), self.choose_nodes(self.honest.len() / 2));
        nodes.extend(self.observers.iter().filter(|_| self.rng.random()));
        if let Some((operation, _)) = fault {
            self.add_action(Action::Trace(operation, nodes.clone()));
        }
        if self.rng.random_bool(0.3) {
            let (count, size) = *[(300, 65_536), (1500, 100)].choose(&mut self.rng).unwrap();
            let node = *self.honest.choose(&mut self.rng).unwrap();
            (0..self.rng.random_range(1..count)).for_each(|_| self.add_publication(node, size, false));
        }
        self.add_load(0..700);
        let disk_loss_step = self.rng.random_range(0..5);
        if disk_loss_step == 0 {
            self.add_disk_loss();
        }
        self.add_roster_change();
        self.add_load(0..1500);
        if disk_loss_step == 1 {
            self.add_disk_loss();
        }
        nodes.retain(|node| self.list_senders().contains(node));
        if let Some((_, operation)) = fault {
            self.add_action(Action::Trace(operation, nodes));
        }
        self.now_ms += self.settle_ms;
    }
}

pub(super) fn generate_schedule(mut rng: ChaCha8Rng, seed: u64) -> Schedule {
    let founder_count = rng.random_range(4..=16);
    let honest_count = founder_count - rng.random_range(0..=founder_count / 5);
    let behavior = *BEHAVIORS.choose(&mut rng).unwrap();
    let equivocation_version = rng.random_bool(0.7).then_some(1);
    let max_age = rng.random_bool(0.25).then(|| Duration::from_secs(rng.random_range(2..=8)));
    let settle_time =
        TOTALITY_LIMIT + nuhaven_oracle::GAP_DEADLINE * u32::from(max_age.is_some()) + Duration::from_secs(1);
    let mut features = vec!["roster-series".to_owned()];
    features.extend(max_age.map(|_| "pruning".into()));
    features.extend((honest_count < founder_count).then(|| behavior.into()));
    let observers = choose_observers(seed, founder_count);
    let mut generator = Generator {
        rng,
        settle_ms: settle_time.as_millis() as u64,
        features,
        now_ms: 0,
        node_count: founder_count + observers.len(),
        observers: observers.clone(),
        honest: (0..honest_count).collect(),
        byzantine: (honest_count..founder_count).collect(),
        actions: Vec::new(),
        publications: Vec::new(),
    };
    (0..generator.rng.random_range(1..=5)).for_each(|_| generator.add_episode());
    generator.add_action(Action::SpreadRoster);
    let healthy_nodes = generator.list_senders();
    healthy_nodes.iter().for_each(|&node| generator.add_publication(node, 500, false));
    let Generator { now_ms, node_count, actions, publications, features, .. } = generator;

    let duration = now_ms as f64 / 1e3;
    let arguments = ScenarioArguments { node_count, seed, duration, network: Network::Wan, ..Default::default() };
    let roles = assign_roles(&arguments, (honest_count..founder_count).map(|node| (node, behavior.into())).collect());
    let joining_node_count = node_count - founder_count - observers.len();
    let segment_size = max_age.map(|_| 16_384);
    let options = Options {
        monitor: true,
        joining_node_count,
        observers: observers.into_iter().collect(),
        equivocation_version,
        max_age,
        segment_size,
        ..Options::default()
    };
    Schedule {
        scenario: Scenario::from_parts(&arguments, roles, publications, Vec::new()),
        options,
        actions: actions.into_iter().map(|(at_ms, action)| (Duration::from_millis(at_ms), action)).collect(),
        features,
        healthy_nodes,
    }
}
