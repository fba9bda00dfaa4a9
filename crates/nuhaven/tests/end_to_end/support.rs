//! Processes, ports and test networks.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::net::{TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::RwLock;
use std::time::{Duration, Instant};
use std::{env, thread};

use nuhaven_node::federation::{Federation, FederationNode};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

const WAIT_TIMEOUT: Duration = Duration::from_secs(90);
const PORT_BLOCK_SIZE: u16 = 20;

/// A child holds a copy of every socket of this process until its `exec`. A probe socket that is open during a spawn
/// would keep its port after the probe. Spawns take this lock for reading, and probes for writing.
static SPAWN_LOCK: RwLock<()> = RwLock::new(());

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < WAIT_TIMEOUT, "timeout of {WAIT_TIMEOUT:?} while waiting until {description}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Consecutive free ports below the ephemeral range. Nodes use the even ones for UDP and the odd ones for TCP.
pub struct PortBlock {
    pub base_port: u16,
    /// Reserves the block against other tests, in this process or another.
    _reservation: TcpListener,
}

impl PortBlock {
    pub fn new() -> Self {
        let _spawn_guard = SPAWN_LOCK.write().unwrap();
        let reserve_block = |base_port| {
            let reservation = TcpListener::bind(("127.0.0.1", base_port)).ok()?;
            are_ports_free(base_port).then_some(Self { base_port, _reservation: reservation })
        };
        (10_000..30_000).step_by(PORT_BLOCK_SIZE.into()).find_map(reserve_block).expect("no free port block")
    }
}

/// The caller must hold [`SPAWN_LOCK`] for writing.
fn are_ports_free(base_port: u16) -> bool {
    let is_free =
        |port| UdpSocket::bind(("127.0.0.1", port)).is_ok() && TcpListener::bind(("127.0.0.1", port + 1)).is_ok();
    (base_port..base_port + PORT_BLOCK_SIZE).step_by(2).all(is_free)
}

/// Every child of the test process must start here; see [`SPAWN_LOCK`].
pub fn spawn_child(command: &mut Command) -> Child {
    let _spawn_guard = SPAWN_LOCK.read().unwrap();
    command.env("no_proxy", "*").spawn().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"))
}

/// A child process whose output goes to temporary files. Dropping it kills it.
pub struct Process {
    child: Child,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

impl Process {
    pub fn spawn(command: &mut Command, input: &[u8]) -> Self {
        let [mut stdin, stdout, stderr] = [(); 3].map(|()| NamedTempFile::new().unwrap());
        stdin.write_all(input).and_then(|()| stdin.rewind()).unwrap();
        command.stdin(stdin.into_file()).stdout(File::create(&stdout).unwrap()).stderr(File::create(&stderr).unwrap());
        Self { child: spawn_child(command), stdout, stderr }
    }

    pub fn read_stdout_bytes(&self) -> Vec<u8> {
        fs::read(&self.stdout).unwrap()
    }

    /// Returns the complete lines written so far.
    pub fn read_stdout(&self) -> String {
        let text = String::from_utf8_lossy(&self.read_stdout_bytes()).into_owned();
        text[..text.rfind('\n').map_or(0, |index| index + 1)].to_owned()
    }

    pub fn read_stderr(&self) -> String {
        fs::read_to_string(&self.stderr).unwrap()
    }

    pub fn read_json_lines(&self) -> Vec<Value> {
        self.read_stdout().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Returns the string `field` of each JSON line.
    pub fn read_fields(&self, field: &str) -> Vec<String> {
        self.read_json_lines().iter().map(|line| line[field].as_str().unwrap().to_owned()).collect()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    #[track_caller]
    pub fn expect_success(mut self) -> Self {
        assert!(self.wait_for_exit().success());
        self
    }

    #[track_caller]
    pub fn expect_json(self) -> Value {
        self.expect_success().read_json_lines().remove(0)
    }

    #[track_caller]
    pub fn expect_failure(mut self, expected_error: &str) {
        assert!(matches!(self.wait_for_exit().code(), Some(1 | 2)), "expected failure with {expected_error:?}");
        assert!(self.read_stderr().contains(expected_error), "stderr lacks {expected_error:?}");
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process exits", || !self.is_running());
        self.child.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
        if thread::panicking() {
            eprintln!("stderr of process {}:\n{}", self.child.id(), self.read_stderr());
        }
    }
}

pub fn get_binary() -> PathBuf {
    env::var_os("NUHAVEN_BINARY").unwrap_or(env!("CARGO_BIN_EXE_nuhaven").into()).into()
}

/// Returns a command that runs `nuhaven` in `directory` with the whitespace-separated `arguments`.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(get_binary());
    command.env_remove("NUHAVEN_CONFIG").env_remove("NUHAVEN_TOKEN");
    command.current_dir(directory).args(arguments.split_whitespace());
    command
}

pub fn spawn_nuhaven(directory: &Path, arguments: &str, input: &[u8]) -> Process {
    Process::spawn(&mut create_command(directory, arguments), input)
}

/// Returns the option that selects a testnet node.
pub fn select_node(index: usize) -> String {
    format!("--config testnet/node-{index:04}/nuhaven.toml")
}

pub struct Testnet {
    pub supervisor: Process,
    pub nodes: Vec<FederationNode>,
    pub ports: PortBlock,
    directory: TempDir,
}

impl Testnet {
    pub fn start(node_count: usize) -> Self {
        Self::start_with(node_count, |_| {})
    }

    /// Calls `configure_node` for each node before it starts.
    pub fn start_with(node_count: usize, configure_node: impl Fn(&FederationNode)) -> Self {
        let (directory, ports) = (TempDir::new().unwrap(), PortBlock::new());
        let arguments = format!("testnet --init-only --nodes {node_count} --base-port {}", ports.base_port);
        spawn_nuhaven(directory.path(), &arguments, b"").expect_success();
        let manifest = fs::read(directory.path().join("testnet/testnet.json")).unwrap();
        let Federation { nodes, .. } = serde_json::from_slice(&manifest).unwrap();
        nodes.iter().for_each(configure_node);
        Self { supervisor: start_supervisor(directory.path()), nodes, ports, directory }
    }

    pub fn restart_supervisor(&mut self) {
        self.supervisor = start_supervisor(self.directory.path());
    }

    pub fn resolve_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn spawn_command(&self, arguments: &str) -> Process {
        spawn_nuhaven(self.directory.path(), arguments, b"")
    }

    /// Runs a shell script that has `nuhaven` in its `PATH`.
    pub fn spawn_script(&self, script: &str) -> Process {
        let path = format!("{}:{}", get_binary().parent().unwrap().display(), env::var("PATH").unwrap());
        Process::spawn(Command::new("sh").args(["-c", script]).env("PATH", path).current_dir(&self.directory), b"")
    }

    pub fn spawn_client(&self, index: usize, arguments: &str) -> Process {
        self.spawn_command(&format!("{arguments} {}", select_node(index)))
    }

    /// Returns the id of the saved message.
    #[track_caller]
    pub fn publish_message(&self, index: usize, payload: &[u8]) -> String {
        let arguments = format!("publish --json --timeout-ms 60000 {}", select_node(index));
        let receipt = spawn_nuhaven(self.directory.path(), &arguments, payload).expect_json();
        assert_eq!(receipt["state"], "saved");
        receipt["id"].as_str().unwrap().to_owned()
    }

    #[track_caller]
    pub fn wait_for_deliveries(&self, index: usize, count: usize) -> Process {
        self.spawn_client(index, &format!("subscribe --json --limit {count}")).expect_success()
    }

    pub fn signal_node(&self, index: usize, signal: Signal) {
        let pid = self.supervisor.read_json_lines()[0]["nodes"][index]["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        // The other threads run until the one that takes the signal is scheduled.
        let is_stopped = |task: std::io::Result<fs::DirEntry>| {
            fs::read_to_string(task.unwrap().path().join("stat")).map_or(true, |stat| stat.contains(") T "))
        };
        wait_until("all threads of the node have stopped", || {
            signal != Signal::STOP || fs::read_dir(format!("/proc/{pid}/task")).unwrap().all(is_stopped)
        });
    }

    pub fn kill_node(&self, index: usize) {
        self.signal_node(index, Signal::KILL);
        let report = format!("{} stopped", self.nodes[index].name);
        wait_until(&report, || self.supervisor.read_stderr().contains(&report));
    }
}

impl Drop for Testnet {
    fn drop(&mut self) {
        if thread::panicking() {
            for node in &self.nodes {
                eprintln!(
                    "{}:\n{}",
                    node.name,
                    fs::read_to_string(node.config.with_file_name("node.log")).unwrap_or_default()
                );
            }
        } else if self.supervisor.is_running() {
            self.supervisor.send_signal(Signal::INT);
            assert!(self.supervisor.wait_for_exit().success());
        }
    }
}

fn start_supervisor(directory: &Path) -> Process {
    let mut supervisor = spawn_nuhaven(directory, "testnet --json", b"");
    wait_until("the testnet is ready", || {
        assert!(supervisor.is_running());
        !supervisor.read_stdout().is_empty()
    });
    supervisor
}

/// Asserts that `records` are exactly the messages `expected_ids`, each once and after everything that it cites.
#[track_caller]
pub fn assert_complete_history(records: &[Value], expected_ids: &[String]) {
    let mut seen_ids = std::collections::BTreeSet::new();
    for record in records {
        // An alias record has `duplicate_of` instead of `links`.
        let links =
            record.get("duplicate_of").map_or_else(|| &record["links"].as_array().unwrap()[..], std::slice::from_ref);
        for cited_id in links.iter().chain([&record["prev"]]).filter_map(Value::as_str) {
            assert!(seen_ids.contains(cited_id), "{record} precedes {cited_id}");
        }
        assert!(seen_ids.insert(record["id"].as_str().unwrap()), "{record} is repeated");
    }
    let expected_ids = expected_ids.iter().map(String::as_str).collect();
    let difference: Vec<_> = seen_ids.symmetric_difference(&expected_ids).collect();
    assert!(
        difference.is_empty(),
        "{} records, expected {}; differing ids: {difference:?}",
        records.len(),
        expected_ids.len()
    );
}

#[test]
fn port_block_is_free_while_other_threads_spawn_processes() {
    thread::scope(|scope| {
        let spawner = scope.spawn(|| (0..200).for_each(|_| drop(Process::spawn(&mut Command::new("true"), b""))));
        while !spawner.is_finished() {
            let ports = PortBlock::new();
            let is_free = SPAWN_LOCK.write().is_ok_and(|_spawn_guard| are_ports_free(ports.base_port));
            assert!(is_free, "a port of block {} is in use", ports.base_port);
        }
    });
}
