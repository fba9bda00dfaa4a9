//! Forged and false signed data: signatures, headers and evidence.

use bytes::Bytes;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use nuhaven_proto::message::{CarrierDraft, MAX_LINK_COUNT, Message};
use nuhaven_proto::types::{Class, FederationId, MemberId, MessageId, MessageRef, Seq, Slot, Transmit};
use nuhaven_proto::wire::Packet;
use rand::RngExt;
use sha2::{Digest, Sha512};

use super::context::Context;
use super::node::Attack;
use super::votes::{ALL_VOTES, Binding, VoteBatch};
use crate::scenario::derive_seed;

const SIGNATURE_SIZE: usize = 64;
/// A longer undelivered chain would leave the default quota's window and no longer be relayed.
const MAX_COLLIDING_INDEX: u32 = 100;

/// Returns a well-formed message in `slot`, signed with this node's key whoever the sender is.
pub fn forge_message(context: &mut Context, slot: Slot) -> Message {
    let mut draft = context.create_draft(64);
    let id = MessageId(context.rng.random());
    let prev = slot.index().checked_sub(1).map(|index| MessageRef { slot: slot.with_index(index), id });
    if slot.seq.is_carrier() {
        let seq = Seq::new(slot.seq.roster_version(), slot.seq.term() - 1, 0);
        (draft.slot, draft.prev) = (Slot { seq, ..slot }, None);
        let original = &context.sign_draft(&draft);
        return context.sign_carrier(CarrierDraft { seq: slot.seq, prev, is_renumbered: true, original });
    }
    (draft.slot, draft.prev) = (slot, prev);
    context.sign_draft(&draft)
}

/// Returns `bytes`, an encoded message or header, with a well-formed signature that does not verify.
pub fn corrupt_signature(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[SIGNATURE_SIZE / 2] ^= 1;
    bytes.into()
}

/// Sends invalid messages in honest senders' names. Each fails a whole signature batch, and tries to occupy the slot or
/// the id of the authentic message before that arrives.
pub struct ForgedSignatures;

impl Attack for ForgedSignatures {
    fn handle_message(&mut self, context: &mut Context, message: &Message) {
        if context.has_budget() && message.header().payload_size() <= 1024 {
            let mut altered_payload = message.bytes().to_vec();
            altered_payload[message.bytes().len() - 1] ^= 1;
            for bytes in [corrupt_signature(message.bytes()), altered_payload.into()] {
                let (peer, Ok(copy)) = (context.choose_relay_peer(), Message::decode(bytes)) else { continue };
                context.counters.increment("corrupted_copies");
                context.push_message(&[peer], &copy);
            }
        }
    }

    fn filter_transmit(&mut self, context: &mut Context, transmit: Transmit) {
        if matches!(transmit.class, Class::Inject | Class::Push | Class::Pull) && context.has_budget() {
            context.counters.increment("corrupted_copies");
            context.send_bytes(transmit.peer, transmit.class, corrupt_signature(&transmit.bytes));
        } else {
            context.send_unless_helpful(transmit);
        }
    }

    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        if let Packet::Pull(targets, _) = request
            && let Some(target) = targets.first()
        {
            let message = forge_message(context, target.slot);
            context.serve_messages(peer, vec![message]);
        }
        false
    }

    fn run_round(&mut self, context: &mut Context) {
        const FORGERY_COUNT: usize = 10;
        const RECIPIENT_COUNT: usize = 8;
        let latest = context.recent_messages.iter().rev().take(FORGERY_COUNT);
        for slot in latest.map(|message| message.header().slot()).collect::<Vec<_>>() {
            let slot = slot.with_index(slot.index() + context.rng.random_range(1..20));
            let message = forge_message(context, slot);
            context.counters.increment("forged_messages");
            context.offer_as_root(&message);
            let peers: [_; RECIPIENT_COUNT] = std::array::from_fn(|_| context.choose_relay_peer());
            context.push_message(&peers, &message);
        }
    }
}

/// Gives each honest node one of several signatures of the same id. Nodes whose verifiers disagree would diverge.
pub struct MalleableSignatures;

impl Attack for MalleableSignatures {
    fn run_round(&mut self, context: &mut Context) {
        if !context.has_budget() {
            return;
        }
        let message = context.sign_successor(64);
        let key_seed = derive_seed(context.coalition.seed, "node key", context.own_id.0.into());
        let copies = create_edge_signatures(key_seed, message.header().id())
            .map(|signature| Bytes::from([&signature[..], &message.bytes()[SIGNATURE_SIZE..]].concat()))
            .map(|bytes| Message::decode(bytes).expect("decoding ignores the signature"));
        context.counters.increment("malleable_messages");
        for &member in context.honest_members.clone().iter() {
            // A member that gets the invalid copy bans this node, so each member always gets the same kind.
            let kind = (member.index() + context.own_id.index()) % copies.len();
            context.push_message(&[member], &copies[kind]);
        }
    }
}

/// Returns signatures of `id` whose `R` has a torsion component, has small order, or is a non-canonical encoding, all
/// valid under ZIP 215; and last an invalid one, whose `S` is not reduced.
pub fn create_edge_signatures(key_seed: [u8; 32], id: MessageId) -> [[u8; SIGNATURE_SIZE]; 4] {
    let expanded_key = Sha512::digest(blake3::derive_key("nuhaven 1 signing key", &key_seed));
    let secret = Scalar::from_bytes_mod_order(clamp_integer(std::array::from_fn(|index| expanded_key[index])));
    let public_key = EdwardsPoint::mul_base(&secret).compress().0;
    let create_signature = |nonce: Scalar, commitment: [u8; 32]| {
        let challenge =
            Scalar::from_bytes_mod_order_wide(&Sha512::digest([commitment, public_key, id.0].concat()).into());
        ed25519_zebra::Signature::from_components(commitment, (nonce + challenge * secret).to_bytes()).to_bytes()
    };
    let nonce = Scalar::from_bytes_mod_order(blake3::keyed_hash(&key_seed, &id.0).into());
    let commitment = EdwardsPoint::mul_base(&nonce);
    let mut negative_identity = EIGHT_TORSION[0].compress().0;
    negative_identity[31] |= 0x80;
    let mut unreduced = create_signature(nonce, commitment.compress().0);
    // Adds the group order to `S`, as (order - 1) with an initial carry of 1.
    let mut carry = true;
    for (byte, addend) in unreduced[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    [
        create_signature(nonce, (commitment + EIGHT_TORSION[1]).compress().0),
        create_signature(Scalar::ZERO, EIGHT_TORSION[3].compress().0),
        create_signature(Scalar::ZERO, negative_identity),
        unreduced,
    ]
}

/// Signs headers with its own key that make false claims. Each is the first of a new incarnation, so that an earlier
/// one does not block it and no two form evidence.
pub struct FalseHeaders;

impl Attack for FalseHeaders {
    fn run_round(&mut self, context: &mut Context) {
        let Some(cited) = context.recent_messages.front().map(|message| message.header().reference()) else { return };
        let (slot, false_id) = (context.open_incarnation(), MessageId(context.rng.random()));
        let (roster_version, incarnation) = (slot.seq.roster_version(), slot.seq.incarnation());
        let create_reference = |slot| MessageRef { slot, id: false_id };
        let mut draft = context.create_draft(256);
        (draft.slot, draft.prev) = (slot, None);
        match (context.get_round() + u64::from(context.own_id.0)) % 12 {
            0 => draft.content.links = vec![create_reference(cited.slot)],
            1 => draft.content.links = vec![create_reference(cited.slot.with_index(cited.slot.index() + 50))],
            2 => {
                draft.content.links = vec![MessageRef { slot: cited.slot.with_index(cited.slot.index() ^ 1), ..cited }]
            }
            3 => draft.content.links = vec![create_reference(slot)],
            4 => draft.content.links = vec![create_reference(Slot { sender: MemberId(u16::MAX), seq: Seq(u64::MAX) })],
            5 => (draft.content.links, draft.timestamp_micros) = (vec![cited; MAX_LINK_COUNT], u64::MAX),
            6 => draft.prev = context.tip,
            7 => draft.slot.seq = Seq::new(Seq::MAX_ROSTER_VERSION, incarnation, 0),
            8 => draft.slot.seq = Seq::new(0, incarnation, 0),
            9 => draft.federation = FederationId(context.rng.random()),
            10 => draft.slot.sender = MemberId(context.roster.members.len() as u16),
            _ => {
                draft.slot.seq = Seq::new(roster_version, incarnation, Seq::MAX_INDEX);
                draft.prev = Some(create_reference(slot.with_index(Seq::MAX_INDEX - 1)));
            }
        }
        context.tip = Some(create_reference(slot));
        let message = context.sign_draft(&draft);
        context.counters.increment("false_headers");
        context.broadcast_votes(&VoteBatch::new(vec![message.header().reference()], ALL_VOTES, Binding::TagAndId));
        context.publish_message(message);
    }
}

/// Publishes a valid chain, and a newer one with the same indexes that can never be echoed. No slot has two versions, so
/// there is no evidence, but the steps of a frame name only the sender, and must not be applied to the wrong chain.
#[derive(Default)]
pub struct IndexCollision {
    colliding_tip: Option<MessageRef>,
    /// Published one round after the message that it collides with.
    next_message: Option<Message>,
}

impl Attack for IndexCollision {
    fn run_round(&mut self, context: &mut Context) {
        let mut draft = context.create_draft(64);
        let message = context.extend_chain(&draft);
        let slot = draft.slot;
        draft.prev = self
            .colliding_tip
            .filter(|tip| tip.slot.index() + 1 == slot.index() && tip.slot.index() < MAX_COLLIDING_INDEX);
        let incarnation = self.colliding_tip.map_or(slot, |tip| tip.slot.max(slot)).seq.incarnation() + 2;
        let first_slot = Slot { seq: Seq::new(slot.seq.roster_version(), incarnation, 0), ..slot };
        draft.slot = draft.prev.map_or(first_slot, |prev| prev.slot.with_index(slot.index()));
        draft.content.links.push(MessageRef { slot: draft.slot, ..MessageRef::default() });
        let colliding_message = context.sign_draft(&draft);
        self.colliding_tip = Some(colliding_message.header().reference());
        context.counters.increment("index_collisions");
        context.inject_message(colliding_message);
        if let Some(message) = self.next_message.replace(message) {
            context.publish_message(message);
        }
    }
}

/// Accuses honest senders with header pairs that are not evidence.
pub struct FalseEvidence;

impl FalseEvidence {
    fn send_accusation(context: &mut Context, peer: MemberId) -> Option<()> {
        let header = context.recent_messages.back()?.header().clone();
        let second = match context.rng.random_range(0..4) {
            0 => header.bytes().clone(),
            1 => corrupt_signature(header.bytes()),
            2 => {
                let is_same_sender = |message: &&Message| message.header().slot().sender == header.slot().sender;
                context.recent_messages.iter().find(is_same_sender)?.header().bytes().clone()
            }
            _ => forge_message(context, header.slot()).header().bytes().clone(),
        };
        context.counters.increment("false_evidence");
        context.send_packet(peer, &Packet::Evidence(header.bytes().clone(), second));
        Some(())
    }
}

impl Attack for FalseEvidence {
    fn handle_request(&mut self, context: &mut Context, peer: MemberId, request: &Packet) -> bool {
        matches!(request, Packet::EvidenceRequest { .. }) && Self::send_accusation(context, peer).is_some()
    }

    fn run_round(&mut self, context: &mut Context) {
        while context.has_budget() && !context.recent_messages.is_empty() {
            let victim = context.choose_victim();
            Self::send_accusation(context, victim);
        }
    }
}

#[cfg(test)]
mod tests {
    use nuhaven_proto::keys::NodeKey;

    use super::*;

    #[test]
    fn edge_signatures_are_valid_under_zip_215_except_the_unreduced_one() {
        let key = ed25519_zebra::VerificationKey::try_from(NodeKey::from_seed([7; 32]).public_keys().signing).unwrap();
        let id = MessageId([9; 32]);
        let results = create_edge_signatures([7; 32], id)
            .map(|bytes| key.verify(&ed25519_zebra::Signature::from_slice(&bytes).unwrap(), &id.0).is_ok());
        assert_eq!(results, [true, true, true, false]);
    }
}
