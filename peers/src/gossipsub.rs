//! rust-libp2p gossipsub over TCP, TLS and yamux, with signed messages.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::StreamExt;
use libp2p::gossipsub::{Behaviour, ConfigBuilder, Event, IdentTopic, MessageAuthenticity};
use libp2p::multiaddr::Protocol;
use libp2p::swarm::SwarmEvent;
use libp2p::{Multiaddr, Swarm, SwarmBuilder, identity, tcp, tls, yamux};
use prometheus_client::registry::Registry;

use crate::node::{Driver, Setup, Traffic, derive_key_seed};

pub struct GossipsubDriver {
    swarm: Swarm<Behaviour>,
    topic: IdentTopic,
    registry: Registry,
}

impl Driver for GossipsubDriver {
    async fn bind_loopback(setup: &Setup) -> Result<(Self, SocketAddr)> {
        let degree = usize::from(setup.tuning.mesh_size);
        let config = ConfigBuilder::default()
            .max_transmit_size(128 << 10)
            .mesh_n(degree)
            .mesh_n_low(degree - 1)
            .mesh_n_high(degree + 2)
            .mesh_outbound_min(1)
            .retain_scores(1)
            // Flood publishing makes the busiest sender upload one copy per connection.
            .flood_publish(false)
            .idontwant_message_size_threshold(setup.tuning.idontwant_size)
            .build()?;
        let key = identity::Keypair::ed25519_from_bytes(derive_key_seed(setup.node_index))?;
        let mut behaviour: Behaviour =
            Behaviour::new(MessageAuthenticity::Signed(key.clone()), config).map_err(anyhow::Error::msg)?;
        let topic = IdentTopic::new("benchmark");
        behaviour.subscribe(&topic)?;
        let mut registry = Registry::default();
        let mut swarm = SwarmBuilder::with_existing_identity(key)
            .with_tokio()
            .with_tcp(tcp::Config::default().nodelay(true), tls::Config::new, yamux::Config::default)?
            .with_bandwidth_metrics(&mut registry)
            .with_behaviour(|_| behaviour)?
            .with_swarm_config(|config| config.with_idle_connection_timeout(Duration::from_secs(3600)))
            .build();
        swarm.listen_on(to_multiaddr((Ipv4Addr::LOCALHOST, 0).into()))?;
        loop {
            if let SwarmEvent::NewListenAddr { mut address, .. } = swarm.select_next_some().await
                && let Some(Protocol::Tcp(port)) = address.pop()
            {
                return Ok((Self { swarm, topic, registry }, (Ipv4Addr::LOCALHOST, port).into()));
            }
        }
    }

    async fn join_peers(&mut self, peers: Vec<(usize, SocketAddr)>) -> Result<()> {
        for (_, address) in peers {
            // Without a new port, two nodes that dial each other share one TCP connection and both act as TLS clients.
            let options = libp2p::swarm::dial_opts::DialOpts::unknown_peer_id().address(to_multiaddr(address));
            self.swarm.dial(options.allocate_new_port().build())?;
        }
        Ok(())
    }

    fn publish_payload(&mut self, payload: Vec<u8>) {
        let _ = self.swarm.behaviour_mut().publish(self.topic.hash(), payload);
    }

    async fn receive_payload(&mut self) -> Result<Bytes> {
        loop {
            if let SwarmEvent::Behaviour(Event::Message { message, .. }) = self.swarm.select_next_some().await {
                return Ok(message.data.into());
            }
        }
    }

    /// Counts stream bytes, which exclude the yamux, TLS and TCP framing.
    fn count_traffic(&self) -> Result<Traffic> {
        let mut metrics = String::new();
        prometheus_client::encoding::text::encode(&mut metrics, &self.registry)?;
        let sum_samples = |label: &str| -> Result<u64> {
            let samples = metrics.lines().filter(|line| line.contains(label)).filter_map(|line| line.rsplit_once(' '));
            samples.map(|(_, value)| Ok(value.parse::<u64>()?)).sum()
        };
        Ok(Traffic { received_bytes: sum_samples("\"Inbound\"")?, sent_bytes: sum_samples("\"Outbound\"")? })
    }
}

fn to_multiaddr(address: SocketAddr) -> Multiaddr {
    Multiaddr::from(address.ip()).with(Protocol::Tcp(address.port()))
}
