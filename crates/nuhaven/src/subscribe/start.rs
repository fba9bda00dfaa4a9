//! The checkpoints of `--last` and `--no-follow`.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, anyhow, ensure};
use futures_util::stream::{FuturesOrdered, FuturesUnordered, Stream, StreamExt};
use nuhaven_client::types::{Checkpoint, LastSeen, NodeMode, NodeState, SEQ_INDEX_BITS, Status};
use nuhaven_client::{Client, Filter, Start, StreamOptions, SubscriptionOptions};

use super::end::LogEnd;
use crate::output::print_diagnostic;
use crate::record::get_cursor;

const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The log in which `--last` has counted records.
pub struct CountedLog {
    client: Client,
    state: NodeState,
    end: Checkpoint,
    /// Covers the counted records, which may have been delivered after `end` was read.
    records: Checkpoint,
}

impl CountedLog {
    /// Returns the end of this log. Another node may lack the counted records, and may never deliver them.
    pub fn get_end(&self) -> LogEnd {
        let mut checkpoint = self.end.clone();
        self.records.entries().for_each(|LastSeen { sender_id, seq, .. }| checkpoint.advance(sender_id, seq));
        LogEnd { client: self.client.clone(), state: self.state, checkpoint }
    }

    /// Returns `checkpoint` with the records before `end` that the node has pruned since, or `None` if it lacks none.
    /// They no longer count among the last ones, unless the subscriber has returned an earlier record.
    pub async fn skip_pruned_records(&self, checkpoint: &Checkpoint) -> Option<Checkpoint> {
        let mut advanced = checkpoint.clone();
        for LastSeen { sender_id, seq, .. } in self.client.get_checkpoint(u64::MAX).await.ok()?.checkpoint.entries() {
            if let Some(end_seq) = self.end.get_last_seq(sender_id, seq) {
                advanced.advance(sender_id, seq.min(end_seq));
            }
        }
        (advanced != *checkpoint).then_some(advanced)
    }
}

pub fn is_pruned(error: &nuhaven_client::Error) -> bool {
    error.problem().is_some_and(|problem| problem.status == 410)
}

/// Returns the checkpoint `record_count` matching records before the end of the log of a node that is not recovering.
///
/// With `follow`, it takes the first healthy node to answer, because the subscriber skips whatever is published while
/// it waits for one. Otherwise it prefers the same node as [`get_end_checkpoint`].
pub async fn get_start_checkpoint(
    clients: &[Client],
    record_count: u64,
    filter: &Filter,
    with_aliases: bool,
    follow: bool,
) -> Result<(Checkpoint, CountedLog)> {
    let read_node = async |client: &Client| {
        let status = client.get_status().await?;
        if status.mode == NodeMode::Recovering {
            return Ok((status, None));
        }
        loop {
            let end = client.get_checkpoint(0).await?.checkpoint;
            let mut log =
                CountedLog { client: client.clone(), state: status.state, end, records: Checkpoint::default() };
            match read_checkpoint(&mut log, record_count, filter, with_aliases).await {
                Err(error) if is_pruned(&error) => {}
                result => return Ok((status, Some((result?, log)))),
            }
        }
    };
    let mut is_first_attempt = true;
    loop {
        let requests = clients.iter().map(&read_node);
        let responses = if follow {
            FuturesUnordered::from_iter(requests).left_stream()
        } else {
            FuturesOrdered::from_iter(requests).right_stream()
        };
        if let (state, Some(start)) = select_response(responses).await? {
            print_incomplete_warning(state);
            return Ok(start);
        }
        ensure!(follow, "the node is recovering, and --last counts from the end of its log; retry later");
        if std::mem::take(&mut is_first_attempt) {
            print_diagnostic!("waiting for the node's recovery, because --last counts from the end of its log");
        }
        tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
    }
}

/// Returns the end of one node's log. It prefers the first healthy one of `clients`.
pub async fn get_end_checkpoint(clients: &[Client]) -> Result<LogEnd> {
    let read_node = async |client: &Client| {
        let mut status = client.get_status().await?;
        let end = match client.get_checkpoint(0).await {
            Err(error) if error.problem().is_some_and(|problem| problem.code == "recovering") => {
                status.state = NodeState::Recovering;
                client.get_provisional_checkpoint().await
            }
            result => result,
        };
        let end = LogEnd { client: client.clone(), state: status.state, checkpoint: end?.checkpoint };
        Ok((status, end))
    };
    let responses: FuturesOrdered<_> = clients.iter().map(&read_node).collect();
    let (state, end) = select_response(responses).await?;
    print_incomplete_warning(state);
    Ok(end)
}

/// Returns the first response of a healthy node, and that of a recovering node only if no other answers.
async fn select_response<T>(mut responses: impl Stream<Item = Result<(Status, T)>> + Unpin) -> Result<(NodeState, T)> {
    let (mut errors, mut unhealthy_responses) = (Vec::new(), Vec::new());
    while let Some(response) = responses.next().await {
        match response {
            Ok((Status { state, lag_ms, .. }, value)) if SubscriptionOptions::default().is_healthy(state, lag_ms) => {
                return Ok((state, value));
            }
            Ok((Status { state, lag_ms, .. }, value)) => unhealthy_responses.push((state, lag_ms, value)),
            Err(error) => errors.push(error.to_string()),
        }
    }
    let best =
        unhealthy_responses.into_iter().min_by_key(|&(state, lag_ms, _)| (state == NodeState::Recovering, lag_ms));
    best.map(|(state, _, value)| (state, value)).ok_or_else(|| anyhow!(errors.join("\n")))
}

pub async fn warn_if_incomplete(client: &Client) -> Result<()> {
    let Status { state, lag_ms, .. } = client.get_status().await?;
    if state == NodeState::Ready && !SubscriptionOptions::default().is_healthy(state, lag_ms) {
        print_diagnostic!("warning: the node's log may be incomplete (lag {lag_ms} ms)");
    }
    print_incomplete_warning(state);
    Ok(())
}

fn print_incomplete_warning(state: NodeState) {
    if state != NodeState::Ready {
        print_diagnostic!("warning: the node's log may be incomplete (state {})", state.as_str());
    }
}

async fn read_checkpoint(
    CountedLog { client, end, records, .. }: &mut CountedLog,
    record_count: u64,
    filter: &Filter,
    with_aliases: bool,
) -> nuhaven_client::Result<Checkpoint> {
    if record_count == 0 {
        return Ok(end.clone());
    }
    let options = StreamOptions { payload: false, filter: filter.clone(), ..StreamOptions::without_follow() };
    let first_options = StreamOptions { aliases: Some(with_aliases), limit: Some(1), ..options.clone() };
    let first_line = client.stream_deliveries(&Start::Last(record_count), first_options).await?.next_event().await?;
    let Some(first_cursor) = first_line.as_ref().and_then(get_cursor) else { return Ok(end.clone()) };
    // Each incarnation is rewound to its first record from there on.
    let mut stream = client.stream_deliveries(&Start::After(first_cursor.to_owned()), options).await?;
    let (mut first_seqs, mut next_line) = (BTreeMap::new(), first_line);
    while let Some(line) = next_line {
        next_line = stream.next_event().await?;
        if let Some((sender_id, seqs)) = line.get_seq_range() {
            first_seqs.entry((sender_id, seqs.start() >> SEQ_INDEX_BITS)).or_insert(*seqs.start());
            records.advance(sender_id, *seqs.end());
        }
    }
    let mut checkpoint = Checkpoint::default();
    checkpoint.federation.clone_from(&end.federation);
    for LastSeen { sender_id, seq, .. } in end.entries() {
        match first_seqs.get(&(sender_id, seq >> SEQ_INDEX_BITS)) {
            None => checkpoint.advance(sender_id, seq),
            Some(first_seq) if first_seq.is_multiple_of(1 << SEQ_INDEX_BITS) => {}
            Some(first_seq) => checkpoint.advance(sender_id, seq.min(first_seq - 1)),
        }
    }
    Ok(checkpoint)
}
