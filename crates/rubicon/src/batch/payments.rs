//! Derives a batch's payments from its rows and its journal.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, bail};
use rubicon_ledger::{AccountSigner, Action, PaymentContent, Recipient, SignedPayment};
use rubicon_types::{Address, Hash, Signature};

use crate::{
    journal::{JournalState, Terms},
    spreadsheet::Row,
};

/// Where the signatures of a batch's payments come from.
pub enum SignatureSource {
    Keys(AccountSigner),
    /// `--prepare`: other machines will sign.
    Deferred {
        signers: Vec<Address>,
        lifetime_ms: u64,
        min_sequence: u64,
    },
    /// `rubicon submit`: the payments that other machines have signed, by id.
    Files(HashMap<Hash, SignedPayment>),
}

impl SignatureSource {
    /// The signers that a new payment names.
    pub fn list_signers(&self) -> Vec<Address> {
        match self {
            Self::Keys(signer) => signer.list_signers(),
            Self::Deferred { signers, .. } => signers.clone(),
            Self::Files(_) => Vec::new(),
        }
    }
}

/// What determines a row's payment, besides its sequence number and [`Terms`].
#[derive(Clone, Copy)]
pub struct RowPayments<'a> {
    pub chain_id: Hash,
    pub sender: Address,
    pub rows: &'a [Row],
    pub source: &'a SignatureSource,
}

impl RowPayments<'_> {
    /// With `allow_gaps`, one refused row blocks no other.
    pub fn create_content(&self, index: usize, sequence: u64, terms: &Terms) -> PaymentContent {
        let row = &self.rows[index];
        PaymentContent {
            sender: self.sender,
            sequence,
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: terms.nonce,
            max_fee: terms.max_fee,
            expires_at_ms: terms.expires_at_ms,
            reference: row.reference.clone().into_bytes(),
            action: Action::Transfers(vec![Recipient {
                address: row.recipient,
                amount: row.amount,
            }]),
        }
    }

    /// The payment with placeholders for signatures, which neither its id nor a status query covers.
    pub fn create_unsigned(
        &self,
        index: usize,
        sequence: u64,
        terms: &Terms,
    ) -> Result<SignedPayment> {
        seal_unsigned(
            &self.chain_id,
            &self.create_content(index, sequence, terms),
            &terms.signers,
        )
    }

    /// Fails if a submitted file has a payment that is no attempt in `state`, and so would not be sent.
    pub fn check_files(&self, state: &JournalState) -> Result<()> {
        let SignatureSource::Files(payments) = self.source else {
            return Ok(());
        };
        let mut unknown_ids = BTreeSet::from_iter(payments.keys());
        for (index, attempt) in state.list_attempts() {
            let payment =
                self.create_unsigned(index, attempt.sequence, state.get_terms(attempt))?;
            unknown_ids.remove(payment.id());
        }
        match unknown_ids.first() {
            Some(id) => bail!(
                "payment {id} was not prepared from this batch, so nothing was sent. Name its own CSV file with --batch, where it was prepared"
            ),
            None => Ok(()),
        }
    }

    /// Whether [`create_signed`](Self::create_signed) has the signatures.
    pub fn can_sign(&self, index: usize, sequence: u64, terms: &Terms) -> bool {
        match self.source {
            SignatureSource::Keys(signer) => signer.list_signers() == terms.signers,
            _ => self.create_signed(index, sequence, terms).is_ok(),
        }
    }

    pub fn create_signed(
        &self,
        index: usize,
        sequence: u64,
        terms: &Terms,
    ) -> Result<SignedPayment> {
        let payment = match self.source {
            SignatureSource::Keys(signer) if signer.list_signers() == terms.signers => Some(
                signer
                    .sign_content(&self.chain_id, &self.create_content(index, sequence, terms))?,
            ),
            SignatureSource::Files(payments) => payments
                .get(self.create_unsigned(index, sequence, terms)?.id())
                .cloned(),
            _ => None,
        };
        payment.context("the signatures of a row's payment are missing")
    }
}

/// Encodes `content` with zeros in place of the signatures of `signers`.
pub fn seal_unsigned(
    chain_id: &Hash,
    content: &PaymentContent,
    signers: &[Address],
) -> Result<SignedPayment> {
    let placeholders = std::iter::repeat_n(Signature([0; 64]), signers.len().max(1));
    Ok(content.seal_with_signers(chain_id, signers, |_| placeholders)?)
}
