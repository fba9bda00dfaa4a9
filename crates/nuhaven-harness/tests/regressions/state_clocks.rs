//! Clocks that are ahead delete or omit entries of the current state that are still live.

use std::ops::Range;

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_harness::simulator::Action;
use nuhaven_proto::message::{AttributeValues, Content};

use crate::script::{Run, Script, TOTALITY_MS, create_content};

const SENDER: usize = 0;
const ALL_NODES: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
/// The minimal share.
const SHARE: usize = 64;
const CEILING: usize = 80;
const LIFETIME_MS: u64 = 120_000;

fn start_run(mut script: Script) -> Run {
    script.options.state = true;
    script.options.share_filling_node = Some(SENDER);
    let mut run = script.start_run();
    run.run_for(TOTALITY_MS);
    run
}

/// Publishes one entry per index, which expires [`LIFETIME_MS`] after the sender's clock.
fn publish_entries(run: &mut Run, indexes: Range<usize>) {
    let expires_micros = Some(run.simulation.get_node_time(SENDER).unix_micros + LIFETIME_MS * 1000);
    for subject in indexes.map(|index| index.to_string()) {
        let values = AttributeValues { subject: Some(&subject), expires_micros, ..AttributeValues::default() };
        let content = Content { attributes: values.encode().unwrap(), ..create_content(&subject, &[]) };
        run.publish_request(SENDER, content).unwrap();
    }
    run.run_for(2 * TOTALITY_MS);
}

fn set_clocks(run: &mut Run, nodes: &[usize], offset_ms: u64) {
    for &node in nodes {
        run.simulation.apply_action(&Action::SetClock { node, offset_micros: offset_ms as i64 * 1000 });
    }
    run.run_for(TOTALITY_MS);
}

/// Returns the number of entries in the last answer of `node`, and the senders that it names.
fn get_answer(run: &Run, node: usize) -> (usize, Vec<usize>) {
    let answer = run.simulation.get_state_answer(node).expect("the state is available");
    (answer.entry_ids.len(), answer.incomplete_senders.clone())
}

/// The nodes with a fast clock delete the first entries, and the others refuse the last.
#[test]
fn sender_that_refills_its_share_under_a_fast_clock_is_named_until_the_absent_entries_expire() {
    for fast_nodes in [&ALL_NODES[..1], &ALL_NODES[..2], &ALL_NODES[..]] {
        let mut run = start_run(Script::new(ALL_NODES.len()));
        publish_entries(&mut run, 0..SHARE);
        set_clocks(&mut run, fast_nodes, LIFETIME_MS);
        publish_entries(&mut run, SHARE..2 * SHARE);
        set_clocks(&mut run, fast_nodes, 0);
        run.apply_operations(&[Kill, Restart], &[SENDER]);
        run.run_for(2 * TOTALITY_MS);
        for node in ALL_NODES {
            assert_eq!(get_answer(&run, node), (CEILING, vec![SENDER]), "node {node} with fast_nodes {fast_nodes:?}");
        }
        run.run_for(2 * LIFETIME_MS);
        assert_eq!(ALL_NODES.map(|node| get_answer(&run, node)), ALL_NODES.map(|_| (0, Vec::new())), "{fast_nodes:?}");
    }
}

/// The sender's node has only its own clock to decide which entries have expired.
#[test]
#[should_panic(expected = "known issue C15")]
fn known_issue_c15_sender_with_a_fast_clock_stays_within_its_ceiling() {
    let mut run = start_run(Script::new(ALL_NODES.len()));
    publish_entries(&mut run, 0..SHARE);
    set_clocks(&mut run, &[SENDER], LIFETIME_MS);
    publish_entries(&mut run, SHARE..2 * SHARE);
    assert_eq!(get_answer(&run, 1).1, [0; 0], "known issue C15");
}

#[test]
fn entry_that_a_fetch_has_omitted_under_fast_clocks_is_fetched_after_their_correction() {
    const WIPED: usize = 3;
    let mut run = start_run(Script::new(ALL_NODES.len()).with_retention(1000, &[]));
    publish_entries(&mut run, 0..1);
    set_clocks(&mut run, &ALL_NODES, LIFETIME_MS);
    publish_entries(&mut run, 1..2);
    run.run_for(2 * TOTALITY_MS);
    run.apply_operations(&[Wipe, Restart], &[WIPED]);
    run.run_for(4 * TOTALITY_MS);
    assert!(!run.list_gaps(WIPED).is_empty(), "precondition: the history is pruned");
    assert_eq!(get_answer(&run, WIPED), (1, Vec::new()));
    set_clocks(&mut run, &ALL_NODES, 0);
    assert_eq!(ALL_NODES.map(|node| get_answer(&run, node)), ALL_NODES.map(|_| (2, Vec::new())));
}
