//! A federation whose nodes run in this process, on file systems that a test can damage.

use std::io::{BufRead, BufReader};
use std::net::{TcpListener, UdpSocket};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use nuhaven_client::types::{Checkpoint, Delivery, Problem, Receipt, Status, StreamLine};
use nuhaven_node::federation::{FederationSpec, NodeSpec};
use nuhaven_node::{Config, Hooks};
use nuhaven_proto::roster::{Budget, RosterDraft};
use nuhaven_store::MemoryFileSystem;
use reqwest::Method;
use reqwest::blocking::{Client, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;

const TIMEOUT: Duration = Duration::from_secs(60);
pub const UNKNOWN_ID: &str = "1111111111111111111111111111111111111111111111111111111111111111";

pub struct Network {
    pub nodes: Vec<Node>,
    pub spec: FederationSpec,
    _directory: tempfile::TempDir,
}

impl Network {
    /// Creates the files, and starts no node.
    pub fn create(node_count: usize, edit: impl FnMut(&mut NodeSpec)) -> Self {
        let bind_ports = |_| (UdpSocket::bind("127.0.0.1:0").unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let sockets: Vec<_> = (0..node_count).map(bind_ports).collect();
        let nodes = sockets.iter().enumerate().map(|(index, (socket, listener))| {
            let mut node = NodeSpec::new(index, socket.local_addr().unwrap(), listener.local_addr().unwrap());
            node.config.network.vote_interval_ms = Some(5);
            node.config.network.batch_interval_ms = Some(2);
            node
        });
        // Another test may get a port that a node has released. With equal keys, the two networks would merge.
        let mut spec = FederationSpec { seed: rand::random(), budget: Budget::DEFAULT, nodes: nodes.collect() };
        spec.nodes.iter_mut().for_each(edit);
        let directory = tempfile::tempdir().unwrap();
        let federation = spec.create(directory.path()).unwrap();
        let client =
            Client::builder().no_proxy().tls_certs_only([]).pool_max_idle_per_host(0).timeout(TIMEOUT).build().unwrap();
        let nodes = federation.nodes.iter().zip(sockets).map(|(node, (socket, listener))| Node {
            config: Config::load(&node.config).unwrap(),
            file_system: MemoryFileSystem::default(),
            client: client.clone(),
            socket,
            listener,
            running: None,
        });
        Self { nodes: nodes.collect(), spec, _directory: directory }
    }

    pub fn start(node_count: usize, edit: impl FnMut(&mut NodeSpec)) -> Self {
        let mut network = Self::create(node_count, edit);
        network.start_stopped_nodes();
        network
    }

    /// Returns when every node is ready.
    pub fn start_stopped_nodes(&mut self) {
        self.nodes.iter_mut().filter(|node| node.running.is_none()).for_each(Node::start);
        for node in &self.nodes {
            node.wait_for_status("/readyz", 200);
        }
    }

    /// Returns the encoded successor of the first roster.
    pub fn create_second_roster(&self, edit: impl FnOnce(&mut RosterDraft)) -> Vec<u8> {
        let roster = nuhaven_node::files::read_roster(&self.nodes[0].config.roster_file).unwrap();
        roster.create_successor(self.spec.derive_authority_seed(), edit).unwrap().encode().to_vec()
    }
}

/// It keeps its ports while it is stopped.
pub struct Node {
    pub config: Config,
    pub file_system: MemoryFileSystem,
    pub client: Client,
    socket: UdpSocket,
    listener: TcpListener,
    running: Option<(oneshot::Sender<()>, JoinHandle<anyhow::Result<()>>)>,
}

impl Node {
    pub fn start(&mut self) {
        self.start_with_hooks(Hooks::default);
    }

    /// The node keeps its own sockets.
    pub fn start_with_hooks(&mut self, create_hooks: impl FnOnce() -> Hooks + Send + 'static) {
        let (config, file_system) = (self.config.clone(), self.file_system.clone());
        let socket = nuhaven_net::UdpSocket::from_std(self.socket.try_clone().unwrap()).unwrap();
        // Discards the datagrams that arrived while the node was stopped.
        while self.socket.recv(&mut [0]).is_ok() {}
        let api_listener = Some(self.listener.try_clone().unwrap());
        let (stop, stop_receiver) = oneshot::channel();
        let thread = thread::Builder::new()
            .name("server".into())
            .spawn(move || {
                let hooks = Hooks { socket: Some(Box::new(socket)), api_listener, ..create_hooks() };
                nuhaven_node::run_until(&config, hooks, file_system, async { Ok(stop_receiver.await?) })
            })
            .unwrap();
        self.running = Some((stop, thread));
    }

    pub fn stop(&mut self) {
        let result = self.try_stop();
        assert!(result.is_ok() || thread::panicking(), "the node failed: {result:?}");
    }

    pub fn try_stop(&mut self) -> anyhow::Result<()> {
        let Some((stop, thread)) = self.running.take() else { return Ok(()) };
        let _ = stop.send(());
        thread.join().map_err(|_| anyhow::anyhow!("the node panicked"))?
    }

    pub fn is_running(&self) -> bool {
        self.running.as_ref().is_some_and(|(_, thread)| !thread.is_finished())
    }

    /// Returns whether the node answers. Otherwise its start has failed.
    pub fn wait_for_start(&self) -> bool {
        let is_answering = || self.get("/livez").timeout(Duration::from_millis(200)).send().is_ok();
        wait_until("the end of the start", || !self.is_running() || is_answering());
        self.is_running()
    }

    pub fn has_storage_failed(&self) -> bool {
        self.get("/v1/status").expect_json::<Status>(200).storage.error.is_some()
    }

    /// Returns a stopped node with this one's key, an empty disk and other ports.
    pub fn create_second_host(&self) -> Self {
        let (mut config, listener) = (self.config.clone(), TcpListener::bind("127.0.0.1:0").unwrap());
        config.data_directory.set_extension("second");
        config.api.listen = listener.local_addr().unwrap();
        Self {
            config,
            file_system: MemoryFileSystem::default(),
            client: self.client.clone(),
            socket: UdpSocket::bind("127.0.0.1:0").unwrap(),
            listener,
            running: None,
        }
    }

    /// Stops the node, and returns the new peer address that it has from its next start.
    pub fn change_address(&mut self) -> String {
        self.stop();
        self.socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        self.socket.local_addr().unwrap().to_string()
    }

    pub fn request_without_token(&self, method: Method, path: &str) -> RequestBuilder {
        // A node requires a framed body, and the HTTP library frames an empty one only if it is a stream.
        let body = (method == Method::POST).then(|| reqwest::blocking::Body::new(std::io::empty()));
        body.into_iter().fold(self.client.request(method, self.config.get_api_url() + path), RequestBuilder::body)
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.request_without_token(method, path).bearer_auth(self.config.read_token().unwrap())
    }

    /// Index 0 of `api.tokens` is the admin token, 1 the publish token and 2 the read token.
    pub fn read_token(&self, index: usize) -> String {
        nuhaven_node::files::read_token(&self.config.api.tokens[index].file).unwrap()
    }

    pub fn create_client(&self) -> nuhaven_client::Client {
        nuhaven_client::Client::new(&self.config.get_api_url(), &self.read_token(0)).unwrap()
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.request(Method::GET, path)
    }

    pub fn post(&self, path: &str) -> RequestBuilder {
        self.request(Method::POST, path)
    }

    /// Returns the id of the saved message.
    pub fn publish(&self, payload: impl Into<Vec<u8>>) -> String {
        self.post("/v1/messages?timeout_ms=50000").body(payload.into()).expect_json::<Receipt>(201).id
    }

    pub fn resume(&self, checkpoint: &Checkpoint, query: &str) -> RequestBuilder {
        self.post(&format!("/v1/deliveries?{query}")).json(checkpoint)
    }

    pub fn wait_for_status(&self, path: &str, expected_status: u16) {
        wait_until(path, || self.get(path).send().unwrap().status() == expected_status);
    }

    /// Returns the `detail` of the problem `kind` in the status.
    pub fn find_problem(&self, kind: &str) -> Option<String> {
        let status: nuhaven_client::types::Status = self.get("/v1/status").expect_json(200);
        status.problems.into_iter().find(|problem| problem.kind == kind).map(|problem| problem.detail)
    }

    pub fn wait_for_delivery(&self, id: &str) {
        self.wait_for_status(&format!("/v1/messages/{id}"), 200);
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stop();
    }
}

pub trait RequestExt: Sized {
    fn expect_status(self, expected_status: u16) -> Response;

    #[track_caller]
    fn expect_json<T: DeserializeOwned>(self, expected_status: u16) -> T {
        self.expect_status(expected_status).json().unwrap()
    }

    /// `expected_text` must occur in the problem's code or detail.
    #[track_caller]
    fn expect_problem(self, expected_status: u16, expected_text: &str) -> Problem {
        let response = self.expect_status(expected_status);
        assert_eq!(response.headers()["content-type"], "application/problem+json");
        assert_eq!(response.headers().contains_key("retry-after"), matches!(expected_status, 429 | 503));
        let problem: Problem = response.json().unwrap();
        assert_eq!(problem.status, expected_status);
        assert!(problem.code == expected_text || problem.detail.contains(expected_text), "{problem:?}");
        problem
    }

    #[track_caller]
    fn read_lines(self) -> impl Iterator<Item = StreamLine> {
        BufReader::new(self.expect_status(200)).lines().map(|line| StreamLine::parse(line.unwrap().as_bytes()).unwrap())
    }

    /// Fails at a gap or an error line.
    #[track_caller]
    fn read_deliveries(self) -> impl Iterator<Item = Delivery> {
        let start = Instant::now();
        self.read_lines().filter_map(move |line| match line {
            StreamLine::Delivery(delivery) => Some(delivery),
            StreamLine::Heartbeat(_) | StreamLine::Progress(_) if start.elapsed() < TIMEOUT => None,
            line => panic!("expected a delivery, found {line:?}"),
        })
    }

    #[track_caller]
    fn read_ids(self) -> Vec<String> {
        self.read_deliveries().map(|delivery| delivery.id).collect()
    }
}

impl RequestExt for RequestBuilder {
    #[track_caller]
    fn expect_status(self, expected_status: u16) -> Response {
        let response = self.send().unwrap();
        assert_eq!(response.status(), expected_status, "{:?}", response.text());
        response
    }
}

pub fn run_async<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(TIMEOUT, future).await.unwrap() })
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "timeout while waiting for {description}");
        thread::sleep(Duration::from_millis(20));
    }
}
