//! Where `nuhaven subscribe` gets its records: from one node at a time, or with `--confirmations` from all at once.

use std::path::PathBuf;

use anyhow::{Result, anyhow};
use nuhaven_client::confirmed::{
    ConfirmedEvent, ConfirmedSubscription, SharedRange, check_confirmation_count, collect_responses,
    fetch_confirmed_roster, fetch_shared_range, select_entries,
};
use nuhaven_client::types::{Checkpoint, NodeState};
use nuhaven_client::{Client, Error, Event, Subscription, SubscriptionOptions};

use super::end::LogEnd;
use super::start::{CountedLog, get_end_checkpoint, get_start_checkpoint};
use crate::connection::NodeArguments;
use crate::output::{escape_line, print_diagnostic};
use crate::roster::read_roster;

#[derive(clap::Args)]
pub struct ConfirmationArguments {
    /// Read all listed nodes, print a record once K of them have sent it with a valid signature, and report a node that
    /// omits or alters records. To tolerate F lying nodes, list 2F + 1 and pass F + 1.
    #[arg(long = "confirmations", value_name = "K")]
    pub confirmation_count: Option<usize>,
    /// A signed roster of any version that you trust [default: the roster_file of --config, else the one that K nodes have]
    #[arg(long, value_name = "FILE", requires = "confirmation_count")]
    roster: Option<PathBuf>,
}

pub enum Source {
    Failover(Box<Subscription>),
    Confirmed(Box<ConfirmedSubscription>),
}

/// What the options ask for, apart from the subscription's own.
pub struct Extent {
    pub saved_checkpoint: Option<Checkpoint>,
    pub last_count: Option<u64>,
    pub with_aliases: bool,
    pub follow: bool,
}

impl Source {
    /// Returns the source, and without `follow` the position at which to exit.
    pub async fn open_confirmed(
        arguments: ConfirmationArguments,
        node: &NodeArguments,
        Extent { saved_checkpoint, last_count, with_aliases, follow }: Extent,
        options: &SubscriptionOptions,
    ) -> Result<(Self, Option<LogEnd>)> {
        let (clients, count) = (node.connect_all()?, arguments.confirmation_count.unwrap_or_default());
        check_confirmation_count(&clients, count)?;
        let roster = match arguments.roster.or(node.load_config()?.map(|config| config.roster_file)) {
            Some(path) => read_roster(&path)?,
            None => fetch_confirmed_roster(&clients, count).await?,
        };
        let needs_range = saved_checkpoint.is_none() || !follow;
        let mut range = if needs_range { fetch_shared_range(&clients, count).await? } else { SharedRange::default() };
        if let Some(record_count) = last_count.filter(|_| saved_checkpoint.is_none()) {
            let count_records = async |client: &Client| {
                let clients = std::slice::from_ref(client);
                let start = get_start_checkpoint(clients, record_count, &options.filter, with_aliases, follow).await;
                start.map(|(checkpoint, _)| checkpoint).map_err(|error| Error::Unconfirmed(error.to_string()))
            };
            // Each node counts in its own order, so this can start earlier than any of them.
            let start = match record_count {
                0 => range.end.clone(),
                _ => select_entries(&collect_responses(&clients, count, count_records).await?, count),
            };
            range.skip_through(&start);
            if record_count > 0 {
                range.pruned.narrow_filter(&options.filter)?;
            }
        }
        let (client, checkpoint) = (clients[0].clone(), std::mem::take(&mut range.end));
        let end = (!follow).then_some(LogEnd { client, state: NodeState::Ready, checkpoint });
        let subscription = match saved_checkpoint {
            Some(checkpoint) => ConfirmedSubscription::new(clients, count, &roster, checkpoint, options.clone()),
            None => ConfirmedSubscription::start_at(clients, count, &roster, &range, options.clone()),
        };
        Ok((Self::Confirmed(Box::new(subscription.map_err(|error| anyhow!("{error}"))?)), end))
    }

    /// Also returns the log in which `--last` has counted.
    pub async fn open_failover(
        clients: &[Client],
        Extent { saved_checkpoint, last_count, with_aliases, follow }: Extent,
        options: &SubscriptionOptions,
    ) -> Result<(Self, Option<LogEnd>, Option<CountedLog>)> {
        let mut counted_log = None;
        let mut checkpoint = match (saved_checkpoint, last_count) {
            // Without `federation`, a subscription would skip the pruned messages silently.
            (Some(mut checkpoint), _) if checkpoint == Checkpoint::default() => {
                checkpoint.federation = get_end_checkpoint(clients).await?.checkpoint.federation;
                checkpoint
            }
            (Some(checkpoint), _) => checkpoint,
            (None, Some(record_count)) => {
                let (mut checkpoint, log) =
                    get_start_checkpoint(clients, record_count, &options.filter, with_aliases, follow).await?;
                // The node has accepted the filter, and the start is past other records.
                if record_count > 0 {
                    checkpoint.narrow_filter(&options.filter)?;
                }
                counted_log = Some(log);
                checkpoint
            }
            (None, None) => Checkpoint::default(),
        };
        checkpoint.check_filter(&options.filter)?;
        let end = match &counted_log {
            _ if follow => None,
            Some(log) => Some(log.get_end()),
            None => Some(get_end_checkpoint(clients).await?),
        };
        if let Some(end) = end.as_ref().map(|end| &end.checkpoint).filter(|end| end.entries().next().is_none()) {
            // No stream is opened for an empty log, but the next run must continue from here.
            checkpoint.federation = checkpoint.federation.take().or_else(|| end.federation.clone());
        }
        Ok((Self::new_failover(clients, checkpoint, options), end, counted_log))
    }

    pub fn new_failover(clients: &[Client], checkpoint: Checkpoint, options: &SubscriptionOptions) -> Self {
        Self::Failover(Box::new(Subscription::new(clients.to_vec(), checkpoint, options.clone())))
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        match self {
            Self::Failover(subscription) => subscription.checkpoint(),
            Self::Confirmed(subscription) => subscription.checkpoint(),
        }
    }

    /// Cancel-safe. Returns `None` if only the checkpoint may have changed.
    pub async fn next_event(&mut self) -> nuhaven_client::Result<Option<Event>> {
        Ok(match self {
            Self::Failover(subscription) => Some(subscription.next_event().await?),
            Self::Confirmed(subscription) => match subscription.next_event().await? {
                ConfirmedEvent::Delivery(delivery) => Some(Event::Delivery(delivery)),
                ConfirmedEvent::Gap(gap) => Some(Event::Gap(gap)),
                ConfirmedEvent::Progress => None,
                ConfirmedEvent::Warning { url, text } => {
                    print_diagnostic!("warning: {url} {}", escape_line(&text));
                    None
                }
            },
        })
    }
}
