//! A gap over carriers names the updates that it skips.

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_harness::simulator::{Action, Packet};
use nuhaven_proto::message::Message;
use nuhaven_proto::types::{Class, Slot};
use nuhaven_proto::wire;
use nuhaven_store::EntryBody;

use crate::script::{Run, Script, TOTALITY_MS};

const SENDER: usize = 0;
const RETENTION_MS: u64 = 10_000;

/// Lists the updates of [`SENDER`] in the log of `node`, each with whether it is a record and no gap.
fn list_covered_updates(run: &Run, node: usize) -> Vec<(Slot, bool)> {
    let updates = run.logs[node].iter().flat_map(|entry| match &entry.body {
        EntryBody::Delivery(delivery) => vec![(delivery.header.origin_slot(), true)],
        EntryBody::Gap(gap) => {
            (gap.first_index..gap.last.end()).map(|index| (gap.last.with_index(index), false)).collect()
        }
    });
    updates.filter(|(slot, _)| slot.sender.index() == SENDER && !slot.seq.is_carrier()).collect()
}

fn list_as_skipped(run: &Run) -> Vec<(Slot, bool)> {
    run.list_updates(SENDER).iter().map(|update| (update.slot, false)).collect()
}

/// Nothing cites the carried updates, which are in two chains of originals. Only carriers deliver them.
#[test]
fn uncited_updates_are_named_also_by_members_that_have_only_a_gap() {
    let mut run = Script::new(7).with_retention(RETENTION_MS, &[]).start_run();
    run.publish_update(SENDER);
    run.run_for(1000);
    let (all_nodes, mut carried) = (run.list_honest_nodes(), Vec::new());
    for _ in 0..2 {
        carried.extend([(); 2].map(|_| run.publish_update(SENDER)));
        run.drop_publications(&all_nodes, &carried);
        run.run_for(3000);
        run.change_roster(SENDER);
        run.simulation.apply_action(&Action::SpreadRoster);
    }
    run.run_for(100);
    run.pass_all_packets();
    run.run_for(TOTALITY_MS + 2 * RETENTION_MS);
    let headers = Vec::from_iter(carried.iter().map(|&index| &run.get_publication(1, index).header));
    assert!(headers.iter().all(|header| header.is_carrier()), "precondition: the updates are carried");
    assert_ne!(headers[0].origin_slot().chain(), headers[3].origin_slot().chain(), "precondition: two chains");
    let expected = list_as_skipped(&run);
    // The last node asks the sender, which is one report too few, and members that have restarted since their gap.
    for node in 1..7 {
        run.apply_operations(&[Wipe, Restart], &[node]);
        run.run_for(3 * TOTALITY_MS);
        assert_eq!(list_covered_updates(&run, node), expected, "node {node}");
        run.apply_operations(&[Kill, Restart], &[node]);
        run.run_for(TOTALITY_MS);
    }
    run.finish(&[]);
}

const OBSERVER: usize = 7;

/// Two voters get ready for an update and stop. Its carrier and its successor are delivered and pruned, and the observer
/// skips them. The two voters then return, and their votes decide the original slot.
fn run_with_late_decision(is_dropped: fn(&Packet) -> bool) -> Run {
    let (spare, absent) = (4, [5, 6]);
    let mut script = Script::new(8).with_retention(RETENTION_MS, &[]);
    script.options.observers = [OBSERVER].into();
    let mut run = script.start_run();
    run.publish_update(SENDER);
    run.run_for(3000);
    run.apply_operations(&[Kill], &[spare, OBSERVER]);
    run.set_reachability(move |sender, receiver| !absent.contains(&sender) || absent.contains(&receiver));
    let carried = run.publish_update(SENDER);
    run.run_for(1500);
    run.apply_operations(&[Kill], &absent);
    run.pass_all_packets();
    run.change_roster(SENDER);
    run.run_for(1000);
    run.apply_operations(&[Restart], &[spare]);
    run.run_for(2 * TOTALITY_MS);
    let header = run.get_publication(SENDER, carried).header.clone();
    assert!(header.is_carrier(), "precondition: the update is carried");
    run.publish_update(SENDER);
    run.run_for(3 * RETENTION_MS);
    run.drop_packets(&[OBSERVER], is_dropped);
    run.apply_operations(&[Restart], &[OBSERVER]);
    run.run_for(4 * TOTALITY_MS);
    run.apply_operations(&[Restart], &absent);
    run.run_for(4 * TOTALITY_MS);
    assert!(
        run.simulation.get_reader(OBSERVER).contains_slot(header.origin_slot()),
        "precondition: its slot is closed"
    );
    run
}

#[test]
fn original_that_is_decided_after_the_gap_over_its_carrier_is_skipped_in_order() {
    let run = run_with_late_decision(|_| false);
    assert_eq!(list_covered_updates(&run, OBSERVER)[1..], list_as_skipped(&run)[1..]);
    run.finish(&[]);
}

/// As among peers of release 0.9.0, nobody names the carried update.
#[test]
fn original_that_is_decided_after_an_unnamed_gap_over_its_carrier_is_no_late_record() {
    let run = run_with_late_decision(|packet| {
        let control = wire::Packet::decode(&packet.bytes).filter(|_| packet.class == Class::Control);
        packet.receiver.index() == OBSERVER && matches!(control, Some(wire::Packet::Holdings(..)))
    });
    let [_, carried, successor] = list_as_skipped(&run)[..] else { panic!("the sender has 3 updates") };
    assert_eq!(list_covered_updates(&run, OBSERVER)[1..], [successor, carried]);
}

const HOLDER: usize = 5;
const RETURNING: usize = 6;

/// The voters deliver two updates in their own slots and in carriers, and prune all. [`HOLDER`] gets only the carriers.
/// Nobody retains the update before them, so the carriers wait for a gap in the chain of originals.
#[test]
fn updates_that_a_member_retains_only_in_carriers_are_no_gap() {
    let mut run = Script::new(10).with_retention(RETENTION_MS, &[HOLDER]).start_run();
    run.run_for(1000);
    run.apply_operations(&[Kill], &[HOLDER, RETURNING]);
    run.publish_update(SENDER);
    run.run_for(2 * RETENTION_MS);
    run.drop_packets(&[SENDER, HOLDER], |packet| match (packet.receiver.index(), packet.class) {
        (SENDER, Class::Control) => {
            matches!(wire::Packet::decode(&packet.bytes), Some(wire::Packet::StabilityReports(_)))
        }
        (HOLDER, _) => Message::decode(packet.bytes.clone()).is_ok_and(|message| !message.header().is_carrier()),
        _ => false,
    });
    let expected = [(); 2].map(|_| run.publish_update(SENDER));
    run.run_for(1000);
    run.change_roster(SENDER);
    run.run_for(2000);
    run.apply_operations(&[Restart], &[HOLDER]);
    run.run_for(3 * RETENTION_MS);
    run.pass_all_packets();
    let is_carried = |node: usize| run.get_publication(node, expected[1]).header.is_carrier();
    assert!(is_carried(HOLDER) && !is_carried(1), "precondition: only the holder records a carrier");
    run.apply_operations(&[Restart], &[RETURNING]);
    run.run_for(3 * TOTALITY_MS);
    run.assert_publications([HOLDER, RETURNING], &expected);
    run.finish(&[]);
}
