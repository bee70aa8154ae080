//! The proof files that releases up to 0.6.0 wrote.

use rubicon_ledger::{Account, Issuance};
use rubicon_legacy::{
    proof::{self, Receipt, Subject, decode_evidence},
    view::{convert, to_old_header},
};

use crate::{
    Claim, ClaimedBlock, Proof, ProofError, Verifier,
    evidence::{Evidence, HeaderEvidence, OutcomeEvidence, SettlementEvidence, check_condition},
    proto::PaymentStatus,
};

pub(crate) const LAST_OLD_FORMAT_VERSION: u32 = 2;

impl Verifier {
    /// Returns what the evidence of the old file `proof` shows. Adds to its `claim` what release
    /// 0.3.0 did not say.
    pub(crate) fn derive_old_claim(
        &self,
        proof: &Proof,
        claim: &mut Claim,
    ) -> Result<(Claim, ClaimedBlock), ProofError> {
        if let Claim::Receipt {
            status,
            is_credit_unproved,
            payment,
            ..
        } = claim
            && proof.format_version == 1
        {
            *is_credit_unproved =
                *status == PaymentStatus::Settled.to_name() && payment.transfers.is_some();
        }
        let (starts, subject) =
            decode_evidence(proof.format_version, &self.chain_id, &proof.evidence)?;
        (self.add_received_starts(&starts)).map_err(ProofError::from_reason)?;
        match subject {
            Subject::Receipt(receipt) => {
                let (debit, settlements) = convert_receipt(receipt)?;
                self.derive_receipt(&debit, &settlements)
            }
            Subject::Balance(evidence) => self.derive_old_balance(&evidence),
        }
    }

    fn derive_old_balance(
        &self,
        evidence: &proof::AccountEvidence,
    ) -> Result<(Claim, ClaimedBlock), ProofError> {
        let address = evidence.get_address()?;
        let final_header = evidence.block.as_ref().map(convert_header).transpose()?;
        let (header, block) = self.verify_account_header(&address, final_header.as_ref())?;
        let header = to_old_header(&header).ok_or_else(|| {
            ProofError::from_reason("an old file has a header of the current format")
        })?;
        let account = evidence.verify_account(&header)?;
        let is_absent = account.is_none();
        let account = account.unwrap_or_default();
        let extension = account.extension.unwrap_or_default();
        let (minted, burned) = extension.issuance.unwrap_or_default();
        let mut plain = Account::new(account.balance);
        plain.next_sequence = account.next_sequence;
        let values = (!is_absent).then_some(&plain);
        let issuance = Issuance { minted, burned };
        Ok((
            self.claim_balance(address, values, extension.is_closed, issuance, &block),
            block,
        ))
    }
}

fn convert_header(evidence: &proof::HeaderEvidence) -> Result<HeaderEvidence, ProofError> {
    Ok(HeaderEvidence {
        header: convert(&evidence.header)?,
        inclusion: convert(&evidence.inclusion)?,
        finality: convert(&evidence.finality)?,
    })
}

fn convert_receipt(receipt: Receipt) -> Result<(Evidence, Vec<SettlementEvidence>), ProofError> {
    check_condition(receipt.accounts.is_empty(), || {
        "a receipt has accounts".into()
    })?;
    let convert_outcomes = |outcomes: proof::OutcomeEvidence| {
        Ok(OutcomeEvidence {
            block: convert_header(&outcomes.block)?,
            leaves: (outcomes.leaves.into_iter())
                .map(|(index, leaf)| (index, leaf.into()))
                .collect(),
            nodes: outcomes.nodes,
        })
    };
    let convert_settlement = |settlement: &proof::SettlementEvidence| {
        Ok(SettlementEvidence {
            block: convert_header(&settlement.block)?,
            proof: convert(&settlement.blocks)?,
        })
    };
    let debit = Evidence {
        payment: receipt.payment,
        outcomes: (receipt.outcomes.into_iter().map(convert_outcomes))
            .collect::<Result<_, ProofError>>()?,
        accounts: Vec::new(),
    };
    let settlements = receipt.settlements.iter().map(convert_settlement);
    Ok((debit, settlements.collect::<Result<_, ProofError>>()?))
}
