//! The HTTP API of whole nodes that talk over loopback sockets.

mod alert_model;
mod aliases;
mod attributes;
mod batches;
mod catch_up;
mod checkpoints;
mod current_state;
mod deliveries;
mod documents;
mod failed_entries;
mod faults;
mod feeds;
mod filters;
mod history;
mod http_conformance;
mod interrupted_recovery;
mod key_horizon;
mod legacy_outbox;
mod limits;
mod links;
mod network;
mod operations;
mod outbox;
mod outbox_crashes;
mod outbox_damage;
mod outbox_states;
mod publish;
mod readiness;
mod receipts;
mod requests;
mod restored_updates;
mod retries;
mod revisions;
mod saved_keys;
mod stalls;
mod state_completeness;
mod streams;
mod upgrade;
mod urgent_updates;
mod verification;

/// The product's allocator. With glibc's, tests that allocate much time out while the whole suite runs in this process.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
