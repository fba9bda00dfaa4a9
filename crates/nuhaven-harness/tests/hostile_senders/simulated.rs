//! Runs a script in the simulator, where the oracle and the vote monitor judge it.

use std::sync::Arc;
use std::time::Duration;

use nuhaven_harness::scenario::{Operation, Scenario};
use nuhaven_harness::simulator::{Action, Options, Packet, PacketFilter, Simulation};
use nuhaven_proto::engine::NodeState;
use nuhaven_proto::roster::SignedRoster;
use nuhaven_proto::types::MessageRef;
use parking_lot::Mutex;

use crate::network::{Network, STEP_TIME};

#[derive(Default)]
struct FilterState {
    is_injecting: bool,
    inbox: Vec<Packet>,
    drop_rule: Option<PacketFilter>,
}

pub struct SimulatedNetwork {
    pub simulation: Simulation,
    state: Arc<Mutex<FilterState>>,
}

impl SimulatedNetwork {
    /// Drops the packets of honest members that match `rule`, instead of those that matched the previous rule.
    pub fn drop_packets(&mut self, rule: impl Fn(&Packet) -> bool + Send + Sync + 'static) {
        self.state.lock().drop_rule = Some(Box::new(rule));
    }
}

impl Network for SimulatedNetwork {
    fn start(scenario: Scenario, founder_count: usize) -> Self {
        let joining_node_count = scenario.node_count() - founder_count;
        let options = Options { monitor: true, joining_node_count, warm_up_ms: 0, ..Options::default() };
        let (mut simulation, state) = (Simulation::new(scenario.clone(), options).unwrap(), Arc::default());
        let shared_state: Arc<Mutex<FilterState>> = Arc::clone(&state);
        // The engine of a Byzantine member only supplies its transport with the roster.
        simulation.set_packet_filter(Some(Box::new(move |packet| {
            let mut state = shared_state.lock();
            if !scenario.is_honest(packet.sender.index()) {
                return state.is_injecting;
            }
            if !scenario.is_honest(packet.receiver.index()) {
                state.inbox.push(packet.clone());
                return false;
            }
            !state.drop_rule.as_ref().is_some_and(|rule| rule(packet))
        })));
        Self { simulation, state }
    }

    fn now(&self) -> Duration {
        self.simulation.now()
    }

    fn roster(&self) -> &SignedRoster {
        self.simulation.roster()
    }

    fn run_step(&mut self) -> Vec<Packet> {
        self.simulation.run_for(STEP_TIME);
        std::mem::take(&mut self.state.lock().inbox)
    }

    fn send_packet(&mut self, packet: Packet) {
        self.state.lock().is_injecting = true;
        self.simulation.inject_packet(packet);
        self.state.lock().is_injecting = false;
    }

    fn apply_operation(&mut self, operation: Operation, nodes: Vec<usize>) {
        self.simulation.apply_action(&Action::Trace(operation, nodes));
    }

    fn change_members(&mut self, added_count: usize, revoked_nodes: Vec<usize>) {
        self.simulation.apply_action(&Action::ChangeMembers { added_count, revoked_nodes });
    }

    fn apply_roster(&mut self, node: usize) {
        self.simulation.apply_action(&Action::ApplyRoster { node });
    }

    fn install_roster(&mut self, node: usize) {
        self.apply_roster(node);
    }

    fn send_with_stolen_key(&mut self, node: usize, packets: Vec<Packet>) {
        self.simulation.apply_action(&Action::StealKey { node });
        packets.into_iter().for_each(|packet| self.send_packet(packet));
    }

    fn rotate_key(&mut self, node: usize) {
        self.simulation.apply_action(&Action::RotateKey { node });
    }

    fn has_send_error(&mut self, node: usize) -> bool {
        self.simulation.get_engine(node).get_send_error().is_some()
    }

    fn publish_update(&mut self, node: usize) {
        self.simulation.add_publication(node, 100, Vec::new());
    }

    fn is_up_to_date(&mut self, node: usize) -> bool {
        let (version, engine) = (self.roster().roster().version, self.simulation.get_engine(node));
        let status = engine.get_status();
        status.state == NodeState::Ready && status.lag.is_zero() && engine.rosters().current_version() == version
    }

    fn list_records(&mut self, node: usize) -> Vec<MessageRef> {
        let deliveries = self.simulation.list_deliveries(node).into_iter();
        deliveries.map(|message| MessageRef { slot: message.slot, id: message.id }).collect()
    }

    fn assert_promises(mut self) {
        self.simulation.apply_action(&Action::SpreadRoster);
        let report = self.simulation.finish();
        assert!(report.violations.is_empty(), "{:#?}", report.violations);
    }
}
