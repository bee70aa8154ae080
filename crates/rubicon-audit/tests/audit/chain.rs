//! Generates records by running the real engine on random payments.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::{BlockInputs, InboundQueue, InboundSlice, Segment};
use rubicon_ledger::*;
use rubicon_types::*;

use crate::record::{Block, Record, ShardRecord};

const START_MS: u64 = 1_800_000_000_000;
const OPENING_BALANCE: u64 = 1_000_000_000;
const MAX_LIFETIME_MS: u64 = 60_000;

#[derive(Clone)]
pub struct Scenario {
    /// An odd seed also creates the opening accounts in address order.
    pub seed: u64,
    pub shard_count: u8,
    pub account_count: u64,
    pub payments_per_tick: usize,
    /// The number of ticks with payments.
    pub tick_count: u64,
    /// The number of further ticks without payments.
    pub drain_tick_count: u64,
    /// Whether to send only valid payments, each to one uniformly drawn account.
    pub is_plain: bool,
    /// Whether to send holds, grants and orders instead, among four accounts. The first is the controller.
    pub is_delegated: bool,
    pub limits: Limits,
}

impl Scenario {
    /// Every kind of payment, a hot account, and limits that keep ranges open across blocks.
    pub fn create_mixed(seed: u64) -> Self {
        let limits = Limits {
            account_quota_work: 6,
            max_account_work: 10,
            max_open_ranges: 3,
            max_group_slots: 8,
            max_slot_work: 10,
            ..Limits::default()
        };
        Self {
            seed,
            shard_count: 3,
            account_count: 90,
            payments_per_tick: 60,
            tick_count: 15,
            drain_tick_count: 150,
            is_plain: false,
            is_delegated: false,
            limits,
        }
    }

    pub fn without_drain(self) -> Self {
        Self {
            drain_tick_count: 0,
            ..self
        }
    }

    pub fn generate_record(&self) -> Record {
        let mut chain = Chain::new(self);
        for tick in 1..=self.tick_count + self.drain_tick_count {
            let payment_count = if tick <= self.tick_count {
                self.payments_per_tick
            } else {
                0
            };
            chain.run_tick(tick, payment_count);
        }
        for (shard, state) in chain.record.shards.iter_mut().zip(&chain.states) {
            let get_balance = |address| state.get_account(address).unwrap().balance;
            shard.balances = shard
                .opening
                .iter()
                .map(|(address, _)| (*address, get_balance(address)))
                .collect();
        }
        chain.record.derive_answers(&chain.payments);
        chain.record
    }
}

struct Chain<'a> {
    scenario: &'a Scenario,
    rng: StdRng,
    chain_id: Hash,
    addresses: Vec<Address>,
    signer: TestSigner,
    next_sequences: Vec<u64>,
    states: Vec<PaymentsState>,
    queues: Vec<InboundQueue>,
    payments: Vec<SignedPayment>,
    record: Record,
}

impl<'a> Chain<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        let accounts = TestAccounts::new(scenario.seed);
        let addresses = accounts.derive_addresses(0..scenario.account_count);
        let mut shards = vec![ShardRecord::default(); scenario.shard_count.into()];
        for address in &addresses {
            shards[address.shard(scenario.shard_count).index()]
                .opening
                .push((*address, OPENING_BALANCE));
        }
        if scenario.seed % 2 == 1 {
            shards
                .iter_mut()
                .for_each(|shard| shard.opening.sort_unstable());
        }
        let create_state = |(index, shard): (u8, &ShardRecord)| {
            let accounts = shard
                .opening
                .iter()
                .map(|&(address, balance)| (address, Account::new(balance)));
            PaymentsState::from_genesis_accounts(ShardId(index), accounts)
        };
        let states: Vec<_> = (0..).zip(&shards).map(create_state).collect();
        let mut genesis = create_genesis(&states, scenario.limits.clone());
        if scenario.is_delegated {
            let keys = vec![addresses[0]];
            genesis.config.money.controllers = Some(ControllerKeys { threshold: 1, keys });
            // Short enough for ended records to be replaced.
            genesis.config.max_payment_lifetime_ms = 5_000;
        }
        Self {
            scenario,
            rng: StdRng::seed_from_u64(scenario.seed),
            chain_id: genesis.compute_chain_id(),
            signer: accounts.create_signer(0),
            next_sequences: vec![0; addresses.len()],
            addresses,
            queues: vec![InboundQueue::new(); states.len()],
            states,
            payments: Vec::new(),
            record: Record { genesis, shards },
        }
    }

    /// Builds each shard's next block, and finalizes them in master block `tick`.
    fn run_tick(&mut self, tick: u64, payment_count: usize) {
        let (shard_count, chain_time_ms) = (self.scenario.shard_count, START_MS + tick * TICK_MS);
        let mut externals = vec![Vec::new(); shard_count.into()];
        for _ in 0..payment_count {
            let payment = match self.scenario.is_delegated {
                true => self.create_delegated_payment(chain_time_ms),
                false => self.create_payment(chain_time_ms),
            };
            externals[payment.sender().shard(shard_count).index()].push(payment.clone());
            self.payments.push(payment);
        }
        let mut slices = vec![Vec::new(); shard_count.into()];
        for (shard, externals) in ShardSet::all(shard_count).iter().zip(externals) {
            let executor = Payments::new(&self.record.genesis.config);
            let engine = PaymentsEngine::new(executor, shard, &self.record.genesis.config);
            let (state, queue) = (&mut self.states[shard.index()], &self.queues[shard.index()]);
            let mut inputs = BlockInputs::new(chain_time_ms, tick - 1, externals);
            if engine.limits().max_block_work == Limits::default().max_block_work {
                // A smaller block would leave no work for trailing externals.
                inputs.leading_external_count /= 2;
            }
            let block = engine.build_block(state, &inputs, queue, None).unwrap();
            let trace =
                engine.trace_block(state.final_header(), state.final_position(), &block, queue);
            state.finalize_oldest();
            self.record.shards[shard.index()]
                .blocks
                .push(Block::decode(tick, trace.unwrap()));
            for (destination, slice) in block.diff.iter() {
                let slice = InboundSlice::new(shard, tick, slice.clone());
                slices[destination.index()].push(slice);
            }
        }
        for (queue, slices) in self.queues.iter_mut().zip(slices) {
            queue.insert(tick, Arc::new(Segment { slices }));
        }
    }

    fn create_payment(&mut self, chain_time_ms: u64) -> SignedPayment {
        let index = self.rng.random_range(0..self.addresses.len());
        let sender = self.addresses[index];
        let mut content = PaymentContent {
            sender,
            sequence: self.next_sequences[index],
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: chain_time_ms + self.rng.random_range(0..4) * TICK_MS,
            reference: Vec::new(),
            action: Action::Transfers(vec![self.draw_recipient()]),
        };
        self.next_sequences[index] += 1;
        if !self.scenario.is_plain {
            self.vary_content(&mut content, chain_time_ms);
            if self.rng.random_ratio(1, 50) {
                let key = SecretKey::from_seed(&self.rng.random());
                return PaymentContent {
                    sender: key.address(),
                    ..content
                }
                .sign(&self.chain_id, &key)
                .unwrap();
            }
        }
        content
            .seal(&self.chain_id, |id| {
                self.signer.sign_payment(index as u64, &sender, id)
            })
            .unwrap()
    }

    /// An odd seed also fills the accounts with long holds and grants.
    fn create_delegated_payment(&mut self, time_ms: u64) -> SignedPayment {
        let (parties, rng) = (&self.addresses[..4], &mut self.rng);
        let address = parties[rng.random_range(0..parties.len())];
        let state = &self.states[address.shard(self.scenario.shard_count).index()];
        let actions = RandomActions {
            parties,
            controller: parties[0],
            max_amount: OPENING_BALANCE >> (12 * (self.scenario.seed % 2)),
            time_ms,
        };
        let account = state.get_account(&address).unwrap();
        let fills_accounts = self.scenario.seed % 2 == 1;
        let (mut content, signer) = loop {
            let drawn = actions.draw_payment(address, &account, |bound| rng.random_range(0..bound));
            let adds_record = matches!(
                drawn.0.action,
                Action::Authorize(_) | Action::Grant(_) | Action::Unfreeze
            );
            if !fills_accounts || adds_record || rng.random_ratio(1, 20) {
                break drawn;
            }
        };
        if content.get_counter() == Counter::Payments {
            content.sequence = self.payments.len() as u64;
        }
        match &mut content.action {
            Action::Authorize(terms) if fills_accounts => terms.duration_s *= 6,
            Action::Grant(terms) if fills_accounts => {
                terms.key = self.addresses[rng.random_range(0..self.addresses.len())];
                terms.expires_at_ms = Some(time_ms + 20_000);
            }
            Action::Revoke { key } if rng.random_ratio(1, 8) => {
                let (target, share_basis_points) = (*key, 9000);
                content.action = Action::SetForwarding {
                    target,
                    share_basis_points,
                };
            }
            _ => {}
        }
        let index = self
            .addresses
            .iter()
            .position(|key| *key == signer)
            .unwrap();
        let sign_id = |id: &Hash| [self.signer.sign_payment(index as u64, &signer, id)];
        (content.seal_with_signers(&self.chain_id, &[signer], sign_id)).unwrap()
    }

    fn draw_recipient(&mut self) -> Recipient {
        let address = match self.rng.random_range(0..10) {
            0..2 if !self.scenario.is_plain => self.addresses[0],
            2 if !self.scenario.is_plain => Address(self.rng.random()),
            _ => self.addresses[self.rng.random_range(0..self.addresses.len())],
        };
        Recipient {
            address,
            amount: self.rng.random_range(1..1000),
        }
    }

    fn vary_content(&mut self, content: &mut PaymentContent, chain_time_ms: u64) {
        match self.rng.random_range(0..80) {
            0..3 => content.expires_at_ms = chain_time_ms - 1,
            3..5 => {
                content.expires_at_ms =
                    chain_time_ms + MAX_LIFETIME_MS + self.rng.random_range(0..2)
            }
            5..9 => content.sequence = content.sequence.saturating_sub(1),
            9..13 => {
                content.allow_gaps = false;
                content.sequence += self.rng.random_range(0..2);
            }
            13..16 => {
                let recipient = Recipient {
                    amount: u64::MAX,
                    ..self.draw_recipient()
                };
                content.action = Action::Transfers(vec![recipient; self.rng.random_range(1..3)]);
            }
            16..24 => {
                content.action = Action::Transfers((0..3).map(|_| self.draw_recipient()).collect())
            }
            24 => content.action = Action::Close,
            25..28 => {
                // A rule that targets its own account runs into the hop limit.
                let target = if self.rng.random() {
                    content.sender
                } else {
                    self.draw_recipient().address
                };
                let share_basis_points = [0, 1, 2500, 10_000][self.rng.random_range(0..4)];
                content.action = Action::SetForwarding {
                    target,
                    share_basis_points,
                };
            }
            28 => content.sequence = 1 << 63,
            29 => {
                let address = Address([0; 32]);
                content.action = Action::Transfers(vec![Recipient { address, amount: 1 }]);
            }
            _ => {}
        }
    }
}

fn create_genesis(states: &[PaymentsState], limits: Limits) -> Genesis {
    let key = PublicKey([1; 32]);
    let create_shard = |state: &PaymentsState| GenesisShard {
        state_root: state.tip_header().state_root,
        account_count: state.tip_header().account_count,
        supply: state.tip_header().account_count * OPENING_BALANCE,
    };
    Genesis {
        name: "audit test".to_owned(),
        is_test_chain: true,
        config: EpochConfig {
            fee: 3,
            free_account_count: 40,
            min_opening_amount: 100,
            max_payment_lifetime_ms: MAX_LIFETIME_MS,
            limits,
            validators: vec![ValidatorKeys {
                signing_key: key,
                bls_key: [0; 96],
                bls_proof: [0; 48],
            }],
            collators: vec![key],
            shards: vec![
                ShardAssignment {
                    collators: vec![0],
                    committee: vec![0]
                };
                states.len()
            ],
            ..EpochConfig::new(0)
        },
        shards: states.iter().map(create_shard).collect(),
    }
}
