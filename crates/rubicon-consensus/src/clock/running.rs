//! Finds the chain clocks that kept running while a validator's host rebooted.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use rubicon_types::{NodeId, Role};

use super::{CHECK_INTERVAL, Clock, rules::RunningClocks};

impl Clock {
    /// Keeps `running_clocks` current until the chain clock is set. Its offsets stay valid, because
    /// the clock is not adjusted until then.
    pub(super) async fn poll_running_clocks(self: Arc<Self>) {
        let members = &self.chain.node.members;
        let is_own_verifier = |role: &Role| {
            matches!(role, Role::Verifier { validator, runs_consensus: false, .. }
                if members.is_local(*validator))
        };
        let verifiers: Vec<_> = (members.roles.iter())
            .filter_map(|(&id, role)| is_own_verifier(role).then_some(id))
            .collect();
        let [mut by_verifier, mut by_collator, mut by_validator] = [const { BTreeMap::new() }; 3];
        while !self.chain.is_clock_set() {
            let (verifiers_us, collators_us, validators_us) = futures::join!(
                self.request_offsets_us(&verifiers, &mut by_verifier),
                self.request_offsets_us(&members.collator_nodes, &mut by_collator),
                self.request_offsets_us(&members.validator_nodes, &mut by_validator)
            );
            *self.running_clocks.lock() = Some(RunningClocks {
                verifier_us: verifiers_us.first().copied(),
                collator_us: collators_us.get(members.collator_nodes.len() / 2).copied(),
                validators_us,
            });
            self.runtime.sleep(CHECK_INTERVAL).await;
        }
    }

    /// Updates `last_offsets_us` with the running chain clocks of `peers`, and returns its values in
    /// descending order. A peer that has stopped answering keeps its entry.
    async fn request_offsets_us(
        &self,
        peers: &[NodeId],
        last_offsets_us: &mut BTreeMap<NodeId, i64>,
    ) -> Vec<i64> {
        let samples = join_all(peers.iter().map(|&peer| self.request_process_sample(peer))).await;
        for (&peer, sample) in peers.iter().zip(samples) {
            if let Some(sample) = sample.filter(|sample| sample.is_set) {
                last_offsets_us.insert(peer, sample.offset_us);
            }
        }
        let mut offsets_us = Vec::from_iter(last_offsets_us.values().copied());
        offsets_us.sort_unstable_by_key(|&offset_us| Reverse(offset_us));
        offsets_us
    }
}
