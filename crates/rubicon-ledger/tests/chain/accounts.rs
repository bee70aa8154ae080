//! An account is its plain part and its extensions.

use std::collections::BTreeMap;

use rand::{SeedableRng, rngs::StdRng};
use rubicon_ledger::{Account, PaymentsState};
use rubicon_types::{AccountState, Extensions, Limits, PlainAccount, ShardId};

use crate::harness::{Chain, EXECUTOR};

#[test]
fn columns_and_a_side_table_of_bytes_restore_the_state() {
    let (mut chain, mut random) = (
        Chain::new(1, 200, EXECUTOR, &Limits::default()),
        StdRng::seed_from_u64(1),
    );
    (0..500).for_each(|_| chain.submit_random(&mut random, 200));
    chain.drain();
    let state = &chain.shards[0].state;
    let (mut addresses, mut column, mut side_table) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (index, (address, account)) in state.capture_snapshot().accounts().enumerate() {
        let (plain, extensions) = account.as_parts();
        addresses.push(*address);
        column.push(plain);
        side_table
            .extend((!extensions.is_empty()).then(|| (index, extensions.as_bytes().to_vec())));
    }
    assert!(
        (10..100).contains(&side_table.len()),
        "{}",
        side_table.len()
    );
    assert_eq!(size_of::<PlainAccount>(), 16);

    let compute_root = |side_table: &BTreeMap<usize, Vec<u8>>| {
        let accounts = column.iter().enumerate().map(|(index, plain)| {
            let bytes = side_table.get(&index).map_or(&[][..], Vec::as_slice);
            let extensions = Extensions::from_bytes(bytes, Account::check_extension).unwrap();
            (addresses[index], Account::from_parts(*plain, extensions))
        });
        PaymentsState::from_genesis_accounts(ShardId(0), accounts)
            .final_header()
            .state_root
    };
    assert_eq!(compute_root(&side_table), state.final_header().state_root);
    side_table.pop_first();
    assert_ne!(compute_root(&side_table), state.final_header().state_root);
}
