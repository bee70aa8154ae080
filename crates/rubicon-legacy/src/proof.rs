//! What a header commits to, and the evidence in the proof files of formats 1 and 2.
//!
//! Nothing here checks that a header is final, or decides whether a credit was taken. Those rules are
//! the same in every protocol version, and one proof can span several.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Address, DecodeError, Hash, ShardId, decode, merkle};

use crate::{
    Application, Header, Position, Result, check_condition,
    master::BlockSummary,
    payments::{Account, Payments},
    state::{ARITY, encode_leaf},
};

/// One external's entry under [`Header::outcomes_root`]. Version 1 commits only to `id` and `outcome`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct OutcomeLeaf {
    pub id: Hash,
    pub sender: Address,
    pub first_sequence: u64,
    pub next_sequence: u64,
    pub fee: u64,
    pub lt: u64,
    pub outcome: u8,
}

impl OutcomeLeaf {
    /// The leaf with zeros in the fields to which `header` does not commit.
    pub fn to_committed(self, header: &Header) -> Self {
        match header.is_version_1() {
            true => Self::from_outcome(self.id, self.outcome),
            false => self,
        }
    }

    fn from_outcome(id: Hash, outcome: u8) -> Self {
        Self {
            id,
            outcome,
            ..Self::default()
        }
    }
}

/// Hashes the Borsh encodings of `values`, each padded with zeros to `N` bytes.
fn hash_padded<const N: usize>(values: impl Iterator<Item = impl BorshSerialize>) -> Vec<Hash> {
    let pad = |value| {
        let mut block = [0; N];
        borsh::to_writer(&mut block[..], &value).expect("the block is long enough");
        block
    };
    merkle::hash_blocks(&Vec::from_iter(values.map(pad)))
}

/// The hashes of `leaves` in the tree of the block with `header`.
pub fn hash_leaves(header: &Header, leaves: &[OutcomeLeaf]) -> Vec<Hash> {
    match header.is_version_1() {
        true => hash_padded::<64>(leaves.iter().map(|leaf| (leaf.id, leaf.outcome))),
        false => hash_padded::<128>(leaves.iter()),
    }
}

pub(crate) fn hash_bounces(bounces: &[(ShardId, u64)]) -> Vec<Hash> {
    hash_padded::<64>(bounces.iter())
}

/// Whether the multiproof `nodes` shows that the block with `header` has each of `leaves` at its input index.
#[must_use]
pub fn verify_outcomes(header: &Header, leaves: &[(u32, OutcomeLeaf)], nodes: &[Hash]) -> bool {
    let (indexes, leaves): (Vec<_>, Vec<_>) = leaves.iter().copied().unzip();
    let hashes = hash_leaves(header, &leaves);
    leaves.iter().all(|leaf| leaf.to_committed(header) == *leaf)
        && merkle::compute_multiproof_root(header.external_count, indexes, hashes, nodes)
            == Some(header.outcomes_root)
}

/// A shard header, and the proof that a final master block lists it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct HeaderEvidence {
    pub header: Header,
    /// The master block, and the header's index and path in it.
    pub inclusion: (BlockSummary, u32, Vec<Hash>),
    pub finality: Vec<u8>,
}

/// Some leaves of one block, with their input indexes and their multiproof.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct OutcomeEvidence {
    pub block: HeaderEvidence,
    pub leaves: Vec<(u32, OutcomeLeaf)>,
    pub nodes: Vec<Hash>,
}

/// The index of the first listed bounce, the bounces, and their multiproof.
type BounceProof = (u32, Vec<(ShardId, u64)>, Vec<Hash>);

/// The run of headers that executed some credits, and the evidence of the last one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct SettlementEvidence {
    pub block: HeaderEvidence,
    pub blocks: Vec<(Header, Option<Position>, BounceProof)>,
}

/// The evidence of a payment's result.
#[derive(Clone, Debug, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of the specification")]
pub struct Receipt {
    pub payment: Vec<u8>,
    pub outcomes: Vec<OutcomeEvidence>,
    /// No release wrote a receipt with any.
    pub accounts: Vec<AccountEvidence>,
    pub settlements: Vec<SettlementEvidence>,
}

/// An account's index, the other leaf under its bottom node, and the siblings on each level.
type AccountProof = (u64, [u8; 64], Vec<[Hash; ARITY - 1]>);

#[derive(Clone, Debug, BorshDeserialize)]
enum AccountEntry {
    Present(Vec<u8>, AccountProof),
    /// The addresses of the account's bucket, and the bucket's path.
    Absent(Vec<Address>, Vec<Hash>),
}

/// The evidence of some accounts after one block.
#[derive(Clone, Debug, BorshDeserialize)]
pub struct AccountEvidence {
    /// The block; `None` for the genesis state.
    pub block: Option<HeaderEvidence>,
    accounts: Vec<(Address, AccountEntry)>,
}

impl AccountEvidence {
    /// The address of a balance proof, which has one account.
    pub fn get_address(&self) -> Result<Address> {
        match self.accounts[..] {
            [(address, _)] => Ok(address),
            _ => Err(DecodeError("expected one account".into())),
        }
    }

    /// Returns that account after the block with `header`, or `None` if it is absent. The caller
    /// checks that `header` is final, and of the account's shard.
    pub fn verify_account(&self, header: &Header) -> Result<Option<Account>> {
        let address = self.get_address()?;
        let (is_valid, encoding) = match &self.accounts[0].1 {
            AccountEntry::Present(encoding, proof) => (
                verify_presence(header, encode_leaf(&address, encoding), proof),
                Some(encoding),
            ),
            AccountEntry::Absent(bucket, path) => {
                (verify_absence(header, &address, bucket, path), None)
            }
        };
        check_condition(is_valid, || {
            format!("the block's state does not have this value of account {address}")
        })?;
        encoding.map(|bytes| Account::decode(bytes)).transpose()
    }
}

fn verify_presence(
    header: &Header,
    leaf: [u8; 64],
    (index, other_leaf, path): &AccountProof,
) -> bool {
    let last_bottom_index = header.account_count.saturating_sub(1) / 2;
    let level_count = (last_bottom_index.checked_ilog(ARITY as u64)).map_or(0, |level| level + 1);
    let mut leaves = [*other_leaf; 2];
    leaves[(index % 2) as usize] = leaf;
    let (mut node, mut node_index) = (Hash::of(leaves.as_flattened()), index / 2);
    for siblings in path {
        let mut children = siblings.map(|sibling| sibling.0).to_vec();
        children.insert((node_index % ARITY as u64) as usize, node.0);
        (node, node_index) = (Hash::of(children.as_flattened()), node_index / ARITY as u64);
    }
    *index < header.account_count && path.len() == level_count as usize && node == header.state_root
}

fn verify_absence(header: &Header, address: &Address, bucket: &[Address], path: &[Hash]) -> bool {
    const BUCKET_COUNT: u64 = 4096;
    let index = u64::from(u16::from_le_bytes([address.0[8], address.0[9]])) % BUCKET_COUNT;
    let leaf = (bucket.iter()).fold(Hash::ZERO, |hash, member| {
        Hash::of_prefixed(&hash.0, &member.0)
    });
    !bucket.contains(address)
        && merkle::verify_proof(&header.addresses_root, BUCKET_COUNT, index, leaf, path)
}

/// What a proof file is about.
#[derive(Clone, Debug, BorshDeserialize)]
pub enum Subject {
    /// A payment.
    Receipt(Receipt),
    /// An account.
    Balance(Box<AccountEvidence>),
}

/// The evidence of a file of format 1, which release 0.3.0 wrote.
#[derive(BorshDeserialize)]
enum SubjectV1 {
    Receipt {
        payment: Vec<u8>,
        index: u32,
        outcome: u8,
        siblings: Vec<Hash>,
        source: HeaderEvidence,
        destinations: Vec<HeaderEvidence>,
    },
    Balance {
        address: Address,
        account: Vec<u8>,
        proof: AccountProof,
        block: Option<HeaderEvidence>,
    },
}

/// Decodes the `evidence` of a proof file of the chain `chain_id`. `S` is an approved epoch start.
pub fn decode_evidence<S: BorshDeserialize>(
    format_version: u32,
    chain_id: &Hash,
    evidence: &[u8],
) -> Result<(Vec<S>, Subject)> {
    match format_version {
        1 => Ok((Vec::new(), convert_subject(chain_id, decode(evidence)?)?)),
        2 => decode(evidence),
        _ => Err(DecodeError(format!(
            "format_version is {format_version}; expected 1 or 2"
        ))),
    }
}

fn convert_subject(chain_id: &Hash, subject: SubjectV1) -> Result<Subject> {
    Ok(match subject {
        SubjectV1::Receipt {
            payment,
            index,
            outcome,
            mut siblings,
            source,
            destinations,
        } => {
            let [external] = &Payments.decode_externals(chain_id, &payment.clone().into())?[..]
            else {
                return Err(DecodeError("expected one payment".into()));
            };
            // A multiproof omits the zeros that stand for missing siblings.
            siblings.retain(|sibling| *sibling != Hash::ZERO);
            let convert_destination = |block: HeaderEvidence| SettlementEvidence {
                blocks: vec![(block.header.clone(), None, BounceProof::default())],
                block,
            };
            Subject::Receipt(Receipt {
                outcomes: vec![OutcomeEvidence {
                    block: source,
                    leaves: vec![(index, OutcomeLeaf::from_outcome(external.id, outcome))],
                    nodes: siblings,
                }],
                payment,
                accounts: Vec::new(),
                settlements: destinations.into_iter().map(convert_destination).collect(),
            })
        }
        SubjectV1::Balance {
            address,
            account,
            proof,
            block,
        } => Subject::Balance(Box::new(AccountEvidence {
            block,
            accounts: vec![(address, AccountEntry::Present(account, proof))],
        })),
    })
}
