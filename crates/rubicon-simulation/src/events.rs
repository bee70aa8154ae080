//! Counts the nodes' log events, so that a test can prove that it reached a rare branch.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_consensus::STORED_BLOCK_LOG_TARGET;
use rubicon_runtime::Runtime;
use tracing::field::Field;
use tracing::subscriber::DefaultGuard;
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::{EnvFilter, Layer};

use crate::stored_blocks::StoredBlockLog;

/// The environment variable that enables log output, with a filter such as `info`.
const LOG_FILTER_VARIABLE: &str = "SIMULATION_LOG";

/// Occurrences by event name. A log event's name is its message, followed by its `outcome` and
/// `reason` fields if they are identifiers: `attempt abandoned no_certificate`.
pub type EventCounts = BTreeMap<String, u64>;

#[derive(Clone, Default)]
pub(crate) struct EventCounter(Arc<Mutex<EventCounts>>);

impl EventCounter {
    /// Captures this thread's log events until the guard is dropped.
    pub(crate) fn install(&self, runtime: &Runtime, stored_blocks: StoredBlockLog) -> DefaultGuard {
        let printer = EnvFilter::try_from_env(LOG_FILTER_VARIABLE)
            .ok()
            .map(|filter| {
                let layer =
                    tracing_subscriber::fmt::layer().with_timer(SimulatedTime(runtime.clone()));
                layer
                    .with_ansi(false)
                    .with_target(false)
                    .with_test_writer()
                    .with_filter(filter)
            });
        let counter = self.clone().with_filter(LevelFilter::INFO);
        let stored_blocks = stored_blocks
            .with_filter(Targets::new().with_target(STORED_BLOCK_LOG_TARGET, LevelFilter::TRACE));
        tracing::subscriber::set_default(
            tracing_subscriber::registry()
                .with(printer)
                .with(counter)
                .with(stored_blocks),
        )
    }

    pub(crate) fn count_event(&self, name: String) {
        *self.0.lock().entry(name).or_default() += 1;
    }

    pub(crate) fn get_counts(&self) -> EventCounts {
        self.0.lock().clone()
    }
}

impl<S: Subscriber> Layer<S> for EventCounter {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut name = EventName::default();
        event.record(&mut name);
        self.count_event(name.0.join(" "));
    }
}

#[derive(Default)]
struct EventName(Vec<String>);

impl tracing::field::Visit for EventName {
    fn record_str(&mut self, field: &Field, value: &str) {
        if matches!(field.name(), "outcome" | "reason") && !value.contains(' ') {
            self.0.push(value.to_owned());
        }
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if field.name() == "message" {
            self.0.insert(0, format!("{value:?}"));
        }
    }
}

struct SimulatedTime(Runtime);

impl FormatTime for SimulatedTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(
            writer,
            "{:8.3}",
            self.0.monotonic_us().since_origin() as f64 / 1e6
        )
    }
}
