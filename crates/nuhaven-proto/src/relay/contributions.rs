//! The share of the recent units for which each stripe's source has sent its shard in time.

use crate::wire::MAX_STRIPE_COUNT;

/// The weight of one unit. At peak, a source that stops is noticed within a quarter of a second.
const GAIN: f32 = 1.0 / 512.0;
/// A source with this share has full standing. A hub relays little more, because its own offers fill its uplink.
const FULL_STANDING_SHARE: f32 = 0.2;

pub struct Contributions {
    shares: [f32; MAX_STRIPE_COUNT],
    /// The stripes of the partners.
    partner_mask: u32,
    live_mask: u32,
}

impl Contributions {
    pub fn new(stripe_count: usize, own_stripe: usize) -> Self {
        let partner_mask = (u32::MAX >> (MAX_STRIPE_COUNT - stripe_count)) & !(1 << own_stripe);
        Self { shares: [1.0; MAX_STRIPE_COUNT], partner_mask, live_mask: partner_mask }
    }

    /// The stripes whose source has sent at least half of its shards.
    pub fn live_mask(&self) -> u32 {
        self.live_mask
    }

    /// Returns the claim of the source of `stripe` on this node's uplink: 0 if it relays nothing, and at most 1.
    pub fn get_standing(&self, stripe: usize) -> f64 {
        f64::from((self.shares[stripe] - GAIN) / FULL_STANDING_SHARE).clamp(0.0, 1.0)
    }

    pub fn live_count(&self) -> usize {
        self.live_mask.count_ones() as usize
    }

    /// Records a decoded unit, with the stripes whose shard has arrived so far.
    pub fn record_unit(&mut self, stripe_mask: u32) {
        let mut live_mask = 0;
        for (stripe, share) in self.shares.iter_mut().enumerate() {
            // The floor keeps the value out of the slow, subnormal range.
            *share = (*share + ((stripe_mask >> stripe & 1) as f32 - *share) * GAIN).max(GAIN);
            live_mask |= u32::from(*share >= 0.5) << stripe;
        }
        self.live_mask = live_mask & self.partner_mask;
    }

    /// Records a shard that has arrived soon after its unit was decoded.
    pub fn record_shard(&mut self, stripe: usize) {
        self.shares[stripe] += GAIN;
    }

    pub fn remove_source(&mut self, stripe: usize) {
        (self.shares[stripe], self.live_mask) = (0.0, self.live_mask & !(1 << stripe));
    }
}
