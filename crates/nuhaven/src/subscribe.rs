//! `nuhaven subscribe`.

use std::{path::PathBuf, pin::pin, time::Duration};

use anyhow::{Result, bail};
use futures_util::future::OptionFuture;
use nuhaven_client::types::{Checkpoint, Heartbeat, NodeState};
use nuhaven_client::{Client, Event, Subscription, SubscriptionOptions};
use tokio::time::{Instant, sleep_until};

use crate::checkpoint::CheckpointFile;
use crate::connection::NodeArguments;
use crate::output::escape_line;
use crate::record::{print_delivery, print_gap};
use crate::signals::listen_for_shutdown;

/// Minimum time between checkpoint writes. After SIGKILL, the records printed since the last write repeat.
const SAVE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "Repeat --config, or --api with a token, to fail over among several nodes.")]
pub struct Arguments {
    /// Resume from this file if it exists, and keep it up to date. It is valid at every node of the federation.
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Start N records before the end of the log, unless the checkpoint file exists. 0 prints only new messages.
    #[arg(long, value_name = "N")]
    last: Option<u64>,
    /// Exit after the messages that are already delivered.
    #[arg(long)]
    no_follow: bool,
    /// Exit after this many deliveries.
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
    /// Omit payloads.
    #[arg(long)]
    no_payload: bool,
    /// If messages after the checkpoint are pruned, print gap records and continue instead of failing.
    #[arg(long)]
    accept_gap: bool,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let clients = arguments.node.connect_all()?;
    let file = arguments.checkpoint.map(CheckpointFile::open).transpose()?;
    let saved_checkpoint = file.as_ref().map(CheckpointFile::load_checkpoint).transpose()?.flatten();
    let checkpoint = match (saved_checkpoint, arguments.last) {
        (Some(checkpoint), _) => checkpoint,
        (None, Some(record_count)) => get_checkpoint(&clients, record_count).await?,
        (None, None) => Checkpoint::default(),
    };
    let end_checkpoint = if arguments.no_follow { Some(get_checkpoint(&clients, 0).await?) } else { None };
    let mut unseen_entries = end_checkpoint.as_ref().map(|end| end.entries().peekable());
    let options = SubscriptionOptions {
        payload: !arguments.no_payload,
        accept_gap: arguments.accept_gap,
        ..SubscriptionOptions::default()
    };
    let mut subscription = Subscription::new(clients, checkpoint, options.clone());
    let mut printer = EventPrinter { json, options, delivery_count: 0, warnings: Vec::new() };

    // Without a checkpoint, the default signal action ends the process even while a write to stdout blocks.
    let mut shutdown = pin!(OptionFuture::from(file.as_ref().map(|_| listen_for_shutdown()).transpose()?));
    let save_checkpoint = |checkpoint: &Checkpoint| file.iter().try_for_each(|file| file.save_checkpoint(checkpoint));
    let mut next_save = Instant::now();
    let mut is_saved = false;
    while arguments.limit != Some(printer.delivery_count) {
        if let Some(entries) = &mut unseen_entries {
            while entries.next_if(|entry| subscription.checkpoint().contains(entry.sender_id, entry.seq)).is_some() {}
            if entries.peek().is_none() {
                break;
            }
        }
        if !is_saved && Instant::now() >= next_save {
            save_checkpoint(subscription.checkpoint())?;
            (is_saved, next_save) = (true, Instant::now() + SAVE_INTERVAL);
        }
        tokio::select! {
            biased;
            Some(()) = &mut shutdown => break,
            event = subscription.next_event() => match event {
                Ok(event) => {
                    is_saved &= !matches!(event, Event::Delivery(_) | Event::Gap(_));
                    printer.print_event(event)?;
                }
                Err(error) => {
                    save_checkpoint(subscription.checkpoint())?;
                    let is_pruned = error.problem().is_some_and(|problem| problem.status == 410);
                    bail!("{error}{}", if is_pruned { "; pass --accept-gap to continue after the gap" } else { "" });
                }
            },
            () = sleep_until(next_save), if !is_saved => {}
        }
    }
    save_checkpoint(subscription.checkpoint())
}

/// Returns the checkpoint `record_count` records before the end of the log of the first node that answers.
async fn get_checkpoint(clients: &[Client], record_count: u64) -> Result<Checkpoint> {
    let mut errors = Vec::new();
    for client in clients {
        match tokio::try_join!(client.get_status(), client.get_checkpoint(record_count)) {
            Ok((status, end)) => {
                if status.state != NodeState::Ready {
                    eprintln!("warning: the node's log may be incomplete (state {})", status.state.as_str());
                }
                return Ok(end.checkpoint);
            }
            Err(error) => errors.push(error.to_string()),
        }
    }
    bail!(errors.join("\n"))
}

/// Prints records on stdout, and changes of the connection's health on stderr.
struct EventPrinter {
    json: bool,
    options: SubscriptionOptions,
    delivery_count: u64,
    /// The warnings printed since the last healthy heartbeat.
    warnings: Vec<String>,
}

impl EventPrinter {
    fn print_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Delivery(delivery) => {
                print_delivery(&delivery, self.json)?;
                self.delivery_count += 1;
            }
            Event::Gap(gap) => print_gap(gap, self.json)?,
            Event::Alias(_) => {}
            Event::Connected { url } => eprintln!("connected to {url}"),
            Event::Disconnected { url, error } => self.print_warning(format!("{url}: {error}; reconnecting")),
            Event::Heartbeat(Heartbeat { state, lag_ms }) if !self.options.is_healthy(state, lag_ms) => {
                self.print_warning(format!("the node is behind (state {}); deliveries are delayed", state.as_str()));
            }
            Event::Heartbeat(_) => {
                if !std::mem::take(&mut self.warnings).is_empty() {
                    eprintln!("the node is ready and up to date");
                }
            }
        }
        Ok(())
    }

    fn print_warning(&mut self, warning: String) {
        if !self.warnings.contains(&warning) {
            eprintln!("warning: {}", escape_line(&warning));
            self.warnings.push(warning);
        }
    }
}
