//! A collator or verifier: store, master chain, shard replicas and admission, wired together.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rubicon_admission::Admissions;
use rubicon_consensus::{APPROVAL_MARKER_FILE, MasterChain, MasterParts};
use rubicon_engine::Application;
use rubicon_master::Committees;
use rubicon_network::Network;
use rubicon_replica::{OpeningStateLoader, ReplicaConfig, ReplicaRole, Replicas};
use rubicon_runtime::Runtime;
use rubicon_store::{Disk, Location, RecordKey, Store, StoreConfig};
use rubicon_types::{
    ApprovedEpochStart, Genesis, Role, SecretKey, TICK_MS, VoteScheme, is_old_version,
};

/// What a [`Node`] runs on.
pub struct NodeParts {
    /// The clock and executors.
    pub runtime: Runtime,
    /// The peer network. The topology entry of its local id selects the role.
    pub network: Network,
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// The disk budget.
    pub store_config: StoreConfig,
    /// The chain's parameters.
    pub genesis: Arc<Genesis>,
    /// The collator's or validator's key.
    pub signing_key: SecretKey,
    /// The epoch starts that a node with an empty log begins with, so that retired keys cannot mislead it.
    pub trusted_starts: Vec<ApprovedEpochStart>,
    /// Provides the opening states that this machine has.
    pub load_genesis_state: OpeningStateLoader,
    /// Runs a block's slots in parallel.
    pub slot_pool: Option<Arc<rubicon_engine::SlotPool>>,
    /// The size of each shard's cache of inbound slices, beyond those that its next blocks read.
    pub inbound_cache_bytes: usize,
    /// See [`ReplicaConfig::recent_block_count`].
    pub recent_block_count: usize,
}

/// The node has logged an upgrade or a recovery, and enters that epoch when it is started again.
#[derive(Debug, thiserror::Error)]
#[error("a later epoch has started")]
pub struct EpochEnded;

/// A running collator or verifier.
#[derive(Clone)]
pub struct Node<A: Application> {
    /// The peer network.
    pub network: Network,
    /// The log and snapshots.
    pub store: Store,
    /// The master chain.
    pub master: MasterChain,
    /// The shard replicas.
    pub replicas: Replicas<A>,
    /// On a collator, the admission of each replica.
    pub admissions: Admissions<A>,
    /// While set, the node does not state that it is ready for the next epoch.
    pub(crate) is_warming_up: Arc<AtomicBool>,
}

impl<A: Application> Node<A> {
    /// Opens the disk and starts every task. Recovery and catch-up continue in the background.
    pub async fn start(application: &A, parts: NodeParts) -> Result<Self> {
        let NodeParts {
            runtime,
            network,
            genesis,
            signing_key,
            ..
        } = parts;
        let topology = network.get_topology();
        let role = topology
            .get_role(network.local_id())
            .context("this process is not a member of the chain")?;
        let (store, records) = open_store(
            &runtime,
            parts.disk,
            &genesis,
            parts.store_config,
            &parts.trusted_starts,
        )
        .await?;
        if !topology.list_archivers().is_empty() {
            // Nothing may be pruned before an archiver's first acknowledgement.
            store.retain_segments(0);
        }
        if matches!(role, Role::Collator { .. }) && parts.recent_block_count > 0 {
            // Nor before the replicas have found their recent blocks.
            store.retain_recent_segments(0);
        }
        let pruner = store.register_pruner("replicas");
        let master_parts = MasterParts {
            runtime: runtime.clone(),
            network: network.clone(),
            genesis: genesis.clone(),
            trusted_starts: parts.trusted_starts,
        };
        let master = if matches!(
            role,
            Role::Verifier {
                runs_consensus: true,
                ..
            }
        ) {
            rubicon_consensus::start_validator(
                master_parts,
                store.clone(),
                &records,
                signing_key.clone(),
            )
            .await
        } else {
            rubicon_consensus::start_follower(master_parts, Some(store.clone()), &records).await
        };
        let replica_role = match role {
            Role::Collator { .. } => ReplicaRole::Collator,
            Role::Verifier { .. } => ReplicaRole::Verifier,
            _ => bail!("the role {role:?} holds no shards"),
        };
        let config = ReplicaConfig {
            runtime: runtime.clone(),
            network: network.clone(),
            store: store.clone(),
            master: master.clone(),
            genesis: genesis.clone(),
            role: replica_role,
            member_key: signing_key.clone(),
            // Only an upgrade reads the opening states of an earlier release.
            load_genesis_state: match is_old_version(genesis.config.protocol_version) {
                true => Arc::new(|_| None),
                false => parts.load_genesis_state,
            },
            slot_pool: parts.slot_pool,
            inbound_cache_bytes: parts.inbound_cache_bytes,
            recent_block_count: parts.recent_block_count,
        };
        let replicas = Replicas::start(application, config, &records, pruner);
        let admissions = match replica_role {
            ReplicaRole::Collator => {
                Admissions::start(&runtime, genesis, &replicas, master.clone())
            }
            ReplicaRole::Verifier => Admissions::default(),
        };
        let node = Self {
            network,
            store,
            master,
            replicas,
            admissions,
            is_warming_up: Arc::default(),
        };
        runtime.spawn(
            "sync_statements",
            node.clone()
                .send_sync_statements(runtime.clone(), signing_key),
        );
        Ok(node)
    }

    /// While an epoch is prepared, states in the middle of each tick which of its shards this node holds.
    async fn send_sync_statements(self, runtime: Runtime, key: SecretKey) {
        let mut states = self.master.watch_state();
        while states
            .wait_for(|state| state.handover.pending.is_some())
            .await
            .is_ok()
        {
            let delay_ms = TICK_MS - (runtime.now_ms() + TICK_MS / 2) % TICK_MS;
            runtime
                .sleep(std::time::Duration::from_millis(delay_ms))
                .await;
            if self.check_warm_up().is_ok() {
                (self.master).submit_sync_statement(&key, self.replicas.list_prepared_shards());
            }
        }
    }

    /// Fails, with the reason, until the master chain and every shard have caught up, and a validator votes.
    pub fn check_readiness(&self) -> Result<(), String> {
        self.master.check_readiness()?;
        self.replicas.check_readiness()
    }

    /// Fails while the process is warming up.
    pub(crate) fn check_warm_up(&self) -> Result<(), String> {
        match self.is_warming_up.load(Ordering::Relaxed) {
            true => Err("the process is warming up".into()),
            false => Ok(()),
        }
    }

    /// Returns once this process has left the chain, and no shard needs its data.
    pub async fn wait_for_release(&self) {
        let mut topology = self.network.watch_topology();
        let _ = topology
            .wait_for(|topology| topology.is_released(self.network.local_id()))
            .await;
    }

    /// Whether [`check_readiness`](Self::check_readiness) succeeds.
    pub fn is_ready(&self) -> bool {
        self.check_readiness().is_ok()
    }

    /// Returns once the disk or an internal check has failed, or with [`EpochEnded`]. The caller must stop the process.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        let mut store_failure = self.store.watch_failure();
        let store_failed = async {
            store_failure
                .wait_for(Option::is_some)
                .await
                .ok()
                .and_then(|error| error.clone())
        };
        tokio::select! {
            biased;
            Some(error) = store_failed => anyhow!(error).context("the store failed"),
            reason = self.replicas.wait_for_failure() => anyhow!(reason),
            () = self.master.wait_for_epoch_end() => anyhow!(EpochEnded),
        }
    }
}

/// Opens the store. One that precedes a recovery or an upgrade is retired, and the node syncs from its peers.
async fn open_store(
    runtime: &Runtime,
    disk: Arc<dyn Disk>,
    genesis: &Genesis,
    config: StoreConfig,
    trusted_starts: &[ApprovedEpochStart],
) -> Result<(Store, Vec<(RecordKey, Location)>)> {
    let chain_id = genesis.compute_chain_id();
    let open = || Store::open(runtime.clone(), disk.clone(), chain_id, config.clone());
    let (store, mut records) = open()?;
    ensure!(
        disk.open_file(APPROVAL_MARKER_FILE).is_err(),
        "this validator has approved a recovery, so new blocks would be dropped; run `rubicon recover apply`, or delete the file {APPROVAL_MARKER_FILE} if the plan is abandoned"
    );
    let epochs = rubicon_consensus::read_epoch_starts(&store, &records, genesis).await;
    if records.is_empty() && !trusted_starts.is_empty() {
        if let Err(error) = epochs.finality.add_epoch_starts(trusted_starts) {
            tracing::warn!(%error, "an epoch start of the checkpoint is refused");
        }
        let (starts, epoch) = (
            epochs.finality.list_epoch_starts(),
            epochs.finality.latest_epoch(),
        );
        records.push(rubicon_consensus::append_epoch_starts(
            &store,
            &starts,
            epoch.number(),
        ));
        store.sync().await?;
    }
    let epoch = epochs.finality.latest_epoch();
    if epoch.config.vote_scheme == VoteScheme::Bls && !genesis.is_test_chain {
        Committees::verify_possession(&epoch.config.to_unrevised_config())?;
    }
    if !epochs.is_log_obsolete {
        return Ok((store, records));
    }
    let (starts, epoch) = (epochs.finality.list_epoch_starts(), epoch.number());
    tracing::warn!(
        epoch,
        "retiring the data from before a recovery or an upgrade"
    );
    let clock_record = rubicon_consensus::ClockRecord::read_last(&store, &records).await;
    store.close().await?;
    rubicon_store::retire_files(&*disk, runtime.read_wall_clock_us() / 1000)?;
    let (store, _) = open()?;
    let mut records = Vec::from_iter(clock_record.map(|record| record.append_to(&store)));
    records.push(rubicon_consensus::append_epoch_starts(
        &store, &starts, epoch,
    ));
    store.sync().await?;
    Ok((store, records))
}
