//! The indexes in which the node finds the CAP alerts that a published one references.
//!
//! | Module | Job |
//! |---|---|
//! | `own` | This member's alerts and subjects, saved or in the outbox |
//! | `others` | The ids of other members' alerts, which only become links |
//! | `revisions` | The latest own revisions, which outlive pruning |
//! | `follower` | Builds the indexes from the log and the current state |
//! | `rules` | The subject, the attributes and the links of an alert, and the entries that it ends |
//! | `acceptance` | Derives and accepts an update in one step of the engine thread |

mod acceptance;
mod follower;
mod others;
mod own;
mod revisions;
mod rules;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use acceptance::{DerivationResult, TrackedUpdate};
pub use follower::{Follower, scan_payload};
use nuhaven_formats::cap::AlertName;
use nuhaven_proto::engine::{Engine, PublishRequest};
use nuhaven_proto::message::OutboxId;
use nuhaven_proto::storage::Recovered;
use nuhaven_proto::types::MessageId;
use others::OtherAlerts;
use own::OwnAlerts;
use parking_lot::Mutex;
use revisions::StoredRevisions;
pub use rules::{Derivation, StatedFields};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

/// The engine thread takes the lock of `own`, so no holder does I/O or unbounded work.
#[derive(Clone)]
pub struct Alerts(Arc<Indexes>);

#[derive(Default)]
struct Indexes {
    own: Mutex<OwnAlerts>,
    /// Whether `own` has every alert and entry of this member.
    is_own_complete: watch::Sender<bool>,
    own_request: Notify,
    /// The revisions that have left the end of an alert to an unsaved update, as in the log. It is locked after `own`.
    unchecked_revisions: Mutex<BTreeMap<u64, UncheckedRevision>>,
    /// It is locked after `own`.
    revisions: Mutex<StoredRevisions>,
    others: Mutex<OtherAlerts>,
    /// The number of requests for a pass over other members' alerts, and how many of them are served.
    requested_pass: watch::Sender<u64>,
    finished_pass: watch::Sender<u64>,
}

/// Its encoding is stored.
#[derive(Clone, Serialize, Deserialize)]
struct UncheckedRevision {
    outbox_id: OutboxId,
    /// An [`AlertName`].
    name: [u8; 16],
    /// The indexes in `revised_names` of the alerts that it has left to an earlier update.
    reference_indexes: BTreeSet<usize>,
}

impl Alerts {
    pub fn new(recovered: &Recovered) -> Self {
        let unchecked_revisions = Mutex::new(Engine::decode_unchecked_revisions(recovered).collect());
        let revisions = Mutex::new(StoredRevisions::new(recovered));
        Self(Arc::new(Indexes { unchecked_revisions, revisions, ..Indexes::default() }))
    }

    pub fn is_own_complete(&self) -> bool {
        *self.0.is_own_complete.borrow()
    }

    /// It can wait without end, so the caller needs a timeout.
    pub async fn wait_until_own_complete(&self) {
        self.0.own_request.notify_one();
        _ = self.0.is_own_complete.subscribe().wait_for(|&is_complete| is_complete).await;
    }

    pub fn has_own_alert(&self, name: AlertName) -> bool {
        self.0.own.lock().iter_by_name(name).next().is_some()
    }

    /// Returns the own copy of an alert that has an idempotency key of `request`.
    pub fn find_first_attempt(&self, name: AlertName, request: &PublishRequest) -> Option<OutboxId> {
        Some(self.0.own.lock().find_by_request(name, request)?.outbox_id)
    }

    /// Waits until the index has the alerts that other members had delivered at the call. The caller needs a timeout.
    pub async fn update_others(&self) {
        self.0.requested_pass.send_modify(|count| *count += 1);
        let requested = *self.0.requested_pass.borrow();
        _ = self.0.finished_pass.subscribe().wait_for(|&finished| finished >= requested).await;
    }

    /// The result may be pruned.
    pub fn find_other_alert(&self, name: AlertName) -> Option<MessageId> {
        self.0.others.lock().find_id(name)
    }
}
