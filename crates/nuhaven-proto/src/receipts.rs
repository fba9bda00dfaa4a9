//! Asks every member whether it has delivered an update, and limits such queries in both directions.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::flow::{Bucket, Rate};
use crate::member_table::MemberTable;
use crate::timeouts::RECEIPT_TIMEOUT;
use crate::types::{MemberId, MessageRef};

/// Spreads the first queries of a survey, each of which may need a handshake, over a second at 3,000 members.
const QUERY_INTERVAL: Duration = Duration::from_micros(333);
/// The transport does not repair small packets, and a member does not answer while it reads its disk.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_ATTEMPT_COUNT: f64 = (RECEIPT_TIMEOUT.as_millis() / RETRY_INTERVAL.as_millis() + 1) as f64;
/// A result that nobody takes is removed this long after its deadline.
const RESULT_LIFETIME: Duration = Duration::from_secs(10);
/// The first queries of all surveys of one node.
const QUERY_RATE: Rate = Rate::new(500.0, 6000.0);
/// A survey counts as at least this many queries, because each answer can cost its member a sync.
const MIN_SURVEY_COST: usize = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReceiptPacket {
    Query { survey_id: SurveyId, update: MessageRef },
    Answer { survey_id: SurveyId, is_delivered: bool },
}

/// Random, so that an answer to an earlier process does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SurveyId(pub u64);

/// The members that were active at the start of a survey, by their own statements.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SurveyResult {
    pub delivered: Vec<MemberId>,
    pub missing: Vec<MemberId>,
    pub unreachable: Vec<MemberId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SurveyError {
    #[error("receipts need a query to each of {member_count} members, and this node's rate limit for them is reached")]
    RateLimited { member_count: usize, retry_after: Duration },
    #[error("the result of the survey is taken or has expired")]
    Unknown,
}

struct Survey {
    update: MessageRef,
    deadline: Duration,
    /// With the time of the next query.
    unanswered: BTreeMap<MemberId, Duration>,
    answers: BTreeMap<MemberId, bool>,
}

impl Survey {
    fn is_finished(&self, now: Duration) -> bool {
        self.unanswered.is_empty() || now >= self.deadline
    }
}

#[derive(Default)]
pub struct Receipts {
    surveys: BTreeMap<SurveyId, Survey>,
    survey_bucket: Bucket,
    answer_buckets: MemberTable<Bucket>,
}

impl Receipts {
    pub fn start_survey(
        &mut self,
        now: Duration,
        survey_id: SurveyId,
        update: MessageRef,
        members: &[MemberId],
    ) -> Result<(), SurveyError> {
        let (member_count, rate) = (members.len(), get_survey_rate(members.len()));
        let excess = self.survey_bucket.drain(now, rate.per_second) + 1.0 - rate.burst;
        if excess > 0.0 {
            let retry_after = Duration::from_secs_f64(excess / rate.per_second);
            return Err(SurveyError::RateLimited { member_count, retry_after });
        }
        self.survey_bucket.add(1.0, rate.burst);
        let get_query_time = |index: usize| now + QUERY_INTERVAL * index as u32;
        let unanswered = members.iter().enumerate().map(|(index, &member)| (member, get_query_time(index))).collect();
        let deadline = get_query_time(member_count) + RECEIPT_TIMEOUT;
        self.surveys.insert(survey_id, Survey { update, deadline, unanswered, answers: BTreeMap::new() });
        Ok(())
    }

    /// Returns the queries that are due, and removes the expired results.
    pub fn poll_queries(&mut self, now: Duration) -> Vec<(MemberId, ReceiptPacket)> {
        self.surveys.retain(|_, survey| now < survey.deadline + RESULT_LIFETIME);
        let mut queries = Vec::new();
        for (&survey_id, survey) in self.surveys.iter_mut().filter(|(_, survey)| !survey.is_finished(now)) {
            for (&member, due_at) in survey.unanswered.iter_mut().filter(|(_, due_at)| **due_at <= now) {
                *due_at = now + RETRY_INTERVAL;
                queries.push((member, ReceiptPacket::Query { survey_id, update: survey.update }));
            }
        }
        queries
    }

    /// Only the first answer of a queried member counts.
    pub fn record_answer(&mut self, member: MemberId, survey_id: SurveyId, is_delivered: bool) {
        if let Some(survey) = self.surveys.get_mut(&survey_id)
            && survey.unanswered.remove(&member).is_some()
        {
            survey.answers.insert(member, is_delivered);
        }
    }

    /// Removes and returns the result once every member has answered or the deadline has passed.
    pub fn take_result(&mut self, now: Duration, survey_id: SurveyId) -> Result<Option<SurveyResult>, SurveyError> {
        if !self.surveys.get(&survey_id).ok_or(SurveyError::Unknown)?.is_finished(now) {
            return Ok(None);
        }
        Ok(self.surveys.remove(&survey_id).map(|Survey { unanswered, answers, .. }| {
            let (delivered, missing) = answers.keys().partition(|member| answers[*member]);
            SurveyResult { delivered, missing, unreachable: unanswered.into_keys().collect() }
        }))
    }

    pub fn is_idle(&self, now: Duration) -> bool {
        self.surveys.values().all(|survey| survey.is_finished(now))
    }

    /// Counts a query of `peer`, unless it exceeds what an honest member sends with all its retries.
    pub fn try_admit_query(&mut self, now: Duration, peer: MemberId, member_count: usize) -> bool {
        self.answer_buckets[peer].try_take(now, get_survey_rate(member_count), 1.0 / MAX_ATTEMPT_COUNT)
    }
}

fn get_survey_rate(member_count: usize) -> Rate {
    let cost = member_count.max(MIN_SURVEY_COST) as f64;
    Rate::new(QUERY_RATE.per_second / cost, (QUERY_RATE.burst / cost).max(1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: SurveyId = SurveyId(7);

    fn list_members(member_count: u16) -> Vec<MemberId> {
        (0..member_count).map(MemberId).collect()
    }

    #[test]
    fn survey_of_3000_members_is_paced_and_ends_within_5_seconds() {
        let mut receipts = Receipts::default();
        receipts.start_survey(Duration::ZERO, ID, MessageRef::default(), &list_members(3000)).unwrap();
        let (mut now, mut query_counts) = (Duration::ZERO, [0; 3000]);
        let result = loop {
            let queries = receipts.poll_queries(now);
            assert!(queries.len() < 160, "{} queries at {now:?}", queries.len());
            for (member, _) in queries {
                query_counts[member.index()] += 1;
                // Member 0 is offline, and the first query to member 1 is lost.
                if member.0 > 1 || (member.0 == 1 && query_counts[1] == 2) {
                    receipts.record_answer(member, ID, member.0 != 2);
                    receipts.record_answer(member, ID, member.0 == 2);
                }
            }
            receipts.record_answer(MemberId(0), SurveyId(8), true);
            receipts.record_answer(MemberId(3000), ID, true);
            if let Some(result) = receipts.take_result(now, ID).unwrap() {
                break result;
            }
            now += Duration::from_millis(50);
        };
        assert_eq!((now, query_counts[..3].to_vec()), (Duration::from_millis(4500), vec![9, 2, 1]));
        assert_eq!(
            (result.delivered.len(), result.missing, result.unreachable),
            (2998, vec![MemberId(2)], list_members(1))
        );
        assert_eq!(receipts.take_result(now, ID), Err(SurveyError::Unknown));
    }

    #[test]
    fn rate_of_surveys_depends_on_member_count() {
        for (member_count, burst, interval_ms) in [(4, 24, 500), (3000, 2, 6000), (10_000, 1, 20_000)] {
            let (mut receipts, members) = (Receipts::default(), list_members(member_count));
            let mut start_survey = |now| receipts.start_survey(now, ID, MessageRef::default(), &members);
            (0..burst).for_each(|_| start_survey(Duration::ZERO).unwrap());
            let Err(SurveyError::RateLimited { retry_after, .. }) = start_survey(Duration::ZERO) else {
                panic!("survey {burst} of {member_count} members is admitted");
            };
            assert_eq!(retry_after, Duration::from_millis(interval_ms));
            start_survey(retry_after + Duration::from_millis(1)).unwrap();
            assert!(start_survey(retry_after + Duration::from_millis(2)).is_err());
        }
    }

    #[test]
    fn queries_of_one_peer_do_not_use_the_limit_of_another() {
        let mut receipts = Receipts::default();
        for peer in list_members(2) {
            assert_eq!((0..1000).filter(|_| receipts.try_admit_query(Duration::ZERO, peer, 3000)).count(), 16);
        }
    }

    #[test]
    fn result_that_is_not_taken_expires() {
        let mut receipts = Receipts::default();
        receipts.start_survey(Duration::ZERO, ID, MessageRef::default(), &list_members(4)).unwrap();
        assert!(!receipts.is_idle(Duration::ZERO) && receipts.is_idle(Duration::from_secs(4)));
        assert!(receipts.poll_queries(Duration::from_secs(14)).is_empty() && receipts.surveys.is_empty());
    }
}
