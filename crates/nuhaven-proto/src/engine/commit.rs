//! Group commit: decides when to sync the log, and releases what waited for a batch to become durable.

use std::collections::VecDeque;
use std::time::Duration;

use super::rate::Pacer;
use super::tally::{Handle, Voter};
use super::{Engine, Event, retry};
use crate::message::{Header, Message};
use crate::types::Votes;

const MAX_BATCHES_IN_FLIGHT: usize = 128;
/// Received messages that wait for the disk. The outbox limit bounds this node's own.
const MAX_UNSYNCED_BYTES: usize = 32 << 20;
/// A batch of this size is committed at once. Waiting would save few fsyncs, and hold more memory.
const FULL_BATCH_BYTES: usize = 1 << 20;

/// The fixed timeouts allow for commits that take this long.
const NOMINAL_COMMIT_TIME: Duration = Duration::from_millis(40);
const MAX_COMMIT_TIME: Duration = Duration::from_secs(2);
/// The number of batches in the moving average of the commit time.
const COMMIT_SAMPLE_COUNT: u32 = 16;

/// What must not leave the node before a batch is durable.
#[derive(Default)]
pub struct Batch {
    pub votes: Vec<(Handle, Votes)>,
    pub deliveries: Vec<(Handle, Header)>,
    pub own_messages: Vec<Handle>,
    /// A vote frame is sent when this batch is durable.
    ends_frame: bool,
    message_bytes: usize,
    committed_at: Duration,
}

#[derive(Default)]
pub struct Commits {
    pub open: Batch,
    /// The open batch has records other than votes.
    pub has_records: bool,
    /// A committed batch has votes that no frame is scheduled for.
    has_unframed_votes: bool,
    in_flight: VecDeque<(u64, Batch)>,
    /// The `message_bytes` of `open` and `in_flight`.
    unsynced_bytes: usize,
    /// Moving average of the time from the commit of a batch until it is durable.
    commit_time: Duration,
    pub last_committed: u64,
    pub last_durable: u64,
    /// The batch of the latest gap record.
    pub last_gap: u64,
    pub frame_pacer: Pacer,
    record_pacer: Pacer,
    publish_pacer: Pacer,
}

impl Commits {
    /// The number of the batch that makes everything appended so far durable.
    pub fn request_batch(&mut self) -> u64 {
        self.has_records = true;
        self.last_committed + 1
    }

    /// The number of the last batch that may hold a record other than a vote.
    pub fn last_used_batch(&self) -> u64 {
        self.last_committed + u64::from(self.has_records)
    }

    pub fn unsynced_deliveries(&self) -> impl Iterator<Item = &Header> {
        let batches = self.in_flight.iter().map(|(_, batch)| batch).chain([&self.open]);
        batches.flat_map(|batch| &batch.deliveries).map(|(_, header)| header)
    }

    /// Returns how much a slow disk adds to each vote. This node's disk stands in for those of its sample.
    pub fn get_disk_delay(&self) -> Duration {
        self.commit_time.saturating_sub(NOMINAL_COMMIT_TIME)
    }

    pub fn is_frame_due(&self, now: Duration) -> bool {
        self.needs_frame() && now >= self.frame_pacer.ready_at
    }

    fn needs_frame(&self) -> bool {
        self.has_unframed_votes || !self.open.votes.is_empty()
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        let is_releasable = self.in_flight.front().is_some_and(|(number, _)| *number <= self.last_durable);
        [
            is_releasable.then_some(Duration::ZERO),
            self.needs_frame().then_some(self.frame_pacer.ready_at),
            self.has_records.then_some(self.record_pacer.ready_at),
            (!self.open.own_messages.is_empty()).then_some(self.publish_pacer.ready_at),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// True while the disk is failed or several seconds behind. The node then takes no new input, which bounds the
    /// memory that waits for the disk.
    pub fn is_backlogged(&self) -> bool {
        self.in_flight.len() > MAX_BATCHES_IN_FLIGHT || self.unsynced_bytes > MAX_UNSYNCED_BYTES
    }

    /// True while writes that can be postponed must wait, so that they do not cause [`Self::is_backlogged`].
    pub fn is_congested(&self) -> bool {
        self.is_backlogged() || self.unsynced_bytes > MAX_UNSYNCED_BYTES / 2
    }

    /// Records that `message` was appended to the open batch.
    pub fn record_message(&mut self, message: &Message) {
        self.has_records = true;
        self.open.message_bytes += message.bytes().len();
        self.unsynced_bytes += message.bytes().len();
    }
}

impl Engine {
    pub(super) fn poll_commit(&mut self) {
        let (now, vote_interval, batch_interval) =
            (self.now, self.scale_to_load(self.vote_interval()), self.scale_to_load(self.get_batch_interval()));
        let commits = &mut self.commits;
        let ends_frame = commits.needs_frame() && commits.frame_pacer.try_start(now, vote_interval);
        let is_publish_due =
            !commits.open.own_messages.is_empty() && commits.publish_pacer.try_start(now, batch_interval);
        let is_record_due = commits.has_records
            && (now >= commits.record_pacer.ready_at || commits.open.message_bytes >= FULL_BATCH_BYTES);
        if !(ends_frame || is_publish_due || is_record_due) {
            return;
        }
        if ends_frame && self.ingest.pacer.ready_at > now {
            // The frame's own signature batch starts a new interval.
            self.ingest.pacer.ready_at = now + batch_interval;
        }
        // A commit for any reason postpones the next one for records alone.
        let record_interval = batch_interval * 13 / 4;
        if commits.has_records && !commits.record_pacer.try_start(now, record_interval) {
            commits.record_pacer.ready_at = now + record_interval;
        }
        let batch = Batch { ends_frame, committed_at: now, ..std::mem::take(&mut commits.open) };
        commits.has_unframed_votes = !ends_frame && (commits.has_unframed_votes || !batch.votes.is_empty());
        commits.has_records = false;
        commits.last_committed = self.storage.commit_batch();
        commits.in_flight.push_back((commits.last_committed, batch));
    }

    pub(super) fn release_durable_batches(&mut self) {
        let last_durable = self.commits.last_durable;
        while let Some((_, batch)) = self.commits.in_flight.pop_front_if(|(number, _)| *number <= last_durable) {
            self.commits.unsynced_bytes -= batch.message_bytes;
            let commit_time = (self.now - batch.committed_at).min(MAX_COMMIT_TIME);
            retry::update_queue_delay(&mut self.commits.commit_time, commit_time, COMMIT_SAMPLE_COUNT);
            for handle in batch.own_messages {
                if let Some(entry) = self.table.get_mut(handle) {
                    entry.is_unsynced = false;
                    self.table.mark_changed(handle);
                }
            }
            let voter = Voter::new(self.member_id, &self.sample, &self.old_samples);
            for (handle, votes) in batch.votes {
                if let Some(entry) = self.table.get_mut(handle) {
                    entry.durable_votes |= votes;
                    self.table.tallies.count_votes(handle, votes, &voter);
                    self.announcer.unsent.push((handle, votes));
                }
            }
            if batch.ends_frame {
                self.send_frames();
            }
            for (handle, header) in batch.deliveries {
                self.table[handle].is_delivery_durable = true;
                self.schedule_removal(handle);
                self.output.events.push(Event::Delivered(header));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::NodeKey;
    use crate::message::{Content, Draft};
    use crate::types::{Seq, Slot};

    #[test]
    fn input_stops_when_32_mib_wait_for_the_disk() {
        let content = Content { payload: vec![0; 64 << 10].into(), ..Content::default() };
        let draft = Draft { slot: Slot { seq: Seq::new(1, 1, 0), ..Slot::default() }, content, ..Draft::default() };
        let (message, mut commits) = (draft.sign(&NodeKey::from_seed([1; 32])).unwrap(), Commits::default());
        for expected in [(false, false), (true, false), (true, true)] {
            (0..200).for_each(|_| commits.record_message(&message));
            assert_eq!((commits.is_congested(), commits.is_backlogged()), expected);
        }
    }
}
