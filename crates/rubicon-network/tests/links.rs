//! Point-to-point behaviour over the simulated fabric.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use rubicon_network::simulated::{Fabric, LinkConditions};
use rubicon_network::{Channel, MAX_CONTROL_MESSAGE_BYTES, Network, RequestError};
use rubicon_runtime::{Runtime, SimulatedContext, SimulatedProcess, simulate};
use rubicon_types::NodeId;

const CONTROL: Channel = Channel::Consensus;
const BULK: Channel = Channel::Batch;
const CLIENT: NodeId = NodeId(0);
const SERVER: NodeId = NodeId(1);
const SECOND: Duration = Duration::from_secs(1);

struct Node {
    process: SimulatedProcess,
    runtime: Runtime,
    network: Network,
}

/// Starts a node that echoes requests on `CONTROL`.
fn start_node(context: &SimulatedContext, fabric: &Fabric, id: NodeId) -> Node {
    let process = SimulatedProcess::start(context);
    let runtime = process.runtime();
    let network = fabric.start_node(&runtime, id);
    let mut requests = network.serve(CONTROL);
    runtime.spawn("echo", async move {
        while let Some((_, payload, responder)) = requests.recv().await {
            responder.respond(payload);
        }
    });
    Node {
        process,
        runtime,
        network,
    }
}

fn start_pair(context: &SimulatedContext) -> (Fabric, Node, Node) {
    let fabric = Fabric::new(3);
    let [client, server] = [CLIENT, SERVER].map(|id| start_node(context, &fabric, id));
    (fabric, client, server)
}

async fn request_echo(node: &Node, peer: NodeId) -> Result<Bytes, RequestError> {
    node.network
        .request(peer, CONTROL, "echo".into(), SECOND)
        .await
}

#[test]
fn simultaneous_dials_deliver_everything_in_order() {
    for seed in 0..20 {
        simulate(seed, |context| async move {
            let (fabric, client, server) = start_pair(&context);
            fabric.set_conditions(LinkConditions {
                loss_percent: 10,
                ..Default::default()
            });
            let mut inboxes = [&client, &server].map(|node| node.network.register(BULK));
            let create_payload = |index: usize| Bytes::from(vec![index as u8; index * index * 20]);
            for index in 0..100 {
                client.network.send(SERVER, BULK, create_payload(index));
                server.network.send(CLIENT, BULK, create_payload(index));
                client.runtime.sleep(Duration::from_micros(300)).await;
            }
            for (inbox, origin) in inboxes.iter_mut().zip([SERVER, CLIENT]) {
                for index in 0..100 {
                    assert!(inbox.recv().await == Some((origin, create_payload(index))));
                }
            }
        });
    }
}

#[test]
fn requests_report_each_failure() {
    simulate(1, |context| async move {
        let (_, client, server) = start_pair(&context);
        assert_eq!(request_echo(&client, CLIENT).await, Ok("echo".into()));
        assert_eq!(request_echo(&client, SERVER).await, Ok("echo".into()));
        assert_eq!(
            request_echo(&client, NodeId(2)).await,
            Err(RequestError::Unreachable)
        );
        assert_eq!(
            request_echo(&client, NodeId(9)).await,
            Err(RequestError::Unreachable)
        );
        assert!(!client.network.is_reachable(NodeId(2)));
        let unserved = client.network.request(SERVER, BULK, Bytes::new(), SECOND);
        assert_eq!(unserved.await, Err(RequestError::Refused));
        let length = MAX_CONTROL_MESSAGE_BYTES + 1;
        let oversized = client
            .network
            .request(SERVER, CONTROL, vec![0; length].into(), SECOND);
        assert_eq!(oversized.await, Err(RequestError::TooLarge(length)));
        server.process.set_paused(true);
        assert_eq!(
            request_echo(&client, SERVER).await,
            Err(RequestError::Timeout)
        );
    });
}

#[test]
fn link_reconnects_soon_after_a_restart() {
    simulate(1, |context| async move {
        let (fabric, client, server) = start_pair(&context);
        request_echo(&client, SERVER).await.unwrap();
        server.process.kill();
        for _ in 0..50 {
            assert_eq!(
                request_echo(&client, SERVER).await,
                Err(RequestError::Unreachable)
            );
        }
        let _server = start_node(&context, &fabric, SERVER);
        let restarted_at_ms = client.runtime.now_ms();
        request_echo(&client, SERVER).await.unwrap();
        assert!(client.runtime.now_ms() - restarted_at_ms <= 250);
        assert!(client.network.is_reachable(SERVER));
    });
}

#[test]
fn new_incarnation_replaces_a_half_open_connection() {
    simulate(1, |context| async move {
        let (fabric, client, server) = start_pair(&context);
        request_echo(&client, SERVER).await.unwrap();
        // As after a power loss, the old connection stays open and silent.
        server.process.set_paused(true);
        let server = start_node(&context, &fabric, SERVER);
        assert_eq!(request_echo(&server, CLIENT).await, Ok("echo".into()));
    });
}

#[test]
fn idle_link_is_silent_and_partition_is_detected_on_use() {
    simulate(1, |context| async move {
        let (fabric, client, server) = start_pair(&context);
        let mut inbox = server.network.register(CONTROL);
        request_echo(&client, SERVER).await.unwrap();
        let sent_bytes = [CLIENT, SERVER].map(|id| fabric.get_sent_bytes(id));
        client.runtime.sleep(60 * SECOND).await;
        assert_eq!(
            [CLIENT, SERVER].map(|id| fabric.get_sent_bytes(id)),
            sent_bytes
        );

        fabric.partition(&[SERVER]);
        client.network.send(SERVER, CONTROL, "stale".into());
        client.runtime.sleep(SECOND).await;
        assert!(!client.network.is_reachable(SERVER));
        client.runtime.sleep(5 * SECOND).await;
        client.network.send(SERVER, CONTROL, "expired".into());
        client.runtime.sleep(10 * SECOND).await;
        fabric.heal();
        client.network.send(SERVER, CONTROL, "fresh".into());
        client.runtime.sleep(SECOND).await;
        let received: Vec<_> = std::iter::from_fn(|| inbox.try_recv())
            .map(|item| item.1)
            .collect();
        assert!(!received.contains(&"expired".into()));
        assert_eq!(received.last(), Some(&"fresh".into()));
    });
}

#[test]
fn connect_checks_an_idle_connection() {
    simulate(1, |context| async move {
        let (fabric, client, _server) = start_pair(&context);
        request_echo(&client, SERVER).await.unwrap();
        for expected in [true, false] {
            client.runtime.sleep(60 * SECOND).await;
            client
                .network
                .connect(SERVER, rubicon_network::Lane::Control);
            client.runtime.sleep(SECOND).await;
            assert_eq!(client.network.is_reachable(SERVER), expected);
            fabric.partition(&[SERVER]);
        }
    });
}

#[test]
fn partition_hook_cuts_both_directions() {
    simulate(1, |context| async move {
        let (_, client, server) = start_pair(&context);
        request_echo(&client, SERVER).await.unwrap();
        server.network.set_partitioned(true);
        for _ in 0..8 {
            assert!(request_echo(&client, SERVER).await.is_err());
            assert!(request_echo(&server, CLIENT).await.is_err());
        }
        server.network.set_partitioned(false);
        assert!(request_echo(&client, SERVER).await.is_ok());
        assert!(request_echo(&server, CLIENT).await.is_ok());
    });
}

#[test]
fn control_overtakes_bulk_on_a_slow_uplink() {
    simulate(1, |context| async move {
        let (fabric, client, server) = start_pair(&context);
        fabric.set_uplink_rate(CLIENT, Some(2 << 20));
        let mut requests = client.network.serve(BULK);
        let mut response = Box::pin(server.network.request(
            CLIENT,
            BULK,
            Bytes::new(),
            60 * SECOND,
        ));
        let (_, _, responder) = requests.recv().await.unwrap();
        responder.respond(vec![0; 32 << 20].into());
        for _ in 0..10 {
            client.runtime.sleep(SECOND).await;
            let started_at_ms = client.runtime.now_ms();
            request_echo(&client, SERVER).await.unwrap();
            assert!(client.runtime.now_ms() - started_at_ms < 100);
        }
        assert_eq!((&mut response).now_or_never(), None);
        assert_eq!(response.await.unwrap().len(), 32 << 20);
    });
}

#[test]
fn flooding_origin_does_not_crowd_out_another() {
    simulate(1, |context| async move {
        let (fabric, client, server) = start_pair(&context);
        let other = start_node(&context, &fabric, NodeId(2));
        let mut inbox = server.network.register(CONTROL);
        for _ in 0..40 {
            client
                .network
                .send(SERVER, CONTROL, vec![0; 1 << 20].into());
            client.runtime.sleep(Duration::from_millis(10)).await;
        }
        other.network.send(SERVER, CONTROL, "vote".into());
        client.runtime.sleep(SECOND).await;
        let origins: Vec<_> = std::iter::from_fn(|| inbox.try_recv())
            .map(|item| item.0)
            .collect();
        assert_eq!(origins, [&[CLIENT, NodeId(2)][..], &[CLIENT; 7]].concat());
    });
}

#[test]
fn requests_to_a_paused_peer_wait_for_the_dial_timeout_only_once() {
    simulate(1, |context| async move {
        let (_fabric, client, server) = start_pair(&context);
        server.process.set_paused(true);
        for timeout in [4 * SECOND].into_iter().chain([SECOND; 10]) {
            let request = client
                .network
                .request(SERVER, CONTROL, Bytes::new(), timeout);
            assert_eq!(request.await, Err(RequestError::Unreachable));
            assert!(!client.network.is_reachable(SERVER));
        }
    });
}
