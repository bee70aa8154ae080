//! Verifies submitted certificates in batches, fills the mempool, and keeps the leader supplied.

use std::{collections::BTreeSet, sync::Arc};

use futures::FutureExt;
use rubicon_master::{CertifiedHeader, Readiness};
use rubicon_network::{Channel, Inbox};
use rubicon_types::{Hash, SignedConfigChange, decode};

use super::Validator;
use crate::message::Submission;

/// Bounds the messages in a batch, and the certificates taken from one message.
const MAX_BATCH_SIZE: usize = 256;

#[derive(Default)]
struct Batch {
    certificates: Vec<CertifiedHeader>,
    readiness: Vec<Readiness>,
    /// The hashes of `certificates`, since every validator may forward the same one.
    hashes: BTreeSet<Hash>,
    /// Whether a process other than a validator contributed.
    needs_forwarding: bool,
}

pub(super) fn start_intake(validator: &Arc<Validator>) {
    let node = validator.node();
    let inbox = node.network.register(Channel::Submission);
    let runtime = &node.runtime;
    runtime.spawn(
        "master_intake",
        receive_submissions(Arc::clone(validator), inbox),
    );
    runtime.spawn("master_mempool", prune_mempool(Arc::clone(validator)));
}

async fn receive_submissions(validator: Arc<Validator>, mut inbox: Inbox) {
    while let Some(first_message) = inbox.recv().await {
        let queued_messages = std::iter::from_fn(|| inbox.recv().now_or_never().flatten());
        let mut batch = Batch::default();
        for (origin, payload) in [first_message]
            .into_iter()
            .chain(queued_messages.take(MAX_BATCH_SIZE))
        {
            batch.needs_forwarding |= validator.node().find_validator(origin).is_none();
            match decode(&payload) {
                Ok(Submission::Certificates(certificates)) => {
                    let mempool = validator.mempool.lock();
                    let needed = (certificates.into_iter().take(MAX_BATCH_SIZE)).filter(|entry| {
                        mempool.needs_certificate(&entry.header)
                            && batch.hashes.insert(Hash::of_value("", entry))
                    });
                    batch.certificates.extend(needed);
                }
                Ok(Submission::Readiness(readiness)) => batch.readiness.push(readiness),
                Ok(Submission::ConfigChange(signed)) => insert_config_change(&validator, signed),
                Err(error) => tracing::warn!(%origin, %error, "submission refused"),
            }
        }
        if !batch.certificates.is_empty() || !batch.readiness.is_empty() {
            insert_batch(&validator, batch).await;
        }
    }
}

fn insert_config_change(validator: &Validator, signed: Arc<SignedConfigChange>) {
    let (node, state) = (validator.node(), validator.chain.get_head().state);
    match signed.verify(&node.genesis, &node.epoch, &state.revisions) {
        Ok(()) => validator.mempool.lock().insert_config_change(signed),
        // A resubmission often arrives after the change has become final.
        Err(error) => tracing::debug!(%error, "configuration change refused"),
    }
}

async fn insert_batch(validator: &Validator, mut batch: Batch) {
    let node = validator.node();
    batch.certificates = validator
        .select_valid_certificates(&batch.certificates)
        .await;
    (batch.readiness).retain(|readiness| validator.committees.verify_readiness(readiness).is_ok());
    if batch.needs_forwarding {
        // This validator will refuse proposals that omit them, so the leader must have them.
        forward_certificates(validator, batch.certificates.iter());
    }
    let mut mempool = validator.mempool.lock();
    for certified in batch.certificates {
        mempool.insert_certificate(certified, node.runtime.now_ms());
    }
    for readiness in batch.readiness {
        mempool.insert_readiness(readiness);
    }
    drop(mempool);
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
    for chunk in certificates.chunks(MAX_BATCH_SIZE) {
        let submission = Submission::Certificates(chunk.to_vec());
        (validator.node()).send(leader, Channel::Submission, &submission);
    }
}
