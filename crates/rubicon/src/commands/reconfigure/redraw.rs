//! The seed shares from which committees are redrawn.

use anyhow::{Context, Result, ensure};
use rubicon_master::{create_seed_share, redraw_committees};
use rubicon_types::{ConfigChange, Hash, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

/// One validator's contribution to the seed of one epoch's redraw.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeedShare {
    signing_key: PublicKey,
    #[serde(with = "hex")]
    signature: rubicon_master::SeedShare,
    /// The site of each validator, if they are in several. The signature covers them, so that
    /// nobody can choose them once the seed is known.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub validator_sites: Vec<String>,
}

impl SeedShare {
    pub fn new(key: &SecretKey, epoch_id: &Hash, validator_sites: &[String]) -> Self {
        Self {
            signing_key: key.public_key(),
            signature: create_seed_share(key, &derive_redraw_id(epoch_id, validator_sites)),
            validator_sites: validator_sites.to_vec(),
        }
    }
}

/// What each validator signs.
fn derive_redraw_id(epoch_id: &Hash, validator_sites: &[String]) -> Hash {
    match validator_sites {
        [] => *epoch_id,
        sites => Hash::of_value("rubicon/redraw-sites", &(epoch_id, sites)),
    }
}

/// Sets the committees of `change.next` to those that `shares` yield.
pub fn apply_redraw(change: &mut ConfigChange, shares: &[SeedShare]) -> Result<()> {
    let previous = &change.previous;
    previous.validate()?;
    ensure!(
        change.next.validators == previous.validators,
        "a redraw cannot also change the validators"
    );
    ensure!(
        (previous.shards.iter()).any(|shard| shard.committee.len() < previous.validators.len()),
        "every validator is in every committee, so there is nothing to redraw"
    );
    let mut signatures = Vec::new();
    for (index, keys) in previous.validators.iter().enumerate() {
        let share = shares
            .iter()
            .find(|share| share.signing_key == keys.signing_key);
        signatures.push(
            share
                .with_context(|| format!("a redraw needs the seed share of validator {index}"))?
                .signature,
        );
    }
    // A share that names other sites than the first has no valid signature.
    let mut sites = shares[0].validator_sites.clone();
    let redraw_id = derive_redraw_id(&change.epoch_id, &sites);
    if sites.is_empty() {
        sites.resize(signatures.len(), String::new());
    }
    let committees = redraw_committees(previous, &redraw_id, &signatures, &sites)?;
    for (shard, committee) in change.next.shards.iter_mut().zip(committees) {
        shard.committee = committee;
    }
    Ok(())
}

/// Fails unless `change` has the committees that `shares` yield.
pub fn check_redraw(change: &ConfigChange, shares: &[SeedShare]) -> Result<()> {
    let mut expected = change.clone();
    apply_redraw(&mut expected, shares)?;
    ensure!(
        expected == *change,
        "the committees do not follow from seed_shares"
    );
    Ok(())
}
