//! Changes the fee and limits of a simulated chain.

use rubicon_types::{ConfigChange, Epoch, EpochConfig, SignedConfigChange, TICK_MS};

use crate::Cluster;

impl Cluster {
    /// Returns an epoch that some node has entered.
    pub fn get_epoch(&self, number: u32) -> &Epoch {
        (self.clients.verifier.finality().get_epoch(number))
            .expect("the monitors report each start")
    }

    /// Returns the chain's next change, as `edit_config` defines it, signed by every validator.
    pub fn sign_config_change(
        &self,
        edit_config: impl FnOnce(&mut EpochConfig),
    ) -> SignedConfigChange {
        let (chain, state) = (&self.chain, self.get_master_state());
        let mut change = ConfigChange::new(self.get_epoch(state.config.epoch), &state.revisions);
        edit_config(&mut change.next);
        change.processes =
            self.list_new_processes(&(&change.previous).into(), &(&change.next).into());
        let mut signed = SignedConfigChange::from(change);
        for keys in &state.config.validators {
            (signed.sign_with_key(&chain.get_member(&keys.signing_key).0))
                .expect("it is a validator's key");
        }
        signed
    }

    /// Submits `signed` through a random node at each tick. Returns whether its revision became
    /// final within `timeout_ms`.
    pub async fn commit_config_change(&self, signed: &SignedConfigChange, timeout_ms: u64) -> bool {
        const POLL_INTERVAL_MS: u64 = 20;
        for elapsed_ms in (0..timeout_ms).step_by(POLL_INTERVAL_MS as usize) {
            if self.get_master_state().revisions.count() >= signed.change.revision {
                return true;
            }
            if elapsed_ms.is_multiple_of(TICK_MS)
                && let Some(node) = self.get_node(self.choose_item(&self.chain.list_nodes()))
                && let Err(error) = node.master.submit_config_change(signed.clone())
            {
                tracing::debug!(%error, "configuration change refused");
            }
            self.sleep_ms(POLL_INTERVAL_MS).await;
        }
        false
    }
}
