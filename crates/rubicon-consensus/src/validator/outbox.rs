//! Sends votes in order, each only once the records that it depends on are durable.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use rubicon_store::{Store, StoreError};
use tokio::sync::mpsc;

use crate::{
    chain::Chain,
    message::{CONSENSUS_CHANNEL, ConsensusMessage},
};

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
    pub fn start(chain: &Arc<Chain>, store: Store) -> Self {
        let (entries, receiver) = mpsc::channel(MAX_QUEUED_VOTES);
        let task = send_entries(Arc::clone(chain), receiver);
        chain.node.runtime.spawn("master_outbox", task);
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

async fn send_entries(chain: Arc<Chain>, mut entries: mpsc::Receiver<Entry>) {
    while let Some(entry) = entries.recv().await {
        if let Some(sync) = entry.sync
            && let Err(error) = sync.await
        {
            tracing::error!(%error, "log sync failed; this validator stops voting");
            return;
        }
        if chain.is_halted() {
            return;
        }
        match entry.recipients {
            Recipients::All => chain.node.broadcast(CONSENSUS_CHANNEL, &entry.message),
            Recipients::Validators(validators) => {
                for validator in validators {
                    chain
                        .node
                        .send(validator, CONSENSUS_CHANNEL, &entry.message);
                }
            }
        }
    }
}
