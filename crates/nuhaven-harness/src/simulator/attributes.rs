//! The attributes that simulated clients give their updates.

use nuhaven_oracle::SubjectUpdate;
use nuhaven_proto::message::{AttributeValues, Attributes, Priority};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::environment::Environment;
use super::time::{to_nanos, to_unix_micros};
use crate::scenario::{Publication, derive_seed};

/// Most updates of a sender share this many subjects, so that they replace and cancel each other.
const REUSED_SUBJECT_COUNT: u32 = 3;
/// The same for `Options::share_filling_node`.
const FILLING_SUBJECT_COUNT: u32 = 300;

#[derive(Default)]
pub struct UpdateAttributes {
    pub change: Option<SubjectUpdate>,
    pub is_urgent: bool,
}

impl UpdateAttributes {
    pub fn generate(environment: &Environment, publication: u32) -> Self {
        if !environment.options.state {
            return Self::default();
        }
        let seed = derive_seed(environment.scenario.arguments.seed, "attributes", publication.into());
        let mut rng = ChaCha8Rng::from_seed(seed);
        let Publication { at, node, .. } = environment.scenario.publications[publication as usize];
        let due_time = environment.origin + to_nanos(at);
        let is_filling = environment.options.share_filling_node == Some(node);
        let subject_count = if is_filling { FILLING_SUBJECT_COUNT } else { REUSED_SUBJECT_COUNT };
        let subject = match rng.random_bool(0.8) {
            true => format!("reused/{}", rng.random_range(0..subject_count)),
            false => format!("single/{publication}"),
        };
        let expires_micros = rng.random_bool(0.25).then(|| to_unix_micros(due_time) + rng.random_range(0..30_000_000));
        let change =
            SubjectUpdate { id: publication.to_string(), subject, is_cancel: rng.random_bool(0.25), expires_micros };
        Self { change: rng.random_bool(0.7).then_some(change), is_urgent: rng.random_bool(0.05) }
    }

    pub fn encode(&self) -> Attributes {
        let values = AttributeValues {
            subject: self.change.as_ref().map(|change| change.subject.as_str()),
            cancel: self.change.as_ref().is_some_and(|change| change.is_cancel),
            expires_micros: self.change.as_ref().and_then(|change| change.expires_micros),
            priority: if self.is_urgent { Priority::Urgent } else { Priority::Routine },
            ..AttributeValues::default()
        };
        values.encode().expect("the subject is valid")
    }
}
