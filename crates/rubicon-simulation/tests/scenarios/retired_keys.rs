//! Peers that hold the keys of validators that have left.

use std::sync::Arc;

use rubicon_network::{Channel, simulated::DeliveryKind};
use rubicon_simulation::{Fault, MemberChange, run_scenario};
use rubicon_types::{ApprovedEpochStart, EpochStart, Hash, StartReason, decode, encode};

use crate::{SOURCE, create_tiny_parameters, epochs::change_epoch, sync::wait_until_ready};

#[test]
fn wiped_replica_refuses_an_epoch_start_of_retired_keys() {
    send_forged_start(Restart::WipedWithCheckpoint);
}

#[test]
fn replica_with_an_outdated_log_refuses_an_epoch_start_of_retired_keys() {
    send_forged_start(Restart::OutdatedWithCheckpoint);
}

/// What a replica knows when it starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restart {
    Wiped,
    WipedWithCheckpoint,
    /// Its log ends in the first epoch.
    OutdatedWithCheckpoint,
}

/// The simulation's check of each node's epochs fails if the replica enters the forged one.
pub fn send_forged_start(restart: Restart) {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let first_epoch = cluster.chain.genesis.first_epoch();
        let start = EpochStart {
            previous_id: first_epoch.id,
            // The validators that have left would refute a recovery, since they are still honest here.
            reason: StartReason::Migration,
            config: Arc::new(first_epoch.config.create_successor()),
            parent_height: 1,
            parent_hash: Hash::of(b"forged parent"),
            dropped_blocks: Vec::new(),
            recovery: Default::default(),
            upgrade: None,
        };
        let approvals = (0..)
            .zip(cluster.chain.list_verifiers(SOURCE))
            .map(|(index, id)| start.approve(index, &cluster.chain.get_signing_key(id)))
            .collect();
        let forged_response = encode(&vec![ApprovedEpochStart::new(start, approvals)]);
        let [owner, collator] = cluster.chain.list_collators(SOURCE)[..] else {
            panic!("the shard must have two collators");
        };
        let is_outdated = restart == Restart::OutdatedWithCheckpoint;
        if is_outdated {
            cluster.kill_node(collator);
            cluster.wait_for_blocks(3, 10_000).await;
        }
        for index in 0..4 {
            change_epoch(cluster, &[MemberChange::ReplaceValidator(index)]).await;
        }
        if restart != Restart::Wiped {
            cluster.copy_checkpoint(owner, collator);
        }
        // The first peer that responds is the faulty one.
        let mut forged_response = Some(forged_response);
        match is_outdated {
            true => cluster.start_node(collator),
            false => (cluster.inject_fault(&[collator], Fault::WipeDisk, 100)).await,
        }
        cluster.set_filter(move |delivery| {
            let is_epoch_response = (delivery.recipient, delivery.channel, delivery.kind)
                == (collator, Channel::Epoch, DeliveryKind::Response)
                && decode::<Vec<ApprovedEpochStart>>(&delivery.payload).is_ok();
            Some(
                forged_response
                    .take_if(|_| is_epoch_response)
                    .map_or(delivery.payload, Into::into),
            )
        });
        wait_until_ready(cluster, collator, 30_000).await;
    });
}
