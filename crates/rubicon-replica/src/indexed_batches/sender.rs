//! Multicasts an owner's batches, each in the form that its recipient can restore.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_engine::Application;
use rubicon_network::{Channel, RequestError};
use rubicon_shard::Proposal;
use rubicon_types::{Address, NodeId, Role, Topology, decode, encode};

use super::{
    directory::RemoteDirectory,
    encoding::{encode_batch, split_batch},
    query::IndexQuery,
};
use crate::{
    batch::Batch,
    process::Process,
    protocol::{BatchForm, encode_batch_header},
};

/// Fewer addresses are not worth a query, or a second multicast.
const MIN_ADDRESS_COUNT: usize = 32;
/// A draft waits this long for an answer, and at most a quarter of the time until its tick.
const MAX_QUERY_WAIT_MS: u64 = 20;
const MIN_QUERY_WAIT_MS: u64 = 5;
/// A collator asks only these first verifiers of its site, from which it also gets its slices.
const PROVIDER_COUNT: usize = 8;

pub(crate) struct BatchSender {
    process: Arc<Process>,
    directory: Mutex<RemoteDirectory>,
}

/// A batch that has not been sent yet.
struct OutgoingBatch {
    proposal: Proposal,
    hints: Bytes,
    bytes: Bytes,
    total_work: u64,
    /// The addresses with which `bytes` ends, and their accounts' indexes.
    addresses: Vec<Address>,
    indexes: Vec<Option<u32>>,
    /// The replicas that can restore the indexed form, and the others.
    resolvers: Vec<NodeId>,
    others: Vec<NodeId>,
}

impl BatchSender {
    pub fn start(process: &Arc<Process>) -> Arc<Self> {
        let sender = Arc::new(Self {
            process: process.clone(),
            directory: Mutex::default(),
        });
        let (mut inbox, receiver) = (
            process.network.register(Channel::IndexFailure),
            sender.clone(),
        );
        process.runtime.spawn("index_failures", async move {
            while let Some((origin, _)) = inbox.recv().await {
                receiver.handle_failure(origin);
            }
        });
        sender
    }

    fn has_all_shards(&self, topology: &Topology, node: NodeId) -> bool {
        let shard_count = self.process.genesis.shard_count();
        (topology.get_placements().get(&node)).is_some_and(|placement| {
            matches!(placement.entry.role, Role::Verifier { .. })
                && placement.current_shards.0.count_ones() == u32::from(shard_count)
        })
    }

    fn handle_failure(&self, origin: NodeId) {
        let topology = self.process.network.get_topology();
        let is_resolver = |node: &&NodeId| self.has_all_shards(&topology, **node);
        if is_resolver(&&origin) {
            let resolver_count = topology.get_placements().keys().filter(is_resolver).count();
            let now_ms = self.process.runtime.monotonic_ms();
            (self.directory.lock()).record_failure(now_ms, origin, resolver_count);
        }
    }

    /// Sends `proposal` with its last `batch`, which has `total_work`, to the shard's other replicas.
    /// A draft may leave up to [`MAX_QUERY_WAIT_MS`] later.
    pub fn multicast_batch<A: Application>(
        self: &Arc<Self>,
        proposal: Proposal,
        batch: &Batch<A>,
        total_work: u64,
    ) {
        let mut outgoing = self.prepare_batch::<A>(proposal, &batch.bytes, total_work);
        let query = self.start_query(&outgoing);
        outgoing.hints = A::compute_signature_hints(&batch.externals);
        let Some(query) = query else {
            return self.send_batch(&outgoing);
        };
        let sender = self.clone();
        self.process.runtime.spawn("index_query", async move {
            sender.handle_answer(&mut outgoing, query.await);
            sender.send_batch(&outgoing);
        });
    }

    fn prepare_batch<A: Application>(
        &self,
        proposal: Proposal,
        bytes: &Bytes,
        total_work: u64,
    ) -> OutgoingBatch {
        let (process, address_count) = (&self.process, A::count_batch_addresses(bytes));
        let (topology, now_ms) = (
            process.network.get_topology(),
            process.runtime.monotonic_ms(),
        );
        let mut directory = self.directory.lock();
        let holders = process.peers.get_holders(proposal.shard);
        let (resolvers, others): (Vec<_>, _) = holders.replicas.iter().partition(|node| {
            address_count >= MIN_ADDRESS_COUNT
                && self.has_all_shards(&topology, **node)
                && !directory.needs_addresses(now_ms, **node)
        });
        let (_, addresses) = split_batch(
            bytes,
            if resolvers.is_empty() {
                0
            } else {
                address_count
            },
        );
        OutgoingBatch {
            proposal,
            hints: Bytes::new(),
            bytes: bytes.clone(),
            total_work,
            indexes: (addresses
                .iter()
                .map(|address| directory.indexes.get(address)))
            .collect(),
            addresses,
            resolvers,
            others,
        }
    }

    /// Asks for the missing indexes, if there is time for an answer.
    fn start_query(
        &self,
        batch: &OutgoingBatch,
    ) -> Option<impl Future<Output = Result<Bytes, RequestError>> + Send + use<>> {
        let (runtime, network) = (&self.process.runtime, &self.process.network);
        let slack_ms = batch
            .proposal
            .chain_time_ms
            .saturating_sub(runtime.now_ms());
        let missing = Vec::from_iter(
            (batch.addresses.iter().zip(&batch.indexes))
                .filter_map(|(address, index)| index.is_none().then_some(*address)),
        );
        if slack_ms / 4 < MIN_QUERY_WAIT_MS || missing.len() < MIN_ADDRESS_COUNT {
            return None;
        }
        let is_available =
            |node: &NodeId| !self.process.peers.is_remote(*node) && network.is_reachable(*node);
        let providers = batch.resolvers.iter().copied().filter(is_available);
        let providers = Vec::from_iter(providers.take(PROVIDER_COUNT));
        let provider =
            (self.directory.lock()).choose_provider(runtime.monotonic_ms(), &providers)?;
        let timeout = Duration::from_millis(MAX_QUERY_WAIT_MS.min(slack_ms / 4));
        let query = IndexQuery::new(
            runtime.random_u64(),
            self.process.genesis.shard_count(),
            &missing,
        );
        let request = encode(&query).into();
        Some(network.request(provider, Channel::AccountIndexes, request, timeout))
    }

    fn handle_answer(&self, batch: &mut OutgoingBatch, answer: Result<Bytes, RequestError>) {
        let answer: Option<Vec<Option<u32>>> = answer.ok().and_then(|bytes| decode(&bytes).ok());
        let mut directory = self.directory.lock();
        directory.record_query(self.process.runtime.monotonic_ms(), answer.is_some());
        let missing =
            (batch.addresses.iter().zip(&mut batch.indexes)).filter(|(_, index)| index.is_none());
        for ((address, index), found) in missing.zip(answer.unwrap_or_default()) {
            *index = found.inspect(|found| directory.indexes.insert(*address, *found));
        }
    }

    fn send_batch(&self, batch: &OutgoingBatch) {
        let process = &self.process;
        let multicast = |recipients: &[NodeId], form, attachment: &[u8]| {
            let header = encode_batch_header(&batch.proposal, &batch.hints, form);
            (process.network).multicast_with_attachment(
                recipients,
                Channel::Batch,
                &header,
                attachment,
            )
        };
        let indexed_count = batch.indexes.iter().flatten().count();
        // With fewer, the flags could outweigh the saving.
        let progress = if indexed_count < MIN_ADDRESS_COUNT.max(batch.indexes.len() / 16) {
            let recipients = [&batch.resolvers[..], &batch.others].concat();
            multicast(&recipients, BatchForm::Stored, &batch.bytes)
        } else {
            metrics::counter!("rubicon_indexed_addresses_total").increment(indexed_count as u64);
            let prefix = &batch.bytes[..batch.bytes.len() - size_of_val(&batch.addresses[..])];
            let shard_count = process.genesis.shard_count();
            let indexed = encode_batch(prefix, &batch.addresses, &batch.indexes, shard_count);
            let progress = multicast(&batch.resolvers, BatchForm::Indexed, &indexed);
            multicast(&batch.others, BatchForm::Stored, &batch.bytes);
            progress
        };
        let now_ms = process.runtime.monotonic_ms();
        (process.uplink).add_batch(now_ms, batch.proposal.shard, progress, batch.total_work);
    }
}
