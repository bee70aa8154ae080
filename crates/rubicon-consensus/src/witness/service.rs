//! The reports of a follower, and a validator's comparisons with the blocks of witnesses.

use std::sync::Arc;

use rubicon_master::{ForkEvidence, ProvenBlock};
use rubicon_network::{Channel, Network, Requests};
use rubicon_runtime::Priority;
use rubicon_types::{NodeId, Role, decode, encode};

use super::message::{Comparison, WitnessReport, fetch_report};
use crate::{ancestry::read_ancestor, chain::Chain, epochs::install_epoch_starts, machine::Event};

/// Answers the validators. A request is refused while `create_report` returns `None`.
pub(super) async fn serve_reports(
    mut requests: Requests,
    network: Network,
    create_report: impl Fn() -> Option<WitnessReport>,
) {
    while let Some((origin, payload, responder)) = requests.recv().await {
        if let Some(Role::Verifier {
            runs_consensus: true,
            ..
        }) = network.get_topology().get_role(origin)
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
            epoch_starts: task_chain.epochs.verified.list_epoch_starts(),
            block: task_chain
                .get_head()
                .block
                .as_deref()
                .map(ProvenBlock::from),
            lacks_chain: false,
        })
    };
    let requests = node.network.serve(Channel::WitnessReport);
    let task = serve_reports(requests, node.network.clone(), create_report);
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
                && let Ok(block) = decode::<ProvenBlock>(&payload)
            {
                if block.summary.epoch > chain.epochs.verified.latest_epoch().number() {
                    (chain.node.runtime)
                        .spawn("witness_starts", learn_starts(Arc::clone(&chain), origin));
                }
                // The witness may know an epoch start without which the conflict does not verify.
                let head = (chain.get_head().create_checkpoint()).filter(|_| chain.is_halted());
                let comparison = Comparison {
                    conflicting: (halt_on_conflict(&chain, block).await)
                        .or_else(|| Some(head?.to_proven_block())),
                    is_synced: chain.is_synced(),
                };
                responder.respond(encode(&comparison).into());
            }
        }
    });
}

/// Fetches the epoch starts of `witness`. If one excludes the head, the process halts.
async fn learn_starts(chain: Arc<Chain>, witness: NodeId) {
    if let Some(report) = fetch_report(&chain.node, witness).await {
        install_epoch_starts(&chain, &report.epoch_starts).await;
    }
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
    (chain
        .node
        .mailbox
        .deliver_event(Event::ForkProved(Box::new(evidence.clone()))))
    .await;
    Some(evidence.conflicting)
}
