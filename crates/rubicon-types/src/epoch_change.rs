//! How far the configuration of a running chain may move from one epoch to the next.

use std::collections::BTreeSet;

use crate::{ConfigError, EpochConfig, PublicKey, compute_quorum};

/// The most validators that may join, and the most that may leave, a set or committee of
/// `member_count` in one change: the faults that it tolerates, and at least one.
pub fn compute_max_turnover(member_count: usize) -> usize {
    member_count
        .saturating_sub(compute_quorum(member_count))
        .max(1)
}

/// Checks that consensus may end an epoch with `previous` for one with `next`.
pub(crate) fn check_successor(
    previous: &EpochConfig,
    next: &EpochConfig,
) -> Result<(), ConfigError> {
    let fail = |reason: String| Err(ConfigError(reason));
    if previous.epoch.checked_add(1) != Some(next.epoch) {
        return fail(format!(
            "next.epoch is {}; expected the successor of {}",
            next.epoch, previous.epoch
        ));
    }
    if next.protocol_version != previous.protocol_version {
        return fail(format!(
            "protocol_version is {}; expected {}, because only `rubicon upgrade` changes it",
            next.protocol_version, previous.protocol_version
        ));
    }
    if next.shards.len() != previous.shards.len() {
        return fail(format!(
            "shards has {} entries; expected {}",
            next.shards.len(),
            previous.shards.len()
        ));
    }
    check_keys(previous, next)?;
    let list_validators = |config: &EpochConfig| {
        config
            .validators
            .iter()
            .map(|keys| keys.signing_key)
            .collect()
    };
    check_turnover(
        "the validator set",
        &list_validators(previous),
        &list_validators(next),
    )?;
    (0..next.shards.len()).try_for_each(|shard| {
        let [previous, next] = [previous, next].map(|config| list_committee(config, shard));
        check_turnover(&format!("the committee of shard {shard}"), &previous, &next)
    })
}

fn list_committee(config: &EpochConfig, shard: usize) -> BTreeSet<PublicKey> {
    (config.shards[shard].committee.iter())
        .filter_map(|&index| Some(config.validators.get(usize::from(index))?.signing_key))
        .collect()
}

/// Members are identified by their keys across epochs, so each key must name one member.
fn check_keys(previous: &EpochConfig, next: &EpochConfig) -> Result<(), ConfigError> {
    let mut keys = BTreeSet::from_iter(next.validators.iter().map(|keys| keys.signing_key));
    if let Some(index) = next.collators.iter().position(|key| !keys.insert(*key)) {
        return Err(ConfigError(format!(
            "collators[{index}] has the key of another member"
        )));
    }
    let has_repetition = |indexes: &[u16]| BTreeSet::from_iter(indexes).len() < indexes.len();
    if let Some(index) = (next.shards.iter()).position(|shard| has_repetition(&shard.collators)) {
        return Err(ConfigError(format!(
            "shards[{index}].collators lists a collator twice"
        )));
    }
    let altered_index = next.validators.iter().position(|keys| {
        (previous.validators.iter())
            .any(|held| held.signing_key == keys.signing_key && held != keys)
    });
    altered_index.map_or(Ok(()), |index| {
        Err(ConfigError(format!(
            "validators[{index}] keeps its signing_key, so it must keep its bls_key and bls_proof"
        )))
    })
}

/// The members that stay remain a quorum, so the chain continues even if all others fail at the boundary.
fn check_turnover(
    name: &str,
    previous: &BTreeSet<PublicKey>,
    next: &BTreeSet<PublicKey>,
) -> Result<(), ConfigError> {
    for (verb, members, others) in [("join", next, previous), ("leave", previous, next)] {
        let (count, limit) = (
            members.difference(others).count(),
            compute_max_turnover(members.len()),
        );
        if count > limit {
            return Err(ConfigError(format!(
                "{count} validators would {verb} {name} at once; the limit is {limit}, so use several changes"
            )));
        }
    }
    Ok(())
}
