//! Confirms with a validator that this process has the newest final block.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tokio::sync::Mutex;

use crate::{chain::Chain, follower::request_update};

/// How long to wait for the first validator. The wait doubles with each further one.
const FIRST_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TIMEOUT: Duration = Duration::from_millis(800);
const RETRY_DELAY: Duration = Duration::from_millis(5);

/// Lets concurrent readers share one round trip.
#[derive(Default)]
pub(crate) struct Refresher {
    /// The number of requests started.
    request_count: AtomicU64,
    /// The number and the validator of the last request that succeeded.
    last_success: Mutex<Option<(u64, u16)>>,
}

impl Refresher {
    /// Returns once a request that started after this call has brought `chain` up to date.
    pub async fn refresh_chain(&self, chain: &Arc<Chain>) {
        let earlier_count = self.request_count.load(Ordering::SeqCst);
        let mut last_success = self.last_success.lock().await;
        let mut validator = match *last_success {
            Some((number, _)) if number > earlier_count => return,
            Some((_, validator)) => validator,
            None => chain.node.select_peer(),
        };
        let mut timeout = FIRST_TIMEOUT;
        loop {
            let number = self.request_count.fetch_add(1, Ordering::SeqCst) + 1;
            if request_update(chain, validator, false, timeout).await {
                *last_success = Some((number, validator));
                return;
            }
            chain.node.runtime.sleep(RETRY_DELAY).await;
            (validator, timeout) = (chain.node.select_peer(), MAX_TIMEOUT.min(2 * timeout));
        }
    }
}
