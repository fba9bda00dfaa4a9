//! Assigns nodes to hosts and ports, and writes this host's node files.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nuhaven_node::config::{LogConfig, LogFormat, LogLevel};
use nuhaven_node::federation::{Federation, FederationSpec, NodeSpec};
use nuhaven_node::files::read_roster;
use nuhaven_proto::keys::AuthorityKey;
use nuhaven_proto::roster::RosterDraft;

use super::RunArguments;
use crate::emulation::LinkProfile;
use crate::scenario::{Network, Scenario, shuffle_nodes};

const PORT_LIMIT: usize = 16_384;
/// Nodes pace below the link speed, so that the link's queue stays short.
const PACING_FRACTION: f64 = 0.95;

pub(super) struct Deployment {
    pub hosts: Vec<String>,
    pub host_index: usize,
    /// Host index and port of each node.
    placements: Vec<(usize, u16)>,
}

impl Deployment {
    pub fn new(arguments: &RunArguments, scenario: &Scenario) -> Result<Self> {
        let hosts = list_hosts(arguments)?;
        let (host_index, host_count) = (arguments.host_index.unwrap_or(0), hosts.len());
        ensure!(host_index < host_count, "--host-index {host_index} must be below the host count {host_count}");
        let reserved_count = arguments.byzantine_hosts;
        ensure!(
            reserved_count < host_count,
            "--byzantine-hosts {reserved_count} must be below the host count {host_count}"
        );
        let (reserved, shared): (Vec<_>, Vec<_>) =
            (0..host_count).partition(|index| index * reserved_count % host_count < reserved_count);
        // Round-robin assignment in order of role and cost spreads Byzantine, failing and busy nodes evenly.
        let failing: HashSet<_> = scenario.faults.iter().flat_map(|fault| &fault.nodes).collect();
        let publication_counts = scenario.count_publications();
        let mut nodes = shuffle_nodes(&scenario.arguments, "hosts");
        nodes.sort_by_key(|node| {
            (scenario.is_honest(*node), Reverse((failing.contains(node), publication_counts[*node])))
        });
        let mut placements = vec![(0, 0); nodes.len()];
        let separate_count =
            if reserved.is_empty() { 0 } else { nodes.partition_point(|&node| !scenario.is_honest(node)) };
        for (nodes, hosts) in [(&nodes[..separate_count], reserved), (&nodes[separate_count..], shared)] {
            let (base_port, port_count) = (usize::from(arguments.base_port), nodes.len().div_ceil(hosts.len().max(1)));
            ensure!(
                base_port > 0 && base_port + port_count <= PORT_LIMIT,
                "--base-port {base_port} must leave {port_count} ports between 1 and {PORT_LIMIT}"
            );
            for (rank, &node) in nodes.iter().enumerate() {
                // The first round is reversed, so the costliest nodes get the hosts that the last round leaves out.
                let position = if rank < hosts.len() { hosts.len() - 1 - rank } else { rank % hosts.len() };
                placements[node] = (hosts[position], (base_port + rank / hosts.len()) as u16);
            }
        }
        Ok(Self { hosts, host_index, placements })
    }

    /// Writes the roster, and the keys and configurations of this host's nodes.
    pub fn create_federation(
        &self,
        arguments: &RunArguments,
        scenario: &Scenario,
        directory: &Path,
    ) -> Result<Federation> {
        let addresses = self.resolve_hosts()?;
        let nodes = self.placements.iter().enumerate().map(|(node, &(host_index, port))| {
            let api_address = (self.get_loopback().unwrap_or(Ipv4Addr::LOCALHOST), port).into();
            let mut spec = NodeSpec::new(node, self.get_listen_address(node), api_address);
            spec.addresses = vec![format!("{}:{port}", addresses[host_index].ip())];
            spec.quota = scenario.roles[node].quota;
            spec.reserved_bytes_per_second = scenario.get_reserved_rate(node);
            spec.is_local = host_index == self.host_index;
            spec.config.direct_writes = arguments.direct_writes;
            if scenario.is_honest(node) {
                // The time table is read from this log.
                spec.config.log = LogConfig { format: LogFormat::Json, level: LogLevel::Debug };
            }
            let network = &mut spec.config.network;
            let uplink = scenario.get_link_speeds(node).map_or(0, |(_, uplink)| uplink);
            network.mtu = arguments.mtu;
            network.uplink_mbit = uplink as f64 * 8e-6 * PACING_FRACTION;
            network.relay = scenario.get_settings(node).is_relay;
            network.vote_interval_ms = scenario.arguments.vote_interval_ms;
            network.batch_interval_ms = scenario.arguments.batch_interval_ms;
            if let Some(retention_bytes) = scenario.arguments.retention_bytes {
                spec.config.retention.max_size_mib = retention_bytes >> 20;
            }
            spec
        });
        let federation =
            FederationSpec { nodes: nodes.collect(), ..scenario.to_federation_spec() }.create(directory)?;
        if arguments.full_quorums {
            let mut draft = RosterDraft::from_unpublished(read_roster(&federation.roster)?.roster());
            draft.sample_size = Some(scenario.node_count().try_into()?);
            let roster = draft.build()?.sign(&AuthorityKey::from_seed(scenario.derive_authority_seed()))?;
            std::fs::write(&federation.roster, roster.encode())?;
        }
        Ok(federation)
    }

    /// Returns the local address of the UDP socket of `node`, which must be on this host.
    pub fn get_listen_address(&self, node: usize) -> SocketAddr {
        (self.get_loopback().unwrap_or(Ipv4Addr::UNSPECIFIED), self.placements[node].1).into()
    }

    fn get_loopback(&self) -> Option<Ipv4Addr> {
        self.hosts[self.host_index].parse().ok().filter(Ipv4Addr::is_loopback)
    }

    fn resolve_hosts(&self) -> Result<Vec<SocketAddr>> {
        let resolve_host = |host: &String| {
            let address = (host.as_str(), 0).to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
            address.with_context(|| format!("host {host:?} has no IPv4 address"))
        };
        self.hosts.iter().map(resolve_host).collect()
    }

    /// Returns every node's address and emulated link.
    pub fn list_links(&self, scenario: &Scenario) -> Result<Vec<(SocketAddr, LinkProfile)>> {
        let addresses = self.resolve_hosts()?;
        let links =
            self.placements.iter().zip(&scenario.roles).enumerate().map(|(node, (&(host_index, port), role))| {
                let mut profile = match scenario.arguments.network {
                    _ if role.is_satellite => LinkProfile::new_satellite(0),
                    Network::Wan => LinkProfile::new_wan(0),
                    Network::Lan => LinkProfile::LAN,
                };
                if scenario.arguments.network == Network::Wan {
                    profile.site = role.site;
                }
                (profile.downlink_bytes_per_second, profile.uplink_bytes_per_second) =
                    scenario.get_link_speeds(node).unzip();
                (SocketAddr::new(addresses[host_index].ip(), port), profile)
            });
        Ok(links.collect())
    }
}

/// A loopback address derived from the process id keeps concurrent runs apart.
pub(super) fn get_private_loopback() -> Ipv4Addr {
    Ipv4Addr::from_bits(0x7f40_0000 | std::process::id())
}

fn list_hosts(arguments: &RunArguments) -> Result<Vec<String>> {
    if let Some(path) = &arguments.hosts_file {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read --hosts-file {path:?}"))?;
        let hosts = text.split(|character: char| character.is_whitespace() || ",;\u{feff}".contains(character));
        return Ok(hosts.filter(|host| !host.is_empty()).map(str::to_owned).collect());
    }
    if arguments.hosts.is_empty() {
        return Ok(vec![get_private_loopback().to_string()]);
    }
    Ok(arguments.hosts.clone())
}
