//! Reports the senders that `Nuhaven-Incomplete` names to the operator, who may never query the current state.

use std::time::Duration;

use nuhaven_store::{CurrentState, Filter};

use crate::api::run_blocking;
use crate::driver::Handle;
use crate::stream::encode::get_member_name;

/// Each poll visits the index entries in memory.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
pub const MAX_NAMED_SENDERS: usize = 5;

/// Updates the problem `incomplete_senders` until the node stops.
pub async fn report_incomplete_senders(state: CurrentState, handle: Handle) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let state = state.clone();
        // At that time every entry has expired, so the selection lists only senders.
        let select = move || state.select_entries(&Filter::default(), u64::MAX, false);
        // The problem `current_state` reports an error.
        let Ok(selection) = run_blocking(select).await else { continue };
        let (senders, roster) = (selection.partial_senders, handle.get_roster());
        let names = senders.iter().take(MAX_NAMED_SENDERS).map(|&sender| get_member_name(&roster, sender));
        let (count, names) = (senders.len(), Vec::from_iter(names).join(", "));
        let detail = (count > 0).then(|| {
            format!(
                "the current state may lack entries of {count} senders, such as {names}, or show outdated ones: too few \
                 members hold those entries, or they exceed their sender's share"
            )
        });
        handle.set_problem("incomplete_senders", detail);
    }
}
