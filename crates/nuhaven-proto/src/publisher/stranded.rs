//! Detects the dependencies of this node's messages that are *stranded*: delivered here, but held by too few members to
//! spread. Revocations and disk losses cause that, and no member that lacks a `prev` or a link echoes the message.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::outbox::Pending;
use super::saved_tip::get_last_reference;
use super::{
    Context, MAX_OUTBOX_BYTES, MAX_OUTBOX_MESSAGES, Publisher, STALL_TIMEOUT, VOTE_TIMEOUT, get_delivered_id,
    has_stalled,
};
use crate::flow::Timer;
use crate::message::Message;
use crate::params::Thresholds;
use crate::storage::derive_alias_key;
use crate::types::{MemberId, MessageId, MessageRef, Seq, Slot, Votes};
use crate::wire::Answer;

const QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// A pruned message cannot be copied, so bypassing it reorders the updates if its holders return. The sender waits this
/// long for them, for another sender to copy a stranded message that a saved update cites, and after a disk loss for a
/// committed own message.
pub const HOLDER_TIMEOUT: Duration = Duration::from_mins(10);

/// Asks the sample for the dependencies of one message.
#[derive(Default)]
pub struct DependencyCheck {
    /// The roster version, and the first pending slot or else the last delivered one.
    subject: Option<(u16, Slot)>,
    /// The dependencies that no quorum has reported yet.
    reports: BTreeMap<Slot, BTreeMap<MemberId, Report>>,
    timer: Timer,
    /// The last incarnation that this process has opened to bypass stranded messages.
    pub forked_chain: Option<Slot>,
    /// For each chain of another sender that the pending messages may cite, the first slot that was found stranded.
    stranded_links: BTreeMap<Slot, Slot>,
    /// This node's chains whose last message is stranded, and whose updates have a copy or cannot get one.
    pub bypassed_chains: BTreeSet<Slot>,
    /// The end of the saved updates, if it is below the latest chain and no own message has been delivered since.
    pub lower_tip: Option<MessageRef>,
}

/// A member's answers for one slot since it has been voting, and not ready for that slot.
struct Report {
    first_at: Duration,
    last_at: Duration,
    /// The number of slots of the chain that it has delivered.
    delivered_end: u32,
}

#[derive(Default)]
pub struct StrandedSlots {
    /// The first stranded slot of each chain that has one.
    first_slots: Vec<Slot>,
    /// This node's next message descends from none of its delivered slots above this.
    fork_slot: Option<Slot>,
    /// Whether the queries have lasted [`HOLDER_TIMEOUT`], and an update that cites no stranded slot is pending.
    is_overdue: bool,
    /// Whether an earlier check has found `first_slots`. Their holders may have returned, so no update fails for them.
    pub is_cached: bool,
    /// The committed messages that stay undelivered. Each gets a copy, even if a peer has supplied it.
    pub overdue_messages: BTreeSet<Seq>,
    /// The stranded messages to sign again. A second read of one could fail.
    pub messages: BTreeMap<MessageId, Message>,
}

impl StrandedSlots {
    pub fn contains(&self, slot: Slot) -> bool {
        self.first_slots.iter().any(|first| first.chain() == slot.chain() && *first <= slot)
    }

    /// Returns whether the sender of the stranded `link` may still sign it again.
    pub fn may_get_copy(&self, context: &Context<'_>, link: MessageRef) -> bool {
        !self.is_overdue && context.rosters.current().roster().get_active(link.slot.sender).is_some()
    }

    pub fn is_above_fork(&self, own_slot: Slot) -> bool {
        self.contains(own_slot) || self.fork_slot.is_some_and(|fork_slot| fork_slot < own_slot)
    }
}

/// Returns a delivered copy of `link` that was signed after it.
pub fn find_later_alias(context: &mut Context<'_>, link: MessageRef) -> Option<MessageRef> {
    let storage = &mut context.log.storage;
    let first_id = storage.find_duplicate_of(link).unwrap_or(link.id);
    let mut versions = (link.slot.seq.roster_version()..=context.rosters.current_version()).rev();
    let alias = versions.find_map(|version| storage.find_by_key(link.slot.sender, derive_alias_key(first_id, version)));
    alias.filter(|alias| alias.slot.chain() > link.slot)
}

impl DependencyCheck {
    fn find_stranded(&self, thresholds: Thresholds, mut is_pruned: impl FnMut(Slot) -> bool) -> StrandedSlots {
        // These include an honest member, and leave an echo quorum fewer holders than a message needs to spread.
        let Thresholds { echo_threshold, feedback_threshold, .. } = thresholds;
        let min_count = feedback_threshold.max((echo_threshold + 1).saturating_sub(feedback_threshold));
        let first_slots = self.reports.iter().filter_map(|(slot, reports)| {
            let list_ends = |timeout| {
                let overdue = reports.values().filter(|report| report.last_at >= report.first_at + timeout);
                Vec::from_iter(overdue.map(|report| report.delivered_end).filter(|&end| end < slot.end()))
            };
            let mut ends = list_ends(VOTE_TIMEOUT);
            ends.sort_unstable();
            let first = slot.with_index(*ends.get(usize::from(min_count) - 1)?);
            let may_spread = ends.len() + usize::from(feedback_threshold) <= thresholds.sample_size.into();
            let must_wait = may_spread && is_pruned(first) && list_ends(HOLDER_TIMEOUT).len() < min_count.into();
            (!must_wait).then_some(first)
        });
        let is_overdue = (self.reports.values().flat_map(BTreeMap::values))
            .any(|report| report.last_at >= report.first_at + HOLDER_TIMEOUT);
        StrandedSlots { first_slots: first_slots.collect(), is_overdue, ..Default::default() }
    }
}

impl Publisher {
    /// Records an answer of a sample member. One that is not voting is behind, so what it lacks shows nothing.
    /// One that is ready for a slot of the current roster version spreads it like a holder, and may only lack a quorum.
    pub fn record_answer(&mut self, now: Duration, member: MemberId, is_voting: bool, answer: &Answer) {
        let Some(reports) = self.dependency_check.reports.get_mut(&answer.slot) else { return };
        let delivered = answer.votes.iter().filter(|(_, votes)| votes.contains(Votes::DELIVERED));
        let pruned_end = answer.floor.map(|floor| floor.last_index.saturating_add(1));
        let delivered_end = delivered.map(|(reference, _)| reference.slot.end()).chain(pruned_end).max().unwrap_or(0);
        let is_ready =
            self.dependency_check.subject.is_some_and(|(version, _)| version == answer.slot.seq.roster_version())
                && answer
                    .votes
                    .iter()
                    .any(|(reference, votes)| reference.slot == answer.slot && votes.contains(Votes::READY));
        let first_at = reports.get(&member).filter(|_| is_voting && !is_ready).map_or(now, |report| report.first_at);
        reports.insert(member, Report { first_at, last_at: now, delivered_end });
    }

    /// Bypasses the stranded dependencies. Returns the slots to ask each member for.
    pub fn poll_dependency_queries(&mut self, context: &mut Context<'_>) -> Vec<(MemberId, Slot)> {
        self.replace_stranded_links(context);
        let Some((subject, prev, links)) = self.find_dependencies(context) else {
            self.dependency_check.subject.take_if(|_| !self.dependency_check.reports.is_empty());
            return Vec::new();
        };
        let (check, sample) = (&mut self.dependency_check, context.broadcast.samples().current());
        let subject = Some((context.rosters.current_version(), subject));
        if std::mem::replace(&mut check.subject, subject) != subject {
            check.reports = prev.iter().chain(&links).map(|cited| (cited.slot, BTreeMap::new())).collect();
        }
        let mut stranded = check.find_stranded(sample.thresholds, |first| {
            first.sender == self.member_id
                && first.index().saturating_sub(1) < context.log.storage.get_retention_floor(first)
        });
        stranded.is_overdue = stranded.is_overdue
            && self.outbox.range(..).any(|pending| !pending.header.links().any(|link| stranded.contains(link.slot)));
        let links = stranded.first_slots.iter().filter(|first| first.sender != self.member_id);
        for &first in links {
            check.stranded_links.entry(first.chain()).and_modify(|slot| *slot = first.min(*slot)).or_insert(first);
        }
        let is_due = !check.reports.is_empty() && check.timer.try_fire(context.now.monotonic, QUERY_INTERVAL);
        if !stranded.first_slots.is_empty()
            && !self.is_copy_awaited(context, prev, &stranded)
            && self.can_sign_again(context)
        {
            self.bypass_stranded(context, prev, stranded);
            return Vec::new();
        }
        if !is_due {
            return Vec::new();
        }
        let check = &mut self.dependency_check;
        let mut queries = Vec::new();
        check.reports.retain(|&slot, reports| {
            let has_slot = |member: &MemberId| {
                *member == self.member_id
                    || reports.get(member).is_some_and(|report| report.delivered_end >= slot.end())
            };
            let (holders, others): (Vec<_>, Vec<_>) = sample.members().iter().copied().partition(has_slot);
            let is_unconfirmed = holders.len() < sample.thresholds.echo_threshold.into();
            queries.extend(others.into_iter().filter(|_| is_unconfirmed).map(|member| (member, slot)));
            is_unconfirmed
        });
        queries
    }

    /// Signs a bypass again as soon as each link of its first pending message that was found stranded has a delivered
    /// copy. In a thread, that copy waits for this node's previous one, so another check would delay every reply.
    fn replace_stranded_links(&mut self, context: &mut Context<'_>) {
        let check = &mut self.dependency_check;
        let Some(Pending { header, .. }) = self.outbox.range(..).next() else { return check.stranded_links.clear() };
        if check.forked_chain != Some(header.slot().chain())
            || header.slot().seq.roster_version() != context.rosters.current_version()
            || context.broadcast.has_echo_quorum(header.reference())
        {
            return;
        }
        let first_slots = check.stranded_links.values().copied().collect();
        let stranded = StrandedSlots { first_slots, is_cached: true, ..Default::default() };
        let (prev, links) = (header.prev(), Vec::from_iter(header.links().filter(|link| stranded.contains(link.slot))));
        if !links.is_empty()
            && links.into_iter().all(|link| find_later_alias(context, link).is_some())
            && self.can_sign_again(context)
        {
            self.bypass_stranded(context, prev, stranded);
        }
    }

    /// Returns whether the first pending message repeats a saved reply, and waits for a copy of what it cites.
    fn is_copy_awaited(&self, context: &mut Context<'_>, prev: Option<MessageRef>, stranded: &StrandedSlots) -> bool {
        let Some(Pending { header, .. }) = self.outbox.range(..).next() else { return false };
        let mut links =
            header.links().filter(|link| link.slot.sender != self.member_id && stranded.contains(link.slot));
        prev.is_none_or(|prev| !stranded.contains(prev.slot))
            && links.any(|link| stranded.may_get_copy(context, link) && find_later_alias(context, link).is_none())
            && self.find_saved_copy(context.log, header).is_some()
    }

    /// Returns the slot, `prev` and links of a first pending message that lacks echoes. Without a pending message, it
    /// returns the `prev` of the next one if a roster change has followed it.
    fn find_dependencies(&self, context: &Context<'_>) -> Option<(Slot, Option<MessageRef>, Vec<MessageRef>)> {
        if let Some(first @ Pending { header, .. }) = self.outbox.range(..).next() {
            let lacks_echoes =
                has_stalled(context, first, STALL_TIMEOUT) && !context.broadcast.has_echo_quorum(header.reference());
            return lacks_echoes.then(|| (header.slot(), header.prev(), header.links().collect()));
        }
        let chain = context.broadcast.frontier().chains_of(self.member_id).next_back()?;
        let tip = self.dependency_check.lower_tip.or_else(|| get_last_reference(chain))?;
        (tip.slot.seq.roster_version() < context.rosters.current_version()).then_some((tip.slot, Some(tip), Vec::new()))
    }

    /// Removes the messages that peers have supplied, so that the next check starts at the end of the saved updates.
    ///
    /// They are never signed again, and may be only the first copies of a chain. A bypass from their `prev` would
    /// therefore omit the saved updates after it.
    fn drop_restored_messages(&mut self, context: &mut Context<'_>) {
        let client_messages = self.outbox.range(..).filter(|pending| pending.is_from_client);
        let orphans = self.take_orphans(&client_messages.map(|pending| pending.header.slot().seq).collect());
        self.replace_orphans(context, orphans, &StrandedSlots::default());
        (self.dependency_check.subject, self.signer.is_last_saved_stale) = (None, true);
        self.check_outbox(context);
    }

    /// Signs this node's stranded messages up to `prev` again, from the last one with a delivered copy, followed by the
    /// pending ones. An update that cites a stranded message of another sender fails.
    fn bypass_stranded(
        &mut self,
        context: &mut Context<'_>,
        mut prev: Option<MessageRef>,
        mut stranded: StrandedSlots,
    ) {
        self.dependency_check.reports.clear();
        if self.outbox.range(..).any(|pending| self.is_restored_copy(context.log, pending)) {
            return self.drop_restored_messages(context);
        }
        tracing::warn!(slots = ?stranded.first_slots, "too few members hold messages that this node has delivered");
        let (now, (mut message_count, mut byte_count)) = (context.now.monotonic, self.get_outbox_size());
        let previous_state = (self.dependency_check.lower_tip, self.dependency_check.bypassed_chains.clone());
        let (mut orphans, mut delivered_copy) = (Vec::new(), None);
        while let Some(saved) = prev.take_if(|saved| stranded.contains(saved.slot)) {
            stranded.fork_slot = Some(saved.slot);
            let check = &mut self.dependency_check;
            check.lower_tip = None;
            check.bypassed_chains.insert(saved.slot.chain());
            // A copy descends from copies of all earlier updates.
            delivered_copy =
                find_later_alias(context, saved).filter(|copy| !check.bypassed_chains.contains(&copy.slot.chain()));
            if delivered_copy.is_some() {
                prev = Some(saved);
                break;
            }
            let has_room = message_count < 2 * MAX_OUTBOX_MESSAGES && byte_count < 2 * MAX_OUTBOX_BYTES;
            let message = context.log.storage.read_message(saved);
            if message.is_none() && context.log.storage.may_become_readable(saved) {
                tracing::error!(id = %saved.id, "later updates wait until this saved update is readable or repaired");
                (check.lower_tip, check.bypassed_chains) = previous_state;
                check.subject = None;
                return;
            }
            let Some(message) = message.filter(|_| has_room) else { break };
            let header = message.header();
            (prev, message_count, byte_count) = (header.prev(), message_count + 1, byte_count + header.message_size());
            // The current key must not sign what the holder of a stolen, replaced key has signed.
            let client_key =
                context.log.storage.find_saved_key(header.key_hash(), true).filter(|key| key.is_from_client);
            if context.rosters.get_signing_key(saved.slot) == Some(self.public_keys.signing)
                || client_key.is_some_and(|key| key.reference == saved)
            {
                orphans.push(Pending::new(now, header.to_detached(), 0, true));
                stranded.messages.insert(saved.id, message);
            }
        }
        if self.outbox.len() == 0 {
            self.advanced_at = now;
        }
        orphans.reverse();
        orphans.append(&mut self.take_orphans(&BTreeSet::new()));
        // A fork in progress continues from the same message.
        let is_forked =
            orphans.first().is_some_and(|first| Some(first.header.slot()) == self.dependency_check.forked_chain);
        if stranded.fork_slot.is_some() || is_forked {
            let first_own_slot = *Slot::range_of(self.member_id).start();
            stranded.fork_slot = Some(prev.map_or(first_own_slot, |prev| prev.slot));
            let prev = delivered_copy.or(prev);
            self.signer.prepare_fork(prev.filter(|prev| get_delivered_id(context, prev.slot) == Some(prev.id)));
        }
        self.replace_orphans(context, orphans, &stranded);
        self.dependency_check.forked_chain = self.outbox.range(..).next().map(|first| first.header.slot().chain());
        self.signer.fork_prev = None;
    }
}
