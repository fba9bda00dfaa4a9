//! A delivery stream that reconnects and fails over, with no gap and no repeat.
//!
//! Nodes deliver the messages of one incarnation in the same order, and every node's log is in causal order. The
//! set of seen messages is therefore a causally closed prefix of each incarnation, and any other node's log without
//! that set continues it in causal order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use nuhaven_proto::engine::Problem;
use tokio::time::sleep;

use crate::publish::{MAX_RETRY_DELAY, compute_retry_delay};
use crate::stream::limit_duration;
use crate::types::{
    Alias, BLOCKED_TIMEOUT, Checkpoint, Delivery, Gap, Heartbeat, LastSeen, NodeState, Progress, SEQ_INDEX_BITS,
    StreamLine,
};
use crate::{Client, DeliveryStream, Error, Filter, Result, Start, StreamOptions};

#[derive(Clone, Debug)]
pub struct SubscriptionOptions {
    /// Whether records include their payload. Default: true.
    pub payload: bool,
    /// See [`StreamOptions::header`].
    pub header: bool,
    /// The checkpoint also advances past the messages that it rejects; see [`Checkpoint::narrow_filter`].
    pub filter: Filter,
    /// See [`StreamOptions::silence_timeout`].
    pub silence_timeout: Duration,
    /// A node that lags more, or is not ready, is replaced as soon as another one is healthy. Default: 5 seconds.
    pub max_lag: Duration,
    /// Whether messages that every reachable node has pruned yield gap records instead of an error. Default: false.
    pub accept_gap: bool,
}

impl Default for SubscriptionOptions {
    fn default() -> Self {
        let StreamOptions { payload, header, filter, silence_timeout, .. } = StreamOptions::default();
        Self { payload, header, filter, silence_timeout, max_lag: Duration::from_secs(5), accept_gap: false }
    }
}

impl SubscriptionOptions {
    pub fn is_healthy(&self, state: NodeState, lag_ms: u64) -> bool {
        state == NodeState::Ready && Duration::from_millis(lag_ms) <= self.max_lag
    }
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most values are deliveries, and a box would add an allocation to each")]
pub enum Event {
    Delivery(Delivery),
    /// Messages that the current node will never deliver. Another node may retain them.
    Gap(Gap),
    /// A further id of a message that an earlier event returned. Only history of release 0.6.0 and earlier has these.
    Alias(Alias),
    /// The state of the current node.
    Heartbeat(Heartbeat),
    /// The node at `url` is now the current node.
    Connected {
        url: String,
    },
    /// A connection or connection attempt failed. The subscription continues with the next node.
    Disconnected {
        url: String,
        error: Error,
    },
}

pub struct Subscription {
    clients: Vec<Client>,
    checkpoint: Checkpoint,
    options: SubscriptionOptions,
    /// Index in `clients` of the node that `connection` belongs to.
    client_index: usize,
    connection: Connection,
    /// The search for a healthy node, which runs while the current one is not.
    probe: Option<BoxFuture<'static, ProbeResult>>,
    /// The clients that were left since the last heartbeat without lag. A probe skips them, because a healthy node may
    /// be unable to serve this checkpoint.
    tried_indexes: BTreeSet<usize>,
    /// The clients that have answered 410 since the last sign that a node can serve the checkpoint. A gap is accepted
    /// only when one of them is selected again, because another node may retain the messages.
    pruned_indexes: BTreeSet<usize>,
    /// The clients that have answered or ended a stream with 410 since the checkpoint last advanced. A node may send
    /// heartbeats before it finds that it cannot serve the checkpoint.
    refusing_indexes: BTreeSet<usize>,
    /// The clients that have opened a stream, which shows that their URLs are correct.
    connected_indexes: BTreeSet<usize>,
    /// Failures since the last received line.
    failure_count: usize,
    /// Consecutive failures that were not transient.
    refusal_count: usize,
}

enum Connection {
    /// Resolves to the index of the client, the checkpoint at which the stream starts, and the stream.
    Opening(BoxFuture<'static, Result<(usize, Checkpoint, DeliveryStream)>>),
    Open(Box<DeliveryStream>),
}

enum ProbeResult {
    /// The index of a healthy node, which is the current one only if no other is healthy.
    Healthy(usize),
    /// Only the current node is healthy, and its stream has waited for a damaged record for [`BLOCKED_TIMEOUT`].
    Damaged,
    Unhealthy,
}

impl Subscription {
    /// Creates a subscription to the messages that `checkpoint` lacks. It tries `clients` in order.
    ///
    /// `Checkpoint::default()` starts at the oldest message that the first reachable node retains.
    ///
    /// # Panics
    ///
    /// If `clients` is empty.
    pub fn new(clients: Vec<Client>, checkpoint: Checkpoint, options: SubscriptionOptions) -> Self {
        let client = clients[0].clone();
        let connection = Connection::new(0, client, checkpoint.clone(), options.clone(), Duration::ZERO);
        Self {
            clients,
            checkpoint,
            options,
            client_index: 0,
            connection,
            probe: None,
            tried_indexes: BTreeSet::new(),
            pruned_indexes: BTreeSet::new(),
            refusing_indexes: BTreeSet::new(),
            connected_indexes: BTreeSet::new(),
            failure_count: 0,
            refusal_count: 0,
        }
    }

    /// Contains every delivery, alias and gap returned so far. Store it atomically with the effects of those events.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Continues at the client with `url` after the longest retry delay, unless that is the current one.
    pub fn switch_node(&mut self, url: &str) {
        if let Some(index) = self.clients.iter().position(|client| client.url() == url && url != self.get_url()) {
            self.select_client(index, MAX_RETRY_DELAY);
        }
    }

    /// Returns the next event. Cancel-safe.
    ///
    /// Fails only when every node in turn has returned an error that is not transient, such as an invalid token or a
    /// checkpoint older than its retention.
    pub async fn next_event(&mut self) -> Result<Event> {
        let error = match self.read_event().await {
            Ok(event) => return Ok(event),
            Err(error) => error,
        };
        let url = self.get_url();
        let client_count = self.clients.len();
        let was_open = matches!(self.connection, Connection::Open(_));
        // After an error line, such as `pruned`, the same node may accept a new request.
        let is_error_line = was_open && error.problem().is_some();
        let is_pruned = error.problem().is_some_and(|problem| problem.status == 410);
        let is_acceptable_gap = self.options.accept_gap && is_pruned;
        self.refusing_indexes.extend(is_pruned.then_some(self.client_index));
        // Without `oldest_cursor`, the node has waited in vain for an update of the checkpoint, and would do so again.
        let is_final = is_error_line
            && error.problem().is_some_and(|problem| problem.code == "pruned" && problem.oldest_cursor.is_none())
            && self.refusing_indexes.len() == client_count;
        if is_final && is_acceptable_gap {
            self.pruned_indexes.clone_from(&self.refusing_indexes);
        }
        // A node that has lost a connection or is busy may still retain the messages.
        if error.is_deferred() || was_open && !is_error_line {
            self.pruned_indexes.clear();
        }
        let is_transient = error.is_transient()
            || error.is_missing_proxy_route() && self.connected_indexes.contains(&self.client_index);
        self.pruned_indexes.extend(is_acceptable_gap.then_some(self.client_index));
        self.refusal_count =
            if is_transient || is_error_line || is_acceptable_gap { 0 } else { self.refusal_count + 1 };
        let delay = compute_retry_delay((self.failure_count / client_count).try_into().unwrap_or(u32::MAX));
        self.failure_count += 1;
        self.select_client((self.client_index + 1) % client_count, delay);
        if self.refusal_count >= client_count || is_final && !is_acceptable_gap {
            Err(error)
        } else {
            Ok(Event::Disconnected { url, error })
        }
    }

    async fn read_event(&mut self) -> Result<Event> {
        loop {
            let stream = match &mut self.connection {
                Connection::Open(stream) => stream,
                Connection::Opening(opening) => {
                    let (client_index, checkpoint, stream) = opening.await?;
                    (self.client_index, self.checkpoint) = (client_index, checkpoint);
                    self.connection = Connection::Open(Box::new(stream));
                    self.connected_indexes.insert(client_index);
                    return Ok(Event::Connected { url: self.get_url() });
                }
            };
            tokio::select! {
                biased;
                Some(result) = OptionFuture::from(self.probe.as_mut()) => self.handle_probe_result(result),
                line = stream.next_event() => {
                    if let Some(event) = self.handle_line(line?.ok_or(Error::StreamClosed)?) {
                        return Ok(event);
                    }
                }
            }
        }
    }

    fn handle_probe_result(&mut self, result: ProbeResult) {
        self.probe = None;
        let refusing_index = self.refusing_indexes.iter().copied().find(|&index| index != self.client_index);
        match (result, refusing_index) {
            // The stream waits for messages of the checkpoint, and a new one would restart that timeout.
            (ProbeResult::Healthy(index), _) if index == self.client_index => {}
            (ProbeResult::Healthy(index), _) => self.select_client(index, Duration::ZERO),
            // The repair can wait for an offline member, so this node counts like an unreachable one.
            (ProbeResult::Damaged, Some(index)) if self.options.accept_gap => {
                self.pruned_indexes.clone_from(&self.refusing_indexes);
                self.pruned_indexes.remove(&self.client_index);
                self.select_client(index, Duration::ZERO);
            }
            (ProbeResult::Damaged | ProbeResult::Unhealthy, _) => self.tried_indexes.clear(),
        }
    }

    fn handle_line(&mut self, line: StreamLine) -> Option<Event> {
        (self.failure_count, self.refusal_count) = (0, 0);
        let has_advanced = self.checkpoint.add_line(&line);
        if has_advanced {
            self.pruned_indexes.clear();
            self.refusing_indexes.clear();
        }
        match line {
            StreamLine::Delivery(delivery) => has_advanced.then_some(Event::Delivery(delivery)),
            StreamLine::Gap(gap) => has_advanced.then_some(Event::Gap(gap)),
            StreamLine::Alias(alias) => has_advanced.then_some(Event::Alias(alias)),
            StreamLine::Heartbeat(heartbeat) | StreamLine::Progress(Progress { heartbeat, .. }) => {
                Some(self.handle_heartbeat(heartbeat))
            }
            StreamLine::Error(_) => unreachable!("DeliveryStream::next_event returns an error line as Err"),
        }
    }

    fn handle_heartbeat(&mut self, heartbeat: Heartbeat) -> Event {
        if heartbeat == (Heartbeat { state: NodeState::Ready, lag_ms: 0 }) {
            self.tried_indexes.clear();
        }
        // This node has accepted the checkpoint, so it has the unseen messages or can fetch them, unless it is cut off.
        if heartbeat.state != NodeState::CutOff {
            self.pruned_indexes.clear();
        }
        if self.options.is_healthy(heartbeat.state, heartbeat.lag_ms) {
            self.probe = None;
        } else if self.probe.is_none() {
            let mut clients: Vec<_> = self.clients.iter().cloned().enumerate().collect();
            // A ready node may report its wait for an update of the checkpoint, which a refusing node lacks too.
            let is_refusing = |index| heartbeat.state == NodeState::Ready && self.refusing_indexes.contains(&index);
            clients.retain(|&(index, _)| {
                index == self.client_index || !self.tried_indexes.contains(&index) && !is_refusing(index)
            });
            let search = probe_clients(clients, self.client_index, heartbeat, self.options.clone());
            self.probe = Some(search.boxed());
        }
        Event::Heartbeat(heartbeat)
    }

    fn select_client(&mut self, index: usize, delay: Duration) {
        self.tried_indexes.insert(std::mem::replace(&mut self.client_index, index));
        self.probe = None;
        let (checkpoint, options) = (self.checkpoint.clone(), self.options.clone());
        self.connection = if self.pruned_indexes.contains(&index) {
            let clients = self.pruned_indexes.iter().map(|&index| (index, self.clients[index].clone())).collect();
            Connection::Opening(sleep(delay).then(|()| open_with_smallest_gap(clients, checkpoint, options)).boxed())
        } else {
            Connection::new(index, self.clients[index].clone(), checkpoint, options, delay)
        };
    }

    fn get_url(&self) -> String {
        self.clients[self.client_index].url().to_owned()
    }
}

impl Connection {
    fn new(
        index: usize,
        client: Client,
        mut checkpoint: Checkpoint,
        options: SubscriptionOptions,
        delay: Duration,
    ) -> Self {
        Self::Opening(Box::pin(async move {
            sleep(delay).await;
            let is_first_stream = checkpoint == Checkpoint::default();
            if is_first_stream {
                checkpoint = client.download_checkpoint(("last", u64::MAX), options.silence_timeout).await?.checkpoint;
            }
            checkpoint.narrow_filter(&options.filter)?;
            // The node may prune its oldest segment between the two requests.
            let stream = resume_stream(&client, &checkpoint, &options, is_first_stream).await?;
            Ok((index, checkpoint, stream))
        }))
    }
}

async fn resume_stream(
    client: &Client,
    checkpoint: &Checkpoint,
    options: &SubscriptionOptions,
    accept_gap: bool,
) -> Result<DeliveryStream> {
    let SubscriptionOptions { payload, header, filter, silence_timeout, .. } = options.clone();
    let options = StreamOptions {
        payload,
        header,
        filter,
        silence_timeout,
        accept_gap,
        ancestors: true,
        ..StreamOptions::default()
    };
    client.stream_deliveries(&Start::Checkpoint(checkpoint.clone()), options).await
}

/// Accepts a gap at the first of `clients` that is reachable, in ascending order of the unseen messages that they have pruned.
async fn open_with_smallest_gap(
    clients: Vec<(usize, Client)>,
    mut checkpoint: Checkpoint,
    options: SubscriptionOptions,
) -> Result<(usize, Checkpoint, DeliveryStream)> {
    checkpoint.narrow_filter(&options.filter)?;
    let count_unseen = |LastSeen { sender_id, seq, .. }| match checkpoint.get_last_seq(sender_id, seq) {
        Some(seen_seq) => seq.saturating_sub(seen_seq),
        None if checkpoint.may_contain(sender_id, seq) => 0,
        None => seq % (1 << SEQ_INDEX_BITS) + 1,
    };
    let (mut candidates, mut last_error) = (BTreeMap::new(), Error::StreamClosed);
    for (index, client) in clients {
        match client.download_checkpoint(("last", u64::MAX), options.silence_timeout).await {
            Ok(pruned) => {
                _ = candidates.insert((pruned.checkpoint.entries().map(count_unseen).sum::<u64>(), index), client)
            }
            Err(error) if error.is_deferred() => return Err(error),
            Err(error) => last_error = error,
        }
    }
    for ((_, index), client) in candidates {
        match resume_stream(&client, &checkpoint, &options, true).await {
            Ok(stream) => return Ok((index, checkpoint, stream)),
            Err(error) if error.is_deferred() => return Err(error),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Selects the first client whose node answers that it is healthy. `heartbeat` is the last one of `current_index`.
async fn probe_clients(
    clients: Vec<(usize, Client)>,
    current_index: usize,
    heartbeat: Heartbeat,
    options: SubscriptionOptions,
) -> ProbeResult {
    let silence_timeout = options.silence_timeout;
    let mut responses = FuturesUnordered::new();
    for (index, client) in clients {
        responses.push(async move { (index, limit_duration(silence_timeout, client.get_status()).await) });
    }
    let has_timed_out =
        heartbeat.state == NodeState::Ready && Duration::from_millis(heartbeat.lag_ms) >= BLOCKED_TIMEOUT;
    let mut result = ProbeResult::Unhealthy;
    while let Some((index, response)) = responses.next().await {
        let Some(status) = response.ok().filter(|status| options.is_healthy(status.state, status.lag_ms)) else {
            continue;
        };
        if index != current_index {
            return ProbeResult::Healthy(index);
        }
        let has_damage = status.problems.iter().any(|problem| problem.kind == Problem::DAMAGED_MESSAGES_KIND);
        result = if has_timed_out && has_damage { ProbeResult::Damaged } else { ProbeResult::Healthy(index) };
    }
    result
}
