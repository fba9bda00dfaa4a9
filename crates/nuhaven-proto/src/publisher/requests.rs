//! Accepts, finds and deletes the updates of clients.

use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use super::api::*;
use super::deletion::check_tombstone;
use super::keys::{SameUpdate, compute_stated_digest};
use super::outbox::{Body, Number, Request, Update};
use super::{Context, MAX_OUTBOX_BYTES, Publisher, URGENT_RESERVE_DIVISOR, is_recorded};
use crate::config::MAX_OUTBOX_MESSAGES;
use crate::durability::Log;
use crate::flow::Rate;
use crate::message::{OutboxId, check_limits, compute_request_digest};
use crate::recorded::RecordedUpdates;
use crate::roster::Quota;
use crate::storage::{Found, Lookup};
use crate::types::{MessageId, MessageRef};

/// For this long after an overload, an outbox of so many send windows grows only at this rate.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(5);
const OVERLOAD_WINDOW_COUNT: f64 = 2.0;
const OVERLOAD_RATE: Rate = Rate::new(Quota::DEFAULT.bytes_per_second as f64, 128e3);
/// The share of a window that may be admitted between two updates of it. No vote is counted during a burst of requests.
const OVERLOAD_BURST_SHARE: f64 = 0.25;

/// A request whose key and links have been looked up.
pub enum Checked {
    /// The request repeats a failed update, and another data directory has published an equal one.
    Superseded(SupersededUpdate),
    Repeated(UpdateStatus),
    New(NewUpdate),
}

pub struct NewUpdate {
    request: Box<Request>,
    payload: Bytes,
    may_queue: bool,
    /// It is urgent and fits the reserve, so no backlog refuses it.
    pub uses_reserve: bool,
    unknown_link: Option<MessageId>,
}

pub struct SupersededUpdate {
    failed_number: Number,
    same: SameUpdate,
}

impl Publisher {
    /// Removes the failed update, which an automatic retry would otherwise find after the client has got the other one.
    pub fn replace_superseded_update(&mut self, context: &mut Context<'_>, update: SupersededUpdate) -> UpdateStatus {
        self.merge_update(context, update.failed_number, update.same)
    }

    /// Does all the reads for a request, and changes nothing, so a failed read needs no undo.
    pub fn check_request(&self, context: &mut Context<'_>, request: PublishRequest) -> Result<Checked, PublishError> {
        check_limits(request.payload.len(), request.links.len(), request.content_type.as_bytes())?;
        let may_queue = request.may_queue;
        let (mut request, payload) = split_request(request, context.now.unix_micros);
        let unknown_link = self.resolve_links(context.log, context.recorded, &mut request.links);
        let same = self.find_same_update(context.log, &request, None)?;
        // A crash can leave the failed update itself with a saved key.
        let is_other_update = |&number: &Number| !matches!(&same, Some(SameUpdate::InLog(key)) if self.outbox.find_by_id(key.reference.id) == Some(number));
        let failed_number = self.find_failed_update(&request).filter(is_other_update);
        Ok(match (same, failed_number) {
            (Some(same), Some(failed_number)) if request.first_attempt_micros.is_none() => {
                Checked::Superseded(SupersededUpdate { failed_number, same })
            }
            (Some(SameUpdate::InOutbox(number)), _) => Checked::Repeated(self.get_status(number)),
            (Some(SameUpdate::InLog(key)), _) => {
                let mut status = self.to_key_status(context.log, context.recorded, &key);
                // The request has what the log lacks for the outbox id of a pruned update of message format 1.
                if status.outbox_id == OutboxId::from_key(key.key_hash) {
                    let Request { payload_hash, content_type, attributes, .. } = &*request;
                    let digest = compute_request_digest(key.key_hash, *payload_hash, content_type, &[], attributes);
                    status.outbox_id = OutboxId::new(key.key_hash, digest);
                }
                Checked::Repeated(status)
            }
            (None, _) => {
                // Another data directory may have published the deleted update.
                let is_final = self.is_history_known && !context.is_recovering;
                check_tombstone(context.log, &request)
                    .map_err(|error| if is_final { error } else { PublishError::HistoryUnknown })?;
                let (urgent_count, urgent_bytes) = self.outbox.get_urgent_size();
                let uses_reserve = request.is_urgent()
                    && urgent_count < MAX_OUTBOX_MESSAGES / URGENT_RESERVE_DIVISOR
                    && urgent_bytes < MAX_OUTBOX_BYTES / URGENT_RESERVE_DIVISOR;
                Checked::New(NewUpdate { request, payload, may_queue, uses_reserve, unknown_link })
            }
        })
    }

    /// Returns why this node cannot accept `update` now or at all.
    pub fn check_new_update(&self, context: &mut Context<'_>, update: &NewUpdate) -> Result<(), PublishError> {
        self.check_signing_key(context.rosters, context.evidence)?;
        let must_wait = !context.may_sign || context.is_disconnected || update.unknown_link.is_some();
        if context.is_recovering && must_wait && !update.may_queue {
            return Err(PublishError::Recovering);
        }
        // The fence checks the keys of the updates that are queued until then.
        self.tip.map_or(Ok(()), |_| self.check_horizon(context.log, &update.request))?;
        // This refusal says that nothing was published, so it must follow that check.
        match update.unknown_link {
            Some(id) if self.is_history_known && !context.is_recovering => {
                // The fetch may have ended since the caller has looked for the entry.
                if !context.poll_state_fetching()
                    && context.state.as_ref().is_none_or(|state| state.find_by_id(id).is_none())
                {
                    return Err(PublishError::UnknownLink(id));
                } else if !update.may_queue {
                    return Err(PublishError::StateIncomplete);
                }
            }
            Some(_) if !update.may_queue => return Err(PublishError::HistoryUnknown),
            _ => {}
        }
        let (message_count, byte_count) = self.outbox.get_unsaved_size();
        if (message_count >= MAX_OUTBOX_MESSAGES || byte_count >= MAX_OUTBOX_BYTES) && !update.uses_reserve {
            let (max_messages, max_bytes) = (MAX_OUTBOX_MESSAGES, MAX_OUTBOX_BYTES);
            return Err(PublishError::OutboxFull { message_count, byte_count, max_messages, max_bytes });
        }
        Ok(())
    }

    /// Adds a checked update to the outbox, signed if nothing makes it wait.
    pub fn accept_update(
        &mut self,
        context: &mut Context<'_>,
        update: NewUpdate,
    ) -> Result<UpdateStatus, PublishError> {
        let NewUpdate { request, payload, uses_reserve, .. } = update;
        if !uses_reserve && !self.try_admit(context, payload.len()) {
            return Err(PublishError::Overloaded);
        }
        let key_hash = request.key_hash;
        for link in request.links.iter().filter_map(|link| link.update) {
            if self.needs_stability(context, link) {
                context.stability.request_recent_update(context.now.monotonic, link.slot);
            }
        }
        let is_next = self.outbox.is_next_to_sign(&request, None)
            && self.can_sign(context)
            && self.poll_share(context, &request) == Poll::Ready(Ok(()));
        let links = is_next.then(|| self.poll_links(context, &request, None).ok()).flatten().flatten();
        let body = match links {
            Some(links) => Body::Signed(self.sign_original(context, &request, links, payload.clone())),
            None => Body::Unsigned(request),
        };
        let mut update = Update::new(body, true);
        (update.accepted_at, update.accepted_at_monotonic) = (Some(self.voting_time), Some(context.now.monotonic));
        let number = self.outbox.insert(context.log, update, Some(&payload));
        // Otherwise the log and the peers are about to get the message.
        if context.is_disconnected || self.outbox.get(number).header().is_none() {
            self.outbox.copy_payload(context.log, number);
        }
        self.remove_failed(context.log, key_hash);
        Ok(self.get_status(number))
    }

    /// Storing what cannot be sent would take the CPU and the disk that the deliveries need. The limit lasts while it
    /// refuses anything, because the refused requests would overload the node again.
    fn try_admit(&mut self, context: &Context<'_>, payload_size: usize) -> bool {
        let (now, limits, (message_count, byte_count)) =
            (context.now.monotonic, context.limits, self.get_outbox_size());
        let (reported_count, reported_bytes) = self.flight.get_reported_size();
        let outbox_cost = (message_count.saturating_sub(reported_count) as f64 * limits.get_cost(0))
            .max(byte_count.saturating_sub(reported_bytes) as f64);
        let window_size = self.flight.get_window_size(now, limits).min(self.flight.window.get_congested_size(limits));
        if self.flight.window.is_congestion(context.own_delay) {
            self.limited_until = now + OVERLOAD_MEMORY;
        }
        let cost = limits.get_cost(payload_size);
        let is_refused = !context.is_disconnected
            && context.may_sign
            && now < self.limited_until
            && (outbox_cost >= OVERLOAD_WINDOW_COUNT * window_size
                || self.admitted_cost >= OVERLOAD_BURST_SHARE * window_size)
            && !self.overload_bucket.try_take(now, OVERLOAD_RATE, cost);
        if is_refused {
            self.limited_until = now + OVERLOAD_MEMORY;
        } else {
            self.admitted_cost += cost;
        }
        !is_refused
    }

    pub(super) fn remove_failed(&mut self, log: &mut Log, key_hash: crate::types::KeyHash) {
        let failed = self.outbox.iter_by_key(key_hash).filter(|(_, update)| update.failure.is_some());
        for number in Vec::from_iter(failed.map(|(number, _)| number)) {
            self.outbox.remove(log, number);
        }
    }

    /// Looks up the originals that `links` name, and returns the id of one that is neither known nor queued.
    pub(super) fn resolve_links(
        &self,
        log: &mut Log,
        recorded: &RecordedUpdates,
        links: &mut [Link],
    ) -> Option<MessageId> {
        let mut unknown_link = None;
        for link in links {
            let own = self
                .find_in_outbox(link.update.map_or(link.id, |update| update.id))
                .map(|number| self.outbox.get(number));
            if let Some(update) = own.filter(|update| update.failure.is_none()) {
                link.update = update.reference();
                continue;
            }
            let update = link.update.or_else(|| match OutboxId::parse(link.id) {
                Some(outbox_id) => Some(self.find_by_outbox_id(log, outbox_id).filter(|_| own.is_none())?.reference),
                None => log.storage.find_update(link.id),
            });
            let update = update.or_else(|| self.find_replacement(log, link.id));
            link.update = update.filter(|&update| {
                let is_pending =
                    self.outbox.find_by_seq(update.slot.seq).is_some_and(|(_, own)| own.reference() == update);
                is_pending || (is_recorded(recorded, update) && !has_other_id(log, update))
            });
            unknown_link = unknown_link.or(link.update.is_none().then_some(link.id));
        }
        unknown_link
    }

    /// Finds an update by its message id, or the latest one with an outbox id.
    pub(super) fn find_in_outbox(&self, id: MessageId) -> Option<Number> {
        let Some(outbox_id) = OutboxId::parse(id) else { return self.outbox.find_by_id(id) };
        let matching =
            self.outbox.iter_by_key(outbox_id.key_hash).filter(|(_, update)| update.outbox_id().matches(outbox_id));
        matching.max_by_key(|&(number, update)| (update.is_from_client, number)).map(|(number, _)| number)
    }

    pub fn find_update(&self, context: &mut Context<'_>, id: MessageId) -> Option<UpdateStatus> {
        let (log, recorded) = (&mut *context.log, context.recorded);
        if let Some(number) = self.find_in_outbox(id) {
            return Some(self.get_status(number));
        }
        if let Some(outbox_id) = OutboxId::parse(id)
            && let Some(key) = self.find_by_outbox_id(log, outbox_id)
        {
            let status = self.to_key_status(log, recorded, &key);
            return Some(UpdateStatus { outbox_id, ..status });
        }
        let original = self.find_replacement(log, id)?;
        self.outbox.find_by_id(original.id).map(|number| self.get_status(number)).or_else(|| {
            let outbox_id = OutboxId::from_header(log.storage.read_message(original)?.header());
            let (reference, batch) = (Some(original), log.request_sync());
            Some(UpdateStatus { outbox_id, reference, state: UpdateState::Saved, is_provisional: false, batch })
        })
    }

    /// Until this batch is durable, [`Self::list_entries`] can omit an update that is still unsaved on disk.
    pub fn get_outbox_change_batch(&self) -> u64 {
        self.outbox.changed_batch
    }

    /// Lists the failed, then the pending and then the queued updates.
    pub fn list_entries(&self) -> Vec<OutboxEntry> {
        let failed = self.outbox.iter().filter(|(_, update)| update.failure.is_some()).map(|(number, _)| number);
        let numbers =
            failed.chain(self.outbox.iter_signed(None).map(|(number, _)| number)).chain(self.outbox.iter_queued());
        let is_listed = |update: &Update| update.is_from_client && update.state() != UpdateState::Saved;
        numbers.filter(|&number| is_listed(self.outbox.get(number))).map(|number| self.to_entry(number)).collect()
    }

    pub fn read_entry(&self, log: &mut Log, outbox_id: OutboxId) -> Option<(OutboxEntry, Option<Bytes>)> {
        let number = self.find_in_outbox(outbox_id.to_id())?;
        Some((self.to_entry(number), self.outbox.read_payload(log, number)))
    }

    fn to_entry(&self, number: Number) -> OutboxEntry {
        let update = self.outbox.get(number);
        let (link_ids, content_type, attributes) = match &update.body {
            Body::Signed(header) => {
                (header.links().map(|link| link.id).collect(), header.content_type(), header.attributes())
            }
            Body::Unsigned(request) => {
                let link_ids = request.links.iter().map(|link| link.update.map_or(link.id, |update| update.id));
                (link_ids.collect(), request.content_type.as_str(), request.attributes.clone())
            }
            Body::Unreadable(..) => (Vec::new(), "", Default::default()),
        };
        OutboxEntry {
            status: self.get_status(number),
            timestamp_micros: update.timestamp_micros(),
            link_ids,
            content_type: content_type.to_owned(),
            attributes,
            payload_size: update.payload_size(),
        }
    }
}

pub(super) fn split_request(request: PublishRequest, timestamp_micros: u64) -> (Box<Request>, Bytes) {
    let PublishRequest {
        key_hash,
        bare_key_hash,
        links,
        content_type,
        attributes,
        payload,
        first_attempt_micros,
        stated_hash,
        has_tentative_attributes,
        ..
    } = request;
    let (payload_hash, link_ids) = (blake3::hash(&payload).into(), Vec::from_iter(links.iter().map(|link| link.id)));
    let request = Request {
        key_hash,
        bare_key_hash,
        digest: match stated_hash {
            Some(stated_hash) => compute_stated_digest(key_hash, payload_hash, &content_type, stated_hash),
            None => compute_request_digest(key_hash, payload_hash, &content_type, &link_ids, &attributes),
        },
        links,
        content_type,
        attributes,
        payload_size: payload.len(),
        payload_hash,
        timestamp_micros,
        first_attempt_micros,
        has_tentative_attributes,
    };
    (Box::new(request), payload)
}

/// A caller takes a link from the log, so this check of its id reads no file.
fn has_other_id(log: &mut Log, link: MessageRef) -> bool {
    matches!(log.storage.try_look_up(Lookup::Update(link)), Ok(Found::Reference(recorded)) if recorded != link)
}
