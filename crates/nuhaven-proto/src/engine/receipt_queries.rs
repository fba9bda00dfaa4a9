//! Routes the queries for receipts, and answers those of other members.

use std::task::Poll;

use rand::RngExt;

use super::Engine;
use crate::broadcast::UpdateState;
use crate::history::{History, LogHistory};
use crate::receipts::{ReceiptPacket, SurveyError, SurveyId, SurveyResult};
use crate::storage::Purpose;
use crate::types::{MemberId, MessageRef, Now};
use crate::wire::Packet;

impl Engine {
    /// Asks every active member, this one included, whether it has delivered the original `update`.
    pub fn start_receipt_survey(&mut self, now: Now, update: MessageRef) -> Result<SurveyId, SurveyError> {
        self.set_time(now);
        let (survey_id, members) =
            (SurveyId(self.rng.random()), Vec::from_iter(self.rosters.current().roster().active_ids()));
        self.receipts.start_survey(self.now.monotonic, survey_id, update, &members)?;
        Ok(survey_id)
    }

    /// Returns `None` while answers are awaited. Poll it until then.
    pub fn take_survey_result(&mut self, now: Now, survey_id: SurveyId) -> Result<Option<SurveyResult>, SurveyError> {
        self.receipts.take_result(now.monotonic, survey_id)
    }

    pub(super) fn send_receipt_queries(&mut self) {
        for (member, query) in self.receipts.poll_queries(self.now.monotonic) {
            match query {
                ReceiptPacket::Query { survey_id, update } if member == self.member_id => {
                    if let Poll::Ready(is_delivered) = self.poll_is_delivered(member, update) {
                        self.receipts.record_answer(member, survey_id, is_delivered);
                    }
                }
                _ => self.send_packet(member, &Packet::Receipt(query)),
            }
        }
    }

    pub(super) fn handle_receipt_packet(&mut self, peer: MemberId, packet: ReceiptPacket) {
        match packet {
            ReceiptPacket::Answer { survey_id, is_delivered } => {
                self.receipts.record_answer(peer, survey_id, is_delivered)
            }
            ReceiptPacket::Query { survey_id, update } => self.answer_receipt_query(peer, survey_id, update),
        }
    }

    /// While a lookup is unfinished, there is no answer. `peer` repeats the query, which then finds the result.
    fn answer_receipt_query(&mut self, peer: MemberId, survey_id: SurveyId, update: MessageRef) {
        let member_count = self.limits.member_count;
        if self.durability.is_backlogged() || !self.receipts.try_admit_query(self.now.monotonic, peer, member_count) {
            self.counters.refused_requests += 1;
        } else if let Poll::Ready(is_delivered) = self.poll_is_delivered(peer, update) {
            // The answer may report a delivery, so it waits for the next sync.
            let answer = Packet::Receipt(ReceiptPacket::Answer { survey_id, is_delivered });
            self.durability.hold_outputs().answers.push((peer, answer));
        }
    }

    /// A pruned update counts as delivered, unless a gap may have skipped it.
    fn poll_is_delivered(&mut self, peer: MemberId, update: MessageRef) -> Poll<bool> {
        let may_be_in_gap =
            !self.delivered_ranges.contains(self.durability.log(), self.broadcast.recorded(), update.slot);
        let history = &mut LogHistory::new(self.durability.log(), &mut self.lookups, Purpose::Query);
        if may_be_in_gap && self.broadcast.recorded().is_below_end(update.slot) {
            let has_state_entry = history.contains_state_entry(update);
            return history.poll_recorded_id(peer, update).map(|id| has_state_entry || id == Some(update.id));
        }
        let state = self.broadcast.poll_update_state(peer, update, history);
        state.map(|state| matches!(state, UpdateState::Recorded | UpdateState::Unretained))
    }
}
