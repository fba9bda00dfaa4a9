//! Tests of the engine and the log on the simulated network.

mod attacks_with_faults;
mod bounds;
mod budget;
mod byzantine;
mod catch_up;
mod control_traffic;
mod faults;
mod floods;
mod following;
mod forgotten_echoes;
mod freshness;
mod hop_delay;
mod model;
mod observers;
mod oracle;
mod receipts;
mod relays;
mod repair;
mod replayed_history;
mod restart_backlog;
mod rosters;
mod rules;
mod send_window;
mod slow_disks;
mod slow_links;
mod stale_roster;
mod stalls;
mod stolen_key;
mod support;
mod totality;
mod unavailable_messages;

/// The allocator of the harness, with which a simulation is faster.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
