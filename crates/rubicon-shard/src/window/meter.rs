//! Estimates the work that a process can do per tick.
//!
//! *Busy time* is elapsed time, weighted by the share of the threads that have a job. The estimate is
//! completed work over busy time. It therefore falls when other load takes the cores, but not when
//! one long job leaves threads idle.

use rubicon_types::{MonotonicUs, TICK_MS};

/// The part of a tick that is granted. The rest drains what a late tick has left.
const TARGET_UTILIZATION: f64 = 0.95;
/// Below this utilization, the fixed costs of small jobs would distort a measurement.
const MIN_UTILIZATION: f64 = 0.5;
/// The time constant of the utilization, and the busy time that the nominal speed counts for.
const RESPONSE_TIME_US: f64 = 60_000.0;
/// The time constants with which measurements are forgotten, while new ones are taken and otherwise.
const BUSY_MEMORY_US: f64 = 2_000_000.0;
const IDLE_MEMORY_US: f64 = 15_000_000.0;

/// Call [`start_job`](Self::start_job) when a job is submitted and [`finish_job`](Self::finish_job) when
/// it ends, and [`advance_time`](Self::advance_time) several times per tick while a job is outstanding.
/// Times are monotonic.
pub struct Meter {
    thread_count: usize,
    nominal_work_per_us: f64,
    job_count: usize,
    updated_at_us: MonotonicUs,
    utilization: f64,
    /// Whether the estimate limits any block. It is then tested at any utilization.
    is_limiting: bool,
    work: f64,
    busy_us: f64,
}

impl Meter {
    /// Creates a meter whose first estimate is `nominal_work_per_ms` for all threads together.
    pub fn new(thread_count: usize, nominal_work_per_ms: u64) -> Self {
        Self {
            thread_count,
            nominal_work_per_us: nominal_work_per_ms as f64 / 1000.0,
            job_count: 0,
            updated_at_us: MonotonicUs::ZERO,
            utilization: 0.0,
            is_limiting: false,
            work: 0.0,
            busy_us: 0.0,
        }
    }

    /// The work that the process can do per tick.
    pub fn get_capacity(&self) -> u64 {
        let work = self.work + self.nominal_work_per_us * RESPONSE_TIME_US;
        let work_per_us = work / (self.busy_us + RESPONSE_TIME_US);
        (work_per_us * (TICK_MS * 1000) as f64 * TARGET_UTILIZATION) as u64
    }

    /// Sets whether the capacity limits any block.
    pub fn set_limiting(&mut self, is_limiting: bool) {
        self.is_limiting = is_limiting;
    }

    /// Records the submission of a job.
    pub fn start_job(&mut self, now_us: MonotonicUs) {
        self.advance_time(now_us);
        self.job_count += 1;
    }

    /// Records the end of a job that did `work`.
    pub fn finish_job(&mut self, now_us: MonotonicUs, work: u64) {
        self.advance_time(now_us);
        self.job_count -= 1;
        if self.is_measuring() {
            self.work += work as f64;
        }
    }

    /// Accounts for the time up to `now_us`.
    pub fn advance_time(&mut self, now_us: MonotonicUs) {
        let elapsed_us = now_us.saturating_sub(self.updated_at_us);
        self.updated_at_us += elapsed_us;
        // A process that made no call for a whole tick was suspended, which says nothing about its speed.
        let busy_fraction = match elapsed_us > TICK_MS * 1000 {
            true => 0.0,
            false => (self.job_count as f64 / self.thread_count as f64).min(1.0),
        };
        let compute_decay =
            |time_constant_us: f64| time_constant_us / (time_constant_us + elapsed_us as f64);
        self.utilization +=
            (busy_fraction - self.utilization) * (1.0 - compute_decay(RESPONSE_TIME_US));
        let (decay, busy_us) = match self.is_measuring() {
            true => (
                compute_decay(BUSY_MEMORY_US),
                elapsed_us as f64 * busy_fraction,
            ),
            false => (compute_decay(IDLE_MEMORY_US), 0.0),
        };
        self.work *= decay;
        self.busy_us = self.busy_us * decay + busy_us;
    }

    fn is_measuring(&self) -> bool {
        self.is_limiting || self.utilization > MIN_UTILIZATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THREAD_COUNT: usize = 4;
    /// The capacity of threads that do 1,000 work units per millisecond.
    const NOMINAL_CAPACITY: u64 = 2_280_000;

    fn create_meter() -> Meter {
        Meter::new(THREAD_COUNT, 4_000)
    }

    /// Runs `job_count` jobs at a time for `duration_ms`. Returns the capacity in percent of the nominal one.
    fn run_jobs(meter: &mut Meter, job_count: usize, work_per_ms: u64, duration_ms: u64) -> u64 {
        for _ in 0..duration_ms / 10 {
            let (start_us, end_us) = (meter.updated_at_us, meter.updated_at_us + 10_000);
            (0..job_count).for_each(|_| meter.start_job(start_us));
            meter.advance_time(end_us);
            (0..job_count).for_each(|_| meter.finish_job(end_us, 10 * work_per_ms));
        }
        (meter.get_capacity() * 100 + NOMINAL_CAPACITY / 2) / NOMINAL_CAPACITY
    }

    #[test]
    fn saturated_threads_correct_the_nominal_speed_within_a_tick() {
        assert!((25..35).contains(&run_jobs(&mut create_meter(), THREAD_COUNT, 250, TICK_MS)));
        assert!((185..=200).contains(&run_jobs(&mut create_meter(), THREAD_COUNT, 2_000, TICK_MS)));
    }

    #[test]
    fn one_slow_job_keeps_the_estimate() {
        let mut meter = create_meter();
        assert_eq!(run_jobs(&mut meter, 1, 0, 2_000), 100);
        assert_eq!(run_jobs(&mut meter, 3, 1_000, 10_000), 100);
        assert!(run_jobs(&mut meter, 1, 0, 2_000) >= 99);
    }

    #[test]
    fn suspension_keeps_the_estimate() {
        let mut meter = create_meter();
        (0..THREAD_COUNT).for_each(|_| meter.start_job(MonotonicUs::ZERO));
        meter.advance_time(MonotonicUs::from_origin(5_000_000));
        assert_eq!(meter.get_capacity(), NOMINAL_CAPACITY);
    }

    #[test]
    fn low_estimate_recovers_while_it_limits_blocks_and_while_idle() {
        for (is_limiting, job_count, duration_ms) in [(true, 1, 10_000), (false, 0, 120_000)] {
            let mut meter = create_meter();
            assert!(run_jobs(&mut meter, THREAD_COUNT, 100, 5_000) < 15);
            meter.set_limiting(is_limiting);
            assert!(run_jobs(&mut meter, job_count, 1_000, duration_ms) > 95);
        }
    }
}
