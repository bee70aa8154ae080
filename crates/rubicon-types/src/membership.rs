//! Who the members of a chain are, and the processes of those that joined after the genesis.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BaseConfig, ConfigError, EpochConfig, NodeId, PublicKey, ShardAssignment, ShardSet,
    ValidatorKeys, check_site_name,
};

/// The maximum number of [`JoinedProcesses`] at a time. It bounds the size of the master state.
pub const MAX_JOINED_PROCESSES: usize = 1024;
/// The maximum length of each text field of a [`MemberProcess`].
const MAX_TEXT_BYTES: usize = 128;

/// One process of a validator or collator that joins a running chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberProcess {
    /// A unique label, which also names the process's directory.
    pub name: String,
    /// The validator's signing key, or the collator's key.
    pub member_key: PublicKey,
    /// Authenticates the process. It equals `member_key` for a collator, and for the one verifier
    /// of a validator that runs master consensus.
    pub public_key: PublicKey,
    /// The `host:port` that peers dial.
    pub peer_address: String,
    /// The `host:port` of the status and metrics endpoints.
    pub admin_address: String,
    /// The URL of a collator's client API.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_url: Option<String>,
    /// The name of its site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
}

/// The optional fields follow one byte with a bit for each. Without a site, that is the encoding of
/// `Option`, which protocol versions 3 and 4 have stored and signed.
impl BorshSerialize for MemberProcess {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.api_url.is_some()) | u8::from(self.site.is_some()) << 1;
        let identity = (&self.name, self.member_key, self.public_key);
        let addresses = (&self.peer_address, &self.admin_address);
        borsh::to_writer(&mut *writer, &(identity, addresses, flags))?;
        (self.api_url.iter().chain(&self.site))
            .try_for_each(|text| borsh::to_writer(&mut *writer, text))
    }
}

impl BorshDeserialize for MemberProcess {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (name, member_key, public_key) = BorshDeserialize::deserialize_reader(reader)?;
        let (peer_address, admin_address) = BorshDeserialize::deserialize_reader(reader)?;
        let flags = u8::deserialize_reader(reader)?;
        if flags > 0b11 {
            let reason = format!("a process has the flags {flags}; expected 0 to 3");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        let mut read_field = |bit: u8| {
            (flags & bit != 0)
                .then(|| String::deserialize_reader(reader))
                .transpose()
        };
        Ok(Self {
            name,
            member_key,
            public_key,
            peer_address,
            admin_address,
            api_url: read_field(0b01)?,
            site: read_field(0b10)?,
        })
    }
}

impl MemberProcess {
    /// Checks the form of the name, the site and the addresses.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let has_port = |address: &str| {
            (address.rsplit_once(':'))
                .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
        };
        let check_field = |field: &str, text: &str, has_form: bool, form: &str| {
            let is_printable = text.bytes().all(|byte| byte.is_ascii_graphic());
            match has_form && is_printable && (1..=MAX_TEXT_BYTES).contains(&text.len()) {
                true => Ok(()),
                false => Err(ConfigError(format!(
                    "{field} is {text:?}; expected {form}, in 1 to {MAX_TEXT_BYTES} printable ASCII characters"
                ))),
            }
        };
        let is_file_name =
            (self.name.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        check_field("name", &self.name, is_file_name, "letters, digits, - and _")?;
        for (field, address) in [
            ("peer_address", &self.peer_address),
            ("admin_address", &self.admin_address),
        ] {
            check_field(field, address, has_port(address), "a host:port")?;
        }
        self.site.as_deref().map_or(Ok(()), check_site_name)?;
        self.api_url.as_ref().map_or(Ok(()), |url| {
            let has_scheme = url.starts_with("http://") || url.starts_with("https://");
            check_field("api_url", url, has_scheme, "an http or https URL")
        })
    }
}

/// The processes that the chain has admitted, with the identifiers that it assigned.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct JoinedProcesses {
    /// The number of identifiers assigned so far. None is used twice.
    assigned_count: u16,
    processes: BTreeMap<NodeId, MemberProcess>,
}

impl JoinedProcesses {
    /// The processes in the order of their admission.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &MemberProcess)> {
        self.processes.iter().map(|(id, process)| (*id, process))
    }

    /// Adds `processes`, which must be exactly those of the members that `next` has and `current`
    /// lacks. Removes all others that belong to no member of `current` or `leaving`.
    /// An error changes nothing.
    pub fn admit_processes(
        &mut self,
        leaving: &MemberSet,
        current: &EpochConfig,
        next: &EpochConfig,
        processes: &[MemberProcess],
    ) -> Result<(), ConfigError> {
        let current = MemberSet::from(current);
        let next = MemberSet::from(next);
        check_new_processes(&current, &next, processes)?;
        let is_kept = |key: &_| {
            current.contains_key(key) || (leaving.contains_key(key) && !next.contains_key(key))
        };
        let mut joined = self.clone();
        (joined.processes).retain(|_, held| is_kept(&held.member_key) || processes.contains(held));
        for process in processes {
            // A process of a superseded change keeps its identifier, so it need not restart.
            if joined.processes.values().any(|held| held == process) {
                continue;
            }
            if joined.iter().any(|(_, held)| held.name == process.name) {
                return Err(ConfigError(format!(
                    "two processes are named {}",
                    process.name
                )));
            }
            let id = (NodeId::FIRST_JOINED.0.checked_add(joined.assigned_count))
                .ok_or_else(|| ConfigError("the chain has assigned every process id".into()))?;
            joined.processes.insert(NodeId(id), process.clone());
            joined.assigned_count += 1;
        }
        check_process_count(joined.processes.len())?;
        *self = joined;
        Ok(())
    }
}

fn check_process_count(process_count: usize) -> Result<(), ConfigError> {
    match process_count <= MAX_JOINED_PROCESSES {
        true => Ok(()),
        false => Err(ConfigError(format!(
            "the chain would list {process_count} processes; the limit is {MAX_JOINED_PROCESSES}"
        ))),
    }
}

fn check_new_processes(
    current: &MemberSet,
    next: &MemberSet,
    processes: &[MemberProcess],
) -> Result<(), ConfigError> {
    let fail = |reason: String| Err(ConfigError(reason));
    check_process_count(processes.len())?;
    let mut process_keys = BTreeSet::new();
    for process in processes {
        process.validate()?;
        let (name, key) = (&process.name, &process.member_key);
        if current.contains_key(key) || !next.contains_key(key) {
            return fail(format!("process {name} belongs to no new member"));
        }
        if !process_keys.insert(process.public_key) {
            return fail(format!("process {name} has the public_key of another"));
        }
        let is_collator = next.collators.contains(key);
        if is_collator != process.api_url.is_some() {
            return fail(format!(
                "process {name}: a collator needs an api_url, and a verifier has none"
            ));
        }
        if is_collator && process.public_key != *key {
            return fail(format!("process {name} does not have its collator's key"));
        }
    }
    for (role, keys, current_keys) in [
        ("validator", &next.validators, &current.validators),
        ("collator", &next.collators, &current.collators),
    ] {
        let new_keys = (keys.iter().enumerate()).filter(|(_, key)| !current_keys.contains(key));
        for (index, key) in new_keys {
            let all_keys = next.validators.iter().chain(&next.collators);
            if all_keys.filter(|other| *other == key).count() > 1 {
                return fail(format!("{role} {index} has the key of another member"));
            }
            if !(processes.iter()).any(|held| [held.member_key, held.public_key] == [*key; 2]) {
                return fail(format!(
                    "the new {role} {index} has no process with its key"
                ));
            }
        }
    }
    Ok(())
}

/// The members of one configuration, and their shards.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct MemberSet {
    /// The validators' signing keys.
    pub validators: Vec<PublicKey>,
    /// The collators' keys.
    pub collators: Vec<PublicKey>,
    /// The assignments, indexed by shard.
    pub shards: Vec<ShardAssignment>,
}

impl From<&EpochConfig> for MemberSet {
    fn from(config: &EpochConfig) -> Self {
        Self::new(&config.validators, &config.collators, &config.shards)
    }
}

impl From<&BaseConfig> for MemberSet {
    fn from(config: &BaseConfig) -> Self {
        Self::new(&config.validators, &config.collators, &config.shards)
    }
}

impl MemberSet {
    fn new(
        validators: &[ValidatorKeys],
        collators: &[PublicKey],
        shards: &[ShardAssignment],
    ) -> Self {
        Self {
            validators: validators.iter().map(|keys| keys.signing_key).collect(),
            collators: collators.to_vec(),
            shards: shards.to_vec(),
        }
    }

    /// The index of the validator with `key`.
    pub fn find_validator(&self, key: &PublicKey) -> Option<u16> {
        Some(self.validators.iter().position(|held| held == key)? as u16)
    }

    /// The index of the collator with `key`.
    pub fn find_collator(&self, key: &PublicKey) -> Option<u16> {
        Some(self.collators.iter().position(|held| held == key)? as u16)
    }

    /// Whether a validator or a collator has `key`.
    pub fn contains_key(&self, key: &PublicKey) -> bool {
        self.validators.contains(key) || self.collators.contains(key)
    }

    /// The shards of which the member with `key` is a replica.
    pub fn list_shards(&self, key: &PublicKey) -> ShardSet {
        let (validator, collator) = (self.find_validator(key), self.find_collator(key));
        (ShardSet::all(self.shards.len() as u8).iter())
            .filter(|shard| {
                let assignment = &self.shards[shard.index()];
                validator.is_some_and(|index| assignment.committee.contains(&index))
                    || collator.is_some_and(|index| assignment.collators.contains(&index))
            })
            .collect()
    }
}

/// What one final master state says about the chain's members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Membership {
    /// The state's epoch.
    pub epoch: u32,
    /// The state's height.
    pub master_height: u64,
    /// The processes that `topology.json` does not list.
    pub joined: JoinedProcesses,
    /// The members in force.
    pub current: MemberSet,
    /// The members after an approved change that is not in force yet.
    pub next: Option<MemberSet>,
    /// The members before the last change, for as long as they may connect.
    pub previous: Option<MemberSet>,
    /// Whether no shard needs the data of `previous` any more. Its members may connect for a few
    /// further blocks, so that they learn of that.
    pub is_previous_released: bool,
}

impl Membership {
    /// The membership of a chain whose only members have been those of `config`.
    pub fn new(config: &EpochConfig) -> Self {
        Self {
            epoch: config.epoch,
            master_height: 0,
            joined: JoinedProcesses::default(),
            current: config.into(),
            next: None,
            previous: None,
            is_previous_released: false,
        }
    }

    /// Whether this is from a later state than `other`, and has other members or processes.
    pub fn supersedes(&self, other: &Self) -> bool {
        (self.epoch, self.master_height) > (other.epoch, other.master_height)
            && *other
                != Self {
                    epoch: other.epoch,
                    master_height: other.master_height,
                    ..self.clone()
                }
    }
}
