//! The sites of a chain's members, and those whose loss would stop the chain or a shard.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result};
use rubicon_client::Client;
use rubicon_master::{MasterState, compute_quorum};
use rubicon_types::{DEFAULT_SITE, MemberProcess, MemberSet, PublicKey, check_site_name};
use serde::Serialize;

/// The sites of each member's processes. It is empty for a chain without labels.
#[derive(Default)]
pub struct MemberSites(BTreeMap<PublicKey, BTreeSet<String>>);

/// A site without which the master chain or a shard cannot make blocks.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct CriticalSite {
    pub site: String,
    /// Whether the other validators are no quorum.
    pub stops_master_chain: bool,
    /// The shards whose other verifiers are no quorum, or that have no other collator.
    pub stopped_shards: Vec<usize>,
}

impl fmt::Display for CriticalSite {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "the loss of site {} would stop ", self.site)?;
        match self.stops_master_chain {
            true => write!(output, "the chain: the other validators are no quorum"),
            false => write!(
                output,
                "the shards {:?}: each needs a collator and a quorum of its committee elsewhere",
                self.stopped_shards
            ),
        }
    }
}

impl FromIterator<(PublicKey, String)> for MemberSites {
    fn from_iter<I: IntoIterator<Item = (PublicKey, String)>>(sites: I) -> Self {
        let mut members = Self::default();
        for (key, site) in sites {
            members.0.entry(key).or_default().insert(site);
        }
        members
    }
}

impl MemberSites {
    /// The sites that `client`'s server reports for the members of the genesis, and those in `state`.
    pub fn from_chain(client: &Client, state: &MasterState) -> Result<Self> {
        let sites = client.chain_info().member_sites.iter().map(|member| {
            check_site_name(&member.site)?;
            anyhow::Ok((
                PublicKey(member.member_key[..].try_into()?),
                member.site.clone(),
            ))
        });
        let mut sites: Self =
            (sites.collect::<Result<_>>()).context("the server reports invalid member_sites")?;
        sites.add_processes(state.handover.joined.iter().map(|(_, process)| process));
        Ok(sites)
    }

    /// Adds the members of `processes`, replacing their earlier sites.
    pub fn add_processes<'a>(&mut self, processes: impl IntoIterator<Item = &'a MemberProcess>) {
        let sites = (processes.into_iter())
            .filter_map(|process| Some((process.member_key, process.site.clone()?)));
        self.0.extend(Self::from_iter(sites).0);
    }

    pub fn has_labels(&self) -> bool {
        !self.0.is_empty()
    }

    /// The site of the member with `key`: the first, if its processes are in several.
    pub fn get_site(&self, key: &PublicKey) -> &str {
        (self.0.get(key).and_then(BTreeSet::first)).map_or(DEFAULT_SITE, String::as_str)
    }

    /// The site of each of `validators`, or nothing if they are all in one.
    pub fn list_validator_sites(&self, validators: &[PublicKey]) -> Vec<String> {
        let mut sites = Vec::from_iter(validators.iter().map(|key| self.get_site(key).to_owned()));
        if sites.iter().all(|site| *site == sites[0]) {
            sites.clear();
        }
        sites
    }

    /// A validator counts as lost with any one of its processes.
    pub fn list_critical_sites(&self, members: &MemberSet) -> Vec<CriticalSite> {
        let keys = members.validators.iter().chain(&members.collators);
        let labels = self.0.values().flatten().map(String::as_str);
        let sites = BTreeSet::from_iter(keys.map(|key| self.get_site(key)).chain(labels));
        let judge_site = |site: &str| {
            let count_survivors = |keys: &[PublicKey], indexes: &[u16]| {
                let keys = indexes.iter().map(|index| &keys[usize::from(*index)]);
                keys.filter(|key| {
                    (self.0.get(key)).map_or(site != DEFAULT_SITE, |sites| !sites.contains(site))
                })
                .count()
            };
            let has_quorum = |committee: &[u16]| {
                count_survivors(&members.validators, committee) >= compute_quorum(committee.len())
            };
            let stopped_shards = members.shards.iter().enumerate().filter(|(_, shard)| {
                !has_quorum(&shard.committee)
                    || count_survivors(&members.collators, &shard.collators) == 0
            });
            CriticalSite {
                site: site.into(),
                stops_master_chain: !has_quorum(&Vec::from_iter(
                    0..members.validators.len() as u16,
                )),
                stopped_shards: stopped_shards.map(|(shard, _)| shard).collect(),
            }
        };
        (sites.into_iter().filter(|_| self.has_labels()))
            .map(judge_site)
            .filter(|site| site.stops_master_chain || !site.stopped_shards.is_empty())
            .collect()
    }

    /// A line for each critical site, or one that says that there is none. Empty without labels.
    pub fn describe_critical_sites(&self, members: &MemberSet) -> Vec<String> {
        match &self.list_critical_sites(members)[..] {
            [] if self.has_labels() => vec!["the chain survives the loss of any one site".into()],
            sites => sites.iter().map(CriticalSite::to_string).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use rubicon_types::ShardAssignment;

    use super::*;

    /// Each letter is a member's site, and `-` is a member without a label. Shard 0 has every
    /// validator, and shard 1 the first four.
    fn list_stops(validators: &str, collators: &str) -> Vec<(String, bool, Vec<usize>)> {
        let keys = Vec::from_iter(
            (0..)
                .zip(validators.chars().chain(collators.chars()))
                .map(|(index, site)| (PublicKey([index; 32]), site.to_string())),
        );
        let (validator_keys, collator_keys) = keys.split_at(validators.len());
        let create_shard = |first, size| ShardAssignment {
            collators: vec![first, first + 1],
            committee: (0..size as u16).collect(),
        };
        let members = MemberSet {
            validators: validator_keys.iter().map(|(key, _)| *key).collect(),
            collators: collator_keys.iter().map(|(key, _)| *key).collect(),
            shards: vec![create_shard(0, validators.len()), create_shard(1, 4)],
        };
        let sites = MemberSites::from_iter(keys.into_iter().filter(|(_, site)| site != "-"));
        (sites.list_critical_sites(&members).into_iter())
            .map(|site| (site.site, site.stops_master_chain, site.stopped_shards))
            .collect()
    }

    #[test]
    fn site_is_critical_with_a_third_of_a_quorum_or_both_collators_of_a_shard() {
        assert_eq!(list_stops("abcdabcd", "abc"), []);
        assert_eq!(list_stops("----", "---"), []);
        assert_eq!(list_stops("abcd", "abb"), [("b".into(), false, vec![1])]);
        assert_eq!(list_stops("aabcbcd", "abc"), [("a".into(), false, vec![1])]);
        assert_eq!(
            list_stops("--ab", "-ab"),
            [(DEFAULT_SITE.into(), true, vec![0, 1])]
        );
        assert_eq!(list_stops("abcabc", "abc").len(), 3);
    }
}
