//! Generates holds, grants and the controller's orders, on accounts that other traffic does not use.

use rubicon_ledger::{Account, Action, RandomActions, Recipient};
use rubicon_types::{Address, SecretKey};

use crate::{Cluster, chain::derive_controller_key, client::CALL_TIMEOUT};

const ACCOUNT_COUNT: u8 = 4;
const INTERVAL_MS: u64 = 100;
const MAX_AMOUNT: u64 = 20_000;

impl Cluster {
    /// Adds ten such payments per second to the random traffic, whenever that runs. Orders take effect only
    /// with [`has_controllers`](crate::ChainParameters::has_controllers).
    pub fn add_delegated_traffic(&self) {
        let cluster = self.clone();
        self.runtime.spawn("delegated_traffic", async move {
            loop {
                cluster.sleep_ms(INTERVAL_MS).await;
                cluster.submit_delegated_payment().await;
            }
        });
    }

    /// The account at `address` in the final state of one of its collators, which may be outdated.
    pub async fn read_account(&self, address: &Address) -> Option<Account> {
        let shard = address.shard(self.chain.parameters.shard_count);
        let replica =
            self.get_replica(self.choose_item(&self.chain.list_collators(shard)), shard)?;
        let state = (self.runtime.timeout(CALL_TIMEOUT, replica.lock_state())).await??;
        Some(state.get_final_account(address).unwrap_or_default())
    }

    async fn submit_delegated_payment(&self) -> Option<()> {
        let mut keys = Vec::from_iter(
            (0..ACCOUNT_COUNT).map(|index| SecretKey::from_seed(&[200 + index; 32])),
        );
        let parties = Vec::from_iter(keys.iter().map(SecretKey::address));
        let address = self.choose_item(&parties);
        let account = self.read_account(&address).await?;
        self.clients.state.lock().traffic.as_ref()?;
        if account.balance < MAX_AMOUNT / 4 {
            let (key, amount) = (self.choose_account(), MAX_AMOUNT);
            let action = Action::Transfers(vec![Recipient { address, amount }]);
            self.submit_content(&self.create_content(&key, action), &key);
            return None;
        }
        keys.push(derive_controller_key());
        let actions = RandomActions {
            parties: &parties,
            controller: derive_controller_key().address(),
            max_amount: MAX_AMOUNT,
            time_ms: self.runtime.now_ms(),
        };
        let (content, signer) =
            actions.draw_payment(address, &account, |bound| self.draw_number(0..=bound - 1));
        keys.retain(|key| key.address() == signer);
        self.submit_with_keys(&content, keys);
        Some(())
    }
}
