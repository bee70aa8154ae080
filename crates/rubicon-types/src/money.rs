//! Who issues a chain's money, who receives its fees, and what its unit is.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Address, ConfigError};

const MAX_DECIMALS: u8 = 18;

/// The monetary part of an [`EpochConfig`](crate::EpochConfig).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MoneyConfig {
    /// Without one, the supply is fixed. Once set, it never changes; the account replaces its keys.
    pub issuer: Option<Issuer>,
    /// The account to which the shards' fee pools pay out. Without one, fees stay in the pools.
    pub fee_account: Option<Address>,
    /// Once set, it never changes.
    pub currency: Option<Currency>,
    /// Without them, nobody can freeze, unfreeze or seize.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub controllers: Option<ControllerKeys>,
}

/// The bits of the first byte. Without controllers, it is Borsh's tag of `issuer`, as before protocol version 5.
const HAS_ISSUER: u8 = 1;
const HAS_CONTROLLERS: u8 = 2;

impl BorshSerialize for MoneyConfig {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = (u8::from(self.issuer.is_some()) * HAS_ISSUER)
            | (u8::from(self.controllers.is_some()) * HAS_CONTROLLERS);
        writer.write_all(&[flags])?;
        (self.issuer.iter()).try_for_each(|issuer| borsh::to_writer(&mut *writer, issuer))?;
        borsh::to_writer(&mut *writer, &(self.fee_account, &self.currency))?;
        (self.controllers.iter()).try_for_each(|keys| borsh::to_writer(&mut *writer, keys))
    }
}

impl BorshDeserialize for MoneyConfig {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let flags = u8::deserialize_reader(reader)?;
        if flags > HAS_ISSUER | HAS_CONTROLLERS {
            let message = format!("the monetary configuration has the unknown flags {flags}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self {
            issuer: ((flags & HAS_ISSUER != 0).then(|| Issuer::deserialize_reader(reader)))
                .transpose()?,
            fee_account: BorshDeserialize::deserialize_reader(reader)?,
            currency: BorshDeserialize::deserialize_reader(reader)?,
            controllers: ((flags & HAS_CONTROLLERS != 0)
                .then(|| ControllerKeys::deserialize_reader(reader)))
            .transpose()?,
        })
    }
}

/// Any `threshold` of `keys` can freeze and unfreeze any account, and seize from a frozen one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ControllerKeys {
    /// From 1 to the number of keys.
    pub threshold: u8,
    /// 1 to [`MAX_COUNT`](Self::MAX_COUNT) public keys, strictly ascending.
    pub keys: Vec<Address>,
}

impl ControllerKeys {
    /// The maximum number of keys.
    pub const MAX_COUNT: usize = 8;

    fn validate(&self) -> Result<(), ConfigError> {
        let (threshold, count, max_count) = (self.threshold, self.keys.len(), Self::MAX_COUNT);
        if count > max_count || !(1..=count).contains(&threshold.into()) {
            return Err(ConfigError(format!(
                "money.controllers has {count} keys and the threshold {threshold}; expected 1 to {max_count} keys, and a threshold from 1 to their number"
            )));
        }
        (self.keys.is_sorted_by(|left, right| left < right))
            .then_some(())
            .ok_or_else(|| {
                ConfigError("money.controllers.keys must be distinct, and in ascending order of their bytes".into())
            })
    }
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

    /// Checks the controllers, and the currency's code and decimals.
    pub fn validate(&self) -> Result<(), ConfigError> {
        (self.controllers.iter()).try_for_each(ControllerKeys::validate)?;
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
    fn controllers_are_validated_and_leave_other_encodings_unchanged() {
        let mut config = MoneyConfig {
            fee_account: Some(Address([1; 32])),
            ..MoneyConfig::default()
        };
        let old_fields = (config.issuer, config.fee_account, &config.currency);
        assert_eq!(crate::encode(&config), crate::encode(&old_fields));
        for (threshold, key_bytes, is_valid) in [
            (2, &[1, 2][..], true),
            (0, &[1], false),
            (2, &[1], false),
            (2, &[1, 1], false),
            (1, &[1, 2, 3, 4, 5, 6, 7, 8, 9], false),
        ] {
            let keys = key_bytes.iter().map(|&byte| Address([byte; 32])).collect();
            config.controllers = Some(ControllerKeys { threshold, keys });
            assert_eq!(config.validate().is_ok(), is_valid, "{config:?}");
            assert_eq!(crate::decode(&crate::encode(&config)), Ok(config.clone()));
        }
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
            controllers: None,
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
