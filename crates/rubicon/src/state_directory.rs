//! The directory in which the client commands record what they have sent.

use std::{fs::DirBuilder, os::unix::fs::DirBuilderExt, path::PathBuf};

use anyhow::{Context, Result};

/// Where sent payments and paid batches are recorded.
#[derive(clap::Args)]
pub struct StateDirectory {
    /// Where sent payments and paid batches are recorded [default: ~/.local/state/rubicon]
    #[arg(long, value_name = "DIR", env = "RUBICON_STATE_DIR")]
    state_dir: Option<PathBuf>,
}

impl StateDirectory {
    /// The path of the subdirectory `name`, which may not exist.
    pub fn get_subdirectory(&self, name: &str) -> Result<PathBuf> {
        let root = (self.state_dir.clone())
            .or_else(|| Some(dirs::state_dir()?.join("rubicon")))
            .context("the user has no home directory; set --state-dir")?;
        Ok(root.join(name))
    }

    /// Creates the subdirectory `name`, for this user only, if it is missing.
    pub fn create_subdirectory(&self, name: &str) -> Result<PathBuf> {
        let path = self.get_subdirectory(name)?;
        (DirBuilder::new().recursive(true).mode(0o700).create(&path))
            .with_context(|| format!("cannot create {}; set --state-dir", path.display()))?;
        Ok(path)
    }
}
