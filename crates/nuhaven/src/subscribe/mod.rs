//! `nuhaven subscribe`.

mod checkpoint;
mod command;
mod consumer;
mod end;
mod output_file;
mod pipe;
mod source;
mod start;
mod terminal;

use std::{path::PathBuf, pin::pin, time::Duration};

use anyhow::{Result, anyhow, ensure};
use futures_util::{FutureExt, future::OptionFuture};
use nuhaven_client::types::{Heartbeat, NodeState, StreamLine};
use nuhaven_client::{Event, SubscriptionOptions};
use tokio::time::sleep;

use crate::connection::NodeArguments;
use crate::output::{escape_line, flush_stdout, print_diagnostic};
use crate::selection::{FieldArguments, FilterArguments};
use crate::signals::listen_for_shutdown;
use checkpoint::{CheckpointFile, Position};
use consumer::Consumer;
use end::Remainder;
use source::{ConfirmationArguments, Extent, Source};
use start::is_pruned;
pub use start::warn_if_incomplete;

/// Time that the consumer has to take its current record after SIGINT or SIGTERM.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(after_help = "Repeat --config, or --api with a token, to fail over among several nodes.")]
pub struct Arguments {
    /// Resume from this file if it exists, and keep it up to date. It is valid at every node of the federation,
    /// with the same filter or a narrower one.
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Run this shell command for each record, with its JSON on standard input. The checkpoint advances on exit
    /// status 0; any other status ends the subscription.
    #[arg(long = "exec", value_name = "COMMAND", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    command: Option<String>,
    /// Start N matching records before the end of the log, unless the checkpoint file exists. 0 prints only new messages.
    #[arg(long, value_name = "N")]
    last: Option<u64>,
    /// Exit after the messages that are already delivered.
    #[arg(long)]
    no_follow: bool,
    /// Exit after this many deliveries.
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// If messages after the checkpoint are pruned, print gap records and continue instead of failing.
    #[arg(long)]
    accept_gap: bool,
    #[command(flatten)]
    confirmations: ConfirmationArguments,
    #[command(flatten)]
    filter: FilterArguments,
    #[command(flatten)]
    fields: FieldArguments,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let Arguments { checkpoint, command, last, no_follow, limit, accept_gap, confirmations, filter, fields, node } =
        arguments;
    let file = checkpoint.map(CheckpointFile::open).transpose()?;
    ensure!(
        file.is_none() || !filter.has_age(),
        "with --checkpoint, --since and --until need an RFC 3339 time; an age would skip messages between two runs"
    );
    let (clients, filter) = (node.connect_all()?, filter.into_filter());
    let options = SubscriptionOptions {
        payload: !fields.no_payload,
        header: fields.header,
        filter,
        accept_gap,
        ..SubscriptionOptions::default()
    };
    let saved_checkpoint = file.as_ref().map(CheckpointFile::load_checkpoint).transpose()?.flatten();
    let extent = Extent { saved_checkpoint, last_count: last, with_aliases: fields.aliases, follow: !no_follow };
    let (mut subscription, end, mut counted_log) = if confirmations.confirmation_count.is_some() {
        let (source, end) = Source::open_confirmed(confirmations, &node, extent, &options).await?;
        (source, end, None)
    } else {
        Source::open_failover(&clients, extent, &options).await?
    };
    let mut remainder = end.map(Remainder::new);
    let mut reporter = HealthReporter { options, warnings: Vec::new() };
    // Otherwise the default signal action ends the process, even while a write to stdout blocks.
    let handles_signals = file.is_some() || command.is_some();
    let mut consumer = Consumer::new(command, file.as_ref())?;
    let mut shutdown = pin!(OptionFuture::from(handles_signals.then(listen_for_shutdown).transpose()?));
    let mut position = Position::new(subscription.checkpoint().clone(), file);

    let forward_records = async {
        let (mut delivery_count, mut is_stopping) = (0, false);
        while limit != Some(delivery_count) && !is_stopping {
            if let Some(remainder) = &mut remainder
                && remainder.may_be_empty(position.checkpoint())
            {
                // One node's statement must not change a confirmed checkpoint.
                if matches!(subscription, Source::Confirmed(_)) {
                    break;
                }
                let mut compacted = position.checkpoint().clone();
                let is_empty = position.save_during(remainder.confirm_empty(&mut compacted, &reporter.options)).await?;
                let is_empty = is_empty.map_err(|error| describe_refusal(&error))?;
                position.update_checkpoint(|checkpoint| *checkpoint = compacted);
                if is_empty {
                    break;
                }
            }
            let event = tokio::select! {
                biased;
                Some(()) = &mut shutdown => break,
                event = position.save_during(read_event(&mut subscription)) => event??,
            };
            let event = match event {
                Err(error) if is_pruned(&error) => {
                    let skip = counted_log.as_ref().map(|log| log.skip_pruned_records(position.checkpoint()));
                    let Some(advanced) = OptionFuture::from(skip).await.flatten() else {
                        return Err(describe_refusal(&error));
                    };
                    subscription = Source::new_failover(&clients, advanced.clone(), &reporter.options);
                    position.update_checkpoint(|checkpoint| *checkpoint = advanced);
                    continue;
                }
                event => event.map_err(|error| anyhow!("{error}"))?,
            };
            // A subscription leaves a node only for a healthy one, but the node of `end` may be the only one with its records.
            if let (Some(Event::Heartbeat(Heartbeat { state, lag_ms })), Some(Remainder { end, .. })) =
                (&event, &remainder)
                && let Source::Failover(subscription) = &mut subscription
                && !reporter.options.is_healthy(*state, *lag_ms)
            {
                subscription.switch_node(end.client.url());
            }
            let Some(record) = event.and_then(|event| reporter.handle_event(event)) else {
                if position.checkpoint() != subscription.checkpoint() {
                    position.update_checkpoint(|checkpoint| checkpoint.clone_from(subscription.checkpoint()));
                }
                continue;
            };
            counted_log = None;
            if fields.aliases || !matches!(record, StreamLine::Alias(_)) {
                let cancellation = async {
                    (&mut shutdown).await.expect("only a command or a checkpoint makes a consumer wait");
                    is_stopping = true;
                    sleep(SHUTDOWN_TIMEOUT).await;
                };
                if !position.save_during(consumer.send_record(&record, json, cancellation)).await?? {
                    break;
                }
            }
            position.update_checkpoint(|checkpoint| _ = checkpoint.add_line(&record));
            delivery_count += u64::from(matches!(record, StreamLine::Delivery(_)));
        }
        Ok(())
    };
    let result = forward_records.await;
    position.save_checkpoint().and(result)?;
    let is_recovering = remainder.is_some_and(|remainder| remainder.end.state == NodeState::Recovering);
    ensure!(!is_recovering, "the node is recovering, so the output may lack messages");
    Ok(())
}

fn describe_refusal(error: &nuhaven_client::Error) -> anyhow::Error {
    anyhow!("{error}; pass --accept-gap to continue after the gap")
}

/// Flushes standard output if the next event has not arrived yet.
async fn read_event(subscription: &mut Source) -> Result<nuhaven_client::Result<Option<Event>>> {
    if let Some(result) = subscription.next_event().now_or_never() {
        return Ok(result);
    }
    flush_stdout()?;
    Ok(subscription.next_event().await)
}

/// Prints changes of the connection's health on stderr.
struct HealthReporter {
    options: SubscriptionOptions,
    /// The warnings printed since the last healthy heartbeat.
    warnings: Vec<String>,
}

impl HealthReporter {
    /// Returns the record in `event`, if it has one.
    fn handle_event(&mut self, event: Event) -> Option<StreamLine> {
        match event {
            Event::Delivery(delivery) => return Some(StreamLine::Delivery(delivery)),
            Event::Gap(gap) => return Some(StreamLine::Gap(gap)),
            Event::Alias(alias) => return Some(StreamLine::Alias(alias)),
            Event::Connected { url } => print_diagnostic!("connected to {url}"),
            Event::Disconnected { url, error } => self.print_warning(format!("{url}: {error}; reconnecting")),
            Event::Heartbeat(Heartbeat { state, lag_ms }) if !self.options.is_healthy(state, lag_ms) => {
                self.print_warning(format!("the node is behind (state {}); deliveries are delayed", state.as_str()));
            }
            Event::Heartbeat(_) => {
                if !std::mem::take(&mut self.warnings).is_empty() {
                    print_diagnostic!("the node is ready and up to date");
                }
            }
        }
        None
    }

    fn print_warning(&mut self, warning: String) {
        if !self.warnings.contains(&warning) {
            print_diagnostic!("warning: {}", escape_line(&warning));
            self.warnings.push(warning);
        }
    }
}
