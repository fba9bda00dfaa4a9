use super::*;
use crate::test_support::{create_limits, create_slot};

const STEP: Duration = Duration::from_millis(100);

fn create_history(sender: u16, floor: u32) -> PrunedHistory {
    let (first, missing) = (create_slot(sender, 1, 0), Vec::from_iter(std::iter::once(0..floor)));
    let backlog_tip = first.with_index(floor);
    PrunedHistory {
        range: SlotRange { first, end: floor },
        missing,
        deferred: Vec::new(),
        backlog_tip,
        lookahead_count: 4,
    }
}

/// Runs one step, in which each member answers with the part of a range from `get_first_held` on.
fn run_step(
    searches: &mut Searches,
    now: Duration,
    histories: &[PrunedHistory],
    member_count: u16,
    get_first_held: impl Fn(MemberId) -> Option<u32>,
) {
    searches.update_searches(now, histories, || (1..member_count).map(MemberId).collect(), |_| false);
    for (member, SlotRanges { nonce, ranges }) in searches.poll_requests(now, &create_limits(4), |_| None) {
        let cut_range =
            |range: SlotRange| Some(SlotRange { first: range.first.with_index(get_first_held(member)?), ..range });
        searches
            .handle_holdings(member, &SlotRanges { nonce, ranges: ranges.into_iter().filter_map(cut_range).collect() });
    }
}

#[test]
fn last_of_3000_members_is_asked_for_each_of_3000_chains() {
    let (mut searches, holder) = (Searches::default(), MemberId(2999));
    let histories = Vec::from_iter((0..3000).map(|sender| create_history(sender, 2)));
    for now in (0..300).map(|step| STEP * step) {
        run_step(&mut searches, now, &histories, 3000, |member| (member == holder).then_some(0));
        let mut heads = histories.iter().step_by(MAX_SEARCH_RANGES).map(|history| history.range.first);
        assert!(heads.all(|head| searches.find_unserved_end(head, 1, |_| true).is_none()), "now {now:?}");
    }
    assert_eq!(searches.searches.values().filter(|search| search.holdings.contains_key(&holder)).count(), 3000);
}

#[test]
fn denial_is_refreshed_only_while_no_serving_holder_claims_the_range() {
    for is_served in [false, true] {
        let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
        let (head, [first_holder, late_holder]) = (histories[0].range.first, [1, 2].map(MemberId));
        for now in (0..=20).map(|step| STEP * step) {
            let is_holder = |member| member == first_holder || now >= TRIAL_INTERVAL + STEP;
            run_step(&mut searches, now, &histories, 3, |member| is_holder(member).then_some(0));
            if is_served {
                searches.record_arrival(first_holder, head);
            }
        }
        assert_eq!(searches.searches[&head].holdings.contains_key(&late_holder), !is_served);
    }
}

#[test]
fn time_without_updates_counts_toward_no_timeout() {
    let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
    let head = histories[0].range.first;
    for now in [Duration::ZERO, STEP, 2 * GAP_DEADLINE] {
        run_step(&mut searches, now, &histories, 2, |_| Some(0));
        searches.poll_trial_pulls(|_| false);
        assert_eq!(searches.find_unserved_end(head, 1, |_| true), None, "now {now:?}");
    }
}

/// Returns when the head may become a gap, if its only holder serves another chain at `serving_interval`.
fn find_gap_time(serving_interval: Duration, is_responding: bool) -> Option<Duration> {
    let (mut searches, histories) = (Searches::default(), [create_history(1, 100), create_history(2, 100)]);
    (0..1000).map(|step| STEP * step).find(|&now| {
        run_step(&mut searches, now, &histories, 2, |_| Some(0));
        searches.poll_trial_pulls(|_| is_responding);
        let is_unserved = searches.find_unserved_end(histories[0].range.first, 1, |_| true).is_some();
        if now.as_millis().is_multiple_of(serving_interval.as_millis()) {
            searches.record_arrival(MemberId(1), histories[1].range.first);
        }
        is_unserved
    })
}

#[test]
fn deadline_is_extended_only_at_the_minimum_rate() {
    assert_eq!(find_gap_time(Duration::MAX, false), Some(GAP_DEADLINE));
    assert_eq!(find_gap_time(EXTENSION_PER_MESSAGE, false), None);
    assert!(find_gap_time(2 * EXTENSION_PER_MESSAGE, false).is_some_and(|time| time <= 3 * GAP_DEADLINE));
}

#[test]
fn response_that_never_completes_extends_the_deadline_by_a_bounded_time() {
    let time = find_gap_time(Duration::MAX, true).unwrap();
    assert!(time.abs_diff(GAP_DEADLINE * SLOW_TRANSFER_FACTOR) <= TRIAL_INTERVAL, "time {time:?}");
}

#[test]
fn member_that_answers_no_search_is_awaited_until_the_deadline_only_if_it_sends_other_packets() {
    for (is_heard, timeout) in [(false, REACHABILITY_TIMEOUT), (true, GAP_DEADLINE)] {
        let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
        for now in (0..100).map(|step| STEP * step) {
            searches.update_searches(now, &histories, || vec![MemberId(1)], |_| false);
            searches.poll_requests(now, &create_limits(4), |_| is_heard.then_some(now));
            let is_awaited = searches.find_unserved_end(histories[0].range.first, 1, |_| true).is_none();
            assert_eq!(is_awaited, now < timeout, "now {now:?}");
        }
    }
}

#[test]
fn deferred_slots_become_a_gap_only_if_their_holder_fails_to_serve_them_too() {
    for (serves_deferred, expected_end) in [(true, 10), (false, 100)] {
        let [missing, deferred] = [0..10, 10..100].map(|run| vec![run]);
        let (mut searches, histories) =
            (Searches::default(), [PrunedHistory { missing, deferred, ..create_history(1, 100) }]);
        for now in (0..=2 * GAP_DEADLINE.as_millis() / STEP.as_millis()).map(|step| STEP * step as u32) {
            run_step(&mut searches, now, &histories, 2, |_| Some(0));
            for (member, slot) in searches.poll_trial_pulls(|_| false) {
                if serves_deferred && slot.index() >= 10 {
                    searches.record_arrival(member, slot);
                }
            }
        }
        assert_eq!(searches.find_unserved_end(histories[0].range.first, 2, |_| true), Some((expected_end, true)));
    }
}

#[test]
fn lost_request_is_repeated_before_its_timeout_however_long_the_rate_limit_delays_it() {
    let (mut searches, holder) = (Searches::default(), MemberId(1));
    let mut limits = create_limits(4);
    limits.uplink_rate = 125_000.0;
    let histories = Vec::from_iter((0..3000).map(|sender| create_history(sender, 2)));
    let (head, mut is_lost) = (histories[0].range.first, true);
    for now in (0..1000).map(|step| RETRY_INTERVAL * step) {
        searches.update_searches(now, &histories, || (1..100).map(MemberId).collect(), |_| false);
        for (member, mut request) in searches.poll_requests(now, &limits, |_| None) {
            request.ranges.retain(|_| member == holder);
            if member != holder || !std::mem::take(&mut is_lost) {
                searches.handle_holdings(member, &request);
            }
        }
        assert_eq!(searches.find_unserved_end(head, 1, |_| true), None, "now {now:?}");
    }
    assert!(searches.searches[&head].holdings.contains_key(&holder));
}

#[test]
fn fetched_run_is_awaited_only_while_enough_of_its_own_holders_may_report_it() {
    let mut searches = Searches::default();
    let histories = [PrunedHistory { missing: Vec::from_iter(std::iter::once(10..50)), ..create_history(1, 100) }];
    run_step(&mut searches, Duration::ZERO, &histories, 7, |member| Some(if member.0 <= 2 { 0 } else { 50 }));
    for member in [1, 2].map(MemberId) {
        searches.searches.values_mut().for_each(|search| search.holdings.get_mut(&member).unwrap()[0].end = 10);
    }
    let head = histories[0].range.first;
    assert_eq!(searches.find_unserved_end(head, 2, |_| true), None);
    assert_eq!(searches.find_unserved_end(head, 3, |_| true), Some((50, false)));
    assert_eq!(searches.find_unserved_end(head, 2, |member| member.0 != 1), Some((50, false)));
}

#[test]
fn false_claim_delays_the_gap_by_one_timeout_and_hides_no_holder() {
    let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
    let (head, honest) = (histories[0].range.first, MemberId(2));
    for now in (0..2000).map(|step| STEP * step) {
        run_step(&mut searches, now, &histories, 3, |member| Some(if member == honest { 50 } else { 0 }));
        let trial_pulls = searches.poll_trial_pulls(|_| false);
        if now.is_zero() {
            let &(_, slot) = trial_pulls.iter().find(|(member, _)| *member == honest).unwrap();
            searches.record_arrival(honest, slot);
        }
        // The honest holder is busy with another chain.
        searches.peers[honest].unserved_time = Duration::ZERO;
        assert_eq!(searches.list_served_slots(&histories[0])[0].index(), 50);
        assert_eq!(
            searches.find_unserved_end(head, 1, |_| true),
            (now >= GAP_DEADLINE).then_some((50, true)),
            "now {now:?}"
        );
    }
}

#[test]
fn members_that_claim_in_turns_delay_the_gap_by_at_most_two_deadlines() {
    let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
    let gap_time = (0..1000).map(|step| STEP * step).find(|&now| {
        // The turns overlap, and each is shorter than the deadline.
        let has_turn = |member: MemberId| (now.as_secs() + 3 * u64::from(member.0)) % 6 < 4;
        run_step(&mut searches, now, &histories, 3, |_| None);
        for member in [1, 2].map(MemberId) {
            let ranges = Vec::from_iter(has_turn(member).then_some(histories[0].range));
            searches.handle_holdings(member, &SlotRanges { nonce: searches.last_nonce, ranges });
        }
        searches.poll_trial_pulls(|_| false);
        searches.find_unserved_end(histories[0].range.first, 1, |_| true).is_some()
    });
    assert!(gap_time.is_some_and(|time| time <= 2 * GAP_DEADLINE), "gap_time {gap_time:?}");
}

#[test]
fn delayed_claim_gets_the_rest_of_the_deadline_and_at_least_the_reachability_timeout() {
    for claim_time in [0, 10, 20, 30, 45].map(|step| STEP * step) {
        let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
        let gap_time = (0..1000).map(|step| STEP * step).find(|&now| {
            searches.update_searches(now, &histories, || vec![MemberId(1)], |_| false);
            let requests = searches.poll_requests(now, &create_limits(4), |_| Some(now));
            for (member, request) in requests.iter().filter(|_| now >= claim_time) {
                searches.handle_holdings(*member, request);
            }
            searches.poll_trial_pulls(|_| false);
            searches.find_unserved_end(histories[0].range.first, 1, |_| true).is_some()
        });
        let min_time = GAP_DEADLINE.max(claim_time + REACHABILITY_TIMEOUT);
        let is_expected = gap_time.is_some_and(|time| (min_time..min_time + TRIAL_INTERVAL).contains(&time));
        assert!(is_expected, "claim_time {claim_time:?}, gap_time {gap_time:?}");
    }
}

#[test]
fn member_whose_response_is_arriving_is_awaited_without_its_answer() {
    let (mut searches, histories) = (Searches::default(), [create_history(1, 100)]);
    let gap_time = (0..1000).map(|step| STEP * step).find(|&now| {
        searches.update_searches(now, &histories, || vec![MemberId(1)], |_| false);
        searches.poll_trial_pulls(|_| true);
        searches.poll_requests(now, &create_limits(4), |_| None);
        searches.find_unserved_end(histories[0].range.first, 1, |_| true).is_some()
    });
    let expected = GAP_DEADLINE * SLOW_TRANSFER_FACTOR;
    assert!(gap_time.is_some_and(|time| time.abs_diff(expected) <= 2 * TRIAL_INTERVAL), "gap_time {gap_time:?}");
}

#[test]
fn holder_that_refuses_one_claim_is_asked_for_another_without_a_backoff() {
    let (mut searches, histories) = (Searches::default(), [create_history(1, 100), create_history(2, 100)]);
    for now in (0..=600).map(|step| STEP * step) {
        run_step(&mut searches, now, &histories, 2, |_| Some(0));
        assert_eq!(searches.poll_trial_pulls(|_| false).len(), 1, "now {now:?}");
        searches.record_refusal(MemberId(1));
        let is_awaited = searches.find_unserved_end(histories[0].range.first, 1, |_| true).is_none();
        assert_eq!(is_awaited, now < GAP_DEADLINE, "now {now:?}");
    }
}

#[test]
fn source_that_claims_no_missing_slot_does_not_delay_the_trial_of_another_holder() {
    let (mut searches, source, holder) = (Searches::default(), MemberId(1), MemberId(2));
    let histories = [PrunedHistory { missing: Vec::from_iter(std::iter::once(0..1)), ..create_history(1, 100) }];
    run_step(&mut searches, Duration::ZERO, &histories, 3, |member| Some(u32::from(member == source)));
    searches.peers[source].served_at = Some(Duration::ZERO);
    assert_eq!(searches.poll_trial_pulls(|_| false), [(holder, histories[0].range.first)]);
}

#[test]
fn runs_beyond_the_stored_count_stay_claimed() {
    let (mut searches, holder) = (Searches::default(), MemberId(1));
    let histories = [create_history(1, 1000)];
    run_step(&mut searches, Duration::ZERO, &histories, 2, |_| None);
    let head = histories[0].range.first;
    let ranges = (0..500).map(|index| SlotRange { first: head.with_index(2 * index), end: 2 * index + 1 });
    searches.handle_holdings(holder, &SlotRanges { nonce: searches.last_nonce, ranges: ranges.collect() });
    let runs = &searches.searches[&head].holdings[&holder];
    assert!(runs.len() <= MAX_SEARCH_RANGES);
    assert!((0..500).all(|index| runs.iter().any(|run| run.contains(&(2 * index)))));
}
