//! Sends this node's fence requests to all voters until each has answered, and counts the replies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::{FenceReply, Proposal, SignedRequest};
use crate::flow::Timer;
use crate::params::FaultModel;
use crate::roster::Roster;
use crate::timeouts::{REACHABILITY_TIMEOUT, VOTE_TIMEOUT};
use crate::types::{MemberId, MessageRef};

/// The transport repairs loss, so a retry serves a member that was down, was recovering or has fetched an original.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The limit after the quorum. At 3,000 members, an offline one then costs each other member a handshake per interval.
const MAX_BACKGROUND_INTERVAL: Duration = Duration::from_mins(5);
/// While a message is overdue, this many members per [`MAX_RETRY_INTERVAL`] get the `Prepare` again. It takes over a tenth
/// of the members to block a message, so a few rounds find one, and an overloaded network gets no burst.
const OVERDUE_MEMBER_COUNT: usize = 16;
/// Added to the round trips between two pulls of what the replies claim.
const PULL_INTERVAL: Duration = Duration::from_millis(100);

/// Bounds the requests whose signatures are remembered. Honest voters show the same few.
const MAX_VERIFIED_COUNT: usize = 64;

#[derive(Clone, Copy, Debug)]
pub enum FenceStep {
    /// Send the request once the batch is durable, and collect a quorum.
    Send(SignedRequest, u64),
    /// The term of this `Prepare` is in use. From now on it goes only to the members that have not answered, and to others
    /// while a message is overdue.
    Finish(SignedRequest),
}

/// A signed proposal that a reply names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    Accepted(Proposal),
    Slot(MessageRef),
}

#[derive(Clone, Copy, Debug)]
pub enum Resolution {
    /// This node holds or has recorded the update and its ancestors. The proposal is absent if it adds nothing to the
    /// own deliveries.
    Held(Option<Proposal>),
    /// The next message to fetch, unless a lookup is unfinished.
    Missing(Option<MessageRef>),
}

/// The result of counting the replies to a `Prepare`.
#[derive(Debug, Default)]
pub struct PrepareCount {
    /// A quorum has replied.
    pub has_replies: bool,
    /// A quorum has replied with proposals that this node holds.
    pub has_quorum: bool,
    /// The highest of the held proposals.
    pub highest: Option<Proposal>,
    /// Each message to fetch, and the members that claim to hold it.
    pub missing: BTreeMap<MessageRef, Vec<MemberId>>,
    /// The members whose replies do not count for `has_quorum`, because this node lacks a proposal.
    pub unresolved_members: Vec<MemberId>,
    /// The slots that a quorum of the replies name.
    pub common_slots: Vec<MessageRef>,
    /// How long after the quorum the `Prepare` still waits for the replies of witnesses.
    pub witness_timeout: Duration,
    /// The claims of the witnesses whose proposals this node lacks.
    pub witness_claims: BTreeSet<Claim>,
}

#[derive(Clone, Copy, Default)]
struct Retry {
    sent_at: Duration,
    interval: Duration,
}

#[derive(Default)]
pub struct Proposer {
    /// An observer gets no fence requests, which show that a voter has restarted and may have lost its promise. So it repeats
    /// its `Prepare` to one voter per [`MAX_RETRY_INTERVAL`].
    pub is_observer: bool,
    /// The signing key of each voter.
    members: BTreeMap<MemberId, [u8; 32]>,
    quorum: usize,
    /// The observers, if there is only one voter. After its restore, they alone have its lost updates. They promise nothing.
    witnesses: BTreeSet<MemberId>,
    /// The highest number of held own messages during this request, and since when it is that.
    witness_progress: Option<(usize, Duration)>,
    /// The request, and the batch that makes it durable.
    request: Option<(SignedRequest, u64)>,
    /// Whether the fence awaits a quorum for the request.
    is_awaited: bool,
    unanswered: BTreeMap<MemberId, Retry>,
    replies: BTreeMap<MemberId, FenceReply>,
    pull_timer: Timer,
    verified: VecDeque<SignedRequest>,
    overdue_timer: Timer,
    last_repeated: MemberId,
}

impl Proposer {
    /// Returns whether the next pulls of this member's missing messages are due.
    pub fn try_start_pulls(&mut self, now: Duration, round_trip_time: Duration) -> bool {
        self.pull_timer.try_fire(now, PULL_INTERVAL + 2 * round_trip_time)
    }

    pub fn get_only_voter(&self) -> Option<MemberId> {
        self.members.keys().next().copied().filter(|_| self.members.len() == 1)
    }

    /// Returns whether `own_id` is the only voter, and has observers.
    pub fn has_witnesses(&self, own_id: MemberId) -> bool {
        self.get_only_voter() == Some(own_id) && !self.witnesses.is_empty()
    }

    /// Returns whether `held_count`, the number of undelivered own messages, has grown within [`VOTE_TIMEOUT`].
    pub fn poll_witness_progress(&mut self, now: Duration, held_count: usize) -> bool {
        self.witness_progress.take_if(|(count, _)| *count < held_count);
        now < self.witness_progress.get_or_insert((held_count, now)).1 + VOTE_TIMEOUT
    }

    /// An added member or a new key has given no promise, and a reply of a retired key no longer counts.
    pub fn set_roster(&mut self, roster: &Roster) {
        let members = BTreeMap::from_iter(roster.voter_ids().map(|id| (id, roster.members[id.index()].keys.signing)));
        self.replies.retain(|member, _| members.get(member) == self.members.get(member));
        self.unanswered.retain(|member, _| members.contains_key(member));
        let added = members.iter().filter(|&(member, key)| self.members.get(member) != Some(key));
        self.unanswered.extend(added.map(|(&member, _)| (member, Retry::default())));
        self.witnesses = roster.active_ids().filter(|id| members.len() == 1 && !members.contains_key(id)).collect();
        let model = FaultModel::with_defaults(members.len()).expect("a valid roster has a fault model");
        (self.quorum, self.members) = (model.node_count - model.byzantine_count - model.offline_count, members);
    }

    pub fn apply_step(&mut self, step: FenceStep) {
        match step {
            FenceStep::Send(request, batch) => {
                (self.request, self.is_awaited) = (Some((request, batch)), true);
                let witnesses = self.witnesses.iter().filter(|_| request.request.tip.is_none() && !self.is_observer);
                self.unanswered =
                    self.members.keys().chain(witnesses).map(|&member| (member, Retry::default())).collect();
            }
            FenceStep::Finish(prepare) => {
                // An earlier process has sent a restored request.
                if self.request.is_none() {
                    self.unanswered.clear();
                }
                self.unanswered.retain(|member, _| self.members.contains_key(member));
                (self.request, self.is_awaited) = (Some((prepare, 0)), false);
            }
        }
        self.replies.clear();
        self.witness_progress = None;
    }

    /// Returns the request, and the members to send it to now.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        round_trip_time: Duration,
        durable_batch: u64,
        is_overdue: bool,
    ) -> Option<(SignedRequest, Vec<MemberId>)> {
        let (request, _) = self.request.filter(|&(_, batch)| batch <= durable_batch)?;
        let max_interval = if self.is_awaited { MAX_RETRY_INTERVAL } else { MAX_BACKGROUND_INTERVAL };
        let mut members = Vec::new();
        for (&member, retry) in &mut self.unanswered {
            if retry.interval.is_zero() || now >= retry.sent_at + retry.interval + 2 * round_trip_time {
                *retry =
                    Retry { sent_at: now, interval: (2 * retry.interval).clamp(FIRST_RETRY_INTERVAL, max_interval) };
                members.push(member);
            }
        }
        let repeat_count = if is_overdue { OVERDUE_MEMBER_COUNT } else { usize::from(self.is_observer) };
        if repeat_count > 0 && !self.is_awaited && self.overdue_timer.try_fire(now, MAX_RETRY_INTERVAL) {
            let later = self.members.range(self.last_repeated..).skip(1);
            members
                .extend(later.chain(self.members.range(..=self.last_repeated)).take(repeat_count).map(|(&id, _)| id));
            self.last_repeated = members.last().copied().unwrap_or_default();
        }
        Some((request, members))
    }

    /// Sends the request again at once if `member`, which may now be able to answer, has not answered it.
    pub fn expedite_retry(&mut self, member: MemberId) {
        self.unanswered.entry(member).and_modify(|retry| *retry = Retry::default());
    }

    /// Sends the request again at once to `member`, which has just started. It may have lost its promise with its disk.
    pub fn repeat_request(&mut self, member: MemberId) {
        if self.members.contains_key(&member) {
            self.unanswered.insert(member, Retry::default());
        }
    }

    /// Asks `members` again, because a voter can discard a message that its reply has named.
    pub fn renew_replies(&mut self, now: Duration, members: &[MemberId]) {
        for &member in members {
            self.unanswered.entry(member).or_insert(Retry { sent_at: now, interval: MAX_RETRY_INTERVAL });
        }
    }

    /// Returns whether `reply` answers the present request or its `Prepare`.
    pub fn is_current(&self, reply: &FenceReply) -> bool {
        self.request.is_some_and(|(signed, _)| signed.request.nonce == reply.nonce)
    }

    pub fn is_verified(&self, signed: &SignedRequest) -> bool {
        self.verified.contains(signed)
    }

    pub fn record_verified(&mut self, signed: SignedRequest) {
        self.verified.truncate(MAX_VERIFIED_COUNT - 1);
        self.verified.push_front(signed);
    }

    /// Records a current reply whose proof is valid, if `member` is a voter or a witness that was asked.
    pub fn record_reply(&mut self, member: MemberId, reply: FenceReply) {
        let is_asked = self.members.contains_key(&member) || self.unanswered.contains_key(&member);
        let Some((signed, _)) = self.request.filter(|_| is_asked) else { return };
        if signed.request.tip.is_none() || reply.accepted == Some(signed) {
            self.unanswered.remove(&member);
            if self.is_awaited {
                self.replies.insert(member, reply);
            }
        }
    }

    pub fn iter_unanswered(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.unanswered.keys().copied().filter(|member| !self.replies.contains_key(member))
    }

    pub fn has_accept_quorum(&self) -> bool {
        self.request.is_some_and(|(signed, _)| signed.request.tip.is_some()) && self.replies.len() >= self.quorum
    }

    /// Lists the distinct claims of the replies.
    pub fn list_claims(&self) -> BTreeSet<Claim> {
        self.replies.values().flat_map(iter_claims).collect()
    }

    /// A reply counts once this node has the voter's roster version, and holds all that the reply claims.
    /// Its own reply always counts: a message that it has echoed and lacks was lost with a part of its disk.
    pub fn count_replies(
        &self,
        own_id: MemberId,
        roster_version: u16,
        resolutions: &BTreeMap<Claim, Resolution>,
    ) -> PrepareCount {
        let (mut count, mut reply_count, mut slot_counts) = (PrepareCount::default(), 0, BTreeMap::<_, usize>::new());
        for (&member, reply) in self.replies.iter().filter(|(_, reply)| reply.roster_version <= roster_version) {
            let mut is_held = true;
            for claim in iter_claims(reply) {
                match resolutions[&claim] {
                    Resolution::Held(proposal) => count.highest = count.highest.max(proposal),
                    Resolution::Missing(message) => {
                        // A reply needs all its claims, so one pull at a time bounds what a liar causes.
                        let message = message.filter(|_| is_held);
                        is_held = false;
                        message.into_iter().for_each(|message| count.missing.entry(message).or_default().push(member));
                    }
                }
            }
            if self.witnesses.contains(&member) {
                count.witness_claims.extend(iter_claims(reply).filter(|_| !is_held));
                continue;
            }
            reply_count += 1;
            count.unresolved_members.extend((!is_held && member != own_id).then_some(member));
            reply.slots.iter().for_each(|&slot| *slot_counts.entry(slot).or_default() += 1);
        }
        if self.witnesses.iter().any(|witness| self.unanswered.contains_key(witness)) {
            count.witness_timeout = REACHABILITY_TIMEOUT;
        }
        slot_counts.retain(|_, slot_count| *slot_count >= self.quorum);
        PrepareCount {
            has_replies: reply_count >= self.quorum,
            has_quorum: reply_count - count.unresolved_members.len() >= self.quorum,
            common_slots: slot_counts.into_keys().collect(),
            ..count
        }
    }
}

fn iter_claims(reply: &FenceReply) -> impl Iterator<Item = Claim> + '_ {
    let accepted = reply.accepted.map(|signed| Proposal { term: signed.request.term, update: signed.request.tip });
    accepted.map(Claim::Accepted).into_iter().chain(reply.slots.iter().copied().map(Claim::Slot))
}
