//! Corrects the clock against which lag is measured, which starts from the host's wall clock.

use std::{convert::Infallible, time::Duration};

use rubicon_runtime::Runtime;

use crate::Indexer;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// If a new head seems older than this, the validators are asked for theirs.
const MAX_HEAD_AGE_MS: u64 = 3000;

impl Indexer {
    /// Adjusts the clock of `runtime`, which must be the indexer's, whenever the replicas report a later master block.
    pub async fn correct_clock(&self, runtime: &Runtime) -> Infallible {
        let mut head_time_ms = None;
        loop {
            if let Some(proof) = self.0.history.get_state_proof()
                && head_time_ms < Some(proof.summary().time_ms)
            {
                let time_ms = proof.summary().time_ms;
                let is_advancing = head_time_ms.replace(time_ms).is_some();
                let mut reference_time_ms = runtime.read_wall_clock_us() / 1000;
                // Chain time itself can be behind the wall clock, which only a quorum can confirm.
                let requested_at_ms = runtime.now_ms();
                if is_advancing
                    && requested_at_ms.min(reference_time_ms) > time_ms + MAX_HEAD_AGE_MS
                    && let Some(state) = self.0.history.fetch_quorum_state().await
                {
                    let elapsed_ms = runtime.now_ms().saturating_sub(requested_at_ms);
                    reference_time_ms = reference_time_ms.min(state.time_ms + elapsed_ms);
                }
                let now_ms = runtime.now_ms();
                let corrected_ms =
                    compute_corrected_time_ms(now_ms, reference_time_ms, time_ms, is_advancing);
                runtime.adjust_clock((corrected_ms as i64 - now_ms as i64).saturating_mul(1000));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// No final block is in the future. A step back could hide lag, so it needs both an advancing chain
/// and `reference_time_ms`, the time of the wall clock or of a quorum's head, to be behind.
fn compute_corrected_time_ms(
    now_ms: u64,
    reference_time_ms: u64,
    head_time_ms: u64,
    is_advancing: bool,
) -> u64 {
    match is_advancing {
        true => now_ms.min(reference_time_ms).max(head_time_ms),
        false => now_ms.max(head_time_ms),
    }
}
