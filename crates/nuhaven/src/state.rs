//! `nuhaven state`.

use anyhow::{Result, anyhow, ensure};
use futures_util::{FutureExt, StreamExt};
use nuhaven_client::types::{Delivery, StreamLine};
use nuhaven_client::{Client, Error, Feed, FeedResponse, IncompleteSenders, StateEvent, StreamOptions};
use nuhaven_formats::feed::insert_base_url;

use crate::connection::NodeArguments;
use crate::output::{buffer_bytes, escape_line, flush_stdout, print_diagnostic, replace_controls};
use crate::record::{format_entry, print_record};
use crate::selection::{FieldArguments, FilterArguments};

#[derive(Clone, Copy, clap::ValueEnum)]
enum FeedFormat {
    /// The shapes of all entries, for a GIS
    Geojson,
    /// The CAP alerts, for a feed reader
    Atom,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Then print every record that adds, replaces or ends an entry, or moves it out of the filters, until Ctrl-C.
    #[arg(long, conflicts_with_all = ["provisional", "until"])]
    follow: bool,
    /// Print what the node has even if its state is incomplete, for example while it is cut off or catching up.
    #[arg(long)]
    provisional: bool,
    /// Print a feed instead of records.
    #[arg(long, value_name = "FORMAT", conflicts_with_all = ["follow", "no_payload", "header"])]
    feed: Option<FeedFormat>,
    #[command(flatten)]
    filter: FilterArguments,
    #[command(flatten)]
    fields: FieldArguments,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn print_state(arguments: Arguments, json: bool) -> Result<()> {
    let Arguments { follow, provisional, feed, filter, fields, node } = arguments;
    let (client, filter) = (node.connect()?, filter.into_filter());
    let options =
        StreamOptions { payload: !fields.no_payload, header: fields.header, filter, ..StreamOptions::without_follow() };
    if follow {
        return print_changes(&client, options, json).await;
    }
    if let Some(format) = feed {
        let feed = if matches!(format, FeedFormat::Atom) { Feed::CapAtom } else { Feed::GeoJson };
        let mut response = client.read_feed(feed, &options.filter, provisional).await.map_err(convert_error)?;
        warn_if_incomplete(&response.incomplete_senders);
        let is_atom = matches!(feed, Feed::CapAtom);
        let prefix = if is_atom { read_atom_prefix(&client, &mut response).await? } else { Vec::new() };
        return print_feed(prefix, response, feed).await;
    }
    let mut state = client.read_state(&options, provisional).await.map_err(convert_error)?;
    warn_if_incomplete(&state.incomplete_senders);
    let mut is_empty = true;
    while let Some(line) = state.entries.next_event().await? {
        if let StreamLine::Delivery(entry) = line {
            print_entry(entry, json)?;
            is_empty = false;
        }
    }
    if is_empty && !json {
        print_diagnostic!("No current update matches. Only an update with a subject is in the current state.");
    }
    Ok(())
}

/// Returns the start of the feed with a base for its relative links, which a saved file would lack.
async fn read_atom_prefix(client: &Client, response: &mut FeedResponse) -> Result<Vec<u8>> {
    let (scheme, suffix) = client.url().split_once("://").expect("the client has checked the scheme");
    // The output must not contain a password.
    let host_start = suffix.split('/').next().and_then(|authority| authority.rfind('@')).map_or(0, |index| index + 1);
    let (mut prefix, url) = (Vec::new(), format!("{scheme}://{}/v1/feeds/cap.atom", &suffix[host_start..]));
    loop {
        prefix.extend(response.read_chunk().await?.ok_or(Error::StreamClosed)?);
        if let Some(prefix) = insert_base_url(&prefix, &url) {
            return Ok(prefix);
        }
    }
}

async fn print_changes(client: &Client, options: StreamOptions, json: bool) -> Result<()> {
    let (mut events, mut has_warned) = (client.follow_state(options), false);
    loop {
        let event = match events.next().now_or_never() {
            Some(event) => event,
            None => flush_stdout().map(|()| events.next())?.await,
        };
        match event.ok_or(Error::StreamClosed)?? {
            StateEvent::Record(record) | StateEvent::Removal(record) => print_entry(record, json)?,
            StateEvent::Health(Some(cause)) => {
                print_diagnostic!("warning: {}", escape_line(&cause));
                has_warned = true;
            }
            StateEvent::Health(None) if has_warned => print_diagnostic!("the state is up to date"),
            StateEvent::Health(None) => {}
        }
    }
}

fn print_entry(entry: Delivery, json: bool) -> Result<()> {
    if json {
        return print_record(&StreamLine::Delivery(entry), true);
    }
    buffer_bytes((format_entry(&entry)? + "\n").as_bytes())
}

fn warn_if_incomplete(senders: &IncompleteSenders) {
    if let Some(warning) = senders.to_warning() {
        print_diagnostic!("warning: {}", escape_line(&warning));
    }
}

/// Prints the feed with its terminal controls as escapes of its own syntax, so it keeps its meaning. It starts with `bytes`.
async fn print_feed(mut bytes: Vec<u8>, mut response: FeedResponse, feed: Feed) -> Result<()> {
    let escape_control = |character: char| match feed {
        // Both formats escape these themselves wherever they are more than whitespace.
        _ if matches!(character, '\n' | '\t') => character.to_string(),
        Feed::CapAtom => format!("&#x{:x};", u32::from(character)),
        Feed::GeoJson => format!("\\u{:04x}", u32::from(character)),
    };
    loop {
        // A chunk can end inside a character.
        let text = bytes.utf8_chunks().next().map_or("", |prefix| prefix.valid());
        buffer_bytes(replace_controls(text, escape_control).as_bytes())?;
        bytes.drain(..text.len());
        let Some(chunk) = response.read_chunk().await? else { break };
        bytes.extend_from_slice(&chunk);
    }
    ensure!(bytes.is_empty(), "the feed is not UTF-8");
    Ok(())
}

fn convert_error(error: Error) -> anyhow::Error {
    match error {
        Error::Refused(problem) if problem.code == "state_incomplete" => {
            anyhow!("{}", problem.detail.replace("provisional=true", "--provisional"))
        }
        error => error.into(),
    }
}
