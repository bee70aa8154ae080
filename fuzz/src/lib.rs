//! What the fuzz targets share. `run.sh` writes the files that these functions read.

use std::{
    path::Path,
    sync::{Arc, LazyLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Genesis, Hash, decode, encode};

/// The simulated chain from which the seeds come.
pub static GENESIS: LazyLock<Arc<Genesis>> = LazyLock::new(|| read_genesis("genesis.json"));
/// The id of that chain.
pub static CHAIN_ID: LazyLock<Hash> = LazyLock::new(|| GENESIS.compute_chain_id());
/// The chain of the 0.3.0 test fixture.
pub static V1_GENESIS: LazyLock<Arc<Genesis>> =
    LazyLock::new(|| read_genesis("v1/chain/genesis.json"));

/// Reads a file that the seed generator has written beside the targets' directories.
pub fn read_corpus_file(name: &str) -> Vec<u8> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("corpus")
        .join(name);
    std::fs::read(path).expect("fuzz/run.sh has written the corpus")
}

fn read_genesis(name: &str) -> Arc<Genesis> {
    Arc::new(Genesis::from_json(&read_corpus_file(name)).expect("the genesis is valid"))
}

/// Decodes `bytes`, and asserts that they are the value's only encoding.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    (decode(bytes).ok())
        .inspect(|value| assert!(encode(value) == bytes, "encoding is not canonical"))
}
