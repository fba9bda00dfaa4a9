//! The requests in flight, and the speed of the peers that have them.
//!
//! A late response may be withheld, or queued behind others on a full link. A request therefore passes two stages:
//!
//! | Stage | When | Effect |
//! |---|---|---|
//! | Overdue | After one delay | It stays in the window, and a second peer is asked if the window has unused room. |
//! | Abandoned | A later response has overtaken it, or no response bytes arrive | It leaves the window, and its retry goes first. |
//!
//! Neither depends on earlier response times, so a link that has recovered has short timeouts at once.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::message::MAX_MESSAGE_SIZE;
use crate::types::{MemberId, Slot};

/// In requests. A responder may drop more.
const MAX_PEER_WINDOW: usize = 256;
/// For the batches, disk reads and scheduling delays of both nodes.
const DELAY_MARGIN: Duration = Duration::from_millis(100);
/// An overdue request is abandoned at this multiple of the time of a later response, without and with a partial response.
/// The sessions on a full link differ that much in speed, and abandoning a partial response wastes what has arrived.
const OVERTAKING_FACTORS: [u32; 2] = [2, 8];
/// A response is accepted for this long even if no honest member is known to have voted in its slot.
pub const RESPONSE_LIFETIME: Duration = Duration::from_secs(6);

/// Returns the time after which a peer without a queue has started to respond.
pub fn get_hedge_delay(round_trip_time: Duration) -> Duration {
    round_trip_time * 3 / 2 + DELAY_MARGIN
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Overdue,
    Abandoned,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub slot: Slot,
    pub sent_at: Duration,
    pub hedge_delay: Duration,
    /// Its part of the window.
    pub expected_size: usize,
    pub is_overdue: bool,
}

#[derive(Default)]
struct Source {
    /// The smoothed response time, in which failures count as slow responses.
    response_time: Option<Duration>,
    responded_at: Duration,
    requests: VecDeque<Request>,
    requested_bytes: usize,
    /// Requests that nothing waits for, and their times.
    unawaited_requests: VecDeque<(Slot, Duration)>,
}

impl Source {
    fn record_time(&mut self, time: Duration) {
        self.response_time = Some(self.response_time.map_or(time, |smoothed| (smoothed * 3 + time) / 4));
    }
}

#[derive(Default)]
pub struct Sources {
    sources: BTreeMap<MemberId, Source>,
    pub request_count: usize,
    pub requested_bytes: usize,
    /// The time at which bytes of a response last arrived.
    pub received_at: Duration,
    /// The shortest response time since the last poll, among the responses of at least their expected size.
    min_response_time: Option<Duration>,
    /// The times of the newest request, and of the oldest if all were overdue at the last poll.
    last_sent_at: Duration,
    overdue_since: Option<Duration>,
    polled_at: Duration,
}

impl Sources {
    pub fn add_request(&mut self, peer: MemberId, request: Request) {
        let source = self.sources.entry(peer).or_default();
        source.requests.push_back(request);
        source.requested_bytes += request.expected_size;
        self.requested_bytes += request.expected_size;
        (self.request_count, self.last_sent_at, self.overdue_since) = (self.request_count + 1, request.sent_at, None);
    }

    /// Accepts the response to a request that is outside the window.
    pub fn expect_response(&mut self, peer: MemberId, slot: Slot, sent_at: Duration) {
        let requests = &mut self.sources.entry(peer).or_default().unawaited_requests;
        requests.drain(..(requests.len() + 1).saturating_sub(MAX_PEER_WINDOW));
        requests.push_back((slot, sent_at));
    }

    /// Removes the request to `peer` for `slot`. One that nothing waits for counts as overdue.
    pub fn take_request(&mut self, peer: MemberId, slot: Slot) -> Option<Request> {
        let source = self.sources.get_mut(&peer)?;
        let Some(index) = source.requests.iter().position(|request| request.slot == slot) else {
            let index = source.unawaited_requests.iter().position(|&(requested, _)| requested == slot)?;
            let (_, sent_at) = source.unawaited_requests.remove(index)?;
            return Some(Request { slot, sent_at, hedge_delay: Duration::ZERO, expected_size: 0, is_overdue: true });
        };
        let request = source.requests.remove(index)?;
        source.requested_bytes -= request.expected_size;
        self.requested_bytes -= request.expected_size;
        self.request_count -= 1;
        Some(request)
    }

    pub fn record_response(&mut self, now: Duration, peer: MemberId, request: &Request, size: usize) {
        let (source, time) = (self.sources.entry(peer).or_default(), now - request.sent_at);
        source.responded_at = now;
        source.record_time(time);
        if size >= request.expected_size {
            self.min_response_time = Some(self.min_response_time.map_or(time, |min_time| min_time.min(time)));
        }
    }

    /// Lowers the rank of `peer`, which has answered `request` without its message.
    pub fn record_failure(&mut self, now: Duration, peer: MemberId, request: &Request) {
        self.sources.entry(peer).or_default().record_time(now - request.sent_at + request.hedge_delay);
    }

    pub fn get_requested_bytes(&self, peer: MemberId) -> usize {
        self.sources.get(&peer).map_or(0, |source| source.requested_bytes)
    }

    /// Divides `byte_count` among the requests to `peer`, and returns the size of one.
    pub fn raise_expected_sizes(&mut self, peer: MemberId, byte_count: usize) -> usize {
        let source = self.sources.entry(peer).or_default();
        let size = (byte_count / source.requests.len().max(1)).min(MAX_MESSAGE_SIZE);
        for request in &mut source.requests {
            let increase = size.saturating_sub(request.expected_size);
            request.expected_size += increase;
            source.requested_bytes += increase;
            self.requested_bytes += increase;
        }
        size
    }

    /// Returns the time since the last poll. A node that lacks CPU sends and reads late, which says nothing about its peers.
    pub fn record_poll(&mut self, now: Duration) -> Duration {
        let interval = now - std::mem::replace(&mut self.polled_at, now);
        let own_delay = interval.saturating_sub(DELAY_MARGIN);
        if !own_delay.is_zero() && self.request_count > 0 {
            let requests = self.sources.values_mut().flat_map(|source| &mut source.requests);
            requests.for_each(|request| request.hedge_delay += own_delay);
        }
        interval
    }

    /// Returns the requests that have reached a stage. A peer that is responding has `queue_time` more.
    /// `max_delay` limits a round trip that the peer has inflated, or that has fallen since the request.
    pub fn poll_stages(
        &mut self,
        now: Duration,
        max_delay: Duration,
        queue_time: Duration,
        has_partial_response: impl Fn(MemberId) -> bool,
    ) -> Vec<(MemberId, Slot, Stage)> {
        let (min_response_time, mut stages) = (self.min_response_time.take(), Vec::new());
        let (mut are_all_overdue, mut oldest_time) = (self.request_count > 0, now);
        for (&peer, source) in self.sources.iter_mut().filter(|(_, source)| !source.requests.is_empty()) {
            let (has_partial_response, mut overdue_age) = (has_partial_response(peer), None);
            for request in &mut source.requests {
                let (age, delay) = (now - request.sent_at, request.hedge_delay.min(max_delay));
                let is_responding = has_partial_response || now < source.responded_at + delay;
                let delay = if is_responding { delay + queue_time } else { delay };
                if !request.is_overdue && age >= delay {
                    (request.is_overdue, overdue_age) = (true, Some(age));
                    stages.push((peer, request.slot, Stage::Overdue));
                }
                let factor = OVERTAKING_FACTORS[usize::from(has_partial_response)];
                let is_overtaken = min_response_time.is_some_and(|time| age >= factor * time);
                if request.is_overdue && (is_overtaken || now >= self.received_at + delay) {
                    stages.push((peer, request.slot, Stage::Abandoned));
                }
                (are_all_overdue, oldest_time) =
                    (are_all_overdue && request.is_overdue, oldest_time.min(request.sent_at));
            }
            overdue_age.into_iter().for_each(|age| source.record_time(2 * age));
        }
        self.overdue_since = are_all_overdue.then_some(oldest_time);
        for &(peer, slot, _) in stages.iter().filter(|(.., stage)| *stage == Stage::Abandoned) {
            let request = self.take_request(peer, slot).expect("an abandoned request is in flight");
            self.expect_response(peer, slot, request.sent_at);
        }
        stages
    }

    /// Peers that send slowly could fill the window with overdue requests. One further request tells them from a slow
    /// link, each time that the age of the oldest has doubled.
    pub fn is_probe_due(&self, now: Duration) -> bool {
        self.overdue_since.is_some_and(|since| now - self.last_sent_at >= (now - since) / 2)
    }

    pub fn iter_asked_peers(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.sources.iter().filter(|(_, source)| !source.requests.is_empty()).map(|(&peer, _)| peer)
    }

    pub fn is_full(&self, peer: MemberId, max_bytes: usize) -> bool {
        let source = self.sources.get(&peer);
        source.is_some_and(|source| source.requested_bytes >= max_bytes || source.requests.len() >= MAX_PEER_WINDOW)
    }

    pub fn has_request(&self, peer: MemberId, slot: Slot) -> bool {
        self.sources.get(&peer).is_some_and(|source| source.requests.iter().any(|request| request.slot == slot))
    }

    /// A peer that has never served is assumed to take longer than its round trip suggests.
    pub fn estimate_response_time(&self, peer: MemberId, round_trip_time: Duration) -> Duration {
        self.sources.get(&peer).and_then(|source| source.response_time).unwrap_or(round_trip_time + DELAY_MARGIN)
    }

    /// Returns the holder that is expected to respond first. One that has never been asked goes first.
    pub fn choose_holder(&self, holders: impl Iterator<Item = MemberId>, default_time: Duration) -> Option<MemberId> {
        holders.min_by_key(|holder| {
            let source = self.sources.get(holder);
            source.map(|source| source.response_time.unwrap_or(default_time) * (source.requests.len() as u32 + 1))
        })
    }

    /// Lists the members that have been ranked, which may be outside the sample.
    pub fn list_ranked(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.sources.iter().filter(|(_, source)| source.response_time.is_some()).map(|(&member, _)| member)
    }

    pub fn clear_ranks(&mut self) {
        self.sources.values_mut().for_each(|source| source.response_time = None);
    }

    pub fn remove_unused(&mut self, now: Duration) {
        self.sources.retain(|_, source| {
            source.unawaited_requests.retain(|&(_, sent_at)| now < sent_at + RESPONSE_LIFETIME);
            source.requests.shrink_to_fit();
            source.unawaited_requests.shrink_to_fit();
            source.response_time.is_some() || !source.requests.is_empty() || !source.unawaited_requests.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    const DELAY: Duration = Duration::from_millis(200);

    fn add_request(sources: &mut Sources, sent_at: Duration, index: u16) -> Request {
        let slot = create_slot(1, 1, index.into());
        let request = Request { slot, sent_at, hedge_delay: DELAY, expected_size: 1000, is_overdue: false };
        sources.add_request(MemberId(index), request);
        request
    }

    fn poll_stages(sources: &mut Sources, delay_count: u32, received_delay_count: u32) -> Vec<Stage> {
        sources.received_at = DELAY * received_delay_count;
        let stages = sources.poll_stages(DELAY * delay_count, DELAY, DELAY, |_| true);
        stages.into_iter().map(|(.., stage)| stage).collect()
    }

    #[test]
    fn partial_response_stays_in_the_window_only_while_bytes_arrive() {
        let mut sources = Sources::default();
        add_request(&mut sources, Duration::ZERO, 1);
        assert_eq!(poll_stages(&mut sources, 1, 1), []);
        assert_eq!(poll_stages(&mut sources, 2, 2), [Stage::Overdue]);
        assert_eq!((poll_stages(&mut sources, 50, 50), sources.requested_bytes), (Vec::new(), 1000));
        assert_eq!((poll_stages(&mut sources, 52, 50), sources.requested_bytes), (vec![Stage::Abandoned], 0));
    }

    #[test]
    fn probe_that_overtakes_a_slow_peer_frees_the_window() {
        let mut sources = Sources::default();
        add_request(&mut sources, Duration::ZERO, 1);
        assert_eq!(poll_stages(&mut sources, 8, 8), [Stage::Overdue]);
        assert!(sources.is_probe_due(DELAY * 8));
        let probe = add_request(&mut sources, DELAY * 8, 2);
        assert!(!sources.is_probe_due(DELAY * 9));
        sources.take_request(MemberId(2), probe.slot).unwrap();
        sources.record_response(DELAY * 9, MemberId(2), &probe, 1000);
        assert_eq!((poll_stages(&mut sources, 9, 9), sources.requested_bytes), (vec![Stage::Abandoned], 0));
    }
}
