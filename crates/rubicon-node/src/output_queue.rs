//! Output that never blocks its caller, although a full pipe or a stopped terminal blocks every write.

use std::{
    io::{self, Write},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

const MAX_QUEUED_BYTES: usize = 4 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// Lines that wait for a thread that writes them. Those beyond 4 MiB are dropped and counted.
#[derive(Default)]
pub struct OutputQueue {
    state: Mutex<QueueState>,
    line_queued: Condvar,
    lines_written: Condvar,
}

#[derive(Default)]
struct QueueState {
    lines: Vec<Vec<u8>>,
    /// Includes the lines that are being written.
    unwritten_bytes: usize,
    dropped_count: u64,
}

impl OutputQueue {
    /// Starts a thread that writes to `output` until the process ends. Once a write succeeds after
    /// lines were dropped, it calls `report_dropped` with their count.
    pub fn start(
        mut output: impl Write + Send + 'static,
        report_dropped: impl Fn(u64) + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let thread_queue = queue.clone();
        thread::Builder::new()
            .name("output".to_owned())
            .spawn(move || thread_queue.run_writer(&mut output, &report_dropped))?;
        Ok(queue)
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Queues `line`, which includes its newline, or drops it if the queue is full.
    pub fn push_line(&self, line: impl Into<Vec<u8>>) {
        let (line, mut state) = (line.into(), self.lock_state());
        if state.unwritten_bytes + line.len() > MAX_QUEUED_BYTES {
            state.dropped_count += 1;
            return;
        }
        state.unwritten_bytes += line.len();
        state.lines.push(line);
        drop(state);
        self.line_queued.notify_one();
    }

    /// The number of lines that were dropped, or whose write failed.
    pub fn count_dropped_lines(&self) -> u64 {
        self.lock_state().dropped_count
    }

    /// Waits up to 1 s until every line is written. Returns whether that happened.
    pub fn wait_until_written(&self) -> bool {
        let has_lines = |state: &mut QueueState| state.unwritten_bytes > 0;
        (self.lines_written)
            .wait_timeout_while(self.lock_state(), FLUSH_TIMEOUT, has_lines)
            .is_ok_and(|(_, result)| !result.timed_out())
    }

    fn run_writer(&self, output: &mut impl Write, report_dropped: &impl Fn(u64)) {
        let mut reported_count = 0;
        loop {
            let state =
                (self.line_queued).wait_while(self.lock_state(), |state| state.lines.is_empty());
            let lines = std::mem::take(&mut state.unwrap_or_else(PoisonError::into_inner).lines);
            // One write per line keeps the lines of processes that share a pipe whole.
            let failed_count = (lines.iter())
                .filter(|line| output.write_all(line).is_err())
                .count();
            let mut state = self.lock_state();
            state.unwritten_bytes -= lines.iter().map(Vec::len).sum::<usize>();
            state.dropped_count += failed_count as u64;
            // The report is a line too, so it needs room in the queue and a working output.
            let (dropped_count, can_report) = (
                state.dropped_count,
                failed_count == 0 && state.unwritten_bytes < MAX_QUEUED_BYTES / 2,
            );
            drop(state);
            if can_report && dropped_count > reported_count {
                report_dropped(dropped_count - reported_count);
                reported_count = dropped_count;
            }
            self.lines_written.notify_all();
        }
    }
}

/// Each write is one line.
impl Write for &OutputQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader},
        sync::mpsc,
    };

    use super::*;

    #[test]
    fn full_pipe_drops_the_newest_lines_and_reports_their_count() {
        const LINE_BYTES: usize = 1024;
        const LINE_COUNT: usize = 2 * MAX_QUEUED_BYTES / LINE_BYTES;
        let ((reader, writer), (sender, reports)) = (io::pipe().unwrap(), mpsc::channel());
        let queue = OutputQueue::start(writer, move |count| sender.send(count).unwrap()).unwrap();
        for index in 0..LINE_COUNT {
            queue.push_line(format!("{index:0width$}\n", width = LINE_BYTES - 1));
        }
        assert!(!queue.wait_until_written());
        let dropped_count = queue.count_dropped_lines();
        let kept_count = LINE_COUNT - dropped_count as usize;
        assert!((MAX_QUEUED_BYTES / LINE_BYTES..LINE_COUNT).contains(&kept_count));

        let lines = BufReader::new(reader).lines().take(kept_count);
        let indexes = Vec::from_iter(lines.map(|line| line.unwrap().parse::<usize>().unwrap()));
        assert!(indexes.starts_with(&Vec::from_iter(0..MAX_QUEUED_BYTES / LINE_BYTES)));
        let mut reported_count = 0;
        while reported_count < dropped_count {
            reported_count += reports.recv_timeout(Duration::from_secs(30)).unwrap();
        }
        assert_eq!(reported_count, dropped_count);
    }

    #[test]
    fn failed_write_is_counted() {
        let (_, writer) = io::pipe().unwrap();
        let queue = OutputQueue::start(writer, |_| panic!("the output is closed")).unwrap();
        queue.push_line("line\n");
        while !queue.wait_until_written() {}
        assert_eq!(queue.count_dropped_lines(), 1);
    }
}
