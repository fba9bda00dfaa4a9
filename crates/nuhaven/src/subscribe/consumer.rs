//! The receivers of records. A record counts as seen when its receiver has taken it.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileTypeExt;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nuhaven_client::types::StreamLine;
use rustix::io::{Errno, ioctl_fionread};
use tokio::io::{AsyncWriteExt, Interest, unix::AsyncFd};
use tokio::process::Command;

use crate::output::{StdoutClosed, check_write, duplicate_stdout, format_json};
use crate::record::{format_record, print_record};

const PIPE_RESIZE_INTERVAL: Duration = Duration::from_millis(10);
/// A fast reader empties the pipe sooner than this process could sleep and wake up.
const SPIN_TIMEOUT: Duration = Duration::from_micros(50);

pub enum Consumer {
    /// Takes a record when it is written.
    Stdout,
    /// Takes a record when the reader has read it.
    Pipe(Pipe),
    /// A shell command, which takes a record when it exits with status 0.
    Command(String),
}

impl Consumer {
    pub async fn new(command: Option<String>, has_checkpoint: bool) -> Result<Self> {
        if let Some(command) = command {
            return Ok(Self::Command(command));
        }
        let stdout = duplicate_stdout()?;
        if has_checkpoint && stdout.metadata()?.file_type().is_fifo() {
            return Ok(Self::Pipe(Pipe::new(stdout).await.context("cannot resize the output pipe")?));
        }
        Ok(Self::Stdout)
    }

    /// Returns when the consumer has taken `record`.
    pub async fn send_record(&self, record: &StreamLine, json: bool) -> Result<()> {
        match self {
            Self::Stdout => print_record(record, json),
            Self::Pipe(pipe) => pipe.send_bytes((format_record(record, json)? + "\n").as_bytes()).await,
            Self::Command(command) => run_command(command, (format_json(record)? + "\n").as_bytes()).await,
        }
    }
}

/// Standard output, which holds at most one record, so that a buffered reader gets no record before it asks for it.
pub struct Pipe {
    descriptor: AsyncFd<File>,
    capacity: usize,
}

impl Pipe {
    /// Shrinks the pipe to one page. The kernel then reports it as writable exactly when it is empty.
    async fn new(stdout: File) -> io::Result<Self> {
        let capacity = loop {
            match rustix::pipe::fcntl_setpipe_size(&stdout, 1) {
                // The pipe holds more than one page of an earlier writer's output.
                Err(Errno::BUSY) => tokio::time::sleep(PIPE_RESIZE_INTERVAL).await,
                result => break result?,
            }
        };
        // SAFETY: the `File` owns its descriptor, and is neither replaced nor closed while it is registered.
        let descriptor = unsafe { AsyncFd::register_with_interest(stdout, Interest::WRITABLE) }?;
        Ok(Self { descriptor, capacity })
    }

    async fn send_bytes(&self, bytes: &[u8]) -> Result<()> {
        for page in bytes.chunks(self.capacity) {
            // A failed write must leave nothing in the output buffer, which each checkpoint save flushes.
            check_write(self.descriptor.get_ref().write_all(page))?;
            let (start, mut is_closed) = (Instant::now(), false);
            while ioctl_fionread(&self.descriptor)? > 0 {
                ensure!(!is_closed, StdoutClosed);
                if start.elapsed() < SPIN_TIMEOUT {
                    std::thread::yield_now();
                    continue;
                }
                let mut guard = self.descriptor.writable().await?;
                is_closed = guard.ready().is_write_closed();
                guard.clear_ready();
            }
        }
        Ok(())
    }
}

async fn run_command(command: &str, input: &[u8]) -> Result<()> {
    let child = Command::new("/bin/sh").args(["-c", command]).stdin(Stdio::piped()).kill_on_drop(true).spawn();
    let mut child = child.context("cannot start /bin/sh for --exec")?;
    match child.stdin.take().expect("stdin is piped").write_all(input).await {
        // The command need not read its input.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {}
        result => result.context("cannot write to the --exec command")?,
    }
    let status = child.wait().await?;
    ensure!(
        status.success(),
        "the --exec command failed ({status}); with --checkpoint, the next run repeats its record"
    );
    Ok(())
}
