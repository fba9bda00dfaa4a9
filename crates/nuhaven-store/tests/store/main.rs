//! Tests of the store through its public API.

mod cursors;
mod damage;
mod disk;
mod model;
mod retention;
mod support;
