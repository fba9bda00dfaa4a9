//! Accepts HTTP connections, with optional TLS, within connection and time limits.

mod connection;
mod send_queue;

use std::collections::HashMap;
use std::sync::Arc;
use std::{pin::pin, time::Duration};

use anyhow::{Context, Result};
use axum::Router;
use connection::TrackedSocket;
pub use connection::{Connection, MIN_STALL_TIME, Protection};
use futures_util::TryFutureExt;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use send_queue::get_send_queue_size;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::{TlsAcceptor, rustls};

use crate::config::{ApiConfig, TlsConfig};
use crate::files::read_secret;

/// Bounds a request's head, and the response bytes that a connection queues before it writes.
const MAX_BUFFER_SIZE: usize = 64 << 10;
/// Bounds the kernel memory of a client that does not read.
const MAX_UNSENT_BYTES: u32 = 256 << 10;
const CONNECTION_WAIT_TIMEOUT: Duration = Duration::from_millis(200);
/// Connections whose clients have stopped reading. Each holds a chunk of a stream and a kernel buffer.
const MAX_STALLED_CONNECTIONS: usize = 256;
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

pub struct Server {
    listener: std::net::TcpListener,
    tls: Option<TlsAcceptor>,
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
        let tls = config.tls.as_ref().map(load_tls).transpose()?;
        Ok(Self { listener, tls, max_connections, shutdown: watch::Sender::new(false) })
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
            result = accept_connections(listener, self.tls, router, end_waits, permits.clone(), shutdown) => result,
        };
        self.shutdown.send_replace(true);
        let _ = timeout(CLOSE_TIMEOUT, permits.acquire_many(self.max_connections as u32)).await;
        result
    }
}

pub fn load_tls(TlsConfig { certificate_file, key_file, .. }: &TlsConfig) -> Result<TlsAcceptor> {
    let chain = read_certificates("certificate_file", certificate_file)?;
    let key = PrivateKeyDer::from_pem_slice(read_secret(key_file).context("api.tls.key_file is refused")?.as_bytes())
        .with_context(|| format!("cannot read a PEM private key from api.tls.key_file {key_file:?}"))?;
    let config = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| format!("{certificate_file:?} is not a certificate for the key in {key_file:?}"))?;
    Ok(Arc::new(config).into())
}

/// Reads the file that the key `name` of `api.tls` names.
pub fn read_certificates(name: &str, path: &std::path::Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read PEM certificates from api.tls.{name} {path:?}"))?;
    anyhow::ensure!(!certificates.is_empty(), "api.tls.{name} {path:?} holds no PEM certificate");
    Ok(certificates)
}

/// The open connections by number.
type Connections = Arc<Mutex<HashMap<u64, Arc<Connection>>>>;

async fn accept_connections(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    end_waits: impl AsyncFn(),
    permits: Arc<Semaphore>,
    shutdown: Shutdown,
) -> Result<()> {
    let connections = Connections::default();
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
        let permit = acquire_permit(&permits, &connections, &end_waits).await?;
        let connection = Connection::new();
        connections.lock().insert(number, connection.clone());
        let socket = TrackedSocket { socket, connection: connection.clone(), send_queue_size: 0 };
        let (tls, router, shutdown, connections) = (tls.clone(), router.clone(), shutdown.clone(), connections.clone());
        let stall_permits = stall_permits.clone();
        tokio::spawn(async move {
            let serve = async {
                let Some(tls) = tls else { return serve_connection(socket, &connection, router, shutdown).await };
                if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await {
                    serve_connection(stream, &connection, router, shutdown).await;
                }
            };
            tokio::select! {
                biased;
                () = serve => {}
                () = connection.wait_for_close(&stall_permits) => {}
            }
            connections.lock().remove(&number);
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
    connections: &Connections,
    end_waits: &impl AsyncFn(),
) -> Result<OwnedSemaphorePermit> {
    let start = Instant::now();
    loop {
        if permits.available_permits() == 0 && !evict_connection(connections) {
            connections.lock().values().for_each(|connection| connection.disable_reuse());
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

fn evict_connection(connections: &Connections) -> bool {
    let (connections, now) = (connections.lock(), Instant::now());
    let candidates =
        connections.values().filter_map(|connection| Some((connection.get_eviction_key(now)?, connection)));
    candidates.min_by_key(|(key, _)| *key).inspect(|(_, connection)| connection.close()).is_some()
}

async fn serve_connection(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    state: &Arc<Connection>,
    router: Router,
    shutdown: Shutdown,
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
