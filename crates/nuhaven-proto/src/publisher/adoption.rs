//! Makes the outbox continue from the result of a `Prepare`.

use std::collections::{BTreeMap, BTreeSet};

use super::api::{FailureCause, PublishError, UpdateStatus};
use super::flight::WINDOW_DIVISOR;
use super::keys::{SameUpdate, forward_outbox_id};
use super::outbox::{Body, Number, Update};
use super::phases::Loss;
use super::stall::Stall;
use super::state::Base;
use super::{Context, Publisher, is_recorded};
use crate::config::Window;
use crate::durability::Log;
use crate::fence::Proposal;
use crate::message::Message;
use crate::types::{MessageId, MessageRef, Now};

/// The unstable updates up to one, in descending order.
struct Suffix {
    /// Each has its message unless the outbox holds it.
    updates: Vec<(MessageRef, Option<Message>)>,
    /// The update before the first of them.
    prior: Option<MessageRef>,
}

impl Publisher {
    /// Returns the last update that is recorded and not given up, or else stable.
    pub(super) fn find_tip_floor(&self, context: &Context<'_>) -> Option<MessageRef> {
        let mut chains = context.recorded.get_chains(self.member_id).iter().rev();
        let last_recorded = chains.find_map(|chain| Some(MessageRef { slot: chain.last, id: chain.last_id? }));
        last_recorded.filter(|last| Some(last.slot.seq) > self.state.abandoned_through).max(self.state.base.update)
    }

    /// Returns the update that the new term must continue: that of the highest proposal, or a later recorded one.
    ///
    /// A recorded update is decided, so it and the highest proposal are ancestor and descendant in either order.
    pub fn choose_tip(&self, context: &Context<'_>, reported: Option<Proposal>) -> Option<MessageRef> {
        let floor = self.find_tip_floor(context);
        let is_held = |update: MessageRef| self.find_signed(update).is_some() || is_recorded(context.recorded, update);
        let own =
            self.state.proposal.map(|own| Proposal { update: own.update.filter(|&update| is_held(update)), ..own });
        let delivered = self.find_delivered_term(context).map(|term| Proposal { term, update: floor });
        reported.max(own).max(delivered).and_then(|highest| highest.update).max(floor)
    }

    /// Makes the outbox hold the unstable updates up to `tip`, followed by its own if they descend from `tip`.
    /// `fetched` has the unrecorded originals up to `tip` that the outbox lacks.
    pub(super) fn adopt_tip(&mut self, context: &mut Context<'_>, tip: Option<MessageRef>, fetched: Vec<Message>) {
        let fetched = BTreeMap::from_iter(fetched.into_iter().map(|original| (original.header().id(), original)));
        let is_known = tip.is_none_or(|tip| {
            Some(tip.slot.seq) <= self.state.known_through || self.outbox.find_by_id(tip.id).is_some()
        });
        let last_update = self.get_last_update();
        if let Some(tip) = tip.filter(|_| !is_known) {
            tracing::info!(?tip, "another data directory of this member has signed updates");
            let original = fetched.get(&tip.id).cloned().or_else(|| context.log.storage.read_message(tip));
            // A pruned tip may be of any time after the fence of its directory.
            let tip_micros = original.map(|original| original.header().timestamp_micros());
            self.mark_overtaken_queue(context.log, context.now.unix_micros, tip_micros.unwrap_or(u64::MAX));
            self.mark_older_queue(context.log, context.now, tip_micros.or(self.other_fence_micros));
            let last_known = self.state.known_through.max(last_update.map(|last| last.slot.seq));
            self.state.restored_through = last_known;
        }
        let stable = self.choose_stable_base(context);
        let own_suffix =
            (is_known && tip <= last_update).then(|| self.read_suffix(context, last_update, stable, &fetched));
        // The outbox also knows its failed updates, which another data directory may have proposed.
        let own_suffix = own_suffix.filter(|suffix| {
            tip.map(|tip| tip.slot.seq) <= self.state.known_through
                || tip <= suffix.prior
                || suffix.updates.iter().any(|&(update, _)| Some(update) == tip)
        });
        let (suffix, cause) = match own_suffix {
            Some(suffix) if suffix.prior.is_none_or(|prior| is_recorded(context.recorded, prior)) => (suffix, None),
            Some(_) => (self.read_suffix(context, tip, stable, &fetched), Some(FailureCause::Damaged)),
            None => (self.read_suffix(context, tip, stable, &fetched), None),
        };
        self.replace_signed(context, suffix, stable, cause.unwrap_or(FailureCause::Overtaken));
        self.check_queued_keys(context);
    }

    /// Fails the pending updates, and gives up the saved ones unless `keeps_saved`. Returns the last update that remains.
    pub(super) fn abandon_unstable(&mut self, context: &mut Context<'_>, loss: Loss) -> Option<MessageRef> {
        let Loss { id: lost_id, keeps_saved } = loss;
        tracing::error!(%lost_id, keeps_saved, "giving up the updates that depend on a message which too few members hold");
        if keeps_saved {
            let mut signed = self.outbox.iter_signed(None);
            let last_saved =
                signed.rfind(|&(number, _)| self.outbox.get(number).is_saved).map(|(_, header)| header.slot());
            drop(signed);
            self.drop_signed(context.log, FailureCause::LostLink(lost_id), |header| Some(header.slot()) > last_saved);
            return self.get_last_update();
        }
        let stable = self.choose_stable_base(context);
        let last_recorded = context.recorded.get_chains(self.member_id).last().map(|chain| chain.last.seq);
        self.state.abandoned_through = last_recorded;
        let suffix = Suffix { updates: Vec::new(), prior: stable.update };
        self.replace_signed(context, suffix, stable, FailureCause::LostLink(lost_id));
        self.check_queued_keys(context);
        (self.stall, self.abandoned_version) = (Stall::new(self.voting_time), context.rosters.current_version());
        stable.update
    }

    /// After a stall or a refutation, the stored base counts only if the members have confirmed it again.
    fn choose_stable_base(&self, context: &mut Context<'_>) -> Base {
        let is_in_doubt = self.stall.has_fenced || self.stall.is_base_refuted;
        let stored = Some(self.state.base).filter(|_| self.is_base_confirmed || !is_in_doubt);
        let bases = stored.into_iter().chain(self.find_stable_base(context));
        bases.max_by_key(|base| (base.update, base.slot)).unwrap_or_default()
    }

    /// Follows `prior` from `last` down to `stable`. It stops earlier at an update that is unreadable, or that is recorded
    /// and more than a send window back: a sender goes no further than that beyond its last stable update.
    fn read_suffix(
        &self,
        context: &mut Context<'_>,
        last: Option<MessageRef>,
        stable: Base,
        fetched: &BTreeMap<MessageId, Message>,
    ) -> Suffix {
        let (mut suffix, mut recorded_usage) = (Suffix { updates: Vec::new(), prior: last }, Window::default());
        while let Some(update) = suffix.prior {
            let is_recorded = context.recorded.is_below_end(update.slot);
            let has_room = context.echo_window.has_room(recorded_usage, 0, WINDOW_DIVISOR);
            if Some(update) == stable.update || (is_recorded && (Some(update) < stable.update || !has_room)) {
                break;
            }
            let (header, message) = match self.find_signed(update) {
                Some(header) => (header.clone(), None),
                None => {
                    let message = fetched.get(&update.id).cloned().or_else(|| context.log.storage.read_message(update));
                    let Some(message) = message else { break };
                    (message.header().clone(), Some(message))
                }
            };
            if is_recorded {
                recorded_usage.add_message(header.message_size());
            }
            suffix.updates.push((update, message));
            suffix.prior = header.prior();
        }
        suffix
    }

    /// Makes `suffix` the signed updates of the outbox. The others fail with `cause`, unless they are saved.
    fn replace_signed(&mut self, context: &mut Context<'_>, suffix: Suffix, stable: Base, cause: FailureCause) {
        let kept_ids = BTreeSet::from_iter(suffix.updates.iter().map(|(update, _)| update.id));
        self.drop_signed(context.log, cause, |header| !kept_ids.contains(&header.id()));
        let base = match suffix.prior {
            prior if prior <= stable.update => stable,
            Some(prior) if context.frontier.contains(prior.slot) => Base { update: Some(prior), slot: Some(prior) },
            update => Base { update, slot: find_last_slot(context, self.member_id) },
        };
        // After a gap over the last carriers, `prev` keeps the order that `prior` cannot name.
        let last_slot = find_last_slot(context, self.member_id);
        let is_skipped = |last: &MessageRef| {
            last.slot.seq.is_carrier()
                && Some(*last) > base.slot
                && last.slot.index() < context.log.storage.get_gap_floor(last.slot)
        };
        let base = Base { slot: last_slot.filter(is_skipped).or(base.slot), ..base };
        self.is_base_confirmed &= base == self.state.base;
        self.set_base(context, base);
        for original in suffix.updates.into_iter().rev().filter_map(|(_, message)| message) {
            let header = original.header();
            let failed = self.outbox.find_by_id(header.id());
            let is_from_client = failed.is_some_and(|number| self.outbox.get(number).is_from_client);
            let mut update = Update::new(Body::Signed(header.to_detached()), is_from_client);
            update.is_saved = context.recorded.is_below_end(header.slot());
            failed.into_iter().for_each(|number| _ = self.outbox.remove(context.log, number));
            let number = self.outbox.insert(context.log, update, Some(&original.payload()));
            self.report_change(number);
        }
    }

    /// Marks the updates that an earlier process has queued, because another data directory has been in use. It may be a copy
    /// of this one, and may have sent or deleted them.
    ///
    /// Before its first fence, a directory usually replaces a lost one instead. Only `active_at_micros`, the last known
    /// activity of the other directory, tells the two cases apart, unless the clock has been set back since the update.
    pub(super) fn mark_overtaken_queue(&mut self, log: &mut Log, now_micros: u64, active_at_micros: u64) {
        let was_in_use = self.state.proposal.is_some() || self.state.known_through.is_some();
        let active_at_micros = if was_in_use { u64::MAX } else { active_at_micros };
        self.mark_queue(log, |update| {
            let is_clock_behind = update.timestamp_micros().saturating_sub(now_micros) > super::keys::MAX_SKEW_MICROS;
            update.accepted_at.is_none() && (update.timestamp_micros() <= active_at_micros || is_clock_behind)
        });
    }

    /// Marks the queued updates that are older than the tip of another data directory, as at a cut-off host that a standby has
    /// replaced. A `tip_micros` in the future shows only that one of the two clocks is wrong.
    fn mark_older_queue(&mut self, log: &mut Log, now: Now, tip_micros: Option<u64>) {
        let tip_micros = tip_micros.filter(|&micros| micros <= now.unix_micros);
        self.mark_queue(log, |update| Some(update.get_acceptance_micros(now)) < tip_micros);
    }

    /// Makes the next fence fail the selected queued updates, unless the history has their keys.
    pub(super) fn mark_queue(&mut self, log: &mut Log, is_selected: impl Fn(&Update) -> bool) {
        for number in Vec::from_iter(self.outbox.iter_queued()) {
            let update = self.outbox.get(number);
            if !update.is_overtaken && is_selected(update) {
                self.outbox.modify(log, number, |update| update.is_overtaken = true);
            }
        }
    }

    /// Compares the queued updates with the history that the fence has found.
    fn check_queued_keys(&mut self, context: &mut Context<'_>) {
        for number in Vec::from_iter(self.outbox.iter_queued()) {
            let update = self.outbox.get(number);
            let (mut request, is_overtaken) = (update.request().expect("it is queued").clone(), update.is_overtaken);
            self.resolve_links(context.log, context.recorded, &mut request.links);
            let cause = match self.find_same_update(context.log, &request, Some(number)) {
                Ok(Some(same)) => {
                    self.merge_update(context, number, same);
                    continue;
                }
                _ if is_overtaken => FailureCause::Overtaken,
                Err(PublishError::KeyReused(id)) => FailureCause::KeyReused(id),
                Err(PublishError::OutcomeUnknown { .. }) => FailureCause::UnknownOutcome,
                _ if self.check_horizon(context.log, &request).is_err() => FailureCause::UnknownOutcome,
                _ => continue,
            };
            self.fail_update(context.log, number, cause);
        }
    }

    /// Removes the queued updates that repeat one which this node has fetched. Its key may expire before the fence.
    pub(super) fn merge_fetched_updates(&mut self, context: &mut Context<'_>) {
        for key_hash in std::mem::take(&mut self.fetched_keys) {
            let queued = self.outbox.iter_by_key(key_hash).filter(|(_, update)| update.failure.is_none());
            let Some((number, mut request)) =
                queued.filter_map(|(number, update)| Some((number, update.request()?.clone()))).next_back()
            else {
                continue;
            };
            self.resolve_links(context.log, context.recorded, &mut request.links);
            // A conflict is not final, because a later use of the key may follow.
            if let Ok(Some(same)) = self.find_same_update(context.log, &request, Some(number)) {
                self.merge_update(context, number, same);
            }
        }
    }

    /// Removes the queued or failed update `number`, which repeats `same`, and returns its new status.
    pub(super) fn merge_update(&mut self, context: &mut Context<'_>, number: Number, same: SameUpdate) -> UpdateStatus {
        let outbox_id = self.outbox.get(number).outbox_id();
        let status = match same {
            SameUpdate::InOutbox(other) => {
                self.outbox.modify(context.log, other, |update| update.is_from_client = true);
                self.get_status(other)
            }
            SameUpdate::InLog(key) => self.to_key_status(context.log, context.recorded, &key),
        };
        if let Some(original) = status.reference.filter(|_| status.outbox_id != outbox_id) {
            forward_outbox_id(context.log, outbox_id, original);
        }
        self.outbox.remove(context.log, number);
        let status = UpdateStatus { outbox_id, batch: context.log.request_sync(), ..status };
        self.events.push(status);
        status
    }
}

fn find_last_slot(context: &Context<'_>, sender: crate::types::MemberId) -> Option<MessageRef> {
    context.frontier.chains_of(sender).rev().find_map(|chain| Some(MessageRef { slot: chain.last, id: chain.last_id? }))
}
