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

/// Describes a conflict between the epochs of `client` and of its server. The caller appends the remedy.
pub async fn find_conflict(client: &Client) -> Option<String> {
    let error = client.compare_epochs().await.err()?;
    (error.code == Code::FailedPrecondition).then(|| {
        format!(
            "{}. Payments that were reported as final may be missing from it. If the chain's operators \
             confirm that they have recovered it from an older backup",
            error.message
        )
    })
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
