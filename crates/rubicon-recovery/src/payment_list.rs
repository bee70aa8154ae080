//! A plan's `dropped_payments.jsonl`: writing it, and checking it against an approver's sources.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{BufRead, BufReader, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use rubicon_api::AtomicFile;
use rubicon_engine::{Executor, ExternalOf, ExternalSummary, ShardState};
use rubicon_replica::BatchCodec;
use rubicon_types::{EpochStart, Hash, ResendRule, ShardId};
use serde_json::{Value, json};

use crate::{
    Plan, Recoverable, Sources,
    loss::{DroppedBlock, DroppedHistory, MISSING_SOURCE_HINT},
    plan::STORE_DIRECTORY,
    recoverable::create_line,
    resend_rules::DroppedExternal,
    sources::DataDirectory,
};

pub(crate) const PAYMENTS_FILE: &str = "dropped_payments.jsonl";

/// The codec of each shard that has dropped payments.
type Codecs = BTreeMap<ShardId, BatchCodec>;

/// The first 128 bits of a hash chain over the list in `plan_directory`. Line endings do not change it.
pub(crate) fn hash_payments(plan_directory: &Path) -> Result<u128> {
    let path = plan_directory.join(PAYMENTS_FILE);
    let hash_lines = || {
        (BufReader::new(fs::File::open(&path)?).lines()).try_fold(Hash::ZERO, |hash, line| {
            anyhow::Ok(Hash::of_value("rubicon/dropped-payments", &(hash, line?)))
        })
    };
    let hash = hash_lines().with_context(|| format!("cannot read {}", path.display()))?;
    Ok(u128::from_be_bytes(hash.0[..16].try_into()?))
}

impl Plan {
    /// Fails if the list differs from the one that the start names. A plan of release 0.5.0 names none.
    pub(crate) fn check_payments_hash(&self) -> Result<()> {
        if let Some(expected) = self.start.recovery.payments_hash {
            let actual = hash_payments(&self.directory)?;
            ensure!(
                actual == expected,
                "{} has changed since the plan was proposed: its hash is {actual:032x}; expected {expected:032x}",
                self.directory.join(PAYMENTS_FILE).display()
            );
        }
        Ok(())
    }
}

impl DroppedHistory {
    /// Writes the list of dropped payments to `plan_directory`, and returns them.
    pub async fn write_payments<A: Recoverable>(
        &self,
        sources: &Sources<A>,
        plan_directory: &Path,
    ) -> Result<Vec<DroppedExternal>> {
        let (path, mut externals) = (plan_directory.join(PAYMENTS_FILE), Vec::new());
        let mut writer = AtomicFile::create(&path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        let codecs = self.create_codecs(sources, plan_directory).await?;
        for block in &self.blocks {
            for (line, external) in list_lines(sources, &codecs, block).await? {
                writeln!(writer, "{line}")?;
                externals.extend(external);
            }
        }
        writer.commit()?;
        let plan = open_plan_store(sources, plan_directory)?;
        let mut dropped =
            Vec::from_iter(externals.iter().map(|(external, outcome)| DroppedExternal {
                summary: ExternalSummary::new::<A>(external),
                class: A::classify_outcome(*outcome),
                next_sequence: 0,
            }));
        for &shard in codecs.keys() {
            let state = read_plan_state(&plan, shard).await?;
            for (entry, (external, _)) in dropped.iter_mut().zip(&externals) {
                if let Some(account) = state.get_final_account(&A::Executor::get_sender(external)) {
                    entry.next_sequence = A::get_next_sequence(&account, external);
                }
            }
        }
        Ok(dropped)
    }

    /// Fails unless the list in `plan_directory` has every dropped payment that `sources` show.
    /// `start` may restrict only listed payments. Returns the number of lines that `sources` do not confirm.
    pub async fn check_payments<A: Recoverable>(
        &self,
        sources: &Sources<A>,
        plan_directory: &Path,
        start: &EpochStart,
    ) -> Result<usize> {
        let path = plan_directory.join(PAYMENTS_FILE);
        let mut list =
            PaymentList::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let codecs = self.create_codecs(sources, plan_directory).await?;
        for block in &self.blocks {
            for (line, _) in list_lines(sources, &codecs, block).await? {
                ensure!(
                    list.confirm_line(&line),
                    "{} omits the dropped {line}; {MISSING_SOURCE_HINT}",
                    path.display()
                );
            }
        }
        for ResendRule { id, .. } in &start.recovery.resend_rules {
            ensure!(
                list.short_ids.contains(id),
                "the plan's recovery restricts a payment whose id starts with {id:016x}, which {} does not list",
                path.display()
            );
        }
        for range in start.recovery.iter_refused_expiries() {
            ensure!(
                list.expiries_ms.contains(range.start()) && list.expiries_ms.contains(range.end()),
                "the plan's recovery refuses the expiries {range:?}, which {} does not list",
                path.display()
            );
        }
        Ok(list.unconfirmed_lines.len())
    }

    /// The codecs know the accounts in the plan's snapshots, which the proposer and every approver
    /// share, and those that the dropped descendants of these states opened.
    async fn create_codecs<A: Recoverable>(
        &self,
        sources: &Sources<A>,
        plan_directory: &Path,
    ) -> Result<Codecs> {
        let plan = open_plan_store(sources, plan_directory)?;
        let headers = self.blocks.iter().flat_map(DroppedBlock::iter_headers);
        let codecs =
            Codecs::from_iter(headers.map(|header| (header.shard, sources.create_codec())));
        for (&shard, codec) in &codecs {
            let mut state = read_plan_state(&plan, shard).await?;
            codec.add_accounts(&state);
            let engine = sources.create_engine(shard);
            let headers = self
                .blocks
                .iter()
                .flat_map(|block| block.headers.iter().flatten());
            for header in headers.filter(|header| header.shard == shard) {
                if header.parent_hash == state.final_header().hash()
                    && let Some(block) = sources.read_shard_block(codec, header).await?
                {
                    engine.apply_block(&mut state, &block)?;
                    state.finalize_oldest();
                    codec.add_accounts(&state);
                }
            }
        }
        Ok(codecs)
    }
}

fn open_plan_store<A: Recoverable>(
    sources: &Sources<A>,
    plan_directory: &Path,
) -> Result<DataDirectory<A>> {
    DataDirectory::open(&plan_directory.join(STORE_DIRECTORY), &sources.genesis)
}

async fn read_plan_state<A: Recoverable>(
    plan: &DataDirectory<A>,
    shard: ShardId,
) -> Result<ShardState<A::Executor>> {
    let height = plan.store.list_snapshots(shard.0).pop().unwrap_or(0);
    let state = plan.shards[shard.index()]
        .restore_state(height, || None)
        .await;
    state.with_context(|| format!("the plan has no snapshot of shard {shard}"))
}

/// A plan's list of dropped payments, as an approver holds it.
#[derive(Default)]
struct PaymentList {
    /// The hash of each line.
    lines: BTreeSet<Hash>,
    /// Those that the approver's sources have not confirmed.
    unconfirmed_lines: BTreeSet<Hash>,
    /// The shortened id of each payment.
    short_ids: BTreeSet<u64>,
    /// The `expires_at_ms` of each payment.
    expiries_ms: BTreeSet<u64>,
    /// The number of payments that the lines account for, by their `block`.
    payment_counts: BTreeMap<String, u64>,
}

impl PaymentList {
    fn read(path: &Path) -> Result<Self> {
        let mut list = Self::default();
        for line in BufReader::new(fs::File::open(path)?).lines() {
            let line: Value = serde_json::from_str(&line?)?;
            let count = (list.payment_counts.entry(line["block"].to_string())).or_default();
            *count = count.saturating_add(line["lost_payment_count"].as_u64().unwrap_or(1));
            list.lines.insert(hash_line(&line));
            let id = line["id"].as_str().and_then(|id| id.parse().ok());
            list.short_ids
                .extend(id.as_ref().map(ResendRule::shorten_id));
            let expiry = line["expires_at_ms"].as_str();
            (list.expiries_ms).extend(expiry.and_then(|text| text.parse::<u64>().ok()));
        }
        list.unconfirmed_lines = list.lines.clone();
        Ok(list)
    }

    /// Returns whether the list has `line`, or more detail in place of it.
    fn confirm_line(&mut self, line: &Value) -> bool {
        let hash = hash_line(line);
        self.unconfirmed_lines.remove(&hash);
        match line.get("lost_payment_count").map(Value::as_u64) {
            None => self.lines.contains(&hash),
            // The proposer may hold that master block, and list no payment because it has none.
            Some(None) => true,
            Some(count) => self.payment_counts.get(&line["block"].to_string()).copied() >= count,
        }
    }
}

fn hash_line(line: &Value) -> Hash {
    Hash::of(line.to_string().as_bytes())
}

/// One line for each payment of `dropped`, and one for each block whose payments are lost.
async fn list_lines<A: Recoverable>(
    sources: &Sources<A>,
    codecs: &Codecs,
    dropped: &DroppedBlock,
) -> Result<Vec<(Value, Option<(ExternalOf<A>, u8)>)>> {
    let mut lines = Vec::new();
    if dropped.headers.is_none() {
        let line = json!({"block": {"master_height": dropped.height}, "lost_payment_count": null});
        lines.push((line, None));
    }
    for header in dropped.iter_headers() {
        let location = json!({"master_height": dropped.height, "shard": header.shard, "height": header.height});
        let describe_external = |external: &ExternalOf<A>, outcome| {
            create_line::<A>(&location, external, outcome)
                .map(|line| (line, Some((external.clone(), outcome))))
        };
        if let Some(block) = sources
            .read_dropped_block(&codecs[&header.shard], header)
            .await?
        {
            for (payment, &outcome) in block.externals.iter().zip(&block.outcomes) {
                lines.push(describe_external(payment, outcome)?);
            }
        } else if let Some((_, source_index)) =
            dropped.indexed_headers.get(&(header.shard, header.height))
        {
            let index = &sources.indexes[*source_index];
            for (payment, outcome) in index.read_externals::<A>(&sources.chain_id, header).await? {
                lines.push(describe_external(&payment, outcome)?);
            }
        } else {
            let line = json!({"block": location, "lost_payment_count": header.external_count});
            lines.push((line, None));
        }
    }
    Ok(lines)
}
