//! Synthetic accounts, payments and inbound segments for shard 0.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::{InboundSlice, Segment};
use rubicon_ledger::{
    Account, Action, PaymentContent, PaymentsState, Recipient, SignedPayment, Transfer,
    TransferKind, decode_payments, encode_payments,
};
use rubicon_types::{Address, Hash, Message, ShardId, Signature, SliceBuilder};

pub struct Traffic {
    pub addresses: Vec<Address>,
    shard_count: u8,
    random: StdRng,
    counter: u64,
}

impl Traffic {
    pub fn new(account_count: usize, shard_count: u8) -> Self {
        let mut random = StdRng::seed_from_u64(1);
        let create_address = |_| {
            let mut address = Address(random.random());
            address.0[0] -= address.shard(shard_count).0;
            address
        };
        let addresses = (0..account_count).map(create_address).collect();
        Self {
            addresses,
            shard_count,
            random,
            counter: 0,
        }
    }

    pub fn create_state(&self) -> PaymentsState {
        let accounts = self
            .addresses
            .iter()
            .map(|&address| (address, Account::new(1 << 40)));
        PaymentsState::from_genesis_accounts(ShardId(0), accounts)
    }

    /// Draws a local account. An `exponent` of 0 is uniform; ranks are scattered over the array.
    pub fn draw_account(&mut self, exponent: f64) -> Address {
        let (count, power) = (self.addresses.len() as f64, 1.0 - exponent);
        let (low, high) = (0.5f64.powf(power), (count + 0.5).powf(power));
        let rank = (low + self.random.random::<f64>() * (high - low))
            .powf(1.0 / power)
            .round() as usize;
        self.addresses[rank * 1_000_003 % self.addresses.len()]
    }

    /// Draws a local address that has no account, and can be given one.
    pub fn draw_new_account(&mut self) -> Address {
        let mut address = Address(self.random.random());
        address.0[0] -= address.shard(self.shard_count).0;
        rubicon_ledger::find_public_key(address)
    }

    fn draw_recipient(&mut self) -> Recipient {
        Recipient {
            address: match self.shard_count {
                1 => self.draw_account(0.99),
                _ => rubicon_ledger::find_public_key(Address(self.random.random())),
            },
            amount: self.random.random_range(1..=1_000_000),
        }
    }

    /// Payments in one buffer, as they arrive from the network. Their signatures are zeros.
    pub fn create_payments(
        &mut self,
        count: usize,
        transfer_count: usize,
        sender_exponent: f64,
    ) -> Vec<SignedPayment> {
        let create_payment = |_| {
            self.counter += 1;
            let recipients = (0..transfer_count).map(|_| self.draw_recipient()).collect();
            let content = PaymentContent {
                sender: self.draw_account(sender_exponent),
                sequence: self.counter,
                allow_gaps: true,
                uses_key_sequence: false,
                nonce: None,
                max_fee: None,
                expires_at_ms: 1 << 40,
                reference: Vec::new(),
                action: Action::Transfers(recipients),
            };
            content
                .seal(&Hash::ZERO, |_| Signature([0; 64]))
                .expect("the content is valid")
        };
        let payments: Vec<_> = (0..count).map(create_payment).collect();
        decode_payments(&Hash::ZERO, encode_payments(&payments)).expect("the encoding is valid")
    }

    /// Credits to `destinations`, divided among all source shards.
    pub fn create_segment(&mut self, source_height: u64, destinations: &[Address]) -> Arc<Segment> {
        let shard_count = self.shard_count;
        let create_slice = |source: u8| {
            let assigned = destinations
                .iter()
                .skip(source.into())
                .step_by(self.shard_count.into());
            let mut assigned: Vec<_> = assigned.collect();
            assigned.sort_unstable();
            let mut builder = SliceBuilder::default();
            for &destination in assigned {
                self.counter += 1;
                let amount = self.random.random_range(1..=1_000_000);
                let transfer = Transfer {
                    kind: TransferKind::Credit,
                    hops: 0,
                    payment_id: Hash::ZERO,
                    sender: destination,
                    amount,
                };
                builder.push(Message {
                    destination,
                    lt: self.counter,
                    payload: &transfer.encode(),
                });
            }
            InboundSlice::new(ShardId(source), source_height, builder.finish())
        };
        Arc::new(Segment {
            slices: (0..shard_count).map(create_slice).collect(),
        })
    }
}
