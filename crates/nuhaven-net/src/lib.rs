//! Authenticated, encrypted transport between Nuhaven members.
