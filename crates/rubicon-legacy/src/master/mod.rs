//! Master blocks and states, in a replica's log and in the archive.
//!
//! Nothing here checks finality. [`BlockSummary`] and a finality proof have the same bytes in every
//! protocol version, so the live verifier does that.

mod archive;
mod block;
mod state;

pub use archive::{ArchiveEntry, decode_archive_object, encode_archive_object};
pub use block::{
    Block, BlockSummary, Certificate, CertifiedHeader, ConfigChange, EpochEnd, FinalBlock,
    MemberProcess,
};
use borsh::BorshDeserialize;
use rubicon_types::{DecodeError, decode, encode};
pub use state::{Handover, ShardEntry, State};

use crate::{Config, Result};

/// The shard in the keys of the master chain's log records.
pub const LOG_SHARD: u8 = 255;
/// The kind of a log record with a [`FinalBlock`]. Its key has the block's height, as do the next two.
pub const FINAL_BLOCK_KIND: u8 = 0;
/// The kind of a log record for [`decode_checkpoint`].
pub const CHECKPOINT_KIND: u8 = 1;
/// The kind of a log record with a notarized [`Block`].
pub const NOTARIZED_BLOCK_KIND: u8 = 2;

/// Decodes the payload of a log record with a [`FinalBlock`] or a [`Block`].
pub fn decode_record<T: BorshDeserialize>(payload: &[u8]) -> Result<T> {
    match payload {
        [1, content @ ..] => decode(content),
        _ => Err(describe_unknown_format(payload)),
    }
}

/// Decodes the payload of a checkpoint record, and checks that its state is the result of its block.
/// The hash of a state of protocol version 1 does not cover `config`; it gets `genesis_config`.
pub fn decode_checkpoint(payload: &[u8], genesis_config: &Config) -> Result<(FinalBlock, State)> {
    let (block, mut state): (FinalBlock, State) = match payload {
        // Release 0.3.0 wrote no outages, configuration or revisions.
        [1, content @ ..] => decode(&[content, &encode(&(0u32, genesis_config, 0u32))].concat())?,
        [2, content @ ..] => decode(content)?,
        _ => return Err(describe_unknown_format(payload)),
    };
    if state.config.protocol_version == 1 {
        state.config = genesis_config.clone();
    }
    state.check_result(&block.block.summarize())?;
    Ok((block, state))
}

fn describe_unknown_format(payload: &[u8]) -> DecodeError {
    let version = payload.first();
    DecodeError(format!(
        "a master chain record has the unknown format version {version:?}"
    ))
}
