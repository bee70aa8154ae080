//! Redraws committees from a seed that no party can choose.
//!
//! A BLS key has exactly one signature of a message. The seed is the hash of every validator's
//! signature of the epoch's id, so it is unknown until the last one signs, and none can alter it.

use std::collections::BTreeSet;

use rubicon_types::{ConfigError, EpochConfig, Hash, SecretKey, compute_max_turnover, encode};

use crate::bls;

/// One validator's contribution to a seed: a compressed BLS signature.
pub type SeedShare = [u8; 48];

fn encode_message(epoch_id: &Hash) -> Vec<u8> {
    encode(&("rubicon/committee-seed", epoch_id))
}

/// The share of the validator with `key`, for the epoch `epoch_id`.
pub fn create_seed_share(key: &SecretKey, epoch_id: &Hash) -> SeedShare {
    bls::sign(
        &bls::derive_secret_key(&key.to_seed()),
        &encode_message(epoch_id),
    )
    .compress()
}

/// Returns each shard's committee after one redraw of `config`, the configuration of the epoch
/// `epoch_id`. `shares` has one entry per validator, in their order.
///
/// A committee loses as many random members as one change allows. It gains the validators with the
/// fewest shards, so their loads stay even.
pub fn redraw_committees(
    config: &EpochConfig,
    epoch_id: &Hash,
    shares: &[SeedShare],
) -> Result<Vec<Vec<u16>>, ConfigError> {
    let seed = derive_seed(config, epoch_id, shares)?;
    let rank_validator = |shard: usize, validator: u16| {
        Hash::of_value("rubicon/redraw", &(seed, shard as u8, validator))
    };
    let validator_count = config.validators.len();
    let mut shard_counts = vec![0_u8; validator_count];
    let mut committees = Vec::new();
    for (shard, assignment) in config.shards.iter().enumerate() {
        let mut members = assignment.committee.clone();
        members.sort_by_cached_key(|&validator| rank_validator(shard, validator));
        members.drain(..compute_max_turnover(members.len()).min(validator_count - members.len()));
        members
            .iter()
            .for_each(|&member| shard_counts[usize::from(member)] += 1);
        committees.push(members);
    }
    for (shard, members) in committees.iter_mut().enumerate() {
        let previous = BTreeSet::from_iter(&config.shards[shard].committee);
        let mut others = Vec::from_iter(
            (0..validator_count as u16).filter(|validator| !previous.contains(validator)),
        );
        others.sort_by_cached_key(|&validator| {
            (
                shard_counts[usize::from(validator)],
                rank_validator(shard, validator),
            )
        });
        others.truncate(previous.len() - members.len());
        others
            .iter()
            .for_each(|&member| shard_counts[usize::from(member)] += 1);
        members.extend(others);
        members.sort_unstable();
    }
    Ok(committees)
}

fn derive_seed(
    config: &EpochConfig,
    epoch_id: &Hash,
    shares: &[SeedShare],
) -> Result<Hash, ConfigError> {
    if shares.len() != config.validators.len() {
        return Err(ConfigError(format!(
            "a redraw has {} seed shares; it needs those of all {} validators",
            shares.len(),
            config.validators.len()
        )));
    }
    let message = encode_message(epoch_id);
    let mut canonical_shares = Vec::new();
    for (index, (keys, share)) in config.validators.iter().zip(shares).enumerate() {
        let (_, signature) = (bls::PublicKey::key_validate(&keys.bls_key).ok())
            .zip(bls::Signature::uncompress(share).ok())
            .filter(|&(key, signature)| {
                bls::verify_batch(&[bls::Check {
                    key,
                    message: &message,
                    signature,
                }])
            })
            .ok_or_else(|| {
                ConfigError(format!(
                    "the seed share of validator {index} is not its signature for epoch {}",
                    config.epoch
                ))
            })?;
        canonical_shares.push(signature.compress());
    }
    Ok(Hash::of_value("rubicon/committee-seed", &canonical_shares))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::derive_validator_keys;

    #[test]
    fn redraw_needs_every_share_and_moves_one_member_of_four() {
        let keys = [0, 1, 2, 3, 4, 5, 6, 7].map(|seed| SecretKey::from_seed(&[seed; 32]));
        let mut config = EpochConfig::new(16);
        config.validators = keys.iter().map(derive_validator_keys).collect();
        for (shard, assignment) in (0..).zip(&mut config.shards) {
            assignment.committee = (0..8)
                .filter(|validator| validator % 2 == shard % 2)
                .collect();
        }
        let create_shares = |epoch_id| keys.each_ref().map(|key| create_seed_share(key, &epoch_id));
        let [first, second] = [Hash::ZERO, Hash([1; 32])]
            .map(|id| redraw_committees(&config, &id, &create_shares(id)).unwrap());
        assert_ne!(first, second);
        for (committee, previous) in first.iter().zip(&config.shards) {
            let kept_count = committee
                .iter()
                .filter(|member| previous.committee.contains(member))
                .count();
            assert_eq!((committee.len(), kept_count), (4, 3));
        }
        for validator in 0..8 {
            assert_eq!(
                first
                    .iter()
                    .filter(|committee| committee.contains(&validator))
                    .count(),
                8
            );
        }
        let mut shares = create_shares(Hash::ZERO);
        assert!(redraw_committees(&config, &Hash::ZERO, &shares[..7]).is_err());
        shares[3] = create_shares(Hash([1; 32]))[3];
        assert!(
            redraw_committees(&config, &Hash::ZERO, &shares)
                .unwrap_err()
                .0
                .contains("validator 3")
        );
    }
}
