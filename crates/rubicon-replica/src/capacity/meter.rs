//! Estimates how much work a process can execute per tick.

/// The estimate is at least this part of the first one.
const MIN_CAPACITY_DIVISOR: u64 = 32;
/// Above the first one, it is at most this much of the work of the last tick.
const MAX_STEP_PERCENT: u64 = 150;
/// The part of a tick that execution may take. The rest drains what a late shard has accumulated.
const TARGET_BUSY_MS: u64 = 450;
/// Builds that are outstanding for this much of a tick are about to lose the cadence.
const LATE_BUILD_MS: u64 = 500;
/// The estimate grows only while builds take less than this.
const FAST_BUILD_MS: u64 = 350;
const GROWTH_PERCENT: u64 = 105;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Job {
    Build,
    #[cfg(test)]
    Speculation,
}

/// Adds up the time during which at least one job is outstanding.
#[derive(Default)]
struct BusyTimer {
    job_count: usize,
    updated_at_ms: u64,
    busy_ms: u64,
}

impl BusyTimer {
    fn add_jobs(&mut self, count: isize, now_ms: u64) {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.updated_at_ms, now_ms);
        if self.job_count > 0 {
            self.busy_ms += elapsed_ms;
        }
        self.job_count = self.job_count.strict_add_signed(count);
    }

    fn take_busy_ms(&mut self, now_ms: u64) -> u64 {
        self.add_jobs(0, now_ms);
        std::mem::take(&mut self.busy_ms)
    }
}

/// Call `start_job` and `finish_job` around each job, and `finish_interval` once per tick, all with a
/// monotonic time.
pub(super) struct Meter {
    initial_capacity: u64,
    capacity: u64,
    builds: BusyTimer,
    all_jobs: BusyTimer,
    /// The work and busy time since the last interval whose builds were on time. A late build's work
    /// is known only when it ends, so one interval alone underestimates the throughput.
    built_work: u64,
    busy_ms: u64,
}

impl Meter {
    pub fn new(initial_capacity: u64) -> Self {
        Self {
            initial_capacity,
            capacity: initial_capacity,
            builds: BusyTimer::default(),
            all_jobs: BusyTimer::default(),
            built_work: 0,
            busy_ms: 0,
        }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    pub fn start_job(&mut self, job: Job, now_ms: u64) {
        self.add_jobs(job, 1, now_ms);
    }

    /// `built_work` is the work of the block that the job built, or 0.
    pub fn finish_job(&mut self, job: Job, built_work: u64, now_ms: u64) {
        self.add_jobs(job, -1, now_ms);
        self.built_work += built_work;
    }

    fn add_jobs(&mut self, job: Job, count: isize, now_ms: u64) {
        self.all_jobs.add_jobs(count, now_ms);
        if job == Job::Build {
            self.builds.add_jobs(count, now_ms);
        }
    }

    /// Only late builds lower the estimate. Otherwise cores may have been idle, so the measured
    /// throughput is just a lower bound.
    pub fn finish_interval(&mut self, now_ms: u64) {
        let build_ms = self.builds.take_busy_ms(now_ms);
        self.busy_ms += self.all_jobs.take_busy_ms(now_ms);
        let measured = self.built_work * TARGET_BUSY_MS / self.busy_ms.max(1);
        let capacity = match build_ms {
            LATE_BUILD_MS.. => measured,
            FAST_BUILD_MS.. => measured.max(self.capacity),
            _ => measured.max(self.capacity * GROWTH_PERCENT / 100),
        };
        self.capacity = capacity.clamp(
            self.initial_capacity / MIN_CAPACITY_DIVISOR,
            (self.initial_capacity).max(self.built_work * MAX_STEP_PERCENT / 100),
        );
        if build_ms < LATE_BUILD_MS {
            (self.built_work, self.busy_ms) = (0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use rubicon_types::TICK_MS;

    use super::*;

    const INITIAL_CAPACITY: u64 = 6_400_000;

    /// Runs one job at the start of `tick`, and ends that tick's interval.
    fn run_tick(meter: &mut Meter, tick: u64, job: Job, work: u64, duration_ms: u64) {
        meter.start_job(job, tick * TICK_MS);
        meter.finish_job(job, work, tick * TICK_MS + duration_ms);
        meter.finish_interval((tick + 1) * TICK_MS);
    }

    #[test]
    fn late_builds_set_the_capacity_to_their_throughput() {
        let mut meter = Meter::new(INITIAL_CAPACITY);
        meter.start_job(Job::Build, 0);
        meter.start_job(Job::Build, 0);
        meter.finish_job(Job::Build, 1_200_000, 500);
        meter.finish_interval(600);
        assert_eq!(meter.capacity(), 900_000);
        meter.finish_job(Job::Build, 3_600_000, 1_200);
        meter.finish_interval(1_200);
        assert_eq!(meter.capacity(), 1_800_000);
    }

    #[test]
    fn small_builds_and_long_speculation_keep_the_capacity() {
        let mut meter = Meter::new(INITIAL_CAPACITY);
        run_tick(&mut meter, 0, Job::Build, 1_000, 400);
        run_tick(&mut meter, 1, Job::Speculation, 0, 599);
        assert_eq!(meter.capacity(), INITIAL_CAPACITY);
    }

    #[test]
    fn capacity_exceeds_the_first_estimate_only_while_it_is_used() {
        let mut meter = Meter::new(INITIAL_CAPACITY);
        run_tick(&mut meter, 0, Job::Build, INITIAL_CAPACITY, 100);
        assert_eq!(meter.capacity(), INITIAL_CAPACITY * 3 / 2);
        run_tick(&mut meter, 1, Job::Build, 1_000, 1);
        assert_eq!(meter.capacity(), INITIAL_CAPACITY);
    }

    #[test]
    fn fast_blocks_restore_the_capacity_after_a_pause() {
        let mut meter = Meter::new(INITIAL_CAPACITY);
        run_tick(&mut meter, 0, Job::Build, 1_000, 599);
        let min_capacity = meter.capacity();
        assert_eq!(min_capacity, INITIAL_CAPACITY / MIN_CAPACITY_DIVISOR);
        run_tick(&mut meter, 1, Job::Build, min_capacity, 15);
        run_tick(&mut meter, 2, Job::Build, min_capacity, 15);
        assert_eq!(meter.capacity(), 30 * min_capacity);
    }
}
