//! `rubicon submit`: sends a payment that was signed elsewhere.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use rubicon_client::{SentPayment, proto::WaitLevel};

use super::cosign::read_payment_file;
use crate::{
    client_arguments::ApiArguments,
    output::OutputArguments,
    send_arguments::{check_settled, print_result},
};

/// The arguments of `rubicon submit`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The output of `rubicon sign` or `rubicon cosign`. The signatures of several copies are combined
    #[arg(required = true)]
    payment_files: Vec<PathBuf>,
    /// How long to wait for a final result
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout_s: u32,
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    output: OutputArguments,
}

/// Sends the payment and waits until settled. A second run reports the same result.
pub fn run(arguments: Arguments) -> Result<()> {
    let (mut json, id) = read_payment_file(&arguments.payment_files[0])?;
    for path in &arguments.payment_files[1..] {
        let (copy, copy_id) = read_payment_file(path)?;
        ensure!(
            copy_id == id,
            "{} has payment {copy_id}; expected {id}",
            path.display()
        );
        for (signer, other) in json.signers.iter_mut().zip(copy.signers) {
            signer.signature = signer.signature.or(other.signature);
        }
    }
    let (payment, timeout) = (
        json.to_payment()?,
        Duration::from_secs(arguments.timeout_s.into()),
    );
    arguments.api.run_command(async |client| {
        let client = client.pin_chain(&json.chain_id)?;
        let result = client
            .submit_until_final(&payment, WaitLevel::Settled, timeout)
            .await;
        let sent = SentPayment { payment, result };
        let printed = print_result(&arguments.output, client.chain_id(), &sent, false);
        check_settled(&sent, "Run the same command again; it pays at most once").and(printed)
    })
}
