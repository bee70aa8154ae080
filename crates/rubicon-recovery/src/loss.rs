//! What a recovery drops: finding it, listing it in a plan, and checking a plan's lists.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, fs,
    io::{BufRead, BufReader, Write},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use rubicon_api::AtomicFile;
use rubicon_engine::Application;
use rubicon_types::{EpochStart, Hash, Header, MAX_DROPPED_BLOCKS};
use serde::Serialize;
use serde_json::{Value, json};

use crate::{Recoverable, Sources, branch::Branch, recoverable::create_line};

const PAYMENTS_FILE: &str = "dropped_payments.jsonl";
const MISSING_SOURCE_HINT: &str = "send this machine's data directories to the proposer";

/// The known final history that a recovery drops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Loss {
    /// The number of master blocks.
    pub master_block_count: usize,
    /// The number of payments in the shard blocks that they list.
    pub payment_count: u64,
    /// The number of those master blocks that no source holds. `payment_count` excludes their payments.
    pub unreadable_block_count: usize,
}

impl Loss {
    pub(crate) fn check_consent(self, drops_final_blocks: bool) -> Result<()> {
        ensure!(
            drops_final_blocks || self.master_block_count == 0,
            "this recovery drops {self}; add the missing data, or accept the loss with --drop-final-blocks"
        );
        Ok(())
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            master_block_count,
            payment_count,
            unreadable_block_count,
        } = self;
        match (master_block_count, unreadable_block_count) {
            (0, _) => formatter.write_str("no known final block"),
            (_, 0) => write!(
                formatter,
                "{master_block_count} final master blocks with {payment_count} payments"
            ),
            _ => write!(
                formatter,
                "{master_block_count} final master blocks with {payment_count} payments, and an unknown number of payments in {unreadable_block_count} of those blocks, which no source holds"
            ),
        }
    }
}

/// A final master block that is not an ancestor of the chosen one.
struct DroppedBlock {
    height: u64,
    /// `None` if only a later block shows that it existed.
    hash: Option<Hash>,
    /// `None` if no source holds the block.
    headers: Option<Vec<Header>>,
}

impl DroppedBlock {
    fn iter_headers(&self) -> impl Iterator<Item = &Header> {
        (self.headers.iter().flatten()).filter(|header| header.external_count > 0)
    }

    fn is_known_empty(&self) -> bool {
        self.headers.is_some() && self.iter_headers().next().is_none()
    }
}

/// The final master blocks that continuing from one block drops.
pub(crate) struct DroppedHistory {
    parent_height: u64,
    /// By ascending height.
    blocks: Vec<DroppedBlock>,
}

impl DroppedHistory {
    /// Finds the blocks of `branches` that are neither block `parent_height` of `chosen` nor its
    /// ancestors. Below the surviving part of `chosen`, that cannot be told.
    pub async fn find<A: Application>(
        branches: &[Branch<'_, A>],
        chosen: &Branch<'_, A>,
        parent_height: u64,
    ) -> Result<Self> {
        let mut dropped = BTreeMap::new();
        for branch in branches {
            for height in (1..=branch.tip.height).rev() {
                let hash = branch.read_hash(height).await?;
                if height <= parent_height
                    && (hash.zip(chosen.read_hash(height).await?))
                        .is_none_or(|(hash, kept)| hash == kept)
                {
                    break;
                }
                if hash.is_some() {
                    dropped.insert((height, hash), branch.read_headers(height).await?);
                }
            }
        }
        let tip_heights = branches.iter().map(|branch| branch.tip.height);
        for height in parent_height + 1..=tip_heights.max().unwrap_or(0) {
            if (dropped.range((height, None)..(height + 1, None)).next()).is_none() {
                dropped.insert((height, None), None);
            }
        }
        let blocks = (dropped.into_iter())
            .map(|((height, hash), headers)| DroppedBlock {
                height,
                hash,
                headers,
            })
            .collect();
        Ok(Self {
            parent_height,
            blocks,
        })
    }

    pub fn measure_loss(&self) -> Loss {
        let headers = self.blocks.iter().flat_map(DroppedBlock::iter_headers);
        let unreadable_blocks = self.blocks.iter().filter(|block| block.headers.is_none());
        Loss {
            master_block_count: self.blocks.len(),
            payment_count: headers.map(|header| u64::from(header.external_count)).sum(),
            unreadable_block_count: unreadable_blocks.count(),
        }
    }

    /// The `dropped_blocks` of the epoch start. Heights from the parent's need no entry.
    pub fn list_abandoned_hashes(&self) -> Vec<Hash> {
        let mut blocks = Vec::from_iter(self.blocks.iter());
        blocks.retain(|block| block.height < self.parent_height);
        // If not all fit, those that receipts rely on come first.
        blocks.sort_by_key(|block| block.is_known_empty());
        let hashes = blocks.iter().filter_map(|block| block.hash);
        let mut hashes = Vec::from_iter(hashes.take(MAX_DROPPED_BLOCKS));
        hashes.sort();
        hashes
    }

    /// Fails unless `start` lists exactly the abandoned blocks.
    pub fn check_start(&self, start: &EpochStart) -> Result<()> {
        let known = BTreeSet::from_iter(self.blocks.iter().filter_map(|block| block.hash));
        for hash in &start.dropped_blocks {
            ensure!(
                known.contains(hash),
                "the plan's dropped_blocks lists {hash}, which no source shows on an abandoned branch; add a data directory of that branch with --disk"
            );
        }
        let listed = BTreeSet::from_iter(&start.dropped_blocks);
        for hash in self.list_abandoned_hashes() {
            ensure!(
                listed.contains(&hash),
                "the plan's dropped_blocks omits the abandoned master block {hash}; {MISSING_SOURCE_HINT}"
            );
        }
        Ok(())
    }

    /// Writes the list of dropped payments to `plan_directory`.
    pub async fn write_payments<A: Recoverable>(
        &self,
        sources: &Sources<A>,
        plan_directory: &Path,
    ) -> Result<()> {
        let path = plan_directory.join(PAYMENTS_FILE);
        let mut writer = AtomicFile::create(&path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        for block in &self.blocks {
            for line in list_lines(sources, block).await? {
                writeln!(writer, "{line}")?;
            }
        }
        Ok(writer.commit()?)
    }

    /// Fails unless the list in `plan_directory` has every dropped payment that `sources` show.
    /// Returns the number of its lines that they do not confirm.
    pub async fn check_payments<A: Recoverable>(
        &self,
        sources: &Sources<A>,
        plan_directory: &Path,
    ) -> Result<usize> {
        let path = plan_directory.join(PAYMENTS_FILE);
        let mut list =
            PaymentList::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        for block in &self.blocks {
            for line in list_lines(sources, block).await? {
                ensure!(
                    list.confirm_line(&line),
                    "{} omits the dropped {line}; {MISSING_SOURCE_HINT}",
                    path.display()
                );
            }
        }
        Ok(list.unconfirmed_lines.len())
    }
}

/// A plan's list of dropped payments, as an approver holds it.
#[derive(Default)]
struct PaymentList {
    /// The hash of each line.
    lines: BTreeSet<Hash>,
    /// Those that the approver's sources have not confirmed.
    unconfirmed_lines: BTreeSet<Hash>,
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
    dropped: &DroppedBlock,
) -> Result<Vec<Value>> {
    let mut lines = Vec::new();
    if dropped.headers.is_none() {
        lines.push(json!({"block": {"master_height": dropped.height}, "lost_payment_count": null}));
    }
    for header in dropped.iter_headers() {
        let location = json!({"master_height": dropped.height, "shard": header.shard, "height": header.height});
        let Some(block) = sources.read_dropped_block(header).await? else {
            lines.push(json!({"block": location, "lost_payment_count": header.external_count}));
            continue;
        };
        for (payment, &outcome) in block.externals.iter().zip(&block.outcomes) {
            lines.push(create_line::<A>(&location, payment, outcome)?);
        }
    }
    Ok(lines)
}
