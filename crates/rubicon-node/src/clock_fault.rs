//! The fault hook on the wall clock. It is a file, so that a step survives a restart as a real one does.

use std::{path::Path, time::Duration};

use rubicon_runtime::Runtime;

const FILE_NAME: &str = "clock_offset_ms";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Offsets the wall clock by the number in the file next to `config_path`, now and as it changes.
pub(crate) fn watch_clock_offset(runtime: &Runtime, config_path: &Path) {
    let (task_runtime, path) = (runtime.clone(), config_path.with_file_name(FILE_NAME));
    apply_offset(runtime, &path);
    runtime.spawn("clock_fault", async move {
        loop {
            task_runtime.sleep(POLL_INTERVAL).await;
            apply_offset(&task_runtime, &path);
        }
    });
}

/// A missing file means no offset. One without a number, as during a write, changes nothing.
fn apply_offset(runtime: &Runtime, path: &Path) {
    if let Ok(offset_ms) = std::fs::read_to_string(path).map_or(Ok(0), |text| text.trim().parse()) {
        runtime.set_wall_clock_offset_ms(offset_ms);
    }
}
