//! The references of payments, for the forwards and bounces that carry only a payment's id.
//!
//! Such a message can reach an indexed shard from any other, so an indexer without all shards also
//! stores the references of the other shards' payments.

use lsm_tree::AbstractTree;
use rubicon_types::{Hash, encode};

use crate::{
    database::LATEST,
    error::Result,
    keys::encode_reference_key,
    reader::Reader,
    rows::{ReferenceRow, decode_row},
    source::LoadedBlock,
};

pub(crate) const MISSING_REFERENCES_MESSAGE: &str = "a search by reference needs a rebuild, because an earlier \
    release made this index of only some shards. If the archive is complete, stop the indexer and delete its index directory";

impl Reader<'_> {
    /// Stores the references of `blocks`, whose shards are not indexed, as of the chain time `time_ms`.
    pub fn write_references(&self, blocks: &[LoadedBlock], time_ms: u64) {
        let rows = (blocks.iter().flat_map(LoadedBlock::payments))
            .filter(|payment| !payment.reference().is_empty())
            .map(|payment| {
                let reference = payment.reference().into();
                let value = encode(&ReferenceRow { time_ms, reference });
                (encode_reference_key(payment.id()).into(), value.into())
            });
        (self.database).insert_rows(&self.database.index, rows.collect());
    }

    /// The reference of the payment `id`. It is empty if the block of its debit is unavailable.
    pub fn find_reference(&mut self, id: &Hash) -> Result<Vec<u8>> {
        if let Some(debit) = self.find_debit(id)? {
            return Ok(debit.payment.reference().to_vec());
        }
        match self.database.index.get(encode_reference_key(id), LATEST)? {
            Some(value) => Ok(decode_row::<ReferenceRow<'_>>(&value)?.reference.into()),
            None => Ok(Vec::new()),
        }
    }
}
