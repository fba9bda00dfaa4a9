//! Finds updates by their originals, whether an original or a carrier has recorded them.

use nuhaven_proto::types::{MessageRef, Slot};

use crate::entry::StoredDelivery;
use crate::index::Key;
use crate::shared::Shared;

/// A delivery with its position.
pub type Match = Option<(u64, StoredDelivery)>;

/// The `find` parameters search for a key, either in memory or with file reads.
impl Shared {
    /// Returns the delivery of the slot `reference`, or else the carrier that has recorded the original `reference`.
    pub fn find_message<E>(&self, reference: MessageRef, find: impl Fn(Key) -> Result<Match, E>) -> Result<Match, E> {
        let found = find(Key::Slot(reference.slot))?.filter(|(_, delivery)| delivery.reference == reference);
        if found.is_some() || !self.may_have_carrier(reference.slot) {
            return Ok(found);
        }
        Ok(find(Key::Id(reference.id))?.filter(|(_, delivery)| delivery.carried == Some(reference)))
    }

    /// See [`nuhaven_proto::storage::Lookup::Update`].
    pub fn find_record<E>(
        &self,
        origin: MessageRef,
        find: impl Fn(Key) -> Result<Match, E>,
    ) -> Result<Option<MessageRef>, E> {
        let is_pruned = || self.state.read().log.pruned_visible_floors.contains(origin.slot);
        if is_pruned() {
            return Ok(None);
        }
        let find_record = |key| {
            Ok(find(key)?.and_then(|(_, delivery)| delivery.get_record()).filter(|record| record.slot == origin.slot))
        };
        let mut found = find_record(Key::Slot(origin.slot))?;
        if found != Some(origin) && self.may_have_carrier(origin.slot) {
            found = match find_record(Key::Id(origin.id))?.or(found) {
                None => find_record(Key::Carried(origin.slot))?,
                found => found,
            };
        }
        // Retention may have pruned `origin` during the search.
        Ok(found.filter(|_| !is_pruned()))
    }

    pub fn may_have_carrier(&self, origin: Slot) -> bool {
        self.state.read().log.carried_floors.contains(origin)
    }
}
