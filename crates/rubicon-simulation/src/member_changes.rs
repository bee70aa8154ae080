//! Changes the members and the protocol version of a simulated chain.

use rubicon_master::derive_validator_keys;
use rubicon_types::{
    EpochConfig, MemberProcess, MemberSet, PublicKey, SignedConfigChange, VoteScheme,
};

use crate::Cluster;

/// The identity of each validator that replaces no other.
const ADDED_VALIDATOR: u16 = u16::MAX;

/// One edit of the next epoch's configuration. Its indexes refer to the result of the earlier edits.
#[derive(Clone, Copy, Debug)]
pub enum MemberChange {
    /// Gives this validator index a new key and new machines.
    ReplaceValidator(u16),
    /// Gives this collator index a new key and a new machine.
    ReplaceCollator(u16),
    /// Adds a validator to the set and to every committee.
    AddValidator,
    /// Removes this validator index, and renumbers the later ones. In each committee, a
    /// validator that is not a member takes its seat, if there is one.
    RemoveValidator(u16),
    /// Does the same with one member of each committee, which stays a validator.
    RotateCommittees,
    /// Rotates the collators' indexes, which gives each of them other shards.
    RotateCollators,
    /// Starts an epoch with the same members.
    KeepMembers,
    /// Selects the other vote scheme.
    SwitchVoteScheme,
}

/// Replaces `member` in `committee` by the first of `validator_count` validators that it lacks.
fn replace_member(committee: &mut [u16], member: u16, validator_count: usize) {
    if let Ok(index) = committee.binary_search(&member)
        && let Some(successor) =
            (0..validator_count as u16).find(|other| !committee.contains(other))
    {
        committee[index] = successor;
        committee.sort_unstable();
    }
}

impl Cluster {
    /// Returns the change that prepares the next epoch with `changes`, signed by every validator.
    pub fn sign_member_changes(&self, changes: &[MemberChange]) -> SignedConfigChange {
        tracing::info!(?changes, "member changes signed");
        self.sign_config_change(|config| {
            config.epoch += 1;
            changes
                .iter()
                .for_each(|change| self.apply_member_change(*change, config));
        })
    }

    /// Waits until no epoch is prepared.
    pub async fn wait_for_activation(&self, timeout_ms: u64) {
        let is_activated = || self.get_master_state().handover.pending.is_none();
        (self.wait_until("the prepared epoch starts", timeout_ms, is_activated)).await;
    }

    fn apply_member_change(&self, change: MemberChange, config: &mut EpochConfig) {
        let create_validator =
            |identity| derive_validator_keys(&self.chain.create_member_key(identity));
        let validator_count = config.validators.len();
        let committees = config.shards.iter_mut().map(|shard| &mut shard.committee);
        match change {
            MemberChange::ReplaceValidator(index) => {
                let keys = &mut config.validators[usize::from(index)];
                *keys = create_validator(self.chain.get_member(&keys.signing_key).1);
            }
            MemberChange::ReplaceCollator(index) => {
                config.collators[usize::from(index)] =
                    self.chain.create_member_key(None).public_key();
            }
            MemberChange::AddValidator => {
                committees.for_each(|committee| committee.push(validator_count as u16));
                config
                    .validators
                    .push(create_validator(Some(ADDED_VALIDATOR)));
            }
            MemberChange::RemoveValidator(index) => {
                config.validators.remove(index.into());
                for committee in committees {
                    replace_member(committee, index, validator_count);
                    committee.retain(|member| *member != index);
                    (committee.iter_mut()).for_each(|member| *member -= u16::from(*member > index));
                }
            }
            MemberChange::RotateCommittees => committees.for_each(|committee| {
                let member = self.choose_item(committee);
                replace_member(committee, member, validator_count);
            }),
            MemberChange::RotateCollators => config.collators.rotate_left(1),
            MemberChange::KeepMembers => {}
            MemberChange::SwitchVoteScheme => {
                config.vote_scheme = match config.vote_scheme {
                    VoteScheme::Ed25519 => VoteScheme::Bls,
                    VoteScheme::Bls => VoteScheme::Ed25519,
                };
            }
        }
    }

    /// Returns the processes of the members that `next` adds to `previous`.
    pub(crate) fn list_new_processes(
        &self,
        previous: &MemberSet,
        next: &MemberSet,
    ) -> Vec<MemberProcess> {
        let list_processes = |member_key: &PublicKey| {
            let is_collator = next.collators.contains(member_key);
            let process_count = if is_collator {
                1
            } else {
                self.chain.parameters.verifiers_per_validator
            };
            let member_index = (next.find_collator(member_key)).or(next.find_validator(member_key));
            let member_key = *member_key;
            (0..process_count).map(move |index| {
                let mut public_key = member_key;
                public_key.0[0] ^= index as u8;
                MemberProcess {
                    name: format!(
                        "{}-{:02x}{:02x}{:02x}-{index}",
                        if is_collator { "collator" } else { "verifier" },
                        member_key.0[0],
                        member_key.0[1],
                        member_key.0[2]
                    ),
                    member_key,
                    public_key,
                    peer_address: "simulated:1".into(),
                    admin_address: "simulated:2".into(),
                    api_url: is_collator.then(|| "http://simulated:3".into()),
                    site: member_index
                        .and_then(|index| self.chain.parameters.get_site_label(index.into())),
                }
            })
        };
        (next.validators.iter().chain(&next.collators))
            .filter(|key| !previous.contains_key(key))
            .flat_map(list_processes)
            .collect()
    }
}
