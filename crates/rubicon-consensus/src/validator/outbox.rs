//! Sends votes in order, each only once the records that it depends on are durable.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use rubicon_network::Channel;
use rubicon_store::{Store, StoreError};
use tokio::sync::mpsc;

use super::Validator;
use crate::message::ConsensusMessage;

/// Votes are dropped beyond this, which happens only while the disk is stalled.
const MAX_QUEUED_VOTES: usize = 256;

pub(super) enum Recipients {
    All,
    Validators(Vec<u16>),
}

struct Entry {
    sync: Option<BoxFuture<'static, Result<(), StoreError>>>,
    recipients: Recipients,
    message: ConsensusMessage,
}

pub(super) struct Outbox {
    store: Store,
    entries: mpsc::Sender<Entry>,
}

impl Outbox {
    pub fn start(validator: &Arc<Validator>) -> Self {
        let (entries, receiver) = mpsc::channel(MAX_QUEUED_VOTES);
        let task = send_entries(Arc::clone(validator), receiver);
        validator.node().runtime.spawn("master_outbox", task);
        let store = validator.store.clone();
        Self { store, entries }
    }

    /// Queues `message` behind the earlier ones and, if `needs_sync`, behind a sync of everything
    /// appended so far. Returns whether it was queued.
    pub fn enqueue(
        &self,
        recipients: Recipients,
        message: ConsensusMessage,
        needs_sync: bool,
    ) -> bool {
        let entry = Entry {
            sync: needs_sync.then(|| self.store.sync().boxed()),
            recipients,
            message,
        };
        self.entries.try_send(entry).is_ok()
    }
}

async fn send_entries(validator: Arc<Validator>, mut entries: mpsc::Receiver<Entry>) {
    let node = validator.node();
    while let Some(entry) = entries.recv().await {
        if let Some(sync) = entry.sync {
            let start_us = node.runtime.monotonic_us();
            if let Err(error) = sync.await {
                tracing::error!(%error, "log sync failed; this validator stops voting");
                return;
            }
            metrics::histogram!("rubicon_master_vote_sync_seconds")
                .record((node.runtime.monotonic_us() - start_us) as f64 / 1e6);
        }
        if validator.chain.is_halted() {
            return;
        }
        match (entry.recipients, entry.message) {
            (Recipients::All, ConsensusMessage::Proposal(vote, block)) => {
                validator.send_proposal(vote, &block);
            }
            (Recipients::All, message) => node.broadcast(Channel::Consensus, &message),
            (Recipients::Validators(validators), message) => {
                node.send_to_each(&validators, Channel::Consensus, &message);
            }
        }
    }
}
