//! Versions of undelivered slots in memory.

use std::collections::VecDeque;
use std::ops::{Add, Range, RangeInclusive};

use indexmap::{IndexMap, map::Entry};
use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::storage::Origin;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use serde::{Deserialize, Serialize, Serializer, ser::SerializeSeq};

use crate::record::{CLIENT_ORIGIN_BIT, Location, ORIGIN_BITS, PEER_ORIGIN_BIT, packed_reference};

/// Limits the versions that an insertion moves in a long backlog.
const INDEXES_PER_BUCKET: u32 = 1024;

/// Its iteration order depends only on the order of changes, not on the hasher.
#[derive(Default)]
pub struct VersionMap {
    /// No bucket is empty.
    buckets: IndexMap<BucketKey, Bucket, foldhash::fast::RandomState>,
    totals: Totals,
}

#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub slot_count: u64,
    pub message_count: u64,
    pub message_bytes: u64,
}

impl Totals {
    pub fn replace_location(&mut self, old: Option<Location>, new: Option<Location>) {
        let get_size = |location: Option<Location>| location.map_or(0, |location| location.get_size(true));
        self.message_count = self.message_count + u64::from(new.is_some()) - u64::from(old.is_some());
        self.message_bytes = self.message_bytes + get_size(new) - get_size(old);
    }
}

impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            slot_count: self.slot_count + other.slot_count,
            message_count: self.message_count + other.message_count,
            message_bytes: self.message_bytes + other.message_bytes,
        }
    }
}

/// It omits the incarnation, so that many short incarnations take no more memory than a long one.
type BucketKey = (MemberId, u32);
/// Sorted by `seq`, and within a slot from the newest version.
type Bucket = VecDeque<Version>;

/// `Option<Location>` would add two bytes.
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

    fn to_stored(&self, sender: MemberId) -> StoredVersion {
        let reference = MessageRef { slot: Slot { sender, seq: self.seq }, id: self.id };
        StoredVersion(reference, self.get_location(), self.votes)
    }
}

fn get_bucket_key(slot: Slot) -> BucketKey {
    (slot.sender, slot.index() / INDEXES_PER_BUCKET)
}

/// Returns the indexes of the versions of `first..=last`.
fn find_versions(bucket: &Bucket, first: Seq, last: Seq) -> Range<usize> {
    // Most slots open at the back and close at the front. A search would read several cache lines in between.
    let start = match (bucket.front(), bucket.back()) {
        (Some(front), _) if front.seq >= first => 0,
        (_, Some(back)) if back.seq < first => bucket.len(),
        _ => bucket.partition_point(|version| version.seq < first),
    };
    start..start + bucket.range(start..).take_while(|version| version.seq <= last).count()
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredVersion(#[serde(with = "packed_reference")] pub MessageRef, pub Option<Location>, pub Votes);

impl VersionMap {
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// A sender may occur several times.
    pub fn senders(&self) -> impl Iterator<Item = MemberId> {
        self.buckets.keys().map(|&(sender, _)| sender)
    }

    pub fn count_ready_votes(&self) -> u64 {
        self.buckets.values().flatten().filter(|version| version.votes.contains(Votes::READY)).count() as u64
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

    /// Like [`Self::insert_version`], unless `frontier` contains the slot.
    pub fn update_version(&mut self, frontier: &Frontier, version: StoredVersion) {
        if !frontier.contains(version.0.slot) {
            self.insert_version(version);
        }
    }

    /// Adds `votes` and, if it is `Some`, replaces the location.
    pub fn insert_version(&mut self, StoredVersion(reference, location, votes): StoredVersion) {
        let MessageRef { slot: Slot { seq, .. }, id } = reference;
        let bucket = self.buckets.entry(get_bucket_key(reference.slot)).or_default();
        let indexes = find_versions(bucket, seq, seq);
        self.totals.slot_count += u64::from(indexes.is_empty());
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
            self.totals.replace_location(version.get_location(), Some(location));
            (version.location, version.has_location) = (location, true);
        }
    }

    /// Removes the message of a version, and `votes` from its votes.
    pub fn discard_message(&mut self, MessageRef { slot, id }: MessageRef, votes: Votes) {
        let Entry::Occupied(mut entry) = self.buckets.entry(get_bucket_key(slot)) else { return };
        let bucket = entry.get_mut();
        let indexes = find_versions(bucket, slot.seq, slot.seq);
        let Some(index) = indexes.clone().find(|&index| bucket[index].id == id) else { return };
        let version = &mut bucket[index];
        self.totals.replace_location(version.get_location(), None);
        (version.votes, version.has_location) = (version.votes.without(votes), false);
        if version.votes.is_empty() {
            bucket.remove(index);
            self.totals.slot_count -= u64::from(indexes.len() == 1);
        }
        if bucket.is_empty() {
            entry.swap_remove();
        }
    }

    /// Removes the indexes `first_index..=last.index()` of one incarnation.
    pub fn close_slots(&mut self, first_index: u32, last: Slot) {
        for bucket_number in first_index / INDEXES_PER_BUCKET..=last.index() / INDEXES_PER_BUCKET {
            let Entry::Occupied(mut entry) = self.buckets.entry((last.sender, bucket_number)) else { continue };
            let (bucket, mut previous_seq) = (entry.get_mut(), None);
            for version in bucket.drain(find_versions(bucket, last.seq.with_index(first_index), last.seq)) {
                self.totals.slot_count -= u64::from(previous_seq.replace(version.seq) != Some(version.seq));
                self.totals.replace_location(version.get_location(), None);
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

    /// `slots` must have one sender.
    pub fn iter_range(&self, slots: RangeInclusive<Slot>) -> impl Iterator<Item = StoredVersion> {
        let (first, last) = slots.into_inner();
        let indexes = if first.chain() == last.chain() { [first.index(), last.index()] } else { [0, Seq::MAX_INDEX] };
        (indexes[0] / INDEXES_PER_BUCKET..=indexes[1] / INDEXES_PER_BUCKET)
            .filter_map(move |bucket_number| self.buckets.get(&(first.sender, bucket_number)))
            .flat_map(move |bucket| bucket.range(find_versions(bucket, first.seq, last.seq)))
            .map(move |version| version.to_stored(first.sender))
    }

    fn iter_slot(&self, slot: Slot) -> impl Iterator<Item = &Version> {
        let bucket = self.buckets.get(&get_bucket_key(slot));
        bucket.into_iter().flat_map(move |bucket| bucket.range(find_versions(bucket, slot.seq, slot.seq)))
    }

    pub fn versions(&self) -> impl DoubleEndedIterator<Item = StoredVersion> {
        self.buckets
            .iter()
            .flat_map(|(&(sender, _), bucket)| bucket.iter().map(move |version| version.to_stored(sender)))
    }
}

/// A small bucket doubles, and a large one grows by a sixteenth.
fn get_spare_capacity(bucket: &Bucket) -> usize {
    bucket.len().clamp(1, 64).max(bucket.len() / 16)
}

impl Serialize for VersionMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.versions().count()))?;
        // Readers accept any order. The fixture of format version 1 has the highest slot first.
        self.versions().rev().try_for_each(|version| sequence.serialize_element(&version))?;
        sequence.end()
    }
}
