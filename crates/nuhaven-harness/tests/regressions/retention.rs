//! What a node retains after a catch-up that exceeds its size limit.

use nuhaven_harness::scenario::Operation::{Kill, Restart};

use crate::script::{Script, TOTALITY_MS};

const RETURNING: usize = 0;
const MAP_COUNT: u64 = 320;
const MAP_INTERVAL_MS: u64 = 100;
const LAST_PUBLICATION_MS: u64 = 2000 + MAP_COUNT * MAP_INTERVAL_MS;

/// Node 1 publishes 20 MiB of maps, and then node 2 one update. Returns whether [`RETURNING`], which has a limit of
/// 16 MiB, retains that update at the end.
fn is_newest_update_retained(has_outage: bool) -> bool {
    let mut script = Script::new(4);
    (0..MAP_COUNT).for_each(|index| _ = script.add_publication(1000 + MAP_INTERVAL_MS * index, 1, &[]));
    script.set_payload_size(65_536);
    let newest = script.add_publication(LAST_PUBLICATION_MS, 2, &[]);
    script.options.retention_bytes_by_node.insert(RETURNING, 16 << 20);
    let mut run = script.start_run();
    let stopped_nodes = if has_outage { &[RETURNING][..] } else { &[] };
    run.apply_operations(&[Kill], stopped_nodes);
    run.run_until(LAST_PUBLICATION_MS + TOTALITY_MS);
    run.apply_operations(&[Restart], stopped_nodes);
    run.run_for(4 * TOTALITY_MS);
    let is_retained = |publication| {
        let id = run.get_publication(RETURNING, publication).header.id();
        run.simulation.get_reader(RETURNING).find_by_id(id).unwrap().is_some()
    };
    assert!(!is_retained(0) && is_retained(newest - 1), "precondition: the first map is pruned, and the last is not");
    is_retained(newest)
}

#[test]
#[should_panic(expected = "known issue M45")]
fn known_issue_m45_catch_up_prunes_the_newest_update_before_older_ones() {
    assert!(is_newest_update_retained(false), "precondition: a node without an outage retains it");
    assert!(is_newest_update_retained(true), "known issue M45: the newest update is pruned");
}
