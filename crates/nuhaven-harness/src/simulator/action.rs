//! Faults and operator actions.

use std::time::Duration;

use nuhaven_oracle::Event;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Role, RosterDraft};
use rand::RngExt;

use super::Simulation;
use super::environment::{create_member, set_role};
use super::throttle::Throttle;
use super::time::Nanos;
use crate::checker::Promise;
use crate::history::convert_roster;
use crate::scenario::{Fault, Operation, derive_seed};

/// Above this loss probability, no time limit applies to any node.
const MAX_TOLERATED_LOSS: f64 = 0.05;
/// How long [`Action::Revoke`] waits for a delivery.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(1);

/// An action that does not apply to a node's state, such as restarting a running node, has no effect on that node.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// An operation of the trace format. Those on a data directory first kill the process.
    Trace(Operation, Vec<usize>),
    /// Kills the processes and drops or tears their unsynced writes.
    LosePower(Vec<usize>),
    FillDisk {
        node: usize,
        free_bytes: u64,
    },
    /// Removes the capacity limit, also from a suspended clone, and restarts the process.
    FreeDisk {
        node: usize,
    },
    FlipBit {
        node: usize,
    },
    SetClock {
        node: usize,
        offset_micros: i64,
    },
    /// Sets the loss probability per datagram; `None` restores that of the network profile.
    SetLoss(Option<f64>),
    /// Slows one resource of the nodes, in place of any earlier throttle; `None` restores all. No time limit applies
    /// to a throttled node.
    SetThrottle(Vec<usize>, Option<Throttle>),
    /// Signs a roster that adds the next node, and starts it.
    Join,
    /// Signs a roster that adds the next `added_count` nodes and revokes `revoked_nodes`, and starts the former.
    ChangeMembers {
        added_count: usize,
        revoked_nodes: Vec<usize>,
    },
    /// Waits for the first delivery of one of the node's messages, then applies its revocation at every active member.
    Revoke {
        node: usize,
    },
    /// Signs a roster with a new key for the node, and restarts the node with both.
    RotateKey {
        node: usize,
    },
    /// Signs a roster that gives the nodes these roles.
    SetRoles(Vec<(usize, Role)>),
    /// Signs a roster that gives the node this reserved rate, and so another share of the current state.
    SetReservedRate {
        node: usize,
        bytes_per_second: u64,
    },
    /// Applies the latest roster at the node.
    ApplyRoster {
        node: usize,
    },
    /// Applies the latest roster at one available member. New and rekeyed members count as available from then on.
    SpreadRoster,
    /// Copies the node's data directory, suspends its process, and starts another on the copy.
    StartClone {
        node: usize,
    },
    /// Suspends the running one of the two, and resumes the other. The node's clients follow.
    SwitchClone {
        node: usize,
    },
    /// Destroys the suspended one, and restarts the other.
    EndClone {
        node: usize,
    },
    /// Tells the oracle that the script signs with the node's key from now on.
    StealKey {
        node: usize,
    },
    /// Tells the oracle that the script's packet filter keeps these nodes from progressing, in place of the last list.
    SuspendTimeLimits(Vec<usize>),
}

/// Which nodes the oracle holds to its time limits, according to the actions alone.
pub struct Availability {
    is_available: Vec<bool>,
    /// Whether the other members may lack the roster that admits the node's key.
    is_awaiting_roster: Vec<bool>,
    /// Whether the oracle's schedule has the node running.
    is_running: Vec<bool>,
    /// When the oracle's schedule last suspended the node.
    suspended_at: Vec<Nanos>,
    suspended_nodes: Vec<usize>,
}

impl Availability {
    pub fn new(node_count: usize) -> Self {
        Self {
            is_available: vec![true; node_count],
            is_awaiting_roster: vec![false; node_count],
            is_running: vec![true; node_count],
            suspended_at: vec![0; node_count],
            suspended_nodes: Vec::new(),
        }
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.is_running[node]
    }

    pub fn is_available(&self, node: usize) -> bool {
        self.is_available[node]
    }
}

impl Simulation {
    pub fn apply_action(&mut self, action: &Action) {
        tracing::info!(at = ?self.now(), ?action);
        match *action {
            Action::Trace(operation @ (Operation::Partition | Operation::Heal), ref nodes) => {
                self.record_fault(operation, nodes.clone());
                self.record_event(if operation == Operation::Heal {
                    Event::Heal
                } else {
                    Event::Partition(nodes.clone())
                });
                let (hosts, side) = (&mut self.environment.network.hosts, self.environment.scenario.faults.len());
                match operation {
                    Operation::Heal => hosts.iter_mut().for_each(|host| host.side = 0),
                    _ => nodes.iter().for_each(|node| hosts[*node].side = side),
                }
            }
            Action::Trace(operation, ref nodes) => nodes.iter().for_each(|node| self.apply_operation(operation, *node)),
            Action::LosePower(ref nodes) => {
                for index in nodes {
                    self.kill_node(*index);
                    let node = &mut self.nodes[*index];
                    node.file_system.lose_power(node.rng.random());
                }
            }
            Action::FillDisk { node, free_bytes } => {
                let node = &mut self.nodes[node];
                node.is_disk_full = true;
                node.file_system.set_capacity(Some(node.file_system.get_used_bytes() + free_bytes));
            }
            Action::FreeDisk { node } => {
                self.apply_action(&Action::Trace(Operation::Kill, vec![node]));
                self.nodes[node].is_disk_full = false;
                self.nodes[node].file_system.set_capacity(None);
                self.nodes[node].suspended_instance.iter_mut().for_each(|instance| instance.free_disk());
                self.start_node(node);
            }
            Action::FlipBit { node: index } => {
                let node = &mut self.nodes[index];
                let location = node.file_system.flip_random_bit(node.rng.random());
                tracing::info!(?location);
                node.client.iter_mut().for_each(|client| client.publisher.repeat_accepted_requests());
                self.record_event(Event::DamageDisk(index));
            }
            Action::SetClock { node, offset_micros } => self.nodes[node].clock_offset_micros = offset_micros,
            Action::SetLoss(probability) => self.environment.network.set_loss(probability),
            Action::SetThrottle(ref nodes, throttle) => {
                nodes.iter().for_each(|node| self.set_throttle(*node, throttle))
            }
            Action::Join => self.change_members(1, &[]),
            Action::ChangeMembers { added_count, ref revoked_nodes } => self.change_members(added_count, revoked_nodes),
            Action::Revoke { node } => {
                self.wait_for_delivery(node);
                self.sign_roster(|draft| draft.members[node].is_revoked = true);
                self.roster().roster().clone().active_ids().for_each(|member| self.apply_rosters(member.index()));
            }
            Action::RotateKey { node } => {
                let key = NodeKey::from_seed(derive_seed(
                    self.scenario().arguments.seed,
                    "rotated key",
                    self.rosters.len() as u64,
                ));
                self.sign_roster(|draft| draft.members[node].keys = key.public_keys());
                self.apply_action(&Action::Trace(Operation::Kill, vec![node]));
                self.nodes[node].key = key;
                self.nodes[node].suspended_instance = None;
                self.start_with_latest_roster(node);
            }
            Action::SetRoles(ref roles) => self.sign_roster(|draft| {
                roles.iter().for_each(|&(node, role)| set_role(&mut draft.members[node], node, role))
            }),
            Action::SetReservedRate { node, bytes_per_second } => {
                self.sign_roster(|draft| draft.members[node].reserved_bytes_per_second = Some(bytes_per_second));
            }
            Action::ApplyRoster { node } => self.apply_rosters(node),
            Action::SpreadRoster => {
                let available = self.scenario().honest_nodes().find(|node| self.availability.is_available(*node));
                available.into_iter().for_each(|node| self.apply_rosters(node));
                self.availability.is_awaiting_roster.fill(false);
            }
            Action::StartClone { node } => self.start_clone(node),
            Action::SwitchClone { node } => self.switch_clone(node),
            Action::EndClone { node } => self.end_clone(node),
            Action::StealKey { node } => self.record_event(Event::StealKey(node)),
            Action::SuspendTimeLimits(ref nodes) => self.availability.suspended_nodes.clone_from(nodes),
        }
        self.update_availability();
    }

    /// Records which nodes have started or stopped to run at a speed for which the time limits hold.
    pub(super) fn update_availability(&mut self) {
        let (mut resumed, mut suspended) = (Vec::new(), Vec::new());
        for (index, node) in self.nodes.iter().enumerate() {
            let is_running = node.process.as_ref().is_some_and(|process| !process.is_paused)
                && !node.is_disk_full
                && !self.throttles.is_throttled(index)
                && !self.availability.suspended_nodes.contains(&index)
                && self.environment.network.loss_probability <= MAX_TOLERATED_LOSS;
            let is_member = self.roster().roster().get_active(node.member).is_some();
            let availability = &mut self.availability;
            availability.is_available[index] = is_running && is_member && !availability.is_awaiting_roster[index];
            if std::mem::replace(&mut availability.is_running[index], is_running) != is_running {
                if is_running { &mut resumed } else { &mut suspended }.push(index);
            }
        }
        if !suspended.is_empty() {
            suspended.iter().for_each(|&node| self.availability.suspended_at[node] = self.time);
            self.record_fault(Operation::Pause, suspended.clone());
            self.record_event(Event::Suspend(suspended));
        }
        if !resumed.is_empty() {
            self.record_fault(Operation::Resume, resumed.clone());
            self.record_event(Event::Resume(resumed.clone()));
        }
        for node in resumed {
            let suspended_at = self.availability.suspended_at[node];
            if self.nodes[node].process.as_ref().is_some_and(|process| process.started_at < suspended_at) {
                self.record_event(Event::KeepProcess(node));
            }
        }
    }

    fn record_fault(&mut self, operation: Operation, nodes: Vec<usize>) {
        let at = self.now();
        self.environment.scenario.faults.push(Fault { at, operation, nodes });
    }

    fn apply_operation(&mut self, operation: Operation, index: usize) {
        match operation {
            Operation::Restart => return self.start_node(index),
            Operation::Pause | Operation::Resume => {
                return self.nodes[index].process.iter_mut().for_each(|process| {
                    process.is_paused = operation == Operation::Pause;
                    process.state.request_iteration(self.time);
                });
            }
            _ => self.kill_node(index),
        }
        let (at, node) = (self.now(), &mut self.nodes[index]);
        match (operation, &node.snapshot) {
            (Operation::Snapshot, _) => {
                node.snapshot = Some(node.file_system.take_snapshot());
                return node.client.iter_mut().for_each(|client| client.snapshot_position = client.get_log_position());
            }
            (Operation::Rollback, Some(snapshot)) => {
                node.file_system.restore_snapshot(snapshot);
                node.client.iter_mut().for_each(|client| client.handle_disk_loss(at, client.snapshot_position.clone()));
            }
            (Operation::Wipe, _) => {
                node.file_system.remove_all_files();
                node.client.iter_mut().for_each(|client| client.handle_disk_loss(at, Default::default()));
            }
            _ => return,
        }
        node.monitor.iter().for_each(|monitor| monitor.lock().handle_disk_loss());
        self.record_event(Event::LoseDisk(index));
    }

    fn kill_node(&mut self, index: usize) {
        let at = self.now();
        self.disconnect_subscribers(index);
        self.nodes[index].kill_process(self.time, at);
    }

    fn start_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        if node.process.is_some() {
            return;
        }
        match node.start_process(self.time, &self.environment) {
            Ok(()) => {
                if let Some(version) = node.unconfirmed_roster_version.take() {
                    node.apply_rosters(self.time, &self.rosters[..version]);
                }
            }
            Err(_) if node.is_disk_full => {}
            Err(error) => node.violations.add(Promise::Liveness, format_args!("node {index} failed to start: {error}")),
        }
    }

    fn change_members(&mut self, added_count: usize, revoked_nodes: &[usize]) {
        let member_count = self.roster().roster().members.len();
        let added_nodes = member_count..member_count + added_count;
        let members: Vec<_> =
            added_nodes.clone().map(|node| create_member(self.scenario(), &self.environment.options, node)).collect();
        self.sign_roster(|draft| {
            draft.members.extend(members);
            revoked_nodes.iter().for_each(|&node| draft.members[node].is_revoked = true);
        });
        added_nodes.for_each(|node| self.start_with_latest_roster(node));
    }

    fn start_with_latest_roster(&mut self, node: usize) {
        self.nodes[node].configured_roster = self.roster().clone();
        self.availability.is_awaiting_roster[node] = true;
        self.start_node(node);
    }

    fn sign_roster(&mut self, edit: impl FnOnce(&mut RosterDraft)) {
        let roster = self.roster().create_successor(self.scenario().derive_authority_seed(), edit);
        self.rosters.push(roster.expect("actions make only valid roster changes"));
        self.record_event(Event::SignRoster(convert_roster(self.roster().roster())));
    }

    fn apply_rosters(&mut self, node: usize) {
        if self.nodes[node].process.as_ref().is_some_and(|process| !process.is_paused) {
            self.nodes[node].apply_rosters(self.time, &self.rosters);
            self.record_event(Event::ApplyRoster(node));
        }
    }

    /// Runs until some client reads a new message of `sender`, or until [`REVOCATION_TIMEOUT`].
    fn wait_for_delivery(&mut self, sender: usize) {
        let (known_count, deadline) =
            (self.environment.catalog.read().messages().len(), self.now() + REVOCATION_TIMEOUT);
        let is_delivered = |simulation: &Self| {
            let catalog = simulation.environment.catalog.read();
            catalog.messages()[known_count..].iter().any(|message| message.sender == sender)
        };
        while self.now() < deadline && !is_delivered(self) {
            self.run_for(Duration::from_millis(1));
        }
    }
}
