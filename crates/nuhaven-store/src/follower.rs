//! The connected clients, whose unread entries may exceed the size limit.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use crate::Cursor;

/// A client's position in the log. Until it is dropped, the entries after that position may use the working space.
pub struct Follower(Arc<AtomicU64>);

impl Follower {
    /// Releases the entries before `cursor`.
    pub fn advance(&self, cursor: Cursor) {
        self.0.store(cursor.position, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub struct Followers(Vec<Weak<AtomicU64>>);

impl Followers {
    pub fn add_follower(&mut self, cursor: Cursor) -> Follower {
        self.0.retain(|position| position.strong_count() > 0);
        let follower = Follower(Arc::new(cursor.position.into()));
        self.0.push(Arc::downgrade(&follower.0));
        follower
    }

    /// Returns whether the next entry of any follower is in `positions`.
    pub fn has_follower_in(&self, positions: &std::ops::Range<u64>) -> bool {
        self.0.iter().filter_map(Weak::upgrade).any(|position| positions.contains(&position.load(Ordering::Relaxed)))
    }
}
