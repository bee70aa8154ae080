//! The archiver as a witness: it shows the validators the newest block of the archived chain.

use rubicon_engine::Application;
use rubicon_master::ProvenBlock;

use super::Archiver;
use crate::{ArchiveError, ArchivedMasterBlock, Result, error::ignore_invalid};

impl<A: Application> Archiver<A> {
    /// Records the archive's newest block. It must precede any write, which would refill an
    /// emptied archive from validators that may be stale.
    pub(super) async fn load_witness(&self) -> Result<()> {
        let reader = self.history.reader();
        let heights = ignore_invalid(reader.read_progress().await.map(Some))?;
        let mut height = heights.into_iter().flatten().max().unwrap_or(0).max(1);
        let mut newest = ignore_invalid(reader.read_master_block(height).await)?;
        // A restore in place resets the markers, and leaves the later objects.
        let mut step = u64::from(newest.is_some());
        while step > 0 {
            match ignore_invalid(reader.read_master_block(height + step).await)? {
                Some(block) => (newest, height, step) = (Some(block), height + step, 2 * step),
                None => step /= 2,
            }
        }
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
