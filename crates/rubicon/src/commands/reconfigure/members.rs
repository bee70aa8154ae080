//! The flags that start a new epoch: members, assignments and the protocol version.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rubicon_deploy::{JoinRequest, files};
use rubicon_types::{BaseConfig, ConfigChange, EpochConfig, Hash, ShardAssignment};

use crate::member_sites::MemberSites;

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Members")]
pub struct MemberArguments {
    /// The file that `rubicon join` wrote. Its members take the indexes and shards of the removed ones, in
    /// order; any others are appended. Repeats
    #[arg(long = "add", value_name = "FILE")]
    join_files: Vec<PathBuf>,
    /// The validators that leave. Without a replacement, later indexes decrease
    #[arg(long = "remove-validator", value_name = "N,...", value_delimiter = ',')]
    removed_validators: Vec<u16>,
    /// The collators that leave. Without a replacement, later indexes decrease
    #[arg(long = "remove-collator", value_name = "N,...", value_delimiter = ',')]
    removed_collators: Vec<u16>,
    /// A shard's committee, by the validators' new indexes. Repeats
    #[arg(long = "committee", value_name = "SHARD=N,...", value_parser = parse_assignment)]
    committees: Vec<(usize, Vec<u16>)>,
    /// A shard's preferred owner and its standbys, by the collators' new indexes. Repeats
    #[arg(long = "collators", value_name = "SHARD=N,...", value_parser = parse_assignment)]
    collators: Vec<(usize, Vec<u16>)>,
}

fn parse_assignment(text: &str) -> Result<(usize, Vec<u16>)> {
    let (shard, indexes) = text.split_once('=').context("expected SHARD=N,...")?;
    Ok((
        shard.parse()?,
        indexes
            .split(',')
            .map(str::parse)
            .collect::<Result<_, _>>()?,
    ))
}

impl MemberArguments {
    /// Applies the flags to `change.next`.
    pub fn apply_flags(&self, change: &mut ConfigChange, chain_id: &Hash) -> Result<()> {
        let (mut validators, mut collators) = (Vec::new(), Vec::new());
        for path in &self.join_files {
            let request: JoinRequest = files::read_json(path)?;
            ensure!(
                (request.format_version, &request.chain_id)
                    == (JoinRequest::FORMAT_VERSION, chain_id),
                "{} has format_version {} and chain_id {}; expected {} and {chain_id}",
                path.display(),
                request.format_version,
                request.chain_id,
                JoinRequest::FORMAT_VERSION
            );
            validators.extend(request.validators);
            collators.extend(request.collators);
            change.processes.extend(request.processes);
        }
        let next = &mut change.next;
        let validator_indexes =
            replace_members(&mut next.validators, &self.removed_validators, validators)
                .context("invalid --remove-validator")?;
        let collator_indexes =
            replace_members(&mut next.collators, &self.removed_collators, collators)
                .context("invalid --remove-collator")?;
        for shard in &mut next.shards {
            shard.collators = renumber_members(&shard.collators, &collator_indexes);
            shard.committee = match shard.committee.len() == validator_indexes.len() {
                true => (0..next.validators.len() as u16).collect(),
                false => renumber_members(&shard.committee, &validator_indexes),
            };
        }
        for (shard, indexes) in &self.committees {
            let committee = &mut get_assignment(next, *shard)?.committee;
            committee.clone_from(indexes);
            committee.sort_unstable();
        }
        for (shard, indexes) in &self.collators {
            get_assignment(next, *shard)?.collators.clone_from(indexes);
        }
        self.check_collators(change)
    }

    /// Refuses to leave a shard's collators in one site, unless `--collators` names them or they were before.
    pub fn check_standby_sites(&self, change: &ConfigChange, sites: &MemberSites) -> Result<()> {
        let find_only_site = |config: &EpochConfig, shard: usize| {
            let mut shard_sites = (config.shards[shard].collators.iter())
                .map(|index| sites.get_site(&config.collators[usize::from(*index)]));
            (shard_sites.next()).filter(|first| shard_sites.all(|site| site == *first))
        };
        for shard in 0..change.next.shards.len() {
            if let Some(site) = find_only_site(&change.next, shard) {
                ensure!(
                    find_only_site(&change.previous, shard).is_some()
                        || (self.collators.iter()).any(|(assigned, _)| *assigned == shard),
                    "the owner and the standby of shard {shard} would both be in site {site}; give --collators {shard}=N,N"
                );
            }
        }
        Ok(())
    }

    /// Refuses what is probably an omitted `--collators`.
    fn check_collators(&self, ConfigChange { previous, next, .. }: &ConfigChange) -> Result<()> {
        for (index, key) in (0..).zip(&next.collators) {
            ensure!(
                previous.collators.contains(key)
                    || !BaseConfig::from(next)
                        .list_collator_shards(index)
                        .is_empty(),
                "the new collator {index} has no shard; give --remove-collator or --collators"
            );
        }
        for (shard, (old, new)) in previous.shards.iter().zip(&next.shards).enumerate() {
            ensure!(
                new.collators.len() >= old.collators.len().min(2)
                    || self
                        .collators
                        .iter()
                        .any(|(assigned, _)| *assigned == shard),
                "shard {shard} would have no standby; give --collators {shard}=N,N"
            );
        }
        Ok(())
    }
}

fn get_assignment(config: &mut EpochConfig, shard: usize) -> Result<&mut ShardAssignment> {
    let shard_count = config.shards.len();
    (config.shards.get_mut(shard))
        .with_context(|| format!("shard {shard} is not below the shard count {shard_count}"))
}

/// Puts `added` at the `removed` indexes, and appends or deletes the rest. Returns the new index for each old one.
fn replace_members<T>(
    members: &mut Vec<T>,
    removed: &[u16],
    added: Vec<T>,
) -> Result<Vec<Option<u16>>> {
    let mut slots = Vec::from_iter(members.drain(..).map(Some));
    let (mut added, member_count) = (added.into_iter(), slots.len());
    for (position, index) in removed.iter().enumerate() {
        ensure!(
            !removed[..position].contains(index),
            "{index} is listed twice"
        );
        let slot = (slots.get_mut(usize::from(*index)))
            .with_context(|| format!("{index} is not below the member count {member_count}"))?;
        *slot = added.next();
    }
    let mut new_indexes = Vec::new();
    for slot in slots {
        new_indexes.push(slot.is_some().then_some(members.len() as u16));
        members.extend(slot);
    }
    members.extend(added);
    Ok(new_indexes)
}

fn renumber_members(indexes: &[u16], new_indexes: &[Option<u16>]) -> Vec<u16> {
    (indexes.iter())
        .filter_map(|&index| new_indexes[usize::from(index)])
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn added_members_fill_the_removed_indexes_first() {
        let mut members = vec!['a', 'b', 'c', 'd'];
        let new_indexes = replace_members(&mut members, &[2, 0], vec!['e']).unwrap();
        assert_eq!(members, ['b', 'e', 'd']);
        assert_eq!(renumber_members(&[3, 0, 2], &new_indexes), [2, 1]);
        replace_members(&mut members, &[0], vec!['f', 'g']).unwrap();
        assert_eq!(members, ['f', 'e', 'd', 'g']);
        for removed in [[1, 1], [0, 4]] {
            assert!(replace_members(&mut members.clone(), &removed, Vec::new()).is_err());
        }
    }
}
