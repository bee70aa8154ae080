//! The handle through which a process uses the master chain.

use std::{sync::Arc, time::Duration};

use rubicon_master::{
    FinalMasterBlock, FinalityVerifier, ForkEvidence, MasterState, OwnerEvent, Readiness, RunId,
    StateProof, SyncStatement, VoteSigner,
};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_store::Store;
use rubicon_types::{
    ConfigError, Epoch, Hash, Header, MemberSet, SecretKey, ShardId, ShardSet, SignedConfigChange,
    encode,
};
use tokio::sync::{mpsc, watch};

use crate::{
    chain::Chain,
    committed::CommittedChain,
    history,
    machine::Event,
    mailbox::{Input, Mailbox},
    refresh::Refresher,
    runner::connect_first_leaders,
};

const MAX_QUEUED_OWNER_EVENTS: usize = 1024;

/// Takes the votes of one verifier process to the master chain. Cheap to clone.
#[derive(Clone)]
pub struct Voter(Mailbox);

impl Voter {
    /// Reports that the caller has the parent and all batches of the sealed proposal `proposal_hash`, and will
    /// execute it. A leader can then propose the block before its votes arrive.
    pub fn report_received_block(&self, shard: ShardId, tick_ms: u64, proposal_hash: Hash) {
        self.0.send_event(Event::BlockReceived {
            shard,
            tick_ms,
            proposal_hash,
        });
    }

    /// Votes for the block with `header`. The caller must have re-executed the block, checked its
    /// signatures and stored it durably.
    pub fn report_stored_block(&self, header: &Header) {
        self.0
            .send_event(Event::BlockStored(Box::new(header.clone())));
    }
}

/// Takes the blocks of a collator's shards to the master chain. Cheap to clone.
#[derive(Clone)]
pub struct Submitter(Mailbox);

impl Submitter {
    /// Submits a block whose record this process has stored durably.
    /// From now on the block can become final, until another one is final at its height.
    pub fn submit_header(&self, header: Header) {
        self.0.send_event(Event::HeaderSubmitted(Box::new(header)));
    }
}

/// A handle to the master chain, valid across epochs. Cheap to clone.
#[derive(Clone)]
pub struct MasterChain {
    chain: Arc<CommittedChain>,
    current: watch::Receiver<Arc<Chain>>,
    mailbox: Mailbox,
    run_id: Option<RunId>,
    refresher: Arc<Refresher>,
}

impl MasterChain {
    pub(crate) fn new(
        chain: Arc<CommittedChain>,
        current: watch::Receiver<Arc<Chain>>,
        mailbox: Mailbox,
        run_id: Option<RunId>,
    ) -> Self {
        Self {
            refresher: Arc::default(),
            chain,
            current,
            mailbox,
            run_id,
        }
    }

    fn get_epoch_chain(&self) -> Arc<Chain> {
        Arc::clone(&self.current.borrow())
    }

    /// Runs `operation` with the current epoch's peers, and starts it again if the epoch changes first.
    async fn run_in_epoch<F: Future>(&self, operation: impl Fn(Arc<Chain>) -> F) -> F::Output {
        let mut current = self.current.clone();
        loop {
            let chain = Arc::clone(&current.borrow_and_update());
            tokio::select! {
                biased;
                output = operation(chain) => return output,
                Ok(()) = current.changed() => {}
            }
        }
    }

    /// The latest epoch that this process has entered. The final state may still be of an earlier one.
    pub fn epoch(&self) -> &Epoch {
        self.finality().latest_epoch()
    }

    /// Returns once the log holds the start of an upgrade or a recovery. The caller then starts the
    /// service again from that log.
    pub async fn wait_for_epoch_end(&self) {
        let mut receiver = self.chain.epochs.is_restart_due.subscribe();
        drop(receiver.wait_for(|has_ended| *has_ended).await);
    }

    /// Knows every epoch up to [`epoch`](Self::epoch).
    pub fn finality(&self) -> &FinalityVerifier {
        &self.chain.epochs.entered
    }

    /// Watches the latest final state. It may skip heights, and also signals a change when
    /// [`is_synced`](Self::is_synced) changes.
    pub fn watch_state(&self) -> watch::Receiver<Arc<MasterState>> {
        self.chain.watch_state()
    }

    /// Watches the highest height for which this collator has held a leader's proposal that extends its
    /// final blocks. The proposal is not verified, and another block may become final at that height.
    pub fn watch_proposed_height(&self) -> watch::Receiver<u64> {
        self.chain.proposed_height.subscribe()
    }

    /// Returns the latest final state.
    pub fn get_state(&self) -> Arc<MasterState> {
        self.chain.get_head().state
    }

    /// Returns a final state that is at least as new as a synced validator's at the time of the
    /// call. It takes a round trip, and waits for as long as too few validators answer.
    pub async fn refresh_state(&self) -> Arc<MasterState> {
        self.run_in_epoch(|chain| async move { self.refresher.refresh_chain(&chain).await })
            .await;
        self.get_state()
    }

    /// Whether the latest final state is at most about a tick old.
    pub fn has_recent_head(&self) -> bool {
        crate::refresh::has_recent_head(&self.chain)
    }

    /// Returns the latest final state with its proof, which is `None` at height 0.
    pub fn prove_state(&self) -> (Arc<MasterState>, Option<StateProof>) {
        let head = self.chain.get_head();
        let proof = head.prove_state();
        (head.state, proof)
    }

    /// Whether peers have confirmed, since the start, that this process has caught up, and it has
    /// not halted.
    pub fn is_synced(&self) -> bool {
        self.chain.is_synced()
    }

    /// Whether the process knows a recovery and has not synced, so that it may run on the data of a drill.
    pub fn has_unconfirmed_recovery(&self) -> bool {
        !self.is_synced()
            && !self.chain.is_halted()
            && (self.finality().iter_starts_after(0))
                .any(|approved| approved.start.reason == rubicon_types::StartReason::Recovery)
    }

    /// The evidence with which this process has halted, if it has.
    pub fn get_fork_evidence(&self) -> Option<Arc<ForkEvidence>> {
        self.chain.get_fork_evidence()
    }

    /// Returns the reason if this process does not take its full part in the master chain.
    pub fn check_readiness(&self) -> Result<(), String> {
        if let Some(evidence) = self.get_fork_evidence() {
            return Err(evidence.to_string());
        }
        if let Some(reason) = self.chain.epochs.drill_reason.lock().clone() {
            return Err(reason);
        }
        if let Some(reason) = self.chain.get_wait_reason() {
            return Err(reason.to_string());
        }
        if self.is_abstaining() {
            return Err("rejoining master consensus".into());
        }
        (self.is_synced().then_some(())).ok_or_else(|| "catching up with the master chain".into())
    }

    /// Why the chain makes no blocks, as far as this process knows: a fork, or what
    /// validators have recently claimed. Nothing proves those claims.
    pub fn list_stall_reasons(&self) -> Vec<String> {
        if let Some(evidence) = self.get_fork_evidence() {
            return vec![evidence.to_string()];
        }
        if self.is_synced() && self.has_recent_head() {
            return Vec::new();
        }
        let now_ms = self.get_epoch_chain().node.monotonic_ms();
        self.chain.wait_reasons.lock().describe_reports(now_ms)
    }

    /// Whether this process is a validator that does not yet vote with a complete log.
    pub fn is_abstaining(&self) -> bool {
        let chain = self.get_epoch_chain();
        let members = &chain.node.members;
        members.local_validator.is_some()
            && !members.epoch.config.has_old_version()
            && (!chain.is_voting() || chain.store.as_ref().is_some_and(Store::is_incomplete))
    }

    /// Returns a final block from memory. There is no block at height 0.
    pub fn get_block(&self, height: u64) -> Option<Arc<FinalMasterBlock>> {
        self.chain.get_cached_block(height)
    }

    /// Returns a final block from memory or disk.
    pub async fn read_block(&self, height: u64) -> Option<Arc<FinalMasterBlock>> {
        self.chain.read_block(height).await
    }

    /// Returns the lowest height from `height` at which the disk has a block.
    pub fn find_stored_height(&self, height: u64) -> Option<u64> {
        self.chain.find_stored_height(height)
    }

    /// Returns a final block from memory, disk or peers, after waiting for it to become final.
    /// Returns `None` for height 0, and after `timeout`.
    pub fn fetch_block(
        &self,
        height: u64,
        timeout: Duration,
    ) -> impl Future<Output = Option<Arc<FinalMasterBlock>>> + Send + use<> {
        let handle = self.clone();
        async move {
            let fetch = handle.run_in_epoch(|chain| history::fetch_block(chain, height));
            handle.chain.runtime.timeout(timeout, fetch).await?
        }
    }

    /// Whether the log has a record of the block at `height` that is not known to be damaged.
    pub fn is_stored(&self, height: u64) -> bool {
        self.chain.is_stored(height)
    }

    /// Verifies an untrusted `block` from up to the latest final height, and returns whether it was stored.
    pub async fn import_block(&self, block: Arc<FinalMasterBlock>) -> bool {
        let import = |chain| history::import_block(chain, block.clone(), Priority::Background);
        block.block.height <= self.chain.get_height() && self.run_in_epoch(import).await.is_some()
    }

    /// Starts the votes of a verifier process. Call it once.
    pub fn start_voter(&self, signer: VoteSigner) -> Voter {
        self.mailbox
            .send_input(Input::VoterStarted(Box::new(signer)));
        Voter(self.mailbox.clone())
    }

    /// Starts the submission of a collator's blocks. Call it once, and keep reading the events.
    pub fn start_submitter(&self) -> (Submitter, mpsc::Receiver<OwnerEvent>) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_OWNER_EVENTS);
        let mailbox = self.mailbox.clone();
        mailbox.send_input(Input::OwnerSubscribed(sender));
        (Submitter(mailbox), receiver)
    }

    /// Sends `readiness` to the leader, and to each new one within a tick.
    pub fn submit_readiness(&self, readiness: Readiness) {
        self.mailbox
            .send_event(Event::ReadinessSubmitted(readiness));
    }

    /// Sends `signed` to every validator once, if it is approved and follows the latest final state.
    pub fn submit_config_change(&self, signed: SignedConfigChange) -> Result<(), ConfigError> {
        self.get_state()
            .verify_change(&self.chain.genesis, self.epoch(), &signed)?;
        let (node, payload) = (&self.get_epoch_chain().node, encode(&signed).into());
        (node.network).multicast(
            &node.members.validator_nodes,
            Channel::ConfigChange,
            payload,
        );
        Ok(())
    }

    /// Tells the next leaders that this process, of the member with `key`, holds `shards` for the prepared
    /// epoch. It does nothing unless the process is synced and a member of that epoch.
    pub fn submit_sync_statement(&self, key: &SecretKey, shards: ShardSet) {
        let (chain, state) = (self.get_epoch_chain(), self.get_state());
        let (members, Some(next)) = (&chain.node.members, &state.handover.pending) else {
            return;
        };
        let shards = ShardSet(shards.0 & MemberSet::from(&**next).list_shards(&key.public_key()).0);
        let statement = SyncStatement::sign(&members.epoch.id, key, &state, shards, self.run_id);
        if chain.is_synced()
            && state.config.epoch == members.epoch.number()
            && state.accepts_statement(&statement)
        {
            let payload = bytes::Bytes::from(encode(&statement));
            for leader in (chain.get_schedule()).list_statement_recipients(chain.get_head().view) {
                let recipient = members.get_node(leader);
                (chain.network).send(recipient, Channel::SyncStatement, payload.clone());
            }
            connect_first_leaders(&chain, next);
        }
    }

    /// Returns the validator index of the leader after the latest final block, once synced.
    pub fn get_leader(&self) -> Option<u16> {
        self.is_synced()
            .then(|| self.get_epoch_chain().get_leader())
    }
}
