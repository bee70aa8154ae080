//! Witnesses: processes that do not vote, but may know final blocks that restored validators lack.
//!
//! | Module | Job |
//! |---|---|
//! | `gate` | A starting validator asks the witnesses before it votes |
//! | `rules` | What it concludes from their reports |
//! | `observer` | The part of an archiver or indexer |
//! | This one | The messages, and the services of collators and validators |

mod gate;
mod observer;
mod rules;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{ForkEvidence, ProvenBlock};
use rubicon_network::{Channel, Requests};
use rubicon_runtime::Priority;
use rubicon_types::{ApprovedEpochStart, NodeId, Role, decode, encode};

use crate::{ancestry::read_ancestor, chain::Chain};
pub(crate) use gate::StartGate;
pub use observer::Witness;
pub(crate) use rules::Decision;

/// What a witness knows. The request is the validator's epoch. Only `lacks_chain` is taken on trust.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct WitnessReport {
    /// The starts of the epochs after the requester's.
    epoch_starts: Vec<ApprovedEpochStart>,
    /// The newest final master block.
    block: Option<ProvenBlock>,
    /// Whether the witness started without a block, and has not seen a running chain since.
    lacks_chain: bool,
}

/// A validator's view of the request, which is a witness's newest [`ProvenBlock`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Comparison {
    is_synced: bool,
    /// A block of the validator's chain that conflicts with it.
    conflicting: Option<ProvenBlock>,
}

/// Answers the `validators`. A request is refused while `create_report` returns `None`.
async fn serve_reports(
    mut requests: Requests,
    validators: Vec<NodeId>,
    create_report: impl Fn() -> Option<WitnessReport>,
) {
    while let Some((origin, payload, responder)) = requests.recv().await {
        if validators.contains(&origin)
            && let Ok(epoch) = decode::<u32>(&payload)
            && let Some(mut report) = create_report()
        {
            (report.epoch_starts).retain(|approved| approved.start.config.epoch > epoch);
            responder.respond(encode(&report).into());
        }
    }
}

/// Makes a follower a witness of its head.
pub(crate) fn start_reporting(chain: &Arc<Chain>) {
    let (node, task_chain) = (&chain.node, Arc::clone(chain));
    let create_report = move || {
        Some(WitnessReport {
            epoch_starts: task_chain.node.known_epochs.list_epoch_starts(),
            block: task_chain
                .get_head()
                .block
                .as_deref()
                .map(ProvenBlock::from),
            lacks_chain: false,
        })
    };
    let requests = node.network.serve(Channel::WitnessReport);
    let task = serve_reports(
        requests,
        node.members.validator_nodes.clone(),
        create_report,
    );
    node.runtime.spawn("witness_reports", task);
}

/// Makes a validator compare the blocks of archivers and indexers with its own, even when halted.
pub(crate) fn start_comparing(chain: &Arc<Chain>) {
    let mut requests = chain.node.network.serve(Channel::Comparison);
    let (runtime, chain) = (&chain.node.runtime, Arc::clone(chain));
    runtime.spawn("witness_comparisons", async move {
        while let Some((origin, payload, responder)) = requests.recv().await {
            if let Some(Role::Archiver { .. } | Role::Indexer { .. }) =
                chain.node.members.get_role(origin)
                && let Ok(block) = decode(&payload)
            {
                let comparison = Comparison {
                    conflicting: halt_on_conflict(&chain, block).await,
                    is_synced: chain.is_synced(),
                };
                responder.respond(encode(&comparison).into());
            }
        }
    });
}

/// If the unverified block `known` proves a fork, halts and returns the block that it conflicts with.
async fn halt_on_conflict(chain: &Chain, known: ProvenBlock) -> Option<ProvenBlock> {
    let conflicting = match read_ancestor(chain, known.summary.height).await {
        Some(ancestor) => ancestor,
        None => chain.get_head().create_checkpoint()?.to_proven_block(),
    };
    known.conflicts_with(&conflicting).then_some(())?;
    let (evidence, verifier) = (
        ForkEvidence { known, conflicting },
        chain.node.members.finality.clone(),
    );
    let verify = move || evidence.verify(&verifier).then_some(evidence);
    let evidence = (chain.node.runtime.compute(Priority::Background, verify)).await?;
    chain.fork_guard.observe_evidence(evidence.clone());
    chain.notify_halt();
    Some(evidence.conflicting)
}
