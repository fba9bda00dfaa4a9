//! What several nodes agree on before a confirmed subscription starts.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use nuhaven_proto::types::Seq;

use crate::stream::limit_duration;
use crate::types::{Checkpoint, LastSeen, SEQ_INDEX_BITS};
use crate::{Client, Error, Result, SignedRoster, StreamOptions};

/// The positions in the logs of the nodes that have answered.
#[derive(Default)]
pub struct SharedRange {
    /// Enough nodes have pruned everything up to it, so one of them is honest.
    pub pruned: Checkpoint,
    /// Enough nodes retain everything after it. It is beyond `pruned` only if fewer than `2K - 1` nodes have answered.
    pub oldest: Checkpoint,
    /// Enough nodes have delivered everything up to it.
    pub end: Checkpoint,
}

impl SharedRange {
    /// `starts` and `ends` have one checkpoint for each of at least `confirmation_count` nodes.
    pub(super) fn new(starts: &[Checkpoint], ends: &[Checkpoint], confirmation_count: usize) -> Self {
        let shared_end = select_entries(ends, confirmation_count);
        let oldest = select_entries(starts, starts.len() + 1 - confirmation_count);
        let mut range = Self { oldest: select_entries([&oldest, &shared_end], 2), ..Self::default() };
        range.skip_through(&select_entries([&select_entries(starts, confirmation_count), &range.oldest], 2));
        // An entry for carriers is a gap of single nodes, which the others never reach.
        for entry in shared_end.entries().filter(|entry| !Seq(entry.seq).is_carrier()) {
            range.end.advance(entry.sender_id, entry.seq);
        }
        range
    }

    /// Moves the start to at least `start`, without a gap.
    pub fn skip_through(&mut self, start: &Checkpoint) {
        for LastSeen { sender_id, seq, .. } in start.entries() {
            self.pruned.advance(sender_id, seq);
            self.oldest.advance(sender_id, seq);
        }
    }
}

/// Returns the roster that `confirmation_count` of `clients` have, for a subscriber that trusts no file.
pub async fn fetch_confirmed_roster(clients: &[Client], confirmation_count: usize) -> Result<SignedRoster> {
    let fetch_rosters = async |version| {
        let fetch_roster = async |client: &Client| {
            let roster = SignedRoster::decode(client.get_roster_file(version).await?);
            roster.map_err(|error| Error::InvalidResponse(error.to_string()))
        };
        collect_responses(clients, confirmation_count, fetch_roster).await
    };
    let find_confirmed = |rosters: &[SignedRoster]| {
        let count_copies = |roster: &SignedRoster| rosters.iter().filter(|other| other.hash() == roster.hash()).count();
        rosters.iter().find(|roster| count_copies(roster) >= confirmation_count && roster.verify().is_ok()).cloned()
    };
    let rosters = fetch_rosters(None).await?;
    if let Some(roster) = find_confirmed(&rosters) {
        return Ok(roster);
    }
    // A new version may be spreading.
    let mut versions = Vec::from_iter(rosters.iter().map(|roster| roster.roster().version));
    versions.sort_unstable();
    find_confirmed(&fetch_rosters(Some(versions[versions.len() - confirmation_count])).await?)
        .ok_or_else(|| Error::InvalidResponse(format!("no {confirmation_count} of the nodes have the same roster")))
}

pub async fn fetch_shared_range(clients: &[Client], confirmation_count: usize) -> Result<SharedRange> {
    let fetch_range = async |client: &Client| {
        Ok((client.get_checkpoint(u64::MAX).await?.checkpoint, client.get_checkpoint(0).await?.checkpoint))
    };
    let (starts, ends): (Vec<_>, Vec<_>) =
        collect_responses(clients, confirmation_count, fetch_range).await?.into_iter().unzip();
    Ok(SharedRange::new(&starts, &ends, confirmation_count))
}

/// Returns the checkpoint of the messages that at least `min_count` of `checkpoints` have entries for, without a federation.
pub fn select_entries<'a>(checkpoints: impl IntoIterator<Item = &'a Checkpoint>, min_count: usize) -> Checkpoint {
    let mut seqs_by_chain = BTreeMap::<_, Vec<_>>::new();
    for LastSeen { sender_id, seq, .. } in checkpoints.into_iter().flat_map(Checkpoint::entries) {
        seqs_by_chain.entry((sender_id, seq >> SEQ_INDEX_BITS)).or_default().push(seq);
    }
    let mut selected = Checkpoint::default();
    for ((sender_id, _), mut seqs) in seqs_by_chain.into_iter().filter(|(_, seqs)| seqs.len() >= min_count) {
        seqs.sort_unstable();
        selected.advance(sender_id, seqs[seqs.len() - min_count]);
    }
    selected
}

/// Waits for every node, but for the last ones only until they count as silent. Fails with fewer than `min_count` responses.
pub async fn collect_responses<T>(
    clients: &[Client],
    min_count: usize,
    request: impl AsyncFn(&Client) -> Result<T>,
) -> Result<Vec<T>> {
    let response_count = tokio::sync::watch::Sender::new(0);
    let send_request = async |client: &Client| {
        let mut receiver = response_count.subscribe();
        let silence = async {
            drop(receiver.wait_for(|&count| count >= min_count).await);
            limit_duration(StreamOptions::default().silence_timeout, std::future::pending()).await
        };
        let result = tokio::select! { result = request(client) => result, result = silence => result };
        response_count.send_modify(|count| *count += usize::from(result.is_ok()));
        result.map_err(|error| format!("{}: {error}", client.url()))
    };
    let (responses, errors): (Vec<_>, Vec<_>) =
        join_all(clients.iter().map(&send_request)).await.into_iter().partition(|result| result.is_ok());
    if responses.len() < min_count {
        let errors = Vec::from_iter(errors.into_iter().filter_map(|result| result.err())).join("; ");
        return Err(Error::Unconfirmed(format!("fewer than {min_count} nodes answer: {errors}")));
    }
    Ok(responses.into_iter().flatten().collect())
}
