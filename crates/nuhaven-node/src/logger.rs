//! Logging through a bounded queue, so that a blocked standard error blocks no other thread.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use tracing::Level;

use crate::config::{LogConfig, LogFormat, LogLevel};

const MAX_QUEUED_LINES: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

static UNWRITTEN_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);
static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

pub fn install_logger(config: &LogConfig) -> io::Result<()> {
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
        LogLevel::Trace => Level::TRACE,
    };
    let (sender, receiver) = sync_channel(MAX_QUEUED_LINES);
    thread::Builder::new().name("log".into()).spawn(|| write_lines(receiver))?;
    let builder = tracing_subscriber::fmt().with_max_level(level).with_writer(move || LineQueue(sender.clone()));
    // An error means that the embedding program has installed its own logger.
    let _ = match config.format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    Ok(())
}

/// Waits until the queued lines are written, for at most [`FLUSH_TIMEOUT`].
pub fn flush_logger() {
    let start = Instant::now();
    while UNWRITTEN_LINE_COUNT.load(Ordering::Relaxed) > 0 && start.elapsed() < FLUSH_TIMEOUT {
        thread::sleep(FLUSH_POLL_INTERVAL);
    }
}

/// The number of lines that found the queue full.
pub fn count_dropped_lines() -> u64 {
    DROPPED_LINE_COUNT.load(Ordering::Relaxed)
}

struct LineQueue(SyncSender<Vec<u8>>);

impl Write for LineQueue {
    /// The formatter writes one whole line per call.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        UNWRITTEN_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
        if self.0.try_send(line.to_vec()).is_err() {
            UNWRITTEN_LINE_COUNT.fetch_sub(1, Ordering::Relaxed);
            DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines(lines: Receiver<Vec<u8>>) {
    let mut reported_count = 0;
    for line in lines {
        // Standard error may be closed, or a file on a full disk.
        let _ = io::stderr().write_all(&line);
        let (is_empty, dropped_count) =
            (UNWRITTEN_LINE_COUNT.fetch_sub(1, Ordering::Relaxed) == 1, count_dropped_lines());
        if is_empty && dropped_count > reported_count {
            tracing::warn!(
                line_count = dropped_count - reported_count,
                "dropped log lines while standard error was blocked"
            );
            reported_count = dropped_count;
        }
    }
}
