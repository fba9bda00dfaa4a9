//! The attributes and links that a publish request with `derive=true` takes from its payload.

use std::{collections::BTreeSet, time::Duration};

use jiff::{SignedDuration, Timestamp};
use nuhaven_formats::{CAP_MEDIA_TYPE, DerivedAttributes, Document, cap::Alert};
use nuhaven_proto::engine::{UpdateState, UpdateStatus};
use nuhaven_proto::message::{Attributes, MAX_LINK_COUNT, OutboxId};
use nuhaven_proto::types::{KeyHash, MemberId, MessageId};
use nuhaven_store::{Delivery, Direction, EntryBody, Filter, ReadOptions};

use super::attribute_parameters::AttributeParameters;
use super::documents::Source;
use super::lookup::{Found, find_message};
use super::{Api, ApiError, ApiResult, wait_until_durable};

/// The time for which one search parses. Other members can publish any number of alerts, which must not delay this one.
const MAX_SEARCH_TIME: Duration = Duration::from_secs(1);
/// Reading a record counts as this much.
const CANDIDATE_READ_TIME: Duration = Duration::from_micros(50);
/// An alert is published after its `<sent>`, by clocks that may be in the wrong time zone.
const MAX_CLOCK_ERROR: SignedDuration = SignedDuration::from_hours(24);

/// An update that may be a referenced alert.
struct Candidate {
    id: MessageId,
    outbox_id: OutboxId,
    is_own: bool,
    attributes: Attributes,
}

/// Finds the newest copy of each referenced alert, and prefers the member's own.
struct Search<'a> {
    api: &'a Api,
    alert: &'a Alert,
    /// The links of an earlier request with this key. A retry must not cite an alert that has arrived since.
    earlier_link_ids: Option<Vec<MessageId>>,
    /// By the index of the reference, with whether the status is that of `alert`.
    found: Vec<Option<(Candidate, bool)>>,
    remaining_time: Duration,
}

/// Validates `source`, and adds to `parameters` and `link_ids` what it implies. Returns warnings for the publisher.
pub async fn derive_from_payload(
    api: &Api,
    source: Source,
    key_hash: KeyHash,
    parameters: &mut AttributeParameters,
    link_ids: &mut Vec<MessageId>,
) -> ApiResult<Vec<String>> {
    let parsed = api.publisher_parser.parse_source(source, |_, document| {
        Ok::<_, String>(match document? {
            Some(Document::Alert(alert)) if !alert.references.is_empty() => (DerivedAttributes::default(), Some(alert)),
            document => (document.map(|document| document.derive_attributes()).unwrap_or_default(), None),
        })
    });
    let (attributes, alert) = parsed.await.map_err(|cause| ApiError::new(422, "invalid_payload", cause))?;
    let Some(alert) = alert else {
        parameters.add_defaults(attributes);
        return Ok(Vec::new());
    };
    let found = find_references(api, &alert, key_hash).await?;
    // Another member can sign any subject, which must not select the entry that this update replaces.
    let is_replaced =
        |(candidate, has_status): &&(Candidate, bool)| candidate.is_own && *has_status && alert.is_revision();
    let replaced: Vec<_> = found.iter().flatten().filter(is_replaced).map(|(own, _)| own.attributes.decode()).collect();
    parameters.add_defaults(alert.continue_thread(&replaced));

    let mut warnings = Vec::new();
    let missing: Vec<_> = alert.references.iter().zip(&found).filter(|(_, found)| found.is_none()).collect();
    if let Some((newest, _)) = missing.last() {
        warnings.push(format!(
            "{} of {} <references>, such as {:?}, are not found at this node, and have no link",
            missing.len(),
            found.len(),
            newest.identifier
        ));
    }
    let subjects: BTreeSet<_> = replaced.iter().filter_map(|values| values.subject).collect();
    for subject in subjects.into_iter().filter(|subject| Some(*subject) != parameters.subject()) {
        warnings.push(format!("a referenced alert has the subject {subject:?}, which this update does not replace"));
    }
    for (Candidate { id, outbox_id, .. }, _) in found.iter().rev().flatten() {
        if link_ids.len() < MAX_LINK_COUNT && !link_ids.contains(id) && !link_ids.contains(&outbox_id.to_id()) {
            link_ids.push(*id);
        }
    }
    Ok(warnings)
}

/// An update moves from the outbox to the log, so a search in that order cannot miss it.
async fn find_references(api: &Api, alert: &Alert, key_hash: KeyHash) -> ApiResult<Vec<Option<(Candidate, bool)>>> {
    let found = alert.references.iter().map(|_| None).collect();
    let earlier_link_ids = read_earlier_link_ids(api, key_hash).await?;
    let mut search = Search { api, alert, earlier_link_ids, found, remaining_time: MAX_SEARCH_TIME };
    search.search_outbox().await?;
    let batch = api.handle.call(|event_loop| event_loop.engine().request_sync()).await?;
    wait_until_durable(&api.handle, batch).await?;
    search.search_log(Some(api.member_id)).await?;
    search.search_state(Some(api.member_id)).await?;
    search.remaining_time = MAX_SEARCH_TIME;
    search.search_log(None).await?;
    search.search_state(None).await?;
    Ok(search.found)
}

async fn read_earlier_link_ids(api: &Api, key_hash: KeyHash) -> ApiResult<Option<Vec<MessageId>>> {
    let id = OutboxId::from_key(key_hash).to_id();
    let status = api.handle.call(move |event_loop| event_loop.engine().find_own_update(id)).await?;
    if !status.is_ok_and(|status| status.is_some_and(|status| !has_failed(&status))) {
        return Ok(None);
    }
    Ok(match find_message(api, id, false).await? {
        Found::Delivered(_, delivery) => Some(delivery.header.links().map(|link| link.id).collect()),
        Found::Unsaved(entry, _) => Some(entry.link_ids),
        Found::Pruned(_) => None,
    })
}

fn has_failed(status: &UpdateStatus) -> bool {
    matches!(status.state, UpdateState::Failed(_))
}

impl Search<'_> {
    fn is_finished(&self) -> bool {
        self.remaining_time.is_zero() || self.found.iter().all(Option::is_some)
    }

    async fn search_outbox(&mut self) -> ApiResult<()> {
        let entries = self.api.handle.call(|event_loop| event_loop.engine().list_outbox()).await?;
        for entry in entries.into_iter().rev().filter(|entry| !has_failed(&entry.status)) {
            if self.is_finished() {
                break;
            }
            if !entry.content_type.to_ascii_lowercase().starts_with(CAP_MEDIA_TYPE) {
                continue;
            }
            let outbox_id = entry.status.outbox_id;
            let read = self.api.handle.call(move |event_loop| event_loop.engine().read_outbox_entry(outbox_id));
            let Some((entry, Some(payload))) = read.await?? else { continue };
            let id = entry.status.reference.map_or(outbox_id.to_id(), |reference| reference.id);
            let encoding = entry.attributes.decode().payload_encoding;
            let candidate = Candidate { id, outbox_id, is_own: true, attributes: entry.attributes };
            self.examine_candidate(candidate, Source { payload, content_type: entry.content_type, encoding }).await;
        }
        Ok(())
    }

    fn create_filter(&self, sender: Option<MemberId>) -> Filter {
        let oldest_sent = self.alert.references[0].sent.min(Timestamp::now());
        Filter {
            senders: sender.into_iter().collect(),
            content_types: vec![CAP_MEDIA_TYPE.to_owned()],
            since_micros: oldest_sent
                .checked_sub(MAX_CLOCK_ERROR)
                .ok()
                .and_then(|time| time.as_microsecond().try_into().ok()),
            ..Filter::default()
        }
    }

    /// Searches the alerts of `sender`, or else those of all other members, newest first.
    async fn search_log(&mut self, sender: Option<MemberId>) -> ApiResult<()> {
        let filter = self.create_filter(sender);
        let mut range = self.api.reader.get_oldest_cursor()..self.api.reader.get_end_cursor();
        while !self.is_finished() {
            let (reader, unread, filter) = (self.api.reader.clone(), range.clone(), filter.clone());
            let read_page = move || reader.search_entries(unread, &filter, Direction::Backward, ReadOptions::default());
            let page = self.api.handle.read_log(read_page).await?;
            for entry in page.entries {
                if let EntryBody::Delivery(delivery) = entry.body {
                    self.examine_delivery(&delivery, sender).await;
                }
            }
            if page.is_complete {
                break;
            }
            range.end = page.next;
        }
        Ok(())
    }

    /// Like [`Self::search_log`] for the alerts that the current state has kept beyond their pruning.
    async fn search_state(&mut self, sender: Option<MemberId>) -> ApiResult<()> {
        if self.is_finished() || !self.api.reader.lacks_history() {
            return Ok(());
        }
        let (state, filter) = (self.api.state.clone(), self.create_filter(sender));
        let mut entries = self.api.handle.read_log(move || state.select_entries(&filter, 0, false)).await?.entries;
        while !self.is_finished()
            && let Some(entry) = entries.pop()
        {
            let state = self.api.state.clone();
            for (_, delivery) in
                self.api.handle.read_log(move || state.read_entries(&[entry], &Filter::default())).await?
            {
                self.examine_delivery(&delivery, sender).await;
            }
        }
        Ok(())
    }

    async fn examine_delivery(&mut self, delivery: &Delivery, sender: Option<MemberId>) {
        let header = &delivery.header;
        let is_own = header.slot().sender == self.api.member_id;
        if is_own == sender.is_some() && !self.is_finished() {
            let (id, outbox_id) = (header.origin().id, OutboxId::from_header(header));
            let candidate = Candidate { id, outbox_id, is_own, attributes: header.attributes() };
            self.examine_candidate(candidate, Source::from(delivery)).await;
        }
    }

    async fn examine_candidate(&mut self, candidate: Candidate, source: Source) {
        self.remaining_time = self.remaining_time.saturating_sub(CANDIDATE_READ_TIME);
        let is_cited = |ids: &Vec<MessageId>| ids.contains(&candidate.id) || ids.contains(&candidate.outbox_id.to_id());
        if !self.earlier_link_ids.as_ref().is_none_or(is_cited) {
            return;
        }
        let parsed = self.api.publisher_parser.parse_source(source, |parse_time, document| {
            let alert =
                if let Ok(Some(Document::Alert(alert))) = document { Some((alert.id, alert.status)) } else { None };
            (parse_time, alert)
        });
        let (parse_time, alert) = parsed.await;
        self.remaining_time = self.remaining_time.saturating_sub(parse_time);
        let Some((id, status)) = alert else { return };
        if let Some(index) = self.alert.references.iter().position(|reference| reference.names_same_alert(&id)) {
            self.found[index].get_or_insert((candidate, status == self.alert.status));
        }
    }
}
