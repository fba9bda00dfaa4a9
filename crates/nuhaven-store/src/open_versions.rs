//! The messages and votes of undelivered slots.

use std::{collections::VecDeque, fmt, ops::Range};

use indexmap::{IndexMap, map::Entry};
use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::storage::Origin;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};

use crate::record::{CLIENT_ORIGIN_BIT, Location, ORIGIN_BITS, PEER_ORIGIN_BIT, packed_reference};

/// Limits the versions that an insertion moves in a long backlog.
const INDEXES_PER_BUCKET: u32 = 1024;

/// Its iteration order depends only on the order of changes, not on the hasher.
#[derive(Default)]
pub struct OpenVersions {
    /// No bucket is empty.
    buckets: IndexMap<BucketKey, Bucket, foldhash::fast::RandomState>,
    slot_count: u64,
    message_count: u64,
    message_bytes: u64,
}

/// It omits the incarnation, so that many short incarnations take no more memory than a long one.
type BucketKey = (MemberId, u32);
/// Sorted by `seq`, and within a slot from the newest version.
type Bucket = VecDeque<Version>;

/// Abandoned ready votes can leave millions of these. `Option<Location>` would add two bytes.
struct Version {
    seq: Seq,
    id: MessageId,
    location: Location,
    has_location: bool,
    votes: Votes,
}

impl Version {
    fn get_location(&self) -> Option<Location> {
        self.has_location.then_some(self.location)
    }
}

fn get_bucket_key(slot: Slot) -> BucketKey {
    (slot.sender, slot.index() / INDEXES_PER_BUCKET)
}

/// Returns the indexes of the versions of `first..=last`.
fn find_versions(bucket: &Bucket, first: Seq, last: Seq) -> Range<usize> {
    let start = bucket.partition_point(|version| version.seq < first);
    start..start + bucket.range(start..).take_while(|version| version.seq <= last).count()
}

#[derive(Serialize, Deserialize)]
struct StoredVersion(#[serde(with = "packed_reference")] MessageRef, Option<Location>, Votes);

impl OpenVersions {
    pub fn slot_count(&self) -> u64 {
        self.slot_count
    }

    pub fn message_count(&self) -> u64 {
        self.message_count
    }

    pub fn message_bytes(&self) -> u64 {
        self.message_bytes
    }

    pub fn messages(&self) -> impl Iterator<Item = (MessageRef, Location)> {
        self.filter_messages(|_| true)
    }

    pub fn filter_messages(&self, predicate: impl Fn(Votes) -> bool) -> impl Iterator<Item = (MessageRef, Location)> {
        self.versions().filter_map(move |StoredVersion(reference, location, votes)| {
            Some((reference, location.filter(|_| predicate(votes))?))
        })
    }

    pub fn votes(&self) -> impl Iterator<Item = (MessageRef, Votes)> {
        self.versions()
            .map(|StoredVersion(reference, _, votes)| (reference, votes.without(ORIGIN_BITS)))
            .filter(|(_, votes)| !votes.is_empty())
    }

    pub fn origins(&self) -> impl Iterator<Item = (MessageRef, Origin)> {
        self.versions().filter_map(|StoredVersion(reference, _, bits)| match bits.contains(CLIENT_ORIGIN_BIT) {
            true => Some((reference, Origin::Client)),
            false => bits.contains(PEER_ORIGIN_BIT).then_some((reference, Origin::Peer)),
        })
    }

    pub fn list_ready_versions(&self, slot: Slot) -> Vec<(MessageRef, Votes)> {
        let versions = self.iter_slot(slot).filter(|version| version.votes.contains(Votes::READY));
        versions.map(|version| (MessageRef { slot, id: version.id }, version.votes.without(ORIGIN_BITS))).collect()
    }

    pub fn get_location(&self, reference: MessageRef) -> Option<Location> {
        self.iter_slot(reference.slot).find(|version| version.id == reference.id)?.get_location()
    }

    /// Adds `votes` and, if it is `Some`, replaces the location. Opens no slot that `frontier` contains.
    pub fn update_version(
        &mut self,
        frontier: &Frontier,
        reference: MessageRef,
        location: Option<Location>,
        votes: Votes,
    ) {
        if frontier.contains(reference.slot) && self.iter_slot(reference.slot).next().is_none() {
            return;
        }
        let MessageRef { slot: Slot { seq, .. }, id } = reference;
        let bucket = self.buckets.entry(get_bucket_key(reference.slot)).or_default();
        let indexes = find_versions(bucket, seq, seq);
        self.slot_count += u64::from(indexes.is_empty());
        let index = indexes.clone().find(|&index| bucket[index].id == id).unwrap_or_else(|| {
            if bucket.len() == bucket.capacity() {
                bucket.reserve_exact(get_spare_capacity(bucket));
            }
            bucket
                .insert(indexes.start, Version { seq, id, location: Location::default(), has_location: false, votes });
            indexes.start
        });
        let version = &mut bucket[index];
        version.votes |= votes;
        if let Some(location) = location {
            let replaced = version.get_location();
            (version.location, version.has_location) = (location, true);
            self.message_count += 1;
            self.message_bytes += location.get_size(true);
            self.release_location(replaced);
        }
    }

    /// Removes the message of a version, and `votes` from its votes.
    pub fn discard_message(&mut self, MessageRef { slot, id }: MessageRef, votes: Votes) {
        let Entry::Occupied(mut entry) = self.buckets.entry(get_bucket_key(slot)) else { return };
        let bucket = entry.get_mut();
        let indexes = find_versions(bucket, slot.seq, slot.seq);
        let Some(index) = indexes.clone().find(|&index| bucket[index].id == id) else { return };
        let version = &mut bucket[index];
        let location = version.get_location();
        (version.votes, version.has_location) = (version.votes.without(votes), false);
        if version.votes.is_empty() {
            bucket.remove(index);
            self.slot_count -= u64::from(indexes.len() == 1);
        }
        if bucket.is_empty() {
            entry.swap_remove();
        }
        self.release_location(location);
    }

    /// Removes the indexes `first_index..=last.index()` of one incarnation.
    pub fn close_slots(&mut self, first_index: u32, last: Slot) {
        for bucket_number in first_index / INDEXES_PER_BUCKET..=last.index() / INDEXES_PER_BUCKET {
            let Entry::Occupied(mut entry) = self.buckets.entry((last.sender, bucket_number)) else { continue };
            let (bucket, mut previous_seq) = (entry.get_mut(), None);
            for version in bucket.drain(find_versions(bucket, last.seq.with_index(first_index), last.seq)) {
                self.slot_count -= u64::from(previous_seq.replace(version.seq) != Some(version.seq));
                self.message_count -= u64::from(version.has_location);
                self.message_bytes -= version.get_location().map_or(0, |location| location.get_size(true));
            }
            if bucket.is_empty() {
                entry.swap_remove();
            }
        }
    }

    /// Frees the memory that an earlier backlog needed.
    pub fn shrink_capacity(&mut self) {
        self.buckets.shrink_to(4 * self.buckets.len());
        self.buckets.values_mut().for_each(|bucket| bucket.shrink_to(bucket.len() + get_spare_capacity(bucket)));
    }

    fn release_location(&mut self, location: Option<Location>) {
        if let Some(location) = location {
            self.message_count -= 1;
            self.message_bytes -= location.get_size(true);
        }
    }

    fn iter_slot(&self, slot: Slot) -> impl Iterator<Item = &Version> {
        let bucket = self.buckets.get(&get_bucket_key(slot));
        bucket.into_iter().flat_map(move |bucket| bucket.range(find_versions(bucket, slot.seq, slot.seq)))
    }

    fn versions(&self) -> impl DoubleEndedIterator<Item = StoredVersion> {
        self.buckets.iter().flat_map(|(&(sender, _), bucket)| {
            bucket.iter().map(move |version| {
                let reference = MessageRef { slot: Slot { sender, seq: version.seq }, id: version.id };
                StoredVersion(reference, version.get_location(), version.votes)
            })
        })
    }
}

/// A small bucket doubles, and a large one grows by a sixteenth.
fn get_spare_capacity(bucket: &Bucket) -> usize {
    bucket.len().clamp(1, 64).max(bucket.len() / 16)
}

impl Serialize for OpenVersions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.versions().count()))?;
        // Readers accept any order. The fixture of format version 1 has the highest slot first.
        self.versions().rev().try_for_each(|version| sequence.serialize_element(&version))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for OpenVersions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

/// Inserts each version as it is decoded, without a list of all of them.
impl<'de> Visitor<'de> for OpenVersions {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence of open versions")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<Self, A::Error> {
        while let Some(StoredVersion(reference, location, votes)) = sequence.next_element()? {
            self.update_version(&Frontier::default(), reference, location, votes);
        }
        Ok(self)
    }
}
