//! Suspends the allocator's optimizations while they cost more than they save.
//!
//! Huge pages and the delayed return of free pages add up to 70 MB to a node under attack, so a large process uses
//! neither. See `journal/memory-budget.md`.
//!
//! The short-lived memory of a large catch-up or an overload stays out of transparent huge pages too.
//! The kernel zeroes a huge page as a whole, and a virtual machine may first have to obtain it from its host. That took
//! a quarter of a catch-up's CPU time. See `journal/catch-up-cpu.md` and `journal/overload.md`.

use std::ffi::c_long;
use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// Half of a node's memory target. A process above it is large.
const MAX_OPTIMIZED_BYTES: u64 = 256_000_000;
/// A smaller backlog needs little new memory.
const MIN_BACKLOG_MESSAGES: u64 = 4096;
/// It covers the attempt of a node without spare CPU to vote again.
const OVERLOAD_SUSPENSION_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct AllocatorSwitch {
    /// Never set if the process was started without huge pages.
    is_suspended: bool,
    suspended_until: Duration,
    /// The configured purge delay, while the process is large.
    saved_purge_delay: Option<c_long>,
}

impl AllocatorSwitch {
    pub fn record_load(&mut self, now: Duration, backlog_count: u64, is_overloaded: bool) {
        if is_overloaded {
            self.suspended_until = now + OVERLOAD_SUSPENSION_TIME;
        }
        let is_large = read_resident_bytes().is_some_and(|byte_count| byte_count > MAX_OPTIMIZED_BYTES);
        if is_large {
            self.saved_purge_delay.get_or_insert_with(|| mimalloc::option_get(mi_option_purge_delay));
            mimalloc::option_set(mi_option_purge_delay, 0);
        } else if let Some(delay) = self.saved_purge_delay.take() {
            mimalloc::option_set(mi_option_purge_delay, delay);
        }
        let should_suspend = is_large || backlog_count >= MIN_BACKLOG_MESSAGES || now < self.suspended_until;
        if should_suspend != self.is_suspended
            && transparent_huge_pages_are_disabled() == Ok(self.is_suspended)
            && disable_transparent_huge_pages(should_suspend).is_ok()
        {
            self.is_suspended = should_suspend;
        }
    }
}

pub(crate) fn read_resident_bytes() -> Option<u64> {
    let page_count: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}
