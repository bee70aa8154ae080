//! Checkpoint files: the one that the user names, and those that processes keep for their next run.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use rubicon_client::{Client, Code, Verifier};
use rubicon_deploy::files;

const EPOCH_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The epochs that the user trusts.
#[derive(clap::Args)]
pub struct CheckpointArguments {
    /// The output of `rubicon checkpoint`, from a source that you trust. Epochs that replaced
    /// validators sign in place of its own are then refused
    #[arg(long, value_name = "FILE", env = "RUBICON_CHECKPOINT")]
    checkpoint: Option<PathBuf>,
}

impl CheckpointArguments {
    /// Adds the checkpoint's epochs to `verifier`, if one is named.
    pub fn apply_checkpoint(&self, verifier: &Verifier) -> Result<()> {
        (self.checkpoint.iter()).try_for_each(|path| trust_file(verifier, path))
    }
}

fn trust_file(verifier: &Verifier, path: &Path) -> Result<()> {
    (verifier.trust_checkpoint(&files::read_json(path)?))
        .with_context(|| path.display().to_string())
}

/// Adds the epochs of the file at `path` to `verifier`, if it exists.
pub fn load_checkpoint(verifier: &Verifier, path: &Path) -> Result<()> {
    match path.exists() {
        true => trust_file(verifier, path),
        false => Ok(()),
    }
}

/// How the epochs of a client differ from its server's. Each text lacks only the remedy at its end.
pub enum EpochMismatch {
    Conflict(String),
    /// The server lacks an epoch, which it may yet learn.
    Missing(String),
}

pub async fn find_mismatch(client: &Client) -> Option<EpochMismatch> {
    let known_epoch = client.get_base_config().epoch;
    match client.compare_epochs().await {
        Ok(epoch) if epoch < known_epoch => Some(EpochMismatch::Missing(format!(
            "the server is in epoch {epoch}, but epoch {known_epoch} of its chain was verified earlier, so its \
             answers may be refused. If the chain's operators confirm that they have abandoned that epoch, as after a drill"
        ))),
        Err(error) if error.code == Code::FailedPrecondition => {
            Some(EpochMismatch::Conflict(format!(
                "{}. Payments that were reported as final may be missing from it. If the chain's operators \
             confirm that they have recovered it from an older backup",
                error.message
            )))
        }
        _ => None,
    }
}

/// Calls `save` after `verifier` has learned of an epoch, and again while that returns false.
pub async fn save_new_epochs(verifier: &Verifier, save: impl Fn() -> bool) -> Infallible {
    let mut saved_epoch = None;
    loop {
        tokio::time::sleep(EPOCH_POLL_INTERVAL).await;
        let epoch = Some(verifier.finality().latest_epoch().number());
        if epoch != saved_epoch && save() {
            saved_epoch = epoch;
        }
    }
}
