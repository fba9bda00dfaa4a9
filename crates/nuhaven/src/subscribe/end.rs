//! The position at which `--no-follow` exits.

use std::collections::VecDeque;

use nuhaven_client::types::{Checkpoint, LastSeen, NodeState};
use nuhaven_client::{Client, Start, StreamOptions, SubscriptionOptions};

use super::start::is_pruned;

/// The checkpoint of the whole log of one node.
pub struct LogEnd {
    pub client: Client,
    pub state: NodeState,
    pub checkpoint: Checkpoint,
}

/// The part of a [`LogEnd`] that a subscriber lacks.
pub struct Remainder {
    pub end: LogEnd,
    unseen_entries: VecDeque<LastSeen>,
    /// A record below an `ancestors` mark that the mark does not cover.
    forked_record: Option<(u16, u64)>,
}

impl Remainder {
    pub fn new(end: LogEnd) -> Self {
        Self { unseen_entries: end.checkpoint.entries().collect(), forked_record: None, end }
    }

    /// Returns whether `checkpoint` has the whole log, provided that its marks cover all earlier updates of their senders.
    pub fn may_be_empty(&mut self, checkpoint: &Checkpoint) -> bool {
        while self.unseen_entries.front().is_some_and(|entry| checkpoint.may_contain(entry.sender_id, entry.seq)) {
            self.unseen_entries.pop_front();
        }
        self.forked_record.take_if(|&mut (sender_id, seq)| checkpoint.contains(sender_id, seq));
        self.unseen_entries.is_empty() && self.forked_record.is_none()
    }

    /// Lets the node confirm [`Self::may_be_empty`], and adds its marks to `checkpoint`.
    ///
    /// Fails if the node never gets a marked update. After any other error, the next run gets the marks and any forked record.
    pub async fn confirm_empty(
        &mut self,
        checkpoint: &mut Checkpoint,
        options: &SubscriptionOptions,
    ) -> nuhaven_client::Result<bool> {
        let end = &self.end.checkpoint;
        let senders = Vec::from_iter(checkpoint.entries().map(|entry| entry.sender_id));
        // A checkpoint gets a new filter only after a node has accepted it.
        if (checkpoint.filter() == &options.filter || end.entries().next().is_none())
            && senders.is_sorted_by(|first, second| first < second)
            && end.entries().all(|entry| checkpoint.contains(entry.sender_id, entry.seq))
        {
            return Ok(true);
        }
        let filter = &options.filter;
        let options = StreamOptions {
            accept_gap: options.accept_gap,
            payload: false,
            limit: Some(1),
            ancestors: true,
            filter: filter.clone(),
            ..StreamOptions::without_follow()
        };
        let start = Start::Checkpoint(checkpoint.clone());
        let Ok(mut stream) = self.end.client.stream_deliveries(&start, options).await else { return Ok(true) };
        if checkpoint.narrow_filter(filter).is_err() {
            return Ok(true);
        }
        while let Some(line) =
            stream.next_event().await.or_else(|error| if is_pruned(&error) { Err(error) } else { Ok(None) })?
        {
            if let Some((sender_id, seqs)) = line.get_seq_range() {
                self.forked_record =
                    Some((sender_id, *seqs.end())).filter(|&(sender_id, seq)| end.contains(sender_id, seq));
                break;
            }
            checkpoint.add_line(&line);
        }
        Ok(self.forked_record.is_none())
    }
}
