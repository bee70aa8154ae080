//! Sending one action and reporting its result, or preparing it for other machines to sign.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rubicon_client::{
    Client, ClientError, Code, PayOptions, SentPayment,
    json::{Amount, PaymentJson, ResultJson},
    proto::{PaymentStatus, WaitLevel},
};
use rubicon_ledger::{AccountSigner, Action, PaymentContent};
use rubicon_types::{Address, Hash};
use serde::Serialize;

use crate::{
    client_arguments::{ApiArguments, KeyArguments},
    interruption::run_until_interrupted,
    output::{OutputArguments, print_json},
    payment_record::PaymentRecord,
    state_directory::StateDirectory,
};

/// The arguments of every command that sends payments.
#[derive(clap::Args)]
pub struct SendArguments {
    #[command(flatten)]
    pub key: KeyArguments,
    /// Any text that names this payment. Commands with the same text pay at most once, and report
    /// that payment's result [default: random]
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    idempotency_key: Option<String>,
    /// How long to wait for a final result
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(5..))]
    timeout_s: u32,
    /// Print the payment unsigned, for `rubicon cosign` and `rubicon submit`, instead of sending it
    #[arg(long, requires_all = ["account", "signer"], conflicts_with_all = ["from", "idempotency_key"])]
    prepare: bool,
    /// With --prepare: the address of a key that will sign. Repeat it for each
    #[arg(
        long,
        value_name = "ADDRESS",
        requires = "prepare",
        conflicts_with = "from"
    )]
    signer: Vec<Address>,
    /// With --prepare: how long the payment stays valid
    #[arg(
        long,
        value_name = "SECONDS",
        default_value_t = 3600,
        requires = "prepare",
        conflicts_with = "from"
    )]
    lifetime_s: u32,
    #[command(flatten)]
    pub state: StateDirectory,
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
    /// Whether an earlier command with the same idempotency key signed the payment.
    is_resent: bool,
}

impl SendArguments {
    /// The value of `--timeout-s`.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_s.into())
    }

    /// Sends `action`, prints its result, and fails unless it settled.
    pub fn send_action(&self, action: Action, reference: Option<String>) -> Result<()> {
        if self.prepare {
            return self.prepare_action(action, reference);
        }
        let signer = self.key.read_signer()?;
        let options = PayOptions {
            reference: reference.map(String::into_bytes),
            max_fee: None,
            wait_level: WaitLevel::Settled,
            timeout: self.get_timeout(),
        };
        let idempotency_key = (self.idempotency_key.clone())
            .unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
        let advice = format!(
            "To learn its result or retry safely, run the same command with --idempotency-key {idempotency_key}"
        );
        self.api.run_command(async |client| {
            let mut record = PaymentRecord::open(
                &self.state,
                client.chain_id(),
                &signer.address(),
                &idempotency_key,
            )?;
            let stored_id = record.last_payment().map(|payment| *payment.id());
            let execution = execute_once(&client, signer, action, &options, &mut record);
            let sent = run_until_interrupted(execution).await.map_err(|error| {
                match record.last_payment() {
                    Some(payment) => {
                        anyhow!("{error:#}. Payment {} was sent. {advice}", payment.id())
                    }
                    None => anyhow!("{error:#}. Nothing was sent"),
                }
            })?;
            let is_resent = stored_id == Some(*sent.payment.id());
            // The exit code reports the payment, even if nobody reads the output.
            let printed = print_result(&self.output, client.chain_id(), &sent, is_resent);
            check_settled(&sent, &advice)?;
            if self.idempotency_key.is_none() {
                record.delete();
            }
            printed
        })
    }

    fn prepare_action(&self, action: Action, reference: Option<String>) -> Result<()> {
        let sender = self.key.account.context("--prepare requires --account")?;
        self.api.run_command(async |client| {
            let content = PaymentContent {
                sender,
                sequence: client.get_next_sequence(&sender).await?,
                allow_gaps: false,
                uses_key_sequence: false,
                max_fee: None,
                expires_at_ms: client.estimate_time_ms().await + u64::from(self.lifetime_s) * 1000,
                reference: reference.unwrap_or_default().into_bytes(),
                action,
            };
            print_json(&PaymentJson::prepare_content(
                client.chain_id(),
                &content,
                self.signer.clone(),
            )?)
        })
    }
}

/// Prints the result of `sent`.
pub fn print_result(
    output: &OutputArguments,
    chain_id: &Hash,
    sent: &SentPayment,
    is_resent: bool,
) -> Result<()> {
    let report = Report {
        result: ResultJson {
            fee: None,
            ..ResultJson::from(&sent.result)
        },
        from: sent.payment.sender(),
        fee: Amount(sent.result.fee),
        payment: PaymentJson::new(chain_id, &sent.payment),
        is_resent,
    };
    output.print_value(&report, format_report)
}

/// The lines for the action of `payment` that its credits do not show.
pub fn format_action(payment: &PaymentJson) -> String {
    match payment {
        PaymentJson { mint: Some(_), .. } => "  action  mint\n".to_owned(),
        PaymentJson {
            burn: Some(amount), ..
        } => format!("  burn    {amount}\n"),
        PaymentJson {
            set_keys: Some(set),
            ..
        } => {
            let lines = String::from_iter(set.keys.iter().map(|key| format!("  key     {key}\n")));
            format!("{lines}  threshold {}\n", set.threshold)
        }
        _ => String::new(),
    }
}

/// Resends the payment in `record`, or signs a new one if there is none that ran or can run.
async fn execute_once(
    client: &Client,
    signer: AccountSigner,
    action: Action,
    options: &PayOptions,
    record: &mut PaymentRecord,
) -> Result<SentPayment> {
    if let Some(payment) = record.last_payment().cloned() {
        let reference = options.reference.as_deref();
        ensure!(
            payment.action() == action && reference.is_none_or(|text| text == payment.reference()),
            "the idempotency key was already used by a command with other arguments"
        );
        let result = client
            .submit_until_final(&payment, options.wait_level, options.timeout)
            .await;
        if !matches!(
            result.status(),
            PaymentStatus::Expired | PaymentStatus::Superseded
        ) {
            return Ok(SentPayment { payment, result });
        }
    }
    let store_payment = |payment: &_| {
        record.store_payment(payment).map_err(|error| {
            ClientError::new(Code::Aborted, format!("cannot store the payment: {error}"))
        })
    };
    Ok(client
        .execute_action(signer, action, options, store_payment)
        .await?)
}

fn format_report(report: &Report) -> String {
    let Report {
        result,
        from,
        fee,
        payment,
        is_resent,
    } = report;
    let mut text = format!("{} {}\n  from    {from}\n", result.status, result.id);
    for transfer in payment.list_credits() {
        text += &format!("  to      {}\n  amount  {}\n", transfer.to, transfer.amount);
    }
    text += &format_action(payment);
    if result.is_debited.is_some() {
        text += &format!(
            "  fee     {fee}\n  block   {} of shard {}\n",
            result.height, result.shard
        );
    }
    if *is_resent {
        text += "An earlier command with this idempotency key signed this payment";
    }
    text
}

/// Fails unless `sent` is settled. Without a final result, the error ends with `advice`.
pub fn check_settled(sent: &SentPayment, advice: &str) -> Result<()> {
    let result = ResultJson::from(&sent.result);
    let (message, bounced) = (&result.message, &result.bounced_transfers);
    match (sent.result.status(), result.is_debited) {
        (PaymentStatus::Settled, _) => Ok(()),
        (PaymentStatus::Debited, _) => bail!("not settled yet: {message}. Do not pay again"),
        (PaymentStatus::Bounced, _) if bounced.len() < sent.payment.recipients().len() => bail!(
            "paid in part: the transfers with the indexes {bounced:?} (from 0) bounced, and the others are settled. Do not pay those again"
        ),
        (_, Some(_)) => bail!("not paid: {message}"),
        (_, None) => bail!("no final result: {message}. {advice}"),
    }
}

#[cfg(test)]
mod tests {
    use rubicon_client::proto::PaymentResult;
    use rubicon_ledger::Recipient;
    use rubicon_types::SecretKey;

    use super::*;

    #[test]
    fn partly_bounced_payment_is_not_reported_as_unpaid() {
        let key = SecretKey::from_seed(&[1; 32]);
        let (address, amount) = (key.address(), 1);
        let content = PaymentContent {
            sender: address,
            sequence: 0,
            allow_gaps: false,
            uses_key_sequence: false,
            max_fee: None,
            expires_at_ms: 0,
            reference: Vec::new(),
            action: Action::Transfers(vec![Recipient { address, amount }; 2]),
        };
        for (bounced_transfers, expected) in [(vec![1], "paid in part"), (vec![0, 1], "not paid")] {
            let sent = SentPayment {
                payment: content.sign(&Hash::ZERO, &key).unwrap(),
                result: PaymentResult {
                    status: PaymentStatus::Bounced.into(),
                    bounced_transfers,
                    ..PaymentResult::default()
                },
            };
            let error = check_settled(&sent, "").unwrap_err().to_string();
            assert!(error.starts_with(expected), "{error}");
        }
    }
}
