//! Confirms with validators that this process has the newest final block.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use rubicon_master::TIMING;
use rubicon_types::{TICK_MS, compute_quorum};
use tokio::sync::Mutex;

use crate::{chain::Chain, committed::CommittedChain};

/// How long to wait for one validator before asking all. Its later response still counts.
const SINGLE_TIMEOUT: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// One validator cannot confirm an older head, since it may have been cut off with this process.
const MAX_HEAD_AGE_MS: u64 = TICK_MS + 100;

/// Lets concurrent readers share one round of requests.
#[derive(Default)]
pub(crate) struct Refresher {
    started_round_count: AtomicU64,
    /// The number, from 1, of the last round that succeeded.
    confirmed_round: Mutex<u64>,
}

impl Refresher {
    /// Returns once a round that started after this call has brought `chain` up to date.
    pub async fn refresh_chain(&self, chain: &Arc<Chain>) {
        let earlier_count = self.started_round_count.load(Ordering::SeqCst);
        let mut confirmed_round = self.confirmed_round.lock().await;
        while *confirmed_round <= earlier_count {
            let round = self.started_round_count.fetch_add(1, Ordering::SeqCst) + 1;
            match confirm_head(chain).await {
                true => *confirmed_round = round,
                false => chain.node.runtime.sleep(RETRY_DELAY).await,
            }
        }
    }
}

async fn confirm_head(chain: &Arc<Chain>) -> bool {
    let mut single = pin!(confirm_with_one(chain));
    let runtime = &chain.node.runtime;
    match runtime.timeout(SINGLE_TIMEOUT, &mut single).await {
        Some(is_confirmed) => is_confirmed || confirm_with_all(chain).await,
        None => tokio::select! {
            biased;
            true = single => true,
            is_confirmed = confirm_with_all(chain) => is_confirmed,
        },
    }
}

async fn confirm_with_one(chain: &Arc<Chain>) -> bool {
    chain
        .node
        .request_update(
            chain.node.select_peer(),
            Duration::from_millis(TIMING.min_response_timeout_ms),
        )
        .await
        && has_recent_head(chain)
}

pub(crate) fn has_recent_head(chain: &CommittedChain) -> bool {
    chain.runtime.now_ms() <= chain.get_head().state.time_ms + MAX_HEAD_AGE_MS
}

/// Whether so many validators confirm the head that every quorum includes one of them.
async fn confirm_with_all(chain: &Arc<Chain>) -> bool {
    let validator_count = chain.node.members.validator_nodes.len();
    let required_count = validator_count - compute_quorum(validator_count) + 1;
    let requests: FuturesUnordered<_> = (0..validator_count as u16)
        .map(|validator| {
            chain.node.request_update(
                validator,
                Duration::from_millis(TIMING.min_response_timeout_ms),
            )
        })
        .collect();
    let confirmations = requests.filter(|is_current| ready(*is_current));
    confirmations.take(required_count).count().await == required_count
}
