//! The latest own revisions, in entries of the log. The current state keeps no cancellations, so after a restart nothing else
//! would show that a replayed alert has ended once its `Cancel` is pruned. The first use of a reused identifier is kept
//! like a revision, or a reference to it would end the later alert. So is a revised alert, whose priority and box a second
//! revision inherits.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use nuhaven_formats::cap::{AlertName, AlertSummary};
use nuhaven_proto::engine::Engine;
use nuhaven_proto::message::{Attributes, OutboxId};
use nuhaven_proto::storage::Recovered;
use nuhaven_proto::types::{MessageRef, Seq};
use serde::{Deserialize, Serialize};

use super::own::{OwnAlerts, OwnUpdate};

/// The revisions and their references together. They take about 1 MB, or 27 bytes per further reference.
const MAX_NAME_COUNT: usize = 1 << 13;

/// An [`AlertName`], and a `<sent>` in Unix nanoseconds.
type DatedName = ([u8; 16], i128);

/// Its encoding is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct Revision {
    original: MessageRef,
    outbox_id: OutboxId,
    attributes: Attributes,
    status: Box<str>,
    name: DatedName,
    references: Vec<DatedName>,
}

impl Revision {
    /// Returns `None` unless `update` is a saved alert.
    fn new(update: &OwnUpdate) -> Option<Self> {
        let alert = update.alert.as_ref()?;
        let encode_name = |(name, sent): (AlertName, Timestamp)| (name.0, sent.as_nanosecond());
        Some(Self {
            original: update.saved?.0,
            outbox_id: update.outbox_id,
            attributes: update.attributes.clone(),
            status: alert.status.clone(),
            name: encode_name((alert.name, alert.sent)),
            references: alert.iter_revised().map(encode_name).collect(),
        })
    }

    /// The result counts as pruned.
    fn to_update(&self) -> Option<OwnUpdate> {
        let decode_name = |&(name, nanos): &DatedName| Some((AlertName(name), Timestamp::from_nanosecond(nanos).ok()?));
        let (names, times): (Vec<_>, Vec<_>) = self.references.iter().filter_map(decode_name).unzip();
        let ((name, sent), status) = (decode_name(&self.name)?, self.status.clone());
        let alert = AlertSummary { name, sent, status, revised_names: names.into(), revised_times: times.into() };
        Some(OwnUpdate {
            saved: Some((self.original, 0)),
            ..OwnUpdate::new(self.outbox_id, &self.attributes, Some(alert))?
        })
    }

    fn count_names(&self) -> usize {
        1 + self.references.len()
    }
}

#[derive(Default)]
pub struct StoredRevisions {
    revisions: BTreeMap<Seq, Revision>,
    name_count: usize,
    /// The revisions that the log has yet to add, and to remove.
    added_seqs: BTreeSet<Seq>,
    removed_seqs: Vec<Seq>,
}

impl StoredRevisions {
    pub fn new(recovered: &Recovered) -> Self {
        let revisions = BTreeMap::<_, Revision>::from_iter(Engine::decode_revisions(recovered));
        Self { name_count: revisions.values().map(Revision::count_names).sum(), revisions, ..Self::default() }
    }

    pub fn iter_updates(&self) -> impl Iterator<Item = OwnUpdate> {
        self.revisions.values().filter_map(Revision::to_update)
    }

    /// Adds `update` if it is a saved revision.
    pub fn insert_revision(&mut self, update: &OwnUpdate) {
        if update.alert.as_ref().is_some_and(|alert| !alert.revised_names.is_empty()) {
            self.insert_update(update);
        }
    }

    /// Adds the alerts of `own` that `alert` revises, and the oldest one whose identifier it reuses with a later time.
    pub fn insert_predecessors(&mut self, own: &OwnAlerts, alert: &Option<AlertSummary>) {
        let Some(alert) = alert else { return };
        let revised = alert.revised_names.iter().flat_map(|&name| own.iter_by_name(name));
        revised.for_each(|(_, revised)| self.insert_update(revised));
        if let Some((_, first)) = own.iter_by_name(alert.name).next_back()
            && first.alert.as_ref().is_some_and(|first| first.sent < alert.sent)
        {
            self.insert_update(first);
        }
    }

    /// Evicts the oldest ones beyond [`MAX_NAME_COUNT`].
    fn insert_update(&mut self, update: &OwnUpdate) {
        let Some(revision) = Revision::new(update) else { return };
        let seq = revision.original.slot.seq;
        if self.revisions.contains_key(&seq) {
            return;
        }
        self.name_count += revision.count_names();
        self.revisions.insert(seq, revision);
        self.added_seqs.insert(seq);
        while self.name_count > MAX_NAME_COUNT
            && let Some((oldest_seq, oldest)) = self.revisions.pop_first()
        {
            self.name_count -= oldest.count_names();
            if !self.added_seqs.remove(&oldest_seq) {
                self.removed_seqs.push(oldest_seq);
            }
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.added_seqs.is_empty() || !self.removed_seqs.is_empty()
    }

    pub fn store_changes(&mut self, engine: &mut Engine) {
        self.take_changes().into_iter().for_each(|(seq, revision)| engine.store_revision(seq, revision));
    }

    /// Returns the arguments of the calls to [`Engine::store_revision`] that are due, in order.
    fn take_changes(&mut self) -> Vec<(Seq, Option<Revision>)> {
        let added =
            std::mem::take(&mut self.added_seqs).into_iter().map(|seq| (seq, self.revisions.get(&seq).cloned()));
        self.removed_seqs.drain(..).map(|seq| (seq, None)).chain(added).collect()
    }
}

#[cfg(test)]
mod tests {
    use nuhaven_proto::types::{KeyHash, Slot};

    use super::*;

    fn create_update(seq: u64) -> OwnUpdate {
        let revision = Revision {
            original: MessageRef { slot: Slot { seq: Seq(seq), ..Slot::default() }, ..MessageRef::default() },
            outbox_id: OutboxId::from_key(KeyHash::default()),
            attributes: Attributes::default(),
            status: "Actual".into(),
            name: ([1; 16], 1),
            references: vec![([2; 16], 0); MAX_NAME_COUNT / 2 - 1],
        };
        revision.to_update().unwrap()
    }

    #[test]
    fn log_gets_only_the_changes_of_the_newest_revisions() {
        let mut stored = StoredRevisions::default();
        for (seqs, expected) in [([3, 2, 1], [(2, true), (3, true)]), ([1, 3, 4], [(2, false), (4, true)])] {
            seqs.into_iter().for_each(|seq| stored.insert_update(&create_update(seq)));
            let changes = stored.take_changes().into_iter().map(|(seq, revision)| (seq.0, revision.is_some()));
            assert_eq!(Vec::from_iter(changes), expected);
        }
        assert!(stored.iter_updates().all(|update| update.alert == create_update(0).alert));
    }
}
