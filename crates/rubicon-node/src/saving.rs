//! Keeps the files that describe the members current, through failures of the disk.

use std::time::Duration;

use anyhow::Result;
use rubicon_runtime::Runtime;
use tokio::sync::watch;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Calls `save`, which may block, after each change of `values`, and repeats it with the newest value until it succeeds.
pub async fn save_changes<T: Clone + Send + Sync + 'static>(
    runtime: Runtime,
    mut values: watch::Receiver<T>,
    save: impl Fn(&T) -> Result<()> + Clone + Send + 'static,
) {
    while values.changed().await.is_ok() {
        for attempt_index in 0_u64.. {
            let (value, save) = (values.borrow_and_update().clone(), save.clone());
            let Err(error) = runtime.run_blocking(move || save(&value)).await else {
                break;
            };
            if attempt_index == 0 {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "the members are not saved for a restart"
                );
            }
            runtime.sleep(RETRY_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    #[tokio::test]
    async fn failed_save_is_repeated() {
        static ATTEMPT_COUNT: AtomicU32 = AtomicU32::new(0);
        let (sender, values) = watch::channel(());
        sender.send_replace(());
        drop(sender);
        let save = |(): &()| {
            anyhow::ensure!(
                ATTEMPT_COUNT.fetch_add(1, Ordering::Relaxed) > 0,
                "the disk is full"
            );
            Ok(())
        };
        save_changes(Runtime::for_tokio(1), values, save).await;
        assert_eq!(ATTEMPT_COUNT.load(Ordering::Relaxed), 2);
    }
}
