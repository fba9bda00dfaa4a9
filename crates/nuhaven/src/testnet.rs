//! `nuhaven testnet`: a federation on loopback, with one child process per node.

use std::env;
use std::fs::{self, OpenOptions};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nuhaven_client::{Client, types::NodeState};
use nuhaven_node::Config;
use nuhaven_node::federation::{Federation, FederationNode, FederationSpec, NodeSpec};
use nuhaven_node::files::read_text;
use nuhaven_proto::keys::AuthorityKey;
use nuhaven_proto::roster::{Budget, Quota};
use rustix::process::{Pid, Signal, getpid, getppid, kill_process, set_parent_process_death_signal};
use tokio::time::sleep;

use crate::files::{IfExists, PRIVATE_MODE, write_file};
use crate::output::{escape_line, format_table, print_diagnostic, print_json, print_text, quote_path};
use crate::signals::listen_for_shutdown;

const DEFAULT_NODE_COUNT: u16 = 10;
const DEFAULT_BASE_PORT: u16 = 7000;
const PORTS_PER_NODE: u16 = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Time between SIGTERM and SIGKILL.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of nodes [default: 10, or that of an existing DIR]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// Directory for keys, configuration and data. A testnet that exists there is restarted.
    #[arg(long = "dir", value_name = "DIR", default_value = "testnet")]
    directory: PathBuf,
    /// Node i uses UDP port P + 2i for peers and TCP port P + 2i + 1 for its API [default: 7000]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Create the files and start nothing.
    #[arg(long)]
    init_only: bool,
}

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let manifest_file = std::path::absolute(arguments.directory.join("testnet.json"))?;
    let federation = if manifest_file.exists() {
        load_federation(&arguments, &manifest_file)?
    } else {
        create_federation(&arguments, &manifest_file)?
    };
    if arguments.init_only {
        return print_summary(&federation, &manifest_file, &[], json);
    }
    for node in &federation.nodes {
        check_ports(&Config::load(&node.config)?)?;
    }
    let shutdown = listen_for_shutdown()?;
    let mut processes = federation.nodes.iter().map(NodeProcess::spawn).collect::<Result<Vec<_>>>()?;
    print_diagnostic!("Waiting until {} nodes are ready.", processes.len());
    let supervision = async {
        wait_until_ready(&mut processes).await?;
        print_summary(&federation, &manifest_file, &processes, json)?;
        loop {
            sleep(POLL_INTERVAL).await;
            for process in &mut processes {
                process.poll_exit()?;
            }
        }
    };
    let result = tokio::select! {
        biased;
        () = shutdown => Ok(()),
        result = supervision => result,
    };
    stop_processes(&mut processes).await?;
    result
}

fn create_federation(arguments: &Arguments, manifest_file: &Path) -> Result<Federation> {
    let node_count = arguments.nodes.unwrap_or(DEFAULT_NODE_COUNT);
    let base_port = arguments.base_port.unwrap_or(DEFAULT_BASE_PORT);
    let last_port = u32::from(base_port) + u32::from(node_count) * u32::from(PORTS_PER_NODE) - 1;
    ensure!(
        last_port <= 65_535,
        "--base-port {base_port} and --nodes {node_count} need port {last_port}; the limit is 65535"
    );
    let create_node = |index: u16| {
        let [peer_address, api_address] =
            [0, 1].map(|offset| SocketAddr::from((Ipv4Addr::LOCALHOST, base_port + index * PORTS_PER_NODE + offset)));
        let mut node = NodeSpec::new(index.into(), peer_address, api_address);
        node.config.network.uplink_mbit = 0.0;
        node
    };
    let Quota { messages_per_second, bytes_per_second, .. } = Quota::HUB;
    let specification = FederationSpec {
        seed: rand::random(),
        // One sender gets less than the whole budget, and must be able to reach its quota.
        budget: Budget { messages_per_second: 3 * messages_per_second, bytes_per_second },
        nodes: (0..node_count).map(create_node).collect(),
    };
    if !arguments.init_only {
        specification.nodes.iter().try_for_each(|node| check_ports(&node.config))?;
    }
    let federation = specification.create(&arguments.directory)?;
    let authority_key = AuthorityKey::from_seed(specification.derive_authority_seed());
    let write_secret =
        |path: &std::path::Path, content: &[u8]| write_file(path, content, PRIVATE_MODE, IfExists::Replace);
    write_secret(&arguments.directory.join("testnet-authority.key"), authority_key.to_file_text().as_bytes())?;
    write_secret(manifest_file, &serde_json::to_vec_pretty(&federation)?)?;
    Ok(federation)
}

fn load_federation(arguments: &Arguments, manifest_file: &Path) -> Result<Federation> {
    let federation: Federation =
        serde_json::from_str(&read_text(manifest_file)?).with_context(|| format!("{manifest_file:?} is invalid"))?;
    let first_node = federation.nodes.first().with_context(|| format!("{manifest_file:?} lists no node"))?;
    let base_port = Config::load(&first_node.config)?.network.listen.port();
    for (option, requested, existing) in
        [("--nodes", arguments.nodes, federation.nodes.len()), ("--base-port", arguments.base_port, base_port.into())]
    {
        if let Some(requested) = requested.filter(|&requested| usize::from(requested) != existing) {
            bail!(
                "{manifest_file:?} was created with {option} {existing}, not {requested}; omit {option} or pass another --dir"
            );
        }
    }
    Ok(federation)
}

/// Without this check, a testnet that is already running would answer the readiness requests.
fn check_ports(config: &Config) -> Result<()> {
    let format_error =
        |address| format!("cannot bind {address}; stop the process that uses it, or pass a new --dir and --base-port");
    UdpSocket::bind(config.network.listen).with_context(|| format_error(config.network.listen))?;
    TcpListener::bind(config.api.listen).with_context(|| format_error(config.api.listen))?;
    Ok(())
}

struct NodeProcess<'a> {
    node: &'a FederationNode,
    log_file: PathBuf,
    child: Child,
    exit_status: Option<ExitStatus>,
}

impl<'a> NodeProcess<'a> {
    /// Must run on the main thread: the kernel kills the child when the calling thread exits.
    fn spawn(node: &'a FederationNode) -> Result<Self> {
        let log_file = node.config.with_file_name("node.log");
        let log = OpenOptions::new().create(true).append(true).open(&log_file)?;
        let mut command = Command::new(env::current_exe()?);
        command.args(["run", "--config"]).arg(&node.config).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let parent_id = getpid();
        // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
        unsafe {
            command.pre_exec(move || {
                set_parent_process_death_signal(Some(Signal::KILL))?;
                if getppid() == Some(parent_id) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
            });
        }
        let child = command.spawn().with_context(|| format!("cannot start {}", node.name))?;
        Ok(Self { node, log_file, child, exit_status: None })
    }

    /// Returns the exit status if the process has exited, and reports it once.
    fn poll_exit(&mut self) -> Result<Option<ExitStatus>> {
        if self.exit_status.is_none()
            && let Some(status) = self.child.try_wait()?
        {
            self.exit_status = Some(status);
            let (name, config) = (escape_line(&self.node.name), quote_path(&self.node.config));
            print_diagnostic!(
                "{name} stopped ({status}); restart it with: {} run --config {config}",
                get_program_name()
            );
        }
        Ok(self.exit_status)
    }
}

/// Fails if a node exits with an error first. A node that a signal stopped is skipped.
async fn wait_until_ready(processes: &mut [NodeProcess<'_>]) -> Result<()> {
    for index in 0..processes.len() {
        let client = Client::new(&processes[index].node.api, &processes[index].node.token)?;
        while processes[index].exit_status.is_none()
            && !client.get_status().await.is_ok_and(|status| status.state == NodeState::Ready)
        {
            sleep(POLL_INTERVAL).await;
            for process in &mut *processes {
                if process.poll_exit()?.and_then(|status| status.code()).is_some_and(|code| code != 0) {
                    let log = fs::read_to_string(&process.log_file)?;
                    let last_line = log.lines().next_back().unwrap_or_default();
                    bail!("{} failed to start; {:?} ends with: {last_line}", process.node.name, process.log_file);
                }
            }
        }
    }
    Ok(())
}

async fn stop_processes(processes: &mut [NodeProcess<'_>]) -> Result<()> {
    for process in processes.iter().filter(|process| process.exit_status.is_none()) {
        kill_process(Pid::from_child(&process.child), Signal::TERM)?;
    }
    let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
    for NodeProcess { child, .. } in processes {
        while child.try_wait()?.is_none() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        child.kill()?;
        child.wait()?;
    }
    Ok(())
}

/// `processes` is empty with `--init-only`.
fn print_summary(federation: &Federation, manifest_file: &Path, processes: &[NodeProcess], json: bool) -> Result<()> {
    let nodes = &federation.nodes;
    if json {
        let mut summary = serde_json::to_value(federation)?;
        for (index, process) in processes.iter().enumerate() {
            summary["nodes"][index]["pid"] = process.child.id().into();
        }
        return print_json(&summary);
    }
    let (program, manifest_file, node_count) = (get_program_name(), quote_path(manifest_file), nodes.len());
    let [first_config, last_config] = [0, node_count - 1].map(|index| quote_path(&nodes[index].config));
    if processes.is_empty() {
        return print_text(&format!(
            "{manifest_file} lists {node_count} nodes. Start one with: {program} run --config {first_config}"
        ));
    }
    let rows = processes.iter().map(|NodeProcess { node, child, log_file, .. }| {
        [node.name.clone(), child.id().to_string(), node.api.clone(), quote_path(log_file)]
    });
    let table = format_table([["NAME", "PID", "API", "LOG"].map(String::from)].into_iter().chain(rows));
    let FederationNode { api, token, .. } = &nodes[0];
    print_text(&format!(
        "{table}

{node_count} nodes are ready. {manifest_file} lists their tokens. In other terminals, try:

  {program} subscribe --config {last_config}
  echo 'Route 9 is closed' | {program} publish --config {first_config}
  curl {api}/v1/messages -H 'Content-Type: text/plain' --data-binary 'Shelter 4 is full' \\
    -H 'Authorization: Bearer {token}'

To see what is closed near you now, as a list and as a map:

  echo 'Bridge 2 is closed' | {program} publish --config {first_config} --subject bridge/2 --bbox 151.20,-33.86,151.22,-33.84
  {program} state --config {last_config} --near -33.87,151.21,30000
  {program} state --config {last_config} --feed geojson > map.geojson
  curl -u :{token} {api}/v1/feeds/current.geojson

Map: {api}/#token={token}&view=state
Console: {api}/#token={token}
Press Ctrl-C to stop all nodes."
    ))
}

/// The name under which the user started this program, which need not be on `PATH`.
fn get_program_name() -> String {
    quote_path(Path::new(&env::args_os().next().unwrap_or("nuhaven".into())))
}
