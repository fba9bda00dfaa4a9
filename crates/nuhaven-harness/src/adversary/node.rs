//! The wrapper that places an [`Attack`] between an engine and the network.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use nuhaven_proto::engine::{Engine, Event, Output, Protocol};
use nuhaven_proto::message::Message;
use nuhaven_proto::types::{Class, MemberId, Now, SendQueues, Transmit};
use nuhaven_proto::wire::Packet;

use super::context::{Context, ROUND_INTERVAL};
use super::equivocate::Equivocations;
use super::withhold::Damage::{Truncated, Zeroed};
use super::{
    Behavior, carriers, equivocate, fences, flood, forge, imitate, lie, relay, shards, streams, tips, transport,
    withhold,
};

/// One attack. By default a node follows the network and answers probes, but casts no vote and relays nothing.
pub(super) trait Attack: Send {
    /// An offline node neither receives nor sends.
    fn is_offline(&self) -> bool {
        false
    }

    /// Sees every packet. Returns false to discard it.
    fn admit_packet(&mut self, _context: &mut Context, _peer: MemberId, _class: Class, _bytes: &Bytes) -> bool {
        true
    }

    /// Sees every received message of an honest sender.
    fn handle_message(&mut self, _context: &mut Context, _message: &Message) {}

    /// Sees every received message of a colluder.
    fn handle_colluder_message(&mut self, _context: &mut Context, _message: &Message) {}

    /// Returns true if the attack has dealt with `request`, which the engine then does not get.
    fn handle_request(&mut self, _context: &mut Context, _peer: MemberId, _request: &Packet) -> bool {
        false
    }

    /// Sends, delays or drops a packet of the engine.
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        context.send_unless_helpful(transmit);
    }

    /// Removes the packets that leave through another socket.
    fn divert_transmits(&mut self, _context: &Context, _transmits: &mut Vec<Transmit>) {}

    /// Runs once per [`ROUND_INTERVAL`] of the workload.
    fn run_round(&mut self, _context: &mut Context) {}

    /// Acts as the client of the engine, once per round.
    fn publish_messages(&mut self, _context: &mut Context, _engine: &mut Engine) {}
}

fn create_attack(attack: Behavior) -> Box<dyn Attack> {
    match attack {
        Behavior::Silent => Box::new(relay::Silent),
        Behavior::DropLate => Box::new(relay::DropLate),
        Behavior::DropSome => Box::new(relay::DropSome),
        Behavior::DropRepeat => Box::new(relay::DropAndRepeat::default()),
        Behavior::DelayAll => Box::new(relay::DelayAll),
        Behavior::DelayRead => Box::new(transport::SlowReader::default()),
        Behavior::EquivocateTwin => Box::new(equivocate::SecondHost::default()),
        Behavior::WithholdAll => Box::new(withhold::FirstEcho::new(withhold::Service::Nothing)),
        Behavior::WithholdHalf => Box::new(withhold::FirstEcho::new(withhold::Service::Half(&[Truncated, Zeroed]))),
        Behavior::ServeTruncated => {
            Box::new(withhold::FirstEcho::new_sole_holder(withhold::Service::Half(&[Truncated])))
        }
        Behavior::ServeZeroed => Box::new(withhold::FirstEcho::new_sole_holder(withhold::Service::Half(&[Zeroed]))),
        Behavior::WithholdSlow => Box::new(withhold::FirstEcho::new(withhold::Service::Slow)),
        Behavior::WithholdHeader => Box::new(withhold::FirstEcho::new(withhold::Service::Header)),
        Behavior::WithholdFragment => Box::new(transport::IncompletePackets),
        Behavior::WithholdSingle => Box::new(withhold::SingleRecipient),
        Behavior::WithholdPredict => Box::new(withhold::PredictedEcho::default()),
        Behavior::WithholdParent => Box::new(withhold::WithheldParent::default()),
        Behavior::WithholdPartial => Box::new(withhold::PartialSend),
        Behavior::WithholdCited => Box::new(withhold::OfflineOnceCited::default()),
        Behavior::LieSignature => Box::new(forge::ForgedSignatures),
        Behavior::LieMalleable => Box::new(forge::MalleableSignatures),
        Behavior::LieHeader => Box::new(forge::FalseHeaders),
        Behavior::LieEvidence => Box::new(forge::FalseEvidence),
        Behavior::LieCollision => Box::new(forge::IndexCollision::default()),
        Behavior::LieVotes => Box::new(lie::FalseVotes::default()),
        Behavior::LieFrontier => Box::new(lie::FalseFrontiers),
        Behavior::LieReplay => Box::new(lie::Replay::new(false)),
        Behavior::LieMalformed => Box::new(lie::Replay::new(true)),
        Behavior::LieDatagram => Box::new(transport::DatagramReplay::default()),
        Behavior::FloodQuota => Box::new(flood::QuotaFlood::default()),
        Behavior::FloodExcess => Box::new(flood::Flood(flood::publish_excess)),
        Behavior::FloodIncarnation => Box::new(flood::Flood(flood::publish_incarnation)),
        Behavior::FloodSubscribe => Box::new(flood::Flood(flood::send_subscription)),
        Behavior::FloodPull => Box::new(flood::Flood(flood::send_pull)),
        Behavior::FloodSnapshot => Box::new(flood::Flood(flood::send_snapshot_request)),
        Behavior::FloodVotes => Box::new(flood::Flood(flood::send_unknown_votes)),
        Behavior::FloodHandshake => Box::new(transport::HandshakeFlood),
        Behavior::DropReturn => Box::new(shards::ReturnToSender::default()),
        Behavior::DropOffers => Box::new(shards::DropOffers),
        Behavior::DelayShards => Box::new(shards::DelayShards),
        Behavior::LieShards => Box::new(shards::CorruptShards),
        Behavior::LieUnit => Box::new(shards::FalseUnits),
        Behavior::WithholdShards => Box::new(shards::TooFewShards),
        Behavior::FloodShards => Box::new(shards::ShardFlood::default()),
        Behavior::WithholdChains => Box::new(tips::ChainPerVoter::default()),
        Behavior::WithholdCommit => Box::new(tips::WithheldCommits::default()),
        Behavior::WithholdBurst => Box::new(tips::WithheldBursts::default()),
        Behavior::WithholdSelect => Box::new(withhold::SelectiveService::default()),
        Behavior::LieIndex => Box::new(streams::FalseIndexes::default()),
        Behavior::LieRestart => Box::new(streams::StreamRestarts),
        Behavior::LieReports => Box::new(streams::FalseReports::default()),
        Behavior::LieFloor => Box::new(streams::FalseFloors),
        Behavior::FloodImitate => Box::new(imitate::PublisherFlood::new(imitate::Pace::BudgetShare)),
        Behavior::FloodHub => Box::new(imitate::PublisherFlood::new(imitate::Pace::Quota)),
        Behavior::FloodBorrow => Box::new(imitate::PublisherFlood::new(imitate::Pace::Unlimited)),
        Behavior::FloodResend => Box::new(shards::ResendFlood::default()),
        Behavior::FloodMerged => Box::new(streams::MergedFrameFlood),
        Behavior::FloodAllowance => Box::new(flood::AllowanceFlood),
        Behavior::EquivocateCarrier => Box::new(carriers::CarriedEquivocation::default()),
        Behavior::LieOriginal => Box::new(carriers::ForgedOriginals),
        Behavior::LieCarrier => Box::new(carriers::FalseCarriers::default()),
        Behavior::LieRetired => Box::new(carriers::RetiredKeys::default()),
        Behavior::FloodCarrier => Box::new(flood::Flood(carriers::publish_carried_chain)),
        Behavior::WithholdProposal => Box::new(fences::UnservedProposals::default()),
        Behavior::LieFence => Box::new(fences::FalseReplies::default()),
        Behavior::LieStability => Box::new(fences::FalseStability),
        Behavior::FloodPrepare => Box::new(fences::FenceFlood::new(false)),
        Behavior::FloodAccept => Box::new(fences::FenceFlood::new(true)),
        Behavior::OverflowState => Box::new(flood::StateOverflow),
        Behavior::DropAll => Box::new(relay::DropAll),
        // The remaining equivocators act through `Equivocations`.
        _ => Box::new(relay::RelayOnly),
    }
}

pub(super) struct ByzantineNode {
    engine: Engine,
    engine_output: Output,
    decoded_messages: mpsc::Receiver<Message>,
    context: Context,
    attack: Box<dyn Attack>,
    equivocations: Equivocations,
    next_round: u64,
    next_round_time: Duration,
}

impl ByzantineNode {
    pub fn new(mut engine: Engine, mut context: Context) -> Self {
        let (observer, decoded_messages) = mpsc::channel();
        engine.observe_decoded_messages(observer);
        let coalition = &context.coalition;
        let get_quota = |member: &MemberId| {
            context.roster.members.get(member.index()).map_or(0, |member| member.quota.bytes_per_second)
        };
        let attacks =
            coalition.behavior.assign_attacks(&Vec::from_iter(coalition.members.iter().map(get_quota)), coalition.seed);
        let rank = coalition.members.binary_search(&context.own_id).expect("the coalition lists this node");
        let partners = coalition.members.iter().zip(&attacks).filter(|(_, attack)| **attack == attacks[rank]);
        context.partners = partners.map(|(&member, _)| member).collect();
        Self {
            engine,
            engine_output: Output::default(),
            decoded_messages,
            attack: create_attack(attacks[rank]),
            equivocations: Equivocations::new(coalition, &attacks, rank),
            context,
            next_round: 0,
            next_round_time: Duration::ZERO,
        }
    }

    /// `peer` has sent `message`, or is its sender.
    fn show_message(&mut self, peer: MemberId, message: Message) {
        let Self { context, attack, .. } = self;
        if context.is_colluder(message.header().slot().sender) {
            attack.handle_colluder_message(context, &message);
        } else if !context.is_colluder(peer) {
            attack.handle_message(context, &message);
            context.record_message(message);
        }
    }

    fn run_due_round(&mut self) {
        let context = &mut self.context;
        let round_micros = ROUND_INTERVAL.as_micros() as i64;
        let offset_micros = context.now.unix_micros.wrapping_sub(context.coalition.get_start_unix_micros()) as i64;
        let remaining_micros = round_micros - offset_micros.rem_euclid(round_micros);
        self.next_round_time = context.now.monotonic + Duration::from_micros(remaining_micros as u64);
        if context.is_workload_running() && context.get_round() >= self.next_round {
            self.next_round = context.get_round() + 1;
            context.refill_budget();
            self.equivocations.run_round(context);
            self.attack.run_round(context);
            self.attack.publish_messages(context, &mut self.engine);
        }
    }
}

impl Protocol for ByzantineNode {
    fn handle_packet(&mut self, now: Now, peer: MemberId, class: Class, bytes: Bytes) {
        let Self { context, attack, .. } = self;
        context.now = now;
        if attack.is_offline() || !attack.admit_packet(context, peer, class, &bytes) {
            return context.counters.increment("ignored_packets");
        }
        match class {
            Class::Vote | Class::Inject | Class::Shard => {}
            Class::Control => {
                let Some(packet) = Packet::decode(&bytes) else { return };
                context.handle_request(peer, &packet);
                if self.equivocations.handle_request(context, peer, &packet)
                    || attack.handle_request(context, peer, &packet)
                {
                    return;
                }
            }
            Class::Push | Class::Pull => {
                let Ok(message) = Message::decode(bytes.clone()) else { return };
                self.show_message(peer, message);
            }
        }
        self.engine.handle_packet(now, peer, class, bytes);
    }

    fn poll_output(&mut self, now: Now, queues: &dyn SendQueues, output: &mut Output) {
        self.context.now = now;
        if self.attack.is_offline() {
            return;
        }
        self.engine.poll_output(now, queues, &mut self.engine_output);
        while let Ok(message) = self.decoded_messages.try_recv() {
            self.show_message(message.header().slot().sender, message);
        }
        for event in self.engine_output.events.drain(..) {
            match &event {
                Event::RosterChanged(_) => self.context.update_roster(&self.engine),
                Event::Delivered(header) if header.slot().sender == self.context.own_id => {
                    self.context.last_record = Some(header.to_detached());
                }
                _ => {}
            }
            output.events.push(event);
        }
        for transmit in self.engine_output.transmits.drain(..) {
            self.attack.filter_transmit(&mut self.context, transmit);
        }
        self.run_due_round();
        self.context.drain_transmits(&mut output.transmits);
        self.attack.divert_transmits(&self.context, &mut output.transmits);
    }

    fn next_deadline(&self) -> Duration {
        if self.attack.is_offline() {
            return self.context.now.monotonic + Duration::from_secs(1);
        }
        self.engine.next_deadline().min(self.next_round_time).min(self.context.get_next_send_time())
    }

    fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }
}
