//! The responses of one node agree with each other, with what it signs, and with what is delivered.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use super::{Context, Verdict};
use crate::limits::SENDER_TIMEOUT;
use crate::{Event, Exchange, Failure, Id, Message, NEVER, NodeHistory, Promise, Response, TOTALITY_LIMIT, Violations};

/// The smallest share of the current state.
const MIN_SHARE_ENTRY_COUNT: usize = 64;
const MIN_SHARE_BYTES: u64 = 1 << 20;

/// A time, and the index of an exchange, which orders the requests that a simulated client makes at one time.
type Instant = (Duration, usize);

/// Updates that none of the set's members may pass. An urgent update may pass those of `All`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum OrderedSet<'a> {
    All,
    Urgent,
    Subject(&'a str),
}

struct RequestChecker<'a> {
    context: &'a Context<'a>,
    node: &'a NodeHistory,
    /// The times at which this node may have forgotten an accepted update.
    data_losses: Vec<Duration>,
    /// The update of each id or outbox id in a response.
    updates_by_id: HashMap<Id, u32>,
    violations: &'a mut Violations,
}

/// `is_blocked` tells that the node's updates depend on a message outside limit 2 that has not spread. They then have
/// [`SENDER_TIMEOUT`] to fail.
pub(super) fn check_requests(context: &Context, node: &NodeHistory, is_blocked: bool, verdict: &mut Verdict) {
    let is_data_loss = |event: &Event| matches!(event, Event::LoseDisk(id) | Event::DamageDisk(id) if *id == node.node);
    let data_losses = context.schedule.events.iter().filter(|(_, event)| is_data_loss(event)).map(|(at, _)| *at);
    let updates_by_id = node.exchanges.iter().filter_map(|exchange| Some((get_id(exchange)?, exchange.update)));
    let mut checker = RequestChecker {
        context,
        node,
        data_losses: data_losses.collect(),
        updates_by_id: updates_by_id.collect(),
        violations: &mut verdict.violations,
    };
    let mut exchanges_by_update = BTreeMap::<_, Vec<_>>::new();
    for (index, exchange) in node.exchanges.iter().enumerate() {
        exchanges_by_update.entry(exchange.update).or_default().push((index, exchange));
    }
    let last_event_at = context.schedule.events.last().map_or(Duration::ZERO, |(at, _)| *at);
    let is_due = |exchange: &&Exchange| {
        !is_blocked || exchange.end.max(last_event_at).saturating_add(SENDER_TIMEOUT) < context.history.end
    };
    for (&update, exchanges) in &exchanges_by_update {
        checker.check_responses(update, exchanges);
        checker.check_withdrawal(update, exchanges);
        if context.update_messages[update as usize].is_empty() {
            match checker.find_obligation(exchanges).filter(is_due) {
                Some(Exchange { end, response, .. }) => {
                    let text = format_args!(
                        "update {update} of node {} was {response:?} at {end:.3?}, and is never delivered",
                        node.node
                    );
                    checker.violations.add(Promise::Liveness, text);
                }
                None => verdict.abandoned_updates.push(update),
            }
        }
    }
    if !context.get_sender_limits(node.node).is_untrusted {
        checker.check_signed_messages();
        checker.check_delivered_messages(&exchanges_by_update);
    }
}

fn get_id(exchange: &Exchange) -> Option<Id> {
    match exchange.response {
        Response::Queued(id) | Response::Pending(id) | Response::Saved(id) => Some(id),
        _ => None,
    }
}

/// Whether the request may have published its update.
fn may_take_effect(exchange: &Exchange) -> bool {
    exchange.links.is_some() && !matches!(exchange.response, Response::Refused | Response::Rejected)
}

impl RequestChecker<'_> {
    fn has_lost_data(&self, start: Duration, end: Duration) -> bool {
        self.data_losses.iter().any(|at| (start..=end).contains(at))
    }

    fn check_responses(&mut self, update: u32, exchanges: &[(usize, &Exchange)]) {
        let (context, node) = (self.context, self.node.node);
        let (mut signed, mut saved) = (None::<&Exchange>, None::<&Exchange>);
        for &(_, exchange) in exchanges {
            let Exchange { end, response, .. } = exchange;
            let subject = format_args!("node {node} answered {response:?} for update {update} at {end:.3?}");
            let is_remembered = |earlier: &&Exchange| !self.has_lost_data(earlier.start, *end);
            let remembered_save = saved.filter(|saved| is_remembered(saved) && saved.end <= exchange.start);
            let conflict = match *response {
                Response::Pending(_) if remembered_save.is_some() => remembered_save,
                // A key that has expired gives `outcome_unknown`, which a recovering node defers by queuing the update.
                Response::Queued(_) | Response::Failed(Failure::OutcomeUnknown | Failure::DeletedMaybeSent)
                    if context.schedule.is_pruning =>
                {
                    None
                }
                Response::Queued(_) | Response::Failed(_) => remembered_save,
                Response::Pending(id) | Response::Saved(id) => {
                    // Another data directory may hold another pending message for the update, but must never save it.
                    let other_save = saved.filter(|_| matches!(response, Response::Saved(_)));
                    let binding = signed.filter(is_remembered).or(other_save).filter(|_| context.has_one_chain(node));
                    binding.filter(|earlier| get_id(earlier) != Some(id))
                }
                _ => None,
            };
            if let Some(Exchange { end, response, .. }) = conflict {
                self.violations.add(Promise::Idempotency, format_args!("{subject}, after {response:?} at {end:.3?}"));
            }
            match *response {
                Response::Pending(_) => signed = Some(exchange),
                Response::Saved(id) => {
                    (signed, saved) = (Some(exchange), Some(exchange));
                    self.check_saved_message(exchange, id);
                }
                Response::Failed(failure) => {
                    signed = None;
                    if !self.may_fail(failure, *end, exchanges) {
                        self.violations
                            .add(Promise::Liveness, format_args!("{subject}, without a fault that causes it"));
                    }
                }
                _ => {}
            }
        }
    }

    /// Only a lost or restored disk sends an update that was deleted as never sent, or did not fit the share.
    fn check_withdrawal(&mut self, update: u32, exchanges: &[(usize, &Exchange)]) {
        let is_withdrawal = |(_, exchange): &&(_, &Exchange)| {
            matches!(exchange.response, Response::Failed(Failure::Deleted | Failure::StateFull))
        };
        if let Some((_, Exchange { end, response, .. })) = exchanges.iter().find(is_withdrawal)
            && !self.context.update_messages[update as usize].is_empty()
            && !self.has_lost_data(exchanges[0].1.start, NEVER)
        {
            let node = self.node.node;
            let text =
                format_args!("node {node} answered {response:?} for update {update} at {end:.3?}, and it is delivered");
            self.violations.add(Promise::Authenticity, text);
        }
    }

    fn may_fail(&self, failure: Failure, at: Duration, exchanges: &[(usize, &Exchange)]) -> bool {
        let (context, limits) = (self.context, self.context.get_sender_limits(self.node.node));
        let mut links = exchanges.iter().flat_map(|(_, exchange)| exchange.links.iter().flatten());
        let is_damage =
            |(damaged_at, event): &(Duration, Event)| *damaged_at <= at && *event == Event::DamageDisk(self.node.node);
        let has_cause = match failure {
            Failure::OutcomeUnknown | Failure::UnknownLink if context.limits.may_lose_updates_before(at) => true,
            Failure::OutcomeUnknown if self.has_lost_data(Duration::ZERO, at) => true,
            // No key has expired before the first request.
            Failure::OutcomeUnknown => {
                context.schedule.is_pruning && exchanges[0].1.response != Response::Failed(failure)
            }
            Failure::UnknownLink => links.any(|id| self.may_lose_link(*id, at)),
            Failure::StateFull => self.may_exceed_share(at),
            Failure::Deleted | Failure::DeletedMaybeSent => true,
            Failure::Retired => limits.loses_key,
            Failure::Other => context.schedule.events.iter().any(is_damage),
        };
        has_cause || limits.is_untrusted
    }

    /// An outbox id is lost only with its update, or with the data directory that has issued it.
    fn may_lose_link(&self, id: Id, at: Duration) -> bool {
        let exchanges = || self.node.exchanges.iter().filter(|exchange| exchange.end <= at);
        let acceptance = exchanges().find(|exchange| exchange.response == Response::Queued(id));
        let has_failed = |acceptance: &Exchange| {
            let mut exchanges = self.node.exchanges.iter().filter(|exchange| exchange.update == acceptance.update);
            exchanges.any(|exchange| matches!(exchange.response, Response::Failed(_)))
        };
        self.context.schedule.is_pruning
            || acceptance.is_some_and(has_failed)
            || self.has_lost_data(acceptance.map_or(Duration::ZERO, |acceptance| acceptance.start), at)
    }

    /// Whether the largest requested updates of all subjects exceed the smallest share.
    fn may_exceed_share(&self, at: Duration) -> bool {
        let Context { schedule, history, .. } = self.context;
        let mut sizes = HashMap::<_, u64>::new();
        for exchange in self.node.exchanges.iter().filter(|exchange| exchange.start <= at) {
            if let Some(update) = history.subject_updates.get(&exchange.update).filter(|update| !update.is_cancel) {
                let size = sizes.entry(&update.subject).or_default();
                *size = (*size).max(schedule.updates[exchange.update as usize].size.into());
            }
        }
        sizes.len() > MIN_SHARE_ENTRY_COUNT || sizes.values().sum::<u64>() > MIN_SHARE_BYTES
    }

    /// The rule for totality covers a saved message that some node has delivered.
    fn check_saved_message(&mut self, exchange: &Exchange, id: Id) {
        let (context, node, update) = (self.context, self.node.node, exchange.update);
        let is_overdue_at = |observer: &NodeHistory| {
            let outages = &context.reachability.outages[observer.node];
            let returned_at = outages.last().map_or(Duration::ZERO, |outage| outage.end);
            returned_at.max(exchange.end).saturating_add(TOTALITY_LIMIT) < context.history.end
        };
        let (promise, problem) = match context.history.catalog.find_index(&id) {
            Some(index) if context.schedule.find_update(&context.messages[index as usize]) != Some(update) => {
                (Promise::Idempotency, "has other content")
            }
            None if context.history.nodes.iter().any(is_overdue_at) => {
                let is_searched = self.node.searched_ids.contains(&id);
                (if is_searched { Promise::Totality } else { Promise::Durability }, "reached no client")
            }
            _ => return,
        };
        self.violations.add(promise, format_args!("node {node} saved update {update} as {id:?}, which {problem}"));
    }

    /// An update must be delivered if a reachable node holds it, or if its client still requests it. Returns that response.
    fn find_obligation<'b>(&self, exchanges: &[(usize, &'b Exchange)]) -> Option<&'b Exchange> {
        let (context, node) = (self.context, self.node.node);
        let is_state = |exchange: &&Exchange| !matches!(exchange.response, Response::Lost | Response::Refused);
        let last_state = exchanges.iter().map(|(_, exchange)| *exchange).rfind(is_state);
        let held = last_state.filter(|last| {
            matches!(last.response, Response::Queued(_) | Response::Pending(_))
                && !self.has_lost_data(last.start, NEVER)
        });
        let is_waiting = |last: &&Exchange| last.response == Response::Refused || last.end == NEVER;
        let refused = exchanges.last().map(|(_, last)| *last).filter(is_waiting);
        held.or(refused)
            .filter(|_| context.reachability.has_returned(node) && !context.get_sender_limits(node).is_untrusted)
    }

    /// A node signs an update again only after it has lost it or has reported its failure.
    fn check_signed_messages(&mut self) {
        let mut previous_messages = HashMap::new();
        for signed in &self.node.signed_messages {
            let Some(update) = signed.update else { continue };
            let Some(previous) = previous_messages.insert(update, signed) else { continue };
            let is_failure = |exchange: &Exchange| {
                exchange.update == update
                    && matches!(exchange.response, Response::Failed(_))
                    && exchange.end <= signed.at
            };
            if previous.id != signed.id
                && !self.has_lost_data(Duration::ZERO, signed.at)
                && !self.node.exchanges.iter().any(is_failure)
            {
                let (node, first, second) = (self.node.node, previous.seq, signed.seq);
                let text = format_args!("node {node} signed update {update} as {first:?} and again as {second:?}");
                self.violations.add(Promise::NoDuplicates, text);
            }
        }
    }

    /// Each delivered message of this node was requested, and follows those that were accepted before its request.
    fn check_delivered_messages(&mut self, exchanges_by_update: &BTreeMap<u32, Vec<(usize, &Exchange)>>) {
        let (context, node) = (self.context, self.node.node);
        let is_own = |(_, message): &(usize, &Message)| message.sender == node;
        let mut chain = Vec::from_iter(context.messages.iter().enumerate().filter(is_own));
        chain.sort_unstable_by_key(|(_, message)| message.origin_seq);
        let mut latest_requests = HashMap::<OrderedSet, (Instant, &Message)>::new();
        for (index, message) in chain {
            let Some(update) = context.schedule.find_update(message) else { continue };
            let exchanges = exchanges_by_update.get(&update).map_or(&[][..], Vec::as_slice);
            let requests = exchanges.iter().filter(|(_, exchange)| may_take_effect(exchange));
            if !requests.clone().any(|(_, request)| self.has_requested_links(message, request)) {
                let text = format_args!("{message} matches no request that node {node} may have accepted");
                self.violations.add(Promise::Authenticity, text);
                continue;
            }
            let is_urgent = context.history.urgent_updates.contains(&update);
            let subject =
                context.history.subject_updates.get(&update).map(|update| OrderedSet::Subject(&update.subject));
            let sets = [Some(OrderedSet::All), is_urgent.then_some(OrderedSet::Urgent), subject].into_iter().flatten();
            let latest_request = sets.clone().filter_map(|set| latest_requests.get(&set)).max_by_key(|(at, _)| at);
            if let Some(&(requested_at, earlier)) = latest_request
                && context.has_one_chain(node)
                && self
                    .find_latest_acceptance(exchanges, context.first_times[index])
                    .is_some_and(|at| at < requested_at)
            {
                let text = format_args!("{message} follows {earlier}, which was requested after its acceptance");
                self.violations.add(Promise::NoReordering, text);
            }
            let requested_at = requests.map(|(rank, request)| (request.start, *rank)).min().unwrap_or_default();
            for set in sets.skip(is_urgent.into()) {
                let latest = latest_requests.entry(set).or_insert((requested_at, message));
                if requested_at > latest.0 {
                    *latest = (requested_at, message);
                }
            }
        }
    }

    /// A request may cite an update by its outbox id.
    fn has_requested_links(&self, message: &Message, request: &Exchange) -> bool {
        let context = self.context;
        let is_same = |requested: &Id, signed: &Id| {
            let find_update = || context.messages[context.history.catalog.find_index(signed)? as usize].update;
            requested == signed
                || self.updates_by_id.get(requested).is_some_and(|update| find_update() == Some(*update))
        };
        let requested = request.links.as_deref().unwrap_or_default();
        requested.iter().all(|requested| message.links.iter().any(|signed| is_same(requested, signed)))
            && message.links.iter().all(|signed| requested.iter().any(|requested| is_same(requested, signed)))
    }

    /// Returns the time by which the node had accepted the update that was first delivered at `delivered_at`.
    /// After a data loss or a failure, a retry may be a new acceptance.
    fn find_latest_acceptance(&self, exchanges: &[(usize, &Exchange)], delivered_at: Duration) -> Option<Instant> {
        let mut acceptance: Option<(usize, &Exchange)> = None;
        for &(rank, exchange) in exchanges.iter().filter(|(_, exchange)| exchange.start <= delivered_at) {
            let is_forgotten = acceptance.is_some_and(|(_, earlier)| self.has_lost_data(earlier.start, exchange.end));
            if matches!(exchange.response, Response::Failed(_)) || (is_forgotten && may_take_effect(exchange)) {
                acceptance = None;
            }
            acceptance = acceptance.or(get_id(exchange).map(|_| (rank, exchange)));
        }
        acceptance.map(|(rank, exchange)| (exchange.end, rank))
    }
}
