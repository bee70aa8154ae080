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
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn failed_save_is_repeated() {
        let (sender, values) = watch::channel(0);
        let (attempt_sender, mut attempts) = mpsc::unbounded_channel();
        let save = move |value: &u32| {
            attempt_sender.send(*value)?;
            anyhow::ensure!(*value != 1, "the disk is full");
            Ok(())
        };
        tokio::spawn(save_changes(Runtime::for_tokio(1), values, save));
        sender.send_replace(1);
        assert_eq!([attempts.recv().await, attempts.recv().await], [Some(1); 2]);
        sender.send_replace(2);
        while attempts.recv().await.unwrap() != 2 {}
        // A saved value is not written again, while the sender lives or after it has ended.
        assert!(
            tokio::time::timeout(2 * RETRY_DELAY, attempts.recv())
                .await
                .is_err()
        );
        drop(sender);
        assert_eq!(attempts.recv().await, None);
    }
}
