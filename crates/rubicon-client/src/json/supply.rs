//! The money supply in JSON.

use rubicon_ledger::{Account, Issuance};
use rubicon_types::Genesis;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Amount;
use crate::{Client, ClientError};

/// All money of the chain: balances, amounts in flight and uncollected fees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SupplyJson {
    /// `genesis_supply + minted - burned`.
    pub supply: Amount,
    /// The sum of the opening balances.
    pub genesis_supply: Amount,
    /// The sum of all mints, as a decimal string. It can exceed 64 bits.
    pub minted: String,
    /// The sum of all burns, likewise.
    pub burned: String,
}

impl SupplyJson {
    /// The supply of the chain with `genesis`, whose issuer has the totals `issuance`.
    pub(crate) fn new(genesis: &Genesis, issuance: Issuance) -> Self {
        let genesis_supply = genesis.sum_supply().unwrap_or(u64::MAX);
        Self {
            supply: Amount(issuance.compute_supply(genesis_supply).unwrap_or(u64::MAX)),
            genesis_supply: Amount(genesis_supply),
            minted: issuance.minted.to_string(),
            burned: issuance.burned.to_string(),
        }
    }
}

impl Client {
    /// The supply, from a proof of the issuer's account.
    pub async fn get_supply(&self) -> Result<SupplyJson, ClientError> {
        let mut issuance = Issuance::default();
        if let Some(issuer) = self.fetch_config().await?.money.issuer {
            let account = self.get_account(&issuer.address).await?;
            if account.exists {
                issuance = Account::from_bytes(&account.account)?.issuance();
            }
        }
        Ok(SupplyJson::new(self.genesis(), issuance))
    }
}
