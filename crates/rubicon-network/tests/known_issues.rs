//! Expected failures for `docs/known-issues.md`.

use std::time::Duration;

use rubicon_network::{Channel, simulated::Fabric};
use rubicon_runtime::{SimulatedProcess, simulate};
use rubicon_types::NodeId;

/// known-22: the origin of a multicast trusts a relay's acknowledgement.
#[test]
#[should_panic(expected = "deliveries were lost to one relay")]
fn multicast_bypasses_a_relay_that_acknowledges_without_forwarding() {
    const RECIPIENT_COUNT: usize = 16;
    const MESSAGE_COUNT: usize = 60;
    simulate(1, |context| async move {
        let fabric = Fabric::new(RECIPIENT_COUNT + 1);
        let runtime = SimulatedProcess::start(&context).runtime();
        let origin = fabric.start_node(&runtime, NodeId(0));
        let recipients = Vec::from_iter((1..=RECIPIENT_COUNT as u16).map(NodeId));
        let networks = Vec::from_iter(recipients.iter().map(|id| fabric.start_node(&runtime, *id)));
        let mut inboxes = Vec::from_iter(
            networks
                .iter()
                .map(|network| network.register(Channel::Batch)),
        );
        let mut count_lost_deliveries = async || {
            let mut lost_count = 0;
            for _ in 0..MESSAGE_COUNT {
                origin.multicast(&recipients, Channel::Batch, vec![0; 1000].into());
                runtime.sleep(Duration::from_secs(2)).await;
                lost_count += RECIPIENT_COUNT
                    - inboxes
                        .iter_mut()
                        .filter_map(|inbox| inbox.try_recv())
                        .count();
            }
            lost_count
        };
        assert_eq!(count_lost_deliveries().await, 0);
        for id in &recipients[1..] {
            fabric.set_link_blocked(recipients[0], *id, true);
        }
        let lost_count = count_lost_deliveries().await;
        assert!(
            lost_count == 0,
            "{lost_count} deliveries were lost to one relay"
        );
    });
}
