//! The names of the attacks, and their assignment to a coalition's members.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// What the members of a coalition do: one attack, a family of attacks, or all families.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Behavior {
    /// Send nothing
    Silent,
    /// All drop-* attacks
    Drop,
    /// All delay-* attacks
    Delay,
    /// All equivocate-* attacks
    Equivocate,
    /// All withhold-* attacks
    Withhold,
    /// All lie-* attacks
    Lie,
    /// All flood-* attacks
    Flood,
    /// All other behaviors
    Mixed,
    /// Answer probes and relay nothing
    DropAll,
    /// Behave correctly for a third of the workload, then all drop at once
    DropLate,
    /// Relay all but the same tenth of the messages
    DropSome,
    /// Relay copies of old shards in place of new ones
    DropRepeat,
    /// Relay a shard to its sender alone
    DropReturn,
    /// Relay shards to partners, but pass on no offer and serve no repair
    DropOffers,
    /// Relay, serve and vote after a growing delay
    DelayAll,
    /// Request payloads and read at 1 KB/s
    DelayRead,
    /// Relay shards just late enough to cause repairs
    DelayShards,
    /// Send each of two versions to half of the network
    EquivocateEven,
    /// Send one version to just enough nodes for the echo threshold
    EquivocateThreshold,
    /// Sign 32 versions of a slot
    EquivocateMany,
    /// Send a second version after the first is delivered
    EquivocateLate,
    /// Send a near-threshold version, and vote for it only toward one victim
    EquivocateVictim,
    /// Send one version to each side of a partition
    EquivocatePartition,
    /// Run one key on two hosts
    EquivocateTwin,
    /// Carry two originals with one origin_seq, also across roster changes
    EquivocateCarrier,
    /// Echo first and serve nothing
    WithholdAll,
    /// Echo first and serve half of each payload
    WithholdHalf,
    /// Echo first and serve one payload per second, late
    WithholdSlow,
    /// Echo first and answer payload pulls with late headers
    WithholdHeader,
    /// Send only the last datagram of each large packet
    WithholdFragment,
    /// Echo slots before their senders use them
    WithholdPredict,
    /// Publish descendants of a message that nobody gets
    WithholdParent,
    /// Publish to part of the network, so that tips differ
    WithholdPartial,
    /// Publish each message to a single node
    WithholdSingle,
    /// Go offline once an honest node cites a message that some nodes lack
    WithholdCited,
    /// Open a different chain at every voter
    WithholdChains,
    /// Leave a committed backlog undecided, to force nodes into the following mode
    WithholdCommit,
    /// Keep bursts from a quarter of the nodes, to force them into the following mode
    WithholdBurst,
    /// Become the preferred pull source, and serve only the coalition's messages
    WithholdSelect,
    /// Answer fences with proposals that do not exist
    WithholdProposal,
    /// Offer each unit to too few stripes
    WithholdShards,
    /// Forge honest senders' messages
    LieSignature,
    /// Publish signatures on which Ed25519 verifiers disagree
    LieMalleable,
    /// Sign false links, predecessors, sequence numbers and federations
    LieHeader,
    /// Vote for and report false ids
    LieVotes,
    /// Step from true tips to false indexes
    LieIndex,
    /// Restart the vote stream ten times per second
    LieRestart,
    /// Report undeliverable messages as delivered
    LieReports,
    /// Claim to have pruned everything
    LieFloor,
    /// Sign two concurrent chains with the same indexes
    LieCollision,
    /// Report false frontiers, retention floors and roster versions
    LieFrontier,
    /// Send false evidence against honest members
    LieEvidence,
    /// Replay old messages and packets
    LieReplay,
    /// Replay and corrupt encrypted datagrams
    LieDatagram,
    /// Send mutated and random packets
    LieMalformed,
    /// Carry forged originals and those of other members
    LieOriginal,
    /// Carry updates out of order, twice, renumbered and after false priors
    LieCarrier,
    /// Publish with revoked and replaced keys
    LieRetired,
    /// Answer fences with forged proofs and empty promises
    LieFence,
    /// Report everything or nothing as delivered to senders that ask
    LieStability,
    /// Relay altered shards, a new group every second
    LieShards,
    /// Sign shards that form no code word, or that hold forged messages
    LieUnit,
    /// Publish valid messages at the quota
    FloodQuota,
    /// Publish valid messages far over the quota
    FloodExcess,
    /// Publish like honest senders, a fifth of the budget in all
    FloodImitate,
    /// Publish like honest senders, each at its whole quota
    FloodHub,
    /// Publish like honest senders, as fast as the network delivers
    FloodBorrow,
    /// Offer one undeliverable message again and again
    FloodResend,
    /// Open an incarnation for every message
    FloodIncarnation,
    /// Subscribe to every member
    FloodSubscribe,
    /// Send valid and invalid handshakes
    FloodHandshake,
    /// Pull the largest recent payloads
    FloodPull,
    /// Request whole merged frames, old votes and evidence
    FloodSnapshot,
    /// Send full vote frames for unknown messages
    FloodVotes,
    /// Send merged frames of the largest size
    FloodMerged,
    /// Use up every node's shared request allowance
    FloodAllowance,
    /// Carry the first update of ever new chains
    FloodCarrier,
    /// Request promises in ever higher terms
    FloodPrepare,
    /// Make every node fetch and keep messages that get no echo
    FloodAccept,
    /// Request every repair shard, and send shards of invented units
    FloodShards,
    /// Attract pulls and serve only truncated messages
    ServeTruncated,
    /// Attract pulls and serve only half-zeroed payloads
    ServeZeroed,
    /// Publish entries beyond the share of the current state
    OverflowState,
}

impl Behavior {
    pub const FAMILIES: [Self; 7] =
        [Self::Equivocate, Self::Withhold, Self::Lie, Self::Flood, Self::Drop, Self::Delay, Self::Silent];
    /// The two parts of `withhold-half`, and the attack that needs a small share. They are in no family.
    pub const STANDALONE_ATTACKS: [Self; 3] = [Self::ServeTruncated, Self::ServeZeroed, Self::OverflowState];

    /// Returns the single attacks that this behavior consists of.
    pub fn list_attacks(self) -> Vec<Self> {
        if self == Self::Mixed {
            return Self::FAMILIES.into_iter().flat_map(Self::list_attacks).collect();
        }
        let prefix = format!("{self}-");
        let variants = Self::value_variants().iter().copied();
        let attacks: Vec<_> = variants.filter(|attack| attack.to_string().starts_with(&prefix)).collect();
        if attacks.is_empty() { vec![self] } else { attacks }
    }

    /// Returns the attack of each member. The floods whose strength depends on the quota get the largest of `quotas`.
    pub(super) fn assign_attacks(self, quotas: &[u64], seed: u64) -> Vec<Self> {
        let mut attacks = self.select_attacks(quotas.len(), seed);
        let mut ranks = Vec::from_iter(0..quotas.len());
        ranks.sort_by_key(|&rank| std::cmp::Reverse(quotas[rank]));
        let weighted = [Self::FloodHub, Self::FloodQuota, Self::FloodImitate];
        for (index, attack) in (0..ranks.len()).zip(weighted.into_iter().cycle()) {
            let holder = ranks[index..].iter().find(|&&rank| attacks[rank] == attack);
            if let Some(&holder) = holder.filter(|&&holder| quotas[holder] < quotas[ranks[index]]) {
                attacks.swap(ranks[index], holder);
            }
        }
        attacks
    }

    /// `seed` selects the attacks of a small coalition.
    fn select_attacks(self, member_count: usize, seed: u64) -> Vec<Self> {
        let families: &[Self] = if self == Self::Mixed { &Self::FAMILIES } else { &[self] };
        let families: Vec<_> = families.iter().map(|family| family.list_attacks()).collect();
        let first_rank = usize::from(seed as u16) * member_count;
        let select_attack = |rank: usize| {
            let attacks = &families[rank % families.len()];
            attacks[rank / families.len() % attacks.len()]
        };
        (first_rank..first_rank + member_count).map(select_attack).collect()
    }
}

impl std::fmt::Display for Behavior {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}

impl std::str::FromStr for Behavior {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> anyhow::Result<Self> {
        ValueEnum::from_str(name, true).map_err(|_| {
            let names: Vec<_> = Self::value_variants().iter().map(Self::to_string).collect();
            anyhow::anyhow!("unknown behavior {name:?}; expected one of {}", names.join(", "))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn mixed_assigns_every_attack_in_a_large_coalition_and_over_the_seeds_of_a_small_one() {
        let expected = BTreeSet::from_iter(Behavior::Mixed.list_attacks());
        assert_eq!(
            expected.len(),
            Behavior::value_variants().len() - Behavior::FAMILIES.len() - Behavior::STANDALONE_ATTACKS.len()
        );
        assert_eq!(BTreeSet::from_iter(Behavior::Mixed.select_attacks(147, 5)), expected);
        assert_eq!(BTreeSet::from_iter((0..74).flat_map(|seed| Behavior::Mixed.select_attacks(2, seed))), expected);
    }

    #[test]
    fn largest_quotas_get_the_weighted_floods() {
        let mut quotas = [1; 100];
        (quotas[3], quotas[8]) = (64, 512);
        let attacks = Behavior::Mixed.assign_attacks(&quotas, 1);
        assert_eq!([attacks[8], attacks[3]], [Behavior::FloodHub, Behavior::FloodQuota]);
    }
}
