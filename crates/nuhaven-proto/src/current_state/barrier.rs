//! Tells when the store, which follows the durable log, has applied a record that the engine has appended.

use super::StateStore;

/// The default waits for the records that the log had at the start.
#[derive(Default)]
pub struct Barrier {
    /// The batch of the record.
    batch: u64,
    /// The end of the log at a time when that batch was durable.
    position: Option<u64>,
}

impl Barrier {
    pub fn raise_batch(&mut self, batch: u64) {
        if batch > self.batch {
            *self = Self { batch, position: None };
        }
    }

    /// Call it soon after each sync, because a later end of the log would make the store look behind.
    pub fn update_position(&mut self, store: &dyn StateStore, durable_batch: u64) {
        if self.position.is_none() && durable_batch >= self.batch {
            store.poll_position(*self.position.insert(store.get_end_position()));
        }
    }

    pub fn poll_passed(&self, store: &dyn StateStore) -> bool {
        self.position.is_some_and(|position| store.poll_position(position))
    }
}
