//! Keeps the short-lived memory of a large catch-up out of transparent huge pages.
//!
//! The kernel zeroes a huge page as a whole, and a virtual machine may first have to obtain it from its host. That took
//! a quarter of a catch-up's CPU time. See `journal/catch-up-cpu.md`.

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// A smaller backlog needs little new memory.
const MIN_BACKLOG_MESSAGES: u64 = 4096;

#[derive(Default)]
pub struct HugePageSwitch {
    /// Never set if the process was started without huge pages.
    is_suspended: bool,
}

impl HugePageSwitch {
    pub fn record_backlog(&mut self, message_count: u64) {
        let is_large = message_count >= MIN_BACKLOG_MESSAGES;
        if is_large != self.is_suspended
            && transparent_huge_pages_are_disabled() == Ok(self.is_suspended)
            && disable_transparent_huge_pages(is_large).is_ok()
        {
            self.is_suspended = is_large;
        }
    }
}
