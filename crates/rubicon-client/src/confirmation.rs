//! Confirming a collator's result, which carries no proof and may be false.
//!
//! A false `FAILED`, `EXPIRED` or `SUPERSEDED` makes a client pay twice, so an indexer is asked: it
//! checks every block against the master chain. Only an execution has a receipt, which costs far
//! more, and stands in for an indexer that is late. `journal/client-trust.md` has the alternatives.

use std::time::Duration;

use rubicon_types::SignedPayment;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    Client, ClientError, Code, READ_TIMEOUT,
    proto::{PaymentLocator, PaymentResult, PaymentStatus},
};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long after a `FAILED` result only the indexer is asked.
const RECEIPT_DELAY: Duration = Duration::from_secs(1);

/// How long a `PRUNED` result waits for an indexer that lags.
const PRUNED_TIMEOUT: Duration = Duration::from_secs(2);

/// Bounds the calls in flight that confirm one client's results.
#[derive(Debug)]
pub(crate) struct ConfirmationLimits {
    indexer_calls: Semaphore,
    receipt_calls: Semaphore,
}

impl Default for ConfirmationLimits {
    fn default() -> Self {
        Self {
            indexer_calls: Semaphore::new(64),
            receipt_calls: Semaphore::new(8),
        }
    }
}

impl Client {
    /// Returns the result that a caller may act on, where a submission of the payment at `locator`
    /// got `reported` at `reported_at`. Streams and [`submit_payment`](Self::submit_payment) call it.
    ///
    /// `PRUNED` becomes the final result of an indexer or another collator, if one knows it.
    /// `FAILED`, `EXPIRED` and `SUPERSEDED` become an indexer's final result, or `UNKNOWN` if none
    /// arrives within [`READ_TIMEOUT`]. They stand if no indexer exists, or a gap keeps it from deciding.
    pub async fn review_result(
        &self,
        locator: &PaymentLocator,
        reported: PaymentResult,
        reported_at: Instant,
    ) -> PaymentResult {
        let (index, id) = (reported.index, reported.id.clone());
        let mut result = reported;
        if self.is_direct() && result.status() == PaymentStatus::Pruned {
            match timeout(PRUNED_TIMEOUT, self.poll_indexers(locator)).await {
                Ok(Some(indexed)) => {
                    return PaymentResult {
                        index,
                        id,
                        ..indexed
                    };
                }
                _ => result = self.ask_collators(locator).await.unwrap_or(result),
            }
        }
        let confirmed = self.confirm_unpaid(locator, result, reported_at, READ_TIMEOUT);
        PaymentResult {
            index,
            id,
            ..confirmed.await
        }
    }

    /// Confirms `reported` if it says that the payment is unpaid, until `max_wait` after `reported_at`.
    pub(crate) async fn confirm_unpaid(
        &self,
        locator: &PaymentLocator,
        reported: PaymentResult,
        reported_at: Instant,
        max_wait: Duration,
    ) -> PaymentResult {
        if !reported.status().is_unpaid() {
            return reported;
        }
        let fetch_receipts = async {
            sleep_until(reported_at + RECEIPT_DELAY).await;
            loop {
                let permit = self.confirmation_limits().receipt_calls.acquire().await;
                if let Ok(proved) = self.fetch_proved_result(locator).await {
                    return proved;
                }
                drop(permit);
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            indexed = self.poll_indexers(locator) => indexed.unwrap_or(reported),
            proved = fetch_receipts, if reported.status() == PaymentStatus::Failed => proved,
            () = sleep_until(reported_at + max_wait) => reported.withhold_unpaid(),
        }
    }

    /// Waits for an indexer's final result for `payment`.
    ///
    /// Returns `None` if the deployment has no indexer, or a gap keeps it from deciding; the
    /// collator's result is then the only one. It retries without limit, so call it under a timeout.
    pub async fn wait_for_indexed_result(&self, payment: &SignedPayment) -> Option<PaymentResult> {
        self.poll_indexers(&PaymentLocator::from_payment(payment))
            .await
    }

    async fn poll_indexers(&self, locator: &PaymentLocator) -> Option<PaymentResult> {
        loop {
            let permit = self.confirmation_limits().indexer_calls.acquire().await;
            match self.get_indexed_status(locator).await {
                Ok(result) if result.status().is_final() => return Some(result),
                Ok(result) if result.status() == PaymentStatus::Pruned => return None,
                Err(error) if error.code == Code::Unimplemented => return None,
                _ => drop(permit),
            }
            sleep(RETRY_DELAY).await;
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
        let locator = PaymentLocator::from_id(payment.id(), Some(&payment.sender()));
        let fetch_receipts = async {
            loop {
                match self.fetch_proved_result(&locator).await {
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
        locator: &PaymentLocator,
    ) -> Result<PaymentResult, ClientError> {
        let result = self.get_receipt(locator).await?.result.unwrap_or_default();
        self.observe_master_height(
            self.parse_shard(result.shard)?,
            result.get_latest_master_height(),
        );
        Ok(result)
    }
}
