//! A follower's request that its partners send it whole messages instead of shards, or nothing.
//!
//! A whole message needs neither an offer nor decoding, and has a third fewer bytes. Each has one source, so the follower
//! pulls those of a partner that does not send.

use std::time::Duration;

use crate::mix::mix;
use crate::types::Slot;

/// A pause ends this long after its last request.
const PAUSE_TIME: Duration = Duration::from_secs(1);
/// Pushes outlast a pause by this time, for the units whose shards were skipped.
const PUSH_OVERLAP: Duration = Duration::from_millis(500);

/// Both ends of a link keep one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pause {
    ends_at: Duration,
    /// The stripes whose sources divide the messages among them. If it is 0, nothing is pushed.
    stripe_mask: u32,
}

impl Pause {
    pub fn new(now: Duration, stripe_mask: u32) -> Self {
        Self { ends_at: now + PAUSE_TIME, stripe_mask }
    }

    /// Returns whether `stripe_mask` has half of the stripes, so that no source sends much more than its shards.
    pub(super) fn is_mask_valid(stripe_mask: u32, stripe_count: usize) -> bool {
        2 * stripe_mask.count_ones() as usize >= stripe_count
    }

    pub fn is_active(&self, now: Duration) -> bool {
        now < self.ends_at
    }

    /// A new mask waits for the renewal, since the messages in transit at a change may have no source.
    pub(super) fn needs_request(&self, now: Duration, stripe_mask: u32) -> bool {
        now + PAUSE_TIME / 2 >= self.ends_at || (stripe_mask == 0) != (self.stripe_mask == 0)
    }

    pub fn resume_shards(&mut self, now: Duration) {
        self.ends_at = self.ends_at.min(now);
    }

    pub(super) fn has_pushes(&self, now: Duration) -> bool {
        self.stripe_mask != 0 && now < self.ends_at + PUSH_OVERLAP
    }

    /// Returns whether the source of `stripe` is to push the message in `slot`.
    pub fn is_assigned(&self, now: Duration, stripe: usize, slot: Slot) -> bool {
        let rank = (self.stripe_mask & !(u32::MAX << stripe)).count_ones();
        self.has_pushes(now)
            && self.stripe_mask >> stripe & 1 == 1
            && mix(slot.seq.0 ^ u64::from(slot.sender.0) << 48) as u32 % self.stripe_mask.count_ones() == rank
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_slot;

    #[test]
    fn each_message_has_one_source_in_the_mask_and_the_shares_are_even() {
        let (pause, mut message_counts) = (Pause::new(Duration::ZERO, 0xffff_ff0e), [0; 32]);
        for slot in (0..2700).map(|index| create_slot(index as u16 % 3, 1, index)) {
            let stripes = Vec::from_iter((0..32).filter(|&stripe| pause.is_assigned(Duration::ZERO, stripe, slot)));
            let [stripe] = stripes[..] else { panic!("slot {slot:?} has the sources {stripes:?}") };
            message_counts[stripe] += 1;
        }
        for (stripe, count) in message_counts.into_iter().enumerate() {
            let expected = if pause.stripe_mask >> stripe & 1 == 1 { 60..140 } else { 0..1 };
            assert!(expected.contains(&count), "stripe {stripe} has {count} messages");
        }
    }

    #[test]
    fn pushes_outlast_the_pause_and_end_without_a_further_request() {
        let (mut pause, slot) = (Pause::new(Duration::ZERO, 1), create_slot(1, 1, 0));
        let get_state = |pause: Pause, now| (pause.is_active(now), pause.is_assigned(now, 0, slot));
        let states = [PAUSE_TIME / 2, PAUSE_TIME, PAUSE_TIME + PUSH_OVERLAP].map(|now| get_state(pause, now));
        assert_eq!(states, [(true, true), (false, true), (false, false)]);
        pause.resume_shards(Duration::ZERO);
        assert_eq!([Duration::ZERO, PUSH_OVERLAP].map(|now| get_state(pause, now)), [(false, true), (false, false)]);
    }
}
