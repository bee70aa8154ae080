//! A named limit: fair shares for the public, and a reserve for each process of the topology.

use std::sync::Arc;

use foldhash::HashMap;
use futures::{Stream, StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use rubicon_types::NodeId;
use tonic::Status;

use crate::{
    Caller,
    caller::ClientId,
    produce_in_task,
    shares::{Capacity, Priority, Shares},
};

/// A bound on concurrent calls of one kind. Clones share it.
///
/// At the limit, a call is refused with `RESOURCE_EXHAUSTED` unless it can close a connection that
/// is idle or holds more. Each process of the topology has the same capacity again, for itself.
/// So has each client of a gateway, within the gateway's share of the port's bytes and connections.
#[derive(Clone)]
pub struct Limit(Arc<PermitPool>);

/// A process of the topology, or `None` for the public, and the client for which it calls.
type SharesKey = (Option<NodeId>, Option<ClientId>);

struct PermitPool {
    name: &'static str,
    /// The configured value, for messages.
    value: usize,
    capacity: Capacity,
    separates_forwarded_clients: bool,
    /// The public's, and those of which something is held.
    shares: Mutex<HashMap<SharesKey, Shares>>,
    usage_ratio: metrics::Gauge,
}

impl Limit {
    /// Creates a limit of `max_count` permits. Refusals and metrics call it `name`.
    pub fn new(name: &'static str, max_count: usize) -> Self {
        Self::create_pool(name, max_count, Capacity::from_total(max_count), true)
    }

    /// Creates a limit whose units are bytes. A client gets at most 3/4, and a connection half of that.
    pub(crate) fn from_mib(name: &'static str, max_mib: usize) -> Self {
        let total = max_mib << 20;
        let capacity = Capacity {
            total,
            per_client: total / 4 * 3,
            per_connection: total / 8 * 3,
        };
        Self::with_capacity(name, max_mib, capacity)
    }

    /// Creates a limit on a resource of the port, which all clients of a gateway share.
    pub(crate) fn with_capacity(name: &'static str, value: usize, capacity: Capacity) -> Self {
        Self::create_pool(name, value, capacity, false)
    }

    fn create_pool(
        name: &'static str,
        value: usize,
        capacity: Capacity,
        separates_forwarded_clients: bool,
    ) -> Self {
        Self(Arc::new(PermitPool {
            name,
            value,
            capacity,
            separates_forwarded_clients,
            shares: Mutex::default(),
            usage_ratio: metrics::gauge!("rubicon_api_limit_usage_ratio", "limit" => name),
        }))
    }

    pub(crate) fn capacity(&self) -> Capacity {
        self.0.capacity
    }

    pub(crate) fn count_connection_units(&self, caller: &Caller) -> usize {
        self.update_shares(caller, |shares| {
            shares.count_connection_units(&caller.connection)
        })
    }

    /// Closes up to `count` connections of the public, each of the client that holds the most.
    pub(crate) fn evict_connections(&self, count: usize) {
        if let Some(shares) = self.0.shares.lock().get_mut(&(None, None)) {
            (0..count).for_each(|_| shares.evict_connection());
        }
    }

    /// Takes a permit for a call of the [current caller](Caller::current) that ends by itself.
    pub fn acquire_permit(&self) -> Result<Permit, Status> {
        self.acquire_units(&Caller::current(), 1, Priority::Request)
    }

    /// Takes a permit for a stream of the [current caller](Caller::current) that has no end.
    pub fn acquire_subscription(&self) -> Result<Permit, Status> {
        self.acquire_units(&Caller::current(), 1, Priority::Subscription)
    }

    pub(crate) fn acquire_units(
        &self,
        caller: &Caller,
        unit_count: usize,
        priority: Priority,
    ) -> Result<Permit, Status> {
        let mut permit = self.create_empty_permit(caller, priority);
        permit.resize(unit_count)?;
        Ok(permit)
    }

    pub(crate) fn create_empty_permit(&self, caller: &Caller, priority: Priority) -> Permit {
        Permit {
            limit: self.clone(),
            caller: caller.clone(),
            unit_count: 0,
            priority,
        }
    }

    fn update_shares<T>(&self, caller: &Caller, update: impl FnOnce(&mut Shares) -> T) -> T {
        let PermitPool { name, capacity, .. } = *self.0;
        let mut all_shares = self.0.shares.lock();
        let forwarded_client =
            (caller.forwarded_client).filter(|_| self.0.separates_forwarded_clients);
        let key = (caller.node, forwarded_client);
        let shares = all_shares.entry(key).or_insert_with(|| match caller.node {
            Some(_) => Shares::new(Capacity::from_total(capacity.total)),
            None => Shares::new(capacity),
        });
        let output = update(shares);
        if caller.node.is_none() {
            (self.0.usage_ratio).set(shares.unit_count() as f64 / capacity.total as f64);
        }
        if let count @ 1.. = std::mem::take(&mut shares.eviction_count) {
            metrics::counter!("rubicon_api_evictions_total", "limit" => name).increment(count);
        }
        // The public's tables keep their capacity for the next burst.
        if shares.unit_count() == 0 && caller.node.is_some() {
            all_shares.remove(&key);
        }
        output
    }
}

/// Counts a refusal at the limit `name`, which is set to `value`, and returns it.
pub fn report_refusal(name: &'static str, value: usize) -> Status {
    metrics::counter!("rubicon_api_refusals_total", "limit" => name).increment(1);
    Status::resource_exhausted(format!(
        "this client's share of the server's limit {name} = {value} is in use"
    ))
}

/// Units of a [`Limit`], which are returned when this is dropped.
pub struct Permit {
    limit: Limit,
    caller: Caller,
    unit_count: usize,
    priority: Priority,
}

impl Permit {
    /// Like [`produce_in_task`], and holds the permit until the stream is dropped. Each message counts
    /// as activity of the connection, unless the permit is that of a subscription.
    pub fn attach<T, E>(
        self,
        messages: impl Stream<Item = Result<T, E>> + Send + 'static,
    ) -> BoxStream<'static, Result<T, E>>
    where
        T: prost::Message + 'static,
        E: From<Status> + Send + 'static,
    {
        let messages = produce_in_task(messages);
        messages.inspect(move |_| self.record_progress()).boxed()
    }

    pub(crate) fn unit_count(&self) -> usize {
        self.unit_count
    }

    fn record_progress(&self) {
        if self.priority != Priority::Subscription {
            self.caller.connection.record_activity();
        }
    }

    /// Raises the number of units to `unit_count`, or to a connection's whole share if that is
    /// less, so that an item of any size can pass alone. A failure changes nothing.
    pub(crate) fn grow_to(&mut self, unit_count: usize) -> Result<(), Status> {
        let max_count = self.limit.capacity().per_connection;
        self.resize(unit_count.min(max_count).max(self.unit_count))
    }

    /// Changes the number of units. Only an increase can fail, and it then changes nothing.
    pub(crate) fn resize(&mut self, unit_count: usize) -> Result<(), Status> {
        self.shrink_to(unit_count);
        let added_count = unit_count - self.unit_count;
        let acquire_units = |shares: &mut Shares| {
            shares.acquire_units(&self.caller.connection, added_count, self.priority)
        };
        if added_count > 0 && !self.limit.update_shares(&self.caller, acquire_units) {
            return Err(report_refusal(self.limit.0.name, self.limit.0.value));
        }
        self.unit_count = unit_count;
        Ok(())
    }

    /// Returns the units above `unit_count`.
    pub(crate) fn shrink_to(&mut self, unit_count: usize) {
        if unit_count < self.unit_count {
            self.limit.update_shares(&self.caller, |shares| {
                shares.release_units(&self.caller.connection, self.unit_count - unit_count)
            });
            self.unit_count = unit_count;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
