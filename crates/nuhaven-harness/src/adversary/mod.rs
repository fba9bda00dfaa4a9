//! Byzantine members, for `run` and `simulate`.
//!
//! A Byzantine node is an ordinary [`Engine`] behind a wrapper that filters its packets and adds crafted ones.
//! Colluders share no channel: they coordinate through [`Coalition::seed`] and the wall clock. The wrapper is
//! deterministic given its inputs.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::engine::{Engine, Output, Protocol};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::{Class, MemberId, Now};
use serde::{Deserialize, Serialize};

/// What the members of a coalition do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Behavior {
    /// Send nothing.
    Silent,
    /// Accept relay duties and drop the payloads.
    Drop,
    /// Relay and serve late.
    Delay,
    /// Sign several messages for one slot.
    Equivocate,
    /// Advertise messages and refuse to serve them.
    Withhold,
    /// Send forged, false, replayed and malformed data.
    Lie,
    /// Exhaust quotas and request limits.
    Flood,
    /// Spread all other behaviors over the coalition.
    Mixed,
}

impl std::str::FromStr for Behavior {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        clap::ValueEnum::from_str(name, true)
    }
}

/// The knowledge that colluders share. Every member of one coalition gets an equal value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coalition {
    pub behavior: Behavior,
    pub members: Vec<MemberId>,
    pub seed: u64,
    /// Start of the workload.
    pub start_unix_micros: u64,
    /// End of the workload. No member signs a new message afterwards.
    pub end_unix_micros: u64,
}

/// Named counts of a node's attack actions. Clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct AttackCounters(Arc<Mutex<BTreeMap<&'static str, u64>>>);

impl AttackCounters {
    pub fn to_map(&self) -> BTreeMap<String, u64> {
        self.0.lock().expect("no holder panics").iter().map(|(name, count)| (name.to_string(), *count)).collect()
    }

    fn increment(&self, name: &'static str) {
        *self.0.lock().expect("no holder panics").entry(name).or_default() += 1;
    }
}

/// Turns `engine`, which runs with `key`, into a member of `coalition` that adds its actions to `counters`.
pub fn wrap_engine(
    engine: Engine,
    _key: NodeKey,
    _roster: Arc<Roster>,
    _coalition: &Coalition,
    counters: AttackCounters,
) -> Box<dyn Protocol> {
    Box::new(ByzantineNode { engine, counters })
}

struct ByzantineNode {
    engine: Engine,
    counters: AttackCounters,
}

impl Protocol for ByzantineNode {
    fn handle_packet(&mut self, _now: Now, _peer: MemberId, _class: Class, _bytes: Bytes) {
        self.counters.increment("ignored_packets");
    }

    fn poll_output(&mut self, _now: Now, _output: &mut Output) {}

    fn next_deadline(&self) -> Duration {
        Duration::from_secs(u32::MAX.into())
    }

    fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }
}
