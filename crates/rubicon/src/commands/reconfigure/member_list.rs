//! Names the members in force. After a change, a member's index need not match its name.

use rubicon_master::MasterState;
use rubicon_types::{Genesis, Hash, MemberSet, PublicKey, ShardAssignment};

use crate::{member_sites::MemberSites, output::format_table};

/// The name of the collator with `key`, or of that validator's consensus process.
pub fn get_member_name(genesis: &Genesis, state: &MasterState, key: &PublicKey) -> String {
    let first_members = MemberSet::from(&genesis.config);
    (state.handover.joined.iter())
        .find_map(|(_, process)| (process.public_key == *key).then(|| process.name.clone()))
        .or_else(|| Some(format!("collator-{}", first_members.find_collator(key)?)))
        .or_else(|| Some(format!("verifier-{}-0", first_members.find_validator(key)?)))
        .unwrap_or_else(|| Hash(key.0).to_string())
}

/// A table with a row per validator and collator.
pub fn format_members(genesis: &Genesis, state: &MasterState, sites: &MemberSites) -> String {
    let members = MemberSet::from(&*state.config);
    let mut rows = Vec::new();
    let mut add_rows =
        |role: &str, keys: &[PublicKey], get_indexes: fn(&ShardAssignment) -> &[u16]| {
            for (index, key) in (0..).zip(keys) {
                let shards = (members.shards.iter().enumerate())
                    .filter(|(_, assignment)| get_indexes(assignment).contains(&index))
                    .map(|(shard, _)| shard.to_string());
                rows.push([
                    role.to_owned(),
                    index.to_string(),
                    get_member_name(genesis, state, key),
                    Hash(key.0).to_string(),
                    Vec::from_iter(shards).join(","),
                    sites.get_site(key).to_owned(),
                ]);
            }
        };
    add_rows("validator", &members.validators, |shard| &shard.committee);
    add_rows("collator", &members.collators, |shard| &shard.collators);
    format_table(["ROLE", "INDEX", "PROCESS", "KEY", "SHARDS", "SITE"], rows)
}
