//! Tests of the store through its public API.

mod blobs;
mod carriers;
mod clock;
mod current_state;
mod cursors;
mod damage;
mod disk;
mod model;
mod open_versions;
mod read_errors;
mod reads;
mod retention;
mod saved_keys;
mod search;
mod sectors;
mod state_retention;
mod support;
mod upgrade;
mod working_space;
