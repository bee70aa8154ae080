//! Submits an approved change, and waits until it is in force.

use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, ensure};
use rubicon_client::{Client, MasterState};
use rubicon_types::{ConfigChange, SignedConfigChange};
use tokio::time::{sleep, timeout};

/// For the inclusion in a master block, and again for the adoption by every shard.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
const FALLBACK_DELAY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct WaitArguments {
    /// How long to wait for the members of a new epoch to sync
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    sync_timeout_s: u64,
}

pub async fn submit_change(
    client: &Client,
    signed: &SignedConfigChange,
    wait: &WaitArguments,
) -> Result<()> {
    let revision = signed.change.revision;
    let master_height = timeout(STEP_TIMEOUT, client.commit_config_change(signed))
        .await
        .with_context(|| {
            format!(
                "revision {revision} is not final after {STEP_TIMEOUT:?}; it may still become so"
            )
        })??;
    println!("master block {master_height} includes revision {revision}");
    if signed.change.starts_epoch() {
        return wait_for_epoch(client, &signed.change, master_height, wait).await;
    }
    timeout(STEP_TIMEOUT, client.wait_for_revision(master_height))
        .await
        .with_context(|| {
            format!(
                "a shard has not adopted revision {revision} after {STEP_TIMEOUT:?}; it will once \
                 it makes blocks. See `rubicon status`"
            )
        })?;
    println!("revision {revision} is in force in every shard");
    Ok(())
}

/// `master_height` is that of the block with `change`.
async fn wait_for_epoch(
    client: &Client,
    change: &ConfigChange,
    master_height: u64,
    wait: &WaitArguments,
) -> Result<()> {
    let (epoch, sync_timeout) = (change.next.epoch, Duration::from_secs(wait.sync_timeout_s));
    println!("waiting for the members of epoch {epoch} to sync");
    let decision = client.wait_for_state_condition(|state| {
        state.height >= master_height
            && (state.config.epoch >= epoch || state.revisions.count() > change.revision)
    });
    let state = timeout(sync_timeout, decision).await.with_context(|| {
        format!("epoch {epoch} has not started after {sync_timeout:?}; it will once its members have synced and support its protocol version")
    })?;
    ensure!(
        *state.config == (&change.create_epoch_config(&state.config.to_unrevised_config())).into(),
        "a later change or a recovery has superseded revision {}; see `rubicon status`",
        change.revision
    );
    println!("epoch {epoch} has started");
    timeout(STEP_TIMEOUT, wait_for_release(client, state.height)).await.with_context(|| {
        format!("after {STEP_TIMEOUT:?}, no reachable server shows that every shard has read the messages of the previous epoch; members that leave exit once all have. See `rubicon status`")
    })??;
    println!("epoch {epoch} is in force in every shard; members that left can be switched off");
    Ok(())
}

/// Waits until no shard needs a master block up to `master_height`. The server of `client` may be a
/// collator that exits at exactly that state, so the new epoch's collators are asked too after a delay.
async fn wait_for_release(client: &Client, master_height: u64) -> Result<()> {
    let is_released = |state: &MasterState| state.retain_from_master_height() > master_height;
    let ask_collators = async {
        sleep(FALLBACK_DELAY).await;
        let direct = Client::from_chain_info(client.describe_chain())?;
        (direct.verifier().finality())
            .add_epoch_starts(&client.verifier().finality().list_epoch_starts())?;
        direct.wait_for_state_condition(is_released).await;
        Ok(())
    };
    tokio::select! {
        _ = client.wait_for_state_condition(is_released) => Ok(()),
        outcome = ask_collators => outcome,
    }
}
