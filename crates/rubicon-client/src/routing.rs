//! Follows the final master state, which names each shard's owner.
//!
//! A collator may be Byzantine, so its summary is adopted only with a proof of finality. A paused
//! or partitioned server reports no error and no change. So several servers are watched at once,
//! the highest master height wins, and a silent or lagging source is replaced.

use std::{sync::Arc, time::Duration};

use rubicon_master::{FinalityVerifier, MasterState, StateProof};
use rubicon_types::{Genesis, decode};
use tokio::{
    sync::{Mutex, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    ClientError, get_unix_time_ms,
    proto::{MasterSummary, WatchRoutingRequest},
    server::{Backoff, Server},
};

const WATCHER_COUNT: usize = 4;
/// How long a source may send no higher master height.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LAG_BLOCKS: u64 = 16;
/// While the newest summary is older, sources are replaced, since all of them may withhold blocks.
const MAX_SUMMARY_AGE_MS: u64 = 5_000;
/// Several times the proof of a state with 64 shards that list all the accounts they may.
const MAX_SUMMARY_BYTES: usize = 8 << 20;
/// The pause after an invalid summary, which bounds the work that its source can cause.
const INVALID_SUMMARY_DELAY: Duration = Duration::from_secs(1);

/// The newest known master summary; `None` until a server has sent one.
pub type RoutingReceiver = watch::Receiver<Option<Arc<MasterSummary>>>;

/// Owns the watcher tasks, which end when it is dropped.
#[derive(Debug)]
pub(crate) struct Routing {
    pub receiver: RoutingReceiver,
    _watchers: JoinSet<()>,
}

impl Routing {
    /// Watches `sources`. Without `requires_proof`, they are trusted: a gateway verifies by itself.
    pub fn start(sources: &[Arc<Server>], genesis: &Arc<Genesis>, requires_proof: bool) -> Self {
        let (sender, receiver) = watch::channel(None);
        let publisher = Arc::new(Publisher {
            sender,
            genesis: genesis.clone(),
            verifier: requires_proof.then(|| FinalityVerifier::new(genesis)),
            adoption: Mutex::new(()),
        });
        let mut sources = sources.to_vec();
        rand::seq::SliceRandom::shuffle(&mut sources[..], &mut rand::rng());
        let mut watchers = JoinSet::new();
        for index in 0..WATCHER_COUNT.min(sources.len()) {
            let share = sources.iter().skip(index).step_by(WATCHER_COUNT).cloned();
            watchers.spawn(watch_sources(share.collect(), publisher.clone()));
        }
        Self {
            receiver,
            _watchers: watchers,
        }
    }
}

/// Checks the watchers' messages and publishes the newest.
struct Publisher {
    sender: watch::Sender<Option<Arc<MasterSummary>>>,
    genesis: Arc<Genesis>,
    /// `None` if the source is trusted.
    verifier: Option<FinalityVerifier>,
    /// Held during a check, so that each master height is verified once, not once per watcher.
    adoption: Mutex<()>,
}

impl Publisher {
    /// Publishes `message` if it is newer and valid. Returns the newest summary.
    async fn adopt_message(&self, message: MasterSummary) -> Result<Arc<MasterSummary>, String> {
        let _guard = self.adoption.lock().await;
        let newest = self.sender.borrow().clone();
        if let Some(newest) = newest.filter(|newest| newest.master_height >= message.master_height)
        {
            return Ok(newest);
        }
        let summary = Arc::new(match &self.verifier {
            Some(verifier) => self.verify_message(verifier, &message)?,
            None => message,
        });
        self.check_bounds(&summary)?;
        self.sender.send_replace(Some(summary.clone()));
        Ok(summary)
    }

    /// Derives the summary from the proof alone.
    fn verify_message(
        &self,
        verifier: &FinalityVerifier,
        message: &MasterSummary,
    ) -> Result<MasterSummary, String> {
        let state = match message.master_height {
            0 => Arc::new(MasterState::genesis(&self.genesis)),
            _ => decode::<StateProof>(&message.proof)
                .map_err(|error| error.to_string())?
                .verify_state(verifier)
                .map_err(|error| error.to_string())?,
        };
        if state.height != message.master_height {
            return Err(format!("the proof is for master height {}", state.height));
        }
        Ok(MasterSummary::from_state(&state, false))
    }

    /// Checks the values that are used as indexes.
    fn check_bounds(&self, summary: &MasterSummary) -> Result<(), String> {
        let (shard_count, collator_count) = (
            self.genesis.shards.len(),
            self.genesis.config.collators.len(),
        );
        let mut owners = summary.shards.iter().map(|shard| shard.owner as usize);
        if owners.len() != shard_count || owners.any(|owner| owner >= collator_count) {
            return Err(format!(
                "expected {shard_count} shards with owners below {collator_count}"
            ));
        }
        Ok(())
    }
}

async fn watch_sources(sources: Vec<Arc<Server>>, publisher: Arc<Publisher>) {
    let mut backoff = Backoff::default();
    // Each source's last failure, so that a lasting one is logged once.
    let mut failures = vec![None; sources.len()];
    for (index, source) in sources.iter().enumerate().cycle() {
        let failure = watch_source(source, &publisher).await.err();
        let failure = failure.map(|error| error.message);
        if let Some(reason) = failure.as_ref().filter(|_| failure != failures[index]) {
            tracing::warn!(url = source.url, reason, "cannot watch the master chain");
        }
        failures[index] = failure;
        backoff.wait().await;
    }
}

/// Returns when the source is silent, lags or sends an invalid summary, and fails if its call does.
async fn watch_source(source: &Server, publisher: &Publisher) -> Result<(), ClientError> {
    let mut stub = (source.get_call_stub()).max_decoding_message_size(MAX_SUMMARY_BYTES);
    let request = WatchRoutingRequest {
        proof_only: publisher.verifier.is_some(),
        ..WatchRoutingRequest::default()
    };
    let mut deadline = Instant::now() + SILENCE_TIMEOUT;
    let Ok(response) = timeout_at(deadline, stub.watch_routing(request)).await else {
        return Ok(());
    };
    let mut messages = response?.into_inner();
    let mut previous_height = None;
    while Instant::now() < deadline
        && let Some(message) = timeout_at(deadline, messages.message())
            .await
            .unwrap_or(Ok(None))?
    {
        let master_height = message.master_height;
        if Some(master_height) <= previous_height {
            continue;
        }
        let newest = match publisher.adopt_message(message).await {
            Ok(newest) => newest,
            Err(reason) => {
                tracing::warn!(
                    url = source.url,
                    master_height,
                    reason,
                    "master summary refused"
                );
                sleep(INVALID_SUMMARY_DELAY).await;
                break;
            }
        };
        // The first message is exempt, so that a stopped chain is polled once per silence timeout.
        let is_outdated = previous_height.is_some()
            && get_unix_time_ms().saturating_sub(newest.time_ms) > MAX_SUMMARY_AGE_MS;
        if is_outdated || newest.master_height - master_height > MAX_LAG_BLOCKS {
            break;
        }
        (previous_height, deadline) = (Some(master_height), Instant::now() + SILENCE_TIMEOUT);
    }
    Ok(())
}

/// Waits until the newest summary satisfies `condition`, and returns it.
pub(crate) async fn wait_for_summary(
    receiver: &mut RoutingReceiver,
    condition: impl Fn(&MasterSummary) -> bool,
) -> Arc<MasterSummary> {
    let summary = receiver
        .wait_for(|summary| summary.as_deref().is_some_and(&condition))
        .await
        .ok()
        .and_then(|summary| summary.clone());
    match summary {
        Some(summary) => summary,
        None => std::future::pending().await,
    }
}
