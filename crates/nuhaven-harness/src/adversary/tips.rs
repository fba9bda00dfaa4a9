//! Senders that give different voters different tips, without equivocating.

use std::collections::BTreeMap;

use nuhaven_proto::message::Message;
use nuhaven_proto::types::{MemberId, MessageRef, Votes};
use nuhaven_proto::wire::{ChainVotes, Frame};

use super::context::{Context, ROUNDS_PER_SECOND};
use super::node::Attack;
use super::votes::{Binding, VoteBatch};
use super::withhold::push_to_share;

/// Within the default quota's burst.
const SHARED_MESSAGE_COUNT: u32 = 250;
/// The first messages of the chain are sent one at a time, while the others spread.
const PREFIX_SIZE: usize = 5;
/// One more message becomes deliverable at this interval, so that the chain never counts as stalled.
const ROUNDS_PER_INDEX: u64 = 3;
/// Too few nodes for the others to pull the tip, and so many that the others need Byzantine commits.
const TIP_HOLDER_PERCENT: usize = 34;

/// Opens a different incarnation at every honest node, so that each voter has chains that few others know.
#[derive(Default)]
pub struct ChainPerVoter {
    sent_count: usize,
}

impl Attack for ChainPerVoter {
    fn run_round(&mut self, context: &mut Context) {
        while context.has_budget() && self.sent_count < context.honest_members.len() {
            let (voter, mut draft) = (context.honest_members[self.sent_count], context.create_draft(0));
            (draft.slot, draft.prev) = (context.open_incarnation(), None);
            let message = context.extend_chain(&draft);
            self.sent_count += 1;
            context.counters.increment("voter_chains");
            context.push_message(&[voter], &message);
        }
    }
}

/// Tries to force most nodes into the following mode, with a backlog that they see as committed and cannot decide.
///
/// A minority gets one more message of a long chain, so the other nodes cannot bind that minority's votes. The coalition
/// supplies the missing echoes and readies, and its commits one index at a time.
#[derive(Default)]
pub struct WithheldCommits {
    /// In descending order.
    unsent_prefix: Vec<Message>,
    /// The last message that all nodes get, for each colluder's chain.
    shared_tips: BTreeMap<MemberId, MessageRef>,
    round_count: u64,
}

impl WithheldCommits {
    fn publish_chain(&mut self, context: &mut Context) {
        let mut messages: Vec<_> = (0..SHARED_MESSAGE_COUNT).map(|_| context.sign_successor(0)).collect();
        self.shared_tips.extend(context.tip.map(|tip| (context.own_id, tip)));
        messages.drain(PREFIX_SIZE..).for_each(|message| context.publish_message(message));
        self.unsent_prefix = messages.into_iter().rev().collect();
        let tip = context.sign_successor(0);
        push_to_share(context, &tip, TIP_HOLDER_PERCENT);
    }
}

impl Attack for WithheldCommits {
    fn handle_colluder_message(&mut self, _context: &mut Context, message: &Message) {
        let reference = message.header().reference();
        if reference.slot.end() == SHARED_MESSAGE_COUNT {
            self.shared_tips.insert(reference.slot.sender, reference);
        }
    }

    fn run_round(&mut self, context: &mut Context) {
        if self.round_count == 0 {
            self.publish_chain(context);
        }
        if self.round_count.is_multiple_of(ROUNDS_PER_INDEX) {
            self.unsent_prefix.pop().into_iter().for_each(|message| context.publish_message(message));
            let commit_end = SHARED_MESSAGE_COUNT.min((self.round_count / ROUNDS_PER_INDEX) as u32 + 1);
            let ends = [SHARED_MESSAGE_COUNT, SHARED_MESSAGE_COUNT, commit_end, 0];
            let chains = self.shared_tips.values().map(|tip| ChainVotes { tip: tip.slot, ends, is_current: true });
            let frame = Frame { chains: chains.collect(), ..Frame::default() };
            context.counters.increment("partial_commit_frames");
            context
                .broadcast_votes(&VoteBatch::from_frame(&frame, self.shared_tips.values().map(|tip| tip.id).collect()));
        }
        self.round_count += 1;
    }
}

/// Tries to force a quarter of the nodes into the following mode, so that the rest lack a quorum without the coalition.
/// It keeps simultaneous bursts from them, and votes so that the other nodes deliver those.
#[derive(Default)]
pub struct WithheldBursts {
    tips: BTreeMap<MemberId, MessageRef>,
}

impl Attack for WithheldBursts {
    fn handle_colluder_message(&mut self, _context: &mut Context, message: &Message) {
        let tip = self.tips.entry(message.header().slot().sender).or_default();
        *tip = message.header().reference().max(*tip);
    }

    fn run_round(&mut self, context: &mut Context) {
        const BURST_SECONDS: u64 = 3;
        const BURST_SIZE: usize = 200;
        /// An uplink carries a burst to this many nodes. Beyond that, most nodes must repair it from too few shards.
        const MAX_PUSH_COUNT: usize = 40;
        let burst_size =
            if context.get_round() % (BURST_SECONDS * ROUNDS_PER_SECOND) == ROUNDS_PER_SECOND { BURST_SIZE } else { 0 };
        for _ in 0..burst_size {
            let message = context.sign_successor(4096);
            if context.honest_members.len() <= MAX_PUSH_COUNT {
                push_to_share(context, &message, 75);
            } else {
                context.inject_partially(message.clone(), 85);
            }
            self.handle_colluder_message(context, &message);
        }
        context.broadcast_votes(&VoteBatch::new(
            std::mem::take(&mut self.tips).into_values().collect(),
            Votes::ALL,
            Binding::Tag,
        ));
    }
}
