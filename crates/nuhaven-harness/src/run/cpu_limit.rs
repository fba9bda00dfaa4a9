//! Limits the CPU time of a child process without privileges, by stopping it when it has used its share of a period.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

/// A process can save up its CPU time for this long, and is stopped for about as long at most.
const PERIOD: Duration = Duration::from_millis(40);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The limit applies until this is dropped.
pub(super) struct CpuLimiter {
    stop_sender: Sender<()>,
    thread: Option<JoinHandle<anyhow::Result<()>>>,
}

pub(super) fn parse_core_count(text: &str) -> anyhow::Result<f64> {
    let core_count = text.parse()?;
    anyhow::ensure!((0.001..=1024.0).contains(&core_count), "expected 0.001 to 1024 cores");
    Ok(core_count)
}

impl CpuLimiter {
    pub fn start(pid: Pid, core_count: f64) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        Self { stop_sender, thread: Some(thread::spawn(move || enforce_limit(pid, core_count, &stop_receiver))) }
    }
}

impl Drop for CpuLimiter {
    fn drop(&mut self) {
        self.stop_sender.send(()).ok();
        // The thread fails only if the process has exited, which its owner reports.
        self.thread.take().map(JoinHandle::join);
    }
}

fn enforce_limit(pid: Pid, core_count: f64, stop_receiver: &Receiver<()>) -> anyhow::Result<()> {
    let is_active_after = |time| stop_receiver.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    let max_credit = PERIOD.as_secs_f64() * core_count;
    let (mut credit, mut last_time, mut last_usage) = (max_credit, Instant::now(), read_cpu_time(pid)?);
    while is_active_after(POLL_INTERVAL) {
        let (time, usage) = (Instant::now(), read_cpu_time(pid)?);
        credit += (time - last_time).as_secs_f64() * core_count - usage.saturating_sub(last_usage).as_secs_f64();
        (credit, last_time, last_usage) = (credit.min(max_credit), time, usage);
        if credit < 0.0 {
            kill_process(pid, Signal::STOP)?;
            let is_active = is_active_after(Duration::from_secs_f64(-credit / core_count).max(PERIOD / 2));
            kill_process(pid, Signal::CONT)?;
            if !is_active {
                break;
            }
        }
    }
    Ok(())
}

/// Unlike /proc, the process's CPU clock has a resolution below 10 ms.
fn read_cpu_time(pid: Pid) -> anyhow::Result<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: both calls write only through their pointer arguments, which refer to live local variables.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid.as_raw_pid(), &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0
    };
    anyhow::ensure!(is_read, "cannot read the CPU clock of process {pid:?}");
    Ok(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}
