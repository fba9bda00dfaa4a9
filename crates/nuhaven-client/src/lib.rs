//! Nuhaven API types and client.
