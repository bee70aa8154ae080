//! Generates payments.

use std::ops::RangeInclusive;

use rubicon_ledger::{
    AccountSigner, Action, KeySet, PaymentContent, Recipient, SignedPayment, get_fee_pool,
};
use rubicon_types::{Address, Hash, SecretKey, ShardId};

use crate::chain::{ISSUER_INDEX, OPENING_BALANCE};
use crate::{Cluster, PaymentIndex};

/// Random traffic does not touch each shard's first account, which scripts and probes use.
const RESERVED_ACCOUNT_COUNT: usize = 1;
const LIFETIME_MS: u64 = 20_000;

/// A stream of random payments.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// The mean submission rate.
    pub payments_per_s: u64,
    /// Each payment has 1 to this many transfers.
    pub max_transfer_count: u64,
    /// The accounts that receive `hot_percent` of the transfers.
    pub hot_accounts: Vec<Address>,
    /// See `hot_accounts`.
    pub hot_percent: u64,
    /// The share of duplicate, forged, short-lived, unaffordable, conflicting, closing and
    /// forwarding payments. A quarter as many mint, burn, collect fees, or change or use other keys.
    pub irregular_percent: u64,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            payments_per_s: 20,
            max_transfer_count: 2,
            hot_accounts: Vec::new(),
            hot_percent: 60,
            irregular_percent: 0,
        }
    }
}

impl Cluster {
    /// Returns a seeded random number.
    pub fn draw_number(&self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.runtime.random_u64() % (range.end() - range.start() + 1)
    }

    /// Returns true with a probability of `percent`.
    pub(crate) fn draw_percent(&self, percent: u64) -> bool {
        self.draw_number(0..=99) < percent
    }

    /// Returns a seeded random element.
    pub(crate) fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.draw_number(0..=items.len() as u64 - 1) as usize].clone()
    }

    /// Starts or replaces the random traffic. It stops during the final liveness check.
    pub fn set_traffic(&self, traffic: Traffic) {
        self.clients.state.lock().traffic = Some(traffic);
    }

    /// Stops generating payments. Unanswered ones are still resent.
    pub fn stop_traffic(&self) {
        self.clients.state.lock().traffic = None;
    }

    /// Returns a payment of `sender` with its next sequence number.
    pub fn create_content(&self, sender: &SecretKey, action: Action) -> PaymentContent {
        let mut state = self.clients.state.lock();
        let next_sequence = state.next_sequences.entry(sender.address()).or_default();
        *next_sequence += 1;
        PaymentContent {
            sender: sender.address(),
            sequence: *next_sequence - 1,
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: None,
            // Both signing formats occur.
            max_fee: next_sequence.is_multiple_of(2).then_some(OPENING_BALANCE),
            expires_at_ms: self.runtime.now_ms() + LIFETIME_MS,
            // A unique reference keeps payments with the same sequence number distinct.
            reference: self.runtime.random_u64().to_le_bytes().into(),
            action,
        }
    }

    /// Signs `content` with `key`, which need not be the sender's.
    pub fn sign_content(&self, content: &PaymentContent, key: &SecretKey) -> SignedPayment {
        content
            .sign(&self.chain.chain_id, key)
            .expect("the content is well formed")
    }

    /// Signs `content` with `key` and submits it.
    pub fn submit_content(&self, content: &PaymentContent, key: &SecretKey) -> PaymentIndex {
        self.clients.add_payment(
            &self.chain,
            self.sign_content(content, key),
            key.address() != content.sender,
        )
    }

    /// Signs `content` with each of `keys` and submits it. It gets no answer if they are refused.
    pub fn submit_with_keys(&self, content: &PaymentContent, keys: Vec<SecretKey>) -> PaymentIndex {
        let payment = AccountSigner::new(content.sender, keys)
            .sign_content(&self.chain.chain_id, content)
            .expect("the content is well formed");
        self.clients.add_payment(&self.chain, payment, false)
    }

    /// Submits a payment of `amount` to each of `addresses`, from the reserved account of `shard`.
    pub fn submit_payment(
        &self,
        shard: ShardId,
        addresses: &[Address],
        amount: u64,
    ) -> PaymentIndex {
        let key = &self.chain.accounts[shard.index()][0];
        let recipients = addresses
            .iter()
            .map(|&address| Recipient { address, amount });
        self.submit_content(
            &self.create_content(key, Action::Transfers(recipients.collect())),
            key,
        )
    }

    /// Submits one payment from each shard to all shards.
    pub(crate) fn submit_probes(&self) -> Vec<PaymentIndex> {
        let shards = self.chain.list_shards();
        let addresses: Vec<_> = shards
            .iter()
            .map(|shard| self.chain.get_address(*shard, 0))
            .collect();
        shards
            .iter()
            .map(|shard| self.submit_payment(*shard, &addresses, 1))
            .collect()
    }

    pub(crate) async fn generate_traffic(self) {
        const INTERVAL_MS: u64 = 50;
        loop {
            self.sleep_ms(INTERVAL_MS).await;
            let Some(traffic) = self.clients.state.lock().traffic.clone() else {
                continue;
            };
            let mean_thousandths = traffic.payments_per_s * INTERVAL_MS;
            for _ in 0..(mean_thousandths + self.draw_number(0..=999)) / 1000 {
                self.submit_random_payment(&traffic);
                if traffic.irregular_percent > 0
                    && self.draw_percent(traffic.irregular_percent.div_ceil(4))
                {
                    self.submit_issuance_or_key_change(&traffic);
                }
            }
        }
    }

    pub(crate) fn choose_account(&self) -> SecretKey {
        let shard = self.choose_item(&self.chain.list_shards());
        self.choose_item(&self.chain.accounts[shard.index()][RESERVED_ACCOUNT_COUNT..])
    }

    fn choose_recipient(&self, traffic: &Traffic) -> Address {
        if !traffic.hot_accounts.is_empty() && self.draw_percent(traffic.hot_percent) {
            self.choose_item(&traffic.hot_accounts)
        } else if self.draw_percent(10) {
            rubicon_ledger::find_public_key(Address(
                Hash::of_value("rubicon/fresh-account", &self.runtime.random_u64()).0,
            ))
        } else {
            self.choose_account().address()
        }
    }

    /// An account always keeps its own key, and gains and loses a second one.
    fn submit_issuance_or_key_change(&self, traffic: &Traffic) {
        let (key, second_key) = (
            &self.chain.accounts[0][ISSUER_INDEX],
            SecretKey::from_seed(&[1; 32]),
        );
        let amount = self.choose_item(&[1, 1_000, OPENING_BALANCE / 100, u64::MAX]);
        let action = match self.draw_number(0..=5) {
            0 | 1 => Action::Mint(Recipient {
                address: self.choose_recipient(traffic),
                amount,
            }),
            2 => Action::Burn(amount),
            3 => {
                let pools = self.chain.list_shards().into_iter().map(get_fee_pool);
                Action::Transfers(
                    pools
                        .map(|address| Recipient { address, amount: 1 })
                        .collect(),
                )
            }
            4 => Action::SetKeys(KeySet::new(1, vec![key.address()])),
            _ => Action::SetKeys(KeySet::new(1, vec![key.address(), second_key.address()])),
        };
        let mut content = self.create_content(key, action);
        // A few numbers make some key changes collide, and leave a gap before others.
        if matches!(content.action, Action::SetKeys(_)) && amount > 1 {
            (content.uses_key_sequence, content.allow_gaps) = (true, false);
            content.sequence %= 3;
        }
        self.submit_content(&content, key);
        let recipient = Recipient {
            address: self.choose_recipient(traffic),
            amount: 1,
        };
        let content = self.create_content(key, Action::Transfers(vec![recipient]));
        self.submit_with_keys(&content, vec![key.clone(), second_key]);
    }

    fn submit_random_payment(&self, traffic: &Traffic) {
        let mut key = self.choose_account();
        let create_recipient = |_| Recipient {
            address: self.choose_recipient(traffic),
            amount: self.draw_number(1..=1_000),
        };
        let recipients = (0..self.draw_number(1..=traffic.max_transfer_count))
            .map(create_recipient)
            .collect();
        let mut content = self.create_content(&key, Action::Transfers(recipients));
        if self.draw_percent(traffic.irregular_percent) {
            let address = self.choose_recipient(traffic);
            let payment_count = self.clients.state.lock().payments.len() as u64;
            match self.draw_number(0..=39) {
                0 => content.action = Action::Close,
                1..=3 => {
                    content.action = Action::SetForwarding {
                        target: address,
                        share_basis_points: self.choose_item(&[0, 5_000, 10_000]),
                    }
                }
                4..=8 => key = SecretKey::from_seed(&[0; 32]),
                9..=13 => {
                    content.action = Action::Transfers(vec![Recipient {
                        address,
                        amount: 100 * OPENING_BALANCE,
                    }])
                }
                14..=21 => {
                    content.expires_at_ms =
                        self.runtime.now_ms() + self.draw_number(0..=3_000) - 1_000
                }
                22..=25 => {
                    content.sequence = content.sequence.saturating_sub(self.draw_number(1..=2))
                }
                26..=29 => content.allow_gaps = false,
                _ if payment_count > 0 => self
                    .clients
                    .resend_payment(self.draw_number(0..=payment_count - 1) as usize),
                _ => {}
            }
        }
        self.submit_content(&content, &key);
    }
}
