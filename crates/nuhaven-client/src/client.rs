//! Requests to one node.

use std::sync::{Arc, atomic::AtomicUsize};
use std::{net::IpAddr, time::Duration};

use bytes::Bytes;
use reqwest::header::{AUTHORIZATION, CONNECTION, HeaderMap, HeaderValue};
use reqwest::{Certificate, Method, RequestBuilder, Response, StatusCode, Url};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep};

use crate::stream::limit_duration;
use crate::types::{
    Deletion, Delivery, DeliveryReceipts, EvidenceList, LogEnd, MAX_BATCH_SIZE, Outbox, OutboxEntry, PeerList, Problem,
    Roster, SenderList, Status,
};
use crate::{Error, Result};

/// Time allowed for a complete response, beyond any time that the request asks the node to wait.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// Time allowed for transferring and verifying a roster, which has hundreds of kilobytes at 3,000 members.
const ROSTER_TIMEOUT: Duration = Duration::from_secs(60);

/// Exceeds the largest document, a full outbox whose updates have the most links. It bounds what a liar makes a client store.
const MAX_BODY_SIZE: usize = 96 << 20;
/// The text of a problem is logged and printed. It may quote a parameter, and a request's head has at most half of this.
const MAX_PROBLEM_SIZE: usize = 128 << 10;

/// A connection pool for the HTTP API of one node. Clones share the pool.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    url: String,
    /// The largest body of a batch that the link is expected to upload in time.
    pub(crate) max_request_size: Arc<AtomicUsize>,
}

impl Client {
    /// Creates a client for a base `url` such as `http://127.0.0.1:7001`. HTTPS uses the system's root certificates.
    ///
    /// Plain HTTP is refused beyond loopback, because it would expose `token`.
    pub fn new(url: &str, token: &str) -> Result<Self> {
        Self::build(url, token, None)
    }

    /// Creates a client that trusts only the root certificates in `certificate_pem`.
    pub fn with_root_certificates(url: &str, token: &str, certificate_pem: &[u8]) -> Result<Self> {
        let certificates = Certificate::from_pem_bundle(certificate_pem)?;
        if certificates.is_empty() {
            return Err(Error::InvalidArgument("the root certificate file contains no PEM certificate".into()));
        }
        Self::build(url, token, Some(certificates))
    }

    /// The base URL without a trailing slash.
    pub fn url(&self) -> &str {
        &self.url
    }

    pub async fn get_status(&self) -> Result<Status> {
        self.get_json("/v1/status").await
    }

    pub async fn get_peers(&self) -> Result<PeerList> {
        self.get_json("/v1/peers").await
    }

    /// Makes the node contact every other member, which takes 2 s, and lists them all.
    pub async fn get_all_peers(&self) -> Result<PeerList> {
        self.get_json("/v1/peers?all=true").await
    }

    pub async fn get_senders(&self) -> Result<SenderList> {
        self.get_json("/v1/senders").await
    }

    pub async fn get_evidence(&self) -> Result<EvidenceList> {
        self.get_json("/v1/evidence").await
    }

    /// Returns the cursor and the checkpoint `record_count` records before the end of the log, or at its start.
    ///
    /// A recovering node refuses with the code `recovering`, unless `record_count` is `u64::MAX`.
    pub async fn get_checkpoint(&self, record_count: u64) -> Result<LogEnd> {
        self.download_checkpoint(("last", record_count), RESPONSE_TIMEOUT).await
    }

    /// Returns the end of the log even while the node is recovering, when old messages may still follow it.
    pub async fn get_provisional_checkpoint(&self) -> Result<LogEnd> {
        self.download_checkpoint(("provisional", true), RESPONSE_TIMEOUT).await
    }

    /// A checkpoint can take minutes on a slow link, so only the time without progress is limited.
    pub(crate) async fn download_checkpoint(
        &self,
        parameter: (&str, impl Serialize),
        silence_timeout: Duration,
    ) -> Result<LogEnd> {
        let request = self.create_request(Method::GET, "/v1/checkpoint").query(&[parameter]);
        let (mut response, mut body) = (limit_duration(silence_timeout, send_request(request)).await?, Vec::new());
        while let Some(chunk) = limit_duration(silence_timeout, async { Ok(response.chunk().await?) }).await? {
            append_chunk(&mut body, &chunk, MAX_BODY_SIZE)?;
        }
        Ok(serde_json::from_slice(&body)?)
    }

    pub async fn get_roster(&self) -> Result<Roster> {
        read_json(send_request(self.create_request(Method::GET, "/v1/roster").timeout(ROSTER_TIMEOUT)).await?).await
    }

    /// Returns the signed roster file of `version`, by default the current one.
    pub async fn get_roster_file(&self, version: Option<u16>) -> Result<Bytes> {
        let request = self.create_request(Method::GET, "/v1/roster/file").query(&[("version", version)]);
        Ok(read_body(send_request(request.timeout(ROSTER_TIMEOUT)).await?, MAX_BODY_SIZE).await?.into())
    }

    /// Applies the content of a signed roster file and returns the node's current roster. Needs the admin scope.
    pub async fn put_roster(&self, roster_file: impl Into<Bytes>) -> Result<Roster> {
        let request = self.create_request(Method::PUT, "/v1/roster").body(roster_file.into());
        read_json(send_request(request.timeout(ROSTER_TIMEOUT)).await?).await
    }

    /// Returns a delivery record with its payload, or [`Error::Pending`] or [`Error::Failed`] for an undelivered message of this node.
    pub async fn get_message(&self, id: &str) -> Result<Delivery> {
        read_json(self.get_message_resource(id, "?header=true").await?).await
    }

    /// The node expands a compressed payload.
    pub async fn get_payload(&self, id: &str) -> Result<Bytes> {
        Ok(self.get_message_resource(id, "/payload").await?.bytes().await?)
    }

    /// Asks every member whether it has delivered a message. At the node's rate limit, it waits for up to 10 s.
    pub async fn get_receipts(&self, id: &str) -> Result<DeliveryReceipts> {
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        loop {
            let error = match self.get_message_resource(id, "/receipts").await {
                Ok(response) => return read_json(response).await,
                Err(error) => error,
            };
            let delay_ms =
                error.problem().filter(|problem| problem.status == 429).and_then(|problem| problem.retry_after_ms);
            match delay_ms.map(Duration::from_millis) {
                Some(delay) if delay < deadline.saturating_duration_since(Instant::now()) => sleep(delay).await,
                _ => return Err(error),
            }
        }
    }

    /// Returns the node's queued, pending and failed updates, without payloads.
    pub async fn list_outbox(&self) -> Result<Outbox> {
        self.get_json("/v1/outbox").await
    }

    /// Returns the state and the payload of an update of this node, given any id that it has had.
    pub async fn get_outbox_entry(&self, id: &str) -> Result<OutboxEntry> {
        self.get_json(&format!("/v1/outbox/{}", check_id(id)?)).await
    }

    /// Discards a queued or failed update. Needs the publish scope.
    pub async fn delete_outbox_entry(&self, id: &str) -> Result<Deletion> {
        let request = self.create_request(Method::DELETE, &format!("/v1/outbox/{}", check_id(id)?));
        let status = send_request(request.timeout(RESPONSE_TIMEOUT)).await?.status();
        Ok(if status == StatusCode::NO_CONTENT { Deletion::NeverSent } else { Deletion::OutcomeUnknown })
    }

    /// Returns the metrics in Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String> {
        // A node closes a connection after 10 s of requests that need no token, so the pool must not keep this one.
        let request = self.create_request(Method::GET, "/metrics").header(CONNECTION, "close");
        Ok(send_request(request.timeout(RESPONSE_TIMEOUT)).await?.text().await?)
    }

    /// Returns the JSON document at `path`, which starts with a slash.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        read_json(self.get_response(path).await?).await
    }

    pub(crate) fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url))
    }

    fn build(url: &str, token: &str, root_certificates: Option<Vec<Certificate>>) -> Result<Self> {
        let url = Url::parse(url)
            .ok()
            .filter(|url| matches!(url.scheme(), "http" | "https") && url.query().or(url.fragment()).is_none())
            .ok_or_else(|| Error::InvalidArgument(format!("API URL {url:?} is not of the form http[s]://HOST:PORT")))?;
        if url.scheme() == "http" && !url.host_str().is_some_and(is_local_host) {
            return Err(Error::InvalidArgument(format!(
                "API URL {:?} is not a loopback address, so the token would travel unencrypted; use https://",
                url.as_str()
            )));
        }
        let mut authorization = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| Error::InvalidArgument("the token contains a control character".into()))?;
        authorization.set_sensitive(true);

        let mut builder = reqwest::Client::builder()
            .default_headers(HeaderMap::from_iter([(AUTHORIZATION, authorization)]))
            .connect_timeout(RESPONSE_TIMEOUT)
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy();
        // Plain HTTP must not depend on the system's root certificates, or spend time on loading them.
        if root_certificates.is_some() || url.scheme() == "http" {
            builder = builder.tls_certs_only(root_certificates.unwrap_or_default());
        }
        let url = url.as_str().trim_end_matches('/').to_owned();
        Ok(Self { http: builder.build()?, url, max_request_size: Arc::new(MAX_BATCH_SIZE.into()) })
    }

    async fn get_response(&self, path: &str) -> Result<Response> {
        send_request(self.create_request(Method::GET, path).timeout(RESPONSE_TIMEOUT)).await
    }

    async fn get_message_resource(&self, id: &str, suffix: &str) -> Result<Response> {
        let response = self.get_response(&format!("/v1/messages/{}{suffix}", check_id(id)?)).await?;
        if response.status() != StatusCode::ACCEPTED {
            return Ok(response);
        }
        Err(match read_json::<crate::types::Receipt>(response).await?.error {
            Some(problem) => Error::Failed { id: id.to_owned(), problem: Box::new(problem) },
            None => Error::Pending(id.to_owned()),
        })
    }
}

/// Whether a connection to the normalized `host` of a URL stays on this machine. No other name is resolved, because its
/// address can change before the connection.
fn is_local_host(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse().map(|address: IpAddr| address.to_canonical());
    address.map_or(host == "localhost", |address| address.is_loopback() || address.is_unspecified())
}

/// Returns `id` if it is safe as a path segment.
pub(crate) fn check_id(id: &str) -> Result<&str> {
    if id.len() != 64 || !id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(Error::InvalidArgument(format!("message id {id:?} is not 64 hex digits")));
    }
    Ok(id)
}

/// Sends `request` and converts every status other than 2xx to [`Error::Refused`].
pub(crate) async fn send_request(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    // A reverse proxy in front of the node sends errors that are not problem documents.
    let body = read_body(response, MAX_PROBLEM_SIZE).await.unwrap_or_default();
    let problem = serde_json::from_slice(&body).unwrap_or_else(|_| {
        let title = status.canonical_reason().unwrap_or_default().to_owned();
        Problem { status: status.as_u16(), detail: title.clone(), title, ..Problem::default() }
    });
    Err(Error::Refused(Box::new(problem)))
}

pub(crate) async fn read_json<T: DeserializeOwned>(response: Response) -> Result<T> {
    Ok(serde_json::from_slice(&read_body(response, MAX_BODY_SIZE).await?)?)
}

async fn read_body(mut response: Response, max_size: usize) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        append_chunk(&mut body, &chunk, max_size)?;
    }
    Ok(body)
}

fn append_chunk(body: &mut Vec<u8>, chunk: &[u8], max_size: usize) -> Result<()> {
    if body.len() + chunk.len() > max_size {
        return Err(Error::InvalidResponse(format!("its body exceeds max_body_size {max_size}")));
    }
    body.extend_from_slice(chunk);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_is_accepted_only_for_this_machine() {
        for host in ["127.0.0.1", "127.8.9.1", "LOCALHOST", "[::1]", "[::ffff:127.0.0.1]", "0.0.0.0"] {
            Client::new(&format!("http://{host}:7001"), "token").unwrap();
        }
        for host in ["192.0.2.1", "[2001:db8::1]", "node.example", "localhost.example", "localhost@node.example"] {
            let error = Client::new(&format!("http://{host}:7001"), "token").unwrap_err();
            assert!(error.to_string().contains("unencrypted"), "{host}: {error}");
        }
    }
}
