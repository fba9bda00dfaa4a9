//! Resolves roster addresses without blocking the caller.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// Lookup threads start on demand and exit when no lookup is waiting.
const MAX_THREAD_COUNT: usize = 16;
/// A name is looked up again when a handshake needs it after this time.
const CACHE_DURATION: Duration = Duration::from_secs(5);

pub struct Resolver {
    local_ip: IpAddr,
    state: SharedState,
}

#[derive(Clone, Default)]
struct SharedState(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    entries: HashMap<String, Entry>,
    requests: VecDeque<String>,
    thread_count: usize,
}

#[derive(Default)]
struct Entry {
    /// The last successful result. It stays in use while lookups fail.
    addresses: Vec<SocketAddr>,
    expiry: Duration,
    is_pending: bool,
}

impl Resolver {
    pub fn new(local_ip: IpAddr) -> Self {
        Self { local_ip, state: SharedState::default() }
    }

    /// Returns the known addresses of `names` that the local socket can reach, and starts the lookups that are due.
    pub fn resolve_names(&self, now: Duration, names: &[String]) -> Vec<SocketAddr> {
        let resolve = |name: &String| name.parse().map_or_else(|_| self.get_cached(now, name), |address| vec![address]);
        let is_reachable = |address: &SocketAddr| {
            self.local_ip == Ipv6Addr::UNSPECIFIED || address.is_ipv4() == self.local_ip.is_ipv4()
        };
        names.iter().flat_map(resolve).filter(is_reachable).collect()
    }

    fn get_cached(&self, now: Duration, name: &str) -> Vec<SocketAddr> {
        let state = &mut *self.state.lock();
        let entry = state.entries.entry(name.to_owned()).or_default();
        if !entry.is_pending && entry.expiry <= now {
            entry.is_pending = true;
            entry.expiry = now + CACHE_DURATION;
            state.requests.push_back(name.to_owned());
        }
        if !state.requests.is_empty() && state.thread_count < MAX_THREAD_COUNT {
            let shared_state = self.state.clone();
            match std::thread::Builder::new().name("resolver".into()).spawn(move || shared_state.run_lookups()) {
                Ok(_) => state.thread_count += 1,
                Err(error) => tracing::warn!(name, %error, "cannot start a thread to resolve a roster address"),
            }
        }
        entry.addresses.clone()
    }
}

impl SharedState {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics while it holds the resolver state")
    }

    fn run_lookups(&self) {
        let mut state = self.lock();
        while let Some(name) = state.requests.pop_front() {
            drop(state);
            let result = name.to_socket_addrs().inspect_err(|error| tracing::debug!(name, %error, "DNS lookup failed"));
            state = self.lock();
            let entry = state.entries.entry(name).or_default();
            entry.is_pending = false;
            if let Ok(addresses) = result {
                entry.addresses = addresses.collect();
            }
        }
        state.thread_count -= 1;
    }
}
