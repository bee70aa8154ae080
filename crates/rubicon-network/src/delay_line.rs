//! The fault hook that delays what a process sends.

use std::collections::BTreeMap;
use std::time::Duration;

use rubicon_runtime::Runtime;
use rubicon_types::MonotonicUs;
use tokio::sync::mpsc;

/// The delays of what a process sends to others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SendDelays {
    /// Applies to every recipient.
    pub common: Duration,
    /// Applies in addition, by the name of the recipient's site.
    pub by_site: BTreeMap<String, Duration>,
}

/// One [`DelayLine`] for each delay of a [`SendDelays`].
pub(crate) struct DelayLines<T> {
    pub(crate) delays: SendDelays,
    common: DelayLine<T>,
    by_site: BTreeMap<String, DelayLine<T>>,
}

impl<T: Send + 'static> DelayLines<T> {
    pub(crate) fn start(
        runtime: &Runtime,
        delays: SendDelays,
        release: impl Fn(T) + Clone + Send + 'static,
    ) -> Self {
        let start_line = |delay| DelayLine::start(runtime, delays.common + delay, release.clone());
        Self {
            common: start_line(Duration::ZERO),
            by_site: (delays.by_site.iter())
                .map(|(site, delay)| (site.clone(), start_line(*delay)))
                .collect(),
            delays,
        }
    }

    pub(crate) fn push(&self, site: &str, item: T) {
        self.by_site.get(site).unwrap_or(&self.common).push(item);
    }
}

/// Passes items on in order, each after the same delay. Dropping it loses none.
struct DelayLine<T> {
    delay: Duration,
    runtime: Runtime,
    sender: mpsc::UnboundedSender<(MonotonicUs, T)>,
}

impl<T: Send + 'static> DelayLine<T> {
    fn start(runtime: &Runtime, delay: Duration, release: impl Fn(T) + Send + 'static) -> Self {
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

    fn push(&self, item: T) {
        let due_at_us = self.runtime.monotonic_us() + self.delay.as_micros() as u64;
        let _ = self.sender.send((due_at_us, item));
    }
}
