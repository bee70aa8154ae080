//! The layer of the metrics recorder that copies the samples of a few histograms.

use std::sync::Arc;

use metrics::{
    Counter, Gauge, Histogram, HistogramFn, Key, KeyName, Metadata, Recorder, SharedString, Unit,
};

use super::{CLOCK, lock_samples};

/// Passes everything to the recorder that it wraps.
pub(crate) struct ProfileRecorder<R>(pub R);

enum SampleKind {
    /// The time from a tick to the end of this step.
    Step(String),
    Sync,
}

struct CopyingHistogram {
    inner: Histogram,
    kind: SampleKind,
}

impl HistogramFn for CopyingHistogram {
    fn record(&self, duration_s: f64) {
        self.inner.record(duration_s);
        match (&self.kind, CLOCK.get()) {
            (SampleKind::Step(step), Some(clock)) => {
                let (now_ms, delay_ms) = (clock.now_ms(), (duration_s * 1e3).round() as u64);
                lock_samples().ticks.record_step(step, now_ms, delay_ms);
            }
            (SampleKind::Step(_), None) => {}
            (SampleKind::Sync, _) => {
                let mut samples = lock_samples();
                samples.sync_count += 1.0;
                samples.sync_s += duration_s;
            }
        }
    }
}

impl<R: Recorder> Recorder for ProfileRecorder<R> {
    fn describe_counter(&self, key: KeyName, unit: Option<Unit>, description: SharedString) {
        self.0.describe_counter(key, unit, description);
    }

    fn describe_gauge(&self, key: KeyName, unit: Option<Unit>, description: SharedString) {
        self.0.describe_gauge(key, unit, description);
    }

    fn describe_histogram(&self, key: KeyName, unit: Option<Unit>, description: SharedString) {
        self.0.describe_histogram(key, unit, description);
    }

    fn register_counter(&self, key: &Key, metadata: &Metadata<'_>) -> Counter {
        self.0.register_counter(key, metadata)
    }

    fn register_gauge(&self, key: &Key, metadata: &Metadata<'_>) -> Gauge {
        self.0.register_gauge(key, metadata)
    }

    fn register_histogram(&self, key: &Key, metadata: &Metadata<'_>) -> Histogram {
        let inner = self.0.register_histogram(key, metadata);
        let kind = match (key.name(), key.labels().next().map(|label| label.value())) {
            ("rubicon_tick_step_seconds", Some(step)) => SampleKind::Step(step.into()),
            ("rubicon_block_phase_seconds", Some(phase)) => {
                SampleKind::Step(format!("block_{phase}"))
            }
            ("rubicon_store_sync_seconds", _) => SampleKind::Sync,
            _ => return inner,
        };
        Histogram::from_arc(Arc::new(CopyingHistogram { inner, kind }))
    }
}
