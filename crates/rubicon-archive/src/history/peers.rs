//! Requests to replicas, and the rule by which data counts as lost.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use futures::future::join_all;
use parking_lot::Mutex;
use rubicon_consensus::{RecoveryReviewer, RecoveryVerdict};
use rubicon_fetch::{Demand, Fetcher, REQUEST_TIMEOUT};
use rubicon_master::{FinalityVerifier, compute_quorum};
use rubicon_network::{Channel, Network};
use rubicon_runtime::Runtime;
use rubicon_types::{
    ApprovedEpochStart, Hash, MemberSet, MemberStatus, MonotonicUs, NodeId, Role, ShardId,
    Topology, decode, encode,
};

use super::StartFilter;
use crate::protocol::{
    Answer, ArchiverReport, BLOCK_CHUNK_BYTES, HistoryRequest, HistoryResponse, MAX_BLOCK_BYTES,
};

/// Failures that are further apart, plus one round of requests, are separate outages of a replica.
const MAX_FAILURE_INTERVAL: Duration = Duration::from_secs(120);
/// Half of the time that a client gives an indexer to describe itself.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// The replicas that store one shard, or the master chain.
pub(super) struct ReplicaSet {
    /// In the order in which to ask them.
    pub nodes: Vec<NodeId>,
    /// Those that vote. A quorum of them stored each final block.
    pub voters: Vec<NodeId>,
    /// Whether these are the members of the latest known epoch.
    is_current: bool,
}

#[derive(Clone, Copy, Default)]
struct PeerHealth {
    /// When the current run of failures began.
    failing_since_us: Option<MonotonicUs>,
    last_failure_us: MonotonicUs,
}

pub(super) struct Peers {
    runtime: Runtime,
    pub network: Network,
    pub fetcher: Fetcher,
    verifier: FinalityVerifier,
    pub start_filter: Arc<StartFilter>,
    health: Mutex<BTreeMap<NodeId, PeerHealth>>,
    next_probe_at_us: Mutex<MonotonicUs>,
}

impl Peers {
    pub fn new(runtime: Runtime, network: Network, verifier: FinalityVerifier) -> Self {
        let reviewer = RecoveryReviewer::new(runtime.clone(), network.clone());
        Self {
            start_filter: Arc::new(StartFilter::new(reviewer)),
            fetcher: Fetcher::new(runtime.clone(), network.clone()),
            runtime,
            network,
            verifier,
            health: Mutex::default(),
            next_probe_at_us: Mutex::default(),
        }
    }

    pub fn list_master_replicas(&self) -> ReplicaSet {
        let topology = self.network.get_topology();
        let (mut voters, mut others) = (Vec::new(), Vec::new());
        for (node, entry, status) in topology.iter_all() {
            if let Role::Verifier {
                runs_consensus: true,
                ..
            } = entry.role
            {
                match status {
                    MemberStatus::Active => voters.push(node),
                    _ => others.push(node),
                }
            }
        }
        self.rank_replicas(&topology, Vec::new(), voters, others)
    }

    fn list_all_replicas(&self) -> Vec<NodeId> {
        let topology = self.network.get_topology();
        let nodes = (topology.iter_all())
            .filter(|(_, entry, _)| {
                matches!(entry.role, Role::Collator { .. } | Role::Verifier { .. })
            })
            .map(|(node, ..)| node);
        self.rank_replicas(&topology, Vec::new(), Vec::new(), nodes.collect())
            .nodes
    }

    /// The collator or verifier that has failed least recently.
    pub fn select_any_replica(&self) -> Option<NodeId> {
        self.list_all_replicas().first().copied()
    }

    /// Records a failure of each replica that does not answer, unless that was done recently. While a
    /// search waits for one stopped replica, the loss timeouts of the others then run too.
    pub async fn probe_replicas(&self) {
        let now_us = self.runtime.monotonic_us();
        {
            let mut next_probe_at_us = self.next_probe_at_us.lock();
            if now_us < *next_probe_at_us {
                return;
            }
            *next_probe_at_us = now_us + MAX_FAILURE_INTERVAL.as_micros() as u64 / 2;
        }
        let probe = |peer| async move {
            let request = HistoryRequest::EpochStarts;
            let response =
                self.exchange_messages::<Vec<ApprovedEpochStart>>(peer, &request, Demand::Stored);
            if response.await.is_none() {
                self.record_failure(peer);
            }
        };
        join_all(self.list_all_replicas().into_iter().map(probe)).await;
    }

    /// Collators come first, the standby before the owner, because verifiers are the busier ones.
    /// Processes that join or leave the shard come last.
    pub fn list_shard_replicas(&self, shard: ShardId) -> ReplicaSet {
        let topology = self.network.get_topology();
        let assignments = match topology.get_membership() {
            Some(membership) => &membership.current.shards,
            None => &self.verifier.latest_epoch().config.shards,
        };
        let collators = (assignments[shard.index()].collators.iter().rev())
            .filter_map(|index| topology.find_collator(*index));
        let verifiers = topology
            .list_verifiers(shard)
            .into_iter()
            .map(|(node, _)| node);
        let others = (topology.get_placements().iter())
            .filter(|(_, placement)| {
                placement.list_held_shards().contains(shard)
                    && !placement.current_shards.contains(shard)
            })
            .map(|(node, _)| *node);
        self.rank_replicas(
            &topology,
            collators.collect(),
            verifiers.collect(),
            others.collect(),
        )
    }

    fn rank_replicas(
        &self,
        topology: &Topology,
        collators: Vec<NodeId>,
        mut voters: Vec<NodeId>,
        others: Vec<NodeId>,
    ) -> ReplicaSet {
        let local_id = self.network.local_id();
        voters.sort_by_cached_key(|voter| {
            (
                topology.get_site(*voter) != topology.get_site(local_id),
                Hash::of_value("rubicon/history-provider", &(local_id, voter)),
            )
        });
        let nodes = (self.fetcher).rank_providers(&[&collators[..], &voters, &others].concat());
        let first_config = self
            .verifier
            .iter_epochs()
            .next()
            .map(|epoch| &*epoch.config);
        let members = (topology
            .get_membership()
            .map(|membership| membership.current.clone()))
        .or_else(|| first_config.map(MemberSet::from));
        let is_current = members == Some(MemberSet::from(&*self.verifier.latest_epoch().config));
        ReplicaSet {
            nodes,
            voters,
            is_current,
        }
    }

    /// Sends one request, and learns the epochs that `peer` knows. `None` if the request fails.
    pub async fn send_request<T: BorshDeserialize>(
        &self,
        peer: NodeId,
        request: &HistoryRequest,
        demand: Demand<'_>,
    ) -> Option<Answer<T>> {
        let (epoch, mut answer) = self.exchange_messages(peer, request, demand).await?;
        if let Answer::Oversized = answer {
            let block = self.download_chunks(peer, request, demand).await?;
            answer = Answer::Found(decode(&encode(&block)).ok()?);
        }
        if epoch > self.verifier.latest_epoch().number() {
            let response = self
                .exchange_messages::<Vec<ApprovedEpochStart>>(
                    peer,
                    &HistoryRequest::EpochStarts,
                    Demand::Stored,
                )
                .await?;
            if let (_, Answer::Found(starts)) = response {
                self.add_epoch_starts(peer, &starts).await?;
            }
        }
        // A replica that is in an earlier epoch may have other blocks at the same heights.
        let is_outdated = epoch < self.verifier.latest_epoch().number();
        Some(match answer {
            _ if epoch < self.verifier.latest_restart_epoch().number() => Answer::Pending,
            Answer::Absent { .. } if is_outdated => Answer::Pending,
            answer => answer,
        })
    }

    /// Returns `None` at the first of `starts` that is invalid, or a recovery that the chain may not have taken.
    async fn add_epoch_starts(&self, peer: NodeId, starts: &[ApprovedEpochStart]) -> Option<()> {
        for index in 0..starts.len() {
            let review = (self.start_filter).review_start(&self.verifier, &starts[index..]);
            (review.await == RecoveryVerdict::Accepted).then_some(())?;
            (self.verifier.add_epoch_starts(&starts[index..=index]))
                .inspect_err(
                    |error| tracing::warn!(peer = peer.0, %error, "refused an epoch start"),
                )
                .ok()?;
        }
        Some(())
    }

    /// Downloads the block that `request` names. `None` if a request fails.
    async fn download_chunks(
        &self,
        peer: NodeId,
        request: &HistoryRequest,
        demand: Demand<'_>,
    ) -> Option<Vec<u8>> {
        let HistoryRequest::Block {
            shard,
            height,
            hash,
        } = *request
        else {
            return None;
        };
        let mut block = Vec::new();
        while block.len() < MAX_BLOCK_BYTES {
            let request = HistoryRequest::BlockChunk {
                shard,
                height,
                hash,
                offset: block.len() as u32,
            };
            let response = self.exchange_messages::<Vec<u8>>(peer, &request, demand);
            let (_, Answer::Found(chunk)) = response.await? else {
                return None;
            };
            block.extend_from_slice(&chunk);
            if chunk.len() < BLOCK_CHUNK_BYTES {
                return Some(block);
            }
        }
        None
    }

    pub async fn exchange_messages<T: BorshDeserialize>(
        &self,
        peer: NodeId,
        request: &HistoryRequest,
        demand: Demand<'_>,
    ) -> Option<HistoryResponse<T>> {
        let response =
            (self.fetcher).send_request(peer, Channel::History, encode(request).into(), demand);
        decode(&response.await.ok()?).ok()
    }

    pub async fn fetch_archiver_report(&self, archiver: NodeId) -> Option<ArchiverReport> {
        let response = (self.network).request(
            archiver,
            Channel::ArchiverReport,
            Default::default(),
            REPORT_TIMEOUT,
        );
        decode(&response.await.ok()?).ok()
    }

    pub fn record_failure(&self, peer: NodeId) {
        self.fetcher.demote_peer(peer);
        let (mut health, now_us) = (self.health.lock(), self.runtime.monotonic_us());
        let max_interval = MAX_FAILURE_INTERVAL + REQUEST_TIMEOUT * health.len() as u32;
        let health = health.entry(peer).or_default();
        if Duration::from_micros(now_us - health.last_failure_us) > max_interval {
            health.failing_since_us = None;
        }
        health.failing_since_us.get_or_insert(now_us);
        health.last_failure_us = now_us;
    }

    pub fn record_success(&self, peer: NodeId) {
        self.health.lock().entry(peer).or_default().failing_since_us = None;
    }

    /// Whether no replica has data that those in `lacking` have denied. They must include a quorum
    /// of the voters, and every other replica must have been failing for `timeout`.
    pub fn is_lost(&self, replicas: &ReplicaSet, lacking: &[NodeId], timeout: Duration) -> bool {
        let (health, now_us) = (self.health.lock(), self.runtime.monotonic_us());
        let is_gone = |node: &NodeId| {
            let since_us = health.get(node).and_then(|health| health.failing_since_us);
            since_us.is_some_and(|since_us| Duration::from_micros(now_us - since_us) >= timeout)
        };
        let lacking_voter_count = replicas
            .voters
            .iter()
            .filter(|voter| lacking.contains(voter))
            .count();
        replicas.is_current
            && lacking_voter_count >= compute_quorum(replicas.voters.len())
            && replicas
                .nodes
                .iter()
                .all(|node| lacking.contains(node) || is_gone(node))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use rubicon_network::{MAX_MESSAGE_BYTES, simulated::Fabric};
    use rubicon_runtime::{SimulatedContext, SimulatedProcess, simulate};

    use super::*;
    use crate::tests::create_reader;

    const REPLICA: NodeId = NodeId(1);

    /// Also returns the network of [`REPLICA`].
    fn create_peers(context: &SimulatedContext) -> (Peers, Network) {
        let (runtime, fabric) = (SimulatedProcess::start(context).runtime(), Fabric::new(2));
        let [local, replica] = [NodeId(0), REPLICA].map(|id| fabric.start_node(&runtime, id));
        (
            Peers::new(runtime, local, create_reader().verifier().clone()),
            replica,
        )
    }

    #[test]
    fn two_distant_failures_are_no_lasting_failure() {
        simulate(1, |context| async move {
            let (peers, _) = create_peers(&context);
            let (voters, timeout) = (vec![NodeId(2)], Duration::from_secs(600));
            let replicas = ReplicaSet {
                nodes: vec![REPLICA, NodeId(2)],
                voters,
                is_current: true,
            };
            for (failure_count, expected) in [(1, false), (10, true)] {
                peers.record_failure(REPLICA);
                for _ in 0..failure_count {
                    peers.runtime.sleep(timeout / failure_count).await;
                    peers.record_failure(REPLICA);
                }
                assert_eq!(
                    peers.is_lost(&replicas, &replicas.voters, timeout),
                    expected
                );
            }
        });
    }

    #[test]
    fn block_of_any_valid_size_is_downloaded() {
        for byte_count in [MAX_MESSAGE_BYTES - 64, MAX_MESSAGE_BYTES, 126 << 20] {
            simulate(1, |context| async move {
                let (peers, replica) = create_peers(&context);
                let pattern = Vec::from_iter(0..251_u8);
                let block = Bytes::from(pattern.repeat(byte_count / 251 + 1)).slice(..byte_count);
                let (mut requests, stored) = (replica.serve(Channel::History), block.clone());
                peers.runtime.spawn("replica", async move {
                    while let Some((_, payload, responder)) = requests.recv().await {
                        let request: HistoryRequest = decode(&payload).unwrap();
                        let answer = request.create_block_answer(stored.clone());
                        responder.respond(encode(&(1_u32, answer)).into());
                    }
                });
                let request = HistoryRequest::Block {
                    shard: ShardId(0),
                    height: 1,
                    hash: Hash::ZERO,
                };
                let answer = peers
                    .send_request::<Vec<u8>>(REPLICA, &request, Demand::Stored)
                    .await;
                assert!(
                    matches!(answer, Some(Answer::Found(bytes)) if bytes == block),
                    "{byte_count} bytes"
                );
            });
        }
    }
}
