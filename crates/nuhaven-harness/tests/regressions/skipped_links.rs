//! The copies of a reply cite different copies of an update, and a returning node has one of those inside a gap.

use nuhaven_harness::scenario::Operation::{Kill, Restart};
use nuhaven_proto::message::{Content, Draft};
use nuhaven_proto::types::{KeyHash, MemberId, MessageRef, Seq, Slot};

use crate::script::{Run, Script, TOTALITY_MS};

const RETURNING: usize = 0;
const PEER: usize = 1;
const SENDER: usize = 9;
const REPLY_MICROS: u64 = 8_000_000;

fn create_update(text: &'static str, links: &[MessageRef]) -> Content {
    let key_hash = KeyHash::from_key(text.as_bytes());
    Content { key_hash, payload: text.into(), links: links.to_vec(), ..Content::default() }
}

fn deliver_successor(run: &mut Run, prev: MessageRef, timestamp_micros: u64, content: Content) -> MessageRef {
    let slot = prev.slot.with_index(prev.slot.end());
    let reference = run.inject_draft(Draft { slot, prev: Some(prev), timestamp_micros, content, ..Draft::default() });
    run.run_for(300);
    reference
}

/// Holds the messages that the second reply can cite.
struct Thread {
    run: Run,
    /// It cites the update that [`RETURNING`] skips.
    reply: MessageRef,
    /// The copy of that update.
    cited_copy: MessageRef,
    /// The last message of [`SENDER`].
    tail: MessageRef,
    other_sender_update: MessageRef,
}

impl Thread {
    /// An update with each of `earlier_texts` has had the key of the reply, and has cited another sender.
    fn start_run(earlier_texts: &[&'static str]) -> Self {
        Self::start_run_with_links(earlier_texts, 1)
    }

    /// Like [`Self::start_run`], with `link_count` links, 0 or 1, in each earlier update.
    fn start_run_with_links(earlier_texts: &[&'static str], link_count: usize) -> Self {
        let mut run = Script::new(10).with_retention(10_000, &[]).start_run();
        run.apply_operations(&[Kill], &[RETURNING]);
        let cited = run.inject_message(SENDER, 1, create_update("closed", &[]));
        run.run_until(8000);
        let other_sender_update = run.inject_message(SENDER - 1, 1, create_update("flooded", &[]));
        let extend_chain = |run: &mut Run, prev| {
            earlier_texts.iter().fold(prev, |prev, &text| {
                let links = &[other_sender_update][..link_count];
                let content = Content { payload: text.into(), ..create_update("detour", links) };
                deliver_successor(run, prev, 0, content)
            })
        };
        let prev = extend_chain(&mut run, cited);
        let reply = deliver_successor(&mut run, prev, REPLY_MICROS, create_update("detour", &[cited]));
        let slot = Slot { sender: MemberId(SENDER as u16), seq: Seq::new(1, 100_000, 0) };
        let cited_copy = run.inject_draft(Draft { slot, content: create_update("closed", &[]), ..Draft::default() });
        run.run_for(300);
        let tail = extend_chain(&mut run, cited_copy);
        Self { run, reply, cited_copy, tail, other_sender_update }
    }

    /// Delivers a second reply. Returns whether [`PEER`] and [`RETURNING`] each have an alias among the two.
    fn find_aliases(mut self, offset_micros: u64, content: Content) -> [bool; 2] {
        let second = deliver_successor(&mut self.run, self.tail, REPLY_MICROS + offset_micros, content);
        self.restart_returning_node();
        self.list_alias_flags(second)
    }

    fn restart_returning_node(&mut self) {
        let run = &mut self.run;
        run.run_until(16_000);
        run.apply_operations(&[Restart], &[RETURNING]);
        run.run_for(TOTALITY_MS);
        let gap_ends = Vec::from_iter(run.list_gaps(RETURNING).iter().map(|gap| gap.last));
        assert_eq!(gap_ends, [self.reply.slot.with_index(0)], "precondition: only the cited original is skipped");
    }

    fn list_alias_flags(&self, second: MessageRef) -> [bool; 2] {
        let run = &self.run;
        [PEER, RETURNING].map(|node| {
            let deliveries = [self.reply, second].map(|reply| run.find_delivery(node, reply.id).expect("precondition"));
            deliveries.iter().any(|delivery| delivery.notes.duplicate_of.is_some())
        })
    }
}

/// The route of the largest network changes a timestamp by about 300 microseconds.
#[test]
fn copy_of_a_reply_is_an_alias_if_the_cited_original_is_inside_a_gap() {
    for offset_micros in [0, 300] {
        let thread = Thread::start_run(&[]);
        let content = create_update("detour", &[thread.cited_copy]);
        assert_eq!(thread.find_aliases(offset_micros, content), [true, true], "offset {offset_micros}");
    }
}

/// The sender has lost its disk, and 20 ms later a client has used the key for a reply to another update.
#[test]
fn later_request_with_another_link_is_a_record() {
    let mut thread = Thread::start_run(&[]);
    thread.tail = deliver_successor(&mut thread.run, thread.tail, 0, create_update("open", &[]));
    let content = create_update("detour", &[thread.tail]);
    assert_eq!(thread.find_aliases(20_000, content), [false, false]);
}

#[test]
fn reply_that_cannot_be_a_copy_is_a_record_despite_an_equal_timestamp() {
    let content_factories: [fn(&Thread) -> Content; 4] = [
        |thread| create_update("detour", &[thread.other_sender_update]),
        |thread| create_update("detour", &[thread.reply]),
        |thread| create_update("detour", &[thread.cited_copy, thread.other_sender_update]),
        |thread| Content { payload: "other".into(), ..create_update("detour", &[thread.cited_copy]) },
    ];
    for (index, create_content) in content_factories.into_iter().enumerate() {
        let thread = Thread::start_run(&[]);
        let content = create_content(&thread);
        assert_eq!(thread.find_aliases(0, content), [false, false], "content {index}");
    }
}

#[test]
fn copy_of_a_reply_with_a_reused_key_is_an_alias_after_a_gap() {
    let cases = [(&["earlier"][..], 0), (&["earlier"], 1), (&["detour"], 1), (&["earlier", "later"], 1)];
    for (earlier_texts, link_count) in cases {
        let thread = Thread::start_run_with_links(earlier_texts, link_count);
        let content = create_update("detour", &[thread.cited_copy]);
        assert_eq!(thread.find_aliases(0, content), [true, true], "{earlier_texts:?}, link_count {link_count}");
    }
}

#[test]
fn later_request_with_a_reused_key_and_another_link_is_a_record() {
    let mut thread = Thread::start_run(&["earlier"]);
    thread.tail = deliver_successor(&mut thread.run, thread.tail, 0, create_update("open", &[]));
    let content = create_update("detour", &[thread.tail]);
    assert_eq!(thread.find_aliases(20_000, content), [false, false]);
}

fn assert_alias_after_gap([is_alias_at_peer, is_alias_after_gap]: [bool; 2]) {
    assert!(is_alias_at_peer, "precondition: the second reply is a copy");
    assert!(is_alias_after_gap, "known issue U40");
}

#[test]
#[should_panic(expected = "known issue U40")]
fn known_issue_u40_copy_of_a_reply_is_a_record_after_two_earlier_uses_of_its_key() {
    let thread = Thread::start_run(&["earlier", "detour"]);
    let content = create_update("detour", &[thread.cited_copy]);
    assert_alias_after_gap(thread.find_aliases(0, content));
}

#[test]
#[should_panic(expected = "known issue U40")]
fn known_issue_u40_copy_of_a_pruned_reply_is_a_record_after_a_gap() {
    let mut thread = Thread::start_run(&[]);
    thread.restart_returning_node();
    thread.run.run_for(4 * TOTALITY_MS);
    let retained = thread.run.simulation.get_reader(RETURNING).find_by_id(thread.reply.id).unwrap();
    assert_eq!(retained, None, "precondition: the first reply is pruned");
    let content = create_update("detour", &[thread.cited_copy]);
    let second = deliver_successor(&mut thread.run, thread.tail, REPLY_MICROS, content);
    thread.run.run_for(TOTALITY_MS);
    assert_alias_after_gap(thread.list_alias_flags(second));
}

#[test]
#[should_panic(expected = "known issue U40")]
fn known_issue_u40_retry_of_a_reply_is_a_record_after_a_gap() {
    let thread = Thread::start_run(&[]);
    let content = create_update("detour", &[thread.cited_copy]);
    assert_alias_after_gap(thread.find_aliases(2_000_000, content));
}
