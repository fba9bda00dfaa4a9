//! `nuhaven publish`.

use std::io::{self, IsTerminal, Read};
use std::time::{Duration, Instant};
use std::{fs::File, path::PathBuf};

use anyhow::{Context, Result, ensure};
use nuhaven_client::types::{MessageState, Receipt};
use nuhaven_client::{
    Derivation, MAX_EXPANDED_SIZE, Publication, compress_payload, expand_payload, generate_idempotency_key,
};
use nuhaven_proto::message::MAX_PAYLOAD_SIZE;

use crate::attributes::AttributeArguments;
use crate::connection::NodeArguments;
use crate::media_type::guess_content_type;
use crate::outbox::{describe_state, wait_for_outcome};
use crate::output::{escape_line, print_diagnostic, print_json, print_text};

const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

#[derive(clap::Args)]
pub struct Arguments {
    /// File with the payload, at most 65,536 bytes, or 1 MiB if gzip reduces it to that. Without it, or with -, standard input is read.
    file: Option<PathBuf>,
    /// Id of a delivered message, or of an update in this node's outbox, that this one cites. Repeatable.
    #[arg(long = "link", value_name = "ID")]
    links: Vec<String>,
    /// Media type [default: application/cap+xml for a CAP alert, else from the file extension, else text/plain for UTF-8, else application/octet-stream]
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
    /// Repeating the command with the same key at the same node publishes nothing new [default: random]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// When the command was first run with this key, RFC 3339. It then fails if the node may have forgotten the key.
    #[arg(long, value_name = "TIME", requires = "idempotency_key")]
    first_attempt: Option<String>,
    /// Time for retries and for waiting until the message is saved.
    #[arg(long, value_name = "MS", default_value_t = 10_000)]
    timeout_ms: u64,
    /// Fail if the node is still recovering at the timeout, instead of leaving the update in its outbox.
    #[arg(long)]
    no_queue: bool,
    /// Publish a CAP alert or GeoJSON as it is, without validating it or taking attributes and links from it.
    #[arg(long)]
    no_derive: bool,
    #[command(flatten)]
    attributes: AttributeArguments,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let client = arguments.node.connect_publisher(arguments.idempotency_key.is_some())?;
    let file = arguments.file.filter(|path| path.as_os_str() != "-");
    let payload = read_payload(file.as_ref())?;
    let derivation = if arguments.attributes.priority.is_some() { Derivation::ExceptPriority } else { Derivation::All };
    let attributes = arguments.attributes.into_attributes();
    let file_encoding = attributes.payload_encoding.filter(|_| payload.starts_with(&GZIP_MAGIC));
    let content = expand_payload(&payload, file_encoding)?;
    // The type of `map.geojson.gz` is that of `map.geojson`.
    let content_path = file.map(|path| {
        if file_encoding.is_some() && path.extension() == Some("gz".as_ref()) { path.with_extension("") } else { path }
    });
    let content_type =
        arguments.content_type.unwrap_or_else(|| guess_content_type(content_path.as_deref(), &content).to_owned());
    let payload = if attributes.payload_encoding == file_encoding { payload } else { compress_payload(&content)? };
    let key = arguments.idempotency_key.unwrap_or_else(generate_idempotency_key);
    let first_attempt = arguments.first_attempt.clone().unwrap_or_else(|| jiff::Timestamp::now().to_string());
    let retry_advice =
        format!("to retry without a duplicate, pass --idempotency-key {key} --first-attempt {first_attempt}");
    let mut publication = Publication {
        payload: payload.into(),
        links: arguments.links,
        content_type: Some(content_type),
        attributes,
        derivation: (!arguments.no_derive).then_some(derivation),
        idempotency_key: Some(key),
        first_attempt: arguments.first_attempt,
        timeout: Duration::from_millis(arguments.timeout_ms),
        queue: !arguments.no_queue,
    };
    publication.compress_if_oversized()?;
    let start = Instant::now();
    let mut receipt = match client.publish_with_retry(&publication).await {
        Err(error) if error.problem().is_some_and(|problem| problem.permanent) => {
            anyhow::bail!("outcome_unknown: {error}")
        }
        Err(error) if error.is_transient() || error.is_outcome_unknown() => {
            anyhow::bail!("{error}; {retry_advice}")
        }
        Err(error) if error.problem().is_some_and(|problem| problem.code == "invalid_payload") => {
            anyhow::bail!("{error}; correct the file, or pass --no-derive to publish it as it is")
        }
        result => result?,
    };
    for warning in &receipt.warnings {
        print_diagnostic!("warning: {}", escape_line(warning));
    }
    if receipt.state == MessageState::Queued {
        let outcome = wait_for_outcome(&client, &receipt.id, publication.timeout.saturating_sub(start.elapsed())).await;
        match outcome {
            Ok(entry) => receipt = Receipt { warnings: receipt.warnings, ..entry.receipt },
            Err(error) if error.problem().is_some_and(|problem| problem.status == 404) => {
                anyhow::bail!("the queued update is deleted or lost; {retry_advice}")
            }
            // The update is on the node's disk, so a failed poll must not fail the command.
            Err(_) => {}
        }
    }
    match receipt.state {
        MessageState::Saved => {}
        MessageState::Failed => anyhow::bail!("update {} has {}", receipt.id, describe_state(&receipt)),
        MessageState::Pending | MessageState::Queued => print_diagnostic!(
            "warning: the message is {}: it is on the node's disk and is sent when the network allows; follow it with \
             `nuhaven outbox ID --wait`",
            escape_line(&describe_state(&receipt))
        ),
    }
    if json { print_json(&receipt) } else { print_text(&escape_line(&receipt.id)) }
}

fn read_payload(file: Option<&PathBuf>) -> Result<Vec<u8>> {
    let reader: Box<dyn Read> = match file {
        Some(path) => {
            let file = File::open(path).with_context(|| format!("cannot read payload file {path:?}"))?;
            let size = file.metadata()?.len();
            ensure!(size <= MAX_EXPANDED_SIZE as u64, "payload_size {size} {}", describe_size_limits());
            Box::new(file)
        }
        None => {
            if io::stdin().is_terminal() {
                print_diagnostic!("Type the payload, then press Ctrl-D.");
            }
            Box::new(io::stdin())
        }
    };
    let mut payload = Vec::new();
    reader.take(MAX_EXPANDED_SIZE as u64 + 1).read_to_end(&mut payload).context("cannot read the payload")?;
    let size = payload.len();
    ensure!(size <= MAX_EXPANDED_SIZE, "payload_size of at least {size} {}", describe_size_limits());
    Ok(payload)
}

fn describe_size_limits() -> String {
    format!(
        "exceeds max_payload_size {MAX_PAYLOAD_SIZE}, and max_expanded_size {MAX_EXPANDED_SIZE} of a compressed payload"
    )
}
