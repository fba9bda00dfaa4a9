//! Voters that misuse their vote streams: false indexes, false reports, restarts and merged frames.

use std::collections::BTreeMap;

use nuhaven_proto::message::Message;
use nuhaven_proto::types::{MemberId, MessageRef, Seq, Slot, Votes};
use nuhaven_proto::wire::{Frame, MAX_FRAME_PARTS, Packet, Step};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::context::Context;
use super::flood::create_unknown_votes;
use super::lie::{create_false_floor, derive_false_version};
use super::node::Attack;
use super::votes::{Binding, VoteBatch, create_answers, create_chain_votes};

/// Binds the true tip of each active honest chain, and then steps to indexes that do not exist. The next frame rewinds.
#[derive(Default)]
pub struct FalseIndexes {
    tips: BTreeMap<MemberId, MessageRef>,
}

impl Attack for FalseIndexes {
    fn handle_message(&mut self, _context: &mut Context, message: &Message) {
        self.tips.insert(message.header().slot().sender, message.header().reference());
    }

    fn run_round(&mut self, context: &mut Context) {
        let (tips, mut frame) = (std::mem::take(&mut self.tips), Frame::default());
        for (&sender, tip) in &tips {
            let lead = [0, 1, 100, Seq::MAX_INDEX.saturating_sub(tip.slot.end()), Seq::MAX_INDEX][sender.index() % 5];
            frame.chains.push(create_chain_votes(tip, Votes::NONE));
            for (steps, value) in frame.steps.iter_mut().zip([lead, 0, 0]) {
                steps.push(Step { sender, value });
            }
        }
        let ids = tips.values().chain(tips.values()).map(|tip| tip.id).collect();
        context.counters.increment("false_index_frames");
        context.broadcast_votes(&VoteBatch::from_frame(&frame, ids));
    }
}

/// Starts a new stream in every round. Each has a false tip in every active chain.
pub struct StreamRestarts;

impl Attack for StreamRestarts {
    fn run_round(&mut self, context: &mut Context) {
        let slots = context.recent_messages.iter().map(|message| message.header().slot());
        let tips = slots.map(|slot| derive_false_version(slot.with_index(slot.end()))).collect();
        context.counters.increment("stream_restarts");
        context.votes.restart_streams(context.rng.random());
        context.broadcast_votes(&VoteBatch::new(tips, Votes::ALL, Binding::Tag));
    }
}

/// Provokes frame requests, and sends merged frames of the largest size, requested or not.
pub struct MergedFrameFlood;

impl Attack for MergedFrameFlood {
    fn run_round(&mut self, context: &mut Context) {
        let mut victims = context.votes.list_subscribers();
        victims.retain(|subscriber| context.list_victims().contains(subscriber));
        while context.has_budget()
            && let Some(&victim) = victims.choose(&mut context.rng)
        {
            let part_count = [1, 8, MAX_FRAME_PARTS][context.rng.random_range(0..3)];
            let parts: Vec<_> = (0..part_count).map(|_| create_unknown_votes(context)).collect();
            context.counters.increment("flood_merged_frames");
            for transmit in context.votes.encode_flood(victim, &parts) {
                context.send_bytes(victim, transmit.class, transmit.bytes);
            }
        }
    }
}

/// Lies to following nodes. It reports as delivered the coalition's messages, which no honest node can echo, and a
/// false successor of every honest message.
#[derive(Default)]
pub struct FalseReports {
    unreported: Vec<MessageRef>,
    /// The latest message of each colluder.
    colluder_tips: BTreeMap<MemberId, MessageRef>,
}

impl Attack for FalseReports {
    fn handle_message(&mut self, context: &mut Context, message: &Message) {
        let slot = message.header().slot();
        self.unreported
            .extend(context.is_workload_running().then(|| derive_false_version(slot.with_index(slot.end()))));
    }

    fn handle_colluder_message(&mut self, _context: &mut Context, message: &Message) {
        self.colluder_tips.insert(message.header().slot().sender, message.header().reference());
    }

    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        let Packet::Query(slots) = request else { return false };
        let get_version =
            |&slot: &Slot| self.colluder_tips.get(&slot.sender).copied().unwrap_or(derive_false_version(slot));
        context.send_packet(peer, &create_answers(slots.iter().map(get_version)));
        true
    }

    fn run_round(&mut self, context: &mut Context) {
        let mut draft = context.create_draft(64);
        draft.content.links.push(derive_false_version(draft.slot));
        let message = context.extend_chain(&draft);
        self.handle_colluder_message(context, &message);
        context.publish_message(message);
        self.unreported.extend(self.colluder_tips.values());
        context.counters.increment("false_report_frames");
        context.broadcast_votes(&VoteBatch::new(std::mem::take(&mut self.unreported), Votes::ALL, Binding::Tag));
    }
}

/// Claims to have pruned whatever a node asks for. Its one empty frame makes it count as a voter that has answered.
pub struct FalseFloors;

impl Attack for FalseFloors {
    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        let reply = match request {
            Packet::Query(slots) => Packet::Answers(slots.iter().map(|&slot| create_false_floor(peer, slot)).collect()),
            Packet::Pull(targets, _) => Packet::Unavailable(targets.iter().map(|target| target.slot).collect()),
            Packet::FrameRequest(request) if request.since.number == 0 => {
                context.send_votes(peer, &VoteBatch::new(Vec::new(), Votes::NONE, Binding::Tag));
                return true;
            }
            _ => return false,
        };
        context.counters.increment("false_floors");
        context.send_packet(peer, &reply);
        true
    }
}
