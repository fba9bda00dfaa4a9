//! Fits the log's size limit to the disk, and reports a disk that is about to be full.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, time::Duration};

use anyhow::{Context, Result};

use crate::Config;
use crate::api::run_blocking;
use crate::atomic_file::replace_file;
use crate::driver::Handle;
use crate::files::find_nearest_entry;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Free space is low below the size limit divided by this. That is 80 s of the default budget at the default limit.
const LOW_SPACE_DIVISOR: u64 = 20;
/// Follows the MiB of [`SizeLimit::min_default_mib`] in the name of an empty file, which a full disk can still create.
const MARKER_FILE_SUFFIX: &str = ".size-limit";

/// The limit that a node applies.
#[derive(Debug, PartialEq)]
pub struct SizeLimit {
    pub max_size_mib: u64,
    /// Set if the configuration states a limit that exceeds the disk.
    pub warning: Option<String>,
    /// The default of the next start is at least this. Otherwise another program that fills the disk would make a restart
    /// prune the history.
    min_default_mib: u64,
}

struct DiskSpace {
    available_bytes: u64,
    capacity_bytes: u64,
}

impl SizeLimit {
    pub fn measure(config: &Config) -> Result<Self> {
        let (used_bytes, previous_mib) = measure_directory(&config.data_directory);
        Ok(Self::compute(
            config,
            used_bytes,
            measure_space(&find_nearest_entry(&config.data_directory)?)?,
            previous_mib,
        ))
    }

    fn compute(config: &Config, used_bytes: u64, disk: DiskSpace, previous_mib: u64) -> Self {
        let (max_size_mib, space_mib) =
            (config.retention.get_max_bytes() >> 20, (used_bytes + disk.available_bytes) >> 20);
        let kept_mib = previous_mib.min((disk.capacity_bytes >> 20) * 3 / 4);
        let min_default_mib = (space_mib * 3 / 4).max(kept_mib).clamp(1, max_size_mib);
        if config.retention.max_size_mib == 0 {
            return Self { max_size_mib: min_default_mib, warning: None, min_default_mib };
        }
        let warning = (max_size_mib > space_mib).then(|| {
            format!(
                "retention.max_size_mib {max_size_mib} exceeds the {space_mib} MiB of space for data_directory {:?}; \
                 lower it, or set it to 0 to fit the disk",
                config.data_directory
            )
        });
        Self { max_size_mib, warning, min_default_mib }
    }

    /// Replaces the marker in `data_directory`, which this process must have locked.
    pub fn write_marker(&self, data_directory: &Path) -> Result<()> {
        let path = data_directory.join(format!("{}{MARKER_FILE_SUFFIX}", self.min_default_mib));
        if !path.try_exists()? {
            replace_file(&path, b"")?;
        }
        let mut outdated = iter_markers(data_directory).filter(|(_, other)| *other != path);
        outdated.try_for_each(|(_, other)| fs::remove_file(&other).with_context(|| format!("cannot remove {other:?}")))
    }
}

/// Returns the bytes that the size limit covers, and the limit of the previous start in MiB.
fn measure_directory(data_directory: &Path) -> (u64, u64) {
    let (mut used_bytes, mut segment_bytes) = (0, 0);
    for entry in fs::read_dir(data_directory).into_iter().flatten().flatten() {
        let size = entry.metadata().map_or(0, |metadata| metadata.len());
        match entry.path().extension().and_then(|extension| extension.to_str()) {
            // The limit does not cover the current state.
            Some("state") => continue,
            Some("log") => segment_bytes = size.max(segment_bytes),
            _ => {}
        }
        used_bytes += size;
    }
    // Releases up to 0.9.0 write no marker, but their files show how high their limit was at least.
    let previous_mib = (iter_markers(data_directory).map(|(size_mib, _)| size_mib).max())
        .unwrap_or(used_bytes.max(segment_bytes * nuhaven_store::MIN_SEGMENT_COUNT) >> 20);
    (used_bytes, previous_mib)
}

/// Yields the size in MiB and the path of each marker. A crash can leave two.
fn iter_markers(data_directory: &Path) -> impl Iterator<Item = (u64, PathBuf)> {
    fs::read_dir(data_directory).into_iter().flatten().flatten().filter_map(|entry| {
        Some((entry.file_name().to_str()?.strip_suffix(MARKER_FILE_SUFFIX)?.parse().ok()?, entry.path()))
    })
}

pub struct DiskMonitor {
    directory: PathBuf,
    pub max_bytes: u64,
    available_bytes: AtomicU64,
}

impl DiskMonitor {
    pub fn new(config: &Config) -> Result<Arc<Self>> {
        let directory = find_nearest_entry(&config.data_directory)?;
        let available_bytes = measure_space(&directory)?.available_bytes.into();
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
            if let Ok(disk) = run_blocking(move || measure_space(&directory)).await {
                self.available_bytes.store(disk.available_bytes, Relaxed);
            }
        }
    }
}

fn measure_space(path: &Path) -> Result<DiskSpace> {
    let statistics = rustix::fs::statvfs(path).with_context(|| format!("cannot measure the free space of {path:?}"))?;
    // A file system without a size, such as ramfs, reports no blocks.
    let to_bytes =
        |block_count| if statistics.f_blocks == 0 { u64::MAX >> 2 } else { block_count * statistics.f_frsize };
    Ok(DiskSpace { available_bytes: to_bytes(statistics.f_bavail), capacity_bytes: to_bytes(statistics.f_blocks) })
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY_MIB: u64 = 100_000;

    fn compute_limit(max_size_mib: u64, used_mib: u64, available_mib: u64, previous_mib: u64) -> SizeLimit {
        let mut config = Config::default();
        config.retention.max_size_mib = max_size_mib;
        let disk = DiskSpace { available_bytes: available_mib << 20, capacity_bytes: CAPACITY_MIB << 20 };
        SizeLimit::compute(&config, used_mib << 20, disk, previous_mib)
    }

    #[test]
    fn default_limit_fits_the_disk_and_does_not_change_as_the_log_grows() {
        assert_eq!(compute_limit(0, 0, CAPACITY_MIB, 0).max_size_mib, 20_480);
        assert_eq!(compute_limit(0, 0, 0, 0).max_size_mib, 1);
        for (used_mib, previous_mib) in [(0, 0), (3000, 6000), (6000, 6000), (6000, 0)] {
            let expected = SizeLimit { max_size_mib: 6000, warning: None, min_default_mib: 6000 };
            assert_eq!(compute_limit(0, used_mib, 8000 - used_mib, previous_mib), expected);
        }
    }

    #[test]
    fn default_limit_does_not_fall_when_another_program_fills_the_disk() {
        for (used_mib, available_mib) in [(45, 0), (45, 16), (5000, 0), (5000, 2000)] {
            assert_eq!(compute_limit(0, used_mib, available_mib, 6000).max_size_mib, 6000);
        }
    }

    #[test]
    fn directory_without_a_marker_keeps_the_limit_that_its_segments_show() {
        let directory = tempfile::tempdir().unwrap();
        for (name, size_mib) in [("0.log", 45), ("1.log", 1), ("0.state", 1000)] {
            fs::File::create(directory.path().join(name)).unwrap().set_len(size_mib << 20).unwrap();
        }
        assert_eq!(measure_directory(directory.path()), (46 << 20, 720));
    }

    #[test]
    fn default_limit_does_not_rise_on_a_full_disk() {
        assert_eq!(compute_limit(0, 5000, 0, 5000).max_size_mib, 5000);
    }

    #[test]
    fn default_limit_does_not_rise_with_files_that_it_does_not_cover() {
        assert_eq!(compute_limit(0, 7000, 1000, 6000).max_size_mib, 6000);
    }

    #[test]
    fn default_limit_falls_on_a_smaller_disk() {
        let disk = DiskSpace { available_bytes: 7000 << 20, capacity_bytes: 8000 << 20 };
        assert_eq!(SizeLimit::compute(&Config::default(), 1000 << 20, disk, 20_480).max_size_mib, 6000);
    }

    #[test]
    fn stated_limit_applies_and_gets_a_warning_if_it_exceeds_the_disk() {
        let expected = SizeLimit { max_size_mib: 7500, warning: None, min_default_mib: 6000 };
        assert_eq!(compute_limit(7500, 7000, 1000, 0), expected);
        let limit = compute_limit(20_480, 7000, 1000, 6000);
        assert_eq!((limit.max_size_mib, limit.warning.is_some(), limit.min_default_mib), (20_480, true, 6000));
    }

    #[test]
    fn marker_replaces_the_previous_one() {
        let directory = tempfile::tempdir().unwrap();
        for max_size_mib in [500, 100, 100] {
            compute_limit(max_size_mib, 0, 8000, 0).write_marker(directory.path()).unwrap();
            assert_eq!(Vec::from_iter(iter_markers(directory.path()).map(|(size_mib, _)| size_mib)), [max_size_mib]);
        }
    }
}
