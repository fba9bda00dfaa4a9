//! Reads each log again, with headers and payloads, after the timed phase.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use nuhaven_client::types::{Delivery, StreamLine};
use nuhaven_client::{Error, Start, StreamOptions};
use nuhaven_oracle::Id;
use xxhash_rust::xxh3::xxh3_128;

use super::records::{Record, RecordLine};
use super::state::{Host, Node};
use super::subscriber::{SILENCE_TIMEOUT, resume_stream};
use crate::checker::Promise;
use crate::history::parse_id;

const SEARCH_TIMEOUT: Duration = Duration::from_secs(30);

struct Verifier {
    host: Arc<Host>,
    /// For each version, the hash of its base64 payload.
    payload_hashes: Vec<OnceLock<u128>>,
    verified_count: AtomicU64,
}

/// Checks that each stored log holds the messages that its node confirmed. Then checks, for at most `timeout`, that it
/// equals the streamed one and holds the published payloads.
pub(super) async fn verify_logs(host: &Arc<Host>, nodes: impl IntoIterator<Item = &Node>, timeout: Duration) {
    let nodes = Vec::from_iter(nodes);
    join_all(nodes.iter().map(|node| search_confirmed_messages(host, node))).await;
    let payload_hashes = vec![OnceLock::new(); host.records.catalog.lock().messages().len()];
    let verifier = Arc::new(Verifier { host: host.clone(), payload_hashes, verified_count: AtomicU64::new(0) });
    let mut tasks = tokio::task::JoinSet::new();
    for index in nodes.into_iter().map(|node| node.index) {
        let verifier = verifier.clone();
        tasks.spawn(tokio::time::timeout(timeout, async move { verifier.verify_node(index).await }));
    }
    let timeout_count = tasks.join_all().await.iter().filter(|result| result.is_err()).count();
    let mut counters = host.client_counters.lock();
    counters.add("verified_payloads", verifier.verified_count.load(Ordering::Relaxed));
    counters.add("partly_verified_logs", timeout_count as u64);
}

/// Distinguishes a lagging stream from a loss, for each message that `node` confirmed and its stream has not shown.
async fn search_confirmed_messages(host: &Host, node: &Node) {
    let (unstreamed, opened_at) = {
        let history = &node.observation.lock().history;
        let catalog = host.records.catalog.lock();
        let streamed: HashSet<_> = history.log.deliveries.iter().map(|delivery| Some(delivery.message)).collect();
        let confirmations = history.iter_confirmations().map(|(exchange, id)| (exchange.end, id));
        let unstreamed = confirmations.filter(|(_, id)| !streamed.contains(&catalog.find_index(id)));
        (Vec::from_iter(unstreamed), history.log.opened_at)
    };
    if unstreamed.is_empty() {
        return;
    }
    let search = tokio::time::timeout(SEARCH_TIMEOUT, list_unstreamed_own_ids(node));
    let stored_ids = match search.await.map_err(anyhow::Error::from).flatten() {
        Ok(ids) => ids,
        Err(error) => {
            let message = format_args!(
                "cannot search the stored log of node {}, so its unstreamed messages count as lost: {error:#}",
                node.index
            );
            return host.add_violation(Promise::Liveness, message);
        }
    };
    for (at, id) in unstreamed {
        if stored_ids.contains(&id) {
            host.client_counters.lock().add("stored_unstreamed_confirmations", 1);
        } else if at >= opened_at {
            let message = format_args!("node {} confirmed {id} as saved, but its stored log lacks it", node.index);
            host.add_violation(Promise::Durability, message);
        } else {
            // The node has lost its disk since then, and the oracle applies the time limit of its catch-up.
            continue;
        }
        node.observation.lock().history.searched_ids.insert(id);
    }
}

/// Returns the ids of the messages of `node` in its stored log, after the last streamed record.
async fn list_unstreamed_own_ids(node: &Node) -> Result<HashSet<Id>> {
    let (mut stream, mut ids) = (resume_stream(node, false).await?, HashSet::new());
    while let Some(event) = stream.next_event().await? {
        if let StreamLine::Delivery(Delivery { id, sender_id, .. }) = event
            && usize::from(sender_id) == node.index
        {
            ids.insert(parse_id(id)?);
        }
    }
    Ok(ids)
}

impl Verifier {
    async fn verify_node(&self, index: usize) {
        let node = self.host.find_node(index).expect("the node is local");
        while let Err(error) = self.verify_log(node).await {
            // Status 410 means that pruning overtook the read.
            if error.downcast_ref().and_then(Error::problem).is_none_or(|problem| problem.status != 410) {
                let message = format_args!("cannot read the stored log of node {index}: {error:#}");
                let is_unavailable = error.downcast_ref().is_some_and(Error::is_transient);
                return self
                    .host
                    .add_violation(if is_unavailable { Promise::Liveness } else { Promise::Durability }, message);
            }
        }
    }

    async fn verify_log(&self, node: &Node) -> Result<()> {
        let streamed = node.observation.lock().history.log.clone();
        let options =
            StreamOptions { follow: false, header: true, silence_timeout: SILENCE_TIMEOUT, ..StreamOptions::default() };
        let mut stream = node.client.stream_deliveries(&Start::Oldest, options).await?;
        // A pruned log may start at any position.
        let mut next_position = self.host.scenario.arguments.retention_bytes.is_none().then_some(0);
        while next_position != Some(streamed.deliveries.len()) {
            let Some(text) = stream.next_line().await? else {
                anyhow::ensure!(streamed.deliveries.is_empty(), "it ends before the last streamed record");
                break;
            };
            let (line, Host { records, scenario, .. }) = (RecordLine::split(text), &*self.host);
            let (record, marks) = match &line {
                Some(line) => records.decode_record(scenario, line)?,
                None => match StreamLine::parse(text)? {
                    StreamLine::Error(problem) => return Err(Error::Refused(Box::new(problem)).into()),
                    _ => continue,
                },
            };
            let find_position = || streamed.deliveries.iter().position(|delivery| delivery.message == record.version);
            // Everything that was streamed may be pruned by now.
            let Some(position) = next_position.or_else(find_position) else { break };
            anyhow::ensure!(
                streamed.deliveries[position].message == record.version
                    && streamed.marks.get(&position).cloned().unwrap_or_default() == marks,
                "its record {position} differs from the streamed one"
            );
            line.iter().try_for_each(|line| self.verify_payload(node, record, line))?;
            next_position = Some(position + 1);
        }
        Ok(())
    }

    /// Recomputes the id of the first copy of each message, and compares the other copies by hash.
    fn verify_payload(&self, node: &Node, record: Record, line: &RecordLine) -> Result<()> {
        let hash = xxh3_128(line.payload.context("a record has no payload")?);
        let first_hash = &self.payload_hashes[record.version as usize];
        self.verified_count.fetch_add(1, Ordering::Relaxed);
        if first_hash.get() == Some(&hash) {
            return Ok(());
        }
        let delivery = line.parse()?;
        if let Err(error) = delivery.check_header() {
            let message = format_args!("node {} has a false record of {}: {error}", node.index, delivery.id);
            self.host.add_violation(Promise::Authenticity, message);
        }
        let payload = delivery.decode_payload()?;
        let is_published = payload.len() == record.size as usize
            && record.publication.is_none_or(|index| self.host.scenario.generate_payload(index) == payload);
        let (promise, reference) = if !is_published {
            (Promise::Authenticity, "the published one")
        } else if *first_hash.get_or_init(|| hash) != hash {
            (Promise::Consistency, "another node's")
        } else {
            return Ok(());
        };
        let message = format_args!("the payload of {} at node {} differs from {reference}", delivery.id, node.index);
        self.host.add_violation(promise, message);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use nuhaven_client::Client;
    use nuhaven_oracle::{Exchange, Response};
    use nuhaven_proto::message::{Content, Draft};

    use super::*;
    use crate::run::{setup::tests::create_test_host, subscriber::record_line};
    use crate::scenario::{format_content_type, format_node_name};

    /// Confirms three records and streams the first `streamed_count`. Then lets `change` alter the stored log that a mock
    /// node serves, and verifies it.
    async fn verify_changed_log(streamed_count: u32, change: fn(&mut Vec<Delivery>)) -> Vec<Promise> {
        let mut host = create_test_host("--nodes 1");

        let mut records = Vec::new();
        for index in 0..3 {
            let payload = host.scenario.generate_payload(index);
            let content =
                Content { content_type: format_content_type(index), payload: payload.clone(), ..Content::default() };
            let message = Draft { content, ..Draft::default() }.sign(&host.scenario.derive_key(0)).unwrap();
            let (signature, header) = message.header().bytes().split_at(64);
            let record = Delivery {
                cursor: index.to_string(),
                id: message.header().id().to_string(),
                sender: format_node_name(0),
                timestamp: "1970-01-01T00:00:00.000000Z".into(),
                delivered_at: "2027-01-01T00:00:01Z".into(),
                signature: hex::encode(signature),
                header: Some(hex::encode(header)),
                content_type: format_content_type(index),
                size: payload.len(),
                ..Delivery::default()
            };
            let (start, response) = (Duration::ZERO, Response::Saved(Id(message.header().id().0)));
            let exchange = Exchange { update: index, links: Some(Vec::new()), start, end: start, response };
            host.nodes[0].observation.lock().history.exchanges.push(exchange);
            if index < streamed_count {
                record_line(&host, &host.nodes[0], &serde_json::to_vec(&record).unwrap()).unwrap();
            }
            records.push(Delivery { payload: Some(base64_simd::STANDARD.encode_to_string(payload)), ..record });
        }
        change(&mut records);

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        host.nodes[0].client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), "token").unwrap();
        std::thread::spawn(move || {
            for mut socket in listener.incoming().flatten().take(1 + usize::from(streamed_count < 3)) {
                let request: Vec<_> =
                    BufReader::new(&socket).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
                let skipped_count = if request[0].contains("after=") { streamed_count as usize } else { 0 };
                let body: String = records
                    .iter()
                    .skip(skipped_count)
                    .map(|record| serde_json::to_string(record).unwrap() + "\n")
                    .collect();
                write!(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len())
                    .unwrap();
            }
        });
        let host = Arc::new(host);
        verify_logs(&host, &host.nodes, Duration::from_secs(60)).await;
        assert_eq!(host.nodes[0].observation.lock().history.searched_ids.len(), 3 - streamed_count as usize);
        host.violations.lock().counts.keys().copied().collect()
    }

    #[tokio::test]
    async fn rejects_stored_log_that_differs_from_published_or_streamed_one() {
        assert_eq!(verify_changed_log(3, |_| {}).await, []);
        assert_eq!(verify_changed_log(3, |log| log[1].payload = log[0].payload.clone()).await, [Promise::Authenticity]);
        assert_eq!(verify_changed_log(3, |log| log[1].header = log[0].header.clone()).await, [Promise::Authenticity]);
        assert_eq!(verify_changed_log(3, |log| log.swap(1, 2)).await, [Promise::Durability]);
        assert_eq!(verify_changed_log(3, |log| log.truncate(2)).await, [Promise::Durability]);
    }

    #[tokio::test]
    async fn rejects_unstreamed_confirmation_only_if_stored_log_lacks_it() {
        assert_eq!(verify_changed_log(1, |_| {}).await, []);
        assert_eq!(verify_changed_log(1, |log| log.truncate(2)).await, [Promise::Durability]);
        assert_eq!(verify_changed_log(1, |log| drop(log.remove(1))).await, [Promise::Durability]);
    }
}
