//! `rubicon cosign`: signs a prepared payment, without any network access.

use std::path::{Path, PathBuf};

use anstream::eprint;
use anyhow::{Context, Result, ensure};
use rubicon_client::json::PaymentJson;
use rubicon_ledger::PAYMENT_NAMESPACE;
use rubicon_types::Hash;

use crate::{
    client_arguments::{ChainArguments, read_keys},
    output::print_json,
    send_arguments::format_payment,
};

/// The arguments of `rubicon cosign`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The output of a command with --prepare, or of `rubicon cosign`. Read it before you sign
    payment_file: PathBuf,
    /// The key file of one of the payment's signers. It can be repeated
    #[arg(long, value_name = "KEY_FILE", required = true)]
    from: Vec<PathBuf>,
    #[command(flatten)]
    chain: ChainArguments,
}

/// Prints each of the file's payments with the further signatures.
pub fn run(arguments: Arguments) -> Result<()> {
    let keys = read_keys(&arguments.from)?;
    let payments = read_payment_file(&arguments.payment_file)?;
    (payments.iter())
        .try_for_each(|(payment, _)| arguments.chain.check_chain(&payment.chain_id))?;
    let summary = format_summary(&payments);
    for (mut payment, id) in payments {
        for key in &keys {
            let signer = (payment.signers.iter_mut())
                .find(|signer| signer.key == key.address())
                .with_context(|| {
                    format!("key {} is not one of the payment's signers", key.address())
                })?;
            signer.signature = Some(key.sign(PAYMENT_NAMESPACE, &id.0));
        }
        print_json(&payment)?;
    }
    eprint!("{summary}");
    Ok(())
}

/// Amounts are in smallest units, because the file does not name the currency.
fn format_summary(payments: &[(PaymentJson, Hash)]) -> String {
    if let [(payment, id)] = payments {
        let fields = format_payment(payment, None);
        return format!("signed {id}, with amounts in smallest units\n{fields}");
    }
    let credits = payments
        .iter()
        .flat_map(|(payment, _)| payment.list_credits());
    let total: u128 = credits.map(|transfer| u128::from(transfer.amount.0)).sum();
    let other_count = (payments.iter())
        .filter(|(payment, _)| payment.transfers.is_none())
        .count();
    format!(
        "signed {} payments that credit {total} smallest units; {other_count} of them are not transfers\n",
        payments.len()
    )
}

/// Returns the one or more payments at `path`, each with the id that its fields give.
pub fn read_payment_file(path: &Path) -> Result<Vec<(PaymentJson, Hash)>> {
    let read_payments = || {
        let mut payments = Vec::new();
        for payment in serde_json::Deserializer::from_slice(&std::fs::read(path)?).into_iter() {
            let payment: PaymentJson = payment?;
            let id = payment.compute_id()?;
            let stated_id = payment.id.unwrap_or(id);
            ensure!(
                stated_id == id,
                "id is {stated_id}, but the other fields give {id}"
            );
            payments.push((payment, id));
        }
        ensure!(!payments.is_empty(), "the file has no payment");
        Ok(payments)
    };
    read_payments().with_context(|| path.display().to_string())
}
