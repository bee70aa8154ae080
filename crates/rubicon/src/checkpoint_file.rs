//! Checkpoint files: the one that the user names, and those that processes keep for their next run.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rubicon_client::Verifier;
use rubicon_deploy::files;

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
