//! The monetary flags that `rubicon genesis` and `rubicon reconfigure` share.

use anyhow::Context;
use rubicon_types::{Address, ControllerKeys, Currency};

/// A chain's issuer, fee account, currency and controllers.
#[derive(clap::Args, Default, PartialEq)]
pub struct MoneyArguments {
    /// The account that mints and burns. It can be set only once. Without one, the supply is fixed
    #[arg(long, value_name = "ADDRESS")]
    pub issuer: Option<Address>,
    /// The account that receives the fees. In a genesis, it defaults to the issuer
    #[arg(long, value_name = "ADDRESS")]
    pub fee_account: Option<Address>,
    /// The currency's code, such as USD. It can be set only once
    #[arg(long, value_name = "CODE", requires = "decimals")]
    currency: Option<String>,
    /// The digits after the currency's decimal point: 2 if the smallest unit is a cent
    #[arg(long, value_name = "N", requires = "currency")]
    decimals: Option<u8>,
    /// The 1 to 8 keys that may freeze any account, and seize from a frozen one. Without them, nobody can
    #[arg(long = "controller", value_name = "ADDRESS", num_args = 1..)]
    controllers: Vec<Address>,
    /// How many of the controllers must sign an order. It is required for several
    #[arg(long, value_name = "N", requires = "controllers")]
    controller_threshold: Option<u8>,
}

impl MoneyArguments {
    /// Fails if anyone, or nobody, can sign for the issuer, the fee account or a controller.
    pub fn check_addresses(&self) -> anyhow::Result<()> {
        for address in self
            .issuer
            .iter()
            .chain(&self.fee_account)
            .chain(&self.controllers)
        {
            rubicon_ledger::check_recipient(address)?;
            rubicon_ledger::check_public_key(address)?;
        }
        Ok(())
    }

    /// The keys of `--controller` and `--controller-threshold`.
    pub fn get_controllers(&self) -> anyhow::Result<Option<ControllerKeys>> {
        let mut keys = self.controllers.clone();
        keys.sort_unstable();
        let threshold = match keys.len() {
            0 => return Ok(None),
            1 => self.controller_threshold.unwrap_or(1),
            count => (self.controller_threshold).with_context(|| {
                format!("--controller has {count} keys; add --controller-threshold")
            })?,
        };
        Ok(Some(ControllerKeys { threshold, keys }))
    }

    /// The currency of `--currency` and `--decimals`.
    pub fn get_currency(&self) -> Option<Currency> {
        (self.currency.clone().zip(self.decimals))
            .map(|(code, decimals)| Currency { code, decimals })
    }
}
