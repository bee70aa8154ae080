//! Exports the blocks that the collators have pruned, straight from the archive.

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use rubicon_api::{
    ClientError, Code, proto::ExportedBlock, response_budget::charge_current_budget,
};
use rubicon_archive::{ArchiveError, ArchivedMasterBlock};
use rubicon_types::{
    Address, BlockTrace, Header, Message, ShardId, TraceEvent, TracedSource, encode,
};

use crate::{
    History, IndexerError,
    error::Result,
    export_source::ExportSource,
    inbound::{Inbound, limit_caches},
    rows::BlockHead,
    source::{BlockSource, find_parent},
};

/// The inbound segments that one export keeps between two blocks.
const MAX_CACHED_BYTES: usize = 16 << 20;

impl From<ArchiveError> for IndexerError {
    fn from(error: ArchiveError) -> Self {
        Self::new_request(Code::Unavailable, error)
    }
}

fn describe_unarchived(what: &str) -> IndexerError {
    IndexerError::new_request(
        Code::OutOfRange,
        format!("the archive does not have {what}"),
    )
}

/// The encoded `FinalMasterBlock` at `height`.
pub(crate) async fn read_master_bytes(history: &History, height: u64) -> Result<Bytes> {
    let block = history.reader().read_master_block(height).await?;
    let block = block.ok_or_else(|| describe_unarchived(&format!("master block {height}")))?;
    let describe_reduced =
        || describe_unarchived(&format!("the certificates of idle master block {height}"));
    if let Some(old) = &block.old {
        return Ok(old.bytes.clone());
    }
    Ok(encode(block.full.as_ref().ok_or_else(describe_reduced)?).into())
}

/// The state of one `ExportBlocks` stream.
pub(crate) struct Export {
    source: ExportSource,
    shard: ShardId,
    heights: RangeInclusive<u64>,
    is_header_only: bool,
    /// The master block that lists the last exported block, and that block.
    master: Option<Arc<ArchivedMasterBlock>>,
    previous: Option<Arc<BlockHead>>,
    inbound: Inbound,
}

impl Export {
    pub fn new(
        source: ExportSource,
        shard: ShardId,
        heights: RangeInclusive<u64>,
        is_header_only: bool,
    ) -> Self {
        Self {
            source,
            shard,
            heights,
            is_header_only,
            master: None,
            previous: None,
            inbound: Inbound::new(shard),
        }
    }

    /// Fails with `OUT_OF_RANGE` at a block that is lost or not archived yet.
    pub async fn read_next_block(&mut self, include_proof: bool) -> Result<Option<ExportedBlock>> {
        let Some(height) = self.heights.next() else {
            return Ok(None);
        };
        let name = format!("block {height} of shard {}", self.shard);
        let (master, index) = self
            .find_header(height)
            .await?
            .ok_or_else(|| describe_unarchived(&name))?;
        let header = &master.headers[index];
        let trace = match self.is_header_only {
            true => Bytes::new(),
            false => (self.trace_block(header).await?)
                .ok_or_else(|| describe_unarchived(&format!("{name} and all of its inputs")))?,
        };
        let (certified_at_ms, signer_count) = master.get_certification(index).unwrap_or_default();
        let block = ExportedBlock {
            shard: self.shard.0.into(),
            height,
            master_height: master.summary.height,
            certified_at_ms,
            signer_count,
            header: encode(header).into(),
            trace,
            finalized_at_ms: 0,
            source_slices: Vec::new(),
            master_proof: (master.prove_header(index).filter(|_| include_proof))
                .map_or_else(Bytes::new, |inclusion| {
                    encode(&(inclusion, &master.proof)).into()
                }),
        };
        self.master = Some(master);
        Ok(Some(block))
    }

    /// Searches the archive for the first block, and reads on from there for the later ones.
    async fn find_header(&self, height: u64) -> Result<Option<(Arc<ArchivedMasterBlock>, usize)>> {
        let reader = self.source.reader();
        if self.master.is_none() {
            return Ok(self.source.find_header(self.shard, height).await?);
        }
        let mut next = self.master.clone();
        while let Some(master) = next {
            if let Some(index) = master
                .headers
                .iter()
                .position(|header| (header.shard, header.height) == (self.shard, height))
            {
                return Ok(Some((master, index)));
            }
            next = reader.read_master_block(master.summary.height + 1).await?;
        }
        Ok(None)
    }

    async fn trace_block(&mut self, header: &Header) -> Result<Option<Bytes>> {
        let Some(block) = self.source.load_block(header).await? else {
            return Ok(None);
        };
        let head = block.to_head();
        let parent = find_parent(&self.source, header, self.previous.replace(head.clone())).await;
        let trace = self
            .inbound
            .trace_block(&self.source, parent.as_ref(), &block)
            .await?;
        let trace = trace.filter(|trace| !block.is_imported() || self.has_verified_inbound(trace));
        self.inbound.release_segments(&head);
        limit_caches(std::slice::from_mut(&mut self.inbound), MAX_CACHED_BYTES);
        charge_current_budget(self.inbound.count_bytes()).map_err(ClientError::from)?;
        Ok(trace.map(|trace| trace.bytes))
    }

    /// Whether each internal message of `trace` equals the one that its source block emitted.
    fn has_verified_inbound(&self, trace: &BlockTrace) -> bool {
        let mut destination = Address::default();
        trace.events().flatten().all(|event| {
            if let TraceEvent::Slot(account) = event {
                destination = account;
            } else if let TraceEvent::Message(message) = event
                && let TracedSource::Internal {
                    key,
                    emitted_lt: lt,
                    payload,
                } = message.source
            {
                return self.inbound.get_message(key)
                    == Some(Message {
                        destination,
                        lt,
                        payload,
                    });
            }
            true
        })
    }
}
