//! The monetary flags that `rubicon genesis` and `rubicon reconfigure` share.

use rubicon_types::{Address, Currency};

/// A chain's issuer, fee account and currency.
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
}

impl MoneyArguments {
    /// Fails if anyone, or nobody, can sign for the issuer or the fee account.
    pub fn check_addresses(&self) -> anyhow::Result<()> {
        for address in self.issuer.iter().chain(&self.fee_account) {
            rubicon_ledger::check_recipient(address)?;
            rubicon_ledger::check_public_key(address)?;
        }
        Ok(())
    }

    /// The currency of `--currency` and `--decimals`.
    pub fn get_currency(&self) -> Option<Currency> {
        (self.currency.clone().zip(self.decimals))
            .map(|(code, decimals)| Currency { code, decimals })
    }
}
