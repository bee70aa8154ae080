//! Times the engine's share of a validator's work: every shard's blocks in interleaved pieces, with real slices between them.
//!
//! `cargo run --release -p rubicon-ledger --example validator_loop -- SHARDS ACCOUNTS_PER_SHARD zipf|uniform|new|cards TICKS`
//!
//! Each block has 11,250 payments, as at 1.2 million payments/s on 64 shards. It prints each step's median time per payment.
//! With `cards`, half of them are authorizations, and half capture those of eight ticks before.
//! Set `MIMALLOC_PURGE_DELAY=-1` to keep freed memory, as the servers do.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::{ExternalBatch, InboundQueue, InboundSlice, QueueInputs, Segment};
use rubicon_ledger::{
    Account, Action, ActionKind, HoldTerms, OpeningRule, PaymentContent, Payments, PaymentsBlock,
    PaymentsEngine, PaymentsState, Recipient, SignedPayment, decode_payments, find_public_key,
};
use rubicon_types::{Address, EpochConfig, Hash, ShardId, Signature};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PIECE_COUNT: usize = 10;
const PIECE_PAYMENT_COUNT: usize = 1125;
/// The pieces that run before the queue.
const LEADING_PIECE_COUNT: usize = 4;
const EXPIRY_MS: u64 = 50_000;
const CAPTURE_DELAY_TICKS: usize = 8;
const STEPS: [&str; 5] = ["decode", "externals", "queue", "finish", "free"];

struct Traffic {
    /// By shard.
    addresses: Vec<Vec<Address>>,
    /// The Zipf exponents of senders and recipients.
    exponents: (f64, f64),
    has_new_recipients: bool,
    /// With `cards`: each shard's captures that are not yet sent.
    captures: Option<Vec<VecDeque<SignedPayment>>>,
    random: StdRng,
    sequence: u64,
}

impl Traffic {
    /// Draws one of `count` ranks, and scatters them.
    fn draw_index(&mut self, count: usize, exponent: f64) -> usize {
        let power = 1.0 - exponent;
        let (low, high) = (0.5f64.powf(power), (count as f64 + 0.5).powf(power));
        let rank = (low + self.random.random::<f64>() * (high - low)).powf(1.0 / power);
        rank.round() as usize * 1_000_003 % count
    }

    /// Returns the payments, and the index of each sender.
    fn create_batch(&mut self, shard: usize) -> (Bytes, Vec<u32>) {
        let mut senders = Vec::new();
        let (shard_count, account_count) = (self.addresses.len(), self.addresses[0].len());
        let mut batch = Vec::with_capacity(157 * PIECE_PAYMENT_COUNT);
        for _ in 0..PIECE_PAYMENT_COUNT {
            let sender = self.draw_index(account_count, self.exponents.0);
            let recipient = self.draw_index(shard_count * account_count, self.exponents.1);
            let recipient = match self.has_new_recipients {
                true => find_public_key(Address(self.random.random())),
                false => self.addresses[recipient % shard_count][recipient / shard_count],
            };
            self.sequence += 1;
            // A capture runs on another account than the drawn one.
            senders.extend(self.captures.is_none().then_some(sender as u32));
            if let Some(captures) = &mut self.captures {
                let payer = self.addresses[shard][sender];
                let payment =
                    create_card_payment(&mut captures[shard], payer, recipient, self.sequence);
                batch.extend_from_slice(payment.as_bytes());
                continue;
            }
            // Version 1 with `allow_gaps`, no reference, one transfer and a signature of zeros.
            batch.extend([1, 1]);
            batch.extend(self.addresses[shard][sender].0);
            batch.extend(
                [self.sequence, EXPIRY_MS]
                    .map(u64::to_le_bytes)
                    .as_flattened(),
            );
            batch.extend([0, ActionKind::Transfers as u8, 1]);
            batch.extend(recipient.0);
            batch.extend(self.random.random_range(1..100_000u64).to_le_bytes());
            batch.extend([0; 64]);
        }
        (batch.into(), senders)
    }
}

/// The oldest of `captures` if it is due, or else an authorization, whose capture joins them.
fn create_card_payment(
    captures: &mut VecDeque<SignedPayment>,
    payer: Address,
    payee: Address,
    sequence: u64,
) -> SignedPayment {
    let open_count = CAPTURE_DELAY_TICKS * PIECE_COUNT * PIECE_PAYMENT_COUNT / 2;
    if captures.len() > open_count {
        return captures.pop_front().expect("a capture is due");
    }
    let seal = |action, sequence, signers: &[Address]| {
        let content = PaymentContent {
            sender: payer,
            sequence,
            allow_gaps: signers.is_empty(),
            uses_key_sequence: false,
            max_fee: None,
            nonce: None,
            expires_at_ms: EXPIRY_MS,
            reference: Vec::new(),
            action,
        };
        (content.seal_with_signers(&Hash::ZERO, signers, |_| [Signature([0; 64])]))
            .expect("the content is valid")
    };
    let terms = HoldTerms {
        payee,
        amount: 1000,
        duration_s: 60,
        capture_keys: None,
    };
    let authorization = seal(Action::Authorize(terms), sequence, &[]);
    let capture = Action::Capture {
        hold_id: *authorization.id(),
        recipient: Recipient {
            address: payee,
            amount: 800,
        },
    };
    captures.push_back(seal(capture, 0, &[payee]));
    authorization
}

struct Replica {
    engine: PaymentsEngine,
    state: PaymentsState,
    pieces: Vec<ExternalBatch<SignedPayment>>,
    block: Option<PaymentsBlock>,
}

/// Runs `step` on every replica in turn, and adds the time to `total_s`.
fn run_step(
    replicas: &mut [Replica],
    total_s: &mut f64,
    mut step: impl FnMut(usize, &mut Replica),
) {
    let start = Instant::now();
    (replicas.iter_mut().enumerate()).for_each(|(shard, replica)| step(shard, replica));
    *total_s += start.elapsed().as_secs_f64();
}

/// The queue of `destination` at `master_height`, which made the replicas' last blocks final.
fn create_queue(replicas: &[Replica], destination: ShardId, master_height: u64) -> InboundQueue {
    let blocks = replicas.iter().filter_map(|replica| replica.block.as_ref());
    let slices = blocks.filter_map(|block| {
        let slice = block.diff.get_slice(destination)?.clone();
        Some(InboundSlice::new(
            block.header.shard,
            block.header.height,
            slice,
        ))
    });
    let (mut queue, slices) = (InboundQueue::new(), slices.collect());
    queue.insert(master_height, Arc::new(Segment { slices }));
    queue
}

/// Returns the seconds of each of [`STEPS`].
#[inline(never)]
fn run_tick(replicas: &mut [Replica], batches: Vec<Vec<(Bytes, Vec<u32>)>>, tick: u64) -> [f64; 5] {
    let [
        mut decode_s,
        mut externals_s,
        mut queue_s,
        mut finish_s,
        mut free_s,
    ] = [0.0; 5];
    let shards = (0..replicas.len() as u8).map(ShardId);
    let queues = Vec::from_iter(shards.map(|shard| create_queue(replicas, shard, tick)));
    run_step(replicas, &mut externals_s, |_, replica| {
        (replica.engine.start_block(&mut replica.state, tick)).expect("time advances");
    });
    for (piece_index, batches) in batches.into_iter().enumerate() {
        if piece_index == LEADING_PIECE_COUNT {
            let inputs = QueueInputs {
                master_ref: tick,
                work_budget: u64::MAX,
            };
            run_step(
                replicas,
                &mut queue_s,
                |shard, Replica { engine, state, .. }| {
                    (engine.add_queue(state, inputs, &queues[shard], None))
                        .expect("the queue is complete");
                },
            );
        }
        run_step(replicas, &mut decode_s, |shard, replica| {
            let (bytes, mut senders) = (batches[shard].0.clone(), batches[shard].1.iter().copied());
            let payments = decode_payments(&Hash::ZERO, bytes).expect("the batch is valid");
            (replica.pieces).push(ExternalBatch::with_sender_indexes(payments, |_| {
                senders.next()
            }));
        });
        run_step(
            replicas,
            &mut externals_s,
            |_,
             Replica {
                 engine,
                 state,
                 pieces,
                 ..
             }| {
                (engine.add_batch(state, &pieces[piece_index], None)).expect("the block has room");
            },
        );
    }
    run_step(replicas, &mut free_s, |_, replica| replica.block = None);
    run_step(replicas, &mut finish_s, |_, replica| {
        let block =
            (replica.engine.finish_block(&mut replica.state, None)).expect("the block is open");
        assert!(block.outcomes.iter().all(|&outcome| outcome == 0));
        assert_eq!(block.header.progress.backlog_count, 0);
        replica.block = Some(block);
    });
    let mut queues = queues.into_iter();
    run_step(replicas, &mut free_s, |_, replica| {
        replica.state.finalize_oldest();
        replica.pieces.clear();
        queues.next();
    });
    [decode_s, externals_s, queue_s, finish_s, free_s]
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let get_argument = |index: usize, default| arguments.get(index).map_or(default, String::as_str);
    let [shard_count, account_count, tick_count] =
        [(0, "64"), (1, "78000"), (3, "12")].map(|(index, default)| {
            get_argument(index, default)
                .parse::<usize>()
                .expect("expected a number")
        });
    let (mode, mut random) = (get_argument(2, "zipf"), StdRng::seed_from_u64(1));
    let mut addresses = vec![Vec::new(); shard_count];
    while addresses.iter().any(|list| list.len() < account_count) {
        let address = Address(random.random());
        let list = &mut addresses[address.shard(shard_count as u8).index()];
        list.extend((list.len() < account_count).then_some(address));
    }
    let config = EpochConfig::new(shard_count as u8);
    let mut executor = Payments::new(&config);
    executor.opening_rule = OpeningRule::UNLIMITED;
    let create_replica = |(shard, addresses): (ShardId, &Vec<Address>)| Replica {
        engine: PaymentsEngine::new(Clone::clone(&executor), shard, &config),
        state: PaymentsState::from_genesis_accounts(
            shard,
            addresses
                .iter()
                .map(|&address| (address, Account::new(1 << 40))),
        ),
        pieces: Vec::new(),
        block: None,
    };
    let mut replicas = Vec::from_iter((0..).map(ShardId).zip(&addresses).map(create_replica));
    let mut traffic = Traffic {
        addresses,
        exponents: if mode == "zipf" {
            (0.6, 0.99)
        } else {
            (0.0, 0.0)
        },
        has_new_recipients: mode == "new",
        captures: (mode == "cards").then(|| vec![VecDeque::new(); shard_count]),
        random,
        sequence: 0,
    };
    let mut samples = Vec::new();
    for tick in 1..=tick_count as u64 {
        let create_batches = |_| {
            (0..shard_count)
                .map(|shard| traffic.create_batch(shard))
                .collect()
        };
        let batches = (0..PIECE_COUNT).map(create_batches).collect();
        let times_s = run_tick(&mut replicas, batches, tick);
        // The first tick has no credits, and the second still grows the heap.
        let warmup_tick_count = 2 + traffic
            .captures
            .as_ref()
            .map_or(0, |_| CAPTURE_DELAY_TICKS / 2);
        samples.extend((tick > warmup_tick_count as u64).then_some(times_s));
    }
    let convert_to_ns =
        |time_s: f64| time_s * 1e9 / (shard_count * PIECE_COUNT * PIECE_PAYMENT_COUNT) as f64;
    let mut total_ns = 0.0;
    for (index, name) in STEPS.into_iter().enumerate() {
        samples.sort_by(|left, right| left[index].total_cmp(&right[index]));
        let median_ns = convert_to_ns(samples[samples.len() / 2][index]);
        print!("{name} {median_ns:.0}, ");
        total_ns += median_ns;
    }
    let max_finish_s = (samples.iter().map(|times_s| times_s[3])).fold(0.0, f64::max);
    println!(
        "slowest finish {:.0}; total {total_ns:.0} ns per payment",
        convert_to_ns(max_finish_s)
    );
}
