//! The chain id of a genesis with format 1.

use super::Genesis;
use crate::{EpochConfig, Hash, Limits};

pub(super) const FORMAT_VERSION: u32 = 1;

/// The patterns are exhaustive on purpose. A new field must stay out of this hash, so a file with
/// format 1 must not be able to set it.
pub(super) fn compute_chain_id(genesis: &Genesis) -> Hash {
    let EpochConfig {
        epoch: _,
        protocol_version: _,
        free_account_count: _,
        min_opening_amount: _,
        money: _,
        fee,
        max_payment_lifetime_ms,
        execution_rounds,
        limits,
        vote_scheme,
        validators,
        collators,
        shards,
    } = &genesis.config;
    let Limits {
        max_block_work,
        max_external_work,
        max_external_bytes,
        message_overhead_work,
        account_quota_work,
        max_account_work,
        reserved_range_work,
        max_open_ranges,
        max_scanned_messages,
        max_group_slots,
        max_slot_work,
    } = limits;
    let limits = (
        max_block_work,
        max_external_work,
        max_external_bytes,
        message_overhead_work,
        account_quota_work,
        max_account_work,
        reserved_range_work,
        max_open_ranges,
        max_scanned_messages,
        max_group_slots,
        max_slot_work,
    );
    let shards: Vec<_> = (shards.iter().zip(&genesis.shards))
        .map(|(assignment, shard)| {
            let members = (&assignment.collators, &assignment.committee);
            (members, shard.state_root, shard.account_count, shard.supply)
        })
        .collect();
    let identity = (FORMAT_VERSION, &genesis.name, genesis.is_test_chain);
    let rules = (fee, max_payment_lifetime_ms, execution_rounds, limits);
    let members = (vote_scheme, validators, collators);
    Hash::of_value("rubicon/genesis", &(identity, rules, members, shards))
}
