//! When each honest node can reach a quorum, according to the schedule alone.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use crate::{Event, NEVER, Roster, Schedule, TOTALITY_LIMIT};

/// A roster counts as transferred, from the start, over a connection that lasts this long.
const ROSTER_TRANSFER_TIME: Duration = Duration::from_secs(1);

/// An interval in which a node is suspended, is no member, or is connected to less than a quorum of honest voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outage {
    pub start: Duration,
    /// [`NEVER`] if the node never returns.
    pub end: Duration,
}

impl Outage {
    /// Whether the outage, or the catch-up time after it, overlaps the interval from `start` to `end`.
    pub fn overlaps(&self, start: Duration, end: Duration) -> bool {
        self.start < end && start < self.end.saturating_add(TOTALITY_LIMIT)
    }
}

#[derive(Clone, Debug)]
pub struct Reachability {
    /// By node, in ascending order. A Byzantine node has none.
    pub outages: Vec<Vec<Outage>>,
    /// The first state, and the state after each event.
    pub(crate) states: Vec<State>,
}

#[derive(Clone, Debug)]
pub(crate) struct State {
    pub since: Duration,
    pub is_running: Vec<bool>,
    pub is_reachable: Vec<bool>,
    /// By node, the index of its current roster.
    pub versions: Vec<usize>,
    pub latest_version: usize,
    sides: Vec<usize>,
    cut_links: BTreeSet<(usize, usize)>,
}

impl Reachability {
    pub fn new(schedule: &Schedule) -> Self {
        let (node_count, rosters) = (schedule.node_count(), schedule.list_rosters());
        let mut state = State {
            since: Duration::ZERO,
            is_running: vec![true; node_count],
            is_reachable: Vec::new(),
            versions: vec![0; node_count],
            latest_version: 0,
            sides: vec![0; node_count],
            cut_links: BTreeSet::new(),
        };
        state.update_reachability(schedule, &rosters, &[]);
        let mut states = vec![state.clone()];
        for (index, (at, event)) in schedule.events.iter().enumerate() {
            state.since = *at;
            state.apply_event(event, index + 1, &rosters);
            let has_transfer = state.versions.iter().any(|version| *version < state.latest_version);
            let later_events = (index + 2..).zip(&schedule.events[index + 1..]);
            let later_events =
                later_events.take_while(|(_, (later_at, _))| has_transfer && *later_at < *at + ROSTER_TRANSFER_TIME);
            let later_states = Vec::from_iter(later_events.scan(state.clone(), |later, (side, (_, event))| {
                later.apply_event(event, side, &rosters);
                Some(later.clone())
            }));
            state.update_reachability(schedule, &rosters, &later_states);
            states.push(state.clone());
        }

        let mut outages = vec![Vec::<Outage>::new(); node_count];
        for state in &states {
            for node in (0..node_count).filter(|node| schedule.is_honest(*node)) {
                match (outages[node].last_mut().filter(|outage| outage.end == NEVER), state.is_reachable[node]) {
                    (Some(outage), true) => outage.end = state.since,
                    (None, false) => outages[node].push(Outage { start: state.since, end: NEVER }),
                    _ => {}
                }
            }
        }
        Self { outages, states }
    }

    /// Whether `node` is reachable after the last event.
    pub fn has_returned(&self, node: usize) -> bool {
        self.states.last().is_some_and(|state| state.is_reachable[node])
    }

    /// Returns the states from `start` to `end`, both inclusive.
    pub(crate) fn list_states(&self, start: Duration, end: Duration) -> &[State] {
        let count_until = |time| self.states.partition_point(|state| state.since <= time);
        &self.states[count_until(start) - 1..count_until(end)]
    }
}

impl State {
    pub fn is_connected(&self, first: usize, second: usize) -> bool {
        self.is_running[first]
            && self.is_running[second]
            && self.sides[first] == self.sides[second]
            && !self.cut_links.contains(&(first, second))
    }

    fn apply_event(&mut self, event: &Event, unused_side: usize, rosters: &[&Roster]) {
        match event {
            Event::Suspend(nodes) => nodes.iter().for_each(|node| self.is_running[*node] = false),
            Event::Resume(nodes) => nodes.iter().for_each(|node| self.is_running[*node] = true),
            Event::Partition(nodes) => nodes.iter().for_each(|node| self.sides[*node] = unused_side),
            Event::Heal => self.sides.fill(0),
            Event::CutLinks(links) => {
                self.cut_links = links.iter().flat_map(|&(first, second)| [(first, second), (second, first)]).collect();
            }
            Event::SignRoster(roster) => {
                let previous = rosters[self.latest_version];
                self.latest_version += 1;
                for (node, version) in self.versions.iter_mut().enumerate() {
                    if roster.get_key(node).is_some_and(|key| Some(key) != previous.get_key(node)) {
                        *version = self.latest_version;
                    }
                }
            }
            Event::ApplyRoster(node) => self.versions[*node] = self.latest_version,
            Event::KeepProcess(_) | Event::LoseDisk(_) | Event::DamageDisk(_) | Event::StealKey(_) | Event::Upgrade => {
            }
        }
    }

    /// Byzantine members count as neither voting nor spreading rosters. `later_states` have the connections of the next
    /// [`ROSTER_TRANSFER_TIME`].
    fn update_reachability(&mut self, schedule: &Schedule, rosters: &[&Roster], later_states: &[Self]) {
        let latest = rosters[self.latest_version];
        let is_voter = |node: &usize| schedule.is_honest(*node) && self.is_running[*node];
        let voters = Vec::from_iter((0..schedule.node_count()).filter(is_voter));
        let is_listed = |node: usize, version: usize| {
            latest.get_key(node).is_some_and(|key| rosters[version].get_key(node) == Some(key))
        };

        // A node takes a roster only from a peer whose key its own roster lists.
        let mut has_spread = self.latest_version > 0;
        while std::mem::take(&mut has_spread) {
            for &node in &voters {
                if self.versions[node] == self.latest_version {
                    continue;
                }
                let is_source = |&&peer: &&usize| {
                    later_states.iter().chain([&*self]).all(|state| state.is_connected(node, peer))
                        && is_listed(peer, self.versions[node])
                };
                let newest = voters.iter().filter(is_source).map(|peer| self.versions[*peer]).max();
                if let Some(version) = newest.filter(|version| *version > self.versions[node]) {
                    (self.versions[node], has_spread) = (version, true);
                }
            }
        }

        // A node votes only while it has a quorum itself. An observer needs a quorum too, but is part of none.
        let is_counted = |node: usize| !rosters[self.versions[node]].observers.contains(&node);
        let quorums = Vec::from_iter(rosters.iter().map(|roster| roster.get_quorum()));
        self.is_reachable = vec![false; schedule.node_count()];
        voters.iter().for_each(|&node| self.is_reachable[node] = is_listed(node, self.versions[node]));
        let get_group = |node: usize| (self.sides[node], self.versions[node]);
        loop {
            let mut group_sizes = HashMap::<_, usize>::new();
            let members = voters.iter().copied().filter(|node| self.is_reachable[*node]);
            members
                .clone()
                .for_each(|node| *group_sizes.entry(get_group(node)).or_default() += usize::from(is_counted(node)));
            let lacks_quorum = |&node: &usize| {
                let cut_peers = self.cut_links.range((node, 0)..(node + 1, 0)).map(|(_, peer)| *peer);
                let cut_voters = cut_peers
                    .filter(|&peer| self.is_reachable[peer] && is_counted(peer) && get_group(peer) == get_group(node));
                group_sizes[&get_group(node)] - cut_voters.count() < quorums[self.versions[node]]
            };
            let isolated = Vec::from_iter(members.filter(lacks_quorum));
            if isolated.is_empty() {
                return;
            }
            isolated.into_iter().for_each(|node| self.is_reachable[node] = false);
        }
    }
}
