//! Reads the history of protocol versions 1 to 4, and shows it in the types of the current one.

mod database;
mod migration;
pub(crate) mod rows;

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
pub(crate) use migration::{HISTORY_DIRECTORY, migrate_history};
use rubicon_archive::{ArchiveError, OpeningStateReader};
use rubicon_ledger::SignedPayment;
use rubicon_legacy::{
    self as legacy, PlanError,
    payments::{Account, Payments},
    proof,
    view::{self, convert, to_old_header},
};
use rubicon_types::{
    Address, BlockTrace, DecodeError, EpochConfig, Genesis, Hash, Header, OutcomeLeaf, ShardId,
    Slice, merkle,
};
use tokio::task::spawn_blocking;

use crate::{ArchiveReader, inbound::TraceError, rows::BlockHead};

pub(crate) type OldInboundSlice = legacy::InboundSlice;

/// A verified block of an old format.
pub(crate) struct OldBlock {
    pub head: Arc<BlockHead>,
    /// In input order.
    pub payments: Vec<SignedPayment>,
    /// The destination of each outgoing slice, its old form, and the current one.
    slices: Vec<(ShardId, legacy::Slice, Slice)>,
    pub content: OldContent,
}

pub(crate) enum OldContent {
    Record(Arc<legacy::Block>),
    /// What only an indexer of release 0.3.0 held. Nothing verifies its inbound messages.
    Trace {
        trace: Box<BlockTrace>,
        source_master_heights: BTreeSet<u64>,
    },
}

impl OldBlock {
    /// The block with the final `header`, if the archive has its trace or its record.
    pub async fn read(
        reader: &ArchiveReader,
        header: &Header,
    ) -> rubicon_archive::Result<Option<Self>> {
        let (genesis, own_header) = (reader.genesis().clone(), header.clone());
        let chain_id = *reader.chain_id();
        let job = match reader.read_imported_trace(header).await? {
            Some(bytes) => spawn_blocking(move || {
                let trace = verify_imported_trace(&genesis, &chain_id, &own_header, bytes)?;
                let keys = trace.unproved_messages.iter().map(|(key, _)| key);
                let content = OldContent::Trace {
                    source_master_heights: keys.map(|key| key.master_height).collect(),
                    trace: Box::new(BlockTrace::decode(trace.bytes)?),
                };
                let head = convert(&(trace.header, trace.position))?;
                Self::new(&chain_id, head, &trace.externals, &trace.slices, content)
            }),
            None => {
                let Some(block) = reader.read_old_block(&Payments, header).await? else {
                    return Ok(None);
                };
                spawn_blocking(move || {
                    let (block, chain_id) = (Arc::new(block), &chain_id);
                    let head = convert(&(&block.record.header, &block.record.position))?;
                    let content = OldContent::Record(block.clone());
                    Self::new(chain_id, head, &block.externals, &block.slices, content)
                })
            }
        };
        let block = (job.await).map_err(|error| ArchiveError::Unavailable(error.to_string()))?;
        block.map(Some).map_err(|error| ArchiveError::Invalid {
            name: format!("block {} of shard {}", header.height, header.shard),
            reason: error.0,
        })
    }

    fn new(
        chain_id: &Hash,
        head: BlockHead,
        externals: &[legacy::External],
        slices: &[(ShardId, legacy::Slice)],
        content: OldContent,
    ) -> Result<Self, DecodeError> {
        let encodings = externals.iter().map(|external| external.bytes.clone());
        let slices = (slices.iter())
            .map(|(shard, slice)| Ok((*shard, slice.clone(), view::to_live_slice(slice)?)));
        Ok(Self {
            head: Arc::new(head),
            payments: Result::from_iter(SignedPayment::decode_many(chain_id, encodings.collect()))?,
            slices: slices.collect::<Result<_, DecodeError>>()?,
            content,
        })
    }

    /// The slice for `destination` in the old and in the current encoding, unless it is empty.
    pub fn get_slices(&self, destination: ShardId) -> Option<(&legacy::Slice, &Slice)> {
        let (_, old, current) = self.slices.iter().find(|slice| slice.0 == destination)?;
        Some((old, current))
    }

    /// The block's trace, under the `config` of its epoch and revision.
    pub fn trace_block(
        &self,
        config: &EpochConfig,
        parent: &BlockHead,
        queue: &legacy::InboundQueue,
    ) -> Result<BlockTrace, TraceError> {
        let block = match &self.content {
            OldContent::Record(block) => block,
            OldContent::Trace { trace, .. } => return Ok(BlockTrace::clone(trace)),
        };
        let (header, position) = convert(parent)?;
        match legacy::trace_block(&view::to_rules(config)?, (&header, &position), block, queue) {
            Ok(bytes) => Ok(BlockTrace::decode(bytes)?),
            Err(PlanError::MissingSegment(height)) => Err(TraceError::MissingSegment(height)),
            Err(PlanError::Mismatch(error)) => Err(error.into()),
        }
    }
}

fn verify_imported_trace(
    genesis: &Genesis,
    chain_id: &Hash,
    header: &Header,
    bytes: Bytes,
) -> Result<legacy::VerifiedTrace, DecodeError> {
    let rules = view::to_rules(&genesis.config)?;
    legacy::verify_trace(
        &rules,
        chain_id,
        genesis.shard_count(),
        &convert(header)?,
        bytes,
    )
}

/// The tree over `leaves` in a block of any format. It clears the fields to which `header` does not commit.
pub(crate) fn build_outcome_tree(header: &Header, leaves: &mut [OutcomeLeaf]) -> merkle::Tree {
    let Some(header) = to_old_header(header) else {
        return rubicon_types::build_outcome_tree(leaves.iter().copied());
    };
    let old_leaves = Vec::from_iter(leaves.iter_mut().map(|leaf| {
        let old_leaf = proof::OutcomeLeaf::from(*leaf).to_committed(&header);
        *leaf = old_leaf.into();
        old_leaf
    }));
    merkle::Tree::new(proof::hash_leaves(&header, &old_leaves))
}

/// The balances of the old `snapshot`, if it starts with `header`. They are verified only if no chunk is an error.
pub(crate) fn read_balances(
    snapshot: OpeningStateReader,
    header: &Header,
) -> Option<impl Iterator<Item = Result<Vec<(Address, u64)>, DecodeError>> + use<>> {
    let mut reader = legacy::StateReader::new(&Payments, snapshot).ok()?;
    (reader.header().hash() == header.hash()).then_some(())?;
    let chunks = std::iter::from_fn(move || reader.read_chunk().transpose());
    Some(chunks.map(|chunk| chunk.map(list_balances)))
}

/// Each account's balance after the block with the old and final `header`, if the archive determines that.
pub(crate) async fn restore_balances(
    reader: &ArchiveReader,
    header: &Header,
) -> rubicon_archive::Result<Option<Vec<(Address, u64)>>> {
    Ok((reader.restore_old_state(&Payments, header).await?)
        .map(|state| list_balances(state.accounts)))
}

fn list_balances(accounts: Vec<(Address, Account)>) -> Vec<(Address, u64)> {
    let accounts = accounts.into_iter();
    (accounts.map(|(address, account)| (address, account.balance))).collect()
}
