//! Derives an update, gives it to the engine and adds it to the index, in one step of the engine thread.

use std::collections::BTreeSet;
use std::sync::Arc;

use nuhaven_formats::cap::{AlertName, AlertSummary};
use nuhaven_proto::engine::{Engine, Link, PublishError, PublishRequest, UpdateState, UpdateStatus};
use nuhaven_proto::message::OutboxId;
use nuhaven_proto::types::{KeyHash, Now};
use parking_lot::Mutex;

use super::own::{OwnAlerts, OwnUpdate};
use super::rules::{Cancellation, Derivation, Plan, View};
use super::{Alerts, UncheckedRevision};

/// An update that is an alert or has a subject.
pub struct TrackedUpdate {
    alerts: Alerts,
    alert: Option<AlertSummary>,
    derivation: Option<Arc<Derivation>>,
    result: Mutex<DerivationResult>,
}

#[derive(Default)]
pub struct DerivationResult {
    pub warnings: Vec<String>,
    /// Whether the engine has accepted the alert. A refusal is then that of a cancellation.
    pub is_accepted: bool,
    /// The cancellations that follow the alert.
    pub cancellation_ids: Vec<OutboxId>,
    /// That of the alert, if [`Alerts::complete_own`] may replace its warnings.
    tentative_id: Option<OutboxId>,
}

impl TrackedUpdate {
    /// The update is published as the client has stated it.
    pub fn new(alerts: Alerts, alert: Option<AlertSummary>) -> Self {
        Self { alerts, alert, derivation: None, result: Mutex::default() }
    }

    pub fn from_derivation(alerts: Alerts, derivation: Derivation) -> Self {
        let update = Self::new(alerts, Some(derivation.alert.clone()));
        Self { derivation: Some(Arc::new(derivation)), ..update }
    }

    pub fn take_result(&self) -> DerivationResult {
        let mut result = std::mem::take(&mut *self.result.lock());
        if let Some((id, alert)) = result.tentative_id.zip(self.alert.as_ref()) {
            let own = self.alerts.0.own.lock();
            let found = own.iter_by_name(alert.name).find(|(_, update)| update.outbox_id == id);
            result.warnings = found.map_or(result.warnings, |(_, update)| update.warnings.to_vec());
        }
        result
    }

    /// Like [`Engine::publish`]. Each attempt of a held request derives again, and adds the missing cancellations.
    pub fn publish(
        &self,
        engine: &mut Engine,
        now: Now,
        request: &PublishRequest,
    ) -> Result<UpdateStatus, PublishError> {
        let own = &mut *self.alerts.0.own.lock();
        self.alerts.store_predecessors(own, engine, &self.alert);
        let Some(derivation) = &self.derivation else {
            return accept_update(
                own,
                engine,
                now,
                Plan { request: request.clone(), warnings: Vec::new() },
                &self.alert,
                None,
            );
        };
        let repeated = find_repeated_request(engine, now, request, derivation.first_attempt.as_ref());
        let is_retry = matches!(repeated, Ok(Some(_)));
        // A retry of a revision needs the entries too, because it adds the missing cancellations.
        let is_answered = is_retry && derivation.alert.revised_names.is_empty();
        let may_be_retry = matches!(repeated, Err(PublishError::KeyReused(_)))
            && !derivation.is_first_attempt_known
            && derivation.first_attempt.is_none();
        let lacks_history = derivation.needs_history() && !self.alerts.is_own_complete();
        let is_tentative = lacks_history && derivation.can_be_tentative();
        if may_be_retry || (lacks_history && !is_answered && !(is_tentative && request.may_queue)) {
            return Err(engine.get_send_error().unwrap_or(PublishError::Recovering));
        }
        let plan = match repeated? {
            Some(request) => {
                let warnings = own.find_by_request(derivation.alert.name, request).map(|first| first.warnings.to_vec());
                Plan { request: request.clone(), warnings: warnings.unwrap_or_default() }
            }
            None => {
                let mut plan = derivation.create_plan(&mut View { own, engine }, request)?;
                if is_tentative {
                    (plan.request.attributes, plan.request.has_tentative_attributes) =
                        (request.attributes.clone(), true);
                }
                plan
            }
        };
        // For a retry, the first attempt and its cancellations are no earlier updates.
        let end = own.find_unsaved(plan.request.key_hash).filter(|_| is_retry);
        let end = end.map_or(own.get_next_order(), |(order, _)| order);
        let reference_indexes = View { own, engine }.list_unsaved_ends(&derivation.alert, end)?;
        let result = &mut *self.result.lock();
        result.warnings = plan.warnings.clone();
        let mut status = accept_update(own, engine, now, plan, &self.alert, is_tentative.then(|| derivation.clone()))?;
        if matches!(status.state, UpdateState::Failed(_)) {
            return Ok(status);
        }
        (result.is_accepted, result.tentative_id) = (true, is_tentative.then_some(status.outbox_id));
        if !reference_indexes.is_empty() {
            let number = u64::from_le_bytes(status.outbox_id.key_hash.0.as_chunks().0[0]);
            let revision =
                UncheckedRevision { outbox_id: status.outbox_id, name: derivation.alert.name.0, reference_indexes };
            status.batch = status.batch.max(engine.store_unchecked_revision(number, Some(&revision)));
            self.alerts.0.unchecked_revisions.lock().insert(number, revision);
        }
        // With this link, a cancellation fails if the revision does. A saved revision may be pruned.
        let revision_link = Link { id: status.outbox_id.to_id(), update: status.reference };
        let revision_link = (status.state != UpdateState::Saved).then_some(revision_link);
        for cancellation in (View { own, engine }).list_cancellations(&derivation.alert, |_| true)? {
            let cancellation = accept_cancellation(own, engine, now, cancellation, revision_link)?;
            result.cancellation_ids.push(cancellation.outbox_id);
            status.batch = status.batch.max(cancellation.batch);
        }
        Ok(status)
    }
}

impl Alerts {
    /// It must precede the signing of `alert`, which can replace the only copy of a pruned predecessor in the current state.
    fn store_predecessors(&self, own: &OwnAlerts, engine: &mut Engine, alert: &Option<AlertSummary>) {
        let mut revisions = self.0.revisions.lock();
        revisions.insert_predecessors(own, alert);
        revisions.store_changes(engine);
    }

    /// Derives each tentative update from the complete index and the updates before it, and lets the engine sign it.
    ///
    /// The index counts as complete from the same step on, so no revision follows an update that is still tentative.
    pub(super) fn complete_own(&self, engine: &mut Engine) -> Result<(), PublishError> {
        let (own, mut result) = (&mut *self.0.own.lock(), Ok(()));
        let tentative_ids = BTreeSet::from_iter(engine.list_tentative_updates());
        for (order, mut update) in if tentative_ids.is_empty() { Vec::new() } else { own.take_unsaved() } {
            if result.is_ok() && tentative_ids.contains(&update.outbox_id) {
                self.store_predecessors(own, engine, &update.alert);
                result = settle_update(own, engine, &mut update);
            }
            own.insert_unsaved(order, update);
        }
        result?;
        // The index lacks an update whose payload was unreadable.
        engine.list_tentative_updates().into_iter().for_each(|id| engine.settle_attributes(id, None));
        self.0.is_own_complete.send_replace(true);
        Ok(())
    }

    /// Ends the alerts that a revision has left to earlier updates, once it and the updates that end them are saved or have failed.
    ///
    /// The index must be complete.
    pub(super) fn check_revisions(&self, engine: &mut Engine, now: Now) -> Result<(), PublishError> {
        let (own, unchecked) = (&mut *self.0.own.lock(), &mut *self.0.unchecked_revisions.lock());
        for (number, UncheckedRevision { outbox_id, name, reference_indexes }) in unchecked.clone() {
            let revision = own
                .iter_by_name(AlertName(name))
                .map(|(_, update)| update)
                .find(|update| update.outbox_id == outbox_id);
            let mut view = View { own, engine };
            if let Some(revision @ OwnUpdate { alert: Some(alert), .. }) = revision
                && view.find_link(revision)?.is_some()
            {
                if revision.saved.is_none()
                    || !view.list_unsaved_ends(alert, own.get_next_order())?.is_disjoint(&reference_indexes)
                {
                    continue;
                }
                for cancellation in view.list_cancellations(alert, |index| reference_indexes.contains(&index))? {
                    accept_cancellation(own, engine, now, cancellation, None)?;
                }
            }
            unchecked.remove(&number);
            engine.store_unchecked_revision(number, None::<()>);
        }
        Ok(())
    }
}

fn settle_update(own: &OwnAlerts, engine: &mut Engine, update: &mut OwnUpdate) -> Result<(), PublishError> {
    let Some(derivation) = &update.derivation else { return Ok(()) };
    let request = PublishRequest { attributes: update.attributes.clone(), ..PublishRequest::default() };
    let Plan { request, warnings } = derivation.create_plan(&mut View { own, engine }, &request)?;
    engine.settle_attributes(update.outbox_id, Some(request.attributes.clone()));
    (update.attributes, update.warnings, update.derivation) = (request.attributes, warnings.into(), None);
    Ok(())
}

/// If `request` is a retry, returns a request that the engine answers with the earlier update.
fn find_repeated_request<'a>(
    engine: &mut Engine,
    now: Now,
    request: &'a PublishRequest,
    first_attempt: Option<&'a PublishRequest>,
) -> Result<Option<&'a PublishRequest>, PublishError> {
    match (engine.is_repeated(now, request.clone()), first_attempt) {
        (Err(PublishError::KeyReused(_)), Some(first)) if engine.is_repeated(now, first.clone())? => Ok(Some(first)),
        (result, _) => Ok(result?.then_some(request)),
    }
}

fn accept_cancellation(
    own: &mut OwnAlerts,
    engine: &mut Engine,
    now: Now,
    Cancellation { attributes, link }: Cancellation,
    revision_link: Option<Link>,
) -> Result<UpdateStatus, PublishError> {
    let (key_hash, links) =
        (KeyHash::from_random_bytes(rand::random()), revision_link.into_iter().chain(link).collect());
    let request = PublishRequest { key_hash, links, attributes, may_queue: true, ..PublishRequest::default() };
    accept_update(own, engine, now, Plan { request, warnings: Vec::new() }, &None, None)
}

fn accept_update(
    own: &mut OwnAlerts,
    engine: &mut Engine,
    now: Now,
    Plan { request, warnings }: Plan,
    alert: &Option<AlertSummary>,
    derivation: Option<Arc<Derivation>>,
) -> Result<UpdateStatus, PublishError> {
    // The request replaces a failed or deleted update with its key, and follows those that were accepted since.
    if let Some((order, update)) = own.find_unsaved(request.key_hash)
        && (View { own, engine }).find_link(update)?.is_none()
    {
        own.remove_update(order);
    }
    let attributes = request.attributes.clone();
    let status = engine.publish(now, request)?;
    if matches!(status.state, UpdateState::Queued | UpdateState::Pending)
        && let Some(update) = OwnUpdate::new(status.outbox_id, &attributes, alert.clone())
    {
        own.insert_accepted(OwnUpdate { warnings: warnings.into(), derivation, ..update });
    }
    Ok(status)
}
