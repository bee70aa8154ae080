//! The enforcement of the channel table.

use std::time::Duration;

use bytes::Bytes;
use rubicon_network::simulated::Fabric;
use rubicon_network::{Channel, EpochScope, Inbox, MUTE_DURATION_MS, Network, RequestError};
use rubicon_runtime::{Runtime, SimulatedProcess, simulate};
use rubicon_types::{NodeEntry, NodeId, Role, SecretKey, ShardSet, Topology};

/// Enough for a multicast to use relays.
const VALIDATOR_COUNT: u16 = 20;
const GATEWAY: usize = VALIDATOR_COUNT as usize;
const SECOND: Duration = Duration::from_secs(1);

/// Runs `test` with the networks of the validators and one gateway.
fn run_test(test: impl AsyncFnOnce(Runtime, Vec<Network>)) {
    let validators = (0..VALIDATOR_COUNT).map(|validator| Role::Verifier {
        validator,
        shards: ShardSet::all(1),
        runs_consensus: true,
    });
    let create_entry = |role| {
        NodeEntry::new(
            String::new(),
            role,
            SecretKey::from_seed(&[0; 32]).public_key(),
        )
    };
    let topology = Topology::new(
        validators
            .chain([Role::Gateway])
            .map(create_entry)
            .collect(),
    );
    simulate(1, |context| async move {
        let runtime = SimulatedProcess::start(&context).runtime();
        let fabric = Fabric::for_topology(&topology);
        let networks = topology
            .iter()
            .map(|(id, _)| fabric.start_node(&runtime, id))
            .collect();
        test(runtime, networks).await;
    });
}

fn take_origins(inbox: &mut Inbox) -> Vec<u16> {
    std::iter::from_fn(|| Some(inbox.try_recv()?.0.0)).collect()
}

#[test]
fn messages_and_requests_from_the_wrong_role_are_dropped() {
    run_test(async |runtime, networks| {
        let mut inbox = networks[0].register(Channel::Consensus);
        let _requests = networks[0].serve(Channel::ShardData);
        let validators: Vec<_> = (0..VALIDATOR_COUNT).map(NodeId).collect();
        for sender in [GATEWAY, 1] {
            networks[sender].send(NodeId(0), Channel::Consensus, Bytes::new());
            networks[sender].multicast(&validators, Channel::Consensus, Bytes::new());
        }
        let response =
            networks[GATEWAY].request(NodeId(0), Channel::ShardData, Bytes::new(), SECOND);
        assert_eq!(response.await, Err(RequestError::Refused));
        runtime.sleep(SECOND).await;
        assert_eq!(take_origins(&mut inbox), [1, 1]);
    });
}

#[test]
fn flood_exhausts_only_the_budget_of_its_origin() {
    run_test(async |runtime, networks| {
        let mut inbox = networks[0].register(Channel::Fork);
        // The budget is 2 messages per second. An idle origin has 4, and one more on credit.
        for expected in [vec![1, 2, 1, 1, 1, 1], vec![1, 2, 1]] {
            (0..100).for_each(|_| networks[1].send(NodeId(0), Channel::Fork, Bytes::new()));
            runtime.sleep(SECOND / 10).await;
            networks[2].send(NodeId(0), Channel::Fork, Bytes::new());
            runtime.sleep(SECOND).await;
            assert_eq!(take_origins(&mut inbox), expected);
        }
    });
}

#[test]
fn responses_are_charged_to_the_caller() {
    run_test(async |runtime, networks| {
        let mut requests = networks[0].serve(Channel::Epoch);
        runtime.spawn("server", async move {
            while let Some((_, _, responder)) = requests.recv().await {
                responder.respond(vec![0; 4 << 20].into());
            }
        });
        for (caller, expected) in [(1, true), (1, true), (1, true), (1, false), (2, true)] {
            let response =
                networks[caller].request(NodeId(0), Channel::Epoch, Bytes::new(), SECOND);
            assert_eq!(response.await.is_ok(), expected);
        }
    });
}

#[test]
fn mute_covers_one_origin_and_channel_but_not_what_it_relays() {
    run_test(async |runtime, networks| {
        let channels = [Channel::Consensus, Channel::Leader];
        let mut inboxes = channels.map(|channel| networks[0].register(channel));
        let validators: Vec<_> = (0..VALIDATOR_COUNT).map(NodeId).collect();
        let send_messages = async |sender: usize| {
            for channel in channels.repeat(10) {
                networks[sender].multicast(&validators, channel, Bytes::new());
                runtime.sleep(Duration::from_millis(20)).await;
            }
        };
        send_messages(1).await;
        for origin in 1..VALIDATOR_COUNT - 1 {
            networks[0].mute(NodeId(origin), Channel::Consensus, "test");
        }
        send_messages(1).await;
        send_messages(19).await;
        assert_eq!(take_origins(&mut inboxes[0]), [19; 10]);
        assert_eq!(take_origins(&mut inboxes[1]).len(), 30);
        runtime.sleep(Duration::from_millis(MUTE_DURATION_MS)).await;
        send_messages(1).await;
        assert_eq!(take_origins(&mut inboxes[0]), [1; 10]);
    });
}

#[test]
fn messages_of_another_epoch_pass_only_on_channels_for_any_epoch() {
    run_test(async |runtime, networks| {
        let validators: Vec<_> = (0..VALIDATOR_COUNT).map(NodeId).collect();
        for (index, network) in networks.iter().enumerate() {
            network.set_epoch(if [0, 19].contains(&index) { 2 } else { 1 });
        }
        for (channel, expected) in [
            (Channel::Consensus, vec![19, 19]),
            (Channel::Grant, vec![18, 19, 18, 19]),
        ] {
            let mut inbox = networks[0].register(channel);
            for sender in [18, 19] {
                networks[sender].send(NodeId(0), channel, Bytes::new());
                networks[sender].multicast(&validators, channel, Bytes::new());
                runtime.sleep(SECOND).await;
            }
            assert_eq!(take_origins(&mut inbox), expected);
        }
    });
}

#[test]
fn recent_messages_of_the_next_epoch_are_delivered_when_it_starts() {
    run_test(async |runtime, networks| {
        let mut inbox = networks[0].register(Channel::Consensus);
        networks[0].set_epoch(1);
        for (sender, epoch, delay) in [(1, 2, SECOND), (2, 2, SECOND / 4), (3, 3, SECOND / 4)] {
            networks[sender].set_epoch(epoch);
            networks[sender].send(NodeId(0), Channel::Consensus, Bytes::new());
            runtime.sleep(delay).await;
        }
        assert!(inbox.try_recv().is_none());
        networks[0].set_epoch(2);
        assert_eq!(take_origins(&mut inbox), [2]);
    });
}

#[test]
fn documentation_lists_every_channel_with_its_limits() {
    let documentation = include_str!("../../../docs/internals/network.md");
    let format_row = |channel: &Channel| {
        let policy = channel.get_policy();
        let epoch = match policy.epoch_scope {
            EpochScope::AnyEpoch => "",
            EpochScope::SameEpoch => ", same epoch",
        };
        format!(
            "| `{channel:?}` | {:?}{epoch} | {:?}, {:?} | {} | {} + {} | {} | {} |",
            policy.senders,
            policy.lane,
            policy.routing,
            policy.max_bytes >> 10,
            policy.message_cost_us,
            policy.kib_cost_us,
            policy.budget_ms_per_s,
            policy.get_max_queued_bytes() >> 10,
        )
    };
    let mut missing_rows: Vec<_> = Channel::ALL.iter().map(format_row).collect();
    missing_rows.retain(|row| !documentation.contains(row));
    assert!(
        missing_rows.is_empty(),
        "docs/internals/network.md lacks:\n{}",
        missing_rows.join("\n")
    );
}
