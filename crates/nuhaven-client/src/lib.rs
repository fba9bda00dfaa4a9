//! Nuhaven API types and client.

pub mod types;
