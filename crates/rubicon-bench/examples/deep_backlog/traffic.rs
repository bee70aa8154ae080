//! Payments of 255 transfers from every shard into shard 0.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use rubicon_client::get_unix_time_ms;
use rubicon_client::proto::{PaymentStatus, WaitLevel};
use rubicon_client::{Client, PaymentSender, ResultReceiver, StreamOptions, Submission};
use rubicon_ledger::{Action, PaymentContent, Recipient, TestAccounts, TestSigner};
use rubicon_types::{Address, Hash, ShardId, TICK_MS};

const TRANSFERS_PER_PAYMENT: u64 = 255;
const SEND_OFFSET_MS: u64 = 300;
/// Enough that no sender's payments wait for the per-account cap.
const SENDERS_PER_SHARD: usize = 61;
/// Enough that no recipient of [`Shape::Unread`] exceeds its quota.
const UNREAD_RECIPIENT_COUNT: u64 = 50_000;
/// Over all shards, about 1.7 times what a block of shard 0 executes.
const STEADY_PAYMENTS_PER_TICK: u64 = 64;

/// Where the backlog waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Shape {
    /// In one account's open range.
    Range,
    /// After `read_to`, for many accounts.
    Unread,
}

pub struct Traffic {
    client: Client,
    shape: Shape,
    /// For each shard, the senders' key indexes and addresses.
    senders: Vec<Vec<(u64, Address)>>,
    signer: TestSigner,
    sequence: u64,
    stream: (PaymentSender, ResultReceiver),
}

/// Sleeps until the next moment that is `offset_ms` after a tick.
pub fn sleep_until_offset(offset_ms: u64) {
    let delay_ms = TICK_MS - (get_unix_time_ms() - offset_ms) % TICK_MS;
    std::thread::sleep(Duration::from_millis(delay_ms));
}

impl Traffic {
    pub fn connect(client: &Client, shape: Shape, seed: u64, account_count: u64) -> Result<Self> {
        let keys = TestAccounts::new(seed);
        let mut senders = vec![Vec::new(); client.shard_count().into()];
        for (index, address) in (0..).zip(keys.derive_addresses(0..account_count)) {
            senders[address.shard(client.shard_count()).index()].push((index, address));
        }
        let mut stream = client.open_stream(StreamOptions::default());
        for shard in 0..client.shard_count() {
            stream.0.connect_shard(ShardId(shard))?;
        }
        Ok(Self {
            client: client.clone(),
            shape,
            senders,
            signer: keys.create_signer(0),
            sequence: 0,
            stream,
        })
    }

    /// Sends up to `messages_per_tick` transfers per tick until `message_count` of them are
    /// unexecuted. Returns that number as of the last debit.
    pub async fn fill_queue(&mut self, message_count: u64, messages_per_tick: u64) -> Result<u64> {
        let shard_count = self.client.shard_count();
        let (mut sent_count, mut executed_count, mut height) = (0, 0, 0);
        // Blocks between two calls count like the last one, since all are full.
        let mut count_executed = async |client: &Client| {
            let shard = &client.get_summary().await?.shards[0];
            executed_count += u64::from(shard.internal_count) * (shard.height - height);
            height = shard.height;
            anyhow::Ok(executed_count)
        };
        while let missing_count @ 1.. = (message_count + count_executed(&self.client).await?)
            .saturating_sub(sent_count * TRANSFERS_PER_PAYMENT)
        {
            for _ in 0..missing_count
                .min(messages_per_tick)
                .div_ceil(TRANSFERS_PER_PAYMENT)
            {
                self.send_payment(ShardId((sent_count % u64::from(shard_count)) as u8))
                    .await?;
                sent_count += 1;
            }
            sleep_until_offset(SEND_OFFSET_MS);
            if missing_count <= messages_per_tick {
                break;
            }
        }
        let mut debited_count = 0;
        while sent_count > 0 {
            for result in self.stream.1.recv().await.context("the stream ended")? {
                sent_count -= 1;
                debited_count += u64::from(matches!(
                    result.status(),
                    PaymentStatus::Debited | PaymentStatus::Settled
                ));
            }
        }
        Ok((debited_count * TRANSFERS_PER_PAYMENT)
            .saturating_sub(count_executed(&self.client).await?))
    }

    /// Offers more than shard 0 executes until it is cancelled. The throttle then keeps a short
    /// backlog from draining, and refuses everything beside a long one.
    pub async fn send_steadily(mut self) -> Result<()> {
        let mut interval = tokio::time::interval(Duration::from_micros(
            TICK_MS * 1000 / STEADY_PAYMENTS_PER_TICK,
        ));
        for shard in (0..self.client.shard_count()).map(ShardId).cycle() {
            interval.tick().await;
            self.send_payment(shard).await?;
        }
        Ok(())
    }

    async fn send_payment(&mut self, shard: ShardId) -> Result<()> {
        self.sequence += 1;
        let (key_index, sender) =
            self.senders[shard.index()][self.sequence as usize % SENDERS_PER_SHARD];
        let create_recipient = |offset| {
            let index: u64 = match self.shape {
                Shape::Range => 0,
                Shape::Unread => {
                    (self.sequence * TRANSFERS_PER_PAYMENT + offset) % UNREAD_RECIPIENT_COUNT
                }
            };
            let mut address = Address(Hash::of(&index.to_le_bytes()).0);
            // With a shard count that divides 256, the first byte selects the shard.
            address.0[0] = 0;
            let address = rubicon_ledger::find_public_key(address);
            Recipient { address, amount: 1 }
        };
        let content = PaymentContent {
            sender,
            sequence: self.sequence,
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: get_unix_time_ms() + 30_000,
            reference: Vec::new(),
            action: Action::Transfers((0..TRANSFERS_PER_PAYMENT).map(create_recipient).collect()),
        };
        let sign_id = |id: &Hash| self.signer.sign_payment(key_index, &sender, id);
        let payment = content
            .seal(self.client.chain_id(), sign_id)
            .expect("the fields are in range");
        let submission = Submission {
            wait_level: WaitLevel::Debited,
            ..Submission::new(self.sequence, &payment)
        };
        Ok(self.stream.0.send_to_shard(shard, vec![submission]).await?)
    }
}
