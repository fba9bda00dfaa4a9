//! Reloads the tokens and the certificate on SIGHUP, and reports a certificate outside its validity period.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use tokio::signal::unix::Signal;

use crate::api::{Tokens, run_blocking};
use crate::config::Config;
use crate::driver::Handle;
use crate::files::{check_token_marker, write_token_marker};
use crate::server::{ServerControl, TlsIdentity};

const VALIDITY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct Reloader {
    /// The configuration of the start, as its file stated it.
    pub config: Config,
    pub tokens: Arc<Tokens>,
    pub server: Arc<ServerControl>,
    pub handle: Handle,
}

impl Reloader {
    pub async fn handle_signals(self, mut hangup: Signal) {
        loop {
            let error = self.server.get_identity().and_then(|identity| identity.check_validity_period().err());
            self.handle.set_problem("certificate_invalid", error.map(|error| error.to_string()));
            if tokio::time::timeout(VALIDITY_CHECK_INTERVAL, hangup.recv()).await.is_ok() {
                let error = self.reload_credentials().await.err().map(|error| format!("{error:#}"));
                match &error {
                    Some(error) => tracing::error!(error, "the reload has failed"),
                    None => tracing::info!("tokens and certificate reloaded"),
                }
                self.handle.set_problem("reload_failed", error);
            }
        }
    }

    /// The two parts are independent, so that a bad certificate does not prevent the revocation of a token.
    async fn reload_credentials(&self) -> Result<()> {
        let path = self.config.source_file.clone().context("the configuration has no file")?;
        let config =
            run_blocking(move || Config::load(&path)).await.context("the old tokens and certificate stay in use")?;
        if remove_credentials(&config) != remove_credentials(&self.config) {
            tracing::warn!("the configuration has other changes, which take effect at the next start");
        }
        let token_result = self.reload_tokens(&config).await.context("the old tokens stay in use");
        let certificate_result = self.reload_certificate(config).await.context("the old certificate stays in use");
        match (token_result, certificate_result) {
            (Err(first), Err(second)) => bail!("{first:#}; {second:#}"),
            (first, second) => first.and(second),
        }
    }

    async fn reload_tokens(&self, config: &Config) -> Result<()> {
        let config = Config { data_directory: self.config.data_directory.clone(), ..config.clone() };
        let tokens = run_blocking(move || {
            check_token_marker(&config)?;
            let tokens = Tokens::load(&config.api.tokens)?;
            write_token_marker(&config).map(|()| tokens)
        });
        self.server.close_connections(&self.tokens.replace_tokens(tokens.await?));
        Ok(())
    }

    async fn reload_certificate(&self, config: Config) -> Result<()> {
        let (tls, old_identity) = match (config.api.tls.clone(), self.server.get_identity()) {
            (Some(tls), Some(identity)) => (tls, identity),
            (None, None) => return Ok(()),
            _ => bail!("adding or removing api.tls needs a restart"),
        };
        let identity = run_blocking(move || {
            let identity = TlsIdentity::load(&tls)?;
            identity.check_validity_period()?;
            // A node whose clients have their own roots or URL never passes this check.
            if old_identity.check_as_client(&config).is_ok() {
                identity.check_as_client(&config)?;
            }
            anyhow::Ok(identity)
        });
        self.server.set_identity(identity.await?);
        Ok(())
    }
}

/// Returns `config` without the values that a reload applies or that only client commands read.
fn remove_credentials(config: &Config) -> Config {
    let (listen, max_connections) = (config.api.listen, config.api.max_connections);
    Config { api: crate::config::ApiConfig { listen, max_connections, ..Default::default() }, ..config.clone() }
}
