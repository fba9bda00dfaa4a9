//! Each member's share of the current state, and the ceiling up to which receivers store its entries.

use std::ops::{AddAssign, SubAssign};

use crate::roster::{Reservations, Roster, RosterHash, RosterHistory};
use crate::types::MemberId;

/// The members share it in proportion to their reserved rates.
const TOTAL_SIZE: StateSize = StateSize { entry_count: 500_000, payload_bytes: 4 << 30 };
const MIN_LIMIT: StateSize = StateSize { entry_count: 64, payload_bytes: 1 << 20 };
const MAX_LIMIT_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StateSize {
    pub entry_count: u64,
    pub payload_bytes: u64,
}

impl StateSize {
    /// Returns the size of one entry, or of none.
    pub fn from_payload_size(payload_size: Option<u64>) -> Self {
        Self { entry_count: payload_size.is_some().into(), payload_bytes: payload_size.unwrap_or(0) }
    }

    /// Returns whether it has grown from `previous` beyond `limit`. A lowered limit thus only stops growth.
    pub fn has_outgrown(self, previous: Self, limit: Self) -> bool {
        self.entry_count > previous.entry_count.max(limit.entry_count)
            || self.payload_bytes > previous.payload_bytes.max(limit.payload_bytes)
    }
}

impl AddAssign for StateSize {
    fn add_assign(&mut self, other: Self) {
        self.entry_count += other.entry_count;
        self.payload_bytes += other.payload_bytes;
    }
}

impl SubAssign for StateSize {
    fn sub_assign(&mut self, other: Self) {
        self.entry_count = self.entry_count.saturating_sub(other.entry_count);
        self.payload_bytes = self.payload_bytes.saturating_sub(other.payload_bytes);
    }
}

/// `reservations` are those of `roster`.
pub fn compute_limit(roster: &Roster, reservations: &Reservations, member: MemberId) -> StateSize {
    let rate = roster.get_active(member).map_or(0, |member| reservations.get_rate(member));
    let compute_share =
        |total: u64| (u128::from(total) * u128::from(rate) / u128::from(roster.budget.bytes_per_second.max(1))) as u64;
    StateSize {
        entry_count: compute_share(TOTAL_SIZE.entry_count).max(MIN_LIMIT.entry_count),
        payload_bytes: compute_share(TOTAL_SIZE.payload_bytes).clamp(MIN_LIMIT.payload_bytes, MAX_LIMIT_BYTES),
    }
}

/// Each member's largest share since its last revocation. Its entries from that time can outlive a lowered share.
#[derive(Default)]
pub struct Ceilings {
    largest_shares: Vec<StateSize>,
    /// The version and the hash of the last applied roster, and the highest missing version at that time.
    applied: Option<(u16, RosterHash, Option<u16>)>,
}

impl Ceilings {
    /// It takes time linear in the size of the added versions, or of all if an earlier one has changed.
    pub fn apply_rosters(&mut self, rosters: &RosterHistory) {
        let missing_version = rosters.find_missing_version();
        let applied = self.applied.replace((rosters.current_version(), rosters.current().hash(), missing_version));
        let applied = applied.filter(|&(version, hash, missing)| {
            missing == missing_version && rosters.get_signed(version).is_some_and(|signed| signed.hash() == hash)
        });
        if applied.is_none() {
            self.largest_shares.clear();
        }
        let is_added = |roster: &&std::sync::Arc<Roster>| applied.is_none_or(|(version, ..)| roster.version > version);
        for roster in rosters.iter().map(|signed| signed.roster()).filter(is_added) {
            let reservations = Reservations::new(roster);
            self.largest_shares.resize(roster.members.len(), MIN_LIMIT);
            for ((largest, member), index) in self.largest_shares.iter_mut().zip(roster.members.iter()).zip(0..) {
                let share = compute_limit(roster, &reservations, MemberId(index));
                let previous = if member.is_revoked { MIN_LIMIT } else { *largest };
                largest.entry_count = previous.entry_count.max(share.entry_count);
                largest.payload_bytes = previous.payload_bytes.max(share.payload_bytes);
            }
        }
    }

    /// The margin holds the entries that have expired by the sender's clock and not yet by the receiver's.
    pub fn get_ceiling(&self, member: MemberId) -> StateSize {
        let share = self.largest_shares.get(member.index()).unwrap_or(&MIN_LIMIT);
        StateSize { entry_count: share.entry_count * 5 / 4, payload_bytes: share.payload_bytes * 5 / 4 }
    }
}
