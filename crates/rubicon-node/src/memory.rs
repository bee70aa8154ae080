//! Touches memory before a burst needs it.
//!
//! A host that backs a virtual machine's memory on first use can supply under 1 GiB/s, so a load
//! step that grows the processes stalls them for seconds (`journal/decisions/runtime/allocator.md`). The allocator
//! keeps what is freed here.

use std::{
    fs, process, thread,
    time::{Duration, Instant},
};

use sysinfo::System;

use crate::{NodeConfig, cgroup::measure_cgroup_usage, read_resident_bytes};

const CHUNK_BYTES: usize = 4 << 20;
/// The longest that growing may take, and so delay a first start.
const GROWTH_TIMEOUT: Duration = Duration::from_secs(25);
/// After a restart, recovery gets the host's pages first.
const RESTART_DELAY: Duration = Duration::from_secs(15);
const RESTART_CHUNK_INTERVAL: Duration = Duration::from_millis(100);

/// Grows the process to `min_resident_mib`: at once on its first start, and otherwise slowly.
pub(crate) fn reserve_memory(config: &NodeConfig) {
    let target_bytes = config.min_resident_mib.saturating_mul(1 << 20);
    if target_bytes == 0 {
        return;
    }
    if fs::read_dir(&config.data_directory).is_ok_and(|mut entries| entries.next().is_some()) {
        thread::spawn(move || {
            thread::sleep(RESTART_DELAY);
            grow_process(target_bytes, RESTART_CHUNK_INTERVAL);
        });
    } else {
        grow_process(target_bytes, Duration::ZERO);
    }
}

/// Returns the number of chunks that it touched.
fn grow_process(target_bytes: u64, chunk_interval: Duration) -> usize {
    let (mut system, mut chunks) = (System::new(), Vec::new());
    let deadline = Instant::now() + GROWTH_TIMEOUT;
    while Instant::now() < deadline
        && (chunks.len() as u64) < target_bytes / CHUNK_BYTES as u64
        && read_resident_bytes(process::id()).is_some_and(|bytes| bytes < target_bytes)
        && has_spare_memory(&mut system)
    {
        chunks.push(std::hint::black_box(vec![1u8; CHUNK_BYTES]));
        thread::sleep(chunk_interval);
    }
    chunks.len()
}

/// Whether over half of the machine's memory, and of each cgroup's limit, is unused.
fn has_spare_memory(system: &mut System) -> bool {
    measure_memory_usage(system) < 0.5
}

/// The used fraction of the machine's memory or of a cgroup's limit, whichever is higher.
pub(crate) fn measure_memory_usage(system: &mut System) -> f64 {
    system.refresh_memory();
    let machine_usage = 1.0 - system.available_memory() as f64 / system.total_memory() as f64;
    machine_usage.max(measure_cgroup_usage())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_stops_at_the_target() {
        let mut system = System::new();
        let resident_bytes = read_resident_bytes(process::id()).unwrap();
        assert_eq!(grow_process(resident_bytes / 2, Duration::ZERO), 0);
        let chunk_count = grow_process(resident_bytes + 8 * CHUNK_BYTES as u64, Duration::ZERO);
        let expected = if has_spare_memory(&mut system) {
            1..=9
        } else {
            0..=9
        };
        assert!(expected.contains(&chunk_count), "{chunk_count} chunks");
    }
}
