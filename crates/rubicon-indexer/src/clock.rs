//! Corrects the clock against which lag is measured, which starts from the host's wall clock.

use std::{convert::Infallible, time::Duration};

use rubicon_runtime::Runtime;

use crate::Indexer;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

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
                let (now_ms, wall_time_ms) =
                    (runtime.now_ms(), runtime.read_wall_clock_us() / 1000);
                let corrected_ms =
                    compute_corrected_time_ms(now_ms, wall_time_ms, time_ms, is_advancing);
                runtime.adjust_clock((corrected_ms as i64 - now_ms as i64).saturating_mul(1000));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// No final block is in the future. A step back could hide lag, so it needs both an advancing chain
/// and the wall clock to be behind.
fn compute_corrected_time_ms(
    now_ms: u64,
    wall_time_ms: u64,
    head_time_ms: u64,
    is_advancing: bool,
) -> u64 {
    match is_advancing {
        true => now_ms.min(wall_time_ms).max(head_time_ms),
        false => now_ms.max(head_time_ms),
    }
}
