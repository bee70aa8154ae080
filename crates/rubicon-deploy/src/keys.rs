//! The processes' keys. A validator's key is that of its first verifier, `verifier-N-0`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use rubicon_api::{read_key_file, write_key_file};
use rubicon_master::derive_validator_keys;
use rubicon_types::{Hash, SecretKey, ValidatorKeys};

use crate::files;

/// Where a new deployment's keys come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeySource {
    /// Derived from the seed, so anyone can derive them. The chain is a test chain.
    Seed,
    /// Generated from the operating system's randomness and written to the output.
    Random,
    /// A directory with one `NAME.json` per process, as [`create_node_key`] returns it. The
    /// operators keep the secrets.
    PublicKeyDirectory(PathBuf),
}

/// One process's public keys, and its secret if the generator has it.
pub(crate) struct NodeKey {
    pub public: ValidatorKeys,
    pub secret: Option<SecretKey>,
}

impl KeySource {
    /// With `can_generate`, a process that a directory of public keys lacks gets a new key.
    pub(crate) fn obtain_key(&self, seed: u64, name: &str, can_generate: bool) -> Result<NodeKey> {
        let get_path = |directory: &Path| directory.join(format!("{name}.json"));
        let secret = match self {
            Self::Seed => {
                SecretKey::from_seed(&Hash::of_value("rubicon/test-node", &(seed, name)).0)
            }
            Self::Random => SecretKey::generate(),
            Self::PublicKeyDirectory(directory)
                if can_generate && !get_path(directory).exists() =>
            {
                SecretKey::generate()
            }
            Self::PublicKeyDirectory(directory) => {
                let public = files::read_json(&get_path(directory))?;
                return Ok(NodeKey {
                    public,
                    secret: None,
                });
            }
        };
        Ok(NodeKey {
            public: derive_validator_keys(&secret),
            secret: Some(secret),
        })
    }
}

/// Creates a process's key file at `path`, and returns the public keys for the genesis.
pub fn create_node_key(path: &Path) -> Result<ValidatorKeys> {
    let key = SecretKey::generate();
    store_key(path, &key)?;
    Ok(derive_validator_keys(&key))
}

/// Writes `key` unless the file already holds it. Never overwrites another key.
pub(crate) fn store_key(path: &Path, key: &SecretKey) -> Result<()> {
    if !read_key_file(path).is_ok_and(|stored| stored.public_key() == key.public_key()) {
        files::create_directory(files::get_parent(path))?;
        write_key_file(path, key)?;
    }
    Ok(())
}
