//! The task that runs one shard's state machine: it feeds it events, and starts its actions.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesUnordered,
};
use rubicon_consensus::{Submitter, Voter};
use rubicon_engine::Application;
use rubicon_master::{MasterState, OwnerEvent, OwnerFault, Readiness, Vote};
use rubicon_network::Channel;
use rubicon_shard::{
    Action, Event, InboundView, MachineStatus, Proposal, ShardMachine, window::Size,
};
use rubicon_types::{Hash, Header, MonotonicMs, NodeId, encode};
use tokio::sync::{mpsc, watch};

use crate::{
    batch::{Batch, Delivery},
    batch_decoder::{BatchDecoder, CheckedBatch, ReceivedBatch},
    chain::SharedChain,
    committee_probe::probe_committee,
    context::{sync_log, wait_for_disk},
    failover::{self, FailoverVotes},
    fetch,
    holders::create_shard_config,
    indexed_batches::BatchSender,
    mempool::SharedMempool,
    process::Process,
    protocol::{BatchAttachment, Probe},
    recovery,
    shard_log::MAX_UNWRITTEN_BYTES,
    signatures::SignatureChecks,
    snapshot::Snapshots,
    state_sync,
};

const MAILBOX_CAPACITY: usize = 128;
/// A term starts slowly if the previous one ended with a timeout less than this long ago.
const TIMEOUT_MEMORY_MS: u64 = 60_000;

/// An input from another task.
pub(crate) enum Message {
    Probe(NodeId, Probe),
    FailoverRequest(NodeId, OwnerFault),
    /// The vote of a validator index.
    FailoverVote(u16, OwnerFault, Vote),
    Proposal {
        origin: NodeId,
        proposal: Proposal,
        attachment: BatchAttachment,
    },
    Support(OwnerEvent),
}

/// How the blocks of a process's shards reach the master chain.
#[derive(Clone)]
pub(crate) enum VotePath {
    Verifier(Voter),
    Collator(Submitter),
}

pub(crate) struct Driver<A: Application> {
    machine: ShardMachine<Batch<A>>,
    /// The epoch of the machine's configuration.
    epoch: u32,
    process: Arc<Process>,
    snapshots: Arc<Snapshots<A>>,
    checks: Arc<SignatureChecks<A>>,
    decoder: BatchDecoder<A>,
    batch_sender: Arc<BatchSender>,
    /// Present while this process owns the shard.
    pub mempool: watch::Sender<Option<Arc<SharedMempool<A>>>>,
    mailbox: mpsc::Receiver<Message>,
    master_state: watch::Receiver<Arc<MasterState>>,
    proposed_height: watch::Receiver<u64>,
    inbound_view: watch::Receiver<InboundView>,
    catch_up: watch::Receiver<bool>,
    /// The outstanding actions.
    jobs: FuturesUnordered<BoxFuture<'static, Event<Batch<A>>>>,
    /// The armed timer, with its monotonic deadline.
    timer: Option<(MonotonicMs, BoxFuture<'static, ()>)>,
    vote_path: VotePath,
    failover_votes: FailoverVotes,
    /// The final height at the start of this process's last term, and its earlier terms at that height.
    last_term_start: Option<(u64, u32)>,
    /// When its last term ended, and the work of the block that had timed out then.
    last_timeout: Option<(MonotonicMs, u64)>,
}

impl<A: Application> Driver<A> {
    pub fn new(
        snapshots: Arc<Snapshots<A>>,
        checks: Arc<SignatureChecks<A>>,
        decoder: BatchDecoder<A>,
        batch_sender: Arc<BatchSender>,
        vote_path: VotePath,
    ) -> (Self, mpsc::Sender<Message>) {
        let shard = snapshots.chain.blocks.clone();
        let process = shard.process.clone();
        let state = process.master.get_state();
        let config = create_shard_config(&process, &state.config, shard.id);
        let (sender, mailbox) = mpsc::channel(MAILBOX_CAPACITY);
        let driver = Self {
            epoch: state.config.epoch,
            machine: ShardMachine::new(config, state),
            master_state: process.master.watch_state(),
            proposed_height: process.master.watch_proposed_height(),
            inbound_view: snapshots.chain.inbound.watch_view(),
            catch_up: process.backlog.watch_catch_up(),
            mempool: watch::Sender::default(),
            decoder,
            batch_sender,
            jobs: FuturesUnordered::new(),
            timer: None,
            failover_votes: FailoverVotes::default(),
            last_term_start: None,
            last_timeout: None,
            vote_path,
            process,
            snapshots,
            checks,
            mailbox,
        };
        (driver, sender)
    }

    pub async fn run(mut self) {
        self.master_state.mark_changed();
        let mut status = MachineStatus::default();
        loop {
            self.advance_decoder();
            while let Some(action) = self.machine.poll_action() {
                self.start_action(action);
            }
            self.follow_term();
            let previous = std::mem::replace(&mut status, self.machine.get_status());
            if previous.certified_tick_ms != status.certified_tick_ms
                && let Some(mempool) = self.get_mempool()
            {
                mempool.record_certificate(status.certified_tick_ms, status.certified_stored_at_ms);
            }
            if previous.is_behind != status.is_behind {
                self.process
                    .backlog
                    .record_change(self.snapshots.chain.blocks.id, status.is_behind);
            }
            if previous != status {
                self.publish_status(status);
            }
            self.arm_timer();
            self.handle_next_event().await;
            // Most changes of the view matter only to the next build, so they wake nothing.
            if self.inbound_view.has_changed().unwrap_or(false) {
                let view = self.inbound_view.borrow_and_update().clone();
                self.handle_event(Event::InboundChanged(view));
            }
        }
    }

    fn get_mempool(&self) -> Option<Arc<SharedMempool<A>>> {
        self.mempool.borrow().clone()
    }

    /// Gives each ownership term a new mempool.
    fn follow_term(&mut self) {
        let term = self.machine.get_status().owner_term;
        if term != self.get_mempool().map(|mempool| mempool.term) {
            let (chain, now_ms) = (&self.snapshots.chain, self.process.runtime.monotonic_ms());
            if let Some(ended) = self.get_mempool() {
                let (mempool, now) = ended.lock();
                let work = mempool.window.get_timed_out_work(now.chain_ms);
                self.last_timeout = work.map(|work| (now_ms, work)).or(self.last_timeout);
            }
            let create_mempool = |term| {
                let height = chain.blocks.read_master_entry(|entry| entry.header.height);
                let failed_count = (self.last_term_start)
                    .filter(|(start_height, _)| *start_height == height)
                    .map_or(0, |(_, count)| count + 1);
                self.last_term_start = Some((height, failed_count));
                let mempool = SharedMempool::new(chain.clone(), term);
                mempool.lock().0.window.set_failed_term_count(failed_count);
                if let Some((ended_at_ms, work)) = self.last_timeout
                    && now_ms < ended_at_ms + TIMEOUT_MEMORY_MS
                {
                    let count = chain
                        .blocks
                        .read_master_entry(|entry| entry.header.external_count);
                    mempool.lock().0.window.begin_slow_start(work, count);
                }
                Arc::new(mempool)
            };
            let mempool = term.map(create_mempool);
            self.mempool.send_replace(mempool);
        }
    }

    async fn handle_next_event(&mut self) {
        let mempool = self.get_mempool();
        let flush_request = OptionFuture::from(
            mempool
                .as_ref()
                .map(|mempool| mempool.flush_requested.notified()),
        );
        let timer = OptionFuture::from(self.timer.as_mut().map(|(_, sleep)| sleep));
        tokio::select! {
            biased;
            Ok(()) = self.master_state.changed() => self.handle_master_state(),
            Ok(()) = self.proposed_height.changed(), if mempool.is_some() => {
                let height = *self.proposed_height.borrow();
                self.handle_event(Event::MasterProposed(height));
            }
            Ok(()) = self.catch_up.changed() => {
                let is_catching_up = *self.catch_up.borrow();
                self.handle_event(Event::CatchUpChanged(is_catching_up));
            }
            Some(event) = self.jobs.next() => self.handle_event(event),
            batch = self.decoder.wait_for_batch() => self.handle_checked_batch(batch),
            Some(message) = self.mailbox.recv() => self.handle_message(message),
            Ok(()) = self.inbound_view.changed(), if self.machine.is_waiting_for_inbound() => self.inbound_view.mark_changed(),
            Some(()) = flush_request => self.handle_event(Event::ExternalsReady),
            Some(()) = timer => {
                self.timer = None;
                self.handle_event(Event::Timeout);
            }
        }
    }

    fn handle_event(&mut self, event: Event<Batch<A>>) {
        self.machine.handle_event(self.process.read_clocks(), event);
    }

    fn handle_master_state(&mut self) {
        let is_synced = self.process.master.is_synced();
        let state = self.master_state.borrow().clone();
        if std::mem::replace(&mut self.epoch, state.config.epoch) != state.config.epoch {
            let config =
                create_shard_config(&self.process, &state.config, self.snapshots.chain.blocks.id);
            self.failover_votes = FailoverVotes::default();
            self.handle_event(Event::ConfigChanged(config));
        }
        if is_synced {
            let wall_clock_ms = self.process.runtime.read_wall_clock_us() / 1000;
            (self.machine).record_wall_clock(self.process.read_clocks(), wall_clock_ms);
        }
        self.handle_event(Event::MasterChanged { state, is_synced });
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Probe(origin, probe) => self.handle_event(Event::ProbeReceived(origin, probe)),
            Message::FailoverRequest(origin, fault) => {
                self.handle_event(Event::FailoverVoteRequested(origin, fault))
            }
            Message::FailoverVote(validator, fault, vote) => {
                if let Some(certificate) = self.failover_votes.add_vote(validator, fault, vote) {
                    self.handle_event(Event::FailoverCertified(fault, certificate));
                }
            }
            Message::Proposal {
                origin,
                proposal,
                attachment: BatchAttachment { hints, form, batch },
            } => {
                let (shard, tick_ms) = (proposal.shard, proposal.chain_time_ms);
                let listed_hash =
                    (proposal.batch_hashes.last().copied()).filter(|_| !batch.is_empty());
                self.handle_event(Event::ProposalReceived(origin, proposal));
                if let Some(hash) = listed_hash
                    && self.machine.get_batch_use(origin, hash).is_some()
                {
                    self.decoder.push_batch(ReceivedBatch {
                        origin,
                        hash,
                        form,
                        bytes: batch,
                        delivery: Delivery { hints, tick_ms },
                    });
                } else if self.process.is_verifier() && self.machine.accepts_batches_from(origin) {
                    (self.process.capacity).record_externals(shard, tick_ms, Size::default());
                }
            }
            Message::Support(event) => self.handle_event(Event::SupportChanged(event)),
        }
    }

    fn handle_checked_batch(&mut self, batch: Option<CheckedBatch<A>>) {
        match batch {
            Some(CheckedBatch::Decoded(batch, size)) => {
                let (process, shard) = (&self.process, &self.snapshots.chain.blocks);
                let (now_ms, capacity) = (process.runtime.monotonic_ms(), &process.capacity);
                let granted_work = capacity.get_grant().external_work;
                (shard.batch_quota.lock()).charge_work(now_ms, size.total_work, granted_work);
                if process.is_verifier() {
                    capacity.record_externals(shard.id, batch.delivery.tick_ms, size);
                }
                self.handle_event(Event::BatchReceived(batch));
            }
            Some(CheckedBatch::Encoded(hash, bytes)) => self.store_batch(hash, &bytes),
            None => {}
        }
    }

    /// Starts the next decode. Once there is none, the machine may fetch what it still lacks.
    fn advance_decoder(&mut self) {
        (self.decoder).start_job(|origin, hash| self.machine.get_batch_use(origin, hash));
        for id in self.decoder.take_deferred_fetches() {
            self.handle_event(Event::BatchesFetched(id, Vec::new()));
        }
    }

    /// The collator index of the shard's owner.
    fn get_owner(&self) -> u16 {
        self.master_state.borrow().shards[self.snapshots.chain.blocks.id.index()].owner
    }

    /// While the disk is behind, a batch is only appended with its block.
    fn store_batch(&self, hash: Hash, bytes: &Bytes) {
        if self.process.store.pending_bytes() < MAX_UNWRITTEN_BYTES {
            self.snapshots.chain.blocks.log.store_batch(hash, bytes);
        }
    }

    /// An armed timer stays unless the deadline is earlier, because an early timeout is harmless.
    fn arm_timer(&mut self) {
        if let Some(deadline_ms) = self.machine.get_deadline_ms()
            && self
                .timer
                .as_ref()
                .is_none_or(|(armed_ms, _)| deadline_ms < *armed_ms)
        {
            let runtime = &self.process.runtime;
            let delay_us = deadline_ms.to_us().saturating_sub(runtime.monotonic_us());
            self.timer = Some((deadline_ms, runtime.sleep(Duration::from_micros(delay_us))));
        }
    }

    fn publish_status(&self, new: MachineStatus) {
        self.snapshots.chain.blocks.status.send_modify(|status| {
            (status.is_synced, status.owner_term) = (new.is_synced, new.owner_term);
            status.voted_height = new.voted_height;
        });
    }

    fn start_job<F>(&self, job: impl FnOnce(Arc<SharedChain<A>>) -> F)
    where
        F: Future<Output = Event<Batch<A>>> + Send + 'static,
    {
        self.jobs.push(job(self.snapshots.chain.clone()).boxed());
    }

    fn start_action(&mut self, action: Action<Batch<A>>) {
        let (process, shard) = (&self.process, &self.snapshots.chain.blocks);

        match action {
            Action::LoadState => self.start_job(async |chain| {
                let tip = recovery::recover_state(&chain, 0).await;
                chain.is_recovered.send_replace(true);
                Event::StateReplaced(tip)
            }),
            Action::Build(job) => {
                self.start_job(async move |chain| Event::BuildEnded(chain.run_build(job).await))
            }
            Action::FinalizeBlock(block) => self.start_job(|chain| async move {
                wait_for_disk(&chain.blocks).await;
                Event::BlockFinalized(chain.finalize_block(block.finality).await)
            }),
            Action::ApplyBlock(block, batches) => self.start_job(|chain| async move {
                Event::StateReplaced(fetch::apply_final_block(&chain, block, &batches).await)
            }),
            Action::InstallSnapshot => {
                let snapshots = self.snapshots.clone();
                self.start_job(|_| async move {
                    Event::StateReplaced(state_sync::sync_from_peers(&snapshots).await)
                })
            }
            Action::ListFinalBlocks {
                final_height,
                master_heights,
            } => self.start_job(|chain| async move {
                let blocks = fetch::list_final_blocks(&chain.blocks, final_height, master_heights);
                Event::FinalBlocksListed(blocks.await.unwrap_or_default())
            }),
            Action::FetchBatches { id, hashes, .. } if self.decoder.defer_fetch(id, &hashes) => {}
            Action::FetchBatches { id, owner, hashes } => self.start_job(|chain| async move {
                let batches = fetch::fetch_batches(&chain.blocks, owner, &hashes).await;
                Event::BatchesFetched(id, batches.unwrap_or_default())
            }),
            Action::SyncLog(id, epoch) => self.start_job(|chain| async move {
                sync_log(&chain.blocks).await;
                Event::LogSynced(id, epoch)
            }),
            Action::CheckLastPlan => self.start_job(async |chain| {
                if let Err(reason) = recovery::check_last_plan(&chain.inbound).await {
                    chain.blocks.process.failure.send_replace(Some(reason));
                    std::future::pending().await
                }
                Event::LastPlanChecked
            }),
            Action::CheckSignatures(id, batches) => {
                let check =
                    self.checks
                        .check_batches(shard.get_priority(), self.get_owner(), batches);
                self.start_job(|_| {
                    check.map(move |are_valid| Event::SignaturesChecked(id, are_valid))
                })
            }
            Action::PrecheckSignatures(batch) => {
                self.checks.precheck_batch(self.get_owner(), &batch)
            }
            Action::LoadInboundInput(input) => self.snapshots.chain.inbound.demand_input(input),
            Action::StoreBatch(batch) => self.store_batch(batch.hash, &batch.bytes),
            Action::TakeExternals(space) => {
                self.follow_term();
                let mempool = self.get_mempool().expect("only an owner takes externals");
                self.handle_event(Event::ExternalsTaken(mempool.take_externals(space)))
            }
            Action::ReturnExternals {
                batches,
                is_timeout,
            } => {
                if let Some(mempool) = self.get_mempool() {
                    mempool.restore_batches(&batches, is_timeout)
                }
            }
            Action::SendProbe(recipient, probe) => {
                process
                    .network
                    .send(recipient, Channel::Probe, encode(&probe).into())
            }
            Action::ProbeCommittee(verifiers) => self.start_job(|chain| async move {
                let shard = &chain.blocks;
                Event::CommitteeProbed(probe_committee(&shard.process, shard.id, &verifiers).await)
            }),
            Action::RequestFailoverVotes(fault) => {
                self.failover_votes.request_votes(process, fault)
            }
            Action::SendFailoverVote(standby, fault) => {
                failover::send_vote(process, standby, fault)
            }
            Action::MulticastBatch(proposal, batch) => {
                let measure_external = self.snapshots.chain.create_external_meter();
                let size: Size = batch.externals.iter().map(measure_external).sum();
                (self.batch_sender).multicast_batch(proposal, &batch, size.total_work);
            }
            Action::SendProposal(proposal, recipients) => {
                let message = Bytes::from(encode(&proposal));
                for recipient in recipients {
                    process
                        .network
                        .send(recipient, Channel::Proposal, message.clone());
                }
            }
            Action::SendReceipt {
                chain_time_ms,
                proposal_hash,
            } => {
                if let VotePath::Verifier(voter) = &self.vote_path {
                    voter.report_received_block(shard.id, chain_time_ms, proposal_hash);
                }
            }
            Action::SendVote(header) => {
                if let VotePath::Verifier(voter) = &self.vote_path {
                    voter.report_stored_block(&header);
                    process.capacity.record_vote();
                }
            }
            Action::SubmitHeader(header) => {
                if let VotePath::Collator(submitter) = &self.vote_path {
                    submitter.submit_header(Header::clone(&header));
                }
            }
            Action::SubmitReadiness {
                term,
                height,
                complete_master_height,
                certificate,
            } => {
                let (epoch, key) = (&process.get_epoch_keys().epoch, &process.member_key);
                let mut collators = epoch.config.collators.iter();
                if let Some(index) = collators.position(|collator| *collator == key.public_key()) {
                    let readiness = Readiness::sign(
                        &epoch.id,
                        key,
                        index as u16,
                        shard.id,
                        term,
                        height,
                        complete_master_height,
                    );
                    process.master.submit_readiness(Readiness {
                        certificate,
                        ..readiness
                    });
                }
            }
        }
    }
}
