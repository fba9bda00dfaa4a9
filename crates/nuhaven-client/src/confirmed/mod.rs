//! A subscription that reads from several nodes at once, and trusts none of them alone.

mod omissions;
mod reader;
mod start;
mod tally;

use std::collections::{HashMap, VecDeque};
use std::task::{Context, Poll};
use std::{future::poll_fn, sync::Arc, time::Duration};

use futures_util::StreamExt;
use jiff::Timestamp;
use reader::{Failure, Line, Lines, Reader};
pub use start::{SharedRange, collect_responses, fetch_confirmed_roster, fetch_shared_range, select_entries};
use tally::{Decision, Key, Limits, Statement, TIMEOUT_TICKS, Tally};
use tokio::time::{Instant, sleep_until};

use crate::publish::compute_retry_delay;
use crate::stream::MAX_LINE_SIZE;
use crate::types::{Checkpoint, Delivery, Gap, Heartbeat, LastSeen, Problem, SEQ_INDEX_BITS};
use crate::{Client, Error, RecordVerifier, Result, SignedRoster, StreamOptions, SubscriptionOptions};

const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Twice the lag that a healthy node may have.
const NODE_TIMEOUT: Duration = TICK_INTERVAL.saturating_mul(TIMEOUT_TICKS as u32);
/// A warning may quote what a liar has sent.
const MAX_WARNING_SIZE: usize = 1024;

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most values are deliveries")]
pub enum ConfirmedEvent {
    /// Its `seq` is the signed one, so it has no `origin_seq`. Only `cursor` and `delivered_at` are a single node's.
    Delivery(Delivery),
    /// Messages that too few nodes can send. It has no `cursor`.
    Gap(Gap),
    /// The checkpoint has changed without a record, as it does past those that the filter skips.
    Progress,
    /// The node at `url` fails, lags, or disagrees with the others. At most one of each kind is returned per 10 s.
    Warning { url: String, text: String },
}

pub struct ConfirmedSubscription {
    confirmation_count: usize,
    options: SubscriptionOptions,
    checkpoint: Checkpoint,
    /// Whether it has started without a checkpoint. What a node prunes before its first stream is then no error.
    is_first_run: bool,
    /// Whether `checkpoint` has the filter. A liar accepts any filter, so that waits for the first decision.
    has_filter: bool,
    /// Whether `checkpoint` has skipped records since the last [`ConfirmedEvent::Progress`].
    has_skipped: bool,
    tally: Tally,
    nodes: Vec<Node>,
    /// From the trusted roster and from verified records. The name in a gap line is one node's statement.
    sender_names: HashMap<u16, String>,
    /// They precede the tally's next decision.
    decisions: VecDeque<Decision>,
    warnings: VecDeque<ConfirmedEvent>,
    tick_time: Instant,
}

struct Node {
    reader: Reader,
    /// `Err` says why the node is not read any more.
    lines: std::result::Result<Lines, String>,
    /// Its refusal of a mark of the checkpoint, since the last confirmed record. It may accept a later checkpoint.
    refusal: Option<String>,
    /// The bytes that were read. The node with the fewest is read first, so a flood of one node delays no other.
    read_size: usize,
    /// Failures since its last line.
    failure_count: u32,
    /// Whether it has sent a line, which shows that its URL is correct.
    has_answered: bool,
    /// Indexed by [`WarningKind`].
    warning_times: [Option<Instant>; 4],
}

#[derive(Clone, Copy)]
enum WarningKind {
    Health,
    Omission,
    Contradiction,
    Removal,
}

impl ConfirmedSubscription {
    /// Follows the records after `checkpoint` that `confirmation_count` of `clients` send with a valid signature.
    ///
    /// Fewer lying nodes than that cannot add, alter or silently remove a record. They cannot delay one either if that many
    /// honest nodes have it. Without a saved checkpoint, use [`Self::start_at`].
    pub fn new(
        clients: Vec<Client>,
        confirmation_count: usize,
        roster: &SignedRoster,
        mut checkpoint: Checkpoint,
        options: SubscriptionOptions,
    ) -> Result<Self> {
        check_confirmation_count(&clients, confirmation_count)?;
        checkpoint.federation.get_or_insert_with(|| hex::encode(roster.roster().federation.0));
        checkpoint.check_filter(&options.filter)?;
        let create_node = |client: Client| {
            let verifier = RecordVerifier::new(roster.clone());
            let verifier =
                verifier.map_err(|error| Error::InvalidArgument(format!("the roster is refused: {error}")))?;
            let reader = Reader { client, verifier: Arc::new(verifier.into()) };
            let lines = Ok(futures_util::stream::pending().boxed());
            Ok(Node {
                reader,
                lines,
                refusal: None,
                read_size: 0,
                failure_count: 0,
                has_answered: false,
                warning_times: [None; 4],
            })
        };
        let nodes = clients.into_iter().map(create_node).collect::<Result<Vec<_>>>()?;
        let mut subscription = Self {
            tally: Tally::new(
                nodes.len(),
                confirmation_count,
                checkpoint.clone(),
                options.accept_gap,
                Limits::default(),
            ),
            confirmation_count,
            options,
            checkpoint,
            is_first_run: false,
            has_filter: false,
            has_skipped: false,
            nodes,
            sender_names: (0..).zip(roster.roster().members.iter().map(|member| member.name.clone())).collect(),
            decisions: VecDeque::new(),
            warnings: VecDeque::new(),
            tick_time: Instant::now(),
        };
        subscription.open_streams();
        Ok(subscription)
    }

    /// Like [`Self::new`], but starts at the oldest record that enough nodes retain.
    ///
    /// The part of `range.oldest` that is beyond `range.pruned` yields gaps, as does what the nodes prune meanwhile.
    pub fn start_at(
        clients: Vec<Client>,
        confirmation_count: usize,
        roster: &SignedRoster,
        range: &SharedRange,
        options: SubscriptionOptions,
    ) -> Result<Self> {
        let mut subscription = Self::new(clients, confirmation_count, roster, range.oldest.clone(), options)?;
        subscription.is_first_run = true;
        subscription.open_streams();
        let federation = std::mem::replace(&mut subscription.checkpoint, range.pruned.clone()).federation;
        subscription.checkpoint.federation = federation;
        let Self { options: SubscriptionOptions { filter, .. }, sender_names, decisions, .. } = &mut subscription;
        for LastSeen { sender_id, seq, .. } in range.oldest.entries() {
            let pruned_seq = range.pruned.get_last_seq(sender_id, seq);
            let first_seq = pruned_seq.map_or(seq >> SEQ_INDEX_BITS << SEQ_INDEX_BITS, |seq| seq.saturating_add(1));
            let is_selected = filter.senders.is_empty()
                || sender_names.get(&sender_id).is_none_or(|name| filter.senders.contains(name));
            let last = (sender_id, seq);
            let decision = if is_selected { Decision::Gap { first_seq, last } } else { Decision::Skip(last) };
            decisions.extend((pruned_seq < Some(seq)).then_some(decision));
        }
        Ok(subscription)
    }

    /// Contains every delivery and gap returned so far, and no other match.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Returns the next event. Cancel-safe. Fails for good when a record cannot be confirmed, or too few nodes are left.
    ///
    /// Without `accept_gap`, the error has status 410 if a record cannot be confirmed because nodes have pruned it.
    pub async fn next_event(&mut self) -> Result<ConfirmedEvent> {
        loop {
            if let Some(event) = self.take_event()? {
                return Ok(event);
            }
            let tick_time = self.tick_time;
            if Instant::now() >= tick_time {
                self.tick_time = Instant::now() + TICK_INTERVAL;
                self.tally.handle_tick(Timestamp::now().as_microsecond().try_into().unwrap_or_default());
                if std::mem::take(&mut self.has_skipped) {
                    return Ok(ConfirmedEvent::Progress);
                }
                continue;
            }
            tokio::select! {
                biased;
                (index, result) = poll_fn(|context| self.poll_line(context)) => match result {
                    Ok(line) => self.handle_line(index, line),
                    Err(failure) => self.handle_failure(index, failure),
                },
                () = sleep_until(tick_time) => {}
            }
        }
    }

    fn take_event(&mut self) -> Result<Option<ConfirmedEvent>> {
        loop {
            if let Some(warning) = self.warnings.pop_front() {
                return Ok(Some(warning));
            }
            let Some(decision) = self.decisions.pop_front().or_else(|| self.tally.take_decision()) else {
                return self.check_node_count().map(|()| None);
            };
            if let Some(error) = self.convert_failure(&decision) {
                self.decisions.push_front(decision);
                return Err(self.check_node_count().err().unwrap_or(error));
            }
            if !self.has_filter && matches!(decision, Decision::Delivery(_) | Decision::Gap { .. } | Decision::Skip(_))
            {
                self.decisions.push_front(decision);
                self.checkpoint.narrow_filter(&self.options.filter)?;
                self.has_filter = true;
                return Ok(Some(ConfirmedEvent::Progress));
            }
            if let Some(event) = self.apply_decision(decision) {
                return Ok(Some(event));
            }
        }
    }

    fn apply_decision(&mut self, decision: Decision) -> Option<ConfirmedEvent> {
        match decision {
            Decision::Delivery(mut delivery) => {
                self.nodes.iter_mut().for_each(|node| node.refusal = None);
                delivery.header.take_if(|_| !self.options.header);
                self.checkpoint.advance(delivery.sender_id, delivery.seq);
                return Some(ConfirmedEvent::Delivery(delivery));
            }
            Decision::Gap { first_seq, last: (sender_id, last_seq) } => {
                self.checkpoint.advance(sender_id, last_seq);
                let sender =
                    self.sender_names.get(&sender_id).cloned().unwrap_or_else(|| format!("member {sender_id}"));
                return Some(ConfirmedEvent::Gap(Gap {
                    cursor: String::new(),
                    sender,
                    sender_id,
                    first_seq,
                    last_seq,
                }));
            }
            Decision::Skip((sender_id, seq)) => {
                self.checkpoint.advance(sender_id, seq);
                self.has_skipped = true;
            }
            Decision::Contradicted { key, node_index } => {
                let text = format!("has a record at or before {} that the other nodes do not have", describe_key(key));
                self.add_warning(node_index, WarningKind::Contradiction, text);
            }
            Decision::Overdue { key, is_interrupted: true, node_index } => {
                let text = format!("was disconnected before it sent the record at {}", describe_key(key));
                self.add_warning(node_index, WarningKind::Omission, text);
            }
            Decision::Overdue { key, is_interrupted: false, node_index } => {
                let key = describe_key(key);
                let text = format!("omits the record at {key}, or is behind: others sent it {NODE_TIMEOUT:?} ago");
                self.add_warning(node_index, WarningKind::Omission, text);
            }
            Decision::Overflow { node_index } => {
                let max_count = Limits::default().range_count;
                self.remove_node(
                    node_index,
                    format!("has over {max_count} gaps and checkpoint entries that others lack"),
                );
            }
            Decision::Restart { node_index } => self.open_stream(node_index, false, Duration::ZERO),
            Decision::Pruned { .. } | Decision::Undecidable { .. } => unreachable!("convert_failure returns an error"),
        }
        None
    }

    fn convert_failure(&self, decision: &Decision) -> Option<Error> {
        let list_urls = |indexes: &[usize]| {
            Vec::from_iter(indexes.iter().map(|&index| self.nodes[index].reader.client.url())).join(", ")
        };
        let describe =
            |key| format!("the record at {} cannot get {} confirmations", describe_key(key), self.confirmation_count);
        match decision {
            Decision::Pruned { key, node_indexes } => {
                let detail = format!("{}: [{}] pruned it", describe(*key), list_urls(node_indexes));
                let problem =
                    Problem { title: "Gone".into(), status: 410, code: "pruned".into(), detail, ..Problem::default() };
                Some(Error::Refused(Box::new(problem)))
            }
            Decision::Undecidable { key, node_indexes: [senders, deniers] } => Some(Error::Unconfirmed(format!(
                "{}: [{}] sent it, or another with that seq, and [{}] omitted it; list further nodes",
                describe(*key),
                list_urls(senders),
                list_urls(deniers)
            ))),
            _ => None,
        }
    }

    fn check_node_count(&self) -> Result<()> {
        let failures = (self.nodes.iter())
            .filter_map(|node| Some((node.reader.client.url(), node.lines.as_ref().err().or(node.refusal.as_ref())?)));
        if self.nodes.len() - failures.clone().count() >= self.confirmation_count {
            return Ok(());
        }
        let failures = Vec::from_iter(failures.map(|(url, failure)| format!("{url} {failure}"))).join("; ");
        Err(Error::Unconfirmed(format!("fewer than {} nodes are left: {failures}", self.confirmation_count)))
    }

    fn poll_line(&mut self, context: &mut Context<'_>) -> Poll<(usize, std::result::Result<Line, Failure>)> {
        let mut indexes = Vec::from_iter((0..self.nodes.len()).filter(|&index| self.tally.should_read(index)));
        indexes.sort_unstable_by_key(|&index| self.nodes[index].read_size);
        for index in indexes {
            if let Ok(lines) = &mut self.nodes[index].lines
                && let Poll::Ready(result) = lines.poll_next_unpin(context)
            {
                return Poll::Ready((index, result.unwrap_or(Err(Error::StreamClosed.into()))));
            }
        }
        Poll::Pending
    }

    fn handle_line(&mut self, index: usize, Line { size, statements, heartbeat }: Line) {
        // A node that had nothing to send gets no more credit than one line.
        let min_read_size = self.nodes[index].read_size.saturating_sub(MAX_LINE_SIZE);
        self.nodes.iter_mut().for_each(|node| node.read_size = node.read_size.max(min_read_size));
        let node = &mut self.nodes[index];
        (node.read_size, node.failure_count, node.has_answered) = (node.read_size + size, 0, true);
        for statement in statements {
            if let Statement::Record(record) = &statement {
                self.sender_names.entry(record.delivery.sender_id).or_insert_with(|| record.delivery.sender.clone());
            }
            self.tally.add_statement(index, statement);
        }
        if let Some(Heartbeat { state, lag_ms }) = heartbeat
            && !self.options.is_healthy(state, lag_ms)
        {
            self.add_warning(index, WarningKind::Health, format!("is behind (state {})", state.as_str()));
        }
    }

    fn handle_failure(&mut self, index: usize, failure: Failure) {
        let node = &mut self.nodes[index];
        let error = match failure {
            Failure::Request(error) => error,
            Failure::Lie(text) => return self.remove_node(index, text),
        };
        let delay = compute_retry_delay(node.failure_count);
        node.failure_count = node.failure_count.saturating_add(1);
        let pruned = error.problem().filter(|problem| problem.status == 410);
        // The other nodes may confirm what this one has pruned, and it can confirm what follows.
        // A 410 without `oldest_cursor` is about a mark, for which `accept_gap` gives no gap.
        if pruned.is_some_and(|problem| problem.oldest_cursor.is_some()) {
            self.open_stream(index, true, delay);
        } else if pruned.is_some() || error.is_transient() || error.is_missing_proxy_route() && node.has_answered {
            if pruned.is_some() {
                node.refusal = Some(format!("has failed: {error}"));
            }
            self.add_warning(index, WarningKind::Health, format!("has failed: {error}; reconnecting"));
            self.open_stream(index, false, delay);
        } else {
            self.remove_node(index, format!("has failed: {error}"));
        }
    }

    fn open_streams(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.open_stream(index, false, Duration::ZERO));
    }

    /// Every stream starts at the confirmed checkpoint, so the subscriber keeps no position that only one node has stated.
    fn open_stream(&mut self, index: usize, is_refused: bool, delay: Duration) {
        let SubscriptionOptions { payload, filter, silence_timeout, accept_gap, .. } = self.options.clone();
        let accept_gap = accept_gap || self.is_first_run && !self.nodes[index].has_answered;
        let options =
            StreamOptions { payload, filter, silence_timeout, accept_gap, header: true, ..Default::default() };
        if let Node { reader, lines: Ok(lines), .. } = &mut self.nodes[index] {
            *lines = reader.open_stream(self.checkpoint.clone(), options, is_refused, delay);
            self.tally.restart_stream(index);
        }
    }

    fn remove_node(&mut self, index: usize, failure: String) {
        self.add_warning(index, WarningKind::Removal, format!("{failure}; it is not read any more"));
        self.nodes[index].lines = Err(failure);
        if self.nodes.iter().filter(|node| node.lines.is_ok()).count() >= self.confirmation_count {
            self.tally.remove_node(index);
        }
    }

    fn add_warning(&mut self, index: usize, kind: WarningKind, mut text: String) {
        text.truncate(text.floor_char_boundary(MAX_WARNING_SIZE));
        let (Node { reader, warning_times, .. }, now) = (&mut self.nodes[index], Instant::now());
        if warning_times[kind as usize].is_none_or(|time| now >= time + NODE_TIMEOUT) {
            warning_times[kind as usize] = Some(now);
            self.warnings.push_back(ConfirmedEvent::Warning { url: reader.client.url().to_owned(), text });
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
