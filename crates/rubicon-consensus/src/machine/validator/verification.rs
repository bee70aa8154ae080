//! Decides whether a validator accepts one proposal.

use std::sync::Arc;

use rubicon_master::{
    BlockKey, LatenessReport, MasterBlock, MasterState, StoredBlocks, SyncStatement, TIMING,
    find_updated_window,
};
use rubicon_runtime::Priority;
use rubicon_types::Hash;

use super::{intake::Intake, proposals::Proposals};
use crate::machine::{
    context::Context,
    event::{CallId, ConsensusEvent},
};

/// `max_time_lag_ms` grows by this many round trips, because refusing a proposal costs its view.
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
    has_started_checks: bool,
    /// The verdict on the block's signatures.
    check_result: Option<Result<(), String>>,
}

/// A block that applies to its parent.
struct Transition {
    parent: Arc<MasterState>,
    block: Arc<MasterBlock>,
    state: Arc<MasterState>,
    /// The optimistic blocks that this validator has not stored yet.
    awaited_blocks: Vec<BlockKey>,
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
            has_started_checks: false,
            check_result: None,
        }
    }

    pub fn handle_job_result(&mut self, result: Result<(), String>) {
        self.check_result = Some(result);
    }

    /// Returns whether the proposal is accepted, once that is decided.
    pub fn poll_verdict(
        &mut self,
        context: &mut Context,
        proposals: &mut Proposals,
        intake: &Intake,
        stored_blocks: Option<&StoredBlocks>,
    ) -> Option<bool> {
        // The epoch's last block has no child, so it is proposed again until it is final. A quorum
        // has already accepted it, whatever its age is now.
        if self.block_hash == self.parent_hash {
            let parent = proposals.poll_state(context, self.parent_hash)?;
            return Some(parent.config.epoch > context.members.epoch.number());
        }
        match self.advance_checks(context, proposals, intake, stored_blocks) {
            Ok(false) => None,
            Ok(true) => {
                let Transition { block, state, .. } = self.transition.take()?;
                context.record_block_step("proposal_verified", &block);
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
        stored_blocks: Option<&StoredBlocks>,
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
            self.transition = Some(Transition::new(
                context, self.view, parent, block, max_lag_ms,
            )?);
        }
        let Some(transition) = &mut self.transition else {
            return Ok(false);
        };
        if !std::mem::replace(&mut self.has_started_checks, true) {
            transition.start_signature_checks(context, intake, self.call);
        }
        let is_checked = self.check_result.clone().transpose()?.is_some();
        let vote_time_ms = transition
            .block
            .time_ms
            .saturating_sub(TIMING.max_time_lead_ms);
        // This is what makes a notarization the certificate of the optimistic headers.
        (transition.awaited_blocks)
            .retain(|block| stored_blocks.is_none_or(|stored| stored.find_header(block).is_none()));
        Ok(is_checked
            && transition.awaited_blocks.is_empty()
            && context.poll_chain_time(vote_time_ms))
    }
}

impl Transition {
    /// Makes the checks that need neither a signature nor waiting.
    fn new(
        context: &Context,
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
        if let Some(update) = &block.schedule_update
            && find_updated_window(view) != Some(update.window)
        {
            return Err(format!(
                "view {view} cannot update window {}",
                update.window
            ));
        }
        let state = (parent.apply(&context.members.epoch.config, &block))
            .map_err(|error| error.to_string())?;
        Ok(Self {
            parent,
            awaited_blocks: block.list_optimistic_blocks().collect(),
            block,
            state: Arc::new(state),
        })
    }

    /// `MasterState::apply` has bounded the number of headers and statements.
    fn start_signature_checks(&self, context: &mut Context, intake: &Intake, call: CallId) {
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
            if let Some(update) = &block.schedule_update
                && !LatenessReport::verify_batch(&members.epoch, update.window, &update.reports)
            {
                return Err("a lateness report has an invalid signature".into());
            }
            let mut statements = block.readiness.iter();
            (committees.verify_bundle(&block))
                .and_then(|()| statements.try_for_each(|entry| committees.verify_readiness(entry)))
                .map_err(|error| error.to_string())
        };
        context.start_job(Priority::Consensus, move || {
            ConsensusEvent::SignaturesChecked(call, verify_block())
        });
    }
}
