//! The cores of a simulated process.

use crate::{NOMINAL_WORK_PER_MS, Priority};

/// [`Priority::Service`] jobs queue for one in this many parts of the processor.
const SERVICE_SHARE_DIVISOR: u64 = 10;

/// The processor of a simulated process. The default is one core of nominal speed.
#[derive(Clone, Copy, Debug)]
pub struct SimulatedCpu {
    /// The number of jobs that run at once.
    pub core_count: usize,
    /// The work units that one core does per millisecond.
    pub work_per_ms: u64,
    /// The speed that the process assumes until it has measured `work_per_ms`.
    pub nominal_work_per_ms: u64,
}

impl Default for SimulatedCpu {
    fn default() -> Self {
        Self {
            core_count: 1,
            work_per_ms: NOMINAL_WORK_PER_MS,
            nominal_work_per_ms: NOMINAL_WORK_PER_MS,
        }
    }
}

/// Assigns jobs to cores in the order of submission, without preemption.
#[derive(Default)]
pub(crate) struct CoreSchedule {
    pub cpu: SimulatedCpu,
    busy_until_us: Vec<u64>,
    service_busy_until_us: u64,
}

impl CoreSchedule {
    /// Reserves the first free core for `work`, and returns the time from `now_us` until it is done.
    pub fn schedule_job(&mut self, now_us: u64, priority: Priority, work: u64) -> u64 {
        let duration_us = work * 1000 / self.cpu.work_per_ms;
        if priority == Priority::Service {
            self.service_busy_until_us = now_us.max(self.service_busy_until_us)
                + duration_us * SERVICE_SHARE_DIVISOR / self.cpu.core_count as u64;
            return self.service_busy_until_us - now_us;
        }
        self.busy_until_us.resize(self.cpu.core_count, 0);
        let end_us = (self.busy_until_us.iter_mut().min()).expect("core_count is at least 1");
        *end_us = now_us.max(*end_us) + duration_us;
        *end_us - now_us
    }
}
