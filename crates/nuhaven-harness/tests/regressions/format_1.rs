//! Releases up to 0.6.0 signed some updates twice, in message format 1. Each of those stays one record.

use nuhaven_client::types::LogEnd;
use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{CarrierDraft, Content, Draft, Message};
use nuhaven_proto::storage::{DeliveryNotes, Record, Storage};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Seq, Slot};
use reqwest::blocking::RequestBuilder;

use crate::network::{Network, RequestExt};
use crate::prepared_log::{append_deliveries, read_records, sign_message, start_with_deliveries};
use crate::script::{HIGH_INCARNATION, Run, Script, TOTALITY_MS, check_cases, create_content};

const SENDER: usize = 1;
const WIPED: usize = 0;
const UPDATE: &str = "Route 9 is closed";

/// Removes the fields that format 2 has added, and signs the result.
fn convert_to_format_1(message: &Message, key: &NodeKey) -> Message {
    let mut bytes = [&message.bytes()[..154], &message.bytes()[175..]].concat();
    bytes[64] = 1;
    let id = Message::decode(bytes.clone().into()).unwrap().header().id();
    bytes[..64].copy_from_slice(&key.sign(&id.0));
    Message::decode(bytes.into()).unwrap()
}

/// The messages of [`SENDER`], in the order of their delivery, each with the message that it repeats.
#[derive(Default)]
struct History(Vec<(Message, Option<MessageId>)>);

impl History {
    /// Signs `content` in the chain `incarnation`, after `prev`.
    fn add_message(
        &mut self,
        run: &mut Run,
        (incarnation, prev): (u32, Option<MessageRef>),
        content: Content,
        original: Option<MessageRef>,
    ) -> MessageRef {
        let index = prev.filter(|prev| prev.slot.seq.incarnation() == incarnation).map_or(0, |prev| prev.slot.end());
        let slot = Slot { sender: MemberId(SENDER as u16), seq: Seq::new(1, incarnation, index) };
        let timestamp_micros = run.simulation.get_node_time(SENDER).unix_micros;
        let message = run.sign_draft(Draft { slot, prev, timestamp_micros, content, ..Draft::default() });
        let message = convert_to_format_1(&message, &run.simulation.scenario().derive_key(SENDER));
        self.0.push((message.clone(), original.map(|original| original.id)));
        message.header().reference()
    }

    /// Writes the messages into the log of every node, and then erases that of `wiped_node`.
    fn install(&self, run: &mut Run, wiped_node: usize) {
        let to_notes = |duplicate_of| DeliveryNotes { duplicate_of, ..DeliveryNotes::default() };
        let deliveries = Vec::from_iter(self.0.iter().map(|(message, original)| (message, to_notes(*original))));
        let (nodes, now_micros) = (run.list_honest_nodes(), run.simulation.get_node_time(SENDER).unix_micros);
        run.apply_operations(&[Kill], &nodes);
        nodes
            .iter()
            .for_each(|&node| append_deliveries(run.simulation.get_file_system(node).clone(), now_micros, &deliveries));
        run.apply_operations(&[Wipe], &[wiped_node]);
        run.apply_operations(&[Restart], &nodes);
        run.run_for(TOTALITY_MS);
    }
}

/// Asserts the keys of the messages that a client of `node` reads, and that none is `late`.
#[track_caller]
fn assert_records(run: &Run, node: usize, expected: &[&str]) {
    let records = Vec::from_iter(run.iter_deliveries(node).filter(|delivery| delivery.notes.duplicate_of.is_none()));
    let find_text = |key_hash| expected.iter().copied().find(|text| create_content(text, &[]).key_hash == key_hash);
    let texts =
        Vec::from_iter(records.iter().map(|record| find_text(record.header.key_hash()).unwrap_or("another key")));
    assert_eq!(texts, expected, "node {node}");
    assert!(records.iter().all(|record| !record.notes.is_late), "node {node}");
}

/// The sender had signed its pending updates three times, and only the second chain was delivered whole.
#[test]
fn wiped_node_gets_one_record_of_each_update_and_the_next_update_follows_all() {
    check_cases([WIPED, SENDER], |wiped_node| {
        let (mut run, mut history) = (Script::new(10).start_run(), History::default());
        let [closed, open] = ["closed", "open"].map(|text| create_content(text, &[]));
        let first = history.add_message(&mut run, (100_000, None), closed.clone(), None);
        let copy = history.add_message(&mut run, (200_000, None), closed.clone(), Some(first));
        history.add_message(&mut run, (200_000, Some(copy)), open.clone(), None);
        history.add_message(&mut run, (300_000, None), closed, Some(first));
        history.install(&mut run, wiped_node);
        run.publish_request(SENDER, create_content("next", &[])).unwrap();
        run.run_for(TOTALITY_MS);
        run.apply_operations(&[Wipe, Restart], &[2]);
        run.run_for(TOTALITY_MS);
        (0..10).for_each(|node| assert_records(&run, node, &["closed", "open", "next"]));
    });
}

#[test]
fn wiped_node_gets_one_record_of_a_reply_whose_copies_cite_different_copies() {
    let (mut run, mut history) = (Script::new(10).start_run(), History::default());
    let cited = history.add_message(&mut run, (100_000, None), create_content("closed", &[]), None);
    let reply = history.add_message(&mut run, (100_000, Some(cited)), create_content("detour", &[cited]), None);
    let cited_copy = history.add_message(&mut run, (200_000, None), create_content("closed", &[]), Some(cited));
    let reply_copy = history.add_message(
        &mut run,
        (200_000, Some(cited_copy)),
        create_content("detour", &[cited_copy]),
        Some(reply),
    );
    history.add_message(&mut run, (200_000, Some(reply_copy)), create_content("open", &[reply, reply_copy]), None);
    history.install(&mut run, WIPED);
    assert_records(&run, WIPED, &["closed", "detour", "open"]);
    assert!(run.iter_deliveries(WIPED).all(|delivery| delivery.notes.unverified_links == 0));
}

/// The key has expired before each of its later uses.
#[test]
fn wiped_node_gets_a_record_for_each_use_of_a_key() {
    check_cases(["closed", "other"], |second_payload| {
        let (mut run, mut history) = (Script::new(10).start_run(), History::default());
        let first = history.add_message(&mut run, (100_000, None), create_content("closed", &[]), None);
        run.run_for(TOTALITY_MS);
        let content = Content { payload: second_payload.into(), ..create_content("closed", &[]) };
        let second = history.add_message(&mut run, (100_000, Some(first)), content.clone(), None);
        history.add_message(&mut run, (200_000, Some(first)), content, Some(second));
        history.install(&mut run, WIPED);
        assert_records(&run, WIPED, &["closed", "closed"]);
    });
}

/// Before the upgrade, only node 0 has delivered a message of a Byzantine sender, and the others have discarded their echoes:
/// after a roster change, or for a later incarnation. The sender then carries a message of format 2 with the same `seq`.
#[test]
fn echo_that_an_earlier_release_has_discarded_gives_no_seq_a_second_id() {
    const HOSTILE: usize = 9;
    let cases = [100_000, HIGH_INCARNATION].map(|incarnation| [(incarnation, 1), (incarnation, 2)]);
    check_cases(cases.into_iter().flatten(), |(incarnation, roster_version)| {
        let mut run = Script::new(10).with_byzantine(HOSTILE..10, "silent").start_run();
        let (key, nodes) = (run.simulation.scenario().derive_key(HOSTILE), run.list_honest_nodes());
        let [first, second, later] =
            [(incarnation, "first"), (incarnation, "second"), (incarnation + 2, "later")].map(|(incarnation, text)| {
                let slot = Slot { sender: MemberId(HOSTILE as u16), seq: Seq::new(1, incarnation, 0) };
                run.sign_draft(Draft { slot, content: create_content(text, &[]), ..Draft::default() })
            });
        let [first, later] = [first, later].map(|message| convert_to_format_1(&message, &key));
        let mut rosters = vec![run.simulation.roster().clone()];
        if roster_version == 2 {
            run.change_roster(0);
            rosters.push(run.simulation.roster().clone());
        }
        run.run_for(TOTALITY_MS);
        let now_micros = run.simulation.get_node_time(0).unix_micros;
        run.apply_operations(&[Wipe], &nodes);
        for &node in &nodes {
            let file_system = run.simulation.get_file_system(node);
            let messages = [(node == 0).then_some(&first), (roster_version == 1).then_some(&later)];
            let deliveries =
                Vec::from_iter(messages.into_iter().flatten().map(|message| (message, DeliveryNotes::default())));
            append_deliveries(file_system.clone(), now_micros, &deliveries);
            let (mut writer, mut flusher, ..) =
                nuhaven_store::open(file_system.clone(), nuhaven_store::Config::new(rand::random())).unwrap();
            rosters.iter().for_each(|roster| writer.append(Record::Roster(&roster.encode())));
            writer.start_sync();
            flusher.flush_batches().unwrap();
        }
        // The second start finds no mark of the earlier release.
        for _ in 0..2 {
            run.apply_operations(&[Kill, Restart], &nodes);
            run.run_for(TOTALITY_MS);
        }
        for (term, is_renumbered) in [(HIGH_INCARNATION + 3, false), (HIGH_INCARNATION + 5, true)] {
            let draft =
                CarrierDraft { seq: Seq::new(roster_version, term, 0), prev: None, is_renumbered, original: &second };
            run.send_message(&draft.sign(&key).unwrap());
            run.run_for(TOTALITY_MS);
            let record = run.find_delivery(1, second.header().id());
            assert_eq!(record.map(|record| record.header.is_renumbered()), is_renumbered.then_some(true));
        }
    });
}

fn sign_copies(network: &Network) -> [Message; 2] {
    [1, 2].map(|incarnation| {
        let message = sign_message(network, 3, incarnation, create_content(UPDATE, &[]));
        convert_to_format_1(&message, &NodeKey::from_seed(network.spec.derive_key_seed(3)))
    })
}

fn list_with_alias<'a>(first: &'a Message, second: &'a Message) -> [(&'a Message, DeliveryNotes); 2] {
    let alias_notes = DeliveryNotes { duplicate_of: Some(first.header().id()), ..DeliveryNotes::default() };
    [(first, DeliveryNotes::default()), (second, alias_notes)]
}

fn count_payloads(request: RequestBuilder) -> usize {
    read_records(request).iter().filter(|record| record["payload"].is_string()).count()
}

#[test]
fn api_streams_one_payload_for_two_copies_and_resolves_both_ids() {
    let mut network = Network::create(4, |_| {});
    let [first, second] = sign_copies(&network);
    let node = &mut network.nodes[0];
    start_with_deliveries(node, &list_with_alias(&first, &second));
    for copy in [&first, &second] {
        let path = format!("/v1/messages/{}", copy.header().id());
        node.get(&path).expect_status(200);
        assert_eq!(node.get(&format!("{path}/payload")).expect_status(200).text().unwrap(), UPDATE);
    }
    assert_eq!(count_payloads(node.get("/v1/deliveries")), 1, "records with a payload");
}

#[test]
fn api_failover_between_opposite_copy_orders_yields_one_payload() {
    let mut network = Network::create(4, |_| {});
    let [first, second] = sign_copies(&network);
    start_with_deliveries(&mut network.nodes[0], &list_with_alias(&first, &second));
    start_with_deliveries(&mut network.nodes[1], &list_with_alias(&second, &first));
    // The client has read none, one or both of the records of node 0.
    let payload_counts = [2, 1, 0].map(|unread_count| {
        let position: LogEnd =
            network.nodes[0].get(&format!("/v1/checkpoint?provisional=true&last={unread_count}")).expect_json(200);
        count_payloads(network.nodes[1].resume(&position.checkpoint, ""))
    });
    assert_eq!(payload_counts, [1, 0, 0]);
}
