//! Verifies submitted certificates in batches, fills the mempool, and keeps the leader supplied.

use std::{collections::BTreeSet, sync::Arc};

use rubicon_master::CertifiedHeader;
use rubicon_network::{Channel, Inbox};
use rubicon_runtime::Priority;
use rubicon_types::{Hash, NodeId, Role, SignedConfigChange, decode};

use super::Validator;
use crate::message::Submission;

/// A batch takes no further message once it has this many certificates, or messages.
const MAX_BATCH_SIZE: usize = 64;

#[derive(Default)]
struct Batch {
    certificates: Vec<CertifiedHeader>,
    /// The origin of each of `certificates`.
    origins: Vec<NodeId>,
    /// The hashes of `certificates`, since every validator may forward the same one.
    hashes: BTreeSet<Hash>,
}

pub(super) fn start_intake(validator: &Arc<Validator>) {
    let node = validator.node();
    let inbox = node.network.register(Channel::Submission);
    let runtime = &node.runtime;
    runtime.spawn(
        "master_intake",
        receive_submissions(Arc::clone(validator), inbox),
    );
    let inbox = node.network.register(Channel::ConfigChange);
    runtime.spawn(
        "master_config_changes",
        receive_config_changes(Arc::clone(validator), inbox),
    );
    runtime.spawn("master_mempool", prune_mempool(Arc::clone(validator)));
}

async fn receive_submissions(validator: Arc<Validator>, mut inbox: Inbox) {
    while let Some(first_message) = inbox.recv().await {
        let messages =
            std::iter::once(first_message).chain(std::iter::from_fn(|| inbox.try_recv()));
        let mut batch = Batch::default();
        for (origin, payload) in messages.take(MAX_BATCH_SIZE) {
            if let Err(reason) = handle_submission(&validator, &mut batch, origin, &payload) {
                (validator.node().network).mute(origin, Channel::Submission, reason);
            }
            if batch.certificates.len() >= MAX_BATCH_SIZE {
                break;
            }
        }
        if !batch.certificates.is_empty() {
            insert_batch(&validator, batch).await;
        }
    }
}

/// Inserts a readiness statement, or adds the needed certificates to `batch`. Returns an error for
/// a message that no honest process sends.
fn handle_submission(
    validator: &Validator,
    batch: &mut Batch,
    origin: NodeId,
    payload: &[u8],
) -> Result<(), &'static str> {
    let node = validator.node();
    let collator = match node.members.get_role(origin) {
        Some(Role::Collator { index }) => Some(index),
        _ => None,
    };
    match decode(payload).map_err(|_| "malformed submission")? {
        Submission::Certificates(certificates) => {
            if certificates.len() > Submission::MAX_CERTIFICATES {
                return Err("too many certificates in one submission");
            }
            let shards =
                collator.map(|index| node.members.epoch.config.list_collator_shards(index));
            for certified in certificates {
                if !validator
                    .mempool
                    .lock()
                    .needs_certificate(&certified.header)
                {
                    continue;
                }
                if shards.is_some_and(|shards| !shards.contains(certified.header.shard)) {
                    return Err("certificate of another collator's shard");
                }
                if batch.hashes.insert(Hash::of_value("", &certified)) {
                    batch.certificates.push(certified);
                    batch.origins.push(origin);
                }
            }
        }
        Submission::Readiness(readiness) => {
            if !validator.mempool.lock().needs_readiness(&readiness) {
                return Ok(());
            }
            if collator != Some(readiness.collator)
                || validator.committees.verify_readiness(&readiness).is_err()
            {
                return Err("invalid readiness statement");
            }
            validator.mempool.lock().insert_readiness(readiness);
            validator.chain.notify_change();
        }
    }
    Ok(())
}

async fn receive_config_changes(validator: Arc<Validator>, mut inbox: Inbox) {
    let node = validator.node();
    while let Some((_, payload)) = inbox.recv().await {
        let Ok(signed) = decode::<Arc<SignedConfigChange>>(&payload) else {
            continue;
        };
        let chain = Arc::clone(&validator.chain);
        let verify = move || {
            let (node, state) = (&chain.node, chain.get_head().state);
            (signed.verify(&node.members.genesis, &node.members.epoch, &state.revisions))
                .map(|()| signed)
        };
        match node.runtime.compute(Priority::Background, verify).await {
            Ok(signed) => validator.mempool.lock().insert_config_change(signed),
            // A resubmission often arrives after the change has become final.
            Err(error) => tracing::debug!(%error, "configuration change refused"),
        }
    }
}

async fn insert_batch(validator: &Validator, batch: Batch) {
    let node = validator.node();
    // The check of the next proposal must not queue behind what any peer can submit.
    let mut valid = validator
        .select_valid_certificates(Priority::Critical, &batch.certificates)
        .await;
    for (certified, &origin) in batch.certificates.iter().zip(&batch.origins) {
        if !valid.contains(certified) {
            (node.network).mute(origin, Channel::Submission, "invalid shard certificate");
        }
    }
    let now_ms = node.runtime.now_ms();
    valid.retain(|certified| {
        (validator.mempool.lock()).insert_certificate(certified.clone(), now_ms)
    });
    // This validator will refuse proposals that omit them, so the leader must have them.
    forward_certificates(validator, valid.iter());
    validator.chain.notify_change();
}

/// After each final block, drops what is obsolete, and forwards the rest if the leader changed.
async fn prune_mempool(validator: Arc<Validator>) {
    let chain = &validator.chain;
    let mut head = chain.get_head();
    loop {
        {
            let mut mempool = validator.mempool.lock();
            mempool.prune(&head.state);
            let mut supplied_leader = validator.supplied_leader.lock();
            if chain.get_leader() != supplied_leader.0 {
                *supplied_leader = (chain.get_leader(), chain.node.monotonic_ms());
                forward_certificates(&validator, mempool.list_certificates());
            }
        }
        head = chain.wait_for_height(head.state.height + 1).await;
    }
}

fn forward_certificates<'a>(
    validator: &Validator,
    certificates: impl Iterator<Item = &'a CertifiedHeader>,
) {
    let leader = validator.chain.get_leader();
    if leader == validator.index {
        return;
    }
    let certificates: Vec<_> = certificates.cloned().collect();
    for submission in Submission::split_certificates(&certificates) {
        (validator.node()).send(leader, Channel::Submission, &submission);
    }
}
