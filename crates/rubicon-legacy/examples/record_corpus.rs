//! Writes `tests/legacy/corpus.zst` with the live engine, while that has the rules of versions 1 to 4.
//!
//! Usage: `record_corpus CHAIN_COUNT PATH`

#[path = "../tests/legacy/corpus.rs"]
mod corpus;

use std::sync::Arc;

use corpus::{Chain, Corpus, RecordedBlock};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::{
    AccountDirectory, Application, BlockInputs, InboundQueue, InboundSlice, Segment,
};
use rubicon_ledger::*;
use rubicon_master::*;
use rubicon_types::*;

const SHARD_COUNT: u8 = 2;
const ACCOUNT_COUNT: u8 = 14;

fn get_address(index: u8) -> Address {
    find_public_key(Address(Hash::of(&[index]).0))
}

fn pick<T: Copy, const N: usize>(random: &mut StdRng, values: [T; N]) -> T {
    values[random.random_range(0..N)]
}

fn draw_config(random: &mut StdRng, version: u32) -> EpochConfig {
    let max_block_work = pick(random, [2_000, 3_000, 10_000_000, 40_000_000]);
    let limits = Limits {
        max_block_work,
        max_external_work: max_block_work * 9 / 10,
        max_external_bytes: 1 << 20,
        message_overhead_work: pick(random, [0, 25, 150]),
        account_quota_work: pick(random, [4, 8, 20, 1_000]),
        max_account_work: pick(random, [4, 12, 40, 1_000]),
        reserved_range_work: max_block_work / pick(random, [2, 4, 100]),
        max_open_ranges: pick(random, [0, 2, 4_096]),
        max_scanned_messages: pick(random, [3, 16, 750_000]),
        max_group_slots: pick(random, [1, 3, 1_000_000]),
        max_slot_work: pick(random, [1, 45, 10_000_000]),
    };
    let mut config = EpochConfig {
        epoch: version - 1,
        protocol_version: version,
        execution_rounds: pick(random, [0, 0, 2]),
        limits,
        ..EpochConfig::new(SHARD_COUNT)
    };
    config.money.issuer = Some(Issuer {
        address: get_address(5),
        genesis_supply: 1 << 40,
    });
    config
}

fn draw_payment(random: &mut StdRng, version: u32, sequence: u64, time_ms: u64) -> SignedPayment {
    let draw_recipient = |random: &mut StdRng| {
        let end = pick(random, [4, ACCOUNT_COUNT + 3]);
        Recipient {
            address: get_address(random.random_range(0..end)),
            amount: random.random_range(1..9_000),
        }
    };
    let sender = get_address(random.random_range(0..ACCOUNT_COUNT + 1));
    let action = match random.random_range(0..if version == 1 { 34 } else { 40 }) {
        0 => Action::Close,
        1..4 => Action::SetForwarding {
            target: draw_recipient(random).address,
            share_basis_points: pick(random, [0, 5_000, 10_000]),
        },
        34 | 35 => Action::Mint(draw_recipient(random)),
        36 => Action::Burn(7),
        37.. => Action::SetKeys(KeySet::new(1, vec![sender, get_address(99)])),
        _ => Action::Transfers(Vec::from_iter(
            (0..pick(random, [1, 1, 4, 9])).map(|_| draw_recipient(random)),
        )),
    };
    let uses_key_sequence = version >= 3 && matches!(action, Action::SetKeys(_));
    let content = PaymentContent {
        sender,
        sequence: if uses_key_sequence { 0 } else { sequence },
        allow_gaps: !uses_key_sequence && random.random_bool(0.9),
        uses_key_sequence,
        max_fee: (version >= 3 && random.random()).then(|| pick(random, [1, 50])),
        nonce: (version >= 4 && random.random()).then_some(sequence),
        expires_at_ms: time_ms + pick(random, [0, 500, 500]),
        reference: vec![b'r'; pick(random, [0, 0, 5])],
        action,
    };
    let signers = Vec::from_iter((version >= 2 && random.random_bool(0.1)).then_some(sender));
    let signature = Signature([sequence as u8; 64]);
    (content.seal_with_signers(&Hash::ZERO, &signers, |_| [signature])).unwrap()
}

fn record_chain(seed: u64) -> Chain {
    let (random, version) = (&mut StdRng::seed_from_u64(seed), seed as u32 % 4 + 1);
    let config = draw_config(random, version);
    let mut shards = Vec::from_iter((0..SHARD_COUNT).map(ShardId).map(|shard| {
        let mut addresses = Vec::from_iter((0..ACCOUNT_COUNT).map(get_address));
        addresses.retain(|address| address.shard(SHARD_COUNT) == shard);
        let accounts = addresses.iter().map(|&key| (key, Account::new(100_000)));
        let engine = PaymentsEngine::new(Payments::new(&config), shard, &config);
        let state = PaymentsState::from_genesis_accounts(shard, accounts);
        (engine, state, InboundQueue::new())
    }));
    let mut chain = Chain {
        config: encode(&config),
        opening_snapshots: Vec::from_iter(shards.iter().map(|(_, state, _)| {
            let mut bytes = Vec::new();
            state.capture_snapshot().write_to(&mut bytes).unwrap();
            bytes
        })),
        master_blocks: Vec::new(),
    };
    let (mut sequence, mut time_ms) = (0, 0);
    for master_height in 1..=10 {
        let (mut blocks, mut recorded) = (Vec::new(), Vec::new());
        for (engine, state, queue) in &mut shards {
            for _ in 0..pick(random, [0, 1, 1, 1, 2]) {
                time_ms += TICK_MS;
                let mut payments = Vec::from_iter((0..pick(random, [0, 6, 16])).map(|_| {
                    sequence += 1;
                    draw_payment(random, version, sequence, time_ms)
                }));
                let shard = state.final_header().shard;
                payments.retain(|payment| payment.sender().shard(SHARD_COUNT) == shard);
                payments.truncate(8);
                let mut inputs = BlockInputs::new(time_ms, master_height - 1, payments);
                if version > 1 {
                    let limits = engine.limits();
                    let min_work = limits.get_min_inbound_work();
                    inputs.leading_external_count =
                        random.random_range(0..=inputs.leading_external_count);
                    inputs.inbound_work_budget = pick(random, [min_work, min_work * 20, u64::MAX]);
                }
                let block = match engine.build_block(state, &inputs, queue, None) {
                    Ok(block) => block,
                    Err(_) => continue,
                };
                let (parent, position) = (state.final_header(), state.final_position());
                let trace = engine.trace_block(parent, position, &block, queue).unwrap();
                let mut directory = AccountDirectory::with_index();
                directory.add_accounts(state);
                let senders = Vec::from_iter(block.externals.iter().map(SignedPayment::sender));
                let indexes = directory.find_indexes(&senders);
                let externals = encode_payments(&block.externals);
                recorded.push(RecordedBlock {
                    log_payload: encode(&(vec![Hash::ZERO], &block.record[..])),
                    batch: PaymentsApplication::compress_batch(&block.externals, &indexes).into(),
                    archive_hash: Hash::of_prefixed(&encode(&block.record[..]), &externals),
                    trace_hash: Hash::of(&trace),
                });
                state.finalize_oldest();
                blocks.push(block);
            }
        }
        for (shard, (_, _, queue)) in (0..).map(ShardId).zip(&mut shards) {
            let slices = blocks.iter().filter_map(|block| {
                let slice = block.diff.get_slice(shard)?.clone();
                Some(InboundSlice::new(
                    block.header.shard,
                    block.header.height,
                    slice,
                ))
            });
            let slices = slices.collect();
            queue.insert(master_height, Arc::new(Segment { slices }));
        }
        chain.master_blocks.push(recorded);
    }
    chain
}

fn create_master_block(epoch: u32) -> MasterBlock {
    let (signers, signature) = (SignerSet(vec![0b1011]), Signature([3; 64]));
    let certificates = [
        Certificate::Ed25519 {
            signers: signers.clone(),
            signatures: vec![signature; 3],
        },
        Certificate::Bls {
            signers: signers.clone(),
            signature: [4; 48],
        },
        Certificate::TickVotes { signers },
    ];
    let mut header = Header {
        epoch,
        ..Header::default()
    };
    header.progress.is_shard_congested = true;
    header.progress.congested_accounts = vec![CongestedAccount {
        account: get_address(1),
        admit_count: 5,
    }];
    header.progress.filters.ended_rules = AddressFilter::new([get_address(2)].into_iter());
    let create_readiness = |certificate| Readiness {
        collator: 1,
        shard: ShardId(2),
        term: 3,
        height: 4,
        complete_master_height: 5,
        signature,
        certificate,
    };
    let mut block = MasterBlock {
        epoch,
        readiness: [None, Some(certificates[1].clone())]
            .map(create_readiness)
            .into(),
        headers: Vec::from_iter(certificates.map(|certificate| CertifiedHeader {
            header: header.clone(),
            certificate,
            certified_at_ms: 9,
        })),
        ..MasterBlock::default()
    };
    if epoch > 0 {
        let hashes = [(ShardId(1), Hash([8; 32]))];
        block.tick_votes.default_hashes = hashes.into();
        block.tick_votes.votes = vec![BundledVote {
            validator: 2,
            default_shards: ShardSet(2),
            exceptions: hashes.into(),
            signature,
        }];
    }
    block
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let corpus = Corpus {
        chains: (0..arguments[1].parse().unwrap())
            .map(record_chain)
            .collect(),
        master_blocks: Vec::from_iter(
            [0, 1]
                .map(create_master_block)
                .map(|block| (encode(&block), block.hash())),
        ),
    };
    let bytes = zstd::encode_all(&encode(&corpus)[..], 19).unwrap();
    std::fs::write(&arguments[2], bytes).unwrap();
}
