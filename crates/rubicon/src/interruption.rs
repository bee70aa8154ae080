//! Lets a paying command report its state when it is asked to stop.

use anyhow::{Result, bail};
use tokio::{
    signal::unix::{SignalKind, signal},
    task::unconstrained,
};

/// Runs `future`, and fails on SIGINT or SIGTERM. The handlers are installed before it starts.
pub async fn run_until_interrupted<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        biased;
        outcome = future => outcome,
        // A busy `future` uses up the task's cooperative budget in every poll.
        _ = unconstrained(interrupt.recv()) => bail!("interrupted"),
        _ = unconstrained(terminate.recv()) => bail!("terminated"),
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use rustix::process::{Signal, getpid, kill_process};

    use super::*;

    #[tokio::test]
    async fn busy_future_is_interrupted() {
        let run_busy_loop = async {
            kill_process(getpid(), Signal::INT)?;
            let start_time = Instant::now();
            while start_time.elapsed() < Duration::from_secs(20) {
                tokio::task::consume_budget().await;
            }
            Ok(())
        };
        let error = run_until_interrupted(run_busy_loop).await.unwrap_err();
        assert_eq!(error.to_string(), "interrupted");
    }
}
