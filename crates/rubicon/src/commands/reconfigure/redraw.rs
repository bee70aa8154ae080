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
}

impl SeedShare {
    pub fn new(key: &SecretKey, epoch_id: &Hash) -> Self {
        Self {
            signing_key: key.public_key(),
            signature: create_seed_share(key, epoch_id),
        }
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
    let sites = vec![(); signatures.len()];
    let committees = redraw_committees(previous, &change.epoch_id, &signatures, &sites)?;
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
