//! `rubicon submit`: sends a payment that was signed elsewhere.

use std::path::PathBuf;

use anyhow::{Result, anyhow, bail, ensure};
use rubicon_client::{
    SentPayment,
    proto::{PaymentStatus, WaitLevel},
};
use rubicon_ledger::{SignedPayment, verify_payments};
use rubicon_types::Hash;

use super::cosign::read_payment_file;
use crate::{
    batch::{Batch, BatchOptions, SignatureSource, select_results_path},
    send_arguments::{SessionArguments, check_settled, print_result},
};

/// The arguments of `rubicon submit`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The output of `rubicon sign` or `rubicon cosign`. The signatures of several copies are combined
    #[arg(required = true)]
    payment_files: Vec<PathBuf>,
    /// The file from which `rubicon pay --batch --prepare` made the payments
    #[arg(long, value_name = "CSV_FILE")]
    batch: Option<PathBuf>,
    /// Where to write each row's result [default: CSV_FILE without .csv, plus .results.csv]
    #[arg(long, value_name = "FILE", requires = "batch")]
    results: Option<PathBuf>,
    #[command(flatten)]
    session: SessionArguments,
}

/// Sends the payments and waits until settled. A second run reports the same results.
pub fn run(arguments: Arguments) -> Result<()> {
    let (chain_id, mut payments) = combine_signatures(&arguments.payment_files)?;
    let session = &arguments.session;
    if let Some(path) = &arguments.batch {
        ensure!(
            verify_payments(&payments),
            "a signature does not match its payment"
        );
        let sender = payments[0].sender();
        let source = SignatureSource::Files(
            payments
                .into_iter()
                .map(|payment| (*payment.id(), payment))
                .collect(),
        );
        let options = BatchOptions {
            results_path: select_results_path(path, arguments.results),
            max_fee: None,
            input_paths: &arguments.payment_files,
        };
        return Batch::read(path, true, &session.api)?.pay_rows(sender, &source, &options, session);
    }
    ensure!(
        payments.len() == 1,
        "the file has {} payments; name their CSV file with --batch",
        payments.len()
    );
    let payment = payments.remove(0);
    session.api.run_command(async |client| {
        let client = client.pin_chain(&chain_id)?;
        let currency = client.fetch_config().await?.money.currency;
        let submission =
            client.submit_until_final(&payment, WaitLevel::Settled, session.get_timeout());
        let sent = SentPayment {
            result: submission.await,
            payment,
        };
        print_result(&session.output, &chain_id, &sent, false, currency.as_ref());
        check_copy_result(&sent)
    })
}

/// Like [`check_settled`], for a payment of which other signers may have signed another copy.
fn check_copy_result(sent: &SentPayment) -> Result<()> {
    let sequence = sent.payment.sequence();
    match sent.result.status() {
        PaymentStatus::Superseded => bail!(
            "this copy is superseded, but one with other signers may be paid. Sequence number {sequence} went to payment {}: check it before paying again",
            hex::encode(&sent.result.superseding_id)
        ),
        PaymentStatus::Expired => bail!(
            "this copy is expired, but one with other signers and the same sequence number {sequence} may be paid"
        ),
        _ => check_settled(sent, "Run the same command again; it pays at most once"),
    }
}

/// Returns the chain id and the payments that each file at `paths` has, with all files' signatures.
fn combine_signatures(paths: &[PathBuf]) -> Result<(Hash, Vec<SignedPayment>)> {
    let mut payments = read_payment_file(&paths[0])?;
    for path in &paths[1..] {
        let (copies, path) = (read_payment_file(path)?, path.display());
        ensure!(
            copies.len() == payments.len(),
            "{path} has {} payments; expected {}",
            copies.len(),
            payments.len()
        );
        for ((json, id), (copy, copy_id)) in payments.iter_mut().zip(copies) {
            ensure!(
                copy_id == *id,
                "{path} has payment {copy_id}; expected {id}"
            );
            for (signer, other) in json.signers.iter_mut().zip(copy.signers) {
                signer.signature = signer.signature.or(other.signature);
            }
        }
    }
    let signed = payments
        .iter()
        .map(|(json, _)| json.to_payment().map_err(|error| anyhow!(error.0)));
    Ok((payments[0].0.chain_id, signed.collect::<Result<_>>()?))
}
