//! Which payments a read token covers.

use rubicon_api::evidence::Evidence;
use rubicon_client::{
    ClientError,
    proto::{PaymentLocator, PaymentResult, Receipt},
};
use rubicon_ledger::{Action, SignedPayment};
use rubicon_listener::ReadAccess;
use rubicon_types::{Address, decode};

use crate::Gateway;

/// A payment that no block has executed can be forged, to learn what its sender has done.
fn check_payment(
    access: &ReadAccess,
    payment: &SignedPayment,
    result: &PaymentResult,
) -> Result<(), ClientError> {
    if access.allows_account(&payment.sender()) {
        return Ok(());
    }
    let is_signer = (payment.signers().iter()).any(|key| access.allows_account(&Address(*key)));
    let mut recipients = Vec::from_iter(payment.recipients().map(|recipient| recipient.address));
    if let Action::Authorize(terms) = payment.action() {
        recipients.push(terms.payee);
    }
    // One recipient of several must not see the others.
    let is_payee = !recipients.is_empty()
        && recipients
            .iter()
            .all(|address| access.allows_account(address));
    (result.status().is_executed() && (is_signer || is_payee))
        .then_some(())
        .ok_or_else(|| ReadAccess::describe_foreign_payment().into())
}

impl Gateway {
    /// Returns the status with its evidence, and the payment if it is known, for the current caller.
    pub(crate) async fn read_status(
        &self,
        locator: &PaymentLocator,
    ) -> Result<(PaymentResult, Option<SignedPayment>), ClientError> {
        let (access, client) = (ReadAccess::authenticate_caller()?, &self.0.client);
        let result = client.get_status_with_evidence(locator).await?;
        let payment = locator.parse(client.chain_id())?.1.or_else(|| {
            let bytes = decode::<Evidence>(&result.evidence).ok()?.payment;
            SignedPayment::decode(client.chain_id(), bytes.into()).ok()
        });
        match &payment {
            Some(payment) => check_payment(&access, payment, &result)?,
            None => access.check_evidence(&result.evidence)?,
        }
        Ok((result, payment))
    }

    /// Returns a receipt for the current caller.
    pub(crate) async fn read_receipt(
        &self,
        locator: &PaymentLocator,
    ) -> Result<Receipt, ClientError> {
        let (access, client) = (ReadAccess::authenticate_caller()?, &self.0.client);
        if !access.allows_all() {
            // The error of a missing receipt names the status.
            self.read_status(locator).await?;
        }
        let receipt = client.get_receipt(locator).await?;
        let payment = SignedPayment::decode(client.chain_id(), receipt.payment.clone())?;
        check_payment(
            &access,
            &payment,
            &receipt.result.clone().unwrap_or_default(),
        )?;
        Ok(receipt)
    }
}
