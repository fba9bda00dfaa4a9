//! What a run does to the network. Nothing here depends on a node's output.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::Deserialize;

use crate::{Id, Message};

/// Nodes are numbered by their member id. All times are relative to the start of the schedule.
#[derive(Clone, Debug, Default)]
pub struct Schedule {
    /// By node, including those that join later.
    pub is_honest: Vec<bool>,
    /// By node, in bytes per second.
    pub downlink_speeds: Vec<u64>,
    /// Whether some node's retention can end within the run.
    pub is_pruning: bool,
    /// The time from the acceptance of an update to its first delivery, apart from outages of its sender.
    /// Without it, [`crate::LATENCY_LIMIT`] does not apply either.
    pub publish_limit: Option<Duration>,
    /// Roster version 1.
    pub first_roster: Roster,
    /// In time order. Events with equal times apply in order.
    pub events: Vec<(Duration, Event)>,
    /// The workload. An update's index identifies it and its idempotency key.
    pub updates: Vec<Update>,
    /// End of the workload.
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Update {
    /// No client requests it earlier.
    pub at: Duration,
    pub sender: usize,
    pub size: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The nodes are killed, paused, or too slow for a time limit to apply.
    Suspend(Vec<usize>),
    Resume(Vec<usize>),
    /// The node's `Resume` at this time continues a process that was paused or slow, instead of starting one.
    KeepProcess(usize),
    /// Moves the nodes to a new side. Only nodes on the same side can communicate.
    Partition(Vec<usize>),
    /// Moves all nodes to one side.
    Heal,
    /// These pairs of nodes cannot communicate, in place of those of the last such event.
    CutLinks(Vec<(usize, usize)>),
    /// The node continues with an empty data directory, a backup or a clone.
    LoseDisk(usize),
    /// Some bytes of the node's data directory change.
    DamageDisk(usize),
    /// Somebody else signs with the node's key.
    StealKey(usize),
    /// The authority signs the next version. A node with a new key in it starts with that key and this version.
    SignRoster(Roster),
    /// An operator gives the latest version to the node.
    ApplyRoster(usize),
    /// The nodes have signed messages of format 1, which are renumbered if they are carried.
    Upgrade,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "StoredRoster")]
pub struct Roster {
    /// The Ed25519 key of each member id. It is `None` for a revoked member.
    pub keys: Vec<Option<[u8; 32]>>,
    /// These members publish and receive, but count in no quorum and serve no history.
    pub observers: BTreeSet<usize>,
}

/// A key has the same hex form as an id.
#[derive(Deserialize)]
#[serde(untagged)]
enum StoredRoster {
    Voters(Vec<Option<Id>>),
    WithObservers { keys: Vec<Option<Id>>, observers: BTreeSet<usize> },
}

impl From<StoredRoster> for Roster {
    fn from(stored: StoredRoster) -> Self {
        let (keys, observers) = match stored {
            StoredRoster::Voters(keys) => (keys, BTreeSet::new()),
            StoredRoster::WithObservers { keys, observers } => (keys, observers),
        };
        Self { observers, ..keys.into_iter().map(|key| Some(key?.0)).collect() }
    }
}

/// Creates a roster without observers from its keys.
impl FromIterator<Option<[u8; 32]>> for Roster {
    fn from_iter<Keys: IntoIterator<Item = Option<[u8; 32]>>>(keys: Keys) -> Self {
        Self { keys: keys.into_iter().collect(), observers: BTreeSet::new() }
    }
}

/// Returns the voters that progress needs: all members but `b` Byzantine and `o` offline ones.
pub fn get_quorum(member_count: usize) -> usize {
    let offline_count = if matches!(member_count, 0..=3 | 5 | 6) { 0 } else { (member_count / 10).max(1) };
    member_count - member_count / 5 - offline_count
}

impl Schedule {
    pub fn node_count(&self) -> usize {
        self.is_honest.len()
    }

    pub fn is_honest(&self, node: usize) -> bool {
        self.is_honest.get(node) == Some(&true)
    }

    /// Returns the index of the update that `message` names, if its sender is that update's.
    pub fn find_update(&self, message: &Message) -> Option<u32> {
        message
            .update
            .filter(|index| self.updates.get(*index as usize).is_some_and(|item| item.sender == message.sender))
    }

    /// Returns all rosters. Version 1 has index 0.
    pub fn list_rosters(&self) -> Vec<&Roster> {
        let later = self.events.iter().filter_map(|(_, event)| match event {
            Event::SignRoster(roster) => Some(roster),
            _ => None,
        });
        [&self.first_roster].into_iter().chain(later).collect()
    }
}

impl Event {
    pub(crate) fn list_nodes(&self) -> Vec<usize> {
        match self {
            Self::Suspend(nodes) | Self::Resume(nodes) | Self::Partition(nodes) => nodes.clone(),
            Self::CutLinks(links) => links.iter().flat_map(|&(first, second)| [first, second]).collect(),
            Self::KeepProcess(node)
            | Self::LoseDisk(node)
            | Self::DamageDisk(node)
            | Self::StealKey(node)
            | Self::ApplyRoster(node) => {
                vec![*node]
            }
            Self::Heal | Self::SignRoster(_) | Self::Upgrade => Vec::new(),
        }
    }
}

/// The counts have the symbols of docs/bounds.md.
impl Roster {
    pub fn get_key(&self, node: usize) -> Option<[u8; 32]> {
        *self.keys.get(node)?
    }

    pub fn get_voter_key(&self, node: usize) -> Option<[u8; 32]> {
        self.get_key(node).filter(|_| !self.observers.contains(&node))
    }

    /// `n`, which counts no observer
    pub fn count_members(&self) -> usize {
        (0..self.keys.len()).filter_map(|node| self.get_voter_key(node)).count()
    }

    /// `q`
    pub fn get_quorum(&self) -> usize {
        get_quorum(self.count_members())
    }

    /// `b`
    pub(crate) fn count_byzantine(&self) -> usize {
        self.count_members() / 5
    }

    /// `h`
    pub(crate) fn count_honest(&self) -> usize {
        self.count_members() - self.count_byzantine()
    }

    /// `a`
    pub(crate) fn count_forgetful(&self) -> usize {
        self.count_members().div_ceil(100)
    }

    /// `m`
    pub(crate) fn count_minority_echoes(&self) -> usize {
        (self.count_honest() + self.count_forgetful()) / 2
    }

    /// Returns the number of voters' keys that `later` has revoked, replaced or made an observer's.
    pub(crate) fn count_removed_keys(&self, later: &Self) -> usize {
        let is_removed =
            |&node: &usize| self.get_voter_key(node).is_some_and(|key| Some(key) != later.get_voter_key(node));
        (0..self.keys.len()).filter(is_removed).count()
    }
}
