//! Follows one node's delivery log and records it.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use nuhaven_client::types::StreamLine;
use nuhaven_client::{DeliveryStream, Error, Start, StreamOptions, VerifyError};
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
    // Headers double the size of a record, so they are requested only once an alias has needed one.
    let mut with_headers = false;
    loop {
        let Err(error) = read_stream(host, node, with_headers).await;
        if !with_headers && matches!(error.downcast_ref(), Some(VerifyError::MissingHeader)) {
            with_headers = true;
            continue;
        }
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
pub(super) async fn resume_stream(node: &Node, follow: bool, header: bool) -> Result<DeliveryStream> {
    let cursor = String::from_utf8(node.observation.lock().position.cursor.clone())?;
    let start = if cursor.is_empty() { Start::Oldest } else { Start::After(cursor) };
    let options =
        StreamOptions { follow, header, payload: false, silence_timeout: SILENCE_TIMEOUT, ..StreamOptions::default() };
    Ok(node.client.stream_deliveries(&start, options).await?)
}

async fn read_stream(host: &Host, node: &Node, with_headers: bool) -> Result<std::convert::Infallible> {
    let mut stream = resume_stream(node, true, with_headers).await?;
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
        StreamLine::Alias(alias) => {
            ensure!(alias.header.is_some(), VerifyError::MissingHeader);
            let (record, marks) = host.records.decode_alias(&host.scenario, &alias)?;
            let mut observation = node.observation.lock();
            observation.position.cursor = alias.cursor.into_bytes();
            observation.record_delivery(host.get_elapsed(), record, marks);
        }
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

#[cfg(test)]
mod tests {
    use nuhaven_client::types::Alias;
    use nuhaven_proto::message::Draft;
    use nuhaven_proto::types::MessageId;

    use super::*;
    use crate::run::setup::tests::create_test_host;

    #[test]
    fn records_alias_only_with_its_own_header() {
        let host = create_test_host("--nodes 1");
        let record_alias = |alias| record_line(&host, &host.nodes[0], &serde_json::to_vec(&StreamLine::Alias(alias))?);
        let (message, original_id) = (Draft::default().sign(&host.scenario.derive_key(0)).unwrap(), MessageId([1; 32]));
        let mut alias =
            Alias { id: message.header().id().to_string(), duplicate_of: original_id.to_string(), ..Alias::default() };
        assert!(matches!(record_alias(alias.clone()).unwrap_err().downcast_ref(), Some(VerifyError::MissingHeader)));

        let (signature, header) = message.header().bytes().split_at(64);
        (alias.signature, alias.header) = (Some(hex::encode(signature)), Some(hex::encode(header)));
        assert!(record_alias(Alias { seq: 1, ..alias.clone() }).is_err());
        record_alias(alias).unwrap();
        assert_eq!(host.nodes[0].observation.lock().history.log.marks[&0].duplicate_of, Some(original_id));
    }
}
