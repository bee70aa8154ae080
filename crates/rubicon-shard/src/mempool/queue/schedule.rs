//! The order of turns: start-time fair queueing among clients, and among each client's connections.
//!
//! *Virtual time* counts the cost that has been served. Whoever is at the earliest virtual time has the
//! next turn, so a newcomer waits for none of the long queues. Within a client, an external is charged to
//! both its connection and its sender. So neither many connections nor many senders alone get more
//! than one share, which protects those who share an address with a flood.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use rubicon_types::Address;

use crate::mempool::candidate::ConnectionId;

/// The most that a connection may use in one turn, in signatures of a shared batch.
const MAX_TURN_COST: u64 = 256;
/// A turn is at most this part of a block, so that a few senders cannot fill one with their first turns.
const MIN_TURNS_PER_BLOCK: u64 = 128;

/// The upper half of a [`ConnectionId`], which identifies an IP address.
pub(super) type ClientId = u32;

pub(super) fn get_client(connection: ConnectionId) -> ClientId {
    (connection >> 32) as ClientId
}

#[derive(Default)]
struct Client {
    /// The virtual time, among clients, up to which this one has been served.
    served_to: u64,
    /// The current virtual time among this client's connections.
    time: u64,
    /// Each waiting connection's next turn, then the virtual time up to which it has been served.
    turns: BTreeSet<(u64, u64, ConnectionId)>,
    senders_served_to: HashMap<Address, u64>,
}

#[derive(Default)]
pub(super) struct Schedule {
    turn_cost: u64,
    time: u64,
    turns: BTreeSet<(u64, ClientId)>,
    clients: BTreeMap<ClientId, Client>,
}

/// A connection that has been taken out of the [`Schedule`].
pub(super) struct Turn {
    pub connection: ConnectionId,
    /// The virtual time up to which the connection has been served.
    served_to: u64,
    /// The virtual time of the connection's next external.
    next_time: u64,
    /// Whether the connection, or the sender of its next external, has used its share for now.
    pub is_exhausted: bool,
}

impl Turn {
    /// The first turn of a connection whose queue was empty.
    pub fn new(connection: ConnectionId) -> Self {
        Self {
            connection,
            served_to: 0,
            next_time: 0,
            is_exhausted: false,
        }
    }
}

/// Charges the externals of the turn that is running.
pub(super) struct TurnMeter<'a> {
    client: &'a mut Client,
    turn: &'a mut Turn,
    end_time: u64,
}

impl TurnMeter<'_> {
    /// Whether the turn includes an external of `sender`.
    pub fn includes_sender(&mut self, sender: &Address) -> bool {
        let sender_served_to = self.client.senders_served_to.get(sender).copied();
        self.turn.next_time = (self.client.time)
            .max(self.turn.served_to)
            .max(sender_served_to.unwrap_or(0));
        self.turn.next_time < self.end_time
    }

    /// Charges the external for which [`Self::includes_sender`] has just returned true.
    pub fn charge_external(&mut self, sender: Address, cost: u64) {
        self.turn.next_time += cost;
        self.turn.served_to = self.turn.next_time;
        self.client.served_to += cost;
        if !self.client.turns.is_empty() {
            self.client
                .senders_served_to
                .insert(sender, self.turn.served_to);
        }
    }
}

impl Schedule {
    /// Sizes the turns for blocks that hold `block_count` externals.
    pub fn set_block_count(&mut self, block_count: u64) {
        self.turn_cost = (block_count / MIN_TURNS_PER_BLOCK).clamp(1, MAX_TURN_COST);
    }

    /// Adds a connection that is not in the schedule.
    pub fn push_turn(&mut self, turn: Turn) {
        let id = get_client(turn.connection);
        let client = self.clients.entry(id).or_default();
        if client.turns.is_empty() {
            client.served_to = client.served_to.max(self.time);
            self.turns.insert((client.served_to, id));
        }
        let time = turn.next_time.max(client.time);
        client.turns.insert((time, turn.served_to, turn.connection));
    }

    /// The number of connections with a turn.
    pub fn count_turns(&self) -> usize {
        (self.clients.values())
            .map(|client| client.turns.len())
            .sum()
    }

    /// Removes the connection whose turn is next if `is_skipped` holds for it. No virtual time passes.
    pub fn skip_turn(&mut self, is_skipped: impl FnOnce(ConnectionId) -> bool) -> Option<Turn> {
        let client = self.clients.get_mut(&self.turns.first()?.1)?;
        let &(next_time, served_to, connection) = client.turns.first()?;
        is_skipped(connection).then(|| {
            client.turns.pop_first();
            if client.turns.is_empty() {
                self.turns.pop_first();
            }
            Turn {
                connection,
                served_to,
                next_time,
                is_exhausted: false,
            }
        })
    }

    /// Removes the connection whose turn is next, and lets `take_externals` serve it.
    pub fn run_turn(
        &mut self,
        take_externals: impl FnOnce(ConnectionId, TurnMeter<'_>),
    ) -> Option<Turn> {
        let (time, id) = self.turns.pop_first()?;
        let client = self
            .clients
            .get_mut(&id)
            .expect("a client with a turn exists");
        let (next_time, served_to, connection) =
            (client.turns.pop_first()).expect("a client with a turn has a connection");
        (self.time, client.time) = (time, next_time);
        let mut turn = Turn {
            connection,
            served_to,
            next_time,
            is_exhausted: false,
        };
        take_externals(
            connection,
            TurnMeter {
                client,
                turn: &mut turn,
                end_time: next_time + self.turn_cost,
            },
        );
        if !client.turns.is_empty() {
            self.turns.insert((client.served_to, id));
        }
        turn.is_exhausted = turn.next_time >= next_time + self.turn_cost;
        Some(turn)
    }

    /// Forgets the clients that have no queue, and the senders that are not ahead of their share.
    pub fn remove_idle_entries(&mut self) {
        self.clients.retain(|_, client| {
            (client.senders_served_to).retain(|_, served_to| *served_to > client.time);
            !client.turns.is_empty()
        });
    }
}
