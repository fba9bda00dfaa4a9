//! Another holder of a sender's key loses none of its updates silently, and limits no new key.

use nuhaven_harness::scenario::Operation::{Kill, Restart, Wipe};
use nuhaven_oracle::{Failure, Response};
use nuhaven_proto::engine::PublishError;
use nuhaven_proto::message::{Content, Draft};
use nuhaven_proto::types::{Seq, Slot};

use crate::script::{HIGH_INCARNATION, Run, Script, TOTALITY_MS, check_cases, contains_bytes, create_content};

const OWNER: usize = 0;

#[test]
fn term_of_a_stolen_key_does_not_limit_the_new_key() {
    let mut script = Script::new(5);
    let expected = Vec::from_iter((1..=8).map(|number| script.add_publication(number * TOTALITY_MS, OWNER, &[])));
    let mut run = script.start_run();
    let forged = run.inject_message(OWNER, HIGH_INCARNATION, Content::default());
    run.run_until(TOTALITY_MS + 2000);
    assert_eq!(run.list_updates(1), [forged], "precondition: the old key has used a high term");
    run.rotate_key(OWNER);
    for _ in &expected {
        run.run_for(TOTALITY_MS);
        run.apply_operations(&[Kill, Restart], &[OWNER]);
    }
    run.assert_publications(0..5, &expected);
    run.finish(&[3]);
}

#[test]
fn pending_update_that_a_stolen_key_supersedes_fails_after_the_rotation_and_can_be_published_again() {
    let mut script = Script::new(10);
    let expected = [0, 2000].map(|at_ms| script.add_publication(at_ms, OWNER, &[]));
    let mut run = script.start_run();
    run.run_until(1900);
    let update = run.simulation.scenario().generate_payload(expected[1]);
    let drop_payloads = |run: &mut Run, drops_forged: bool| {
        let update = update.clone();
        run.drop_packets(&[OWNER], move |packet| {
            let is_forged = packet.receiver.index() == OWNER && contains_bytes(packet, b"forged");
            contains_bytes(packet, &update) || (drops_forged && is_forged)
        });
    };
    // The owner gets the evidence before the forged message.
    drop_payloads(&mut run, true);
    run.run_until(3000);
    let saved = run.get_publication(1, expected[0]).header.origin();
    let slot = Slot { seq: Seq::new(1, saved.slot.seq.incarnation() + 2, 0), ..saved.slot };
    for text in ["forged", "equivocation"] {
        run.inject_draft(Draft { slot, prev: Some(saved), content: create_content(text, &[]), ..Draft::default() });
        run.run_for(TOTALITY_MS);
    }
    drop_payloads(&mut run, false);
    run.run_for(120_000);
    let send_error = run.simulation.get_engine(OWNER).get_send_error();
    assert_eq!(send_error, Some(PublishError::Equivocated), "precondition");
    assert_eq!(run.list_publications(1), expected[..1], "precondition: the update is pending");
    run.pass_all_packets();
    run.rotate_key(OWNER);
    run.run_for(2 * TOTALITY_MS);
    assert!(run.simulation.list_responses(expected[1]).contains(&Response::Failed(Failure::OutcomeUnknown)));
    run.assert_publications(0..10, &expected);
    run.assert_saved(1, &expected);
    run.finish(&[3]);
}

#[test]
fn sender_stops_after_a_message_in_a_higher_term_and_continues_after_a_restart() {
    check_cases([Kill, Wipe], |operation| {
        let mut script = Script::new(10);
        let expected = [0, 12_000].map(|at_ms| script.add_publication(at_ms, OWNER, &[]));
        let mut run = script.start_run();
        run.run_for(TOTALITY_MS);
        let saved = run.get_publication(1, expected[0]).header.slot();
        let forged = run.inject_message(OWNER, saved.seq.incarnation() + 72_000, Content::default());
        run.run_until(15_000);
        assert!(run.find_delivery(OWNER, forged.id).is_some(), "precondition: the forged message is delivered");
        assert_eq!(run.simulation.get_engine(OWNER).get_send_error(), Some(PublishError::Fenced));
        assert!(run.list_problem_kinds(OWNER).contains(&"fenced"));
        run.apply_operations(&[operation, Restart], &[OWNER]);
        run.run_for(2 * TOTALITY_MS);
        run.assert_publications(1..10, &expected);
        assert_eq!(run.get_publication(1, expected[1]).header.prior(), Some(forged));
        // The forged message forks the history, so the wiped node may get the first update late.
        run.finish(&[1, 3]);
    });
}
