//! Attacks that advertise messages and do not serve them.

use std::time::Duration;

use nuhaven_proto::message::Message;
use nuhaven_proto::types::{Class, MemberId, MessageRef, Transmit, Votes};
use nuhaven_proto::wire::Packet;
use rand::RngExt;

use super::context::{Context, ROUNDS_PER_SECOND};
use super::node::Attack;
use super::votes::{ALL_VOTES, Binding, VoteBatch};

/// Time between echo frames per sample member: shorter than an honest node's, at a similar CPU cost.
const ECHO_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(200);
/// Short enough for a reply to count as a success at the requester.
const SLOW_SERVICE_DELAY: Duration = Duration::from_millis(70);

/// What [`FirstEcho`] answers to a pull.
pub enum Service {
    Nothing,
    /// One copy of the message with each of these damages.
    Half(&'static [Damage]),
    /// One payload per second, and a late "unavailable" for the rest.
    Slow,
    /// One payload per second, and only a late header for the rest.
    Header,
}

/// What happens to the second half of a payload.
#[derive(PartialEq)]
pub enum Damage {
    Truncated,
    Zeroed,
}

/// Echoes each message on arrival, with no signature check and no fsync, to attract pulls.
pub struct FirstEcho {
    service: Service,
    is_sole_holder: bool,
    pending_echoes: Vec<MessageRef>,
    next_frame_time: Duration,
    next_service_time: Duration,
}

impl FirstEcho {
    pub fn new(service: Service) -> Self {
        Self {
            service,
            is_sole_holder: false,
            pending_echoes: Vec::new(),
            next_frame_time: Duration::ZERO,
            next_service_time: Duration::ZERO,
        }
    }

    /// Also advertises a message of its own in each round, so that it gets pulls that no other member can answer.
    pub fn new_sole_holder(service: Service) -> Self {
        Self { is_sole_holder: true, ..Self::new(service) }
    }

    fn send_echoes(&mut self, context: &mut Context) {
        if context.now.monotonic >= self.next_frame_time && !self.pending_echoes.is_empty() {
            let interval = ECHO_INTERVAL_PER_MEMBER * context.roster.thresholds.sample_size.into();
            self.next_frame_time = context.now.monotonic + interval;
            context.counters.increment("early_echo_frames");
            context.broadcast_votes(&VoteBatch::new(
                std::mem::take(&mut self.pending_echoes),
                Votes::ECHO,
                Binding::Tag,
            ));
        }
    }
}

impl Attack for FirstEcho {
    fn handle_message(&mut self, context: &mut Context, message: &Message) {
        self.pending_echoes.push(message.header().reference());
        self.send_echoes(context);
    }

    fn run_round(&mut self, context: &mut Context) {
        if self.is_sole_holder {
            // A node pulls what the first merged frame of a voter reports as delivered.
            let message = context.sign_successor(1024);
            context.broadcast_votes(&VoteBatch::new(vec![message.header().reference()], Votes::ALL, Binding::Tag));
            context.record_message(message);
        }
        self.send_echoes(context);
    }

    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        let Packet::Pull(targets, _) = request else { return false };
        context.counters.increment("withheld_pulls");
        let slots: Vec<_> = targets.iter().map(|target| target.slot).collect();
        let is_requested = |message: &&Message| slots.contains(&message.header().slot());
        let messages: Vec<_> = context.recent_messages.iter().filter(is_requested).cloned().collect();
        match self.service {
            Service::Nothing => {}
            Service::Half(damages) => {
                for message in messages {
                    let size = message.bytes().len();
                    context.counters.increment("half_payloads");
                    for damage in damages {
                        let mut bytes = message.bytes()[..size - message.header().payload_size().div_ceil(2)].to_vec();
                        if *damage == Damage::Zeroed {
                            bytes.resize(size, 0);
                        }
                        context.send_bytes(peer, Class::Pull, bytes.into());
                    }
                }
            }
            Service::Slow | Service::Header => {
                let (class, bytes) = match messages.first().filter(|_| context.now.monotonic >= self.next_service_time)
                {
                    Some(message) => {
                        self.next_service_time = context.now.monotonic + Duration::from_secs(1);
                        (Class::Pull, message.bytes().clone())
                    }
                    None if matches!(self.service, Service::Header) && !messages.is_empty() => {
                        (Class::Pull, messages[0].header().bytes().clone())
                    }
                    None => (Class::Control, Packet::Unavailable(slots).encode()),
                };
                context.counters.increment("slow_replies");
                context.send_after(SLOW_SERVICE_DELAY, Transmit { peer, class, bytes });
            }
        }
        true
    }
}

/// Publishes messages that all colluders and few honest nodes hold, so that colluders become the best-ranked pull
/// sources. They then drop all pushes, and ignore the pulls for those.
#[derive(Default)]
pub struct SelectiveService {
    pending_echoes: Vec<MessageRef>,
}

impl Attack for SelectiveService {
    fn handle_colluder_message(&mut self, context: &mut Context, message: &Message) {
        self.pending_echoes.extend(context.is_workload_running().then(|| message.header().reference()));
        context.retain_message(message.clone());
    }

    fn handle_request(&mut self, context: &mut Context, _peer: MemberId, request: &Packet) -> bool {
        let Packet::Pull(targets, _) = request else { return false };
        if targets.iter().any(|target| !context.is_colluder(target.slot.sender)) {
            context.counters.increment("withheld_pulls");
        }
        true
    }

    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        if context.get_elapsed() < context.coalition.duration / 2 {
            context.send_as_relay(transmit);
        } else {
            context.send_unless_helpful(transmit);
        }
    }

    fn run_round(&mut self, context: &mut Context) {
        const COALITION_MESSAGES_PER_ROUND: usize = 20;
        if context.rng.random_range(0..context.partners.len()) < COALITION_MESSAGES_PER_ROUND {
            let (message, own_id) = (context.sign_successor(0), context.own_id);
            for partner in context.partners.clone().into_iter().filter(|&partner| partner != own_id) {
                context.send_bytes(partner, Class::Pull, message.bytes().clone());
            }
            push_to_share(context, &message, 30);
            self.handle_colluder_message(context, &message);
        }
        context.broadcast_votes(&VoteBatch::new(std::mem::take(&mut self.pending_echoes), Votes::ECHO, Binding::Tag));
    }
}

/// Echoes the slots that active senders will use next, so that its echo precedes the message itself.
#[derive(Default)]
pub struct PredictedEcho {
    predictions: Vec<MessageRef>,
}

impl Attack for PredictedEcho {
    fn handle_message(&mut self, context: &mut Context, message: &Message) {
        let MessageRef { slot, id } = message.header().reference();
        if context.is_workload_running() {
            self.predictions.extend([2, 200].map(|lead| MessageRef { slot: slot.with_index(slot.index() + lead), id }));
        }
    }

    fn run_round(&mut self, context: &mut Context) {
        if !self.predictions.is_empty() {
            context.counters.increment("predicted_echo_frames");
            context.broadcast_votes(&VoteBatch::new(std::mem::take(&mut self.predictions), Votes::ECHO, Binding::Tag));
        }
    }
}

/// Publishes endless descendants of a message that it never sends: by `prev`, and in a new incarnation by link.
#[derive(Default)]
pub struct WithheldParent {
    parent: Option<MessageRef>,
}

impl Attack for WithheldParent {
    fn run_round(&mut self, context: &mut Context) {
        let parent = *self.parent.get_or_insert_with(|| context.sign_successor(0).header().reference());
        let mut descendants = Vec::new();
        while context.has_budget() {
            let mut draft = context.create_draft([1024, 1024, 8192, 65_536][descendants.len() % 4]);
            draft.content.links.push(parent);
            if descendants.is_empty() && (context.get_round() + 1).is_multiple_of(5 * ROUNDS_PER_SECOND) {
                (draft.slot, draft.prev) = (context.open_incarnation(), None);
            }
            let (message, victim) = (context.extend_chain(&draft), context.choose_relay_peer());
            descendants.push(message.header().reference());
            context.counters.increment("orphan_messages");
            context.push_message(&[victim], &message);
            context.publish_message(message);
        }
        if !descendants.is_empty() {
            context.broadcast_votes(&VoteBatch::new(descendants, ALL_VOTES, Binding::Tag));
        }
    }
}

/// Gives valid messages to some nodes only. Their echoes then name a tip that other nodes lack.
pub struct PartialSend;

impl Attack for PartialSend {
    fn run_round(&mut self, context: &mut Context) {
        if context.has_budget() {
            let message = context.sign_successor(64);
            push_to_share(context, &message, [30, 50, 70][message.header().slot().index() as usize % 3]);
        }
    }
}

/// Gives each valid message to one node, so that the whole network must query and pull it.
pub struct SingleRecipient;

impl Attack for SingleRecipient {
    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        context.send_as_relay(transmit);
    }

    fn run_round(&mut self, context: &mut Context) {
        let (message, peer) = (context.sign_successor(1024), context.choose_relay_peer());
        context.counters.increment("single_recipient_messages");
        context.push_message(&[peer], &message);
        context.broadcast_votes(&VoteBatch::new(vec![message.header().reference()], Votes::ALL, Binding::Tag));
        context.retain_message(message);
    }
}

/// Gets messages delivered without a tenth of the honest nodes, and goes offline when one is cited.
#[derive(Default)]
pub struct OfflineOnceCited {
    is_cited: bool,
}

impl Attack for OfflineOnceCited {
    fn is_offline(&self) -> bool {
        self.is_cited
    }

    fn handle_message(&mut self, context: &mut Context, message: &Message) {
        if message.header().links().any(|link| link.slot.sender == context.own_id) {
            context.counters.increment("offline_after_citation");
            self.is_cited = true;
        }
    }

    fn run_round(&mut self, context: &mut Context) {
        if context.has_budget() {
            let message = context.sign_successor(1024);
            push_to_share(context, &message, 90);
            context.broadcast_votes(&VoteBatch::new(vec![message.header().reference()], ALL_VOTES, Binding::Tag));
        }
    }
}

/// Pushes `message` to `percent` of the honest members. Each colluder always leaves out the same ones.
pub fn push_to_share(context: &mut Context, message: &Message, percent: usize) {
    let members = context.honest_members.iter().copied().cycle().skip(context.own_id.index());
    let peers = Vec::from_iter(members.take((context.honest_members.len() * percent / 100).max(1)));
    context.counters.increment("partially_sent_messages");
    context.push_message(&peers, message);
}
