//! Blobs, which are stored, relocated and listed in snapshots like open messages without a header.

use bytes::Bytes;
use nuhaven_proto::storage::EntryKey;
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot};

use crate::StoreError;
use crate::record::{Location, StoredMessage, compute_part_checksums, to_mirror_reference};
use crate::shared::Shared;

/// Returns whether `seq` is that of a blob. No roster has version 0, and no displaced message has this incarnation.
pub fn is_blob(seq: Seq) -> bool {
    seq.with_index(0) == get_blob_seq(0)
}

fn get_blob_seq(number: u64) -> Seq {
    Seq::new(0, u32::MAX, number as u32 & Seq::MAX_INDEX)
}

/// Returns the version under which the first copy of a blob is open.
pub fn to_blob_reference(EntryKey { kind, number }: EntryKey) -> MessageRef {
    let id = MessageId(std::array::from_fn(|index| number.to_le_bytes().get(index).copied().unwrap_or(0)));
    MessageRef { slot: Slot { sender: MemberId(kind.into()), seq: get_blob_seq(number) }, id }
}

/// Returns `None` unless `reference` is that of the first copy of a blob.
pub fn to_blob_key(reference: MessageRef) -> Option<EntryKey> {
    let number = u64::from_le_bytes(std::array::from_fn(|index| reference.id.0[index]));
    let key = EntryKey { kind: reference.slot.sender.0 as u8, number };
    (to_blob_reference(key) == reference).then_some(key)
}

/// Returns the stored form of `value`, and its location without an offset.
pub fn encode_blob(value: Bytes) -> (Location, StoredMessage) {
    (Location::for_blob(&value), [Bytes::copy_from_slice(&compute_part_checksums(&value, 0)), value])
}

impl Shared {
    /// Reads either copy. `None` if the blob is absent or damaged.
    pub fn read_blob(&self, key: EntryKey) -> Result<Option<Bytes>, StoreError> {
        let reference = to_blob_reference(key);
        let read_copy =
            |reference| self.read_open_version(reference, |location| self.load_blob_unless_outage(location));
        let stored =
            read_copy(reference)?.map_or_else(|| read_copy(to_mirror_reference(reference)), |copy| Ok(Some(copy)))?;
        Ok(stored.map(|[_, value]| value))
    }

    /// `None` if it is damaged, unreadable or deleted.
    pub fn load_blob(&self, location: Location) -> Option<StoredMessage> {
        self.read_stored_message(location, true).filter(|[checksums, value]| location.is_intact(checksums, value, true))
    }

    fn load_blob_unless_outage(&self, location: Location) -> Result<Option<StoredMessage>, StoreError> {
        match self.load_blob(location) {
            None => self.reload_unless_outage(location, || self.load_blob(location)),
            stored => Ok(stored),
        }
    }
}
