//! Confirming a collator's result, which carries no proof and may be false.
//!
//! An execution has a receipt. Its absence has no proof, so an indexer is asked instead: it checks
//! every block against the master chain.

use std::time::Duration;

use rubicon_types::SignedPayment;
use tokio::time::{sleep, timeout};

use crate::{
    Claim, Client, ClientError, Code,
    proto::{PaymentLocator, PaymentResult, PaymentStatus, Reason},
};

const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Client {
    /// Waits for an indexer's final result for `payment`. Call it before signing a replacement.
    ///
    /// Returns `None` if the deployment has no indexer, or its history has a gap; the collator's
    /// result is then the only one. It retries without limit, so call it under a timeout.
    pub async fn wait_for_indexed_result(&self, payment: &SignedPayment) -> Option<PaymentResult> {
        let locator = PaymentLocator::from_payment(payment);
        loop {
            match self.get_indexed_status(&locator).await {
                Ok(result) if result.status().is_final() => return Some(result),
                Ok(result) if result.status() == PaymentStatus::Pruned => return None,
                Err(error) if error.code == Code::Unimplemented => return None,
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Returns the result that the receipt of `payment` proves, where `reported` says that it
    /// was executed. A receipt that proves only the debit of a settled payment is fetched again
    /// until `max_wait` has passed.
    ///
    /// # Errors
    ///
    /// Fails if no valid receipt arrived within `max_wait`. The payment may still execute.
    pub async fn prove_result(
        &self,
        payment: &SignedPayment,
        reported: &PaymentResult,
        max_wait: Duration,
    ) -> Result<PaymentResult, ClientError> {
        let message = format!("no receipt arrived within {max_wait:?}");
        let mut outcome = Err(ClientError::new(Code::Unavailable, message));
        let fetch_receipts = async {
            loop {
                match self.fetch_proved_result(payment, reported).await {
                    Ok(proved) => {
                        let is_complete = proved.status() != PaymentStatus::Debited
                            || reported.status() == PaymentStatus::Debited;
                        outcome = Ok(proved);
                        if is_complete {
                            break;
                        }
                    }
                    Err(error) if outcome.is_err() => outcome = Err(error),
                    Err(_) => {}
                }
                sleep(RETRY_DELAY).await;
            }
        };
        let _ = timeout(max_wait, fetch_receipts).await;
        outcome
    }

    async fn fetch_proved_result(
        &self,
        payment: &SignedPayment,
        reported: &PaymentResult,
    ) -> Result<PaymentResult, ClientError> {
        let proof = self
            .prove_payment(payment.id(), Some(&payment.sender()))
            .await?;
        let is_proved = |candidate: &PaymentStatus| matches!(&proof.claim, Claim::Receipt { status, .. } if *status == candidate.to_name());
        let status = [PaymentStatus::Settled, PaymentStatus::Failed]
            .into_iter()
            .find(is_proved);
        // No other failure has a receipt.
        let reason = match status {
            Some(PaymentStatus::Failed) => Reason::InsufficientFunds,
            _ => Reason::None,
        };
        Ok(PaymentResult {
            status: status.unwrap_or(PaymentStatus::Debited).into(),
            reason: reason.into(),
            shard: proof.block.shard.into(),
            height: proof.block.height,
            master_height: proof.block.master_height,
            ..reported.clone()
        })
    }
}
