//! A replica of shard 0 whose actions are compared as short descriptions.

use std::sync::Arc;

use rubicon_engine::{InboundSlice, Segment, SliceContent};
use rubicon_master::{MasterState, derive_validator_keys};
use rubicon_shard::{
    Action, BatchSummary, BlockSpace, BuildStep, Event, FinalBlockId, FinalTip, Finality,
    InboundView, Now, Probe, Proposal, QueueAnnouncement, ShardConfig, ShardMachine,
};
use rubicon_types::{
    EpochConfig, Genesis, GenesisShard, Hash, Header, MonotonicMs, NodeId, SecretKey,
    ShardAssignment, ShardId, TICK_MS,
};

pub const OWNER: NodeId = NodeId(0);
pub const STANDBY: NodeId = NodeId(1);
pub const VERIFIER: NodeId = NodeId(2);
/// The tick of the final block, which has height 1, and the time at which a test starts.
pub const START_MS: u64 = 1_000 * TICK_MS;

/// A batch of 1 MiB, named by a number.
#[derive(Debug)]
pub struct TestBatch(pub u8);

impl BatchSummary for TestBatch {
    fn hash(&self) -> Hash {
        Hash([self.0; 32])
    }

    fn byte_count(&self) -> u64 {
        1 << 20
    }
}

/// The header at `height` of a shard that misses no tick.
pub fn create_header(height: u64) -> Header {
    Header {
        epoch: 1,
        height,
        chain_time_ms: START_MS + (height - 1) * TICK_MS,
        ..Header::default()
    }
}

pub fn create_tip(height: u64) -> FinalTip {
    FinalTip {
        height,
        hash: create_header(height).hash(),
        master_height: height,
        has_stored_child: false,
    }
}

/// A draft of block 2.
pub fn create_draft(batches: &[u8], leading_batch_count: Option<u16>) -> Proposal {
    Proposal {
        shard: ShardId(0),
        term: 0,
        height: 2,
        parent_hash: create_header(1).hash(),
        chain_time_ms: START_MS + TICK_MS,
        batch_hashes: batches.iter().map(|name| TestBatch(*name).hash()).collect(),
        queue: leading_batch_count.map(|leading_batch_count| QueueAnnouncement {
            master_ref: 1,
            work_budget: u64::MAX,
            leading_batch_count,
        }),
        is_sealed: false,
    }
}

pub fn create_sealed(batches: &[u8], leading_batch_count: u16) -> Proposal {
    Proposal {
        is_sealed: true,
        ..create_draft(batches, Some(leading_batch_count))
    }
}

pub struct Replica {
    pub machine: ShardMachine<TestBatch>,
    pub config: ShardConfig,
    pub master: MasterState,
    /// The last proposal that the replica sent.
    pub sent_proposal: Option<Proposal>,
    /// The height of each proposal that it has sent.
    pub sent_heights: Vec<u64>,
    /// The proposal hash of each receipt that it has sent.
    pub receipts: Vec<Hash>,
    /// The argument of the last `TakeExternals`.
    pub block_space: Option<BlockSpace>,
    /// How far the chain clock has stepped back.
    pub clock_lag_ms: u64,
    inbound: InboundView,
    elapsed_ms: u64,
}

impl Replica {
    /// A synced replica of a chain with two shards, each final at height 1 in master block 1.
    pub fn start(local_id: NodeId) -> Self {
        Self::start_at(local_id, 0)
    }

    /// Like [`Self::start`], for a process that starts `elapsed_ms` after [`START_MS`].
    pub fn start_at(local_id: NodeId, elapsed_ms: u64) -> Self {
        let mut replica = Self::start_without_reply(local_id, elapsed_ms);
        if local_id == VERIFIER {
            replica.receive_reply(elapsed_ms);
        }
        replica
    }

    /// Like [`Self::start_at`], but a verifier has not measured its round trip to the owner.
    pub fn start_without_reply(local_id: NodeId, elapsed_ms: u64) -> Self {
        let key = SecretKey::from_seed(&[1; 32]);
        let assignment = ShardAssignment {
            collators: vec![0, 1],
            committee: vec![0],
        };
        let genesis = Genesis {
            name: "test".into(),
            is_test_chain: true,
            config: EpochConfig {
                validators: vec![derive_validator_keys(&key)],
                collators: vec![key.public_key(); 2],
                shards: vec![assignment; 2],
                ..EpochConfig::new(0)
            },
            shards: vec![GenesisShard::default(); 2],
        };
        let config = ShardConfig {
            shard: ShardId(0),
            local_id,
            is_verifier: local_id == VERIFIER,
            collators: vec![(OWNER, 0), (STANDBY, 1)],
            verifiers: [(VERIFIER, 0)].into(),
        };
        let master = MasterState::genesis(&genesis);
        let mut replica = Self {
            machine: ShardMachine::new(config.clone(), Arc::new(master.clone())),
            config,
            master,
            sent_proposal: None,
            sent_heights: Vec::new(),
            receipts: Vec::new(),
            block_space: None,
            clock_lag_ms: 0,
            inbound: InboundView::default(),
            elapsed_ms,
        };
        replica.handle_event(Event::StateReplaced(Some(create_tip(1))));
        replica.finalize_in_master(&[0, 1], 1);
        if local_id != VERIFIER {
            replica.handle_event(Event::LastPlanChecked);
        }
        replica
    }

    /// Returns the resulting actions, without receipts and those that only log a batch.
    pub fn handle_event(&mut self, event: Event<TestBatch>) -> String {
        let now = Now {
            chain_ms: START_MS + self.elapsed_ms - self.clock_lag_ms,
            monotonic_ms: MonotonicMs::from_origin(self.elapsed_ms),
        };
        self.machine.handle_event(now, event);
        let mut descriptions = Vec::new();
        while let Some(action) = self.machine.poll_action() {
            if let Action::MulticastBatch(proposal, _) | Action::SendProposal(proposal, _) = &action
            {
                self.sent_proposal = Some(proposal.clone());
                self.sent_heights.push(proposal.height);
            }
            if let Action::TakeExternals(space) = action {
                self.block_space = Some(space);
            }
            if let Action::SendReceipt { proposal_hash, .. } = action {
                self.receipts.push(proposal_hash);
            } else if !matches!(action, Action::StoreBatch(_)) {
                descriptions.push(describe_action(&action));
            }
        }
        descriptions.join(", ")
    }

    /// Advances the clocks to `elapsed_ms` after the start, with a timeout only where the machine asks for one.
    pub fn advance_to(&mut self, elapsed_ms: u64) -> String {
        let mut descriptions = Vec::new();
        while let Some(deadline_ms) = self
            .machine
            .get_deadline_ms()
            .filter(|at_ms| *at_ms <= MonotonicMs::from_origin(elapsed_ms))
        {
            self.elapsed_ms = deadline_ms.since_origin();
            descriptions.push(self.handle_event(Event::Timeout));
        }
        self.elapsed_ms = elapsed_ms;
        descriptions.retain(|description| !description.is_empty());
        descriptions.join(", ")
    }

    /// Resumes at `elapsed_ms` after the start, as if the process had been paused.
    pub fn resume_at(&mut self, elapsed_ms: u64) -> String {
        self.elapsed_ms = elapsed_ms;
        self.handle_event(Event::Timeout)
    }

    pub fn receive_proposal(&mut self, proposal: Proposal) -> String {
        self.handle_event(Event::ProposalReceived(OWNER, proposal))
    }

    /// Delivers the owner's reply to a probe that was sent `sent_at_ms` after the start.
    pub fn receive_reply(&mut self, sent_at_ms: u64) {
        let reply = Probe {
            shard: ShardId(0),
            sent_at_ms: MonotonicMs::from_origin(sent_at_ms),
            is_reply: true,
        };
        self.handle_event(Event::ProbeReceived(OWNER, reply));
    }

    pub fn receive_batch(&mut self, name: u8) -> String {
        self.handle_event(Event::BatchReceived(Arc::new(TestBatch(name))))
    }

    pub fn end_job(&mut self) -> String {
        self.handle_event(Event::BuildEnded(Ok(None)))
    }

    pub fn finish_block(&mut self, height: u64) -> String {
        self.handle_event(Event::BuildEnded(Ok(Some(Arc::new(create_header(height))))))
    }

    /// Adds a master block that makes `shards` final at `height`.
    pub fn finalize_in_master(&mut self, shards: &[usize], height: u64) -> String {
        self.master.height += 1;
        for shard in shards {
            let entry = &mut self.master.shards[*shard];
            (entry.header, entry.finalized_at) = (create_header(height), self.master.height);
            entry.header_hash = entry.header.hash();
        }
        self.handle_event(Event::MasterChanged {
            state: Arc::new(self.master.clone()),
            is_synced: true,
        })
    }

    pub fn list_final_block(&mut self, height: u64) -> String {
        let (hash, finality) = (create_header(height).hash(), Finality::default());
        self.handle_event(Event::FinalBlocksListed(vec![FinalBlockId {
            height,
            hash,
            finality,
        }]))
    }

    /// Delivers the last master block's segment, which has one slice.
    pub fn receive_segment(&mut self) -> String {
        self.receive_slice(SliceContent::Unknown)
    }

    /// Like [`Self::receive_segment`], with `content` in its only slice.
    pub fn receive_slice(&mut self, content: SliceContent) -> String {
        let slices = vec![InboundSlice {
            source_shard: ShardId(1),
            source_height: 1,
            content,
        }];
        self.inbound
            .queue
            .insert(self.master.height, Arc::new(Segment { slices }));
        self.inbound.complete_master_height = self.master.height;
        self.handle_event(Event::InboundChanged(self.inbound.clone()))
    }
}

fn describe_action(action: &Action<TestBatch>) -> String {
    let list_names =
        |batches: &[Arc<TestBatch>]| Vec::from_iter(batches.iter().map(|batch| batch.0));
    match action {
        Action::Build(job) => {
            let steps = job.steps.iter().map(|step| match step {
                BuildStep::Externals(batch) => batch.0.to_string(),
                BuildStep::Queue(..) => "queue".into(),
            });
            let start = job.start.map(|start| format!("start@{}", start.depth));
            let parts = start
                .into_iter()
                .chain(steps)
                .chain(job.is_last.then(|| "finish".into()));
            format!("Build({})", Vec::from_iter(parts).join(" "))
        }
        Action::ApplyBlock(_, batches) => format!("ApplyBlock{:?}", list_names(batches)),
        Action::ReturnExternals { batches, .. } => {
            format!("ReturnExternals{:?}", list_names(batches))
        }
        Action::FetchBatches { hashes, .. } => format!(
            "FetchBatches{:?}",
            Vec::from_iter(hashes.iter().map(|hash| hash.0[0]))
        ),
        _ => format!("{action:?}")
            .chars()
            .take_while(char::is_ascii_alphabetic)
            .collect(),
    }
}
