//! Sample size and vote thresholds.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Thresholds {
    pub sample_size: u16,
    pub echo_threshold: u16,
    pub feedback_threshold: u16,
    pub ready_threshold: u16,
    pub commit_threshold: u16,
}
