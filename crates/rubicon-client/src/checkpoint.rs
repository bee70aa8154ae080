//! A root of trust that is newer than the genesis.

use rubicon_types::{ApprovedEpochStart, Hash};
use serde::{Deserialize, Serialize};

use crate::{
    ClaimedBlock, Client, ClientError, Code, ProofError, Verifier, evidence::check_condition,
};

const FORMAT_VERSION: u32 = 1;

/// The epochs of a chain up to one that its holder trusts. Its JSON form is the checkpoint file.
///
/// A quorum of replaced validators can sign other epochs than the real ones. A verifier that has a
/// checkpoint refuses those, and every block that is past the end of its epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// 1.
    pub format_version: u32,
    /// The hash of the genesis.
    pub chain_id: Hash,
    /// The number of the last epoch.
    pub epoch: u32,
    /// The id of that epoch. It commits to all earlier ones, so comparing it compares two checkpoints.
    pub epoch_id: Hash,
    /// The start of each epoch after the first, oldest first.
    pub epoch_starts: Vec<ApprovedEpochStart>,
}

impl Verifier {
    /// The epochs that this verifier knows.
    pub fn create_checkpoint(&self) -> Checkpoint {
        let latest = self.finality().latest_epoch();
        let mut epoch_starts = self.finality().list_epoch_starts();
        // Another thread may have added a start meanwhile.
        epoch_starts.retain(|approved| approved.start.config.epoch <= latest.number());
        Checkpoint {
            format_version: FORMAT_VERSION,
            chain_id: self.chain_id,
            epoch: latest.number(),
            epoch_id: latest.id,
            epoch_starts,
        }
    }

    /// Whether so many of the validators that finalized the verified `block` have been replaced that
    /// it is only as certain as the secrecy of their old keys.
    pub fn has_retired_signers(&self, block: &ClaimedBlock) -> bool {
        let epoch = self.finality().find_epoch_at(block.master_height);
        block.master_height > 0 && self.finality().is_retired(epoch.number())
    }

    /// Adds the epochs of `checkpoint`. Fails if it is invalid, or conflicts with a known epoch.
    pub fn trust_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), ProofError> {
        let Checkpoint {
            format_version,
            chain_id,
            epoch,
            epoch_id,
            epoch_starts,
        } = checkpoint;
        check_condition(*format_version == FORMAT_VERSION, || {
            format!("the checkpoint has format_version {format_version}; expected {FORMAT_VERSION}")
        })?;
        check_condition(*chain_id == self.chain_id, || {
            format!(
                "the checkpoint has chain_id {chain_id}; expected {}",
                self.chain_id
            )
        })?;
        let last = (epoch_starts.last()).map_or_else(
            || self.genesis.first_epoch(),
            |approved| approved.start.to_epoch(),
        );
        check_condition((last.number(), last.id) == (*epoch, *epoch_id), || {
            format!("the checkpoint's epoch_starts do not end with epoch {epoch} and id {epoch_id}")
        })?;
        (self.finality().add_epoch_starts(epoch_starts)).map_err(ProofError::from_reason)
    }
}

impl Client {
    /// Pins the chain and the epochs of `checkpoint`. Call it before any other method.
    pub fn trust_checkpoint(self, checkpoint: &Checkpoint) -> Result<Self, ClientError> {
        let client = self.pin_chain(&checkpoint.chain_id)?;
        (client.verifier().trust_checkpoint(checkpoint))
            .map_err(|error| ClientError::new(Code::InvalidArgument, error.to_string()))?;
        Ok(client)
    }

    /// Reads a master state, and returns the epochs up to its own.
    pub async fn fetch_checkpoint(&self) -> Result<Checkpoint, ClientError> {
        self.get_state().await?;
        Ok(self.verifier().create_checkpoint())
    }
}
