//! Remembers the chain that each API address served first, as SSH does with host keys.

use std::{
    fs,
    io::{ErrorKind, Write},
    path::PathBuf,
};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use rubicon_types::Hash;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use url::{Host, Url};

use crate::state_directory::StateDirectory;

const SUBDIRECTORY: &str = "known_chains";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct PinFile {
    format_version: u32,
    chain_id: Hash,
}

/// The pin of one API address, which may not exist yet.
pub struct ChainPin<'a> {
    directory: &'a StateDirectory,
    /// The host and port.
    file_name: String,
    is_loopback: bool,
}

impl<'a> ChainPin<'a> {
    /// Locates the pin of the API at `url`.
    pub fn new(directory: &'a StateDirectory, url: &str) -> Result<Self> {
        let url = Url::parse(url).with_context(|| format!("invalid API URL {url:?}"))?;
        let (host, port) = (url.host().zip(url.port_or_known_default()))
            .with_context(|| format!("the API URL {url} has no host and port"))?;
        Ok(Self {
            directory,
            file_name: format!("{host}_{port}.json"),
            is_loopback: match host {
                Host::Domain(name) => name == "localhost",
                Host::Ipv4(address) => address.is_loopback(),
                Host::Ipv6(address) => address.is_loopback(),
            },
        })
    }

    /// Fails if the address is pinned to another chain than `chain_id`.
    pub fn check_chain(&self, chain_id: &Hash) -> Result<()> {
        if let Some((path, pinned_id)) = self.read_pin()? {
            ensure!(
                pinned_id == *chain_id,
                "the server's chain_id is {chain_id}, but this address is pinned to {pinned_id}. If \
                 the chain's operators confirm the change, delete {}",
                path.display()
            );
        }
        Ok(())
    }

    /// Pins `chain_id`, unless the address has a pin or is a loopback address, where chains come
    /// and go. Without a writable state directory it only warns.
    pub fn pin_first_chain(&self, chain_id: &Hash) -> Result<()> {
        if !self.is_loopback && self.read_pin()?.is_none() {
            match self.write_pin(chain_id) {
                Ok(path) => eprintln!("note: pinned the chain {chain_id} in {}", path.display()),
                Err(error) => eprintln!("warning: cannot pin the chain {chain_id}: {error:#}"),
            }
        }
        Ok(())
    }

    /// The file that keeps the known epochs of the chain `chain_id`. A loopback address has none.
    pub fn locate_checkpoint(&self, chain_id: &Hash) -> Option<PathBuf> {
        let directory = self.directory.get_subdirectory(SUBDIRECTORY).ok()?;
        (!self.is_loopback).then(|| directory.join(format!("checkpoint_{chain_id}.json")))
    }

    fn read_pin(&self) -> Result<Option<(PathBuf, Hash)>> {
        let Ok(directory) = self.directory.get_subdirectory(SUBDIRECTORY) else {
            return Ok(None);
        };
        let path = directory.join(&self.file_name);
        let read_file = || {
            let bytes = match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                outcome => outcome?,
            };
            let PinFile {
                format_version,
                chain_id,
            } = serde_json::from_slice(&bytes)?;
            ensure!(
                format_version == FORMAT_VERSION,
                "format_version is {format_version}; expected {FORMAT_VERSION}"
            );
            Ok(Some((path.clone(), chain_id)))
        };
        read_file().with_context(|| format!("cannot read the pin {}", path.display()))
    }

    /// Of two concurrent first uses, one writes the file.
    fn write_pin(&self, chain_id: &Hash) -> Result<PathBuf> {
        let directory = self.directory.create_subdirectory(SUBDIRECTORY)?;
        let (mut file, path) = (
            NamedTempFile::new_in(&directory)?,
            directory.join(&self.file_name),
        );
        let pin = PinFile {
            format_version: FORMAT_VERSION,
            chain_id: *chain_id,
        };
        writeln!(file, "{}", serde_json::to_string(&pin)?)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path)?;
        rubicon_api::sync_parent_directory(&path)?;
        Ok(path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn use_chain(directory: &StateDirectory, url: &str, id_byte: u8) -> Result<()> {
        let (pin, chain_id) = (ChainPin::new(directory, url)?, Hash([id_byte; 32]));
        pin.pin_first_chain(&chain_id)?;
        pin.check_chain(&chain_id)
    }

    #[test]
    fn first_chain_of_a_remote_address_is_pinned_until_its_file_is_deleted() {
        let root = tempfile::tempdir().unwrap();
        let directory = StateDirectory::new(Some(root.path().into()));
        use_chain(&directory, "https://pay.example", 1).unwrap();
        use_chain(&directory, "https://pay.example:7700", 2).unwrap();
        use_chain(&directory, "https://pay.example", 1).unwrap();
        let error = use_chain(&directory, "https://PAY.example:443/", 2).unwrap_err();
        let path = root.path().join("known_chains/pay.example_443.json");
        for part in ["01".repeat(32), "02".repeat(32), path.display().to_string()] {
            assert!(error.to_string().contains(&part), "{error}");
        }
        fs::write(&path, "").unwrap();
        assert!(use_chain(&directory, "https://pay.example", 1).is_err());
        fs::remove_file(path).unwrap();
        use_chain(&directory, "https://pay.example", 2).unwrap();
    }

    #[test]
    fn loopback_addresses_are_not_pinned() {
        let root = tempfile::tempdir().unwrap();
        let directory = StateDirectory::new(Some(root.path().into()));
        for url in [
            "http://127.0.0.2:7700",
            "http://localhost",
            "http://[::1]:1",
        ] {
            use_chain(&directory, url, 1).unwrap();
            use_chain(&directory, url, 2).unwrap();
        }
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);
    }
}
