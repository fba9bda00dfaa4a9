//! Cross-thread wake-up of a waiting endpoint.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::AcqRel};
use std::{io, time::Duration};

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

const RUNNING: u8 = 0;
const WAITING: u8 = 1;
const NOTIFIED: u8 = 2;

/// Ends the current or the next `Endpoint::wait`. Clones refer to the same waker.
#[derive(Clone, Debug)]
pub struct Waker(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    event: OwnedFd,
    state: AtomicU8,
}

impl Waker {
    pub fn new() -> io::Result<Self> {
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Arc::new(Shared { event, state: AtomicU8::new(RUNNING) })))
    }

    /// Makes a system call only if the owning thread is waiting.
    pub fn wake(&self) {
        if self.0.state.swap(NOTIFIED, AcqRel) == WAITING {
            // The write fails only if the counter is full, in which case the descriptor is already readable.
            let _ = rustix::io::write(&self.0.event, &1u64.to_ne_bytes());
        }
    }

    pub(crate) fn wait(&self, socket: Option<BorrowedFd<'_>>, timeout: Duration) {
        if self.0.state.swap(WAITING, AcqRel) != NOTIFIED {
            let event = self.0.event.as_fd();
            let mut descriptors =
                [event, socket.unwrap_or(event)].map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
            // An interrupted call is a spurious wake-up.
            let _ = poll(&mut descriptors, Timespec::try_from(timeout).ok().as_ref());
            if !descriptors[0].revents().is_empty() {
                let _ = rustix::io::read(event, &mut [0; 8]);
            }
        }
        self.0.state.swap(RUNNING, AcqRel);
    }
}
