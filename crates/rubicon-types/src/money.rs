//! Who issues a chain's money, who receives its fees, and what its unit is.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, ConfigError};

const MAX_DECIMALS: u8 = 18;

/// The monetary part of an [`EpochConfig`](crate::EpochConfig).
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct MoneyConfig {
    /// Without one, the supply is fixed. Once set, it never changes; the account replaces its keys.
    pub issuer: Option<Issuer>,
    /// The account to which the shards' fee pools pay out. Without one, fees stay in the pools.
    pub fee_account: Option<Address>,
    /// Once set, it never changes.
    pub currency: Option<Currency>,
}

/// The account that mints and burns.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Issuer {
    /// The account.
    pub address: Address,
    /// Must equal [`Genesis::sum_supply`](crate::Genesis::sum_supply). It limits mints.
    #[serde(with = "crate::exact_u64")]
    pub genesis_supply: u64,
}

/// The unit in which people write amounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Currency {
    /// 3 to 12 uppercase ASCII letters.
    pub code: String,
    /// One currency unit is `10^decimals` smallest units. At most 18.
    pub decimals: u8,
}

/// Formats `amount` smallest units for people: `15.00 EUR`, or `1500` on a chain without a currency.
pub fn format_amount(amount: impl Into<i128>, currency: Option<&Currency>) -> String {
    let amount: i128 = amount.into();
    let Some(Currency { code, decimals }) = currency else {
        return amount.to_string();
    };
    let decimals = usize::from(*decimals);
    let digits = format!("{:01$}", amount.unsigned_abs(), decimals + 1);
    let (whole, fraction) = digits.split_at(digits.len() - decimals);
    let sign = if amount < 0 { "-" } else { "" };
    let decimal_mark = if decimals > 0 { "." } else { "" };
    format!("{sign}{whole}{decimal_mark}{fraction} {code}")
}

impl MoneyConfig {
    /// Whether no field is set.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Checks the currency's code and decimals.
    pub fn validate(&self) -> Result<(), ConfigError> {
        match &self.currency {
            Some(Currency { code, decimals })
                if !(3..=12).contains(&code.len())
                    || !code.bytes().all(|byte| byte.is_ascii_uppercase())
                    || *decimals > MAX_DECIMALS =>
            {
                Err(ConfigError(format!(
                    "currency is {code:?} with {decimals} decimals; expected 3 to 12 uppercase letters and at most {MAX_DECIMALS} decimals"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Checks that this may follow `previous`. The issuer's account holds the supply's counters,
    /// so a second issuer could overflow a balance.
    pub(crate) fn validate_change(&self, previous: &Self) -> Result<(), ConfigError> {
        if (previous.issuer.is_some() && self.issuer != previous.issuer)
            || (previous.currency.is_some() && self.currency != previous.currency)
        {
            return Err(ConfigError(
                "money.issuer and money.currency cannot change once they are set".into(),
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amount_is_formatted_with_every_decimal_and_the_code() {
        for (amount, code, decimals, expected) in [
            (150_000, "EUR", 2, "1500.00 EUR"),
            (0, "EUR", 2, "0.00 EUR"),
            (-5, "EUR", 2, "-0.05 EUR"),
            (750, "KWD", 3, "0.750 KWD"),
            (1500, "JPY", 0, "1500 JPY"),
            (i128::from(u64::MAX), "ETH", 18, "18.446744073709551615 ETH"),
        ] {
            let currency = Currency {
                code: code.into(),
                decimals,
            };
            assert_eq!(format_amount(amount, Some(&currency)), expected);
        }
        assert_eq!(format_amount(1500_u64, None), "1500");
    }

    #[test]
    fn issuer_and_currency_can_be_set_only_once() {
        let create_config = |issuer_byte, decimals, fee_byte| MoneyConfig {
            issuer: Some(Issuer {
                address: Address([issuer_byte; 32]),
                genesis_supply: 5,
            }),
            fee_account: Some(Address([fee_byte; 32])),
            currency: Some(Currency {
                code: "USD".into(),
                decimals,
            }),
        };
        let (empty, first) = (MoneyConfig::default(), create_config(1, 2, 1));
        first.validate_change(&empty).unwrap();
        create_config(1, 2, 9).validate_change(&first).unwrap();
        for changed in [empty, create_config(9, 2, 1), create_config(1, 9, 1)] {
            changed.validate().unwrap();
            changed.validate_change(&first).unwrap_err();
        }
        create_config(1, 19, 1).validate().unwrap_err();
    }
}
