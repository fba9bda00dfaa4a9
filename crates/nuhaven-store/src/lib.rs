//! Nuhaven log, indexes and retention.
