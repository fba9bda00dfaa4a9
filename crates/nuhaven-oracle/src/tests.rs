//! Each mutation alters a correct history, and must violate exactly the listed promises.

use std::time::Duration;

use ed25519_zebra::{SigningKey, VerificationKeyBytes};

use crate::Promise::*;
use crate::*;

const NODE_COUNT: usize = 10;
const BYZANTINE: usize = 9;
/// The node whose log a mutation alters.
const READER: usize = 5;
/// Indexes of the updates and of their lines. Node 0 sends the first and the last, and node 1 the reply to the first.
const FIRST: usize = 0;
const REPLY: usize = 1;
const SECOND: usize = 2;

#[derive(Clone)]
enum Line {
    Record(Message, Marks),
    Gap(Message),
}

#[derive(Clone)]
struct Fixture {
    schedule: Schedule,
    messages: [Message; 3],
    /// Everything but the logs.
    nodes: Vec<NodeHistory>,
    /// Times in milliseconds.
    logs: Vec<Vec<(u64, Line)>>,
    /// The first stream reports a gap over this `seq` of node 0.
    skipped_seq: Option<Seq>,
    /// The node, the messages and the outcome of each stream of one subscriber, from 30 s on.
    streams: Vec<(usize, Vec<usize>, StreamOutcome)>,
    urgent_updates: Vec<usize>,
    subject_updates: std::collections::HashMap<u32, SubjectUpdate>,
    /// How many gaps of [`READER`] stand for what it had pruned before its client started.
    pruned_gap_count: usize,
    end_ms: u64,
}

fn to_time(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn create_key(node: usize) -> SigningKey {
    SigningKey::from([node as u8; 32])
}

fn create_roster(nodes: impl IntoIterator<Item = usize>) -> Roster {
    nodes.into_iter().map(|node| Some(VerificationKeyBytes::from(&create_key(node)).into())).collect()
}

fn sign_message(id: u8, sender: usize, origin_seq: Seq, update: Option<u32>) -> Message {
    let (id, links) = (Id([id; 32]), Vec::new());
    let signature = create_key(sender).sign(&id.0).into();
    Message { id, sender, origin_seq, prev: None, links, timestamp_micros: 0, size: 10, update, signature }
}

fn create_subject_update(update: usize, is_cancel: bool, expires_micros: Option<u64>) -> (u32, SubjectUpdate) {
    (update as u32, SubjectUpdate { id: update.to_string(), subject: "road".into(), is_cancel, expires_micros })
}

fn to_record(message: &Message) -> Line {
    Line::Record(message.clone(), Marks::default())
}

impl Fixture {
    /// Nine honest nodes deliver three updates at 100, 200 and 300 ms.
    fn new() -> Self {
        let first = sign_message(1, 0, Seq::new(1, 5, 0), Some(0));
        let reply = Message { links: vec![first.id], ..sign_message(2, 1, Seq::new(1, 5, 0), Some(1)) };
        let second = Message { prev: Some(first.id), ..sign_message(3, 0, Seq::new(1, 5, 1), Some(2)) };
        let messages = [first, reply, second];
        let schedule = Schedule {
            is_honest: (0..NODE_COUNT).map(|node| node != BYZANTINE).collect(),
            downlink_speeds: vec![1 << 20; NODE_COUNT],
            first_roster: create_roster(0..NODE_COUNT),
            updates: messages.iter().map(|item| Update { at: Duration::ZERO, sender: item.sender, size: 10 }).collect(),
            ..Schedule::default()
        };
        let log = Vec::from_iter([100, 200, 300].into_iter().zip(messages.iter().map(to_record)));
        let nodes = (0..BYZANTINE).map(NodeHistory::new).collect();
        let mut fixture = Self {
            schedule,
            messages,
            nodes,
            logs: vec![log; BYZANTINE],
            skipped_seq: None,
            streams: Vec::new(),
            urgent_updates: Vec::new(),
            subject_updates: Default::default(),
            pruned_gap_count: 0,
            end_ms: 120_000,
        };
        for (update, at) in [(FIRST, 10), (REPLY, 110), (SECOND, 120)] {
            fixture.add_response(update, at, Response::Pending(fixture.messages[update].id));
        }
        fixture
    }

    fn add_response(&mut self, update: usize, at_ms: u64, response: Response) {
        let (message, start, end) = (&self.messages[update], to_time(at_ms), to_time(at_ms + 1));
        let exchange = Exchange { update: update as u32, links: Some(message.links.clone()), start, end, response };
        self.nodes[message.sender].exchanges.push(exchange);
    }

    fn add_events(&mut self, at_ms: u64, events: impl IntoIterator<Item = Event>) {
        self.schedule.events.extend(events.into_iter().map(|event| (to_time(at_ms), event)));
    }

    fn revoke_members(&mut self, at_ms: u64, nodes: &[usize]) {
        let mut roster = create_roster(0..NODE_COUNT);
        nodes.iter().for_each(|node| roster.keys[*node] = None);
        self.add_events(at_ms, [Event::SignRoster(roster), Event::ApplyRoster(READER)]);
    }

    fn deliver_everywhere(&mut self, message: &Message, marks: Marks) {
        self.logs.iter_mut().for_each(|log| log.push((400, Line::Record(message.clone(), marks.clone()))));
    }

    fn alter_everywhere(&mut self, line: usize, alter: fn(&mut Message)) {
        (0..BYZANTINE).for_each(|node| alter(self.get_record(node, line).0));
    }

    fn get_record(&mut self, node: usize, line: usize) -> (&mut Message, &mut Marks) {
        let Line::Record(message, marks) = &mut self.logs[node][line].1 else { panic!("line {line} is a gap") };
        (message, marks)
    }

    /// Node 0 loses its disk, and its client's retry of the last update is signed again, without `prev`.
    fn add_fork(&mut self, other_losses: &[usize]) {
        self.add_events(350, [&[0], other_losses].concat().into_iter().map(Event::LoseDisk));
        let copy = sign_message(4, 0, Seq::new(1, 3, 0), Some(SECOND as u32));
        self.add_response(SECOND, 360, Response::Pending(copy.id));
        self.deliver_everywhere(&copy, Marks { is_late: true, ..Marks::default() });
    }

    /// [`READER`] is offline until 20 s, and then reports a gap for the first update.
    fn add_gap(&mut self) {
        self.schedule.is_pruning = true;
        self.add_events(50, [Event::Suspend(vec![READER])]);
        self.add_events(20_000, [Event::Resume(vec![READER])]);
        self.logs[READER].iter_mut().for_each(|(at, _)| *at = 29_000);
        self.logs[READER][FIRST].1 = Line::Gap(self.messages[FIRST].clone());
        self.get_record(READER, REPLY).1.unverified_links = vec![self.messages[FIRST].id];
    }

    fn retain_from(&mut self, node: usize, message: usize) {
        self.nodes[node].oldest_retained.push((to_time(60_000), self.messages[message].id));
    }

    fn build_history(&self) -> History {
        let mut history = History { nodes: self.nodes.clone(), end: to_time(self.end_ms), ..History::default() };
        history.nodes[READER].log.pruned_gap_count = self.pruned_gap_count;
        history.subject_updates = self.subject_updates.clone();
        history.urgent_updates.extend(self.urgent_updates.iter().map(|update| *update as u32));
        for (node, lines) in history.nodes.iter_mut().zip(&self.logs) {
            for (at, line) in lines.clone() {
                match line {
                    Line::Record(item, marks) => {
                        node.log.record_delivery(to_time(at), history.catalog.intern(item), marks)
                    }
                    Line::Gap(item) => node.log.record_gap(to_time(at), item.sender, item.origin_seq, item.origin_seq),
                }
            }
        }
        let mut subscriber = Subscriber::default();
        if let Some(seq) = self.skipped_seq {
            subscriber.log.record_gap(to_time(30_000), 0, seq, seq);
        }
        for (at, (node, messages, outcome)) in (30_000..).map(to_time).zip(self.streams.clone()) {
            for message in messages.into_iter().map(|index| self.messages[index].clone()) {
                subscriber.log.record_delivery(at, history.catalog.intern(message), Marks::default());
            }
            subscriber.streams.push(Stream {
                node,
                start: at,
                end: at,
                end_position: subscriber.log.deliveries.len(),
                end_gap_count: subscriber.log.gaps.len(),
                outcome,
            });
        }
        history.subscribers.push(subscriber);
        history
    }

    #[track_caller]
    fn assert_mutation(&self, expected: &[Promise], mutate: impl FnOnce(&mut Self)) -> Verdict {
        let mut fixture = self.clone();
        mutate(&mut fixture);
        let verdict = check_history(&fixture.schedule, &fixture.build_history());
        let actual = Vec::from_iter(verdict.violations.counts.keys().copied());
        assert_eq!(actual, expected, "{:#?}", verdict.violations.examples);
        verdict
    }
}

#[test]
fn id_names_one_signed_and_requested_content() {
    let fixture = Fixture::new();
    fixture.assert_mutation(&[], |_| {});
    fixture.assert_mutation(&[Authenticity], |run| run.alter_everywhere(REPLY, |message| message.size += 1));
    fixture.assert_mutation(&[Authenticity], |run| run.alter_everywhere(REPLY, |message| message.links.clear()));
    fixture.assert_mutation(&[Authenticity], |run| run.alter_everywhere(REPLY, |message| message.signature[0] ^= 1));
    fixture.assert_mutation(&[Authenticity, Totality], |run| run.get_record(READER, REPLY).0.timestamp_micros = 1);
    fixture.assert_mutation(&[Authenticity], |run| run.nodes[1].exchanges[0].response = Response::Refused);
    fixture.assert_mutation(&[Authenticity], |run| run.nodes[READER].accused = vec![0]);
    fixture.assert_mutation(&[], |run| run.nodes[READER].accused = vec![BYZANTINE]);
    for (sender, version, expected) in
        [(2, 1, &[Authenticity][..]), (BYZANTINE, 1, &[]), (BYZANTINE, 2, &[Authenticity])]
    {
        let message = sign_message(7, sender, Seq::new(version, 1, 0), None);
        fixture.assert_mutation(expected, |run| run.deliver_everywhere(&message, Marks::default()));
    }
}

#[test]
fn seq_names_one_id() {
    let mut fixture = Fixture::new();
    let [first, second] = [7, 8].map(|id| sign_message(id, BYZANTINE, Seq::new(1, 1, 0), None));
    let renumbered = Marks { renumbered_seq: Some(Seq::new(2, 2, 0)), ..Marks::default() };
    fixture.deliver_everywhere(&first, Marks::default());
    fixture.assert_mutation(&[Consistency], |run| run.deliver_everywhere(&second, Marks::default()));
    fixture.assert_mutation(&[Consistency], |run| run.deliver_everywhere(&second, renumbered.clone()));
    fixture.assert_mutation(&[Consistency], |run| *run.get_record(READER, SECOND).1 = renumbered.clone());
    fixture.assert_mutation(&[Consistency], |run| {
        let sign =
            |id| SignedMessage { at: Duration::ZERO, seq: Seq(1), id: Id([id; 32]), update: None, carried_id: None };
        run.nodes[0].signed_messages = vec![sign(1), sign(2)];
    });

    // After a steep step, only an untrusted key can reuse an `origin_seq`, and only under another `seq`.
    fixture.revoke_members(60_000, &[6, 7, 8]);
    fixture.assert_mutation(&[], |run| *run.get_record(READER, SECOND).1 = renumbered.clone());
    fixture.assert_mutation(&[Consistency], |run| {
        run.get_record(READER, SECOND).1.renumbered_seq = Some(Seq::new(1, 6, 0))
    });
    fixture.assert_mutation(&[], |run| run.deliver_everywhere(&second, renumbered.clone()));
    fixture.assert_mutation(&[Consistency], |run| run.deliver_everywhere(&second, Marks::default()));
}

#[test]
fn reader_gets_each_update_once() {
    let fixture = Fixture::new();
    fixture.assert_mutation(&[NoDuplicates], |run| run.logs[READER].push((400, to_record(&run.messages[FIRST]))));
    fixture.assert_mutation(&[NoDuplicates], |run| run.get_record(READER, SECOND).1.is_alias = true);
    fixture.assert_mutation(&[NoDuplicates], |run| {
        let copy = Message { prev: Some(run.messages[SECOND].id), ..sign_message(4, 0, Seq::new(1, 7, 0), Some(2)) };
        run.deliver_everywhere(&copy, Marks::default());
    });
    fixture.assert_mutation(&[NoDuplicates], |run| {
        let sign = |id| SignedMessage {
            at: Duration::ZERO,
            seq: Seq(id),
            id: Id([id as u8; 32]),
            update: Some(0),
            carried_id: None,
        };
        run.nodes[0].signed_messages = vec![sign(1), sign(2)];
    });
}

#[test]
fn dependencies_precede_their_message() {
    let mut fixture = Fixture::new();
    fixture.assert_mutation(&[CausalOrder], |run| run.logs[READER].swap(FIRST, REPLY));
    fixture.assert_mutation(&[CausalOrder, NoReordering], |run| run.logs[READER].rotate_right(1));
    fixture.add_gap();
    fixture.assert_mutation(&[], |_| {});
    fixture.assert_mutation(&[CausalOrder], |run| run.logs[READER].swap(FIRST, REPLY));
    fixture.assert_mutation(&[CausalOrder], |run| run.get_record(READER, REPLY).1.unverified_links.clear());
    fixture.pruned_gap_count = 1;
    fixture.assert_mutation(&[], |run| run.get_record(READER, REPLY).1.unverified_links.clear());
}

#[test]
fn gap_over_a_carrier_covers_no_update() {
    let mut fixture = Fixture::new();
    let (seq, carried_id) = (Seq::new(2, 1 << 31, 0), Some(fixture.messages[FIRST].id));
    let carrier = SignedMessage { at: to_time(50), seq, id: Id([7; 32]), update: None, carried_id };
    fixture.nodes[0].signed_messages.push(carrier);
    fixture.add_gap();
    fixture.skipped_seq = Some(fixture.messages[FIRST].origin_seq);
    fixture.streams = vec![(0, vec![REPLY, SECOND], StreamOutcome::Interrupted)];
    fixture.retain_from(0, REPLY);
    fixture.assert_mutation(&[], |_| {});
    fixture.assert_mutation(&[CausalOrder, Checkpoints], |run| run.skipped_seq = Some(seq));
    let carrier_gap = Line::Gap(sign_message(7, 0, seq, None));
    fixture.assert_mutation(&[Totality, CausalOrder], |run| run.logs[READER][FIRST].1 = carrier_gap.clone());
}

#[test]
fn sender_has_one_chain_in_the_order_of_acceptance() {
    let fixture = Fixture::new();
    fixture.assert_mutation(&[NoReordering], |run| run.alter_everywhere(SECOND, |message| message.prev = None));
    fixture.assert_mutation(&[NoReordering], |run| run.get_record(READER, SECOND).1.is_late = true);
    let delay_first_request = |run: &mut Fixture, start_ms| {
        (run.nodes[0].exchanges[0].start, run.nodes[0].exchanges[0].end) = (to_time(start_ms), to_time(130));
        run.nodes[0].exchanges.swap(0, 1);
    };
    fixture.assert_mutation(&[NoReordering], |run| delay_first_request(run, 125));
    fixture.assert_mutation(&[], |run| delay_first_request(run, 115));
    for (urgent_updates, updates_with_subject, expected) in [
        (&[FIRST][..], &[SECOND][..], &[][..]),
        (&[SECOND], &[], &[NoReordering]),
        (&[FIRST, SECOND], &[], &[NoReordering]),
        (&[FIRST], &[FIRST, SECOND], &[NoReordering]),
    ] {
        fixture.assert_mutation(expected, |run| {
            delay_first_request(run, 125);
            run.urgent_updates = urgent_updates.into();
            run.subject_updates
                .extend(updates_with_subject.iter().map(|update| create_subject_update(*update, false, None)));
        });
    }
}

#[test]
fn disk_loss_permits_a_marked_fork_only_outside_limit_1() {
    let mut fixture = Fixture::new();
    fixture.assert_mutation(&[NoDuplicates, NoReordering], |run| run.add_fork(&[]));
    fixture.add_fork(&[1]);
    assert_eq!(fixture.assert_mutation(&[], |_| {}).exceeded_limits, [1]);
    fixture.assert_mutation(&[NoReordering], |run| run.get_record(READER, 3).1.is_late = false);
    fixture.assert_mutation(&[NoReordering], |run| run.get_record(READER, SECOND).1.is_late = true);
    // All nodes have caught up between the two losses.
    fixture.assert_mutation(&[NoDuplicates, NoReordering], |run| run.schedule.events[1].0 = to_time(5350));
}

#[test]
fn responses_agree_with_each_other_and_with_the_log() {
    let mut fixture = Fixture::new();
    let [first_id, _, id] = fixture.messages.clone().map(|message| message.id);
    let failure = Response::Failed(Failure::OutcomeUnknown);
    fixture.assert_mutation(&[Idempotency], |run| run.add_response(SECOND, 200, Response::Pending(Id([7; 32]))));
    fixture.assert_mutation(&[Idempotency], |run| run.nodes[0].exchanges[1].response = Response::Saved(first_id));
    fixture.assert_mutation(&[Liveness], |run| run.add_response(SECOND, 200, failure));
    fixture.add_response(SECOND, 300, Response::Saved(id));
    fixture.assert_mutation(&[Idempotency], |run| run.add_response(SECOND, 400, Response::Pending(id)));
    fixture.assert_mutation(&[Idempotency, Liveness], |run| run.add_response(SECOND, 400, failure));
    fixture.assert_mutation(&[Durability], |run| run.logs.iter_mut().for_each(|log| log.truncate(SECOND)));
    fixture.assert_mutation(&[Durability], |run| run.logs[0].truncate(SECOND));
    fixture.add_events(350, [Event::LoseDisk(0)]);
    fixture.assert_mutation(&[], |run| run.add_response(SECOND, 400, failure));
    fixture.assert_mutation(&[], |run| run.add_response(SECOND, 400, Response::Pending(Id([7; 32]))));
    fixture
        .assert_mutation(&[Durability, Idempotency], |run| run.add_response(SECOND, 400, Response::Saved(Id([7; 32]))));
}

#[test]
fn accepted_update_is_delivered_unless_its_node_or_disk_is_gone() {
    let mut fixture = Fixture::new();
    fixture.logs.iter_mut().for_each(|log| log.truncate(SECOND));
    fixture.assert_mutation(&[Liveness], |_| {});
    fixture.assert_mutation(&[], |run| run.add_events(130, [Event::Suspend(vec![0])]));
    fixture.assert_mutation(&[], |run| run.add_events(130, [Event::LoseDisk(0)]));
    fixture.assert_mutation(&[Liveness], |run| run.add_events(115, [Event::LoseDisk(0)]));
}

#[test]
fn accepted_update_is_delivered_within_the_publish_limit() {
    let mut fixture = Fixture::new();
    fixture.assert_mutation(&[], |run| run.schedule.publish_limit = Some(to_time(180)));
    fixture.schedule.publish_limit = Some(to_time(179));
    fixture.assert_mutation(&[Latency], |_| {});
    fixture.assert_mutation(&[], |run| run.add_events(200, [Event::Suspend(vec![0]), Event::Resume(vec![0])]));
}

#[test]
fn update_reaches_unaffected_nodes_within_two_seconds_at_p99() {
    let mut fixture = Fixture::new();
    fixture.schedule.publish_limit = Some(to_time(7000));
    fixture.assert_mutation(&[], |run| run.logs[READER][SECOND].0 = 2120);
    fixture.logs[READER][SECOND].0 = 2121;
    fixture.assert_mutation(&[Latency], |_| {});
    for (node, expected) in [(READER, &[][..]), (0, &[]), (1, &[Latency])] {
        let outage = [Event::Suspend(vec![node]), Event::Resume(vec![node])];
        fixture.assert_mutation(expected, |run| run.add_events(200, outage));
    }
}

#[test]
fn reachable_node_delivers_within_the_time_limit() {
    let mut fixture = Fixture::new();
    fixture.assert_mutation(&[Totality], |run| run.logs[READER].truncate(SECOND));
    fixture.assert_mutation(&[], |run| run.logs[READER][SECOND].0 = 5300);
    fixture.assert_mutation(&[TotalityTime], |run| run.logs[READER][SECOND].0 = 5301);
    fixture.assert_mutation(&[Totality], |run| {
        run.nodes[READER].log.opened_at = to_time(60_000);
        run.logs[READER].clear();
    });
    let cut_links = |peers: std::ops::Range<usize>| Event::CutLinks(peers.map(|peer| (peer, READER)).collect());
    fixture.logs[READER][SECOND].0 = 25_000;
    for (outage, expected) in
        [(Event::Partition(vec![READER]), &[][..]), (cut_links(0..3), &[]), (cut_links(0..2), &[TotalityTime])]
    {
        fixture.assert_mutation(expected, |run| {
            run.add_events(250, [outage]);
            run.add_events(20_000, [Event::Heal, cut_links(0..0)]);
        });
    }
    fixture.add_events(50, [Event::Suspend(vec![READER])]);
    fixture.add_events(19_000, [Event::Resume(vec![READER])]);
    fixture.assert_mutation(&[TotalityTime], |_| {});
    // At this speed, the 10 bytes of backlog need about 7 s.
    fixture.assert_mutation(&[], |run| {
        run.schedule.downlink_speeds[READER] = 2;
        run.schedule.duration = to_time(60_000);
    });
}

#[test]
fn quorum_follows_the_applied_roster() {
    let mut fixture = Fixture::new();
    fixture.add_events(1000, [Event::Suspend(vec![6, 7, 8])]);
    fixture.revoke_members(2000, &[6, 7, 8]);
    fixture.schedule.events[2].0 = to_time(3000);
    let outages = Reachability::new(&fixture.schedule).outages;
    assert_eq!(outages[0], [Outage { start: to_time(1000), end: to_time(3000) }]);
    assert_eq!(outages[6], [Outage { start: to_time(1000), end: NEVER }]);
}

#[test]
fn update_of_a_revoked_sender_may_be_stranded_only_outside_limit_2() {
    let mut fixture = Fixture::new();
    fixture.logs[READER].truncate(SECOND);
    fixture.assert_mutation(&[Totality], |run| run.revoke_members(350, &[0]));
    assert_eq!(fixture.assert_mutation(&[], |run| run.revoke_members(350, &[0, 2, 3, 4])).exceeded_limits, [2]);
    fixture.assert_mutation(&[Totality], |run| run.revoke_members(350, &[1, 2, 3, 4]));
    fixture.assert_mutation(&[Totality], |run| run.revoke_members(5350, &[0, 2, 3, 4]));
}

#[test]
fn gap_covers_only_what_no_reachable_member_retains() {
    let mut fixture = Fixture::new();
    fixture.add_gap();
    fixture.assert_mutation(&[TotalityTime, Gaps], |run| run.schedule.is_pruning = false);
    fixture.assert_mutation(&[TotalityTime], |run| run.logs[READER].iter_mut().for_each(|(at, _)| *at = 30_001));
    fixture
        .assert_mutation(&[NoReordering], |run| run.logs[READER].insert(1, (29_000, to_record(&run.messages[FIRST]))));
    fixture.assert_mutation(&[Gaps], |run| run.logs[READER].insert(0, (29_000, to_record(&run.messages[FIRST]))));
    fixture.assert_mutation(&[], |run| run.retain_from(3, REPLY));
    fixture.retain_from(3, FIRST);
    fixture.assert_mutation(&[Gaps], |_| {});
    for (return_ms, expected) in [(24_000, &[Gaps][..]), (24_001, &[])] {
        fixture.assert_mutation(expected, |run| {
            run.add_events(20_000, [Event::Suspend(vec![3])]);
            run.add_events(return_ms, [Event::Resume(vec![3])]);
        });
    }
}

#[test]
fn wait_for_a_gap_includes_the_time_before_a_pause_but_not_before_a_restart() {
    let create_fixture = |holder_return_ms, is_pause: bool| {
        let mut fixture = Fixture::new();
        fixture.add_gap();
        fixture.retain_from(0, FIRST);
        fixture.add_events(21_000, [Event::Suspend(vec![0])]);
        fixture.add_events(holder_return_ms, [Event::Resume(vec![0])]);
        fixture.add_events(28_000, [Event::Suspend(vec![READER])]);
        fixture.add_events(28_900, [Event::Resume(vec![READER])]);
        fixture.add_events(28_900, is_pause.then_some(Event::KeepProcess(READER)));
        fixture
    };
    create_fixture(28_000, true).assert_mutation(&[], |_| {});
    create_fixture(28_000, false).assert_mutation(&[Gaps], |_| {});
    create_fixture(24_000, true).assert_mutation(&[Gaps], |_| {});
}

#[test]
fn stream_from_a_checkpoint_is_the_log_without_the_received_records() {
    use StreamOutcome::*;
    let mut fixture = Fixture::new();
    fixture.logs[READER].swap(REPLY, SECOND);
    fixture.streams = vec![(0, vec![FIRST], Interrupted), (READER, vec![SECOND, REPLY], Complete)];
    fixture.assert_mutation(&[], |_| {});
    fixture.assert_mutation(&[Checkpoints], |run| run.streams[1].1 = vec![REPLY]);
    fixture.assert_mutation(&[Checkpoints], |run| run.streams[1].1 = vec![SECOND]);
    fixture.assert_mutation(&[NoDuplicates], |run| run.streams[1].1 = vec![FIRST, SECOND, REPLY]);
    fixture.streams[1] = (READER, Vec::new(), Pruned);
    fixture.assert_mutation(&[Checkpoints], |_| {});
    fixture.schedule.is_pruning = true;
    fixture.assert_mutation(&[], |run| run.retain_from(READER, REPLY));
    fixture.assert_mutation(&[Checkpoints], |run| run.retain_from(READER, SECOND));
    fixture.skipped_seq = Some(fixture.messages[FIRST].origin_seq);
    fixture.streams = vec![(READER, vec![SECOND], Interrupted)];
    fixture.assert_mutation(&[], |run| run.retain_from(READER, SECOND));
    fixture.assert_mutation(&[Checkpoints], |run| run.retain_from(READER, FIRST));
}

#[test]
fn stranded_update_excuses_only_the_senders_that_depend_on_it() {
    let mut fixture = Fixture::new();
    fixture.logs[READER].truncate(SECOND);
    fixture.revoke_members(350, &[0, 2, 3, 4]);
    let add_pending_update = |run: &mut Fixture, links: Vec<Id>| {
        run.schedule.updates.push(Update { at: Duration::ZERO, sender: 6, size: 10 });
        let (start, end, response) = (to_time(400), to_time(401), Response::Pending(Id([7; 32])));
        run.nodes[6].exchanges.push(Exchange { update: 3, links: Some(links), start, end, response });
    };
    fixture.assert_mutation(&[Liveness], |run| add_pending_update(run, vec![run.messages[SECOND].id]));
    fixture.end_ms = 90_000;
    fixture.assert_mutation(&[], |run| add_pending_update(run, vec![run.messages[SECOND].id]));
    fixture.assert_mutation(&[Liveness], |run| add_pending_update(run, vec![run.messages[FIRST].id]));
}

#[test]
fn limit_2_excuses_nothing_before_its_period() {
    let mut fixture = Fixture::new();
    fixture.logs[READER][SECOND].1 = Line::Gap(fixture.messages[SECOND].clone());
    fixture.add_response(REPLY, 150, Response::Failed(Failure::UnknownLink));
    fixture.assert_mutation(&[], |run| run.revoke_members(350, &[0, 2, 3, 4]));
    fixture.assert_mutation(&[Gaps, Liveness], |run| run.revoke_members(60_000, &[0, 2, 3, 4]));
}

#[test]
fn long_run_permits_a_fork_only_outside_limit_2() {
    let mut fixture = Fixture::new();
    fixture.end_ms = 700_000;
    fixture.alter_everywhere(SECOND, |message| message.prev = None);
    assert_eq!(fixture.assert_mutation(&[], |run| run.revoke_members(350, &[2, 3, 4, 6])).exceeded_limits, [2]);
    // Growth may strand updates too, but their honest senders remain and carry them.
    fixture.schedule.is_honest[BYZANTINE] = true;
    let verdict = fixture.assert_mutation(&[NoReordering], |run| {
        run.add_events(350, [Event::SignRoster(create_roster(0..NODE_COUNT + 20)), Event::ApplyRoster(READER)]);
        run.schedule.is_honest.resize(NODE_COUNT + 20, true);
    });
    assert_eq!(verdict.exceeded_limits, [0; 0]);
}

#[test]
fn no_gap_permits_a_late_record() {
    let mut fixture = Fixture::new();
    fixture.add_gap();
    fixture.revoke_members(60_000, &[]);
    fixture.get_record(READER, SECOND).1.is_late = true;
    fixture.assert_mutation(&[NoReordering], |_| {});
    let carrier = sign_message(7, 0, Seq::new(2, 1 << 31, 0), None);
    fixture.assert_mutation(&[NoReordering], |run| run.logs[READER].insert(1, (29_000, Line::Gap(carrier))));
}

#[test]
fn pruning_excuses_only_an_expired_key_or_a_pruned_link() {
    let mut fixture = Fixture::new();
    fixture.schedule.is_pruning = true;
    let [unknown_outcome, unknown_link] = [Failure::OutcomeUnknown, Failure::UnknownLink].map(Response::Failed);
    fixture.assert_mutation(&[], |run| run.add_response(REPLY, 150, unknown_link));
    fixture.assert_mutation(&[Liveness], |run| run.add_response(SECOND, 150, unknown_link));
    fixture.assert_mutation(&[Liveness], |run| run.nodes[1].exchanges[0].response = unknown_outcome);
    fixture.add_response(REPLY, 300, Response::Saved(fixture.messages[REPLY].id));
    fixture.assert_mutation(&[], |run| run.add_response(REPLY, 400, unknown_outcome));
    fixture.assert_mutation(&[Idempotency], |run| run.add_response(REPLY, 400, unknown_link));
}

#[test]
fn node_that_claims_to_be_current_has_what_was_stable_five_seconds_earlier() {
    let mut fixture = Fixture::new();
    fixture.add_gap();
    for (start_ms, end_ms, expected) in
        [(0, 5100, &[][..]), (0, 5101, &[Freshness]), (28_999, 30_000, &[Freshness]), (29_000, 30_000, &[])]
    {
        let interval = to_time(start_ms)..to_time(end_ms);
        fixture.assert_mutation(expected, |run| run.nodes[READER].log.record_current_interval(interval.clone()));
    }
}

#[test]
fn state_is_the_fold_of_what_the_log_covers_or_names_the_sender() {
    let mut fixture = Fixture::new();
    fixture.add_gap();
    fixture.subject_updates =
        [create_subject_update(FIRST, false, Some(10)), create_subject_update(SECOND, true, None)].into();
    let after_gap = StateAnswer { gap_count: 1, roster_version: 1, ..StateAnswer::default() };
    let with_entry = StateAnswer { entry_ids: vec![fixture.messages[FIRST].id], ..after_gap.clone() };
    let check_answer = |fixture: &Fixture, expected: &[Promise], answer: StateAnswer| {
        fixture.assert_mutation(expected, |run| run.nodes[READER].log.state_answers.push(answer.clone()));
    };
    check_answer(&fixture, &[], with_entry.clone());
    check_answer(&fixture, &[CurrentState], StateAnswer { delivery_count: 2, ..with_entry.clone() });
    check_answer(&fixture, &[CurrentState], StateAnswer { unix_micros: 10, ..with_entry.clone() });
    check_answer(&fixture, &[CurrentState], StateAnswer { entry_ids: vec![Id([9; 32])], ..after_gap.clone() });
    fixture.subject_updates.remove(&(SECOND as u32));
    check_answer(&fixture, &[CurrentState], after_gap.clone());
    check_answer(&fixture, &[], StateAnswer { incomplete_senders: vec![0], ..after_gap.clone() });
    check_answer(&fixture, &[], StateAnswer { correct_unix_micros: 10, ..after_gap });
    for (sender, expected) in [(0, &[CurrentState][..]), (BYZANTINE, &[])] {
        let answer = StateAnswer { incomplete_senders: vec![sender], roster_version: 1, ..StateAnswer::default() };
        check_answer(&Fixture::new(), expected, answer);
    }
    let mut returning = Fixture::new();
    returning.add_events(10_000, [Event::Suspend(vec![READER])]);
    returning.add_events(20_000, [Event::Resume(vec![READER])]);
    for (at_ms, expected) in [(25_900, &[][..]), (26_100, &[CurrentState])] {
        let answer = StateAnswer { at: to_time(at_ms), incomplete_senders: vec![0], ..StateAnswer::default() };
        check_answer(&returning, expected, StateAnswer { roster_version: 1, ..answer });
    }
    fixture.revoke_members(60_000, &[0]);
    check_answer(&fixture, &[CurrentState], StateAnswer { roster_version: 2, ..with_entry });
}

#[test]
fn node_finds_what_it_has_not_pruned() {
    let mut fixture = Fixture::new();
    fixture.nodes[READER].missing_ids.push((to_time(1000), fixture.messages[REPLY].id));
    fixture.assert_mutation(&[Durability], |_| {});
    fixture.schedule.is_pruning = true;
    fixture.assert_mutation(&[Durability], |run| run.retain_from(READER, REPLY));
    fixture.assert_mutation(&[], |run| run.retain_from(READER, SECOND));
}

#[test]
fn node_answers_and_is_ready_within_the_time_limit_of_its_return() {
    let mut fixture = Fixture::new();
    fixture.add_events(10_000, [Event::Suspend(vec![READER])]);
    fixture.add_events(20_000, [Event::Resume(vec![READER])]);
    for (outcome, promise) in [(ProbeOutcome::Unready, TotalityTime), (ProbeOutcome::NoAnswer, Liveness)] {
        for (last_ms, expected) in [(24_999, &[][..]), (25_001, &[promise])] {
            let probes = [15_000, last_ms].map(to_time).map(|at| Probe { start: at, end: at, outcome });
            fixture.assert_mutation(expected, |run| run.nodes[READER].probes = probes.to_vec());
        }
    }
}

#[test]
fn roster_spreads_only_over_a_connection_that_lasts() {
    for (pause_ms, expected_end_ms) in [(1999, 20_000), (2000, 1000)] {
        let mut fixture = Fixture::new();
        fixture.schedule.is_honest.push(true);
        fixture.add_events(1000, [Event::SignRoster(create_roster(0..=NODE_COUNT)), Event::ApplyRoster(READER)]);
        fixture.add_events(pause_ms, [Event::Suspend(vec![READER])]);
        fixture.add_events(20_000, [Event::Resume(vec![READER])]);
        let outages = Reachability::new(&fixture.schedule).outages;
        assert_eq!(outages[NODE_COUNT], [Outage { start: Duration::ZERO, end: to_time(expected_end_ms) }]);
    }
}

#[test]
fn link_that_is_slower_than_the_workload_only_postpones_the_deadline() {
    let mut fixture = Fixture::new();
    // The 30 bytes need 8.6 s at 70% of this speed.
    fixture.schedule.downlink_speeds[READER] = 5;
    fixture.schedule.downlink_speeds[0] = 5;
    fixture.assert_mutation(&[], |run| run.logs[READER][SECOND].0 = 8500);
    fixture.assert_mutation(&[TotalityTime], |run| run.logs[READER][SECOND].0 = 8600);
    fixture.assert_mutation(&[Totality], |run| run.logs[READER].truncate(SECOND));
    fixture.add_response(SECOND, 300, Response::Saved(fixture.messages[SECOND].id));
    fixture.assert_mutation(&[Durability], |run| run.logs[0].truncate(SECOND));
}

#[test]
fn sender_may_fork_before_ten_minutes_only_after_a_failure() {
    let mut fixture = Fixture::new();
    fixture.alter_everywhere(SECOND, |message| message.prev = None);
    fixture.revoke_members(350, &[2, 3, 4, 6]);
    fixture.assert_mutation(&[NoReordering], |_| {});
    fixture.add_response(FIRST, 85_000, Response::Failed(Failure::UnknownLink));
    fixture.assert_mutation(&[], |_| {});
    fixture.assert_mutation(&[NoReordering], |run| run.end_ms = 80_000);
}

#[test]
fn outbox_id_is_unknown_only_after_a_failure_or_a_loss_since_its_acceptance() {
    let (mut fixture, outbox_id) = (Fixture::new(), Id([7; 32]));
    fixture.logs.iter_mut().for_each(|log| log.truncate(SECOND));
    fixture.nodes[0].exchanges[0].response = Response::Queued(outbox_id);
    let request = &mut fixture.nodes[0].exchanges[1];
    (request.links, request.response) = (Some(vec![outbox_id]), Response::Failed(Failure::UnknownLink));
    fixture.assert_mutation(&[Liveness], |run| run.add_events(5, [Event::LoseDisk(0)]));
    fixture.assert_mutation(&[], |run| run.add_events(50, [Event::LoseDisk(0)]));
    fixture.assert_mutation(&[], |run| run.add_response(FIRST, 50, Response::Failed(Failure::DeletedMaybeSent)));
}

#[test]
fn lost_disk_excuses_only_an_unknown_outcome_and_a_damaged_one_any_cause() {
    let mut fixture = Fixture::new();
    fixture.logs.iter_mut().for_each(|log| log.truncate(SECOND));
    for (event, failure, expected) in [
        (Event::LoseDisk(0), Failure::OutcomeUnknown, &[][..]),
        (Event::LoseDisk(0), Failure::Other, &[Liveness]),
        (Event::LoseDisk(0), Failure::Retired, &[Liveness]),
        (Event::DamageDisk(0), Failure::Other, &[]),
    ] {
        fixture.assert_mutation(expected, |run| {
            run.add_events(5, [event.clone()]);
            run.nodes[0].exchanges[1].response = Response::Failed(failure);
        });
    }
}

#[test]
fn pruning_extends_the_time_limit_only_at_a_node_with_a_gap() {
    let mut fixture = Fixture::new();
    fixture.add_gap();
    fixture.assert_mutation(&[], |_| {});
    fixture.logs[READER] = fixture.logs[0].clone();
    for (at_ms, expected) in [(25_000, &[][..]), (25_001, &[TotalityTime])] {
        fixture.assert_mutation(expected, |run| run.logs[READER].iter_mut().for_each(|(at, _)| *at = at_ms));
    }
}

#[test]
fn share_refuses_only_beyond_its_minimum_and_publishes_nothing() {
    let mut fixture = Fixture::new();
    fixture.nodes[0].exchanges[1].response = Response::Failed(Failure::StateFull);
    fixture.assert_mutation(&[Authenticity, Liveness], |_| {});
    fixture.logs.iter_mut().for_each(|log| log.truncate(SECOND));
    fixture.subject_updates.extend([create_subject_update(SECOND, false, None)]);
    fixture.assert_mutation(&[Liveness], |run| run.schedule.updates[SECOND].size = 1 << 20);
    fixture.assert_mutation(&[], |run| run.schedule.updates[SECOND].size = (1 << 20) + 1);
}
