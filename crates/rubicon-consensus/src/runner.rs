//! Builds the machine and the tasks of each epoch, and replaces them when consensus ends it.

use std::sync::Arc;

use rubicon_master::MasterBlock;
use rubicon_network::Lane;
use rubicon_runtime::TaskScope;
use rubicon_types::{ApprovedEpochStart, EpochConfig, Topology};
use tokio::sync::watch;

use crate::{
    chain::Chain,
    clock::{self, ClockRecord},
    committed::CommittedChain,
    driver::{Driver, ReplicaLink, ValidatorParts},
    epochs::{self, append_epoch_starts},
    head::Head,
    history,
    last_blocks::prove_next_block,
    machine::Event,
    mailbox::Mailbox,
    members::Members,
    node::Node,
    schedule::Schedule,
    witness,
};

/// Runs one epoch at a time. Nothing of an epoch reaches the next but the committed chain, the measured
/// round trip and the [`ReplicaLink`], so a late event of the old engine cannot be signed in the new epoch.
pub(crate) struct EpochRunner {
    pub driver: Driver,
    /// `None` in a process that never runs consensus.
    pub validator: Option<ValidatorParts>,
    pub clock_record: Option<ClockRecord>,
    committed: Arc<CommittedChain>,
    scope: TaskScope,
    /// Its last seen value is the one from which the epoch's members were taken.
    topology: watch::Receiver<Arc<Topology>>,
}

impl EpochRunner {
    /// Builds the machine of the latest entered epoch.
    pub fn new(
        committed: Arc<CommittedChain>,
        replicas: ReplicaLink,
        validator: Option<ValidatorParts>,
    ) -> Self {
        let (runtime, scope) = committed.runtime.create_scope();
        let (network, (mailbox, inputs)) = (committed.network.clone(), Mailbox::new());
        let mut topology = network.watch_topology();
        let processes = Arc::clone(&topology.borrow_and_update());
        let members = Arc::new(Members::new(
            network.local_id(),
            Arc::clone(&committed.genesis),
            committed.epochs.entered.clone(),
            &processes,
        ));
        metrics::gauge!("rubicon_master_epoch").set(members.epoch.number());
        let node = Node {
            runtime,
            network,
            members,
            mailbox,
        };
        let chain = Arc::new(Chain::new(node, Arc::clone(&committed)));
        Self {
            driver: Driver::new(&chain, inputs, replicas),
            validator,
            clock_record: None,
            committed,
            scope,
            topology,
        }
    }

    /// Commits those of `notarized_blocks` that lead to the end of the head's epoch.
    pub fn commit_last_blocks(&mut self, notarized_blocks: &[MasterBlock]) {
        let committed = &self.committed;
        while !committed.is_halted()
            && let Some(checkpoint) = prove_next_block(
                &committed.epochs.entered,
                &committed.get_head().state,
                notarized_blocks,
            )
        {
            let height = checkpoint.state.height;
            self.driver.apply_event(Event::BlockAdopted(checkpoint));
            if committed.get_height() < height {
                return;
            }
        }
    }

    pub async fn start_tasks(&mut self) {
        let chain = Arc::clone(&self.driver.chain);
        epochs::start_polling(&chain);
        match self.validator {
            Some(_) => witness::start_comparing(&chain),
            None => witness::start_reporting(&chain),
        }
        // Without a clock the chain never counts as synced, so no shard builds a block of an old version.
        let members = &chain.node.members;
        if members.epoch.config.has_old_version() {
            return;
        }
        clock::start_clock(&chain, self.clock_record);
        if let Some(validator) = &self.validator {
            history::start_backfill(&chain);
            if members.local_validator.is_some() {
                self.driver.join_consensus(validator).await;
            }
        }
    }

    /// Publishes each epoch's chain through `current`. Returns only if the process must stop or restart.
    pub async fn run(mut self, current: watch::Sender<Arc<Chain>>) {
        loop {
            if self.find_next_start().is_none() {
                self.run_epoch().await;
            }
            if !self.enter_known_epochs() {
                return;
            }
            let journal = (self.validator.as_ref()).and_then(|parts| parts.journal.lock().take());
            let previous_machine = self.driver.machine;
            self = Self {
                clock_record: self.clock_record,
                ..Self::new(self.committed, self.driver.replicas, self.validator)
            };
            self.driver.machine.inherit_round_trip(previous_machine);
            self.commit_last_blocks(&Vec::from_iter(
                journal.iter().flat_map(|journal| journal.list_blocks()),
            ));
            self.start_tasks().await;
            current.send_replace(Arc::clone(&self.driver.chain));
        }
    }

    /// Runs the machine until its epoch has ended, or the topology may have the members that it lacks.
    /// A halted machine is never replaced.
    async fn run_epoch(&mut self) {
        let (committed, topology) = (&self.committed, &mut self.topology);
        let is_complete = self.driver.chain.node.members.is_complete;
        loop {
            let is_obsolete = tokio::select! {
                biased;
                () = committed.epochs.new_start.notified() => !committed.epochs.list_enterable_starts().is_empty(),
                Ok(()) = topology.changed(), if !is_complete => true,
                () = self.driver.run() => return,
            };
            if is_obsolete && !committed.is_halted() {
                return;
            }
        }
    }

    /// The start that the head defines, if that is the epoch's last block. It is the published head
    /// if the log has lost the start.
    fn find_next_start(&self) -> Option<ApprovedEpochStart> {
        let Head { block, .. } =
            (self.driver.last_head.clone()).unwrap_or_else(|| self.committed.get_head());
        block?.to_epoch_start(&self.driver.chain.node.members.epoch)
    }

    /// Ends the epoch's tasks, logs the later starts, and publishes the epoch's last block. Returns
    /// false, and does none of that, if the process must stop or restart instead.
    fn enter_known_epochs(&mut self) -> bool {
        let (committed, epochs) = (&self.committed, &self.committed.epochs);
        if let Some(approved) = self.find_next_start() {
            if committed.is_halted() {
                return false;
            }
            if let Err(error) = epochs.verified.add_epoch_starts(&[approved]) {
                tracing::error!(%error, "a recovery has replaced the prepared epoch");
                return false;
            }
        }
        let starts = epochs.list_enterable_starts();
        if epochs.needs_restart() {
            return false;
        }
        self.scope.cancel_tasks();
        (epochs.entered.add_epoch_starts(&starts)).expect("these starts have been verified");
        if !starts.is_empty() {
            let epoch = epochs.entered.latest_epoch();
            tracing::info!(epoch = epoch.number(), epoch.parent_height, "epoch entered");
            // Every vote of the epoch follows a sync, which makes this record durable.
            if let Some(store) = &committed.store {
                append_epoch_starts(store, &epochs.entered.list_epoch_starts(), epoch.number());
            }
        }
        if let Some(head) = &self.driver.last_head {
            committed.store_head(head);
        }
        committed.rebase_head();
        committed.wait_reasons.lock().set_own_reason(None);
        true
    }
}

/// Connects to the first two leaders of the prepared epoch, whose configuration is `next`.
pub(crate) fn connect_first_leaders(chain: &Chain, next: &EpochConfig) {
    let schedule = Schedule::for_successor(chain.node.members.epoch.id, next.validators.len());
    let topology = chain
        .network
        .get_topology()
        .select_members(&chain.genesis, &next.into());
    for view in [1, 2] {
        let leader = topology.find_consensus_node(schedule.get_leader(view));
        if let Some(leader) = leader.filter(|&id| id != chain.network.local_id()) {
            chain.network.connect(leader, Lane::Control);
        }
    }
}
