//! Routes the queries for stability, and answers those of other members.

use super::{Engine, NodeState};
use crate::flow::Allowances;
use crate::stability::Subject;
use crate::types::{MemberId, Slot};
use crate::wire::{ChainReport, Packet};

impl Engine {
    /// Returns whether the update of the original in `origin` is known to be stable, and otherwise asks the sample.
    pub fn request_stability(&mut self, origin: Slot) -> bool {
        self.stability.request(self.now.monotonic, Subject::Update, origin)
    }

    /// The answer reports deliveries, so it waits for the next sync.
    pub(super) fn handle_stability_query(&mut self, peer: MemberId, slots: &[Slot]) {
        if self.try_charge(peer, Allowances::LOOKUP_COST * slots.len()) && !self.durability.is_backlogged() {
            let reports = Packet::StabilityReports(self.list_chain_reports(slots));
            self.durability.hold_outputs().answers.push((peer, reports));
        }
    }

    fn list_chain_reports(&self, slots: &[Slot]) -> Vec<ChainReport> {
        let (frontier, recorded) = (self.broadcast.frontier(), self.broadcast.recorded());
        let to_report = |&slot: &Slot| ChainReport {
            chain: slot.chain(),
            delivered_end: frontier.get_next_index(slot),
            recorded_end: recorded.get_end(slot),
        };
        // A sender fails its updates on reports that a slot is missing. This node may merely be behind.
        let is_current = self.state() == NodeState::Ready && !self.following.is_following();
        slots.iter().filter(|&&slot| is_current || frontier.contains(slot)).map(to_report).collect()
    }

    pub(super) fn handle_stability_reports(&mut self, peer: MemberId, reports: &[ChainReport]) {
        if let Some(voter) = self.broadcast.samples().get_voter(peer).filter(|_| self.confirmation.is_confirmed()) {
            self.stability.handle_reports(voter, reports);
        }
    }

    /// Counts the reports, signs the updates that have waited for them, and sends the queries that are due.
    pub(super) fn apply_stability(&mut self) {
        self.stability.count_reports(self.broadcast.samples());
        if self.publisher.has_work() {
            self.run_publisher(|publisher, context| publisher.sign_queue(context));
        }
        let (now, round_trip_time) = (self.now.monotonic, self.liveness.median_round_trip_time());
        for (member, slots) in self.stability.poll_queries(now, self.broadcast.samples(), round_trip_time) {
            if member == self.member_id {
                self.handle_stability_reports(member, &self.list_chain_reports(&slots));
            } else if self.liveness.is_responsive(now, member) {
                self.counters.stability_queries += 1;
                self.send_packet(member, &Packet::StabilityQuery(slots));
            }
        }
    }
}
