//! The five broadcast rules, as one pure function.

use crate::params::Thresholds;

/// What a node knows about one version of a slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Facts {
    pub counts: Counts,
    /// The signature is valid and the whole message is in the log. Unless it is decided, that needed room in the window.
    pub is_stored: bool,
    /// The roster version is the current one, and the key has not equivocated, may sign in this incarnation and may
    /// carry this update.
    pub is_sender_eligible: bool,
    pub has_other_version: bool,
    /// This node has promised its sender a higher term.
    pub is_below_promise: bool,
    /// The links are recorded, and `prior` is recorded or held by `prev`.
    pub are_citations_recorded: bool,
    /// A link, `prior` or `prev` names another id than the log has there.
    pub has_false_reference: bool,
    pub prev: PrevState,
    pub is_prev_of_decided: bool,
    /// This node cannot deliver the sender's messages until a search ends. An honest member's echo then stands for its
    /// own check of the links.
    pub awaits_pruned_history: bool,
}

/// Votes from the sample. A delivery report is also counted as each other vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub echoes: u16,
    pub readies: u16,
    pub commits: u16,
    pub reports: u16,
    /// The delivery reports of the committee.
    pub committee_reports: u16,
}

/// This node's own progress on a version's `prev`. Delivery implies the rest.
///
/// A vote covers its ancestors within a chain, so each vote waits for the same vote on `prev`. For the first message of
/// a chain, `is_ready` and `is_committed` are therefore always true.
#[derive(Clone, Copy, Debug, Default)]
pub struct PrevState {
    pub is_echoed: bool,
    pub is_ready: bool,
    pub is_committed: bool,
    pub is_delivered: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Quorums {
    /// For the slot's roster version, within the current sample. No count reaches an old version's `echo_threshold`.
    pub votes: Thresholds,
    /// `feedback_threshold` of the current roster version. So many voters include an honest one.
    pub report_threshold: u16,
    pub committee_threshold: u16,
}

/// The steps whose conditions hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Steps {
    pub echo: bool,
    pub ready: bool,
    pub commit: bool,
    pub decide: bool,
    pub deliver: bool,
}

#[inline]
pub fn apply_rules(facts: &Facts, quorums: &Quorums) -> Steps {
    let (counts, thresholds) = (facts.counts, quorums.votes);
    let may_support = !facts.has_other_version && !facts.is_below_promise;
    let echo = facts.is_stored
        && facts.is_sender_eligible
        && (facts.are_citations_recorded || (facts.awaits_pruned_history && counts.echoes >= quorums.report_threshold))
        && facts.prev.is_echoed
        && !facts.has_false_reference
        && may_support;
    let ready =
        (counts.echoes >= thresholds.echo_threshold && may_support) || counts.readies >= thresholds.feedback_threshold;
    let commit = counts.readies >= thresholds.ready_threshold;
    let decide = counts.commits >= thresholds.commit_threshold
        || counts.reports >= quorums.report_threshold
        || counts.committee_reports >= quorums.committee_threshold
        || facts.is_prev_of_decided;
    let deliver = decide && facts.is_stored && facts.prev.is_delivered && facts.are_citations_recorded;
    Steps {
        echo,
        ready: (ready || decide) && facts.prev.is_ready,
        commit: (commit || decide) && facts.prev.is_committed,
        decide,
        deliver,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUORUMS: Quorums = Quorums {
        votes: Thresholds {
            sample_size: 512,
            echo_threshold: 357,
            feedback_threshold: 177,
            ready_threshold: 344,
            commit_threshold: 309,
        },
        report_threshold: 177,
        committee_threshold: 68,
    };

    /// Every combination of the flags, and of the counts on both sides of each threshold.
    fn list_all_facts() -> impl Iterator<Item = (usize, Facts)> {
        (0..1 << 19).map(|bits: usize| {
            let is_set = |bit: usize| bits >> bit & 1 == 1;
            let counts = Counts {
                echoes: if is_set(17) { 176 } else { 356 } + u16::from(is_set(10)),
                commits: 308 + u16::from(is_set(11)),
                reports: 176 + u16::from(is_set(12)),
                committee_reports: 67 + u16::from(is_set(13)),
                readies: [176, 177, 343, 344][bits >> 14 & 3],
            };
            let facts = Facts {
                counts,
                is_stored: is_set(0),
                is_sender_eligible: is_set(1),
                are_citations_recorded: is_set(2),
                has_other_version: is_set(4),
                has_false_reference: is_set(5),
                is_below_promise: is_set(18),
                prev: PrevState {
                    is_echoed: is_set(3),
                    is_ready: is_set(6),
                    is_committed: is_set(7),
                    is_delivered: is_set(8),
                },
                is_prev_of_decided: is_set(9),
                awaits_pruned_history: is_set(16),
            };
            (bits, facts)
        })
    }

    #[test]
    fn every_combination_of_facts_gives_the_specified_steps() {
        for (bits, facts) in list_all_facts() {
            let decide = bits & 0b11_1010_0000_0000 != 0;
            let is_ready_by_echoes = facts.counts.echoes == 357 && !facts.has_other_version && !facts.is_below_promise;
            let are_links_vouched = facts.awaits_pruned_history && facts.counts.echoes != 176;
            let expected = Steps {
                echo: bits & 0b11_1011 == 0b00_1011
                    && !facts.is_below_promise
                    && (facts.are_citations_recorded || are_links_vouched),
                ready: facts.prev.is_ready && (decide || is_ready_by_echoes || facts.counts.readies != 176),
                commit: facts.prev.is_committed && (decide || facts.counts.readies == 344),
                decide,
                deliver: decide && bits & 0b1_0000_0101 == 0b1_0000_0101,
            };
            assert_eq!(apply_rules(&facts, &QUORUMS), expected, "{facts:?}");
        }
    }
}
