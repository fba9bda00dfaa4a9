//! Saved replies between two senders that too few members hold after a roster change.

use std::ops::Range;

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart, Wipe};
use nuhaven_oracle::{Failure, Response};

use crate::script::{ABANDON_TIMEOUT_MS, Run, SENDER_TIMEOUT_MS, STALL_TIMEOUT_MS, Script, TOTALITY_MS, check_cases};

const REPLYING: usize = 0;
const CITED: usize = 1;
const LACKING: usize = 2;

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
    run.revoke_members(10..30);
    run.apply_operations(&[Heal], &[]);
    run.run_until(60_000);
    assert_eq!(run.list_publications(REPLYING)[..2], [0, 1], "precondition: the reply is saved");
    assert!(!run.list_publications(LACKING).contains(&0), "precondition: the question is stranded");
    run
}

fn restart_cited_sender(run: &mut Run) {
    run.apply_operations(&[Restart], &[CITED]);
    run.run_for(STALL_TIMEOUT_MS + 2 * TOTALITY_MS);
}

#[test]
fn reply_precedes_a_later_update_if_the_cited_sender_returns_within_the_timeout() {
    let mut run = strand_reply(Some(ABANDON_TIMEOUT_MS / 2 - 11_000));
    run.run_until(ABANDON_TIMEOUT_MS / 2);
    assert_eq!(run.list_problem_kinds(REPLYING), ["outbox_stalled"]);
    restart_cited_sender(&mut run);
    run.assert_publications(0..10, &[0, 1, 2]);
    run.finish(&[2]);
}

/// Publication 2 is signed before the sender notices its stall, and the other one is queued.
#[test]
fn updates_behind_a_saved_reply_fail_in_time_and_that_reply_spreads_when_the_cited_sender_returns() {
    let mut run = strand_reply(Some(30_000));
    run.run_until(30_000 + SENDER_TIMEOUT_MS);
    let queued = run.publish_update(REPLYING);
    assert_eq!(run.get_response(2), Some(Response::Failed(Failure::UnknownLink)));
    run.run_for(SENDER_TIMEOUT_MS);
    assert_eq!(run.get_response(queued), Some(Response::Failed(Failure::UnknownLink)));
    restart_cited_sender(&mut run);
    let later = run.publish_update(REPLYING);
    run.run_for(TOTALITY_MS);
    run.assert_publications(0..10, &[0, 1, later]);
    run.finish(&[2]);
}

#[test]
fn reply_that_delays_no_other_update_waits_for_the_cited_sender_without_a_timeout() {
    let mut run = strand_reply(None);
    run.run_until(2 * ABANDON_TIMEOUT_MS);
    restart_cited_sender(&mut run);
    run.assert_publications(0..10, &[0, 1]);
    run.finish(&[2]);
}

#[test]
fn reply_that_has_waited_for_the_timeout_delays_no_new_update() {
    let mut run = strand_reply(Some(2 * ABANDON_TIMEOUT_MS));
    run.run_until(2 * ABANDON_TIMEOUT_MS + TOTALITY_MS);
    run.assert_publications([LACKING], &[2]);
    run.finish(&[2]);
}

#[test]
fn update_behind_a_reply_to_an_offline_sender_fails_after_the_timeout() {
    let mut run = strand_reply(Some(30_000));
    run.run_until(ABANDON_TIMEOUT_MS + 120_000);
    assert_eq!(run.get_response(2), Some(Response::Failed(Failure::UnknownLink)));
    assert_eq!(run.list_problem_kinds(REPLYING), ["failed_updates"]);
    let later = run.publish_update(REPLYING);
    run.run_for(TOTALITY_MS);
    run.assert_publications([LACKING], &[later]);
    run.finish(&[2]);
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
    run.revoke_members(revoked_nodes);
    run.apply_operations(&[Heal], &[]);
    run
}

/// Returns when the first carriers of both senders are delivered, and most are still pending.
fn wait_for_first_carriers(run: &mut Run) {
    run.wait_until(300_000, 100, |run| run.list_publications(LACKING).len() >= 8);
    assert!(run.list_publications(LACKING).len() < 25, "precondition: carriers are pending");
}

/// Asserts that nodes 0 to 9 have publications 0 to `end - 1` in order.
#[track_caller]
fn assert_conversation(run: &Run, end: u32) {
    run.assert_publications(0..10, &Vec::from_iter(0..end));
}

#[test]
fn stranded_conversation_of_two_senders_spreads_within_30_s_of_their_stall_timeout() {
    check_cases([false, true], |has_links| {
        let mut run = strand_conversation(30, has_links, 10..30, &[]);
        run.run_for(STALL_TIMEOUT_MS + 30_000);
        assert_eq!(run.list_publications(LACKING).len(), 30);
        run.finish(&[2]);
    });
}

#[test]
fn stranded_conversation_of_150_replies_spreads() {
    let mut run = strand_conversation(150, true, 10..30, &[]);
    run.run_for(300_000);
    assert_conversation(&run, 150);
    run.finish(&[2]);
}

#[test]
fn stranded_conversation_blocks_neither_sender() {
    let mut run = strand_conversation(5, true, 10..30, &[(30_000, REPLYING, &[]), (30_000, CITED, &[])]);
    run.run_until(150_000);
    assert!(run.get_publication(LACKING, 0).header.is_carrier(), "precondition: the conversation is stranded");
    let mut publications = run.list_publications(LACKING);
    publications.sort_unstable();
    assert_eq!(publications, Vec::from_iter(0..7));
    run.finish(&[2]);
}

#[test]
fn new_reply_to_a_stranded_conversation_waits_for_the_carrier_of_its_link() {
    let mut run = strand_conversation(30, true, 10..30, &[]);
    wait_for_first_carriers(&mut run);
    run.simulation.add_publication(REPLYING, 200, vec![29]);
    run.run_for(60_000);
    assert_conversation(&run, 31);
    run.finish(&[2]);
}

#[test]
fn stranded_conversation_keeps_its_order_across_a_fault_between_two_carriers() {
    check_cases(["restart", "restart of all", "disk loss", "roster change", "partition"], |fault| {
        let mut run = strand_conversation(30, true, 10..30, &[]);
        wait_for_first_carriers(&mut run);
        match fault {
            "restart" => run.apply_operations(&[Kill, Restart], &[REPLYING]),
            "restart of all" => run.apply_operations(&[Kill, Restart], &Vec::from_iter(0..10)),
            "disk loss" => run.apply_operations(&[Wipe, Restart], &[LACKING]),
            "roster change" => run.change_roster(LACKING),
            _ => {
                run.apply_operations(&[Partition], &[CITED]);
                run.run_for(TOTALITY_MS);
                run.apply_operations(&[Heal], &[]);
            }
        }
        run.run_for(90_000);
        assert_conversation(&run, 30);
        run.finish(&[2]);
    });
}

#[test]
fn stranded_conversation_keeps_its_order_if_its_holders_return_between_two_carriers() {
    let mut run = strand_conversation(30, true, 12..30, &[]);
    wait_for_first_carriers(&mut run);
    run.apply_operations(&[Restart], &[10, 11]);
    run.run_for(30_000);
    assert_conversation(&run, 30);
    run.finish(&[2]);
}

#[test]
fn senders_of_a_stranded_conversation_later_publish_with_the_minimum_of_voters() {
    let mut run = strand_conversation(44, true, 10..30, &[(600_000, LACKING, &[]), (600_000, REPLYING, &[])]);
    run.run_until(590_000);
    assert_conversation(&run, 44);
    run.apply_operations(&[Kill], &[7, 8, 9]);
    run.run_until(600_000 + TOTALITY_MS);
    run.assert_saved(LACKING, &[44, 45]);
    run.finish(&[2]);
}

const PRUNED_REPLY_COUNT: u32 = 44;

fn list_replies(run: &Run, node: usize) -> Vec<u32> {
    run.list_publications(node).into_iter().filter(|&index| index < PRUNED_REPLY_COUNT).collect()
}

/// The other members' traffic makes both senders prune the records of a stranded conversation while they carry it.
#[test]
fn carriers_spread_after_the_records_of_their_updates_are_pruned() {
    check_cases(["none", "restart", "immediate restart", "roster change"], |fault| {
        let mut script = create_conversation(PRUNED_REPLY_COUNT, true);
        script.options.retention_bytes_by_node.extend([REPLYING, CITED].map(|node| (node, 16 << 20)));
        let mut run = run_until_stranded(&script, PRUNED_REPLY_COUNT, 10..30);
        let last_id = run.get_publication(CITED, PRUNED_REPLY_COUNT - 1).header.id();
        run.drop_carriers(&Vec::from_iter(2..10), &[30]);
        wait_for_first_carriers(&mut run);
        for index in 0..320 {
            run.simulation.add_publication(2 + index % 8, 65_000, Vec::new());
            run.run_for(10);
        }
        run.wait_until(60_000, 100, |run| !run.is_retained(REPLYING, last_id) && !run.is_retained(CITED, last_id));
        run.run_for(if fault == "immediate restart" { 0 } else { TOTALITY_MS });
        match fault {
            "none" => {}
            "roster change" => run.change_roster(LACKING),
            _ => run.apply_operations(&[Kill, Restart], &[REPLYING, CITED]),
        }
        run.pass_all_packets();
        run.run_for(180_000);
        for node in 0..10 {
            assert_eq!(list_replies(&run, node), Vec::from_iter(0..PRUNED_REPLY_COUNT), "node {node}");
        }
        run.finish(&[2]);
    });
}
