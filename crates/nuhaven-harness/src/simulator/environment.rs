//! The state that all simulated nodes share.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use nuhaven_oracle::{Catalog, Id, SubjectUpdate};
use nuhaven_proto::roster::{Member, Role, RosterHistory, SignedRoster};
use nuhaven_proto::types::MemberId;
use nuhaven_store::StringPool;
use parking_lot::RwLock;

use super::Options;
use super::network::Network;
use super::packet_pool::PacketPool;
use super::socket::to_address;
use super::time::{MILLISECOND, Nanos, to_unix_micros};
use super::verifier::VerificationResults;
use crate::adversary::{Coalition, list_coalitions};
use crate::scenario::Scenario;

pub struct Environment {
    pub scenario: Scenario,
    pub options: Options,
    pub network: Network,
    /// The time at which the scenario's schedule starts.
    pub origin: Nanos,
    /// The first roster, verified once for all nodes.
    pub first_rosters: RosterHistory,
    pub coalitions: Vec<Coalition>,
    pub verification_results: Arc<VerificationResults>,
    pub packet_pool: PacketPool,
    pub string_pool: StringPool,
    /// The order of its entries depends on thread timing, so no behavior may depend on an index's value.
    pub catalog: RwLock<Catalog>,
    /// See [`nuhaven_oracle::History::byzantine_subject_updates`].
    pub byzantine_subject_updates: RwLock<HashMap<Id, SubjectUpdate>>,
}

impl Environment {
    pub fn new(scenario: Scenario, options: Options) -> anyhow::Result<Self> {
        let origin = Nanos::from(options.warm_up_ms) * MILLISECOND;
        let member_count = scenario.node_count() - options.joining_node_count;
        let roster = SignedRoster::create_first(scenario.derive_authority_seed(), |draft| {
            draft.members = (0..member_count).map(|node| create_member(&scenario, &options, node)).collect();
            draft.budget = scenario.budget;
            let voter_count = draft.members.iter().filter(|member| member.is_active_voter()).count();
            draft.sample_size = options.full_quorums.then_some(voter_count as u16);
        })?;
        let mut coalitions = list_coalitions(&scenario, to_unix_micros(origin))?;
        coalitions.iter_mut().for_each(|coalition| coalition.equivocation_version = options.equivocation_version);
        let string_pool = match &options.spill_dir {
            Some(directory) => tempfile::tempfile_in(directory)
                .map(StringPool::with_spill_file)
                .with_context(|| format!("cannot create a file in --spill-dir {}", directory.display()))?,
            None => StringPool::default(),
        };
        Ok(Self {
            network: Network::new(&scenario),
            scenario,
            options,
            origin,
            first_rosters: RosterHistory::new(roster, &[])?,
            coalitions,
            verification_results: Arc::default(),
            packet_pool: PacketPool::default(),
            string_pool,
            catalog: RwLock::default(),
            byzantine_subject_updates: RwLock::default(),
        })
    }

    /// Whether some node's retention is below the store's default.
    pub fn is_pruning(&self) -> bool {
        self.scenario.arguments.retention_bytes.is_some()
            || self.options.max_age.is_some()
            || !self.options.max_age_by_node.is_empty()
            || !self.options.retention_bytes_by_node.is_empty()
    }

    /// Converts to the time since the start of the schedule, which histories use.
    pub fn to_schedule_time(&self, time: Nanos) -> Duration {
        Duration::from_nanos(time.saturating_sub(self.origin))
    }
}

pub fn create_member(scenario: &Scenario, options: &Options, node: usize) -> Member {
    let mut member = scenario.create_member(node, String::new());
    set_role(&mut member, node, if options.observers.contains(&node) { Role::Observer } else { Role::Voter });
    member
}

/// Only a voter has an address.
pub fn set_role(member: &mut Member, node: usize, role: Role) {
    member.role = role;
    member.addresses = Vec::from_iter((role == Role::Voter).then(|| to_address(MemberId(node as u16)).to_string()));
}
