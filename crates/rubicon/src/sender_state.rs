//! A sender's proved account and the chain's rules, for checking payments before they are signed.

use anyhow::{Context, Result, bail, ensure};
use rubicon_client::Client;
use rubicon_ledger::{Account, Action, Payments, SignedPayment};
use rubicon_types::{Address, EpochConfig, StartReason, format_amount};

use crate::journal::RecoveryEpoch;

/// A sender after one final block.
pub struct SenderState {
    pub address: Address,
    pub account: Account,
    pub chain_time_ms: u64,
    pub config: EpochConfig,
}

/// The epochs of the recoveries that `client` has verified, oldest first.
pub fn list_recovery_epochs(client: &Client) -> Vec<RecoveryEpoch> {
    (client.verifier().finality().list_epoch_starts().iter())
        .filter(|approved| approved.start.reason == StartReason::Recovery)
        .map(|approved| RecoveryEpoch {
            epoch: approved.start.config.epoch,
            epoch_id: Some(approved.start.hash()),
        })
        .collect()
}

impl SenderState {
    pub async fn fetch(client: &Client, address: Address) -> Result<Self> {
        let config = client.fetch_config().await?;
        let proved = client.allow_stale(true).get_account_state(&address).await?;
        let account = proved.account.with_context(|| {
            format!("account {address} does not exist; it must receive a payment first")
        })?;
        Ok(Self {
            address,
            account,
            chain_time_ms: proved.block.chain_time_ms,
            config,
        })
    }

    pub fn format_amount(&self, amount: impl Into<i128>) -> String {
        format_amount(amount, self.config.money.currency.as_ref())
    }

    /// Fails unless the signers of `payment` are authorized.
    pub fn check_signers(&self, payment: &SignedPayment) -> Result<()> {
        if self.account.authorizes_payment(payment) {
            return Ok(());
        }
        let (threshold, keys) = (self.account.key_set()).map_or((1, vec![self.address]), |set| {
            (set.threshold, set.keys.clone())
        });
        bail!(
            "the signers are not enough of the current keys of {}; expected at least {threshold} of {keys:?}, and no other",
            self.address
        )
    }

    pub fn check_fee(&self, fee: u64, max_fee: u64) -> Result<()> {
        ensure!(
            fee <= max_fee,
            "the fee is {}, above the maximum of {}. To accept it, add --max-fee {fee}",
            self.format_amount(fee),
            self.format_amount(max_fee)
        );
        Ok(())
    }

    /// Fails if the balance is below `cost`, which is that of `subject`.
    pub fn check_balance(&self, subject: &str, cost: i128) -> Result<()> {
        ensure!(
            cost <= self.account.balance.into(),
            "{subject} would cost {} with fees, but the balance of {} is {}",
            self.format_amount(cost),
            self.address,
            self.format_amount(self.account.balance)
        );
        Ok(())
    }

    pub fn check_lifetime(&self, lifetime_ms: u64) -> Result<()> {
        let max_lifetime_ms = self.config.max_payment_lifetime_ms;
        ensure!(
            lifetime_ms <= max_lifetime_ms,
            "--lifetime-s is {}; the chain's limit is {}",
            lifetime_ms / 1000,
            max_lifetime_ms / 1000
        );
        Ok(())
    }

    pub fn compute_fee(&self, payment: &SignedPayment) -> u64 {
        (Payments::new(&self.config).compute_fee(payment)).unwrap_or(u64::MAX)
    }

    /// Fails if the chain would refuse `payment` in this state, or execute it as `failed`.
    /// Its signatures, its expiry and a gap before its sequence number are not checked.
    pub fn check_payment(&self, payment: &SignedPayment) -> Result<()> {
        payment.check_rules()?;
        payment.action().check_public_keys()?;
        self.check_signers(payment)?;
        let next_sequence = self.account.get_next_sequence(payment);
        ensure!(
            payment.sequence() >= next_sequence,
            "sequence number {} is already used, so a payment that was prepared with it may be paid; the next is {next_sequence}",
            payment.sequence()
        );
        if payment.changes_supply() {
            let issuer = (self
                .config
                .money
                .issuer
                .filter(|issuer| issuer.address == self.address))
            .with_context(|| {
                format!(
                    "{} is not the issuer, and may not mint or burn",
                    self.address
                )
            })?;
            if let Action::Mint(recipient) = payment.action() {
                let mut issuance = self.account.issuance();
                issuance.minted += u128::from(recipient.amount);
                (issuance.compute_supply(issuer.genesis_supply))
                    .context("the supply would reach 2^64 smallest units")?;
            }
        }
        let fee = self.compute_fee(payment);
        self.check_fee(fee, payment.max_fee().unwrap_or(fee))?;
        if self.account.can_underpay_fee(payment) {
            return Ok(());
        }
        let amount = payment.sum_debits().unwrap_or(u64::MAX);
        self.check_balance("the payment", i128::from(amount) + i128::from(fee))
    }
}
