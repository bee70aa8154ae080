//! Sending one action and reporting its result, for `pay`, `close` and `forward`.

use std::time::Duration;

use anyhow::{Result, bail};
use rubicon_client::{
    PayOptions,
    json::{Amount, PaymentJson, ResultJson},
    proto::{PaymentStatus, WaitLevel},
};
use rubicon_types::{Action, Address};
use serde::Serialize;

use crate::client_arguments::{ApiArguments, KeyArguments};
use crate::output::OutputArguments;

/// The arguments of every command that sends payments.
#[derive(clap::Args)]
pub struct SendArguments {
    #[command(flatten)]
    pub key: KeyArguments,
    /// How long to wait for a final result
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(5..))]
    timeout_s: u32,
    #[command(flatten)]
    pub api: ApiArguments,
    #[command(flatten)]
    pub output: OutputArguments,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    result: ResultJson,
    from: Address,
    /// The fee that was charged.
    fee: Amount,
    payment: PaymentJson,
}

impl SendArguments {
    /// The value of `--timeout-s`.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_s.into())
    }

    /// Sends `action`, prints its result, and fails unless it settled.
    pub fn send_action(&self, action: Action, reference: Option<String>) -> Result<()> {
        let key = self.key.read_key()?;
        let options = PayOptions {
            reference: reference.map(String::into_bytes),
            wait_level: WaitLevel::Settled,
            timeout: self.get_timeout(),
        };
        self.api.run_command(async |client| {
            let mut last_id = None;
            let execution = client.execute_action(&key, action, &options, |payment| {
                last_id = Some(*payment.id());
                Ok(())
            });
            let sent = tokio::select! {
                sent = execution => sent?,
                _ = tokio::signal::ctrl_c() => match last_id {
                    Some(id) => bail!("interrupted; the payment may still execute. Before paying again, run: rubicon status {id}"),
                    None => bail!("interrupted; nothing was sent"),
                },
            };
            let result = ResultJson::from(&sent.result);
            let is_charged = result.is_debited == Some(true);
            let report = Report {
                result,
                from: key.address(),
                fee: Amount(if is_charged { client.get_config().fee } else { 0 }),
                payment: PaymentJson::new(client.chain_id(), &sent.payment),
            };
            // The exit code reports the payment, even if nobody reads the output.
            let printed = self.output.print_value(&report, format_report);
            check_settled(sent.result.status(), &report.result).and(printed)
        })
    }
}

fn format_report(report: &Report) -> String {
    let Report {
        result,
        from,
        fee,
        payment,
    } = report;
    let mut text = format!("{} {}\n  from    {from}\n", result.status, result.id);
    for transfer in payment.transfers.iter().flatten() {
        text += &format!("  to      {}\n  amount  {}\n", transfer.to, transfer.amount);
    }
    text + &format!(
        "  fee     {fee}\n  block   {} of shard {}",
        result.height, result.shard
    )
}

fn check_settled(status: PaymentStatus, result: &ResultJson) -> Result<()> {
    let ResultJson { id, message, .. } = result;
    match result.is_debited {
        _ if status == PaymentStatus::Settled => Ok(()),
        Some(true) => bail!("not settled yet: {message}. Do not pay again"),
        Some(false) => bail!("not paid: {message}"),
        None => bail!("no final result: {message}. Before paying again, run: rubicon status {id}"),
    }
}
