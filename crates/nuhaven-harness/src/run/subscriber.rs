//! Follows one node's delivery log and records it.

use std::time::Duration;

use anyhow::{Result, bail};
use nuhaven_client::types::StreamLine;
use nuhaven_client::{DeliveryStream, Error, Start, StreamOptions};
use nuhaven_proto::storage::Gap;
use nuhaven_proto::types::{MemberId, Seq, Slot};

use super::records::RecordLine;
use super::state::{Host, Node};
use crate::checker::Promise;
use crate::report::get_stage_sample_step;

const RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// A paused node keeps its connection, so silence is no reason to reconnect.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::MAX;

/// Resumes from the last cursor after each disconnection. Returns only after a violation.
pub(super) async fn follow_deliveries(host: &Host, node: &Node) {
    loop {
        let Err(error) = read_stream(host, node).await;
        let client_error = error.downcast_ref::<Error>();
        if !client_error.is_some_and(Error::is_transient) {
            // Status 409 means that the log no longer holds a record that it has streamed.
            let is_lost = client_error.and_then(Error::problem).is_some_and(|problem| problem.status == 409);
            let promise = if is_lost { Promise::Durability } else { Promise::Liveness };
            return host.add_violation(promise, format_args!("the stream of node {} failed: {error:#}", node.index));
        }
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}

/// Opens a stream without payloads after the last recorded cursor of `node`.
pub(super) async fn resume_stream(node: &Node, follow: bool) -> Result<DeliveryStream> {
    let cursor = String::from_utf8(node.observation.lock().position.cursor.clone())?;
    let start = if cursor.is_empty() { Start::Oldest } else { Start::After(cursor) };
    let options =
        StreamOptions { follow, payload: false, silence_timeout: SILENCE_TIMEOUT, ..StreamOptions::default() };
    Ok(node.client.stream_deliveries(&start, options).await?)
}

async fn read_stream(host: &Host, node: &Node) -> Result<std::convert::Infallible> {
    let mut stream = resume_stream(node, true).await?;
    while let Some(line) = stream.next_line().await? {
        record_line(host, node, line)?;
    }
    Err(Error::StreamClosed.into())
}

pub(super) fn record_line(host: &Host, node: &Node, text: &[u8]) -> Result<()> {
    if let Some(line) = RecordLine::split(text) {
        let (record, marks) = host.records.decode_record(&host.scenario, &line)?;
        let mut observation = node.observation.lock();
        line.cursor.clone_into(&mut observation.position.cursor);
        observation.record_delivery(host.get_elapsed(), record, marks);
        let is_sampled = |index: &u32| (*index as usize).is_multiple_of(get_stage_sample_step(&host.scenario));
        if let Some(publication) = record.publication.filter(|index| !host.has_clock_skew && is_sampled(index)) {
            observation.history.stream_delays.entry(publication).or_insert(line.measure_age()?);
        }
        return Ok(());
    }
    match StreamLine::parse(text)? {
        StreamLine::Heartbeat(_) | StreamLine::Progress(_) => {}
        StreamLine::Alias(alias) => bail!("{} is an unexpected alias of {}", alias.id, alias.duplicate_of),
        StreamLine::Gap(gap) => {
            let last = Slot { sender: MemberId(gap.sender_id), seq: Seq(gap.last_seq) };
            let first_index = Seq(gap.first_seq).index();
            let skipped_count = (first_index..=last.index()).count();
            let mut observation = node.observation.lock();
            observation.record_gap(Gap { first_index, last, last_id: None });
            observation.position.cursor = gap.cursor.into_bytes();
            observation.position.message_count += skipped_count;
            if host.scenario.is_honest(last.sender.index()) {
                observation.position.publication_count += skipped_count;
            }
        }
        StreamLine::Error(problem) => return Err(Error::Refused(Box::new(problem)).into()),
        StreamLine::Delivery(delivery) => bail!("the record of {} has an unexpected field order", delivery.id),
    }
    Ok(())
}
