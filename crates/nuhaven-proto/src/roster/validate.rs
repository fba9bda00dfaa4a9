//! Rules for the content of one roster version and for the members of consecutive versions.

use std::{hash::Hash, net::SocketAddr, sync::LazyLock};

use curve25519_dalek::constants::EIGHT_TORSION;
use foldhash::{HashMap, HashMapExt};

use super::{Authority, Budget, Member, Quota, Reservations, Roster, RosterError};
use crate::message::MAX_MESSAGE_SIZE;
use crate::params;
pub use crate::types::MAX_MEMBER_COUNT;

pub const MAX_NAME_SIZE: usize = 200;
pub const MAX_ADDRESS_COUNT: usize = 4;
pub const MAX_BURST_MESSAGES: u32 = 16_384;
pub(super) const MAX_ADDRESS_SIZE: usize = 259;
const MAX_AUTHORITY_KEY_COUNT: u64 = 32;
const MAX_MESSAGE_RATE: u64 = 10_000_000;
const MAX_BYTE_COUNT: u64 = 1 << 40;

impl Roster {
    /// Checks everything that needs neither signatures nor another version.
    pub fn validate(&self) -> Result<(), RosterError> {
        self.authority.validate()?;
        self.budget.validate()?;
        self.validate_members()?;
        check_range("active member_count", self.active_ids().count() as u64, 1, MAX_MEMBER_COUNT as u64)?;
        let member_count = Some(self.voter_ids().count()).filter(|&count| count > 0).ok_or(RosterError::NoVoter)?;
        params::check_thresholds(member_count, self.thresholds)
            .map_err(|error| RosterError::Unsafe { member_count, reason: error.to_string() })
    }

    pub(super) fn validate_members(&self) -> Result<(), RosterError> {
        check_range("member_count", self.members.len() as u64, 0, MAX_MEMBER_COUNT as u64)?;
        self.members.iter().try_for_each(|member| member.validate())?;
        Reservations::new(self).validate()?;
        self.check_unique("name", |member| member.name.to_lowercase())?;
        self.check_unique("public key", |member| &member.keys.signing)?;
        self.check_unique("transport key", |member| &member.keys.transport)
    }

    /// Checks that ids are stable and that no key changes its owner or returns from revocation.
    pub(super) fn check_member_changes(&self, previous: &Roster) -> Result<(), RosterError> {
        let mut retired_keys = HashMap::new();
        for (id, old) in previous.members.iter().enumerate() {
            let new = self.members.get(id).filter(|new| new.name == old.name);
            let new = new.ok_or_else(|| RosterError::UnstableId { id, name: old.name.clone() })?;
            if old.is_revoked || old.keys.signing != new.keys.signing {
                retired_keys.insert(&old.keys.signing, id);
            }
        }
        for (id, member) in self.members.iter().enumerate() {
            if retired_keys.get(&member.keys.signing).is_some_and(|owner| *owner != id || !member.is_revoked) {
                return Err(RosterError::ReusedKey { name: member.name.clone() });
            }
        }
        Ok(())
    }

    fn check_unique<'a, Key: Hash + Eq>(
        &'a self,
        field: &'static str,
        get_key: impl Fn(&'a Member) -> Key,
    ) -> Result<(), RosterError> {
        let mut owners = HashMap::with_capacity(self.members.len());
        for member in self.members.iter() {
            if let Some(first) = owners.insert(get_key(member), member) {
                return Err(RosterError::Duplicate { field, first: first.name.clone(), second: member.name.clone() });
            }
        }
        Ok(())
    }
}

impl Member {
    pub fn validate(&self) -> Result<(), RosterError> {
        self.validate_fields().map_err(|reason| RosterError::Member {
            name: self.name.chars().take(MAX_NAME_SIZE).collect(),
            reason: Box::new(reason),
        })
    }

    fn validate_fields(&self) -> Result<(), RosterError> {
        check_range("name size in bytes", self.name.len() as u64, 1, MAX_NAME_SIZE as u64)?;
        if self.name.trim() != self.name || self.name.chars().any(is_forbidden_in_name) {
            return Err(RosterError::Name);
        }
        if !self.is_revoked {
            check_key_order(self.keys.signing)?;
        }
        check_range("address_count", self.addresses.len() as u64, 0, MAX_ADDRESS_COUNT as u64)?;
        for address in &self.addresses {
            check_range("address size in bytes", address.len() as u64, 1, MAX_ADDRESS_SIZE as u64)?;
            if !is_valid_address(address) {
                return Err(RosterError::Address(address.clone()));
            }
        }
        if let Some(rate) = self.reserved_bytes_per_second {
            check_range("reserved_bytes_per_second", rate, 1, MAX_BYTE_COUNT)?;
        }
        self.quota.validate()
    }
}

impl Quota {
    fn validate(&self) -> Result<(), RosterError> {
        check_range("messages_per_second", self.messages_per_second.into(), 1, MAX_MESSAGE_RATE)?;
        check_range("bytes_per_second", self.bytes_per_second, 1, MAX_BYTE_COUNT)?;
        check_range("burst_messages", self.burst_messages.into(), 1, MAX_BURST_MESSAGES.into())?;
        check_range("burst_bytes", self.burst_bytes, MAX_MESSAGE_SIZE as u64, MAX_BYTE_COUNT)
    }
}

impl Budget {
    pub(super) fn validate(&self) -> Result<(), RosterError> {
        check_range("budget messages_per_second", self.messages_per_second.into(), 1, MAX_MESSAGE_RATE)?;
        check_range("budget bytes_per_second", self.bytes_per_second, MAX_MESSAGE_SIZE as u64, MAX_BYTE_COUNT)
    }
}

impl Authority {
    pub(super) fn validate(&self) -> Result<(), RosterError> {
        check_range("authority key_count", self.keys.len() as u64, 1, MAX_AUTHORITY_KEY_COUNT)?;
        check_range("authority threshold", self.threshold.into(), 1, self.keys.len() as u64)?;
        if self.keys.iter().enumerate().any(|(index, key)| self.keys[..index].contains(key)) {
            return Err(RosterError::DuplicateAuthorityKey);
        }
        self.keys.iter().try_for_each(|key| check_key_order(key.0))
    }
}

pub(super) fn check_range(name: &'static str, value: u64, min: u64, max: u64) -> Result<(), RosterError> {
    if (min..=max).contains(&value) { Ok(()) } else { Err(RosterError::Range { name, value, min, max }) }
}

/// Compares y-coordinates, because decompressing every key of a large roster would take tens of milliseconds.
fn check_key_order(mut key: [u8; 32]) -> Result<(), RosterError> {
    static TORSION_ENCODINGS: LazyLock<[[u8; 32]; 8]> = LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
    key[31] &= 0x7f;
    // ZIP 215 also accepts p and p + 1 as encodings of the coordinates 0 and 1.
    let is_non_canonical = matches!(key, [0xed | 0xee, middle @ .., 0x7f] if middle == [0xff; 30]);
    if is_non_canonical || TORSION_ENCODINGS.contains(&key) { Err(RosterError::SmallOrderKey) } else { Ok(()) }
}

/// Control, zero-width and bidirectional formatting characters. The joiners U+200C and U+200D are part of the
/// spelling of some scripts and are allowed.
fn is_forbidden_in_name(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{ad}' | '\u{61c}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{feff}')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{206f}')
}

fn is_valid_address(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_host_name = host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        && host.bytes().any(|byte| byte.is_ascii_alphabetic());
    port.parse::<u16>().is_ok_and(|port| port > 0) && (is_host_name || address.parse::<SocketAddr>().is_ok())
}
