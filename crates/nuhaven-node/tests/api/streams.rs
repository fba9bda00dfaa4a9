//! Checkpoints with carriers and `ancestors` marks, on logs without a running node.

use std::{sync::Arc, time::Duration};

use nuhaven_client::types::{AncestorsMark, Checkpoint, Delivery, Heartbeat, NodeState, StreamLine};
use nuhaven_node::files::{read_key, read_roster};
use nuhaven_node::stream::{AliasResolver, DeliveryStream, NodeView, Output, StreamError, StreamOptions};
use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{CarrierDraft, Content, Draft, Message, Prior};
use nuhaven_proto::roster::Roster;
use nuhaven_proto::storage::{DeliveryNotes, Gap, Record, Storage};
use nuhaven_proto::types::{MemberId, Now, Seq, Slot};
use nuhaven_store::{FOLLOWER_POLL_INTERVAL, Filter, Flusher, MemoryFileSystem, Reader, Writer};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::history::get_id;
use crate::network::Network;

/// Signs the messages of member 0.
struct Sender {
    key: NodeKey,
    roster: Arc<Roster>,
    /// The next original.
    draft: Draft,
    updates: Vec<Message>,
}

impl Sender {
    fn new() -> Self {
        let network = Network::create(1, |_| {});
        let config = &network.nodes[0].config;
        let roster = read_roster(&config.roster_file).unwrap().roster().clone();
        let slot = Slot { sender: MemberId(0), seq: Seq::new(1, Seq::MIN_TERM + 1, 0) };
        let draft = Draft { federation: roster.federation, slot, ..Draft::default() };
        Self { key: read_key(&config.key_file).unwrap(), roster, draft, updates: Vec::new() }
    }

    fn sign_update(&mut self, payload_size: usize) -> Message {
        let content_type = ["text/plain", "image/png"][self.updates.len() % 2].to_owned();
        self.draft.content = Content { content_type, payload: vec![0; payload_size].into(), ..Content::default() };
        let message = self.draft.sign(&self.key).unwrap();
        (self.draft.prev, self.draft.prior) = (Some(message.header().reference()), Prior::Prev);
        self.draft.slot = self.draft.slot.with_index(self.draft.slot.end());
        self.updates.push(message.clone());
        message
    }

    /// Opens the next term, and returns the carriers of the last `carrier_count` updates.
    fn restart(&mut self, carrier_count: usize, is_renumbered: bool) -> Vec<Message> {
        let term = self.draft.slot.seq.term() + 2;
        self.draft.slot.seq = Seq::new(1, term + 1, 0);
        let first_index = self.updates.len() - carrier_count;
        let mut prev = first_index.checked_sub(1).map(|index| self.updates[index].header().reference());
        let mut carriers = Vec::new();
        for (index, original) in (0..).zip(&self.updates[first_index..]) {
            let draft = CarrierDraft { seq: Seq::new(1, term, index), prev, is_renumbered, original };
            carriers.push(draft.sign(&self.key).unwrap());
            prev = carriers.last().map(|carrier| carrier.header().reference());
            (self.draft.prev, self.draft.prior) = (prev, Prior::Other(Some(original.header().reference())));
        }
        carriers
    }

    /// Signs two updates in each of `chain_count` terms.
    fn sign_chains(&mut self, chain_count: usize) -> Vec<Message> {
        let sign_chain = |_| {
            self.restart(0, false);
            [self.sign_update(0), self.sign_update(0)]
        };
        (0..chain_count).flat_map(sign_chain).collect()
    }
}

struct Log {
    writer: Writer,
    flusher: Flusher,
    reader: Reader,
    aliases: AliasResolver,
    roster: Arc<Roster>,
    is_stable: bool,
    now: Duration,
}

impl Log {
    fn new(sender: &Sender, messages: &[Message]) -> Self {
        let config = nuhaven_store::Config { max_bytes: 1 << 20, working_bytes: 0, ..nuhaven_store::Config::new(1) };
        let (writer, flusher, reader, _) = nuhaven_store::open(MemoryFileSystem::default(), config).unwrap();
        let (aliases, roster) = (AliasResolver::default(), sender.roster.clone());
        let mut log = Self { writer, flusher, reader, aliases, roster, is_stable: true, now: Duration::ZERO };
        log.deliver_messages(messages);
        log
    }

    fn deliver_messages(&mut self, messages: &[Message]) {
        for message in messages {
            let origin = message.header().origin_slot();
            let chains = self.reader.list_update_chains(origin.sender);
            let is_repeat = chains.iter().any(|chain| chain.last.chain() == origin.chain() && chain.last >= origin);
            self.writer.append(Record::Message(message));
            self.writer.append(Record::Delivery(message.header(), &DeliveryNotes { is_repeat, ..Default::default() }));
            self.sync_log();
        }
    }

    /// Records a gap from the start of the chain of `last`.
    fn skip_messages(&mut self, last: &Message) {
        self.writer.append(Record::Gap(Gap { first_index: 0, last: last.header().slot(), last_id: None }));
        self.sync_log();
    }

    fn sync_log(&mut self) {
        self.writer.start_sync();
        self.flusher.flush_batches().unwrap();
        while self.flusher.is_flush_postponed() {
            self.now += FOLLOWER_POLL_INTERVAL;
            self.flusher.advance_clock(Now { monotonic: self.now, unix_micros: 0 });
            self.flusher.flush_batches().unwrap();
        }
        self.flusher.run_maintenance(Now { monotonic: self.now, unix_micros: 0 }).unwrap();
    }

    fn open_stream(&self, checkpoint: &Checkpoint, options: StreamOptions) -> Result<DeliveryStream, StreamError> {
        DeliveryStream::resume(&self.reader, options, checkpoint)
    }

    /// Returns the lines up to the end of `stream`, or of the next `duration` of virtual time.
    fn read_lines(&mut self, stream: &mut DeliveryStream, duration: Duration) -> Result<Vec<StreamLine>, StreamError> {
        let (end_time, mut lines) = (self.now + duration, Vec::new());
        while self.now < end_time {
            let heartbeat = Heartbeat { state: NodeState::Ready, lag_ms: 0 };
            let node = NodeView { now: self.now, heartbeat, roster: &self.roster, is_stable: &|_| self.is_stable };
            match stream.poll(&self.reader, &self.aliases, &node)? {
                Output::Lines(bytes) => lines
                    .extend(bytes.split_inclusive(|&byte| byte == b'\n').map(|line| StreamLine::parse(line).unwrap())),
                Output::Wait(deadline) => self.now = deadline,
                Output::End => break,
            }
        }
        Ok(lines)
    }

    /// Applies a whole stream to `checkpoint`, and returns its ids.
    fn resume(&mut self, checkpoint: &mut Checkpoint, options: StreamOptions) -> Result<Vec<String>, StreamError> {
        let lines = self.read_lines(&mut self.open_stream(checkpoint, options)?, Duration::from_secs(60))?;
        Ok(apply_lines(checkpoint, lines))
    }
}

/// Returns the id of each record, and "gap" for each gap.
fn apply_lines(checkpoint: &mut Checkpoint, lines: Vec<StreamLine>) -> Vec<String> {
    let ids = lines.into_iter().filter_map(|line| {
        checkpoint.add_line(&line);
        match line {
            StreamLine::Delivery(record) => Some(record.id),
            StreamLine::Gap(_) => Some("gap".to_owned()),
            _ => None,
        }
    });
    ids.collect()
}

fn create_options() -> StreamOptions {
    StreamOptions { with_ancestors: true, ..StreamOptions::default() }
}

fn list_ids(messages: &[Message]) -> Vec<String> {
    messages.iter().map(get_id).collect()
}

fn read_checkpoint(sender: &Sender, messages: &[Message]) -> Checkpoint {
    let mut checkpoint = Checkpoint::default();
    assert_eq!(Log::new(sender, messages).resume(&mut checkpoint, create_options()).unwrap(), list_ids(messages));
    checkpoint
}

#[test]
fn only_a_renumbered_record_differs_from_its_original() {
    let mut sender = Sender::new();
    let originals = [sender.sign_update(3), sender.sign_update(3)];
    let read_lines = |sender: &Sender, messages: &[Message]| {
        let (mut log, mut options) = (Log::new(sender, messages), StreamOptions::default());
        options.format.with_header = true;
        log.read_lines(&mut log.open_stream(&Checkpoint::default(), options).unwrap(), Duration::MAX).unwrap()
    };
    let expected = read_lines(&sender, &originals);
    let carriers = sender.restart(2, false);
    assert_eq!(read_lines(&sender, &carriers), expected);

    let carriers = sender.restart(2, true);
    let lines = read_lines(&sender, &[&originals[..1], &carriers].concat());
    let ([_, StreamLine::Delivery(original)], [first, StreamLine::Delivery(record), StreamLine::Progress(progress)]) =
        (&expected[..], &lines[..])
    else {
        panic!("expected two records and a heartbeat, found {lines:?}");
    };
    let (seq, cursor) = (carriers[1].header().slot().seq.0, record.cursor.clone());
    assert_eq!(
        (first, record),
        (&expected[0], &Delivery { seq, origin_seq: Some(original.seq), cursor, ..original.clone() })
    );
    assert_eq!(Vec::from_iter(progress.last_seen.iter().map(|entry| entry.seq)), [original.seq]);
    record.check_header().unwrap();
    assert!(Delivery { origin_seq: None, ..record.clone() }.check_header().is_err());
    assert!(Delivery { origin_seq: Some(seq), ..record.clone() }.check_header().is_err());
}

/// Three logs record the updates of one sender from different slots, and lag by different amounts. Three clients read
/// a few lines at a time from any of them: one with marks, one with a filter too, and one that stores only `seq`.
#[test]
fn random_failovers_return_each_update_once_and_in_order() {
    for seed in 0..60 {
        let (mut random, mut sender) = (StdRng::seed_from_u64(seed), Sender::new());
        let mut backlogs = [(); 3].map(|()| Vec::new());
        for _ in 0..12 {
            let updates = Vec::from_iter((0..random.random_range(1..4)).map(|_| sender.sign_update(0)));
            let carriers = sender.restart(random.random_range(0..=sender.updates.len().min(5)), random.random());
            for backlog in &mut backlogs {
                let stranded_count = random.random_range(0..=carriers.len().min(updates.len()));
                backlog.extend([&updates[..updates.len() - stranded_count], &carriers].concat());
            }
        }
        let last_update = sender.sign_update(0);
        backlogs.iter_mut().for_each(|backlog| backlog.push(last_update.clone()));
        let mut logs = [(); 3].map(|()| Log::new(&sender, &[]));
        let mut clients = [(); 3].map(|()| (Checkpoint::default(), Vec::new()));
        for step in (0..100).rev() {
            let log_index = random.random_range(0..3);
            let (log, backlog) = (&mut logs[log_index], &mut backlogs[log_index]);
            let message_count = if step < 5 { backlog.len() } else { random.random_range(0..4).min(backlog.len()) };
            log.deliver_messages(&Vec::from_iter(backlog.drain(..message_count)));
            log.is_stable = step < 5 || random.random();
            for (client_index, (checkpoint, ids)) in clients.iter_mut().enumerate() {
                let filter = Filter { content_types: vec!["text/plain".into()], ..Filter::default() };
                let filter = (client_index == 1).then(|| Arc::new(filter));
                let options =
                    StreamOptions { filter, follow: true, with_ancestors: client_index < 2, ..Default::default() };
                let mut stream = log.open_stream(checkpoint, options).unwrap();
                let mut lines = log.read_lines(&mut stream, Duration::from_secs(3)).unwrap();
                lines.truncate(if step < 5 { usize::MAX } else { random.random_range(0..6) });
                for line in lines {
                    match &line {
                        StreamLine::Delivery(record) if client_index == 2 => checkpoint.advance(0, record.seq),
                        _ if client_index == 2 => {}
                        _ => _ = checkpoint.add_line(&line),
                    }
                    ids.extend(if let StreamLine::Delivery(record) = line { Some(record.id) } else { None });
                }
            }
        }
        let expected = list_ids(&sender.updates);
        assert_eq!((&clients[0].1, &clients[2].1), (&expected, &expected), "seed {seed}");
        assert_eq!(clients[1].1, Vec::from_iter(expected.into_iter().step_by(2)), "seed {seed}");
        assert_eq!([0, 1].map(|index| clients[index].0.entries().count()), [1, 1], "seed {seed}");
    }
}

#[test]
fn marks_need_the_option_and_a_stable_first_update() {
    let mut sender = Sender::new();
    let messages = sender.sign_chains(100);
    let (mut log, mut checkpoint) = (Log::new(&sender, &messages), Checkpoint::default());
    log.resume(&mut checkpoint, StreamOptions::default()).unwrap();
    log.is_stable = false;
    let mut stream = log.open_stream(&checkpoint, StreamOptions { follow: true, ..create_options() }).unwrap();
    apply_lines(&mut checkpoint, log.read_lines(&mut stream, Duration::from_secs(60)).unwrap());
    assert_eq!(checkpoint.entries().count(), 100);
    log.is_stable = true;
    for _ in 0..3 {
        apply_lines(&mut checkpoint, log.read_lines(&mut stream, Duration::from_secs(3)).unwrap());
        assert_eq!(checkpoint.entries().count(), 1);
        log.deliver_messages(&sender.sign_chains(2));
    }
}

#[test]
fn mark_does_not_cover_a_fork() {
    let mut sender = Sender::new();
    let mut messages = sender.sign_chains(1);
    let prev = sender.draft.prev;
    let forks = [vec![sender.sign_update(0)], sender.sign_chains(1)].concat();
    sender.draft.prev = prev;
    messages.extend(sender.sign_chains(1));
    let mut checkpoint = read_checkpoint(&sender, &messages);
    assert_eq!(checkpoint.entries().count(), 1);

    let mut log = Log::new(&sender, &[messages, forks.clone()].concat());
    assert_eq!(log.resume(&mut checkpoint, create_options()).unwrap(), list_ids(&forks));
    for _ in 0..2 {
        assert_eq!(log.resume(&mut checkpoint, create_options()).unwrap(), [""; 0]);
    }
}

#[test]
fn any_subset_of_marks_covers_the_chains_below_the_highest() {
    let mut sender = Sender::new();
    let messages = sender.sign_chains(5);
    let mut log = Log::new(&sender, &messages);
    for subset in 1..32_usize {
        let mut checkpoint = Checkpoint::default();
        for index in (0..5).filter(|index| subset >> index & 1 == 1) {
            let seq = messages[2 * index].header().slot().seq.0;
            checkpoint.apply_mark(&AncestorsMark { sender_id: 0, seq, covers: Vec::new() });
        }
        let expected = list_ids(&messages[2 * subset.ilog2() as usize + 1..]);
        assert_eq!(log.resume(&mut checkpoint, create_options()).unwrap(), expected, "subset {subset:05b}");
        assert_eq!(checkpoint.entries().count(), 1, "subset {subset:05b}");
    }
}

#[test]
fn stream_waits_for_a_marked_chain_and_then_refuses_it() {
    let mut sender = Sender::new();
    let messages = sender.sign_chains(3);
    let mut checkpoint = read_checkpoint(&sender, &messages[..5]);
    let mut log = Log::new(&sender, &messages[..4]);
    assert!(log.resume(&mut checkpoint, create_options()).unwrap_err().is_pruned());

    let mut stream = log.open_stream(&checkpoint, StreamOptions { follow: true, ..create_options() }).unwrap();
    let lines = log.read_lines(&mut stream, Duration::from_secs(19)).unwrap();
    assert!(matches!(lines.last(), Some(StreamLine::Heartbeat(heartbeat)) if heartbeat.lag_ms >= 16_000), "{lines:?}");
    log.deliver_messages(&messages[4..]);
    let later_lines = log.read_lines(&mut stream, Duration::from_secs(60)).unwrap();
    assert_eq!(apply_lines(&mut checkpoint, [lines, later_lines].concat()), list_ids(&messages[5..]));
}

/// Returns the log after a restore, a checkpoint from before it, and the messages of that log. The client has seen two.
fn restore_log_below_mark() -> (Sender, Log, Checkpoint, Vec<Message>) {
    let mut sender = Sender::new();
    let mut messages = sender.sign_chains(1);
    let backup = sender.draft.clone();
    (0..5).for_each(|_| drop(sender.restart(0, false)));
    let seen_messages = [messages.clone(), sender.sign_chains(1)].concat();
    let checkpoint = read_checkpoint(&sender, &seen_messages);
    sender.draft = backup;
    messages.extend(sender.sign_chains(1));
    let log = Log::new(&sender, &messages);
    (sender, log, checkpoint, messages)
}

#[test]
fn accepted_gap_skips_no_update_below_a_lost_mark_and_replaces_that_mark() {
    let (mut sender, mut log, mut checkpoint, messages) = restore_log_below_mark();
    assert!(matches!(log.resume(&mut checkpoint, create_options()), Err(StreamError::LostAncestors(_))));
    let options = StreamOptions { accept_gap: true, ..create_options() };
    assert_eq!(log.resume(&mut checkpoint, options).unwrap(), list_ids(&messages));

    let (later_messages, start_time) = (sender.sign_chains(1), log.now);
    log.deliver_messages(&later_messages);
    assert_eq!(log.resume(&mut checkpoint, create_options()).unwrap(), list_ids(&later_messages));
    assert_eq!((log.now, checkpoint.entries().count()), (start_time, 1));
}

/// Delivers updates of another chain of `sender` until `log` has pruned its present records, and returns them.
fn prune_records(log: &mut Log, sender: &mut Sender) -> Vec<Message> {
    let end_position = log.reader.get_end_cursor().position();
    sender.restart(0, false);
    let messages = Vec::from_iter((0..40).map(|_| sender.sign_update(65_536)));
    log.deliver_messages(&messages);
    assert!(log.reader.get_oldest_cursor().position() >= end_position, "precondition: the records are pruned");
    messages
}

#[test]
fn pruned_updates_below_a_lost_mark_are_refused_or_reported_as_gaps() {
    let text_filter = Arc::new(Filter { content_types: vec!["text/plain".into()], ..Filter::default() });
    for (filter, follow) in [(None, false), (None, true), (Some(text_filter), true)] {
        let (mut sender, mut log, mut checkpoint, messages) = restore_log_below_mark();
        (0..10).for_each(|_| drop(sender.restart(0, false)));
        let last = prune_records(&mut log, &mut sender).pop().unwrap().header().slot();
        checkpoint.advance(0, last.seq.0);
        let create_options =
            |accept_gap| StreamOptions { accept_gap, follow, filter: filter.clone(), ..create_options() };
        assert!(matches!(log.resume(&mut checkpoint, create_options(false)), Err(StreamError::LostAncestors(_))));

        let mut stream = log.open_stream(&checkpoint, create_options(true)).unwrap();
        let lines = log.read_lines(&mut stream, Duration::from_secs(60)).unwrap();
        let skipped_seqs = lines.iter().filter_map(StreamLine::get_seq_range).flat_map(|(_, seqs)| seqs);
        assert!(skipped_seqs.eq(messages.iter().map(|message| message.header().slot().seq.0)), "{lines:?}");
        assert_eq!(apply_lines(&mut checkpoint, lines), ["gap", "gap"]);
        assert_eq!(log.resume(&mut checkpoint, create_options(false)).unwrap(), [""; 0]);
    }
}

/// The node is behind the mark at the request, and has pruned an ancestor of it, or also a fork.
#[test]
fn mark_that_arrives_later_covers_pruned_ancestors_and_no_pruned_fork() {
    for has_fork in [false, true] {
        let mut sender = Sender::new();
        let mut messages = sender.sign_chains(1);
        let prev = sender.draft.prev;
        let forks = if has_fork { sender.sign_chains(1) } else { Vec::new() };
        sender.draft.prev = prev;
        let mut log = Log::new(&sender, &[messages.clone(), forks].concat());
        messages = prune_records(&mut log, &mut sender);
        let later_messages = sender.sign_chains(1);
        let mut checkpoint = Checkpoint::default();
        let seq = later_messages[0].header().slot().seq.0;
        checkpoint.apply_mark(&AncestorsMark { sender_id: 0, seq, covers: Vec::new() });
        checkpoint.advance(0, messages[39].header().slot().seq.0);

        let mut stream = log.open_stream(&checkpoint, StreamOptions { follow: true, ..create_options() }).unwrap();
        let lines = log.read_lines(&mut stream, Duration::from_secs(5)).unwrap();
        assert_eq!(apply_lines(&mut checkpoint, lines), [""; 0]);
        log.deliver_messages(&later_messages);
        let result =
            log.read_lines(&mut stream, Duration::from_secs(5)).map(|lines| apply_lines(&mut checkpoint, lines));
        let expected = if has_fork { Err(true) } else { Ok(list_ids(&later_messages[1..])) };
        assert_eq!(result.map_err(|error| error.is_pruned()), expected);
    }
}

/// The stream sends two updates above the mark, and retention overtakes it while it waits at an ancestor of the mark.
#[test]
fn stream_that_waits_for_a_mark_skips_pruned_ancestors_and_no_pruned_fork() {
    for has_fork in [false, true] {
        let mut sender = Sender::new();
        let ancestors = sender.sign_chains(1);
        let prev = sender.draft.prev;
        let forks = if has_fork { sender.sign_chains(1) } else { Vec::new() };
        sender.draft.prev = prev;
        sender.restart(0, false);
        let large_messages = Vec::from_iter((0..40).map(|_| sender.sign_update(65_536)));
        let (marked_messages, unseen_messages) = (sender.sign_chains(1), sender.sign_chains(1));
        let mut log = Log::new(&sender, &[unseen_messages.clone(), ancestors, forks].concat());
        let mut checkpoint = Checkpoint::default();
        let seq = marked_messages[0].header().slot().seq.0;
        checkpoint.apply_mark(&AncestorsMark { sender_id: 0, seq, covers: Vec::new() });

        let mut stream = log.open_stream(&checkpoint, StreamOptions { follow: true, ..create_options() }).unwrap();
        let lines = log.read_lines(&mut stream, Duration::from_secs(5)).unwrap();
        assert_eq!(apply_lines(&mut checkpoint, lines), list_ids(&unseen_messages));
        let end_position = log.reader.get_end_cursor().position();
        log.deliver_messages(&large_messages);
        assert!(log.reader.get_oldest_cursor().position() >= end_position, "precondition: the records are pruned");
        log.deliver_messages(&marked_messages);
        let result =
            log.read_lines(&mut stream, Duration::from_secs(5)).map(|lines| apply_lines(&mut checkpoint, lines));
        let expected = if has_fork { Err(true) } else { Ok(list_ids(&marked_messages[1..])) };
        assert_eq!(result.map_err(|error| error.is_pruned()), expected);
    }
}

#[test]
#[should_panic(expected = "known issue E4")]
fn known_issue_e4_checkpoint_continues_exactly_after_all_nodes_are_restored() {
    let (_, mut log, mut checkpoint, messages) = restore_log_below_mark();
    assert_eq!(log.resume(&mut checkpoint, create_options()).expect("known issue E4"), list_ids(&messages[2..]));
}

#[test]
fn mark_above_a_gap_is_refused_only_for_retained_records() {
    let mut sender = Sender::new();
    let messages = sender.sign_chains(3);
    let checkpoint = read_checkpoint(&sender, &messages[..5]);
    let (mut returned_log, mut new_log) = (Log::new(&sender, &messages[..2]), Log::new(&sender, &[]));
    new_log.skip_messages(&messages[1]);
    for log in [&mut returned_log, &mut new_log] {
        log.skip_messages(&messages[2]);
        log.deliver_messages(&messages[3..]);
    }
    let expected = list_ids(&messages[5..]);
    assert_eq!(new_log.resume(&mut checkpoint.clone(), create_options()).unwrap(), expected);
    assert!(returned_log.open_stream(&checkpoint, create_options()).is_err_and(|error| error.is_pruned()));
    let options = StreamOptions { accept_gap: true, ..create_options() };
    assert_eq!(returned_log.resume(&mut checkpoint.clone(), options).unwrap(), expected);
}

#[test]
fn mark_covers_the_gaps_of_a_recovering_node_in_either_order() {
    let mut sender = Sender::new();
    let messages = sender.sign_chains(3);
    for gap_indexes in [[1, 3, 4], [4, 3, 1], [3, 4, 1]] {
        let (mut log, mut checkpoint) = (Log::new(&sender, &[]), read_checkpoint(&sender, &messages[..5]));
        let mut stream = log.open_stream(&checkpoint, StreamOptions { follow: true, ..create_options() }).unwrap();
        let mut lines = Vec::new();
        for index in gap_indexes {
            log.skip_messages(&messages[index]);
            lines.extend(log.read_lines(&mut stream, Duration::from_secs(5)).unwrap());
        }
        log.deliver_messages(&messages[5..]);
        lines.extend(log.read_lines(&mut stream, Duration::from_secs(5)).unwrap());
        assert_eq!(apply_lines(&mut checkpoint, lines), list_ids(&messages[5..]), "{gap_indexes:?}");
    }
}

#[test]
#[should_panic(expected = "known issue K42")]
fn known_issue_k42_mark_replaces_the_entries_that_precede_a_gap() {
    let mut sender = Sender::new();
    let messages = sender.sign_chains(4);
    let (mut log, mut checkpoint) = (Log::new(&sender, &[]), Checkpoint::default());
    [1, 3, 5].into_iter().for_each(|index| log.skip_messages(&messages[index]));
    log.deliver_messages(&messages[6..]);
    assert_eq!(log.resume(&mut checkpoint, create_options()).unwrap().len(), 5, "precondition: three gaps are read");
    assert_eq!(checkpoint.entries().count(), 1, "known issue K42");
}

#[test]
fn late_record_below_a_mark_is_not_repeated() {
    let mut sender = Sender::new();
    let messages = sender.sign_chains(2);
    for accept_gap in [false, true] {
        let (mut log, mut checkpoint) = (Log::new(&sender, &[]), read_checkpoint(&sender, &messages[..3]));
        log.skip_messages(&messages[2]);
        let mut stream =
            log.open_stream(&checkpoint, StreamOptions { follow: true, accept_gap, ..create_options() }).unwrap();
        assert!(apply_lines(&mut checkpoint, log.read_lines(&mut stream, Duration::from_secs(5)).unwrap()).is_empty());
        log.deliver_messages(&[&messages[..2], &messages[3..]].concat());
        let result =
            log.read_lines(&mut stream, Duration::from_secs(5)).map(|lines| apply_lines(&mut checkpoint, lines));
        let expected = if accept_gap { Ok(list_ids(&messages[3..])) } else { Err(true) };
        assert_eq!(result.map_err(|error| error.is_pruned()), expected);
    }
}

#[test]
fn mark_covers_pruned_chains_but_no_pruned_successor() {
    let mut sender = Sender::new();
    let messages = sender.sign_chains(3);
    let [old_checkpoint, mut checkpoint] = [5, 6].map(|count| read_checkpoint(&sender, &messages[..count]));
    let mut log = Log::new(&sender, &messages);
    for _ in 0..40 {
        let message = [sender.sign_update(65_536)];
        log.deliver_messages(&message);
        assert_eq!(log.resume(&mut checkpoint, create_options()).unwrap(), list_ids(&message));
    }
    assert!(log.open_stream(&old_checkpoint, create_options()).is_err_and(|error| error.is_pruned()));
}

#[test]
fn gap_over_carriers_is_reported_only_to_a_client_without_a_later_update() {
    let mut sender = Sender::new();
    let mut messages = sender.sign_chains(1);
    let mut log = Log::new(&sender, &messages);
    log.skip_messages(&sender.restart(2, true)[1]);
    let mut checkpoint = read_checkpoint(&sender, &messages);
    messages.push(sender.sign_update(0));
    log.deliver_messages(&messages[2..]);
    assert_eq!(log.resume(&mut read_checkpoint(&sender, &messages), create_options()).unwrap(), [""; 0]);
    assert_eq!(log.resume(&mut checkpoint, create_options()).unwrap(), ["gap".to_owned(), get_id(&messages[2])]);
    assert_eq!(log.resume(&mut checkpoint, create_options()).unwrap(), [""; 0]);
    assert_eq!(checkpoint.entries().count(), 1);
}

/// The carriers hold the updates of two chains. The client ignores `origin_seq`, and has stopped at one of them.
#[test]
fn pruned_carrier_in_a_checkpoint_covers_exactly_the_updates_up_to_it() {
    let mut sender = Sender::new();
    let originals = sender.sign_chains(2);
    let carriers = sender.restart(originals.len(), true);
    let mut log = Log::new(&sender, &carriers);
    let last = prune_records(&mut log, &mut sender).pop().unwrap().header().slot();
    for (index, carrier) in carriers.iter().enumerate() {
        let mut checkpoint = Checkpoint::default();
        [carrier.header().slot(), last].into_iter().for_each(|slot| checkpoint.advance(0, slot.seq.0));
        let mut stream =
            log.open_stream(&checkpoint, StreamOptions { accept_gap: true, ..Default::default() }).unwrap();
        let lines = log.read_lines(&mut stream, Duration::from_secs(60)).unwrap();
        let skipped_seqs = lines.iter().filter_map(StreamLine::get_seq_range).flat_map(|(_, seqs)| seqs);
        let expected = originals[index + 1..].iter().map(|original| original.header().slot().seq.0);
        assert!(skipped_seqs.eq(expected), "index {index}: {lines:?}");
    }
}

#[test]
fn carrier_that_never_arrives_is_ignored() {
    let mut sender = Sender::new();
    let messages = sender.sign_chains(1);
    let mut checkpoint = Checkpoint::default();
    checkpoint.advance(0, sender.restart(2, true)[0].header().slot().seq.0);
    let mut log = Log::new(&sender, &messages);
    assert_eq!(log.resume(&mut checkpoint, StreamOptions::default()).unwrap(), list_ids(&messages));
    assert!(log.now >= Duration::from_secs(20), "the stream waited {:?}", log.now);
}

#[test]
fn stream_without_a_cursor_reports_records_that_are_pruned_after_its_first_heartbeat() {
    let mut sender = Sender::new();
    let mut log = Log::new(&sender, &[]);
    let (options, end) =
        (StreamOptions { follow: true, is_start_movable: true, ..Default::default() }, log.reader.get_end_cursor());
    let mut stream = DeliveryStream::new(&log.reader, options, end..end).unwrap();
    let lines = log.read_lines(&mut stream, Duration::from_millis(1)).unwrap();
    assert!(matches!(lines[..], [StreamLine::Heartbeat(_)]), "{lines:?}");
    log.deliver_messages(&Vec::from_iter((0..40).map(|_| sender.sign_update(65_536))));
    assert!(log.reader.get_oldest_cursor().position() > 0, "precondition: the first record is pruned");
    assert!(log.read_lines(&mut stream, Duration::from_secs(1)).is_err_and(|error| error.is_pruned()));
}
