//! Checks this node's updates against its member's share: early when it accepts one, and exactly when it signs it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{StateSize, StateStore, compute_limit};
use crate::message::{AttributeValues, Header};
use crate::roster::{Reservations, Roster};
use crate::types::{MemberId, Now};

/// Expiries and deleted updates reach a projection only when it is computed again.
const PROJECTION_LIFETIME: Duration = Duration::from_secs(1);

/// The effect of an own update on the state.
#[derive(Clone)]
pub struct OwnChange {
    subject: Box<str>,
    payload_size: u64,
    /// It is 0 for a cancellation.
    expires_micros: u64,
    /// A queued update frees nothing yet, because it can be deleted, or passed by an urgent one.
    pub is_signed: bool,
}

impl OwnChange {
    /// Returns `None` for an update without a subject.
    pub fn new(values: AttributeValues<'_>, payload_size: usize, is_signed: bool) -> Option<Self> {
        let expires_micros = if values.cancel { 0 } else { values.expires_micros.unwrap_or(u64::MAX) };
        Some(Self { subject: values.subject?.into(), payload_size: payload_size as u64, expires_micros, is_signed })
    }

    pub fn from_header(header: &Header) -> Option<Self> {
        Self::new(header.attribute_values(), header.payload_size(), true)
    }

    /// Returns the payload size of its entry, or `None` if it ends the subject.
    pub fn get_payload_size(&self, unix_micros: u64) -> Option<u64> {
        (unix_micros < self.expires_micros).then_some(self.payload_size)
    }
}

/// The updates of the outbox that a check counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Accepted,
    /// In this term. A failure of a signed update starts another one.
    Signed(u32),
}

pub struct ShareQuery<'a> {
    pub stage: Stage,
    /// Its wall clock decides which entries have expired.
    pub now: Now,
    pub roster: &'a Roster,
    pub change: &'a OwnChange,
}

/// This member's size in the state, once the updates of its outbox are applied.
#[derive(Default)]
pub struct OwnShare {
    /// The delivered updates with a subject that the store may not have applied yet.
    unapplied: VecDeque<Header>,
    /// For [`Stage::Accepted`] and [`Stage::Signed`].
    projections: [Option<Projection>; 2],
}

struct Projection {
    stage: Stage,
    roster_version: u16,
    computed_at: Now,
    limit: StateSize,
    size: StateSize,
    /// Of the subjects whose entries in the store may be outdated.
    payload_sizes: BTreeMap<Box<str>, Option<u64>>,
}

impl Projection {
    /// Returns the payload size of the subject and the total size after `change`.
    fn compute_sizes(
        &mut self,
        store: &dyn StateStore,
        member: MemberId,
        change: &OwnChange,
    ) -> (Option<u64>, StateSize) {
        let unix_micros = self.computed_at.unix_micros;
        let previous = self.payload_sizes.get(&change.subject).copied();
        let previous = previous.unwrap_or_else(|| store.find_payload_size(member, unix_micros, &change.subject));
        let (payload_size, mut size) = (change.get_payload_size(unix_micros), self.size);
        let payload_size = if change.is_signed { payload_size } else { payload_size.max(previous) };
        size -= StateSize::from_payload_size(previous);
        size += StateSize::from_payload_size(payload_size);
        (payload_size, size)
    }

    fn apply_change(&mut self, store: &dyn StateStore, member: MemberId, change: OwnChange) {
        let payload_size;
        (payload_size, self.size) = self.compute_sizes(store, member, &change);
        self.payload_sizes.insert(change.subject, payload_size);
    }

    fn check_change(
        &mut self,
        store: &dyn StateStore,
        member: MemberId,
        change: &OwnChange,
    ) -> Result<(), (StateSize, StateSize)> {
        let has_outgrown = self.compute_sizes(store, member, change).1.has_outgrown(self.size, self.limit);
        if has_outgrown { Err((self.size, self.limit)) } else { Ok(()) }
    }
}

impl OwnShare {
    /// Returns false if the store is too far behind. It then forgets the update, so the next check must wait for the store.
    pub fn handle_delivery(&mut self, store: &dyn StateStore, header: &Header) -> bool {
        if header.attribute_values().subject.is_none() {
            return true;
        }
        let last_seq = store.get_applied_seq(header.slot().sender);
        while self.unapplied.pop_front_if(|first| first.origin_slot().seq <= last_seq).is_some() {}
        self.unapplied.push_back(header.to_detached());
        let has_room = self.unapplied.len() <= crate::config::MAX_OUTBOX_MESSAGES;
        if !has_room {
            self.unapplied.clear();
        }
        has_room
    }

    /// Call it when the store may gain entries that no projection has counted.
    pub fn discard_projections(&mut self) {
        self.projections = Default::default();
    }

    /// Fails with the present size and the limit if the change does not fit. `list_unsaved` returns the changes of the stage.
    pub fn check_change(
        &mut self,
        store: &dyn StateStore,
        member: MemberId,
        ShareQuery { stage, now, roster, change }: ShareQuery<'_>,
        list_unsaved: impl FnOnce() -> Vec<OwnChange>,
    ) -> Result<(), (StateSize, StateSize)> {
        let cached = &mut self.projections[usize::from(stage != Stage::Accepted)];
        if let Some(projection) = cached
            && (projection.stage, projection.roster_version) == (stage, roster.version)
            && now.monotonic < projection.computed_at.monotonic + PROJECTION_LIFETIME
            && now.unix_micros >= projection.computed_at.unix_micros
        {
            let result = projection.check_change(store, member, change);
            // One pass over the queue can refuse many updates, and computes the projection once.
            if result.is_ok() || stage != Stage::Accepted && now.monotonic == projection.computed_at.monotonic {
                return result;
            }
        }
        // Applying an update again that the store has applied already changes nothing.
        let changes = Vec::from_iter(self.unapplied.iter().filter_map(OwnChange::from_header).chain(list_unsaved()));
        let subjects = Vec::from_iter(changes.iter().map(|change| &*change.subject));
        let usage = store.read_usage(member, now.unix_micros, &subjects);
        let projection = cached.insert(Projection {
            stage,
            roster_version: roster.version,
            computed_at: now,
            limit: compute_limit(roster, &Reservations::new(roster), member),
            size: usage.size,
            payload_sizes: subjects.into_iter().map(Box::from).zip(usage.payload_sizes).collect(),
        });
        changes.into_iter().for_each(|change| projection.apply_change(store, member, change));
        projection.check_change(store, member, change)
    }

    /// Call it for each update that is accepted unsigned, and for each that is signed.
    pub fn record_change(&mut self, now: Duration, store: &dyn StateStore, member: MemberId, change: OwnChange) {
        for cached in &mut self.projections {
            cached.take_if(|projection| now >= projection.computed_at.monotonic + PROJECTION_LIFETIME);
            match cached {
                Some(projection) if projection.stage != Stage::Accepted && !change.is_signed => {}
                Some(projection) => projection.apply_change(store, member, change.clone()),
                None => {}
            }
        }
    }
}
