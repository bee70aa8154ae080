//! The flooded chain: its genesis, its ports and its accounts, which are all in shard 0.

use std::sync::OnceLock;

use bytes::Bytes;
use rubicon_client::get_unix_time_ms;
use rubicon_deploy::{ChainSpec, Deployment, RoleKind};
use rubicon_ledger::{Action, PaymentContent, Recipient, SignedPayment};
use rubicon_types::{Address, Hash, SecretKey, ShardId, Topology, derive_account_key};

use crate::{Arguments, flood::Flood, load, reads::History};

const SEED: u64 = 47;
/// The first accounts are the flood's. Each ordinary payment has one of the next.
pub const FLOOD_ACCOUNT_COUNT: usize = 4;
/// The last accounts make the history. One sender alone cannot fill a block.
pub const HISTORY_ACCOUNT_COUNT: usize = 64;

pub fn create_spec(
    flood: Flood,
    arguments: &Arguments,
    payment_count: usize,
) -> (ChainSpec, Vec<SecretKey>) {
    let keys: Vec<_> = (0..)
        .map(|index| derive_account_key(SEED, index))
        .filter(|key| key.address().shard(arguments.shards) == ShardId(0))
        .take(FLOOD_ACCOUNT_COUNT + payment_count + HISTORY_ACCOUNT_COUNT)
        .collect();
    let mut spec = ChainSpec::for_test_chain(load::SEED, arguments.shards, arguments.validators);
    spec.test_account_count = load::ACCOUNT_COUNT;
    spec.opening_balances = keys.iter().map(|key| (key.address(), 1 << 40)).collect();
    match flood {
        Flood::Unfunded => {
            let accounts = spec.opening_balances[..FLOOD_ACCOUNT_COUNT].iter_mut();
            accounts.for_each(|(_, balance)| *balance = 1);
        }
        Flood::BlockWork | Flood::BlockWorkViaGateway | Flood::BlockWorkViaHttp => {
            spec.limits.max_external_work = 100_000
        }
        Flood::BlockBytes => spec.limits.max_external_bytes = 256 << 10,
        _ => {}
    }
    (spec, keys)
}

pub struct Chain {
    pub id: Hash,
    /// Set by [`create_history`](crate::reads::create_history).
    pub history: OnceLock<History>,
    /// One request of payments with invalid signatures, once a flood has needed it.
    pub forged_payments: OnceLock<Vec<Bytes>>,
    topology: Topology,
    keys: Vec<SecretKey>,
}

impl Chain {
    pub fn new(deployment: &Deployment, keys: Vec<SecretKey>) -> Self {
        Self {
            id: deployment.genesis.compute_chain_id(),
            topology: deployment.topology.clone(),
            keys,
            history: OnceLock::new(),
            forged_payments: OnceLock::new(),
        }
    }

    /// The API URL of the first process of `role`. The first collator owns shard 0.
    pub fn get_url(&self, role: RoleKind) -> &str {
        let mut nodes = self.topology.nodes.iter();
        let node = nodes.find(|node| RoleKind::from(node.role) == role);
        node.and_then(|node| node.api_url.as_deref())
            .expect("the chain has an API of each role")
    }

    pub fn get_socket_address(&self, role: RoleKind) -> &str {
        self.get_url(role).trim_start_matches("http://")
    }

    pub fn account_count(&self) -> usize {
        self.keys.len()
    }

    pub fn get_address(&self, account_index: usize) -> Address {
        self.keys[account_index].address()
    }

    /// Signs a payment of 1 unit to each of `recipients`.
    pub fn sign_payment(
        &self,
        account_index: usize,
        sequence: u64,
        recipients: impl IntoIterator<Item = Address>,
    ) -> SignedPayment {
        let content = self.create_content(account_index, sequence, recipients);
        content
            .sign(&self.id, &self.keys[account_index])
            .expect("the content is valid")
    }

    /// A payment of 1 unit to each of `recipients`.
    pub fn create_content(
        &self,
        account_index: usize,
        sequence: u64,
        recipients: impl IntoIterator<Item = Address>,
    ) -> PaymentContent {
        let transfers = recipients
            .into_iter()
            .map(|address| Recipient { address, amount: 1 });
        PaymentContent {
            sender: self.get_address(account_index),
            sequence,
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: get_unix_time_ms() + 30_000,
            reference: Vec::new(),
            action: Action::Transfers(transfers.collect()),
        }
    }
}
