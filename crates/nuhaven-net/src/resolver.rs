//! Resolves one member's roster addresses without blocking the caller.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use crate::UnreachableCause;
use crate::thread_pool::ThreadPool;

/// Concurrent lookups per member. With two, one name that times out does not delay the member's other names.
const MAX_LOOKUP_COUNT: usize = 2;
/// The shortest timeout that `resolv.conf` allows.
const SLOW_LOOKUP_TIME: Duration = Duration::from_secs(1);
const MAX_ADDRESSES_PER_NAME: usize = 16;
/// A name is looked up again when a handshake needs it after this time.
const CACHE_DURATION: Duration = Duration::from_secs(5);

/// Indexed by [`Entry::is_slow`], so that names that time out do not delay names that answer.
static POOLS: [ThreadPool; 2] = [const { ThreadPool::new() }; 2];

type LookupResult = io::Result<Vec<SocketAddr>>;

#[derive(Default)]
pub struct Resolver {
    literal_addresses: Vec<SocketAddr>,
    entries: Vec<Entry>,
}

#[derive(Default)]
struct Entry {
    name: String,
    /// The last successful result. It stays in use while lookups fail.
    addresses: Vec<SocketAddr>,
    error: Option<String>,
    expiry: Duration,
    /// Whether the last lookup took [`SLOW_LOOKUP_TIME`] or longer.
    is_slow: bool,
    /// Receives the result and the duration of the unfinished lookup.
    lookup: Option<Arc<OnceLock<(LookupResult, Duration)>>>,
}

impl Resolver {
    /// Collects finished lookups of `names`, and starts those that are due.
    pub fn update_names(&mut self, now: Duration, names: &[String]) {
        self.update_with(now, names, |name| Ok(name.to_socket_addrs()?.take(MAX_ADDRESSES_PER_NAME).collect()));
    }

    /// The addresses that were known at the last [`Self::update_names`].
    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.literal_addresses.iter().chain(self.entries.iter().flat_map(|entry| &entry.addresses)).copied().collect()
    }

    /// Describes a name that has no known address.
    pub fn find_failure(&self) -> Option<UnreachableCause> {
        let entry = self.entries.iter().find(|entry| entry.addresses.is_empty())?;
        let error = entry.error.clone().unwrap_or_else(|| "the resolver has not answered".into());
        Some(UnreachableCause::Dns { name: entry.name.clone(), error })
    }

    fn update_with(&mut self, now: Duration, names: &[String], resolve_name: fn(&str) -> LookupResult) {
        self.entries.retain(|entry| names.contains(&entry.name));
        self.literal_addresses = Vec::with_capacity(names.len());
        for name in names {
            match name.parse() {
                Ok(address) => self.literal_addresses.push(address),
                Err(_) if self.entries.iter().any(|entry| entry.name == *name) => {}
                Err(_) => self.entries.push(Entry { name: name.clone(), ..Entry::default() }),
            }
        }
        self.entries.iter_mut().for_each(Entry::collect_result);
        let running_count = self.entries.iter().filter(|entry| entry.lookup.is_some()).count();
        for _ in running_count..MAX_LOOKUP_COUNT {
            let due_entries = self.entries.iter_mut().filter(|entry| entry.lookup.is_none() && entry.expiry <= now);
            let Some(entry) = due_entries.min_by_key(|entry| entry.expiry) else { break };
            entry.start_lookup(now, resolve_name);
        }
    }
}

impl Entry {
    fn start_lookup(&mut self, now: Duration, resolve_name: fn(&str) -> LookupResult) {
        self.expiry = now + CACHE_DURATION;
        let (name, lookup) = (self.name.clone(), self.lookup.insert(Arc::default()).clone());
        let run_lookup = move || {
            let start = Instant::now();
            lookup.get_or_init(|| (resolve_name(&name), start.elapsed()));
        };
        if let Err(error) = POOLS[usize::from(self.is_slow)].submit_job(run_lookup) {
            (self.lookup, self.error) = (None, Some(format!("cannot start a thread: {error}")));
        }
    }

    fn collect_result(&mut self) {
        let Some((result, duration)) = self.lookup.as_ref().and_then(|lookup| lookup.get()) else { return };
        match result {
            Ok(addresses) => (self.addresses, self.error) = (addresses.clone(), None),
            Err(error) => self.error = Some(error.to_string()),
        }
        (self.is_slow, self.lookup) = (*duration >= SLOW_LOOKUP_TIME, None);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::thread::{self, ThreadId};

    use super::*;
    use crate::thread_pool::MAX_THREAD_COUNT;

    static TIMEOUT_SIGNAL: OnceLock<()> = OnceLock::new();

    fn resolve_name(name: &str) -> LookupResult {
        if name == "fast:1" {
            return Ok(vec![([127, 0, 0, 1], 1).into()]);
        }
        TIMEOUT_SIGNAL.wait();
        Err(io::ErrorKind::TimedOut.into())
    }

    fn update_until(names: &[&str], predicate: impl Fn(&Resolver) -> bool) {
        let names: Vec<_> = names.iter().map(|name| name.to_string()).collect();
        let (mut resolver, start) = (Resolver::default(), Instant::now());
        while !predicate(&resolver) {
            assert!(start.elapsed() < Duration::from_secs(60), "the lookups of {names:?} did not finish");
            resolver.update_with(Duration::ZERO, &names, resolve_name);
            std::thread::yield_now();
        }
    }

    #[test]
    fn names_that_time_out_share_a_bounded_number_of_threads() {
        static THREAD_IDS: Mutex<Vec<ThreadId>> = Mutex::new(Vec::new());
        let outage_guard = THREAD_IDS.lock().unwrap();
        let mut entries: Vec<_> = (0..1000).map(|_| Entry { is_slow: true, ..Entry::default() }).collect();
        for entry in &mut entries {
            entry.start_lookup(Duration::ZERO, |_| {
                THREAD_IDS.lock().unwrap().push(thread::current().id());
                Err(io::ErrorKind::TimedOut.into())
            });
        }
        update_until(&["fast:1"], |resolver| resolver.list_addresses().len() == 1);
        drop(outage_guard);
        assert!(entries.iter().all(|entry| entry.lookup.as_ref().unwrap().wait().0.is_err()));
        let thread_count = THREAD_IDS.lock().unwrap().iter().collect::<std::collections::HashSet<_>>().len();
        assert!(thread_count <= MAX_THREAD_COUNT, "thread_count {thread_count}");
    }

    #[test]
    fn blocked_lookups_delay_no_other_name_and_are_reported() {
        let has_error = |resolver: &Resolver, error: &str| {
            resolver.find_failure() == Some(UnreachableCause::Dns { name: "slow:1".into(), error: error.into() })
        };
        (0..200)
            .for_each(|_| update_until(&["slow:1"], |resolver| has_error(resolver, "the resolver has not answered")));
        update_until(&["slow:1", "fast:1"], |resolver| resolver.list_addresses().len() == 1);
        TIMEOUT_SIGNAL.set(()).unwrap();
        update_until(&["slow:1"], |resolver| has_error(resolver, "timed out"));
    }
}
