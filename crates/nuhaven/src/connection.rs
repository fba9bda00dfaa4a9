//! Selection of the nodes that a client command talks to.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use nuhaven_client::{Client, types::Scope};
use nuhaven_node::{
    Config,
    files::{read_text, read_token},
};

pub const TOKEN_VARIABLE: &str = "NUHAVEN_TOKEN";

#[derive(clap::Args)]
#[command(next_help_heading = "Node selection")]
pub struct NodeArguments {
    /// A node's configuration file, which supplies the API URL and the token [default: $NUHAVEN_CONFIG]
    #[arg(long, value_name = "FILE")]
    config: Vec<PathBuf>,
    /// Base URL of the node's API, such as http://127.0.0.1:7001.
    #[arg(long, value_name = "URL")]
    api: Vec<String>,
    /// File that contains the token for --api.
    #[arg(long, value_name = "FILE", requires = "api", conflicts_with = "token")]
    token_file: Vec<PathBuf>,
    /// The token for --api. Other local users can read it from the process list [default: $NUHAVEN_TOKEN]
    #[arg(long, requires = "api", allow_hyphen_values = true)]
    token: Vec<String>,
    /// PEM file with the root certificates to trust for HTTPS, instead of the system's.
    #[arg(long, value_name = "FILE", env = "NUHAVEN_CA_FILE")]
    ca_file: Option<PathBuf>,
}

impl NodeArguments {
    /// Returns the client of a command that takes exactly one node.
    pub fn connect(&self) -> Result<Client> {
        self.connect_with_scope(Scope::Read)
    }

    /// Like [`Self::connect`], with a token of the configuration that has `scope`.
    pub fn connect_with_scope(&self, scope: Scope) -> Result<Client> {
        self.connect_one(|config| config.read_token_with_scope(scope))
    }

    /// Like [`Self::connect`], with a token that stays the same when a configuration gains or loses other tokens.
    /// If it has no such token, a repeated idempotency key could publish a second update.
    pub fn connect_publisher(&self, has_idempotency_key: bool) -> Result<Client> {
        self.connect_one(|config| match config.find_cli_publish_token() {
            Some(token) => read_token(&token.file),
            None if has_idempotency_key => bail!(
                "idempotency keys belong to a token, and the configuration has no admin.token with the scope publish; \
                 set api.cli_publish_token to the name of the token for this command"
            ),
            None => config.read_token_with_scope(Scope::Publish),
        })
    }

    /// Returns at least one client: those of `--config`, then those of `--api`.
    pub fn connect_all(&self) -> Result<Vec<Client>> {
        self.create_clients(Config::read_token)
    }

    fn connect_one(&self, select_token: impl Fn(&Config) -> Result<String>) -> Result<Client> {
        match <[Client; 1]>::try_from(self.create_clients(select_token)?) {
            Ok([client]) => Ok(client),
            Err(clients) => bail!("{} nodes are selected; this command takes 1", clients.len()),
        }
    }

    fn create_clients(&self, select_token: impl Fn(&Config) -> Result<String>) -> Result<Vec<Client>> {
        let connect_config = |path: &Path| {
            let config = Config::load(path)?;
            let ca_file = self.ca_file.as_ref().or(config.api.tls.as_ref().and_then(|tls| tls.ca_file.as_ref()));
            create_client(&config.get_api_url(), &select_token(&config)?, ca_file)
        };
        let mut clients = self.config.iter().map(|path| connect_config(path)).collect::<Result<Vec<_>>>()?;
        if !self.api.is_empty() {
            for (url, token) in self.api.iter().zip(self.read_tokens()?.iter().cycle()) {
                clients.push(create_client(url, token.trim(), self.ca_file.as_ref())?);
            }
        }
        if clients.is_empty() {
            let Some(path) = std::env::var_os("NUHAVEN_CONFIG") else {
                bail!("no node is selected; pass --config FILE, or --api URL with a token");
            };
            clients.push(connect_config(path.as_ref())?);
        }
        Ok(clients)
    }

    /// Returns the configuration of the first selected node, unless only `--api` selects nodes.
    pub fn load_config(&self) -> Result<Option<Config>> {
        let default = std::env::var_os("NUHAVEN_CONFIG").filter(|_| self.api.is_empty()).map(PathBuf::from);
        self.config.first().or(default.as_ref()).map(|path| Config::load(path)).transpose()
    }

    fn read_tokens(&self) -> Result<Vec<String>> {
        let mut tokens = self.token_file.iter().map(|path| read_text(path)).collect::<Result<Vec<_>>>()?;
        if tokens.is_empty() {
            tokens.clone_from(&self.token);
        }
        if tokens.is_empty() {
            tokens.extend(std::env::var(TOKEN_VARIABLE));
        }
        let (token_count, url_count) = (tokens.len(), self.api.len());
        ensure!(token_count > 0, "--api needs a token; set NUHAVEN_TOKEN, or pass --token-file or --token");
        ensure!(
            token_count == 1 || token_count == url_count,
            "{token_count} tokens are given for {url_count} --api URLs; pass 1 token, or 1 per URL"
        );
        Ok(tokens)
    }
}

/// Runs the future of a client command on a single-threaded runtime.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

fn create_client(url: &str, token: &str, ca_file: Option<&PathBuf>) -> Result<Client> {
    Ok(match ca_file {
        Some(path) => Client::with_root_certificates(url, token, read_text(path)?.as_bytes())?,
        None => Client::new(url, token)?,
    })
}
