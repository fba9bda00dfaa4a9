//! Reads a schedule and a history from a directory of JSON Lines files. tools/promise-check/README.md has the format.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::*;

const SCHEDULE_FILE: &str = "schedule.json";
/// Bounds the memory that a record can request.
const MAX_NODE_COUNT: usize = 1 << 16;

/// Times are in Unix seconds.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredSchedule {
    start: f64,
    end: f64,
    node_count: usize,
    downlink_speed: u64,
    is_pruning: bool,
    publish_limit: Option<f64>,
    first_roster: Roster,
    events: Vec<(f64, Event)>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reader {
    Node(usize),
    Subscriber(usize),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Line {
    Exchange { node: usize, key: String, size: u32, links: Option<Vec<Id>>, start: f64, end: f64, response: Response },
    Urgent { key: String },
    Delivery(Box<DeliveryLine>),
    Gap { reader: Reader, time: f64, sender: usize, first_seq: Seq, last_seq: Seq, is_pruned_prefix: bool },
    OpenLog { node: usize, time: f64 },
    Stream { subscriber: usize, node: usize, start: f64, end: f64, outcome: StreamOutcome },
    OldestRetained { node: usize, time: f64, id: Id },
    Probe { node: usize, start: f64, end: f64, outcome: ProbeOutcome },
    MissingId { node: usize, time: f64, id: Id },
    Violation(Violation),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeliveryLine {
    reader: Reader,
    time: f64,
    id: Id,
    sender: usize,
    origin_seq: Seq,
    prev: Option<Id>,
    links: Vec<Id>,
    timestamp_micros: u64,
    size: u32,
    key: String,
    #[serde(with = "hex")]
    signature: [u8; 64],
    #[serde(default)]
    marks: Marks,
}

/// Collects the lines of a record.
pub struct RecordParser {
    start: f64,
    schedule: Schedule,
    history: History,
    subscribers: BTreeMap<usize, Subscriber>,
    updates_by_key: HashMap<String, u32>,
}

/// Reads `schedule.json` and every `*.jsonl` file in `directory`.
pub fn read_record(directory: &Path) -> Result<(Schedule, History)> {
    let path = directory.join(SCHEDULE_FILE);
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
    let mut parser = RecordParser::new(&text).with_context(|| format!("invalid {path:?}"))?;
    let mut paths = std::fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "jsonl"));
    paths.sort_unstable();
    for path in paths {
        let file = File::open(&path).with_context(|| format!("cannot read {path:?}"))?;
        for (number, line) in (1..).zip(BufReader::new(file).lines()) {
            let result = line.map_err(anyhow::Error::from).and_then(|line| parser.add_line(&line));
            result.with_context(|| format!("invalid line {number} of {path:?}"))?;
        }
    }
    parser.finish()
}

impl RecordParser {
    pub fn new(schedule_text: &str) -> Result<Self> {
        let stored: StoredSchedule = serde_json::from_str(schedule_text)?;
        let StoredSchedule { start, end, node_count, downlink_speed, is_pruning, first_roster, .. } = stored;
        ensure!(node_count <= MAX_NODE_COUNT, "node_count {node_count} exceeds {MAX_NODE_COUNT}");
        let (is_honest, downlink_speeds) = (vec![true; node_count], vec![downlink_speed; node_count]);
        let publish_limit = stored.publish_limit.map(|limit| to_duration(limit, 0.0)).transpose()?;
        let mut schedule =
            Schedule { is_honest, downlink_speeds, is_pruning, first_roster, publish_limit, ..Schedule::default() };
        for (time, event) in stored.events {
            let highest_node = event.list_nodes().into_iter().max();
            ensure!(highest_node.is_none_or(|node| node < node_count), "{event:?} exceeds node_count {node_count}");
            schedule.events.push((to_duration(time, start)?, event));
        }
        ensure!(schedule.events.is_sorted_by_key(|(at, _)| *at), "the events are not in time order");
        schedule.duration = to_duration(end, start)?;
        let nodes = (0..node_count).map(NodeHistory::new).collect();
        let history = History { nodes, end: schedule.duration, ..History::default() };
        Ok(Self { start, schedule, history, subscribers: BTreeMap::new(), updates_by_key: HashMap::new() })
    }

    pub fn add_line(&mut self, text: &str) -> Result<()> {
        let origin = self.start;
        let to_time = |time| to_duration(time, origin);
        match serde_json::from_str(text)? {
            Line::Exchange { node, key, size, links, start, end, response } => {
                let (update, start, end) = (self.intern_key(key), to_time(start)?, to_time(end)?);
                self.get_node(node)?.exchanges.push(Exchange { update, links, start, end, response });
                let known = &mut self.schedule.updates[update as usize];
                if start < known.at {
                    *known = Update { at: start, sender: node, size };
                }
            }
            Line::Urgent { key } => {
                let update = self.intern_key(key);
                self.history.urgent_updates.insert(update);
            }
            Line::Delivery(line) => {
                let DeliveryLine { id, sender, origin_seq, prev, mut links, timestamp_micros, size, signature, .. } =
                    *line;
                links.sort_unstable();
                let update = Some(self.intern_key(line.key));
                let message =
                    Message { id, sender, origin_seq, prev, links, timestamp_micros, size, update, signature };
                let index = self.history.catalog.intern(message);
                self.get_log(line.reader)?.record_delivery(to_time(line.time)?, index, line.marks);
            }
            Line::Gap { reader, time, sender, first_seq, last_seq, is_pruned_prefix } => {
                let log = self.get_log(reader)?;
                log.record_gap(to_time(time)?, sender, first_seq, last_seq);
                log.pruned_gap_count += usize::from(is_pruned_prefix);
            }
            Line::OpenLog { node, time } => {
                // The client notices a disk loss only when it reconnects.
                let (at, opened_at) = (to_time(time)?, self.get_node(node)?.log.opened_at);
                let is_new_loss = |(lost_at, event): &&(Duration, Event)| {
                    *event == Event::LoseDisk(node) && opened_at < *lost_at && *lost_at <= at
                };
                let at = self.schedule.events.iter().rfind(is_new_loss).map_or(at, |(lost_at, _)| *lost_at);
                self.get_node(node)?.replace_log(at, Log::default());
            }
            Line::Stream { subscriber, node, start, end, outcome } => {
                let (start, end, Subscriber { log, streams }) =
                    (to_time(start)?, to_time(end)?, self.subscribers.entry(subscriber).or_default());
                streams.push(Stream {
                    node,
                    start,
                    end,
                    end_position: log.deliveries.len(),
                    end_gap_count: log.gaps.len(),
                    outcome,
                });
            }
            Line::OldestRetained { node, time, id } => self.get_node(node)?.oldest_retained.push((to_time(time)?, id)),
            Line::Probe { node, start, end, outcome } => {
                ensure!(start <= end, "start {start} exceeds end {end}");
                self.get_node(node)?.probes.push(Probe { start: to_time(start)?, end: to_time(end)?, outcome })
            }
            Line::MissingId { node, time, id } => self.get_node(node)?.missing_ids.push((to_time(time)?, id)),
            Line::Violation(Violation { promise, message }) => self.history.violations.add(promise, message),
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<(Schedule, History)> {
        if self.history.nodes.iter().all(|node| node.iter_confirmations().next().is_none()) {
            bail!("the record has no saved update, so it shows nothing");
        }
        let has_pruned = |node: &NodeHistory| {
            let mut times = node.oldest_retained.iter().rev().map(|(at, _)| *at);
            times.any(|at| node.find_retained_start(&self.history.catalog, at) > Some(0))
        };
        if self.schedule.is_pruning && !self.history.nodes.iter().any(has_pruned) {
            bail!("is_pruning relaxes several rules, but no oldest_retained line shows a pruned record");
        }
        self.history.nodes.iter_mut().for_each(|node| node.exchanges.sort_by_key(|exchange| exchange.end));
        self.history.subscribers = self.subscribers.into_values().collect();
        Ok((self.schedule, self.history))
    }

    /// An update that no client has requested keeps a sender that is no member.
    fn intern_key(&mut self, key: String) -> u32 {
        *self.updates_by_key.entry(key).or_insert_with(|| {
            self.schedule.updates.push(Update { at: NEVER, sender: usize::MAX, size: 0 });
            self.schedule.updates.len() as u32 - 1
        })
    }

    fn get_node(&mut self, node: usize) -> Result<&mut NodeHistory> {
        let node_count = self.history.nodes.len();
        self.history.nodes.get_mut(node).with_context(|| format!("node {node} is not below node_count {node_count}"))
    }

    fn get_log(&mut self, reader: Reader) -> Result<&mut Log> {
        match reader {
            Reader::Node(node) => Ok(&mut self.get_node(node)?.log),
            Reader::Subscriber(index) => Ok(&mut self.subscribers.entry(index).or_default().log),
        }
    }
}

/// A time before `origin` counts as zero.
fn to_duration(time: f64, origin: f64) -> Result<Duration> {
    let duration = Duration::try_from_secs_f64((time - origin).max(0.0)).ok().filter(|duration| *duration <= MAX_TIME);
    duration.with_context(|| format!("time {time} is more than {MAX_TIME:?} after the start {origin}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCHEDULE: &str = r#"{"start": 100, "end": 200, "node_count": 1, "downlink_speed": 1000, "is_pruning": false,
        "first_roster": ["KEY"], "events": [[110, {"suspend": [0]}], [111, {"resume": [0]}]]}"#;

    fn check_lines(lines: &[&str]) -> Result<Vec<Promise>> {
        check_record(SCHEDULE, lines)
    }

    fn check_record(schedule: &str, lines: &[&str]) -> Result<Vec<Promise>> {
        let key = ed25519_zebra::SigningKey::from([1; 32]);
        let public_key = hex::encode(ed25519_zebra::VerificationKeyBytes::from(&key));
        let mut parser = RecordParser::new(&schedule.replace("KEY", &public_key))?;
        let (id, signature) = (Id([7; 32]), hex::encode(key.sign(&[7; 32]).to_bytes()));
        for line in lines {
            parser.add_line(&line.replace("ID", &id.to_string()).replace("SIGNATURE", &signature))?;
        }
        let (schedule, history) = parser.finish()?;
        Ok(check_history(&schedule, &history).violations.counts.into_keys().collect())
    }

    #[test]
    fn record_is_judged_and_an_invalid_one_is_refused() {
        let exchange = r#"{"exchange": {"node": 0, "key": "a", "size": 3, "links": [], "start": 101, "end": 102,
            "response": {"saved": "ID"}}}"#;
        let delivery = r#"{"delivery": {"reader": {"node": 0}, "time": 101.5, "id": "ID", "sender": 0, "prev": null,
            "origin_seq": 1125899906842624, "links": [], "timestamp_micros": 0, "size": 3, "key": "a", "signature": "SIGNATURE"}}"#;
        let open_log = r#"{"open_log": {"node": 0, "time": 111}}"#;
        assert_eq!(check_lines(&[exchange, delivery]).unwrap(), []);
        assert_eq!(check_lines(&[exchange, delivery, delivery]).unwrap(), [Promise::NoDuplicates]);
        assert_eq!(check_lines(&[exchange, delivery, open_log, delivery]).unwrap(), [Promise::Durability]);
        let probe = r#"{"probe": {"node": 0, "start": 120, "end": 121, "outcome": "no_answer"}}"#;
        assert_eq!(check_lines(&[exchange, delivery, probe]).unwrap(), [Promise::Liveness]);
        let missing_id = r#"{"missing_id": {"node": 0, "time": 120, "id": "ID"}}"#;
        assert_eq!(check_lines(&[exchange, delivery, missing_id]).unwrap(), [Promise::Durability]);
        let oldest = r#"{"oldest_retained": {"node": 0, "time": 120, "id": "ID"}}"#;
        let error = check_record(&SCHEDULE.replace("false", "true"), &[exchange, delivery, oldest]).unwrap_err();
        assert!(error.to_string().contains("shows a pruned record"));
        assert!(check_lines(&[delivery]).unwrap_err().to_string().contains("no saved update"));
        let error = check_lines(&[&exchange.replace(r#""node": 0"#, r#""node": 1"#)]).unwrap_err();
        assert_eq!(error.to_string(), "node 1 is not below node_count 1");
    }
}
