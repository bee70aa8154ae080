//! Resolves host names, so that a slow or failing name server delays only a name's first use.
//!
//! The system's resolver can take far longer than a dial may: 5 s for each silent name server. So a
//! lookup outlives the dial that started it, and its result serves the later ones.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;

/// How long after the start of a lookup its callers take the name's previous addresses.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// A lookup that takes longer is logged.
const SLOW_LOOKUP_DURATION: Duration = Duration::from_secs(1);
/// The minimum time between warnings about one name.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// Each name has at most one lookup thread.
const MAX_NAME_COUNT: usize = 4096;

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Returns the addresses of `host`, a DNS name or an IP address, with `port`. Needs a Tokio runtime.
///
/// It waits at most 100 ms for a name that this process has resolved before. Otherwise it waits for
/// the system's resolver, which continues if the future is dropped.
pub async fn resolve_host(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    static CACHE: LazyLock<NameCache> =
        LazyLock::new(|| NameCache::new(|host| Ok((host, 0).to_socket_addrs()?.collect())));
    CACHE.resolve_host(host, port).await
}

struct NameCache {
    look_up_host: Arc<LookupFunction>,
    entries: Mutex<HashMap<String, watch::Sender<Entry>>>,
}

#[derive(Default)]
struct Entry {
    /// The result of the last successful lookup.
    addresses: Vec<SocketAddr>,
    last_error: String,
    /// Set while a lookup runs.
    started_at: Option<Instant>,
    lookup_count: u64,
    warned_at: Option<Instant>,
}

impl NameCache {
    fn new(
        look_up_host: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self {
            look_up_host: Arc::new(look_up_host),
            entries: Mutex::default(),
        }
    }

    async fn resolve_host(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        let host = host.trim_start_matches('[').trim_end_matches(']');
        if let Ok(address) = host.parse::<IpAddr>() {
            return Ok(vec![(address, port).into()]);
        }
        let sender = self.get_entry(host)?;
        let (mut is_new, mut lookup_count, mut deadline) = (false, 0, None);
        sender.send_modify(|entry| {
            (is_new, lookup_count) = (entry.started_at.is_none(), entry.lookup_count);
            let started_at = *entry.started_at.get_or_insert_with(Instant::now);
            deadline = (!entry.addresses.is_empty()).then_some(started_at + REFRESH_TIMEOUT);
        });
        if is_new {
            self.start_lookup(host, &sender);
        }
        let mut receiver = sender.subscribe();
        let lookup = receiver.wait_for(|entry| entry.lookup_count > lookup_count);
        match deadline {
            Some(deadline) => drop(tokio::time::timeout_at(deadline.into(), lookup).await),
            None => drop(lookup.await),
        }
        let entry = sender.borrow();
        if entry.addresses.is_empty() {
            let message = format!("cannot resolve {host}: {}", entry.last_error);
            return Err(io::Error::other(message));
        }
        let mut addresses = entry.addresses.clone();
        (addresses.iter_mut()).for_each(|address| address.set_port(port));
        Ok(addresses)
    }

    fn get_entry(&self, host: &str) -> io::Result<watch::Sender<Entry>> {
        let mut entries = self.entries.lock();
        if entries.len() >= MAX_NAME_COUNT && !entries.contains_key(host) {
            entries.retain(|_, entry| entry.borrow().started_at.is_some());
            if entries.len() >= MAX_NAME_COUNT {
                let message =
                    format!("cannot resolve {host}: {MAX_NAME_COUNT} lookups are running");
                return Err(io::Error::other(message));
            }
        }
        Ok(entries.entry(host.to_owned()).or_default().clone())
    }

    /// The thread is not one of Tokio's, whose runtime would wait for it when it is dropped.
    fn start_lookup(&self, host: &str, entry: &watch::Sender<Entry>) {
        let (look_up_host, name, thread_entry) =
            (self.look_up_host.clone(), host.to_owned(), entry.clone());
        let thread = std::thread::Builder::new()
            .name("name-lookup".to_owned())
            .spawn(move || {
                let result = look_up_host(&name);
                thread_entry.send_modify(|entry| entry.finish_lookup(&name, result));
            });
        if let Err(error) = thread {
            entry.send_modify(|entry| entry.finish_lookup(host, Err(error)));
        }
    }
}

impl Entry {
    fn finish_lookup(&mut self, host: &str, result: io::Result<Vec<SocketAddr>>) {
        let duration = (self.started_at.take()).map_or(Duration::ZERO, |time| time.elapsed());
        self.lookup_count += 1;
        metrics::histogram!("rubicon_name_lookup_seconds").record(duration);
        if (result.is_err() || duration > SLOW_LOOKUP_DURATION)
            && (self.warned_at).is_none_or(|time| time.elapsed() > WARNING_INTERVAL)
        {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                host,
                duration_ms = duration.as_millis() as u64,
                error = result.as_ref().err().map(tracing::field::display),
                "a DNS lookup was slow or failed; check this host's name servers"
            );
        }
        match result {
            Ok(addresses) => self.addresses = addresses,
            Err(error) => {
                metrics::counter!("rubicon_name_lookup_failures_total").increment(1);
                self.last_error = error.to_string();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    type LookupResult = io::Result<Vec<SocketAddr>>;

    /// A cache in which each lookup waits for one result from the returned sender.
    fn create_cache() -> (NameCache, mpsc::Sender<LookupResult>) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let cache = NameCache::new(move |_| receiver.lock().recv().map_err(io::Error::other)?);
        (cache, sender)
    }

    fn create_addresses(last_byte: u8, port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last_byte], port).into()]
    }

    async fn wait_for_lookups(cache: &NameCache, count: u64) {
        let mut entry = cache.get_entry("alpha").unwrap().subscribe();
        drop(entry.wait_for(|entry| entry.lookup_count >= count).await);
    }

    #[tokio::test]
    async fn one_lookup_outlives_its_callers_and_serves_later_ones() {
        let (cache, results) = create_cache();
        for _ in 0..3 {
            let call = cache.resolve_host("alpha", 1);
            assert!(
                tokio::time::timeout(2 * REFRESH_TIMEOUT, call)
                    .await
                    .is_err()
            );
        }
        // The cache and the lookup thread.
        assert_eq!(Arc::strong_count(&cache.look_up_host), 2);
        results.send(Ok(create_addresses(1, 0))).unwrap();
        wait_for_lookups(&cache, 1).await;
        // This call's own lookup never ends.
        let addresses = cache.resolve_host("alpha", 7).await.unwrap();
        assert_eq!(addresses, create_addresses(1, 7));
    }

    #[tokio::test]
    async fn failure_keeps_the_previous_addresses_and_success_replaces_them() {
        let (cache, results) = create_cache();
        results.send(Err(io::Error::other("no server"))).unwrap();
        let error = cache.resolve_host("alpha", 7).await.unwrap_err();
        assert_eq!(error.to_string(), "cannot resolve alpha: no server");
        for (lookup_count, result, expected_byte) in [
            (2, Ok(create_addresses(1, 0)), 1),
            (3, Err(io::Error::other("no server")), 1),
            (4, Ok(create_addresses(2, 0)), 2),
        ] {
            results.send(result).unwrap();
            if lookup_count == 2 {
                cache.resolve_host("alpha", 7).await.unwrap();
            }
            wait_for_lookups(&cache, lookup_count).await;
            // This call starts the next lookup, and times out on it.
            let addresses = cache.resolve_host("alpha", 7).await.unwrap();
            assert_eq!(addresses, create_addresses(expected_byte, 7));
        }
    }

    #[tokio::test]
    async fn ip_address_needs_no_lookup() {
        let (cache, _results) = create_cache();
        for host in ["127.0.0.1", "[::1]"] {
            let expected: SocketAddr = format!("{host}:7").parse().unwrap();
            assert_eq!(cache.resolve_host(host, 7).await.unwrap(), [expected]);
        }
    }
}
