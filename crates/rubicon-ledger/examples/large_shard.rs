//! Measures one large shard's memory, restart, proofs and growth.
//!
//! ```text
//! cargo run --release -p rubicon-ledger --example large_shard -- write FILE ACCOUNTS
//! cargo run --release -p rubicon-ledger --example large_shard -- load FILE NEW_ACCOUNTS
//! ```
//!
//! Addresses are derived from their indexes, so the memory is what a replica needs besides its address file. Linux only.

use std::{
    error::Error,
    fs::File,
    hint::black_box,
    io::{self, BufReader, BufWriter, Read, Write},
    os::unix::fs::FileExt,
    sync::Arc,
    time::Instant,
};

use rubicon_engine::{
    AddressStore, BlockInputs, Column, InboundQueue, InboundSlice, Manifest, Segment, StateImport,
};
use rubicon_ledger::{
    Account, OpeningRule, Payments, PaymentsEngine, PaymentsState, Transfer, TransferKind,
    find_public_key,
};
use rubicon_types::{Address, EpochConfig, Hash, Message, ShardId, SliceBuilder, encode};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The accounts that each block opens.
const BLOCK_ACCOUNT_COUNT: u32 = 11_250;
const PROOF_COUNT: u32 = 20_000;

fn derive_address(index: u32) -> Address {
    Address(Hash::of(&index.to_le_bytes()).0)
}

/// Derives the first `opening_count` addresses, and keeps the others in a file.
#[derive(Debug)]
struct DerivedAddresses {
    opening_count: u32,
    file: File,
}

impl DerivedAddresses {
    fn new(snapshot_path: &str, opening_count: u32) -> io::Result<Arc<Self>> {
        let path = format!("{snapshot_path}.addresses");
        let file = File::create_new(&path)?;
        std::fs::remove_file(path)?;
        Ok(Arc::new(Self {
            opening_count,
            file,
        }))
    }
}

impl AddressStore for DerivedAddresses {
    fn write_addresses(&self, first_index: u32, addresses: &[Address]) -> io::Result<()> {
        let Some(position) = first_index.checked_sub(self.opening_count) else {
            return Ok(());
        };
        let bytes = Vec::from_iter(addresses.iter().map(|address| address.0));
        self.file
            .write_all_at(bytes.as_flattened(), 32 * u64::from(position))
    }

    fn read_addresses(&self, indexes: &[u32], output: &mut [Address]) {
        for (&index, address) in indexes.iter().zip(output) {
            match index.checked_sub(self.opening_count) {
                None => *address = derive_address(index),
                // The engine also asks for addresses that it has not stored yet, and ignores those.
                Some(position) => drop(self.file.read_at(&mut address.0, 32 * u64::from(position))),
            }
        }
    }
}

fn print_memory(state: &PaymentsState) -> Result<(), Box<dyn Error>> {
    let statistics = std::fs::read_to_string("/proc/self/statm")?;
    let page_count: f64 = statistics
        .split(' ')
        .nth(1)
        .ok_or("statm is short")?
        .parse()?;
    let account_count = state.final_header().account_count;
    let account_bytes = page_count * 4096.0 / account_count as f64;
    println!("{account_count} accounts: the process has {account_bytes:.1} bytes for each");
    Ok(())
}

fn write_state(path: &str, opening_count: u32) -> Result<(), Box<dyn Error>> {
    let (store, start) = (DerivedAddresses::new(path, opening_count)?, Instant::now());
    let accounts = (0..opening_count).map(|index| (derive_address(index), Account::new(1)));
    let state = PaymentsState::from_accounts(ShardId(0), accounts, store)?;
    println!("built in {:.2?}", start.elapsed());
    let (start, snapshot) = (Instant::now(), state.capture_snapshot());
    println!("captured in {:.2?}", start.elapsed());
    let mut writer = BufWriter::new(File::create(path)?);
    snapshot.write_to(&mut writer)?;
    Ok(writer.flush()?)
}

/// Loads the state as a restart does, which skips the addresses.
fn load_state(path: &str) -> Result<PaymentsState, Box<dyn Error>> {
    let (start, mut reader) = (Instant::now(), BufReader::new(File::open(path)?));
    let manifest = Manifest::read_from(&mut reader)?;
    let opening_count = manifest.header().account_count as u32;
    let store = DerivedAddresses::new(path, opening_count)?;
    let (import, mut chunk) = (StateImport::new(manifest, store), Vec::new());
    import.assume_stored_addresses();
    for id in import.manifest().list_chunks() {
        let mut length = [0; 8];
        reader.read_exact(&mut length)?;
        if id.column == Column::Addresses {
            reader.seek_relative(i64::from_le_bytes(length))?;
            continue;
        }
        chunk.resize(u64::from_le_bytes(length) as usize, 0);
        reader.read_exact(&mut chunk)?;
        import.add_chunk(id, &chunk)?;
    }
    let state = import.finish()?;
    println!("loaded on one thread in {:.2?}", start.elapsed());
    Ok(state)
}

fn measure_proofs(name: &str, prove: impl Fn(u32) -> Vec<u8>) {
    let start = Instant::now();
    let mut sizes = Vec::from_iter((0..PROOF_COUNT).map(|index| black_box(prove(index)).len()));
    let mean_time = start.elapsed() / PROOF_COUNT;
    sizes.sort_unstable();
    let (median_bytes, max_bytes) = (sizes[sizes.len() / 2], sizes[sizes.len() - 1]);
    println!("{name}: {mean_time:.1?}, {median_bytes} bytes (at most {max_bytes})");
}

fn create_queue(height: u64, mut destinations: Vec<Address>) -> InboundQueue {
    destinations.sort_unstable();
    let mut builder = SliceBuilder::default();
    for (lt, destination) in (0..).zip(destinations) {
        let credit = Transfer {
            kind: TransferKind::Credit,
            hops: 0,
            payment_id: Hash::ZERO,
            sender: destination,
            amount: 1,
        };
        builder.push(Message {
            destination,
            lt,
            payload: &credit.encode(),
        });
    }
    let slices = vec![InboundSlice::new(ShardId(0), height, builder.finish())];
    let mut queue = InboundQueue::new();
    queue.insert(height, Arc::new(Segment { slices }));
    queue
}

fn measure_state(path: &str, new_count: u32) -> Result<(), Box<dyn Error>> {
    let mut state = load_state(path)?;
    print_memory(&state)?;
    let opening_count = state.final_header().account_count as u32;
    measure_proofs("account proof", |index| {
        let address = derive_address(index * 7919 % opening_count);
        encode(
            &state
                .prove_final_account(&address)
                .expect("the account exists"),
        )
    });
    measure_proofs("absence proof", |index| {
        let address = Address(Hash::of(&u64::from(index).to_le_bytes()).0);
        encode(
            &state
                .prove_final_absence(&address)
                .expect("the account is absent"),
        )
    });

    let config = EpochConfig::new(1);
    let mut executor = Payments::new(&config);
    executor.opening_rule = OpeningRule::UNLIMITED;
    let (engine, mut times) = (
        PaymentsEngine::new(executor, ShardId(0), &config),
        Vec::new(),
    );
    for height in 1..=u64::from(new_count.div_ceil(BLOCK_ACCOUNT_COUNT).max(1)) {
        let first_index = state.final_header().account_count as u32;
        let indexes = first_index..first_index + BLOCK_ACCOUNT_COUNT;
        let queue = create_queue(
            height,
            indexes.map(derive_address).map(find_public_key).collect(),
        );
        let start = Instant::now();
        engine.build_block(
            &mut state,
            &BlockInputs::new(height, height, Vec::new()),
            &queue,
            None,
        )?;
        state.finalize_oldest();
        times.push(start.elapsed());
    }
    times.sort_unstable();
    let (median_time, max_time) = (times[times.len() / 2], times[times.len() - 1]);
    println!(
        "a block that opens {BLOCK_ACCOUNT_COUNT} accounts: {median_time:.1?} (at most {max_time:.1?})"
    );
    print_memory(&state)
}

fn main() -> Result<(), Box<dyn Error>> {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [command, path, count] if command == "write" => write_state(path, count.parse()?),
        [command, path, count] if command == "load" => measure_state(path, count.parse()?),
        _ => Err("expected `write FILE ACCOUNTS` or `load FILE NEW_ACCOUNTS`".into()),
    }
}
