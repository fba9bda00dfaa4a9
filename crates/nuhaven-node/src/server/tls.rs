//! The API's certificate: loading it, and checking it as a client would.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use axum::http::Uri;
use jiff::Timestamp;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{RootCertStore, ServerConfig};

use crate::config::{Config, TlsConfig};
use crate::files::{read_secret, read_text};

/// A certificate chain with its private key.
#[derive(Clone)]
pub struct TlsIdentity {
    pub acceptor: TlsAcceptor,
    chain: Vec<CertificateDer<'static>>,
    /// The period in which every certificate of `chain` is valid.
    not_before: Timestamp,
    pub not_after: Timestamp,
}

impl TlsIdentity {
    /// Accepts a chain that clients refuse, because such a node must still start and vote.
    pub fn load(TlsConfig { certificate_file, key_file, .. }: &TlsConfig) -> Result<Self> {
        let chain = read_certificates("certificate_file", certificate_file)?;
        let key_text = read_secret(key_file).context("api.tls.key_file is refused")?;
        let key = PrivateKeyDer::from_pem_slice(key_text.as_bytes()).with_context(|| {
            format!("cannot read an unencrypted PEM private key from api.tls.key_file {key_file:?}")
        })?;
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)
            .with_context(|| {
                format!("{certificate_file:?} does not start with a certificate for the key in {key_file:?}")
            })?;
        config.alpn_protocols = vec![b"http/1.1".into(), b"http/1.0".into()];
        let (mut not_before, mut not_after) = (Timestamp::MIN, Timestamp::MAX);
        for (index, certificate) in chain.iter().enumerate() {
            let (_, certificate) = x509_parser::parse_x509_certificate(certificate)
                .with_context(|| format!("certificate {} of {certificate_file:?} is malformed", index + 1))?;
            // The end of the year 9999, which means no expiry, exceeds `Timestamp::MAX`.
            let [start, end] = [certificate.validity().not_before, certificate.validity().not_after]
                .map(|time| Timestamp::from_second(time.timestamp()).unwrap_or(Timestamp::MAX));
            (not_before, not_after) = (not_before.max(start), not_after.min(end));
        }
        Ok(Self { acceptor: Arc::new(config).into(), chain, not_before, not_after })
    }

    pub fn check_validity_period(&self) -> Result<()> {
        let (Self { not_before, not_after, .. }, now) = (self, Timestamp::now());
        ensure!(now <= *not_after, "a certificate of api.tls.certificate_file expired at {not_after}; renew it");
        ensure!(
            now >= *not_before,
            "a certificate of api.tls.certificate_file is not valid before {not_before}; check the clock, which reads {now:.0}"
        );
        Ok(())
    }

    /// Fails if client commands with `config` refuse the chain. Clients with another URL or other roots may accept it.
    pub fn check_as_client(&self, config: &Config) -> Result<()> {
        let url = config.get_api_url();
        let uri: Uri = url.parse().with_context(|| format!("api.url {url:?} is invalid"))?;
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let name = ServerName::try_from(host).with_context(|| format!("api.url {url:?} has an invalid host"))?;
        let certificate = ParsedCertificate::try_from(&self.chain[0])?;
        if let Err(error) = verify_server_name(&certificate, &name) {
            bail!(
                "clients of {url} refuse api.tls.certificate_file: {error}; set api.url to one of its subject alternative names"
            );
        }
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(match config.api.tls.as_ref().and_then(|tls| tls.ca_file.as_ref()) {
            Some(ca_file) => read_certificates("ca_file", ca_file)?,
            None => rustls_native_certs::load_native_certs().certs,
        });
        let algorithms = default_provider().signature_verification_algorithms.all;
        verify_server_cert_signed_by_trust_anchor(&certificate, &roots, &self.chain[1..], UnixTime::now(), algorithms)
            .or_else(|error| {
                bail!(
                    "clients refuse api.tls.certificate_file: {error}; it must hold a server certificate that is no \
                 authority, and the intermediate certificates up to api.tls.ca_file or a root of this system"
                )
            })
    }
}

/// Reads the file that the key `name` of `api.tls` names.
pub fn read_certificates(name: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let describe_error = || format!("cannot read PEM certificates from api.tls.{name} {path:?}");
    let text = read_text(path).with_context(describe_error)?;
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>().with_context(describe_error)?;
    ensure!(!certificates.is_empty(), "api.tls.{name} {path:?} holds no PEM certificate");
    Ok(certificates)
}
