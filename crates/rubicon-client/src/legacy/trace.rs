//! Checks an exported block of an old format.

use std::collections::BTreeSet;

use bytes::Bytes;
use rubicon_legacy::{
    LoggedSlice, VerifiedTrace, verify_trace,
    view::{convert, to_old_header, to_rules},
};
use rubicon_types::{DecodeError, Header, ShardId, SliceProof};

use crate::{
    Verifier,
    evidence::{HeaderEvidence, SliceEvidence},
};

/// A trace that matches its header. Before protocol version 3, only their source blocks prove its credits.
pub(crate) struct OldTrace(VerifiedTrace);

impl OldTrace {
    /// Checks the untrusted `bytes` against `header`, which `verifier` has shown to be final.
    pub fn verify(verifier: &Verifier, header: &Header, bytes: Bytes) -> Result<Self, DecodeError> {
        let epoch = (verifier.finality().get_epoch(header.epoch)).ok_or_else(|| {
            DecodeError(format!("the start of epoch {} is unknown", header.epoch))
        })?;
        let rules = to_rules(&epoch.config.to_unrevised_config())?;
        let shard_count = verifier.genesis.shard_count();
        verify_trace(
            &rules,
            &verifier.chain_id,
            shard_count,
            &convert(header)?,
            bytes,
        )
        .map(Self)
    }

    /// The shard and height of each block that must prove some of the credits.
    pub fn list_sources(&self) -> BTreeSet<(ShardId, u64)> {
        (self.0.unproved_messages.iter())
            .map(|(key, _)| (key.source_shard, key.source_height))
            .collect()
    }

    /// Whether `evidence`, whose header is final, shows the credits from block `height` of `shard`.
    pub fn matches_source(
        &self,
        (shard, height): (ShardId, u64),
        evidence: &SliceEvidence,
    ) -> bool {
        let logged = LoggedSlice {
            siblings: evidence.proof.0.clone(),
            bytes: evidence.slice.clone(),
        };
        to_old_header(&evidence.block.header)
            .filter(|source| (source.shard, source.height) == (shard, height))
            .and_then(|source| logged.verify(&source, self.0.header.shard).ok())
            .is_some_and(|slice| self.0.matches_source(shard, height, &slice))
    }

    /// The evidence of this block's slice for `destination`, unless that is empty.
    pub fn prove_slice(
        &self,
        block: HeaderEvidence,
        destination: ShardId,
    ) -> Option<SliceEvidence> {
        let LoggedSlice { siblings, bytes } = self.0.prove_slice(destination)?;
        Some(SliceEvidence {
            block,
            proof: SliceProof(siblings),
            slice: bytes,
        })
    }
}
