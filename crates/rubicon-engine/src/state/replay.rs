//! Applies many final blocks to a state, and hashes it only once.

use bytes::Bytes;
use rubicon_types::state_tree::LEAF_ACCOUNT_COUNT;

use super::ShardState;
use crate::{
    BlockError, Executor,
    error::{check_field, check_parent},
    record::Record,
};

/// A state whose root is out of date, from [`ShardState::start_replay`].
#[derive(Debug)]
pub struct Replay<E: Executor> {
    state: ShardState<E>,
    /// The accounts before the first record.
    start_count: usize,
    /// By leaf of those accounts.
    is_leaf_changed: Vec<bool>,
    is_bucket_changed: Vec<bool>,
}

impl<E: Executor> ShardState<E> {
    /// Drops the unfinalized blocks, and starts to apply final ones without undo logs or hashing.
    pub fn start_replay(mut self) -> Replay<E> {
        (0..=self.pending.len()).for_each(|_| self.revert_tip());
        let start_count = self.columns.plain.len();
        Replay {
            state: self,
            start_count,
            is_leaf_changed: vec![false; start_count.div_ceil(LEAF_ACCOUNT_COUNT)],
            is_bucket_changed: Vec::new(),
        }
    }
}

impl<E: Executor> Replay<E> {
    /// The header of the last block that was applied.
    pub fn header(&self) -> &rubicon_types::Header {
        &self.state.final_header
    }

    /// Applies the next block's untrusted commit `record`, and makes it final. On an error nothing changes.
    pub fn apply_record(&mut self, record: &Bytes) -> Result<(), BlockError> {
        let record = Record::decode(record)?;
        check_parent(&record.header, self.header().hash())?;
        let (previous, changed_buckets) =
            self.state.store_changes(&record.header, &record.changes)?;
        for (index, _) in previous
            .iter()
            .filter(|(index, _)| (*index as usize) < self.start_count)
        {
            self.is_leaf_changed[*index as usize / LEAF_ACCOUNT_COUNT] = true;
        }
        let bucket_count = rubicon_types::absence::count_buckets(self.state.columns.plain.len());
        self.is_bucket_changed.resize(bucket_count, false);
        (changed_buckets.into_iter())
            .for_each(|index| self.is_bucket_changed[index as usize] = true);
        (self.state.final_header, self.state.final_position) = (record.header, record.position);
        Ok(())
    }

    /// Hashes what has changed, and returns the state if it has the root in the last header.
    pub fn finish(mut self) -> Result<ShardState<E>, BlockError> {
        let (columns, header) = (&mut self.state.columns, &self.state.final_header);
        let first_indexes =
            list_set_indexes(&self.is_leaf_changed).map(|leaf| leaf * LEAF_ACCOUNT_COUNT as u32);
        columns.hash_accounts(first_indexes, self.start_count);
        if columns.plain.len() > self.start_count {
            columns.book.hash_addresses(self.start_count);
            (columns.book).hash_buckets(list_set_indexes(&self.is_bucket_changed).collect());
        }
        let state_root = columns.compute_state_root();
        if state_root != header.state_root {
            columns.book.check_damage()?;
        }
        check_field("state_root", header.height, header.state_root, state_root)?;
        // After an error the addresses stay in memory, until a later flush.
        self.state.flush_addresses().ok();
        Ok(self.state)
    }
}

fn list_set_indexes(flags: &[bool]) -> impl Iterator<Item = u32> {
    (0..)
        .zip(flags)
        .filter_map(|(index, &is_set)| is_set.then_some(index))
}
