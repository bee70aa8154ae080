//! Keeps the start of a recovery drill from the verifier of an archiver or indexer.

use parking_lot::Mutex;
use rubicon_consensus::{RecoveryReviewer, RecoveryVerdict, Witness};
use rubicon_master::FinalityVerifier;
use rubicon_types::ApprovedEpochStart;

pub(crate) struct StartFilter {
    pub reviewer: RecoveryReviewer,
    /// It knows the process's newest block.
    pub witness: Mutex<Option<Witness>>,
}

impl StartFilter {
    pub fn new(reviewer: RecoveryReviewer) -> Self {
        Self {
            reviewer,
            witness: Mutex::default(),
        }
    }

    /// See [`RecoveryReviewer::review_start`].
    pub async fn review_start(
        &self,
        verifier: &FinalityVerifier,
        starts: &[ApprovedEpochStart],
    ) -> RecoveryVerdict {
        let head = (self.witness.lock().as_ref()).map_or((0, 0), Witness::get_head);
        self.reviewer.review_start(verifier, starts, head).await
    }
}
