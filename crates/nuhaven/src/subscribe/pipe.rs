//! Standard output as a pipe or a Unix stream socket, for which the kernel reports what the reader has not read.

use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::time::{Duration, Instant};
use std::{cell::Cell, fs::File, os::fd::AsFd};

use anyhow::{Context, Result, bail, ensure};
use nuhaven_node::get_send_queue_size;
use rustix::net::{AddressFamily, SocketType, sockopt};
use rustix::{io::ioctl_fionread, pipe::PIPE_BUF};
use tokio::io::{Interest, unix::AsyncFd};
use tokio::time::timeout;

use crate::output::{StdoutClosed, check_write, open_stdout_for_reading, print_diagnostic};
use crate::signals::listen_for_shutdown;

/// The kernel has no event for an empty queue, and wakes no writer if the reader has enlarged the pipe.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A fast reader empties the pipe sooner than this process could sleep and wake up.
const SPIN_TIMEOUT: Duration = Duration::from_micros(50);

/// It holds at most one record, so that a buffered reader gets no record before it asks for it.
pub struct Pipe {
    descriptor: AsyncFd<File>,
    is_socket: bool,
    /// See [`get_file_identity`].
    identity: String,
    /// Holds `identity` while a record is partly written, because the pipe can outlive this process.
    marker_file: File,
    /// An earlier run has left a partial line in this pipe.
    needs_newline: Cell<bool>,
}

impl Pipe {
    pub fn new(stdout: File, mut marker_file: File) -> Result<Self> {
        let is_socket = sockopt::socket_domain(&stdout) == Ok(AddressFamily::UNIX)
            && sockopt::socket_type(&stdout) == Ok(SocketType::STREAM);
        ensure!(
            is_socket || stdout.metadata()?.file_type().is_fifo(),
            "it does not report what its reader has read; use a file, a pipe, a Unix stream socket or --exec"
        );
        let (identity, mut marker) = (get_file_identity(&stdout)?, Vec::new());
        marker_file.read_to_end(&mut marker)?;
        let needs_newline = Cell::new(marker == identity.as_bytes());
        if !needs_newline.get() {
            marker_file.set_len(0)?;
        }
        // SAFETY: the `File` owns its descriptor, and is neither replaced nor closed while it is registered.
        let descriptor = unsafe { AsyncFd::register_with_interest(stdout, Interest::WRITABLE) };
        Ok(Self { descriptor: descriptor.map_err(io::Error::from)?, is_socket, identity, marker_file, needs_newline })
    }

    /// Returns true when the reader has read all of `bytes`, or false if it gets none of them after `cancellation`.
    pub async fn send_bytes(&self, bytes: &[u8], cancellation: impl Future<Output = ()>) -> Result<bool> {
        let mut written_size = 0;
        tokio::select! {
            biased;
            result = self.send_remainder(bytes, &mut written_size) => return result.map(|()| true),
            () = cancellation => {}
        }
        if written_size == 0 {
            return Ok(false);
        }
        if self.withdraw_bytes(&bytes[..written_size])? {
            return self.set_marker(false).map(|()| false);
        }
        let second_signal = listen_for_shutdown()?;
        // In a shared output, the diagnostic would split the record.
        if get_file_identity(io::stderr())? != self.identity {
            print_diagnostic!("waiting until the reader has read the current record or has closed standard output");
        }
        tokio::select! {
            biased;
            result = self.send_remainder(bytes, &mut written_size) => result.map(|()| true),
            () = second_signal => bail!("the reader has not read all of the current record; the next run repeats it"),
        }
    }

    /// Cancel-safe. No write blocks, because an empty queue has room for [`PIPE_BUF`] bytes.
    async fn send_remainder(&self, bytes: &[u8], written_size: &mut usize) -> Result<()> {
        if self.needs_newline.get() {
            self.wait_until_empty().await?;
            check_write(self.descriptor.get_ref().write_all(b"\n"))?;
            self.needs_newline.set(false);
            self.set_marker(false)?;
        }
        let has_several_pages = bytes.len() > PIPE_BUF;
        for page in bytes[*written_size..].chunks(PIPE_BUF) {
            self.wait_until_empty().await?;
            if has_several_pages && *written_size == 0 {
                self.set_marker(true)?;
            }
            // A failed write must leave nothing in the output buffer, which each checkpoint save flushes.
            check_write(self.descriptor.get_ref().write_all(page))?;
            *written_size += page.len();
            if has_several_pages && *written_size == bytes.len() {
                self.set_marker(false)?;
            }
        }
        self.wait_until_empty().await
    }

    fn set_marker(&self, is_line_partial: bool) -> Result<()> {
        let file = &self.marker_file;
        let result = if is_line_partial { file.write_all_at(self.identity.as_bytes(), 0) } else { file.set_len(0) };
        result.context("cannot write the checkpoint's lock file")
    }

    async fn wait_until_empty(&self) -> Result<()> {
        let (start, mut is_closed) = (Instant::now(), false);
        while self.has_unread_bytes()? {
            ensure!(!is_closed, StdoutClosed);
            if start.elapsed() < SPIN_TIMEOUT {
                std::thread::yield_now();
                continue;
            }
            // A pipe of one page is writable exactly when it is empty. This fails for a socket, which wakes its writer
            // after every read, and while the pipe holds several pages of another writer.
            let _ = rustix::pipe::fcntl_setpipe_size(&self.descriptor, 1);
            if let Ok(guard) = timeout(POLL_INTERVAL, self.descriptor.writable()).await {
                let mut guard = guard?;
                is_closed = guard.ready().is_write_closed();
                guard.clear_ready();
            }
        }
        Ok(())
    }

    fn has_unread_bytes(&self) -> Result<bool> {
        if !self.is_socket {
            return Ok(ioctl_fionread(&self.descriptor)? > 0);
        }
        let queue_size = get_send_queue_size(&self.descriptor)?;
        // If the reader closes a socket with unread bytes, the kernel sets ECONNRESET and then discards them.
        ensure!(sockopt::socket_error(&self.descriptor)?.is_ok(), StdoutClosed);
        Ok(queue_size > 0)
    }

    /// Reads `written` back from the pipe, unless the reader has read a part of it. Returns whether it did.
    fn withdraw_bytes(&self, written: &[u8]) -> Result<bool> {
        // Neither a socket nor another user's pipe can be opened.
        let Ok(mut reader) = open_stdout_for_reading() else { return Ok(false) };
        if ioctl_fionread(&reader)? != written.len() as u64 {
            return Ok(false);
        }
        let mut unread = vec![0; written.len()];
        let unread_size = match reader.read(&mut unread) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        let is_withdrawn = unread[..unread_size] == *written;
        if !is_withdrawn {
            // The reader has started to read since the size was checked.
            check_write(self.descriptor.get_ref().write_all(&unread[..unread_size]))?;
        }
        Ok(is_withdrawn)
    }
}

/// Returns the device and inode numbers of `descriptor`.
fn get_file_identity(descriptor: impl AsFd) -> io::Result<String> {
    let status = rustix::fs::fstat(descriptor)?;
    Ok(format!("{}:{}", status.st_dev, status.st_ino))
}
