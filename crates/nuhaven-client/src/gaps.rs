//! Asks other nodes for the messages of a gap that one node has recorded.

use std::collections::{BTreeSet, HashMap};

use futures_util::future::join_all;
use tokio::time::Instant;

use crate::stream::limit_duration;
use crate::types::{Alias, Checkpoint, Delivery, Gap, StreamLine};
use crate::{Client, Filter, Result, Start, StreamOptions, SubscriptionOptions};

pub struct GapSearchResult {
    pub gap: Gap,
    /// The lowest `seq` in `gap` that a healthy node may serve, and the index of its client.
    pub source: Option<(u64, usize)>,
    /// Whether a healthy node has recorded a gap up to the end of `gap`, and serves nothing in it.
    pub is_recorded: bool,
    /// The clients whose nodes were reachable and healthy.
    pub healthy_indexes: BTreeSet<usize>,
    /// For each unreachable client, when to ask it again. The delay equals the duration of its failed request, so a
    /// node that hangs takes at most half of the time of a stream with many gaps.
    pub retry_times: HashMap<usize, Instant>,
}

/// What one node has of a gap.
enum GapAnswer {
    /// The lowest `seq` that it may serve.
    Served(u64),
    Recorded,
    Missing,
    Unhealthy,
}

pub async fn search_gap(
    clients: Vec<(usize, Client)>,
    gap: Gap,
    checkpoint: Checkpoint,
    options: SubscriptionOptions,
) -> GapSearchResult {
    let start = Start::Checkpoint(checkpoint);
    let ask_node = async |client: &Client| {
        let request_time = Instant::now();
        let status = limit_duration(options.silence_timeout, client.get_status()).await;
        let status = status.map_err(|_| Instant::now() + request_time.elapsed())?;
        if !options.is_healthy(status.state, status.lag_ms) {
            return Ok(GapAnswer::Unhealthy);
        }
        Ok(match read_gap_answer(client, &start, &gap, &options.filter).await {
            Ok(answer) => answer,
            // After a transient error, the subscription's own retries decide.
            Err(error) if error.is_transient() => GapAnswer::Served(gap.first_seq),
            Err(_) => GapAnswer::Missing,
        })
    };
    let answers = join_all(clients.iter().map(|(_, client)| ask_node(client))).await;
    let (mut sources, mut is_recorded, mut retry_times) = (Vec::new(), false, HashMap::new());
    let mut healthy_indexes = BTreeSet::new();
    for (&(index, _), answer) in clients.iter().zip(answers) {
        if !matches!(answer, Ok(GapAnswer::Unhealthy) | Err(_)) {
            healthy_indexes.insert(index);
        }
        match answer {
            Ok(GapAnswer::Served(seq)) => sources.push((seq, index)),
            Ok(GapAnswer::Recorded) => is_recorded = true,
            Ok(GapAnswer::Missing | GapAnswer::Unhealthy) => {}
            Err(retry_time) => _ = retry_times.insert(index, retry_time),
        }
    }
    GapSearchResult { gap, source: sources.into_iter().min(), is_recorded, healthy_indexes, retry_times }
}

async fn read_gap_answer(client: &Client, start: &Start, gap: &Gap, filter: &Filter) -> Result<GapAnswer> {
    let filter = Filter { senders: vec![gap.sender.clone()], ..filter.clone() };
    let options = StreamOptions { payload: false, filter, accept_gap: true, ..StreamOptions::without_follow() };
    let (mut stream, seqs) = (client.stream_deliveries(start, options.clone()).await?, gap.first_seq..=gap.last_seq);
    while let Some(line) = stream.next_line().await? {
        match StreamLine::parse(line)? {
            // An alias counts, because after a gap over it the node would omit the record of the same update.
            StreamLine::Delivery(Delivery { seq, .. }) | StreamLine::Alias(Alias { seq, .. })
                if seqs.contains(&seq) =>
            {
                return Ok(GapAnswer::Served(seq));
            }
            StreamLine::Gap(other) if (other.first_seq..=other.last_seq).contains(&gap.last_seq) => {
                return Ok(if stream.is_start_cursor(&other.cursor) {
                    GapAnswer::Missing
                } else {
                    GapAnswer::Recorded
                });
            }
            // The node has yet to deliver a message of the checkpoint, and may serve the gap after that.
            StreamLine::Error(problem) if problem.code == "recovering" => return Ok(GapAnswer::Served(gap.first_seq)),
            StreamLine::Error(problem) if problem.code == "pruned" => {
                stream = client.stream_deliveries(start, options.clone()).await?;
            }
            // Any other error line, such as `damaged`, is the node's answer, so it is no transient error.
            _ => {}
        }
    }
    Ok(GapAnswer::Missing)
}
