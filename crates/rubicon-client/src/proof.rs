//! Receipts and balance proofs, verified offline against the genesis.
//!
//! A [`Proof`] holds a readable claim and the evidence for it. Verification derives the claim
//! again from the evidence alone and compares the two, so no part can be altered.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{FinalMasterBlock, FinalityProof, FinalityVerifier, HeaderProof};
use rubicon_payments::Account;
use rubicon_types::{
    Address, DecodeError, Genesis, Hash, Header, Outcome, QueueKey, ShardId, SignedPayment, decode,
    encode, state_tree::AccountProof, verify_payments,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Client, ClientError, Code,
    json::{Amount, PaymentJson},
    proto::{
        FinalHeader, GetAccountResponse, PaymentLocator, PaymentResult, PaymentStatus, Reason,
        Receipt,
    },
};

const FORMAT_VERSION: u32 = 1;

/// A claim with its evidence. Its JSON form is the proof file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    /// Always 1.
    pub format_version: u32,
    /// The hash of the genesis.
    #[schema(value_type = String)]
    pub chain_id: Hash,
    /// What the evidence shows.
    pub claim: Claim,
    /// The final block that the claim is about.
    pub block: ClaimedBlock,
    /// Headers, Merkle paths and validator signatures.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub evidence: Vec<u8>,
}

/// A statement about a final block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Claim {
    /// The block executed a payment.
    Receipt {
        /// `settled`, `debited` or `failed`. A settled credit may have been forwarded or bounced.
        status: String,
        /// The payment.
        payment: Box<PaymentJson>,
    },
    /// An account's state after the block.
    Balance {
        /// The account.
        #[schema(value_type = String)]
        address: Address,
        /// Its balance.
        balance: Amount,
        /// Its next sequence number.
        next_sequence: u64,
        /// Whether credits bounce.
        is_closed: bool,
    },
}

/// A final shard block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClaimedBlock {
    /// The shard.
    pub shard: u8,
    /// The height.
    pub height: u64,
    /// The master block that made it final.
    pub master_height: u64,
    /// Its tick, in Unix milliseconds. A proof says nothing about later blocks.
    pub chain_time_ms: u64,
}

/// A proof is malformed or does not show its claim.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid proof: {0}")]
pub struct ProofError(String);

impl From<DecodeError> for ProofError {
    fn from(error: DecodeError) -> Self {
        Self(error.to_string())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Evidence {
    Receipt {
        payment: Vec<u8>,
        outcome: OutcomeEvidence,
        source: HeaderEvidence,
        destinations: Vec<HeaderEvidence>,
    },
    Balance {
        address: Address,
        account: Vec<u8>,
        proof: AccountProof,
        /// `None` for the genesis state.
        header: Option<HeaderEvidence>,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct OutcomeEvidence {
    index: u32,
    leaf: rubicon_types::OutcomeLeaf,
    siblings: Vec<Hash>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct HeaderEvidence {
    header: Header,
    inclusion: HeaderProof,
    finality: FinalityProof,
}

impl FinalHeader {
    /// Proves the header at `index` of `master`'s headers, if there is one.
    pub fn prove(master: &FinalMasterBlock, index: usize) -> Option<Self> {
        let inclusion = master.block.prove_header(index)?;
        Some(Self {
            header: encode(&master.block.headers[index].header).into(),
            master_height: master.block.height,
            master_proof: encode(&(inclusion, &master.proof)).into(),
        })
    }
}

impl HeaderEvidence {
    fn decode(message: &FinalHeader) -> Result<Self, DecodeError> {
        let (inclusion, finality) = decode(&message.master_proof)?;
        Ok(Self {
            header: decode(&message.header)?,
            inclusion,
            finality,
        })
    }
}

/// Checks proofs against one genesis, without any network access.
#[derive(Clone, Debug)]
pub struct Verifier {
    genesis: Arc<Genesis>,
    chain_id: Hash,
    finality: FinalityVerifier,
}

impl Verifier {
    /// Trusts the validators that `genesis` names.
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            finality: FinalityVerifier::new(&genesis),
            genesis,
        }
    }

    /// Holds the known epochs, which every clone of this verifier shares.
    pub fn finality(&self) -> &FinalityVerifier {
        &self.finality
    }

    /// Succeeds only if the evidence of `proof` shows every one of its other fields.
    pub fn verify_proof(&self, proof: &Proof) -> Result<(), ProofError> {
        check(proof.format_version == FORMAT_VERSION, || {
            format!(
                "format_version is {}; expected {FORMAT_VERSION}",
                proof.format_version
            )
        })?;
        check(proof.chain_id == self.chain_id, || {
            format!(
                "chain_id is {}; the genesis has {}",
                proof.chain_id, self.chain_id
            )
        })?;
        let derived = self.derive_proof(&decode(&proof.evidence)?)?;
        check(derived == *proof, || {
            "the claim differs from what the evidence shows".to_owned()
        })
    }

    /// Verifies a `GetReceipt` response, and returns what it proves.
    pub fn verify_receipt(&self, receipt: &Receipt) -> Result<Proof, ProofError> {
        let destinations = receipt.destinations.iter().map(HeaderEvidence::decode);
        self.derive_proof(&Evidence::Receipt {
            payment: receipt.payment.to_vec(),
            outcome: decode(&receipt.outcome_proof)?,
            source: HeaderEvidence::decode(&receipt.source.clone().unwrap_or_default())?,
            destinations: destinations.collect::<Result<_, _>>()?,
        })
    }

    /// Verifies a `GetAccount` response with `include_proof`, and returns what it proves.
    pub fn verify_account(
        &self,
        address: &Address,
        response: &GetAccountResponse,
    ) -> Result<Proof, ProofError> {
        self.derive_proof(&Evidence::Balance {
            address: *address,
            account: response.account.to_vec(),
            proof: decode(&response.proof)?,
            header: response
                .header
                .as_ref()
                .map(HeaderEvidence::decode)
                .transpose()?,
        })
    }

    fn derive_proof(&self, evidence: &Evidence) -> Result<Proof, ProofError> {
        let (claim, block) = match evidence {
            Evidence::Receipt {
                payment,
                outcome,
                source,
                destinations,
            } => {
                let payment = SignedPayment::decode(&self.chain_id, payment.clone().into())?;
                self.derive_receipt(&payment, outcome, source, destinations)?
            }
            Evidence::Balance {
                address,
                account,
                proof,
                header,
            } => self.derive_balance(address, account, proof, header.as_ref())?,
        };
        Ok(Proof {
            format_version: FORMAT_VERSION,
            chain_id: self.chain_id,
            claim,
            block,
            evidence: encode(evidence),
        })
    }

    fn derive_receipt(
        &self,
        payment: &SignedPayment,
        outcome: &OutcomeEvidence,
        source: &HeaderEvidence,
        destinations: &[HeaderEvidence],
    ) -> Result<(Claim, ClaimedBlock), ProofError> {
        let (block, id) = (self.verify_header(source)?, payment.id());
        check(verify_payments([payment]), || {
            format!("payment {id} has a bad signature")
        })?;
        let OutcomeEvidence {
            index,
            leaf,
            siblings,
        } = outcome;
        check(
            source.header.shard == self.get_shard(&payment.sender())
                && leaf.id == *id
                && rubicon_types::verify_outcomes(&source.header, &[(*index, *leaf)], siblings),
            || format!("the block does not contain this outcome of payment {id}"),
        )?;
        for destination in destinations {
            self.verify_header(destination)?;
        }
        // Every credit of the block is at or below this key in its destination's queue.
        let last_key = QueueKey {
            master_height: block.master_height,
            source_shard: source.header.shard,
            source_height: block.height,
            index_in_slice: u32::MAX,
        };
        let is_credited = |address: Address| {
            destinations.iter().any(|HeaderEvidence { header, .. }| {
                header.shard == self.get_shard(&address)
                    && header.progress.is_executed(&address, &last_key)
            })
        };
        let status = match Outcome::try_from(leaf.outcome)? {
            Outcome::Executed
                if payment
                    .recipients()
                    .all(|recipient| is_credited(recipient.address)) =>
            {
                PaymentStatus::Settled
            }
            Outcome::Executed => PaymentStatus::Debited,
            Outcome::InsufficientFunds => PaymentStatus::Failed,
            other => {
                return Err(ProofError(format!(
                    "the outcome {other:?} does not decide payment {id}"
                )));
            }
        };
        let claim = Claim::Receipt {
            status: status.to_name(),
            payment: Box::new(PaymentJson::new(&self.chain_id, payment)),
        };
        Ok((claim, block))
    }

    fn derive_balance(
        &self,
        address: &Address,
        account: &[u8],
        proof: &AccountProof,
        evidence: Option<&HeaderEvidence>,
    ) -> Result<(Claim, ClaimedBlock), ProofError> {
        let shard = self.get_shard(address);
        let genesis_header = self.genesis.get_header(shard);
        let (header, block) = match evidence {
            Some(evidence) => (&evidence.header, self.verify_header(evidence)?),
            None => (&genesis_header, describe_block(&genesis_header, 0)),
        };
        check(
            header.shard == shard && proof.verify(header, address, account),
            || format!("the block's state does not contain this value of account {address}"),
        )?;
        let account = Account::from_bytes(account)?;
        let claim = Claim::Balance {
            address: *address,
            balance: Amount(account.balance),
            next_sequence: account.next_sequence,
            is_closed: account.is_closed(),
        };
        Ok((claim, block))
    }

    fn verify_header(&self, evidence: &HeaderEvidence) -> Result<ClaimedBlock, ProofError> {
        let HeaderEvidence {
            header,
            inclusion,
            finality,
        } = evidence;
        let master_height = inclusion.summary.height;
        check(inclusion.verify(header), || {
            format!(
                "master block {master_height} does not list this block {} of shard {}",
                header.height, header.shard
            )
        })?;
        self.finality
            .verify_proof(&inclusion.summary, finality)
            .map_err(|error| ProofError(error.to_string()))?;
        Ok(describe_block(header, master_height))
    }

    fn get_shard(&self, address: &Address) -> ShardId {
        address.shard(self.genesis.shard_count())
    }
}

fn describe_block(header: &Header, master_height: u64) -> ClaimedBlock {
    ClaimedBlock {
        shard: header.shard.0,
        height: header.height,
        master_height,
        chain_time_ms: header.chain_time_ms,
    }
}

fn check(condition: bool, describe: impl FnOnce() -> String) -> Result<(), ProofError> {
    match condition {
        true => Ok(()),
        false => Err(ProofError(describe())),
    }
}

impl Client {
    /// Fetches and verifies the receipt of the payment `id`. `sender` saves a search.
    pub async fn prove_payment(
        &self,
        id: &Hash,
        sender: Option<&Address>,
    ) -> Result<Proof, ClientError> {
        let locator = PaymentLocator::from_id(id, sender);
        Ok(self.fetch_receipt(&locator).await?.1)
    }

    /// Verifies that `receipt` is about the payment `id`, and sets its `result` to what it proves.
    pub(crate) fn check_receipt(
        &self,
        id: &Hash,
        mut receipt: Receipt,
    ) -> Result<(Receipt, Proof), ClientError> {
        let proof =
            (self.verifier().verify_receipt(&receipt)).map_err(ClientError::from_response)?;
        let status_name = match &proof.claim {
            Claim::Receipt { status, payment } if payment.id == Some(*id) => status,
            _ => {
                let reason = format!("the receipt is not for payment {id}");
                return Err(ClientError::from_response(reason));
            }
        };
        let mut result = PaymentResult {
            id: id.0.to_vec().into(),
            status: PaymentStatus::Debited.into(),
            shard: proof.block.shard.into(),
            height: proof.block.height,
            master_height: proof.block.master_height,
            ..PaymentResult::default()
        };
        if *status_name == PaymentStatus::Failed.to_name() {
            // No other failure has a receipt.
            result.set_status(PaymentStatus::Failed);
            result.set_reason(Reason::InsufficientFunds);
        } else if *status_name == PaymentStatus::Settled.to_name() {
            result.set_status(PaymentStatus::Settled);
            result.settled_master_height = receipt
                .result
                .map_or(0, |result| result.settled_master_height);
        }
        receipt.result = Some(result);
        Ok((receipt, proof))
    }

    /// Fetches and verifies the balance of `address`. The absence of an account has no proof.
    pub async fn prove_balance(&self, address: &Address) -> Result<Proof, ClientError> {
        let response = self.get_account(address, true).await?;
        if !response.exists {
            let message = format!("account {address} does not exist, and absence has no proof");
            return Err(ClientError::new(Code::NotFound, message));
        }
        self.verifier()
            .verify_account(address, &response)
            .map_err(ClientError::from_response)
    }
}
