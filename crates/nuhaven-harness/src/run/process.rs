//! One node's operating system process and data directory.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::{fs, io::Write};

use anyhow::{Context, Result};
use nuhaven_node::federation::FederationNode;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal, setpriority_pgrp};
use walkdir::WalkDir;

use super::cpu_limit::CpuLimiter;
use super::node_log::STAGE_FIELD;

const LOG_FILE: &str = "node.log";

pub(super) struct NodeProcess {
    pub files: FederationNode,
    /// Program and arguments.
    command_line: Vec<OsString>,
    has_huge_pages: bool,
    /// In cores.
    cpu_limit: Option<f64>,
    cpu_limiter: Mutex<Option<CpuLimiter>>,
    child: Mutex<Option<Child>>,
    /// The current partition, if the process reads partitions from stdin.
    partition: Option<Mutex<Vec<usize>>>,
}

impl NodeProcess {
    pub fn new(files: FederationNode, command_line: Vec<OsString>, has_partitions: bool) -> Self {
        Self {
            files,
            command_line,
            has_huge_pages: true,
            cpu_limit: None,
            cpu_limiter: Mutex::new(None),
            child: Mutex::new(None),
            partition: has_partitions.then(Mutex::default),
        }
    }

    pub fn with_huge_pages(self, has_huge_pages: bool) -> Self {
        Self { has_huge_pages, ..self }
    }

    pub fn with_cpu_limit(self, cpu_limit: Option<f64>) -> Self {
        Self { cpu_limit, ..self }
    }

    /// Applies the CPU limit, if there is one, until the process is paused or ends.
    pub fn start_cpu_limit(&self) {
        let child = self.child.lock();
        let limit = child.as_ref().zip(self.cpu_limit);
        *self.cpu_limiter.lock() =
            limit.map(|(child, core_count)| CpuLimiter::start(Pid::from_child(child), core_count));
    }

    pub fn end_cpu_limit(&self) {
        *self.cpu_limiter.lock() = None;
    }

    pub fn pause_child(&self) -> Result<()> {
        self.end_cpu_limit();
        self.send_signal(Signal::STOP)
    }

    pub fn resume_child(&self) -> Result<()> {
        self.send_signal(Signal::CONT)?;
        self.start_cpu_limit();
        Ok(())
    }

    /// Must be called on the main thread, because the kernel kills the child when the calling thread ends.
    pub fn spawn_child(&self) -> Result<()> {
        let log = fs::OpenOptions::new().create(true).append(true).open(self.get_path(LOG_FILE))?;
        let mut command = Command::new(&self.command_line[0]);
        command.args(&self.command_line[1..]).stdout(log.try_clone()?).stderr(log).process_group(0);
        command.stdin(if self.partition.is_some() { Stdio::piped() } else { Stdio::null() });
        command.envs((!self.has_huge_pages).then_some(("MIMALLOC_ALLOW_THP", "0")));
        // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let child = command.spawn().with_context(|| format!("cannot start {:?}", self.command_line[0]))?;
        *self.child.lock() = Some(child);
        self.send_partition()
    }

    /// Sends SIGKILL. The caller waits for the returned child.
    pub fn kill_child(&self) -> Option<Child> {
        let mut child = self.child.lock().take()?;
        self.end_cpu_limit();
        child.kill().ok().map(|()| child)
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(self.child.lock().as_ref().map_or(Ok(()), |child| kill_process(Pid::from_child(child), signal))?)
    }

    /// Gives all threads of the process the lowest scheduling priority.
    pub fn lower_priority(&self) -> Result<()> {
        Ok(self.child.lock().as_ref().map_or(Ok(()), |child| setpriority_pgrp(Some(Pid::from_child(child)), 19))?)
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.child.lock().as_ref().map(Child::id)
    }

    /// Returns the exit status, once, if the process ended by itself.
    pub fn take_exit_status(&self) -> Option<ExitStatus> {
        let mut child = self.child.lock();
        let status = child.as_mut()?.try_wait().ok()??;
        self.end_cpu_limit();
        *child = None;
        Some(status)
    }

    /// Drops this node's traffic between `members` and all other nodes, also after a restart.
    pub fn set_partition(&self, members: Vec<usize>) -> Result<()> {
        if let Some(partition) = &self.partition {
            *partition.lock() = members;
        }
        self.send_partition()
    }

    pub fn wipe_data(&self) -> Result<()> {
        recreate_directory(&self.files.data_directory)
    }

    pub fn save_snapshot(&self) -> Result<()> {
        copy_directory(&self.files.data_directory, &self.get_path("snapshot"))
    }

    pub fn restore_snapshot(&self) -> Result<()> {
        copy_directory(&self.get_path("snapshot"), &self.files.data_directory)
    }

    pub fn measure_disk_bytes(&self) -> u64 {
        use walkdir::os::unix::MetadataExt;
        let entries = WalkDir::new(&self.files.data_directory).into_iter().flatten();
        entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.blocks() * 512).sum()
    }

    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.get_path(LOG_FILE)).unwrap_or_default()).into_owned()
    }

    /// Omits the stages of sampled messages.
    pub fn read_log_tail(&self, max_bytes: usize) -> String {
        let log: String = self.read_log().split_inclusive('\n').filter(|line| !line.contains(STAGE_FIELD)).collect();
        String::from_utf8_lossy(&log.as_bytes()[log.len().saturating_sub(max_bytes)..]).trim().to_owned()
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.files.config.with_file_name(file_name)
    }

    fn send_partition(&self) -> Result<()> {
        let mut child = self.child.lock();
        if let (Some(partition), Some(stdin)) = (&self.partition, child.as_mut().and_then(|child| child.stdin.as_mut()))
        {
            let line = serde_json::to_string(&*partition.lock())? + "\n";
            stdin.write_all(line.as_bytes()).with_context(|| format!("{} has exited", self.files.name))?;
        }
        Ok(())
    }
}

/// Kills all `processes` at once, then waits for them.
pub(super) fn kill_processes<'a>(processes: impl IntoIterator<Item = &'a NodeProcess>) -> Result<()> {
    let children: Vec<_> = processes.into_iter().filter_map(NodeProcess::kill_child).collect();
    Ok(children.into_iter().try_for_each(|mut child| child.wait().map(drop))?)
}

fn recreate_directory(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory).with_context(|| format!("cannot remove {directory:?}"))?;
    }
    Ok(fs::create_dir(directory)?)
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    recreate_directory(destination)?;
    for entry in WalkDir::new(source).min_depth(1) {
        let entry = entry?;
        let target = destination.join(entry.path().strip_prefix(source)?);
        let result = if entry.file_type().is_dir() {
            fs::create_dir(&target)
        } else {
            fs::copy(entry.path(), &target).map(drop)
        };
        result.with_context(|| format!("cannot create {target:?}"))?;
    }
    Ok(())
}
