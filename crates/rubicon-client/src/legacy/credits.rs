//! The outcome of the credits of a payment that protocol version 1 debited.
//!
//! Its blocks cannot prove whether a credit bounced, so the answer comes from an indexer's trace.

use rubicon_ledger::SignedPayment;

use crate::{
    Client, Code,
    proto::{EntryKind, GetTraceRequest, PaymentResult, PaymentStatus, PaymentTrace},
    server::Backoff,
};

impl Client {
    /// Decides `result`, which says that every credit of `payment` was executed. It is `PRUNED` if no
    /// indexer has those credits. It retries while an indexer is behind or unreachable.
    pub(crate) async fn decide_v1_credits(
        &self,
        payment: &SignedPayment,
        mut result: PaymentResult,
    ) -> PaymentResult {
        let request = GetTraceRequest {
            id: payment.id().0.to_vec().into(),
            ..GetTraceRequest::default()
        };
        let mut backoff = Backoff::default();
        result.bounced_transfers = loop {
            match self.fetch_trace(&request).await {
                Ok(trace) => match list_bounced_transfers(payment, trace) {
                    Some(indexes) => break indexes,
                    None => tracing::debug!(id = %payment.id(), "the trace lacks a credit"),
                },
                Err(error) if matches!(error.code, Code::OutOfRange | Code::Unimplemented) => {
                    return PaymentResult {
                        status: PaymentStatus::Pruned.into(),
                        shard: result.shard,
                        ..PaymentResult::default()
                    };
                }
                Err(error) => tracing::debug!(id = %payment.id(), %error, "no trace"),
            }
            backoff.wait().await;
        };
        if !result.bounced_transfers.is_empty() {
            result.set_status(PaymentStatus::Bounced);
        }
        result
    }
}

/// Returns `None` if `trace` lacks a credit. One account executes a payment's credits in their order.
fn list_bounced_transfers(payment: &SignedPayment, trace: PaymentTrace) -> Option<Vec<u32>> {
    let (mut entries, mut indexes) = (trace.entries, Vec::new());
    entries.retain(|entry| entry.kind() == EntryKind::Credit);
    for (index, recipient) in (0..).zip(payment.recipients()) {
        let position =
            (entries.iter()).position(|entry| entry.account == recipient.address.0[..])?;
        if entries.remove(position).outcome == "bounced" {
            indexes.push(index);
        }
    }
    Some(indexes)
}
