//! The versions of undelivered slots, at 56 bytes each, and their changes since a [`Snapshot`].

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::prefetch::prefetch_value;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::blob::is_blob;
use crate::checkpoint::Snapshot;
use crate::record::{CompactVote, Location, packed_reference};

/// Limits the versions that an insertion moves in a long backlog.
const INDEXES_PER_BUCKET: u32 = 1024;
/// Set in [`Version::snapshot_bits`] once any snapshot has listed the version.
const WAS_SAVED_BIT: u8 = 1 << 2;
const _: () = assert!(size_of::<Version>() == 56);

#[derive(Default)]
pub struct VersionMap {
    buckets: Buckets,
    totals: Totals,
    /// The versions whose copy in a snapshot has a discarded message or vote, by [`get_parity`].
    discards: [BTreeSet<MessageRef>; 2],
}

#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub version_count: u64,
    pub message_count: u64,
    /// Includes the blobs.
    pub message_bytes: u64,
    /// The number of versions that equal their copy in a snapshot, by [`get_parity`].
    saved_counts: [u64; 2],
}

impl Totals {
    /// Adds `version` for a `sign` of 1, and removes it for -1.
    fn count_version(&mut self, version: &Version, sign: i64) {
        let add_amount = |total: &mut u64, amount: u64| *total = total.wrapping_add_signed(sign * amount as i64);
        add_amount(&mut self.version_count, 1);
        if let Some(location) = version.get_location() {
            add_amount(&mut self.message_count, (!is_blob(version.seq)).into());
            add_amount(&mut self.message_bytes, location.get_size(true));
        }
        for (parity, count) in self.saved_counts.iter_mut().enumerate() {
            add_amount(count, u64::from(version.snapshot_bits >> parity & 1));
        }
    }

    fn change_version(&mut self, version: &mut Version, change: impl FnOnce(&mut Version)) {
        self.count_version(version, -1);
        change(version);
        self.count_version(version, 1);
    }
}

/// It omits the incarnation, so that many short incarnations take no more memory than a long one.
pub type BucketKey = (MemberId, u32);
/// Sorted by `seq` and `id`.
type Bucket = VecDeque<Version>;

/// Indexed by sender, and sorted by bucket number. An empty bucket stays for reuse until the capacity is shrunk.
#[derive(Default)]
struct Buckets(Vec<SmallVec<[(u32, Bucket); 1]>>);

impl Buckets {
    fn find_index(&self, (sender, number): BucketKey) -> Result<usize, usize> {
        self.0
            .get(sender.index())
            .map_or(Err(0), |buckets| buckets.binary_search_by_key(&number, |(number, _)| *number))
    }

    fn get(&self, key: BucketKey) -> Option<&Bucket> {
        self.find_index(key).ok().map(|index| &self.0[key.0.index()][index].1)
    }

    fn get_mut(&mut self, key: BucketKey) -> Option<&mut Bucket> {
        self.find_index(key).ok().map(|index| &mut self.0[key.0.index()][index].1)
    }

    fn get_or_insert(&mut self, key @ (sender, number): BucketKey) -> &mut Bucket {
        let index = self.find_index(key).unwrap_or_else(|index| {
            self.0.resize_with(self.0.len().max(sender.index() + 1), SmallVec::new);
            self.0[sender.index()].insert(index, (number, Bucket::new()));
            index
        });
        &mut self.0[sender.index()][index].1
    }

    fn iter(&self) -> impl Iterator<Item = (BucketKey, &Bucket)> {
        self.0.iter().enumerate().flat_map(|(sender, buckets)| {
            buckets.iter().map(move |(number, bucket)| ((MemberId(sender as u16), *number), bucket))
        })
    }
}

#[derive(Default)]
struct Version {
    seq: Seq,
    id: MessageId,
    /// The default if the log has no message. `Option<Location>` would add two bytes.
    location: Location,
    votes: Votes,
    /// Bit [`get_parity`] is set while the version equals its copy in that snapshot.
    snapshot_bits: u8,
}

impl Version {
    fn get_location(&self) -> Option<Location> {
        Some(self.location).filter(|location| *location != Location::default())
    }

    fn set_contents(&mut self, location: Location, votes: Votes) {
        (self.location, self.votes) = (location, votes);
        self.snapshot_bits &= WAS_SAVED_BIT;
    }

    fn mark_saved(&mut self, snapshot: Snapshot) {
        self.snapshot_bits |= WAS_SAVED_BIT | 1 << get_parity(snapshot);
    }

    fn to_stored(&self, sender: MemberId) -> StoredVersion {
        let reference = MessageRef { slot: Slot { sender, seq: self.seq }, id: self.id };
        StoredVersion(reference, self.get_location(), self.votes)
    }
}

/// Distinguishes the last complete snapshot from the one that is being written.
fn get_parity(snapshot: Snapshot) -> usize {
    snapshot.number as usize % 2
}

fn get_bucket_key(slot: Slot) -> BucketKey {
    (slot.sender, slot.index() / INDEXES_PER_BUCKET)
}

/// Returns the index of the first version that is not below `(seq, id)`.
fn find_lower_bound(bucket: &Bucket, seq: Seq, id: &MessageId) -> usize {
    let is_below = |version: &Version| (version.seq, &version.id) < (seq, id);
    // Most buckets hold consecutive slots with one version each. A search would read several cache lines.
    let distance = bucket.front().map_or(0, |front| seq.0.saturating_sub(front.seq.0));
    let index = distance.min(bucket.len() as u64) as usize;
    let is_lower_bound = (index == 0 || is_below(&bucket[index - 1])) && !bucket.get(index).is_some_and(is_below);
    if is_lower_bound { index } else { bucket.partition_point(is_below) }
}

/// Returns the index of the version, or the index at which to insert it.
fn find_version(bucket: &Bucket, MessageRef { slot, id }: MessageRef) -> Result<usize, usize> {
    let index = find_lower_bound(bucket, slot.seq, &id);
    if bucket.get(index).is_some_and(|found| (found.seq, found.id) == (slot.seq, id)) { Ok(index) } else { Err(index) }
}

/// Returns the indexes of the versions of `first..=last`.
fn find_versions(bucket: &Bucket, first: Seq, last: Seq) -> Range<usize> {
    let start = find_lower_bound(bucket, first, &MessageId::default());
    start..start + bucket.range(start..).take_while(|version| version.seq <= last).count()
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredVersion(#[serde(with = "packed_reference")] pub MessageRef, pub Option<Location>, pub Votes);

impl VersionMap {
    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn versions(&self) -> impl Iterator<Item = StoredVersion> {
        self.iter_with_senders().map(|(sender, version)| version.to_stored(sender))
    }

    /// Includes the blobs.
    pub fn messages(&self) -> impl Iterator<Item = (MessageRef, Location)> {
        self.versions().filter_map(|StoredVersion(reference, location, _)| Some((reference, location?)))
    }

    pub fn get_location(&self, reference: MessageRef) -> Option<Location> {
        let bucket = self.buckets.get(get_bucket_key(reference.slot))?;
        bucket[find_version(bucket, reference).ok()?].get_location()
    }

    /// Returns the first version that is not below `min_reference` in its bucket.
    pub fn find_first_reference(&self, MessageRef { slot, id }: MessageRef) -> Option<MessageRef> {
        let bucket = self.buckets.get(get_bucket_key(slot))?;
        Some(bucket.get(find_lower_bound(bucket, slot.seq, &id))?.to_stored(slot.sender).0)
    }

    /// Adds the votes to the version that [`Self::find_first_reference`] finds. Returns false if its slot has none.
    pub fn add_votes(&mut self, CompactVote { min_reference: MessageRef { slot, id }, votes }: CompactVote) -> bool {
        let bucket = self.buckets.get_mut(get_bucket_key(slot));
        let version = bucket.and_then(|bucket| bucket.get_mut(find_lower_bound(bucket, slot.seq, &id)));
        let Some(version) = version.filter(|version| version.seq == slot.seq) else { return false };
        self.totals.change_version(version, |version| version.set_contents(version.location, version.votes | votes));
        true
    }

    /// Adds `votes` and, if it is `Some`, replaces the location. Does nothing if `frontier` contains the slot.
    pub fn update_version(&mut self, frontier: &Frontier, StoredVersion(reference, location, votes): StoredVersion) {
        if !frontier.contains(reference.slot) {
            self.insert_and_change(reference, |version| {
                version.set_contents(location.unwrap_or(version.location), version.votes | votes)
            });
        }
    }

    /// Removes the message of a version, and `votes` from its votes.
    pub fn discard_message(&mut self, reference: MessageRef, votes: Votes) {
        let Some(bucket) = self.buckets.get_mut(get_bucket_key(reference.slot)) else { return };
        let Ok(index) = find_version(bucket, reference) else { return };
        let version = &mut bucket[index];
        if version.snapshot_bits & WAS_SAVED_BIT != 0 {
            self.discards.iter_mut().for_each(|discards| _ = discards.insert(reference));
        }
        let remaining_votes = version.votes.without(votes);
        self.totals.change_version(version, |version| version.set_contents(Location::default(), remaining_votes));
        if remaining_votes.is_empty() {
            self.totals.count_version(version, -1);
            bucket.remove(index);
        }
    }

    /// Removes the indexes `first_index..=last.index()` of one incarnation.
    pub fn close_slots(&mut self, first_index: u32, last: Slot) {
        for bucket_number in first_index / INDEXES_PER_BUCKET..=last.index() / INDEXES_PER_BUCKET {
            let Some(bucket) = self.buckets.get_mut((last.sender, bucket_number)) else { continue };
            for version in bucket.drain(find_versions(bucket, last.seq.with_index(first_index), last.seq)) {
                self.totals.count_version(&version, -1);
            }
        }
    }

    /// Frees the memory that an earlier backlog needed.
    pub fn shrink_capacity(&mut self) {
        for buckets in &mut self.buckets.0 {
            buckets.retain(|(_, bucket)| {
                bucket.shrink_to(bucket.len() + get_spare_capacity(bucket));
                !bucket.is_empty()
            });
            buckets.shrink_to_fit();
        }
    }

    /// Starts loading the first and the last version near `slot`, which are those that most changes concern.
    pub fn prefetch_versions(&self, slot: Slot) {
        let bucket = self.buckets.get(get_bucket_key(slot));
        bucket.into_iter().flat_map(|bucket| [bucket.front(), bucket.back()]).flatten().for_each(prefetch_value);
    }

    /// Returns the number of versions that differ from `snapshot`, which must be the last complete one.
    pub fn count_unsaved(&self, snapshot: Snapshot) -> u64 {
        self.totals.version_count - self.totals.saved_counts[get_parity(snapshot)]
    }

    /// Returns the versions that differ from `snapshot`, and those whose copy in it must be ignored.
    pub fn list_changes(&self, snapshot: Snapshot) -> (Vec<StoredVersion>, &BTreeSet<MessageRef>) {
        let parity = get_parity(snapshot);
        let unsaved = self.iter_with_senders().filter(|(_, version)| version.snapshot_bits >> parity & 1 == 0);
        (unsaved.map(|(sender, version)| version.to_stored(sender)).collect(), &self.discards[parity])
    }

    /// Returns the buckets to pass to [`Self::save_bucket`]. The map may change between those calls.
    pub fn start_snapshot(&mut self, snapshot: Snapshot) -> Vec<BucketKey> {
        self.discards[get_parity(snapshot)].clear();
        self.buckets.iter().map(|(key, _)| key).collect()
    }

    /// Adds the versions of a bucket to `output`, which the caller writes to `snapshot`.
    pub fn save_bucket(&mut self, snapshot: Snapshot, key: BucketKey, output: &mut Vec<StoredVersion>) {
        for version in self.buckets.get_mut(key).into_iter().flatten() {
            self.totals.change_version(version, |version| version.mark_saved(snapshot));
            let stored = version.to_stored(key.0);
            self.discards[get_parity(snapshot)].remove(&stored.0);
            output.push(stored);
        }
    }

    /// Must precede [`Self::restore_version`].
    pub fn restore_discards(&mut self, snapshot: Snapshot, discards: BTreeSet<MessageRef>) {
        self.discards[get_parity(snapshot)].extend(discards);
    }

    pub fn restore_version(&mut self, snapshot: Snapshot, StoredVersion(reference, location, votes): StoredVersion) {
        if !self.discards[get_parity(snapshot)].contains(&reference) {
            self.insert_and_change(reference, |version| {
                version.set_contents(location.unwrap_or_default(), votes);
                version.mark_saved(snapshot);
            });
        }
    }

    fn insert_and_change(&mut self, reference: MessageRef, change: impl FnOnce(&mut Version)) {
        let bucket = self.buckets.get_or_insert(get_bucket_key(reference.slot));
        let index = find_version(bucket, reference).unwrap_or_else(|index| {
            if bucket.len() == bucket.capacity() {
                bucket.reserve_exact(get_spare_capacity(bucket));
            }
            bucket.insert(index, Version { seq: reference.slot.seq, id: reference.id, ..Version::default() });
            self.totals.version_count += 1;
            index
        });
        self.totals.change_version(&mut bucket[index], change);
    }

    fn iter_with_senders(&self) -> impl Iterator<Item = (MemberId, &Version)> {
        self.buckets.iter().flat_map(|((sender, _), bucket)| bucket.iter().map(move |version| (sender, version)))
    }
}

/// A small bucket doubles, and a large one grows by a sixteenth.
fn get_spare_capacity(bucket: &Bucket) -> usize {
    bucket.len().clamp(1, 64).max(bucket.len() / 16)
}
