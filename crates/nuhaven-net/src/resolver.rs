//! Resolves one member's roster addresses without blocking the caller.
//!
//! Each lookup has its own short-lived thread. In a shared pool, names that time out would delay all others.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, OnceLock};
use std::{io, time::Duration};

use crate::UnreachableCause;

/// Concurrent lookups per member. With two, one name that times out does not delay the member's other names.
const MAX_LOOKUP_COUNT: usize = 2;
const LOOKUP_STACK_SIZE: usize = 256 << 10;
const MAX_ADDRESSES_PER_NAME: usize = 16;
/// A name is looked up again when a handshake needs it after this time.
const CACHE_DURATION: Duration = Duration::from_secs(5);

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
    lookup: Option<Arc<OnceLock<LookupResult>>>,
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
        let builder = std::thread::Builder::new().name("resolver".into()).stack_size(LOOKUP_STACK_SIZE);
        if let Err(error) = builder.spawn(move || lookup.set(resolve_name(&name))) {
            (self.lookup, self.error) = (None, Some(format!("cannot start a thread: {error}")));
        }
    }

    fn collect_result(&mut self) {
        match self.lookup.as_ref().and_then(|lookup| lookup.get()) {
            None => return,
            Some(Ok(addresses)) => (self.addresses, self.error) = (addresses.clone(), None),
            Some(Err(error)) => self.error = Some(error.to_string()),
        }
        self.lookup = None;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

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
