//! Valid evidence about the mock chain, signed with its validator's key.

use rubicon_client::{
    evidence::{Evidence, HeaderEvidence, OutcomeEvidence},
    proto::{ExportedBlock, GetAccountResponse, PaymentResult, SubmitResponse},
};
use rubicon_ledger::{Account, Outcome, SignedPayment};
use rubicon_master::{FinalityVerifier, HeaderProof, MasterBlock};
use rubicon_types::{
    Address, Charge, Hash, Header, OutcomeLeaf, ProcessingPosition, TraceWriter,
    build_outcome_tree, decode, encode,
    state_tree::{AccountProof, Column, PLAIN_LEAF_BYTES},
};

use super::{create_genesis, get_validator_key};

/// The master heights of the blocks with outcomes and with accounts. They are apart from each other
/// and from the published states, whose parent hashes would otherwise show a fork.
const OUTCOME_MASTER_HEIGHT: u64 = 1000;
const ACCOUNT_MASTER_HEIGHT: u64 = 2000;
const EXPORT_MASTER_HEIGHT: u64 = 2500;
/// A master height above those of all evidence.
pub const LATER_MASTER_HEIGHT: u64 = 3000;

fn finalize_header(header: Header, master_height: u64) -> HeaderEvidence {
    let mut summary = MasterBlock {
        epoch: header.epoch,
        height: master_height,
        ..MasterBlock::default()
    }
    .summarize();
    (summary.header_count, summary.headers_root) = (1, header.hash());
    summary.time_ms = super::get_master_time_ms(master_height);
    let finality = FinalityVerifier::new(&create_genesis()).sign_proof(
        &[get_validator_key()],
        master_height,
        summary.hash(),
    );
    HeaderEvidence {
        header,
        inclusion: HeaderProof {
            summary,
            index: 0,
            siblings: Vec::new(),
        },
        finality,
    }
}

/// A status with the evidence of a block in which only `payment` had `outcome`. The block's height
/// depends only on the payment's sequence number.
pub fn prove_outcome(payment: &SignedPayment, outcome: Outcome) -> PaymentResult {
    prove_outcome_at(payment, outcome, payment.expires_at_ms() - 1)
}

/// Like [`prove_outcome`], in a block with `chain_time_ms`.
pub fn prove_outcome_at(
    payment: &SignedPayment,
    outcome: Outcome,
    chain_time_ms: u64,
) -> PaymentResult {
    let charge = Charge {
        sequence_count: outcome.consumes_sequence().into(),
        fee: 1,
    };
    let leaf = OutcomeLeaf::new(
        *payment.id(),
        payment.sender(),
        payment.sequence(),
        1,
        outcome.into(),
        charge,
    );
    let header = Header {
        epoch: 1,
        height: 1 + payment.sequence(),
        chain_time_ms,
        external_count: 1,
        outcomes_root: build_outcome_tree([leaf]).root(),
        ..Header::default()
    };
    let outcomes = vec![OutcomeEvidence {
        block: finalize_header(header, OUTCOME_MASTER_HEIGHT + 2 * payment.sequence()),
        leaves: vec![(0, leaf)],
        nodes: Vec::new(),
    }];
    PaymentResult {
        evidence: encode(&Evidence {
            payment: payment.as_bytes().to_vec(),
            outcomes,
            ..Evidence::default()
        })
        .into(),
        ..PaymentResult::default()
    }
}

/// The response that proves `payment`, at the stream index `index`, as executed.
pub fn prove_execution(index: u64, payment: &SignedPayment) -> SubmitResponse {
    SubmitResponse {
        results: vec![PaymentResult {
            index,
            ..PaymentResult::default()
        }],
        evidence: prove_outcome(payment, Outcome::Executed).evidence,
    }
}

/// The proof that `address` is the only account at `height`, and has `balance`.
pub fn prove_account(address: &Address, balance: u64, height: u64) -> GetAccountResponse {
    // An hour after the start, so that it never gets old.
    prove_account_at(
        address,
        balance,
        height,
        super::get_master_time_ms(3_600_000),
    )
}

/// Like [`prove_account`], in a block with `chain_time_ms`.
pub fn prove_account_at(
    address: &Address,
    balance: u64,
    height: u64,
    chain_time_ms: u64,
) -> GetAccountResponse {
    let mut account = Account::default();
    account.balance = balance;
    let (encoding, mut leaf) = (account.to_bytes(), balance.to_le_bytes().to_vec());
    leaf.resize(PLAIN_LEAF_BYTES, 0);
    let create_path = |column: Column| vec![[Hash::ZERO; 3]; column.get_root_level(1)];
    let proof = AccountProof {
        index: 0,
        leaf,
        account_path: create_path(Column::Accounts),
        address_path: create_path(Column::Addresses),
        index_root: Hash::ZERO,
    };
    let header = Header {
        epoch: 1,
        height,
        chain_time_ms,
        account_count: 1,
        state_root: proof.compute_state_root(1, address).unwrap(),
        ..Header::default()
    };
    GetAccountResponse {
        exists: true,
        account: encoding.into(),
        proof: encode(&proof).into(),
        header: Some((&finalize_header(header, ACCOUNT_MASTER_HEIGHT + 2 * (height % 2))).into()),
        ..GetAccountResponse::default()
    }
}

/// The empty block at `height` with its proof, as a descendant of those below it.
pub fn prove_block(height: u64) -> ExportedBlock {
    let parent_hash = match height {
        1 => Hash::default(),
        _ => decode::<Header>(&prove_block(height - 1).header)
            .unwrap()
            .hash(),
    };
    prove_child_block(height, parent_hash, &ProcessingPosition::default())
}

/// An empty block at `height` with `parent_hash` and `position`, and its proof.
pub fn prove_child_block(
    height: u64,
    parent_hash: Hash,
    position: &ProcessingPosition,
) -> ExportedBlock {
    let header = Header {
        epoch: 1,
        height,
        parent_hash,
        externals_hash: Hash::of(&[]),
        groups_hash: Hash::of(&0u64.to_le_bytes()),
        position_hash: position.hash(),
        ..Header::default()
    };
    let evidence = finalize_header(header.clone(), EXPORT_MASTER_HEIGHT + 2 * height);
    ExportedBlock {
        height,
        master_height: evidence.master_height(),
        header: encode(&header).into(),
        trace: TraceWriter::new(&header, position).finish(),
        master_proof: encode(&(evidence.inclusion, evidence.finality)).into(),
        ..ExportedBlock::default()
    }
}
