//! Workloads, fault injection, simulator and history checker for Nuhaven.

pub mod adversary;

pub mod emulation;
