//! One shard's verified state, blocks and slices in the old logs.

use anyhow::{Context, Result};
use bytes::Bytes;
use rubicon_engine::{AccountOf, OldTip};
use rubicon_legacy::{
    Block, LoggedBlock, LoggedSlice, Record, State, read_final_state, read_snapshot_header,
    view::{convert, to_live_slice, to_old_header},
};
use rubicon_types::{Address, Genesis, Hash, Header, ProcessingPosition, ShardId, Slice, decode};

use super::{
    SOURCE_ADVICE,
    application::{OldAccountOf, Upgradable},
    old_logs::{OldKind, OldLogs, create_key},
};

pub(super) struct OldShard<'a, A: Upgradable> {
    logs: &'a OldLogs,
    legacy: A::Legacy,
    chain_id: Hash,
    shard_count: u8,
    tip: Header,
    position: ProcessingPosition,
    state: State<OldAccountOf<A>>,
}

/// A verified block.
pub(super) struct OldBlock(Block);

impl<'a, A: Upgradable> OldShard<'a, A> {
    /// Restores the state after the final block with `tip`, from the newest snapshot of an ancestor.
    pub fn restore(
        application: &A,
        logs: &'a OldLogs,
        genesis: &Genesis,
        tip: &Header,
    ) -> Result<Self> {
        let (shard, mut records) = (tip.shard, Vec::<Record>::new());
        let legacy = application.create_legacy(genesis);
        let snapshot_heights = logs.list_snapshot_heights(shard);
        let (mut height, mut hash) = (tip.height, tip.hash());
        let state = loop {
            let accept = |bytes: &[u8]| {
                (read_snapshot_header(bytes).ok()).filter(|header| header.hash() == hash)?;
                read_final_state(&legacy, bytes, records.iter().rev().cloned()).ok()
            };
            if snapshot_heights.contains(&height)
                && let Some(state) = logs.find_snapshot(shard, height, accept)
            {
                break state;
            }
            let key = create_key(OldKind::ShardBlock, shard.0, height, hash);
            let record = logs.find_record(key, |payload| {
                let record = LoggedBlock::decode(&payload).ok()?.record;
                (record.header.hash() == hash).then_some(record)
            });
            let record = record.with_context(|| {
                format!("no data directory has block {height} of shard {shard}, or a snapshot from there; {SOURCE_ADVICE}")
            })?;
            (height, hash) = (height - 1, record.header.parent_hash);
            records.push(record);
        };
        Ok(Self {
            logs,
            legacy,
            chain_id: genesis.compute_chain_id(),
            shard_count: genesis.shard_count(),
            tip: tip.clone(),
            position: convert(&state.position)?,
            state,
        })
    }

    /// What the conversion block takes from the last block.
    pub fn get_tip(&self) -> OldTip {
        let header = &self.tip;
        OldTip {
            height: header.height,
            hash: header.hash(),
            chain_time_ms: header.chain_time_ms,
            master_ref: header.master_ref,
            end_lt: header.end_lt,
            total_fees: header.total_fees,
            last_bounce_master_height: header.get_bounce_bound(),
            position: self.position.clone(),
            progress: header.progress.clone(),
        }
    }

    /// The converted accounts, in order of creation.
    pub fn into_accounts(self) -> impl Iterator<Item = (Address, AccountOf<A>)> {
        (self.state.accounts.into_iter())
            .map(|(address, account)| (address, A::convert_account(account)))
    }

    /// The block with `header`, if a log has all of it.
    pub fn read_block(&self, header: &Header) -> Option<OldBlock> {
        let (shard, hash) = (header.shard.0, header.hash());
        let key = create_key(OldKind::ShardBlock, shard, header.height, hash);
        let read_batch = |hash: &Hash| {
            let key = create_key(OldKind::Batch, shard, 0, *hash);
            (self.logs).find_record(key, |batch| (Hash::of(&batch) == *hash).then_some(batch))
        };
        self.logs.find_record(key, |payload| {
            let logged = (LoggedBlock::decode(&payload).ok())
                .filter(|logged| logged.record.header.hash() == hash)?;
            let batches = logged.batch_hashes.iter().map(read_batch);
            let batches: Vec<Bytes> = batches.collect::<Option<_>>()?;
            let block = logged.into_block(
                &self.legacy,
                &self.chain_id,
                self.shard_count,
                &batches,
                &|index| self.state.get_address(index),
            );
            block.ok().map(OldBlock)
        })
    }

    /// A slice that has outlived the block with `header`.
    pub fn read_slice(&self, header: &Header, destination: ShardId) -> Option<Slice> {
        let mut hash = Hash::ZERO;
        hash.0[0] = destination.0;
        let key = create_key(OldKind::Slice, header.shard.0, header.height, hash);
        let header = to_old_header(header)?;
        self.logs.find_record(key, |payload| {
            let logged: LoggedSlice = decode(&payload).ok()?;
            to_live_slice(&logged.verify(&header, destination).ok()?).ok()
        })
    }
}

impl OldBlock {
    /// The messages to `destination` in the current encoding, unless there are none.
    pub fn get_slice(&self, destination: ShardId) -> Option<Slice> {
        to_live_slice(self.0.get_slice(destination)?).ok()
    }

    /// The block as the archive stores it.
    pub fn encode_for_archive(&self) -> Bytes {
        self.0.encode()
    }
}
