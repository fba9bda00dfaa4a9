//! A saved reply that too few members hold, while the sender of the message that it cites is offline.

use std::ops::Range;

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::types::MessageId;

use crate::script::{Run, Script, TOTALITY_MS};

const REPLYING: usize = 0;
const CITED: usize = 1;
const LACKING: usize = 2;
/// The longest time for which other updates wait behind such a reply.
pub const HOLDER_TIMEOUT_MS: u64 = 600_000;

/// Only [`REPLYING`] and the offline [`CITED`] hold publication 0 and its reply 1. With `later_at_ms`, [`REPLYING`] then
/// publishes the unrelated publication 2.
fn strand_reply(later_at_ms: Option<u64>) -> Run {
    let mut script = Script::new(30);
    let question = script.add_publication(0, CITED, &[]);
    script.add_publication(1000, REPLYING, &[question]);
    later_at_ms.into_iter().for_each(|at_ms| _ = script.add_publication(at_ms, REPLYING, &[]));
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &Vec::from_iter(2..10));
    run.run_until(3000);
    run.apply_operations(&[Kill], &Vec::from_iter((10..30).chain([CITED])));
    (10..30).for_each(|node| run.simulation.apply_action(&Action::Revoke { node }));
    run.apply_operations(&[Heal], &[]);
    run.run_until(60_000);
    assert_eq!(run.list_publications(REPLYING)[..2], [0, 1], "precondition: the reply is saved");
    assert!(!run.list_publications(LACKING).contains(&0), "precondition: the question is stranded");
    run
}

fn restart_cited_sender(run: &mut Run) {
    run.apply_operations(&[Restart], &[CITED]);
    run.run_for(12 * TOTALITY_MS);
}

#[test]
fn reply_precedes_a_later_update_if_the_cited_sender_returns_within_the_timeout() {
    let mut run = strand_reply(Some(30_000));
    run.run_until(HOLDER_TIMEOUT_MS / 2);
    restart_cited_sender(&mut run);
    assert_eq!(run.list_publications(LACKING), [0, 1, 2]);
}

#[test]
fn reply_that_delays_no_other_update_waits_for_the_cited_sender_without_a_timeout() {
    let mut run = strand_reply(None);
    run.run_until(2 * HOLDER_TIMEOUT_MS);
    restart_cited_sender(&mut run);
    assert_eq!(run.list_publications(LACKING), [0, 1]);
}

#[test]
fn reply_that_has_waited_for_the_timeout_delays_no_new_update() {
    let mut run = strand_reply(Some(2 * HOLDER_TIMEOUT_MS));
    run.run_until(2 * HOLDER_TIMEOUT_MS + TOTALITY_MS);
    assert_eq!(run.list_publications(LACKING), [2]);
}

#[test]
#[should_panic(expected = "known issue R19")]
fn known_issue_r19_saved_reply_does_not_spread_if_the_cited_sender_returns_after_the_timeout() {
    let mut run = strand_reply(Some(30_000));
    run.run_until(HOLDER_TIMEOUT_MS + 120_000);
    restart_cited_sender(&mut run);
    let publications = run.list_publications(LACKING);
    assert!(publications.contains(&0) && publications.contains(&2), "precondition: the other updates spread");
    assert!(publications.contains(&1), "known issue R19");
}

#[test]
#[should_panic(expected = "known issue R23")]
fn known_issue_r23_stranded_reply_delays_an_unrelated_update() {
    let mut run = strand_reply(Some(30_000));
    run.run_until(HOLDER_TIMEOUT_MS / 2);
    assert!(run.list_publications(LACKING).contains(&2), "known issue R23");
}

/// Only [`REPLYING`], [`CITED`] and the killed nodes from 10 hold the first `count` publications, which alternate between the two.
/// With `has_links`, each cites the one before. The roster change revokes `revoked_nodes`. `later` has the time, the
/// sender and the links of each further publication.
fn strand_conversation(
    count: u32,
    has_links: bool,
    revoked_nodes: Range<usize>,
    later: &[(u64, usize, &[u32])],
) -> Run {
    let mut script = create_conversation(count, has_links);
    later.iter().for_each(|&(at_ms, node, links)| _ = script.add_publication(at_ms, node, links));
    run_until_stranded(&script, count, revoked_nodes)
}

fn create_conversation(count: u32, has_links: bool) -> Script {
    let mut script = Script::new(30);
    for index in 0..count {
        let links = Vec::from_iter(index.checked_sub(1).filter(|_| has_links));
        script.add_publication(1000 * u64::from(index), [REPLYING, CITED][index as usize % 2], &links);
    }
    script
}

fn run_until_stranded(script: &Script, count: u32, revoked_nodes: Range<usize>) -> Run {
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &Vec::from_iter(2..10));
    run.run_until(1000 * u64::from(count + 2));
    assert_eq!(run.list_publications(REPLYING).len(), count as usize, "precondition: the updates are saved");
    run.apply_operations(&[Kill], &Vec::from_iter(10..30));
    revoked_nodes.for_each(|node| run.simulation.apply_action(&Action::Revoke { node }));
    run.apply_operations(&[Heal], &[]);
    run
}

/// Returns when both senders have found the other's chain stranded, and most copies are still pending.
fn run_until_copies_spread(run: &mut Run) {
    while run.list_publications(LACKING).len() < 8 {
        assert!(run.get_time_ms() < 300_000, "precondition: the first copies spread");
        run.run_for(100);
    }
}

fn change_roster(run: &mut Run) {
    run.simulation.apply_action(&Action::ChangeMembers { added_count: 0, revoked_nodes: Vec::new() });
    run.simulation.apply_action(&Action::ApplyRoster { node: LACKING });
}

/// Asserts that nodes 0 to 9 have publications 0 to `end - 1` in order, and none marked `late`.
#[track_caller]
fn assert_conversation(run: &Run, end: u32) {
    for node in 0..10 {
        assert_eq!(run.list_publications(node), Vec::from_iter(0..end), "node {node}");
        let mut records = run.iter_deliveries(node).filter(|delivery| delivery.notes.duplicate_of.is_none());
        assert!(records.all(|delivery| !delivery.notes.is_late), "node {node}");
    }
}

#[test]
fn stranded_conversation_of_two_senders_spreads_within_a_minute() {
    for has_links in [false, true] {
        let mut run = strand_conversation(30, has_links, 10..30, &[]);
        run.run_for(60_000);
        assert_eq!(run.list_publications(LACKING).len(), 30, "has_links {has_links}");
    }
}

#[test]
#[should_panic(expected = "known issue R37")]
fn known_issue_r37_long_stranded_conversation_reaches_the_incarnation_limit() {
    let mut run = strand_conversation(150, true, 10..30, &[]);
    run.run_for(300_000);
    let spread_count = run.list_publications(LACKING).len();
    assert!(spread_count > 100, "precondition: the first replies spread, but spread_count is {spread_count}");
    assert_eq!(spread_count, 150, "known issue R37");
}

#[test]
fn new_reply_to_a_stranded_conversation_waits_for_the_copy_of_its_link() {
    let mut run = strand_conversation(30, true, 10..30, &[(79_000, REPLYING, &[29])]);
    run.run_until(79_000);
    assert!((3..25).contains(&run.list_publications(LACKING).len()), "precondition: the copies are spreading");
    run.run_for(60_000);
    assert_conversation(&run, 31);
}

#[test]
fn stranded_conversation_keeps_its_order_across_a_fault_between_two_copies() {
    let faults: [fn(&mut Run); 5] = [
        |run| run.apply_operations(&[Kill, Restart], &[REPLYING]),
        |run| run.apply_operations(&[Kill, Restart], &Vec::from_iter(0..10)),
        |run| run.apply_operations(&[Wipe, Restart], &[LACKING]),
        change_roster,
        |run| {
            run.apply_operations(&[Partition], &[CITED]);
            run.run_for(TOTALITY_MS);
            run.apply_operations(&[Heal], &[]);
        },
    ];
    for apply_fault in faults {
        let mut run = strand_conversation(30, true, 10..30, &[]);
        run_until_copies_spread(&mut run);
        apply_fault(&mut run);
        run.run_for(90_000);
        assert_conversation(&run, 30);
    }
}

#[test]
fn stranded_conversation_keeps_its_order_if_its_holders_return_between_two_copies() {
    let mut run = strand_conversation(30, true, 12..30, &[]);
    run_until_copies_spread(&mut run);
    run.apply_operations(&[Restart], &[10, 11]);
    run.run_for(30_000);
    let original = run.get_publication(REPLYING, 29).header.id();
    assert!(run.find_delivery(LACKING, original).is_some(), "precondition: the originals spread");
    assert_conversation(&run, 30);
}

const PRUNED_REPLY_COUNT: u32 = 44;

fn list_replies(run: &Run, node: usize) -> Vec<u32> {
    run.list_publications(node).into_iter().filter(|&index| index < PRUNED_REPLY_COUNT).collect()
}

fn is_retained(run: &mut Run, node: usize, id: MessageId) -> bool {
    run.simulation.get_reader(node).find_by_id(id).unwrap().is_some()
}

/// Returns when the other members' traffic has made both senders prune the originals of a stranded conversation.
fn run_until_originals_are_pruned() -> Run {
    let mut script = create_conversation(PRUNED_REPLY_COUNT, true);
    script.prune_with_traffic(90_000, &[REPLYING, CITED]);
    let mut run = run_until_stranded(&script, PRUNED_REPLY_COUNT, 10..30);
    let last_id = run.get_publication(CITED, PRUNED_REPLY_COUNT - 1).header.id();
    while is_retained(&mut run, REPLYING, last_id) || is_retained(&mut run, CITED, last_id) {
        assert!(run.get_time_ms() < 300_000, "precondition: the senders prune the originals");
        run.run_for(100);
    }
    run
}

/// `apply_fault` runs once the traffic has ended, while the last copies are pending.
fn check_conversation_after_pruning(apply_fault: fn(&mut Run)) {
    let mut run = run_until_originals_are_pruned();
    run.run_for(TOTALITY_MS);
    let spread_count = list_replies(&run, LACKING).len();
    assert!((1..40).contains(&spread_count), "precondition: copies are pending, but spread_count is {spread_count}");
    apply_fault(&mut run);
    run.run_for(180_000);
    for node in 0..10 {
        assert_eq!(list_replies(&run, node), Vec::from_iter(0..PRUNED_REPLY_COUNT), "node {node}");
    }
}

#[test]
fn pending_copies_spread_after_their_originals_are_pruned() {
    check_conversation_after_pruning(|_| {});
}

#[test]
fn pending_copies_of_pruned_originals_survive_a_restart() {
    check_conversation_after_pruning(|run| run.apply_operations(&[Kill, Restart], &[REPLYING, CITED]));
}

#[test]
fn pending_copies_of_pruned_originals_survive_a_roster_change() {
    check_conversation_after_pruning(change_roster);
}

#[test]
#[should_panic(expected = "known issue R40")]
fn known_issue_r40_stranded_reply_cannot_cite_a_pruned_copy() {
    let mut run = run_until_originals_are_pruned();
    run.apply_operations(&[Kill, Restart], &[REPLYING, CITED]);
    run.run_for(180_000);
    let replies = list_replies(&run, LACKING);
    let last_index = *replies.last().expect("precondition: the first copies spread");
    let copy_id = run.get_publication(LACKING, last_index).header.id();
    let next_sender = [CITED, REPLYING][last_index as usize % 2];
    let is_complete = replies.len() == PRUNED_REPLY_COUNT as usize;
    assert!(is_complete || !is_retained(&mut run, next_sender, copy_id), "precondition: the cited copy is pruned");
    assert!(is_complete, "known issue R40");
}

#[test]
#[should_panic(expected = "known issue R41")]
fn known_issue_r41_stranded_conversation_exhausts_the_echo_window() {
    let mut run = strand_conversation(44, true, 10..30, &[(600_000, LACKING, &[]), (600_000, REPLYING, &[])]);
    run.run_until(590_000);
    assert_conversation(&run, 44);
    run.apply_operations(&[Kill], &[7, 8, 9]);
    run.run_until(660_000);
    assert!(run.list_publications(LACKING).contains(&44), "precondition: another member's update is delivered");
    assert!(run.list_publications(LACKING).contains(&45), "known issue R41");
}
