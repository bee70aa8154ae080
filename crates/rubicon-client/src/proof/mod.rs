//! Receipts and balance proofs, verified offline against the genesis.
//!
//! A [`Proof`] holds a readable claim and the evidence for it. Verification derives the claim
//! again from the evidence alone and compares the two, so no part can be altered.

mod fetch;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_ledger::{Account, Issuance, SignedPayment, get_fee_pool, verify_payments};
use rubicon_types::{Address, ApprovedEpochStart, Hash, decode, encode};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    evidence::{
        AccountEvidence, ClaimedBlock, CreditTracker, Evidence, ProofError, SettlementEvidence,
        Verifier, check_condition,
    },
    json::{Amount, FreezeJson, PaymentJson, ResultJson, SupplyJson, integer},
    legacy::LAST_OLD_FORMAT_VERSION,
    proto::{PaymentResult, PaymentStatus, Receipt},
};

const FORMAT_VERSION: u32 = 3;

/// A claim with its evidence. Its JSON form is the proof file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    /// 3. Releases up to 0.6.0 wrote 1 or 2.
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
        /// `settled`, `bounced`, `debited` or `failed`.
        status: String,
        /// With `bounced`: the indexes of the transfers that were returned, from 0.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        bounced_transfers: Vec<u32>,
        /// For a debit under protocol version 1: every credit was executed, but may have bounced.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_credit_unproved: bool,
        /// The fee that was charged. Absent under protocol version 1, and in files of release 0.4.0.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        fee: Option<Amount>,
        /// The payment.
        payment: Box<PaymentJson>,
    },
    /// An account's state after the block.
    Balance {
        /// The account.
        #[schema(value_type = String)]
        address: Address,
        /// Whether the account does not exist.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_absent: bool,
        /// Its balance.
        balance: Amount,
        /// Its balance less its holds, if it has any.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        available: Option<Amount>,
        /// The order that keeps it frozen.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        freeze: Option<Box<FreezeJson>>,
        /// Its next sequence number.
        #[serde(deserialize_with = "integer::deserialize")]
        next_sequence: u64,
        /// `next_sequence` as a string, if it is 2^53 or more.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        next_sequence_decimal: Option<Amount>,
        /// Whether credits bounce.
        is_closed: bool,
        /// The chain's supply, if the account is the issuer and has minted or burned.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        supply: Option<SupplyJson>,
    },
}

/// The content of [`Proof::evidence`].
#[derive(BorshSerialize, BorshDeserialize)]
struct ProofEvidence {
    epoch_starts: Vec<ApprovedEpochStart>,
    subject: Subject,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Subject {
    Receipt {
        debit: Evidence,
        /// At most one per shard of a recipient.
        settlements: Vec<SettlementEvidence>,
    },
    Balance(Box<AccountEvidence>),
}

impl Claim {
    /// Restores the numbers that a JSON parser may have rounded, and adds their missing strings.
    fn restore_integers(&mut self) -> Result<(), ProofError> {
        match self {
            Self::Receipt { payment, .. } => payment.restore_integers()?,
            Self::Balance {
                next_sequence,
                next_sequence_decimal,
                ..
            } => integer::restore_pair("next_sequence", next_sequence, next_sequence_decimal)?,
        }
        Ok(())
    }
}

impl Verifier {
    /// Succeeds only if the evidence of `proof` shows every one of its other fields. Returns its
    /// claim, with the `fee` and `is_credit_unproved` that an earlier release's receipt lacks. A claim
    /// with `is_credit_unproved` has the status `debited`, which is all that its evidence shows.
    pub fn verify_proof(&self, proof: &Proof) -> Result<Claim, ProofError> {
        check_condition(proof.chain_id == self.chain_id, || {
            format!(
                "chain_id is {}; the genesis has {}",
                proof.chain_id, self.chain_id
            )
        })?;
        let mut claim = proof.claim.clone();
        claim.restore_integers()?;
        let (derived_claim, derived_block) = match proof.format_version {
            FORMAT_VERSION => {
                let derived = self.derive_proof(&decode(&proof.evidence)?)?;
                (derived.claim, derived.block)
            }
            1..=LAST_OLD_FORMAT_VERSION => self.derive_old_claim(proof, &mut claim)?,
            other => {
                return Err(ProofError::Invalid(format!(
                    "format_version is {other}; expected 1 to {FORMAT_VERSION}"
                )));
            }
        };
        if let Claim::Receipt { fee, .. } = &mut claim
            && let Claim::Receipt {
                fee: proved_fee, ..
            } = derived_claim
        {
            *fee = fee.or(proved_fee);
        }
        check_condition(
            (&derived_claim, derived_block) == (&claim, proof.block),
            || "the claim differs from what the evidence shows".to_owned(),
        )?;
        if let Claim::Receipt {
            status,
            is_credit_unproved: true,
            ..
        } = &mut claim
        {
            *status = PaymentStatus::Debited.to_name();
        }
        Ok(claim)
    }

    /// Verifies a `GetReceipt` response, and returns what it proves.
    pub fn verify_receipt(&self, receipt: &Receipt) -> Result<Proof, ProofError> {
        self.derive_proof(&decode(&receipt.evidence)?)
    }

    fn add_epoch_starts(&self, subject: Subject) -> ProofEvidence {
        ProofEvidence {
            epoch_starts: self.finality().list_epoch_starts(),
            subject,
        }
    }

    fn derive_proof(&self, evidence: &ProofEvidence) -> Result<Proof, ProofError> {
        (self.add_received_starts(&evidence.epoch_starts)).map_err(ProofError::from_reason)?;
        let (claim, block) = match &evidence.subject {
            Subject::Receipt { debit, settlements } => self.derive_receipt(debit, settlements)?,
            Subject::Balance(account) => self.derive_balance(account)?,
        };
        Ok(Proof {
            format_version: FORMAT_VERSION,
            chain_id: self.chain_id,
            claim,
            block,
            evidence: encode(evidence),
        })
    }

    pub(crate) fn derive_receipt(
        &self,
        debit: &Evidence,
        settlements: &[SettlementEvidence],
    ) -> Result<(Claim, ClaimedBlock), ProofError> {
        let payment = SignedPayment::decode(&self.chain_id, debit.payment.clone().into())?;
        let id = payment.id();
        check_condition(verify_payments([&payment]), || {
            format!("payment {id} has a bad signature")
        })?;
        let decided = self.verify_evidence(debit)?.decide_payment(&payment);
        let executed = decided.filter(|result| result.status().is_executed());
        let (Some(executed), [outcomes]) = (executed, debit.outcomes.as_slice()) else {
            return Err(ProofError::Invalid(format!(
                "expected the one block that executed payment {id}"
            )));
        };
        let result = self.apply_settlements(&payment, executed, settlements)?;
        let claim = Claim::Receipt {
            status: result.status().to_name(),
            fee: ResultJson::from(&result).fee,
            bounced_transfers: result.bounced_transfers,
            is_credit_unproved: result.is_credit_unproved,
            payment: Box::new(PaymentJson::new(&self.chain_id, &payment)),
        };
        Ok((
            claim,
            ClaimedBlock::new(&outcomes.block.header, outcomes.block.master_height()),
        ))
    }

    /// Returns `SETTLED` or `BOUNCED` if `executed` is a debit and `settlements` decide every credit.
    fn apply_settlements(
        &self,
        payment: &SignedPayment,
        executed: PaymentResult,
        settlements: &[SettlementEvidence],
    ) -> Result<PaymentResult, ProofError> {
        let mut tracker = self.track_credits(payment, &executed);
        for settlement in settlements {
            let block = self.verify_header(&settlement.block)?;
            for query in tracker.take_queries(settlement.block.header.shard) {
                let bounced_lts = self.verify_settlement(query.shard, &query.set, settlement)?;
                tracker.apply_bounces(query, &bounced_lts, block.master_height);
            }
        }
        Ok(tracker
            .take_results()
            .pop()
            .map_or(executed, |((), result)| result))
    }

    /// A tracker with the credits of `payment`, or none if it failed.
    fn track_credits(
        &self,
        payment: &SignedPayment,
        executed: &PaymentResult,
    ) -> CreditTracker<()> {
        let mut tracker = CreditTracker::new(self.genesis.shard_count());
        if executed.status() == PaymentStatus::Debited {
            tracker.add_debit((), payment, executed.clone());
        }
        tracker
    }

    fn derive_balance(
        &self,
        evidence: &AccountEvidence,
    ) -> Result<(Claim, ClaimedBlock), ProofError> {
        let Ok([proved]) = <[_; 1]>::try_from(self.verify_accounts::<Account>(evidence)?) else {
            return Err(ProofError::from_reason("expected one account"));
        };
        let account = proved.account.as_ref();
        let is_closed = account.is_some_and(Account::is_closed);
        let issuance = account.map(Account::issuance).unwrap_or_default();
        Ok((
            self.claim_balance(proved.address, account, is_closed, issuance, &proved.block),
            proved.block,
        ))
    }

    /// The claim about `address`. Of `account`, it takes the balance, the sequence number, and the
    /// holds and the freeze after `block`.
    pub(crate) fn claim_balance(
        &self,
        address: Address,
        account: Option<&Account>,
        is_closed: bool,
        issuance: Issuance,
        block: &ClaimedBlock,
    ) -> Claim {
        let fee_pool = get_fee_pool(self.get_shard(&address));
        let is_issuer = issuance != Issuance::default() && address != fee_pool;
        let next_sequence = account.map_or(0, |account| account.next_sequence);
        Claim::Balance {
            address,
            is_absent: account.is_none(),
            balance: Amount(account.map_or(0, |account| account.balance)),
            available: (account.filter(|account| account.sum_holds(block.chain_time_ms) > 0))
                .map(|account| Amount(account.compute_available(block.chain_time_ms))),
            freeze: account
                .and_then(Account::freeze)
                .map(|order| Box::new(order.into())),
            next_sequence,
            next_sequence_decimal: integer::to_decimal(next_sequence),
            is_closed,
            supply: is_issuer.then(|| SupplyJson::new(&self.genesis, issuance)),
        }
    }
}
