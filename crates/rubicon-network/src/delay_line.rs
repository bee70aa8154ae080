//! The fault hook that delays what a process sends.

use std::time::Duration;

use rubicon_runtime::Runtime;
use rubicon_types::MonotonicUs;
use tokio::sync::mpsc;

/// Passes items on in order, each after the same delay. Dropping it loses none.
pub(crate) struct DelayLine<T> {
    pub(crate) delay: Duration,
    runtime: Runtime,
    sender: mpsc::UnboundedSender<(MonotonicUs, T)>,
}

impl<T: Send + 'static> DelayLine<T> {
    pub(crate) fn start(
        runtime: &Runtime,
        delay: Duration,
        release: impl Fn(T) + Send + 'static,
    ) -> Self {
        let (sender, mut receiver) = mpsc::unbounded_channel::<(MonotonicUs, T)>();
        let clock = runtime.clone();
        runtime.spawn("network_delay_line", async move {
            while let Some((due_at_us, item)) = receiver.recv().await {
                if let remaining_us @ 1.. = due_at_us.saturating_sub(clock.monotonic_us()) {
                    clock.sleep(Duration::from_micros(remaining_us)).await;
                }
                release(item);
            }
        });
        Self {
            delay,
            runtime: runtime.clone(),
            sender,
        }
    }

    pub(crate) fn push(&self, item: T) {
        let due_at_us = self.runtime.monotonic_us() + self.delay.as_micros() as u64;
        let _ = self.sender.send((due_at_us, item));
    }
}
