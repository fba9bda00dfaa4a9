//! The connected clients and the current state, whose unread entries may exceed the size limit.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use crate::Cursor;

/// A client's position in the log. Until it is dropped, the entries after that position may use the working space.
#[derive(Clone)]
pub struct Follower(Arc<AtomicU64>);

impl Follower {
    /// Releases the entries before `cursor`.
    pub fn advance(&self, cursor: Cursor) {
        self.0.store(cursor.position, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub struct Followers {
    positions: Vec<Weak<AtomicU64>>,
    /// The element of `positions` up to which the current state is synced.
    state_position: Weak<AtomicU64>,
}

impl Followers {
    pub fn add_follower(&mut self, cursor: Cursor) -> Follower {
        self.positions.retain(|position| position.strong_count() > 0);
        let follower = Follower(Arc::new(cursor.position.into()));
        self.positions.push(Arc::downgrade(&follower.0));
        follower
    }

    pub fn add_state_follower(&mut self, cursor: Cursor) -> Follower {
        let follower = self.add_follower(cursor);
        self.state_position = Arc::downgrade(&follower.0);
        follower
    }

    /// Returns whether the next entry of any follower is in `positions`.
    pub fn has_follower_in(&self, positions: &Range<u64>) -> bool {
        let mut followers = self.positions.iter().filter_map(Weak::upgrade);
        followers.any(|position| positions.contains(&position.load(Ordering::Relaxed)))
    }

    /// Returns whether the current state has yet to sync an entry before `end_position`.
    pub fn is_state_before(&self, end_position: u64) -> bool {
        self.state_position.upgrade().is_some_and(|position| position.load(Ordering::Relaxed) < end_position)
    }
}
