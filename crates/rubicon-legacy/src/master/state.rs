//! The master state after a block.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, Hash, PublicKey};

use super::{
    BlockSummary, MemberProcess,
    block::{read_optional, write_optional},
};
use crate::{Config, Header, Result, Revision, check_condition, config::Assignments};

/// The ownership timers, and a standby's claim.
type Failover = (u64, u64, u8, u8, Option<(u16, u64, u64)>);
/// The keys of the validators and of the collators, and their shards.
type MemberSet = (Vec<PublicKey>, Vec<PublicKey>, Assignments);

/// What the master chain knows about one shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct ShardEntry {
    pub header: Header,
    pub header_hash: Hash,
    pub finalized_at: u64,
    pub owner: u16,
    pub term: u64,
    failover: Failover,
}

/// The members that join and leave.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// The number of node ids that have been assigned, and the joined processes by node id.
    pub joined: (u16, BTreeMap<u16, MemberProcess>),
    /// The configuration of the prepared epoch.
    pub pending: Option<Config>,
    /// The previous epoch's members and last height, while they still serve slices.
    pub previous: Option<(MemberSet, u64)>,
}

/// A master state.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct State {
    pub height: u64,
    pub block_hash: Hash,
    pub time_ms: u64,
    clock: (u64, Vec<(u64, u64)>),
    pub shards: Vec<ShardEntry>,
    congested_forwarders: BTreeMap<Address, Address>,
    /// The height and time of the block after each outage.
    pub outages: Vec<(u64, u64)>,
    pub config: Config,
    pub revisions: Vec<Revision>,
    /// Present from protocol version 3 on.
    pub handover: Option<Handover>,
}

impl BorshSerialize for State {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.height, self.block_hash, self.time_ms, &self.clock).serialize(writer)?;
        (&self.shards, &self.congested_forwarders, &self.outages).serialize(writer)?;
        (&self.config, &self.revisions).serialize(writer)?;
        write_optional(&self.handover, writer)
    }
}

impl BorshDeserialize for State {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (height, block_hash, time_ms, clock) = BorshDeserialize::deserialize_reader(reader)?;
        let (shards, congested_forwarders, outages) = BorshDeserialize::deserialize_reader(reader)?;
        let (config, revisions): (Config, _) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            handover: read_optional(config.protocol_version >= 3, reader)?,
            height,
            block_hash,
            time_ms,
            clock,
            shards,
            congested_forwarders,
            outages,
            config,
            revisions,
        })
    }
}

impl State {
    /// Fails unless this is the state after the block with `summary`.
    pub fn check_result(&self, summary: &BlockSummary) -> Result<()> {
        let is_result = self.hash() == summary.state_hash && self.block_hash == summary.hash();
        check_condition(is_result, || {
            format!(
                "the state is not the result of master block {}",
                summary.height
            )
        })
    }

    fn hash(&self) -> Hash {
        const DOMAIN: &str = "rubicon/master-state";
        const BRANCH_TAG_OFFSET: usize = 28;
        let fields = (
            self.height,
            self.time_ms,
            &self.clock,
            &self.shards,
            &self.congested_forwarders,
        );
        let (outages, config, revisions) = (&self.outages, &self.config, &self.revisions);
        let handover =
            (self.handover.as_ref()).filter(|handover| **handover != Handover::default());
        let mut hash = match handover {
            Some(handover) => {
                Hash::of_value(DOMAIN, &(fields, outages, config, revisions, handover))
            }
            None if !revisions.is_empty() => {
                Hash::of_value(DOMAIN, &(fields, outages, config, revisions))
            }
            None if config.protocol_version == 1 && outages.is_empty() => {
                Hash::of_value(DOMAIN, &fields)
            }
            None => Hash::of_value(DOMAIN, &(fields, outages, config)),
        };
        // The block that ends an epoch has the next epoch's configuration, but not its rules.
        let previous = handover.and_then(|handover| handover.previous.as_ref());
        if let Some((_, resumption_time_ms)) = outages.last()
            && config.get_rules_version() >= 4
            && previous.is_none_or(|(_, last_height)| *last_height != self.height)
        {
            hash.0[BRANCH_TAG_OFFSET..].copy_from_slice(&resumption_time_ms.to_le_bytes()[..4]);
        }
        hash
    }
}
