//! Finds the delivered message of this node that follows all of its saved updates.
//!
//! That is usually the one with the highest `seq`. But if pending updates were signed several times, the network can
//! deliver all of an earlier chain and only the first copies of a later one. Another node could deliver a successor of
//! those copies before the remaining updates.

use super::Context;
use crate::frontier::Chain;
use crate::storage::{Storage, derive_alias_key};
use crate::types::{MemberId, MessageRef, Slot};

/// Returns that message if it is not in the latest delivered chain of `sender`.
pub fn find_further_tip(context: &mut Context<'_>, sender: MemberId) -> Option<MessageRef> {
    let (chains, storage) = (context.broadcast.frontier().get_chains(sender), context.log.storage.as_mut());
    let (latest, earlier) = chains.split_last()?;
    let mut tip = get_last_reference(latest)?;
    // A branch is consecutive chains, of which only the last has no delivered successor.
    for branch in earlier.split_inclusive(|chain| chain.is_tip).rev() {
        if let Some(branch_tip) = branch.last().filter(|chain| chain.is_tip).and_then(get_last_reference)
            && branch.iter().any(|chain| find_copy(storage, tip, chain).is_some_and(|slot| slot < branch_tip.slot))
        {
            tip = branch_tip;
        }
    }
    (tip.slot != latest.last).then_some(tip)
}

fn get_last_reference(chain: &Chain) -> Option<MessageRef> {
    Some(MessageRef { slot: chain.last, id: chain.last_id? })
}

/// Returns the retained slot of `chain` that carries the same update as the delivered `message`.
fn find_copy(storage: &mut dyn Storage, message: MessageRef, chain: &Chain) -> Option<Slot> {
    if chain.last.index() < storage.get_retention_floor(chain.last) {
        return None;
    }
    let (sender, first_id) = (message.slot.sender, storage.find_duplicate_of(message).unwrap_or(message.id));
    let key_hash = storage.read_message(message)?.header().key_hash();
    let first = storage.find_by_key(sender, key_hash).filter(|first| first.id == first_id);
    let alias = storage.find_by_key(sender, derive_alias_key(first_id, chain.last.seq.roster_version()));
    first.into_iter().chain(alias).map(|copy| copy.slot).find(|slot| slot.chain() == chain.last.chain())
}
