//! Compares the ids that a message cites with the delivered ones.

use std::task::Poll;

use crate::frontier::Frontier;
use crate::history::History;
use crate::message::Header;
use crate::types::{MemberId, MessageId, Slot};

/// The masks have one bit per link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkCheck {
    checked_links: u64,
    /// Links whose slot is pruned or holds another id.
    pub unverified_links: u64,
    pub has_mismatch: bool,
    /// Every link is delivered and compared.
    pub is_complete: bool,
}

impl LinkCheck {
    /// Compares the links whose slots are delivered, and returns the slot of one that is not.
    pub fn update(&mut self, header: &Header, frontier: &Frontier, history: &mut impl History) -> Option<Slot> {
        let mut undelivered = None;
        self.is_complete = true;
        for (index, link) in header.links().enumerate() {
            if self.checked_links >> index & 1 == 1 {
                continue;
            }
            if !frontier.contains(link.slot) {
                (undelivered, self.is_complete) = (Some(link.slot), false);
            } else if let Poll::Ready(id) = poll_delivered_id(frontier, history, header.slot().sender, link.slot) {
                self.checked_links |= 1 << index;
                // The frontier has the last id of a gap too, whose message was never delivered.
                let is_last = frontier.get_next_index(link.slot) == link.slot.end();
                self.unverified_links |=
                    u64::from(id != Some(link.id) || (is_last && history.is_pruned(link.slot))) << index;
                self.has_mismatch |= id.is_some_and(|id| id != link.id);
            } else {
                self.is_complete = false;
            }
        }
        undelivered
    }
}

/// Returns the id in the delivered `slot`, or `None` if it is pruned.
pub fn poll_delivered_id(
    frontier: &Frontier,
    history: &mut impl History,
    asking_sender: MemberId,
    slot: Slot,
) -> Poll<Option<MessageId>> {
    match frontier.get_chain(slot) {
        Some(chain) if chain.last == slot => Poll::Ready(chain.last_id),
        _ => history.poll_delivered_id(asking_sender, slot),
    }
}
