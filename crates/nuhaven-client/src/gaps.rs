//! Asks other nodes for the messages of a gap that one node has recorded.

use std::collections::HashMap;

use futures_util::future::join_all;
use tokio::time::Instant;

use crate::stream::limit_duration;
use crate::types::{Checkpoint, Gap, StreamLine};
use crate::{Client, Filter, Result, Start, StreamOptions, SubscriptionOptions};

pub struct GapSearchResult {
    pub gap: Gap,
    /// The lowest `seq` in `gap` that a healthy node may serve, and the index of its client.
    pub source: Option<(u64, usize)>,
    /// For each unreachable client, when to ask it again. The delay equals the duration of its failed request, so a
    /// node that hangs takes at most half of the time of a stream with many gaps.
    pub retry_times: HashMap<usize, Instant>,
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
            return Ok(None);
        }
        // After a transient error, the subscription's own retries decide.
        let result = find_first_served_seq(client, &start, &gap, &options.filter).await;
        Ok(result.unwrap_or_else(|error| error.is_transient().then_some(gap.first_seq)))
    };
    let answers = join_all(clients.iter().map(|(_, client)| ask_node(client))).await;
    let (mut sources, mut retry_times) = (Vec::new(), HashMap::new());
    for (&(index, _), answer) in clients.iter().zip(answers) {
        match answer {
            Ok(seq) => sources.extend(seq.map(|seq| (seq, index))),
            Err(retry_time) => _ = retry_times.insert(index, retry_time),
        }
    }
    GapSearchResult { gap, source: sources.into_iter().min(), retry_times }
}

async fn find_first_served_seq(client: &Client, start: &Start, gap: &Gap, filter: &Filter) -> Result<Option<u64>> {
    let filter = Filter { senders: vec![gap.sender.clone()], ..filter.clone() };
    let options = StreamOptions { payload: false, filter, accept_gap: true, ..StreamOptions::without_follow() };
    let (mut stream, seqs) = (client.stream_deliveries(start, options).await?, gap.first_seq..=gap.last_seq);
    // An error line, such as `damaged`, is the node's answer, so it must not be returned as a transient error.
    while let Some(line) = stream.next_line().await? {
        match StreamLine::parse(line)? {
            StreamLine::Delivery(delivery) if seqs.contains(&delivery.seq) => return Ok(Some(delivery.seq)),
            StreamLine::Gap(other) if (other.first_seq..=other.last_seq).contains(&gap.last_seq) => break,
            _ => {}
        }
    }
    Ok(None)
}
