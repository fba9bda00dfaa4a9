//! Tests of the `nuhaven` binary with real processes, sockets and disks. They need `curl`, `python3` and `strace`.
//!
//! `NUHAVEN_BINARY` selects an installed binary instead of the one that cargo built.

mod aliases;
mod attributes;
mod batches;
mod carriers;
mod commands;
mod confirmations;
mod consumers;
mod credentials;
mod current_state;
mod diagnostics;
mod documents;
mod examples;
mod failover;
mod gaps;
mod incomplete_responses;
mod key_horizon;
mod lifecycle;
mod observers;
mod outbox;
mod outputs;
mod peers;
mod receipts;
mod rolling_upgrade;
mod roster_fork;
mod search;
mod stale_roster;
mod start_up;
mod starting_points;
mod storage;
mod stranded_updates;
mod support;
mod testnet;
mod verify;
mod volumes;
