//! Account key files: JSON with the Ed25519 seed, readable only by their owner.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rubicon_types::{Address, Hash, SecretKey};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct KeyFile {
    format_version: u32,
    address: Address,
    /// 32 bytes in hexadecimal.
    seed: Hash,
}

/// A key file cannot be read or created.
#[derive(Debug, thiserror::Error)]
#[error("key file {}: {reason}", path.display())]
pub struct KeyFileError {
    path: PathBuf,
    reason: String,
}

/// Durably writes `key` to a new file with mode 0600. Never overwrites a file.
pub fn write_key_file(path: &Path, key: &SecretKey) -> Result<(), KeyFileError> {
    let contents = KeyFile {
        format_version: FORMAT_VERSION,
        address: key.address(),
        seed: Hash(key.to_seed()),
    };
    let write = || -> io::Result<()> {
        let mut file = (File::options().write(true).create_new(true).mode(0o600)).open(path)?;
        let text = serde_json::to_string_pretty(&contents)?;
        // An incomplete file would block every retry.
        (writeln!(file, "{text}").and_then(|()| file.sync_all()))
            .inspect_err(|_| drop(std::fs::remove_file(path)))?;
        crate::sync_parent_directory(path)
    };
    write().map_err(|error| KeyFileError {
        path: path.to_owned(),
        reason: match error.kind() {
            io::ErrorKind::AlreadyExists => "already exists, and is never overwritten".to_owned(),
            _ => error.to_string(),
        },
    })
}

/// Reads a file that [`write_key_file`] wrote.
pub fn read_key_file(path: &Path) -> Result<SecretKey, KeyFileError> {
    let describe = |reason: String| KeyFileError {
        path: path.to_owned(),
        reason,
    };
    let file = File::open(path).map_err(|error| describe(error.to_string()))?;
    let contents: KeyFile = serde_json::from_reader(io::BufReader::new(file))
        .map_err(|error| describe(format!("expected the JSON of `rubicon keygen`: {error}")))?;
    if contents.format_version != FORMAT_VERSION {
        return Err(describe(format!(
            "format_version is {}; expected {FORMAT_VERSION}",
            contents.format_version
        )));
    }
    let key = SecretKey::from_seed(&contents.seed.0);
    match key.address() == contents.address {
        true => Ok(key),
        false => Err(describe("seed does not match address".to_owned())),
    }
}

/// Whether users other than the owner have access to the file at `path`. The group of a file that
/// root owns may read it, since that is how a secret mount gives a key to a service.
pub fn is_key_file_exposed(path: &Path) -> bool {
    path.metadata()
        .is_ok_and(|metadata| is_mode_exposed(metadata.mode(), metadata.uid()))
}

fn is_mode_exposed(mode: u32, owner_id: u32) -> bool {
    mode & if owner_id == 0 { 0o037 } else { 0o077 } != 0
}

#[cfg(test)]
mod tests {
    use super::is_mode_exposed;

    #[test]
    fn only_root_may_share_a_key_with_its_group() {
        for (mode, owner_id, expected) in [
            (0o600, 1000, false),
            (0o440, 0, false),
            (0o440, 1000, true),
            (0o460, 0, true),
            (0o444, 0, true),
        ] {
            assert_eq!(
                is_mode_exposed(mode, owner_id),
                expected,
                "{mode:o} {owner_id}"
            );
        }
    }
}
