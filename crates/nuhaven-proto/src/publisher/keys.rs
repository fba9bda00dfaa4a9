//! Finds the update that has an idempotency key, in the outbox or among the log's saved keys.

use super::Publisher;
use super::api::{PublishError, UpdateState, UpdateStatus};
use super::deletion::is_deletion_marker;
use super::outbox::{Body, Number, Request, Update};
use super::state::SenderState;
use crate::durability::{EntryKind, Log};
use crate::message::{Attributes, Header, OutboxId, RequestDigest, compute_update_digest};
use crate::recorded::RecordedUpdates;
use crate::storage::{Record, SavedKey, derive_content_key};
use crate::types::{KeyHash, MessageId, MessageRef, Seq};

/// A past event that is dated further ahead of the node's clock shows that one of the two readings is wrong.
pub(super) const MAX_SKEW_MICROS: u64 = 60_000_000;

/// Two requests with one key are the same if either field is equal.
#[derive(Clone, Copy)]
struct Fingerprint {
    /// Covers the links as the client gave them, and starts like the outbox id.
    request: Option<RequestDigest>,
    /// Covers the ids of the cited originals.
    content: KeyHash,
}

impl Fingerprint {
    fn new(
        key_hash: KeyHash,
        digest: Option<RequestDigest>,
        payload_hash: [u8; 32],
        content_type: &str,
        attributes: &Attributes,
        link_ids: impl Iterator<Item = MessageId>,
    ) -> Self {
        let add_attributes = |digest| match attributes.as_bytes() {
            [] => digest,
            bytes => blake3::keyed_hash(&digest, bytes).into(),
        };
        // The holder of a stolen key can copy a digest into a message with other content.
        let bind_content = |mut digest: RequestDigest| {
            let payload_digest = compute_update_digest(key_hash, payload_hash, content_type, []);
            if digest == add_payload_check(&digest, &payload_digest) {
                return digest;
            }
            let hash = blake3::keyed_hash(&add_attributes(payload_digest), &digest);
            digest[8..].copy_from_slice(&hash.as_bytes()[..8]);
            digest
        };
        let content = add_attributes(compute_update_digest(key_hash, payload_hash, content_type, link_ids));
        Self { request: digest.map(bind_content), content: derive_content_key(content) }
    }

    fn from_header(header: &Header) -> Self {
        let digest = (!header.is_format_1()).then(|| header.request_digest());
        let link_ids = header.links().map(|link| link.id);
        Self::new(
            header.key_hash(),
            digest,
            header.payload_hash(),
            header.content_type(),
            &header.attributes(),
            link_ids,
        )
    }

    fn from_request(key_hash: KeyHash, request: &Request) -> Self {
        let link_ids = request.links.iter().map(|link| link.update.map_or(link.id, |update| update.id));
        let Request { digest, payload_hash, content_type, attributes, .. } = request;
        Self::new(key_hash, Some(*digest), *payload_hash, content_type, attributes, link_ids)
    }

    fn from_update(update: &Update) -> Option<Self> {
        match &update.body {
            Body::Unsigned(request) => Some(Self::from_request(request.key_hash, request)),
            Body::Signed(header) => Some(Self::from_header(header)),
            Body::Unreadable(..) => None,
        }
    }

    fn matches(self, other: Self) -> bool {
        self.content == other.content || (self.request.is_some() && self.request == other.request)
    }
}

/// Returns the digest of a request with a `stated_hash`. Its second half is a check of the payload and the content type,
/// by which a [`Fingerprint`] recognizes it and omits the derived attributes.
pub(super) fn compute_stated_digest(
    key_hash: KeyHash,
    payload_hash: [u8; 32],
    content_type: &str,
    stated_hash: [u8; 32],
) -> RequestDigest {
    let payload_digest = compute_update_digest(key_hash, payload_hash, content_type, []);
    add_payload_check(blake3::keyed_hash(&payload_digest, &stated_hash).as_bytes(), &payload_digest)
}

/// Returns whether the digest of `request` is from [`compute_stated_digest`].
pub(super) fn has_stated_digest(Request { key_hash, digest, payload_hash, content_type, .. }: &Request) -> bool {
    *digest == add_payload_check(digest, &compute_update_digest(*key_hash, *payload_hash, content_type, []))
}

/// Returns the first 8 bytes of `digest`, followed by their hash under `payload_digest`.
fn add_payload_check(digest: &[u8], payload_digest: &[u8; 32]) -> RequestDigest {
    let check = blake3::keyed_hash(payload_digest, &digest[..8]);
    std::array::from_fn(|index| if index < 8 { digest[index] } else { check.as_bytes()[index] })
}

/// A gap in this node's own history, and the first update after it.
#[derive(Clone, Copy)]
pub(super) struct ClosedGap {
    /// The horizon of the earlier gaps.
    previous_horizon_micros: u64,
    discovery_micros: u64,
    /// The timestamp of that update.
    successor_micros: u64,
}

/// An earlier update with the key and the content of a request.
pub enum SameUpdate {
    InOutbox(Number),
    InLog(SavedKey),
}

impl Publisher {
    /// Returns the update that `request` repeats, or `None` if its key is unused. `own_number` is that of the request
    /// itself, if it is queued.
    pub(super) fn find_same_update(
        &self,
        log: &mut Log,
        request: &Request,
        own_number: Option<Number>,
    ) -> Result<Option<SameUpdate>, PublishError> {
        for key_hash in request.bare_key_hash.into_iter().chain([request.key_hash]) {
            let expected = Fingerprint::from_request(key_hash, request);
            let is_same = |update| Fingerprint::from_update(update).is_some_and(|other| other.matches(expected));
            let mut conflict = None;
            for (number, update) in self.outbox.iter_by_key(key_hash).filter(|&(number, _)| Some(number) != own_number)
            {
                let is_retry = request.first_attempt_micros.is_some() && own_number.is_none();
                match update.state() {
                    // An automatic retry must not send a failed update behind newer ones. Any other request replaces it.
                    UpdateState::Failed(_) if is_retry && is_same(update) => {
                        return Ok(Some(SameUpdate::InOutbox(number)));
                    }
                    UpdateState::Failed(_) | UpdateState::Saved => {}
                    _ if own_number.is_none() && self.may_be_expired(log, update, request) => {
                        return Err(PublishError::HistoryUnknown);
                    }
                    _ if is_same(update) => return Ok(Some(SameUpdate::InOutbox(number))),
                    _ => conflict = Some(update.reference().map_or(update.outbox_id().to_id(), |original| original.id)),
                }
            }
            let has_content = |key: &SavedKey| {
                expected.matches(Fingerprint { request: key.request_digest, content: key.content_key })
            };
            let keys = if conflict.is_none() { self.list_saved_keys(log, key_hash) } else { Vec::new() };
            if let Some(&key) = keys.iter().find(|key| has_content(key)).or(keys.first()) {
                let is_same = has_content(&key);
                match (self.is_expired(log, &key, request)?, is_same) {
                    (false, true) => return Ok(Some(SameUpdate::InLog(key))),
                    (false, false) => {
                        // The request replaces its failed update, whoever else has used the key.
                        let has_failed = self.outbox.iter_by_key(key_hash).any(|(_, update)| update.failure.is_some());
                        conflict = (key.is_from_client || !has_failed).then_some(key.reference.id);
                    }
                    // Only timestamps say that this retry is not that update, and a clock may have been wrong.
                    (true, true) if request.first_attempt_micros.is_some() => {
                        return Err(PublishError::OutcomeUnknown { horizon_micros: request.timestamp_micros });
                    }
                    (true, _) => {}
                }
            }
            if let Some(id) = conflict {
                return Err(PublishError::KeyReused(id));
            }
        }
        Ok(None)
    }

    /// Returns the failed update with the key and the content of `request`.
    pub(super) fn find_failed_update(&self, request: &Request) -> Option<Number> {
        let is_same = |other: Fingerprint| other.matches(Fingerprint::from_request(request.key_hash, request));
        let mut failed = self
            .outbox
            .iter_by_key(request.key_hash)
            .filter(|(_, update)| matches!(update.state(), UpdateState::Failed(_)));
        failed.find(|(_, update)| Fingerprint::from_update(update).is_some_and(is_same)).map(|(number, _)| number)
    }

    /// Returns the state with the times of its gaps moved by as much as the wall clock has gained on the log's clock since the
    /// last gap. A clock that was behind has dated them too early, and an outage cannot be told from its correction.
    pub(super) fn date_gaps(&self, log: &mut Log, now_micros: u64) -> SenderState {
        let gain_micros = self
            .gap_clock_offset
            .map_or(0, |offset| measure_clock_offset(log, now_micros).saturating_sub(offset).max(0).cast_unsigned());
        let move_time =
            |micros: u64| if micros == 0 { 0 } else { micros.saturating_add(gain_micros).min(now_micros).max(micros) };
        SenderState {
            gap_horizon_micros: move_time(self.state.gap_horizon_micros),
            urgent_gap_horizon_micros: move_time(self.state.urgent_gap_horizon_micros),
            open_gap: self.state.open_gap.map(|(seq, micros)| (seq, move_time(micros))),
            ..self.state.clone()
        }
    }

    /// Records that the keys of the updates up to `last_seq` may be inside a gap.
    pub(super) fn open_gap(&mut self, log: &mut Log, now_micros: u64, last_seq: Seq) {
        let last_seq = self.state.open_gap.map_or(last_seq, |(seq, _)| seq.max(last_seq));
        self.state = SenderState { open_gap: Some((last_seq, now_micros)), ..self.date_gaps(log, now_micros) };
        self.closed_gap = None;
        self.write_state(log);
        let offset = self.gap_clock_offset.insert(measure_clock_offset(log, now_micros));
        log.set_entry(EntryKind::GapClock.to_key(0), offset);
    }

    /// Bounds the times of the updates inside the last gap by the own update in `header`, which is about to be recorded.
    ///
    /// The clock of a lost host may have been behind, by at most the time from its last timestamp to the gap's discovery. Each
    /// further update of that host thus lowers the horizon. Until the next write of the state, a restart keeps a higher one.
    pub(super) fn bound_gap(&mut self, log: &mut Log, header: &Header) {
        let (seq, timestamp_micros) = (header.origin_slot().seq, header.timestamp_micros());
        let closed = self.state.open_gap.take_if(|(last, _)| seq > *last);
        if let Some((_, discovery_micros)) = closed {
            let previous_horizon_micros = self.state.gap_horizon_micros;
            self.closed_gap =
                Some(ClosedGap { previous_horizon_micros, discovery_micros, successor_micros: timestamp_micros });
            self.state.gap_horizon_micros = previous_horizon_micros.max(timestamp_micros);
            self.state.urgent_gap_horizon_micros = self.state.urgent_gap_horizon_micros.max(discovery_micros);
        }
        self.closed_gap.take_if(|_| self.own_terms.contains(&seq.term()));
        if let Some(gap) = self.closed_gap {
            let max_skew_micros = gap.discovery_micros.saturating_sub(timestamp_micros);
            self.state.gap_horizon_micros =
                gap.successor_micros.saturating_add(max_skew_micros).max(gap.previous_horizon_micros);
        }
        if closed.is_some() {
            self.write_state(log);
        }
    }

    /// Refuses a retry with an unknown key that this node may have forgotten.
    pub(super) fn check_horizon(&self, log: &mut Log, request: &Request) -> Result<(), PublishError> {
        let (state, first_attempt_micros) =
            (self.date_gaps(log, request.timestamp_micros), request.first_attempt_micros);
        // A thief's timestamp may be far in the future, so the time of the gap's discovery limits it. That time is no
        // limit if this node's clock is behind, which an attempt after `timestamp_micros` shows.
        let is_clock_behind = first_attempt_micros > Some(request.timestamp_micros);
        let limit_micros = if is_clock_behind { u64::MAX } else { state.urgent_gap_horizon_micros };
        let urgent_micros = if request.is_urgent() { state.urgent_gap_horizon_micros } else { 0 };
        let closed_micros = state.gap_horizon_micros.min(limit_micros).max(urgent_micros);
        // A clock that is behind dates a gap and the update after it too early. A client's small skew is tolerated.
        let has_gap = state.open_gap.is_some() || state.urgent_gap_horizon_micros > 0;
        let skewed_micros =
            first_attempt_micros.filter(|micros| micros.saturating_sub(request.timestamp_micros) > MAX_SKEW_MICROS);
        let skewed_horizon_micros = skewed_micros.filter(|_| has_gap).map_or(0, |micros| micros.saturating_add(1));
        let gap_micros = closed_micros.max(state.open_gap.map_or(0, |(_, micros)| micros)).max(skewed_horizon_micros);
        let deletion_micros = self.deletion_horizon.map_or(0, |horizon| horizon.get_micros(request.timestamp_micros));
        let expiry_micros = log.storage.get_key_horizon_micros(first_attempt_micros.unwrap_or(0));
        let horizon_micros = expiry_micros.max(gap_micros).max(deletion_micros);
        match first_attempt_micros {
            Some(micros) if micros < horizon_micros => Err(PublishError::OutcomeUnknown { horizon_micros }),
            _ => Ok(()),
        }
    }

    /// The log expires a key on its own clock. That clock has not counted the time before a key was fetched, nor the time
    /// in which another data directory was in use, so those keys also expire by their timestamps.
    fn is_expired(&self, log: &mut Log, key: &SavedKey, request: &Request) -> Result<bool, PublishError> {
        if !key.is_expired_at(get_first_attempt_micros(request), log.storage.get_max_age_micros()) {
            Ok(false)
        } else if !key.is_from_client || Some(key.reference.slot.seq) <= self.state.restored_through {
            Ok(true)
        } else if self.tip.is_some() {
            Ok(false)
        } else {
            Err(PublishError::HistoryUnknown)
        }
    }

    /// Until the fence, an unsaved update may be from a backup, and may have been saved an age limit before `request`.
    fn may_be_expired(&self, log: &mut Log, update: &Update, request: &Request) -> bool {
        let age_micros = get_first_attempt_micros(request).saturating_sub(update.timestamp_micros());
        self.tip.is_none() && update.accepted_at.is_none() && age_micros > log.storage.get_max_age_micros()
    }

    /// Lists the uses of a key, the current one first.
    ///
    /// The log prefers a client's use to a fetched one, which a thief may have signed. After a restore, the fetched one can
    /// instead be a later use by a client.
    fn list_saved_keys(&self, log: &mut Log, key_hash: KeyHash) -> Vec<SavedKey> {
        let Some(key) = self.find_saved_key(log, key_hash) else { return Vec::new() };
        let Some(later) = log.storage.find_saved_key(derive_later_use_key(key_hash)) else { return vec![key] };
        let (later, max_age_micros) = (SavedKey { key_hash, ..later }, log.storage.get_max_age_micros());
        match later.timestamp_micros {
            _ if later.reference.slot <= key.reference.slot => vec![key],
            Some(micros) if key.is_expired_at(micros, max_age_micros) => vec![later],
            _ => vec![key, later],
        }
    }

    fn find_saved_key(&self, log: &mut Log, key_hash: KeyHash) -> Option<SavedKey> {
        log.storage
            .find_saved_key(key_hash)
            .filter(|key| !is_deletion_marker(key))
            .map(|key| add_timestamp(log, key))
            .or_else(|| {
                // In log formats 1 and 2, a key lasts as long as its message.
                let reference = log.storage.find_by_key(self.member_id, key_hash)?;
                let message =
                    log.storage.predates_saved_keys(reference.slot).then(|| log.storage.read_message(reference))??;
                Some(SavedKey { timestamp_micros: None, ..create_saved_key(message.header(), true) })
            })
    }

    /// Returns the saved key of the update with `outbox_id`.
    pub(super) fn find_by_outbox_id(&self, log: &mut Log, outbox_id: OutboxId) -> Option<SavedKey> {
        (self
            .list_saved_keys(log, outbox_id.key_hash)
            .into_iter()
            .find(|key| get_outbox_id(log, key).matches(outbox_id)))
        .or_else(|| log.storage.find_saved_key(derive_forwarding_key(outbox_id)).filter(|key| key.is_from_client))
    }

    /// A key precedes its delivery in the log, so a crash can leave it pending.
    pub(super) fn to_key_status(&self, log: &mut Log, recorded: &RecordedUpdates, key: &SavedKey) -> UpdateStatus {
        if let Some(number) = self.outbox.find_by_id(key.reference.id) {
            return self.get_status(number);
        }
        let outbox_id = get_outbox_id(log, key);
        let is_saved = super::is_recorded(recorded, key.reference);
        let state = if is_saved { UpdateState::Saved } else { UpdateState::Pending };
        UpdateStatus {
            outbox_id,
            reference: Some(key.reference),
            state,
            is_provisional: !is_saved,
            batch: log.request_sync(),
        }
    }
}

fn measure_clock_offset(log: &mut Log, now_micros: u64) -> i64 {
    now_micros.wrapping_sub(log.storage.get_clock_micros()).cast_signed()
}

/// A pruned update of message format 1 has only the id of its key.
fn get_outbox_id(log: &mut Log, key: &SavedKey) -> OutboxId {
    (key.request_digest.map(|digest| OutboxId::new(key.key_hash, digest)))
        .or_else(|| Some(OutboxId::from_header(log.storage.read_message(key.reference)?.header())))
        .unwrap_or(OutboxId::from_key(key.key_hash))
}

/// Saves the key of the update in `header`, which is about to be recorded.
pub fn save_key(log: &mut Log, unix_micros: u64, header: &Header, is_from_client: bool) {
    let mut key = create_saved_key(header, is_from_client);
    // The holder of a stolen signing key must not expire a key early with a timestamp in the future. Without one, a key
    // expires on the log's clock.
    key.timestamp_micros = key.timestamp_micros.filter(|&micros| is_from_client || micros <= unix_micros);
    // In format 1 an update can have several ids, and clients see the first.
    let is_copy =
        header.is_format_1() && log.storage.find_saved_key(key.key_hash).is_some_and(|first| !key.supersedes(&first));
    if is_copy {
        return;
    }
    log.append(Record::SavedKey(key));
    if !is_from_client && log.storage.find_saved_key(key.key_hash).is_some_and(|first| first.is_from_client) {
        log.append(Record::SavedKey(SavedKey { key_hash: derive_later_use_key(key.key_hash), ..key }));
    }
}

/// Before log format 5, only the message has the timestamp of a client's key.
fn add_timestamp(log: &mut Log, key: SavedKey) -> SavedKey {
    let message =
        (key.is_from_client && key.timestamp_micros.is_none()).then(|| log.storage.read_message(key.reference));
    let timestamp_micros = message.flatten().map(|message| message.header().timestamp_micros());
    SavedKey { timestamp_micros: key.timestamp_micros.or(timestamp_micros), ..key }
}

fn derive_later_use_key(key_hash: KeyHash) -> KeyHash {
    derive_content_key(blake3::derive_key("nuhaven 1 later use of a key", &key_hash.0))
}

fn get_first_attempt_micros(request: &Request) -> u64 {
    request.first_attempt_micros.unwrap_or(u64::MAX).min(request.timestamp_micros)
}

/// Returns the saved update of which `header`, in message format 1, is another copy.
pub fn find_first_copy(log: &mut Log, header: &Header) -> Option<MessageRef> {
    let (first, copy) = (log.storage.find_saved_key(header.key_hash())?, create_saved_key(header, true));
    // Before log format 5, a key has no timestamp.
    let copy = SavedKey { timestamp_micros: first.timestamp_micros.and(copy.timestamp_micros), ..copy };
    (first.content_key == copy.content_key && !copy.supersedes(&first)).then_some(first.reference)
}

/// Makes `outbox_id` lead to `original`, which an equivalent request with another outbox id has published.
pub fn forward_outbox_id(log: &mut Log, outbox_id: OutboxId, original: MessageRef) {
    log.append(Record::SavedKey(SavedKey::from_reference(derive_forwarding_key(outbox_id), original)));
}

fn derive_forwarding_key(outbox_id: OutboxId) -> KeyHash {
    derive_content_key(blake3::derive_key("nuhaven 1 forwarded outbox id", &outbox_id.to_id().0))
}

fn create_saved_key(header: &Header, is_from_client: bool) -> SavedKey {
    let Fingerprint { request, content } = Fingerprint::from_header(header);
    SavedKey {
        key_hash: header.key_hash(),
        reference: header.origin(),
        content_key: content,
        is_from_client,
        timestamp_micros: Some(header.timestamp_micros()),
        request_digest: request,
    }
}
