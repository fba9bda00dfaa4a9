//! The messages and votes of undelivered slots.

use indexmap::{IndexMap, map::Entry};
use nuhaven_proto::frontier::Frontier;
use nuhaven_proto::storage::Origin;
use nuhaven_proto::types::{MessageId, MessageRef, Slot, Votes};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};
use smallvec::SmallVec;

use crate::record::{CLIENT_ORIGIN_BIT, Location, ORIGIN_BITS, PEER_ORIGIN_BIT, packed_reference};

/// Its iteration order depends only on the order of changes, not on the hasher.
#[derive(Default)]
pub struct OpenVersions {
    slots: IndexMap<Slot, SmallVec<[Version; 1]>, foldhash::fast::RandomState>,
    message_count: u64,
    message_bytes: u64,
}

struct Version {
    id: MessageId,
    location: Option<Location>,
    votes: Votes,
}

#[derive(Serialize, Deserialize)]
struct StoredVersion(#[serde(with = "packed_reference")] MessageRef, Option<Location>, Votes);

impl OpenVersions {
    pub fn slot_count(&self) -> u64 {
        self.slots.len() as u64
    }

    pub fn message_count(&self) -> u64 {
        self.message_count
    }

    pub fn message_bytes(&self) -> u64 {
        self.message_bytes
    }

    pub fn messages(&self) -> impl Iterator<Item = (MessageRef, Location)> {
        self.versions().filter_map(|StoredVersion(reference, location, _)| Some((reference, location?)))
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

    pub fn get_location(&self, reference: MessageRef) -> Option<Location> {
        self.slots.get(&reference.slot)?.iter().find(|version| version.id == reference.id)?.location
    }

    /// Adds `votes` and, if it is `Some`, replaces the location. Does nothing if `frontier` contains the slot.
    pub fn update_version(
        &mut self,
        frontier: &Frontier,
        reference: MessageRef,
        location: Option<Location>,
        votes: Votes,
    ) {
        let versions = match self.slots.entry(reference.slot) {
            Entry::Vacant(_) if frontier.contains(reference.slot) => return,
            entry => entry.or_default(),
        };
        let mut replaced = None;
        if let Some(version) = versions.iter_mut().find(|version| version.id == reference.id) {
            version.votes |= votes;
            replaced = location.and_then(|location| version.location.replace(location));
        } else {
            versions.push(Version { id: reference.id, location, votes });
        }
        if let Some(location) = location {
            self.message_count += 1;
            self.message_bytes += location.get_size(true);
        }
        self.release_location(replaced);
    }

    /// Removes the message of a version, and `votes` from its votes.
    pub fn discard_message(&mut self, reference: MessageRef, votes: Votes) {
        let Entry::Occupied(mut entry) = self.slots.entry(reference.slot) else { return };
        let version = entry.get_mut().iter_mut().find(|version| version.id == reference.id);
        let location = version.and_then(|version| {
            version.votes = version.votes.without(votes);
            version.location.take()
        });
        entry.get_mut().retain(|version| version.location.is_some() || !version.votes.is_empty());
        if entry.get().is_empty() {
            entry.swap_remove();
        }
        self.release_location(location);
    }

    /// Removes the indexes `first_index..=last.index()` of one incarnation.
    pub fn close_slots(&mut self, first_index: u32, last: Slot) {
        if last.index().saturating_sub(first_index) as usize <= self.slots.len() {
            (first_index..=last.index()).for_each(|index| self.close_slot(last.with_index(index)));
        } else {
            let closed: Vec<_> =
                self.slots.keys().copied().filter(|slot| (last.chain()..=last).contains(slot)).collect();
            closed.into_iter().for_each(|slot| self.close_slot(slot));
        }
    }

    /// Frees the memory that an earlier backlog needed.
    pub fn shrink_capacity(&mut self) {
        self.slots.shrink_to(4 * self.slots.len());
    }

    fn close_slot(&mut self, slot: Slot) {
        for version in self.slots.swap_remove(&slot).unwrap_or_default() {
            self.release_location(version.location);
        }
    }

    fn release_location(&mut self, location: Option<Location>) {
        if let Some(location) = location {
            self.message_count -= 1;
            self.message_bytes -= location.get_size(true);
        }
    }

    fn versions(&self) -> impl Iterator<Item = StoredVersion> {
        self.slots.iter().flat_map(|(&slot, versions)| {
            versions
                .iter()
                .map(move |&Version { id, location, votes }| StoredVersion(MessageRef { slot, id }, location, votes))
        })
    }
}

impl Serialize for OpenVersions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.versions().count()))?;
        self.versions().try_for_each(|version| sequence.serialize_element(&version))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for OpenVersions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut versions = Self::default();
        for StoredVersion(reference, location, votes) in Vec::deserialize(deserializer)? {
            versions.update_version(&Frontier::default(), reference, location, votes);
        }
        Ok(versions)
    }
}
