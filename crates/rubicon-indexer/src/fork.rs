//! Halts the indexer once it holds two conflicting final master blocks, also after a restart.
//! It also shows the validators the newest indexed block.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
};

use rubicon_api::{Code, write_atomically};
use rubicon_archive::Witness;
use rubicon_master::{
    BlockSummary, FinalityProof, FinalityVerifier, ForkDetector, ForkEvidence, ProvenBlock,
};

use crate::{History, IndexerError, error::Result, tip::Tip};

/// Holds the result of [`ForkEvidence::encode_with_starts`].
pub(crate) const EVIDENCE_FILE: &str = "fork_evidence";

pub(crate) struct ForkGuard {
    data_directory: PathBuf,
    verifier: FinalityVerifier,
    detector: Mutex<ForkDetector>,
    witness: Witness,
}

impl ForkGuard {
    /// Reads the evidence in `data_directory`, if there is any. `tip` is that of the stored index.
    pub fn open(data_directory: &Path, history: &History, tip: &Tip) -> Result<Self> {
        let verifier = history.verifier().clone();
        let mut detector = ForkDetector::default();
        match fs::read(data_directory.join(EVIDENCE_FILE)) {
            Ok(bytes) => {
                let describe = |error| std::io::Error::other(format!("{EVIDENCE_FILE}: {error}"));
                let evidence =
                    ForkEvidence::decode_with_starts(&bytes, &verifier).map_err(describe)?;
                let _ = detector.observe_evidence(&verifier, evidence);
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error.into()),
        }
        let witness = history.start_witness();
        let block = tip.master_block.as_deref().cloned();
        witness.record_block(block.map(|(summary, finality)| ProvenBlock::new(summary, finality)));
        Ok(Self {
            witness,
            data_directory: data_directory.to_owned(),
            verifier,
            detector: Mutex::new(detector),
        })
    }

    /// Deletes the stored evidence, if there is any.
    pub fn delete_evidence(&self) -> Result<()> {
        match fs::remove_file(self.data_directory.join(EVIDENCE_FILE)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    fn lock_detector(&self) -> MutexGuard<'_, ForkDetector> {
        self.detector.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Compares a verified master block with the earlier ones, and durably stores a conflict.
    pub fn observe_block(&self, summary: &BlockSummary, finality: &FinalityProof) -> Result<()> {
        let block = ProvenBlock::new(summary.clone(), finality.clone());
        let mut detector = self.lock_detector();
        match detector.observe_block(&self.verifier, block.clone()) {
            Ok(()) => self.witness.record_block(Some(block)),
            Err(evidence) if evidence.is_resolved(&self.verifier) => {
                *detector = ForkDetector::default();
                return Err(IndexerError::Damaged(format!(
                    "it may be on a branch that a recovery abandoned: {evidence}"
                )));
            }
            Err(evidence) => self.store_evidence(&evidence)?,
        }
        Ok(())
    }

    fn store_evidence(&self, evidence: &ForkEvidence) -> Result<()> {
        tracing::error!(%evidence, "halted");
        let path = self.data_directory.join(EVIDENCE_FILE);
        let bytes = evidence.encode_with_starts(&self.verifier);
        Ok(write_atomically(&path, |file| file.write_all(&bytes))?)
    }

    /// Fails with `UNAVAILABLE` from a conflict until a recovery drops one of its blocks.
    pub fn check_chain(&self) -> Result<()> {
        let mut detector = self.lock_detector();
        if detector.get_evidence(&self.verifier).is_none()
            && let Some(evidence) = self.witness.get_fork_evidence()
            && let Err(evidence) = detector.observe_evidence(&self.verifier, evidence)
        {
            self.store_evidence(&evidence)?;
        }
        let evidence = detector.get_evidence(&self.verifier);
        metrics::gauge!("rubicon_master_fork_detected").set(u8::from(evidence.is_some()));
        evidence.map_or(Ok(()), |evidence| {
            Err(IndexerError::new_request(
                Code::Unavailable,
                format!("the indexer has halted: {evidence}"),
            ))
        })
    }
}
