//! Logs each stage of a sample of the messages at the `debug` level.
//!
//! The id selects the sample, so all nodes log the same messages, and their logs together show where the time goes.

use crate::storage::Record;
use crate::types::{MessageId, Votes};

/// One message in this many is logged. It divides 256.
const SAMPLE_INTERVAL: u8 = 128;

fn is_sampled(id: MessageId) -> bool {
    id.0[0].is_multiple_of(SAMPLE_INTERVAL)
}

/// Logs the stages that a message reaches with `record`.
#[inline]
pub fn log_stages(record: &Record<'_>) {
    if tracing::level_filters::LevelFilter::current() < tracing::Level::DEBUG {
        return;
    }
    match *record {
        Record::Message(message) if is_sampled(message.header().id()) && !message.header().is_carrier() => {
            let header = message.header();
            tracing::debug!(
                stage = "held",
                id = %header.id(),
                sender = header.slot().sender.0,
                content_type = header.content_type(),
                signed_micros = header.timestamp_micros(),
            );
        }
        Record::Votes(reference, votes) if is_sampled(reference.id) => {
            for (vote, stage) in [(Votes::ECHO, "echo"), (Votes::READY, "ready"), (Votes::COMMIT, "commit")] {
                if votes.contains(vote) {
                    tracing::debug!(stage, id = %reference.id);
                }
            }
        }
        Record::Delivery(header, _) if is_sampled(header.origin().id) => {
            tracing::debug!(stage = "delivered", id = %header.origin().id);
        }
        _ => {}
    }
}
