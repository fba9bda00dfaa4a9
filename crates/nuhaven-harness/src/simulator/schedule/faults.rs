//! Schedules of overlapping faults.
//!
//! In the safety phase, faults overlap freely and may leave too few voters for progress. The convergence phase then
//! ends every fault, except that up to 30% of the members may stay Byzantine or offline.

mod shares;

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use clap::ValueEnum;
use nuhaven_proto::roster::Budget;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{Schedule, choose_observers, list_clone_actions};
use crate::adversary::Behavior;
use crate::checker::TOTALITY_LIMIT;
use crate::scenario::{
    Network, Operation, Publication, Scenario, ScenarioArguments, assign_roles, create_rng, get_min_voter_count,
};
use crate::simulator::{Action, DiskSpeed, Options, Throttle, get_value_name};

/// Above the honest load. Floods fill it, so a larger one only makes a schedule slower to simulate.
const BUDGET: Budget = Budget { messages_per_second: 600, bytes_per_second: 2 << 20 };
/// The share of the schedules that end their safety phase with a suspended host.
const SUSPEND_SHARE: f64 = 0.15;
/// The share of the schedules in which senders reach their limits in the current state.
const FULL_STATE_SHARE: f64 = 0.25;
const DAY_MICROS: i64 = 86_400_000_000;

/// A fault together with the action that ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Episode {
    Crash,
    Pause,
    Partition,
    PowerLoss,
    TotalPowerLoss,
    RestartLoop,
    Wipe,
    Rollback,
    /// A sender that reaches only a few nodes publishes, loses its disk, and returns to the others.
    Fork,
    Clone,
    FullDisk,
    FlippedBit,
    ClockJump,
    PacketLoss,
    OutageBeyondRetention,
    Join,
    Revocation,
    KeyRotation,
    /// The member has a long pending chain when its key changes, and keeps publishing.
    KeyRotationUnderLoad,
    /// This and the next two come with a load that the throttled nodes often cannot keep up with.
    CpuStarvation,
    SlowLink,
    SlowDisk,
}

struct Generator {
    rng: ChaCha8Rng,
    /// The voters of the first roster.
    node_count: usize,
    /// The honest ones, in random order.
    honest: Vec<usize>,
    observers: Vec<usize>,
    /// How many more members may be absent in the convergence phase.
    spare_voter_count: usize,
    /// End of the safety phase; this and the other times are in milliseconds.
    end: u64,
    options: Options,
    actions: Vec<(u64, Action)>,
    /// Times and senders.
    publications: Vec<(u64, usize)>,
    episodes: Vec<Episode>,
}

pub(super) fn generate_schedule(mut rng: ChaCha8Rng, seed: u64) -> Schedule {
    let (mut arguments, mut options) = sample_settings(&mut rng, seed);
    let mut roles = assign_roles(&arguments, Vec::new());
    let mut honest: Vec<_> = (0..roles.len()).filter(|node| roles[*node].behavior.is_none()).collect();
    honest.shuffle(&mut rng);
    let has_unequal_retention = options.max_age.is_some() && rng.random();
    if has_unequal_retention {
        let mut sample_age =
            || Duration::from_secs(if rng.random_bool(0.15) { 3600 } else { rng.random_range(2..=10) });
        options.max_age_by_node = honest.iter().map(|node| (*node, sample_age())).collect();
    }
    let retention_time = options.max_age.map_or(0, |age| age.as_millis() as u64);
    let mut generator = Generator {
        node_count: roles.len(),
        spare_voter_count: honest.len() - get_min_voter_count(roles.len()),
        honest,
        observers: choose_observers(seed, roles.len()),
        end: rng.random_range(2000..12_000) + 2 * retention_time,
        rng,
        options,
        actions: Vec::new(),
        publications: Vec::new(),
        episodes: Vec::new(),
    };
    for _ in 0..generator.rng.random_range(1..=8) {
        let episode = *Episode::value_variants().choose(&mut generator.rng).expect("there are episodes");
        generator.add_episode(episode);
    }
    generator.add_episode(Episode::OutageBeyondRetention);
    let mut features: Vec<_> = generator.episodes.iter().map(get_value_name).collect();
    // A fast clock at a full share can delete entries, which is a known issue.
    let mut share_rng = create_rng(seed, "shares");
    if share_rng.random_bool(FULL_STATE_SHARE) && !generator.episodes.contains(&Episode::ClockJump) {
        generator.add_full_share();
        features.push("full-share".into());
        if share_rng.random() {
            let behaviors = roles.iter_mut().filter_map(|role| role.behavior.as_mut());
            behaviors.for_each(|behavior| *behavior = get_value_name(&Behavior::OverflowState));
        }
    }
    features.extend(roles.iter().find_map(|role| role.behavior.clone()));
    // Its own generator leaves the schedules of the other seeds as they are.
    if create_rng(seed, "suspend").random_bool(SUSPEND_SHARE) {
        generator.add_suspend();
        features.push("suspend".into());
    }
    features.extend(has_unequal_retention.then(|| "unequal-retention".into()));
    arguments.duration = generator.end as f64 / 1e3;
    arguments.node_count += generator.observers.len() + generator.options.joining_node_count;
    generator.options.observers.extend(&generator.observers);
    roles.resize(arguments.node_count, roles[generator.honest[0]].clone());
    generator.add_workload();
    generator.add_convergence(&mut features);

    let publications = generator.build_publications();
    let mut scenario = Scenario { budget: BUDGET, ..Scenario::from_parts(&arguments, roles, publications, Vec::new()) };
    generator.options.share_filling_node.into_iter().for_each(|node| scenario.reserve_smallest_shares(node));
    Schedule {
        scenario,
        options: generator.options,
        actions: generator.actions.into_iter().map(|(at, action)| (Duration::from_millis(at), action)).collect(),
        features,
        healthy_nodes: Vec::new(),
    }
}

fn choose_behavior(rng: &mut impl RngExt) -> Behavior {
    let mut behaviors = Behavior::value_variants().to_vec();
    behaviors.retain(|behavior| !Behavior::STANDALONE_ATTACKS.contains(behavior));
    *behaviors.choose(rng).expect("there are behaviors")
}

fn sample_settings(rng: &mut ChaCha8Rng, seed: u64) -> (ScenarioArguments, Options) {
    let node_count = match rng.random_range(0..200) {
        0..120 => rng.random_range(4..=12),
        120..180 => rng.random_range(13..=24),
        180..198 => rng.random_range(25..=40),
        // Large enough for samples that are true subsets.
        _ => rng.random_range(90..=110),
    };
    let is_pruning = rng.random_bool(0.3);
    let arguments = ScenarioArguments {
        node_count,
        seed,
        byzantine: *[0.0, 0.1, 0.2, 0.2].choose(rng).expect("the array is not empty"),
        behavior: get_value_name(&choose_behavior(rng)),
        network: if rng.random_bool(0.8) { Network::Wan } else { Network::Lan },
        vote_interval_ms: rng.random_bool(0.3).then(|| rng.random_range(20..=125)),
        no_relay: rng.random_bool(0.1),
        retention_bytes: is_pruning.then(|| if rng.random_bool(0.3) { 1 << 20 } else { 64 << 20 }),
        ..ScenarioArguments::default()
    };
    let options = Options {
        fsync_ms: *[1, 5, 40].choose(rng).expect("the array is not empty"),
        warm_up_ms: rng.random_range(0..2000),
        monitor: true,
        segment_size: (is_pruning || rng.random_bool(0.5)).then(|| rng.random_range(4096..16_384)),
        max_age: is_pruning.then(|| Duration::from_secs(rng.random_range(6..=10))),
        ..Options::default()
    };
    (arguments, options)
}

impl Generator {
    /// Adds `episode` at a random time, unless it would leave the fault model.
    fn add_episode(&mut self, episode: Episode) {
        use Operation::*;
        let start = self.rng.random_range(0..self.end);
        let is_throttle = matches!(episode, Episode::CpuStarvation | Episode::SlowLink | Episode::SlowDisk);
        let max_lengths: &[u64] = if is_throttle { &[15_000] } else { &[50, 1000, 8000] };
        let max_length = *max_lengths.choose(&mut self.rng).expect("the array is not empty");
        let end = self.end.min(start + self.rng.random_range(0..=max_length));
        let max_count = if self.rng.random_bool(0.7) { self.spare_voter_count.max(1) } else { self.honest.len() };
        let count = self.rng.random_range(1..=max_count);
        let mut nodes: Vec<_> = self.honest.sample(&mut self.rng, count).copied().collect();
        // The thresholds allow for 1% of the members, rounded up, to lose their votes.
        let observer = self.observers.choose(&mut self.rng).copied().filter(|_| self.rng.random());
        if matches!(episode, Episode::Wipe | Episode::Rollback | Episode::Fork | Episode::Clone) {
            nodes = vec![observer.unwrap_or(self.honest[0])];
        } else {
            nodes.splice(..0, observer);
        }
        let node = nodes[0];
        let trace = |operation| Action::Trace(operation, nodes.clone());
        let actions = match episode {
            Episode::Crash => vec![(start, trace(Kill)), (end, trace(Restart))],
            Episode::Pause => vec![(start, trace(Pause)), (end, trace(Resume))],
            Episode::Partition => {
                let byzantine = (0..self.node_count).filter(|node| !self.honest.contains(node) && self.rng.random());
                let side = byzantine.chain(nodes).collect();
                vec![(start, Action::Trace(Partition, side)), (end, Action::Trace(Heal, Vec::new()))]
            }
            Episode::PowerLoss => vec![(start, Action::LosePower(nodes.clone())), (end, trace(Restart))],
            Episode::TotalPowerLoss => {
                vec![
                    (start, Action::LosePower(self.honest.clone())),
                    (end, Action::Trace(Restart, self.honest.clone())),
                ]
            }
            Episode::RestartLoop => {
                let stops = [trace(Kill), Action::LosePower(nodes.clone())].into_iter().cycle().take(6);
                let stops = stops.map(|stop| (self.rng.random_range(start..=end), stop));
                let actions: Vec<_> = stops.flat_map(|(at, stop)| [(at, stop), (at, trace(Restart))]).collect();
                self.publications.extend(actions.iter().map(|(at, _)| (*at, node)));
                actions
            }
            Episode::Wipe => vec![(start, trace(Wipe)), (end, trace(Restart))],
            Episode::Rollback => {
                let backup_at = self.rng.random_range(0..=start);
                self.add_publications_before(backup_at, node);
                vec![
                    (backup_at, trace(Snapshot)),
                    (backup_at, trace(Restart)),
                    (start, trace(Rollback)),
                    (end, trace(Restart)),
                ]
            }
            Episode::Fork => {
                let witnesses: Vec<_> = self.honest[1..].sample(&mut self.rng, count).copied().collect();
                let lost_at = self.rng.random_range(start..=end);
                self.publications.push((start, node));
                self.add_publications_before(lost_at, node);
                vec![
                    (start, Action::Trace(Partition, [&witnesses[..], &nodes].concat())),
                    (lost_at, trace(if self.rng.random() { Wipe } else { Rollback })),
                    (lost_at, Action::Trace(Heal, Vec::new())),
                    (lost_at, Action::Trace(Partition, witnesses)),
                    (lost_at, trace(Restart)),
                    (end, Action::Trace(Heal, Vec::new())),
                ]
            }
            Episode::Clone if !self.episodes.contains(&episode) => {
                let actions = list_clone_actions(&mut self.rng, node, start, end);
                for (at, _) in &actions {
                    self.add_publications_before(*at, node);
                    self.publications.push((*at, node));
                }
                actions
            }
            Episode::FullDisk => {
                let free_bytes = self.rng.random_range(0..5000);
                vec![(start, Action::FillDisk { node, free_bytes }), (end, Action::FreeDisk { node })]
            }
            Episode::FlippedBit if !self.episodes.contains(&episode) => {
                vec![(start, Action::FlipBit { node }), (end, trace(Kill)), (end, trace(Restart))]
            }
            Episode::ClockJump => {
                // A jump forward prunes a log, so in a pruning network only one node's clock jumps.
                let node = if self.options.max_age.is_some() || self.rng.random() { self.honest[0] } else { node };
                let max_offset = *[2_000_000, DAY_MICROS / 24, 10 * DAY_MICROS]
                    .choose(&mut self.rng)
                    .expect("the array is not empty");
                [start, end]
                    .map(|at| {
                        (at, Action::SetClock { node, offset_micros: self.rng.random_range(-max_offset..=max_offset) })
                    })
                    .into()
            }
            Episode::PacketLoss => {
                vec![
                    (start, Action::SetLoss([0.03, 0.05, 0.2, 0.5].choose(&mut self.rng).copied())),
                    (end, Action::SetLoss(None)),
                ]
            }
            Episode::OutageBeyondRetention if self.options.max_age.is_some() => {
                let (start, end) =
                    (self.rng.random_range(0..self.end / 4), self.end - self.rng.random_range(0..self.end / 4));
                self.add_publications_before(start, node);
                let (stop, resume) = *[(Kill, Restart), (Pause, Resume), (Partition, Heal)]
                    .choose(&mut self.rng)
                    .expect("the array is not empty");
                vec![(start, Action::Trace(stop, vec![node])), (end, Action::Trace(resume, vec![node]))]
            }
            Episode::Join if self.options.joining_node_count == 0 => {
                self.options.joining_node_count = 1;
                self.add_publications_before(end, self.node_count + self.observers.len());
                vec![(start, Action::Join), (start, Action::ApplyRoster { node })]
            }
            Episode::Revocation if !self.episodes.contains(&episode) => {
                // Revoking an honest member must leave 70% of the members voting and at most 20% Byzantine.
                let byzantine: Vec<_> = (0..self.node_count).filter(|node| !self.honest.contains(node)).collect();
                let can_revoke_honest = self.spare_voter_count > 0 && byzantine.len() * 5 < self.node_count;
                let candidates = [byzantine.first(), self.honest.last().filter(|_| can_revoke_honest)];
                let Some(&node) = *candidates.choose(&mut self.rng).expect("the array is not empty") else { return };
                self.add_publications_before(start, node);
                vec![(start, Action::Revoke { node })]
            }
            // The last honest node is the candidate for revocation.
            Episode::KeyRotation | Episode::KeyRotationUnderLoad if Some(&node) != self.honest.last() => {
                if episode == Episode::KeyRotationUnderLoad {
                    self.add_load(start.saturating_sub(700)..self.end.min(start + 700), &[node]);
                }
                let other = *self.honest.choose(&mut self.rng).expect("there are honest nodes");
                vec![(start, Action::RotateKey { node }), (start, Action::ApplyRoster { node: other })]
            }
            Episode::CpuStarvation | Episode::SlowLink | Episode::SlowDisk => {
                let sender_count = self.rng.random_range(1..=self.honest.len());
                let senders: Vec<_> = self.honest.sample(&mut self.rng, sender_count).copied().collect();
                self.add_load(start..end, &senders);
                let throttle = Some(self.sample_throttle(episode));
                vec![(start, Action::SetThrottle(nodes.clone(), throttle)), (end, Action::SetThrottle(nodes, None))]
            }
            Episode::Clone
            | Episode::FlippedBit
            | Episode::OutageBeyondRetention
            | Episode::Join
            | Episode::Revocation
            | Episode::KeyRotation
            | Episode::KeyRotationUnderLoad => return,
        };
        self.actions.extend(actions);
        self.episodes.push(episode);
        self.add_publications_before(start, node);
        self.add_publications_before(end, node);
    }

    /// A host sleeps for longer than its proof of being current lasts, and its network returns only after it has resumed.
    /// Unlike in a pause, no datagram waits in its socket. The daemon's clock continues in a suspend.
    fn add_suspend(&mut self) {
        let node = *[&self.honest[..], &self.observers].concat().choose(&mut self.rng).expect("there are honest nodes");
        let start = self.rng.random_range(0..self.end);
        let resumed_at = start + TOTALITY_LIMIT.as_millis() as u64 + self.rng.random_range(500..5000);
        let connected_at = resumed_at + self.rng.random_range(0..3000);
        let operations = [
            (start, Operation::Partition),
            (start, Operation::Pause),
            (resumed_at, Operation::Resume),
            (connected_at, Operation::Heal),
        ];
        self.actions.extend(operations.map(|(at, operation)| (at, Action::Trace(operation, vec![node]))));
        self.publications.extend(self.honest.iter().take(2).map(|&sender| (start, sender)));
        self.end = self.end.max(connected_at);
    }

    /// Makes `node` publish so shortly before `at` that its messages are still in flight then.
    fn add_publications_before(&mut self, at: u64, node: usize) {
        if self.honest.contains(&node) || node >= self.node_count {
            for _ in 0..self.rng.random_range(0..4) {
                self.publications.push((at.saturating_sub(self.rng.random_range(0..20u64).pow(2)), node));
            }
        }
    }

    fn sample_throttle(&mut self, episode: Episode) -> Throttle {
        let mut sample_log_uniform =
            |range: RangeInclusive<f64>| self.rng.random_range(range.start().ln()..=range.end().ln()).exp();
        match episode {
            Episode::CpuStarvation => Throttle::Cpu(sample_log_uniform(0.0003..=0.02)),
            Episode::SlowLink => Throttle::Link {
                downlink: sample_log_uniform(1e4..=5e5) as u64,
                uplink: sample_log_uniform(1e4..=5e5) as u64,
            },
            _ => Throttle::Disk(DiskSpeed {
                fsync_time: Duration::from_secs_f64(sample_log_uniform(0.02..=3.0)),
                bytes_per_second: Some(sample_log_uniform(1e4..=1e6) as u64),
            }),
        }
    }

    /// Makes `senders` publish 20 to 125 messages per second in total during `interval`.
    fn add_load(&mut self, interval: Range<u64>, senders: &[usize]) {
        for at in interval.step_by(self.rng.random_range(8..=50)) {
            self.publications.push((at, *senders.choose(&mut self.rng).expect("senders is not empty")));
        }
    }

    fn add_workload(&mut self) {
        let sender_count = self.rng.random_range(1..=self.honest.len());
        let min_count = if self.options.max_age.is_some() { 60 } else { 1 };
        for _ in 0..self.rng.random_range(min_count..120) {
            self.publications
                .push((self.rng.random_range(0..self.end), self.honest[self.rng.random_range(0..sender_count)]));
        }
        for &node in self.observers.iter().cycle().take(20) {
            self.publications.push((self.rng.random_range(0..self.end), node));
        }
    }

    fn add_convergence(&mut self, features: &mut Vec<String>) {
        let roster_episodes = [Episode::Join, Episode::Revocation, Episode::KeyRotation, Episode::KeyRotationUnderLoad];
        let has_roster_change = self.episodes.iter().any(|episode| roster_episodes.contains(episode));
        let mut restarted = self.honest.clone();
        match self.rng.random_range(0..10) {
            0 => {
                features.push("long-partition".into());
                let count = self.rng.random_range(1..self.honest.len());
                let side = self.honest.sample(&mut self.rng, count).copied().collect();
                self.actions.push((self.end, Action::Trace(Operation::Partition, side)));
                self.publications.extend(self.honest.iter().take(8).map(|node| (self.end, *node)));
                self.end += self.rng.random_range(20_000..200_000);
            }
            1 | 2 if !has_roster_change => {
                features.push("cold-start-with-70-percent".into());
                self.actions.push((self.end, Action::LosePower(self.honest.clone())));
                restarted.shuffle(&mut self.rng);
                restarted.truncate(self.honest.len() - self.spare_voter_count);
                self.publications.extend(restarted.iter().take(4).map(|node| (self.end, *node)));
            }
            _ => {}
        }
        restarted.splice(..0, self.observers.iter().copied());
        // After the time limit for catching up has passed in an idle network, nodes must still be able to publish.
        let idle_end = self.end + TOTALITY_LIMIT.as_millis() as u64 + 500;
        self.publications.extend(restarted.iter().take(6).map(|node| (idle_end, *node)));
        let actions = [
            Action::Trace(Operation::Heal, Vec::new()),
            Action::Trace(Operation::Restart, restarted),
            Action::SpreadRoster,
        ];
        self.actions.extend(actions.map(|action| (self.end, action)));
    }

    fn build_publications(&mut self) -> Vec<Publication> {
        self.publications.sort_unstable();
        let rng = &mut self.rng;
        let build_publication = |(index, &(at, node)): (u32, &(u64, usize))| {
            let link_count = if index > 0 && rng.random_bool(0.4) { rng.random_range(1..=3) } else { 0 };
            let mut links: Vec<_> =
                (0..link_count).map(|_| rng.random_range(index.saturating_sub(20)..index)).collect();
            links.sort_unstable();
            links.dedup();
            let size = match rng.random_range(0..100) {
                0 => 0,
                1 => 65_536,
                _ => rng.random_range(1..3000),
            };
            Publication { at: Duration::from_millis(at), node, size, links, cites_byzantine: rng.random_bool(0.2) }
        };
        (0..).zip(&self.publications).map(build_publication).collect()
    }
}
