//! Redraws committees from a seed that no party can choose.
//!
//! A BLS key has exactly one signature of a message. The seed is the hash of every validator's
//! signature of the epoch's id, so it is unknown until the last one signs, and none can alter it.

use std::collections::BTreeMap;

use rubicon_types::{ConfigError, EpochConfig, Hash, SecretKey, compute_max_turnover, encode};

use crate::{bls, compute_quorum};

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

/// Adds `candidates` to `members`, in their order, until it has `size` members. A candidate is
/// passed over if the committee would have no quorum without its entry of `validator_sites`.
/// If the rest do not suffice, the largest site stays as small as the candidates allow.
pub fn extend_committee(
    members: &mut Vec<u16>,
    size: usize,
    mut candidates: Vec<u16>,
    validator_sites: &[impl Ord],
) {
    let get_site = |validator: u16| &validator_sites[usize::from(validator)];
    let mut site_counts = BTreeMap::new();
    for member in &*members {
        *site_counts.entry(get_site(*member)).or_insert(0) += 1;
    }
    for max_site_count in size - compute_quorum(size)..=size {
        candidates.retain(|&candidate| {
            let site_count = site_counts.entry(get_site(candidate)).or_insert(0);
            let is_added = members.len() < size && *site_count < max_site_count;
            *site_count += usize::from(is_added);
            members.extend(is_added.then_some(candidate));
            !is_added
        });
    }
    members.sort_unstable();
}

/// Returns each shard's committee after one redraw of `config`, the configuration of the epoch
/// `epoch_id`. `shares` and `validator_sites` have one entry per validator, in their order.
///
/// A committee loses as many random members as one change allows. It gains the validators with the
/// fewest shards, so their loads stay even, unless it would then [depend on a site](extend_committee).
pub fn redraw_committees(
    config: &EpochConfig,
    epoch_id: &Hash,
    shares: &[SeedShare],
    validator_sites: &[impl Ord],
) -> Result<Vec<Vec<u16>>, ConfigError> {
    if validator_sites.len() != config.validators.len() {
        return Err(ConfigError(format!(
            "a redraw has {} sites; it needs those of all {} validators",
            validator_sites.len(),
            config.validators.len()
        )));
    }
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
        let (previous, kept) = (&config.shards[shard].committee, members.clone());
        let mut candidates = Vec::from_iter(
            (0..validator_count as u16).filter(|validator| !kept.contains(validator)),
        );
        // A member that the committee has lost returns only if no other of a suitable site is left.
        candidates.sort_by_cached_key(|validator| {
            (
                previous.contains(validator),
                shard_counts[usize::from(*validator)],
                rank_validator(shard, *validator),
            )
        });
        extend_committee(members, previous.len(), candidates, validator_sites);
        (members.iter().filter(|member| !kept.contains(member)))
            .for_each(|&member| shard_counts[usize::from(member)] += 1);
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
    fn redraw_gives_no_site_a_third_of_a_committee() {
        let keys = Vec::from_iter((0..20).map(|seed| SecretKey::from_seed(&[seed; 32])));
        let sites = Vec::from_iter((0..20).map(|validator| validator % 5));
        let mut config = EpochConfig::new(32);
        config.validators = keys.iter().map(derive_validator_keys).collect();
        (config.shards.iter_mut()).for_each(|shard| shard.committee = (0..7).collect());
        let shares = Vec::from_iter(keys.iter().map(|key| create_seed_share(key, &Hash::ZERO)));
        for committee in redraw_committees(&config, &Hash::ZERO, &shares, &sites).unwrap() {
            let count_members = |site| {
                committee
                    .iter()
                    .filter(|member| *member % 5 == site)
                    .count()
            };
            assert_eq!(committee.len(), 7);
            assert_eq!((0..5).map(count_members).max(), Some(2), "{committee:?}");
        }
    }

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
            .map(|id| redraw_committees(&config, &id, &create_shares(id), &[0; 8]).unwrap());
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
        assert!(redraw_committees(&config, &Hash::ZERO, &shares[..7], &[0; 8]).is_err());
        shares[3] = create_shares(Hash([1; 32]))[3];
        assert!(
            redraw_committees(&config, &Hash::ZERO, &shares, &[0; 8])
                .unwrap_err()
                .0
                .contains("validator 3")
        );
    }
}
