//! Reads one stream of a node, and verifies its records. It keeps nothing of what the node has sent.

use std::{sync::Arc, time::Duration};

use futures_util::stream::{self, BoxStream, StreamExt};
use nuhaven_proto::message::Header;
use tokio::{sync::Mutex, time::sleep};

use super::describe_key;
use super::tally::{Notes, Record, Statement};
use crate::types::{Checkpoint, Delivery, Heartbeat, Progress, StreamLine};
use crate::{Client, DeliveryStream, Error, RecordVerifier, Start, StreamOptions, VerifyError, parse_unix_micros};

/// What one line of a stream contains.
#[derive(Default)]
pub struct Line {
    pub size: usize,
    pub statements: Vec<Statement>,
    pub heartbeat: Option<Heartbeat>,
}

/// The end of a stream.
pub enum Failure {
    Request(Error),
    /// The node has sent what no honest node would. The text follows its URL.
    Lie(String),
}

impl<T: Into<Error>> From<T> for Failure {
    fn from(error: T) -> Self {
        Self::Request(error.into())
    }
}

pub type Lines = BoxStream<'static, Result<Line, Failure>>;

#[derive(Clone)]
pub struct Reader {
    pub client: Client,
    pub verifier: Arc<Mutex<RecordVerifier>>,
}

/// Which of a stream's gaps stand for a 410.
enum PrunedGaps {
    None,
    /// Those at the start of the stream, which share one cursor.
    Leading(Option<String>),
}

impl Reader {
    /// Connects after `delay`. With `is_refused`, the node has answered 410, and is asked for gaps instead.
    pub fn open_stream(
        &self,
        checkpoint: Checkpoint,
        options: StreamOptions,
        is_refused: bool,
        delay: Duration,
    ) -> Lines {
        let (reader, needs_payload) = (self.clone(), options.payload);
        let options = StreamOptions { accept_gap: options.accept_gap || is_refused, ..options };
        let open = async move {
            sleep(delay).await;
            let stream = match reader.client.stream_deliveries(&Start::Checkpoint(checkpoint), options).await {
                Ok(stream) => stream,
                Err(error) => return stream::iter([Err(error.into())]).boxed(),
            };
            let pruned_gaps = if is_refused { PrunedGaps::Leading(None) } else { PrunedGaps::None };
            let read_line = move |(reader, mut stream, mut pruned_gaps): (Self, _, _)| async move {
                let line = reader.read_line(&mut stream, &mut pruned_gaps, needs_payload).await;
                Some((line, (reader, stream, pruned_gaps)))
            };
            stream::unfold((reader, stream, pruned_gaps), read_line).boxed()
        };
        stream::once(open).flatten().boxed()
    }

    async fn read_line(
        &self,
        stream: &mut DeliveryStream,
        pruned_gaps: &mut PrunedGaps,
        needs_payload: bool,
    ) -> Result<Line, Failure> {
        let text = stream.next_line().await?.ok_or(Error::StreamClosed)?;
        let (mut line, parsed) = (Line { size: text.len(), ..Line::default() }, StreamLine::parse(text)?);
        if !matches!(parsed, StreamLine::Gap(_)) {
            *pruned_gaps = PrunedGaps::None;
        }
        match parsed {
            StreamLine::Delivery(delivery) => {
                let key = describe_key((delivery.sender_id, delivery.get_origin_seq()));
                let record = self.verify_delivery(delivery, needs_payload).await.map_err(|error| match error {
                    VerifyError::Request(error) if error.is_transient() => Failure::Request(error),
                    VerifyError::Request(error) => {
                        Failure::Lie(format!("serves no roster for the record at {key}: {error}"))
                    }
                    error => Failure::Lie(format!("alters the record at {key}: {error}")),
                })?;
                line.statements.push(Statement::Record(record));
            }
            StreamLine::Gap(gap) => {
                let is_pruned = match pruned_gaps {
                    PrunedGaps::Leading(cursor) => *cursor.get_or_insert_with(|| gap.cursor.clone()) == gap.cursor,
                    PrunedGaps::None => false,
                };
                let (first_seq, last) = (gap.first_seq, (gap.sender_id, gap.last_seq));
                line.statements.push(Statement::Gap { first_seq, last, is_pruned });
            }
            StreamLine::Alias(alias) => line.statements.push(Statement::Passed((alias.sender_id, alias.seq))),
            StreamLine::Heartbeat(heartbeat) => line.heartbeat = Some(heartbeat),
            StreamLine::Progress(Progress { heartbeat, last_seen, .. }) => {
                line.heartbeat = Some(heartbeat);
                line.statements.extend(last_seen.iter().map(|entry| Statement::Passed((entry.sender_id, entry.seq))));
            }
            StreamLine::Error(problem) => return Err(Error::Refused(Box::new(problem)).into()),
        }
        Ok(line)
    }

    async fn verify_delivery(&self, mut delivery: Delivery, needs_payload: bool) -> Result<Record, VerifyError> {
        if needs_payload != delivery.payload.is_some() {
            return Err(VerifyError::FieldMismatch("payload"));
        }
        let mut verifier = self.verifier.lock().await;
        let header = match verifier.verify_header(&delivery) {
            Err(VerifyError::MissingRoster(_)) => {
                verifier.fetch_rosters(&self.client, delivery.get_origin_seq()).await?;
                verifier.verify_header(&delivery)?
            }
            result => result?,
        };
        let notes = take_notes(&mut delivery, &header)?;
        let cited_keys = header.links().map(|link| (link.slot.sender.0, link.slot.seq.0)).collect();
        Ok(Record { id: header.id(), timestamp_micros: header.timestamp_micros(), cited_keys, notes, delivery })
    }
}

/// Leaves only signed values in `delivery`, apart from `cursor` and `delivered_at`, which differ at every node.
fn take_notes(delivery: &mut Delivery, header: &Header) -> Result<Notes, VerifyError> {
    parse_unix_micros(&delivery.delivered_at).ok_or(VerifyError::FieldMismatch("delivered_at"))?;
    let duplicate_of = delivery.duplicate_of.take().map(|id| id.parse()).transpose();
    let unverified_links = std::mem::take(&mut delivery.unverified_links);
    delivery.links = header.links().map(|link| link.id.to_string()).collect();
    (delivery.seq, delivery.origin_seq, delivery.leaves_filter) = (delivery.get_origin_seq(), None, false);
    let bits = delivery.links.iter().zip(0..).map(|(id, bit)| u64::from(unverified_links.contains(id)) << bit);
    Ok(Notes {
        unverified_links: bits.sum(),
        is_late: std::mem::take(&mut delivery.late),
        is_possible_duplicate: std::mem::take(&mut delivery.possible_duplicate),
        duplicate_of: duplicate_of.map_err(|_| VerifyError::FieldMismatch("duplicate_of"))?,
    })
}
