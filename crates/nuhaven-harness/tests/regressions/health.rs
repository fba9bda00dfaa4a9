//! The state that a node reports names its real condition.

use nuhaven_harness::scenario::Operation::{Kill, Pause, Restart, Resume};
use nuhaven_proto::roster::SignedRoster;
use reqwest::Method;
use serde_json::Value;

use crate::network::{Network, RequestExt, wait_until};
use crate::script::{Run, Script, TOTALITY_MS};

#[test]
fn members_that_send_but_receive_nothing_are_not_responsive() {
    const REACHABLE_COUNT: usize = 3;
    for publication_count in [60, 0] {
        let mut script = Script::new(7);
        for index in 0..publication_count {
            script.add_publication(500 * index as u64, index % 7, &[]);
        }
        let mut run = script.start_run();
        run.set_reachability(|_, receiver| receiver < REACHABLE_COUNT);
        for at_ms in (15_000..30_000).step_by(100) {
            run.run_until(at_ms);
            for node in 0..REACHABLE_COUNT {
                assert_eq!(run.iter_deliveries(node).count(), 0, "precondition: deliveries at node {node}");
                let responsive_count = run.simulation.get_engine(node).get_status().responsive_sample_size;
                let is_ready = run.is_ready(node);
                assert!(
                    !is_ready && responsive_count <= REACHABLE_COUNT,
                    "node {node} at {at_ms} ms: is_ready {is_ready}, responsive_count {responsive_count}, \
                     publication_count {publication_count}"
                );
            }
        }
        run.set_reachability(|_, _| true);
        run.run_for(TOTALITY_MS);
        assert!((0..7).all(|node| run.is_ready(node)));
        run.run_for(TOTALITY_MS);
        assert!((0..7).all(|node| run.list_publications(node).len() == publication_count));
        run.finish(&[]);
    }
}

#[test]
fn api_of_a_revoked_member_reports_the_revocation() {
    let network = Network::start(6, |_| {});
    let (operator, revoked) = (&network.nodes[0], &network.nodes[5]);
    let first = SignedRoster::decode(operator.get("/v1/roster/file").expect_status(200).bytes().unwrap()).unwrap();
    let authority_seed = network.spec.derive_authority_seed();
    let second = first.create_successor(authority_seed, |draft| draft.members[5].is_revoked = true).unwrap();
    operator.request(Method::PUT, "/v1/roster").body(second.encode()).expect_status(200);
    wait_until("roster version 2", || revoked.get("/v1/roster").expect_json::<Value>(200)["version"] == 2);
    revoked.wait_for_status("/readyz", 503);
    let status: Value = revoked.get("/v1/status").expect_json(200);
    let mut problems = status["problems"].as_array().into_iter().flatten();
    assert!(status["state"] == "revoked" || problems.any(|problem| problem["kind"] == "revoked"), "{status}");
    let readiness = revoked.get("/readyz").expect_status(503).text().unwrap();
    assert!(readiness.contains("revoked"), "{readiness}");
}

#[test]
fn queueing_delay_of_the_downlink_is_reported_as_lag() {
    let mut script = Script::new(7);
    (0..45).for_each(|index| _ = script.add_publication(1000 * index, 2, &[]));
    let mut run = script.start_run();
    run_with_downlink_delay(
        &mut run,
        40_000,
        |at_ms| (at_ms / 2).min(10_000),
        |run, at_ms| {
            let lag = run.simulation.get_engine(0).get_status().lag;
            assert!(at_ms < 25_000 || lag.as_secs() >= 5, "lag {lag:?} at {at_ms} ms");
        },
    );
    assert!(run.is_ready(0), "precondition: node 0 is not cut off");
}

#[test]
fn queueing_delay_that_precedes_the_start_is_reported_as_lag() {
    let mut script = Script::new(7);
    (0..120).for_each(|index| _ = script.add_publication(1000 * index, 2, &[]));
    let mut run = script.start_run();
    run.apply_operations(&[Kill, Restart], &[0]);
    run_with_downlink_delay(
        &mut run,
        120_000,
        |_| 6000,
        |run, at_ms| {
            let lag = run.simulation.get_engine(0).get_status().lag;
            assert!(at_ms < 60_000 || !run.is_ready(0) || lag.as_secs() >= 5, "lag {lag:?} at {at_ms} ms");
        },
    );
}

#[test]
fn lag_covers_a_pause_or_a_partition_until_its_backlog_is_delivered() {
    for (is_paused, publication_count) in [(true, 1), (true, 300), (false, 1), (false, 300)] {
        let mut script = Script::new(7);
        for index in 0..publication_count {
            script.add_publication(3000 + 10 * index as u64, 1 + index % 6, &[]);
        }
        let mut run = script.start_run();
        run.run_until(2000);
        if is_paused {
            run.apply_operations(&[Pause], &[0]);
        } else {
            run.set_reachability(|sender, receiver| sender != 0 && receiver != 0);
        }
        run.run_until(20_000);
        assert_eq!(run.iter_deliveries(0).count(), 0, "precondition: node 0 has missed every update");
        if is_paused {
            run.apply_operations(&[Resume], &[0]);
        } else {
            run.pass_all_packets();
        }
        // The engine learns the time with its first input.
        run.run_for(2);
        run.wait_until(TOTALITY_MS, 2, |run| {
            run.is_ready(0) && run.simulation.get_engine(0).get_status().lag.as_secs() < 5
        });
        run.run_for(2);
        assert_eq!(run.iter_deliveries(0).count(), publication_count, "is_paused {is_paused}");
    }
}

/// The quorum then includes this node, which gets no frames from itself.
#[test]
fn lag_of_a_pause_ends_with_the_minimum_of_voters() {
    let mut run = Script::new(6).with_byzantine(5..6, "silent").start_run();
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Pause], &[0]);
    run.run_for(TOTALITY_MS);
    run.apply_operations(&[Resume], &[0]);
    run.run_for(TOTALITY_MS);
    assert!(run.is_ready(0));
    assert_eq!(run.simulation.get_engine(0).get_status().lag, std::time::Duration::ZERO);
}

/// Delays every packet to node 0, and calls `check_state` with the time after each step of 20 ms.
fn run_with_downlink_delay(run: &mut Run, end_ms: u64, get_delay_ms: fn(u64) -> u64, check_state: fn(&mut Run, u64)) {
    let (packet_sender, packet_receiver) = std::sync::mpsc::channel();
    let mut queue = std::collections::VecDeque::new();
    for at_ms in (0..end_ms).step_by(20) {
        let packet_sender = packet_sender.clone();
        run.simulation.set_packet_filter(Some(Box::new(move |packet| {
            packet.receiver.index() != 0 || packet_sender.send(packet.clone()).is_err()
        })));
        run.run_until(at_ms);
        // The filter would capture the injected packets too.
        run.simulation.set_packet_filter(None);
        queue.extend(packet_receiver.try_iter().map(|packet| (at_ms + get_delay_ms(at_ms), packet)));
        while let Some((_, packet)) = queue.pop_front_if(|(due_ms, _)| *due_ms <= at_ms) {
            run.simulation.inject_packet(packet);
        }
        check_state(run, at_ms);
    }
}
