//! The balance rows and their anchors. Reads add rows at any location, so they are in no partition.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{Arc, Mutex, PoisonError},
};

use lsm_tree::{
    AbstractTree, Guard,
    compaction::{CompactionFilter, Factory, ItemAccessor, Verdict, filter::Context},
};
use rubicon_types::{ShardId, encode};

use super::{
    LATEST,
    layout::{Layout, Tree},
};
use crate::{
    IndexerError,
    error::Result,
    keys::{ACCOUNT_PREFIX_BYTES, ANCHORS_KEY, BALANCE_TAG, LocationCodec},
    rows::decode_row,
    tip::{Anchor, Tip},
};

const IMPORTED_ROWS_PER_FLUSH: usize = 1 << 20;

pub(crate) struct BalanceTree {
    pub tree: Tree,
    expiry: Arc<Expiry>,
}

impl BalanceTree {
    pub(super) fn open(layout: &Layout, directory: &Path) -> Result<Arc<Self>> {
        let expiry = Arc::new(Expiry::default());
        let tree = layout.open_tree(directory, 4 << 10, |config| {
            config.with_compaction_filter_factory(Some(expiry.clone()))
        })?;
        Ok(Arc::new(Self { tree, expiry }))
    }

    /// Gives `tip` the stored anchors. Releases up to 0.6.0 kept those in the tip, and their rows in `old_index`.
    ///
    /// # Errors
    ///
    /// Returns [`IndexerError::Damaged`] if the tree is ahead of `tip`, so that it may be of a dropped branch.
    pub fn restore_anchors(&self, tip: &mut Tip, old_index: &Tree) -> Result<()> {
        let Some(row) = self.tree.rows.get(ANCHORS_KEY, LATEST)? else {
            if tip.shards.values().any(|shard| shard.anchor.is_some()) {
                self.import_rows(old_index)?;
                self.seal_checkpoint(tip);
                self.tree.flush_memtables()?;
            }
            return Ok(());
        };
        let (height, anchors): (u64, BTreeMap<ShardId, Anchor>) = decode_row(&row)?;
        if height > tip.get_master_height() {
            return Err(IndexerError::Damaged(format!(
                "the balances are at master height {height}, and the index at {}",
                tip.get_master_height()
            )));
        }
        for (id, shard) in &mut tip.shards {
            shard.anchor = anchors.get(id).copied();
        }
        Ok(())
    }

    fn import_rows(&self, old_index: &Tree) -> Result<()> {
        let mut rows = old_index.rows.prefix([BALANCE_TAG], LATEST, None);
        loop {
            let batch = (rows.by_ref().take(IMPORTED_ROWS_PER_FLUSH)).map(Guard::into_inner);
            let batch = batch.collect::<Result<Vec<_>, _>>()?;
            if batch.is_empty() {
                return Ok(());
            }
            self.tree.insert_rows(batch);
            self.tree.rows.rotate_memtable();
            self.tree.flush_memtables()?;
        }
    }

    /// Adds the anchors of `tip`, whose rows must all be written, to the next flush.
    pub fn seal_checkpoint(&self, tip: &Tip) {
        let anchors = (tip.shards.iter()).filter_map(|(&id, shard)| Some((id, shard.anchor?)));
        let value = encode(&(tip.get_master_height(), BTreeMap::from_iter(anchors)));
        (self.tree).insert_rows(vec![(ANCHORS_KEY.into(), value.into())]);
        self.tree.rows.rotate_memtable();
    }

    /// Lets compactions delete the rows that have expired in the durable `tip`.
    pub fn expire_rows(&self, tip: Arc<Tip>) {
        *self.expiry.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(tip);
    }

    /// Whether rows that `tip` retains may have been deleted.
    pub fn has_expired_rows_of(&self, tip: &Tip) -> bool {
        self.expiry.get_tip().is_some_and(|expired| {
            let mut shards = expired.shards.values().zip(tip.shards.values());
            shards.any(|(expired, shard)| expired.expired_height > shard.expired_height)
        })
    }
}

/// The tip whose expired rows compaction deletes.
#[derive(Default)]
struct Expiry(Mutex<Option<Arc<Tip>>>);

impl Expiry {
    fn get_tip(&self) -> Option<Arc<Tip>> {
        self.0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }
}

impl Factory for Expiry {
    fn name(&self) -> &str {
        "expiry"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(ExpiryFilter(self.get_tip()))
    }
}

struct ExpiryFilter(Option<Arc<Tip>>);

impl CompactionFilter for ExpiryFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let key = item.key();
        if let ([BALANCE_TAG, shard, ..], Some(tip)) = (&key[..], &self.0)
            && let Some(shard) = tip.shards.get(&ShardId(*shard))
            && let Some(location) =
                LocationCodec::Fixed.decode_location(&key[ACCOUNT_PREFIX_BYTES..])
            && location.height() <= shard.expired_height
        {
            return Ok(Verdict::Destroy);
        }
        Ok(Verdict::Keep)
    }
}
