//! Follows the current state of one node through its restarts, gaps and disk losses.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::stream::{self, BoxStream, StreamExt};
use jiff::Timestamp;
use jiff::fmt::rfc2822::DateTimeParser;
use reqwest::Method;
use reqwest::header::DATE;
use tokio::time::{Instant, sleep};

use super::known_entries::{EntryKey, KnownEntries};
use crate::publish::compute_retry_delay;
use crate::stream::open_stream;
use crate::types::{Delivery, Heartbeat, Progress, StreamLine};
use crate::{Client, DeliveryStream, Error, Result, StreamOptions, SubscriptionOptions};

/// A node of release 0.9.0 reports no revocation, so the follower reads the state again after each change of the roster.
const ROSTER_CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub enum StateEvent {
    /// It adds or replaces the entry of its sender and subject, or with `cancel` or `leaves_filter` removes it.
    Record(Delivery),
    /// An entry has expired, its sender is revoked, or it has ended while the node's records were unavailable. This is the entry's own record,
    /// with `leaves_filter` and without its payload and header.
    Removal(Delivery),
    /// Why entries may be absent or outdated, or `None` when they are complete and current. It is returned at each change.
    Health(Option<String>),
}

enum Phase {
    /// With the cursor up to which the records are returned, if the node may still serve it.
    Disconnected(Option<String>),
    Reading {
        entries: DeliveryStream,
        end_cursor: String,
        absent_keys: BTreeSet<EntryKey>,
    },
    Following {
        records: DeliveryStream,
        cursor: String,
    },
}

struct Follower {
    client: Client,
    options: StreamOptions,
    phase: Phase,
    known: KnownEntries,
    /// The entries that the last complete answer has lacked.
    absent_keys: BTreeSet<EntryKey>,
    /// That of the last [`StateEvent::Health`].
    health: Option<Option<String>>,
    failure_count: u32,
    /// The warning of the last answer about its incomplete senders.
    incompleteness: Option<String>,
    /// A time of the node's clock, by which entries expire, and when it was received.
    node_time: Option<(Timestamp, Instant)>,
    /// The node had at least this version when it answered the last query of the state.
    roster_version: u16,
    roster_check_time: Instant,
}

impl Client {
    /// Yields the entries of the current state, and then each change. It reconnects, and where the node cannot continue
    /// it reads the state again and yields the differences. It uses the fields `filter`, `payload` and `header` of `options`.
    pub fn follow_state(&self, mut options: StreamOptions) -> BoxStream<'static, Result<StateEvent>> {
        options.limit = None;
        let follower = Follower {
            client: self.clone(),
            options,
            phase: Phase::Disconnected(None),
            known: KnownEntries::default(),
            absent_keys: BTreeSet::new(),
            health: None,
            failure_count: 0,
            incompleteness: None,
            node_time: None,
            roster_version: 0,
            roster_check_time: Instant::now() + ROSTER_CHECK_INTERVAL,
        };
        stream::try_unfold(follower, async |mut follower| Ok(Some((follower.read_event().await?, follower)))).boxed()
    }
}

impl Follower {
    async fn read_event(&mut self) -> Result<StateEvent> {
        loop {
            let now_micros = self
                .node_time
                .map_or(0, |(time, instant)| time.as_microsecond() as u64 + instant.elapsed().as_micros() as u64);
            let ended_key = self.absent_keys.pop_first().or_else(|| self.known.find_expired(now_micros));
            if let Some(key) = ended_key {
                let Some(record) = self.known.remove_entry(&key) else { continue };
                return Ok(StateEvent::Removal(Delivery { leaves_filter: true, ..record }));
            }
            let event = match self.advance_phase().await {
                Ok(event) => event,
                Err(error) => self.handle_error(error)?,
            };
            match event {
                Some(StateEvent::Health(health)) if self.health.replace(health.clone()).as_ref() == Some(&health) => {}
                Some(event) => return Ok(event),
                None => {}
            }
        }
    }

    fn handle_error(&mut self, error: Error) -> Result<Option<StateEvent>> {
        let cursor = match &mut self.phase {
            Phase::Disconnected(cursor) => cursor.take(),
            Phase::Reading { .. } => None,
            Phase::Following { cursor, .. } => Some(std::mem::take(cursor)),
        };
        let is_cursor_lost = error.problem().is_some_and(|problem| {
            ["state_outdated", "pruned", "unknown_history", "malformed_cursor"].contains(&problem.code.as_str())
        });
        if !(is_cursor_lost || error.is_transient() || error.is_missing_proxy_route()) {
            return Err(error);
        }
        self.phase = Phase::Disconnected(cursor.filter(|_| !is_cursor_lost));
        self.failure_count += 1;
        // The detail of this problem has the node's lag, which differs at each attempt.
        let is_incomplete = error.problem().is_some_and(|problem| problem.code == "state_incomplete");
        let cause = if is_incomplete { "the node's current state is incomplete".to_owned() } else { error.to_string() };
        Ok((!is_cursor_lost).then_some(StateEvent::Health(Some(format!("{cause}; changes are delayed")))))
    }

    fn record_node_time(&mut self, stream: &DeliveryStream) {
        let parse_date =
            |date: &reqwest::header::HeaderValue| DateTimeParser::new().parse_timestamp(date.as_bytes()).ok();
        let time = stream.response.headers().get(DATE).and_then(parse_date).unwrap_or_else(Timestamp::now);
        self.node_time = Some((time, Instant::now()));
    }

    async fn advance_phase(&mut self) -> Result<Option<StateEvent>> {
        match &mut self.phase {
            Phase::Disconnected(cursor) => {
                if let Some(retry_index) = self.failure_count.checked_sub(1) {
                    sleep(compute_retry_delay(retry_index)).await;
                }
                self.phase = match cursor.clone() {
                    Some(cursor) => {
                        let records = self.open_records(&cursor).await?;
                        self.record_node_time(&records);
                        Phase::Following { records, cursor }
                    }
                    None => {
                        let StreamOptions { silence_timeout, .. } = StreamOptions::without_follow();
                        let options = StreamOptions { silence_timeout, ..self.options.clone() };
                        self.roster_version = self.client.get_status().await?.roster_version;
                        let state = self.client.read_state(&options, false).await?;
                        self.record_node_time(&state.entries);
                        self.incompleteness = state.incomplete_senders.to_warning();
                        let absent_keys = self.known.list_keys();
                        Phase::Reading { entries: state.entries, end_cursor: state.end_cursor, absent_keys }
                    }
                };
                Ok(None)
            }
            Phase::Reading { entries, end_cursor, absent_keys } => Ok(match entries.next_event().await? {
                Some(StreamLine::Delivery(record)) => {
                    absent_keys.remove(&EntryKey::new(&record));
                    self.known.replace_entry(&record).then_some(StateEvent::Record(record))
                }
                Some(_) => None,
                None => {
                    (self.absent_keys, self.failure_count) = (std::mem::take(absent_keys), 0);
                    self.phase = Phase::Disconnected(Some(std::mem::take(end_cursor)));
                    None
                }
            }),
            Phase::Following { .. } if Instant::now() >= self.roster_check_time => {
                if self.client.get_status().await?.roster_version != self.roster_version {
                    self.phase = Phase::Disconnected(None);
                }
                self.roster_check_time = Instant::now() + ROSTER_CHECK_INTERVAL;
                Ok(None)
            }
            Phase::Following { records, cursor } => {
                let line = records.next_event().await?.ok_or(Error::StreamClosed)?;
                self.failure_count = 0;
                Ok(match line {
                    StreamLine::Delivery(record) => {
                        cursor.clone_from(&record.cursor);
                        self.known.apply_record(&record).then_some(StateEvent::Record(record))
                    }
                    StreamLine::Progress(Progress { heartbeat, cursor: progress_cursor, .. }) => {
                        *cursor = progress_cursor;
                        Some(convert_heartbeat(heartbeat, &self.incompleteness))
                    }
                    StreamLine::Heartbeat(heartbeat) => Some(convert_heartbeat(heartbeat, &self.incompleteness)),
                    StreamLine::Gap(_) => {
                        self.phase = Phase::Disconnected(None);
                        None
                    }
                    _ => None,
                })
            }
        }
    }

    fn open_records(&self, cursor: &str) -> impl Future<Output = Result<DeliveryStream>> + use<> {
        let StreamOptions { silence_timeout, .. } = StreamOptions::default();
        let (client, mut options) = (self.client.clone(), StreamOptions { silence_timeout, ..self.options.clone() });
        if options.filter.subjects.is_empty() {
            options.filter.subjects.push("*".to_owned());
        }
        let parameters = [("after", cursor), ("follow", "true"), ("state", "true")];
        let request = client.create_request(Method::GET, "/v1/deliveries").query(&parameters);
        async move { open_stream(&client, request.query(&options.filter.list_parameters()), &options).await }
    }
}

fn convert_heartbeat(Heartbeat { state, lag_ms }: Heartbeat, incompleteness: &Option<String>) -> StateEvent {
    let is_behind = !SubscriptionOptions::default().is_healthy(state, lag_ms);
    let delay = is_behind.then(|| format!("the node is behind (state {}); changes are delayed", state.as_str()));
    StateEvent::Health(delay.or_else(|| incompleteness.clone()))
}
