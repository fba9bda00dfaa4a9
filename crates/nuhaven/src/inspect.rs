//! `nuhaven get` and `nuhaven status`.

use std::io::{self, IsTerminal};

use anyhow::Result;
use nuhaven_client::types::{Status, StreamLine};
use nuhaven_formats::decode_text;

use crate::connection::NodeArguments;
use crate::output::{escape_lines, format_table, print_json, print_text, write_bytes};
use crate::record::print_record;

#[derive(clap::Args)]
pub struct GetArguments {
    /// The message id, 64 hex digits.
    id: String,
    /// Print only the payload, expanded if it is compressed: byte for byte to a file or pipe, escaped to a terminal.
    #[arg(long, conflicts_with = "json")]
    payload: bool,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn print_message(arguments: GetArguments, json: bool) -> Result<()> {
    let client = arguments.node.connect()?;
    if !arguments.payload {
        return print_record(&StreamLine::Delivery(client.get_message(&arguments.id).await?), json);
    }
    if !io::stdout().is_terminal() {
        return write_bytes(&client.get_payload(&arguments.id).await?);
    }
    let delivery = client.get_message(&arguments.id).await?;
    let payload = delivery.expand_payload()?;
    let text = decode_text(&payload, &delivery.content_type).unwrap_or_else(|| String::from_utf8_lossy(&payload));
    print_text(&escape_lines(&text, ""))
}

pub async fn print_status(node: NodeArguments, json: bool) -> Result<()> {
    let status = node.connect()?.get_status().await?;
    if json { print_json(&status) } else { print_text(&format_status(&status)) }
}

fn format_status(status: &Status) -> String {
    let Status { sample, buffers, storage, .. } = status;
    let mut rows = vec![
        ("node", format!("{} (member {})", status.name, status.member_id)),
        ("state", status.state.as_str().to_owned()),
        ("mode", status.mode.as_str().to_owned()),
        (
            "throttled",
            if status.is_throttled { "yes: flow control delays this node's messages" } else { "no" }.to_owned(),
        ),
        ("lag", format!("{} ms, {} messages", status.lag_ms, status.backlog_messages)),
        ("sample", format!("{} of {} responsive, {} required", sample.responsive, sample.size, sample.required)),
        ("roster", format!("version {}, {} members", status.roster_version, status.member_count)),
        ("evidence", format!("{} equivocations", status.evidence_count)),
        ("outbox", format!("{} messages, {} bytes", buffers.outbox_messages, buffers.outbox_bytes)),
        ("cache", format!("{} messages, {} bytes", buffers.tracked_messages, buffers.cache_bytes)),
        ("log", format!("{} bytes", storage.disk_bytes)),
        ("federation", status.federation.clone()),
        ("process", format!("version {}, uptime {} s", status.version, status.uptime_seconds)),
    ];
    rows.extend(status.problems.iter().map(|problem| ("problem", format!("{}: {}", problem.kind, problem.detail))));
    rows.extend(storage.error.clone().map(|error| ("storage error", error)));
    format_table(rows.into_iter().map(|(label, value)| [label.to_owned(), value]))
}
