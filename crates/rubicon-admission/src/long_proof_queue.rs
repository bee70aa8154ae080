//! Decides whose long absence proof takes the next step. Clients take turns.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use tokio::sync::{Mutex, MutexGuard, OwnedMutexGuard, Semaphore, SemaphorePermit};

/// The proofs that are partly built, and so in memory, at the same time.
const MAX_STARTED_PROOFS: usize = 4;

pub(crate) struct LongProofQueue {
    /// The lock of each client that has a started or waiting proof.
    clients: parking_lot::Mutex<BTreeMap<u32, Weak<Mutex<()>>>>,
    started_proofs: Semaphore,
    step_lock: Mutex<()>,
}

impl Default for LongProofQueue {
    fn default() -> Self {
        Self {
            clients: parking_lot::Mutex::default(),
            started_proofs: Semaphore::new(MAX_STARTED_PROOFS),
            step_lock: Mutex::default(),
        }
    }
}

impl LongProofQueue {
    /// Waits until a proof of `client_id` may start. Each client has one at a time.
    pub async fn acquire_proof_permit(
        &self,
        client_id: u32,
    ) -> (OwnedMutexGuard<()>, SemaphorePermit<'_>) {
        let guard = self.get_client_lock(client_id).lock_owned().await;
        let permit = self.started_proofs.acquire().await;
        (guard, permit.expect("the semaphore is never closed"))
    }

    /// Waits for the next step of a started proof, which lasts until the guard is dropped.
    pub async fn acquire_step_lock(&self) -> MutexGuard<'_, ()> {
        self.step_lock.lock().await
    }

    fn get_client_lock(&self, client_id: u32) -> Arc<Mutex<()>> {
        let mut clients = self.clients.lock();
        (clients.get(&client_id).and_then(Weak::upgrade)).unwrap_or_else(|| {
            clients.retain(|_, lock| lock.strong_count() > 0);
            let lock = Arc::default();
            clients.insert(client_id, Arc::downgrade(&lock));
            lock
        })
    }
}
