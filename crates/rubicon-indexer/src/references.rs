//! The references of payments, for the forwards and bounces that carry only a payment's id.
//!
//! Such a message can reach an indexed shard from any other, so an indexer without all shards also
//! stores the references of the other shards' payments. If a debit can be missing from the index,
//! a message that emits another passes its reference on, and an entry without a known reference is
//! indexed under [`UNKNOWN_REFERENCE`].

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use rubicon_api::proto::HistoryGap;
use rubicon_types::{Address, Hash, encode};

use crate::{
    History,
    database::{Database, Row},
    error::Result,
    keys::{AccountIndex, Location, encode_reference_key},
    reader::{Order, Reader},
    rows::ReferenceRow,
    source::{LoadedBlock, LoadedMasterBlock},
};

pub(crate) const MISSING_REFERENCES_MESSAGE: &str = "a search by reference needs a rebuild, because an earlier \
    release made this index of only some shards. If the archive is complete, stop the indexer and delete its index directory";

/// The master blocks within which nearly every forward or bounce follows its debit.
const LOOKBACK_HEIGHTS: u64 = 64;

/// No search has this reference.
pub(crate) const UNKNOWN_REFERENCE: &[u8] = &[];

pub(crate) fn create_reference_row(id: &Hash, reference: &[u8]) -> Row {
    let value = encode(&ReferenceRow {
        unused: 0,
        reference: reference.into(),
    });
    (encode_reference_key(id).into(), value.into())
}

/// Gives the head the references of the payments just below master height `end_height`, once an earlier partition
/// is incomplete. Returns whether one is, so that a payment without a reference needs a row too.
pub(crate) async fn write_recent_references(
    database: &Arc<Database>,
    history: &History,
    end_height: u64,
) -> Result<bool> {
    let is_rebuilding = (database.get_partitions().iter()).any(|entry| entry.get_trees().is_err());
    if is_rebuilding && !database.has_recent_references.load(Ordering::Relaxed) {
        for height in end_height.saturating_sub(LOOKBACK_HEIGHTS).max(1)..end_height {
            if let Some(master) = history.wait_for_master_block(height).await {
                let loaded = LoadedMasterBlock::load(history, master).await?;
                let blocks = Vec::from_iter(loaded.blocks.into_iter().flatten());
                let job = database.run_job(move |reader| {
                    reader.write_references(&blocks, true);
                    Ok(())
                });
                job.await?;
            }
        }
    }
    (database.has_recent_references).store(is_rebuilding, Ordering::Relaxed);
    Ok(is_rebuilding)
}

impl Reader<'_> {
    /// Whether the debit of an indexed message can be lost or expired.
    pub fn may_lack_debits(&self) -> bool {
        self.tip.retention_ms != u64::MAX || !self.tip.lost_blocks.is_empty()
    }

    /// Stores the references of `blocks`, whose payments the head does not index.
    pub fn write_references(&self, blocks: &[LoadedBlock], includes_empty: bool) {
        let rows = (blocks.iter().flat_map(LoadedBlock::payments))
            .filter(|payment| !payment.reference().is_empty() || includes_empty)
            .map(|payment| create_reference_row(payment.id(), payment.reference()));
        self.database.insert_index_rows(rows.collect());
    }

    /// The reference of the payment `id`, unless the block of its debit is unavailable.
    pub fn find_reference(&mut self, id: &Hash) -> Result<Option<Vec<u8>>> {
        let (partitions, key) = (self.partitions.clone(), encode_reference_key(id));
        let mut is_complete = !self.may_lack_debits();
        for partition in partitions.iter().rev() {
            let found = match self.find_debit_in(partition, id) {
                Ok(Some(debit)) => Ok(Some(debit.payment.reference().to_vec())),
                Ok(None) => (partition.get_index_row(&key))
                    .map(|row| row.map(|row: ReferenceRow<'_>| row.reference.into())),
                Err(error) => Err(error),
            };
            match found {
                Ok(None) => {}
                Err(error) if error.is_rebuilding() => {
                    self.database.report_damage(&partitions, &error);
                    is_complete = false;
                }
                found => return found,
            }
        }
        Ok(is_complete.then(Vec::new))
    }

    /// The master heights that span the entries of `account` at `locations` without a known reference.
    pub fn find_reference_gap(
        &mut self,
        account: &Address,
        locations: Range<Location>,
    ) -> Result<Option<HistoryGap>> {
        let prefix = self.encode_prefix(AccountIndex::Reference(UNKNOWN_REFERENCE), account);
        let mut heights = [0; 2];
        for (height, order) in heights
            .iter_mut()
            .zip([Order::OldestFirst, Order::NewestFirst])
        {
            let mut rows = self.list_rows::<()>(&prefix, locations.clone(), order);
            let Some((location, ())) = rows.next().transpose()? else {
                return Ok(None);
            };
            *height = self
                .get_block(self.get_shard(account), location.height())?
                .id
                .master_height;
        }
        Ok(Some(HistoryGap {
            first_master_height: heights[0],
            last_master_height: heights[1],
        }))
    }
}
