//! Signing an action with the next sequence number, and waiting for its result.

use std::time::Duration;

use rubicon_ledger::{AccountSigner, Action, Counter, Recipient, SignedPayment};
use rubicon_types::{Address, SecretKey};
use tonic::Code;

use crate::{
    Client, ClientError,
    proto::{PaymentResult, PaymentStatus, WaitLevel},
};

/// The settings of [`Client::execute_action`].
#[derive(Clone, Debug)]
pub struct PayOptions {
    /// `None` draws a random reference, so that two equal payments never share an id.
    pub reference: Option<Vec<u8>>,
    /// The highest total fee. `None` means [`Action::compute_default_max_fee`].
    pub max_fee: Option<u64>,
    /// How far a successful payment must get.
    pub wait_level: WaitLevel,
    /// How long to try. A payment expires after half to three quarters of this, so that the
    /// result is final unless the chain is down.
    pub timeout: Duration,
    /// Whether [`Action::SetKeys`] takes an ordinary sequence number, and so leaves the grants active.
    pub keeps_grants: bool,
}

impl Default for PayOptions {
    fn default() -> Self {
        Self {
            reference: None,
            max_fee: None,
            wait_level: WaitLevel::Settled,
            timeout: Duration::from_secs(60),
            keeps_grants: false,
        }
    }
}

/// A payment that was sent, and the last answer about it.
#[derive(Clone, Debug)]
pub struct SentPayment {
    /// The payment. Resending it is always safe.
    pub payment: SignedPayment,
    /// The result. Unless its status is final, the payment may still execute.
    pub result: PaymentResult,
}

impl Client {
    /// Pays `amount` to `recipient` with the default [`PayOptions`].
    pub async fn pay(
        &self,
        key: &SecretKey,
        recipient: Address,
        amount: u64,
    ) -> Result<SentPayment, ClientError> {
        let action = Action::Transfers(vec![Recipient {
            address: recipient,
            amount,
        }]);
        self.execute_action(key, action, &PayOptions::default(), |_| Ok(()))
            .await
    }

    /// Signs `action` with the account's next sequence number, sends it and waits for the result.
    /// `signer` can be a `&SecretKey`. For a capture, a void or a controller's order, it has the affected account
    /// and the other party's keys. Transfers and refunds of a granted key run under its grant.
    ///
    /// Concurrent calls for one account, on this client and its clones, get consecutive numbers.
    /// If another payment takes or skips the number, a replacement is signed, but only after
    /// evidence has shown that the original is superseded. `on_signed` sees each payment before it
    /// is sent, and can store it or fail. If it fails with [`Code::AlreadyExists`], the payment is
    /// signed again with another expiry, and so another id.
    /// An error means that nothing was executed or can be. Nothing is signed after the timeout.
    pub async fn execute_action(
        &self,
        signer: impl Into<AccountSigner>,
        action: Action,
        options: &PayOptions,
        mut on_signed: impl FnMut(&SignedPayment) -> Result<(), ClientError>,
    ) -> Result<SentPayment, ClientError> {
        (action.check_public_keys())
            .map_err(|error| ClientError::new(Code::InvalidArgument, error.to_string()))?;
        let signer: AccountSigner = signer.into();
        let deadline = tokio::time::Instant::now() + options.timeout;
        let reference = (options.reference.clone())
            .unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()).into_bytes());
        let create_timeout_error = || {
            let message = format!(
                "the state of account {} was not read within {:?}",
                signer.address(),
                options.timeout
            );
            ClientError::new(Code::DeadlineExceeded, message)
        };
        let shared_allocator = self.sequence_allocators().get_allocator(signer.address());
        loop {
            let signing = async {
                let request_time = tokio::time::Instant::now();
                let mut allocator = shared_allocator.lock().await;
                let mut content = allocator
                    .allocate_content(self, &signer, action.clone(), options, request_time)
                    .await?;
                content.reference.clone_from(&reference);
                content.max_fee = options.max_fee.or(content.max_fee);
                let max_lifetime_ms = self.get_base_config().max_payment_lifetime_ms / 2;
                loop {
                    let time_ms = self.estimate_time_ms().await;
                    let timeout = deadline.saturating_duration_since(tokio::time::Instant::now());
                    if timeout.is_zero() {
                        return Err(create_timeout_error());
                    }
                    // The random expiry also separates equal payments that carry the same reference.
                    let lifetime = timeout.mul_f64(rand::random_range(0.5..0.75));
                    content.expires_at_ms =
                        time_ms + max_lifetime_ms.min(lifetime.as_millis() as u64);
                    let payment = signer.sign_content(self.chain_id(), &content)?;
                    (payment.check_rules()).map_err(|error| {
                        ClientError::new(Code::InvalidArgument, error.to_string())
                    })?;
                    match on_signed(&payment) {
                        Err(error) if error.code == Code::AlreadyExists => {
                            tokio::time::sleep(Duration::from_millis(1)).await
                        }
                        outcome => return outcome.map(|()| (payment, timeout)),
                    }
                }
            };
            let (payment, timeout) = (tokio::time::timeout_at(deadline, signing).await)
                .map_err(|_| create_timeout_error())??;
            let result = self
                .submit_until_final(&payment, options.wait_level, timeout)
                .await;
            // Another capture or void has ended the hold.
            if result.status() != PaymentStatus::Superseded
                || matches!(payment.counter(), Counter::Hold(_))
                || tokio::time::Instant::now() >= deadline
            {
                return Ok(SentPayment { payment, result });
            }
        }
    }
}
