//! This member's alerts, and the updates that may be the latest of their subjects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::Timestamp;
use nuhaven_formats::cap::{AlertName, AlertSummary};
use nuhaven_proto::engine::PublishRequest;
use nuhaven_proto::message::{Attributes, Header, OutboxId};
use nuhaven_proto::types::{KeyHash, MessageRef, Seq};

use super::rules::Derivation;

/// The updates of one subject apply in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Order {
    Saved(Seq),
    /// The index in the outbox that an earlier process has left.
    Restored(usize),
    Accepted(u64),
}

const FIRST: Order = Order::Saved(Seq(0));
const FIRST_UNSAVED: Order = Order::Restored(0);
const LAST: Order = Order::Accepted(u64::MAX);

type SubjectHash = [u8; 16];

fn hash_subject(subject: &str) -> SubjectHash {
    let hash = blake3::hash(subject.as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// An update that is an alert or has a subject.
#[derive(Clone)]
pub struct OwnUpdate {
    pub outbox_id: OutboxId,
    pub attributes: Attributes,
    pub alert: Option<AlertSummary>,
    /// Those of its request, for a retry at this process.
    pub warnings: Box<[String]>,
    /// Present if `attributes` may be tentative. They then have only what is stated or follows from the alert alone.
    pub derivation: Option<Arc<Derivation>>,
    /// The original, and the position of the cursor after its record. Otherwise only the engine knows the state.
    pub saved: Option<(MessageRef, u64)>,
}

impl OwnUpdate {
    /// Returns `None` if no derivation depends on the update.
    pub fn new(outbox_id: OutboxId, attributes: &Attributes, alert: Option<AlertSummary>) -> Option<Self> {
        (alert.is_some() || attributes.decode().subject.is_some()).then(|| {
            // The argument may share the buffer of a whole message.
            let attributes = Attributes::new(attributes.iter()).expect("the attributes are valid");
            Self { outbox_id, attributes, alert, warnings: Box::default(), derivation: None, saved: None }
        })
    }

    pub fn from_record(header: &Header, position: u64, alert: Option<AlertSummary>) -> Option<Self> {
        let update = Self::new(OutboxId::from_header(header), &header.attributes(), alert)?;
        Some(Self { saved: Some((header.origin(), position)), ..update })
    }

    fn hash_subject(&self) -> Option<SubjectHash> {
        self.attributes.decode().subject.map(hash_subject)
    }
}

#[derive(Default)]
pub struct OwnAlerts {
    updates: BTreeMap<Order, OwnUpdate>,
    by_name: BTreeSet<(AlertName, Order)>,
    by_revised_name: BTreeSet<(AlertName, Order)>,
    /// Of the saved updates, only the alerts that are entries of the current state, expired or not.
    by_subject: BTreeSet<(SubjectHash, Order)>,
    unsaved_by_key: BTreeMap<KeyHash, Order>,
    accepted_count: u64,
    /// The log has pruned the records up to this position.
    pub pruned_position: u64,
}

impl OwnAlerts {
    /// The number of updates and of their references, to which the memory is proportional.
    pub fn count_names(&self) -> usize {
        self.updates.len() + self.by_revised_name.len()
    }

    pub fn has_alerts(&self) -> bool {
        !self.by_name.is_empty()
    }

    /// Every update that is in the outbox now is below the result.
    pub fn get_next_order(&self) -> Order {
        Order::Accepted(self.accepted_count)
    }

    /// Yields the copies of an alert, newest first.
    pub fn iter_by_name(&self, name: AlertName) -> impl DoubleEndedIterator<Item = (Order, &OwnUpdate)> {
        self.iter_matches(&self.by_name, name)
    }

    /// Yields the revisions that reference an alert, newest first.
    pub fn iter_revisions(&self, name: AlertName) -> impl Iterator<Item = (Order, &OwnUpdate)> {
        self.iter_matches(&self.by_revised_name, name)
    }

    /// Returns the earliest `<sent>` of the alerts that have or revise `name`.
    pub fn find_first_use(&self, name: AlertName) -> Option<Timestamp> {
        let updates = self.iter_by_name(name).chain(self.iter_revisions(name));
        updates.filter_map(|(_, update)| Some(update.alert.as_ref()?.sent)).min()
    }

    /// Yields the unsaved updates of `subject`, newest first, and then its entry if that is an alert.
    pub fn iter_by_subject(&self, subject: &str) -> impl Iterator<Item = (Order, &OwnUpdate)> {
        self.iter_matches(&self.by_subject, hash_subject(subject))
    }

    fn iter_matches<'a, K: Copy + Ord>(
        &'a self,
        index: &'a BTreeSet<(K, Order)>,
        key: K,
    ) -> impl DoubleEndedIterator<Item = (Order, &'a OwnUpdate)> {
        index.range((key, FIRST)..=(key, LAST)).rev().map(|&(_, order)| (order, &self.updates[&order]))
    }

    /// Returns the newest copy of an alert that has an idempotency key of `request`.
    pub fn find_by_request(&self, name: AlertName, request: &PublishRequest) -> Option<&OwnUpdate> {
        let key_hashes = [Some(request.key_hash), request.bare_key_hash];
        let mut copies = self.iter_by_name(name).map(|(_, update)| update);
        copies.find(|update| key_hashes.contains(&Some(update.outbox_id.key_hash)))
    }

    pub fn find_saved(&self, seq: Seq) -> Option<&OwnUpdate> {
        self.updates.get(&Order::Saved(seq))
    }

    pub fn find_unsaved(&self, key_hash: KeyHash) -> Option<(Order, &OwnUpdate)> {
        self.unsaved_by_key.get(&key_hash).map(|&order| (order, &self.updates[&order]))
    }

    /// It changes nothing if the request was a retry.
    pub fn insert_accepted(&mut self, update: OwnUpdate) {
        self.insert_unsaved(self.get_next_order(), update);
        self.accepted_count += 1;
    }

    /// It changes nothing if an unsaved update has the key.
    pub fn insert_unsaved(&mut self, order: Order, update: OwnUpdate) {
        if *self.unsaved_by_key.entry(update.outbox_id.key_hash).or_insert(order) == order {
            self.by_subject.extend(update.hash_subject().map(|hash| (hash, order)));
            self.insert_update(order, update);
        }
    }

    /// Applies the next own record of the log, or adds an entry of the current state.
    pub fn apply_saved(&mut self, mut update: OwnUpdate) {
        let Some((original, _)) = update.saved else { return };
        let unsaved = self.find_unsaved(update.outbox_id.key_hash);
        let unsaved_order = unsaved.filter(|(_, other)| other.outbox_id == update.outbox_id).map(|(order, _)| order);
        if let Some(unsaved) = unsaved_order.and_then(|order| self.remove_update(order)) {
            update.warnings = unsaved.warnings;
        }
        let order = Order::Saved(original.slot.seq);
        if let Some(hash) = update.hash_subject() {
            // An update that was accepted earlier is saved too, or has failed.
            let replaced = (hash, FIRST)..=(hash, unsaved_order.unwrap_or(order));
            self.by_subject.extract_if(replaced, |_| true).for_each(drop);
            if update.alert.is_some() && !update.attributes.decode().cancel {
                self.by_subject.insert((hash, order));
            }
        }
        self.insert_history(update);
    }

    /// Adds a saved alert without changing any entry.
    pub fn insert_history(&mut self, update: OwnUpdate) {
        if let Some((original, _)) = update.saved.filter(|_| update.alert.is_some()) {
            self.insert_update(Order::Saved(original.slot.seq), update);
        }
    }

    fn insert_update(&mut self, order: Order, update: OwnUpdate) {
        if let Some(alert) = &update.alert {
            self.by_name.insert((alert.name, order));
            self.by_revised_name.extend(alert.revised_names.iter().map(|&name| (name, order)));
        }
        self.updates.entry(order).or_insert(update);
    }

    /// Only an unsaved update can be removed.
    pub fn remove_update(&mut self, order: Order) -> Option<OwnUpdate> {
        let update = self.updates.remove(&order)?;
        self.unsaved_by_key.remove(&update.outbox_id.key_hash);
        update.hash_subject().map(|hash| self.by_subject.remove(&(hash, order)));
        if let Some(alert) = &update.alert {
            self.by_name.remove(&(alert.name, order));
            alert.revised_names.iter().for_each(|&name| _ = self.by_revised_name.remove(&(name, order)));
        }
        Some(update)
    }

    /// Removes the unsaved updates below `end` whose ids are not in `outbox_ids`.
    pub fn retain_unsaved(&mut self, end: Order, outbox_ids: &BTreeSet<OutboxId>) {
        let absent =
            self.updates.range(FIRST_UNSAVED..end).filter(|(_, update)| !outbox_ids.contains(&update.outbox_id));
        Vec::from_iter(absent.map(|(&order, _)| order)).into_iter().for_each(|order| _ = self.remove_update(order));
    }

    /// Removes the unsaved updates, and returns in order those that no saved one has replaced.
    pub fn take_unsaved(&mut self) -> Vec<(Order, OwnUpdate)> {
        let orders = Vec::from_iter(self.updates.range(FIRST_UNSAVED..).map(|(&order, _)| order));
        let take_update = |order| {
            let subject_hash = self.updates[&order].hash_subject();
            let is_replaced = subject_hash.is_some_and(|hash| !self.by_subject.contains(&(hash, order)));
            Some((order, self.remove_update(order).filter(|_| !is_replaced)?))
        };
        orders.into_iter().filter_map(take_update).collect()
    }

    /// Replaces the saved updates by those of `saved`, and returns the previous ones.
    pub fn replace_saved(&mut self, saved: Self) -> Self {
        let mut previous = std::mem::replace(self, Self { accepted_count: self.accepted_count, ..saved });
        previous.take_unsaved().into_iter().for_each(|(order, update)| self.insert_unsaved(order, update));
        previous
    }
}
