//! The money supply in JSON.

use rubicon_ledger::{Account, Issuance};
use rubicon_types::Genesis;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Amount;
use crate::{ClaimedBlock, Client, ClientError};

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
    /// The final block after which these were the totals. A proof file has it beside its claim.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block: Option<ClaimedBlock>,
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
            block: None,
        }
    }
}

impl Client {
    /// The supply, from a proof of the issuer's account, under the age rules of
    /// [`get_account`](Self::get_account).
    pub async fn get_supply(&self) -> Result<SupplyJson, ClientError> {
        let mut issuer = self.fetch_config().await?.money.issuer;
        loop {
            // Without an issuer, any account's block dates the configuration that is read after it.
            let address = issuer.map(|issuer| issuer.address).unwrap_or_default();
            let proved = self.get_account_state::<Account>(&address).await?;
            let previous_issuer = issuer;
            issuer = self.fetch_config().await?.money.issuer;
            if issuer == previous_issuer {
                let account = issuer.and(proved.account).unwrap_or_default();
                return Ok(SupplyJson {
                    block: Some(proved.block),
                    ..SupplyJson::new(self.genesis(), account.issuance())
                });
            }
        }
    }
}
