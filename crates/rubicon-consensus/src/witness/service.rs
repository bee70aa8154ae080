//! The reports of a follower, and a validator's comparisons with the blocks of witnesses.

use std::{sync::Arc, time::Duration};

use rubicon_master::{ForkEvidence, ProvenBlock};
use rubicon_network::{Channel, Network, Requests};
use rubicon_runtime::Priority;
use rubicon_types::{NodeId, Role, StartReason, decode, encode};

use super::message::{Comparison, WitnessReport, fetch_report};
use crate::{
    ancestry::read_ancestor,
    chain::Chain,
    epochs::{install_epoch_starts, select_peer},
    machine::Event,
};

const START_COMPARISON_INTERVAL: Duration = Duration::from_secs(8);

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
    runtime.spawn("collator_starts", compare_starts(Arc::clone(&chain)));
    runtime.spawn("witness_comparisons", async move {
        while let Some((origin, payload, responder)) = requests.recv().await {
            if let Some(Role::Archiver { .. } | Role::Indexer { .. }) =
                chain.node.members.get_role(origin)
                && let Ok(block) = decode::<ProvenBlock>(&payload)
            {
                let is_later_epoch =
                    block.summary.epoch > chain.epochs.verified.latest_epoch().number();
                // The witness may know an epoch start without which the conflict does not verify.
                let head = (chain.get_head().create_checkpoint()).filter(|_| chain.is_halted());
                let conflict = find_conflict(&chain, block).await;
                let (has_conflict, conflicting) = match conflict {
                    Some(evidence) => (true, halt_on_evidence(&chain, evidence).await),
                    None => (false, None),
                };
                // A conflict that does not verify may be with a block of an epoch that this chain lacks.
                if is_later_epoch || (has_conflict && conflicting.is_none() && head.is_none()) {
                    (chain.node.runtime)
                        .spawn("witness_starts", learn_starts(Arc::clone(&chain), origin));
                }
                let comparison = Comparison {
                    conflicting: conflicting.or_else(|| Some(head?.to_proven_block())),
                    is_synced: chain.is_synced(),
                };
                responder.respond(encode(&comparison).into());
            }
        }
    });
}

/// Halts a synced validator if a collator is on a branch with another start of a known epoch. The
/// poll for later starts does not show that.
async fn compare_starts(chain: Arc<Chain>) {
    loop {
        chain.node.runtime.sleep(START_COMPARISON_INTERVAL).await;
        let latest = chain.node.members.finality.iter_starts_after(0).last();
        if latest.is_some_and(|approved| approved.start.reason != StartReason::Recovery)
            && chain.is_synced()
            && !chain.is_halted()
            && let Some(collator) =
                select_peer(&chain, |role| matches!(role, Role::Collator { .. }))
            && has_unverifiable_head(&chain, collator).await
        {
            learn_starts(Arc::clone(&chain), collator).await;
        }
    }
}

/// Whether the known starts fail to prove the head of `witness`. It downloads no start, since they can be large.
async fn has_unverifiable_head(chain: &Chain, witness: NodeId) -> bool {
    let report = fetch_report(&chain.node, witness, u32::MAX).await;
    let Some(head) = report.and_then(|report| report.block) else {
        return false;
    };
    let verifier = chain.node.members.finality.clone();
    let verify = move || verifier.is_final_on_any_branch(&head.summary, &head.finality);
    !chain
        .node
        .runtime
        .compute(Priority::Background, verify)
        .await
}

/// Fetches the epoch starts of `witness`. If one excludes the head or a known start, the process halts.
async fn learn_starts(chain: Arc<Chain>, witness: NodeId) {
    // No start before the latest recovery proves a fork.
    let verifier = &chain.node.members.finality;
    let recoveries = (verifier.iter_starts_after(0))
        .filter(|approved| approved.start.reason == StartReason::Recovery);
    let epoch = recoveries
        .last()
        .map_or(0, |approved| approved.start.config.epoch);
    let Some(report) = fetch_report(&chain.node, witness, epoch).await else {
        return;
    };
    if let (Some(head), Some(block)) = (chain.get_head().create_checkpoint(), report.block)
        && let Some(evidence) = ForkEvidence::find_other_start(
            verifier,
            head.to_proven_block(),
            block,
            &report.epoch_starts,
        )
    {
        halt_on_evidence(&chain, evidence).await;
    } else {
        install_epoch_starts(&chain, &report.epoch_starts).await;
    }
}

/// The unverified evidence that the block `known` is not on this process's chain.
async fn find_conflict(chain: &Chain, known: ProvenBlock) -> Option<ForkEvidence> {
    let conflicting = match read_ancestor(chain, known.summary.height).await {
        Some(ancestor) => ancestor,
        None => chain.get_head().create_checkpoint()?.to_proven_block(),
    };
    (known.conflicts_with(&conflicting)).then_some(ForkEvidence { known, conflicting })
}

/// If `evidence` is valid, halts and returns its conflicting block.
async fn halt_on_evidence(chain: &Chain, evidence: ForkEvidence) -> Option<ProvenBlock> {
    let verifier = chain.node.members.finality.clone();
    let verify = move || evidence.verify(&verifier).then_some(evidence);
    let evidence = (chain.node.runtime.compute(Priority::Background, verify)).await?;
    (chain
        .node
        .mailbox
        .deliver_event(Event::ForkProved(Box::new(evidence.clone()))))
    .await;
    Some(evidence.conflicting)
}
