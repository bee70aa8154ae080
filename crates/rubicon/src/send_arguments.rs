//! Sending one action and reporting its result, or preparing it for other machines to sign.

use std::{collections::BTreeSet, time::Duration};

use anstream::eprintln;
use anyhow::{Context, Result, anyhow, bail};
use rubicon_client::{
    Client, ClientError, Code, PayOptions, SentPayment,
    json::{Amount, ForwardingJson, KeySetJson, PaymentJson, ResultJson},
    proto::{PaymentStatus, Reason, WaitLevel},
    select_grant, use_payment_sequence,
};
use rubicon_ledger::Action;
use rubicon_types::{Address, Currency, Hash, format_amount};
use serde::Serialize;

use crate::{
    batch::{SignatureSource, seal_unsigned},
    client_arguments::{ApiArguments, KeyArguments},
    interruption::run_until_interrupted,
    output::{OutputArguments, format_time, print_json, print_warning},
    payment_record::PaymentRecord,
    sender_state::SenderState,
    spreadsheet::parse_amount,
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
    /// The highest fee of the payment, or of each row of a batch [default: that of an earlier run,
    /// or else the fee in force for a batch, and twice that for one payment]
    #[arg(long, value_name = "AMOUNT")]
    max_fee: Option<String>,
    /// Print the payment unsigned, for `rubicon cosign` and `rubicon submit`, instead of sending it
    #[arg(long, requires = "account", conflicts_with_all = ["from", "idempotency_key"])]
    prepare: bool,
    /// With --prepare: the address of a key that will sign. Repeat it for each [default: the account's own]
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
    /// With --prepare: the sequence number, or a batch's first. Key changes are numbered apart
    /// [default: the account's next]
    #[arg(long, value_name = "N", requires = "prepare", conflicts_with = "from")]
    sequence: Option<u64>,
    #[command(flatten)]
    pub session: SessionArguments,
    /// See [`PayOptions::keeps_grants`].
    #[arg(skip)]
    pub keeps_grants: bool,
}

/// The reference of a payment.
#[derive(clap::Args)]
pub struct ReferenceArguments {
    /// Up to 64 bytes of text for the statements [default: random]
    #[arg(long = "reference", id = "reference", value_name = "TEXT")]
    pub text: Option<String>,
}

/// The arguments of every command that waits for payments.
#[derive(clap::Args)]
pub struct SessionArguments {
    /// How long to wait for a final result
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(5..))]
    timeout_s: u32,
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

impl SessionArguments {
    /// The value of `--timeout-s`.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_s.into())
    }
}

impl SendArguments {
    /// The value of `--max-fee`.
    pub fn parse_max_fee(&self) -> Result<Option<u64>> {
        parse_max_fee(self.max_fee.as_deref(), &self.session.api)
    }

    /// The paying account, and what signs its batch.
    pub fn read_signature_source(&self) -> Result<(Address, SignatureSource)> {
        if let (true, Some(account)) = (self.prepare, self.key.account) {
            let source = SignatureSource::Deferred {
                signers: self.list_signers(),
                lifetime_ms: self.get_lifetime_ms(),
                min_sequence: self.sequence.unwrap_or(0),
            };
            return Ok((account, source));
        }
        let signer = self.key.read_signer()?;
        Ok((signer.address(), SignatureSource::Keys(signer)))
    }

    fn list_signers(&self) -> Vec<Address> {
        match self.signer.is_empty() {
            true => Vec::from_iter(self.key.account),
            false => Vec::from_iter(BTreeSet::from_iter(self.signer.iter().copied())),
        }
    }

    fn get_lifetime_ms(&self) -> u64 {
        u64::from(self.lifetime_s) * 1000
    }

    /// Sends `action`, prints its result, and fails unless it settled.
    pub fn send_action(&self, action: Action, reference: Option<String>) -> Result<()> {
        self.send_created_action(reference, async |_, _| Ok(action.clone()))
    }

    /// Like [`send_action`](Self::send_action), for an action that depends on the chain. `create_action` gets
    /// the action that an earlier command with the same idempotency key signed. If that payment turns out
    /// to be unpaid, it is called again without one, so that no new payment skips its checks.
    pub fn send_created_action(
        &self,
        reference: Option<String>,
        create_action: impl AsyncFn(&Client, Option<Action>) -> Result<Action>,
    ) -> Result<()> {
        if self.prepare {
            return self.prepare_action(reference, create_action);
        }
        let signer = self.key.read_signer()?;
        let options = PayOptions {
            reference: reference.map(String::into_bytes),
            max_fee: self.parse_max_fee()?,
            wait_level: WaitLevel::Settled,
            timeout: self.session.get_timeout(),
            keeps_grants: self.keeps_grants,
        };
        let idempotency_key = (self.idempotency_key.clone())
            .unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
        let advice = format!(
            "To learn its result or retry safely, run the same command with --idempotency-key {idempotency_key}"
        );
        self.session.api.run_command(async |client| {
            let mut record = PaymentRecord::open(
                &self.session.state,
                client.chain_id(),
                &signer.address(),
                &idempotency_key,
                options.timeout,
            )
            .await?;
            let earlier_action = record.payments().last().map(|payment| payment.action());
            let action = (create_action(&client, earlier_action).await)
                .map_err(|error| anyhow!("{error:#}. Nothing was sent"))?;
            record.check_arguments(&action, options.reference.as_deref())?;
            let earlier_payments = record.payments().to_vec();
            let currency = client.fetch_config().await?.money.currency;
            let recreate_action = async || create_action(&client, None).await;
            let execution = record.execute_once(&client, &signer, &action, recreate_action, &options);
            let sent = run_until_interrupted(execution).await.map_err(|error| {
                match record.payments().last() {
                    Some(payment) => {
                        anyhow!("{error:#}. Payment {} was sent. {advice}", payment.id())
                    }
                    None if self.key.account.is_none() && is_not_found(&error) => anyhow!(
                        "{error:#}. If the key controls another account, name it with --account. \
                         Nothing was sent"
                    ),
                    None => anyhow!("{error:#}. Nothing was sent"),
                }
            })?;
            let is_resent = earlier_payments.contains(&sent.payment);
            let is_printed = print_result(
                &self.session.output,
                client.chain_id(),
                &sent,
                is_resent,
                currency.as_ref(),
            );
            if sent.result.reason() == Reason::BadSignature
                && let Ok(sender) = SenderState::fetch(&client, signer.address()).await
                && let Err(error) = sender.check_signers(&sent.payment)
            {
                bail!("{error}. To retry safely with other keys, add --idempotency-key {idempotency_key}");
            }
            check_settled(&sent, &advice)?;
            if self.idempotency_key.is_none() && is_printed {
                record.mark_reported();
            }
            Ok(())
        })
    }

    fn prepare_action(
        &self,
        reference: Option<String>,
        create_action: impl AsyncFnOnce(&Client, Option<Action>) -> Result<Action>,
    ) -> Result<()> {
        let sender = self.key.account.context("--prepare requires --account")?;
        let max_fee = self.parse_max_fee()?;
        self.session.api.run_command(async |client| {
            let action = create_action(&client, None).await?;
            let state = SenderState::fetch_for_action(&client, sender, &action).await?;
            let signers = self.list_signers();
            let action = select_grant(&state.account, &sender, &signers, action, state.chain_time_ms);
            let mut content = client.create_content(sender, action).await?;
            if self.keeps_grants {
                use_payment_sequence(&mut content, &state.account);
            }
            content.sequence = self.sequence.unwrap_or(content.sequence);
            content.max_fee = max_fee.or(content.max_fee);
            content.expires_at_ms = client.estimate_time_ms().await + self.get_lifetime_ms();
            content.reference = reference.unwrap_or_default().into_bytes();
            state.check_lifetime(self.get_lifetime_ms())?;
            let payment = seal_unsigned(client.chain_id(), &content, &signers)?;
            state.check_payment(&payment)?;
            let (sequence, next_sequence) = (content.sequence, state.account.get_next_sequence(&payment));
            let (subject, successor) = match content.uses_key_sequence {
                true if !payment.changes_keys() => ("payment", "a further payment"),
                true => ("key change", "a further key change"),
                false => ("payment", "a further payment, but not a key change, which has its own numbers"),
            };
            if sequence > next_sequence {
                eprintln!(
                    "warning: the account's next {subject} has the sequence number {next_sequence}, so this \
                     one runs only after {} more",
                    sequence - next_sequence
                );
            }
            eprintln!(
                "To prepare this {subject} again, with other signers, add --sequence {sequence}. Add \
                 --sequence {} to prepare {successor}",
                sequence + 1
            );
            print_json(&PaymentJson::prepare_content(
                client.chain_id(),
                &content,
                signers,
            )?)
        })
    }
}

fn is_not_found(error: &anyhow::Error) -> bool {
    (error.downcast_ref::<ClientError>()).is_some_and(|error| error.code == Code::NotFound)
}

/// Parses the value of `--max-fee`, which may be 0.
pub fn parse_max_fee(text: Option<&str>, api: &ApiArguments) -> Result<Option<u64>> {
    (text
        .map(|text| parse_amount(text, 0, &|| api.fetch_currency()))
        .transpose())
    .context("--max-fee")
}

/// Prints the result of `sent`, and returns whether that succeeded. A failure is only a warning,
/// because the exit code reports the payment.
pub fn print_result(
    output: &OutputArguments,
    chain_id: &Hash,
    sent: &SentPayment,
    is_resent: bool,
    currency: Option<&Currency>,
) -> bool {
    let report = Report {
        result: ResultJson {
            fee: None,
            ..ResultJson::new(&sent.result, &sent.payment.action())
        },
        from: sent.payment.sender(),
        fee: Amount(sent.result.fee),
        payment: PaymentJson::new(chain_id, &sent.payment),
        is_resent,
    };
    let printed = output.print_value(&report, |report| format_report(report, currency));
    if let Err(error) = &printed {
        let ResultJson { id, status, .. } = &report.result;
        print_warning(format_args!(
            "payment {id} is {status}, but its report was not printed: {error:#}"
        ));
    }
    printed.is_ok()
}

/// The lines for the action of `payment` that its credits do not show.
pub fn format_action(payment: &PaymentJson, currency: Option<&Currency>) -> String {
    match payment {
        PaymentJson { mint: Some(_), .. } => "  action  mint\n".to_owned(),
        PaymentJson {
            burn: Some(amount), ..
        } => format!("  burn    {}\n", format_amount(amount.0, currency)),
        PaymentJson {
            set_keys: Some(set),
            ..
        } => format_keys(set),
        PaymentJson { close: true, .. } => "  action  close\n".to_owned(),
        PaymentJson {
            forwarding: Some(rule),
            ..
        } => format!("  forward {}\n", format_forwarding(rule)),
        PaymentJson {
            authorize: Some(terms),
            ..
        } => format!(
            "  hold    {} for {} s\n  payee   {}\n{}",
            format_amount(terms.amount.0, currency),
            terms.duration_s,
            terms.to,
            terms
                .capture_keys
                .as_ref()
                .map(format_keys)
                .unwrap_or_default()
        ),
        PaymentJson {
            capture: Some(capture),
            ..
        } => format!("  capture {}\n", capture.hold_id),
        PaymentJson {
            void: Some(void), ..
        } => format!("  void    {}\n", void.hold_id),
        PaymentJson {
            refund: Some(refund),
            ..
        } => format!("  refund  {}\n", refund.payment_id),
        PaymentJson {
            grant: Some(terms), ..
        } => format!(
            "  grant   {} per {} s\n  key     {}\n  payee   {}\n  expiry  {}\n",
            format_amount(terms.limit.0, currency),
            terms.period_s,
            terms.key,
            terms.to.map_or("any".to_owned(), |payee| payee.to_string()),
            terms.expires_at_ms.map_or("none".to_owned(), format_time)
        ),
        PaymentJson {
            revoke: Some(revoke),
            ..
        } => format!("  revoke  {}\n", revoke.key),
        PaymentJson { freeze: true, .. } => "  action  freeze\n".to_owned(),
        PaymentJson { unfreeze: true, .. } => "  action  unfreeze\n".to_owned(),
        PaymentJson { seize: Some(_), .. } => "  action  seize\n".to_owned(),
        _ => String::new(),
    }
}

fn format_keys(set: &KeySetJson) -> String {
    let lines = String::from_iter(set.keys.iter().map(|key| format!("  key     {key}\n")));
    format!("{lines}  threshold {}\n", set.threshold)
}

/// Describes a forwarding rule, such as `2.5% to rub1...`.
pub fn format_forwarding(rule: &ForwardingJson) -> String {
    let percent = f64::from(rule.share_basis_points) / 100.0;
    format!("{percent}% to {}", rule.to)
}

/// The lines for the sender, the credits and the action of `payment`.
pub fn format_payment(payment: &PaymentJson, currency: Option<&Currency>) -> String {
    let mut text = format!("  from    {}\n", payment.from);
    for transfer in payment.list_credits() {
        let amount = format_amount(transfer.amount.0, currency);
        text += &format!("  to      {}\n  amount  {amount}\n", transfer.to);
    }
    text.extend(payment.grant_id.map(|id| format!("  under   grant {id}\n")));
    text + &format_action(payment, currency)
}

fn format_report(report: &Report, currency: Option<&Currency>) -> String {
    let Report {
        result,
        fee,
        payment,
        is_resent,
        ..
    } = report;
    let mut text = format!("{} {}\n", result.status, result.id);
    text += &format_payment(payment, currency);
    if result.is_debited.is_some() {
        let fee = format_amount(fee.0, currency);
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
    let result = ResultJson::new(&sent.result, &sent.payment.action());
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
    use rubicon_ledger::{PaymentContent, Recipient};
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
            nonce: None,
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
