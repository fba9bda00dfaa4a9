//! Nuhaven node driver, HTTP API and metrics.
