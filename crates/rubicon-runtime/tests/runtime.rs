//! Behaviour of the production and simulated runtimes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rubicon_runtime::{Priority, Runtime, SimulatedCpu, SimulatedProcess, simulate};

const SECOND: Duration = Duration::from_secs(1);

/// Starts a counter from a parent task that ends immediately.
fn spawn_counter(runtime: &Runtime) -> Arc<AtomicU64> {
    let counter = Arc::new(AtomicU64::new(0));
    let (task_runtime, task_counter) = (runtime.clone(), counter.clone());
    runtime.spawn("parent", async move {
        task_runtime.clone().spawn("counter", async move {
            loop {
                task_runtime.sleep(Duration::from_millis(95)).await;
                task_counter.fetch_add(1, Ordering::Relaxed);
            }
        });
    });
    counter
}

#[test]
fn pause_and_kill_affect_only_their_process() {
    simulate(1, |context| async move {
        let observer = SimulatedProcess::start(&context).runtime();
        let process = SimulatedProcess::start(&context);
        let counter = spawn_counter(&process.runtime());
        observer.sleep(SECOND).await;
        assert_eq!(counter.load(Ordering::Relaxed), 10);
        process.set_paused(true);
        observer.sleep(SECOND).await;
        assert_eq!(counter.load(Ordering::Relaxed), 10);
        process.set_paused(false);
        observer.sleep(SECOND).await;
        assert_eq!(counter.load(Ordering::Relaxed), 21);
        process.kill();
        observer.sleep(SECOND).await;
        assert_eq!(counter.load(Ordering::Relaxed), 21);
        assert_eq!(Arc::strong_count(&counter), 1, "tasks are dropped");
    });
}

#[test]
fn sleep_until_follows_the_chain_clock_and_ignores_the_wall_clock() {
    simulate(1, |context| async move {
        let observer = SimulatedProcess::start(&context).runtime();
        let process = SimulatedProcess::start(&context);
        process.set_clock_offset_ms(86_400_000);
        process.runtime().adjust_clock(-300_000);
        let deadline_ms = observer.now_ms() + 1000;
        process.runtime().sleep_until_ms(deadline_ms).await;
        assert_eq!(observer.now_ms(), deadline_ms + 300);
    });
}

#[test]
fn seed_determines_the_execution() {
    let run_seed = |seed| {
        simulate(seed, |context| async move {
            let runtime = SimulatedProcess::start(&context).runtime();
            runtime.compute(Priority::Critical, || ()).await;
            (runtime.now_us(), runtime.random_u64())
        })
    };
    assert_eq!(run_seed(1), run_seed(1));
    assert_ne!(run_seed(1), run_seed(2));
}

#[test]
fn simulated_jobs_take_time_by_their_work_and_queue_for_cores() {
    simulate(1, |context| async move {
        let process = SimulatedProcess::start(&context);
        process.set_cpu(SimulatedCpu {
            core_count: 2,
            work_per_ms: 10,
            ..SimulatedCpu::default()
        });
        let runtime = &process.runtime();
        let jobs = [3_000, 1_000, 500].map(|work| async move {
            runtime
                .compute_work(Priority::Critical, move || ((), work), drop)
                .await;
            runtime.monotonic_ms().since_origin()
        });
        assert_eq!(futures::future::join_all(jobs).await, [300, 100, 150]);
    });
}

#[tokio::test]
async fn critical_work_does_not_wait_for_background_work() {
    let runtime = Runtime::for_tokio(1);
    let (sender, receiver) = std::sync::mpsc::channel();
    let background = runtime.compute(Priority::Background, move || receiver.recv().unwrap());
    let critical = runtime.compute(Priority::Critical, move || sender.send(7).unwrap());
    critical.await;
    assert_eq!(background.await, 7);
    let never = runtime.timeout(Duration::from_millis(1), std::future::pending::<()>());
    assert_eq!(never.await, None);
}

#[test]
fn watch_receivers_wake_in_a_reproducible_order() {
    let record_order = || {
        simulate(1, |context| async move {
            let runtime = SimulatedProcess::start(&context).runtime();
            let (sender, receiver) = tokio::sync::watch::channel(());
            let (order_sender, order) = std::sync::mpsc::channel();
            for index in 0..20 {
                let (mut receiver, order_sender) = (receiver.clone(), order_sender.clone());
                runtime.spawn("receiver", async move {
                    receiver.changed().await.unwrap();
                    order_sender.send(index).unwrap();
                });
            }
            runtime.sleep(SECOND).await;
            sender.send(()).unwrap();
            runtime.sleep(SECOND).await;
            order.try_iter().collect::<Vec<_>>()
        })
    };
    assert_eq!(record_order().len(), 20);
    assert_eq!(record_order(), record_order());
}

#[test]
fn cancelling_a_scope_drops_only_its_tasks() {
    simulate(1, |context| async move {
        let runtime = SimulatedProcess::start(&context).runtime();
        let (scoped_runtime, scope) = runtime.create_scope();
        let start_task = |runtime: &rubicon_runtime::Runtime| {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let timer = runtime.sleep(Duration::from_secs(2));
            runtime.spawn("test", async move {
                timer.await;
                sender.send(()).unwrap();
            });
            receiver
        };
        let (unscoped, running) = (start_task(&runtime), start_task(&scoped_runtime));
        runtime.sleep(Duration::from_secs(1)).await;
        scope.cancel_tasks();
        assert!(running.await.is_err());
        assert!(start_task(&scoped_runtime).await.is_err());
        assert!(unscoped.await.is_ok());
    });
}
