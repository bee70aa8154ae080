//! Lets a paying command report its state when it is asked to stop.

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// Runs `future`, and fails on SIGINT or SIGTERM. The handlers are installed before it starts.
pub async fn run_until_interrupted<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        biased;
        outcome = future => outcome,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}
