//! `nuhaven receipts`.

use anyhow::Result;
use nuhaven_client::types::DeliveryReceipts;

use crate::connection::NodeArguments;
use crate::output::{format_table, print_json, print_text};

#[derive(clap::Args)]
pub struct Arguments {
    /// The message id, 64 hex digits.
    id: String,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let receipts = arguments.node.connect()?.get_receipts(&arguments.id).await?;
    if json {
        return print_json(&receipts);
    }
    let DeliveryReceipts { delivered, missing, unreachable } = receipts;
    let summary =
        format!("{} delivered, {} missing, {} unreachable.", delivered.len(), missing.len(), unreachable.len());
    // In a long list, the last rows stay on the screen.
    let groups = [("delivered", delivered), ("unreachable", unreachable), ("missing", missing)];
    let rows = groups.into_iter().flat_map(|(state, names)| names.into_iter().map(|name| [state.to_owned(), name]));
    print_text(&format!("{}\n\n{summary}", format_table(rows)))
}
