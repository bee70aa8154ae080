//! The rows that a checkpoint writes for its tip, and the files that repeat them between two partitions.
//!
//! ```text
//! boundary = xxh3_128(body):u128 body
//! body     = borsh(tip row, details row, reference height row)
//! ```

use std::{fs, path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use lsm_tree::{AbstractTree, AnyTree};
use rubicon_types::{ApprovedEpochStart, encode};
use xxhash_rust::xxh3::xxh3_128;

use super::{LATEST, Row};
use crate::{
    IndexerError,
    error::Result,
    keys::{REFERENCE_HEIGHT_KEY, TIP_DETAILS_KEY, TIP_KEY},
    rows::decode_row,
    tip::{GapDetails, Tip},
};

pub(super) const FORMAT_VERSION: u32 = 2;

/// All that an index needs to continue after a master block.
#[derive(Clone)]
pub(crate) struct StoredTip {
    pub tip: Arc<Tip>,
    pub epoch_starts: Vec<ApprovedEpochStart>,
    /// Whether a release up to 0.5.0, which stored no other shards' references, indexed a part of the shards.
    pub lacks_references: bool,
}

/// Release 0.4.0 wrote only the first, and 0.5.0 the first two.
#[derive(BorshSerialize, BorshDeserialize)]
struct TipRows {
    tip: Vec<u8>,
    details: Option<Vec<u8>>,
    reference_height: Option<Vec<u8>>,
}

impl StoredTip {
    pub fn new(empty_tip: Tip) -> Self {
        Self {
            tip: Arc::new(empty_tip),
            epoch_starts: Vec::new(),
            lacks_references: false,
        }
    }

    /// The tip of the last checkpoint of `index`, if it has one.
    pub fn read_checkpoint(index: &AnyTree) -> Result<Option<Self>> {
        let read_row = |key| Ok::<_, IndexerError>(index.get(key, LATEST)?.map(|row| row.to_vec()));
        let Some(tip) = read_row(TIP_KEY)? else {
            return Ok(None);
        };
        let rows = TipRows {
            tip,
            details: read_row(TIP_DETAILS_KEY)?,
            reference_height: read_row(REFERENCE_HEIGHT_KEY)?,
        };
        Self::decode(&rows).map(Some)
    }

    pub fn list_rows(&self) -> Vec<Row> {
        let rows = self.encode();
        let values = [Some(rows.tip), rows.details, rows.reference_height];
        ([TIP_KEY, TIP_DETAILS_KEY, REFERENCE_HEIGHT_KEY].into_iter())
            .zip(values.into_iter().flatten())
            .map(|(key, value)| (key.into(), value.into()))
            .collect()
    }

    pub fn read_boundary(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).map_err(IndexerError::from_read_error)?;
        match bytes.split_first_chunk() {
            Some((checksum, body)) if u128::from_le_bytes(*checksum) == xxh3_128(body) => {
                Self::decode(&decode_row(body)?)
            }
            _ => Err(IndexerError::Damaged(format!(
                "{} does not match its checksum",
                path.display()
            ))),
        }
    }

    pub fn write_boundary(&self, path: &Path) -> Result<()> {
        let body = encode(&self.encode());
        let bytes = [&xxh3_128(&body).to_le_bytes()[..], &body].concat();
        Ok(rubicon_api::write_atomically(path, |file| {
            file.write_all(&bytes)
        })?)
    }

    /// The balance tree stores the anchors, so these rows have none.
    fn encode(&self) -> TipRows {
        let mut tip = Tip::clone(&self.tip);
        (tip.shards.values_mut()).for_each(|shard| shard.anchor = None);
        let reference_height = match self.lacks_references {
            true => 0,
            false => tip.get_master_height(),
        };
        let details = (FORMAT_VERSION, tip.get_gap_details(), &self.epoch_starts);
        TipRows {
            details: Some(encode(&details)),
            tip: encode(&(FORMAT_VERSION, tip)),
            reference_height: Some(encode(&reference_height)),
        }
    }

    fn decode(rows: &TipRows) -> Result<Self> {
        let mut tip: Tip = decode_versioned(&rows.tip)?;
        let details: Option<(GapDetails, Vec<ApprovedEpochStart>)> =
            rows.details.as_deref().map(decode_versioned).transpose()?;
        let (gap_details, epoch_starts) = details.unzip();
        tip.set_gap_details(gap_details);
        let reference_height =
            (rows.reference_height.as_deref()).map_or(Ok(0), decode_row::<u64>)?;
        Ok(Self {
            lacks_references: tip.shards.len() < tip.shard_count.into()
                && reference_height < tip.get_master_height(),
            epoch_starts: epoch_starts.unwrap_or_default(),
            tip: Arc::new(tip),
        })
    }
}

fn decode_versioned<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    match bytes.strip_prefix(&FORMAT_VERSION.to_le_bytes()) {
        Some(tip) => decode_row(tip),
        None => Err(IndexerError::Damaged(format!(
            "its format version is not {FORMAT_VERSION}"
        ))),
    }
}
