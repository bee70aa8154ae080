//! A Byzantine peer that holds the epoch start of a recovery drill.

use std::sync::Arc;

use rubicon_network::{Channel, simulated::DeliveryKind};
use rubicon_simulation::{Fault, run_scenario};
use rubicon_types::{ApprovedEpochStart, EpochStart, Hash, StartReason, decode, encode};

use crate::{SOURCE, create_tiny_parameters, sync::wait_until_ready};

/// A recovered chain that has replaced validators needs no answer from the old ones. The simulation's
/// check of each node's epochs fails if the replica enters the drill's epoch.
#[test]
fn unsigned_change_of_validators_does_not_confirm_a_drill() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let first_epoch = cluster.chain.genesis.first_epoch();
        let drill = EpochStart {
            previous_id: first_epoch.id,
            reason: StartReason::Recovery,
            config: Arc::new(first_epoch.config.create_successor()),
            parent_height: 1,
            parent_hash: Hash::of(b"parent of the drill"),
            dropped_blocks: Vec::new(),
            recovery: Default::default(),
            upgrade: None,
        };
        let approvals = (0..)
            .zip(cluster.chain.list_verifiers(SOURCE))
            .map(|(index, id)| drill.approve(index, &cluster.chain.get_signing_key(id)))
            .collect();
        let mut next_config = drill.to_epoch().config.create_successor();
        next_config.validators.reverse();
        let unsigned = EpochStart {
            previous_id: drill.hash(),
            config: Arc::new(next_config),
            ..drill.clone()
        };
        let mut forged_response = Some(encode(&vec![
            ApprovedEpochStart::new(drill, approvals),
            ApprovedEpochStart::new(unsigned, Vec::new()),
        ]));
        let collator = cluster.chain.list_collators(SOURCE)[1];
        (cluster.inject_fault(&[collator], Fault::WipeDisk, 100)).await;
        // Only the first peer that is asked for epoch starts answers on this channel.
        cluster.set_filter(move |delivery| {
            if (delivery.recipient, delivery.channel, delivery.kind)
                != (collator, Channel::Epoch, DeliveryKind::Response)
            {
                return Some(delivery.payload);
            }
            let has_starts = decode::<Vec<ApprovedEpochStart>>(&delivery.payload).is_ok();
            forged_response.take_if(|_| has_starts).map(Into::into)
        });
        cluster.wait_for_blocks(10, 30_000).await;
        cluster.clear_filter();
        wait_until_ready(cluster, collator, 30_000).await;
    });
}
