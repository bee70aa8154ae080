//! The audit of a set of shards, online or from a record directory.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use parking_lot::Mutex;
use rayon::prelude::*;
use rubicon_types::{Genesis, Hash, ShardId, ShardSet};

use crate::{
    AuditReport, Entry, RecordError, ShardPosition, ShardSummary, merge_summaries,
    position::PositionTable,
    record::{RecordReader, RecordWriter, get_shard_path, read_genesis, write_genesis},
    shard::ShardAuditor,
};

/// Bounds on the cost of an audit.
#[derive(Clone, Debug)]
pub struct AuditConfig {
    /// Verifies the signature of one in this many payments, or of none if 0. Signatures take most
    /// of an audit's CPU time (`journal/decisions/testing/audit.md`), so raise it if the audit cannot keep up.
    pub signature_check_interval: u64,
    /// How long after its expiry, in chain time, an answered payment is remembered. A later
    /// answer counts in [`AuditReport::unverified_answers`].
    pub answer_retention_ms: u64,
    /// The limit, divided evenly among the chain's shards, on remembered messages that may be in
    /// flight, and on remembered payments that have waited longer than the retention for an answer.
    pub max_in_flight_count: usize,
}

impl Default for AuditConfig {
    fn default() -> Self {
        Self {
            signature_check_interval: 1,
            answer_retention_ms: 60_000,
            max_in_flight_count: 8 << 20,
        }
    }
}

struct ShardInput {
    auditor: ShardAuditor,
    record: Option<RecordWriter>,
}

/// The audit of some or all shards of a chain.
///
/// It starts no threads. Calls for different shards run in parallel on the callers' threads.
pub struct Audit {
    genesis: Genesis,
    chain_id: Hash,
    shards: BTreeMap<ShardId, Mutex<ShardInput>>,
    positions: Arc<PositionTable>,
}

impl Audit {
    /// Starts the audit of those `shards` that the chain has.
    pub fn new(genesis: &Genesis, shards: ShardSet, config: AuditConfig) -> Self {
        let chain_id = genesis.compute_chain_id();
        let positions = Arc::new(PositionTable::new(genesis.shard_count()));
        let create_input = |shard| {
            let auditor = ShardAuditor::new(genesis, chain_id, shard, positions.clone(), &config);
            (
                shard,
                Mutex::new(ShardInput {
                    auditor,
                    record: None,
                }),
            )
        };
        let shards = shards
            .iter()
            .filter(|shard| shard.0 < genesis.shard_count());
        Self {
            genesis: genesis.clone(),
            chain_id,
            shards: shards.map(create_input).collect(),
            positions,
        }
    }

    /// Also writes the genesis and every later entry to `directory`, for [`audit_record`].
    pub fn with_record(mut self, directory: impl AsRef<Path>) -> Result<Self, RecordError> {
        write_genesis(directory.as_ref(), &self.genesis)?;
        for (&shard, input) in &mut self.shards {
            input.get_mut().record = Some(RecordWriter::create(
                directory.as_ref(),
                self.chain_id,
                shard,
            )?);
        }
        Ok(self)
    }

    /// Checks one entry of `shard`. Violations are reported by [`merge_summaries`].
    ///
    /// # Errors
    ///
    /// Fails only if the record cannot be written.
    ///
    /// # Panics
    ///
    /// Panics if `shard` is not one of the audited shards.
    pub fn add_entry(&self, shard: ShardId, entry: Entry) -> Result<(), RecordError> {
        let Some(input) = self.shards.get(&shard) else {
            panic!("shard {shard} is not one of the audited shards");
        };
        let mut input = input.lock();
        let result = input
            .record
            .as_mut()
            .map_or(Ok(()), |record| record.write_entry(&entry));
        input.auditor.add_entry(entry);
        result
    }

    /// Returns the latest positions of the audited shards, for [`Audit::add_positions`].
    pub fn list_positions(&self) -> Vec<ShardPosition> {
        let positions = self.positions.list_positions();
        self.shards
            .keys()
            .map(|shard| ShardPosition::clone(&positions[shard.index()]))
            .collect()
    }

    /// Learns positions of shards that another machine audits.
    ///
    /// If messages are in flight at the end, every machine needs the last positions of all others
    /// before [`Audit::finish`]. If none are, this call only saves memory.
    pub fn add_positions(&self, positions: impl IntoIterator<Item = ShardPosition>) {
        positions
            .into_iter()
            .for_each(|position| self.positions.update_position(position));
    }

    /// Ends the audit, and returns one summary per shard. It uses the current Rayon pool.
    ///
    /// The record must hold every block that an answer or an executed message refers to. So stop
    /// adding answers first, and then add each shard's blocks up to its current height. If
    /// messages are still being emitted, end all shards at the same master height.
    pub fn finish(self) -> Result<Vec<ShardSummary>, RecordError> {
        let finish_shard = |input: Mutex<ShardInput>| {
            let ShardInput { auditor, record } = input.into_inner();
            record.map_or(Ok(()), RecordWriter::finish)?;
            Ok(auditor.finish())
        };
        let inputs = Vec::from_iter(self.shards.into_values());
        inputs.into_par_iter().map(finish_shard).collect()
    }
}

/// Audits the record in `directory`, with the shards in parallel on the current Rayon pool.
///
/// # Errors
///
/// Fails if a file is unreadable, damaged, or of another format or chain.
pub fn audit_record(
    directory: impl AsRef<Path>,
    config: AuditConfig,
) -> Result<AuditReport, RecordError> {
    let directory = directory.as_ref();
    let genesis = read_genesis(directory)?;
    // The merge reports a shard without a file, after the other shards have been checked.
    let has_file = |shard: &ShardId| get_shard_path(directory, *shard).exists();
    let shards: Vec<_> = ShardSet::all(genesis.shard_count())
        .iter()
        .filter(has_file)
        .collect();
    let audit = Audit::new(&genesis, shards.iter().copied().collect(), config);
    // With the last positions known in advance, only messages that stay in flight are retained.
    for &shard in &shards {
        audit.add_positions(
            RecordReader::open(directory, audit.chain_id, shard)?.find_last_position()?,
        );
    }
    shards.par_iter().try_for_each(|&shard| {
        let mut reader = RecordReader::open(directory, audit.chain_id, shard)?;
        while let Some(entry) = reader.read_entry()? {
            audit.add_entry(shard, entry)?;
        }
        Ok(())
    })?;
    Ok(merge_summaries(&genesis, &audit.finish()?))
}
