//! Creates the files of a whole federation, for test networks.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Budget, Member, Quota, SignedRoster};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::files::{create_file, write_node};

pub struct FederationSpec {
    /// All private keys derive from it, so hosts that share a specification create the same roster.
    pub seed: [u8; 32],
    pub budget: Budget,
    /// Indexed by member id.
    pub nodes: Vec<NodeSpec>,
}

#[derive(Clone, Debug)]
pub struct NodeSpec {
    pub name: String,
    /// The `host:port` entries of the roster.
    pub addresses: Vec<String>,
    pub quota: Quota,
    pub reserved_bytes_per_second: Option<u64>,
    /// `roster_file` is replaced by the path of the shared roster.
    pub config: Config,
    /// False for a member that runs on another host, whose files are not written.
    pub is_local: bool,
}

impl NodeSpec {
    /// A local member named after `index`, with a hub quota and default settings.
    pub fn new(index: usize, peer_address: SocketAddr, api_address: SocketAddr) -> Self {
        let mut config = Config::default();
        config.network.listen = peer_address;
        config.api.listen = api_address;
        let addresses = vec![peer_address.to_string()];
        Self {
            name: format!("node-{index:04}"),
            addresses,
            quota: Quota::HUB,
            reserved_bytes_per_second: None,
            config,
            is_local: true,
        }
    }
}

/// The content of `testnet.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Federation {
    pub roster: PathBuf,
    /// The local members.
    pub nodes: Vec<FederationNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FederationNode {
    pub name: String,
    pub member_id: u16,
    pub config: PathBuf,
    pub data_directory: PathBuf,
    pub api: String,
    /// The token with the most scopes.
    pub token: String,
}

impl FederationSpec {
    pub fn derive_key_seed(&self, index: usize) -> [u8; 32] {
        blake3::keyed_hash(&self.seed, &(index as u64).to_le_bytes()).into()
    }

    pub fn derive_authority_seed(&self) -> [u8; 32] {
        blake3::keyed_hash(&self.seed, b"authority").into()
    }

    /// Writes the roster to `directory`, and each local member's files to a subdirectory with its name.
    pub fn create(&self, directory: &Path) -> Result<Federation> {
        let members = self.nodes.iter().enumerate().map(|(index, node)| {
            let keys = NodeKey::from_seed(self.derive_key_seed(index)).public_keys();
            let member = Member::new(&node.name, keys, node.addresses.clone(), node.quota);
            Member { reserved_bytes_per_second: node.reserved_bytes_per_second, ..member }
        });
        let signed =
            SignedRoster::create_single_authority(self.derive_authority_seed(), members.collect(), self.budget)?;
        let roster_name = Config::default().roster_file;
        let roster = std::path::absolute(directory.join(&roster_name))?;
        create_file(&roster, &signed.encode(), 0o644)?;
        let mut nodes = Vec::new();
        for (index, node) in self.nodes.iter().enumerate().filter(|(_, node)| node.is_local) {
            let config = Config { roster_file: Path::new("..").join(&roster_name), ..node.config.clone() };
            let files = write_node(&directory.join(&node.name), &config, self.derive_key_seed(index))?;
            nodes.push(FederationNode {
                name: node.name.clone(),
                member_id: index as u16,
                config: files.config_file,
                api: files.config.get_api_url(),
                token: files.config.read_token()?,
                data_directory: files.config.data_directory,
            });
        }
        Ok(Federation { roster, nodes })
    }
}
