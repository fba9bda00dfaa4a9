//! Each member's share of the current state, and the check of this node's updates against it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{AddAssign, SubAssign};
use std::time::Duration;

use super::StateStore;
use crate::message::{AttributeValues, Header};
use crate::roster::{Reservations, Roster};
use crate::types::{MemberId, Now};

/// The members share it in proportion to their reserved rates.
const TOTAL_SIZE: StateSize = StateSize { entry_count: 500_000, payload_bytes: 4 << 30 };
const MIN_LIMIT: StateSize = StateSize { entry_count: 64, payload_bytes: 1 << 20 };
const MAX_LIMIT_BYTES: u64 = 256 << 20;
/// Failed updates, expiries and fetched entries reach a projection only when it is computed again.
const PROJECTION_LIFETIME: Duration = Duration::from_secs(1);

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

    /// Returns the size above which a receiver evicts entries. An honest sender can pass its limit after a disk loss, or
    /// with updates that it has accepted under an earlier roster version.
    pub fn add_margin(self) -> Self {
        Self { entry_count: self.entry_count * 5 / 4, payload_bytes: self.payload_bytes * 5 / 4 }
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

/// The effect of an own update on the state.
#[derive(Clone)]
pub struct OwnChange {
    subject: Box<str>,
    /// `None` if it ends the subject.
    payload_size: Option<u64>,
    /// A queued update frees nothing yet, because it can be deleted, or passed by an urgent one.
    pub is_signed: bool,
}

impl OwnChange {
    /// Returns `None` for an update without a subject.
    pub fn new(
        values: AttributeValues<'_>,
        payload_size: usize,
        timestamp_micros: u64,
        is_signed: bool,
    ) -> Option<Self> {
        let payload_size = values.is_current_at(timestamp_micros).then_some(payload_size as u64);
        Some(Self { subject: values.subject?.into(), payload_size, is_signed })
    }

    fn from_header(header: &Header) -> Option<Self> {
        Self::new(header.attribute_values(), header.payload_size(), header.timestamp_micros(), true)
    }
}

/// This member's size in the state, once all its accepted updates are applied.
#[derive(Default)]
pub struct OwnUsage {
    /// The delivered updates with a subject that the store may not have applied yet.
    unapplied: VecDeque<Header>,
    projection: Option<Projection>,
}

struct Projection {
    computed_at: Duration,
    limit: StateSize,
    size: StateSize,
    /// Of the subjects whose entries in the store may be outdated.
    payload_sizes: BTreeMap<Box<str>, Option<u64>>,
}

impl Projection {
    /// Returns the payload size of the subject and the total size after `change`.
    fn compute_sizes(&self, change: &OwnChange) -> (Option<u64>, StateSize) {
        let (previous, mut size) = (self.payload_sizes[&change.subject], self.size);
        let payload_size = if change.is_signed { change.payload_size } else { change.payload_size.max(previous) };
        size -= StateSize::from_payload_size(previous);
        size += StateSize::from_payload_size(payload_size);
        (payload_size, size)
    }

    fn apply_change(&mut self, change: OwnChange) {
        let payload_size;
        (payload_size, self.size) = self.compute_sizes(&change);
        self.payload_sizes.insert(change.subject, payload_size);
    }

    fn has_room(&self, change: &OwnChange) -> bool {
        !self.compute_sizes(change).1.has_outgrown(self.size, self.limit)
    }
}

impl OwnUsage {
    pub fn handle_delivery(&mut self, store: &dyn StateStore, header: &Header) {
        if header.attribute_values().subject.is_none() {
            return;
        }
        let last_seq = store.read_usage(header.slot().sender, 0, &[]).last_seq;
        while self.unapplied.front().is_some_and(|first| first.origin_slot().seq <= last_seq)
            || self.unapplied.len() >= crate::config::MAX_OUTBOX_MESSAGES
        {
            self.unapplied.pop_front();
        }
        self.unapplied.push_back(header.to_detached());
    }

    /// Fails with the present size and the limit if `change` does not fit. `list_unsaved` returns the changes in the outbox.
    pub fn check_change(
        &mut self,
        now: Now,
        store: &dyn StateStore,
        (roster, member): (&Roster, MemberId),
        change: &OwnChange,
        list_unsaved: impl FnOnce() -> Vec<OwnChange>,
    ) -> Result<(), (StateSize, StateSize)> {
        let is_recent = |projection: &&mut Projection| now.monotonic < projection.computed_at + PROJECTION_LIFETIME;
        if let Some(projection) = self.projection.as_mut().filter(is_recent) {
            let read_size = || store.read_usage(member, now.unix_micros, &[&change.subject]).payload_sizes[0];
            projection.payload_sizes.entry(change.subject.clone()).or_insert_with(read_size);
            if projection.has_room(change) {
                return Ok(());
            }
        }
        // Applying an update again that the store has applied already changes nothing.
        let changes = Vec::from_iter(self.unapplied.iter().filter_map(OwnChange::from_header).chain(list_unsaved()));
        let subjects = Vec::from_iter(changes.iter().chain([change]).map(|change| &*change.subject));
        let usage = store.read_usage(member, now.unix_micros, &subjects);
        let projection = self.projection.insert(Projection {
            computed_at: now.monotonic,
            limit: compute_limit(roster, &Reservations::new(roster), member),
            size: usage.size,
            payload_sizes: subjects.into_iter().map(Box::from).zip(usage.payload_sizes).collect(),
        });
        changes.into_iter().for_each(|change| projection.apply_change(change));
        if projection.has_room(change) { Ok(()) } else { Err((projection.size, projection.limit)) }
    }

    /// `change` must be the last one that [`Self::check_change`] has admitted.
    pub fn record_change(&mut self, change: OwnChange) {
        self.projection.as_mut().expect("check_change has computed the projection").apply_change(change);
    }
}
