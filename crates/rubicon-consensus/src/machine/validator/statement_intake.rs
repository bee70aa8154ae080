//! Verifies the sync statements of the next epoch's members, and adds them to the mempool.

use rubicon_master::{Mempool, SyncStatement};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{NodeId, decode};

use crate::machine::{context::Context, event::ConsensusEvent};

const MAX_BATCH_SIZE: usize = 64;

#[derive(Default)]
pub(super) struct StatementIntake {
    /// The unverified statements with their origins.
    batch: Vec<(NodeId, SyncStatement)>,
    is_verifying: bool,
}

impl StatementIntake {
    pub fn is_reading(&self) -> bool {
        self.batch.len() < MAX_BATCH_SIZE
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        origin: NodeId,
        payload: &[u8],
    ) {
        match decode(payload) {
            Ok(statement)
                if context.head.state.accepts_statement(&statement)
                    && mempool.needs_sync_statement(&statement) =>
            {
                self.batch.push((origin, statement))
            }
            Ok(_) => {}
            Err(error) => context.mute(Channel::SyncStatement, origin, error),
        }
    }

    pub fn verify_batch(&mut self, context: &mut Context) {
        if self.is_verifying || self.batch.is_empty() {
            return;
        }
        self.is_verifying = true;
        let (batch, epoch_id) = (std::mem::take(&mut self.batch), context.members.epoch.id);
        context.start_job(Priority::Critical, move || {
            let is_valid = |statement: &_| {
                SyncStatement::verify_batch(&epoch_id, std::slice::from_ref(statement))
            };
            let results = batch
                .into_iter()
                .map(|(origin, statement)| (origin, Some(statement).filter(is_valid)));
            ConsensusEvent::StatementsChecked(results.collect())
        });
    }

    pub fn handle_results(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        results: Vec<(NodeId, Option<SyncStatement>)>,
    ) {
        self.is_verifying = false;
        for (origin, statement) in results {
            match statement {
                Some(statement) => mempool.insert_sync_statement(statement),
                None => context.mute(Channel::SyncStatement, origin, "invalid sync statement"),
            }
        }
    }
}
