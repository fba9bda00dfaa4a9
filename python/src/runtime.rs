//! Runs futures for Python's threads.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::{pin::pin, process, time::Duration};

use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Awaits `future` without the interpreter's lock. An exception of a signal handler, such as Ctrl-C's, cancels it.
pub fn block_on<T: Send>(python: Python<'_>, future: impl Future<Output = PyResult<T>> + Send) -> PyResult<T> {
    let (runtime, mut future) = (get_runtime()?, pin!(future));
    loop {
        match python
            .detach(|| runtime.block_on(async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await }))
        {
            Ok(result) => return result,
            Err(_) => python.check_signals()?,
        }
    }
}

/// Awaits `future` for `timeout`, and then for as long as it progresses on data that has arrived.
///
/// The worker thread reads each chunk of a response only on demand, so a short timeout alone can expire before that read.
pub async fn limit_wait<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    let mut future = pin!(future);
    if !timeout.is_zero()
        && let Ok(output) = tokio::time::timeout(timeout, &mut future).await
    {
        return Some(output);
    }
    let flag = Arc::new(WakeFlag(AtomicBool::new(true)));
    let waker = Waker::from(flag.clone());
    while flag.0.swap(false, Ordering::AcqRel) {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return Some(output);
        }
        // This task ends once the only worker thread has run the earlier tasks and has polled the sockets.
        _ = tokio::spawn(tokio::task::yield_now()).await;
    }
    None
}

struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Release);
    }
}

/// A forked process lacks its parent's threads, so each process has its own runtime.
fn get_runtime() -> PyResult<&'static Runtime> {
    static RUNTIME: Mutex<Option<(u32, &'static Runtime)>> = Mutex::new(None);
    let mut current = RUNTIME.lock().expect("no holder panics");
    if let Some((_, runtime)) = current.filter(|&(process_id, _)| process_id == process::id()) {
        return Ok(runtime);
    }
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("nuhaven").enable_all().build()?;
    Ok(current.insert((process::id(), Box::leak(Box::new(runtime)))).1)
}
