//! The nondeterministic inputs of an endpoint: random bytes and the wall clock.

use std::time::{Duration, SystemTime};

use ring::rand::{SecureRandom, SystemRandom};

pub enum Entropy {
    System,
    /// For simulation. Whoever knows the seed knows the ephemeral keys.
    Seeded(Box<blake3::OutputReader>),
}

impl Entropy {
    pub fn from_seed(seed: u64) -> Self {
        Self::Seeded(Box::new(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof()))
    }

    pub fn generate_bytes<const SIZE: usize>(&mut self) -> [u8; SIZE] {
        let mut bytes = [0; SIZE];
        match self {
            Self::System => SystemRandom::new().fill(&mut bytes).expect("the system has a random number generator"),
            Self::Seeded(reader) => reader.fill(&mut bytes),
        }
        bytes
    }

    /// Returns the timestamp, in microseconds, of an initiation that is created at the monotonic time `now`.
    pub fn get_timestamp(&self, now: Duration) -> u64 {
        let time = match self {
            Self::System => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            Self::Seeded(_) => now,
        };
        time.as_micros() as u64
    }
}
