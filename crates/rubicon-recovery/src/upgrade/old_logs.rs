//! The records and snapshots in the stores of an earlier release. Nothing in them is trusted.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Write},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::executor::block_on;
use parking_lot::Mutex;
use rubicon_deploy::{Deployment, NodeConfig};
use rubicon_store::{Disk, FileDisk, Location, OldDisk, RecordKey, Store};
use rubicon_types::{Hash, ShardId};

use crate::sources::list_local_configs;

/// The shard in the keys of the master chain's records.
pub(super) const MASTER_SHARD: u8 = 255;
const MAX_PENDING_BYTES: u64 = 64 << 20;
/// A store's snapshot begins with a master height, which an upgrade does not use.
const SNAPSHOT_PREFIX: [u8; 8] = [0; 8];

/// The kinds of records that an upgrade reads.
#[derive(Clone, Copy, Debug)]
pub(super) enum OldKind {
    FinalBlock = 0,
    Checkpoint = 1,
    NotarizedBlock = 2,
    Certificate = 3,
    Vote = 4,
    VotingStatus = 5,
    EpochStarts = 12,
    ForkEvidence = 13,
    MigrationVote = 14,
    Batch = 16,
    ShardBlock = 17,
    Slice = 19,
}

/// The index of a store, and a location in it.
type Source = (usize, Location);

/// Reads several stores as one. It remembers what it has returned, which [`Self::copy_used`] puts in a plan.
pub(super) struct OldLogs {
    stores: Vec<Store>,
    records: BTreeMap<RecordKey, Vec<Source>>,
    /// They locate the opening states.
    configs: Vec<NodeConfig>,
    used_records: Mutex<BTreeSet<(Source, RecordKey)>>,
    /// The height, and the index for [`Self::open_snapshot`].
    used_snapshots: Mutex<BTreeMap<ShardId, (u64, usize)>>,
}

impl OldLogs {
    /// Opens the `data_directories` of an earlier release, and the copy that `plan_store` holds.
    pub fn open(
        deployment: &Deployment,
        data_directories: &[PathBuf],
        plan_store: Option<&Path>,
    ) -> Result<Self> {
        let chain_id = deployment.genesis.compute_chain_id();
        let (mut stores, mut records) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let old_paths = data_directories.iter().map(|path| (path.as_path(), true));
        for (path, has_old_names) in old_paths.chain(plan_store.map(|path| (path, false))) {
            let mut disk: Arc<dyn Disk> = Arc::new(FileDisk::open_read_only(path)?);
            if has_old_names {
                disk = Arc::new(OldDisk(disk));
            }
            let (store, listed) = Store::open_read_only(disk, chain_id)
                .with_context(|| format!("cannot read {}", path.display()))?;
            for (key, location) in listed {
                (records.entry(key).or_default()).push((stores.len(), location));
            }
            stores.push(store);
        }
        Ok(Self {
            stores,
            records,
            configs: list_local_configs(deployment)?,
            used_records: Mutex::default(),
            used_snapshots: Mutex::default(),
        })
    }

    /// The keys of the master chain's records of `kind` at `heights`, ascending.
    pub fn list_master_keys(
        &self,
        kind: OldKind,
        heights: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = RecordKey> {
        let first = create_key(kind, MASTER_SHARD, *heights.start(), Hash::ZERO);
        let last = create_key(kind, MASTER_SHARD, *heights.end(), Hash([u8::MAX; 32]));
        self.records.range(first..=last).map(|(key, _)| *key)
    }

    /// The payload of each record with `key`, in the order of the stores and then of the appends.
    /// That of a damaged record is `None`.
    pub fn iter_payloads(&self, key: RecordKey) -> impl Iterator<Item = Option<Bytes>> {
        let sources = self.records.get(&key).into_iter().flatten();
        sources.map(|&source| self.read_payload(source))
    }

    /// The first value that `accept` returns for a payload with `key`.
    pub fn find_record<T>(
        &self,
        key: RecordKey,
        mut accept: impl FnMut(Bytes) -> Option<T>,
    ) -> Option<T> {
        self.records.get(&key)?.iter().find_map(|&source| {
            let value = accept(self.read_payload(source)?)?;
            self.used_records.lock().insert((source, key));
            Some(value)
        })
    }

    /// The heights of the snapshots of `shard`. The opening state has height 0.
    pub fn list_snapshot_heights(&self, shard: ShardId) -> BTreeSet<u64> {
        let heights = (self.stores.iter()).flat_map(|store| store.list_snapshots(shard.0));
        heights.chain([0]).collect()
    }

    /// The first value that `accept` returns for a state of `shard` at `height`.
    pub fn find_snapshot<T>(
        &self,
        shard: ShardId,
        height: u64,
        accept: impl Fn(&mut dyn Read) -> Option<T>,
    ) -> Option<T> {
        (0..=self.stores.len()).find_map(|store_index| {
            let value = accept(&mut block_on(self.open_snapshot(
                shard,
                height,
                store_index,
            ))?)?;
            (self.used_snapshots.lock()).insert(shard, (height, store_index));
            Some(value)
        })
    }

    /// Opens a snapshot of the store with `store_index`, or past the last store, the opening state.
    async fn open_snapshot(
        &self,
        shard: ShardId,
        height: u64,
        store_index: usize,
    ) -> Option<Box<dyn Read + Send>> {
        let Some(store) = self.stores.get(store_index) else {
            let mut configs = self.configs.iter().filter(|_| height == 0);
            return configs.find_map(|config| config.open_genesis_state(shard));
        };
        let mut reader = store.open_snapshot(shard.0, height).await.ok()?;
        reader.read_exact(&mut { SNAPSHOT_PREFIX }).ok()?;
        Some(Box::new(reader))
    }

    /// Appends every record and snapshot that a search has returned to `output`, unchanged.
    pub async fn copy_used(self, output: &Store) -> Result<()> {
        let used_records = std::mem::take(&mut *self.used_records.lock());
        for ((store_index, location), key) in used_records {
            output.append(key, self.stores[store_index].read(location).await?);
            if output.pending_bytes() > MAX_PENDING_BYTES {
                output.sync().await?;
            }
        }
        let used_snapshots = std::mem::take(&mut *self.used_snapshots.lock());
        for (shard, (height, store_index)) in used_snapshots {
            let mut reader = (self.open_snapshot(shard, height, store_index).await)
                .with_context(|| format!("cannot reopen snapshot {height} of shard {shard}"))?;
            let write = move |file: &mut dyn Write| {
                file.write_all(&SNAPSHOT_PREFIX)?;
                io::copy(&mut reader, file).map(drop)
            };
            output.write_snapshot(shard.0, height, write).await?;
        }
        Ok(())
    }

    fn read_payload(&self, (store_index, location): Source) -> Option<Bytes> {
        block_on(self.stores[store_index].read(location)).ok()
    }
}

pub(super) fn create_key(kind: OldKind, shard: u8, height: u64, hash: Hash) -> RecordKey {
    RecordKey {
        kind: kind as u8,
        shard,
        height,
        hash,
    }
}
