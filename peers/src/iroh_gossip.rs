//! iroh-gossip over direct QUIC connections. Relays, address lookup services and port mapping are off.
//!
//! The library does not authenticate a message's origin, so the driver appends the sender's index and its Ed25519
//! signature of the payload's BLAKE3 hash, and verifies that signature once per delivery.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::{Buf, BufMut, Bytes};
use futures::StreamExt;
use iroh::address_lookup::memory::MemoryLookup;
use iroh::endpoint::{PortmapperConfig, presets};
use iroh::protocol::Router;
use iroh::{Endpoint, EndpointAddr, PublicKey, RelayMode, SecretKey, Signature};
use iroh_gossip::api::{Event, GossipReceiver, GossipSender, JoinOptions};
use iroh_gossip::proto::{HyparviewConfig, PlumtreeConfig};
use iroh_gossip::{Gossip, TopicId};
use tokio::sync::mpsc;

use crate::node::{Driver, Setup, Traffic, derive_key_seed};

const TRAILER_SIZE: usize = size_of::<u16>() + Signature::LENGTH;

pub struct IrohDriver {
    router: Router,
    addresses: MemoryLookup,
    node_index: u16,
    sender_keys: Vec<PublicKey>,
    sender: GossipSender,
    receiver: GossipReceiver,
    publish_queue: mpsc::UnboundedSender<Bytes>,
}

impl Driver for IrohDriver {
    async fn bind_loopback(setup: &Setup) -> Result<(Self, SocketAddr)> {
        let addresses = MemoryLookup::new();
        let endpoint = Endpoint::builder(presets::Minimal)
            .secret_key(derive_key(setup.node_index))
            .relay_mode(RelayMode::Disabled)
            .portmapper_config(PortmapperConfig::Disabled)
            .address_lookup(addresses.clone())
            .clear_ip_transports()
            .bind_addr((Ipv4Addr::LOCALHOST, 0))?
            .bind()
            .await?;
        let address = endpoint.bound_sockets()[0];
        let membership = HyparviewConfig { active_view_capacity: setup.tuning.active_view_size, ..Default::default() };
        let mut broadcast = PlumtreeConfig::default();
        broadcast.graft_timeout_1 = Duration::from_millis(setup.tuning.graft_timeout_ms);
        broadcast.graft_timeout_2 = broadcast.graft_timeout_1 / 2;
        broadcast.dispatch_timeout = Duration::from_millis(setup.tuning.dispatch_timeout_ms);
        broadcast.optimization_threshold = setup.tuning.optimization_threshold.into();
        let gossip = Gossip::builder()
            .max_message_size(128 << 10)
            .membership_config(membership)
            .broadcast_config(broadcast)
            .spawn(endpoint.clone());
        let router = Router::builder(endpoint).accept(iroh_gossip::ALPN, gossip.clone()).spawn();
        let mut options = JoinOptions::with_bootstrap([]);
        options.subscription_capacity = setup.workload.len() + 1024;
        let (sender, receiver) = gossip.subscribe_with_opts(TopicId::from_bytes([1; 32]), options).await?.split();
        let (publish_queue, mut queued_messages) = mpsc::unbounded_channel();
        let publisher = sender.clone();
        tokio::spawn(async move {
            while let Some(message) = queued_messages.recv().await {
                publisher.broadcast(message).await?;
            }
            anyhow::Ok(())
        });
        let last_sender = setup.workload.iter().map(|publication| publication.node).max().unwrap_or(0);
        let sender_keys = (0..=last_sender).map(|index| derive_key(index).public()).collect();
        let node_index = setup.node_index.try_into()?;
        Ok((Self { router, addresses, node_index, sender_keys, sender, receiver, publish_queue }, address))
    }

    async fn join_peers(&mut self, peers: Vec<(usize, SocketAddr)>) -> Result<()> {
        let mut ids = Vec::new();
        for (index, address) in peers {
            let id = derive_key(index).public();
            self.addresses.add_endpoint_info(EndpointAddr::new(id).with_ip_addr(address));
            ids.push(id);
        }
        Ok(self.sender.join_peers(ids).await?)
    }

    fn publish_payload(&mut self, mut payload: Vec<u8>) {
        let signature = self.router.endpoint().secret_key().sign(blake3::hash(&payload).as_bytes());
        payload.put_u16(self.node_index);
        payload.put_slice(&signature.to_bytes());
        let _ = self.publish_queue.send(payload.into());
    }

    async fn receive_payload(&mut self) -> Result<Bytes> {
        loop {
            if let Event::Received(message) = self.receiver.next().await.context("the topic is closed")?? {
                let mut payload = message.content;
                let mut trailer = payload.split_off(payload.len() - TRAILER_SIZE);
                let key = self.sender_keys[usize::from(trailer.get_u16())];
                key.verify(blake3::hash(&payload).as_bytes(), &Signature::from_bytes(trailer[..].try_into()?))?;
                return Ok(payload);
            }
        }
    }

    /// Counts UDP payload bytes.
    fn count_traffic(&self) -> Result<Traffic> {
        let metrics = &self.router.endpoint().metrics().socket;
        Ok(Traffic { received_bytes: metrics.recv_data_ipv4.get(), sent_bytes: metrics.send_ipv4.get() })
    }
}

fn derive_key(node_index: usize) -> SecretKey {
    SecretKey::from_bytes(&derive_key_seed(node_index))
}
