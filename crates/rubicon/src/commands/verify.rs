//! `rubicon verify`: checks a receipt or balance proof offline.

use std::{fs, path::PathBuf};

use anstream::eprintln;
use anyhow::Context;
use rubicon_client::{Claim, Proof, Verifier, proto::PaymentStatus};
use rubicon_types::{Currency, Genesis, format_amount};

use crate::{
    checkpoint_file::CheckpointArguments,
    client_arguments::ChainArguments,
    output::{OutputArguments, format_time},
    send_arguments::format_action,
};

/// The arguments of `rubicon verify`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The output of `rubicon receipt` or `rubicon balance --proof`
    proof_file: PathBuf,
    /// The chain's genesis.json, from a source that you trust
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    chain: ChainArguments,
    #[command(flatten)]
    checkpoint: CheckpointArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Prints the claim if the proof shows it.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let read_genesis = || anyhow::Ok(Genesis::from_json(&fs::read(&arguments.genesis)?)?);
    let genesis = read_genesis().with_context(|| arguments.genesis.display().to_string())?;
    let currency = genesis.config.money.currency.clone();
    let verifier = Verifier::new(genesis.into());
    arguments.checkpoint.apply_checkpoint(&verifier)?;
    let verify_file = || {
        let mut proof: Proof = serde_json::from_slice(&fs::read(&arguments.proof_file)?)?;
        arguments.chain.check_chain(&proof.chain_id)?;
        proof.claim = verifier.verify_proof(&proof)?;
        anyhow::Ok(proof)
    };
    let proof = verify_file().with_context(|| arguments.proof_file.display().to_string())?;
    let has_retired_signers = verifier.has_retired_signers(&proof.block);
    if has_retired_signers {
        eprintln!(
            "warning: the validators that signed this proof have been replaced; it holds only if no quorum of their keys has leaked"
        );
    }
    let report = serde_json::json!({
        "is_valid": true,
        "claim": proof.claim,
        "block": proof.block,
        "has_retired_signers": has_retired_signers,
    });
    arguments
        .output
        .print_value(&report, |_| format_proof(&proof, currency.as_ref()))
}

fn format_proof(proof: &Proof, currency: Option<&Currency>) -> String {
    let block = format!(
        "block {} of shard {}, at {}",
        proof.block.height,
        proof.block.shard,
        format_time(proof.block.chain_time_ms)
    );
    match &proof.claim {
        Claim::Balance {
            address,
            is_absent: true,
            ..
        } => format!("valid: {address} did not exist after {block}"),
        Claim::Balance {
            address,
            balance,
            supply,
            available,
            freeze,
            ..
        } => {
            let balance = format_amount(balance.0, currency);
            let note = supply.as_ref().map(|totals| {
                format!(
                    ", and the supply was {}",
                    format_amount(totals.supply.0, currency)
                )
            });
            let held = available
                .map(|amount| format!(", with {} available", format_amount(amount.0, currency)));
            let frozen = freeze
                .as_ref()
                .map(|order| format!(", and was frozen by order {}", order.id));
            format!(
                "valid: {address} had the balance {balance} after {block}{}{}{}",
                held.unwrap_or_default(),
                frozen.unwrap_or_default(),
                note.unwrap_or_default()
            )
        }
        Claim::Receipt {
            status,
            bounced_transfers,
            is_credit_unproved,
            fee,
            payment,
        } => {
            let id = payment.id.unwrap_or_default();
            let mut text = format!(
                "valid: payment {id} is {status} ({block})\n  from {}\n",
                payment.from
            );
            for (index, transfer) in (0..).zip(payment.list_credits()) {
                let note = if bounced_transfers.contains(&index) {
                    "  bounced"
                } else {
                    ""
                };
                text += &format!(
                    "  to   {}  {}{note}\n",
                    transfer.to,
                    format_amount(transfer.amount.0, currency)
                );
            }
            text += &format_action(payment, currency);
            if let Some(fee) = fee {
                text += &format!("  fee  {}\n", format_amount(fee.0, currency));
            }
            if *is_credit_unproved {
                text += "  the credit's outcome is unproved: under protocol version 1, it may have bounced\n";
            } else if *status == PaymentStatus::Debited.to_name() {
                text += "  the credits are unproved, and may have bounced; check the payment's status\n";
            }
            text
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debited_receipt_says_that_its_credits_may_have_bounced() {
        let text = include_str!("../../../rubicon-client/tests/proofs_v2/bounced.json");
        let mut proof: serde_json::Value = serde_json::from_str(text).unwrap();
        proof["claim"]["status"] = "debited".into();
        proof["claim"]["bounced_transfers"] = serde_json::json!([]);
        let report = format_proof(&serde_json::from_value(proof).unwrap(), None);
        assert!(report.contains("may have bounced"), "{report}");
    }
}
