//! An address store that returns wrong addresses, or refuses writes.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use rand::{SeedableRng, rngs::StdRng};
use rubicon_engine::{
    AccountDirectory, AddressStore, BuildError, ChunkId, Column, DamagedAddresses, MemoryAddresses,
};
use rubicon_types::{Address, ShardId};

use crate::fixture::*;

#[derive(Debug, Default)]
struct FaultyStore {
    addresses: MemoryAddresses,
    is_full: AtomicBool,
}

impl AddressStore for FaultyStore {
    fn write_addresses(&self, first_index: u32, addresses: &[Address]) -> io::Result<()> {
        match self.is_full.load(Ordering::Relaxed) {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => self.addresses.write_addresses(first_index, addresses),
        }
    }

    fn read_addresses(&self, indexes: &[u32], output: &mut [Address]) {
        self.addresses.read_addresses(indexes, output);
    }
}

fn create_state(account_count: usize) -> (AccountList, Arc<FaultyStore>, State) {
    let accounts = draw_accounts(&mut StdRng::seed_from_u64(1), account_count);
    let store = Arc::new(FaultyStore::default());
    let state = State::from_accounts(ShardId(0), accounts.clone(), store.clone()).unwrap();
    (accounts, store, state)
}

#[test]
fn every_reader_detects_a_damaged_address_until_it_is_repaired() {
    const INDEX: u32 = 17_000;
    const ID: ChunkId = ChunkId {
        column: Column::Addresses,
        number: 1,
    };
    let (accounts, store, mut state) = create_state(20_000);
    let (address, chunk) = (
        accounts[INDEX as usize].0,
        state.capture_snapshot().read_chunk(ID).unwrap(),
    );
    let (mut flipped, mut directory) = (address, AccountDirectory::default());
    flipped.0[31] ^= 128;
    directory.add_accounts(&state);
    let externals = vec![create_external(address, 3)];
    let expected = build_block(&mut state, externals.clone()).unwrap().header;
    state.revert_tip();

    let damage = BuildError::from(DamagedAddresses { chunk_number: 1 });
    let readers: [&dyn Fn(&mut State) -> bool; 7] = [
        &|state| state.get_final_account(&address).is_none(),
        &|state| {
            state
                .prove_final_account(&accounts[INDEX as usize + 1].0)
                .is_none()
        },
        &|state| {
            !(state.prove_final_absence(&address))
                .is_some_and(|proof| proof.verify(state.final_header(), &address))
        },
        &|state| state.capture_snapshot().read_chunk(ID).is_err(),
        &|state| state.check_addresses(0) && !state.check_addresses(1),
        &|_| directory.get_addresses(&[INDEX]).is_none(),
        &|state| build_block(state, externals.clone()).err().as_ref() == Some(&damage),
    ];
    for wrong_address in [flipped, Address::default(), accounts[5].0] {
        for (reader_index, is_refused) in readers.iter().enumerate() {
            store.write_addresses(INDEX, &[wrong_address]).unwrap();
            assert!(is_refused(&mut state), "reader {reader_index}");
            assert_eq!(state.list_damaged_chunks(), [1], "reader {reader_index}");
            assert!(state.repair_addresses(1, &chunk[32..]).is_err());
            state.repair_addresses(1, &chunk).unwrap();
            assert_eq!(
                build_block(&mut state, externals.clone()).unwrap().header,
                expected
            );
            state.revert_tip();
        }
    }
}

#[test]
fn addresses_that_the_store_refuses_stay_in_memory() {
    let (mut accounts, store, mut state) = create_state(100);
    let random = &mut StdRng::seed_from_u64(2);
    store.is_full.store(true, Ordering::Relaxed);
    while accounts.len() < 1000 {
        let block = build_block(&mut state, draw_externals(random, &mut accounts, 200)).unwrap();
        assert_eq!(block.header.state_root, compute_state_root(&accounts));
        state.finalize_oldest();
    }
    assert!(state.flush_addresses().is_err());
    store.is_full.store(false, Ordering::Relaxed);
    state.flush_addresses().unwrap();
    let mut stored = vec![Address::default(); accounts.len()];
    store.read_range(0, &mut stored);
    assert!(
        stored
            .iter()
            .eq(accounts.iter().map(|(address, _)| address))
    );
}
