//! A process that learns of a protocol version that it does not support.

use std::sync::Arc;

use futures::FutureExt;
use rubicon_network::Channel;
use rubicon_runtime::simulate;
use rubicon_types::{
    ApprovedEpochStart, EpochConfig, EpochStart, NodeId, PROTOCOL_VERSION, StartReason, encode,
};

use crate::cluster::{Cluster, derive_key};

const TEST_VERSION: u32 = PROTOCOL_VERSION + 1;

#[test]
fn only_a_quorum_can_tell_a_process_that_it_is_too_old() {
    for (approval_count, is_stop_expected) in [(2, false), (3, true)] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            let (epoch, state) = (
                cluster.genesis.first_epoch(),
                cluster.get_chain(0).get_state(),
            );
            let start = EpochStart {
                previous_id: epoch.id,
                reason: StartReason::Migration,
                config: Arc::new(EpochConfig {
                    protocol_version: TEST_VERSION,
                    ..epoch.config.create_successor()
                }),
                parent_height: state.height,
                parent_hash: state.block_hash,
                dropped_blocks: Vec::new(),
            };
            let approvals = (0..approval_count)
                .map(|index| start.approve(index, &derive_key(index.into())))
                .collect();
            let response = encode(&vec![ApprovedEpochStart::new(start, approvals)]);

            cluster.crash_node(3);
            let network = cluster.fabric.start_node(&cluster.runtime, NodeId(3));
            let mut requests = network.serve(Channel::Epoch);
            cluster.runtime.spawn("newer_validator", async move {
                while let Some((_, _, responder)) = requests.recv().await {
                    responder.respond(response.clone().into());
                }
            });
            cluster.sleep_ms(20_000).await;

            let reason = cluster
                .get_chain(0)
                .wait_for_unsupported_version()
                .now_or_never();
            assert_eq!(reason.is_some(), is_stop_expected);
            let expected = format!("epoch 2 uses protocol version {TEST_VERSION}");
            assert!(reason.is_none_or(|reason| reason.contains(&expected)));
        });
    }
}
