//! Checkpoint records of format version 1.

use rubicon_master::Outages;
use rubicon_types::{DecodeError, EpochConfig, Revisions, decode, encode};

use crate::message::Checkpoint;

/// Such a record ends before the last three fields of the master state. `config` is that of epoch 0.
pub(crate) fn decode_checkpoint(
    content: &[u8],
    config: &EpochConfig,
) -> Result<Checkpoint, DecodeError> {
    let suffix = encode(&(Outages::default(), config, Revisions::default()));
    decode(&[content, &suffix].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_of_release_0_3_0_has_the_state_of_its_block() {
        let config = EpochConfig {
            epoch: 0,
            protocol_version: 1,
            ..EpochConfig::new(2)
        };
        let record = include_bytes!("golden_v1_checkpoint.bin");
        let Checkpoint { block, state } = decode_checkpoint(&record[1..], &config).unwrap();
        assert!(state.is_result_of(&block.block));
    }
}
