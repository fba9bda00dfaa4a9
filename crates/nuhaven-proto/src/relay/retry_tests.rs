//! The retries of a message that no relay passes on.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Relay, Spread};
use crate::test_support::{create_key, create_limits, create_messages, create_roster, create_slot};
use crate::types::{Class, MemberId, MessageRef};
use crate::wire::MAX_STRIPE_COUNT;

/// Member 0 sends `unit_count` messages of one unit each, which get no vote, on an uplink without room. Returns how many
/// members get the first one whole, within three attempts more than a pass over all members needs.
fn count_recipients(member_count: u16, unit_count: usize, has_relays: bool, is_returned: bool) -> usize {
    let (roster, key, messages) =
        (create_roster(member_count), create_key(0), create_messages(0, &vec![40_000; unit_count]));
    let mut relay = Relay::new(MemberId(0), &roster, create_limits(member_count));
    relay.adapt_to_network(Duration::ZERO, &Vec::from_iter(roster.active_ids()), |_| has_relays);
    let (step, head) = (Duration::from_millis(100), messages[0].header().reference());
    // After a message that has needed a retry, all overdue successors are sent again with the oldest.
    let earlier = MessageRef { slot: create_slot(0, 0, 0), ..head };
    (0..2).for_each(|_| relay.injector.record_sending(Duration::ZERO, earlier));
    relay.injector.list_retries(Duration::ZERO, step, Default::default(), None, |_| Spread::Echoed);
    let (mut recipients, mut due) =
        (BTreeSet::new(), Vec::from_iter(messages.iter().map(|message| message.header().reference())));
    for now in (0..30 * (3 + usize::from(member_count).div_ceil(MAX_STRIPE_COUNT) as u32)).map(|index| step * index) {
        let mut transmits = Vec::new();
        for message in messages.chunks(1).filter(|message| due.contains(&message[0].header().reference())) {
            relay.inject_messages(now, &roster, &key, message, now.as_millis() as u16, 0, &mut transmits);
        }
        transmits.retain(|transmit| transmit.class == Class::Push && transmit.bytes == messages[0].bytes());
        recipients.extend(transmits.iter().map(|transmit| transmit.peer));
        if is_returned {
            relay.injector.record_return(head.slot.seq, head.slot.seq);
        }
        due = relay.injector.list_retries(now, step, Default::default(), None, |_| Spread::Unknown);
    }
    recipients.len()
}

#[test]
fn retries_reach_every_member_whether_or_not_liars_return_the_shards() {
    for (has_relays, is_returned) in [(true, false), (true, true), (false, true)] {
        let recipient_count = count_recipients(600, 1, has_relays, is_returned);
        assert_eq!(recipient_count, 599, "has_relays {has_relays}, is_returned {is_returned}");
    }
}

#[test]
fn retries_of_later_messages_do_not_make_the_oldest_skip_members() {
    for has_relays in [true, false] {
        assert_eq!(count_recipients(512, 4, has_relays, false), 511, "has_relays {has_relays}");
    }
}
