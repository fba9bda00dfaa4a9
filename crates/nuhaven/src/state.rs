//! `nuhaven state`.

use anyhow::{Result, bail};
use nuhaven_client::types::{Gap, StreamLine};
use nuhaven_client::{Error, Start, StreamOptions};

use crate::connection::NodeArguments;
use crate::output::{flush_stdout, print_diagnostic};
use crate::record::print_record;
use crate::selection::{FieldArguments, FilterArguments};

#[derive(clap::Args)]
pub struct Arguments {
    /// Then print every record that adds, replaces or ends an entry, or moves it out of the filters, until Ctrl-C.
    #[arg(long, conflicts_with_all = ["provisional", "until"])]
    follow: bool,
    /// Print what the node has even if its state is incomplete, for example while it is cut off.
    #[arg(long)]
    provisional: bool,
    #[command(flatten)]
    filter: FilterArguments,
    #[command(flatten)]
    fields: FieldArguments,
    #[command(flatten)]
    node: NodeArguments,
}

pub async fn print_state(Arguments { follow, provisional, filter, fields, node }: Arguments, json: bool) -> Result<()> {
    let (client, filter) = (node.connect()?, filter.into_filter());
    let mut options =
        StreamOptions { payload: !fields.no_payload, header: fields.header, filter, ..StreamOptions::without_follow() };
    let mut state = match client.read_state(&options, provisional).await {
        Err(Error::Refused(problem)) if problem.code == "state_incomplete" => {
            bail!("{}", problem.detail.replace("provisional=true", "--provisional"))
        }
        result => result?,
    };
    if state.is_incomplete {
        print_diagnostic!("warning: this node's current state is incomplete, so entries may be absent or outdated");
    }
    while let Some(line) = state.entries.next_event().await? {
        print_record(&line, json)?;
    }
    if !follow {
        return Ok(());
    }
    flush_stdout()?;
    if options.filter.subjects.is_empty() {
        options.filter.subjects.push("*".to_owned());
    }
    let StreamOptions { follow, silence_timeout, .. } = StreamOptions::default();
    let options = StreamOptions { follow, silence_timeout, ..options };
    let mut changes = client.stream_deliveries(&Start::After(state.end_cursor), options).await?;
    loop {
        match changes.next_event().await? {
            Some(line @ StreamLine::Delivery(_)) => print_record(&line, json).and_then(|()| flush_stdout())?,
            Some(StreamLine::Gap(Gap { sender, .. })) => {
                bail!("the node has skipped pruned updates of {sender:?}; repeat the command to read the state again")
            }
            Some(_) => {}
            None => return Err(Error::StreamClosed.into()),
        }
    }
}
