//! Keeps the payments of different commands distinct on a chain that has no `nonce` yet.
//!
//! Before protocol version 4, two commands can choose the same sequence number, action and reference. With the same expiry too,
//! they would sign one payment, and both report it as their own. So each signing first claims its
//! expiry, which then belongs to no other command of that sender and state directory.

use std::{fs::File, io, path::PathBuf};

use anyhow::{Context, Result};
use rubicon_types::Address;

use crate::state_directory::StateDirectory;

const SUBDIRECTORY: &str = "expiries";

/// The claims of one sender. Each is an empty file.
pub struct ExpiryClaims {
    directory: PathBuf,
}

impl ExpiryClaims {
    /// Opens or creates the claims of `sender`.
    pub fn open(directory: &StateDirectory, sender: &Address) -> Result<Self> {
        let directory = directory.create_subdirectory(&format!("{SUBDIRECTORY}/{sender}"))?;
        Ok(Self { directory })
    }

    /// Durably claims `expires_at_ms`. Returns `false` if it is already claimed.
    pub fn try_claim(&self, expires_at_ms: u64) -> Result<bool> {
        let path = self.directory.join(expires_at_ms.to_string());
        match File::create_new(&path).and_then(|_| rubicon_api::sync_parent_directory(&path)) {
            Ok(()) => Ok(true),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
            Err(error) => Err(error).with_context(|| format!("cannot create {}", path.display())),
        }
    }

    /// Claims and returns the latest free expiry up to `max_expires_at_ms`.
    pub fn claim_latest(&self, max_expires_at_ms: u64) -> Result<u64> {
        let mut expires_at_ms = max_expires_at_ms;
        while !self.try_claim(expires_at_ms)? {
            expires_at_ms -= 1;
        }
        Ok(expires_at_ms)
    }
}
