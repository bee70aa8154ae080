//! Expected failures for `docs/known-issues.md`.

use rand::{SeedableRng, rngs::StdRng};
use rubicon_types::{ShardId, encode};

use crate::fixture::*;

/// state-1: anyone can choose addresses with one key, and a bucket is hashed and proved whole.
#[test]
#[should_panic(expected = "chosen addresses enlarge an absence proof")]
fn chosen_addresses_keep_absence_proofs_small() {
    let random = &mut StdRng::seed_from_u64(1);
    let accounts = (0..10_000).map(|_| (draw_colliding_address(random, 0), Account::default()));
    let state = State::from_genesis_accounts(ShardId(0), accounts);
    let proof = state.prove_final_absence(&draw_colliding_address(random, 0));
    let byte_count = encode(&proof.unwrap()).len();
    assert!(
        byte_count <= 8192,
        "chosen addresses enlarge an absence proof to {byte_count} bytes"
    );
}
