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
    /// With the first index that no carrier has recorded.
    Gap(Gap, u32),
    /// It closes no slot.
    UpdateGap(Gap),
}

impl StoredEntry {
    /// Returns the last slot that it closes.
    pub fn get_closed_slot(&self) -> Option<Slot> {
        match self {
            Self::Delivery(delivery) => Some(delivery.reference.slot),
            Self::Gap(gap, _) => Some(gap.last),
            Self::UpdateGap(_) => None,
        }
    }

    /// Returns the last slot under which clients see it. `None` for a repeat, and for a gap over recorded updates.
    pub fn get_visible_slot(&self) -> Option<Slot> {
        match self {
            Self::Delivery(delivery) => Some(delivery.get_record()?.slot),
            _ => Some(self.get_visible_gap()?.last),
        }
    }

    pub fn get_visible_gap(&self) -> Option<Gap> {
        match *self {
            Self::Delivery(_) => None,
            Self::Gap(gap, first_index) => (first_index <= gap.last.index()).then_some(Gap { first_index, ..gap }),
            Self::UpdateGap(gap) => Some(gap),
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
    /// Only for a record whose original has message format 1.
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
            key_hash: (header.is_format_1() && !notes.is_repeat).then(|| header.key_hash()),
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
    LegacyGap(Gap),
    Delivery(StoredDelivery),
    Gap(Gap, u32),
    UpdateGap(Gap),
}

impl From<EncodedEntry> for StoredEntry {
    fn from(entry: EncodedEntry) -> Self {
        match entry {
            EncodedEntry::LegacyDelivery(delivery) => Self::Delivery(delivery.into()),
            EncodedEntry::LegacyGap(gap) => Self::Gap(gap, gap.first_index),
            EncodedEntry::Gap(gap, first_index) => Self::Gap(gap, first_index),
            EncodedEntry::Delivery(delivery) => Self::Delivery(delivery),
            EncodedEntry::UpdateGap(gap) => Self::UpdateGap(gap),
        }
    }
}

impl From<StoredEntry> for EncodedEntry {
    fn from(entry: StoredEntry) -> Self {
        match entry {
            StoredEntry::Delivery(delivery) => Self::Delivery(delivery),
            StoredEntry::Gap(gap, first_index) => Self::Gap(gap, first_index),
            StoredEntry::UpdateGap(gap) => Self::UpdateGap(gap),
        }
    }
}
