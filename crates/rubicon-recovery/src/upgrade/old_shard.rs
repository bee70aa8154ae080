//! One shard's verified state, blocks and slices in the old logs.

use anyhow::{Context, Result};
use bytes::Bytes;
use rubicon_engine::{
    AccountOf, Application, Block, Engine, EngineOf, OldTip, ShardState, decode_record_header,
};
use rubicon_replica::protocol::{BlockBody, ProvenSlice};
use rubicon_types::{Address, EpochConfig, Hash, Header, ShardId, Slice, decode, encode};

use super::{
    SOURCE_ADVICE,
    old_logs::{OldKind, OldLogs, create_key},
};

/// The limit of the old versions on a batch's concatenated externals.
const MAX_BATCH_BYTES: usize = 1 << 20;

pub(super) struct OldShard<'a, A: Application> {
    logs: &'a OldLogs,
    chain_id: Hash,
    engine: EngineOf<A>,
    state: ShardState<A::Executor>,
}

/// A verified block.
pub(super) struct OldBlock<A: Application>(Block<A::Executor>);

impl<'a, A: Application> OldShard<'a, A> {
    /// Restores the state after the final block with `tip`, from the newest snapshot of an ancestor.
    pub fn restore(
        application: &A,
        logs: &'a OldLogs,
        chain_id: Hash,
        config: &EpochConfig,
        tip: &Header,
    ) -> Result<Self> {
        let (shard, mut records) = (tip.shard, Vec::new());
        let snapshot_heights = logs.list_snapshot_heights(shard);
        let (mut height, mut hash) = (tip.height, tip.hash());
        let mut state = loop {
            let accept = |bytes: &[u8]| {
                (ShardState::from_snapshot(bytes).ok())
                    .filter(|state| state.final_header().hash() == hash)
            };
            if snapshot_heights.contains(&height)
                && let Some(state) = logs.find_snapshot(shard, height, accept)
            {
                break state;
            }
            let key = create_key(OldKind::ShardBlock, shard.0, height, hash);
            let found = logs.find_record(key, |payload| {
                let record = Bytes::from(decode::<BlockBody>(&payload).ok()?.record);
                let header = decode_record_header(&record).ok()?;
                (header.hash() == hash).then_some((header.parent_hash, record))
            });
            let (parent_hash, record) = found.with_context(|| {
                format!("no data directory has block {height} of shard {shard}, or a snapshot from there; {SOURCE_ADVICE}")
            })?;
            records.push(record);
            (height, hash) = (height - 1, parent_hash);
        };
        let engine = Engine::new(application.create_executor(config), shard, config);
        for record in records.iter().rev() {
            engine.apply_record(&mut state, record)?;
            state.finalize_oldest();
        }
        Ok(Self {
            logs,
            chain_id,
            engine,
            state,
        })
    }

    /// What the conversion block takes from the last block.
    pub fn get_tip(&self) -> OldTip {
        let header = self.state.final_header();
        OldTip {
            height: header.height,
            hash: header.hash(),
            chain_time_ms: header.chain_time_ms,
            master_ref: header.master_ref,
            end_lt: header.end_lt,
            total_fees: header.total_fees,
            last_bounce_master_height: header.get_bounce_bound(),
            position: self.state.final_position().clone(),
            progress: header.progress.clone(),
        }
    }

    /// Passes the accounts to `consume` in the current encoding, in order of creation.
    pub fn convert_accounts<T>(
        self,
        consume: impl FnOnce(&mut dyn Iterator<Item = (Address, AccountOf<A>)>) -> T,
    ) -> T {
        let snapshot = self.state.capture_snapshot();
        drop(self.state);
        consume(&mut (snapshot.accounts()).map(|(address, account)| (*address, account.clone())))
    }

    /// The block with `header`, if a log has all of it.
    pub fn read_block(&self, header: &Header) -> Option<OldBlock<A>> {
        let key = create_key(
            OldKind::ShardBlock,
            header.shard.0,
            header.height,
            header.hash(),
        );
        self.logs.find_record(key, |payload| {
            let (body, mut externals) = (decode::<BlockBody>(&payload).ok()?, Vec::new());
            for hash in body.batch_hashes {
                let key = create_key(OldKind::Batch, header.shard.0, 0, hash);
                externals.extend(self.logs.find_record(key, |batch| {
                    A::decode_externals(&self.chain_id, self.expand_batch(&batch, hash)?).ok()
                })?);
            }
            let block = self
                .engine
                .decode_block(body.record.into(), externals)
                .ok()?;
            (block.header == *header).then_some(OldBlock(block))
        })
    }

    /// A slice that has outlived the block with `header`.
    pub fn read_slice(&self, header: &Header, destination: ShardId) -> Option<Slice> {
        let mut hash = Hash::ZERO;
        hash.0[0] = destination.0;
        let key = create_key(OldKind::Slice, header.shard.0, header.height, hash);
        self.logs.find_record(key, |payload| {
            let ProvenSlice { proof, bytes } = decode(&payload).ok()?;
            let is_valid = proof.verify(header, destination, &bytes);
            Slice::decode(bytes.into()).ok().filter(|_| is_valid)
        })
    }

    fn expand_batch(&self, batch: &Bytes, hash: Hash) -> Option<Bytes> {
        let indexes = A::list_batch_accounts(batch).ok()?;
        let get_address = |index: &u32| self.state.iter_addresses(*index as usize).next();
        let addresses: Vec<_> = indexes.iter().map(get_address).collect::<Option<_>>()?;
        (A::expand_batch(batch, &addresses, MAX_BATCH_BYTES).ok())
            .filter(|_| Hash::of(batch) == hash)
    }
}

impl<A: Application> OldBlock<A> {
    /// The messages to `destination` in the current encoding, unless there are none.
    pub fn get_slice(&self, destination: ShardId) -> Option<Slice> {
        self.0.diff.get_slice(destination).cloned()
    }

    /// The block as the archive stores it.
    pub fn encode_for_archive(&self) -> Bytes {
        let mut bytes = encode(&self.0.record[..]);
        (self.0.externals.iter()).for_each(|external| bytes.extend_from_slice(external.as_ref()));
        bytes.into()
    }
}
