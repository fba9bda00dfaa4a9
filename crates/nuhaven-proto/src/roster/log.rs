//! The roster records of a node's log.
//!
//! The first record is a roster file. Each later one is the magic `NHDELTA1` and, in postcard encoding, the
//! [`RosterDelta`] from the preceding record. Log formats 1 to 5 have only roster files.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::signed::encode_value;
use super::{RosterDelta, RosterError, RosterHash, SignedRoster};

const DELTA_MAGIC: &[u8] = b"NHDELTA1";

/// Creates the records for one log.
#[derive(Default)]
pub struct RosterLog {
    last: Option<SignedRoster>,
    hashes: BTreeSet<RosterHash>,
}

impl RosterLog {
    /// Continues a log that has `records`.
    pub fn open(records: &[Bytes]) -> Result<Self, RosterError> {
        let mut log = Self::default();
        decode_records(records).try_for_each(|roster| roster.map(|roster| log.record_roster(roster)))?;
        Ok(log)
    }

    pub fn contains(&self, roster: &SignedRoster) -> bool {
        self.hashes.contains(&roster.hash())
    }

    pub(super) fn last(&self) -> Option<&SignedRoster> {
        self.last.as_ref()
    }

    /// The caller must append the result to the log.
    pub fn create_record(&mut self, roster: &SignedRoster) -> Bytes {
        let record = match &self.last {
            Some(last) => [DELTA_MAGIC, &encode_value(&RosterDelta::new(last, roster))].concat().into(),
            None => roster.encode(),
        };
        self.record_roster(roster.clone());
        record
    }

    fn record_roster(&mut self, roster: SignedRoster) {
        self.hashes.insert(roster.hash());
        self.last = Some(roster);
    }
}

/// Decodes the roster `records` of a log, which are in log order. It verifies no signature.
pub(super) fn decode_records(records: &[Bytes]) -> impl Iterator<Item = Result<SignedRoster, RosterError>> + '_ {
    records.iter().scan(None, |previous, record| {
        let result = decode_record(record, previous.as_ref());
        *previous = result.as_ref().ok().cloned();
        Some(result)
    })
}

fn decode_record(record: &Bytes, previous: Option<&SignedRoster>) -> Result<SignedRoster, RosterError> {
    let Some(body) = record.strip_prefix(DELTA_MAGIC) else { return SignedRoster::decode(record.clone()) };
    match (postcard::take_from_bytes::<RosterDelta>(body), previous) {
        (Ok((delta, [])), Some(previous)) if delta.base_hash == previous.hash() => delta.apply_to(previous),
        _ => Err(RosterError::Malformed("a roster record of the log does not continue the preceding record")),
    }
}
