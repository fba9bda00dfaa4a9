//! A *unit* is consecutive messages of one chain, which travel as one code word.
//!
//! Its content is a nonce of 2 bytes, the messages, and zeros up to a multiple of the data shard count. The sender signs a
//! hash of the [`Descriptor`] and of the root of a Merkle tree over the stripes' shards. The first half of that hash is the
//! unit's label, so a node that has decoded a unit can confirm it without a signature.

use bytes::Bytes;
use smallvec::SmallVec;

use super::code::Shards;
use crate::keys::NodeKey;
use crate::message::Message;
use crate::types::FederationId;
use crate::wire::{Descriptor, Digest, MAX_CONTENT_SIZE, Offer, UnitKey};

const LEAF_KEY: &[u8; 32] = b"nuhaven 1 unit: a leaf of a tree";
const NODE_KEY: &[u8; 32] = b"nuhaven 1 unit: a node of a tree";
const CONTENT_KEY: &[u8; 32] = b"nuhaven 1 unit: a content digest";
const SIGNED_KEY: &[u8; 32] = b"nuhaven 1 unit: the signed value";
const NONCE_SIZE: usize = 2;

/// Everything that the sender of a unit signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Description {
    pub descriptor: Descriptor,
    root: Digest,
}

impl Description {
    pub fn from_offer(offer: &Offer) -> Self {
        let hash_level = |node: Digest, (level, &sibling): (usize, &Digest)| {
            hash_nodes(&if offer.stripe >> level & 1 == 0 { [node, sibling] } else { [sibling, node] })
        };
        let root = offer.path.as_chunks().0.iter().enumerate().fold(compute_digest(LEAF_KEY, &offer.shard), hash_level);
        Self { descriptor: offer.descriptor, root }
    }

    /// Returns the signed hash and the unit's key.
    pub fn compute_identity(&self, federation: FederationId) -> ([u8; 32], UnitKey) {
        let Descriptor { data_shard_count, shard_size, .. } = self.descriptor;
        let mut buffer = Vec::with_capacity(80);
        self.descriptor.write_to(&mut buffer);
        buffer.extend(shard_size.to_le_bytes().into_iter().chain(self.root).chain(federation.0));
        let hash: [u8; 32] = blake3::keyed_hash(SIGNED_KEY, &buffer).into();
        (hash, UnitKey { label: truncate_hash(&hash), data_shard_count, shard_size })
    }
}

fn truncate_hash(hash: &[u8; 32]) -> Digest {
    *hash.first_chunk().expect("a digest is shorter than a hash")
}

fn compute_digest(key: &[u8; 32], bytes: &[u8]) -> Digest {
    truncate_hash(blake3::keyed_hash(key, bytes).as_bytes())
}

fn hash_nodes(nodes: &[Digest; 2]) -> Digest {
    compute_digest(NODE_KEY, nodes.as_flattened())
}

#[derive(Clone)]
pub struct Unit {
    pub descriptor: Descriptor,
    pub messages: SmallVec<[Message; 1]>,
    /// With the padding.
    pub content: Bytes,
}

impl Unit {
    /// Splits `messages` into the runs that can each form a unit.
    pub fn split_messages(messages: &[Message]) -> impl Iterator<Item = &[Message]> {
        let mut run_size = 0;
        messages.chunk_by(move |previous, next| {
            run_size += previous.bytes().len();
            let continues =
                is_successor(previous, next) && NONCE_SIZE + run_size + next.bytes().len() <= MAX_CONTENT_SIZE;
            run_size *= usize::from(continues);
            continues
        })
    }

    /// `messages` is a run of [`Self::split_messages`].
    pub fn new(messages: &[Message], nonce: u16, data_shard_count: u8) -> Self {
        let size = NONCE_SIZE + messages.iter().map(|message| message.bytes().len()).sum::<usize>();
        let padded_size = size.next_multiple_of(data_shard_count.into());
        let mut content = Vec::with_capacity(padded_size);
        content.extend(nonce.to_le_bytes());
        messages.iter().for_each(|message| content.extend_from_slice(message.bytes()));
        content.resize(padded_size, 0);
        Self::from_parts(messages.into(), content.into(), data_shard_count)
    }

    fn from_parts(messages: SmallVec<[Message; 1]>, content: Bytes, data_shard_count: u8) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(CONTENT_KEY);
        for header in messages.iter().map(Message::header) {
            hasher.update(&header.id().0).update(&header.signature());
        }
        let descriptor = Descriptor {
            first: messages[0].header().slot(),
            message_count: messages.len() as u16,
            nonce: u16::from_le_bytes([content[0], content[1]]),
            data_shard_count,
            shard_size: (content.len() / usize::from(data_shard_count)) as u16,
            content_digest: truncate_hash(hasher.finalize().as_bytes()),
        };
        Self { descriptor, messages, content }
    }

    /// Decodes the first `data_shard_count` of `shards`. It checks neither payloads nor signatures.
    pub fn decode(shards: &Shards, data_shard_count: u8) -> Option<Self> {
        let content = Bytes::from(shards.decode_content(data_shard_count.into()));
        let (mut rest, mut messages) = (content.slice(NONCE_SIZE..), SmallVec::<[Message; 1]>::new());
        while rest.len() >= data_shard_count.into() {
            let (message, suffix) = Message::decode_prefix(rest).ok()?;
            let is_alone = messages.is_empty() && suffix.len() < data_shard_count.into();
            if messages.last().is_some_and(|previous| !is_successor(previous, &message)) {
                return None;
            }
            // A message that outlives the others must not keep their memory.
            messages.push(if is_alone { message } else { message.to_detached() });
            rest = suffix;
        }
        (!messages.is_empty() && rest.iter().all(|&byte| byte == 0))
            .then(|| Self::from_parts(messages, content, data_shard_count))
    }

    /// Returns the shards of the first `stripe_count` stripes, and their tree.
    pub fn encode(&self, stripe_count: usize) -> EncodedUnit {
        let (data_count, shard_size) = (self.descriptor.data_shard_count, self.descriptor.shard_size.into());
        let data = Shards::from_content(&self.content, shard_size);
        let parity = data.interpolate_shards(data_count.into(), &Vec::from_iter(data_count..stripe_count as u8));
        let data = self.content.chunks(shard_size).map(|shard| self.content.slice_ref(shard));
        let shards = data.chain(parity.iter().map(|(_, shard)| Bytes::copy_from_slice(shard))).take(stripe_count);
        EncodedUnit::from_shards(self.descriptor, shards.collect())
    }
}

fn is_successor(previous: &Message, next: &Message) -> bool {
    let (previous, next) = (previous.header().slot(), next.header().slot());
    previous.chain() == next.chain() && previous.end() == next.index()
}

/// Returns the shard at `index` of a unit with `content`.
pub fn compute_shard(key: UnitKey, content: &[u8], index: u8) -> Vec<u8> {
    let shard_size = key.shard_size.into();
    content.chunks(shard_size).nth(index.into()).map(Vec::from).unwrap_or_else(|| {
        let shards =
            Shards::from_content(content, shard_size).interpolate_shards(key.data_shard_count.into(), &[index]);
        shards.iter().map(|(_, shard)| shard.to_vec()).next().expect("it has one target")
    })
}

pub struct EncodedUnit {
    pub description: Description,
    /// By stripe.
    pub shards: Vec<Bytes>,
    /// The root is at index 1, and the children of node `i` are `2i` and `2i + 1`. A missing leaf is zeros.
    nodes: Vec<Digest>,
}

impl EncodedUnit {
    pub fn from_shards(descriptor: Descriptor, shards: Vec<Bytes>) -> Self {
        let leaf_count = shards.len().next_power_of_two();
        let mut nodes = vec![Digest::default(); 2 * leaf_count];
        nodes[leaf_count..].iter_mut().zip(&shards).for_each(|(leaf, shard)| *leaf = compute_digest(LEAF_KEY, shard));
        (1..leaf_count).rev().for_each(|index| nodes[index] = hash_nodes(&[nodes[2 * index], nodes[2 * index + 1]]));
        Self { description: Description { descriptor, root: nodes[1] }, shards, nodes }
    }

    /// Returns the unit's key, and the offer of each stripe.
    pub fn sign_offers(&self, federation: FederationId, node_key: &NodeKey) -> (UnitKey, Vec<Offer>) {
        let (hash, key) = self.description.compute_identity(federation);
        let (signature, leaf_count) = (node_key.sign(&hash), self.nodes.len() / 2);
        let create_offer = |(stripe, shard): (u8, &Bytes)| {
            let siblings = (0..leaf_count.ilog2()).map(|level| (leaf_count + usize::from(stripe)) >> level ^ 1);
            let path = siblings.flat_map(|index| self.nodes[index]).collect();
            Offer { signature, descriptor: self.description.descriptor, stripe, path, shard: shard.clone() }
        };
        (key, (0..).zip(&self.shards).map(create_offer).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::verify_signature;
    use crate::test_support::{create_key, create_messages};

    #[test]
    fn offer_proves_only_its_own_shard_and_stripe() {
        for stripe_count in [3, 20, 32] {
            let encoded = Unit::new(&create_messages(1, &[100, 0, 5000]), 7, 2).encode(stripe_count);
            let (key, offers) = encoded.sign_offers(FederationId::default(), &create_key(1));
            let is_valid = |offer: Offer| {
                let offer = Offer::decode(&offer.encode()).unwrap();
                let (hash, actual_key) = Description::from_offer(&offer).compute_identity(FederationId::default());
                verify_signature(create_key(1).public_keys().signing, &hash, offer.signature) && actual_key == key
            };
            assert_eq!(offers.iter().filter(|&offer| is_valid(offer.clone())).count(), stripe_count);
            assert!(!is_valid(Offer { stripe: 1, ..offers[0].clone() }));
            assert!(!is_valid(Offer { shard: offers[1].shard.clone(), ..offers[0].clone() }));
        }
    }

    #[test]
    fn runs_end_at_the_size_limit_and_at_a_missing_slot() {
        let mut messages = create_messages(1, &[40_000, 20_000, 20_000, 0, 0, 0, 65_536]);
        messages.remove(4);
        assert_eq!(Vec::from_iter(Unit::split_messages(&messages).map(<[_]>::len)), [2, 2, 2]);
    }
}
