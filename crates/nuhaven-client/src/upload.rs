//! A request body that reports the progress of its upload.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use tokio::sync::Notify;

/// The connection buffers 16 chunks, whose upload is not reported.
const CHUNK_SIZE: usize = 4 << 10;

/// Returns a body that notifies `progress` whenever the connection takes a part of `bytes`.
pub(crate) fn create_tracked_body(bytes: Vec<u8>, progress: Arc<Notify>) -> reqwest::Body {
    reqwest::Body::wrap(TrackedBody { remaining: bytes.into(), progress })
}

struct TrackedBody {
    remaining: Bytes,
    progress: Arc<Notify>,
}

impl http_body::Body for TrackedBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        self.progress.notify_one();
        let size = self.remaining.len().min(CHUNK_SIZE);
        Poll::Ready((size > 0).then(|| Ok(Frame::data(self.remaining.split_to(size)))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining.len() as u64)
    }
}
