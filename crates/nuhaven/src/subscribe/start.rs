//! The checkpoints of `--last` and `--no-follow`.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, bail};
use nuhaven_client::types::{Checkpoint, LastSeen, NodeState, SEQ_INDEX_BITS, Status};
use nuhaven_client::{Client, Filter, Start, StreamOptions, SubscriptionOptions};

use crate::output::print_diagnostic;
use crate::record::{get_cursor, get_seq_range};

const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the checkpoint `record_count` matching records before the end of a node's log, and that node's state.
///
/// It prefers the first healthy node, and uses a recovering one only if no other answers.
pub async fn get_checkpoint(
    clients: &[Client],
    record_count: u64,
    filter: &Filter,
    with_aliases: bool,
) -> Result<(Checkpoint, NodeState)> {
    let (mut errors, mut unhealthy_clients) = (Vec::new(), Vec::new());
    for client in clients {
        match client.get_status().await {
            Ok(Status { state, lag_ms, .. }) if !SubscriptionOptions::default().is_healthy(state, lag_ms) => {
                unhealthy_clients.push((state, lag_ms, client));
            }
            Ok(Status { state, .. }) => match read_checkpoint(client, record_count, filter, with_aliases).await {
                Ok(checkpoint) => return Ok((checkpoint, state)),
                Err(error) => errors.push(error.to_string()),
            },
            Err(error) => errors.push(error.to_string()),
        }
    }
    unhealthy_clients.sort_by_key(|&(state, lag_ms, _)| (state == NodeState::Recovering, lag_ms));
    let Some(&(state, _, client)) = unhealthy_clients.first() else { bail!(errors.join("\n")) };
    print_incomplete_warning(state);
    Ok((read_checkpoint(client, record_count, filter, with_aliases).await?, state))
}

/// Returns when a node is not recovering, or when none answers.
pub async fn wait_for_recovery(clients: &[Client]) {
    for attempt_index in 0.. {
        let mut is_any_recovering = false;
        for client in clients {
            match client.get_status().await {
                Ok(status) if status.state != NodeState::Recovering => return,
                response => is_any_recovering |= response.is_ok(),
            }
        }
        if !is_any_recovering {
            return;
        }
        if attempt_index == 0 {
            print_diagnostic!("waiting for the node's recovery, because --last counts from the end of its log");
        }
        tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
    }
}

pub async fn warn_if_incomplete(client: &Client) -> Result<()> {
    let state = client.get_status().await?.state;
    if state != NodeState::Ready {
        print_incomplete_warning(state);
    }
    Ok(())
}

fn print_incomplete_warning(state: NodeState) {
    print_diagnostic!("warning: the node's log may be incomplete (state {})", state.as_str());
}

async fn read_checkpoint(
    client: &Client,
    record_count: u64,
    filter: &Filter,
    with_aliases: bool,
) -> Result<Checkpoint> {
    let end = client.get_checkpoint(0).await?.checkpoint;
    if record_count == 0 {
        return Ok(end);
    }
    let options = StreamOptions { follow: false, payload: false, filter: filter.clone(), ..StreamOptions::default() };
    let first_options = StreamOptions { aliases: Some(with_aliases), limit: Some(1), ..options.clone() };
    let first_line = client.stream_deliveries(&Start::Last(record_count), first_options).await?.next_event().await?;
    let Some(first_cursor) = first_line.as_ref().and_then(get_cursor) else { return Ok(end) };
    // Each incarnation is rewound to its first record from there on. That includes aliases, because a node omits a
    // message if the checkpoint contains its alias.
    let mut stream = client.stream_deliveries(&Start::After(first_cursor.to_owned()), options).await?;
    let (mut first_seqs, mut next_line) = (BTreeMap::new(), first_line);
    while let Some(line) = next_line {
        next_line = stream.next_event().await?;
        if let Some((sender_id, seqs)) = get_seq_range(&line) {
            first_seqs.entry((sender_id, seqs.start() >> SEQ_INDEX_BITS)).or_insert(*seqs.start());
        }
    }
    let mut checkpoint = Checkpoint::default();
    checkpoint.federation.clone_from(&end.federation);
    for LastSeen { sender_id, seq } in end.entries() {
        match first_seqs.get(&(sender_id, seq >> SEQ_INDEX_BITS)) {
            None => checkpoint.advance(sender_id, seq),
            Some(first_seq) if first_seq.is_multiple_of(1 << SEQ_INDEX_BITS) => {}
            Some(first_seq) => checkpoint.advance(sender_id, seq.min(first_seq - 1)),
        }
    }
    Ok(checkpoint)
}
