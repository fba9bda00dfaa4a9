//! The reasons for refusing a roster.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("malformed roster file: {0}")]
    Malformed(&'static str),
    #[error("roster format version {actual} is outside the supported versions 1 to {supported}; upgrade nuhaven")]
    FormatVersion { actual: u8, supported: u8 },
    #[error(transparent)]
    UpgradeRequired(#[from] super::UpgradeRequired),
    #[error("min_wire_version {actual} is below the {previous} of the previous version; it can only rise")]
    LoweredWireVersion { actual: u8, previous: u8 },
    #[error(
        "too few members have upgraded: {upgraded_count} ready members of this node's sample support wire version \
         {wire_version}, and a quorum is {required_count}; see `nuhaven peers --all`, and apply again later"
    )]
    OutdatedMembers { wire_version: u8, upgraded_count: usize, required_count: usize },
    #[error("{name} {value} is outside the range {min} to {max}")]
    Range { name: &'static str, value: u64, min: u64, max: u64 },
    #[error("the name contains a control character, an invisible character, or leading or trailing white space")]
    Name,
    #[error("address {0:?} is not HOST:PORT with a port from 1 to 65535")]
    Address(String),
    #[error("member {name:?}: {reason}")]
    Member { name: String, reason: Box<RosterError> },
    #[error("members {first:?} and {second:?} have the same {field}")]
    Duplicate { field: &'static str, first: String, second: String },
    #[error(
        "the members' reserved rates sum to {reserved} bytes/s, which exceeds the budget of {budget} bytes/s; lower a \
         reserved rate or raise the budget"
    )]
    ReservedAboveBudget { reserved: u64, budget: u64 },
    #[error("a signing key has small order, so anybody can forge its signatures; replace the key")]
    SmallOrderKey,
    #[error("an authority key is listed twice")]
    DuplicateAuthorityKey,
    #[error("member id {id} belongs to {name:?} in the previous version; a member keeps its id and name")]
    UnstableId { id: usize, name: String },
    #[error("member {name:?} has a key that is revoked, or belongs to another member, in the previous version")]
    ReusedKey { name: String },
    #[error("member {name:?} has a key of version {version} that was since revoked or replaced; create a new key")]
    RetiredKey { name: String, version: u16 },
    #[error(
        "too many new members: {holder_count} continuing members cannot pass the history on to {added_count} new ones; \
         add at most {max_added_count} in this version, and more once those are ready"
    )]
    Growth { added_count: usize, holder_count: usize, max_added_count: usize },
    #[error(
        "members that were added earlier have not caught up: this node sees no quorum of ready members in version \
         {version}; start the others and apply again. This check is advisory: a signed version also takes effect if a \
         listed member starts with it. To revoke them instead, if no node has started with a later version: copy \
         FILE.v{version} over FILE, remove later FILE.vN, and sign with --allow-conflict"
    )]
    UnreadyMembers { version: u16 },
    #[error(
        "conflicting roster: this node has delivered a message that {name:?} signed under version {version}, and this \
         roster's branch has another member or key for it; repeat the change on the current roster"
    )]
    ContradictedDelivery { name: String, version: u16 },
    #[error(
        "this node is fenced, or no member accepts its key, so it cannot spread roster version {version}; \
         apply it at another member"
    )]
    UnknownToPeers { version: u16 },
    #[error("every active member is an observer; give at least one the role voter")]
    NoVoter,
    #[error("unsafe roster for {member_count} active members: {reason}")]
    Unsafe { member_count: usize, reason: String },
    #[error("roster version {version} has a signature that is invalid, repeated or not from an authority key")]
    InvalidSignature { version: u16 },
    #[error("the key is not an authority key of roster version {version} or of its previous version")]
    UnknownSigner { version: u16 },
    #[error(
        "under-signed roster: version {version} has {actual} of the {required} required signatures from the \
         authority keys of version {authority_version}; add more with `nuhaven roster sign`"
    )]
    UnderSigned { version: u16, authority_version: u16, actual: usize, required: usize },
    #[error("roster version {version} is not authorized by the authority keys of the previous version")]
    Unauthorized { version: u16 },
    #[error("foreign roster: it belongs to federation {actual}, not to federation {expected}")]
    Foreign { actual: String, expected: String },
    #[error("stale roster: version {version} is older than the current version {current}")]
    Stale { version: u16, current: u16 },
    #[error(
        "conflicting roster: its hash chain has a different version {version} than the one already accepted; \
         repeat the change on the current roster"
    )]
    Conflict { version: u16 },
    #[error("roster version {version} does not follow an accepted version; apply version {expected} first")]
    Gap { version: u16, expected: u16 },
}
