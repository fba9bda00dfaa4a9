//! `nuhaven outbox`.

use std::time::Duration;

use anyhow::{Result, bail};
use nuhaven_client::Client;
use nuhaven_client::types::{Deletion, MessageState, OutboxEntry, Receipt, Scope};
use tokio::time::{Instant, sleep};

use crate::connection::NodeArguments;
use crate::output::{escape_line, format_table, print_diagnostic, print_json, print_text};
use crate::record::{format_attributes, format_payload};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Print this update and its payload, instead of the list. It takes the message id or the outbox id.
    id: Option<String>,
    /// Wait until the update is saved. Fails if it can never be sent.
    #[arg(long, requires = "id")]
    wait: bool,
    /// Fail if the update is not saved after this time [default: none]
    #[arg(long, value_name = "MS", requires = "wait")]
    timeout_ms: Option<u64>,
    /// Remove the update, which must be queued or failed.
    #[arg(long, requires = "id", conflicts_with = "wait")]
    delete: bool,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let client = arguments.node.connect_with_scope(if arguments.delete { Scope::Publish } else { Scope::Read })?;
    let Some(id) = arguments.id else { return print_outbox(&client, json).await };
    if arguments.delete {
        let outcome = client.delete_outbox_entry(&id).await?;
        return match outcome {
            _ if json => print_json(&serde_json::json!({ "deleted": id, "outcome": outcome })),
            Deletion::NeverSent => print_text(&format!("Deleted {id}.")),
            Deletion::OutcomeUnknown => print_text(&format!(
                "Removed {id} from the outbox. The node cannot rule out that it has sent the update earlier; when it is \
                 ready, check with `nuhaven outbox ID`."
            )),
        };
    }
    let entry = if arguments.wait {
        wait_for_outcome(&client, &id, arguments.timeout_ms.map_or(Duration::MAX, Duration::from_millis)).await?
    } else {
        client.get_outbox_entry(&id).await?
    };
    if json { print_json(&entry) } else { print_text(&format_entry(&entry)?) }?;
    if arguments.wait && entry.receipt.state != MessageState::Saved {
        bail!("the update is not saved; its state is {}", describe_state(&entry.receipt));
    }
    Ok(())
}

/// Polls the update until it is saved or has failed, also across a restart of the node, or until `timeout`.
pub async fn wait_for_outcome(client: &Client, id: &str, timeout: Duration) -> nuhaven_client::Result<OutboxEntry> {
    let start = Instant::now();
    loop {
        let result = client.get_outbox_entry(id).await;
        let is_final = match &result {
            Ok(entry) => has_final_state(&entry.receipt),
            Err(error) => !error.is_transient(),
        };
        if is_final || start.elapsed() >= timeout {
            return result;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// A recovering node may find that a failed update was saved. One that cannot send may never finish its recovery.
fn has_final_state(Receipt { state, provisional, error, .. }: &Receipt) -> bool {
    let cannot_send = error.as_ref().is_some_and(|error| matches!(&*error.code, "revoked" | "equivocated" | "fenced"));
    *state == MessageState::Saved || *state == MessageState::Failed && (!provisional || cannot_send)
}

/// Returns the name of the state, and the cause of a failure.
pub fn describe_state(receipt: &Receipt) -> String {
    let name = match receipt.state {
        MessageState::Saved => "saved",
        MessageState::Pending => "pending",
        MessageState::Queued => "queued",
        MessageState::Failed => "failed",
    };
    let qualifier = if receipt.provisional { " (provisional while the node recovers)" } else { "" };
    let cause =
        receipt.error.as_ref().map(|error| format!(" with {}: {}", error.code, error.detail)).unwrap_or_default();
    format!("{name}{qualifier}{cause}")
}

async fn print_outbox(client: &Client, json: bool) -> Result<()> {
    let list = client.list_outbox().await?;
    if json {
        return print_json(&list);
    }
    if list.count > list.outbox.len() {
        print_diagnostic!("warning: the list has the first {} of {} updates", list.outbox.len(), list.count);
    }
    let heading = ["ID", "WRITTEN", "BYTES", "TYPE", "STATE"].map(String::from);
    let rows = list.outbox.into_iter().map(|OutboxEntry { receipt, timestamp, size, content_type, .. }| {
        [receipt.id.clone(), timestamp, size.to_string(), content_type, describe_state(&receipt)]
    });
    print_text(&format_table([heading].into_iter().chain(rows)))
}

fn format_entry(entry: &OutboxEntry) -> Result<String> {
    let OutboxEntry { receipt, timestamp, links, content_type, size, attributes, payload } = entry;
    let Receipt { id, sender, .. } = receipt;
    let mut lines = vec![
        format!("{timestamp}  {id}  {sender}  {size} bytes  {content_type}"),
        format!("  state: {}", describe_state(receipt)),
    ];
    lines.extend(format_attributes(attributes));
    lines.extend(links.iter().map(|link| format!("  link: {link}")));
    Ok(lines.iter().map(|line| escape_line(line)).collect::<Vec<_>>().join("\n")
        + &format_payload(payload.as_deref(), content_type, attributes)?)
}
