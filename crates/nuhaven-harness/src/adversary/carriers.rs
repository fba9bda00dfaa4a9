//! Senders that misuse carriers, and the keys that a roster has retired.

use std::collections::VecDeque;

use bytes::Bytes;
use nuhaven_proto::engine::Engine;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{CarrierDraft, Draft, Message, Prior};
use nuhaven_proto::types::{Class, MemberId, MessageRef, Seq, Slot, Votes};
use nuhaven_proto::wire::{FencePacket, FenceRequest};
use rand::RngExt;

use super::context::{Context, ROUNDS_PER_SECOND, derive_term};
use super::forge::corrupt_signature;
use super::lie::derive_false_version;
use super::node::Attack;
use super::votes::{ALL_VOTES, Binding, VoteBatch};
use super::withhold::push_to_share;

/// A higher term stops the echoes for a lower one, so each term gets the time of one delivery.
const ROUNDS_PER_TERM: u64 = 5;
const PAYLOAD_SIZE: usize = 64;

/// Returns the first original of a new term, which follows the update `prior`.
fn create_first_draft(context: &mut Context, prior: Option<MessageRef>) -> Draft {
    let (slot, prev) = (context.open_incarnation(), context.last_record.as_ref().map(|header| header.reference()));
    let prev = prev.filter(|prev| prev.slot < slot);
    let prior = Prior::Other(prior.filter(|prior| prior.slot < slot));
    Draft { slot, prev, prior, ..context.create_draft(PAYLOAD_SIZE) }
}

fn get_last_update(context: &Context) -> Option<MessageRef> {
    context.last_record.as_ref().map(|header| header.origin())
}

/// Signs a chain of carriers in a new term. Each item is an original and its `is_renumbered`.
fn sign_carriers(context: &mut Context, originals: &[(&Message, bool)]) -> Vec<Message> {
    let Draft { slot, mut prev, .. } = create_first_draft(context, None);
    let first_seq = Seq::new(slot.seq.roster_version(), slot.seq.term(), 0);
    let sign_carrier = |(index, &(original, is_renumbered))| {
        let carrier =
            context.sign_carrier(CarrierDraft { seq: first_seq.with_index(index), prev, is_renumbered, original });
        prev = Some(carrier.header().reference());
        context.tip = prev;
        carrier
    };
    (0..).zip(originals).map(sign_carrier).collect()
}

/// Casts every vote for the messages of all colluders.
#[derive(Default)]
struct CoalitionVotes {
    pending_versions: Vec<MessageRef>,
}

impl CoalitionVotes {
    fn add_message(&mut self, message: &Message) {
        self.pending_versions.push(message.header().reference());
    }

    fn publish_messages(&mut self, context: &mut Context, messages: Vec<Message>) {
        for message in messages {
            self.add_message(&message);
            context.publish_message(message);
        }
    }

    fn send_votes(&mut self, context: &mut Context) {
        if !self.pending_versions.is_empty() {
            let versions = std::mem::take(&mut self.pending_versions);
            context.broadcast_votes(&VoteBatch::new(versions, ALL_VOTES, Binding::TagAndId));
        }
    }
}

/// Signs carriers around originals that it has not signed. An invalid signature gets it banned by the receiver.
pub struct ForgedOriginals;

impl Attack for ForgedOriginals {
    fn run_round(&mut self, context: &mut Context) {
        let draft = create_first_draft(context, None);
        let original = context.extend_chain(&draft);
        let bytes = match (context.get_round() + u64::from(context.own_id.0)) % 3 {
            0 => corrupt_signature(original.bytes()),
            1 => {
                draft.sign(&NodeKey::from_seed(context.rng.random())).expect("it has just been signed").bytes().clone()
            }
            _ => return send_stolen_original(context),
        };
        let forged = Message::decode(bytes).expect("decoding ignores the signature");
        for carrier in sign_carriers(context, &[(&forged, context.get_round().is_multiple_of(2))]) {
            context.counters.increment("forged_originals");
            context.broadcast_votes(&VoteBatch::new(vec![carrier.header().reference()], Votes::ALL, Binding::TagAndId));
            context.publish_message(carrier);
        }
    }
}

/// Sends a validly signed carrier of this node around an authentic original of an honest member.
fn send_stolen_original(context: &mut Context) {
    const SIGNATURE_SIZE: usize = 64;
    const SENDER_RANGE: std::ops::Range<usize> = 81..83;
    let Some(original) = context.recent_messages.back().map(Message::to_original) else { return };
    let seq = Seq::new(context.roster.version.max(original.header().slot().seq.roster_version()), u32::MAX - 1, 0);
    let carrier = context.sign_carrier(CarrierDraft { seq, prev: None, is_renumbered: true, original: &original });
    let mut bytes = carrier.bytes().to_vec();
    bytes[SENDER_RANGE].copy_from_slice(&context.own_id.0.to_le_bytes());
    let id = blake3::hash(&bytes[SIGNATURE_SIZE..carrier.header().bytes().len()]);
    bytes[..SIGNATURE_SIZE].copy_from_slice(&context.key.sign(id.as_bytes()));
    let bytes = Bytes::from(bytes);
    for peer in context.recipients.clone() {
        context.counters.increment("stolen_originals");
        context.send_bytes(peer, Class::Push, bytes.clone());
    }
}

/// Signs carriers of its own originals, which nobody gets otherwise, in orders that no honest sender uses.
#[derive(Default)]
pub struct FalseCarriers {
    votes: CoalitionVotes,
}

impl FalseCarriers {
    fn sign_case(context: &mut Context, case: u64) -> Vec<Message> {
        let last_update = get_last_update(context);
        let prior = match case {
            0 | 1 => last_update.map(|update| derive_false_version(update.slot)),
            2 => context.tip.map(|tip| derive_false_version(tip.slot.with_index(tip.slot.end()))),
            _ => last_update,
        };
        let mut draft = create_first_draft(context, prior);
        if case == 3 {
            // It is below every recorded update, and after a steep step it may not keep its `seq`.
            let seq = Seq::new(1, 2 * context.get_round() as u32 + 1, 0);
            (draft.slot.seq, draft.prev, draft.prior) = (seq, None, Prior::Prev);
        }
        let first = context.sign_draft(&draft);
        if case == 3 {
            return sign_carriers(context, &[(&first, false)]);
        }
        context.tip = Some(first.header().reference());
        let [second, third] = [(); 2].map(|()| context.sign_successor(PAYLOAD_SIZE));
        draft.timestamp_micros += 1;
        let other_first = context.sign_draft(&draft);
        match case {
            0 => vec![first],
            1 | 2 => sign_carriers(context, &[(&first, false)]),
            4 => sign_carriers(context, &[(&second, false), (&third, false)]),
            5 => sign_carriers(context, &[(&first, true), (&third, true), (&second, true)]),
            6 => sign_carriers(
                context,
                &[(&first, false), (&first, true), (&second, true), (&first, false), (&third, false)],
            ),
            7 => sign_carriers(context, &[(&first, false), (&other_first, true)]),
            _ => sign_carriers(context, &[(&first, true), (&other_first, false), (&second, false)]),
        }
    }
}

impl Attack for FalseCarriers {
    fn handle_colluder_message(&mut self, _context: &mut Context, message: &Message) {
        self.votes.add_message(message);
    }

    fn run_round(&mut self, context: &mut Context) {
        const CASE_COUNT: u64 = 9;
        if context.get_round().is_multiple_of(ROUNDS_PER_TERM) {
            let case = (context.get_round() / ROUNDS_PER_TERM + u64::from(context.own_id.0)) % CASE_COUNT;
            let messages = Self::sign_case(context, case);
            context.counters.increment("false_carriers");
            self.votes.publish_messages(context, messages);
        }
        self.votes.send_votes(context);
    }
}

/// Gives an original to a part of the network, and later carries it or another one with its `origin_seq`, also across
/// roster changes. It sends no slot in two versions, so evidence arises only if a node pulls the second original.
#[derive(Default)]
pub struct CarriedEquivocation {
    /// The latest pairs of originals with one `origin_seq`, oldest first.
    pairs: VecDeque<[Message; 2]>,
    votes: CoalitionVotes,
}

impl Attack for CarriedEquivocation {
    fn handle_colluder_message(&mut self, _context: &mut Context, message: &Message) {
        self.votes.add_message(message);
    }

    fn run_round(&mut self, context: &mut Context) {
        const MAX_PAIR_COUNT: usize = 2;
        self.votes.send_votes(context);
        if !context.get_round().is_multiple_of(ROUNDS_PER_TERM) {
            return;
        }
        if self.pairs.is_empty() || context.rng.random_ratio(1, 3) {
            let mut draft = create_first_draft(context, get_last_update(context));
            let first = context.extend_chain(&draft);
            draft.timestamp_micros += 1;
            let percent = context.rng.random_range(20..=100);
            push_to_share(context, &first, percent);
            self.votes.add_message(&first);
            self.pairs.push_back([first, context.sign_draft(&draft)]);
            self.pairs.drain(..self.pairs.len().saturating_sub(MAX_PAIR_COUNT));
        } else {
            let pair = &self.pairs[context.rng.random_range(0..self.pairs.len())];
            // The attack saves the second originals for a roster change, unless the workload is about to end.
            let is_due = pair[0].header().slot().seq.roster_version() < context.roster.version
                || context.get_elapsed() > context.coalition.duration * 2 / 3;
            let original = (&pair[usize::from(is_due)], context.rng.random());
            let carriers = sign_carriers(context, &[original]);
            context.counters.increment("equivocating_carriers");
            self.votes.publish_messages(context, carriers);
        }
    }
}

/// Each carrier of one chain holds the first update of another chain, which every node would remember forever.
pub fn publish_carried_chain(context: &mut Context) {
    let mut draft = context.create_draft(0);
    let (version, index, prev) = (context.roster.version, draft.slot.index(), draft.prev);
    let seq = Seq::new(version, draft.slot.seq.term(), index);
    (draft.slot.seq, draft.prev) = (Seq::new(version, seq.term() - 1 - 2 * index, 0), None);
    let original = &context.sign_draft(&draft);
    let carrier = context.sign_carrier(CarrierDraft { seq, prev, is_renumbered: false, original });
    context.tip = Some(carrier.header().reference());
    context.counters.increment("carried_chains");
    context.publish_message(carrier);
}

/// Publishes with the first keys of the colluders, once a roster has revoked or replaced them, and votes for the result.
#[derive(Default)]
pub struct RetiredKeys {
    roster_version: u16,
    /// Each key with its member, and the last roster version that lists it.
    keys: Vec<(MemberId, NodeKey, u16)>,
}

impl Attack for RetiredKeys {
    fn publish_messages(&mut self, context: &mut Context, engine: &mut Engine) {
        let (version, federation) = (context.roster.version, context.roster.federation);
        if std::mem::replace(&mut self.roster_version, version) != version && version > 1 {
            self.keys = list_retired_keys(context, engine);
        }
        // All partners sign the same messages, so that their votes add up.
        let round = context.get_round();
        let term = derive_term(context.coalition.start_unix_micros) + 2 * round as u32;
        let mut versions = Vec::new();
        for &(sender, ref key, last_version) in &self.keys {
            // An invalid signature causes a ban, so one member in two leaves out the current version.
            let is_current = context.own_id.index() % 2 == 1 && round.is_multiple_of(ROUNDS_PER_SECOND);
            let slot = Slot { sender, seq: Seq::new(last_version, term + 1, 0) };
            let original = Draft { federation, slot, ..Draft::default() }.sign(key).expect("the draft is well-formed");
            let seq = Seq::new(if is_current { version } else { last_version }, term + 2, 0);
            let carrier = CarrierDraft { seq, prev: None, is_renumbered: true, original: &original };
            for message in [carrier.sign(key).expect("the carrier is well-formed"), original] {
                let peer = context.choose_relay_peer();
                context.counters.increment("retired_key_messages");
                context.push_message(&[peer], &message);
                versions.push(message.header().reference());
                context.retain_message(message);
            }
            if sender == context.own_id {
                let request = FenceRequest { term, nonce: 0, roster_version: version, timestamp_micros: 0, tip: None };
                let peer = context.choose_honest_member();
                context.send_fence_packet(peer, FencePacket::Request(request.sign(federation, key)));
            }
        }
        if !versions.is_empty() {
            context.broadcast_votes(&VoteBatch::new(versions, Votes::ALL, Binding::TagAndId));
        }
    }
}

fn list_retired_keys(context: &Context, engine: &Engine) -> Vec<(MemberId, NodeKey, u16)> {
    let find_retired_key = |&member: &MemberId| {
        let key = context.coalition.derive_first_key(member);
        let public_keys = key.public_keys();
        let mut rosters = engine.rosters().iter().map(|signed| signed.roster());
        let last =
            rosters.rfind(|roster| roster.get_active(member).is_some_and(|active| active.keys == public_keys))?;
        (last.version < context.roster.version).then_some((member, key, last.version))
    };
    context.partners.iter().filter_map(find_retired_key).collect()
}
