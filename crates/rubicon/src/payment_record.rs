//! Pays at most once under an idempotency key, with a [journal](crate::journal) of one row.

use std::{fs::File, io, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use rubicon_client::{
    Client, ClientError, Code, PayOptions, SentPayment,
    json::PaymentJson,
    proto::{PaymentResult, PaymentStatus},
};
use rubicon_ledger::{AccountSigner, Action, PaymentContent, SignedPayment};
use rubicon_types::{Address, Hash};
use tokio::time::{Instant, sleep};

pub use crate::journal::StoredPayment;
use crate::{
    journal::{Attempt, FORMAT_VERSION, Journal, JournalState, Step},
    json_log::LogLocked,
    sender_state::{SenderState, list_recovery_epochs},
    state_directory::StateDirectory,
};

const SUBDIRECTORY: &str = "payments";
/// An empty file with this extension omits the record of the same name from listings.
const REPORTED_EXTENSION: &str = "reported";
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The locked journal of one chain, sender and idempotency key.
pub struct PaymentRecord {
    path: PathBuf,
    journal: Journal,
    chain_id: Hash,
    idempotency_key: String,
    /// The payment of each signing.
    payments: Vec<SignedPayment>,
}

impl PaymentRecord {
    /// Opens or creates the record. Waits up to `timeout` for another command that has it open.
    pub async fn open(
        directory: &StateDirectory,
        chain_id: &Hash,
        sender: &Address,
        idempotency_key: &str,
        timeout: Duration,
    ) -> Result<Self> {
        let name = Hash::of_value(
            "rubicon/idempotency-key",
            &(chain_id, sender, idempotency_key),
        );
        let path = directory
            .create_subdirectory(SUBDIRECTORY)?
            .join(format!("{name}.jsonl"));
        let deadline = Instant::now() + timeout;
        let journal = loop {
            match Journal::open(&path, None, &[]) {
                Err(error) if error.is::<LogLocked>() && Instant::now() < deadline => {
                    sleep(LOCK_RETRY_INTERVAL).await
                }
                outcome => break outcome.with_context(|| path.display().to_string())?,
            }
        };
        let payments = (journal.state().payments.iter())
            .map(|stored| stored.payment.to_payment())
            .collect::<Result<_, _>>()
            .with_context(|| path.display().to_string())?;
        Ok(Self {
            path,
            journal,
            chain_id: *chain_id,
            idempotency_key: idempotency_key.to_owned(),
            payments,
        })
    }

    /// The record's payments, oldest first.
    pub fn payments(&self) -> &[SignedPayment] {
        &self.payments
    }

    /// Fails if the record's payments have another action or reference.
    pub fn check_arguments(&self, action: &Action, reference: Option<&[u8]>) -> Result<()> {
        if let Some(payment) = self.payments.last() {
            ensure!(
                payment.action().remove_grant() == *action
                    && reference.is_none_or(|text| text == payment.reference()),
                "the idempotency key {:?} belongs to payment {}, which has other arguments, so this command sent \
                 nothing. `rubicon sent` shows that payment; a new one needs a new key",
                self.idempotency_key,
                payment.id()
            );
        }
        Ok(())
    }

    /// Returns the result of the record's payment that ran or can run, or else of a new one. After an unpaid
    /// payment, the new one has the result of `recreate_action` in place of `action`.
    pub async fn execute_once(
        &mut self,
        client: &Client,
        signer: &AccountSigner,
        action: &Action,
        recreate_action: impl AsyncFn() -> Result<Action>,
        options: &PayOptions,
    ) -> Result<SentPayment> {
        let earlier_count = self.payments.len();
        let options = &PayOptions {
            max_fee: options.max_fee.or(self.journal.state().get_max_fee()),
            ..options.clone()
        };
        // The unpaid result of this command's own payment.
        let mut own_result = None;
        loop {
            let (index, result) = match (self.plan_step(client, options).await?, own_result.clone())
            {
                (Step::Prove(attempt) | Step::Resend(attempt), _) => {
                    let index = attempt.signing_index;
                    (index, self.submit_payment(client, index, options).await)
                }
                (Step::Replace(sequence), _) => {
                    let original = (self
                        .payments
                        .iter()
                        .rfind(|payment| payment.sequence() == sequence))
                    .expect("each attempt has a payment");
                    let sender =
                        SenderState::fetch_for_action(client, signer.address(), action).await?;
                    // With the same expiry, the two payments are decided together.
                    let content = PaymentContent {
                        max_fee: options.max_fee,
                        ..original.to_content()
                    };
                    let replacement = signer.sign_content(&self.chain_id, &content)?;
                    sender.check_signers(&replacement)?;
                    sender.check_fee(
                        sender.compute_fee(&replacement),
                        options.max_fee.unwrap_or(u64::MAX),
                    )?;
                    self.store_payment(&replacement)?;
                    let index = self.payments.len() - 1;
                    (index, self.submit_payment(client, index, options).await)
                }
                (Step::Done | Step::Sign, Some(sent)) => return Ok(sent),
                (Step::Done, None) => unreachable!("a debit ends the loop"),
                (Step::Sign, None) => {
                    let action = match self.payments.is_empty() {
                        true => action.clone(),
                        false => recreate_action().await?,
                    };
                    let store_payment = |payment: &_| self.store_new_payment(payment);
                    let sent = client
                        .execute_action(signer.clone(), action, options, store_payment)
                        .await?;
                    (self.payments.len() - 1, sent.result)
                }
            };
            let status = result.status();
            let sent = SentPayment {
                payment: self.payments[index].clone(),
                result,
            };
            // Release 0.4.0 said that a failure stays, so its user may have paid under another key.
            let is_permanent_failure = status == PaymentStatus::Failed
                && self.journal.state().payments[index].format_version == 1;
            if !status.is_final() || status.is_debited() || is_permanent_failure {
                return Ok(sent);
            }
            self.journal.record_finished(index, vec![0], status)?;
            if index >= earlier_count {
                own_result = Some(sent.clone());
                // Only an earlier command's payment can still be undecided.
                if earlier_count == 0 {
                    return Ok(sent);
                }
            }
        }
    }

    async fn plan_step(&mut self, client: &Client, options: &PayOptions) -> Result<Step> {
        let Some(last) = self.payments.last() else {
            self.journal
                .record_recoveries(&list_recovery_epochs(client))?;
            return Ok(Step::Sign);
        };
        let sender = SenderState::fetch_for_action(client, last.sender(), &last.action()).await?;
        self.journal
            .record_recoveries(&list_recovery_epochs(client))?;
        let can_resend = |attempt: &Attempt| {
            let payment = &self.payments[attempt.signing_index];
            sender.has_valid_signers(payment) && payment.max_fee() == options.max_fee
        };
        let next_sequence = sender.account.get_next_sequence(last);
        Ok((self.journal.state()).plan_row(0, next_sequence, sender.chain_time_ms, can_resend))
    }

    async fn submit_payment(
        &self,
        client: &Client,
        index: usize,
        options: &PayOptions,
    ) -> PaymentResult {
        (client.submit_until_final(&self.payments[index], options.wait_level, options.timeout))
            .await
    }

    fn store_new_payment(&mut self, payment: &SignedPayment) -> Result<(), ClientError> {
        self.store_payment(payment).map_err(|error| {
            let message = format!("cannot store the payment: {error:#}");
            ClientError::new(Code::Aborted, message)
        })
    }

    fn store_payment(&mut self, payment: &SignedPayment) -> Result<()> {
        self.journal.record_payment(StoredPayment {
            format_version: FORMAT_VERSION,
            idempotency_key: self.idempotency_key.clone(),
            payment: PaymentJson::new(&self.chain_id, payment),
        })?;
        self.payments.push(payment.clone());
        Ok(())
    }

    /// Omits the record from [`list_stored_payments`]. The record stays, because an earlier listing
    /// may have published its key. One that stays listed is harmless.
    pub fn mark_reported(self) {
        let _ = File::create(self.path.with_extension(REPORTED_EXTENSION));
    }
}

/// Every payment of every unreported record of `chain_id`, in the order in which commands last used the records.
pub fn list_stored_payments(
    directory: &StateDirectory,
    chain_id: &Hash,
) -> Result<Vec<StoredPayment>> {
    let files = match std::fs::read_dir(directory.get_subdirectory(SUBDIRECTORY)?) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        files => files?,
    };
    let mut payments = Vec::new();
    for file in files {
        let path = file?.path();
        if path.with_extension(REPORTED_EXTENSION).exists() {
            continue;
        }
        let state =
            JournalState::read(&path, None, &[]).with_context(|| path.display().to_string())?;
        let modified_at = path.metadata()?.modified()?;
        payments.extend(
            state
                .payments
                .into_iter()
                .map(|stored| (modified_at, stored)),
        );
    }
    payments.retain(|(_, stored)| stored.payment.chain_id == *chain_id);
    // An expiry depends on the command's timeout, and is partly random.
    payments.sort_by_key(|(modified_at, stored)| (*modified_at, stored.payment.expires_at_ms));
    Ok(payments.into_iter().map(|(_, stored)| stored).collect())
}
