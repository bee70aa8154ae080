//! Learns the members from an API server while no peer provides master blocks.
//!
//! A process that has missed its own retirement cannot connect to any peer, and one that has missed the
//! replacement of every validator knows none.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use rubicon_engine::Application;
use rubicon_master::{FinalityVerifier, MasterState};
use rubicon_types::{Epoch, Genesis, Hash, MemberSet, Membership, Role};

use crate::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Returns a final master state from the API server at `url`, and the verifier that has accepted it.
pub type MembershipFetcher = fn(
    url: String,
    chain_id: Hash,
)
    -> BoxFuture<'static, Option<(Arc<MasterState>, FinalityVerifier)>>;

/// Whether the keys of earlier epochs cannot have forged the state at `height` that `verifier` has
/// accepted. It must descend from `epoch`, and from a block of the validators in `known`, which is later
/// than `epoch` if it is from `members.json` or an earlier request.
fn is_trusted(
    height: u64,
    verifier: &FinalityVerifier,
    epoch: &Epoch,
    known: Option<&Membership>,
) -> bool {
    let follows_members = |known: &Membership| {
        verifier.get_epoch(known.epoch).is_some_and(|later| {
            MemberSet::from(&*later.config).validators == known.current.validators
                && height > later.parent_height
        })
    };
    (verifier.get_epoch(epoch.number())).is_some_and(|ancestor| ancestor.id == epoch.id)
        && known.is_none_or(|known| known.epoch <= epoch.number() || follows_members(known))
}

pub(crate) async fn refresh_membership(
    node: Node<impl Application>,
    genesis: Genesis,
    join_api_urls: Vec<String>,
    fetch_membership: MembershipFetcher,
) {
    let mut attempt_index = 0_usize;
    loop {
        let master_height = node.master.get_state().height;
        tokio::time::sleep(POLL_INTERVAL).await;
        let (topology, epoch) = (node.network.get_topology(), node.master.epoch().clone());
        if node.master.get_state().height != master_height {
            attempt_index = 0;
            continue;
        }
        let mut servers = Vec::from_iter(topology.iter().map(|(_, entry)| entry));
        servers.sort_by_key(|entry| entry.role != Role::Gateway);
        let urls = Vec::from_iter(
            servers
                .iter()
                .filter_map(|entry| entry.api_url.as_ref())
                .chain(&join_api_urls),
        );
        if let Some(index) = attempt_index.checked_rem(urls.len()) {
            let fetch = fetch_membership(urls[index].clone(), genesis.compute_chain_id());
            if let Ok(Some((state, verifier))) = tokio::time::timeout(POLL_INTERVAL, fetch).await
                && is_trusted(state.height, &verifier, &epoch, topology.get_membership())
            {
                node.network
                    .update_membership(&genesis, &state.get_membership());
            }
        }
        attempt_index += 1;
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use rubicon_types::{
        ApprovedEpochStart, EpochConfig, EpochStart, GenesisShard, SecretKey, ShardAssignment,
        StartReason,
    };

    use super::*;

    const PARENT_HEIGHT: u64 = 10;

    fn create_config(epoch: u32, key: &SecretKey) -> EpochConfig {
        EpochConfig {
            epoch,
            validators: vec![rubicon_master::derive_validator_keys(key)],
            collators: vec![SecretKey::from_seed(&[9; 32]).public_key()],
            shards: vec![ShardAssignment {
                collators: vec![0],
                committee: vec![0],
            }],
            ..EpochConfig::new(0)
        }
    }

    pub fn create_genesis(validator: &SecretKey) -> Genesis {
        Genesis {
            name: "test".into(),
            is_test_chain: true,
            config: create_config(1, validator),
            shards: vec![GenesisShard::default()],
        }
    }

    /// The start after `previous`, whose only validator `signer` hands over to `successor`.
    pub fn create_recovery_start(
        previous: &Epoch,
        signer: &SecretKey,
        successor: &SecretKey,
    ) -> ApprovedEpochStart {
        let start = EpochStart {
            previous_id: previous.id,
            reason: StartReason::Recovery,
            config: Arc::new(create_config(previous.number() + 1, successor)),
            parent_height: previous.parent_height + PARENT_HEIGHT,
            parent_hash: Hash::ZERO,
            dropped_blocks: Vec::new(),
            recovery: Default::default(),
            upgrade: None,
        };
        let approvals = vec![start.approve(0, signer)];
        ApprovedEpochStart::new(start, approvals)
    }

    #[test]
    fn process_without_its_log_trusts_only_blocks_of_the_validators_that_it_knows() {
        let [retired, current, forged] = [1, 2, 3].map(|byte| SecretKey::from_seed(&[byte; 32]));
        let genesis = create_genesis(&retired);
        let known = Membership::new(&create_config(2, &current));
        for (key, height, expected) in [
            (&current, PARENT_HEIGHT + 1, true),
            (&current, PARENT_HEIGHT, false),
            (&forged, PARENT_HEIGHT + 1, false),
        ] {
            let (verifier, epoch) = (FinalityVerifier::new(&genesis), genesis.first_epoch());
            assert!(!is_trusted(height, &verifier, &epoch, Some(&known)));
            (verifier.add_epoch_starts(&[create_recovery_start(&epoch, &retired, key)])).unwrap();
            assert_eq!(
                is_trusted(height, &verifier, &epoch, Some(&known)),
                expected
            );
        }
    }
}
