//! Sends one signed payment, and resends it until it has a result.
//!
//! A direct client puts it on the stream that its single payments share. A gateway's client makes one
//! call, and the gateway does the same.

use std::time::Duration;

use bytes::Bytes;
use rubicon_ledger::SignedPayment;
use rubicon_types::TICK_MS;
use tokio::{sync::oneshot, time::sleep};

use crate::{
    Client, ClientError,
    proto::{PaymentResult, PaymentStatus, Reason, SubmitPaymentRequest, WaitLevel},
    server::Backoff,
    shared::{Progress, Waiter},
    status::Lookup,
};

const MIN_RESEND_DELAY: Duration = Duration::from_millis(50);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(5);
/// The shard's next final block proves the expiry of a payment that is refused as `EXPIRING`.
const MAX_EXPIRING_RESENDS: usize = 2;
const EXPIRING_RESEND_DELAY: Duration = Duration::from_millis(2 * TICK_MS);

/// After which answers a single payment is sent again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Resends {
    /// After every answer that is not final, unless waiting cannot change it.
    #[default]
    UntilFinal,
    /// Only after a refusal as `EXPIRING`, twice. The caller handles other refusals.
    WhileExpiring,
}

impl Resends {
    /// Returns the delay before the next resend, or `None` if `result` is the last.
    fn get_delay(self, result: &PaymentResult, resend_count: usize) -> Option<Duration> {
        if self == Self::WhileExpiring {
            return (result.reason() == Reason::Expiring && resend_count < MAX_EXPIRING_RESENDS)
                .then_some(EXPIRING_RESEND_DELAY);
        }
        let is_finished = match result.status() {
            PaymentStatus::Refused => {
                !result.is_retryable_refusal() || result.reason() == Reason::InsufficientFunds
            }
            status => status.is_final() || status == PaymentStatus::Pruned,
        };
        let delay = Duration::from_millis(result.retry_after_ms.into());
        (!is_finished).then(|| delay.clamp(MIN_RESEND_DELAY, MAX_RESEND_DELAY))
    }
}

/// The settings of [`Client::submit_until`].
#[derive(Clone, Copy, Debug, Default)]
pub struct SubmitOptions {
    /// How far a successful payment must get.
    pub wait_level: WaitLevel,
    /// After which answers it is sent again.
    pub resends: Resends,
    /// For gateways: the client that sent the payment. Otherwise 0.
    pub client: u64,
}

impl Client {
    /// Sends `payment` until its result is final, or the refusal is one that waiting does not end.
    /// A payment of any age gets its original result.
    ///
    /// After `timeout`, returns `DEBITED` if that is proved, or else the last refusal or `UNKNOWN`.
    pub async fn submit_until_final(
        &self,
        payment: &SignedPayment,
        wait_level: WaitLevel,
        timeout: Duration,
    ) -> PaymentResult {
        let options = SubmitOptions {
            wait_level,
            ..SubmitOptions::default()
        };
        let result = self.submit_until(payment, options, sleep(timeout)).await;
        self.complete_result(payment, result.unwrap_or_default())
    }

    /// Sends `payment`, and resends it as `options` say. Once `deadline` completes, returns the last
    /// answer, which is `DEBITED` if that is proved, or `None` if there was none.
    pub async fn submit_until(
        &self,
        payment: &SignedPayment,
        options: SubmitOptions,
        deadline: impl Future<Output = ()>,
    ) -> Option<PaymentResult> {
        let progress = Progress::default();
        let resend = async {
            for resend_count in 0.. {
                let outcome = self.send_once(payment, options, &progress).await;
                let result = outcome.unwrap_or_else(|_| progress.take_result().unwrap_or_default());
                let delay = options.resends.get_delay(&result, resend_count);
                progress.set_result(result);
                match delay {
                    Some(delay) => sleep(delay).await,
                    None => break,
                }
            }
        };
        tokio::select! {
            biased;
            () = resend => {}
            () = deadline => {}
        }
        Some(self.complete_result(payment, progress.take_result()?))
    }

    /// Sends `payment` and returns its first result: a proved final one, a refusal, or `PRUNED`.
    ///
    /// It follows owner changes and reconnects without limit, so call it under a timeout.
    pub async fn submit_payment(
        &self,
        payment: &SignedPayment,
        wait_level: WaitLevel,
    ) -> Result<PaymentResult, ClientError> {
        let options = SubmitOptions {
            wait_level,
            ..SubmitOptions::default()
        };
        let result = self
            .send_once(payment, options, &Progress::default())
            .await?;
        Ok(self.complete_result(payment, result))
    }

    /// Sets the `id` and `shard` of `result` to those of `payment`.
    pub fn complete_result(&self, payment: &SignedPayment, result: PaymentResult) -> PaymentResult {
        PaymentResult {
            shard: payment.sender().shard(self.shard_count()).0.into(),
            ..result.with_id(payment.id())
        }
    }

    /// Stores a debit in `progress` while it waits for the credits.
    async fn send_once(
        &self,
        payment: &SignedPayment,
        options: SubmitOptions,
        progress: &Progress,
    ) -> Result<PaymentResult, ClientError> {
        if !self.is_direct() {
            // Boxed, so that the many waiting calls of a gateway stay small.
            return Box::pin(self.call_gateway(payment, options.wait_level, progress)).await;
        }
        let (sender, result) = oneshot::channel();
        let waiter = Waiter {
            wait_level: options.wait_level,
            progress: progress.clone(),
            result: sender,
        };
        self.queue_payment(payment.clone(), options.client, waiter);
        Ok(result.await.unwrap_or_default())
    }

    async fn call_gateway(
        &self,
        payment: &SignedPayment,
        wait_level: WaitLevel,
        progress: &Progress,
    ) -> Result<PaymentResult, ClientError> {
        let request = SubmitPaymentRequest {
            chain_id: Bytes::copy_from_slice(&self.chain_id().0),
            wait_level: WaitLevel::Debited.into(),
            payment: payment.as_bytes().clone(),
        };
        let route = self
            .resolve_route(payment.sender().shard(self.shard_count()))
            .await;
        let (mut stub, mut backoff) = (route.server.get_stream_stub(), Backoff::default());
        let unproved = loop {
            match (stub.submit_payment(request.clone()).await).map_err(ClientError::from) {
                Err(error) if error.is_retryable() => backoff.wait().await,
                outcome => break outcome?.into_inner(),
            }
        };
        let result = match unproved.to_refusal() {
            Some(refusal) => refusal.into(),
            None => match self.prove_submission(payment).await {
                Lookup::Decided(decision) => decision.result,
                Lookup::Undecided(undecided) => undecided,
            },
        };
        Ok(self
            .wait_for_level(payment, result, wait_level, progress)
            .await)
    }

    async fn wait_for_level(
        &self,
        payment: &SignedPayment,
        result: PaymentResult,
        wait_level: WaitLevel,
        progress: &Progress,
    ) -> PaymentResult {
        progress.set_result(result.clone());
        match wait_level {
            WaitLevel::Settled => self.wait_for_settlement(payment, result).await,
            WaitLevel::Debited => result,
        }
    }
}
