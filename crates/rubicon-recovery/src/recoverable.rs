//! What a recovery needs from an application.

use anyhow::{Context, Result};
use rubicon_engine::{Application, Executor, ExternalOf};
use rubicon_ledger::{Outcome, PaymentsApplication};
use serde_json::{Value, json};

/// An application whose chain can be recovered. An empty implementation suffices.
pub trait Recoverable: Application {
    /// The JSON object that lists a dropped `external` in a plan, apart from the fields that every
    /// application has: `block`, `id`, `from`, `sequence` and `expires_at_ms`.
    fn describe_external(external: &ExternalOf<Self>, outcome: u8) -> Result<Value> {
        Ok(json!({"encoding": hex::encode(external), "outcome": outcome}))
    }
}

impl Recoverable for PaymentsApplication {
    fn describe_external(payment: &ExternalOf<Self>, outcome: u8) -> Result<Value> {
        let transfers: Vec<_> = (payment.recipients())
            .map(|recipient| json!({"to": recipient.address, "amount": recipient.amount.to_string()}))
            .collect();
        Ok(json!({"transfers": transfers, "outcome": Outcome::try_from(outcome)?}))
    }
}

/// The line for an `external` of the dropped block at `location`.
pub(crate) fn create_line<A: Recoverable>(
    location: &Value,
    external: &ExternalOf<A>,
    outcome: u8,
) -> Result<Value> {
    let mut line = json!({
        "block": location,
        "id": A::Executor::get_id(external),
        "from": A::Executor::get_sender(external),
        "sequence": A::Executor::get_sequence(external).to_string(),
        "expires_at_ms": A::get_expiry_ms(external).to_string(),
    });
    let details = A::describe_external(external, outcome)?;
    for (name, value) in details
        .as_object()
        .context("describe_external must return a JSON object")?
    {
        line[name] = value.clone();
    }
    Ok(line)
}
