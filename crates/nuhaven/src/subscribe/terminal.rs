//! Standard output as a terminal, which by default discards its queued output at Ctrl-C.

use std::io::{self, stdout};

use rustix::termios::{LocalModes, OptionalActions, tcgetattr, tcgetpgrp, tcsetattr};

/// Keeps `NOFLSH` set until it is dropped.
pub struct NoFlushGuard(());

impl NoFlushGuard {
    /// Returns `None` if `NOFLSH` is already set, or if this process is not in the foreground of standard output.
    pub fn new() -> io::Result<Option<Self>> {
        Ok(if set_no_flush(true)? { Some(Self(())) } else { None })
    }
}

impl Drop for NoFlushGuard {
    fn drop(&mut self) {
        // The terminal may have hung up.
        let _ = set_no_flush(false);
    }
}

/// Returns whether it has changed the mode. A background process must not, because SIGTTOU would stop it.
fn set_no_flush(is_enabled: bool) -> io::Result<bool> {
    if !tcgetpgrp(stdout()).is_ok_and(|group_id| group_id == rustix::process::getpgrp()) {
        return Ok(false);
    }
    let mut attributes = tcgetattr(stdout())?;
    let was_enabled = attributes.local_modes.contains(LocalModes::NOFLSH);
    attributes.local_modes.set(LocalModes::NOFLSH, is_enabled);
    tcsetattr(stdout(), OptionalActions::Now, &attributes)?;
    Ok(was_enabled != is_enabled)
}
