//! Fits the log's size limit to the disk, and reports a disk that is about to be full.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, time::Duration};

use anyhow::{Context, Result};

use crate::Config;
use crate::api::run_blocking;
use crate::driver::Handle;
use crate::files::find_nearest_entry;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Free space is low below the size limit divided by this. That is 80 s of the default budget at the default limit.
const LOW_SPACE_DIVISOR: u64 = 20;

/// The limit that a node applies.
#[derive(Debug, PartialEq)]
pub struct SizeLimit {
    pub max_size_mib: u64,
    /// Set if the configuration states a limit that exceeds the disk.
    pub warning: Option<String>,
}

impl SizeLimit {
    pub fn measure(config: &Config) -> Result<Self> {
        let entries = fs::read_dir(&config.data_directory).into_iter().flatten().flatten();
        let used_bytes = entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum();
        Ok(Self::compute(config, used_bytes, measure_available_bytes(&find_nearest_entry(&config.data_directory)?)?))
    }

    fn compute(config: &Config, used_bytes: u64, available_bytes: u64) -> Self {
        let (max_size_mib, space_mib) = (config.retention.get_max_bytes() >> 20, (used_bytes + available_bytes) >> 20);
        if config.retention.max_size_mib == 0 {
            // Another program that fills the disk must not make a restart prune the log.
            let fitting_mib = (space_mib * 3 / 4).max(used_bytes.div_ceil(1 << 20));
            return Self { max_size_mib: fitting_mib.clamp(1, max_size_mib), warning: None };
        }
        let warning = (max_size_mib > space_mib).then(|| {
            format!(
                "retention.max_size_mib {max_size_mib} exceeds the {space_mib} MiB of space for data_directory {:?}; \
                 lower it, or set it to 0 to fit the disk",
                config.data_directory
            )
        });
        Self { max_size_mib, warning }
    }
}

pub struct DiskMonitor {
    directory: PathBuf,
    pub max_bytes: u64,
    available_bytes: AtomicU64,
}

impl DiskMonitor {
    pub fn new(config: &Config) -> Result<Arc<Self>> {
        let directory = find_nearest_entry(&config.data_directory)?;
        let available_bytes = measure_available_bytes(&directory)?.into();
        Ok(Arc::new(Self { directory, max_bytes: config.retention.get_max_bytes(), available_bytes }))
    }

    /// The last measurement. It does not wait for the disk.
    pub fn get_available_bytes(&self) -> u64 {
        self.available_bytes.load(Relaxed)
    }

    pub async fn report_space(self: Arc<Self>, handle: Handle) {
        loop {
            let (available_mib, max_size_mib) = (self.get_available_bytes() >> 20, self.max_bytes >> 20);
            let detail = (self.get_available_bytes() < self.max_bytes / LOW_SPACE_DIVISOR).then(|| {
                format!(
                    "the disk has {available_mib} MiB of free space, the size limit is {max_size_mib} MiB, and a full \
                     disk stops the node; free space or lower retention.max_size_mib"
                )
            });
            handle.set_problem("disk_space_low", detail);
            tokio::time::sleep(POLL_INTERVAL).await;
            let directory = self.directory.clone();
            // The log reports a disk that fails.
            if let Ok(available_bytes) = run_blocking(move || measure_available_bytes(&directory)).await {
                self.available_bytes.store(available_bytes, Relaxed);
            }
        }
    }
}

fn measure_available_bytes(path: &Path) -> Result<u64> {
    let statistics = rustix::fs::statvfs(path).with_context(|| format!("cannot measure the free space of {path:?}"))?;
    // A file system without a size, such as ramfs, reports no blocks.
    Ok(if statistics.f_blocks == 0 { u64::MAX >> 2 } else { statistics.f_bavail * statistics.f_frsize })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_limit(max_size_mib: u64, used_mib: u64, available_mib: u64) -> (u64, bool) {
        let mut config = Config::default();
        config.retention.max_size_mib = max_size_mib;
        let limit = SizeLimit::compute(&config, used_mib << 20, available_mib << 20);
        (limit.max_size_mib, limit.warning.is_some())
    }

    #[test]
    fn default_limit_fits_the_disk_and_does_not_change_as_the_log_grows() {
        assert_eq!(compute_limit(0, 0, 100_000), (20_480, false));
        for used_mib in [0, 3000, 6000] {
            assert_eq!(compute_limit(0, used_mib, 8000 - used_mib), (6000, false));
        }
    }

    #[test]
    fn default_limit_keeps_the_log_on_a_disk_that_another_program_has_filled() {
        assert_eq!(compute_limit(0, 5000, 0), (5000, false));
        assert_eq!(compute_limit(0, 0, 0), (1, false));
    }

    #[test]
    fn stated_limit_applies_and_gets_a_warning_if_it_exceeds_the_disk() {
        assert_eq!(compute_limit(7500, 7000, 1000), (7500, false));
        assert_eq!(compute_limit(20_480, 7000, 1000), (20_480, true));
    }
}
