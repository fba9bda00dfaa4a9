//! Fault scripts. The oracle judges each run, and each test adds what the clients of its script must see.
//!
//! A failure message that starts with `precondition` means that the script did not reach the state that it tests.

mod backups;
mod carrier_gaps;
mod deletions;
mod disk_loss;
mod enrolment;
mod fence_witnesses;
mod format_1;
mod full_restores;
mod gaps;
mod health;
mod hostile_carriers;
mod idempotency_keys;
mod interrupted_carriers;
mod links;
mod lost_messages;
#[expect(dead_code, reason = "the node's API tests use the other functions")]
#[path = "../../../nuhaven-node/tests/api/network.rs"]
mod network;
mod only_voter;
mod partial_partitions;
mod pending;
mod prepared_log;
mod repeats;
mod retention;
mod roster_changes;
mod roster_forks;
mod script;
mod searches;
mod second_hosts;
mod sender_order;
mod sender_waits;
mod state_clocks;
mod state_fetches;
mod stolen_keys;
mod stranded_replies;
mod stranded_updates;
mod undecided_updates;

/// The allocator of the harness, with which a simulation is faster.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
