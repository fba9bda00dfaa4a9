//! Reads the times of a node's cold start, and of the stages of sampled updates, from its JSON log.

use std::borrow::Cow;
use std::collections::HashMap;

use jiff::Timestamp;
use serde::Deserialize;

use crate::scenario::{Scenario, parse_content_type};

/// The stages that a node logs, in the order of [`crate::report::STAGE_NAMES`].
const LOGGED_STAGES: [&str; 5] = ["held", "echo", "ready", "commit", "delivered"];
/// Marks the lines about the stages of a message.
pub(super) const STAGE_FIELD: &str = r#""stage":"#;

/// The first time of each event, in Unix microseconds.
#[derive(Default)]
pub(super) struct NodeLog<'a> {
    pub recovered_at: Option<u64>,
    pub ready_at: Option<u64>,
    pub fenced_at: Option<u64>,
    /// The id and the timestamp of each sampled publication that the node holds.
    pub signatures: HashMap<u32, (&'a str, u64)>,
    /// By id.
    pub stages: HashMap<&'a str, [Option<u64>; LOGGED_STAGES.len()]>,
}

#[derive(Deserialize)]
struct Line<'a> {
    timestamp: &'a str,
    #[serde(borrow, default)]
    message: Cow<'a, str>,
    state: Option<&'a str>,
    stage: Option<&'a str>,
    id: Option<&'a str>,
    sender: Option<usize>,
    #[serde(borrow, default)]
    content_type: Cow<'a, str>,
    signed_micros: Option<u64>,
}

impl<'a> NodeLog<'a> {
    /// Skips every other line, such as one that a crash has cut off.
    pub fn parse(scenario: &Scenario, text: &'a str) -> Self {
        let mut log = Self::default();
        for line in text.lines().filter_map(|line| serde_json::from_str::<Line>(line).ok()) {
            let Ok(time) = line.timestamp.parse::<Timestamp>() else { continue };
            let stage = LOGGED_STAGES.iter().position(|stage| Some(*stage) == line.stage);
            let first_time = match (line.id.zip(stage), &*line.message) {
                (Some((id, stage)), _) => &mut log.stages.entry(id).or_default()[stage],
                (_, "recovery is complete") => &mut log.recovered_at,
                (_, "state changed") if line.state == Some("ready") => &mut log.ready_at,
                (_, "the fence is complete") => &mut log.fenced_at,
                _ => continue,
            };
            first_time.get_or_insert(time.as_microsecond() as u64);
            let is_own = |index: &u32| {
                scenario.publications.get(*index as usize).is_some_and(|item| Some(item.node) == line.sender)
            };
            log.signatures
                .extend(parse_content_type(&line.content_type).filter(is_own).zip(line.id.zip(line.signed_micros)));
        }
        log
    }
}
