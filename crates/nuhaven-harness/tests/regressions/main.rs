//! Regression tests that depend on neither the engine's internals nor the peer wire format.
//!
//! A failure message that starts with `precondition` means that the script did not reach the state that it tests.

mod disk_loss;
mod duplicates;
mod enrolment;
mod gaps;
mod health;
mod late_marks;
mod links;
mod lost_history;
#[expect(dead_code, reason = "the node's API tests use the other functions")]
#[path = "../../../nuhaven-node/tests/api/network.rs"]
mod network;
mod partial_partitions;
mod pending;
mod prepared_log;
mod pruned_copies;
mod restored_copies;
mod restored_replies;
mod retention;
mod reused_keys;
mod roster_forks;
mod script;
mod searches;
mod sender_order;
mod signing_again;
mod skipped_links;
mod stranded_replies;
mod update_ancestry;
