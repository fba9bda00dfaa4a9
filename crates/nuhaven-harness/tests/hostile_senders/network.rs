//! What a script needs from a network.

use std::time::Duration;

use nuhaven_harness::scenario::{Operation, Scenario};
use nuhaven_harness::simulator::Packet;
use nuhaven_proto::roster::SignedRoster;
use nuhaven_proto::types::MessageRef;

/// The time that one [`Network::run_step`] takes.
pub const STEP_TIME: Duration = Duration::from_millis(10);

/// The Byzantine members of the scenario send only the script's packets, and reach both sides of a partition.
pub trait Network {
    /// Whether [`Self::send_with_stolen_key`] restarts the node.
    const RESTARTS_AT_KEY_THEFT: bool = false;

    /// Starts the first `founder_count` members.
    fn start(scenario: Scenario, founder_count: usize) -> Self;
    fn now(&self) -> Duration;
    /// The latest roster that the authority has signed.
    fn roster(&self) -> &SignedRoster;
    /// Returns the packets that the Byzantine members have received.
    fn run_step(&mut self) -> Vec<Packet>;
    fn send_packet(&mut self, packet: Packet);
    fn apply_operation(&mut self, operation: Operation, nodes: Vec<usize>);
    /// Signs the next roster, and starts the added members with it.
    fn change_members(&mut self, added_count: usize, revoked_nodes: Vec<usize>);
    fn apply_roster(&mut self, node: usize);
    /// Like [`Self::apply_roster`], but through `roster_file`, so that no limit of growth applies.
    fn install_roster(&mut self, node: usize);
    /// Sends `packets` as a thief of the key of the honest `node`. They must be fence requests.
    fn send_with_stolen_key(&mut self, node: usize, packets: Vec<Packet>);
    /// Signs the next roster with a new key for `node`, and restarts `node` with both.
    fn rotate_key(&mut self, node: usize);
    /// Returns whether `node` reports that it cannot sign.
    fn has_send_error(&mut self, node: usize) -> bool;
    /// Makes the client of `node` publish an update.
    fn publish_update(&mut self, node: usize);
    /// Returns whether `node` is ready, has no lag and has the latest roster.
    fn is_up_to_date(&mut self, node: usize) -> bool;
    /// Returns the originals in the log of `node`, or none while it serves no log.
    fn list_records(&mut self, node: usize) -> Vec<MessageRef>;
    /// Asserts at least that no log repeats an id or lacks a `prev`, and that no `seq` shows two ids.
    fn assert_promises(self);
}
