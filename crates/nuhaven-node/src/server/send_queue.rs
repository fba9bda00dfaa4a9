//! The kernel's send queue of a socket.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

/// Returns the bytes that the peer has not acknowledged (TCP), or the memory of those that it has not read (Unix).
pub fn get_send_queue_size(socket: impl AsFd) -> io::Result<usize> {
    let mut size: libc::c_int = 0;
    // SAFETY: SIOCOUTQ, which has the number of TIOCOUTQ, writes one `int` to its argument.
    let result = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut size) };
    if result == 0 { Ok(size as usize) } else { Err(io::Error::last_os_error()) }
}
