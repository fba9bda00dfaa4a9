//! Keeps the short-lived memory of a large catch-up or an overload out of transparent huge pages.
//!
//! The kernel zeroes a huge page as a whole, and a virtual machine may first have to obtain it from its host. That took
//! a quarter of a catch-up's CPU time. See `journal/catch-up-cpu.md` and `journal/overload.md`.

use std::time::Duration;

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// A smaller backlog needs little new memory.
const MIN_BACKLOG_MESSAGES: u64 = 4096;
/// It covers the attempt of a node without spare CPU to vote again.
const OVERLOAD_SUSPENSION_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct HugePageSwitch {
    /// Never set if the process was started without huge pages.
    is_suspended: bool,
    suspended_until: Duration,
}

impl HugePageSwitch {
    pub fn record_load(&mut self, now: Duration, backlog_count: u64, is_overloaded: bool) {
        if is_overloaded {
            self.suspended_until = now + OVERLOAD_SUSPENSION_TIME;
        }
        let should_suspend = backlog_count >= MIN_BACKLOG_MESSAGES || now < self.suspended_until;
        if should_suspend != self.is_suspended
            && transparent_huge_pages_are_disabled() == Ok(self.is_suspended)
            && disable_transparent_huge_pages(should_suspend).is_ok()
        {
            self.is_suspended = should_suspend;
        }
    }
}
