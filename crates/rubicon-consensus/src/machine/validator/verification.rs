//! Decides whether a validator accepts one proposal.

use std::{collections::VecDeque, sync::Arc};

use rubicon_master::{MasterBlock, MasterState, SyncStatement, TIMING};
use rubicon_runtime::Priority;
use rubicon_types::{Hash, ShardId};

use super::{intake::Intake, proposals::Proposals, shard_certificates::verify_certificates};
use crate::machine::{
    context::Context,
    event::{CallId, ConsensusEvent},
};

/// These times grow by this many round trips, because refusing a proposal costs its view.
const REFUSAL_ROUND_TRIPS: u64 = 8;

pub(super) struct Verification {
    call: CallId,
    pub view: u64,
    parent_hash: Hash,
    block_hash: Hash,
    /// Extends `max_time_lag_ms`, because a proposal waits for its leader's sync.
    disk_allowance_ms: u64,
    /// `None` until the block and its parent's state are available.
    transition: Option<Transition>,
    /// The number of running signature checks. `None` until they have started.
    job_count: Option<usize>,
    /// Why one of them has failed.
    job_error: Option<String>,
}

/// A block that applies to its parent.
struct Transition {
    parent: Arc<MasterState>,
    block: Arc<MasterBlock>,
    state: Arc<MasterState>,
    /// The unchecked shards whose owners the block times out, each with the time of that timeout.
    failovers: VecDeque<(ShardId, u64)>,
}

impl Verification {
    pub fn new(
        call: CallId,
        view: u64,
        parent_hash: Hash,
        block_hash: Hash,
        disk_allowance_ms: u64,
    ) -> Self {
        Self {
            call,
            view,
            parent_hash,
            block_hash,
            disk_allowance_ms,
            transition: None,
            job_count: None,
            job_error: None,
        }
    }

    pub fn handle_job_result(&mut self, result: Result<(), String>) {
        self.job_count = self.job_count.map(|count| count - 1);
        self.job_error = self.job_error.take().or(result.err());
    }

    /// Returns whether the proposal is accepted, once that is decided.
    pub fn poll_verdict(
        &mut self,
        context: &mut Context,
        proposals: &mut Proposals,
        intake: &mut Intake,
    ) -> Option<bool> {
        // The epoch's last block has no child, so it is proposed again until it is final. A quorum
        // has already accepted it, whatever its age is now.
        if self.block_hash == self.parent_hash {
            let parent = proposals.poll_state(context, self.parent_hash)?;
            return Some(parent.config.epoch > context.members.epoch.number());
        }
        match self.advance_checks(context, proposals, intake) {
            Ok(false) => None,
            Ok(true) => {
                let Transition { block, state, .. } = self.transition.take()?;
                context.record_block_step("proposal_verified", &block);
                // A resubmission, or a proposal in a later term, then needs no second verification.
                for certified in &block.headers {
                    (intake.mempool).insert_certificate(certified.clone(), context.now.chain_ms);
                }
                proposals.insert(self.block_hash, block, Some(state));
                Some(true)
            }
            Err(reason) => {
                let height = (proposals.get_block(&self.block_hash)).map(|block| block.height);
                tracing::warn!(view = self.view, height, reason, "master proposal refused");
                Some(false)
            }
        }
    }

    /// Returns whether every check has passed.
    fn advance_checks(
        &mut self,
        context: &mut Context,
        proposals: &mut Proposals,
        intake: &Intake,
    ) -> Result<bool, String> {
        if self.transition.is_none()
            && context.is_clock_set
            && let Some(block) = proposals.get_block(&self.block_hash)
            && let Some(parent) = proposals.poll_state(context, self.parent_hash)
        {
            let max_lag_ms = TIMING.max_time_lag_ms
                + context
                    .round_trip
                    .get_allowance_ms(REFUSAL_ROUND_TRIPS)
                    .max(self.disk_allowance_ms);
            let transition = Transition::new(context, intake, self.view, parent, block, max_lag_ms);
            self.transition = Some(transition?);
        }
        let Some(transition) = &mut self.transition else {
            return Ok(false);
        };
        if !transition.check_failovers(context, intake, self.view)? {
            return Ok(false);
        }
        let start_jobs = || transition.start_signature_checks(context, intake, self.call);
        let job_count = *self.job_count.get_or_insert_with(start_jobs);
        if let Some(reason) = self.job_error.take() {
            return Err(reason);
        }
        let vote_time_ms = transition
            .block
            .time_ms
            .saturating_sub(TIMING.max_time_lead_ms);
        Ok(job_count == 0 && context.poll_chain_time(vote_time_ms))
    }
}

impl Transition {
    /// Makes the checks that need neither a signature nor waiting.
    fn new(
        context: &Context,
        intake: &Intake,
        view: u64,
        parent: Arc<MasterState>,
        block: Arc<MasterBlock>,
        max_lag_ms: u64,
    ) -> Result<Self, String> {
        let (now_ms, time_ms) = (context.now.chain_ms, block.time_ms);
        if now_ms.saturating_sub(time_ms) > max_lag_ms {
            return Err(format!(
                "time_ms {time_ms} is over {max_lag_ms} ms behind the clock ({now_ms})"
            ));
        }
        let timeout_ms = TIMING.inclusion_timeout_ms + max_lag_ms - TIMING.max_time_lag_ms;
        let omitted_shards = intake.list_omitted_shards(context, view, &parent, &block, timeout_ms);
        let is_forwarded =
            |&shard: &ShardId| intake.forwarder.has_forwarded(context, shard, timeout_ms);
        if let Some(shard) = omitted_shards.iter().find(is_forwarded) {
            return Err(format!("it omits an overdue certificate of shard {shard}"));
        }
        let state = (parent.apply(&context.members.epoch.config, &block))
            .map_err(|error| error.to_string())?;
        let is_replaced = |shard: &ShardId| {
            parent.shards[shard.index()].term != state.shards[shard.index()].term
                && block.get_shard_headers(*shard).is_empty()
        };
        let failovers = ((0..).map(ShardId).take(parent.shards.len()))
            .filter(is_replaced)
            .filter_map(|shard| Some((shard, parent.find_timeout_time_ms(shard, &state)?)))
            .collect();
        Ok(Self {
            parent,
            block,
            state: Arc::new(state),
            failovers,
        })
    }

    /// Refuses a block that times out an owner whose next block has been forwarded. The leader chooses
    /// `time_ms`, so each timeout is first awaited on the local clock. Returns whether all have passed.
    fn check_failovers(
        &mut self,
        context: &mut Context,
        intake: &Intake,
        view: u64,
    ) -> Result<bool, String> {
        let timeout_ms = TIMING.failover_inclusion_timeout_ms
            + context.round_trip.get_allowance_ms(REFUSAL_ROUND_TRIPS);
        while let Some(&(shard, timeout_at_ms)) = self.failovers.front()
            && context.poll_chain_time(timeout_at_ms)
        {
            if (intake.list_omitted_shards(context, view, &self.parent, &self.block, timeout_ms))
                .contains(shard)
                && intake.forwarder.has_forwarded(context, shard, timeout_ms)
            {
                return Err(format!(
                    "it replaces the owner of shard {shard}, whose next block is certified"
                ));
            }
            self.failovers.pop_front();
        }
        Ok(self.failovers.is_empty())
    }

    /// Returns the number of jobs. `MasterState::apply` has bounded their size.
    fn start_signature_checks(
        &self,
        context: &mut Context,
        intake: &Intake,
        call: CallId,
    ) -> usize {
        let (members, committees) = (Arc::clone(&context.members), intake.committees.clone());
        let (parent, block) = (Arc::clone(&self.parent), Arc::clone(&self.block));
        let verify_block = move || {
            if let Some(signed) = &block.config_change {
                (parent.verify_change(&members.genesis, &members.epoch, signed))
                    .map_err(|error| error.0)?;
            }
            if let Some(end) = &block.epoch_end
                && !SyncStatement::verify_batch(&members.epoch.id, &end.statements)
            {
                return Err("a sync statement has an invalid signature".into());
            }
            let mut statements = block.readiness.iter();
            (committees.verify_bundle(&block))
                .and_then(|()| statements.try_for_each(|entry| committees.verify_readiness(entry)))
                .map_err(|error| error.to_string())
        };
        context.start_job(Priority::Consensus, move || {
            ConsensusEvent::SignaturesChecked(call, verify_block())
        });
        // Certificates in the mempool are already verified.
        let unverified: Vec<_> = (self.block.headers.iter())
            .filter(|entry| entry.certificate.is_standalone() && !intake.mempool.contains(entry))
            .cloned()
            .collect();
        let create_event = move |_, invalid_count| {
            let result = match invalid_count {
                0 => Ok(()),
                _ => Err(format!("{invalid_count} shard certificates are invalid")),
            };
            ConsensusEvent::SignaturesChecked(call, result)
        };
        let (committees, priority) = (&intake.committees, Priority::Consensus);
        1 + verify_certificates(context, committees, priority, &unverified, create_event)
    }
}
