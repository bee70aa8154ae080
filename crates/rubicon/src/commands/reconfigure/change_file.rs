//! The file that operators pass around to approve a change.

use std::path::{Path, PathBuf};

use anstream::println;
use anyhow::{Context, Result, ensure};
use rubicon_client::Client;
use rubicon_deploy::files;
use rubicon_ledger::check_recipient;
use rubicon_types::{Approval, ConfigChange, EpochStart, Hash, SecretKey, SignedConfigChange};
use serde::{Deserialize, Serialize};

use super::{
    difference::list_differences,
    redraw::{SeedShare, check_redraw},
};

/// A change and its approvals, with what an offline signer needs to derive its chain id.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFile {
    pub change: ConfigChange,
    pub approvals: Vec<Approval>,
    /// The starts of the epochs after the genesis's, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub epoch_starts: Vec<EpochStart>,
    /// If the committees are redrawn, the shares of the seed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seed_shares: Vec<SeedShare>,
}

impl ChangeFile {
    /// Follows the hashes from the change's epoch back to the genesis.
    pub fn derive_chain_id(&self) -> Hash {
        (self.epoch_starts.iter().rev()).fold(self.change.epoch_id, |id, start| {
            match start.hash() == id {
                true => start.previous_id,
                false => id,
            }
        })
    }

    pub fn sign_with_key(&mut self, key: &SecretKey) -> Result<()> {
        let mut signed = self.to_signed();
        signed.sign_with_key(key)?;
        self.approvals = signed.approvals;
        Ok(())
    }

    pub fn to_signed(&self) -> SignedConfigChange {
        SignedConfigChange {
            change: self.change.clone(),
            approvals: self.approvals.clone(),
        }
    }
}

pub fn validate_change(change: &ConfigChange) -> Result<()> {
    let money = &change.next.money;
    let issuer = money.issuer.map(|issuer| issuer.address);
    let controllers = money.controllers.iter().flat_map(|set| &set.keys);
    (issuer.iter().chain(&money.fee_account).chain(controllers)).try_for_each(check_recipient)?;
    change.validate()?;
    if change.next.limits != change.previous.limits {
        let next = &change.next;
        next.limits.check_queue_progress()?;
        // The chain checks smaller sizes, because it knows no application.
        rubicon_ledger::compute_size_bounds(next.execution_rounds).check_limits(&next.limits)?;
    }
    let mut urls = (change.processes.iter()).filter_map(|process| process.api_url.as_deref());
    Ok(urls.try_for_each(Client::check_url)?)
}

pub fn combine_changes(paths: &[PathBuf]) -> Result<ChangeFile> {
    let mut contents = read_change(&paths[0])?;
    let mut combined = contents.to_signed();
    for path in &paths[1..] {
        let signed = read_change(path)?;
        ensure!(
            signed.change == combined.change,
            "{} and {} hold different changes",
            paths[0].display(),
            path.display()
        );
        for approval in signed.approvals {
            combined.add_approval(approval);
        }
    }
    contents.approvals = combined.approvals;
    Ok(contents)
}

pub fn read_change(path: &Path) -> Result<ChangeFile> {
    let contents: ChangeFile = files::read_json(path)?;
    validate_change(&contents.change)
        .and_then(|()| Ok(contents.to_signed().verify_signatures()?))
        .and_then(|()| match &contents.seed_shares[..] {
            [] => Ok(()),
            shares => check_redraw(&contents.change, shares),
        })
        .with_context(|| format!("the change in {} is invalid", path.display()))?;
    Ok(contents)
}

pub fn write_change(path: &Path, contents: &ChangeFile) -> Result<()> {
    files::write_json(path, contents)?;
    print_change(contents)?;
    println!("wrote {}", path.display());
    Ok(())
}

/// Prints a validated change.
pub fn print_change(contents: &ChangeFile) -> Result<()> {
    let signed = contents.to_signed();
    let change = &signed.change;
    let (previous, next) = (&change.previous, &change.next);
    println!(
        "revision {} in epoch {} with id {}",
        change.revision, previous.epoch, change.epoch_id
    );
    for line in list_differences(previous, next, &change.processes)? {
        println!("  {line}");
    }
    if !contents.seed_shares.is_empty() {
        println!("  the committees follow from every validator's seed share");
    }
    if previous == next {
        println!("  no value changes");
    }
    let validators = Vec::from_iter(signed.approvals.iter().map(|approval| approval.validator));
    println!(
        "approved by validators {validators:?}; a quorum is {}",
        signed.quorum()
    );
    Ok(())
}
