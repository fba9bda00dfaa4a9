//! A saved reply that too few members hold, while the sender of the message that it cites is offline.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Restart};
use nuhaven_harness::simulator::Action;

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
#[should_panic(expected = "known issue R23")]
fn known_issue_r23_stranded_reply_delays_an_unrelated_update() {
    let mut run = strand_reply(Some(30_000));
    run.run_until(HOLDER_TIMEOUT_MS / 2);
    assert!(run.list_publications(LACKING).contains(&2), "known issue R23");
}

/// Returns how many of 30 alternating updates of two senders [`LACKING`] has a minute after they became stranded.
fn count_spread_updates(has_links: bool) -> usize {
    let mut script = Script::new(30);
    for index in 0..30u32 {
        let links = Vec::from_iter(index.checked_sub(1).filter(|_| has_links));
        script.add_publication(1000 * u64::from(index), [REPLYING, CITED][index as usize % 2], &links);
    }
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &Vec::from_iter(2..10));
    run.run_until(32_000);
    assert_eq!(run.list_publications(REPLYING).len(), 30, "precondition: the updates are saved");
    run.apply_operations(&[Kill], &Vec::from_iter(10..30));
    (10..30).for_each(|node| run.simulation.apply_action(&Action::Revoke { node }));
    run.apply_operations(&[Heal], &[]);
    run.run_for(60_000);
    run.list_publications(LACKING).len()
}

#[test]
#[should_panic(expected = "known issue R37")]
fn known_issue_r37_stranded_replies_of_two_senders_spread_one_at_a_time() {
    assert_eq!(count_spread_updates(false), 30, "precondition: updates without links spread");
    let spread_count = count_spread_updates(true);
    assert!(spread_count > 1, "precondition: the first replies spread");
    assert_eq!(spread_count, 30, "known issue R37");
}
