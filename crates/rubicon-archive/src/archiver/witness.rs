//! The archiver as a witness: it shows the validators the newest block of the archived chain.

use rubicon_engine::Application;
use rubicon_master::ProvenBlock;

use super::Archiver;
use crate::{ArchiveError, ArchivedMasterBlock, Result};

impl<A: Application> Archiver<A> {
    /// Records the archive's newest block. It must precede any write, which would refill an
    /// emptied archive from validators that may be stale.
    pub(super) async fn load_witness(&self) -> Result<()> {
        let newest = self.history.reader().read_tip(true).await?;
        self.witness_block(newest.as_deref());
        Ok(())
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
