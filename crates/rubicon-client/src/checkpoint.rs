//! A root of trust that is newer than the genesis.

use rubicon_master::StateProof;
pub use rubicon_types::Checkpoint;
use rubicon_types::decode;

use crate::{
    ClaimedBlock, Client, ClientError, Code, ProofError, Verifier, evidence::check_condition,
};

const FORMAT_VERSION: u32 = Checkpoint::FORMAT_VERSION;

impl Verifier {
    /// The epochs that this verifier knows.
    pub fn create_checkpoint(&self) -> Checkpoint {
        self.finality().create_checkpoint()
    }

    /// Whether so many of the validators that finalized the verified `block` have been replaced that
    /// it is only as certain as the secrecy of their old keys.
    pub fn has_retired_signers(&self, block: &ClaimedBlock) -> bool {
        let epoch = self.finality().find_epoch_at(block.master_height);
        block.master_height > 0 && self.finality().is_retired(epoch.number())
    }

    /// Adds the epochs and the final block of `checkpoint`. Fails if it is invalid, or conflicts with known ones.
    pub fn trust_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), ProofError> {
        let Checkpoint {
            format_version,
            chain_id,
            epoch,
            epoch_id,
            epoch_starts,
            state_proof,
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
        (self.finality().add_epoch_starts(epoch_starts)).map_err(ProofError::from_reason)?;
        if !state_proof.is_empty() && last.config.has_old_version() {
            self.trust_old_state_proof(state_proof)?;
        } else if !state_proof.is_empty() {
            let proof: StateProof = decode(state_proof)?;
            if !self.finality().is_abandoned(proof.summary()) {
                self.verify_state(proof)?;
            }
        }
        Ok(())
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

    /// Reads a master state, and returns it with the epochs up to its own.
    pub async fn fetch_checkpoint(&self) -> Result<Checkpoint, ClientError> {
        self.get_state().await?;
        // It is read first, so that the checkpoint has its epoch.
        let state_proof = self.verifier().encode_newest_state();
        Ok(Checkpoint {
            state_proof: state_proof.unwrap_or_default(),
            ..self.verifier().create_checkpoint()
        })
    }
}
