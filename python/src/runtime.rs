//! Runs futures for Python's threads.

use std::sync::Mutex;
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
