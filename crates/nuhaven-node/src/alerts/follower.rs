//! Builds the indexes from the current state and the log, and keeps them up with the log.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nuhaven_client::{MAX_EXPANDED_SIZE, expand_payload};
use nuhaven_formats::cap::AlertSummary;
use nuhaven_formats::{CAP_MEDIA_TYPE, Document, has_media_type};
use nuhaven_proto::engine::OutboxEntry;
use nuhaven_proto::message::{AttributeValues, OutboxId, PayloadEncoding};
use nuhaven_proto::types::MemberId;
use nuhaven_store::{
    CurrentState, Cursor, Delivery, Direction, Entry, EntryBody, Filter, ReadError, ReadOptions, Reader, SelectedEntry,
    StateSelection,
};
use tokio::time::timeout;

use super::Alerts;
use super::others::MAX_ALERT_COUNT;
use super::own::{Order, OwnAlerts, OwnUpdate};
use super::rules::Derivation;
use crate::api::{ApiResult, expand_prefix, wait_until_durable};
use crate::driver::Handle;

/// The log keeps a message in memory for at least 1 s.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// Besides the entries, the own index starts with the newest alerts that have this many identifiers and references.
/// It is built again once it has grown by as many.
const MAX_HISTORY_NAME_COUNT: usize = 1 << 17;
/// Of another member's alert, whose gzip may be hostile. The schema puts the identifier and the sender first.
const MAX_OTHER_SCAN_SIZE: usize = 8 << 10;
const STATE_READ_COUNT: usize = 64;

/// Returns the summary of an own payload, if it is an alert.
pub fn scan_payload(payload: &[u8], content_type: &str, encoding: Option<PayloadEncoding>) -> Option<AlertSummary> {
    scan_prefix(payload, content_type, encoding, MAX_EXPANDED_SIZE)
}

fn scan_prefix(
    payload: &[u8],
    content_type: &str,
    encoding: Option<PayloadEncoding>,
    max_size: usize,
) -> Option<AlertSummary> {
    let content =
        has_media_type(content_type, CAP_MEDIA_TYPE).then(|| expand_prefix(payload, encoding, max_size))??;
    AlertSummary::scan(&content, content_type)
}

fn scan_delivery(Delivery { header, payload, .. }: &Delivery, max_size: usize) -> Option<AlertSummary> {
    scan_prefix(payload.as_deref()?, header.content_type(), header.attribute_values().payload_encoding, max_size)
}

fn restore_derivation(payload: &[u8], content_type: &str, values: AttributeValues<'_>) -> Option<Derivation> {
    let content = expand_payload(payload, values.payload_encoding).ok()?;
    Derivation::from_queued(Document::parse(&content, content_type).ok()??, values)
}

fn convert_record(cursor: Cursor, delivery: &Delivery) -> Option<OwnUpdate> {
    OwnUpdate::from_record(&delivery.header, cursor.position(), scan_delivery(delivery, MAX_EXPANDED_SIZE))
}

fn create_alert_filter(sender: Option<MemberId>) -> Filter {
    Filter { senders: Vec::from_iter(sender), content_types: vec![CAP_MEDIA_TYPE.to_owned()], ..Filter::default() }
}

#[derive(Clone)]
pub struct Follower {
    pub alerts: Alerts,
    pub member_id: MemberId,
    pub handle: Handle,
    pub reader: Reader,
    pub state: CurrentState,
}

#[derive(Default)]
struct OwnProgress {
    has_outbox: bool,
    /// The index has the records before it. `None` if it must be built.
    cursor: Option<Cursor>,
    /// Whether the current state was still fetching own entries at the last build.
    lacks_entries: bool,
    /// That of the current state at the last build, if own entries were lost. A later fetch may find them.
    partial_generation: Option<u64>,
    built_name_count: usize,
}

#[derive(Default)]
struct OtherProgress {
    /// The records that remain to be indexed backward, and the cursor from which the index continues forward.
    cursors: Option<(Range<Cursor>, Cursor)>,
    older_record_count: usize,
    /// Whether the index has the entries that the log lacks.
    has_entries: bool,
}

impl Follower {
    /// Runs until the node stops.
    pub async fn follow_log(self) {
        futures_util::future::join(self.clone().follow_own_alerts(), self.follow_other_alerts()).await;
    }

    /// The log and the current state report the errors that a pass gets.
    async fn follow_own_alerts(self) {
        let mut progress = OwnProgress::default();
        loop {
            if let Err(error) = self.update_own(&mut progress).await {
                tracing::debug!(error = error.0.detail, "cannot update the index of own alerts");
            }
            if self.alerts.0.revisions.lock().has_changes() {
                let alerts = self.alerts.clone();
                // It fails only if the engine has stopped.
                _ = self
                    .handle
                    .call(move |event_loop| alerts.0.revisions.lock().store_changes(event_loop.engine()))
                    .await;
            }
            _ = timeout(UPDATE_INTERVAL, self.alerts.0.own_request.notified()).await;
        }
    }

    async fn update_own(&self, progress: &mut OwnProgress) -> ApiResult<()> {
        let own = &self.alerts.0.own;
        if !progress.has_outbox {
            self.load_outbox().await?;
            progress.has_outbox = true;
        }
        let is_oversized = own.lock().count_names() > progress.built_name_count + MAX_HISTORY_NAME_COUNT;
        let synced = if is_oversized { Some(self.sync_outbox().await?) } else { None };
        let has_fetched = progress.lacks_entries && is_complete(&self.select_alerts(Some(self.member_id)).await?);
        let is_outdated =
            |generation| self.state.check_follower(self.reader.get_end_cursor(), Some(generation)).is_err();
        let has_fetched = has_fetched || progress.partial_generation.is_some_and(is_outdated);
        let mut result = Ok(());
        if progress.cursor.is_none() || is_oversized || has_fetched {
            result = self.build_own(progress).await;
        }
        if result.is_ok() {
            result = self.apply_own_records(progress).await;
        }
        if let Some((end, outbox_ids)) = synced {
            // The memory stays bounded even if the log is unreadable.
            if result.is_err() {
                self.mark_outdated(progress);
            }
            own.lock().retain_unsaved(end, &outbox_ids);
        }
        result?;
        let is_built = |progress: &OwnProgress| progress.cursor.is_some() && !progress.lacks_entries;
        if !self.alerts.is_own_complete()
            && is_built(progress)
            && self.handle.call(|event_loop| event_loop.engine().is_history_known()).await?
        {
            // From here on, every update of this member passes through `TrackedUpdate` before it reaches the log.
            let (end, outbox_ids) = self.sync_outbox().await?;
            self.apply_own_records(progress).await?;
            if is_built(progress) {
                own.lock().retain_unsaved(end, &outbox_ids);
                let alerts = self.alerts.clone();
                self.handle.call(move |event_loop| alerts.complete_own(event_loop.engine())).await??;
            }
        }
        if self.alerts.is_own_complete() && !self.alerts.0.unchecked_revisions.lock().is_empty() {
            let alerts = self.alerts.clone();
            let check = self.handle.call(move |event_loop| {
                let now = event_loop.now();
                alerts.check_revisions(event_loop.engine(), now)
            });
            check.await??;
        }
        Ok(())
    }

    /// Every update below the returned order is then among the returned ids, in the durable log, or deleted.
    async fn sync_outbox(&self) -> ApiResult<(Order, BTreeSet<OutboxId>)> {
        let end = self.alerts.0.own.lock().get_next_order();
        let read =
            self.handle.call(|event_loop| (event_loop.engine().list_outbox(), event_loop.engine().request_sync()));
        let (entries, batch) = read.await?;
        wait_until_durable(&self.handle, batch).await?;
        Ok((end, entries.iter().map(|entry| entry.status.outbox_id).collect()))
    }

    fn mark_outdated(&self, progress: &mut OwnProgress) {
        progress.cursor = None;
        self.alerts.0.is_own_complete.send_replace(false);
    }

    async fn load_outbox(&self) -> ApiResult<()> {
        let read = self
            .handle
            .call(|event_loop| (event_loop.engine().list_outbox(), event_loop.engine().list_tentative_updates()));
        let (entries, tentative_ids) = read.await?;
        let tentative_ids = BTreeSet::from_iter(tentative_ids);
        for (index, OutboxEntry { status, content_type, attributes, .. }) in entries.into_iter().enumerate() {
            let (mut alert, mut derivation) = (None, None);
            let is_tentative = tentative_ids.contains(&status.outbox_id);
            if has_media_type(&content_type, CAP_MEDIA_TYPE) {
                let read = self.handle.call(move |event_loop| event_loop.engine().read_outbox_entry(status.outbox_id));
                let payload = read.await??.and_then(|(_, payload)| payload).unwrap_or_default();
                let attributes = attributes.clone();
                let parse = self.handle.read_log(move || {
                    let values = attributes.decode();
                    let derivation =
                        is_tentative.then(|| restore_derivation(&payload, &content_type, values)).flatten();
                    (scan_payload(&payload, &content_type, values.payload_encoding), derivation.map(Arc::new))
                });
                (alert, derivation) = parse.await;
            }
            if is_tentative && derivation.is_none() {
                self.handle
                    .call(move |event_loop| event_loop.engine().settle_attributes(status.outbox_id, None))
                    .await?;
            }
            if let Some(update) = OwnUpdate::new(status.outbox_id, &attributes, alert) {
                self.alerts.0.own.lock().insert_unsaved(Order::Restored(index), OwnUpdate { derivation, ..update });
            }
        }
        Ok(())
    }

    async fn build_own(&self, progress: &mut OwnProgress) -> Result<(), ReadError> {
        let (selection, mut saved) = (self.select_alerts(Some(self.member_id)).await?, OwnAlerts::default());
        let (filter, mut range) =
            (create_alert_filter(Some(self.member_id)), self.reader.get_oldest_cursor()..selection.cursor);
        while saved.count_names() < MAX_HISTORY_NAME_COUNT
            && let Some((updates, _)) = self.read_page(&mut range, &filter, Direction::Backward, convert_record).await?
        {
            updates.iter().for_each(|update| self.alerts.0.revisions.lock().insert_revision(update));
            updates.into_iter().for_each(|update| saved.insert_history(update));
        }
        let (indexed, unindexed): (Vec<SelectedEntry>, Vec<_>) =
            selection.entries.iter().partition(|entry| saved.find_saved(entry.get_slot().seq).is_some());
        let apply_entry = |saved: &mut OwnAlerts, update: OwnUpdate| {
            self.alerts.0.revisions.lock().insert_predecessors(saved, &update.alert);
            saved.apply_saved(update);
        };
        self.read_entries(&unindexed, &filter, convert_record, |update| apply_entry(&mut saved, update)).await?;
        for entries in indexed.chunks(STATE_READ_COUNT) {
            let updates = entries.iter().filter_map(|entry| saved.find_saved(entry.get_slot().seq).cloned());
            Vec::from_iter(updates).into_iter().for_each(|update| apply_entry(&mut saved, update));
            tokio::task::yield_now().await;
        }
        let stored_updates = Vec::from_iter(self.alerts.0.revisions.lock().iter_updates());
        stored_updates.into_iter().for_each(|update| saved.insert_history(update));
        if !is_complete(&selection) {
            self.mark_outdated(progress);
        }
        let previous = {
            let mut own = self.alerts.0.own.lock();
            let previous = own.replace_saved(saved);
            progress.built_name_count = own.count_names();
            previous
        };
        (progress.cursor, progress.lacks_entries) = (Some(selection.cursor), !is_complete(&selection));
        progress.partial_generation = (!selection.partial_senders.is_empty()).then_some(selection.generation);
        self.handle.read_log(move || drop(previous)).await;
        Ok(())
    }

    /// After a gap or a pruned record, only the current state knows the entries, so the index must be built again.
    async fn apply_own_records(&self, progress: &mut OwnProgress) -> Result<(), ReadError> {
        let Some(cursor) = progress.cursor else { return Ok(()) };
        let filter = Filter { senders: vec![self.member_id], ..Filter::default() };
        let mut range = cursor..self.reader.get_end_cursor();
        loop {
            match self.read_page(&mut range, &filter, Direction::Forward, convert_record).await {
                Ok(None) => break,
                Ok(Some((updates, false))) => {
                    updates.iter().for_each(|update| self.alerts.0.revisions.lock().insert_revision(update));
                    let mut own = self.alerts.0.own.lock();
                    for update in updates {
                        self.alerts.0.revisions.lock().insert_predecessors(&own, &update.alert);
                        own.apply_saved(update);
                    }
                    progress.cursor = Some(range.start);
                }
                Ok(Some((_, true))) | Err(ReadError::Pruned { .. }) => {
                    self.mark_outdated(progress);
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        let pruned_position = self.reader.get_oldest_cursor().position();
        self.alerts.0.own.lock().pruned_position = pruned_position;
        Ok(())
    }

    /// It reads nothing until the member has published an alert or needs the index.
    async fn follow_other_alerts(self) {
        let (mut progress, mut requests) = (OtherProgress::default(), self.alerts.0.requested_pass.subscribe());
        loop {
            let requested = *requests.borrow_and_update();
            let is_requested = requested > *self.alerts.0.finished_pass.borrow();
            if requested > 0 || self.alerts.0.own.lock().has_alerts() {
                if let Err(error) = self.update_others(&mut progress, is_requested).await {
                    tracing::debug!(%error, "cannot update the index of other members' alerts");
                }
                self.alerts.0.finished_pass.send_replace(requested);
            }
            _ = timeout(UPDATE_INTERVAL, requests.changed()).await;
        }
    }

    async fn update_others(&self, progress: &mut OtherProgress, is_requested: bool) -> Result<(), ReadError> {
        let (member_id, filter, end) = (self.member_id, create_alert_filter(None), self.reader.get_end_cursor());
        let convert = move |_, delivery: &Delivery| {
            let original = Some(delivery.header.origin()).filter(|original| original.slot.sender != member_id)?;
            Some((scan_delivery(delivery, MAX_OTHER_SCAN_SIZE)?.name, original.slot.sender, original.id))
        };
        let insert = |(name, sender, id), is_newer| self.alerts.0.others.lock().insert(name, sender, id, is_newer);
        let (older, cursor) = progress.cursors.get_or_insert_with(|| (self.reader.get_oldest_cursor()..end, end));
        let mut newer = *cursor..end;
        loop {
            match self.read_page(&mut newer, &filter, Direction::Forward, convert).await {
                Ok(None) => break,
                Ok(Some((alerts, has_gap))) => {
                    alerts.into_iter().for_each(|alert| insert(alert, true));
                    progress.has_entries &= !has_gap;
                }
                Err(ReadError::Pruned { oldest_cursor }) => {
                    (newer.start, progress.has_entries) = (oldest_cursor, false)
                }
                Err(error) => return Err(error),
            }
            *cursor = newer.start;
        }
        while progress.older_record_count < MAX_ALERT_COUNT
            && let Some((alerts, _)) = self.read_page(older, &filter, Direction::Backward, convert).await?
        {
            progress.older_record_count += alerts.len();
            alerts.into_iter().for_each(|alert| insert(alert, false));
        }
        if is_requested && !progress.has_entries && self.reader.lacks_history() {
            let selection = self.select_alerts(None).await?;
            if is_complete(&selection) {
                self.read_entries(&selection.entries, &filter, convert, |alert| insert(alert, false)).await?;
                progress.has_entries = true;
            }
        }
        Ok(())
    }

    /// Selects the entries that are alerts, expired or not.
    async fn select_alerts(&self, sender: Option<MemberId>) -> Result<StateSelection, ReadError> {
        let state = self.state.clone();
        self.handle.read_log(move || state.select_entries(&create_alert_filter(sender), 0, false)).await
    }

    /// Each step occupies a thread of the log's readers only briefly.
    async fn read_entries<T: Send + 'static>(
        &self,
        entries: &[SelectedEntry],
        filter: &Filter,
        convert: impl Fn(Cursor, &Delivery) -> Option<T> + Copy + Send + 'static,
        mut insert: impl FnMut(T),
    ) -> Result<(), ReadError> {
        for entries in entries.chunks(STATE_READ_COUNT) {
            let (state, entries, filter) = (self.state.clone(), entries.to_vec(), filter.clone());
            let read = self.handle.read_log(move || {
                let records = state.read_entries(&entries, &filter)?;
                Ok::<_, ReadError>(Vec::from_iter(
                    records.iter().filter_map(|(cursor, record)| convert(*cursor, record)),
                ))
            });
            read.await?.into_iter().for_each(&mut insert);
        }
        Ok(())
    }

    /// Removes one page from `range`, and returns its converted records and whether it has a gap. `None` at the end.
    ///
    /// Backward, a damaged record counts like a pruned one, because its repair can wait for an offline member.
    async fn read_page<T: Send + 'static>(
        &self,
        range: &mut Range<Cursor>,
        filter: &Filter,
        direction: Direction,
        convert: impl Fn(Cursor, &Delivery) -> Option<T> + Send + 'static,
    ) -> Result<Option<(Vec<T>, bool)>, ReadError> {
        if range.start.position() >= range.end.position() {
            return Ok(None);
        }
        let (reader, unread, filter) = (self.reader.clone(), range.clone(), filter.clone());
        let end_position = range.end.position();
        let read = self.handle.read_log(move || {
            let page = match reader.search_entries(unread, &filter, direction, ReadOptions::default()) {
                Err(ReadError::Damaged(damaged)) if matches!(direction, Direction::Backward) => {
                    let position = reader.find_position(damaged.slot)?.filter(|&position| position < end_position);
                    return Ok((Vec::new(), true, position.map(|position| reader.get_cursor(position))));
                }
                result => result?,
            };
            let (mut items, mut has_gap) = (Vec::new(), false);
            for Entry { cursor, body } in &page.entries {
                match body {
                    EntryBody::Delivery(delivery) => items.extend(convert(*cursor, delivery)),
                    EntryBody::Gap(_) => has_gap = true,
                }
            }
            Ok::<_, ReadError>((items, has_gap, (!page.is_complete).then_some(page.next)))
        });
        let (items, has_gap, next) = read.await?;
        match direction {
            Direction::Forward => range.start = next.unwrap_or(range.end),
            Direction::Backward => range.end = next.unwrap_or(range.start),
        }
        Ok(Some((items, has_gap)))
    }
}

fn is_complete(selection: &StateSelection) -> bool {
    selection.incomplete_senders.is_empty() && !selection.is_stalled
}
