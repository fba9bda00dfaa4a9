//! The messages of the benchmark. Senders are skewed, payload sizes are uniform, and every third message is a reply.

use anyhow::Result;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{AttributeValues, Attributes, BoundingBox, Content, Draft, Message, Priority};
use nuhaven_proto::types::{KeyHash, MemberId, MessageRef, Seq, Slot};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const MICROS_PER_MESSAGE: u64 = 500;
/// Sends one message in [`QUIET_INTERVAL`]. The other senders have lower ids.
pub const QUIET_SENDER: MemberId = MemberId(2400);
const QUIET_INTERVAL: usize = 200_000;
const ATTACKER_COUNT: usize = 600;

pub fn get_content_type(index: usize) -> &'static str {
    match index {
        _ if index % 100_000 == 7 => "image/png",
        _ if index.is_multiple_of(4) => "application/geo+json",
        _ => "text/plain; charset=utf-8",
    }
}

/// Returns the index of the message to which message `index` replies.
pub fn get_cited_index(index: usize) -> Option<usize> {
    index.checked_sub(3000).filter(|_| index.is_multiple_of(3)).map(|cited| cited / 30 * 30)
}

/// There are 100,000 subjects.
pub fn get_subject(index: usize) -> String {
    let number = index * 7919 % 100_000;
    format!("{}/{}/{}", ["road", "fire", "shelter", "gauge"][number % 4], number / 100, number % 100)
}

pub fn get_priority(index: usize) -> Priority {
    match index {
        _ if index % 100_000 == 11 => Priority::Urgent,
        _ if index % 50 == 3 => Priority::Important,
        _ => Priority::Routine,
    }
}

/// Boxes of 10 m to 10 km lie within 10 by 10 degrees, most densely at its center. One update in a million has none.
pub fn get_bbox(index: usize) -> Option<BoundingBox> {
    let mut rng = rand::rngs::SmallRng::seed_from_u64(index as u64);
    let [west, south] = [147.0, -33.0].map(|center| center + 5.0 * rng.random_range(-1.0..1.0) * rng.random::<f64>());
    let size = 10_f64.powf(rng.random_range(-4.0..-1.0));
    BoundingBox::new(west, south, west + size, south + size).ok().filter(|_| index % 1_000_000 != 5)
}

fn encode_attributes(index: usize) -> Result<Attributes> {
    let (subject, priority, bbox) = (get_subject(index), get_priority(index), get_bbox(index));
    Ok(AttributeValues { subject: Some(&subject), priority, bbox, ..AttributeValues::default() }.encode()?)
}

pub fn generate_messages(mean_payload_size: usize, has_attributes: bool) -> impl Iterator<Item = Result<Message>> {
    let (mut signer, mut rng, mut references) = (Signer::new(), ChaCha8Rng::seed_from_u64(1), Vec::new());
    (0..).map(move |index| {
        let usual_sender = MemberId((rng.random::<f64>().powi(3) * f64::from(QUIET_SENDER.0)) as u16);
        let content = Content {
            links: get_cited_index(index).map(|cited| references[cited]).into_iter().collect(),
            content_type: get_content_type(index).into(),
            key_hash: KeyHash(rng.random()),
            attributes: if has_attributes { encode_attributes(index)? } else { Attributes::default() },
            payload: vec![rng.random(); rng.random_range(0..=2 * mean_payload_size)].into(),
        };
        let sender = if index % QUIET_INTERVAL == 1 { QUIET_SENDER } else { usual_sender };
        let message = signer.sign_next(sender, index as u64 * MICROS_PER_MESSAGE, content)?;
        references.push(message.header().reference());
        Ok(message)
    })
}

/// The messages of attackers, which are never delivered.
pub fn generate_abandoned_messages(payload_size: usize) -> impl Iterator<Item = Result<Message>> {
    let mut signer = Signer::new();
    (0..ATTACKER_COUNT as u16).cycle().map(move |number| {
        let content = Content { payload: vec![1; payload_size].into(), ..Content::default() };
        signer.sign_next(MemberId(QUIET_SENDER.0 + 1 + number), 0, content)
    })
}

struct Signer {
    key: NodeKey,
    tips: Vec<Option<MessageRef>>,
}

impl Signer {
    fn new() -> Self {
        Self { key: NodeKey::from_seed([1; 32]), tips: vec![None; QUIET_SENDER.index() + 1 + ATTACKER_COUNT] }
    }

    fn sign_next(&mut self, sender: MemberId, timestamp_micros: u64, content: Content) -> Result<Message> {
        let prev = self.tips[sender.index()];
        let slot =
            Slot { sender, seq: prev.map_or(Seq::new(1, Seq::MIN_TERM + 1, 0), |prev| Seq(prev.slot.seq.0 + 1)) };
        let message = Draft { slot, prev, timestamp_micros, content, ..Draft::default() }.sign(&self.key)?;
        self.tips[sender.index()] = Some(message.header().reference());
        Ok(message)
    }
}
