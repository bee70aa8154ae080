//! The actions that only a validator has: those of its engine, its journal and its requests to peers.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use parking_lot::{MappedMutexGuard, MutexGuard};
use rubicon_master::TIMING;
use rubicon_store::{Location, RecordKey, Store};

use super::journal::{Journal, SharedJournal};
use crate::{
    chain::Chain,
    engine::Engine,
    machine::{ConsensusAction, ConsensusEvent, Event, ProbeResult, Recovery},
    message::PeerRequest,
    node::Node,
};

pub(super) struct ConsensusDriver {
    chain: Arc<Chain>,
    store: Store,
    engine: Engine,
    journal: SharedJournal,
}

impl ConsensusDriver {
    pub async fn start(
        chain: &Arc<Chain>,
        store: Store,
        shared_journal: SharedJournal,
        records: &[(RecordKey, Location)],
    ) -> (Self, Recovery) {
        let (head, epoch_id) = (chain.get_head(), chain.node.members.epoch.id);
        let (journal, recovery) = Journal::open(store.clone(), records, &head, epoch_id).await;
        *shared_journal.lock() = Some(journal);
        let driver = Self {
            chain: Arc::clone(chain),
            engine: Engine::start(chain, recovery.find_finalization()),
            journal: shared_journal,
            store,
        };
        (driver, recovery)
    }

    pub fn lock_journal(&self) -> MappedMutexGuard<'_, Journal> {
        MutexGuard::map(self.journal.lock(), |journal| {
            journal.as_mut().expect("the journal outlives its driver")
        })
    }

    /// Returns the future of the action's completion, unless it has ended.
    pub fn start_action(
        &self,
        action: ConsensusAction,
    ) -> Option<BoxFuture<'static, Option<Event>>> {
        let node = &self.chain.node;
        match action {
            ConsensusAction::DeliverVote(signer, vote) => self.engine.deliver_vote(signer, vote),
            ConsensusAction::DeliverCertificate(origin, certificate) => {
                self.engine.deliver_certificate(origin, &certificate);
            }
            ConsensusAction::AppendRecord(record) => self.lock_journal().append_record(&record),
            ConsensusAction::SyncLog(number) => return Some(self.sync_log(number).boxed()),
            ConsensusAction::StartVoting(floors) => {
                self.lock_journal().record_voting_start(floors);
                self.chain.mark_voting();
            }
            ConsensusAction::MarkLogComplete => {
                let store = self.store.clone();
                return Some(async move { store.mark_complete().await.ok().and(None) }.boxed());
            }
            ConsensusAction::SetWaitReason(reason) => {
                self.chain.wait_reasons.lock().set_own_reason(reason);
            }
            ConsensusAction::ProbeLeaders {
                leaders,
                timeout_ms,
            } => {
                let timeout = Duration::from_millis(timeout_ms);
                let probe = |leader| probe_leader(Arc::clone(node), leader, timeout);
                let probes = join_all(leaders.into_iter().map(probe));
                return Some(
                    probes
                        .map(|results| Some(ConsensusEvent::LeadersProbed(results).into()))
                        .boxed(),
                );
            }
            ConsensusAction::FetchProposal { peer, hash } => {
                let node = Arc::clone(node);
                return Some(Box::pin(async move {
                    let response = node.request_peer(
                        peer,
                        PeerRequest::GetProposal(hash),
                        Duration::from_millis(TIMING.block_response_timeout_ms),
                    );
                    let response = response.await;
                    Some(
                        ConsensusEvent::ProposalFetched {
                            peer,
                            hash,
                            response,
                        }
                        .into(),
                    )
                }));
            }
        }
        None
    }

    fn sync_log(&self, number: u64) -> impl Future<Output = Option<Event>> + use<> {
        let runtime = self.chain.node.runtime.clone();
        let (start_us, sync) = (runtime.monotonic_us(), self.store.sync());
        async move {
            (sync.await)
                .inspect_err(
                    |error| tracing::error!(%error, "log sync failed; this validator stops voting"),
                )
                .ok()?;
            metrics::histogram!("rubicon_master_vote_sync_seconds")
                .record((runtime.monotonic_us() - start_us) as f64 / 1e6);
            Some(ConsensusEvent::LogSynced(number).into())
        }
    }
}

async fn probe_leader(node: Arc<Node>, leader: u16, timeout: Duration) -> ProbeResult {
    let start_ms = node.monotonic_ms();
    ProbeResult {
        leader,
        was_connected: node.network.is_connected(node.members.get_node(leader)),
        response: node.request_peer(leader, PeerRequest::Probe, timeout).await,
        round_trip_ms: node.monotonic_ms() - start_ms,
    }
}
