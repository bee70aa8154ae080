//! A bounded sample of a class's earlier payments, from which duplicates are drawn.

use std::collections::VecDeque;

use rand::RngExt;
use rubicon_ledger::SignedPayment;

use super::Random;

const MIN_AGE_US: u64 = 1000;
const MAX_SAMPLE_COUNT: u64 = 4096;

/// Payments of the last `2 * ttl_s`, thinned evenly to at most [`MAX_SAMPLE_COUNT`].
pub(super) struct PaymentHistory {
    max_age_us: u64,
    /// Scheduled times with their payments, oldest first.
    samples: VecDeque<(u64, SignedPayment)>,
}

impl PaymentHistory {
    pub fn new(ttl_s: f64) -> Self {
        let max_age_us = ((2e6 * ttl_s.abs()) as u64).max(2 * MIN_AGE_US);
        Self {
            max_age_us,
            samples: VecDeque::new(),
        }
    }

    pub fn record(&mut self, time_us: u64, payment: &SignedPayment) {
        let spacing_us = self.max_age_us.div_ceil(MAX_SAMPLE_COUNT);
        if (self.samples.back()).is_none_or(|(newest_us, _)| time_us >= newest_us + spacing_us) {
            self.samples.push_back((time_us, payment.clone()));
        }
        while (self.samples.front())
            .is_some_and(|(oldest_us, _)| oldest_us + self.max_age_us < time_us)
        {
            self.samples.pop_front();
        }
    }

    /// Draws a payment whose age is log-uniform, so that copies race a payment that is pending,
    /// follow one that is final, and arrive after its expiry.
    pub fn draw(&self, time_us: u64, random: &mut Random) -> Option<SignedPayment> {
        let age_ratio = (self.max_age_us as f64 / MIN_AGE_US as f64).powf(random.random());
        let age_us = (MIN_AGE_US as f64 * age_ratio) as u64;
        let older_count =
            (self.samples).partition_point(|(sample_us, _)| sample_us + age_us <= time_us);
        let (sample_us, payment) = self.samples.get(older_count.saturating_sub(1))?;
        (sample_us + MIN_AGE_US <= time_us).then(|| payment.clone())
    }
}
