//! A sender's proved account and the chain's rules, for checking payments before they are signed.

use anyhow::{Context, Result, bail, ensure};
use rubicon_client::{Client, check_delegation};
use rubicon_ledger::{Account, Action, Counter, Denial, Payments, SignedPayment};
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
        Self::fetch_for_action(client, address, &Action::Close).await
    }

    /// Like [`fetch`](Self::fetch), but an account that does not exist is empty if `action` creates it.
    pub async fn fetch_for_action(
        client: &Client,
        address: Address,
        action: &Action,
    ) -> Result<Self> {
        let config = client.fetch_config().await?;
        let proved = client.allow_stale(true).get_account_state(&address).await?;
        let account = (proved
            .account
            .or_else(|| (*action == Action::Freeze).then(Account::default)))
        .with_context(|| {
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

    /// Whether the signers of `payment` are those of its counter.
    pub fn has_valid_signers(&self, payment: &SignedPayment) -> bool {
        let controllers = Payments::new(&self.config).controllers;
        (self.account).check_permission(payment, &controllers, self.chain_time_ms)
            != Err(Denial::WrongSigners)
    }

    /// Fails unless the signers of `payment` may run it.
    pub fn check_signers(&self, payment: &SignedPayment) -> Result<()> {
        check_delegation(&self.account, payment, &self.config, self.chain_time_ms)?;
        if self.has_valid_signers(payment) {
            return Ok(());
        }
        let (threshold, keys) = (self.account.key_set()).map_or((1, vec![self.address]), |set| {
            (set.threshold, set.keys.clone())
        });
        bail!(
            "the signers are not enough of the current keys of {}; expected at least {threshold} of {keys:?}, and no other, or the key of an active grant",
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
        let available = self.account.compute_available(self.chain_time_ms);
        let kind = if available < self.account.balance {
            "available balance"
        } else {
            "balance"
        };
        ensure!(
            cost <= available.into(),
            "{subject} would cost {} with fees, but the {kind} of {} is {}",
            self.format_amount(cost),
            self.address,
            self.format_amount(available)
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
        let takes_held_money = matches!(payment.counter(), Counter::Hold(_) | Counter::Control);
        if takes_held_money || self.account.can_underpay_fee(payment, self.chain_time_ms) {
            return Ok(());
        }
        let amount = payment.sum_debits().unwrap_or(u64::MAX) + payment.get_held_amount();
        self.check_balance("the payment", i128::from(amount) + i128::from(fee))
    }
}
