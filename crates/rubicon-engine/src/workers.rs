//! Runs the independent parts of a build on a thread pool, or inline without one.

use std::{
    marker::PhantomData,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering},
    },
};

use rayon::{Scope, ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// The threads that help the builds of one process.
///
/// A build uses only the threads that are idle, and runs the rest of its work itself. So a small
/// block never waits for a thread that a large block of another shard holds.
#[derive(Debug)]
pub struct SlotPool {
    /// `None` if builds run on their own thread only.
    helpers: Option<ThreadPool>,
    idle_count: AtomicUsize,
}

impl SlotPool {
    /// Creates a pool with which one build runs on up to `thread_count` threads, its own included.
    /// Each new thread calls `on_start` first.
    ///
    /// # Errors
    ///
    /// Fails if the operating system refuses a thread.
    pub fn new(thread_count: usize, on_start: fn()) -> Result<Self, ThreadPoolBuildError> {
        let helper_count = thread_count.saturating_sub(1);
        let builder = ThreadPoolBuilder::new()
            .num_threads(helper_count)
            .start_handler(move |_| on_start())
            .thread_name(|_| "slots".into());
        Ok(Self {
            helpers: (helper_count > 0).then(|| builder.build()).transpose()?,
            idle_count: AtomicUsize::new(helper_count),
        })
    }

    fn claim_helper(&self) -> Option<HelperClaim<'_>> {
        self.idle_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| {
                count.checked_sub(1)
            })
            .ok()
            .map(|_| HelperClaim(self))
    }
}

/// The right to run one job on the pool without queueing.
struct HelperClaim<'a>(&'a SlotPool);

impl Drop for HelperClaim<'_> {
    fn drop(&mut self) {
        self.0.idle_count.fetch_add(1, Ordering::Relaxed);
    }
}

/// The threads of one build phase. The calling thread always takes part, because waking an idle
/// pool can take longer than a small block.
///
/// It is neither `Send` nor `Sync`, so that only the calling thread can wait for helpers. A rayon
/// thread that waits runs other jobs of its pool meanwhile, which can be a whole block of another shard.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Workers<'a> {
    pool: Option<(&'a SlotPool, &'a ThreadPool)>,
    _not_send: PhantomData<*const ()>,
}

impl<'a> Workers<'a> {
    /// Uses `pool` if it has several threads and `is_worthwhile`.
    pub fn new(pool: Option<&'a SlotPool>, is_worthwhile: bool) -> Self {
        let pool = pool.filter(|_| is_worthwhile);
        Self {
            pool: pool.and_then(|pool| Some((pool, pool.helpers.as_ref()?))),
            _not_send: PhantomData,
        }
    }

    pub fn thread_count(self) -> usize {
        self.pool
            .map_or(1, |(_, helpers)| helpers.current_num_threads() + 1)
    }

    /// Runs `first` on this thread and `second` beside it.
    pub fn join<A, B: Send>(
        self,
        first: impl FnOnce() -> A,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        let claimed = (self.pool).and_then(|(pool, helpers)| Some((pool.claim_helper()?, helpers)));
        let Some((claim, helpers)) = claimed else {
            return (first(), second());
        };
        let mut second_result = None;
        let first_result = helpers.in_place_scope(|scope| {
            scope.spawn(|_| {
                second_result = Some(second());
                drop(claim);
            });
            first()
        });
        (
            first_result,
            second_result.expect("the scope waits for its job"),
        )
    }

    /// Maps `tasks` through `run`. Tasks start in order, the first on this thread, and results keep
    /// that order.
    pub fn map<T: Send, R: Send>(self, tasks: Vec<T>, run: impl Fn(T) -> R + Sync) -> Vec<R> {
        let Some((pool, helpers)) = self.pool.filter(|_| tasks.len() > 1) else {
            return tasks.into_iter().map(run).collect();
        };
        let mut results: Vec<Option<R>> = tasks.iter().map(|_| None).collect();
        let queue = Mutex::new(tasks.into_iter().zip(&mut results));
        let run_task = |(task, result): (T, &mut Option<R>)| *result = Some(run(task));
        helpers.in_place_scope(|scope| drain_queue(pool, scope, &queue, &run_task));
        results
            .into_iter()
            .map(|result| result.expect("every task ran"))
            .collect()
    }
}

/// Runs tasks until `queue` is empty. Before each, it recruits up to two idle threads for the rest.
fn drain_queue<'scope, I: ExactSizeIterator + Send>(
    pool: &'scope SlotPool,
    scope: &Scope<'scope>,
    queue: &'scope Mutex<I>,
    run_task: &'scope (impl Fn(I::Item) + Sync),
) {
    let take_task = || {
        let mut queue = queue.lock().expect("no task runs under the lock");
        Some((queue.next()?, queue.len()))
    };
    while let Some((task, remaining_count)) = take_task() {
        for claim in std::iter::from_fn(|| pool.claim_helper()).take(remaining_count.min(2)) {
            scope.spawn(move |scope| {
                drain_queue(pool, scope, queue, run_task);
                drop(claim);
            });
        }
        run_task(task);
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread};

    use super::*;

    #[test]
    fn build_finishes_while_another_holds_every_helper() {
        let pool = SlotPool::new(4, || {}).unwrap();
        let workers = Workers::new(Some(&pool), true);
        let (all_started, may_finish) = (Barrier::new(5), Barrier::new(5));
        thread::scope(|scope| {
            scope.spawn(|| {
                Workers::new(Some(&pool), true).map(vec![(); 4], |()| {
                    all_started.wait();
                    may_finish.wait();
                })
            });
            all_started.wait();
            assert_eq!(workers.map(vec![1, 2, 3], |value| value * 2), [2, 4, 6]);
            assert_eq!(workers.join(|| 1, || 2), (1, 2));
            may_finish.wait();
        });
        assert_eq!(pool.idle_count.load(Ordering::Relaxed), 3);
    }

    #[test]
    fn first_task_runs_on_the_calling_thread() {
        let pool = SlotPool::new(4, || {}).unwrap();
        let thread_ids =
            Workers::new(Some(&pool), true).map(vec![(); 64], |()| thread::current().id());
        assert_eq!(thread_ids[0], thread::current().id());
    }
}
