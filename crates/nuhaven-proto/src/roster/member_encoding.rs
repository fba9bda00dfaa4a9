//! The signed encoding of a member.
//!
//! Format 1 ends a member with the revoked flag, one byte of 0 or 1. Formats 2 and 3 each add a value of that byte, which
//! further fields follow, so a member without those fields has the same bytes and chunk hash in all formats.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Member, Quota, Role};
use crate::keys::PublicKeys;

#[derive(Serialize, Deserialize)]
struct EncodedMember<'a> {
    name: Cow<'a, str>,
    keys: PublicKeys,
    addresses: Cow<'a, [String]>,
    quota: Quota,
    status: Status,
}

#[derive(Serialize, Deserialize)]
enum Status {
    Active,
    Revoked,
    Reserved { is_revoked: bool, bytes_per_second: u64 },
    Observer { is_revoked: bool, reserved_bytes_per_second: Option<u64> },
}

impl Serialize for Member {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let &Self { ref name, keys, role, ref addresses, quota, reserved_bytes_per_second, is_revoked } = self;
        let status = match reserved_bytes_per_second {
            _ if role == Role::Observer => Status::Observer { is_revoked, reserved_bytes_per_second },
            Some(bytes_per_second) => Status::Reserved { is_revoked, bytes_per_second },
            None if is_revoked => Status::Revoked,
            None => Status::Active,
        };
        EncodedMember { name: name.into(), keys, addresses: addresses.into(), quota, status }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Member {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedMember { name, keys, addresses, quota, status } = EncodedMember::deserialize(deserializer)?;
        let (role, is_revoked, reserved_bytes_per_second) = match status {
            Status::Active => (Role::Voter, false, None),
            Status::Revoked => (Role::Voter, true, None),
            Status::Reserved { is_revoked, bytes_per_second } => (Role::Voter, is_revoked, Some(bytes_per_second)),
            Status::Observer { is_revoked, reserved_bytes_per_second } => {
                (Role::Observer, is_revoked, reserved_bytes_per_second)
            }
        };
        Ok(Self { role, is_revoked, reserved_bytes_per_second, ..Self::new(name, keys, addresses.into_owned(), quota) })
    }
}
