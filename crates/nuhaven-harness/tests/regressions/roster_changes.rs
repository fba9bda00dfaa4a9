//! A pending update keeps its id and its position across roster changes.

use nuhaven_harness::scenario::Operation::{Heal, Kill, Partition, Pause, Restart, Resume};
use nuhaven_harness::simulator::Action;
use nuhaven_oracle::{Id, Response};

use crate::script::{Script, TOTALITY_MS, check_cases, contains_bytes, create_content};

const SENDER: usize = 0;

#[test]
fn backlog_above_the_send_window_is_delivered_after_dead_members_are_revoked_one_at_a_time() {
    let mut script = Script::new(10);
    let expected = Vec::from_iter((1..=12).map(|number| script.add_publication(1000 * number, SENDER, &[])));
    script.set_payload_size(65_536);
    let mut run = script.start_run();
    run.apply_operations(&[Kill], &[4, 5, 6, 7, 8, 9]);
    for node in 4..10 {
        run.run_for(1500);
        run.simulation.apply_action(&Action::Revoke { node });
    }
    run.run_for(TOTALITY_MS);
    run.assert_publications(0..4, &expected);
    run.assert_saved(1, &expected);
    run.finish(&[2]);
}

/// The request has got no response, so the simulated operator repeats it. Otherwise no member would accept the new key.
#[test]
fn roster_spreads_if_its_node_loses_power_before_it_confirms_the_request() {
    const OPERATOR_NODE: usize = 1;
    let mut run = Script::new(7).start_run();
    run.run_for(1000);
    run.simulation.apply_action(&Action::RotateKey { node: SENDER });
    run.simulation.apply_action(&Action::ApplyRoster { node: OPERATOR_NODE });
    run.simulation.apply_action(&Action::LosePower(vec![OPERATOR_NODE]));
    run.apply_operations(&[Restart], &[OPERATOR_NODE]);
    let update = run.publish_update(SENDER);
    run.run_for(TOTALITY_MS);
    run.assert_publications(0..7, &[update]);
    run.finish(&[]);
}

#[test]
fn backlog_of_50_mb_is_delivered_after_a_key_rotation() {
    let mut script = Script::new(5);
    let expected = Vec::from_iter((0..800).map(|number| script.add_publication(100 + number, SENDER, &[])));
    script.set_payload_size(65_536);
    let mut run = script.start_run();
    run.apply_operations(&[Partition], &[SENDER]);
    run.run_until(8000);
    assert_eq!(run.count_pending(SENDER), 800, "precondition: all updates are pending");
    run.apply_operations(&[Heal], &[]);
    run.rotate_key(SENDER);
    run.run_for(4 * TOTALITY_MS);
    run.assert_publications([1], &expected);
    run.finish(&[]);
}

#[test]
fn node_that_gets_originals_and_carriers_in_any_order_records_each_update_once() {
    const RETURNING: usize = 1;
    check_cases(1..=8, |seed| {
        let mut script = Script::new(10);
        script.arguments.seed = seed;
        let expected = Vec::from_iter((0..200).map(|number| script.add_publication(1000 + 5 * number, SENDER, &[])));
        let mut run = script.start_run();
        run.apply_operations(&[Kill], &[RETURNING]);
        run.run_until(1900);
        run.drop_packets(&[], |_| false);
        run.simulation.apply_action(&Action::RotateKey { node: 9 });
        run.simulation.apply_action(&Action::ApplyRoster { node: SENDER });
        run.run_for(2 * TOTALITY_MS);
        let carriers = Vec::from_iter(run.take_sent_messages().into_iter().filter(|sent| sent.header().is_carrier()));
        assert!(carriers.len() > 1, "precondition: the sender carries several updates");
        let [first, second] = [0, 1].map(|index| carriers[index].header().clone());
        run.apply_operations(&[Restart], &[RETURNING]);
        // It gets the first carrier, then all originals, and then the other carriers.
        for withheld_count in [2, 1] {
            let (first, second) = (first.clone(), second.clone());
            run.drop_packets(&[RETURNING], move |packet| {
                let is_first_original = contains_bytes(packet, &first.to_original().signature())
                    && !contains_bytes(packet, &first.signature());
                contains_bytes(packet, &second.signature()) || (withheld_count == 2 && is_first_original)
            });
            run.run_for(TOTALITY_MS);
        }
        run.pass_all_packets();
        run.run_for(TOTALITY_MS);
        run.assert_publications(0..10, &expected);
        run.finish(&[]);
    });
}

#[test]
fn sender_that_returns_to_a_new_roster_does_not_repeat_updates_that_the_others_have_pruned() {
    check_cases([(Pause, Resume), (Partition, Heal)], |(stop, resume)| {
        let mut script = Script::new(10).with_retention(6000, &[]);
        script.options.segment_size = Some(4096);
        let [closed, open] = [0, 0].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
        (1..100).for_each(|number| _ = script.add_publication(200 * number, 1, &[]));
        let later = script.add_publication(20_000, SENDER, &[]);
        let mut run = script.start_run();
        run.run_for(100);
        run.apply_operations(&[stop], &[SENDER]);
        run.run_until(18_000);
        run.simulation.apply_action(&Action::RotateKey { node: 2 });
        run.simulation.apply_action(&Action::ApplyRoster { node: 1 });
        run.run_until(20_000);
        let id = run.get_publication(1, open).header.origin().id;
        assert!(run.find_delivery(SENDER, id).is_none(), "precondition: the update is pending at its sender");
        assert!(!run.is_retained(1, id), "precondition: it is pruned");
        run.apply_operations(&[resume], &[SENDER]);
        run.run_for(TOTALITY_MS);
        let mut publications = run.list_publications(1);
        publications.retain(|index| [closed, open, later].contains(index));
        assert_eq!(publications, [closed, open, later]);
        run.assert_saved(1, &publications);
        run.finish(&[]);
    });
}

#[test]
fn reply_cites_an_update_that_is_carried_during_the_request() {
    let mut run = Script::new(5).start_run();
    let closure = run.publish_request(SENDER, create_content("closed", &[])).unwrap().reference.unwrap();
    run.simulation.apply_action(&Action::RotateKey { node: 4 });
    run.simulation.apply_action(&Action::ApplyRoster { node: SENDER });
    run.publish_request(SENDER, create_content("confirmed", &[closure])).unwrap();
    run.run_for(TOTALITY_MS);
    let [first, reply] = Vec::from_iter(run.iter_deliveries(1)).try_into().unwrap();
    assert_eq!((first.header.origin(), Vec::from_iter(reply.header.links())), (closure, vec![closure]));
    run.finish(&[3]);
}

/// The sender's size limit has room for fewer keys than ten ids for each update would take.
#[test]
fn roster_changes_during_a_backlog_refuse_no_later_update() {
    let mut script = Script::new(5);
    script.options.retention_bytes_by_node = [(SENDER, 1 << 20)].into();
    let mut expected = Vec::from_iter((0..300).map(|number| script.add_publication(100 + number, SENDER, &[])));
    let mut run = script.start_run();
    run.drop_publications(&[], &expected[..1]);
    run.run_until(2000);
    for _ in 0..10 {
        run.change_roster(SENDER);
        run.run_for(1000);
    }
    run.pass_all_packets();
    run.run_for(12 * TOTALITY_MS);
    expected.push(run.publish_update(SENDER));
    run.run_for(TOTALITY_MS);
    run.assert_publications(1..5, &expected);
    run.assert_saved(1, &expected);
    assert_eq!(run.finish(&[]).history_counters.get("renumbered_records"), 0);
}

#[test]
fn update_that_is_pending_for_longer_than_the_age_limit_keeps_its_id() {
    let mut script = Script::new(10).with_retention(5000, &[]);
    let publication = script.add_publication(100, SENDER, &[]);
    let mut run = script.start_run();
    run.drop_publications(&[], &[publication]);
    run.run_until(1000);
    let id = Id(run.take_sent_messages()[0].header().id().0);
    run.change_roster(SENDER);
    run.run_for(2000 + 2 * TOTALITY_MS);
    run.simulation.repeat_publication(publication);
    run.run_for(3 * TOTALITY_MS);
    assert_eq!(run.get_response(publication), Some(Response::Pending(id)));
    run.pass_all_packets();
    run.run_for(TOTALITY_MS);
    run.assert_publications(0..10, &[publication]);
    assert_eq!(run.get_response(publication), Some(Response::Saved(id)));
    run.finish(&[]);
}

/// Two members miss an update and its carrier, and no quorum is left without them.
#[test]
fn update_is_delivered_after_the_return_of_members_that_missed_it_and_its_carrier() {
    const RETURNING: [usize; 2] = [11, 12];
    check_cases(1..=12, |seed| {
        let mut script = Script::new(16).with_byzantine(13..16, "silent");
        script.arguments.seed = seed;
        let expected = [2500, 2600, 9000].map(|at_ms| script.add_publication(at_ms, SENDER, &[]));
        let mut run = script.start_run();
        run.change_roster(SENDER);
        run.run_until(2000);
        run.apply_operations(&[Kill], &RETURNING[..1]);
        run.apply_operations(&[Pause], &RETURNING[1..]);
        run.run_until(5000);
        run.change_roster(SENDER);
        run.run_until(15_000);
        run.apply_operations(&[Restart, Resume], &RETURNING);
        run.run_for(TOTALITY_MS);
        run.assert_publications(0..13, &expected);
        run.finish(&[]);
    });
}
