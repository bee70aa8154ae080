//! The archiver as a witness: it shows the validators the newest block of the archived chain.

use rubicon_engine::Application;
use rubicon_master::ProvenBlock;

use super::{Archiver, POLL_INTERVAL};
use crate::{ArchiveError, ArchivedMasterBlock, Result};

impl<A: Application> Archiver<A> {
    /// Records the archive's newest block.
    pub(super) async fn load_witness(&self) -> Result<()> {
        let newest = self.history.reader().read_tip(true).await?;
        self.witness_block(newest.as_deref());
        Ok(())
    }

    /// Waits until a validator is synced. Validators that wait at their start may be stale, and an
    /// empty archive that was refilled from them would vouch for them after a restart.
    /// Returns `false` if the archiver is told to stop, or a restart epoch after `epoch` has started.
    pub(super) async fn wait_for_synced_validator(&self, epoch: u32) -> Result<bool> {
        let initial_count = self.witness.count_synced_answers();
        let is_waiting = || self.witness.count_synced_answers() == initial_count;
        self.status
            .send_modify(|status| status.awaits_validator = true);
        while is_waiting()
            && self.check_witness().is_ok()
            && !self.status.borrow().should_stop
            && self.history.verifier().latest_restart_epoch().number() == epoch
        {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        self.status
            .send_modify(|status| status.awaits_validator = false);
        self.check_witness()?;
        Ok(!is_waiting())
    }

    pub(super) fn witness_block(&self, block: Option<&ArchivedMasterBlock>) {
        let block = block.map(|block| ProvenBlock::new(block.summary.clone(), block.proof.clone()));
        self.witness.record_block(block);
    }

    /// Fails once a validator has shown a final block that conflicts with the archived chain.
    pub(super) fn check_witness(&self) -> Result<()> {
        match self.witness.get_fork_evidence() {
            Some(evidence) => Err(ArchiveError::Conflict(evidence.to_string())),
            None => Ok(()),
        }
    }
}
