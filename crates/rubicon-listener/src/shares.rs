//! Divides a capacity among clients, and among the connections of each client.
//!
//! While there is room, anyone may take it. When there is none, a request either is refused or closes
//! a connection with a weaker claim: one of the client that holds the most, idle before busy, then
//! the largest, then the least recently active. So whoever came first cannot lock others out.
//! A large request takes from smaller connections only if it finds none of its own size.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexMap;

use crate::caller::{ClientId, Connection};

/// The connections that are compared for one eviction, which holds the limit's lock. The larger
/// sample is taken only if the smaller has no idle victim (`journal/decisions/api/port-limits.md`).
const MIN_SAMPLE_COUNT: usize = 16;
const MAX_SAMPLE_COUNT: usize = 256;
/// Holdings are compared in steps of the capacity divided by this, so that small ones are equal.
const SIZE_CLASS_COUNT: usize = 256;
/// How long a connection must be idle before an equal subscription may replace it. Otherwise
/// subscribers above a limit would evict each other in a loop.
pub(crate) const MIN_REPLACED_IDLE_DURATION: Duration = Duration::from_secs(10);

/// Which connections of equal size a request may evict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Those that have been idle for [`MIN_REPLACED_IDLE_DURATION`].
    Subscription,
    /// Idle ones.
    Request,
    /// Any. It is for a computed response, and for a new connection, which may yet authenticate.
    Required,
}

/// The units that may be held.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Capacity {
    pub total: usize,
    pub per_client: usize,
    pub per_connection: usize,
}

impl Capacity {
    /// A capacity that one connection may use alone.
    pub fn from_total(total: usize) -> Self {
        Self {
            total,
            per_client: total,
            per_connection: total,
        }
    }
}

struct Holding {
    connection: Arc<Connection>,
    unit_count: usize,
}

#[derive(Default)]
struct Client {
    unit_count: usize,
    holdings: IndexMap<u32, Holding, RandomState>,
}

pub(crate) struct Shares {
    capacity: Capacity,
    unit_count: usize,
    clients: HashMap<ClientId, Client>,
    /// Only an eviction needs it, so it exists from one until half of the capacity is free.
    clients_by_size: Option<BTreeSet<(usize, ClientId)>>,
    sample_start: usize,
    /// The connections closed since this was last reset.
    pub eviction_count: u64,
}

impl Shares {
    pub fn new(capacity: Capacity) -> Self {
        Self {
            capacity,
            unit_count: 0,
            clients: HashMap::default(),
            clients_by_size: None,
            sample_start: 0,
            eviction_count: 0,
        }
    }

    pub fn unit_count(&self) -> usize {
        self.unit_count
    }

    /// Gives `unit_count` more units to `connection`, evicting others if necessary. Returns whether it did.
    pub fn acquire_units(
        &mut self,
        connection: &Arc<Connection>,
        unit_count: usize,
        priority: Priority,
    ) -> bool {
        let new_count = self.count_connection_units(connection) + unit_count;
        if new_count > self.capacity.per_connection || connection.closed.is_cancelled() {
            return false;
        }
        while let Some(client) = self.select_evicted_client(connection.client, unit_count) {
            self.sample_start = self.sample_start.wrapping_add(MIN_SAMPLE_COUNT);
            let can_evict =
                |victim: &&Holding| self.can_evict(victim, connection, unit_count, priority);
            let size_class = self.get_size_class(new_count);
            let victim =
                (self.select_victim(client, Some(connection), size_class, MIN_SAMPLE_COUNT))
                    .filter(|victim| self.get_size_class(victim.unit_count) >= size_class)
                    .filter(|victim| !victim.connection.is_busy() && can_evict(victim))
                    .or_else(|| {
                        self.select_victim(client, Some(connection), size_class, MAX_SAMPLE_COUNT)
                    })
                    .filter(can_evict);
            let Some(victim) = victim.map(|victim| victim.connection.clone()) else {
                return false;
            };
            self.close_connection(&victim);
        }
        self.set_units(connection, new_count);
        true
    }

    /// Closes the connection with the weakest claim among those of the client that holds the most.
    pub fn evict_connection(&mut self) {
        let client = (self.clients.iter()).max_by_key(|(_, client)| client.unit_count);
        let victim = client.and_then(|(id, _)| self.select_victim(*id, None, 0, MAX_SAMPLE_COUNT));
        if let Some(victim) = victim.map(|victim| victim.connection.clone()) {
            self.close_connection(&victim);
        }
    }

    fn close_connection(&mut self, victim: &Arc<Connection>) {
        victim.closed.cancel();
        self.release_units(victim, usize::MAX);
        self.eviction_count += 1;
    }

    /// Returns up to `unit_count` units. An evicted connection has none left.
    pub fn release_units(&mut self, connection: &Arc<Connection>, unit_count: usize) {
        let held_count = self.count_connection_units(connection);
        self.set_units(connection, held_count.saturating_sub(unit_count));
    }

    fn set_units(&mut self, connection: &Arc<Connection>, unit_count: usize) {
        let client = self.clients.entry(connection.client).or_default();
        let previous = match unit_count {
            0 => client.holdings.swap_remove(&connection.number),
            _ => {
                let holding = Holding {
                    connection: connection.clone(),
                    unit_count,
                };
                client.holdings.insert(connection.number, holding)
            }
        };
        let previous_count = previous.map_or(0, |holding| holding.unit_count);
        let previous_entry = (client.unit_count, connection.client);
        client.unit_count = client.unit_count + unit_count - previous_count;
        self.unit_count = self.unit_count + unit_count - previous_count;
        if self.unit_count <= self.capacity.total / 2 {
            self.clients_by_size = None;
        }
        if let Some(sizes) = &mut self.clients_by_size {
            sizes.remove(&previous_entry);
            sizes.extend((client.unit_count > 0).then_some((client.unit_count, connection.client)));
        }
        if client.unit_count == 0 {
            self.clients.remove(&connection.client);
        }
    }

    fn count_client_units(&self, client: ClientId) -> usize {
        self.clients
            .get(&client)
            .map_or(0, |client| client.unit_count)
    }

    pub fn count_connection_units(&self, connection: &Connection) -> usize {
        (self.clients.get(&connection.client))
            .and_then(|client| client.holdings.get(&connection.number))
            .map_or(0, |holding| holding.unit_count)
    }

    fn get_size_class(&self, unit_count: usize) -> usize {
        unit_count / (self.capacity.total / SIZE_CLASS_COUNT).max(1)
    }

    /// The client that must give up units before `requester` gets `unit_count`, if they do not fit.
    fn select_evicted_client(
        &mut self,
        requester: ClientId,
        unit_count: usize,
    ) -> Option<ClientId> {
        let held_count = self.count_client_units(requester);
        if held_count + unit_count > self.capacity.per_client {
            return Some(requester);
        }
        if self.unit_count + unit_count <= self.capacity.total {
            return None;
        }
        let sizes = self.clients_by_size.get_or_insert_with(|| {
            let clients = self.clients.iter();
            clients
                .map(|(id, client)| (client.unit_count, *id))
                .collect()
        });
        let larger = sizes.last().filter(|(count, _)| *count > held_count);
        Some(larger.map_or(requester, |(_, client)| *client))
    }

    /// The weakest claim in a sample of the connections of `client`, other than `requester`.
    /// Those below `size_class` come last.
    fn select_victim(
        &self,
        client: ClientId,
        requester: Option<&Connection>,
        size_class: usize,
        sample_count: usize,
    ) -> Option<&Holding> {
        let holdings = &self.clients.get(&client)?.holdings;
        (0..holdings.len().min(sample_count))
            .map(|offset| &holdings[(self.sample_start % holdings.len() + offset) % holdings.len()])
            .filter(|holding| Some(holding.connection.number) != requester.map(|own| own.number))
            .min_by_key(|holding| {
                (
                    self.get_size_class(holding.unit_count) < size_class,
                    holding.connection.is_busy(),
                    Reverse(self.get_size_class(holding.unit_count)),
                    holding.connection.active_at_us(),
                )
            })
    }

    fn can_evict(
        &self,
        victim: &Holding,
        requester: &Connection,
        unit_count: usize,
        priority: Priority,
    ) -> bool {
        let held_count = self.count_connection_units(requester);
        let victim_class = self.get_size_class(victim.unit_count);
        let is_larger = victim_class > self.get_size_class(held_count + unit_count)
            || self.count_client_units(victim.connection.client)
                > self.count_client_units(requester.client) + unit_count;
        let is_smaller = victim_class < self.get_size_class(held_count);
        let is_idle = !victim.connection.is_busy();
        is_larger
            || match priority {
                Priority::Subscription => {
                    is_idle
                        && victim.unit_count > held_count
                        && victim.connection.get_idle_duration() >= MIN_REPLACED_IDLE_DURATION
                }
                _ if is_smaller => is_idle && requester.is_busy(),
                Priority::Request => is_idle,
                Priority::Required => true,
            }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::{Caller, PortConfig, WorkGuard, acceptor::Port};

    fn create_connection(host: u8) -> Arc<Connection> {
        let address = Ipv4Addr::new(192, 0, 2, host);
        Connection::new(Port::new(PortConfig::default()), address.into())
    }

    fn begin_work(connection: &Arc<Connection>) -> WorkGuard {
        Caller::new(connection.clone()).begin_work()
    }

    /// A full capacity of 4, of which each of 4 connections of host 1 holds one unit.
    async fn create_full_shares() -> (Shares, Vec<Arc<Connection>>) {
        let (mut shares, mut holders) = (Shares::new(Capacity::from_total(4)), Vec::new());
        for index in 0..4 {
            holders.push(create_connection(1));
            assert!(shares.acquire_units(&holders[index], 1, Priority::Request));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        (shares, holders)
    }

    fn list_closed(connections: &[Arc<Connection>]) -> Vec<usize> {
        let indexes = 0..connections.len();
        indexes
            .filter(|index| connections[*index].closed.is_cancelled())
            .collect()
    }

    #[tokio::test(start_paused = true)]
    async fn request_evicts_the_longest_idle_connection_of_its_own_address() {
        let (mut shares, holders) = create_full_shares().await;
        let _work = begin_work(&holders[0]);
        assert!(shares.acquire_units(&create_connection(1), 1, Priority::Request));
        assert_eq!(list_closed(&holders), [1]);
        shares.release_units(&holders[1], 1);
        assert_eq!(shares.unit_count(), 4);
        assert!(!shares.acquire_units(&holders[1], 1, Priority::Required));
    }

    #[tokio::test(start_paused = true)]
    async fn busy_connections_yield_only_to_a_smaller_client_or_a_required_request() {
        let (mut shares, holders) = create_full_shares().await;
        let _work: Vec<_> = holders.iter().map(begin_work).collect();
        assert!(!shares.acquire_units(&create_connection(1), 1, Priority::Request));
        assert!(shares.acquire_units(&create_connection(2), 1, Priority::Subscription));
        assert!(shares.acquire_units(&create_connection(1), 1, Priority::Required));
        assert_eq!(list_closed(&holders), [0, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn subscription_replaces_an_equal_one_only_after_the_idle_duration() {
        let (mut shares, holders) = create_full_shares().await;
        assert!(!shares.acquire_units(&create_connection(1), 1, Priority::Subscription));
        tokio::time::advance(MIN_REPLACED_IDLE_DURATION).await;
        assert!(shares.acquire_units(&create_connection(1), 1, Priority::Subscription));
        assert_eq!(list_closed(&holders), [0]);
    }

    #[tokio::test(start_paused = true)]
    async fn exhausted_files_close_the_longest_idle_connection() {
        let (mut shares, holders) = create_full_shares().await;
        let _work = begin_work(&holders[0]);
        shares.evict_connection();
        assert_eq!((list_closed(&holders), shares.unit_count()), (vec![1], 3));
    }

    #[test]
    fn idle_connection_is_found_among_many_busy_ones() {
        let mut shares = Shares::new(Capacity::from_total(MAX_SAMPLE_COUNT));
        let holders = [1; MAX_SAMPLE_COUNT].map(create_connection);
        for holder in &holders {
            assert!(shares.acquire_units(holder, 1, Priority::Request));
        }
        let _work: Vec<_> = holders[1..].iter().map(begin_work).collect();
        assert!(shares.acquire_units(&create_connection(1), 1, Priority::Required));
        assert_eq!(list_closed(&holders), [0]);
    }

    #[test]
    fn largest_holder_is_refused_and_then_evicted() {
        let mut shares = Shares::new(Capacity::from_total(4));
        let connections = [1, 1].map(create_connection);
        assert!(shares.acquire_units(&connections[0], 1, Priority::Request));
        assert!(shares.acquire_units(&connections[1], 3, Priority::Request));
        assert!(!shares.acquire_units(&connections[1], 1, Priority::Required));
        assert!(shares.acquire_units(&connections[0], 1, Priority::Subscription));
        assert_eq!(list_closed(&connections), [1]);
        shares.release_units(&connections[0], 2);
        assert!(shares.clients.is_empty() && shares.clients_by_size.is_none());
    }

    #[test]
    fn large_request_competes_with_its_equals_before_small_connections() {
        let mut shares = Shares::new(Capacity::from_total(200));
        let holders = [1; 101].map(create_connection);
        for (index, holder) in holders.iter().enumerate() {
            let unit_count = if index == 100 { 100 } else { 1 };
            assert!(shares.acquire_units(holder, unit_count, Priority::Request));
        }
        let _work = begin_work(&holders[100]);
        assert!(!shares.acquire_units(&create_connection(1), 100, Priority::Request));
        assert!(list_closed(&holders).is_empty());
    }

    #[test]
    fn client_and_connection_stay_within_their_parts() {
        let mut shares = Shares::new(Capacity {
            total: 8,
            per_client: 6,
            per_connection: 3,
        });
        assert!(!shares.acquire_units(&create_connection(1), 4, Priority::Required));
        for _ in 0..10 {
            assert!(shares.acquire_units(&create_connection(1), 2, Priority::Request));
        }
        assert_eq!((shares.unit_count(), shares.eviction_count), (6, 7));
    }
}
