//! Finds the chain clocks that kept running while a validator's host rebooted.

use std::{cmp::Reverse, sync::Arc};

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
        while !self.chain.is_clock_set() {
            let (verifiers_us, collators_us, validators_us) = futures::join!(
                self.request_offsets_us(&verifiers),
                self.request_offsets_us(&members.collator_nodes),
                self.request_offsets_us(&members.validator_nodes)
            );
            *self.running_clocks.lock() = Some(RunningClocks {
                verifier_us: verifiers_us.first().copied(),
                collator_us: collators_us.get(members.collator_nodes.len() / 2).copied(),
                validators_us,
            });
            self.runtime.sleep(CHECK_INTERVAL).await;
        }
    }

    /// The running chain clocks of `peers`, in descending order.
    async fn request_offsets_us(&self, peers: &[NodeId]) -> Vec<i64> {
        let samples = join_all(peers.iter().map(|&peer| self.request_process_sample(peer))).await;
        let mut offsets_us: Vec<_> = (samples.into_iter().flatten())
            .filter_map(|sample| sample.is_set.then_some(sample.offset_us))
            .collect();
        offsets_us.sort_unstable_by_key(|&offset_us| Reverse(offset_us));
        offsets_us
    }
}
