//! A subscription that reads from several nodes at once, and trusts none of them alone.

mod omissions;
mod start;
mod tally;

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use omissions::{AwaitedRecords, OMISSION_TIMEOUT};
pub use start::{SharedRange, fetch_confirmed_roster, fetch_shared_range, select_entries};
use tally::{Decision, Key, Tally};
use tokio::time::{Instant, sleep, sleep_until};

use crate::publish::MAX_RETRY_DELAY;
use crate::types::{Checkpoint, Delivery, Gap, Heartbeat, LastSeen};
use crate::{
    Client, Error, Event, RecordVerifier, Result, SignedRoster, Subscription, SubscriptionOptions, VerifyError,
};

/// A node is not read while its unconfirmed records, of about 1 KiB each, take this much memory.
const MAX_OPEN_SIZE: usize = 256 << 20;
/// For the progress past records that the filter skips, and for the check of unconfirmed records.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most values are deliveries")]
pub enum ConfirmedEvent {
    Delivery(Delivery),
    /// Messages that too few nodes can send.
    Gap(Gap),
    /// The checkpoint has advanced past records that the filter skips.
    Progress,
    /// The node at `url` fails, lags, or disagrees with the others. At most one of each kind is returned per 10 s.
    Warning {
        url: String,
        text: String,
    },
}

pub struct ConfirmedSubscription {
    confirmation_count: usize,
    options: SubscriptionOptions,
    checkpoint: Checkpoint,
    tally: Tally,
    nodes: Vec<Node>,
    reads: FuturesUnordered<BoxFuture<'static, Read>>,
    warnings: VecDeque<ConfirmedEvent>,
    maintenance_time: Instant,
}

struct Node {
    url: String,
    /// Present between two reads.
    reader: Option<Box<Reader>>,
    /// That of its stream at its last heartbeat.
    checkpoint: Checkpoint,
    awaited: AwaitedRecords,
    /// Why it is not read any more.
    failure: Option<String>,
    /// Indexed by [`WarningKind`].
    warning_times: [Option<Instant>; 3],
}

#[derive(Clone, Copy)]
enum WarningKind {
    Health,
    Disagreement,
    Removal,
}

struct Reader {
    client: Client,
    subscription: Subscription,
    verifier: RecordVerifier,
    needs_payload: bool,
}

/// The index of a node, its reader, and its next event or the reason to leave it.
type Read = (usize, Box<Reader>, std::result::Result<Event, String>);

impl ConfirmedSubscription {
    /// Follows the records after `checkpoint` that `confirmation_count` of `clients` send with a valid signature.
    ///
    /// Fewer lying nodes than that cannot add, alter or silently remove a record. They cannot delay one either if that many
    /// honest nodes are listed. To start at the oldest record, pass [`SharedRange::oldest`].
    pub fn new(
        clients: Vec<Client>,
        confirmation_count: usize,
        roster: &SignedRoster,
        mut checkpoint: Checkpoint,
        options: SubscriptionOptions,
    ) -> Result<Self> {
        check_confirmation_count(&clients, confirmation_count)?;
        checkpoint.federation.get_or_insert_with(|| hex::encode(roster.roster().federation.0));
        checkpoint.narrow_filter(&options.filter)?;
        let create_node = |client: Client| {
            let verifier = RecordVerifier::new(roster.clone());
            let verifier =
                verifier.map_err(|error| Error::InvalidArgument(format!("the roster is refused: {error}")))?;
            let stream_options = SubscriptionOptions { header: true, ..options.clone() };
            let subscription = Subscription::new(vec![client.clone()], checkpoint.clone(), stream_options);
            Ok(Node {
                url: client.url().to_owned(),
                reader: Some(Box::new(Reader { client, subscription, verifier, needs_payload: options.payload })),
                checkpoint: Checkpoint::default(),
                awaited: AwaitedRecords::default(),
                failure: None,
                warning_times: [None; 3],
            })
        };
        let nodes = clients.into_iter().map(create_node).collect::<Result<Vec<_>>>()?;
        Ok(Self {
            tally: Tally::new(nodes.len(), confirmation_count, checkpoint.clone()),
            confirmation_count,
            options,
            checkpoint,
            nodes,
            reads: FuturesUnordered::new(),
            warnings: VecDeque::new(),
            maintenance_time: Instant::now(),
        })
    }

    /// Contains every delivery and gap returned so far.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Returns the next event. Cancel-safe. Fails when a record cannot be confirmed, or too few nodes are left.
    pub async fn next_event(&mut self) -> Result<ConfirmedEvent> {
        loop {
            if let Some(event) = self.take_event()? {
                return Ok(event);
            }
            if Instant::now() >= self.maintenance_time {
                self.maintenance_time = Instant::now() + MAINTENANCE_INTERVAL;
                self.await_open_records();
                if self.advance_past_skipped() {
                    return Ok(ConfirmedEvent::Progress);
                }
            }
            for (index, node) in self.nodes.iter_mut().enumerate() {
                if let Some(mut reader) = node.reader.take_if(|_| self.tally.get_open_size(index) < MAX_OPEN_SIZE) {
                    let read = async move {
                        let result = reader.read_event().await;
                        (index, reader, result)
                    };
                    self.reads.push(read.boxed());
                }
            }
            tokio::select! {
                Some(read) = self.reads.next() => self.handle_read(read),
                () = sleep_until(self.maintenance_time) => {}
            }
        }
    }

    fn take_event(&mut self) -> Result<Option<ConfirmedEvent>> {
        loop {
            if let Some(warning) = self.warnings.pop_front() {
                return Ok(Some(warning));
            }
            match self.tally.take_decision() {
                Some(Decision::Delivery(mut delivery)) => {
                    delivery.header.take_if(|_| !self.options.header);
                    // It is unsigned, and only a liar sets it on this stream.
                    delivery.leaves_filter = false;
                    self.checkpoint.advance(delivery.sender_id, delivery.get_origin_seq());
                    return Ok(Some(ConfirmedEvent::Delivery(delivery)));
                }
                Some(Decision::Gap(gap)) => {
                    self.checkpoint.advance(gap.sender_id, gap.last_seq);
                    return Ok(Some(ConfirmedEvent::Gap(gap)));
                }
                Some(Decision::Absent { key, node_indexes }) => self.await_record(key, &node_indexes),
                Some(Decision::Contradicted { key, node_indexes }) => {
                    self.nodes.iter_mut().for_each(|node| node.awaited.remove(key));
                    for index in node_indexes {
                        let text =
                            format!("has a record or gap at {} that the other nodes do not have", describe_key(key));
                        self.add_warning(index, WarningKind::Disagreement, text);
                    }
                }
                Some(Decision::Undecidable { key, node_indexes }) => {
                    let [senders, deniers] = node_indexes.map(|indexes| {
                        Vec::from_iter(indexes.into_iter().map(|index| self.nodes[index].url.as_str())).join(", ")
                    });
                    return Err(Error::Unconfirmed(format!(
                        "the record at {} cannot get {} confirmations: [{senders}] sent it, or another with that seq, \
                         and [{deniers}] omitted it; list further nodes",
                        describe_key(key),
                        self.confirmation_count
                    )));
                }
                None => return self.check_node_count().map(|()| None),
            }
        }
    }

    fn check_node_count(&self) -> Result<()> {
        let failures = self.nodes.iter().filter_map(|node| Some((&node.url, node.failure.as_ref()?)));
        if self.nodes.len() - failures.clone().count() >= self.confirmation_count {
            return Ok(());
        }
        let failures = Vec::from_iter(failures.map(|(url, failure)| format!("{url} {failure}"))).join("; ");
        Err(Error::Unconfirmed(format!("fewer than {} nodes are left: {failures}", self.confirmation_count)))
    }

    fn handle_read(&mut self, (index, reader, result): Read) {
        let (node, now) = (&mut self.nodes[index], Instant::now());
        let omitted_key = match result {
            Err(failure) => {
                node.failure = Some(failure.clone());
                self.add_warning(index, WarningKind::Removal, format!("{failure}; it is not read any more"));
                if self.check_node_count().is_ok() {
                    self.tally.remove_node(index);
                }
                return;
            }
            Ok(Event::Delivery(delivery)) => {
                let omitted_key = node.awaited.record_range(
                    now,
                    delivery.sender_id,
                    delivery.get_origin_seq(),
                    delivery.get_origin_seq(),
                );
                self.tally.add_delivery(index, delivery);
                omitted_key
            }
            Ok(Event::Gap(gap)) => {
                let omitted_key = node.awaited.record_range(now, gap.sender_id, gap.first_seq, gap.last_seq);
                self.tally.add_gap(index, gap);
                omitted_key
            }
            Ok(Event::Heartbeat(Heartbeat { state, lag_ms })) => {
                node.checkpoint.clone_from(reader.subscription.checkpoint());
                if !self.options.is_healthy(state, lag_ms) {
                    node.awaited.restart_timeout(now);
                    self.add_warning(index, WarningKind::Health, format!("is behind (state {})", state.as_str()));
                } else if let Some(key) = node.awaited.take_overdue(now) {
                    let text = format!(
                        "omits the record at {}: it reports no lag {OMISSION_TIMEOUT:?} after another node has sent it",
                        describe_key(key)
                    );
                    self.add_warning(index, WarningKind::Disagreement, text);
                }
                None
            }
            Ok(Event::Disconnected { error, .. }) => {
                self.add_warning(index, WarningKind::Health, format!("has failed: {error}; reconnecting"));
                None
            }
            Ok(Event::Connected { .. }) => {
                node.awaited.restart_timeout(now);
                None
            }
            Ok(Event::Alias(_)) => None,
        };
        // The tally decides whether an open record exists.
        if let Some(key) = omitted_key.filter(|&(sender_id, seq)| self.checkpoint.contains(sender_id, seq)) {
            self.report_omission(index, key);
        }
        self.nodes[index].reader = Some(reader);
    }

    /// Expects a confirmed record from the nodes that have not sent it.
    fn await_record(&mut self, key: Key, node_indexes: &[usize]) {
        for &index in node_indexes {
            if !self.tally.has_passed(index, key) {
                self.nodes[index].awaited.insert(Instant::now(), key);
            } else if !self.tally.is_in_gap(index, key) {
                self.report_omission(index, key);
            }
        }
    }

    /// Expects each unconfirmed record from the other nodes, unless those are enough to contradict it.
    fn await_open_records(&mut self) {
        for (key, node_indexes) in self.tally.list_open_records() {
            if node_indexes.len() < self.confirmation_count {
                let indexes = node_indexes.into_iter().filter(|&index| !self.tally.has_passed(index, key));
                indexes.for_each(|index| self.nodes[index].awaited.insert(Instant::now(), key));
            }
        }
    }

    /// Advances the checkpoint as far as the streams of enough nodes, up to each sender's first open record.
    fn advance_past_skipped(&mut self) -> bool {
        let passed = select_entries(self.nodes.iter().map(|node| &node.checkpoint), self.confirmation_count);
        let mut has_advanced = false;
        for LastSeen { sender_id, seq, .. } in passed.entries() {
            if !self.checkpoint.may_contain(sender_id, seq) && self.tally.try_skip_through((sender_id, seq)) {
                self.checkpoint.advance(sender_id, seq);
                has_advanced = true;
            }
        }
        has_advanced
    }

    fn report_omission(&mut self, index: usize, key: Key) {
        let text =
            format!("omits the record at {}, which {} nodes confirm", describe_key(key), self.confirmation_count);
        self.add_warning(index, WarningKind::Disagreement, text);
    }

    fn add_warning(&mut self, index: usize, kind: WarningKind, text: String) {
        let (Node { url, warning_times, .. }, now) = (&mut self.nodes[index], Instant::now());
        if warning_times[kind as usize].is_none_or(|time| now >= time + OMISSION_TIMEOUT) {
            warning_times[kind as usize] = Some(now);
            self.warnings.push_back(ConfirmedEvent::Warning { url: url.clone(), text });
        }
    }
}

impl Reader {
    async fn read_event(&mut self) -> std::result::Result<Event, String> {
        let event = self.subscription.next_event().await.map_err(|error| format!("has failed: {error}"))?;
        if let Event::Delivery(delivery) = &event {
            let key = (delivery.sender_id, delivery.get_origin_seq());
            self.verify_delivery(delivery).await.map_err(|error| match error {
                VerifyError::Request(error) => {
                    format!("serves no roster for the record at {}: {error}", describe_key(key))
                }
                error => format!("alters the record at {}: {error}", describe_key(key)),
            })?;
        }
        Ok(event)
    }

    async fn verify_delivery(&mut self, delivery: &Delivery) -> std::result::Result<(), VerifyError> {
        if self.needs_payload && delivery.payload.is_none() {
            return Err(VerifyError::FieldMismatch("payload"));
        }
        loop {
            match self.verifier.verify_delivery(delivery) {
                Err(VerifyError::MissingRoster(_)) => {}
                result => return result,
            }
            match self.verifier.fetch_rosters(&self.client, delivery.get_origin_seq()).await {
                Err(VerifyError::Request(error)) if error.is_transient() => sleep(MAX_RETRY_DELAY).await,
                result => return result.and_then(|()| self.verifier.verify_delivery(delivery)),
            }
        }
    }
}

/// Refuses a node that is listed twice under one URL, and a count that the nodes cannot reach.
pub fn check_confirmation_count(clients: &[Client], confirmation_count: usize) -> Result<()> {
    let mut earlier_urls = std::collections::BTreeSet::new();
    if let Some(client) = clients.iter().find(|client| !earlier_urls.insert(client.url())) {
        return Err(Error::InvalidArgument(format!(
            "{} is listed twice, and can confirm a record only once",
            client.url()
        )));
    }
    if !(1..=clients.len()).contains(&confirmation_count) {
        let node_count = clients.len();
        return Err(Error::InvalidArgument(format!(
            "{confirmation_count} confirmations are outside the range 1 to {node_count}, the number of listed nodes"
        )));
    }
    Ok(())
}

fn describe_key((sender_id, seq): Key) -> String {
    format!("seq {seq} of member {sender_id}")
}
