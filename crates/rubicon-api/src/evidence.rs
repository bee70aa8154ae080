//! The evidence that servers send. `docs/integration/proofs.md` has the layouts.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_master::{FinalMasterBlock, FinalityProof, HeaderProof};
use rubicon_types::{
    AbsenceProof, Address, CreditSet, DecodeError, Hash, Header, OutcomeLeaf, SettlementProof,
    ShardId, SliceProof, SourceBlock, decode, encode, state_tree::AccountProof,
};

use crate::proto::{FinalHeader, GetAccountResponse, GetSettlementRequest};

/// The most recipients in a [`GetSettlementRequest`].
pub const MAX_SETTLEMENT_RECIPIENTS: usize = 4096;
/// The most addresses in a [`GetAccountsRequest`](crate::proto::GetAccountsRequest).
pub const MAX_BATCH_ACCOUNTS: usize = 64;

/// What the senders' shards decided about some payments.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    /// The encoded payment of a leaf, in a status by id or if a leaf of protocol version 1
    /// supersedes another payment. Otherwise empty.
    pub payment: Vec<u8>,
    /// For each payment, the leaf that took or skipped its sequence number.
    pub outcomes: Vec<OutcomeEvidence>,
    /// For each payment that expired with its number unused, its sender after the expiry.
    pub accounts: Vec<AccountEvidence>,
}

/// A shard header, and the proof that a final master block lists it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderEvidence {
    /// The header.
    pub header: Header,
    /// The master block, and the header's path in it.
    pub inclusion: HeaderProof,
    /// The validators' signatures.
    pub finality: FinalityProof,
}

/// Some leaves of one block's outcomes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeEvidence {
    /// The block.
    pub block: HeaderEvidence,
    /// The leaves with their input indexes, strictly ascending.
    pub leaves: Vec<(u32, OutcomeLeaf)>,
    /// Their multiproof.
    pub nodes: Vec<Hash>,
}

/// Some accounts after one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountEvidence {
    /// The block; `None` for the genesis state.
    pub block: Option<HeaderEvidence>,
    /// The accounts.
    pub accounts: Vec<(Address, AccountEntry)>,
}

/// An account's state with its proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AccountEntry {
    /// The account has this encoding.
    Present(Vec<u8>, AccountProof),
    /// The account does not exist.
    Absent(AbsenceProof),
}

/// Which of a [`CreditSet`] bounced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettlementEvidence {
    /// The last block of `proof`.
    pub block: HeaderEvidence,
    /// The blocks that executed the credits.
    pub proof: SettlementProof,
}

/// The messages that a final block emitted to one shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceEvidence {
    /// The source block.
    pub block: HeaderEvidence,
    /// The slice's path to that header's `diff_root`.
    pub proof: SliceProof,
    /// The encoded slice.
    pub slice: Vec<u8>,
}

impl HeaderEvidence {
    /// Proves `header`, if `master` lists it.
    pub fn prove(master: &FinalMasterBlock, header: &Header) -> Option<Self> {
        let mut headers = master.block.headers.iter();
        let index = headers.position(|certified| certified.header == *header)?;
        Some(Self {
            header: header.clone(),
            inclusion: master.block.prove_header(index)?,
            finality: master.proof.clone(),
        })
    }

    /// The master block that lists the header.
    pub fn master_height(&self) -> u64 {
        self.inclusion.summary.height
    }
}

impl From<&HeaderEvidence> for FinalHeader {
    fn from(evidence: &HeaderEvidence) -> Self {
        Self {
            header: encode(&evidence.header).into(),
            master_height: evidence.master_height(),
            master_proof: encode(&(&evidence.inclusion, &evidence.finality)).into(),
        }
    }
}

impl TryFrom<&FinalHeader> for HeaderEvidence {
    type Error = DecodeError;

    fn try_from(message: &FinalHeader) -> Result<Self, DecodeError> {
        let (inclusion, finality) = decode(&message.master_proof)?;
        Ok(Self {
            header: decode(&message.header)?,
            inclusion,
            finality,
        })
    }
}

impl AccountEvidence {
    /// Reads the evidence about `address` in a response with `include_proof`.
    pub fn from_response(
        address: &Address,
        response: &GetAccountResponse,
    ) -> Result<Self, DecodeError> {
        let entry = match response.exists {
            true => AccountEntry::Present(response.account.to_vec(), decode(&response.proof)?),
            false => AccountEntry::Absent(decode(&response.proof)?),
        };
        Ok(Self {
            block: response
                .header
                .as_ref()
                .map(TryInto::try_into)
                .transpose()?,
            accounts: vec![(*address, entry)],
        })
    }
}

impl GetSettlementRequest {
    /// Asks about `credits`, whose recipients are all in `shard`.
    pub fn new(shard: ShardId, credits: &CreditSet) -> Self {
        let recipients = credits.recipients.iter();
        Self {
            shard: shard.0.into(),
            source_shard: credits.source.shard.0.into(),
            source_height: credits.source.height,
            source_master_height: credits.source.master_height,
            recipients: recipients
                .map(|address| Bytes::copy_from_slice(&address.0))
                .collect(),
            first_lt: credits.lts.start,
            end_lt: credits.lts.end,
        }
    }

    /// Returns the recipients' shard and the credits, for a chain of `shard_count` shards.
    pub fn parse(&self, shard_count: u8) -> Result<(ShardId, CreditSet), DecodeError> {
        if !(1..=MAX_SETTLEMENT_RECIPIENTS).contains(&self.recipients.len()) {
            return Err(DecodeError(format!(
                "recipients has {} entries; expected 1 to {MAX_SETTLEMENT_RECIPIENTS}",
                self.recipients.len()
            )));
        }
        if self.source_shard >= shard_count.into() {
            return Err(DecodeError(format!(
                "source_shard is {}; the chain has {shard_count} shards",
                self.source_shard
            )));
        }
        let parse_recipient = |bytes: &Bytes| {
            let address = bytes[..].try_into().ok().map(Address);
            (address.filter(|address| u32::from(address.shard(shard_count).0) == self.shard))
                .ok_or_else(|| {
                    DecodeError(format!(
                        "a recipient is not an address of shard {}",
                        self.shard
                    ))
                })
        };
        let credits = CreditSet {
            source: SourceBlock {
                master_height: self.source_master_height,
                shard: ShardId(self.source_shard as u8),
                height: self.source_height,
            },
            recipients: self
                .recipients
                .iter()
                .map(parse_recipient)
                .collect::<Result<_, _>>()?,
            lts: self.first_lt..self.end_lt,
        };
        Ok((ShardId(self.shard as u8), credits))
    }
}
