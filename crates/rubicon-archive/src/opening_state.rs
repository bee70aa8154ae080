//! A shard's state at height 0, which is a file beside the genesis.

use std::{io::Read, sync::Arc};

use rubicon_engine::{AddressStore, ChunkReader, Executor, ShardState};
use rubicon_store::AddressFile;
use rubicon_types::{Header, ShardId};

/// The untrusted bytes of an opening state.
pub type OpeningStateReader = Box<dyn Read + Send>;
/// Opens a shard's opening state, if this machine has it. May block.
pub type OpeningStateLoader = Arc<dyn Fn(ShardId) -> Option<OpeningStateReader> + Send + Sync>;

/// Returns a loader of the encoded `states`, which are indexed by shard.
pub fn create_opening_loader(states: Vec<bytes::Bytes>) -> OpeningStateLoader {
    Arc::new(move |shard| {
        Some(Box::new(bytes::Buf::reader(
            states.get(shard.index())?.clone(),
        )))
    })
}

/// Reads the manifest from `reader`, and checks that it has the genesis `header`.
pub fn open_opening_state(
    reader: OpeningStateReader,
    header: &Header,
) -> Result<ChunkReader<OpeningStateReader>, String> {
    let chunks = ChunkReader::new(reader).map_err(|error| error.to_string())?;
    match chunks.manifest().header() == header {
        true => Ok(chunks),
        false => Err(format!(
            "the opening state of shard {} belongs to another genesis",
            header.shard
        )),
    }
}

/// Loads the state with the genesis `header` from `reader`, and moves its addresses to `store`.
pub fn read_opening_state<E: Executor>(
    reader: OpeningStateReader,
    header: &Header,
    store: Arc<dyn AddressStore>,
) -> Result<ShardState<E>, String> {
    (open_opening_state(reader, header)?.read_state(store)).map_err(|error| error.to_string())
}

/// Like [`read_opening_state`], for an offline tool. The addresses go to a temporary file.
pub fn load_opening_state<E: Executor>(
    load: impl FnOnce(ShardId) -> Option<OpeningStateReader>,
    header: &Header,
) -> Option<ShardState<E>> {
    let addresses = Arc::new(AddressFile::create_temporary());
    read_opening_state(load(header.shard)?, header, addresses).ok()
}
