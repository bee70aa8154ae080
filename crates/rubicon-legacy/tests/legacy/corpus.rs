//! The format of `corpus.zst`: chains with random limits, as the engine of release 0.6.0 built them.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::Hash;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Corpus {
    pub chains: Vec<Chain>,
    /// Encoded master blocks with every optional part, and their hashes.
    pub master_blocks: Vec<(Vec<u8>, Hash)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub config: Vec<u8>,
    pub opening_snapshots: Vec<Vec<u8>>,
    /// The shard blocks of each master block, from height 1.
    pub master_blocks: Vec<Vec<RecordedBlock>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct RecordedBlock {
    pub log_payload: Vec<u8>,
    pub batch: Vec<u8>,
    /// The hashes of the archive's encoding, and of the trace.
    pub archive_hash: Hash,
    pub trace_hash: Hash,
}
