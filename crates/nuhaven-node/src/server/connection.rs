//! The state of a client connection, from which the server decides which one to close when a limit is reached.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep};

use super::get_send_queue_size;

/// Connections whose clients have stopped reading. Each holds a chunk of a stream and a kernel buffer.
pub const MAX_STALLED_CONNECTIONS: usize = 256;
/// A connection whose client accepts no response bytes for this long is closed if half of [`MAX_STALLED_CONNECTIONS`] are
/// in use. It stays open otherwise, because a receiver's kernel reopens its window only after a large part of its buffer is
/// read, which hides a slow client's progress for minutes.
const LONG_STALL_TIME: Duration = Duration::from_secs(120);
const WRITE_CHECK_INTERVAL: Duration = Duration::from_secs(3);
const ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A connection that has transferred nothing for this long is stalled. It exceeds the heartbeat interval.
pub const MIN_STALL_TIME: Duration = Duration::from_secs(5);
/// The time that a request has to complete before its connection may be evicted.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(500);

/// Every request carries it as an extension.
pub struct Connection {
    activity: Mutex<Activity>,
    close_request: Notify,
    write_resumed: Notify,
}

struct Activity {
    /// The token of the latest authenticated request.
    token_index: Option<usize>,
    is_protected: bool,
    is_write_blocked: bool,
    is_reusable: bool,
    last_request: Instant,
    last_transfer: Instant,
}

impl Connection {
    pub fn new() -> Arc<Self> {
        let now = Instant::now();
        let activity = Activity {
            token_index: None,
            is_protected: false,
            is_write_blocked: false,
            is_reusable: true,
            last_request: now,
            last_transfer: now,
        };
        Arc::new(Self { activity: Mutex::new(activity), close_request: Notify::new(), write_resumed: Notify::new() })
    }

    pub fn record_authenticated_request(&self, token_index: usize) {
        let mut activity = self.activity.lock();
        (activity.token_index, activity.last_request) = (Some(token_index), Instant::now());
    }

    pub fn is_authenticated(&self) -> bool {
        self.get_token_index().is_some()
    }

    pub fn get_token_index(&self) -> Option<usize> {
        self.activity.lock().token_index
    }

    /// The time since the socket last read or wrote a byte, or its client acknowledged one.
    pub fn get_stall_time(&self) -> Duration {
        self.activity.lock().last_transfer.elapsed()
    }

    /// Exempts the connection from eviction by a new connection, until the result is dropped.
    pub fn protect(self: &Arc<Self>) -> Protection {
        self.activity.lock().is_protected = true;
        Protection(self.clone())
    }

    /// The connection with the lowest key is evicted first. `None` if it must stay open.
    pub fn get_eviction_key(&self, now: Instant) -> Option<(bool, Instant)> {
        let activity = self.activity.lock();
        let is_evictable = !activity.is_protected && now >= activity.last_request + MIN_EVICTION_AGE;
        is_evictable.then_some((activity.token_index.is_some(), activity.last_request))
    }

    /// Makes the next response the last one.
    pub fn disable_reuse(&self) {
        self.activity.lock().is_reusable = false;
    }

    pub fn is_reusable(&self) -> bool {
        self.activity.lock().is_reusable
    }

    pub fn close(&self) {
        self.close_request.notify_one();
    }

    pub async fn wait_for_close_request(&self) {
        self.close_request.notified().await;
    }

    /// Completes when the client has stopped reading and too few of `stall_permits` are available: none, or under half after
    /// [`LONG_STALL_TIME`]. It must share a task with the socket, so that its timer retries a blocked write.
    pub async fn wait_for_stall(&self, stall_permits: &Semaphore) {
        let mut permit = None;
        loop {
            sleep(WRITE_CHECK_INTERVAL).await;
            let stall_time = self.get_stall_time();
            if stall_time < MIN_STALL_TIME || !self.activity.lock().is_write_blocked {
                permit = None;
                continue;
            }
            permit = permit.or_else(|| stall_permits.try_acquire().ok());
            let are_permits_scarce = stall_permits.available_permits() < MAX_STALLED_CONNECTIONS / 2;
            if permit.is_none() || (are_permits_scarce && stall_time >= LONG_STALL_TIME) {
                return;
            }
        }
    }

    pub async fn wait_until_writable(&self) {
        while self.activity.lock().is_write_blocked {
            self.write_resumed.notified().await;
        }
    }
}

pub struct Protection(Arc<Connection>);

impl Drop for Protection {
    /// Restarts [`MIN_EVICTION_AGE`], so that the response is written.
    fn drop(&mut self) {
        let mut activity = self.0.activity.lock();
        (activity.is_protected, activity.last_request) = (false, Instant::now());
    }
}

/// A socket that records its progress in `connection`.
pub struct TrackedSocket {
    pub socket: TcpStream,
    pub connection: Arc<Connection>,
    /// The size of the kernel's send queue at the last blocked write.
    pub send_queue_size: usize,
}

impl TrackedSocket {
    /// Completes when the client has every written byte, or the connection has failed. Until then, it counts as blocked.
    pub async fn wait_until_acknowledged(&mut self) {
        while self.has_unacknowledged_bytes() && self.record_write(true).is_ok() {
            sleep(ACKNOWLEDGEMENT_POLL_INTERVAL).await;
        }
    }

    /// Makes the close of a socket that has unacknowledged bytes reset the connection, which frees them.
    pub fn discard_send_queue(&self) {
        if self.has_unacknowledged_bytes() {
            let _ = socket2::SockRef::from(&self.socket).set_linger(Some(Duration::ZERO));
        }
    }

    fn has_unacknowledged_bytes(&self) -> bool {
        // A FIN counts as one byte. After a reset, the socket has no peer and keeps its last queue size.
        self.socket.peer_addr().is_ok() && get_send_queue_size(&self.socket).is_ok_and(|size| size > 1)
    }

    fn record_write(&mut self, is_blocked: bool) -> io::Result<()> {
        // A slow client can read for minutes before the socket is writable again.
        let queue_size = if is_blocked { get_send_queue_size(&self.socket)? } else { 0 };
        let has_queue_shrunk = queue_size < std::mem::replace(&mut self.send_queue_size, queue_size);
        let mut activity = self.connection.activity.lock();
        if activity.is_write_blocked && !is_blocked {
            self.connection.write_resumed.notify_one();
        }
        activity.is_write_blocked = is_blocked;
        if !is_blocked || has_queue_shrunk {
            activity.last_transfer = Instant::now();
        }
        Ok(())
    }
}

impl AsyncRead for TrackedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        if result.is_ready() {
            self.connection.activity.lock().last_transfer = Instant::now();
        }
        result
    }
}

impl AsyncWrite for TrackedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.record_write(result.is_pending())?;
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn is_closed_after_long_stall(available_count: usize) -> bool {
        let (connection, stall_permits) = (Connection::new(), Semaphore::new(available_count));
        connection.activity.lock().is_write_blocked = true;
        connection.activity.lock().last_transfer -= LONG_STALL_TIME;
        tokio::time::timeout(WRITE_CHECK_INTERVAL * 3 / 2, connection.wait_for_stall(&stall_permits)).await.is_ok()
    }

    #[tokio::test]
    async fn long_stall_closes_a_connection_only_if_many_others_are_stalled() {
        let results = tokio::join!(
            is_closed_after_long_stall(MAX_STALLED_CONNECTIONS),
            is_closed_after_long_stall(MAX_STALLED_CONNECTIONS / 2)
        );
        assert_eq!(results, (false, true));
    }
}
