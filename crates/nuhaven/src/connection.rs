//! Selection of the nodes that a client command talks to.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use nuhaven_client::Client;

#[derive(clap::Args)]
#[command(next_help_heading = "Node selection")]
pub struct NodeArguments {
    /// Base URL of the node's API, such as http://127.0.0.1:7001.
    #[arg(long, value_name = "URL")]
    api: Vec<String>,
    /// File that contains the token for --api.
    #[arg(long, value_name = "FILE")]
    token_file: Vec<PathBuf>,
    /// The token for --api. Other local users can read arguments, so prefer the variable or --token-file.
    #[arg(long, env = "NUHAVEN_TOKEN", hide_env_values = true, allow_hyphen_values = true)]
    token: Vec<String>,
    /// PEM file with the root certificates to trust for HTTPS, instead of the system's.
    #[arg(long, value_name = "FILE", env = "NUHAVEN_CA_FILE")]
    ca_file: Option<PathBuf>,
}

impl NodeArguments {
    /// Returns the client of a command that takes exactly one node.
    pub fn connect(&self) -> Result<Client> {
        match <[Client; 1]>::try_from(self.connect_all()?) {
            Ok([client]) => Ok(client),
            Err(clients) => bail!("{} nodes are selected; this command takes 1", clients.len()),
        }
    }

    /// Returns one client per selected node, and at least one.
    pub fn connect_all(&self) -> Result<Vec<Client>> {
        let mut tokens = self.token_file.iter().map(|path| read_token(path)).collect::<Result<Vec<_>>>()?;
        if tokens.is_empty() {
            tokens.clone_from(&self.token);
        }
        let url_count = self.api.len();
        ensure!(url_count > 0, "no node is selected; pass --config FILE, or --api URL with a token");
        ensure!(!tokens.is_empty(), "--api needs a token; set NUHAVEN_TOKEN, or pass --token-file or --token");
        ensure!(
            tokens.len() == 1 || tokens.len() == url_count,
            "{} tokens are given for {url_count} nodes; pass 1 token, or 1 per node",
            tokens.len()
        );
        self.api.iter().zip(tokens.iter().cycle()).map(|(url, token)| self.create_client(url, token)).collect()
    }

    fn create_client(&self, url: &str, token: &str) -> Result<Client> {
        Ok(match &self.ca_file {
            Some(path) => Client::with_root_certificates(url, token, read_text(path)?.as_bytes())?,
            None => Client::new(url, token)?,
        })
    }
}

/// Runs the future of a client command on a single-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

/// Reads a UTF-8 file without its byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn read_token(path: &Path) -> Result<String> {
    Ok(read_text(path)?.trim().to_owned())
}
