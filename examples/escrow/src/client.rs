//! What a client of the escrow chain adds to the SDK.

use std::time::Duration;

use anyhow::{Context, Result};
use rubicon_client::{Address, Client, EncodedExternal, READ_TIMEOUT, SecretKey, get_unix_time_ms};
use tokio::time::{sleep, timeout};

use crate::{Account, Action, Content};

const LIFETIME_MS: u64 = 60_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Signs `action` for [`Client::submit_external`].
pub fn sign_action(
    client: &Client,
    key: &SecretKey,
    sequence: u64,
    action: Action,
) -> EncodedExternal {
    let sender = key.address();
    let content = Content {
        sender,
        sequence,
        expires_at_ms: get_unix_time_ms() + LIFETIME_MS,
        action,
    };
    let message = content.sign(client.chain_id(), key);
    EncodedExternal {
        id: message.id,
        sender,
        sequence,
        bytes: message.bytes,
    }
}

/// Waits until the proved balance of `address` is `expected`.
pub async fn wait_for_balance(client: &Client, address: &Address, expected: u64) -> Result<()> {
    let poll = async {
        loop {
            let proved = client.get_account_state::<Account>(address).await?;
            if proved
                .account
                .is_some_and(|account| account.balance == expected)
            {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    (timeout(READ_TIMEOUT, poll).await)
        .with_context(|| format!("the balance of {address} is not {expected}"))?
}
