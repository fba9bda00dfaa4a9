//! What a sender remembers across restarts, apart from its outbox.

use rand::RngExt;
use rand_chacha::ChaCha12Rng;
use serde::{Deserialize, Serialize};

use crate::fence::{Proposal, SignedRequest};
use crate::types::{MessageRef, Seq};

/// Terms count the seconds since 2026-01-01 in steps of two, which lasts until 2058.
const CLOCK_EPOCH_MICROS: u64 = 1_767_225_600_000_000;
/// A clock beyond this is ignored, so that one wrong reading leaves room for later terms.
const MAX_CLOCK_TERM: u32 = u32::MAX - (1 << 27) + 1;
/// A term is up to this many steps above what the disk, the clock and the peers show. The fence detects a reused term
/// only while an honest member remembers it.
const MAX_RANDOM_STEP_COUNT: u32 = 1 << 14;

/// The point from which the sender continues after a fence or a roster change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// The latest update that is stable, or that cannot be carried and is therefore taken to be.
    pub update: Option<MessageRef>,
    /// A delivered slot, which holds that update if any known one does.
    pub slot: Option<MessageRef>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SenderState {
    /// The key that has signed `prepare` and `proposal`.
    pub signing_key: [u8; 32],
    pub prepare: Option<SignedRequest>,
    /// The result of the last `Prepare` that had a quorum.
    pub proposal: Option<Proposal>,
    pub base: Base,
    /// This data directory has accounted for the updates up to this one, and for those in its outbox.
    pub known_through: Option<Seq>,
    /// The updates up to this one are never carried again, because they depend on a lost message.
    pub abandoned_through: Option<Seq>,
    /// Another data directory was in use after this update, for a time that the log's clock has not counted.
    pub restored_through: Option<Seq>,
    /// All carriers of this roster version are renumbered, because members may have refused others.
    pub renumbered_version: u16,
    /// The latest time of an update after a gap. The keys of earlier updates may be inside that gap.
    pub gap_horizon_micros: u64,
    /// The time at which that gap was found. Only this bounds urgent updates, which may have passed the one after the gap.
    pub urgent_gap_horizon_micros: u64,
    /// The last slot and the time of a gap, until the timestamp of a later update bounds those inside it.
    pub open_gap: Option<(Seq, u64)>,
}

/// Returns a term above `known_term`, unless the holder of a stolen key has left none.
pub fn choose_term(known_term: u32, unix_micros: u64, rng: &mut ChaCha12Rng) -> Option<u32> {
    let seconds = unix_micros.saturating_sub(CLOCK_EPOCH_MICROS) / 1_000_000;
    let clock_term = u32::try_from(u64::from(Seq::MIN_TERM) + 2 * seconds)
        .ok()
        .filter(|&term| term <= MAX_CLOCK_TERM)
        .unwrap_or(Seq::MIN_TERM);
    let term = clock_term.max(known_term).saturating_add(2 * rng.random_range(1..=MAX_RANDOM_STEP_COUNT)) & !1;
    (term > known_term).then_some(term)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn term_is_a_carrier_incarnation_above_the_known_one_at_any_clock() {
        let rng = &mut ChaCha12Rng::seed_from_u64(1);
        for unix_micros in [0, CLOCK_EPOCH_MICROS + 1_000_000, u64::MAX] {
            for known_term in [0, Seq::MIN_TERM + 2, u32::MAX - 3] {
                let term = choose_term(known_term, unix_micros, rng).unwrap();
                assert!(term > known_term && Seq::new(1, term, 0).is_carrier());
            }
        }
        assert_eq!(choose_term(u32::MAX - 1, 0, rng), None);
    }

    /// No voter remembers the lost term after all have been restored. The two processes start a minute apart.
    #[test]
    #[should_panic(expected = "known issue O15")]
    fn known_issue_o15_restored_process_chooses_another_term_than_the_lost_one() {
        let rng = &mut ChaCha12Rng::seed_from_u64(1);
        for _ in 0..200_000 {
            let [lost, restored] = [0, 60_000_000].map(|micros| choose_term(0, CLOCK_EPOCH_MICROS + micros, rng));
            assert_ne!(lost, restored, "known issue O15");
        }
    }

    #[test]
    fn one_start_with_a_clock_past_2058_leaves_terms_for_100_000_restarts() {
        let rng = &mut ChaCha12Rng::seed_from_u64(1);
        let first_term = choose_term(0, 2 * CLOCK_EPOCH_MICROS, rng).unwrap();
        assert!((0..100_000).try_fold(first_term, |term, _| choose_term(term, CLOCK_EPOCH_MICROS, rng)).is_some());
    }
}
