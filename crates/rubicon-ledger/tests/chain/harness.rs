//! An in-memory chain: shards, their inbound queues, and a master height.

use std::sync::{Arc, LazyLock};

use rand::{RngExt, rngs::StdRng};
use rubicon_engine::{
    BlockInputs, InboundQueue, InboundSlice, MissingInput, Segment, SliceContent, SlotPool,
};
use rubicon_ledger::{
    Account, Action, OpeningRule, PaymentContent, Payments, PaymentsBlock, PaymentsEngine,
    PaymentsState, Recipient, SignedPayment,
};
use rubicon_types::{Address, BlockTrace, EpochConfig, Hash, Limits, ShardId, Signature, TICK_MS};

use crate::checker::{Checker, sum_postings};

pub const OPENING_BALANCE: u64 = 1_000_000;
pub const EXECUTOR: Payments = Payments {
    fee: 2,
    min_expiry_without_max_fee_ms: 0,
    max_payment_lifetime_ms: 1_000_000,
    execution_rounds: 0,
    issuer: None,
    fee_account: None,
    controllers: None,
    opening_rule: OpeningRule::UNLIMITED,
};

pub static POOLS: LazyLock<[SlotPool; 4]> =
    LazyLock::new(|| [1, 2, 5, 16].map(|count| SlotPool::new(count, || {}).unwrap()));

/// Account `index` is on shard `index % shard_count`. Addresses of small indexes share their first
/// eight bytes with others, which exercises the diff's tie-breaking.
pub fn get_address(index: u32) -> Address {
    let mut address = Address(Hash::of(&index.to_le_bytes()).0);
    if index < 1000 {
        address.0[..8].copy_from_slice(&u64::from(index % 12).to_le_bytes());
    } else {
        address.0[..4].copy_from_slice(&index.to_le_bytes());
    }
    rubicon_ledger::find_public_key(address)
}

pub fn seal(content: &PaymentContent) -> SignedPayment {
    content.seal(&Hash::ZERO, |_| Signature([0; 64])).unwrap()
}

pub fn create_transfers(recipients: impl IntoIterator<Item = (u32, u64)>) -> Action {
    let create_recipient = |(index, amount)| Recipient {
        address: get_address(index),
        amount,
    };
    Action::Transfers(recipients.into_iter().map(create_recipient).collect())
}

pub fn write_snapshot(state: &PaymentsState) -> Vec<u8> {
    let mut bytes = Vec::new();
    state.capture_snapshot().write_to(&mut bytes).unwrap();
    bytes
}

pub struct Shard {
    pub engine: PaymentsEngine,
    pub state: PaymentsState,
    pub queue: InboundQueue,
    /// The externals of the next block.
    pub pool: Vec<SignedPayment>,
}

impl Shard {
    /// Copies exactly `input` from the shard's complete queue to `queue`.
    pub fn supply_input(&self, queue: &mut InboundQueue, input: MissingInput) {
        let master_height = input.get_master_height();
        let complete = self.queue.get(master_height).unwrap();
        let mut segment = Segment::clone(queue.get(master_height).unwrap_or(complete));
        for (inbound, source) in segment.slices.iter_mut().zip(&complete.slices) {
            let key = source.get_key(master_height, 0);
            if input == MissingInput::Segment(master_height) {
                inbound.content = SliceContent::Unknown;
            } else if input == MissingInput::SliceLength(key) {
                inbound.content = SliceContent::Length(source.get_length().unwrap());
            } else if input == MissingInput::Slice(key) {
                inbound.content = source.content.clone();
            }
        }
        queue.insert(master_height, Arc::new(segment));
    }
}

/// Every block that becomes final passes through the [`Checker`].
pub struct Chain {
    pub shards: Vec<Shard>,
    pub master_height: u64,
    pub time_ms: u64,
    pub checker: Checker,
    /// Whether a tick runs its externals after the queue, instead of before it.
    pub are_externals_trailing: bool,
    sequence: u64,
}

impl Chain {
    /// `shard_count` must divide 12.
    pub fn new(shard_count: u8, account_count: u32, executor: Payments, limits: &Limits) -> Self {
        let addresses: Vec<_> = (0..account_count).map(get_address).collect();
        let config = EpochConfig {
            limits: limits.clone(),
            ..EpochConfig::new(shard_count)
        };
        let create_shard = |shard: ShardId| {
            let local = addresses
                .iter()
                .filter(|address| address.shard(shard_count) == shard);
            let accounts = local.map(|&address| (address, Account::new(OPENING_BALANCE)));
            Shard {
                engine: PaymentsEngine::new(executor, shard, &config),
                state: PaymentsState::from_genesis_accounts(shard, accounts),
                queue: InboundQueue::new(),
                pool: Vec::new(),
            }
        };
        let shards = (0..shard_count).map(ShardId).map(create_shard).collect();
        let checker = Checker::new(u64::from(account_count) * OPENING_BALANCE);
        Self {
            shards,
            master_height: 0,
            time_ms: TICK_MS,
            checker,
            are_externals_trailing: false,
            sequence: 0,
        }
    }

    /// Builds the following blocks with `executor`.
    pub fn set_executor(&mut self, executor: Payments) {
        let defaults = EpochConfig::new(self.shards.len() as u8);
        for (shard, Shard { engine, .. }) in (0..).map(ShardId).zip(&mut self.shards) {
            let config = EpochConfig {
                limits: engine.limits().clone(),
                ..defaults.clone()
            };
            *engine = PaymentsEngine::new(executor, shard, &config);
        }
    }

    fn get_shard_index(&self, address: &Address) -> usize {
        address.shard(self.shards.len() as u8).index()
    }

    pub fn get_account(&self, index: u32) -> Option<Account> {
        let address = get_address(index);
        self.shards[self.get_shard_index(&address)]
            .state
            .get_final_account(&address)
    }

    /// A valid payment whose sequence number is above all earlier ones.
    pub fn create_content(&mut self, sender: u32, action: Action) -> PaymentContent {
        self.sequence += 1;
        PaymentContent {
            sender: get_address(sender),
            sequence: self.sequence,
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: self.time_ms + 10_000,
            reference: Vec::new(),
            action,
        }
    }

    pub fn submit_content(&mut self, content: &PaymentContent) {
        let shard_index = self.get_shard_index(&content.sender);
        self.shards[shard_index].pool.push(seal(content));
    }

    pub fn submit(&mut self, sender: u32, action: Action) {
        let content = self.create_content(sender, action);
        self.submit_content(&content);
    }

    /// Submits `count` transfers of 1 from `sender` to `recipient`.
    pub fn submit_transfers(&mut self, sender: u32, recipient: u32, count: usize) {
        for chunk in vec![(recipient, 1); count].chunks(255) {
            self.submit(sender, create_transfers(chunk.iter().copied()));
        }
    }

    /// Submits a payment of any kind, often to one of a few hot accounts, and often a failing one.
    pub fn submit_random(&mut self, random: &mut StdRng, account_count: u32) {
        let draw_account = |random: &mut StdRng| match random.random_bool(0.6) {
            true => random.random_range(0..5),
            false => random.random_range(0..account_count + 8),
        };
        let action = match random.random_range(0..100) {
            0 => Action::Close,
            1..6 => Action::SetForwarding {
                target: get_address(draw_account(random)),
                share_basis_points: [0, 1, 5000, 10_000][random.random_range(0..4)],
            },
            6..12 => create_transfers([(draw_account(random), u64::MAX), (0, 1)]),
            _ => create_transfers(
                (0..random.random_range(1..6))
                    .map(|_| (draw_account(random), random.random_range(1..9000))),
            ),
        };
        let mut content = self.create_content(random.random_range(0..account_count + 2), action);
        match random.random_range(0..20) {
            0 => content.expires_at_ms = self.time_ms - 1,
            1 => content.expires_at_ms = self.time_ms,
            2 => content.expires_at_ms = u64::MAX,
            3 => content.allow_gaps = false,
            4 => content.sequence /= 2,
            5 => self.submit_content(&content),
            _ => {}
        }
        self.submit_content(&content);
    }

    /// Takes the pool of a shard as the inputs of its next block.
    pub fn take_inputs(&mut self, shard_index: usize) -> BlockInputs<SignedPayment> {
        let externals = std::mem::take(&mut self.shards[shard_index].pool);
        BlockInputs::new(self.time_ms, self.master_height, externals)
    }

    /// Builds one block on every shard, and finalizes them.
    pub fn run_tick(&mut self) -> Vec<PaymentsBlock> {
        let shard_indexes = 0..self.shards.len();
        let build_block = |shard_index| {
            let mut inputs = self.take_inputs(shard_index);
            if self.are_externals_trailing {
                inputs.leading_external_count = 0;
            }
            let Shard {
                engine,
                state,
                queue,
                ..
            } = &mut self.shards[shard_index];
            engine.build_block(state, &inputs, queue, None).unwrap()
        };
        let blocks: Vec<_> = shard_indexes.map(build_block).collect();
        self.finalize_blocks(&blocks);
        blocks
    }

    /// Runs ticks until no message is in flight. Returns their number.
    pub fn drain(&mut self) -> usize {
        for tick_count in 1..=5000 {
            self.run_tick();
            if self.checker.count_in_flight() == 0 {
                return tick_count;
            }
        }
        panic!(
            "{} messages are still in flight",
            self.checker.count_in_flight()
        );
    }

    /// Makes a master block of `blocks`, which must be in (shard, height) order.
    pub fn finalize_blocks(&mut self, blocks: &[PaymentsBlock]) {
        self.master_height += 1;
        self.time_ms += TICK_MS;
        for block in blocks {
            let Shard {
                engine,
                state,
                queue,
                ..
            } = &mut self.shards[block.header.shard.index()];
            let trace = engine
                .trace_block(state.final_header(), state.final_position(), block, queue)
                .unwrap();
            let trace = BlockTrace::decode(trace).unwrap();
            let config = EpochConfig {
                limits: engine.limits().clone(),
                execution_rounds: engine.executor().execution_rounds,
                ..EpochConfig::new(1)
            };
            rubicon_ledger::verify_external_groups(&trace, &block.externals, &config).unwrap();
            self.checker
                .check_block(&trace, block, self.master_height, engine.limits());
            let read_balance = |state: &PaymentsState, address: &Address| {
                (state.get_final_account(address)).map_or(0, |account| i128::from(account.balance))
            };
            let mut balances = sum_postings(&trace, block);
            (balances.iter_mut()).for_each(|(address, sum)| *sum += read_balance(state, address));
            state.finalize_oldest();
            // A trace of epoch 0 has no fees.
            for (address, expected) in balances.iter().filter(|_| block.header.epoch > 0) {
                assert_eq!(
                    read_balance(state, address),
                    *expected,
                    "postings give the balance"
                );
            }
            queue.retain(|master_height| master_height >= block.header.retain_from_master_height);
        }
        for (destination, shard) in (0..).map(ShardId).zip(&mut self.shards) {
            let get_slice = |block: &PaymentsBlock| {
                let slice = block.diff.get_slice(destination)?.clone();
                Some(InboundSlice::new(
                    block.header.shard,
                    block.header.height,
                    slice,
                ))
            };
            let slices = blocks.iter().filter_map(get_slice).collect();
            shard
                .queue
                .insert(self.master_height, Arc::new(Segment { slices }));
        }
        let sum_balances = |shard: &Shard| -> i128 {
            shard
                .state
                .capture_snapshot()
                .accounts()
                .map(|(_, account)| (i128::from(account.balance), account.issuance()))
                .map(|(balance, totals)| balance + totals.burned as i128 - totals.minted as i128)
                .sum()
        };
        self.checker
            .check_supply(self.shards.iter().map(sum_balances).sum());
    }
}
