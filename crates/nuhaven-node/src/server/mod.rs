//! Accepts HTTP connections, with optional TLS, within connection and time limits.

mod connection;
mod send_queue;
mod tls;

use std::collections::HashMap;
use std::sync::Arc;
use std::{pin::pin, time::Duration};

use anyhow::{Context, Result};
use axum::Router;
pub use connection::{Connection, MIN_STALL_TIME, Protection};
use connection::{MAX_STALLED_CONNECTIONS, TrackedSocket};
use futures_util::TryFutureExt;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use send_queue::get_send_queue_size;
pub use tls::{TlsIdentity, read_certificates};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::config::ApiConfig;

/// Bounds a request's head, and the response bytes that a connection queues before it writes.
const MAX_BUFFER_SIZE: usize = 64 << 10;
/// Bounds the kernel memory of a client that does not read.
const MAX_UNSENT_BYTES: u32 = 256 << 10;
const CONNECTION_WAIT_TIMEOUT: Duration = Duration::from_millis(200);
const LISTEN_BACKLOG: i32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The lifetime of a connection that presents no valid token.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Also the idle timeout. It exceeds that of common client pools, so that a client does not reuse a closing connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
pub const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Shutdown(watch::Receiver<bool>);

impl Shutdown {
    pub fn is_started(&self) -> bool {
        *self.0.borrow()
    }

    pub async fn wait(&self) {
        let _ = self.0.clone().wait_for(|is_started| *is_started).await;
    }
}

/// The state of a server that a reload changes.
pub struct ServerControl {
    tls: Mutex<Option<TlsIdentity>>,
    /// The open connections by number.
    connections: Mutex<HashMap<u64, Arc<Connection>>>,
}

impl ServerControl {
    pub fn get_identity(&self) -> Option<TlsIdentity> {
        self.tls.lock().clone()
    }

    /// Open connections continue.
    pub fn set_identity(&self, identity: TlsIdentity) {
        *self.tls.lock() = Some(identity);
    }

    /// Closes the connections whose latest request had one of these tokens.
    pub fn close_connections(&self, token_indexes: &[usize]) {
        for connection in self.connections.lock().values() {
            if connection.get_token_index().is_some_and(|index| token_indexes.contains(&index)) {
                connection.close();
            }
        }
    }

    fn evict_connection(&self) -> bool {
        let (connections, now) = (self.connections.lock(), Instant::now());
        let candidates =
            connections.values().filter_map(|connection| Some((connection.get_eviction_key(now)?, connection)));
        candidates.min_by_key(|(key, _)| *key).inspect(|(_, connection)| connection.close()).is_some()
    }
}

pub struct Server {
    listener: std::net::TcpListener,
    control: Arc<ServerControl>,
    max_connections: usize,
    shutdown: watch::Sender<bool>,
}

impl Server {
    /// Raises the process's file descriptor limit, and reserves half of it so that clients cannot make the log fail.
    pub fn new(listener: std::net::TcpListener, config: &ApiConfig) -> Result<Self> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("cannot raise RLIMIT_NOFILE")?;
        let max_connections = config.max_connections.min(maximum.map_or(usize::MAX, |limit| limit as usize / 2));
        if max_connections < config.max_connections {
            tracing::warn!(max_connections, "api.max_connections is lowered to half of RLIMIT_NOFILE");
        }
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, LISTEN_BACKLOG)?;
        let tls = config.tls.as_ref().map(TlsIdentity::load).transpose()?;
        let control = Arc::new(ServerControl { tls: Mutex::new(tls), connections: Mutex::default() });
        Ok(Self { listener, control, max_connections, shutdown: watch::Sender::new(false) })
    }

    pub fn control(&self) -> &Arc<ServerControl> {
        &self.control
    }

    pub fn max_connections(&self) -> usize {
        self.max_connections
    }

    pub fn watch_shutdown(&self) -> Shutdown {
        Shutdown(self.shutdown.subscribe())
    }

    /// Serves until `stop` completes, and then gives open requests [`CLOSE_TIMEOUT`] to finish.
    ///
    /// `end_waits` makes the requests that wait for the network respond, so that their connections can be evicted.
    pub async fn serve(
        self,
        router: Router,
        end_waits: impl AsyncFn(),
        stop: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let permits = Arc::new(Semaphore::new(self.max_connections));
        let shutdown = self.watch_shutdown();
        let listener = TcpListener::from_std(self.listener)?;
        let result = tokio::select! {
            biased;
            result = stop => result,
            result = accept_connections(listener, self.control, router, end_waits, permits.clone(), shutdown) => result,
        };
        self.shutdown.send_replace(true);
        let _ = timeout(CLOSE_TIMEOUT, permits.acquire_many(self.max_connections as u32)).await;
        result
    }
}

async fn accept_connections(
    listener: TcpListener,
    control: Arc<ServerControl>,
    router: Router,
    end_waits: impl AsyncFn(),
    permits: Arc<Semaphore>,
    shutdown: Shutdown,
) -> Result<()> {
    let stall_permits = Arc::new(Semaphore::new(MAX_STALLED_CONNECTIONS));
    for number in 0.. {
        let socket = match accept_socket(&listener).await {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let permit = acquire_permit(&permits, &control, &end_waits).await?;
        let connection = Connection::new();
        control.connections.lock().insert(number, connection.clone());
        let mut socket = TrackedSocket { socket, connection: connection.clone(), send_queue_size: 0 };
        let (control, router, shutdown) = (control.clone(), router.clone(), shutdown.clone());
        let stall_permits = stall_permits.clone();
        tokio::spawn(async move {
            let serve = async {
                let acceptor = control.tls.lock().as_ref().map(|identity| identity.acceptor.clone());
                if let Some(acceptor) = acceptor {
                    if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(&mut socket)).await {
                        serve_connection(stream, &connection, router, &shutdown).await;
                    }
                } else {
                    serve_connection(&mut socket, &connection, router, &shutdown).await;
                }
                // The kernel keeps the unsent bytes of a closed socket, where no limit would count them.
                tokio::select! {
                    () = socket.wait_until_acknowledged() => {}
                    () = shutdown.wait() => {}
                }
            };
            // A connection of a revoked token must send nothing more, so the close is polled first.
            tokio::select! {
                biased;
                () = connection.wait_for_close_request() => socket.discard_send_queue(),
                () = serve => {}
                () = connection.wait_for_stall(&stall_permits) => socket.discard_send_queue(),
            }
            control.connections.lock().remove(&number);
            drop(permit);
        });
    }
    Ok(())
}

async fn accept_socket(listener: &TcpListener) -> std::io::Result<TcpStream> {
    let (socket, _) = listener.accept().await?;
    socket.set_nodelay(true)?;
    // A kernel without this option only buffers more.
    let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
    Ok(socket)
}

/// At the connection limit, closes the connection that has been unused for longest. If all are in use, each closes
/// after its next response, and after [`CONNECTION_WAIT_TIMEOUT`] `end_waits` is called.
async fn acquire_permit(
    permits: &Arc<Semaphore>,
    control: &ServerControl,
    end_waits: &impl AsyncFn(),
) -> Result<OwnedSemaphorePermit> {
    let start = Instant::now();
    loop {
        if permits.available_permits() == 0 && !control.evict_connection() {
            control.connections.lock().values().for_each(|connection| connection.disable_reuse());
            if start.elapsed() >= CONNECTION_WAIT_TIMEOUT {
                // The engine thread may be blocked.
                let _ = timeout(ACCEPT_RETRY_INTERVAL, end_waits()).await;
            }
        }
        if let Ok(permit) = timeout(ACCEPT_RETRY_INTERVAL, permits.clone().acquire_owned()).await {
            return Ok(permit?);
        }
    }
}

async fn serve_connection(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    state: &Arc<Connection>,
    router: Router,
    shutdown: &Shutdown,
) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(state.clone());
        router.call(request).map_ok(|mut response| {
            if !state.is_reusable() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    });
    let wait_for_close = async {
        if timeout(AUTHENTICATION_TIMEOUT, shutdown.wait()).await.is_err() && state.is_authenticated() {
            shutdown.wait().await;
        }
    };
    {
        let mut builder = hyper::server::conn::http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT).max_buf_size(MAX_BUFFER_SIZE);
        // A client may close its half after a complete request (RFC 9112, section 9.6).
        builder.max_header_size(MAX_BUFFER_SIZE).half_close(true);
        let mut connection = pin!(builder.serve_connection(TokioIo::new(&mut stream), service));
        tokio::select! {
            biased;
            _ = &mut connection => {}
            () = wait_for_close => {
                connection.as_mut().graceful_shutdown();
                return drop(timeout(CLOSE_TIMEOUT, connection).await);
            }
        }
    }
    // Closing with unread input resets the connection, and a client that is still uploading would lose the response.
    // One with a valid token may take as long for that as it may stay idle.
    let drain_timeout = if state.is_authenticated() { HEADER_TIMEOUT } else { CLOSE_TIMEOUT };
    let drain = async {
        let _ = tokio::io::AsyncWriteExt::shutdown(&mut stream).await;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    tokio::select! {
        _ = timeout(drain_timeout, drain) => {}
        () = shutdown.wait() => {}
    }
}
