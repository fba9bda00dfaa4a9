//! `nuhaven history` and `nuhaven replies`.

use anyhow::Result;
use nuhaven_client::{DeliveryStream, Start, StreamOptions};

use crate::connection::NodeArguments;
use crate::output::{escape_line, flush_stdout, print_diagnostic};
use crate::record::{get_cursor, print_record};
use crate::selection::{FieldArguments, FilterArguments};
use crate::subscribe::warn_if_incomplete;

#[derive(clap::Args)]
pub struct HistoryArguments {
    /// End before the record with this cursor, instead of at the end of the log.
    #[arg(long, value_name = "CURSOR")]
    before: Option<String>,
    /// Number of records.
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: u64,
    #[command(flatten)]
    filter: FilterArguments,
    #[command(flatten)]
    fields: FieldArguments,
    #[command(flatten)]
    node: NodeArguments,
}

#[derive(clap::Args)]
pub struct RepliesArguments {
    /// The id of the cited message, 64 hex digits.
    id: String,
    /// Print only the first N replies.
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    #[command(flatten)]
    fields: FieldArguments,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn print_history(arguments: HistoryArguments, json: bool) -> Result<()> {
    let HistoryArguments { before, limit, filter, fields, node } = arguments;
    let client = node.connect()?;
    warn_if_incomplete(&client).await?;
    let options = StreamOptions { filter: filter.into_filter(), ..create_options(&fields, Some(limit)) };
    let stream = client.stream_deliveries(&Start::Before(before.unwrap_or_else(|| "end".to_owned())), options).await?;
    let (record_count, first_cursor) = print_stream(stream, json).await?;
    if let Some(cursor) = first_cursor.filter(|_| record_count == limit) {
        print_diagnostic!("for older records, repeat the command with --before {}", escape_line(&cursor));
    }
    Ok(())
}

pub async fn print_replies(arguments: RepliesArguments, json: bool) -> Result<()> {
    let RepliesArguments { id, limit, fields, node } = arguments;
    let client = node.connect()?;
    warn_if_incomplete(&client).await?;
    print_stream(client.stream_replies(&id, create_options(&fields, limit)).await?, json).await.map(drop)
}

fn create_options(fields: &FieldArguments, limit: Option<u64>) -> StreamOptions {
    StreamOptions {
        payload: !fields.no_payload,
        header: fields.header,
        aliases: Some(fields.aliases),
        limit,
        ..StreamOptions::without_follow()
    }
}

/// Returns the number of records in `stream` and the cursor of the first.
async fn print_stream(mut stream: DeliveryStream, json: bool) -> Result<(u64, Option<String>)> {
    let (mut record_count, mut first_cursor) = (0, None);
    while let Some(line) = stream.next_event().await? {
        let Some(cursor) = get_cursor(&line) else { continue };
        record_count += 1;
        first_cursor.get_or_insert_with(|| cursor.to_owned());
        print_record(&line, json)?;
    }
    flush_stdout()?;
    Ok((record_count, first_cursor))
}
