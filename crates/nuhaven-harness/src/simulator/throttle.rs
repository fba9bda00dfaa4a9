//! Nodes whose CPU, link or disk is slower than the others'.

use std::collections::BTreeSet;

use rand::RngExt;

use super::Simulation;
use super::disk::DiskSpeed;
use super::environment::Environment;
use super::time::to_nanos;
use crate::scenario::shuffle_nodes;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Throttle {
    /// A share of one core.
    Cpu(f64),
    /// Speeds in bytes per second. The node's configured uplink rate stays as it is.
    Link {
        downlink: u64,
        uplink: u64,
    },
    Disk(DiskSpeed),
}

pub struct Throttles {
    /// The nodes of `--slow-nodes`. The checker holds them to its time limits.
    slow_nodes: Vec<usize>,
    throttled_nodes: BTreeSet<usize>,
}

impl Throttles {
    pub fn new(Environment { scenario, options, .. }: &Environment) -> Self {
        let mut slow_nodes = shuffle_nodes(&scenario.arguments, "slow nodes");
        slow_nodes.retain(|node| scenario.is_honest(*node));
        slow_nodes.truncate((options.slow_nodes * scenario.node_count() as f64).round() as usize);
        Self { slow_nodes, throttled_nodes: BTreeSet::new() }
    }

    pub fn is_throttled(&self, node: usize) -> bool {
        self.throttled_nodes.contains(&node)
    }
}

impl Simulation {
    /// The nodes that `Options::slow_nodes` selects.
    pub fn slow_nodes(&self) -> &[usize] {
        &self.throttles.slow_nodes
    }

    /// Draws a new CPU share for each slow node.
    pub(super) fn vary_slow_nodes(&mut self) {
        for index in self.throttles.slow_nodes.iter().filter(|index| !self.throttles.is_throttled(**index)) {
            let node = &mut self.nodes[*index];
            node.cpu.set_share(self.time, self.environment.options.slow_cpu_share * node.rng.random_range(0.5..1.5));
        }
    }

    pub(super) fn set_throttle(&mut self, index: usize, throttle: Option<Throttle>) {
        let Environment { scenario, options, .. } = &self.environment;
        let (mut cpu_share, mut link_speeds, mut disk_speed) =
            (options.cpu_share, scenario.get_link_speeds(index), options.get_disk_speed());
        self.throttles.throttled_nodes.insert(index);
        match throttle {
            Some(Throttle::Cpu(share)) => cpu_share = share,
            Some(Throttle::Link { downlink, uplink }) => link_speeds = Some((downlink, uplink)),
            Some(Throttle::Disk(speed)) => disk_speed = speed,
            None => drop(self.throttles.throttled_nodes.remove(&index)),
        }
        let node = &mut self.nodes[index];
        node.cpu.set_share(self.time, cpu_share);
        node.interface.set_link_speeds(self.time, link_speeds);
        node.disk_speed = disk_speed;
        node.process
            .iter_mut()
            .for_each(|process| process.disk.limit_write_end(self.time + to_nanos(disk_speed.fsync_time)));
    }
}
