//! The readiness of a node that has its quorum and is behind.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use nuhaven_client::types::{NodeState, Problem, Status};
use nuhaven_node::Hooks;
use nuhaven_proto::engine::{Engine, Output, Protocol};
use nuhaven_proto::types::{Class, MemberId, Now, SendQueues};

use crate::network::{Network, RequestExt, wait_until};

/// Delays each packet by half of the uptime, up to `max_delay`, as the queue of a congested downlink does.
struct DelayedEngine {
    engine: Engine,
    max_delay: Duration,
    packets: VecDeque<(Duration, MemberId, Class, Bytes)>,
}

impl Protocol for DelayedEngine {
    fn handle_packet(&mut self, now: Now, peer: MemberId, class: Class, bytes: Bytes) {
        self.packets.push_back((now.monotonic + self.max_delay.min(now.monotonic / 2), peer, class, bytes));
    }

    fn poll_output(&mut self, now: Now, queues: &dyn SendQueues, output: &mut Output) {
        while let Some((_, peer, class, bytes)) = self.packets.pop_front_if(|(due_time, ..)| *due_time <= now.monotonic)
        {
            self.engine.handle_packet(now, peer, class, bytes);
        }
        self.engine.poll_output(now, queues, output);
    }

    fn next_deadline(&self) -> Duration {
        self.packets.front().map_or(Duration::MAX, |(due_time, ..)| *due_time).min(self.engine.next_deadline())
    }

    fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }
}

fn start_with_delayed_node(max_delay: Duration) -> Network {
    let mut network = Network::create(7, |_| {});
    network.nodes[0].start_with_hooks(move || Hooks {
        wrap_engine: Box::new(move |engine| Box::new(DelayedEngine { engine, max_delay, packets: VecDeque::new() })),
        ..Hooks::default()
    });
    network.start_stopped_nodes();
    network
}

#[test]
fn node_reports_a_queue_of_three_seconds_as_lag() {
    let network = start_with_delayed_node(Duration::from_secs(3));
    let mut report_count = 0;
    wait_until("50 consecutive reports of a lag over 2 s", || {
        network.nodes[1].publish("update");
        let status: Status = network.nodes[0].get("/v1/status").expect_json(200);
        report_count = if status.state == NodeState::Ready && status.lag_ms > 2000 { report_count + 1 } else { 0 };
        std::thread::sleep(Duration::from_millis(100));
        report_count == 50
    });
}

#[test]
fn node_in_state_ready_fails_the_readiness_check_while_it_lags() {
    let network = start_with_delayed_node(Duration::from_secs(10));
    let node = &network.nodes[0];
    wait_until("a lag over 6 s in state ready", || {
        network.nodes[1].publish("update");
        let status: Status = node.get("/v1/status").expect_json(200);
        status.state == NodeState::Ready && status.lag_ms > 6000
    });
    assert_eq!(node.get("/readyz").expect_json::<Problem>(503).code, "lagging");
    network.nodes[1].get("/readyz").expect_status(200);
}

#[test]
fn node_without_a_proof_of_being_current_answers_no_404_for_a_message() {
    let mut network = Network::start(4, |_| {});
    let path = format!("/v1/messages/{}", "ab".repeat(32));
    network.nodes[0].wait_for_status(&path, 404);
    network.nodes[1..].iter_mut().for_each(|node| node.stop());
    network.nodes[0].wait_for_status("/readyz", 503);
    for suffix in ["", "/payload", "/receipts", "/replies"] {
        network.nodes[0].get(&format!("{path}{suffix}")).expect_problem(503, "cut off");
    }
    network.start_stopped_nodes();
    network.nodes[0].wait_for_status(&path, 404);
}
