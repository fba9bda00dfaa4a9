//! The commands that create or change a roster draft.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use nuhaven_proto::keys::{AuthorityPublicKey, KeyError, PublicKeys};
use nuhaven_proto::roster::{Authority, Budget, Member, Quota, Role, RosterDraft, SignedRoster};
use nuhaven_proto::types::FederationId;
use nuhaven_proto::version::{MAX_WIRE_VERSION, MIN_WIRE_VERSION};
use unicode_normalization::UnicodeNormalization;

use super::addresses::check_new_addresses;
use super::reservations::print_reservation_warnings;
use super::{file, import, show};
use crate::files::IfExists;
use crate::output::print_diagnostic;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start version 1 of a new federation's roster, with no members.
    Create {
        /// The roster file. An existing file is never overwritten.
        file: PathBuf,
        #[command(flatten)]
        authority: AuthorityArguments,
    },
    /// Add a member.
    Add {
        #[command(flatten)]
        member: MemberArguments,
        #[command(flatten)]
        key: KeyArguments,
        /// UDP address of the member's node. May be repeated. An observer needs none.
        #[arg(long, value_name = "HOST:PORT")]
        address: Vec<String>,
        /// An observer publishes and receives, but counts in no quorum, relays nothing and works behind a NAT.
        #[arg(long, value_name = "voter|observer", value_parser = parse_role, default_value = "voter")]
        role: Role,
        #[command(flatten)]
        quota: QuotaArguments,
    },
    /// Add members, and update roles, addresses, quotas and reserved rates, from a CSV file with the columns name, public_key and address.
    Import {
        /// The roster file.
        file: PathBuf,
        /// Optional columns: role, quota, messages_per_second, bytes_per_second, burst_messages, burst_bytes,
        /// reserved_bytes_per_second.
        csv_file: PathBuf,
    },
    /// Revoke a member.
    Revoke(MemberArguments),
    /// Replace a member's key. This reinstates a revoked member.
    Rotate {
        #[command(flatten)]
        member: MemberArguments,
        #[command(flatten)]
        key: KeyArguments,
    },
    /// Change a member's role, addresses, quota or reserved rate.
    Update {
        #[command(flatten)]
        member: MemberArguments,
        /// Replaces all addresses. May be repeated.
        #[arg(long, value_name = "HOST:PORT")]
        address: Vec<String>,
        /// Removes all addresses of an observer.
        #[arg(long, conflicts_with = "address")]
        no_address: bool,
        /// For the quorums, a change of the role is the same as adding or revoking a voter.
        #[arg(long, value_name = "voter|observer", value_parser = parse_role)]
        role: Option<Role>,
        #[command(flatten)]
        quota: QuotaArguments,
    },
    /// Change the network-wide traffic budget.
    Budget {
        /// The roster file.
        file: PathBuf,
        /// Message rate of all members together.
        #[arg(long, value_name = "N")]
        messages_per_second: Option<u32>,
        /// Byte rate of all members together. Use at most 44% of the members' link speed.
        #[arg(long, value_name = "N")]
        bytes_per_second: Option<u64>,
    },
    /// Switch on the features of a wire version. Members with an older release are cut off until they upgrade.
    Require {
        /// The roster file.
        file: PathBuf,
        /// The lowest wire version that every member must support. A later roster cannot lower it.
        #[arg(long, value_name = "N")]
        #[arg(value_parser = clap::value_parser!(u8).range(i64::from(MIN_WIRE_VERSION)..=i64::from(MAX_WIRE_VERSION)))]
        wire_version: u8,
    },
    /// Replace the authority keys. Both the previous and the new authority must sign the result.
    Authority {
        /// The roster file.
        file: PathBuf,
        #[command(flatten)]
        authority: AuthorityArguments,
    },
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// The roster file.
    file: PathBuf,
    /// The member's name.
    #[arg(long)]
    name: String,
}

#[derive(clap::Args)]
pub struct KeyArguments {
    /// The public key that `nuhaven init` printed, or a file that contains it.
    #[arg(long, value_name = "KEY", value_parser = parse_key::<PublicKeys>)]
    public_key: PublicKeys,
}

#[derive(clap::Args)]
pub struct AuthorityArguments {
    /// A public key from `nuhaven roster keygen`, or its .pub file. Repeat it for each authority key.
    #[arg(long = "authority", value_name = "KEY", required = true, value_parser = parse_key::<AuthorityPublicKey>)]
    keys: Vec<AuthorityPublicKey>,
    /// Number of authority keys that must sign a roster [default: a majority]
    #[arg(long, value_name = "K")]
    threshold: Option<u8>,
}

#[derive(clap::Args)]
pub struct QuotaArguments {
    /// Quota preset. The next four options override its values.
    #[arg(long = "quota", ignore_case = true)]
    pub preset: Option<QuotaPreset>,
    /// Long-term message rate. The member can use up to a day of it in advance.
    #[arg(long, value_name = "N")]
    pub messages_per_second: Option<u32>,
    /// Long-term byte rate. A roster without reserved rates divides its budget in proportion to it.
    #[arg(long, value_name = "N")]
    pub bytes_per_second: Option<u64>,
    /// Messages that the member can have undelivered in the network at once; a small network allows more.
    #[arg(long, value_name = "N")]
    pub burst_messages: Option<u32>,
    /// A field of the signed roster that nodes do not use.
    #[arg(long, value_name = "N")]
    pub burst_bytes: Option<u64>,
    /// The member's part of the budget when senders compete. With 0, the default, it shares the unreserved part.
    #[arg(long, value_name = "N")]
    pub reserved_bytes_per_second: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum QuotaPreset {
    Default,
    Hub,
}

impl AuthorityArguments {
    fn into_authority(mut self) -> Authority {
        self.keys.sort();
        let majority = u8::try_from(self.keys.len() / 2 + 1).unwrap_or(u8::MAX);
        let threshold = self.threshold.unwrap_or(majority);
        if (1..majority).contains(&threshold) {
            print_diagnostic!(
                "warning: threshold {threshold} is below the majority {majority}; two groups can sign conflicting rosters"
            );
        }
        Authority { threshold, keys: self.keys }
    }
}

impl QuotaArguments {
    pub fn apply_to(&self, member: &mut Member) {
        member.quota = self.override_quota(member.quota);
        let reserved_rate = self.reserved_bytes_per_second.or(member.reserved_bytes_per_second);
        member.reserved_bytes_per_second = reserved_rate.filter(|&rate| rate > 0);
    }

    fn override_quota(&self, current: Quota) -> Quota {
        let base = match self.preset {
            None => current,
            Some(QuotaPreset::Default) => Quota::DEFAULT,
            Some(QuotaPreset::Hub) => Quota::HUB,
        };
        Quota {
            messages_per_second: self.messages_per_second.unwrap_or(base.messages_per_second),
            bytes_per_second: self.bytes_per_second.unwrap_or(base.bytes_per_second),
            burst_messages: self.burst_messages.unwrap_or(base.burst_messages),
            burst_bytes: self.burst_bytes.unwrap_or(base.burst_bytes),
        }
    }
}

pub fn run(command: Command, json: bool) -> Result<()> {
    match command {
        Command::Create { file, authority } => {
            file::check_absent(&file)?;
            let roster = RosterDraft::new(FederationId(rand::random()), authority.into_authority()).build()?;
            file::write_roster(&file, &roster, IfExists::Fail)?;
            show::print_summary(&roster, json)
        }
        Command::Add { member, key, address, role, quota } => edit_roster(&member.file, json, |draft| {
            let mut member =
                Member { role, ..Member::new(normalize_name(&member.name), key.public_key, address, Quota::DEFAULT) };
            quota.apply_to(&mut member);
            draft.members.push(member);
            Ok(())
        }),
        Command::Import { file, csv_file } => edit_roster(&file, json, |draft| {
            import::import_members(&csv_file, &mut draft.members).with_context(|| format!("cannot import {csv_file:?}"))
        }),
        Command::Revoke(member) => edit_member(&member, json, |member| {
            member.is_revoked = true;
            Ok(())
        }),
        Command::Rotate { member, key } => edit_member(&member, json, |member| {
            ensure!(
                member.keys != key.public_key,
                "{:?} already has this key; create one with `nuhaven init`",
                member.name
            );
            (member.keys, member.is_revoked) = (key.public_key, false);
            Ok(())
        }),
        Command::Update { member, address, no_address, role, quota } => edit_member(&member, json, |member| {
            quota.apply_to(member);
            member.role = role.unwrap_or(member.role);
            if no_address || !address.is_empty() {
                member.addresses = address;
            }
            Ok(())
        }),
        Command::Budget { file, messages_per_second, bytes_per_second } => edit_roster(&file, json, |draft| {
            draft.budget = Budget {
                messages_per_second: messages_per_second.unwrap_or(draft.budget.messages_per_second),
                bytes_per_second: bytes_per_second.unwrap_or(draft.budget.bytes_per_second),
            };
            Ok(())
        }),
        Command::Require { file, wire_version } => edit_roster(&file, json, |draft| {
            draft.min_wire_version = wire_version;
            Ok(())
        }),
        Command::Authority { file, authority } => edit_roster(&file, json, |draft| {
            draft.authority = authority.into_authority();
            Ok(())
        }),
    }
}

fn edit_member(arguments: &MemberArguments, json: bool, edit: impl FnOnce(&mut Member) -> Result<()>) -> Result<()> {
    edit_roster(&arguments.file, json, |draft| {
        let name = normalize_name(&arguments.name).to_lowercase();
        let member = draft.members.iter_mut().find(|member| normalize_name(&member.name).to_lowercase() == name);
        edit(member.with_context(|| format!("no member is named {:?}; see `nuhaven roster show`", arguments.name))?)
    })
}

/// Changes a draft in place. A fully signed roster is archived and replaced by a draft of its next version.
fn edit_roster(path: &Path, json: bool, edit: impl FnOnce(&mut RosterDraft) -> Result<()>) -> Result<()> {
    let _lock = file::lock_directory(path)?;
    let original = file::read_roster(path)?;
    let is_signed = file::is_fully_signed(&original)?;
    let unchanged = if is_signed {
        RosterDraft::from_previous(&original)
    } else {
        RosterDraft::from_unpublished(original.roster())
    };
    let mut draft = unchanged.clone();
    edit(&mut draft)?;
    if draft == unchanged {
        print_diagnostic!("warning: the command changes nothing, so the file is not modified");
        return show::print_summary(&original, json);
    }
    let edited = draft.clone().build()?;
    check_new_addresses(&unchanged.members, &draft.members)?;
    let version = edited.roster().version;
    let (own_archive, previous_archive) =
        (file::get_archive_path(path, version), file::get_archive_path(path, version - 1));
    ensure!(!own_archive.exists(), "{path:?} is outdated: {own_archive:?} already holds a signed version {version}");
    let check_successor = |previous: &SignedRoster| {
        edited.check_successor_of(previous)?;
        file::check_new_keys(path, edited.roster(), previous.roster())
    };
    if is_signed {
        check_successor(&original)?;
        file::archive_roster(path, &original)?;
    } else if previous_archive.exists() {
        check_successor(&file::read_roster(&previous_archive)?)?;
    }
    file::write_roster(path, &edited, IfExists::Replace)?;
    print_reservation_warnings(original.roster(), edited.roster());
    if !is_signed && original.signers().next().is_some() {
        print_diagnostic!("warning: the change invalidates the draft's signatures; its signers must sign again");
    }
    show::print_summary(&edited, json)
}

/// Composes accents and collapses white space, so that names that display identically are equal.
pub fn normalize_name(name: &str) -> String {
    name.split_whitespace().collect::<Vec<_>>().join(" ").nfc().collect()
}

/// Ignores case.
pub fn parse_role(text: &str) -> Result<Role> {
    match [Role::Voter, Role::Observer].into_iter().find(|role| role.as_str().eq_ignore_ascii_case(text)) {
        Some(role) => Ok(role),
        None => bail!("role {text:?} is not `voter` or `observer`"),
    }
}

/// Parses `argument` as a public key, or else as the path of a file that contains one.
fn parse_key<Key: FromStr<Err = KeyError>>(argument: &str) -> Result<Key, String> {
    argument.parse().or_else(|key_error| match nuhaven_node::files::read_text(argument.as_ref()) {
        Ok(text) => text.parse().map_err(|error| format!("in that file: {error}")),
        Err(file_error) if matches!(key_error, KeyError::Prefix(_)) => {
            Err(format!("{key_error}, or a file: {file_error:#}"))
        }
        Err(_) => Err(key_error.to_string()),
    })
}
