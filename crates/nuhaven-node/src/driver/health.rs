//! The health that clients see. A blocked thread cannot report itself, so readers derive it from the last progress.

use std::{sync::Arc, time::Duration};

use nuhaven_client::types::{Heartbeat, NodeProblem, NodeState};
use nuhaven_proto::engine::Freshness;

use super::{FilePool, Snapshot};

/// The engine and disk threads record progress about once per second even if they are idle.
pub const MAX_PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// The bound of totality. A node whose engine or disk thread is blocked for this long counts as cut off.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The last reports of the threads that a message passes before a client can read it.
pub struct Health {
    pub snapshot: Snapshot,
    pub freshness: Freshness,
    /// `None` after a storage failure has ended the disk thread.
    pub disk_progress_time: Option<Duration>,
    /// The start of the read that the lookup thread is running. Deliveries can wait for it.
    pub lookup_start_time: Option<Duration>,
    /// One blocked operation is a problem. A pool whose threads are all blocked counts as a blocked disk.
    pub log_pool: Arc<FilePool>,
}

impl Health {
    pub fn get_heartbeat(&self, now: Duration) -> Heartbeat {
        let blocked_time = Some(self.get_blocked_time(now)).filter(|&time| time >= STALL_TIMEOUT);
        let (state, lag) = match self.snapshot.heartbeat.state {
            NodeState::Ready if blocked_time.is_none() => (NodeState::Ready, self.freshness.get_lag(now)),
            NodeState::Ready => (NodeState::CutOff, self.freshness.get_age(now)),
            state => (state, self.freshness.get_age(now)),
        };
        Heartbeat { state, lag_ms: lag.max(blocked_time.unwrap_or_default()).as_millis() as u64 }
    }

    pub fn get_snapshot(&self, now: Duration) -> Snapshot {
        let mut snapshot = Snapshot { heartbeat: self.get_heartbeat(now), uptime: now, ..self.snapshot.clone() };
        let threads = [
            ("engine_stalled", "the engine thread", Some(self.snapshot.uptime)),
            ("disk_stalled", "the disk thread", self.get_disk_progress_time()),
            ("disk_stalled", "a client's read of the log", self.log_pool.get_oldest_progress_time()),
        ];
        for (kind, subject, progress_time) in threads {
            let blocked_time = now.saturating_sub(progress_time.unwrap_or(now));
            snapshot.problems.extend((blocked_time >= STALL_TIMEOUT).then(|| NodeProblem {
                kind: kind.to_owned(),
                detail: format!("{subject} has made no progress for {} s", blocked_time.as_secs()),
            }));
        }
        snapshot
    }

    fn get_disk_progress_time(&self) -> Option<Duration> {
        self.disk_progress_time.into_iter().chain(self.lookup_start_time).min()
    }

    /// Returns the longest time without progress of the engine thread or the disk.
    fn get_blocked_time(&self, now: Duration) -> Duration {
        let disk_times = self.log_pool.get_exhaustion_time().into_iter().chain(self.get_disk_progress_time());
        now.saturating_sub(disk_times.fold(self.snapshot.uptime, Duration::min))
    }
}
