//! Master blocks. The signatures that only consensus read are kept just to be hashed.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Hash, PublicKey, ShardId, ShardSet, Signature, merkle};

use crate::{Config, Header, Revision};

/// A quorum's votes for a shard block. Each form starts with a bitmap of the committee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Certificate {
    /// One signature per signer.
    Ed25519(Vec<u8>, Vec<Signature>),
    /// One aggregate signature.
    Bls(Vec<u8>, [u8; 48]),
    /// The signatures are in the block's tick votes.
    TickVotes(Vec<u8>),
}

impl Certificate {
    /// The number of validators that signed.
    pub fn count_signers(&self) -> u32 {
        let (Self::Ed25519(bitmap, _) | Self::Bls(bitmap, _) | Self::TickVotes(bitmap)) = self;
        bitmap.iter().map(|byte| byte.count_ones()).sum()
    }
}

/// A shard block that a master block makes final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct CertifiedHeader {
    pub header: Header,
    pub certificate: Certificate,
    pub certified_at_ms: u64,
}

/// A standby's offer to own a shard.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Readiness {
    /// The collator with [`HAS_CERTIFICATE`], the shard, its term and height, and a master height.
    statement: (u16, ShardId, u64, u64, u64, Signature),
    certificate: Option<Certificate>,
}

const HAS_CERTIFICATE: u16 = 1 << 15;

impl BorshSerialize for Readiness {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.statement.serialize(writer)?;
        write_optional(&self.certificate, writer)
    }
}

impl BorshDeserialize for Readiness {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let statement: (u16, _, _, _, _, _) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            statement,
            certificate: read_optional(statement.0 & HAS_CERTIFICATE != 0, reader)?,
        })
    }
}

type BlockHashes = BTreeMap<ShardId, Hash>;
/// The default hashes; and for each validator the shards with those, its exceptions and its signature.
type TickVotes = (BlockHashes, Vec<(u16, ShardSet, BlockHashes, Signature)>);

/// A process that joined the running chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct MemberProcess {
    pub name: String,
    pub member_key: PublicKey,
    pub public_key: PublicKey,
    pub peer_address: String,
    pub admin_address: String,
    pub api_url: Option<String>,
}

/// An approved change of the configuration.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct ConfigChange {
    pub epoch_id: Hash,
    pub revision: u32,
    pub previous: Config,
    pub next: Config,
    /// Present if the change prepares an epoch.
    pub processes: Option<Vec<MemberProcess>>,
    approvals: Vec<(u16, Signature)>,
}

impl ConfigChange {
    /// The revision that results if the master block at `master_height` includes this change.
    pub fn to_revision(&self, master_height: u64) -> Revision {
        let next = &self.next;
        Revision {
            master_height,
            fee: next.fee,
            limits: next.limits.clone(),
            money: next.money.clone(),
            opening_rule: (next.protocol_version >= 3)
                .then_some((next.free_account_count, next.min_opening_amount)),
        }
    }
}

impl BorshSerialize for ConfigChange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.epoch_id, self.revision, &self.previous, &self.next).serialize(writer)?;
        write_optional(&self.processes, writer)?;
        self.approvals.serialize(writer)
    }
}

impl BorshDeserialize for ConfigChange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch_id, revision, previous, next): (_, _, Config, Config) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            processes: read_optional(previous.epoch != next.epoch, reader)?,
            approvals: BorshDeserialize::deserialize_reader(reader)?,
            epoch_id,
            revision,
            previous,
            next,
        })
    }
}

/// What the last block of an epoch adds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochEnd {
    /// The next epoch's configuration.
    pub config: Config,
    statements: Vec<SyncStatement>,
}

/// A member's key, the revision, a master height, its shards, its run id and its signature.
type SyncStatement = (PublicKey, u32, u64, ShardSet, Option<u128>, Signature);

/// A master block.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct Block {
    pub epoch: u32,
    pub height: u64,
    pub parent_hash: Hash,
    pub time_ms: u64,
    pub headers: Vec<CertifiedHeader>,
    readiness: Vec<Readiness>,
    pub state_hash: Hash,
    /// Absent in epoch 0, as are the fields below and their flags.
    tick_votes: Option<TickVotes>,
    pub config_change: Option<Box<ConfigChange>>,
    pub epoch_end: Option<Box<EpochEnd>>,
}

const HAS_CONFIG_CHANGE: u8 = 1;
const HAS_EPOCH_END: u8 = 2;

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.epoch, self.height, self.parent_hash, self.time_ms).serialize(writer)?;
        (&self.headers, &self.readiness, self.state_hash).serialize(writer)?;
        let flags = self.config_change.as_ref().map_or(0, |_| HAS_CONFIG_CHANGE)
            | self.epoch_end.as_ref().map_or(0, |_| HAS_EPOCH_END);
        write_optional(
            &self.tick_votes.as_ref().map(|votes| (votes, flags)),
            writer,
        )?;
        write_optional(&self.config_change, writer)?;
        write_optional(&self.epoch_end, writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, height, parent_hash, time_ms) = BorshDeserialize::deserialize_reader(reader)?;
        let (headers, readiness, state_hash) = BorshDeserialize::deserialize_reader(reader)?;
        let (tick_votes, flags) = read_optional::<(_, u8)>(epoch != 0, reader)?.unzip();
        let flags = flags.unwrap_or(0);
        if flags > HAS_CONFIG_CHANGE | HAS_EPOCH_END {
            let reason = format!("master block has the unknown flags {flags}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        Ok(Self {
            epoch,
            height,
            parent_hash,
            time_ms,
            headers,
            readiness,
            state_hash,
            tick_votes,
            config_change: read_optional(flags & HAS_CONFIG_CHANGE != 0, reader)?,
            epoch_end: read_optional(flags & HAS_EPOCH_END != 0, reader)?,
        })
    }
}

/// Writes `value` without a tag, if there is one.
pub(super) fn write_optional(
    value: &Option<impl BorshSerialize>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    value.iter().try_for_each(|value| value.serialize(writer))
}

pub(super) fn read_optional<T: BorshDeserialize>(
    is_present: bool,
    reader: &mut impl io::Read,
) -> io::Result<Option<T>> {
    (is_present.then(|| T::deserialize_reader(reader))).transpose()
}

impl Block {
    /// The preimage of the block's hash.
    pub fn summarize(&self) -> BlockSummary {
        let signatures_hash = self.hash_signatures();
        BlockSummary {
            epoch: self.epoch,
            height: self.height,
            parent_hash: self.parent_hash,
            time_ms: self.time_ms,
            header_count: self.headers.len() as u32,
            headers_root: compute_headers_root(self.headers.iter().map(|entry| &entry.header)),
            evidence_hash: self.epoch_end.as_ref().map_or(signatures_hash, |end| {
                Hash::of_value("rubicon/epoch-end", &(signatures_hash, &end.config))
            }),
            state_hash: self.state_hash,
        }
    }

    /// Hashes all evidence but the configuration of `epoch_end`. The start of the next epoch has this value.
    pub fn hash_signatures(&self) -> Hash {
        const DOMAIN: &str = "rubicon/master-evidence";
        let certificates =
            (self.headers.iter()).map(|entry| (&entry.certificate, entry.certified_at_ms));
        let evidence = (Vec::from_iter(certificates), &self.readiness);
        let hash = match (&self.tick_votes, &self.config_change) {
            (None, _) => Hash::of_value(DOMAIN, &evidence),
            (Some(votes), None) => Hash::of_value(DOMAIN, &(evidence, votes)),
            (Some(votes), Some(change)) => Hash::of_value(DOMAIN, &(evidence, votes, change)),
        };
        (self.epoch_end.as_ref()).map_or(hash, |end| {
            Hash::of_value("rubicon/sync-statements", &(hash, &end.statements))
        })
    }
}

pub(super) fn compute_headers_root<'a>(headers: impl Iterator<Item = &'a Header>) -> Hash {
    merkle::Tree::new(headers.map(Header::hash).collect()).root()
}

/// The preimage of a master block's hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct BlockSummary {
    pub epoch: u32,
    pub height: u64,
    pub parent_hash: Hash,
    pub time_ms: u64,
    pub header_count: u32,
    pub headers_root: Hash,
    pub evidence_hash: Hash,
    pub state_hash: Hash,
}

impl BlockSummary {
    /// The master block's hash.
    pub fn hash(&self) -> Hash {
        Hash::of_value("rubicon/master-block", self)
    }
}

/// A master block with its finality proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalBlock {
    /// The block.
    pub block: Block,
    /// The content of a `FinalityProof`.
    pub proof: Vec<u8>,
}
