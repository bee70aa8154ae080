//! Admits peers' requests for data that no new block waits for: old blocks, old slices and snapshots.
//!
//! A request holds a slot from its first read until its response is paid for at the service rate.
//! The slots bound the memory, and the rate bounds the time spent on reading, encrypting and sending.
//! Each peer has only a few requests in the shared FIFO queue, so peers take turns.
//!
//! Recent data needs no slot while the peer stays within its *live allowance*. That bounds a peer
//! that asks for the same recent data again and again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_runtime::Runtime;
use rubicon_types::{MonotonicUs, NodeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

const SHARED_SLOTS: usize = 8;
const SLOTS_PER_PEER: usize = 2;
/// An archiver's slots are its own, and the service rate does not apply to them.
const SLOTS_PER_ARCHIVER: usize = 8;
const BYTES_PER_S_PER_THREAD: u64 = 16 << 20;
/// A process without load sends the chunks of a state this many times as fast.
const MAX_IDLE_SPEEDUP: u64 = 4;
/// The speedup falls linearly, and ends at this many messages per tick and thread.
const BUSY_MESSAGES_PER_THREAD: u64 = 30_000;
/// Unused rate accumulates for this long.
const BURST_US: u64 = 100_000;
/// Above what the busiest shard's standby reads.
const LIVE_BYTES_PER_S_PER_PEER: u64 = 32 << 20;
/// Unused live allowance accumulates for this long, which covers the largest slice.
const LIVE_BURST_US: u64 = 2_000_000;
/// Below a requester's hedge delay, so that it learns of a refusal before it asks a second peer.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a refused peer should wait.
pub(crate) const RETRY_AFTER_MS: u16 = 100;

pub(crate) struct ServiceQueue {
    runtime: Runtime,
    archivers: Vec<NodeId>,
    peers: Mutex<BTreeMap<NodeId, Arc<PeerSlots>>>,
    shared_slots: Semaphore,
    /// The monotonic time at which all responses so far are paid for.
    paid_at_us: Mutex<MonotonicUs>,
}

struct PeerSlots {
    slots: Arc<Semaphore>,
    is_archiver: bool,
    /// The monotonic time at which the peer's live reads so far are paid for.
    live_paid_at_us: Mutex<MonotonicUs>,
}

/// No slot became free within [`QUEUE_TIMEOUT`].
pub(crate) struct Busy;

/// The right to answer one request.
pub(crate) struct ServiceSlot<'a> {
    queue: &'a ServiceQueue,
    _peer_permit: OwnedSemaphorePermit,
    shared_permit: Option<SemaphorePermit<'a>>,
}

impl ServiceQueue {
    pub fn new(runtime: Runtime, archivers: Vec<NodeId>) -> Self {
        Self {
            runtime,
            archivers,
            peers: Mutex::default(),
            shared_slots: Semaphore::new(SHARED_SLOTS),
            paid_at_us: Mutex::new(MonotonicUs::ZERO),
        }
    }

    fn get_slots(&self, peer: NodeId) -> Arc<PeerSlots> {
        let is_archiver = self.archivers.contains(&peer);
        let create_slots = || {
            Arc::new(PeerSlots {
                slots: Arc::new(Semaphore::new(match is_archiver {
                    true => SLOTS_PER_ARCHIVER,
                    false => SLOTS_PER_PEER,
                })),
                is_archiver,
                live_paid_at_us: Mutex::new(MonotonicUs::ZERO),
            })
        };
        self.peers
            .lock()
            .entry(peer)
            .or_insert_with(create_slots)
            .clone()
    }

    /// Whether `peer` may read recent data without a slot.
    pub fn has_live_allowance(&self, peer: NodeId) -> bool {
        let paid_at_us = *self.get_slots(peer).live_paid_at_us.lock();
        paid_at_us <= self.runtime.monotonic_us() + LIVE_BURST_US
    }

    pub fn charge_live_bytes(&self, peer: NodeId, byte_count: usize) {
        let paid_at_us = &self.get_slots(peer).live_paid_at_us;
        self.add_debt(paid_at_us, byte_count, LIVE_BYTES_PER_S_PER_PEER);
    }

    /// Advances `paid_at_us` by `byte_count`, and returns how far it is then ahead of the clock.
    fn add_debt(
        &self,
        paid_at_us: &Mutex<MonotonicUs>,
        byte_count: usize,
        bytes_per_s: u64,
    ) -> u64 {
        let (now_us, mut paid_at_us) = (self.runtime.monotonic_us(), paid_at_us.lock());
        *paid_at_us = now_us.max(*paid_at_us) + byte_count as u64 * 1_000_000 / bytes_per_s;
        *paid_at_us - now_us
    }

    pub async fn acquire_slot(&self, peer: NodeId) -> Result<ServiceSlot<'_>, Busy> {
        let peer = self.get_slots(peer);
        let acquire = async {
            Some(ServiceSlot {
                queue: self,
                _peer_permit: peer.slots.clone().acquire_owned().await.ok()?,
                shared_permit: match peer.is_archiver {
                    true => None,
                    false => self.shared_slots.acquire().await.ok(),
                },
            })
        };
        let slot = match peer.is_archiver {
            true => acquire.await,
            false => self.runtime.timeout(QUEUE_TIMEOUT, acquire).await.flatten(),
        };
        if slot.is_none() {
            metrics::counter!("rubicon_service_refusals_total").increment(1);
        }
        slot.ok_or(Busy)
    }
}

/// What `byte_count` of a state cost, if the process's shards executed `message_count` in their last blocks.
pub(crate) fn discount_state_bytes(
    byte_count: usize,
    message_count: u64,
    thread_count: usize,
) -> usize {
    let busy_count = BUSY_MESSAGES_PER_THREAD * thread_count as u64;
    let spare_count = busy_count.saturating_sub(message_count);
    (byte_count as u64 * busy_count / (busy_count + (MAX_IDLE_SPEEDUP - 1) * spare_count)) as usize
}

impl ServiceSlot<'_> {
    /// Frees the slot once a response of `byte_count` bytes is paid for. Send the response first.
    pub async fn charge_response(self, byte_count: usize) {
        metrics::counter!("rubicon_service_bytes_total").increment(byte_count as u64);
        if self.shared_permit.is_none() {
            return;
        }
        let runtime = &self.queue.runtime;
        let bytes_per_s = BYTES_PER_S_PER_THREAD * runtime.thread_count() as u64;
        let debt_us = (self.queue).add_debt(&self.queue.paid_at_us, byte_count, bytes_per_s);
        let delay_us = debt_us.saturating_sub(BURST_US);
        if delay_us > 0 {
            runtime.sleep(Duration::from_micros(delay_us)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use rubicon_runtime::{SimulatedProcess, simulate};

    use super::*;

    /// Each peer keeps its number of 1 MiB requests outstanding for 10 s. Peer 0 is an archiver.
    /// Returns each peer's numbers of responses and refusals.
    fn count_answers<const N: usize>(request_counts: [usize; N]) -> [(u64, u64); N] {
        simulate(1, |context| async move {
            let runtime = SimulatedProcess::start(&context).runtime();
            let queue = ServiceQueue::new(runtime.clone(), vec![NodeId(0)]);
            let counts = [(); N].map(|()| Cell::new((0, 0)));
            let send_requests = async |index: usize| {
                loop {
                    let slot = queue.acquire_slot(NodeId(index as _)).await;
                    counts[index].update(|(responses, refusals)| match slot {
                        Ok(_) => (responses + 1, refusals),
                        Err(Busy) => (responses, refusals + 1),
                    });
                    if let Ok(slot) = slot {
                        runtime.sleep(Duration::from_millis(10)).await;
                        slot.charge_response(1 << 20).await;
                    }
                }
            };
            let indexes = (0..N).flat_map(|index| vec![index; request_counts[index]]);
            let requests = join_all(indexes.map(&send_requests));
            runtime
                .timeout(Duration::from_millis(9_999), requests)
                .await;
            counts.map(Cell::into_inner)
        })
    }

    #[test]
    fn peers_share_the_rate_equally_whatever_they_request() {
        let [_, (modest_count, _), (greedy_count, refusal_count)] = count_answers([0, 2, 20]);
        assert!((160..=166).contains(&(modest_count + greedy_count)));
        assert!(modest_count.abs_diff(greedy_count) <= 2);
        assert!(refusal_count > 0);
    }

    #[test]
    fn state_costs_less_the_lower_the_load_is() {
        let costs =
            [0, 60_000, 120_000, 720_000].map(|count| discount_state_bytes(1_000, count, 4));
        assert_eq!(costs, [250, 400, 1_000, 1_000]);
    }

    #[test]
    fn archiver_never_waits_for_other_peers() {
        assert_eq!(count_answers([1, 4, 4, 4, 4, 4])[0], (1_000, 0));
    }
}
