//! A master chain whose shards' behaviour a test scripts tick by tick.

use rubicon_master::{
    Bitmap, Certificate, CertifiedHeader, MasterBlock, MasterState, Mempool, Readiness,
    StoredBlocks, TickVote, derive_validator_keys,
};
use rubicon_types::{
    EpochConfig, Genesis, GenesisShard, Hash, Header, MonotonicMs, SecretKey, ShardAssignment,
    ShardId, Signature, TICK_MS, VoteScheme,
};

pub const START_MS: u64 = 1_000_000 * TICK_MS;

/// The time from a tick until a running shard's votes reach the leader.
pub const CERTIFICATION_MS: u64 = 50;

pub fn create_validator_key(index: u16) -> SecretKey {
    SecretKey::from_seed(&Hash::of_value("validator", &index).0)
}

pub fn create_collator_key(index: u16) -> SecretKey {
    SecretKey::from_seed(&Hash::of_value("collator", &index).0)
}

/// Shard `n` has the preferred owner `n` and the standby `n + 1`.
pub fn create_genesis(shard_count: u16, validator_count: u16, vote_scheme: VoteScheme) -> Genesis {
    let create_shard = |index| ShardAssignment {
        collators: vec![index, index + 1],
        committee: (0..validator_count).collect(),
    };
    Genesis {
        name: "test".into(),
        is_test_chain: true,
        config: EpochConfig {
            max_payment_lifetime_ms: 1,
            vote_scheme,
            validators: (0..validator_count)
                .map(|index| derive_validator_keys(&create_validator_key(index)))
                .collect(),
            collators: (0..=shard_count)
                .map(|index| create_collator_key(index).public_key())
                .collect(),
            shards: (0..shard_count).map(create_shard).collect(),
            // The committed encodings hold this value.
            free_account_count: 1_500_000,
            ..EpochConfig::new(0)
        },
        shards: vec![GenesisShard::default(); shard_count.into()],
    }
}

pub fn create_child(parent: &Header, chain_time_ms: u64, master_ref: u64) -> Header {
    Header {
        epoch: 1,
        shard: parent.shard,
        height: parent.height + 1,
        parent_hash: parent.hash(),
        chain_time_ms,
        master_ref,
        ..Header::default()
    }
}

/// The transition and the mempool verify no signatures, so this serves for any certificate.
pub const PLACEHOLDER_CERTIFICATE: Certificate = Certificate::Ed25519 {
    signers: Bitmap(Vec::new()),
    signatures: Vec::new(),
};

pub fn attach_placeholder(header: Header) -> CertifiedHeader {
    CertifiedHeader {
        header,
        signers: Bitmap::default(),
        certified_at_ms: 0,
    }
}

pub struct Chain {
    pub genesis: Genesis,
    pub state: MasterState,
    pub mempool: Mempool,
    pub now_ms: u64,
    pub blocks: Vec<MasterBlock>,
    /// Whether the standby of shard 0 claims it, with the verifiers' votes, once its owner is overdue.
    pub has_standby: bool,
    /// What every validator has stored.
    stored_blocks: StoredBlocks,
}

impl Chain {
    pub fn new(shard_count: u16) -> Self {
        Self::from_genesis(create_genesis(shard_count, 1, VoteScheme::Ed25519))
    }

    pub fn from_genesis(genesis: Genesis) -> Self {
        Self {
            state: MasterState::genesis(&genesis),
            mempool: Mempool::new(&genesis),
            genesis,
            now_ms: START_MS,
            blocks: Vec::new(),
            has_standby: false,
            stored_blocks: StoredBlocks::default(),
        }
    }

    /// A chain whose shards have all run for ten ticks.
    pub fn start(shard_count: u16) -> Self {
        let mut chain = Self::new(shard_count);
        chain.run_ticks(10, |_, _| true);
        chain
    }

    /// Runs whole ticks. `produce` gets the owner and may edit its header; false withholds the header.
    pub fn run_ticks(
        &mut self,
        tick_count: u64,
        mut produce: impl FnMut(u16, &mut Header) -> bool,
    ) {
        for _ in 0..tick_count {
            let tick_ms = self.now_ms;
            let mut headers = Vec::new();
            for entry in &self.state.shards {
                let mut header = create_child(&entry.header, tick_ms, self.state.height);
                header.epoch = self.state.config.epoch;
                if produce(entry.owner, &mut header) {
                    headers.push(header);
                }
            }
            self.run_until(tick_ms + CERTIFICATION_MS);
            headers
                .into_iter()
                .for_each(|header| self.submit_header(header));
            self.run_until(tick_ms + TICK_MS);
        }
    }

    /// Proposes and finalizes blocks as the mempool schedules them.
    pub fn run_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            if self
                .mempool
                .get_proposal_time_ms(&self.state, self.state.time_ms, 0, self.now_ms)
                <= self.now_ms
            {
                let (block, state) = self.mempool.build_block(
                    &self.genesis.first_epoch().config,
                    &self.state,
                    self.now_ms,
                );
                assert_eq!(
                    self.state
                        .apply(&self.genesis.first_epoch().config, &block)
                        .as_ref(),
                    Ok(&state)
                );
                self.mempool.prune(&state);
                self.state = state;
                self.blocks.push(block);
                if self.has_standby && self.state.is_owner_overdue(ShardId(0)) {
                    self.submit_readiness(1 - self.get_ownership().0);
                }
            }
            self.now_ms += 10;
        }
    }

    /// Gives the leader `header` from its shard's owner, and every validator's vote for it.
    pub fn submit_header(&mut self, header: Header) {
        let (config, now_ms) = (&self.state.config, self.now_ms);
        let owner = self.state.shards[header.shard.index()].owner;
        (self.stored_blocks).insert_block(header.clone(), header.hash(), now_ms, MonotonicMs::ZERO);
        self.mempool.insert_header(config, owner, header, now_ms);
        let stored_times_ms = self.stored_blocks.take_vote(&self.state);
        for validator in 0..config.validators.len() as u16 {
            let is_member =
                |shard: ShardId| config.shards[shard.index()].committee.contains(&validator);
            let blocks = stored_times_ms
                .keys()
                .filter(|(shard, _)| is_member(*shard));
            let vote = TickVote {
                validator,
                blocks: blocks.copied().collect(),
                signature: Signature([0; 64]),
            };
            self.mempool.insert_tick_vote(config, vote, [], now_ms);
        }
    }

    /// The statement of a `collator` that is fully caught up with shard 0.
    pub fn sign_readiness(&self, collator: u16) -> Readiness {
        let (entry, chain_id) = (&self.state.shards[0], self.genesis.compute_chain_id());
        let key = create_collator_key(collator);
        Readiness::sign(
            &chain_id,
            &key,
            collator,
            ShardId(0),
            entry.term,
            entry.header.height,
            self.state.height,
        )
    }

    /// Submits that statement, with the verifiers' votes.
    pub fn submit_readiness(&mut self, collator: u16) {
        self.mempool.insert_readiness(Readiness {
            certificate: Some(PLACEHOLDER_CERTIFICATE),
            ..self.sign_readiness(collator)
        });
    }

    /// Shard 0's owner and term.
    pub fn get_ownership(&self) -> (u16, u64) {
        (self.state.shards[0].owner, self.state.shards[0].term)
    }
}
