//! The `roster` commands: authority work on roster files.

mod addresses;
mod changes;
mod edit;
mod file;
mod import;
mod reservations;
mod show;
mod sign;
mod signing_log;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nuhaven_client::types::Scope;
use nuhaven_proto::keys::AuthorityKey;

use crate::connection::{NodeArguments, block_on};
use crate::files::{IfExists, PRIVATE_MODE, PUBLIC_MODE, write_file};
use crate::output::{print_diagnostic, print_json, print_text, quote_path};
pub use file::{get_archive_path, read_roster};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create an authority key pair: KEY_FILE and KEY_FILE.pub.
    Keygen {
        /// The private key file. An existing file is never overwritten.
        key_file: PathBuf,
    },
    #[command(flatten)]
    Edit(edit::Command),
    /// Show what a roster changes, and add an authority's signature.
    Sign(sign::Arguments),
    /// Print a roster file and the state of its signatures.
    Show {
        /// The roster file.
        file: PathBuf,
    },
    /// Send a signed roster to one node, which spreads it to all members. Needs an admin token.
    Apply {
        /// The roster file. Earlier versions that the node lacks are read from FILE.v1, FILE.v2 and so on.
        file: PathBuf,
        #[command(flatten)]
        node: NodeArguments,
    },
}

pub fn run(command: Command, json: bool) -> Result<()> {
    match command {
        Command::Keygen { key_file } => generate_key(&key_file, json),
        Command::Edit(command) => edit::run(command, json),
        Command::Sign(arguments) => sign::run(arguments, json),
        Command::Show { file } => show::print_roster(&file::read_roster(&file)?, json),
        Command::Apply { file, node } => block_on(apply_roster(&file, node, json)),
    }
}

fn generate_key(key_file: &Path, json: bool) -> Result<()> {
    let public_key_file = key_file.with_added_extension("pub");
    file::check_absent(key_file)?;
    file::check_absent(&public_key_file)?;
    let key = AuthorityKey::from_seed(rand::random());
    let public_key = key.public_key().to_string();
    write_file(key_file, key.to_file_text().as_bytes(), PRIVATE_MODE, IfExists::Fail)?;
    write_file(&public_key_file, format!("{public_key}\n").as_bytes(), PUBLIC_MODE, IfExists::Fail)?;
    if json {
        let [key_file, public_key_file] = [key_file, &public_key_file].map(Path::to_string_lossy);
        return print_json(&serde_json::json!({
            "public_key": public_key,
            "key_file": key_file,
            "public_key_file": public_key_file,
        }));
    }
    print_diagnostic!(
        "Created {} and {}. Keep the first offline and back it up.",
        quote_path(key_file),
        quote_path(&public_key_file)
    );
    print_text(&public_key)
}

async fn apply_roster(path: &Path, node: NodeArguments, json: bool) -> Result<()> {
    let mut roster = file::read_roster(path)?;
    roster.verify().with_context(|| format!("cannot apply {path:?}"))?;
    let client = node.connect_with_scope(Scope::Admin)?;
    let mut current = client.get_roster().await?;
    let is_same_federation = current.federation == hex::encode(roster.roster().federation.0);
    let mut pending = vec![roster.clone()];
    while is_same_federation && roster.roster().version - 1 > current.version {
        let previous = file::read_previous(&roster, &file::get_archive_path(path, roster.roster().version - 1));
        roster =
            previous.with_context(|| format!("the node has version {} and needs every later one", current.version))?;
        pending.push(roster.clone());
    }
    for roster in pending.iter().rev() {
        let response = client.put_roster(roster.encode()).await;
        current = response.with_context(|| format!("cannot apply roster version {}", roster.roster().version))?;
    }
    // Members that lack such a version cannot get a later one from this node.
    let mut missing_version = current.missing_version;
    while let Some(version) = missing_version {
        let describe_error =
            || format!("the node lacks roster version {version}, and may be unable to spread later ones");
        let roster = file::read_roster(&file::get_archive_path(path, version)).with_context(describe_error)?;
        missing_version = match client.put_roster(roster.encode()).await {
            Ok(response) => response.missing_version,
            // The node may have fetched that version from a peer meanwhile.
            Err(error) => match client.put_roster(pending[0].encode()).await?.missing_version {
                next if next == missing_version => return Err(error).with_context(describe_error),
                next => next,
            },
        };
    }
    let active_count = current.members.iter().filter(|member| !member.revoked).count();
    if json {
        return print_json(&serde_json::json!({ "version": current.version, "active_member_count": active_count }));
    }
    print_text(&format!("The node has roster version {}. Active members: {active_count}.", current.version))
}
