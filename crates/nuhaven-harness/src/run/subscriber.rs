//! Follows one node's delivery log and records it.

use std::time::Duration;

use anyhow::{Result, bail};
use nuhaven_client::types::StreamLine;
use nuhaven_client::{DeliveryStream, Error, Start, StreamOptions};
use nuhaven_oracle::Seq;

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
            host.stream_delays.lock().entry((node.index, publication)).or_insert(line.measure_age()?);
        }
        return Ok(());
    }
    match StreamLine::parse(text)? {
        StreamLine::Heartbeat(_) | StreamLine::Progress(_) => {}
        StreamLine::Alias(alias) => {
            host.add_violation(
                Promise::NoDuplicates,
                format_args!("node {} streams the alias {}", node.index, alias.id),
            );
            node.observation.lock().position.cursor = alias.cursor.into_bytes();
        }
        StreamLine::Gap(gap) => {
            let skipped_count = (gap.first_seq..=gap.last_seq).count();
            let mut observation = node.observation.lock();
            observation.record_gap(host.get_elapsed(), gap.sender_id.into(), Seq(gap.first_seq), Seq(gap.last_seq));
            observation.position.cursor = gap.cursor.into_bytes();
            observation.position.message_count += skipped_count;
            if host.scenario.is_honest(gap.sender_id.into()) {
                observation.position.publication_count += skipped_count;
            }
        }
        StreamLine::Error(problem) => return Err(Error::Refused(Box::new(problem)).into()),
        StreamLine::Delivery(delivery) => bail!("the record of {} has an unexpected field order", delivery.id),
    }
    Ok(())
}
