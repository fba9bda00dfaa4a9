//! The checkpoints of `--last` and `--no-follow`.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use nuhaven_client::types::{Checkpoint, LastSeen, NodeState, SEQ_INDEX_BITS};
use nuhaven_client::{Client, Filter, Start, StreamOptions};

use crate::output::print_diagnostic;
use crate::record::{get_cursor, get_seq_range};

/// Returns the checkpoint `record_count` matching records before the end of the log of the first node that answers.
pub async fn get_checkpoint(
    clients: &[Client],
    record_count: u64,
    filter: &Filter,
    with_aliases: bool,
) -> Result<Checkpoint> {
    let mut errors = Vec::new();
    for client in clients {
        match tokio::try_join!(warn_if_incomplete(client), read_checkpoint(client, record_count, filter, with_aliases))
        {
            Ok(((), checkpoint)) => return Ok(checkpoint),
            Err(error) => errors.push(error.to_string()),
        }
    }
    bail!(errors.join("\n"))
}

pub async fn warn_if_incomplete(client: &Client) -> Result<()> {
    let state = client.get_status().await?.state;
    if state != NodeState::Ready {
        print_diagnostic!("warning: the node's log may be incomplete (state {})", state.as_str());
    }
    Ok(())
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
