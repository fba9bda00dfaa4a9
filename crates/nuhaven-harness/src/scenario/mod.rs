//! What a run does: members and their roles, quotas, publications and faults, all derived from one seed.

mod arguments;
mod faults;
mod placement;
mod quotas;
mod reservations;
mod schedule;
#[cfg(test)]
mod tests;
mod trace;
mod workload;

use std::time::Duration;

use anyhow::Context;
pub use arguments::*;
use bytes::Bytes;
use nuhaven_node::federation::FederationSpec;
pub use nuhaven_oracle::{Outage, get_quorum as get_min_voter_count};
use nuhaven_proto::engine::Settings;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Budget, Member, Quota, RosterError, SignedRoster};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
pub use schedule::compute_outages;

use crate::emulation::SITE_COUNT;

/// Event times must fit the 32-bit timestamps of a history, with room for the drain phase.
const MAX_EVENT_TIME_MS: u64 = 36_000_000;
const CONTENT_TYPE_PREFIX: &str = "application/x-load;i=";
/// Bytes per second assumed for a link without a cap.
pub const UNCAPPED_LINK_SPEED: u64 = 125_000_000;
const BYTES_PER_MBIT: f64 = 125_000.0;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub arguments: ScenarioArguments,
    /// Indexed by node, which equals the member id.
    pub roles: Vec<Role>,
    /// Sorted by time. A publication's index identifies it.
    pub publications: Vec<Publication>,
    /// Sorted by time. Faults with equal times apply in order.
    pub faults: Vec<Fault>,
    /// End of the schedule.
    pub duration: Duration,
    pub budget: Budget,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Role {
    /// Name of the Byzantine behavior; `None` for an honest node.
    pub behavior: Option<String>,
    /// Site of the `wan` profile, 0 to 7.
    pub site: u8,
    pub is_satellite: bool,
    pub quota: Quota,
    /// The traffic that the roster expects, in bytes per second. With 0 it states no reserved rate.
    pub usual_traffic: u64,
}

/// A message that a client publishes at `at`, or as soon after as `node` is up and has delivered `links`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Publication {
    pub at: Duration,
    pub node: usize,
    pub size: u32,
    /// Indexes of earlier publications.
    pub links: Vec<u32>,
    /// Whether it also cites the latest Byzantine sender's message that `node` has delivered, if there is one.
    pub cites_byzantine: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    pub at: Duration,
    pub operation: Operation,
    /// Empty for [`Operation::Heal`].
    pub nodes: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Kill,
    Restart,
    Pause,
    Resume,
    Wipe,
    Snapshot,
    Rollback,
    /// Moves the nodes to a new side. Only nodes on the same side can communicate.
    Partition,
    /// Moves all nodes to one side.
    Heal,
}

impl Scenario {
    /// Generates the scenario, or reads it from `arguments.trace`.
    pub fn new(arguments: &ScenarioArguments) -> anyhow::Result<Self> {
        arguments.check_ranges()?;
        for name in arguments.behavior.split(',') {
            name.parse::<crate::adversary::Behavior>()?;
        }
        let Some(path) = &arguments.trace else { return Self::generate(arguments) };
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read trace {}", path.display()))?;
        Self::from_trace(arguments, &text).with_context(|| format!("invalid trace {}", path.display()))
    }

    /// The roster is fixed first, and the adversary then chooses its members.
    fn generate(arguments: &ScenarioArguments) -> anyhow::Result<Self> {
        let quotas = quotas::list_ranked_quotas(arguments);
        let byzantine = placement::select_from_classes(arguments, &quotas)?;
        let mut roles = assign_roles(arguments, placement::assign_behaviors(arguments, byzantine));
        roles.iter_mut().zip(quotas).for_each(|(role, quota)| role.quota = quota);
        reservations::assign_ranked_traffic(arguments, &mut roles);
        let publications = workload::generate_publications(arguments, &roles)?;
        let faults = faults::generate_faults(arguments, &roles)?;
        Ok(Self::from_roles_with_quotas(arguments, roles, publications, faults))
    }

    /// Derives the duration, quotas and budget. `publications` and `faults` must be sorted by time.
    pub fn from_parts(
        arguments: &ScenarioArguments,
        mut roles: Vec<Role>,
        publications: Vec<Publication>,
        faults: Vec<Fault>,
    ) -> Self {
        quotas::assign_traced_quotas(arguments.quotas, &publications, &mut roles);
        reservations::assign_traced_traffic(arguments, &publications, &mut roles);
        Self::from_roles_with_quotas(arguments, roles, publications, faults)
    }

    fn from_roles_with_quotas(
        arguments: &ScenarioArguments,
        roles: Vec<Role>,
        publications: Vec<Publication>,
        faults: Vec<Fault>,
    ) -> Self {
        let generated = arguments.trace.is_none().then(|| Duration::from_secs_f64(arguments.duration));
        let last_event = publications.last().map(|last| last.at).max(faults.last().map(|last| last.at));
        let duration = generated.max(last_event).unwrap_or_default();
        let budget = quotas::compute_budget(arguments);
        Self { arguments: arguments.clone(), roles, publications, faults, duration, budget }
    }

    pub fn node_count(&self) -> usize {
        self.roles.len()
    }

    pub fn is_honest(&self, node: usize) -> bool {
        self.roles.get(node).is_some_and(|role| role.behavior.is_none())
    }

    pub fn honest_nodes(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.node_count()).filter(|node| self.is_honest(*node))
    }

    /// Returns the number of publications of each node.
    pub fn count_publications(&self) -> Vec<u32> {
        let mut counts = vec![0; self.node_count()];
        self.publications.iter().for_each(|publication| counts[publication.node] += 1);
        counts
    }

    pub fn derive_key_seed(&self, node: usize) -> [u8; 32] {
        derive_seed(self.arguments.seed, "node key", node as u64)
    }

    pub fn derive_key(&self, node: usize) -> NodeKey {
        NodeKey::from_seed(self.derive_key_seed(node))
    }

    pub fn derive_authority_seed(&self) -> [u8; 32] {
        self.to_federation_spec().derive_authority_seed()
    }

    /// Returns a specification with this scenario's keys and budget, and no nodes.
    pub fn to_federation_spec(&self) -> FederationSpec {
        FederationSpec {
            seed: derive_purpose_key(self.arguments.seed, "node key"),
            budget: self.budget,
            nodes: Vec::new(),
        }
    }

    pub fn create_member(&self, node: usize, address: String) -> Member {
        let keys = self.derive_key(node).public_keys();
        let member = Member::new(format_node_name(node), keys, vec![address], self.roles[node].quota);
        Member { reserved_bytes_per_second: self.get_reserved_rate(node), ..member }
    }

    /// Creates the signed roster. `get_address` returns a node's `host:port`.
    pub fn create_roster(&self, get_address: impl Fn(usize) -> String) -> Result<SignedRoster, RosterError> {
        let members = (0..self.node_count()).map(|node| self.create_member(node, get_address(node)));
        SignedRoster::create_single_authority(self.derive_authority_seed(), members.collect(), self.budget)
    }

    /// Returns the incompressible payload of publication `index`.
    pub fn generate_payload(&self, index: u32) -> Bytes {
        let mut payload = vec![0; self.publications[index as usize].size as usize];
        let key = derive_seed(self.arguments.seed, "payload", index.into());
        blake3::Hasher::new_keyed(&key).finalize_xof().fill(&mut payload);
        payload.into()
    }

    /// Returns the downlink and uplink speeds of `node` in bytes per second; `None` if they are unlimited.
    pub fn get_link_speeds(&self, node: usize) -> Option<(u64, u64)> {
        if self.roles[node].is_satellite {
            return Some((20 * BYTES_PER_MBIT as u64, 3 * BYTES_PER_MBIT as u64));
        }
        get_link_speed(&self.arguments).map(|speed| (speed, speed))
    }

    /// Returns the engine settings of `node`.
    pub fn get_settings(&self, node: usize) -> Settings {
        let mut settings = self.arguments.to_settings();
        settings.is_relay &= !self.roles[node].is_satellite;
        if let Some((_, uplink)) = self.get_link_speeds(node) {
            settings.uplink_bytes_per_second = uplink;
        }
        settings
    }
}

/// Assigns sites, satellite links and, unless `behaviors` names Byzantine nodes, `arguments.byzantine` at random.
pub fn assign_roles(arguments: &ScenarioArguments, mut behaviors: Vec<(usize, String)>) -> Vec<Role> {
    let honest = Role { behavior: None, site: 0, is_satellite: false, quota: Quota::DEFAULT, usual_traffic: 0 };
    let mut roles = vec![honest; arguments.node_count];
    if behaviors.is_empty() {
        behaviors = placement::assign_behaviors(arguments, placement::shuffle_candidates(arguments));
    }
    for (node, behavior) in behaviors {
        roles[node].behavior = Some(behavior);
    }
    let mut satellite_count = (arguments.satellite * arguments.node_count as f64).round() as usize;
    for (rank, node) in shuffle_nodes(arguments, "sites").into_iter().enumerate() {
        roles[node].site = (rank % SITE_COUNT) as u8;
        if satellite_count > 0 && roles[node].behavior.is_none() {
            roles[node].is_satellite = true;
            satellite_count -= 1;
        }
    }
    roles
}

pub fn format_node_name(node: usize) -> String {
    format!("node-{node:04}")
}

/// Returns the content type, which also serves as the idempotency key, of publication `index`.
pub fn format_content_type(index: u32) -> String {
    format!("{CONTENT_TYPE_PREFIX}{index}")
}

/// Returns the publication index in a content type.
pub fn parse_content_type(content_type: &str) -> Option<u32> {
    content_type.strip_prefix(CONTENT_TYPE_PREFIX)?.parse().ok()
}

/// Derives an independent seed for each `purpose` and `index`.
pub fn derive_seed(seed: u64, purpose: &str, index: u64) -> [u8; 32] {
    blake3::keyed_hash(&derive_purpose_key(seed, purpose), &index.to_le_bytes()).into()
}

fn derive_purpose_key(seed: u64, purpose: &str) -> [u8; 32] {
    blake3::derive_key(purpose, &seed.to_le_bytes())
}

pub fn create_rng(seed: u64, purpose: &str) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(derive_seed(seed, purpose, 0))
}

/// Returns all nodes in a random order that is independent for each `purpose`.
pub fn shuffle_nodes(arguments: &ScenarioArguments, purpose: &str) -> Vec<usize> {
    let mut nodes: Vec<_> = (0..arguments.node_count).collect();
    nodes.shuffle(&mut create_rng(arguments.seed, purpose));
    nodes
}

fn get_link_speed(arguments: &ScenarioArguments) -> Option<u64> {
    let link_mbit = arguments.link_mbit.or((arguments.network == Network::Wan).then_some(200.0));
    link_mbit.map(|link_mbit| (link_mbit * BYTES_PER_MBIT) as u64)
}
