//! One shard's verified state, blocks and slices in the old logs.

use std::{io::Read, sync::Arc};

use anyhow::{Context, Result};
use bytes::Bytes;
use rubicon_engine::{AddressStore, OldTip, ShardState};
use rubicon_legacy::{
    Block, LoggedBlock, LoggedSlice, Record, StateReader,
    view::{convert, to_live_slice, to_old_header},
};
use rubicon_store::AddressFile;
use rubicon_types::{Address, Genesis, Hash, Header, ProcessingPosition, ShardId, Slice, decode};

use super::{
    SOURCE_ADVICE,
    application::Upgradable,
    old_logs::{OldKind, OldLogs, create_key},
};

pub(super) struct OldShard<'a, A: Upgradable> {
    logs: &'a OldLogs,
    legacy: A::Legacy,
    chain_id: Hash,
    shard_count: u8,
    tip: Header,
    accounts: ConvertedAccounts<A>,
}

/// A verified old state, in the current encoding.
struct ConvertedAccounts<A: Upgradable> {
    position: ProcessingPosition,
    state: ShardState<A::Executor>,
    addresses: Arc<AddressFile>,
}

impl<A: Upgradable> ConvertedAccounts<A> {
    /// Converts the accounts of `reader` chunk by chunk. Returns `None` if they do not match its header.
    fn read(mut reader: StateReader<'_, A::Legacy, impl Read>) -> Option<Result<Self>> {
        let (shard, addresses) = (
            reader.header().shard,
            Arc::new(AddressFile::create_temporary()),
        );
        let mut is_valid = false;
        let read_chunk = || {
            let chunk = reader.read_chunk().ok()?;
            is_valid = chunk.is_none();
            chunk
        };
        let mut accounts = (std::iter::from_fn(read_chunk).fuse().flatten())
            .map(|(address, account)| (address, A::convert_account(account)));
        let state = ShardState::from_accounts(shard, accounts.by_ref(), addresses.clone());
        // Only the root tells whether a failure is that of the snapshot.
        accounts.for_each(drop);
        is_valid.then(|| {
            Ok(Self {
                position: convert(reader.position())?,
                state: state.with_context(|| format!("cannot convert shard {shard}"))?,
                addresses,
            })
        })
    }

    fn get_address(&self, index: u32) -> Option<Address> {
        let mut address = [Address::default()];
        self.addresses.read_addresses(&[index], &mut address);
        (u64::from(index) < self.state.final_header().account_count).then_some(address[0])
    }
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
        let accounts = loop {
            let accept = |snapshot: &mut dyn Read| {
                let mut reader = (StateReader::new(&legacy, snapshot).ok())
                    .filter(|reader| reader.header().hash() == hash)?;
                (records.iter().rev())
                    .try_for_each(|record| reader.apply_record(record))
                    .ok()?;
                ConvertedAccounts::read(reader)
            };
            if snapshot_heights.contains(&height)
                && let Some(accounts) = logs.find_snapshot(shard, height, accept)
            {
                break accounts?;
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
            accounts,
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
            position: self.accounts.position.clone(),
            progress: header.progress.clone(),
        }
    }

    /// The converted accounts, as a state at height 0.
    pub fn into_state(self) -> ShardState<A::Executor> {
        self.accounts.state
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
                &|index| self.accounts.get_address(index),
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
