//! The roster file and its authority signatures.
//!
//! A file is the magic `NHROSTER`, one byte of format version, then the [`Manifest`] and the member list in postcard
//! encoding. The manifest commits to the members through one hash per chunk of [`CHUNK_MEMBER_COUNT`] members, so a
//! node verifies the signatures before it fetches any member, and verifies each chunk by itself.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::header_encoding::OptionalFields;
use super::member_list::CHUNK_MEMBER_COUNT;
use super::validate::{MAX_ADDRESS_COUNT, MAX_ADDRESS_SIZE, MAX_MEMBER_COUNT, MAX_NAME_SIZE, check_range};
use super::{Authority, Budget, MemberList, Role, Roster, RosterDigest, RosterError, RosterHash};
use crate::keys::{AuthorityKey, AuthorityPublicKey};
use crate::params::Thresholds;
use crate::types::{FederationId, MAX_PACKET_SIZE, Seq};

/// Upper bound of a roster file.
pub const MAX_ROSTER_SIZE: usize = 8 << 20;
pub const MAX_MANIFEST_SIZE: usize = 32 << 10;
const MAGIC: &[u8] = b"NHROSTER";
/// A file has the lowest format that can express its roster, so that earlier releases read it if possible.
const MAX_FORMAT_VERSION: u8 = 3;

// Keys, quota, reserved rate and length prefixes take less than 128 bytes per member.
const _: () =
    assert!(CHUNK_MEMBER_COUNT * (MAX_NAME_SIZE + MAX_ADDRESS_COUNT * MAX_ADDRESS_SIZE + 128) < MAX_PACKET_SIZE);

/// A roster with its authority signatures, of which there may be too few. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct SignedRoster {
    roster: Arc<Roster>,
    pub(super) manifest: Arc<Manifest>,
    hash: RosterHash,
}

impl SignedRoster {
    /// Wraps `roster` with no signature and no validation. [`super::RosterDraft`] creates valid rosters.
    pub fn new_unsigned(roster: Roster) -> Self {
        let header = Header {
            federation: roster.federation,
            version: roster.version,
            previous_hash: roster.previous_hash,
            authority: roster.authority.clone(),
            optional: OptionalFields {
                previous_authority: roster.previous_authority.clone(),
                min_wire_version: roster.min_wire_version,
            },
            thresholds: roster.thresholds,
            budget: roster.budget,
            chunk_hashes: hash_chunks(&roster.members, None),
        };
        let manifest = Manifest { header, signatures: Vec::new() };
        Self { roster: Arc::new(roster), hash: manifest.compute_hash(), manifest: Arc::new(manifest) }
    }

    /// Parses the content of a roster file. It does not [`verify`](Self::verify) the roster.
    pub fn decode(bytes: Bytes) -> Result<Self, RosterError> {
        check_range("roster size in bytes", bytes.len() as u64, 0, MAX_ROSTER_SIZE as u64)?;
        let Some([format_version, body @ ..]) = bytes.strip_prefix(MAGIC) else {
            return Err(RosterError::Malformed("it does not start with NHROSTER and a format version"));
        };
        if !(1..=MAX_FORMAT_VERSION).contains(format_version) {
            return Err(RosterError::FormatVersion { actual: *format_version, supported: MAX_FORMAT_VERSION });
        }
        match postcard::take_from_bytes(body) {
            Ok(((manifest, members), [])) if get_format_version(&manifest, &members) == *format_version => {
                Self::from_parts(manifest, members)
            }
            _ => Err(RosterError::Malformed("it is truncated or corrupt; transfer it as a binary file")),
        }
    }

    pub(super) fn from_parts(manifest: Manifest, members: MemberList) -> Result<Self, RosterError> {
        if hash_chunks(&members, None) != manifest.header.chunk_hashes {
            return Err(RosterError::Malformed("the members do not match their hashes"));
        }
        Ok(Self::from_matching_parts(manifest, members))
    }

    /// Computes the chunk hashes of `manifest` from `members`, and shares the chunks that are unchanged from `base`.
    pub(super) fn from_changed_members(mut manifest: Manifest, mut members: MemberList, base: &Self) -> Self {
        members.share_with(&base.roster.members);
        manifest.header.chunk_hashes = hash_chunks(&members, Some(base));
        Self::from_matching_parts(manifest, members)
    }

    fn from_matching_parts(manifest: Manifest, members: MemberList) -> Self {
        let Header { federation, version, previous_hash, authority, optional, thresholds, budget, .. } =
            manifest.header.clone();
        let OptionalFields { previous_authority, min_wire_version } = optional;
        let roster = Roster {
            federation,
            version,
            previous_hash,
            authority,
            previous_authority,
            min_wire_version,
            thresholds,
            budget,
            members,
        };
        Self { roster: Arc::new(roster), hash: manifest.compute_hash(), manifest: Arc::new(manifest) }
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// The value that the authorities sign and that the next version names as `previous_hash`.
    pub fn hash(&self) -> RosterHash {
        self.hash
    }

    pub fn digest(&self) -> RosterDigest {
        std::array::from_fn(|index| self.hash[index])
    }

    /// The content of the roster file, encoded anew by each call.
    pub fn encode(&self) -> Bytes {
        let members = &self.roster.members;
        [MAGIC, &[get_format_version(&self.manifest, members)], &encode_value(&(&self.manifest, members))]
            .concat()
            .into()
    }

    /// The encoded [`Manifest`], which proves this version without its members.
    pub fn encode_manifest(&self) -> Vec<u8> {
        encode_value(&self.manifest)
    }

    pub fn signers(&self) -> impl Iterator<Item = AuthorityPublicKey> + '_ {
        self.manifest.signatures.iter().map(|signature| signature.key)
    }

    /// Adds the signature of `key`, which must belong to this version's or the previous version's authority.
    pub fn sign(mut self, key: &AuthorityKey) -> Result<Self, RosterError> {
        let public_key = key.public_key();
        if !self.manifest.is_authority_key(&public_key) {
            return Err(RosterError::UnknownSigner { version: self.roster.version });
        }
        let bytes = Bytes::copy_from_slice(&key.sign(&self.hash()));
        let signatures = &mut Arc::make_mut(&mut self.manifest).signatures;
        signatures.retain(|signature| signature.key != public_key);
        signatures.push(Signature { key: public_key, bytes });
        signatures.sort_by_key(|signature| signature.key);
        Ok(self)
    }

    /// Checks the signatures and the content: everything that needs no other version.
    pub fn verify(&self) -> Result<(), RosterError> {
        self.verify_signatures()?;
        self.check_limits()?;
        self.roster.validate()
    }

    pub fn verify_signatures(&self) -> Result<(), RosterError> {
        self.manifest.verify_signatures()
    }

    /// Checks that this roster is a valid next version of `previous`.
    pub fn check_successor_of(&self, previous: &Self) -> Result<(), RosterError> {
        self.manifest.check_successor_of(&previous.manifest)?;
        self.roster.check_member_changes(&previous.roster)
    }

    pub(super) fn check_limits(&self) -> Result<(), RosterError> {
        self.manifest.check_limits()?;
        let size = postcard::serialize_with_flavor(&self.roster.members, postcard::ser_flavors::Size::default());
        let max_size = MAX_ROSTER_SIZE - MAX_MANIFEST_SIZE;
        check_range("member list size in bytes", size.unwrap_or(usize::MAX) as u64, 0, max_size as u64)
    }

    /// Makes each chunk and member that is unchanged in `other` share that allocation.
    pub(super) fn share_members(&mut self, other: &Roster) {
        Arc::make_mut(&mut self.roster).members.share_with(&other.members);
    }
}

/// A signed roster with chunk hashes instead of members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub(super) header: Header,
    /// In strictly ascending key order.
    pub(super) signatures: Vec<Signature>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Header {
    pub federation: FederationId,
    pub version: u16,
    pub previous_hash: RosterHash,
    pub authority: Authority,
    pub optional: OptionalFields,
    thresholds: Thresholds,
    budget: Budget,
    pub chunk_hashes: Vec<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Signature {
    key: AuthorityPublicKey,
    bytes: Bytes,
}

impl Manifest {
    pub(super) fn compute_hash(&self) -> RosterHash {
        blake3::derive_key("nuhaven 1 roster", &encode_value(&self.header))
    }

    pub(super) fn verify_signatures(&self) -> Result<(), RosterError> {
        self.check_limits()?;
        let (version, hash) = (self.header.version, self.compute_hash());
        let is_valid = |Signature { key, bytes }: &Signature| {
            self.is_authority_key(key) && bytes[..].try_into().is_ok_and(|bytes| key.verify_signature(&hash, bytes))
        };
        if !self.signatures.is_sorted_by(|first, second| first.key < second.key)
            || !self.signatures.iter().all(is_valid)
        {
            return Err(RosterError::InvalidSignature { version });
        }
        for (authority_version, authority) in self.iter_authorities() {
            let actual = self.signatures.iter().filter(|signature| authority.keys.contains(&signature.key)).count();
            let required = usize::from(authority.threshold);
            if actual < required {
                return Err(RosterError::UnderSigned { version, authority_version, actual, required });
            }
        }
        Ok(())
    }

    /// The authority that this manifest claims for its previous version. [`Self::verify_signatures`] covers it.
    pub(super) fn get_previous_authority(&self) -> &Authority {
        self.header.optional.previous_authority.as_ref().unwrap_or(&self.header.authority)
    }

    pub(super) fn check_federation(&self, expected: FederationId) -> Result<(), RosterError> {
        if self.header.federation == expected {
            return Ok(());
        }
        Err(RosterError::Foreign { actual: hex::encode(self.header.federation.0), expected: hex::encode(expected.0) })
    }

    pub(super) fn check_successor_of(&self, previous: &Self) -> Result<(), RosterError> {
        self.check_federation(previous.header.federation)?;
        let header = &self.header;
        let expected = previous.header.version.saturating_add(1);
        if header.version != expected {
            Err(RosterError::Gap { version: header.version, expected })
        } else if header.previous_hash != previous.compute_hash() {
            Err(RosterError::Conflict { version: previous.header.version })
        } else if *self.get_previous_authority() != previous.header.authority {
            Err(RosterError::Unauthorized { version: header.version })
        } else if header.optional.min_wire_version < previous.header.optional.min_wire_version {
            let [actual, previous] = [header, &previous.header].map(|header| header.optional.min_wire_version);
            Err(RosterError::LoweredWireVersion { actual, previous })
        } else {
            Ok(())
        }
    }

    fn check_limits(&self) -> Result<(), RosterError> {
        check_range("roster version", self.header.version.into(), 1, Seq::MAX_ROSTER_VERSION.into())?;
        let max_chunk_count = MAX_MEMBER_COUNT.div_ceil(CHUNK_MEMBER_COUNT);
        check_range("member chunk_count", self.header.chunk_hashes.len() as u64, 0, max_chunk_count as u64)?;
        self.iter_authorities().try_for_each(|(_, authority)| authority.validate())
    }

    /// The authorities that must sign, each with the roster version that lists it.
    fn iter_authorities(&self) -> impl Iterator<Item = (u16, &Authority)> {
        let Header { version, authority, optional, .. } = &self.header;
        optional
            .previous_authority
            .iter()
            .map(|previous| (version.saturating_sub(1), previous))
            .chain([(*version, authority)])
    }

    fn is_authority_key(&self, key: &AuthorityPublicKey) -> bool {
        self.iter_authorities().any(|(_, authority)| authority.keys.contains(key))
    }
}

fn get_format_version(manifest: &Manifest, members: &MemberList) -> u8 {
    if manifest.header.optional.min_wire_version > 0 || members.iter().any(|member| member.role == Role::Observer) {
        3
    } else if members.iter().any(|member| member.reserved_bytes_per_second.is_some()) {
        2
    } else {
        1
    }
}

/// Takes the hash of each chunk that equals that of `base` from its manifest.
fn hash_chunks(members: &MemberList, base: Option<&SignedRoster>) -> Vec<[u8; 32]> {
    let get_hash = |(index, chunk)| match base.filter(|base| base.roster.members.chunks().get(index) == Some(chunk)) {
        Some(base) => base.manifest.header.chunk_hashes[index],
        None => hash_chunk(&encode_value(chunk)),
    };
    members.chunks().iter().enumerate().map(get_hash).collect()
}

pub(super) fn hash_chunk(encoded_members: &[u8]) -> [u8; 32] {
    blake3::derive_key("nuhaven 1 roster chunk", encoded_members)
}

pub(super) fn encode_value(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("roster types have an infallible encoding")
}
