//! `nuhaven senders`.

use anyhow::Result;
use nuhaven_client::types::Sender;

use crate::connection::NodeArguments;
use crate::output::{format_table, print_json, print_text};

pub async fn print_senders(node: NodeArguments, json: bool) -> Result<()> {
    let list = node.connect()?.get_senders().await?;
    if json {
        return print_json(&list);
    }
    let heading = ["ID", "NAME", "MESSAGES/S", "BYTES/S", "RESERVED BYTES/S", "USED"].map(String::from);
    let table = format_table([heading].into_iter().chain(list.senders.iter().map(format_sender)));
    let total_rate: u64 = list.senders.iter().map(|sender| sender.bytes_per_second).sum();
    print_text(&format!("{table}\n\nTotal: {total_rate} of the budget's {} bytes/s.", list.budget_bytes_per_second))
}

fn format_sender(sender: &Sender) -> [String; 6] {
    let (rate, reserved_rate) = (sender.bytes_per_second, sender.reserved_bytes_per_second);
    let percent = (100 * rate).checked_div(reserved_rate).map_or("-".to_owned(), |percent| format!("{percent}%"));
    [
        sender.member_id.to_string(),
        sender.name.clone(),
        format!("{:.2}", sender.messages_per_second),
        rate.to_string(),
        reserved_rate.to_string(),
        if rate > reserved_rate { format!("{percent}, above its reserved rate") } else { percent },
    ]
}
