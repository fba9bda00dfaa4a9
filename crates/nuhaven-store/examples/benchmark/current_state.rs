//! The cost of the current state beside the appends.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::roster::{Budget, Member, Quota, RosterHistory, SignedRoster};
use nuhaven_store::{CurrentState, Filter, Reader};

use crate::workload::QUIET_SENDER;

/// That of a node.
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

pub fn open_state(reader: &Reader) -> Result<CurrentState> {
    let create_member = |index: u16| {
        let keys = NodeKey::from_seed(*blake3::hash(&index.to_le_bytes()).as_bytes()).public_keys();
        Member::new(format!("member-{index}"), keys, vec![format!("member-{index}.invalid:1")], Quota::DEFAULT)
    };
    let members = (0..=QUIET_SENDER.0).map(create_member).collect();
    let roster = SignedRoster::create_single_authority([0; 32], members, Budget::DEFAULT)?;
    Ok(CurrentState::open(reader, RosterHistory::new(roster, &[])?))
}

/// Applies the log until `stop` is disconnected.
pub fn measure_updates(state: &CurrentState, stop: &Receiver<()>, message_count: usize) -> Result<()> {
    while stop.recv_timeout(UPDATE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        state.apply_log()?;
    }
    state.sync_files()?;
    let cpu_time = crate::get_thread_cpu_time() / message_count as u32;
    let entry_count = state.select_entries(&Filter::default(), 0, false)?.entries.len();
    println!("CPU per message: current state {cpu_time:.2?}, with {entry_count} entries");
    Ok(())
}
