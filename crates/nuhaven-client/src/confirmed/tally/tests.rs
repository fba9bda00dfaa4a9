//! Cases of three nodes and two confirmations that the model does not judge: times, late records and carriers.

use nuhaven_proto::types::Seq;

use super::*;

const START_MICROS: u64 = 1000;

/// An odd `chain` has originals, and an even one carriers.
fn create_key(chain: u32, index: u32) -> Key {
    (4, Seq::new(1, Seq::MIN_TERM + chain, index).0)
}

fn create_delivery((sender_id, seq): Key) -> Delivery {
    Delivery { sender_id, seq, ..Delivery::default() }
}

fn create_record(key: Key, timestamp_micros: u64) -> Statement {
    let (id, notes, delivery) = (MessageId::default(), Notes::default(), create_delivery(key));
    Statement::Record(Record { id, timestamp_micros, cited_keys: Vec::new(), notes, delivery })
}

fn create_gap(first: Key, last: Key) -> Statement {
    Statement::Gap { first_seq: first.1, last, is_pruned: false }
}

fn create_tally(node_count: usize) -> Tally {
    let mut tally = Tally::new(node_count, 2, Checkpoint::default(), false, Limits::default());
    tally.handle_tick(START_MICROS);
    tally
}

fn add_records(tally: &mut Tally, node_index: usize, keys: &[Key]) {
    keys.iter().for_each(|&key| tally.add_statement(node_index, create_record(key, 0)));
}

fn take_decisions(tally: &mut Tally) -> Vec<Decision> {
    std::iter::from_fn(|| tally.take_decision()).collect()
}

#[test]
fn omission_by_one_of_two_nodes_is_undecidable_and_blocks_later_records() {
    let (mut tally, keys) = (create_tally(2), [0, 1].map(|index| create_key(1, index)));
    add_records(&mut tally, 0, &keys);
    add_records(&mut tally, 1, &keys[1..]);
    assert_eq!(take_decisions(&mut tally), [Decision::Undecidable { key: keys[0], node_indexes: [vec![0], vec![1]] }]);
}

#[test]
fn disputed_gap_waits_for_a_node_with_a_backlog_but_not_for_one_that_is_current() {
    for (timestamp_micros, is_gap) in [(START_MICROS - 1, false), (START_MICROS, true)] {
        let (mut tally, key) = (create_tally(3), create_key(1, 0));
        tally.add_statement(0, create_gap(key, key));
        add_records(&mut tally, 1, &[key]);
        for tick in 0..5 * TIMEOUT_TICKS {
            assert!(tick >= TIMEOUT_TICKS || tally.decisions.is_empty(), "tick {tick}");
            tally.add_statement(2, create_record((5, tick), timestamp_micros));
            tally.handle_tick(START_MICROS + tick);
        }
        add_records(&mut tally, 2, &[key]);
        let expected = if is_gap {
            Decision::Gap { first_seq: key.1, last: key }
        } else {
            Decision::Delivery(create_delivery(key))
        };
        let mut decisions = take_decisions(&mut tally);
        decisions.retain(|decision| !matches!(decision, Decision::Overdue { node_index: 2, .. }));
        assert_eq!(decisions, [expected]);
    }
}

#[test]
fn omission_is_reported_and_distinguished_from_a_reconnection() {
    for is_interrupted in [false, true] {
        let (mut tally, key) = (create_tally(3), create_key(1, 0));
        (0..2).for_each(|node_index| add_records(&mut tally, node_index, &[key]));
        if is_interrupted {
            tally.restart_stream(2);
        }
        (0..TIMEOUT_TICKS).for_each(|_| tally.handle_tick(START_MICROS));
        let overdue = Decision::Overdue { key, is_interrupted, node_index: 2 };
        assert_eq!(take_decisions(&mut tally), [Decision::Delivery(create_delivery(key)), overdue]);
    }
}

#[test]
fn backlog_of_a_third_node_does_not_delay_a_record_whose_notes_differ() {
    let (mut tally, key) = (create_tally(3), create_key(1, 0));
    let Statement::Record(mut record) = create_record(key, 0) else { unreachable!() };
    record.notes.is_possible_duplicate = true;
    tally.add_statement(0, Statement::Record(record));
    add_records(&mut tally, 1, &[key]);
    for tick in 0..TIMEOUT_TICKS / 5 {
        add_records(&mut tally, 2, &[(5, tick)]);
        tally.handle_tick(START_MICROS);
    }
    let expected = Delivery { possible_duplicate: true, ..create_delivery(key) };
    assert_eq!(take_decisions(&mut tally), [Decision::Delivery(expected)]);
}

#[test]
fn repeats_of_an_old_record_do_not_extend_the_wait_for_a_node() {
    let (mut tally, key) = (create_tally(3), create_key(1, 0));
    tally.add_statement(0, create_gap(key, key));
    add_records(&mut tally, 1, &[key]);
    for _ in 0..2 * TIMEOUT_TICKS {
        add_records(&mut tally, 2, &[(5, 1)]);
        tally.handle_tick(START_MICROS);
    }
    assert!(take_decisions(&mut tally).contains(&Decision::Gap { first_seq: key.1, last: key }));
}

#[test]
fn late_record_is_returned_once_two_nodes_have_it() {
    let (mut tally, [late_key, key]) = (create_tally(3), [1, 3].map(|chain| create_key(chain, 0)));
    (0..3).for_each(|node_index| add_records(&mut tally, node_index, &[key]));
    (0..2).for_each(|node_index| add_records(&mut tally, node_index, &[late_key]));
    let expected = [create_delivery(key), Delivery { late: true, ..create_delivery(late_key) }];
    assert_eq!(take_decisions(&mut tally), expected.map(Decision::Delivery));
}

#[test]
fn record_below_a_gap_over_carriers_is_not_removed_silently() {
    let (mut tally, [carried_key, carrier_key, key]) = (create_tally(3), [1, 2, 3].map(|chain| create_key(chain, 0)));
    tally.add_statement(0, create_gap(carrier_key, carrier_key));
    add_records(&mut tally, 0, &[key]);
    add_records(&mut tally, 1, &[carried_key, key]);
    add_records(&mut tally, 2, &[key]);
    let gap = Decision::Gap { first_seq: carried_key.1, last: carried_key };
    assert_eq!(take_decisions(&mut tally), [gap, Decision::Delivery(create_delivery(key))]);
}

#[test]
fn node_that_invents_checkpoint_entries_is_removed() {
    let mut tally = Tally::new(3, 2, Checkpoint::default(), false, Limits { range_count: 5, ..Limits::default() });
    (0..100).for_each(|chain| tally.add_statement(2, Statement::Passed(create_key(chain, 0))));
    assert_eq!(take_decisions(&mut tally), [Decision::Overflow { node_index: 2 }]);
    assert_eq!(tally.nodes[2].statements.count_ranges(), 6);
}

/// The second record depends on the first only through one that the filter skips. Node 0 lies.
#[test]
#[should_panic(expected = "the liar has swapped the records")]
fn known_issue_e2_liar_cannot_swap_records_that_depend_on_each_other_through_a_filtered_one() {
    let (mut tally, keys) = (create_tally(3), [4, 5].map(|sender_id| (sender_id, create_key(1, 0).1)));
    add_records(&mut tally, 0, &keys[1..]);
    (1..3).for_each(|node_index| add_records(&mut tally, node_index, &keys));
    let expected = keys.map(|key| Decision::Delivery(create_delivery(key)));
    assert_eq!(take_decisions(&mut tally), expected, "the liar has swapped the records");
}
