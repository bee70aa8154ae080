//! The Poisson arrival process of one sender shard.
//!
//! Splitting a Poisson process by the sender's shard gives independent Poisson processes, so each
//! shard draws its own arrivals and no generator has to draw those of other shards.

use std::sync::Arc;

use rand::RngExt;
use rand_distr::Exp1;

use super::Random;
use crate::timeline::Timeline;

/// A scheduled submission.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Arrival {
    /// Microseconds from the first phase's start.
    pub time_us: u64,
    pub class_index: usize,
}

/// Yields a shard's arrivals in time order, following ramps by thinning.
pub(crate) struct Arrivals {
    timeline: Arc<Timeline>,
    /// By class index, the probability that the sender is in this shard.
    class_shares: Vec<f64>,
    random: Random,
    phase_index: usize,
    time_s: f64,
}

impl Arrivals {
    pub fn new(timeline: Arc<Timeline>, class_shares: Vec<f64>, random: Random) -> Self {
        Self {
            timeline,
            class_shares,
            random,
            phase_index: 0,
            time_s: 0.0,
        }
    }

    fn sum_rates(&self, class_rates: &[f64]) -> f64 {
        let pairs = class_rates.iter().zip(&self.class_shares);
        pairs.map(|(rate, share)| rate * share).sum()
    }
}

impl Iterator for Arrivals {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        loop {
            let phase = self.timeline.phases.get(self.phase_index)?;
            let peak_rate =
                (self.sum_rates(&phase.initial_rates)).max(self.sum_rates(&phase.target_rates));
            self.time_s += self.random.sample::<f64, _>(Exp1) / peak_rate;
            if peak_rate == 0.0 || self.time_s >= phase.end_s {
                self.time_s = phase.end_s;
                self.phase_index += 1;
                continue;
            }
            let mut remainder = self.random.random::<f64>() * peak_rate;
            for (class_index, share) in self.class_shares.iter().enumerate() {
                remainder -= share * phase.get_rate(class_index, self.time_s);
                if remainder < 0.0 {
                    let time_us = (self.time_s * 1e6) as u64;
                    return Some(Arrival {
                        time_us,
                        class_index,
                    });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::create_random;
    use crate::workload::tests::{UNIFORM, parse_class};

    #[test]
    fn arrivals_follow_each_class_through_ramps_and_idle_phases() {
        let workload = parse_class(&format!(
            "{UNIFORM}[[class]]\nname = 'other'\n{UNIFORM}\
             [[phase]]\nname = 'shift'\nduration_s = 20\nramp_s = 10\nrate = 8000\nweights = {{ other = 3 }}\n\
             [[phase]]\nname = 'idle'\nduration_s = 5\nrate = 0\nweights = {{}}"
        ))
        .unwrap();
        let timeline = Arc::new(Timeline::new(&workload));
        let mut counts = [[0.0_f64; 2]; 7];
        for arrival in Arrivals::new(timeline, vec![1.0, 0.5], create_random(1, "test", 0)) {
            counts[(arrival.time_us / 5_000_000) as usize][arrival.class_index] += 1.0;
        }
        let expected: [[f64; 2]; 7] = [
            [1e4, 0.0],
            [1e4, 0.0],
            [7500.0, 5e3],
            [2500.0, 15e3],
            [0.0, 2e4],
            [0.0, 2e4],
            [0.0, 0.0],
        ];
        for (count, expected) in counts.as_flattened().iter().zip(expected.as_flattened()) {
            assert!(
                (count - expected).abs() <= 4.0 * expected.sqrt(),
                "{counts:?}"
            );
        }
    }
}
