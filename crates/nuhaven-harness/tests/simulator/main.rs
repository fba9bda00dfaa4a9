//! Tests of the engine and the log on the simulated network.

mod bounds;
mod bulk_mode;
mod byzantine;
mod catch_up;
mod cpu_overload;
mod faults;
mod model;
mod pulls;
mod rosters;
mod rules;
mod slow_disks;
mod stalls;
mod stolen_key;
mod support;
mod totality;
