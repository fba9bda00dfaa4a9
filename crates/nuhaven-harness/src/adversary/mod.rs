//! Byzantine members, for `run` and `simulate`.
//!
//! A Byzantine node is an ordinary [`Engine`] behind a wrapper that filters its packets and adds crafted ones.
//! Colluders share no channel: they coordinate through [`Coalition::seed`] and the wall clock. Above the transport,
//! the wrapper is deterministic given its inputs.

mod behavior;
mod carriers;
mod context;
mod equivocate;
mod fences;
mod flood;
mod forge;
mod imitate;
mod lie;
mod node;
mod relay;
mod shards;
mod streams;
mod tips;
mod transport;
mod votes;
mod withhold;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub use behavior::Behavior;
#[cfg(test)]
pub(crate) use forge::create_edge_signatures;
use nuhaven_proto::engine::{Engine, Protocol};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::types::MemberId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::emulation::EmulationControl;
use crate::scenario::{Operation, Role, Scenario, derive_seed};

/// The knowledge that colluders share. Every member of one coalition gets an equal value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Coalition {
    pub behavior: Behavior,
    /// In ascending order.
    pub members: Vec<MemberId>,
    /// The scenario's seed. Colluders derive each other's keys from it, and no honest member's.
    pub seed: u64,
    /// Earliest start of the workload.
    pub start_unix_micros: u64,
    /// Time from `start_unix_micros` to the start of the workload. Clones share it, so it can be set while nodes run.
    #[serde(skip)]
    pub start_delay_micros: Arc<AtomicU64>,
    /// Length of the workload. No member signs a new message afterwards.
    pub duration: Duration,
    /// The time since the start and the isolated members of each scheduled partition.
    pub partitions: Vec<(Duration, Vec<usize>)>,
    /// Equivocators sign under this roster version and with their first keys, even after a rotation or a revocation.
    /// `None` selects the current version.
    #[serde(skip)]
    pub equivocation_version: Option<u16>,
}

impl Coalition {
    /// Returns the key with which the colluder `member` has joined.
    fn derive_first_key(&self, member: MemberId) -> NodeKey {
        NodeKey::from_seed(derive_seed(self.seed, "node key", member.0.into()))
    }

    fn get_start_unix_micros(&self) -> u64 {
        self.start_unix_micros.saturating_add(self.start_delay_micros.load(Ordering::Relaxed))
    }
}

/// Groups the Byzantine nodes of `scenario` by behavior.
pub fn list_coalitions(scenario: &Scenario, start_unix_micros: u64) -> anyhow::Result<Vec<Coalition>> {
    let mut members = BTreeMap::<Behavior, Vec<MemberId>>::new();
    for (member, role) in (0..).map(MemberId).zip(&scenario.roles) {
        if let Some(name) = &role.behavior {
            members.entry(name.parse()?).or_default().push(member);
        }
    }
    let partitions = scenario.faults.iter().filter(|fault| fault.operation == Operation::Partition);
    let coalitions = members.into_iter().map(|(behavior, members)| Coalition {
        behavior,
        members,
        seed: scenario.arguments.seed,
        start_unix_micros,
        start_delay_micros: Arc::default(),
        duration: scenario.duration,
        partitions: partitions.clone().map(|fault| (fault.at, fault.nodes.clone())).collect(),
        equivocation_version: None,
    });
    Ok(coalitions.collect())
}

/// Returns whether the network must let a node with this role reach both sides of every partition.
pub fn is_on_all_sides(role: &Role) -> bool {
    let behavior = role.behavior.as_ref().and_then(|name| name.parse().ok());
    matches!(behavior, Some(Behavior::EquivocatePartition | Behavior::Equivocate | Behavior::Mixed))
}

/// Named counts of a node's attack actions. Clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct AttackCounters(Arc<Mutex<BTreeMap<&'static str, u64>>>);

impl AttackCounters {
    pub fn to_map(&self) -> BTreeMap<String, u64> {
        self.0.lock().iter().map(|(name, count)| (name.to_string(), *count)).collect()
    }

    fn increment(&self, name: &'static str) {
        *self.0.lock().entry(name).or_default() += 1;
    }
}

/// Turns `engine`, which runs with `key`, into a member of `coalition` that adds its actions to `counters`.
///
/// `link` controls the socket of a real process. Without it, attacks on the transport are left out.
pub fn wrap_engine(
    engine: Engine,
    key: NodeKey,
    coalition: &Coalition,
    counters: AttackCounters,
    link: Option<EmulationControl>,
) -> Box<dyn Protocol> {
    let context = context::Context::new(&engine, key, coalition, counters, link);
    Box::new(node::ByzantineNode::new(engine, context))
}
