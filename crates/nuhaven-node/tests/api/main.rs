//! The HTTP API of whole nodes that talk over loopback sockets.

mod aliases;
mod catch_up;
mod checkpoints;
mod deliveries;
mod failed_entries;
mod faults;
mod filters;
mod history;
mod interrupted_recovery;
mod limits;
mod network;
mod operations;
mod outbox;
mod outbox_crashes;
mod outbox_states;
mod own_updates;
mod publish;
mod requests;
mod restored_updates;
mod retries;
mod saved_keys;
mod stalls;
mod unreadable_queue;
mod upgrade;
mod verification;
