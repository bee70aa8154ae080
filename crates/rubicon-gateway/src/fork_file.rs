//! Keeps a gateway that has seen a fork halted after its restart.

use std::{fs, io, path::PathBuf, time::Duration};

use parking_lot::Mutex;
use rubicon_api::write_atomically;
use rubicon_client::Verifier;

use crate::GatewayError;

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct ForkFile {
    path: Option<PathBuf>,
    verifier: Verifier,
    /// Whether this process has read or written the file, and not deleted it.
    is_stored: Mutex<bool>,
}

impl ForkFile {
    /// Gives `verifier` the evidence at `path`, if there is any.
    pub fn open(path: Option<PathBuf>, verifier: &Verifier) -> Result<Self, GatewayError> {
        let existing_path = path.as_ref().filter(|path| path.exists());
        if let Some(path) = existing_path {
            let restore = || {
                verifier
                    .restore_fork(&fs::read(path)?)
                    .map_err(io::Error::other)
            };
            restore().map_err(|error| GatewayError::ForkFile(path.clone(), error))?;
        }
        Ok(Self {
            is_stored: Mutex::new(existing_path.is_some()),
            path,
            verifier: verifier.clone(),
        })
    }

    /// Writes the file after a fork, and deletes it after the recovery. Only then does it block.
    pub fn update_file(&self) -> io::Result<()> {
        let mut is_stored = self.is_stored.lock();
        let has_forked = self.verifier.check_fork().is_err();
        if let Some(path) = self.path.as_ref().filter(|_| *is_stored != has_forked) {
            let evidence = self.verifier.encode_fork();
            match &evidence {
                Some(bytes) => write_atomically(path, |file| file.write_all(bytes))?,
                // A file that remains only halts the next run until that learns of the recovery.
                None => drop(fs::remove_file(path)),
            }
            *is_stored = evidence.is_some();
        }
        Ok(())
    }

    /// Retries after a failure, which the readiness check reports.
    pub async fn run_updates(&self) {
        loop {
            let _ = self.update_file();
            tokio::time::sleep(UPDATE_INTERVAL).await;
        }
    }
}
