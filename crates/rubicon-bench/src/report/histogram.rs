//! A histogram that can be stored in a partial report and merged.

use serde::{Deserialize, Serialize};

/// Values with three significant digits, exact below 2,048.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Histogram(hdrhistogram::Histogram<u64>);

/// Larger values are recorded as this one.
const MAX_VALUE: u64 = 1 << 40;

/// Percentiles in milliseconds. `None` is infinite, or means that there were no samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Percentiles {
    /// The median.
    pub p50: Option<u64>,
    /// The 99th percentile.
    pub p99: Option<u64>,
    /// The 99.9th percentile.
    pub p999: Option<u64>,
    /// The maximum.
    pub max: Option<u64>,
}

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(3).expect("3 significant digits are valid"))
    }
}

impl Histogram {
    pub fn record(&mut self, value: u64) {
        self.record_many(value, 1);
    }

    fn record_many(&mut self, value: u64, count: u64) {
        (self.0.record_n(value.min(MAX_VALUE), count))
            .expect("the histogram resizes up to MAX_VALUE");
    }

    pub fn merge(&mut self, other: &Self) {
        for (value, count) in other.list_buckets() {
            self.record_many(value, count);
        }
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns the nearest-rank quantile of `sample_count` samples, of which those that were never
    /// recorded are infinite. `per_mille` is the quantile times 1,000.
    pub fn find_quantile(&self, per_mille: u64, sample_count: u64) -> Option<u64> {
        let rank = (sample_count * per_mille).div_ceil(1000);
        let mut cumulative_count = 0;
        self.list_buckets().find_map(|(value, count)| {
            cumulative_count += count;
            (cumulative_count >= rank).then_some(value)
        })
    }

    /// Summarizes `sample_count` samples, of which those that were never recorded are infinite.
    pub fn summarize_with_missing(&self, sample_count: u64) -> Percentiles {
        let [p50, p99, p999, max] =
            [500, 990, 999, 1000].map(|per_mille| self.find_quantile(per_mille, sample_count));
        Percentiles {
            p50,
            p99,
            p999,
            max,
        }
    }

    pub fn summarize(&self) -> Percentiles {
        self.summarize_with_missing(self.get_count())
    }

    fn list_buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        (self.0.iter_recorded()).map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
    }
}

impl FromIterator<u64> for Histogram {
    fn from_iter<I: IntoIterator<Item = u64>>(values: I) -> Self {
        let mut histogram = Self::default();
        values.into_iter().for_each(|value| histogram.record(value));
        histogram
    }
}

impl From<Vec<(u64, u64)>> for Histogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        for (value, count) in buckets {
            histogram.record_many(value, count);
        }
        histogram
    }
}

impl From<Histogram> for Vec<(u64, u64)> {
    fn from(histogram: Histogram) -> Self {
        histogram.list_buckets().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_that_were_never_recorded_are_infinite() {
        let histogram: Histogram = (1..=995).collect();
        let expected = Percentiles {
            p50: Some(500),
            p99: Some(990),
            p999: None,
            max: None,
        };
        assert_eq!(histogram.summarize_with_missing(1000), expected);
        assert_eq!(Histogram::default().summarize(), Percentiles::default());
    }

    #[test]
    fn serialization_and_merging_keep_the_percentiles() {
        let whole: Histogram = (0..50_000).collect();
        let text = serde_json::to_string(&(0..20_000).collect::<Histogram>()).unwrap();
        let mut merged: Histogram = serde_json::from_str(&text).unwrap();
        merged.merge(&(20_000..50_000).collect());
        assert_eq!(merged.summarize(), whole.summarize());
    }
}
