//! The directory of a local cluster.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use rubicon_deploy::Deployment;

/// Marks a directory whose chain a later bench may replace.
const MARKER_FILE: &str = "created_by_bench";
/// Holds the copies that `rollback_disk` faults restore.
const ROLLBACK_DIRECTORY: &str = "rollback";

/// A directory for one run. A temporary one is removed when this process ends, however it ends.
pub(crate) struct RunDirectory {
    pub path: PathBuf,
    /// Removes the directory once its standard input closes, which SIGKILL and aborts cause too.
    remover: Option<Child>,
}

impl RunDirectory {
    pub fn create_temporary() -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("rubicon-bench-").tempdir();
        let directory =
            directory.context("cannot create a temporary directory; pass --data-dir")?;
        // A server that is still dying can create a file during the first attempt.
        let script = r#"read -r _; rm -rf -- "$0" || { sleep 1; rm -rf -- "$0"; }"#;
        let remover = (Command::new("sh")
            .args(["-c", script])
            .arg(directory.path()))
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .process_group(0)
        .spawn()
        .context("cannot start sh, which removes the temporary directory")?;
        Ok(Self {
            path: directory.keep(),
            remover: Some(remover),
        })
    }

    /// Uses `path`, and leaves it in place. Removes the stopped chain of an earlier bench, and no other.
    pub fn open(path: &Path) -> Result<Self> {
        let prepare = || -> Result<()> {
            fs::create_dir_all(path)?;
            if path.join(MARKER_FILE).exists() {
                remove_chain(path)?;
            }
            anyhow::ensure!(
                !Deployment::exists(path),
                "it holds a chain that no bench created"
            );
            Ok(fs::write(path.join(MARKER_FILE), "")?)
        };
        prepare().with_context(|| format!("cannot use --data-dir {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            remover: None,
        })
    }

    pub fn get_rollback_path(&self, fault_index: usize) -> PathBuf {
        self.path
            .join(ROLLBACK_DIRECTORY)
            .join(fault_index.to_string())
    }
}

fn remove_chain(path: &Path) -> Result<()> {
    let lock = File::create(path.join("lock"))?;
    lock.try_lock().context("a cluster is running in it")?;
    for name in ["genesis.json", "genesis_state", "nodes", ROLLBACK_DIRECTORY] {
        match path.join(name) {
            entry if entry.is_dir() => fs::remove_dir_all(entry)?,
            entry if entry.exists() => fs::remove_file(entry)?,
            _ => {}
        }
    }
    Ok(())
}

impl Drop for RunDirectory {
    fn drop(&mut self) {
        if let Some(remover) = &mut self.remover {
            // Waiting closes the standard input first.
            let _ = remover.wait();
        }
    }
}
