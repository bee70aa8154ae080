//! Decodes the payloads of the records of protocol versions 1 to 4.

use borsh::BorshDeserialize;
use rubicon_master::{FinalMasterBlock, MasterState, Outages};
use rubicon_types::{EpochConfig, Revisions, decode, encode};

/// Decodes any record of the master chain but a checkpoint.
pub(super) fn decode_master_record<T: BorshDeserialize>(payload: &[u8]) -> Option<T> {
    decode(payload.strip_prefix(&[1])?).ok()
}

/// Returns a block, and the state after it if the block commits to that. A record of release 0.3.0
/// ends before the state's configuration, which is `genesis_config`.
pub(super) fn decode_checkpoint(
    payload: &[u8],
    genesis_config: &EpochConfig,
) -> Option<(FinalMasterBlock, MasterState)> {
    let (block, state): (FinalMasterBlock, MasterState) = match payload.split_first()? {
        (1, content) => {
            let suffix = encode(&(Outages::default(), genesis_config, Revisions::default()));
            decode(&[content, &suffix].concat()).ok()?
        }
        (2, content) => decode(content).ok()?,
        _ => return None,
    };
    state.is_result_of(&block.block).then_some((block, state))
}
