//! The promises, and the list of their violations.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

const MAX_EXAMPLES_PER_PROMISE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// An id names one signed content, which a client has requested if its sender is honest.
    Authenticity,
    /// A `seq` names one id, and an update keeps its `seq`.
    Consistency,
    /// Every reachable node delivers what one honest node has delivered.
    Totality,
    /// It does so within the time limit.
    TotalityTime,
    /// A node that claims to be current has what was stable for longer than that limit.
    Freshness,
    /// An answer has the latest updates in a prefix of each sender's, or names that sender as incomplete.
    CurrentState,
    CausalOrder,
    Durability,
    /// No reader gets an id twice, and no update has two ids.
    NoDuplicates,
    /// A sender's updates form one chain, in the order of acceptance.
    NoReordering,
    /// The responses to an idempotency key agree with each other and with the delivered message.
    Idempotency,
    /// A stream from a checkpoint is the node's log without the records that the client has.
    Checkpoints,
    /// A gap covers only what no reachable member serves.
    Gaps,
    /// An accepted update is delivered within the schedule's `publish_limit`, and everywhere within 2 s at p99.
    Latency,
    /// A node exited, refused a valid request, or never delivered a reachable sender's update.
    Liveness,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

/// The number of violations of each promise, and the first few of each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    #[serde(rename = "violations")]
    pub examples: Vec<Violation>,
    #[serde(rename = "violation_counts")]
    pub counts: BTreeMap<Promise, u64>,
}

impl Violations {
    pub fn add(&mut self, promise: Promise, message: impl fmt::Display) {
        *self.counts.entry(promise).or_default() += 1;
        self.add_example(promise, message);
    }

    pub fn merge(&mut self, other: Self) {
        other.counts.into_iter().for_each(|(promise, count)| *self.counts.entry(promise).or_default() += count);
        other.examples.into_iter().for_each(|example| self.add_example(example.promise, example.message));
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    fn add_example(&mut self, promise: Promise, message: impl fmt::Display) {
        if self.examples.iter().filter(|example| example.promise == promise).count() < MAX_EXAMPLES_PER_PROMISE {
            self.examples.push(Violation { promise, message: message.to_string() });
        }
    }
}
