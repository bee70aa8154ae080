//! The *conversion block*, with which an upgrade continues a shard of an earlier protocol version.
//!
//! It runs no message. It keeps the position, and commits to the accounts in the current encoding.

use rubicon_types::{Hash, Header, ProcessingPosition, Progress};

use crate::{
    Block, BlockError, Engine, Executor, ShardState,
    hashing::StreamHasher,
    planner::Schedule,
    record::{Results, encode_record},
};

/// The account changes of a record that updates and creates no account.
const NO_CHANGES: [u8; 1] = [0];

/// What a conversion block takes from its parent, the shard's last block of an earlier version.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "`Header` documents the fields")]
pub struct OldTip {
    pub height: u64,
    pub hash: Hash,
    pub chain_time_ms: u64,
    pub master_ref: u64,
    pub end_lt: u64,
    pub total_fees: u64,
    pub last_bounce_master_height: u64,
    pub position: ProcessingPosition,
    pub progress: Progress,
}

/// Whether `header` is that of a conversion block. Any other block takes a logical time.
pub(crate) fn is_conversion(header: &Header, parent: &Header) -> bool {
    header.inbound_work_budget == 0 && header.end_lt == parent.end_lt && header.external_count == 0
}

impl<E: Executor> Engine<E> {
    /// Builds the conversion block after `tip`, whose accounts `state` has from [`ShardState::from_accounts`].
    /// Returns it with the state in which it is final.
    pub fn convert_state(
        &self,
        tip: OldTip,
        state: ShardState<E>,
    ) -> Result<(Block<E>, ShardState<E>), BlockError> {
        let mut header = Header {
            epoch: self.epoch,
            shard: self.shard,
            height: tip.height + 1,
            parent_hash: tip.hash,
            chain_time_ms: tip.chain_time_ms + 1,
            master_ref: tip.master_ref,
            retain_from_master_height: tip.position.oldest_master_height(),
            end_lt: tip.end_lt,
            externals_hash: StreamHasher::default().finish(),
            groups_hash: Schedule::finish_groups_hash(StreamHasher::default(), tip.end_lt),
            position_hash: tip.position.hash(),
            progress: Progress {
                executed_to: tip.progress.executed_to,
                oldest_ranges: tip.progress.oldest_ranges,
                open_range_count: tip.progress.open_range_count,
                backlog_count: tip.progress.backlog_count,
                ..Progress::default()
            },
            last_bounce_master_height: tip.last_bounce_master_height,
            total_fees: tip.total_fees,
            ..Header::default()
        };
        let body = Results::default().encode_body(&NO_CHANGES);
        header.record_hash = Hash::of(&body);
        let state = state.convert(header, tip.position);
        let record = encode_record(state.final_header(), state.final_position(), &body);
        Ok((self.decode_block(record, Vec::new())?, state))
    }
}
