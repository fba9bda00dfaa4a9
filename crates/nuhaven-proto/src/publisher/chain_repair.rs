//! Keeps the outbox one chain that can be echoed: it restores lost messages, extends the chain under a new key or
//! roster, and signs the messages of clients again when nothing else helps.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::outbox::Pending;
use super::{Context, Publisher, WINDOW_DIVISOR, get_delivered_id, read_content};
use crate::config::Window;
use crate::engine::{PublishError, PublishState, Published};
use crate::message::{Content, Header};
use crate::storage::{Origin, Record};
use crate::types::{MessageId, MessageRef, Seq};

/// A message that stalls this long on a connected node is extended if its roster is old and has lost voters, and given
/// up if its log record is damaged.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// In the first case, its chain must have had no vote for this long. A network that is merely slow needs no copy.
const VOTE_TIMEOUT: Duration = Duration::from_secs(10);

impl Publisher {
    /// Adds this node's lost messages that peers have supplied, as far as they continue what it has.
    pub fn restore_from_peers(&mut self, context: &mut Context<'_>) {
        let broadcast = context.broadcast;
        for reference in broadcast.list_signed(self.member_id).filter(|&reference| broadcast.is_stored(reference)) {
            if self.outbox.find_by_id(reference.id).is_some() {
                continue;
            }
            let Some(header) =
                context.log.storage.read_message(reference).map(|message| message.header().to_detached())
            else {
                continue;
            };
            if header.prev().is_none_or(|prev| {
                broadcast.frontier().contains(prev.slot) || self.outbox.find_by_id(prev.id).is_some()
            }) {
                let is_from_client = self.damaged_client_ids.remove(&reference.id);
                self.restore_pending(Pending::new(
                    context.now.monotonic,
                    header,
                    context.log.request_sync(),
                    is_from_client,
                ));
            }
        }
    }

    /// Runs [`Self::repair_outbox`] if the first pending message cannot be echoed, or the last one lacks a quorum.
    pub fn check_outbox(&mut self, context: &mut Context<'_>) {
        if self.outbox.range(..).next().is_some_and(|first| !self.is_echoable(context, first))
            || self.outbox.range(..).next_back().is_some_and(|last| is_roster_depleted(context, last))
        {
            self.repair_outbox(context);
        }
    }

    /// Makes the outbox one echoable chain. Of the other messages, it signs again those that a client published.
    pub fn repair_outbox(&mut self, context: &mut Context<'_>) {
        if self.check_signing_key(context.rosters, context.broadcast).is_err() {
            return;
        }
        let kept = self.list_kept_messages(context);
        let orphans: Vec<_> =
            self.outbox.range(..).map(|pending| pending.header.slot().seq).filter(|seq| !kept.contains(seq)).collect();
        let orphans: Vec<_> = orphans.into_iter().filter_map(|seq| self.outbox.remove(seq)).collect();
        self.signer.tail = self.signer.tail.filter(|_| orphans.is_empty());
        let mut new_references = BTreeMap::new();
        for orphan in orphans {
            let (old, new) = (orphan.header.reference(), self.replace_orphan(context, &orphan, &new_references));
            new_references
                .insert(old.id, new.map(|new| new.reference).or(context.broadcast.is_decided(old).then_some(old)));
            let Some(new) = new else { continue };
            // Without these records, a restart after `new` is pruned would sign the message once more.
            if orphan.is_displaced || !context.broadcast.is_stored(old) {
                context.log.append(Record::Discard(orphan.get_stored_reference()));
            } else {
                context.log.append(Record::Origin(old, Origin::Peer));
            }
            tracing::info!(old = ?old.slot, new = ?new.reference.slot, "replaced a pending message");
            self.replacements.push((old.id, new));
        }
        self.extend_chain(context);
    }

    /// Returns the chain that ends at the last pending message, if it can be echoed. If all of it has a replaced key,
    /// it is cut after the messages that may have been sent, so that it fits the echo window.
    fn list_kept_messages(&self, context: &mut Context<'_>) -> BTreeSet<Seq> {
        let get_prev = |pending: &&Pending| self.outbox.find_by_id(pending.header.prev()?.id);
        let chain: Vec<_> = std::iter::successors(self.outbox.range(..).next_back(), get_prev).collect();
        if !chain.iter().all(|pending| self.is_echoable(context, pending)) {
            return BTreeSet::new();
        }
        let has_current_key = chain.first().is_some_and(|last| !self.has_replaced_key(context, &last.header));
        let (window, mut usage) = (context.broadcast.get_window(self.member_id), Window::default());
        let is_kept = |pending: &&&Pending| {
            let may_be_sent = window.has_room(usage, 0, WINDOW_DIVISOR / 2);
            usage.add_message(pending.header.message_size());
            has_current_key || may_be_sent
        };
        chain.iter().rev().take_while(is_kept).map(|pending| pending.header.slot().seq).collect()
    }

    /// Messages of a replaced key are echoed only as ancestors of one with the current key, and those of a depleted
    /// roster are decided only as ancestors of one in the current roster. If the outbox has no such message, a copy of
    /// its last message serves, which nodes deliver directly after the original, as an alias.
    fn extend_chain(&mut self, context: &mut Context<'_>) {
        let last = self.outbox.range(..).next_back();
        let last = last.filter(|last| {
            (self.has_replaced_key(context, &last.header) || is_roster_depleted(context, last))
                && !context.broadcast.is_decided(last.header.reference())
        });
        if let Some(message) = last.and_then(|last| read_content(context.log, last)) {
            self.sign_copy(context, message.to_content(), message.header());
        }
    }

    pub(super) fn has_replaced_key(&self, context: &Context<'_>, header: &Header) -> bool {
        context.rosters.get_signing_key(header.slot()) != Some(self.public_keys.signing)
    }

    /// `new_references` maps the earlier orphans to what a link to them must become.
    fn replace_orphan(
        &mut self,
        context: &mut Context<'_>,
        orphan: &Pending,
        new_references: &BTreeMap<MessageId, Option<MessageRef>>,
    ) -> Option<Published> {
        let (header, is_decided) = (&orphan.header, context.broadcast.is_decided(orphan.header.reference()));
        let message = (orphan.is_from_client && !is_decided).then(|| read_content(context.log, orphan)).flatten();
        let content = message.map(|message| Content {
            links: header
                .links()
                .filter_map(|link| new_references.get(&link.id).copied().unwrap_or(Some(link)))
                .collect(),
            ..message.to_content()
        });
        // The holder of a stolen key can copy `key_hash` from the header.
        let copy = self.find_published(context.log, header.key_hash());
        let comparison =
            copy.zip(content.as_ref()).map(|(copy, content)| self.check_content(context.log, copy.reference, content));
        let copy = copy.filter(|_| !matches!(comparison, Some(Err(PublishError::KeyReused(_)))));
        if copy.is_some_and(|copy| copy.state != PublishState::Restored) {
            return copy;
        }
        if !orphan.is_from_client && !is_decided {
            tracing::warn!(id = %header.id(), "not signing a message again that is replaced, was lost with a disk or was signed with a stolen key");
        }
        let content = content?;
        match copy.filter(|_| comparison == Some(Ok(()))).and_then(|copy| self.outbox.get_mut(copy.reference.slot.seq))
        {
            // A restored message with the same content takes over.
            Some(restored) => {
                context.log.append(Record::Origin(restored.header.reference(), Origin::Client));
                (restored.is_from_client, restored.batch) = (true, context.log.request_sync());
                Some(restored.to_published())
            }
            None => self.sign_copy(context, content, header),
        }
    }

    fn sign_copy(&mut self, context: &mut Context<'_>, content: Content, original: &Header) -> Option<Published> {
        let result = self.sign_message(context, content, original.timestamp_micros());
        result.inspect_err(|error| tracing::error!(%error, "cannot sign a pending message again")).ok()
    }

    fn is_echoable(&self, context: &mut Context<'_>, pending: &Pending) -> bool {
        let (header, broadcast) = (&pending.header, context.broadcast);
        if broadcast.is_decided(header.reference()) {
            return true;
        }
        let is_key_usable =
            context.rosters.get_signing_key(header.slot()).is_some_and(|key| !broadcast.evidence().contains_key(&key));
        is_key_usable
            // The current key must not vouch for what the holder of a stolen key has signed.
            && (pending.is_from_client || !self.has_replaced_key(context, header))
            && !pending.is_displaced
            && !broadcast.is_superseded(header.slot())
            && !broadcast.is_refused_fork(header)
            && !(pending.is_damaged && has_stalled(context, pending))
            && header.prev().is_none_or(|prev| self.outbox.find_by_id(prev.id).is_some() || get_delivered_id(context, prev.slot) == Some(prev.id))
    }
}

fn has_stalled(context: &Context<'_>, pending: &Pending) -> bool {
    pending
        .sending()
        .is_some_and(|sending| context.now.monotonic >= sending.at.max(context.degraded_at) + STALL_TIMEOUT)
}

/// Returns whether `pending` gets no votes, and its roster is old and has lost members.
fn is_roster_depleted(context: &Context<'_>, pending: &Pending) -> bool {
    let (header, current) = (&pending.header, context.rosters.current().roster());
    let roster =
        context.rosters.get(header.slot().seq.roster_version()).filter(|roster| roster.version < current.version);
    has_stalled(context, pending)
        && !context.broadcast.is_decided(header.reference())
        && context.broadcast.is_unchanged(header.slot(), VOTE_TIMEOUT)
        && roster.is_some_and(|roster| roster.active_ids().any(|member| current.get_active(member).is_none()))
}
