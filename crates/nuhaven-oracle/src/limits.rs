//! The three limits of docs/promises.md, as preconditions on a schedule.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::reachability::State;
use crate::{Event, GAP_DEADLINE, Message, NEVER, Reachability, Roster, Schedule, Seq, TOTALITY_LIMIT};

/// A sender whose updates no quorum reports abandons them no earlier than this, unless it reports a failure.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_mins(10);
/// It fails a signed update no earlier than this.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(80);
/// An accepted update is delivered or fails within this time, even if it depends on a message that cannot spread.
pub(crate) const SENDER_TIMEOUT: Duration = Duration::from_secs(90);
/// It fences again, carries what was stable, and renumbers its carriers, after this time.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Which promises a schedule leaves in force.
#[derive(Clone, Debug)]
pub struct Limits {
    /// By node.
    pub senders: Vec<SenderLimits>,
    /// Limit 2: the periods in which a delivered update may be left with too few holders to spread.
    pub stranding_periods: Vec<Period>,
    /// For each roster version, from 1, the first one since which the echo majorities of all versions overlap.
    first_overlapping_versions: Vec<usize>,
    has_upgrade: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SenderLimits {
    /// Limit 1: the fence after a disk loss may miss an update.
    pub may_fork: bool,
    /// Limit 3: the member is Byzantine, or its key is stolen.
    pub is_untrusted: bool,
    /// Limit 3, together with a steep step, a new key or pruning.
    pub may_reuse_origin_seq: bool,
    /// It may get a gap over its own carriers, and then renumbers what they may have held.
    pub may_skip_own_carriers: bool,
    /// It lacks an honest quorum for [`STALL_TIMEOUT`], while Byzantine members may claim to vote.
    pub may_stall: bool,
    /// The schedule erases, restores, clones or damages the data directory.
    pub loses_data: bool,
    /// The schedule revokes or replaces the key.
    pub loses_key: bool,
}

/// The time between two moments at which all nodes have caught up.
#[derive(Clone, Debug)]
pub struct Period {
    /// The updates that were first delivered in this interval may have been in flight during its events.
    pub delivery_times: RangeInclusive<Duration>,
    pub last_event_at: Duration,
    /// The senders that cannot send those updates again.
    pub lost_senders: Vec<usize>,
    versions: RangeInclusive<usize>,
    /// The nodes that lose their disk.
    disk_losses: BTreeSet<usize>,
}

impl Limits {
    pub fn new(schedule: &Schedule, reachability: &Reachability) -> Self {
        let rosters = schedule.list_rosters();
        let mut first_overlapping_versions = Vec::new();
        for (index, new) in rosters.iter().enumerate() {
            let steep_index = rosters[..index].iter().rposition(|old| !have_overlapping_majorities(old, new));
            let previous = first_overlapping_versions.last().copied().unwrap_or(1);
            first_overlapping_versions.push(previous.max(steep_index.map_or(1, |index| index + 2)));
        }
        let has_upgrade = schedule.events.iter().any(|(_, event)| *event == Event::Upgrade);
        let has_steep_step = has_upgrade || first_overlapping_versions.last() != Some(&1);
        let mut senders = vec![SenderLimits::default(); schedule.node_count()];
        for (_, event) in &schedule.events {
            match event {
                Event::LoseDisk(node) | Event::DamageDisk(node) => senders[*node].loses_data = true,
                Event::StealKey(node) => senders[*node].is_untrusted = true,
                _ => {}
            }
        }
        for (node, sender) in senders.iter_mut().enumerate() {
            sender.loses_key = has_lost_key(&rosters, node);
            let outage_time = reachability.outages[node].iter().map(|outage| outage.end.saturating_sub(outage.start));
            sender.may_stall = schedule.is_honest.contains(&false)
                && outage_time.fold(TOTALITY_LIMIT, Duration::saturating_add) >= STALL_TIMEOUT;
            sender.is_untrusted |= !schedule.is_honest(node);
            sender.may_reuse_origin_seq =
                sender.is_untrusted && (has_steep_step || schedule.is_pruning || sender.loses_key);
            // Only a step or a disk loss makes a sender carry.
            sender.may_skip_own_carriers = schedule.is_pruning && (rosters.len() > 1 || sender.loses_data);
        }

        let mut stranding_periods = Vec::new();
        for mut period in list_periods(schedule, reachability, &rosters) {
            let rosters = &rosters[period.versions.clone()];
            let is_observer = |node: &usize| rosters.iter().all(|roster| roster.observers.contains(node));
            let loss_count = period.disk_losses.iter().filter(|node| !is_observer(node)).count();
            let have_common_witness = iter_pairs(rosters).all(|(old, new)| {
                old.get_quorum() + new.get_quorum()
                    > new.count_members() + old.count_byzantine() + old.count_removed_keys(new) + loss_count
            });
            for &node in &period.disk_losses {
                senders[node].may_fork |= !have_common_witness || has_lost_key(rosters, node);
            }

            // A decision proves `q - b` honest holders, and `b + 1` of them make every node ready.
            let last_roster = rosters[rosters.len() - 1];
            let is_absent = |node: &usize| schedule.is_honest(*node) && !reachability.has_returned(*node);
            let absent = (0..senders.len()).filter(|node| last_roster.get_voter_key(*node).is_some()).filter(is_absent);
            let absent_count = if *period.delivery_times.end() == NEVER { absent.count() } else { 0 };
            let have_enough_holders = iter_pairs(rosters).all(|(old, new)| {
                let lost_count = old.count_removed_keys(new) + loss_count + absent_count;
                old.get_quorum() > old.count_byzantine() + lost_count + new.count_byzantine()
            });
            if !have_enough_holders && (rosters.len() > 1 || loss_count > 0) {
                let is_lost =
                    |node: &usize| senders[*node].is_untrusted || is_absent(node) || period.disk_losses.contains(node);
                period.lost_senders = (0..senders.len()).filter(is_lost).collect();
                // Even an update that every node had may be left with too few holders in a quorum.
                let is_history_at_risk = iter_pairs(rosters).any(|(old, new)| {
                    new.get_quorum() <= loss_count + new.count_removed_keys(old) + new.count_byzantine()
                });
                if is_history_at_risk {
                    period.delivery_times = Duration::ZERO..=*period.delivery_times.end();
                }
                stranding_periods.push(period);
            }
        }
        Self { senders, stranding_periods, first_overlapping_versions, has_upgrade }
    }

    /// Returns the numbers of the limits that the schedule exceeds for an honest sender.
    pub fn list_exceeded(&self, schedule: &Schedule) -> Vec<u8> {
        let honest = || self.senders.iter().zip(&schedule.is_honest).filter(|(_, is_honest)| **is_honest);
        let is_exceeded = [
            honest().any(|(sender, _)| sender.may_fork),
            self.may_lose_updates(),
            honest().any(|(sender, _)| sender.is_untrusted),
        ];
        (1..).zip(is_exceeded).filter_map(|(number, is_exceeded)| is_exceeded.then_some(number)).collect()
    }

    /// Whether the schedule exceeds limit 2.
    pub fn may_lose_updates(&self) -> bool {
        self.may_lose_updates_before(NEVER)
    }

    /// Whether the schedule exceeds limit 2 for an update that was first delivered before `time`.
    pub(crate) fn may_lose_updates_before(&self, time: Duration) -> bool {
        self.iter_strandings_before(time).any(|period| !period.lost_senders.is_empty())
    }

    /// Whether a carrier in the slot `seq` may renumber `message`, in a run that lasts until `end`.
    pub(crate) fn may_renumber(&self, message: &Message, seq: Seq, end: Duration) -> bool {
        let first_version =
            seq.roster_version().checked_sub(1).and_then(|index| self.first_overlapping_versions.get(index));
        // A sender also renumbers what a gap over its own carriers may contain, and everything after a stall.
        let has_cause = |sender: &SenderLimits| sender.is_untrusted || sender.may_skip_own_carriers || sender.may_stall;
        first_version.is_some_and(|version| message.origin_seq.roster_version() < *version)
            || self.has_upgrade
            || self.senders.get(message.sender).is_none_or(has_cause)
            || self.iter_strandings_before(end.saturating_sub(STALL_TIMEOUT)).next().is_some()
    }

    /// Whether the delivered updates of `sender` must form one chain in a run that lasts until `end`. `has_failure`
    /// tells that its node may have failed an update, which can still spread.
    pub(crate) fn has_one_chain(&self, sender: usize, end: Duration, has_failure: bool) -> bool {
        let timeout = if has_failure { FAILURE_TIMEOUT } else { ABANDONMENT_TIMEOUT };
        self.senders.get(sender).is_some_and(|sender| !sender.may_fork && !sender.is_untrusted)
            && !self.may_lose_updates_before(end.saturating_sub(timeout))
    }

    fn iter_strandings_before(&self, time: Duration) -> impl Iterator<Item = &Period> {
        self.stranding_periods.iter().filter(move |period| *period.delivery_times.start() < time)
    }
}

/// Returns each roster with itself and with every later one.
fn iter_pairs<'a>(rosters: &'a [&'a Roster]) -> impl Iterator<Item = (&'a Roster, &'a Roster)> {
    (0..rosters.len()).flat_map(move |index| rosters[index..].iter().map(move |new| (rosters[index], *new)))
}

fn have_overlapping_majorities(old: &Roster, new: &Roster) -> bool {
    old.count_minority_echoes() + new.count_minority_echoes() + 2
        > new.count_honest() + old.count_removed_keys(new) + old.count_forgetful().min(new.count_forgetful())
}

fn has_lost_key(rosters: &[&Roster], node: usize) -> bool {
    rosters.windows(2).any(|pair| pair[0].get_key(node).is_some_and(|key| Some(key) != pair[1].get_key(node)))
}

/// All nodes have caught up once every honest member has been reachable, with the latest roster, for the time limit.
fn list_periods(schedule: &Schedule, reachability: &Reachability, rosters: &[&Roster]) -> Vec<Period> {
    let catch_up_time = TOTALITY_LIMIT + GAP_DEADLINE * u32::from(schedule.is_pruning);
    let is_settling = |state: &State| {
        let is_member =
            |node: &usize| schedule.is_honest(*node) && rosters[state.latest_version].get_key(*node).is_some();
        let mut members = (0..schedule.node_count()).filter(is_member);
        members.all(|node| state.is_reachable[node] && state.versions[node] == state.latest_version)
    };
    let mut periods = Vec::<Period>::new();
    for ((at, event), states) in schedule.events.iter().zip(reachability.states.windows(2)) {
        if periods.last().is_none_or(|period| period.delivery_times.end() <= at) {
            periods.push(Period {
                delivery_times: at.saturating_sub(TOTALITY_LIMIT)..=NEVER,
                last_event_at: *at,
                lost_senders: Vec::new(),
                versions: states[0].latest_version..=states[0].latest_version,
                disk_losses: BTreeSet::new(),
            });
        }
        let period = periods.last_mut().expect("the event has a period");
        let end = if is_settling(&states[1]) { *at + catch_up_time } else { NEVER };
        period.delivery_times = *period.delivery_times.start()..=end;
        period.versions = *period.versions.start()..=states[1].latest_version;
        period.last_event_at = *at;
        if let Event::LoseDisk(node) = event {
            period.disk_losses.insert(*node);
        }
    }
    periods
}
