//! WatchRouting and ExportBlocks. Both produce a message only when the client has taken the last.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rubicon_api::{
    READ_TIMEOUT, proto,
    response_budget::{charge_current_budget, get_current_budget, run_with_budget},
};
use rubicon_consensus::MasterChain;
use rubicon_engine::Application;
use rubicon_replica::{ReadError, ShardHandle};
use rubicon_types::{ShardId, encode};
use tonic::{Status, codegen::BoxStream};

use super::{CollatorService, describe_read_error};

impl<A: Application> CollatorService<A> {
    pub(super) fn open_routing_stream(
        &self,
        request: proto::WatchRoutingRequest,
    ) -> Result<BoxStream<proto::MasterSummary>, Status> {
        if !self.master.is_synced() {
            return Err(Status::unavailable(
                "this collator is catching up with the master chain",
            ));
        }
        let permit = self.watchers.acquire_subscription()?;
        let mut states = self.master.watch_state();
        states.mark_changed();
        let summaries = stream::unfold(
            (self.master.clone(), states, Vec::new()),
            move |(master, mut states, sent_terms)| async move {
                loop {
                    states.changed().await.ok()?;
                    let state = states.borrow_and_update().clone();
                    let terms: Vec<(u16, u64)> = state
                        .shards
                        .iter()
                        .map(|entry| (entry.owner, entry.term))
                        .collect();
                    if !request.owner_changes_only || terms != sent_terms {
                        let summary = match request.proof_only {
                            true => create_proof_message(&master),
                            false => {
                                proto::MasterSummary::from_state(&state, request.include_headers)
                            }
                        };
                        return Some((Ok(summary), (master, states, terms)));
                    }
                }
            },
        );
        Ok(permit.attach(summaries))
    }

    pub(super) fn open_export_stream(
        &self,
        request: proto::ExportBlocksRequest,
    ) -> Result<BoxStream<proto::ExportedBlock>, Status> {
        let shard = self.find_synced_shard(request.shard)?.shard().clone();
        let permit = match request.follow && request.to_height.is_none() {
            true => self.exports.acquire_subscription()?,
            false => self.exports.acquire_permit()?,
        };
        let end_height = resolve_export_end(self.master.clone(), shard.shard(), request);
        let heights = stream::once(end_height)
            .map_ok(move |end_height| stream::iter(request.from_height.max(1)..=end_height).map(Ok))
            .try_flatten();
        let running_exports = self.running_exports.clone();
        let blocks = heights.and_then(move |height| {
            let (shard, running_exports) = (shard.clone(), running_exports.clone());
            async move {
                let mut statuses = shard.watch_status();
                drop(
                    statuses
                        .wait_for(|status| status.final_height >= height)
                        .await,
                );
                let running = running_exports.acquire_owned().await;
                // A cancelled call does not stop a running job, so the permit belongs to a task.
                let export = tokio::spawn(run_with_budget(get_current_budget(), async move {
                    let exported = export_block(&shard, height, request.headers_only).await;
                    drop(running);
                    let block = exported
                        .map_err(|error| describe_read_error(shard.shard(), height, &error))?;
                    charge_current_budget(block.trace.len()).map(|()| block)
                }));
                export
                    .await
                    .map_err(|error| Status::internal(error.to_string()))?
            }
        });
        if request.include_proof {
            let admission = self.find_shard(request.shard)?.clone();
            let add_proof = move |block| add_master_proof(admission.clone(), block);
            return Ok(permit.attach(blocks.and_then(add_proof)));
        }
        Ok(permit.attach(blocks))
    }
}

/// The last height of an export. One that is lower than requested needs a current master state.
async fn resolve_export_end(
    master: MasterChain,
    shard: ShardId,
    request: proto::ExportBlocksRequest,
) -> Result<u64, Status> {
    let to_height = request.to_height.unwrap_or(u64::MAX);
    let known_height = master.get_state().shards[shard.index()].header.height;
    if request.follow || to_height <= known_height {
        return Ok(to_height);
    }
    match tokio::time::timeout(READ_TIMEOUT, master.refresh_state()).await {
        Ok(state) => Ok(state.shards[shard.index()].header.height.min(to_height)),
        Err(_) => Err(Status::unavailable(format!(
            "shard {shard} may have blocks above height {known_height}, because too few validators \
             answered. To export the known blocks, set to_height to {known_height}"
        ))),
    }
}

fn create_proof_message(master: &MasterChain) -> proto::MasterSummary {
    let (state, proof) = master.prove_state();
    proto::MasterSummary::from_proof(state.height, proof.as_ref())
}

async fn export_block<A: Application>(
    shard: &ShardHandle<A>,
    height: u64,
    is_header_only: bool,
) -> Result<proto::ExportedBlock, ReadError> {
    let (source, trace) = match is_header_only {
        true => (shard.read_final_block(height).await?, Bytes::new()),
        false => shard.trace_block(height).await?,
    };
    Ok(proto::ExportedBlock {
        shard: shard.shard().0.into(),
        height,
        master_height: source.finality.master_height,
        certified_at_ms: source.finality.certified_at_ms,
        finalized_at_ms: source.finality.finalized_at_ms,
        signer_count: source.finality.signer_count,
        header: encode(&source.block.header).into(),
        trace,
        ..proto::ExportedBlock::default()
    })
}

async fn add_master_proof<A: Application>(
    admission: crate::Admission<A>,
    mut block: proto::ExportedBlock,
) -> Result<proto::ExportedBlock, Status> {
    let header = rubicon_types::decode(&block.header).expect("export_block encoded the header");
    let evidence = admission.prove_header(&header, block.master_height).await?;
    block.master_proof = proto::FinalHeader::from(&evidence).master_proof;
    Ok(block)
}
