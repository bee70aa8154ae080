//! A two-shard chain built with the real engine. Every tick makes one block of each shard.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_client::get_unix_time_ms;
use rubicon_engine::{BlockInputs, InboundQueue, InboundSlice, Segment};
use rubicon_ledger::{
    Account, Action, PaymentContent, Payments, PaymentsBlock, PaymentsEngine, PaymentsState,
    Recipient, SignedPayment, encode_payments,
};
use rubicon_master::{
    CertifiedHeader, FinalMasterBlock, FinalityVerifier, MasterBlock, MasterState, SignerSet,
    StateProof, derive_validator_keys,
};
use rubicon_types::{
    Address, EpochConfig, Genesis, GenesisShard, Limits, PublicKey, SecretKey, ShardAssignment,
    ShardId, TICK_MS, derive_account_key, encode,
};

use crate::cluster::Cluster;

pub const SHARD_COUNT: u8 = 2;
pub const FUNDED_COUNT: u64 = 8;
pub const OPENING_BALANCE: u64 = 1_000_000;
pub const VALIDATOR_KEY_INDEX: u64 = 1000;

pub fn get_key(index: u64) -> SecretKey {
    derive_account_key(1, index)
}

pub fn get_address(index: u64) -> Address {
    get_key(index).address()
}

pub fn create_transfers(recipients: &[(u64, u64)]) -> Action {
    let create_recipient = |&(index, amount)| Recipient {
        address: get_address(index),
        amount,
    };
    Action::Transfers(recipients.iter().map(create_recipient).collect())
}

fn create_opening_state(shard: ShardId) -> PaymentsState {
    let local = (0..FUNDED_COUNT)
        .map(get_address)
        .filter(|address| address.shard(SHARD_COUNT) == shard);
    PaymentsState::from_genesis_accounts(
        shard,
        local.map(|address| (address, Account::new(OPENING_BALANCE))),
    )
}

fn encode_opening_state(shard: ShardId) -> Option<rubicon_archive::OpeningStateReader> {
    let mut bytes = Vec::new();
    create_opening_state(shard)
        .capture_snapshot()
        .write_to(&mut bytes)
        .ok()?;
    Some(Box::new(std::io::Cursor::new(bytes)))
}

fn create_genesis(states: &[PaymentsState], limits: Limits) -> Genesis {
    let describe_shard = |state: &PaymentsState| GenesisShard {
        state_root: state.final_header().state_root,
        account_count: state.final_header().account_count,
        supply: 0,
    };
    let config = EpochConfig {
        limits,
        validators: vec![derive_validator_keys(&get_key(VALIDATOR_KEY_INDEX))],
        collators: vec![PublicKey([1; 32])],
        shards: vec![
            ShardAssignment {
                collators: vec![0],
                committee: vec![0]
            };
            states.len()
        ],
        ..EpochConfig::new(0)
    };
    Genesis {
        name: "mock".to_owned(),
        is_test_chain: true,
        config,
        shards: states.iter().map(describe_shard).collect(),
    }
}

pub struct MockChain {
    pub cluster: Cluster,
    /// The time of the newest block. It starts ahead of the wall clock, so that no indexer lags.
    pub time_ms: u64,
    /// By height, then shard.
    pub traces: Vec<Vec<Bytes>>,
    shards: Vec<(PaymentsState, InboundQueue)>,
    master_state: MasterState,
    pool: Vec<SignedPayment>,
    pending_blocks: Vec<PaymentsBlock>,
    sequence: u64,
}

impl MockChain {
    /// An account takes 500 credits per block, in several groups.
    pub async fn start() -> Self {
        Self::start_with_limits(Limits {
            max_account_work: 2000,
            max_slot_work: 1200,
            ..Limits::default()
        })
        .await
    }

    pub async fn start_with_limits(limits: Limits) -> Self {
        let states = Vec::from_iter((0..SHARD_COUNT).map(ShardId).map(create_opening_state));
        let genesis = create_genesis(&states, limits);
        Self {
            master_state: MasterState::genesis(&genesis),
            cluster: Cluster::start(genesis, Arc::new(encode_opening_state)).await,
            time_ms: get_unix_time_ms() + 3_600_000,
            traces: Vec::new(),
            shards: states
                .into_iter()
                .map(|state| (state, InboundQueue::new()))
                .collect(),
            pool: Vec::new(),
            pending_blocks: Vec::new(),
            sequence: 0,
        }
    }

    /// The final balance of `account`, from the engine's state.
    pub fn get_balance(&self, account: u64) -> u64 {
        let address = get_address(account);
        let (state, _) = &self.shards[address.shard(SHARD_COUNT).index()];
        state
            .get_final_account(&address)
            .map_or(0, |account| account.balance)
    }

    /// Signs a payment that can run in the next three blocks. Its reference is its sequence number.
    pub fn sign_payment(&mut self, sender: u64, action: Action) -> SignedPayment {
        self.sequence += 1;
        let content = PaymentContent {
            sender: get_address(sender),
            sequence: self.sequence,
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: self.time_ms + 3 * TICK_MS,
            reference: self.sequence.to_string().into(),
            action,
        };
        content
            .sign(&self.cluster.genesis.compute_chain_id(), &get_key(sender))
            .unwrap()
    }

    /// Signs a change of `sender` to its own key with key sequence number `sequence`.
    pub fn sign_key_change(&mut self, sender: u64, sequence: u64) -> SignedPayment {
        let action = Action::SetKeys(rubicon_ledger::KeySet::new(1, vec![get_address(sender)]));
        let content = PaymentContent {
            sequence,
            allow_gaps: false,
            uses_key_sequence: true,
            ..self.sign_payment(sender, action).to_content()
        };
        content
            .sign(&self.cluster.genesis.compute_chain_id(), &get_key(sender))
            .unwrap()
    }

    pub fn submit_key_change(&mut self, sender: u64, sequence: u64) -> SignedPayment {
        let payment = self.sign_key_change(sender, sequence);
        self.pool.push(payment.clone());
        payment
    }

    pub fn submit_payment(&mut self, sender: u64, action: Action) -> SignedPayment {
        let payment = self.sign_payment(sender, action);
        // The second copy is rejected, and must not appear in any answer.
        self.pool.extend([payment.clone(), payment.clone()]);
        payment
    }

    /// Account 1 forwards half to account 2, which is closed. Account 3 gets a backlog of three
    /// blocks. Returns a payment to accounts 1, 3 and a new one, which queues behind that backlog.
    pub fn submit_traffic(&mut self) -> SignedPayment {
        self.submit_payment(
            1,
            Action::SetForwarding {
                target: get_address(2),
                share_basis_points: 5000,
            },
        );
        self.submit_payment(2, Action::Close);
        (0..5).for_each(|_| drop(self.submit_payment(4, create_transfers(&[(3, 1); 255]))));
        self.run_ticks(1);
        self.submit_payment(0, create_transfers(&[(1, 100), (3, 7), (50, 9)]))
    }

    pub fn run_ticks(&mut self, count: usize) {
        for _ in 0..count {
            self.build_blocks();
            let mut blocks = std::mem::take(&mut self.pending_blocks);
            blocks.sort_by_key(|block| block.header.shard);
            self.finalize_blocks(&blocks);
            let height = self.master_state.height;
            for (shard, (_, queue)) in (0..).map(ShardId).zip(&mut self.shards) {
                let get_slice = |block: &PaymentsBlock| {
                    Some(InboundSlice::new(
                        block.header.shard,
                        block.header.height,
                        block.diff.get_slice(shard)?.clone(),
                    ))
                };
                queue.insert(
                    height,
                    Arc::new(Segment {
                        slices: blocks.iter().filter_map(get_slice).collect(),
                    }),
                );
            }
        }
    }

    /// Builds the blocks of one tick. The next master block finalizes them.
    pub fn build_blocks(&mut self) {
        self.time_ms += TICK_MS;
        let (blocks, traces): (Vec<_>, _) = (0..SHARD_COUNT)
            .map(|shard| self.build_block(ShardId(shard)))
            .unzip();
        self.traces.push(traces);
        self.pending_blocks.extend(blocks);
    }

    /// Finalizes one tick whose headers each claim `message_count` messages. Its blocks do not match them.
    pub fn finalize_large_headers(&mut self, message_count: u32) {
        self.build_blocks();
        let mut blocks = std::mem::take(&mut self.pending_blocks);
        for block in &mut blocks {
            block.header.external_count = message_count / 2;
            block.header.internal_count = message_count / 2;
        }
        self.finalize_blocks(&blocks);
        for (_, queue) in &mut self.shards {
            queue.insert(self.master_state.height, Arc::default());
        }
    }

    /// Returns the next block of `shard` and its trace.
    fn build_block(&mut self, shard: ShardId) -> (PaymentsBlock, Bytes) {
        let (config, (state, queue)) = (
            &self.cluster.genesis.config,
            &mut self.shards[shard.index()],
        );
        let engine = PaymentsEngine::new(Payments::new(config), shard, config);
        let mut inputs = BlockInputs::new(
            self.time_ms,
            self.master_state.height,
            self.pool
                .extract_if(.., |payment| payment.sender().shard(SHARD_COUNT) == shard)
                .collect(),
        );
        inputs.leading_external_count /= 3;
        let block = engine.build_block(state, &inputs, queue, None).unwrap();
        let trace = engine
            .trace_block(state.final_header(), state.final_position(), &block, queue)
            .unwrap();
        state.finalize_oldest();
        (block, trace)
    }

    /// Lists `blocks` in the next master block, and gives all of them to the replica.
    fn finalize_blocks(&mut self, blocks: &[PaymentsBlock]) {
        let (state, mut replica) = (&mut self.master_state, self.cluster.replica.lock().unwrap());
        (state.height, state.time_ms) = (state.height + 1, self.time_ms);
        for block in blocks {
            let entry = &mut state.shards[block.header.shard.index()];
            (entry.header, entry.finalized_at) = (block.header.clone(), state.height);
            let bytes = [
                &encode(&block.record.to_vec())[..],
                &encode_payments(&block.externals),
            ]
            .concat();
            replica.blocks.insert(block.header.hash(), bytes);
        }
        let certify = |block: &PaymentsBlock| CertifiedHeader {
            header: block.header.clone(),
            signers: SignerSet::new(1, [0]),
            certified_at_ms: 0,
        };
        let block = MasterBlock {
            epoch: state.config.epoch,
            height: state.height,
            parent_hash: state.block_hash,
            time_ms: state.time_ms,
            state_hash: state.hash(),
            headers: blocks.iter().map(certify).collect(),
            ..MasterBlock::default()
        };
        state.block_hash = block.hash();
        let verifier = FinalityVerifier::new(&self.cluster.genesis);
        let proof = verifier.sign_proof(
            &[get_key(VALIDATOR_KEY_INDEX)],
            state.height,
            state.block_hash,
        );
        let final_block = Arc::new(FinalMasterBlock { block, proof });
        replica.state = Some(StateProof::new(Arc::new(state.clone()), &final_block));
        replica.master_blocks.push(final_block);
    }
}
