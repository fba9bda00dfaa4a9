//! The vote stream of one member of the node's sample.

use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::types::{MemberId, MessageRef, Slot, Votes};
use nuhaven_proto::wire::{
    Answer, ChainVotes, Frame, FrameRequest, MergedFrame, PendingSenders, Step, StreamKind, StreamPosition, TagKey,
};

use super::traffic::Traffic;

/// As in the engine.
const CHAINS_PER_PART: usize = 2048;

/// One more than the highest index with each of [`Votes::KINDS`].
type Ends = [u32; 4];

/// A message that the voter has not delivered.
struct OpenMessage {
    slot: Slot,
    vote_times: [Duration; 4],
}

#[derive(Clone, Copy, Default)]
struct ChainState {
    ends: Ends,
    /// The first frame that follows the last change.
    frame_number: u64,
}

#[derive(Default)]
pub struct Voter {
    open_messages: Vec<OpenMessage>,
    next_message: usize,
    /// Indexed by sender.
    chains: Vec<ChainState>,
    position: StreamPosition,
    pending: PendingSenders,
    /// `None` while the node does not subscribe.
    key: Option<TagKey>,
    delivered_count: u64,
}

impl Voter {
    pub fn new(member_count: usize) -> Self {
        let position = StreamPosition { number: 1, ..StreamPosition::default() };
        Self { chains: vec![ChainState::default(); member_count], position, ..Self::default() }
    }

    pub fn get_position(&self) -> Option<StreamPosition> {
        self.key.as_ref().map(|_| self.position)
    }

    pub fn unsubscribe(&mut self, kind: StreamKind) {
        self.key.take_if(|_| self.position.kind == kind);
    }

    /// Casts the votes that are due at `time`. Returns the changed senders in ascending order, with their former ends.
    fn cast_votes(&mut self, traffic: &Traffic, member: MemberId, time: Duration) -> Vec<(MemberId, Ends)> {
        let end = traffic.count_published(time);
        self.open_messages.extend((std::mem::replace(&mut self.next_message, end)..end).map(|index| OpenMessage {
            slot: traffic.messages[index].message.header().slot(),
            vote_times: traffic.get_vote_times(member, index),
        }));
        let mut changes = Vec::new();
        self.open_messages.retain(|&OpenMessage { slot, vote_times }| {
            let chain = &mut self.chains[slot.sender.index()];
            let former_ends = chain.ends;
            for (end, vote_time) in chain.ends.iter_mut().zip(vote_times) {
                if vote_time > time || *end < slot.index() {
                    break;
                }
                *end = slot.end().max(*end);
            }
            if chain.ends != former_ends {
                self.delivered_count += u64::from(chain.ends[3] - former_ends[3]);
                chain.frame_number = self.position.number + 1;
                changes.push((slot.sender, former_ends));
            }
            chain.ends[3] <= slot.index()
        });
        changes.sort_unstable();
        changes.dedup_by_key(|(sender, _)| *sender);
        changes
    }

    /// Returns the part of `ends` that the subscribed stream states.
    fn to_stream_ends(&self, ends: Ends) -> Ends {
        if self.position.kind == StreamKind::Votes { ends } else { [ends[3]; 4] }
    }

    fn get_tip(&self, traffic: &Traffic, sender: MemberId) -> Option<(MessageRef, Ends)> {
        let ends = self.to_stream_ends(self.chains[sender.index()].ends);
        Some((traffic.by_sender[sender.index()][ends[0].checked_sub(1)? as usize], ends))
    }

    /// Returns a frame with the votes that are due at `time`, if there are any and the node subscribes.
    pub fn build_frame(&mut self, traffic: &Traffic, member: MemberId, time: Duration) -> Option<Bytes> {
        let changes = self.cast_votes(traffic, member, time);
        let (key, mut frame, mut step_tags) = (self.key.as_ref()?, Frame::default(), Vec::new());
        for (sender, former_ends) in changes {
            let Some((tip, ends)) = self.get_tip(traffic, sender) else { continue };
            let former_ends = self.to_stream_ends(former_ends);
            if former_ends[0] == 0 {
                push_chain(&mut frame, key, tip, ends);
                continue;
            }
            if ends[0] > former_ends[0] {
                frame.steps[0].push(Step { sender, value: ends[0] - former_ends[0] - 1 });
                step_tags.push(key.compute_tag(&tip.id));
            }
            for kind in (1..3).filter(|&kind| self.position.kind == StreamKind::Votes && ends[kind] > former_ends[kind])
            {
                frame.steps[kind].push(Step { sender, value: ends[0] - ends[kind] });
            }
        }
        if frame == Frame::default() {
            return None;
        }
        self.position.number += 1;
        (frame.position, frame.delivered_count) = (self.position, self.delivered_count);
        frame.sent_at_ms = time.as_millis() as u16;
        frame.tags.append(&mut step_tags);
        Some(frame.encode_next(key.size(), &mut self.pending))
    }

    /// Subscribes the node, and returns the parts of its merged frame.
    pub fn handle_request(&mut self, traffic: &Traffic, request: &FrameRequest) -> Vec<MergedFrame> {
        let (key, since_number) = (TagKey::new(request.tag_seed, request.tag_size), request.since.number);
        (self.position.kind, self.key) = (request.since.kind, Some(key.clone()));
        let changed = (0..).zip(&self.chains).filter(|(_, chain)| chain.frame_number > since_number);
        let tips: Vec<_> = changed.filter_map(|(sender, _)| self.get_tip(traffic, MemberId(sender))).collect();
        let part_count = tips.len().div_ceil(CHAINS_PER_PART).max(1) as u8;
        let build_part = |part_index: u8| {
            let mut frame =
                Frame { position: self.position, delivered_count: self.delivered_count, ..Frame::default() };
            frame.snapshot = (part_index == 0 && self.position.kind == StreamKind::Votes).then(|| self.pending.clone());
            let tips = tips.iter().skip(usize::from(part_index) * CHAINS_PER_PART).take(CHAINS_PER_PART);
            tips.for_each(|&(tip, ends)| push_chain(&mut frame, &key, tip, ends));
            MergedFrame { since_number, part_index, part_count, frame: frame.encode(key.size()) }
        };
        (0..part_count).map(build_part).collect()
    }

    /// Returns the votes up to `slot`.
    pub fn answer_query(&self, traffic: &Traffic, slot: Slot) -> Answer {
        let mut votes = Vec::<(MessageRef, Votes)>::new();
        for (end, kind) in
            self.chains[slot.sender.index()].ends.into_iter().zip(Votes::KINDS).filter(|(end, _)| *end > 0)
        {
            let reference = traffic.by_sender[slot.sender.index()][end.min(slot.end()) as usize - 1];
            match votes.last_mut().filter(|(last, _)| *last == reference) {
                Some((_, kinds)) => *kinds |= kind,
                None => votes.push((reference, kind)),
            }
        }
        Answer { slot, votes, floor: None }
    }
}

fn push_chain(frame: &mut Frame, key: &TagKey, tip: MessageRef, ends: Ends) {
    frame.chains.push(ChainVotes { tip: tip.slot, ends, is_current: true });
    frame.tags.push(key.compute_tag(&tip.id));
}
