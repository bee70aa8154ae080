//! Reads the evidence of proof files with `format_version` 1, which release 0.3.0 wrote.

use borsh::BorshDeserialize;
use rubicon_types::{
    Address, DecodeError, Hash, SettlementBlock, SettlementProof, decode, state_tree::AccountProof,
    v1,
};

use super::{ProofEvidence, Subject};
use crate::evidence::{
    AccountEntry, AccountEvidence, Evidence, HeaderEvidence, OutcomeEvidence, SettlementEvidence,
};

pub(super) const FORMAT_VERSION: u32 = 1;

#[derive(BorshDeserialize)]
enum StoredEvidence {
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

/// Converts the evidence of a proof for the chain `chain_id` to the current form.
pub(super) fn decode_evidence(chain_id: &Hash, bytes: &[u8]) -> Result<ProofEvidence, DecodeError> {
    let subject = match decode(bytes)? {
        StoredEvidence::Receipt {
            payment,
            index,
            outcome,
            mut siblings,
            source,
            destinations,
        } => {
            let id = *rubicon_ledger::SignedPayment::decode(chain_id, payment.clone().into())?.id();
            // A multiproof omits the zeros that stand for missing siblings.
            siblings.retain(|sibling| *sibling != Hash::ZERO);
            let outcomes = vec![OutcomeEvidence {
                block: source,
                leaves: vec![(index, v1::create_outcome_leaf(id, outcome))],
                nodes: siblings,
            }];
            Subject::Receipt {
                debit: Evidence {
                    payment,
                    outcomes,
                    accounts: Vec::new(),
                },
                settlements: destinations.into_iter().map(convert_destination).collect(),
            }
        }
        StoredEvidence::Balance {
            address,
            account,
            proof,
            block,
        } => Subject::Balance(Box::new(AccountEvidence {
            block,
            accounts: vec![(address, AccountEntry::Present(account, proof))],
        })),
    };
    Ok(ProofEvidence {
        epoch_starts: Vec::new(),
        subject,
    })
}

fn convert_destination(block: HeaderEvidence) -> SettlementEvidence {
    let blocks = vec![SettlementBlock {
        header: block.header.clone(),
        position: None,
        bounces: Default::default(),
    }];
    SettlementEvidence {
        block,
        proof: SettlementProof { blocks },
    }
}
