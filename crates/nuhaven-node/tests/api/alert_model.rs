//! Random threads of CAP alerts, judged by a model of CAP's references that knows nothing of subjects.

use std::collections::{BTreeMap, BTreeSet};

use nuhaven_client::types::Delivery;
use nuhaven_formats::CAP_MEDIA_TYPE;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::batches::post_batch;
use crate::network::{Network, Node, RequestExt, wait_until};

const SEED_COUNT: u64 = 4;
const STEP_COUNT: usize = 120;

/// Its identifier and its `<sent>` follow from its index.
struct Message {
    status: &'static str,
    message_type: &'static str,
    references: Vec<usize>,
    ratings: (&'static str, &'static str),
    /// The west of its area, which may have no shape.
    longitude: Option<i32>,
    /// Its first request states a subject of its own.
    has_subject: bool,
}

impl Message {
    fn generate(rng: &mut StdRng, index: usize, live: &BTreeSet<usize>) -> Self {
        let message_type = ["Alert", "Alert", "Update", "Update", "Update", "Cancel", "Ack"][rng.random_range(0..7)];
        // A reference to an ended alert is a split or a partial cancellation, and several are a merge.
        let reference_count = if message_type == "Alert" { 0 } else { rng.random_range(1..=3) };
        let references = (0..reference_count).filter_map(|_| match rng.random_bool(0.5) {
            true => live.iter().copied().choose(rng),
            false => (index.saturating_sub(8)..index).choose(rng),
        });
        Self {
            references: references.collect(),
            status: if rng.random_bool(0.9) { "Actual" } else { "Exercise" },
            message_type,
            ratings: [("Immediate", "Extreme"), ("Future", "Severe"), ("Past", "Minor")][rng.random_range(0..3)],
            longitude: rng.random_bool(0.95).then(|| rng.random_range(-180..179)),
            has_subject: message_type == "Alert" && rng.random_bool(0.2),
        }
    }

    fn format_alert(&self, index: usize) -> String {
        let Self { status, message_type, ratings: (urgency, severity), .. } = self;
        let format_sent = |index| jiff::Timestamp::from_second(1_600_000_000 + index as i64).unwrap();
        let references =
            String::from_iter(self.references.iter().map(|&index| format!("a,{index},{} ", format_sent(index))));
        let format_shape = |west| format!("<polygon>1,{west} 1,{} 2,{west} 1,{west}</polygon>", west + 1);
        format!(
            "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>{index}</identifier><sender>a</sender>\
             <sent>{}</sent><status>{status}</status><msgType>{message_type}</msgType><scope>Public</scope>\
             <references>{references}</references><info><category>Met</category><event>Flood</event>\
             <urgency>{urgency}</urgency><severity>{severity}</severity><certainty>Observed</certainty>\
             <area><areaDesc>Valley</areaDesc>{}</area></info></alert>",
            format_sent(index),
            self.longitude.map(format_shape).unwrap_or_default(),
        )
    }
}

#[derive(Default)]
struct Model {
    messages: Vec<Message>,
    /// The message id of each first publication.
    published_ids: BTreeMap<usize, String>,
    superseded: BTreeSet<usize>,
    /// Each answered line, with the id in its answer.
    lines: Vec<(usize, Value, String)>,
    /// The message ids of a live alert and of the revision that has ended it.
    endings: Vec<(String, String)>,
}

impl Model {
    fn list_live(&self) -> BTreeSet<usize> {
        let is_live = |index: &usize| {
            ["Alert", "Update"].contains(&self.messages[*index].message_type) && !self.superseded.contains(index)
        };
        self.published_ids.keys().copied().filter(is_live).collect()
    }

    /// Returns a new message, a delayed or replayed one with a new key, or a retry, with the index of its message.
    fn generate_line(&mut self, rng: &mut StdRng) -> (usize, Value) {
        if let Some((index, line, _)) = self.lines.choose(rng).filter(|_| rng.random_bool(0.15)) {
            return (*index, line.clone());
        }
        let earlier_index = (0..self.messages.len()).rev().take(20).choose(rng).filter(|_| rng.random_bool(0.3));
        // A message that is generated and skipped may be published after its revisions, or never.
        for _ in 0..if earlier_index.is_some() { 0 } else { 1 + usize::from(rng.random_bool(0.2)) } {
            self.messages.push(Message::generate(rng, self.messages.len(), &self.list_live()));
        }
        let index = earlier_index.unwrap_or(self.messages.len() - 1);
        let payload = base64_simd::STANDARD.encode_to_string(self.messages[index].format_alert(index));
        let subject = (earlier_index.is_none() && self.messages[index].has_subject).then(|| format!("river/{index}"));
        let key = rng.random::<u64>().to_string();
        (
            index,
            json!({"payload": payload, "content_type": CAP_MEDIA_TYPE, "derive": true, "idempotency_key": key, "subject": subject}),
        )
    }

    fn apply_answer(&mut self, index: usize, line: Value, answer: &Value) {
        let id = answer["id"].as_str().unwrap().to_owned();
        if let Some((.., first_id)) = self.lines.iter().find(|(_, first_line, _)| *first_line == line) {
            return assert_eq!(id, *first_id, "the retry of message {index}");
        }
        let (message, live) = (&self.messages[index], self.list_live());
        let references = message.references.iter().filter(|_| ["Update", "Cancel"].contains(&message.message_type));
        let revised =
            BTreeSet::from_iter(references.copied().filter(|&other| self.messages[other].status == message.status));
        let ended = Vec::from_iter(revised.intersection(&live));
        let has_warning = |text: &str| answer["warnings"].to_string().contains(text);
        assert_eq!(
            has_warning("ends nothing"),
            message.message_type == "Cancel" && ended.is_empty(),
            "{index}: {answer}"
        );
        let is_stale = ["Alert", "Update"].contains(&message.message_type) && self.superseded.contains(&index);
        assert_eq!(has_warning("supersedes"), is_stale, "message {index}: {answer}");
        self.endings.extend(ended.into_iter().map(|other| (self.published_ids[other].clone(), id.clone())));
        self.superseded.extend(revised);
        self.published_ids.entry(index).or_insert(id.clone());
        self.lines.push((index, line, id));
    }

    /// Repeats the refused lines as a client does. Only a node that has restarted may refuse one.
    fn publish_lines(&mut self, node: &Node, mut lines: Vec<(usize, Value)>) {
        wait_until("the end of the batch", || {
            let values = Vec::from_iter(lines.iter().map(|(_, line)| line.clone()));
            for answer in post_batch(node, "queue=true&timeout_ms=50000", &values) {
                if answer["state"] != "saved" {
                    assert!(answer["error"]["code"] == "recovering" || answer["error"].is_null(), "{answer}");
                    break;
                }
                let (index, line) = lines.remove(0);
                self.apply_answer(index, line, &answer);
            }
            lines.is_empty()
        });
    }

    fn check_state(&self, node: &Node) {
        node.wait_for_status("/v1/state", 200);
        let parse_index = |entry: Delivery| {
            let text = String::from_utf8(entry.decode_payload().unwrap()).unwrap();
            text.split(['<', '>']).nth(4).unwrap().parse::<usize>().unwrap()
        };
        let mut indexes = Vec::from_iter(node.get("/v1/state").read_deliveries().map(parse_index));
        indexes.sort();
        assert_eq!(indexes, Vec::from_iter(self.list_live()));
    }

    fn check_filters(&self, node: &Node) {
        let records =
            BTreeMap::from_iter(node.get("/v1/deliveries").read_deliveries().map(|record| (record.id.clone(), record)));
        for (ended_id, revision_id) in &self.endings {
            let (ended, revision) = (&records[ended_id].attributes, &records[revision_id].attributes);
            let is_enclosed = revision.bbox.is_none_or(|bbox| ended.bbox.is_some_and(|other| bbox.contains(&other)));
            assert!(revision.priority >= ended.priority && is_enclosed, "{revision:?} ends {ended:?}");
        }
    }
}

fn run_threads(seed: u64) {
    let (mut network, mut model, rng) = (Network::start(4, |_| {}), Model::default(), &mut StdRng::seed_from_u64(seed));
    let mut backup = network.nodes[0].file_system.take_snapshot();
    for _ in 0..STEP_COUNT {
        let node = &mut network.nodes[0];
        if let fault @ 0..3 = rng.random_range(0..60) {
            // A later fault must not be the loss of what only this node has.
            let id = node.publish("marker");
            network.nodes.iter().for_each(|node| node.wait_for_delivery(&id));
            let node = &mut network.nodes[0];
            node.stop();
            match fault {
                0 => backup = node.file_system.take_snapshot(),
                1 => node.file_system.restore_snapshot(&backup),
                _ => node.file_system.remove_all_files(),
            }
            node.start();
        }
        let lines = (0..[1, 1, 3, 12][rng.random_range(0..4)]).map(|_| model.generate_line(rng)).collect();
        model.publish_lines(&network.nodes[0], lines);
        model.check_state(&network.nodes[0]);
    }
    network.nodes[1].wait_for_delivery(&network.nodes[0].publish("marker"));
    model.check_state(&network.nodes[1]);
    model.check_filters(&network.nodes[1]);
    assert!(model.endings.len() > STEP_COUNT / 2, "ending_count {}", model.endings.len());
}

#[test]
fn alert_ends_exactly_when_a_revision_references_it() {
    let seed_count = std::env::var("NUHAVEN_ALERT_SEED_COUNT").map_or(SEED_COUNT, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        run_threads(seed);
    }
}
