//! Checks a delivery record against its signed header and the signed roster, without trusting the node.

use std::collections::BTreeSet;

use jiff::Timestamp;
use nuhaven_proto::message::{Header, OutboxId};
use nuhaven_proto::roster::{RosterError, RosterHistory, SignedRoster};
use nuhaven_proto::types::Seq;
use nuhaven_proto::verify::{BatchVerifier, Verifier};

use crate::types::{Delivery, UpdateAttributes};
use crate::{Client, Error};

#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    #[error("the record has no `header` field; read it with header=true")]
    MissingHeader,
    #[error("the fields `signature` and `header` are malformed: {0}")]
    MalformedHeader(String),
    #[error("the field `{0}` differs from what the sender signed")]
    FieldMismatch(&'static str),
    #[error("the message belongs to another federation than the roster")]
    ForeignFederation,
    #[error("the signature is not from the key of member {sender_id} in roster version {version}")]
    InvalidSignature { sender_id: u16, version: u16 },
    #[error("the message is signed under roster version {0}, which is not loaded")]
    MissingRoster(u16),
    #[error(transparent)]
    Roster(#[from] RosterError),
    #[error(transparent)]
    Request(#[from] Error),
}

/// Proves that a member signed a record's content. It cannot prove that the network delivered the message.
pub struct RecordVerifier {
    rosters: RosterHistory,
    signatures: BatchVerifier,
}

impl RecordVerifier {
    /// `trusted_roster` is any version that the caller got from the authorities rather than from the node.
    pub fn new(trusted_roster: SignedRoster) -> Result<Self, VerifyError> {
        Ok(Self { rosters: RosterHistory::new(trusted_roster, &[])?, signatures: BatchVerifier::new(rand::random()) })
    }

    /// Verifies and adds the version after the newest loaded one, or before the oldest.
    pub fn add_roster(&mut self, roster: SignedRoster) -> Result<(), VerifyError> {
        self.rosters.insert(roster)?;
        Ok(())
    }

    /// Fetches and verifies the chain of rosters from the loaded ones to the version under which `seq` is signed.
    ///
    /// For a record, pass [`Delivery::get_origin_seq`].
    pub async fn fetch_rosters(&mut self, client: &Client, seq: u64) -> Result<(), VerifyError> {
        let (target, newest) = (Seq(seq).roster_version(), self.rosters.current_version());
        for version in (target..newest).rev().chain(newest..=target) {
            if self.rosters.get(version).is_none() {
                self.add_roster(SignedRoster::decode(client.get_roster_file(Some(version)).await?)?)?;
            }
        }
        Ok(())
    }

    /// Performs [`Delivery::check_header`], and checks the signature and the sender's name against the roster.
    pub fn verify_delivery(&mut self, delivery: &Delivery) -> Result<(), VerifyError> {
        self.verify_header(delivery).map(drop)
    }

    /// Like [`Self::verify_delivery`], and returns the signed header.
    pub(crate) fn verify_header(&mut self, delivery: &Delivery) -> Result<Header, VerifyError> {
        let (key, header) = self.check_fields(delivery)?;
        let is_valid = self.signatures.verify_signatures(&[(key, &header)]) == [true];
        if is_valid { Ok(header) } else { Err(create_signature_error(&header)) }
    }

    /// Returns the result of [`Self::verify_delivery`] for each record, and is faster than separate calls.
    pub fn verify_deliveries(&mut self, deliveries: &[Delivery]) -> Vec<Result<(), VerifyError>> {
        let checks: Vec<_> = deliveries.iter().map(|delivery| self.check_fields(delivery)).collect();
        let batch: Vec<_> = checks.iter().flatten().map(|(key, header)| (*key, header)).collect();
        let mut verdicts = self.signatures.verify_signatures(&batch).into_iter();
        let results = checks.into_iter().map(|check| {
            let (_, header) = check?;
            if verdicts.next() == Some(true) { Ok(()) } else { Err(create_signature_error(&header)) }
        });
        results.collect()
    }

    /// Checks all but the signature, and returns the key that must have made it.
    fn check_fields(&self, delivery: &Delivery) -> Result<([u8; 32], Header), VerifyError> {
        let header = delivery.check_header()?;
        let version = header.slot().seq.roster_version();
        let roster = self.rosters.get(version).ok_or(VerifyError::MissingRoster(version))?;
        if header.federation() != roster.federation {
            return Err(VerifyError::ForeignFederation);
        }
        let member = roster.get_active(header.slot().sender).ok_or_else(|| create_signature_error(&header))?;
        check_field("sender", member.name == delivery.sender)?;
        Ok((member.keys.signing, header))
    }
}

fn create_signature_error(header: &Header) -> VerifyError {
    VerifyError::InvalidSignature { sender_id: header.slot().sender.0, version: header.slot().seq.roster_version() }
}

impl Delivery {
    /// Whether `id` is the id of this record, or the outbox id that its `header` yields.
    pub fn has_id(&self, id: &str) -> bool {
        let is_outbox_id = |header: Header| {
            let outbox_ids = [OutboxId::from_header(&header), OutboxId::from_key(header.key_hash())];
            outbox_ids.iter().any(|outbox_id| outbox_id.to_id().to_string().eq_ignore_ascii_case(id))
        };
        self.id.eq_ignore_ascii_case(id) || self.check_header().is_ok_and(is_outbox_id)
    }

    /// Recomputes the id from `header`, and checks every signed field and, if present, the payload against it.
    ///
    /// `cursor`, `delivered_at`, `late`, `duplicate_of`, the `seq` of a renumbered record and the division of the links
    /// are the node's own statements.
    pub fn check_header(&self) -> Result<Header, VerifyError> {
        let encoded = self.signature.clone() + self.header.as_ref().ok_or(VerifyError::MissingHeader)?;
        let bytes = hex::decode(&encoded).map_err(|error| VerifyError::MalformedHeader(error.to_string()))?;
        let header = Header::decode(bytes.into()).map_err(|error| VerifyError::MalformedHeader(error.to_string()))?;
        // A record shows its original, also if a carrier has delivered it.
        check_field("header", !header.is_carrier())?;
        check_field("signature", self.signature.len() == 2 * header.signature().len())?;
        check_field("header", encoded.len() == 2 * header.bytes().len())?;
        check_field("id", self.id == header.id().to_string())?;
        check_field("sender_id", self.sender_id == header.slot().sender.0)?;
        let seq_name = if self.origin_seq.is_some() { "origin_seq" } else { "seq" };
        check_field(seq_name, Seq(self.get_origin_seq()) == header.slot().seq)?;
        check_field("prev", self.prev == header.prior().map(|prev| prev.id.to_string()))?;
        let links: BTreeSet<_> = self.links.iter().chain(&self.unverified_links).cloned().collect();
        check_field("links", links == header.links().map(|link| link.id.to_string()).collect())?;
        check_field("timestamp", self.timestamp == format!("{:.6}", convert_timestamp(header.timestamp_micros())))?;
        check_field("content_type", self.content_type == get_content_type(header.content_type()))?;
        check_field("size", self.size == header.payload_size())?;
        let [shown, signed] =
            [&self.attributes, &header.attribute_values().into()].map(UpdateAttributes::list_parameters);
        for parameter @ (name, _) in shown.iter().chain(&signed) {
            check_field(name, shown.contains(parameter) && signed.contains(parameter))?;
        }
        if self.payload.is_some() {
            let is_signed = |payload: Vec<u8>| blake3::hash(&payload) == header.payload_hash();
            check_field("payload", self.decode_payload().is_ok_and(is_signed))?;
        }
        Ok(header)
    }
}

/// Returns the `content_type` field of a record whose header holds `signed_content_type`, which may be empty.
pub fn get_content_type(signed_content_type: &str) -> &str {
    Some(signed_content_type).filter(|text| !text.is_empty()).unwrap_or("application/octet-stream")
}

/// Returns the time that a record shows for `unix_micros`. A sender may sign any value, so it saturates in 9999.
pub fn convert_timestamp(unix_micros: u64) -> Timestamp {
    let timestamp = i64::try_from(unix_micros).ok().and_then(|micros| Timestamp::from_microsecond(micros).ok());
    timestamp.unwrap_or(Timestamp::MAX)
}

fn check_field(name: &'static str, is_equal: bool) -> Result<(), VerifyError> {
    if is_equal { Ok(()) } else { Err(VerifyError::FieldMismatch(name)) }
}
