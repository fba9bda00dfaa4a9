//! The entries of the delivery log, as segments and tables store them.

use nuhaven_proto::message::Header;
use nuhaven_proto::storage::{DeliveryNotes, Gap};
use nuhaven_proto::types::{KeyHash, MessageRef, Slot};
use serde::{Deserialize, Serialize};

use crate::record::{Location, packed_reference};

/// Its position is the number of entries before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "EncodedEntry", into = "EncodedEntry")]
pub enum StoredEntry {
    Delivery(StoredDelivery),
    Gap(Gap),
    /// It closes no slot.
    UpdateGap(Gap),
}

impl StoredEntry {
    /// Returns the last slot that it closes.
    pub fn get_closed_slot(&self) -> Option<Slot> {
        match self {
            Self::Delivery(delivery) => Some(delivery.reference.slot),
            Self::Gap(gap) => Some(gap.last),
            Self::UpdateGap(_) => None,
        }
    }

    /// Returns the last slot under which clients see it, or `None` for a repeat, which they do not see.
    pub fn get_visible_slot(&self) -> Option<Slot> {
        match self {
            Self::Delivery(delivery) => Some(delivery.get_record()?.slot),
            Self::Gap(gap) | Self::UpdateGap(gap) => Some(gap.last),
        }
    }

    pub fn as_delivery(&self) -> Option<&StoredDelivery> {
        if let Self::Delivery(delivery) = self { Some(delivery) } else { None }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredDelivery {
    /// That of the slot.
    #[serde(with = "packed_reference")]
    pub reference: MessageRef,
    /// The original, if the slot has a carrier.
    pub carried: Option<MessageRef>,
    /// Only for an original of message format 1.
    pub key_hash: Option<KeyHash>,
    pub location: Location,
    pub notes: DeliveryNotes,
}

impl StoredDelivery {
    /// The flusher sets the log offset.
    pub fn new(header: &Header, notes: &DeliveryNotes) -> Self {
        Self {
            reference: header.reference(),
            carried: header.is_carrier().then(|| header.origin()),
            key_hash: header.is_format_1().then(|| header.key_hash()),
            location: Location::new(0, header),
            notes: notes.clone(),
        }
    }

    pub fn get_origin(&self) -> MessageRef {
        self.carried.unwrap_or(self.reference)
    }

    /// Returns the original, unless this delivery is a repeat.
    pub fn get_record(&self) -> Option<MessageRef> {
        (!self.notes.is_repeat).then(|| self.get_origin())
    }

    /// Returns the keys under which a lookup by idempotency key finds it.
    pub fn list_key_hashes(&self) -> impl Iterator<Item = KeyHash> + use<> {
        let key_hash = self.key_hash.filter(|_| !self.notes.is_repeat);
        key_hash.into_iter().chain(key_hash.and_then(|_| self.notes.get_secondary_key(self.get_origin().slot)))
    }
}

/// A delivery of log formats 1 to 5.
#[derive(Serialize, Deserialize)]
pub struct LegacyDelivery {
    #[serde(with = "packed_reference")]
    reference: MessageRef,
    key_hash: KeyHash,
    location: Location,
    notes: DeliveryNotes,
}

impl From<LegacyDelivery> for StoredDelivery {
    fn from(LegacyDelivery { reference, key_hash, location, notes }: LegacyDelivery) -> Self {
        Self { reference, carried: None, key_hash: Some(key_hash), location, notes }
    }
}

/// A table names no format, so this extends the encoding of log formats 1 to 5.
#[derive(Serialize, Deserialize)]
enum EncodedEntry {
    LegacyDelivery(LegacyDelivery),
    Gap(Gap),
    Delivery(StoredDelivery),
    UpdateGap(Gap),
}

impl From<EncodedEntry> for StoredEntry {
    fn from(entry: EncodedEntry) -> Self {
        match entry {
            EncodedEntry::LegacyDelivery(delivery) => Self::Delivery(delivery.into()),
            EncodedEntry::Gap(gap) => Self::Gap(gap),
            EncodedEntry::Delivery(delivery) => Self::Delivery(delivery),
            EncodedEntry::UpdateGap(gap) => Self::UpdateGap(gap),
        }
    }
}

impl From<StoredEntry> for EncodedEntry {
    fn from(entry: StoredEntry) -> Self {
        match entry {
            StoredEntry::Delivery(delivery) => Self::Delivery(delivery),
            StoredEntry::Gap(gap) => Self::Gap(gap),
            StoredEntry::UpdateGap(gap) => Self::UpdateGap(gap),
        }
    }
}
