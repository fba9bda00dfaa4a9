//! Workloads, fault injection, simulator and history checker for Nuhaven.

pub mod adversary;

pub mod checker;
pub mod emulation;
pub mod generate;
pub mod history;
pub mod report;
pub mod run;
pub mod scenario;
pub mod simulator;
