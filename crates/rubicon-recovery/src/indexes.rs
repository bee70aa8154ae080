//! Indexers' databases as sources. They show final blocks and their payments, but restore no state.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rubicon_engine::{Application, ExternalOf};
use rubicon_indexer::{IndexSnapshot, IndexedMasterBlock};
use rubicon_master::{FinalityVerifier, ForkEvidence};
use rubicon_types::{Genesis, Hash, Header};

use crate::loss::is_at_stake;

/// The index in one data directory.
pub(crate) struct IndexSource {
    pub path: PathBuf,
    /// [`Sources`](crate::Sources) removes it if a recovery has resolved it.
    pub fork_evidence: Option<ForkEvidence>,
    snapshot: IndexSnapshot,
    finality: FinalityVerifier,
}

impl IndexSource {
    /// Returns `None` if the data directory at `path` has no index. Adds its epoch starts to `finality`.
    pub async fn open(
        path: &Path,
        genesis: &Genesis,
        finality: &FinalityVerifier,
    ) -> Result<Option<Self>> {
        let snapshot = IndexSnapshot::open(path, genesis, finality).await;
        let Some(snapshot) = snapshot.with_context(|| describe_failure(path))? else {
            return Ok(None);
        };
        Ok(Some(Self {
            path: path.to_owned(),
            fork_evidence: IndexSnapshot::read_fork_evidence(path, finality)
                .with_context(|| describe_failure(path))?,
            snapshot,
            finality: finality.clone(),
        }))
    }

    /// The highest stored master block below `end_height` that is final.
    pub async fn find_final_block(
        &self,
        mut end_height: u64,
    ) -> Result<Option<IndexedMasterBlock>> {
        loop {
            let block = self.snapshot.find_master_block(end_height).await;
            match block.with_context(|| describe_failure(&self.path))? {
                Some(block)
                    if !is_at_stake(
                        &self.finality,
                        &block.proven.summary,
                        &block.proven.finality,
                        false,
                    ) =>
                {
                    end_height = block.proven.summary.height;
                }
                block => return Ok(block),
            }
        }
    }

    /// The externals of the stored block with `header`, each with its outcome.
    pub async fn read_externals<A: Application>(
        &self,
        chain_id: &Hash,
        header: &Header,
    ) -> Result<Vec<(ExternalOf<A>, u8)>> {
        let (payments, mut externals) = (self.snapshot.read_payments(header).await, Vec::new());
        for (bytes, outcome) in payments.with_context(|| describe_failure(&self.path))? {
            let decoded = A::decode_externals(chain_id, bytes)?;
            externals.extend(decoded.into_iter().map(|external| (external, outcome)));
        }
        Ok(externals)
    }
}

/// Fails if one of the data directories at `paths` has an index that [`IndexSource::open`] ignores.
pub(crate) fn check_migrated(paths: Vec<PathBuf>) -> Result<()> {
    for path in paths {
        ensure!(
            !IndexSnapshot::has_unmigrated_history(&path),
            "{} is an index of release 0.3.0, which this command cannot read. It may list payments that a recovery \
             would undo: keep a copy, read its statements with that release, and pass --no-indexer",
            path.display()
        );
    }
    Ok(())
}

fn describe_failure(path: &Path) -> String {
    format!(
        "cannot read the index in {}; if it is lost for good, pass --no-indexer",
        path.display()
    )
}
