//! Decides which inputs execute next.
//!
//! The shard's state is a final block, a stack of finished blocks, and at most one *open block*
//! that has executed a prefix of its inputs. If a proposal does not start with that prefix, the
//! open block is undone and starts again.

use std::{collections::VecDeque, sync::Arc};

use rubicon_engine::{BuildError, PlanError};
use rubicon_types::{Hash, Header, MAX_UNFINALIZED_BLOCKS};

use crate::{
    action::{Action, BlockStart, BuildJob, BuildStep},
    candidates::{Candidate, Candidates, Stage},
    context::Context,
    event::{BatchSummary, FinalTip},
    proposal::{Input, Proposal, ProposalId},
};

/// How often one draft may start. An honest owner restarts it only for credits that came late.
const MAX_DRAFT_STARTS: u32 = 2;
/// Finality and the state's readers wait for the running job, so a draft's jobs are short.
const MAX_DRAFT_JOB_STEPS: usize = 4;

struct OpenBlock {
    epoch: u32,
    parent_hash: Hash,
    chain_time_ms: u64,
    /// The executed inputs, and those of the running job.
    inputs: Vec<Input>,
}

/// The outstanding action that changes the state.
enum Job {
    Build {
        id: ProposalId,
        /// The proposal, if it is sealed. Its id can repeat after a step back of the clock.
        sealed: Option<Proposal>,
        inbound_version: u64,
    },
    Sync,
}

/// Mirrors the driver's state, and serializes the changes to it.
#[derive(Default)]
pub(crate) struct Builder {
    /// `None` until a snapshot is loaded.
    pub tip: Option<FinalTip>,
    /// Whether the next input is the queue, and its slices are not in memory.
    pub is_waiting_for_inbound: bool,
    /// The finished blocks above `tip`, oldest first.
    unfinalized: VecDeque<Hash>,
    open_block: Option<OpenBlock>,
    job: Option<Job>,
}

impl Builder {
    pub fn final_height(&self) -> u64 {
        self.tip.map_or(0, |tip| tip.height)
    }

    pub fn count_unfinalized_blocks(&self) -> usize {
        self.unfinalized.len()
    }

    pub fn is_idle(&self) -> bool {
        self.job.is_none()
    }

    /// Whether the block `hash` was built here as the child of the final block.
    pub fn is_oldest_unfinalized(&self, hash: Hash) -> bool {
        self.unfinalized.front() == Some(&hash)
    }

    /// The number of unfinalized ancestors of `proposal`, if its parent is here.
    pub fn find_depth(&self, proposal: &Proposal) -> Option<usize> {
        let tip = self.tip?;
        let hashes = std::iter::once(&tip.hash).chain(&self.unfinalized);
        let depth =
            (hashes.take(MAX_UNFINALIZED_BLOCKS)).position(|hash| *hash == proposal.parent_hash)?;
        (proposal.height == tip.height + 1 + depth as u64).then_some(depth)
    }

    /// Requests `action`, which changes the final block. The builder must be idle.
    pub fn start_sync_job<B>(&mut self, context: &mut Context<B>, action: Action<B>) {
        assert!(self.job.replace(Job::Sync).is_none(), "a job is running");
        context.push_action(action);
    }

    /// Ends a job that made the oldest unfinalized block final.
    pub fn handle_finalization(&mut self, tip: FinalTip) {
        assert_eq!(self.unfinalized.pop_front(), Some(tip.hash));
        (self.tip, self.job) = (Some(tip), None);
    }

    /// Ends a job that left only the final block `tip`, or failed.
    pub fn handle_replacement(&mut self, tip: Option<FinalTip>) {
        self.job = None;
        if tip.is_some() {
            *self = Self {
                tip,
                ..Self::default()
            };
        }
    }

    /// Executes the available inputs of the lowest unbuilt candidate whose parent is here.
    pub fn request_build<B: BatchSummary>(
        &mut self,
        context: &mut Context<B>,
        candidates: &mut Candidates<B>,
    ) {
        self.is_waiting_for_inbound = false;
        let mut unbuilt = candidates
            .iter_mut()
            .filter(|entry| entry.stage == Stage::Building);
        if self.is_idle()
            && let Some((depth, candidate)) =
                unbuilt.find_map(|entry| Some((self.find_depth(&entry.proposal)?, entry)))
            && let Some(job) = self.plan_job(context, candidate, depth)
        {
            self.job = Some(Job::Build {
                id: candidate.proposal.id(),
                sealed: get_sealed(candidate).cloned(),
                inbound_version: context.inbound_version,
            });
            context.push_action(Action::Build(job));
        }
    }

    fn plan_job<B>(
        &mut self,
        context: &Context<B>,
        candidate: &mut Candidate<B>,
        depth: usize,
    ) -> Option<BuildJob<B>> {
        let Proposal {
            parent_hash,
            chain_time_ms,
            is_sealed,
            ..
        } = candidate.proposal;
        let mut inputs = candidate.proposal.list_inputs();
        let epoch = context.master.config.epoch;
        let reusable = self.open_block.as_ref().filter(|open| {
            (open.epoch, open.parent_hash, open.chain_time_ms)
                == (epoch, parent_hash, chain_time_ms)
                && inputs.starts_with(&open.inputs)
        });
        let executed_count = reusable.map_or(0, |open| open.inputs.len());
        let start = (reusable.is_none()).then_some(BlockStart {
            depth,
            chain_time_ms,
        });
        let max_step_count = match is_sealed {
            true => usize::MAX,
            false if start.is_some() && candidate.start_count >= MAX_DRAFT_STARTS => return None,
            false => MAX_DRAFT_JOB_STEPS,
        };
        let steps: Vec<_> = (inputs[executed_count..].iter().take(max_step_count))
            .map_while(|input| load_step(context, candidate, input))
            .collect();
        let is_last = is_sealed && executed_count + steps.len() == inputs.len();
        if steps.is_empty() && !is_last {
            self.is_waiting_for_inbound =
                matches!(inputs.get(executed_count), Some(Input::Queue(_)));
            return None;
        }
        candidate.start_count += u32::from(start.is_some());
        self.unfinalized.truncate(depth);
        inputs.truncate(executed_count + steps.len());
        self.open_block = Some(OpenBlock {
            epoch,
            parent_hash,
            chain_time_ms,
            inputs,
        });
        Some(BuildJob {
            chain_time_ms,
            start,
            steps,
            is_last,
        })
    }

    /// Ends a build job. Returns its proposal's id if that was sealed when the job started.
    pub fn handle_build_result<B: BatchSummary>(
        &mut self,
        context: &mut Context<B>,
        candidates: &mut Candidates<B>,
        result: &Result<Option<Arc<Header>>, BuildError>,
    ) -> Option<ProposalId> {
        let Some(Job::Build {
            id,
            sealed,
            inbound_version,
        }) = self.job.take()
        else {
            panic!("no build is running");
        };
        self.update_blocks(result);
        let candidate = (candidates.find_by_id(id)).filter(|entry| {
            get_sealed(entry) == sealed.as_ref() && entry.stage == Stage::Building
        })?;
        match result {
            Ok(None) => {}
            Ok(Some(header)) => {
                candidate.stage = Stage::Built(header.clone());
                context.pending_syncs.push((id, header.epoch));
                context.push_action(Action::SyncLog(id, header.epoch));
            }
            Err(BuildError::Plan(PlanError::Missing(input))) => {
                candidate.incomplete_inbound_version = Some(inbound_version);
                context.push_action(Action::LoadInboundInput(*input));
            }
            Err(error) => candidate.refuse(&error.clone().into()),
        }
        sealed.map(|_| id)
    }

    fn update_blocks(&mut self, result: &Result<Option<Arc<Header>>, BuildError>) {
        match (result, &mut self.open_block) {
            (Ok(None), _) => {}
            (Ok(Some(header)), _) => {
                self.open_block = None;
                self.unfinalized.push_back(header.hash());
            }
            (Err(BuildError::Plan(PlanError::Missing(_))), Some(OpenBlock { inputs, .. })) => {
                let is_batch = |input: &&Input| matches!(input, Input::Batch(_));
                inputs.truncate(inputs.iter().take_while(is_batch).count());
            }
            (Err(_), _) => self.open_block = None,
        }
    }
}

fn get_sealed<B>(candidate: &Candidate<B>) -> Option<&Proposal> {
    Some(&candidate.proposal).filter(|proposal| proposal.is_sealed)
}

/// Returns `input` with its data, if that may be here.
fn load_step<B>(
    context: &Context<B>,
    candidate: &Candidate<B>,
    input: &Input,
) -> Option<BuildStep<B>> {
    let queue = match input {
        Input::Batch(hash) => {
            return candidate
                .batches
                .get(hash)
                .cloned()
                .map(BuildStep::Externals);
        }
        Input::Queue(queue) => queue,
    };
    // Behind a long backlog, a plan needs fewer segments than `master_ref` allows. It names those that it lacks.
    let available_height = match candidate.proposal.is_sealed {
        true => context.master.height,
        false => context
            .master
            .height
            .min(context.inbound.complete_master_height),
    };
    (queue.master_ref <= available_height
        && candidate.incomplete_inbound_version != Some(context.inbound_version))
    .then(|| BuildStep::Queue(*queue, context.inbound.queue.clone()))
}
