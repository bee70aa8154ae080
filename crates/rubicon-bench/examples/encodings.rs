//! Builds a workload's blocks on one thread, and prints the bytes and time per payment of the encodings
//! in use and of their rivals (`journal/decisions/protocol/compact-encodings.md`). Each timed step starts with cold
//! caches.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    hint::black_box,
    sync::Arc,
};

use anyhow::{Context, Result};
use rubicon_bench::{Traffic, Workload};
use rubicon_engine::{
    AccountDirectory, Application, BlockInputs, InboundQueue, InboundSlice, Segment,
};
use rubicon_ledger::{
    Account, Payments, PaymentsApplication, PaymentsBlock, PaymentsEngine, PaymentsState,
    SignedPayment, decode_payments,
};
use rubicon_types::{Address, EpochConfig, Hash, ShardId, ShardSet, TICK_MS, encode};
use rustix::time::{ClockId, clock_gettime};

const START_UNIX_MS: u64 = 1_800_000_000_000;
const FLUSH_OFFSETS_MS: [u64; 4] = [200, 380, 520, 600];
const DICTIONARY_LENGTH: usize = 1 << 16;

/// Totals by name.
struct Meter {
    totals: BTreeMap<&'static str, usize>,
    /// Larger than the last-level cache.
    eviction_buffer: Vec<u64>,
}

impl Meter {
    fn add(&mut self, name: &'static str, value: usize) {
        *self.totals.entry(name).or_default() += value;
    }

    fn time<T>(&mut self, name: &'static str, run: impl FnOnce() -> T) -> T {
        let start = clock_gettime(ClockId::ThreadCPUTime);
        let result = black_box(run());
        let elapsed = clock_gettime(ClockId::ThreadCPUTime) - start;
        self.add(
            name,
            (elapsed.tv_sec * 1_000_000_000 + elapsed.tv_nsec) as usize,
        );
        result
    }

    fn evict_caches(&self) {
        black_box(self.eviction_buffer.iter().step_by(8).sum::<u64>());
    }
}

/// A rival: the last [`DICTIONARY_LENGTH`] recipients that a shard's batches wrote in full.
#[derive(Default)]
struct StreamDictionary {
    addresses: Vec<Address>,
    indexes: HashMap<Address, usize>,
}

impl StreamDictionary {
    /// Returns the index of `address`, or adds it.
    fn find_or_insert(&mut self, address: Address) -> Option<usize> {
        let index = (self.indexes.get(&address).copied())
            .filter(|index| index + DICTIONARY_LENGTH >= self.addresses.len());
        if index.is_none() {
            self.indexes.insert(address, self.addresses.len());
            self.addresses.push(address);
        }
        index
    }
}

struct Shard {
    id: ShardId,
    engine: PaymentsEngine,
    state: PaymentsState,
    directory: AccountDirectory,
    queue: InboundQueue,
    payments: Vec<SignedPayment>,
    dictionary: StreamDictionary,
}

fn list_recipients(payments: &[SignedPayment]) -> Vec<Address> {
    let recipients = payments.iter().flat_map(SignedPayment::recipients);
    recipients.map(|recipient| recipient.address).collect()
}

/// The size of the recipients of `payments`, if a repeated one takes one byte.
fn count_recipient_bytes(payments: &[SignedPayment]) -> usize {
    let recipients = list_recipients(payments);
    recipients.len() + 31 * HashSet::<Address>::from_iter(recipients).len()
}

/// Measures one batch of each shard, and adds it to the shard's next block.
fn measure_batches(meter: &mut Meter, shards: &mut [Shard], batches: &[Vec<SignedPayment>]) {
    let mut encodings = Vec::new();
    meter.evict_caches();
    for (shard, payments) in shards.iter().zip(batches) {
        encodings.push(meter.time("ns: batch, compress", || {
            let senders: Vec<_> = payments.iter().map(SignedPayment::sender).collect();
            let indexes = shard.directory.find_indexes(&senders);
            PaymentsApplication::compress_batch(payments, &indexes)
        }));
    }
    meter.evict_caches();
    for (shard, batch) in shards.iter_mut().zip(&encodings) {
        let senders = meter.time("ns: batch, resolve senders", || {
            let indexes = PaymentsApplication::list_batch_accounts(batch).unwrap();
            shard.directory.get_addresses(&indexes).unwrap()
        });
        let plain = meter.time("ns: batch, expand", || {
            PaymentsApplication::expand_batch(batch, &senders, usize::MAX).unwrap()
        });
        meter.time("ns: batch, hash compact", || Hash::of(batch));
        meter.time("ns: batch, hash plain", || Hash::of(&plain));
        meter.add("bytes: batch, compact", batch.len());
        meter.add("bytes: batch, plain", plain.len());
        let decode = || decode_payments(&Hash::ZERO, plain).unwrap();
        (shard.payments).extend(meter.time("ns: batch, decode plain", decode));
    }
}

/// Measures the rival ways to name the recipients of one batch of each shard.
fn measure_recipients(meter: &mut Meter, shards: &mut [Shard], batches: &[Vec<SignedPayment>]) {
    let (mut dictionary_hits, mut account_indexes) = (Vec::new(), Vec::new());
    for (shard_index, payments) in batches.iter().enumerate() {
        let recipients = list_recipients(payments);
        let find = |address: &Address| shards[shard_index].dictionary.find_or_insert(*address);
        let hits: Vec<_> = recipients.iter().filter_map(find).collect();
        meter.add(
            "bytes: recipients, batch dictionary",
            count_recipient_bytes(payments),
        );
        meter.add(
            "bytes: recipients, stream dictionary",
            32 * recipients.len() - 30 * hits.len(),
        );
        meter.add("bytes: recipients, account index", 4 * recipients.len());
        dictionary_hits.push(hits);
        let mut indexes = vec![Vec::new(); shards.len()];
        for address in recipients {
            let destination = address.shard(shards.len() as u8).index();
            indexes[destination].extend(shards[destination].directory.find_indexes(&[address])[0]);
        }
        account_indexes.push(indexes);
    }
    meter.evict_caches();
    meter.time("ns: recipients, stream dictionary", || {
        for (shard, hits) in shards.iter().zip(&dictionary_hits) {
            black_box(Vec::from_iter(
                hits.iter().map(|&index| shard.dictionary.addresses[index]),
            ));
        }
    });
    meter.time("ns: recipients, account index", || {
        for (shard, indexes) in account_indexes
            .iter()
            .flat_map(|batch| shards.iter().zip(batch))
        {
            black_box(shard.directory.get_addresses(indexes));
        }
    });
}

fn measure_blocks(meter: &mut Meter, blocks: &[PaymentsBlock]) {
    let mut encodings = Vec::new();
    for block in blocks {
        meter.add("bytes: commit record", block.record.len());
        meter.add(
            "bytes: recipients, block dictionary",
            count_recipient_bytes(&block.externals),
        );
        for (destination, slice) in block.diff.iter() {
            meter.add("bytes: slice, plain", slice.as_bytes().len());
            meter.add(
                "bytes: slice, proof",
                encode(&block.diff.prove_slice(destination)).len(),
            );
        }
    }
    meter.evict_caches();
    meter.time("ns: slice, compress", || {
        for block in blocks {
            let compress = |(_, slice)| PaymentsApplication::compress_slice(block, slice);
            encodings.extend(block.diff.iter().filter_map(compress));
        }
    });
    meter.add(
        "bytes: slice, compact",
        encodings.iter().map(|bytes| bytes.len()).sum(),
    );
    meter.evict_caches();
    meter.time("ns: slice, expand", || {
        for bytes in &encodings {
            black_box(PaymentsApplication::expand_slice(&Hash::ZERO, bytes, usize::MAX).unwrap());
        }
    });
}

/// Builds and finalizes the blocks of master block `master_height`.
fn build_blocks(shards: &mut [Shard], master_height: u64) -> Result<Vec<PaymentsBlock>> {
    let mut blocks = Vec::new();
    for shard in shards.iter_mut() {
        let chain_time_ms = START_UNIX_MS + master_height * TICK_MS;
        let payments = std::mem::take(&mut shard.payments);
        let inputs = BlockInputs::new(chain_time_ms, master_height - 1, payments);
        blocks.push((shard.engine).build_block(&mut shard.state, &inputs, &shard.queue, None)?);
        shard.state.finalize_oldest();
    }
    for shard in shards {
        let get_slice = |block: &PaymentsBlock| {
            let slice = block.diff.get_slice(shard.id)?.clone();
            Some(InboundSlice::new(
                block.header.shard,
                block.header.height,
                slice,
            ))
        };
        let slices = blocks.iter().filter_map(get_slice).collect();
        let oldest_height = shard.state.tip_position().oldest_master_height();
        shard.queue.retain(|height| height >= oldest_height);
        (shard.queue).insert(master_height, Arc::new(Segment { slices }));
    }
    Ok(blocks)
}

fn main() -> Result<()> {
    const USAGE: &str = "usage: encodings WORKLOAD.toml TICK_COUNT";
    let mut arguments = std::env::args().skip(1);
    let workload = Workload::read_file(arguments.next().context(USAGE)?.as_ref())?;
    let tick_count: u64 = arguments.next().context(USAGE)?.parse()?;
    let mut traffic = Traffic::new(&workload, START_UNIX_MS)?;
    let config = EpochConfig {
        epoch: 1,
        ..EpochConfig::new(workload.shards)
    };
    let create_shard = |id| {
        let accounts = (traffic.list_addresses(id)).map(|address| (address, Account::new(1 << 38)));
        Shard {
            id,
            engine: PaymentsEngine::new(Payments::new(&config), id, &config),
            state: PaymentsState::from_genesis_accounts(id, accounts),
            directory: AccountDirectory::default(),
            queue: InboundQueue::new(),
            payments: Vec::new(),
            dictionary: StreamDictionary::default(),
        }
    };
    let mut shards = Vec::from_iter(ShardSet::all(workload.shards).iter().map(create_shard));
    let mut meter = Meter {
        totals: BTreeMap::new(),
        eviction_buffer: vec![1; 16 << 20],
    };
    let mut payment_count = 0;
    for tick in 0..tick_count {
        for shard in &mut shards {
            shard.directory.add_accounts(&shard.state);
        }
        for offset_ms in FLUSH_OFFSETS_MS {
            let take = |shard: &Shard| traffic.take_payments(shard.id, tick * TICK_MS + offset_ms);
            let batches: Vec<_> = shards.iter().map(take).collect();
            payment_count += batches.iter().map(Vec::len).sum::<usize>();
            measure_batches(&mut meter, &mut shards, &batches);
            measure_recipients(&mut meter, &mut shards, &batches);
        }
        measure_blocks(&mut meter, &build_blocks(&mut shards, tick + 1)?);
    }
    for (name, total) in meter.totals {
        println!("{name:<40}{:8.1}", total as f64 / payment_count as f64);
    }
    Ok(())
}
