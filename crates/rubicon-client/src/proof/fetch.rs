//! Assembles proofs from the evidence of collators and indexers.

use rubicon_types::{Address, Hash, ShardSet, encode};

use super::Subject;
use crate::{
    Client, ClientError, Code, Proof,
    evidence::AccountEvidence,
    proto::{PaymentLocator, PaymentStatus, Reason, Receipt},
    status::{Decision, Lookup},
};

impl Client {
    /// Fetches and verifies the receipt of the payment `id`. `sender` saves a search.
    pub async fn prove_payment(
        &self,
        id: &Hash,
        sender: Option<&Address>,
    ) -> Result<Proof, ClientError> {
        let receipt = self
            .get_receipt(&PaymentLocator::from_id(id, sender))
            .await?;
        Ok(self.verifier().verify_receipt(&receipt)?)
    }

    /// Returns the evidence of an executed payment's result, and the result that it proves.
    ///
    /// It is `DEBITED` only if the newest known master state shows a credit in flight. If no server
    /// sends that state or the proof of an executed credit, the call fails with `UNAVAILABLE`.
    pub async fn get_receipt(&self, locator: &PaymentLocator) -> Result<Receipt, ClientError> {
        // Credits are matched only with a debit that was proved since the last known recovery.
        loop {
            let epoch = self.get_restart_epoch();
            let receipt = self.assemble_receipt(locator).await?;
            if self.get_restart_epoch() == epoch {
                return Ok(receipt);
            }
        }
    }

    async fn assemble_receipt(&self, locator: &PaymentLocator) -> Result<Receipt, ClientError> {
        let Decision {
            payment,
            result,
            mut evidence,
            reported_settlement_height,
        } = self.find_execution(locator).await?;
        evidence.payment = payment.as_bytes().to_vec();
        evidence.accounts.clear();
        evidence.outcomes.retain(|outcomes| {
            outcomes.block.header.height == result.height
                && outcomes
                    .leaves
                    .iter()
                    .any(|(_, leaf)| leaf.id == *payment.id() && leaf.lt == result.logical_time)
        });
        evidence.outcomes.truncate(1);

        let status = self.check_settlement(&payment, result.clone(), reported_settlement_height);
        let (status, mut queries) = (status.await, Vec::new());
        let describe_timeout = || {
            let message = format!(
                "payment {} is debited, but no server has proved the outcome of its credits; try again",
                payment.id()
            );
            ClientError::new(Code::Unavailable, message)
        };
        if status.reason() == Reason::Unavailable {
            return Err(describe_timeout());
        }
        if status.status() == PaymentStatus::Pruned {
            let message = format!(
                "history unavailable: payment {} is debited, but no server retains the outcome of its credits",
                payment.id()
            );
            return Err(ClientError::new(Code::OutOfRange, message));
        }
        // The evidence of version 1 would show a bounced payment as settled.
        let is_v1_bounce = status.is_credit_unproved && status.status() == PaymentStatus::Bounced;
        if status.status() != PaymentStatus::Debited && !is_v1_bounce {
            let mut tracker = self.verifier().track_credits(&payment, &result);
            let shards = ShardSet::all(self.shard_count());
            queries.extend(shards.iter().flat_map(|shard| tracker.take_queries(shard)));
        }
        let settlements = (self.fetch_proofs(&queries).await).ok_or_else(describe_timeout)?;
        let result = self
            .verifier()
            .apply_settlements(&payment, result, &settlements)?;
        let subject = Subject::Receipt {
            debit: evidence,
            settlements,
        };
        Ok(Receipt {
            result: Some(result.with_id(payment.id())),
            payment: payment.as_bytes().clone(),
            evidence: encode(&self.verifier().add_epoch_starts(subject)).into(),
        })
    }

    async fn find_execution(&self, locator: &PaymentLocator) -> Result<Decision, ClientError> {
        let (id, _) = locator.parse(self.chain_id())?;
        let result = match self.look_up_payment(locator).await? {
            Lookup::Decided(decision) if decision.result.status().is_executed() => {
                return Ok(*decision);
            }
            Lookup::Decided(decision) => decision.result,
            Lookup::Undecided(result) => result,
        };
        let (code, cause) = match (result.status(), result.reason()) {
            (PaymentStatus::Pruned, _) => (
                Code::OutOfRange,
                "history unavailable: no retained block has",
            ),
            (_, Reason::HistoryUnavailable) => (
                Code::Unavailable,
                "history unavailable: no indexer answered about",
            ),
            (_, Reason::Unavailable) => (Code::Unavailable, "no server sent valid evidence about"),
            _ => (Code::NotFound, "no final block is known to have executed"),
        };
        Err(ClientError::new(code, format!("{cause} payment {id}")))
    }

    /// Fetches and verifies the balance of `address`, or its absence.
    pub async fn prove_balance(&self, address: &Address) -> Result<Proof, ClientError> {
        let evidence = AccountEvidence::from_response(address, &self.get_account(address).await?)?;
        let evidence = self
            .verifier()
            .add_epoch_starts(Subject::Balance(Box::new(evidence)));
        Ok(self.verifier().derive_proof(&evidence)?)
    }
}
