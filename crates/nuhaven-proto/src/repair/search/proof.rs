//! Limits the wait for history whose claimants may all be Byzantine.
//!
//! A slot is *proven* if more voters claim it than can be Byzantine. Hostile holders can serve any other slot at the
//! minimum rate, and later updates wait for it. So all unproven slots of one catch-up share one [`STALL_TIMEOUT`].

use std::collections::BTreeSet;
use std::ops::Range;

use super::{Peer, Runs, Search, Searches, intersect_runs};
use crate::member_table::MemberTable;
use crate::timeouts::STALL_TIMEOUT;

impl Search {
    /// Lists the ascending runs that more than `count` members claim. The claim of an offline member does not count.
    fn list_runs_above_claim_count(&self, count: usize, peers: &MemberTable<Peer>) -> Vec<Range<u32>> {
        let mut bounds = Vec::new();
        for (_, runs) in self.holdings.iter().filter(|(member, _)| !peers[**member].is_offline()) {
            // Overlapping runs must not count their member twice.
            let mut end = 0;
            for run in runs {
                if run.start.max(end) < run.end {
                    bounds.extend([(run.start.max(end), false), (run.end, true)]);
                    end = run.end;
                }
            }
        }
        bounds.sort_unstable();
        let (mut runs, mut start, mut claim_count) = (Vec::new(), 0, 0);
        for (index, is_end) in bounds {
            claim_count -= usize::from(is_end);
            if claim_count == count && !is_end {
                start = index;
            } else if claim_count == count && start < index {
                runs.push(start..index);
            }
            claim_count += usize::from(!is_end);
        }
        runs
    }

    /// Returns the number of slots in `runs` that this node lacks.
    fn count_lacked_slots(&self, runs: &[Range<u32>]) -> usize {
        let lacked = self.missing.iter().chain(&self.deferred);
        lacked.flat_map(|run| intersect_runs(runs, run.clone())).map(|part| part.len()).sum()
    }

    /// Cuts each claim to the `proven` runs, and keeps the original in `uncut_holdings`.
    fn cut_holdings(&mut self, proven: &[Range<u32>]) {
        self.holdings.retain(|&member, runs| {
            let cut: Runs = runs.iter().flat_map(|run| intersect_runs(proven, run.clone())).collect();
            if cut != *runs {
                self.uncut_holdings.insert(member, std::mem::replace(runs, cut));
            }
            !runs.is_empty()
        });
    }
}

impl Searches {
    pub(super) fn is_unproven_wait_over(&self) -> bool {
        self.unproven_time >= STALL_TIMEOUT
    }

    /// Ignores the claims of unproven slots once their timeout has passed. It must follow [`Self::update_searches`].
    /// The timeout does not run while this node `is_blocked`, that is, cannot accept responses for a reason of its own.
    pub fn limit_unproven_claims(&mut self, byzantine_count: usize, is_blocked: bool) {
        let is_wait_over = self.is_unproven_wait_over();
        // A member that serves is awaited without an answer too, as if it claimed every slot.
        let open_requests =
            self.requests.iter().filter(|(_, request)| request.is_overdue() && !self.is_complete(request));
        let open_nonces = BTreeSet::from_iter(open_requests.map(|(&nonce, _)| nonce));
        self.awaits_unproven = false;
        for search in self.searches.values_mut().filter(|_| byzantine_count > 0) {
            search.holdings.append(&mut search.uncut_holdings);
            let proven = search.list_runs_above_claim_count(byzantine_count, &self.peers);
            if is_wait_over {
                search.cut_holdings(&proven);
                continue;
            }
            let claimed = if open_nonces.contains(&search.nonce) {
                Vec::from_iter(std::iter::once(0..search.end))
            } else {
                search.list_runs_above_claim_count(0, &self.peers)
            };
            if search.count_lacked_slots(&claimed) > search.count_lacked_slots(&proven) {
                self.awaits_unproven = !is_blocked;
                return;
            }
        }
    }
}
