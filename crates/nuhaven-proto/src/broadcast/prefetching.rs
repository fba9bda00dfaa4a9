//! Cache hints for a batch of slots. A node sleeps between its batches, so it finds all state outside the cache, where
//! a load takes ten times as long if it depends on the previous one. Each loop here reads what the previous one has requested.

use super::Broadcast;
use super::chain::Details;
use crate::message::Header;
use crate::prefetch::{load_value, prefetch_value};
use crate::types::{MemberId, Slot, Votes};

impl Broadcast {
    /// Starts loading one level of the state of each of the chains that are evaluated next.
    #[inline]
    pub(super) fn prefetch_evaluations(&self) {
        let get_sender = |distance| Some(self.changed_chains.iter().nth_back(distance)?.sender);
        if let Some(sender) = get_sender(2) {
            prefetch_value(&self.promises[sender]);
            self.chains[sender].last().into_iter().for_each(prefetch_value);
        }
        if let Some(chain) = get_sender(1).and_then(|sender| self.chains[sender].last()) {
            chain.prefetch_version(chain.next_index);
        }
        if let Some(sender) = get_sender(0) {
            self.get_committed_details(sender).into_iter().for_each(prefetch_value);
        }
    }

    /// Like [`Self::prefetch_evaluations`], for the chains that deliver next.
    #[inline]
    pub(super) fn prefetch_deliveries(&self) {
        if let Some(&Slot { sender, .. }) = self.deliverable_chains.get(2) {
            self.frontier.prefetch_chains(sender);
            self.recorded.prefetch_sender(sender);
        }
        if let Some(details) = self.deliverable_chains.get(1).and_then(|chain| self.get_committed_details(chain.sender))
        {
            prefetch_value(&details.header.bytes()[..]);
        }
    }

    /// Returns the details of the first version in the last chain of `sender`, if it has a commit of this node.
    #[inline]
    fn get_committed_details(&self, sender: MemberId) -> Option<&Details> {
        let version = self.chains[sender].last()?.versions.front()?;
        version.details.as_deref().filter(|_| version.votes.contains(Votes::COMMIT))
    }

    /// Starts loading what an admission reads first for `sender`.
    #[inline]
    pub fn prefetch_sender(&self, sender: MemberId) {
        prefetch_value(&self.chains[sender]);
        prefetch_value(&self.promises[sender]);
        self.frontier.prefetch_chains(sender);
    }

    /// Starts loading what the admission, insertion and echo of `headers` read.
    pub fn prefetch_arrivals<'a>(&self, headers: impl Iterator<Item = &'a Header> + Clone) {
        for header in headers.clone() {
            self.prefetch_sender(header.slot().sender);
            header.links().for_each(|link| self.recorded.prefetch_sender(link.slot.sender));
        }
        let members = headers.clone().filter_map(|header| self.roster.members.get(header.slot().sender.index()));
        members.for_each(|member| load_value(&**member));
        self.prefetch_versions(headers.map(Header::slot));
    }

    /// Starts loading the last chain of the sender of each of `slots`, and its version at that index.
    pub(super) fn prefetch_versions(&self, slots: impl Iterator<Item = Slot> + Clone) {
        slots.clone().for_each(|slot| load_value(&self.chains[slot.sender]));
        slots.clone().for_each(|slot| match self.chains[slot.sender].last() {
            Some(chain) => load_value(chain),
            None => self.frontier.prefetch_chains(slot.sender),
        });
        for slot in slots {
            self.chains[slot.sender].last().into_iter().for_each(|chain| chain.prefetch_version(slot.index()));
        }
    }
}
