//! The relay tree with 150 recipients, a third of which fail.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rubicon_network::Channel;
use rubicon_network::simulated::Fabric;
use rubicon_runtime::{SimulatedProcess, simulate};
use rubicon_types::NodeId;

const BATCHES: Channel = Channel::Batch;
const RECIPIENT_COUNT: usize = 150;
const FAILED_COUNT: usize = 49;
const MESSAGE_COUNT: usize = 60;
const FAULT_MESSAGE_INDEX: usize = 30;
const MESSAGE_BYTES: usize = 20_000;

struct Measurement {
    /// Per message, the latency at each recipient that received it.
    latencies_ms: Vec<Vec<u64>>,
    origin_copy_count: f64,
}

fn measure_multicast(
    seed: u64,
    inject_fault: fn(&Fabric, NodeId, &SimulatedProcess),
) -> Measurement {
    simulate(seed, |context| async move {
        let fabric = Fabric::new(RECIPIENT_COUNT + 1);
        let runtime = SimulatedProcess::start(&context).runtime();
        let origin = fabric.start_node(&runtime, NodeId(0));
        let recipients: Vec<_> = (1..=RECIPIENT_COUNT as u16).map(NodeId).collect();
        let arrivals = Arc::new(Mutex::new(vec![Vec::new(); MESSAGE_COUNT]));
        let mut processes = Vec::new();
        for id in &recipients {
            let process = SimulatedProcess::start(&context);
            let mut inbox = fabric.start_node(&process.runtime(), *id).register(BATCHES);
            let (arrivals, clock) = (arrivals.clone(), runtime.clone());
            process.runtime().spawn("recipient", async move {
                while let Some((origin, payload)) = inbox.recv().await {
                    assert_eq!((origin, payload.len()), (NodeId(0), MESSAGE_BYTES));
                    arrivals.lock()[usize::from(payload[0])].push(clock.now_ms());
                }
            });
            processes.push((*id, process));
        }
        processes.sort_by_cached_key(|_| runtime.random_u64());
        let mut send_times_ms = Vec::new();
        for index in 0..MESSAGE_COUNT {
            if index == FAULT_MESSAGE_INDEX {
                processes[..FAILED_COUNT]
                    .iter()
                    .for_each(|(id, process)| inject_fault(&fabric, *id, process));
            }
            send_times_ms.push(runtime.now_ms());
            origin.multicast(
                &recipients,
                BATCHES,
                vec![index as u8; MESSAGE_BYTES].into(),
            );
            runtime.sleep(Duration::from_millis(120)).await;
        }
        runtime.sleep(Duration::from_secs(2)).await;
        let mut latencies_ms = arrivals.lock().clone();
        for (latencies_ms, sent_at_ms) in latencies_ms.iter_mut().zip(send_times_ms) {
            latencies_ms
                .iter_mut()
                .for_each(|time_ms| *time_ms -= sent_at_ms);
        }
        let sent_bytes = fabric.get_sent_bytes(NodeId(0));
        Measurement {
            latencies_ms,
            origin_copy_count: sent_bytes as f64 / (MESSAGE_COUNT * MESSAGE_BYTES) as f64,
        }
    })
}

/// Checks exactly-once delivery, and returns the sorted latencies after the fault.
fn check_delivery(name: &str, measurement: &Measurement, live_count: usize) -> Vec<u64> {
    let (before, after) = measurement.latencies_ms.split_at(FAULT_MESSAGE_INDEX);
    assert!(
        before
            .iter()
            .all(|latencies| latencies.len() == RECIPIENT_COUNT)
    );
    let counts: Vec<_> = after.iter().map(Vec::len).collect();
    assert!(
        counts.iter().all(|count| *count == live_count),
        "{counts:?}"
    );
    let mut latencies_ms = after.concat();
    latencies_ms.sort_unstable();
    let quantiles =
        [50, 90, 99, 100].map(|percent| latencies_ms[(latencies_ms.len() - 1) * percent / 100]);
    let copy_count = measurement.origin_copy_count;
    println!("{name}: p50, p90, p99, max = {quantiles:?} ms; origin sent {copy_count:.1} copies");
    assert!(copy_count < 14.0);
    latencies_ms
}

#[test]
fn origin_sends_one_copy_per_group() {
    let latencies_ms = check_delivery(
        "healthy",
        &measure_multicast(1, |_, _, _| {}),
        RECIPIENT_COUNT,
    );
    assert!(latencies_ms.iter().all(|latency_ms| *latency_ms <= 15));
}

#[test]
fn killed_relays_cost_no_timeout() {
    let measurement = measure_multicast(2, |_, _, process| process.kill());
    let latencies_ms = check_delivery("killed", &measurement, RECIPIENT_COUNT - FAILED_COUNT);
    assert!(latencies_ms.iter().all(|latency_ms| *latency_ms <= 30));
}

#[test]
fn silent_relays_are_bypassed_and_remembered() {
    let measurement = measure_multicast(3, |_, _, process| process.set_paused(true));
    let latencies_ms = check_delivery("silent", &measurement, RECIPIENT_COUNT - FAILED_COUNT);
    let delayed_count = latencies_ms
        .iter()
        .filter(|latency_ms| **latency_ms > 30)
        .count();
    assert!(
        delayed_count * 100 < latencies_ms.len() * 15,
        "{delayed_count} delayed"
    );
}

#[test]
fn relays_that_are_slow_but_within_the_timeout_are_avoided() {
    let measurement = measure_multicast(4, |fabric, id, _| {
        let conditions = rubicon_network::simulated::LinkConditions {
            latency: Duration::from_millis(55),
            ..Default::default()
        };
        fabric.set_link_conditions(NodeId(0), id, conditions);
    });
    let latencies_ms = check_delivery("slow", &measurement, RECIPIENT_COUNT);
    let delayed_count = latencies_ms
        .iter()
        .filter(|latency_ms| **latency_ms > 30)
        .count();
    // A random choice delays a third of the deliveries.
    assert!(
        delayed_count * 100 < latencies_ms.len() * 20,
        "{delayed_count} delayed"
    );
}

#[test]
fn send_delay_applies_until_it_is_cleared() {
    simulate(5, |context| async move {
        let runtime = SimulatedProcess::start(&context).runtime();
        let fabric = Fabric::new(2);
        let [sender, recipient] = [0, 1].map(|id| fabric.start_node(&runtime, NodeId(id)));
        let mut inbox = recipient.register(BATCHES);
        for delay_ms in [100, 0] {
            sender.set_send_delay(Duration::from_millis(delay_ms));
            let sent_at_ms = runtime.now_ms();
            sender.multicast(&[NodeId(1)], BATCHES, vec![1].into());
            inbox.recv().await.unwrap();
            assert!((delay_ms..delay_ms + 20).contains(&(runtime.now_ms() - sent_at_ms)));
        }
    });
}
