//! Runs the independent parts of a build on a thread pool, or inline without one.

use std::sync::Mutex;

use rayon::ThreadPool;

/// The threads of one build phase. The calling thread always takes part, because waking an idle
/// pool can take longer than a small block.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Workers<'a>(Option<&'a ThreadPool>);

impl<'a> Workers<'a> {
    /// Uses `pool` if it has several threads and `is_worthwhile`.
    pub fn new(pool: Option<&'a ThreadPool>, is_worthwhile: bool) -> Self {
        Self(pool.filter(|pool| is_worthwhile && pool.current_num_threads() > 1))
    }

    pub fn thread_count(self) -> usize {
        self.0.map_or(1, ThreadPool::current_num_threads)
    }

    /// Runs `first` on this thread and `second` beside it.
    pub fn join<A, B: Send>(
        self,
        first: impl FnOnce() -> A,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        let Some(pool) = self.0 else {
            return (first(), second());
        };
        let mut second_result = None;
        let first_result = pool.in_place_scope(|scope| {
            scope.spawn(|_| second_result = Some(second()));
            first()
        });
        (
            first_result,
            second_result.expect("the scope waits for its job"),
        )
    }

    /// Maps `tasks` through `run`. Tasks start in order, and results keep that order.
    pub fn map<T: Send, R: Send>(self, tasks: Vec<T>, run: impl Fn(T) -> R + Sync) -> Vec<R> {
        let Some(pool) = self.0.filter(|_| tasks.len() > 1) else {
            return tasks.into_iter().map(run).collect();
        };
        let mut results: Vec<Option<R>> = tasks.iter().map(|_| None).collect();
        let thread_count = self.thread_count().min(tasks.len());
        let queue = Mutex::new(tasks.into_iter().zip(&mut results));
        let take_task = || queue.lock().expect("no task runs under the lock").next();
        let run_tasks = || {
            while let Some((task, result)) = take_task() {
                *result = Some(run(task));
            }
        };
        pool.in_place_scope(|scope| {
            (1..thread_count).for_each(|_| scope.spawn(|_| run_tasks()));
            run_tasks();
        });
        results
            .into_iter()
            .map(|result| result.expect("every task ran"))
            .collect()
    }
}
