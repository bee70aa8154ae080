//! The operations on one chain's objects. Names are relative to the chain's prefix.

use std::{
    error::Error,
    io,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, path::Path, prefix::PrefixStore};
use rubicon_types::Hash;

use crate::{ArchiveConfig, ArchiveError, Result, remote::RemoteArchive};

/// One chain's objects. Cloning is cheap.
#[derive(Clone)]
pub struct Archive(pub(crate) Backend);

#[derive(Clone)]
pub(crate) enum Backend {
    Store(Arc<dyn ObjectStore>),
    /// A directory that was unreachable when it was opened. Each operation tries again.
    Deferred(Arc<(ArchiveConfig, Hash, OnceLock<Archive>)>),
    Archivers(Arc<RemoteArchive>),
}

impl Archive {
    /// Opens the archive of the chain `chain_id`. It sends no request, and an unreachable
    /// directory fails only the later operations.
    pub fn open(config: &ArchiveConfig, chain_id: Hash) -> Result<Self> {
        match (config.create_store(), config) {
            (Err(_), ArchiveConfig::Directory(_)) => Ok(Self(Backend::Deferred(Arc::new((
                config.clone(),
                chain_id,
                OnceLock::new(),
            ))))),
            (store, _) => Ok(Self::from_store(store?, chain_id)),
        }
    }

    /// Uses the objects of the chain `chain_id` in `store`.
    pub fn from_store(store: Arc<dyn ObjectStore>, chain_id: Hash) -> Self {
        Self(Backend::Store(Arc::new(PrefixStore::new(
            store,
            chain_id.to_string(),
        ))))
    }

    /// Returns `None` if the object does not exist.
    pub(crate) async fn get_object(&self, name: &str) -> Result<Option<Bytes>> {
        match &self.0 {
            Backend::Store(_) | Backend::Deferred(_) => {
                let store = self.get_store()?;
                let read = async { store.get(&Path::from(name)).await?.bytes().await };
                classify_read(name, read.await)
            }
            Backend::Archivers(remote) => remote.get_object(name).await,
        }
    }

    /// Lists the last name component of each object in `directory`, in ascending order.
    pub(crate) async fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        let mut names = match &self.0 {
            Backend::Store(_) | Backend::Deferred(_) => {
                let listing = self
                    .get_store()?
                    .list_with_delimiter(Some(&Path::from(directory)))
                    .await?;
                let names = listing
                    .objects
                    .iter()
                    .filter_map(|object| object.location.filename());
                names.map(str::to_owned).collect()
            }
            Backend::Archivers(remote) => remote.list_objects(directory).await?,
        };
        names.sort_unstable();
        Ok(names)
    }

    /// Lists the last name component of each directory in `directory`. Archivers do not serve this.
    pub(crate) async fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let path = Path::from(directory);
        let listing = self.get_store()?.list_with_delimiter(Some(&path)).await?;
        let names = listing.common_prefixes.iter().filter_map(Path::filename);
        Ok(names.map(str::to_owned).collect())
    }

    /// Durably creates an object. Returns `false`, and changes nothing, if it exists.
    pub(crate) async fn create_object(&self, name: &str, bytes: Bytes) -> Result<bool> {
        match &self.0 {
            Backend::Store(_) | Backend::Deferred(_) => {
                self.put_object(name, bytes, PutMode::Create).await
            }
            Backend::Archivers(remote) => remote.create_object(name, bytes).await,
        }
    }

    /// Durably creates or replaces an object.
    pub(crate) async fn replace_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.put_object(name, bytes, PutMode::Overwrite)
            .await
            .map(drop)
    }

    pub(crate) fn get_store(&self) -> Result<&dyn ObjectStore> {
        match &self.0 {
            Backend::Store(store) => Ok(&**store),
            Backend::Deferred(deferred) => {
                let (config, chain_id, opened) = &**deferred;
                if let Some(archive) = opened.get() {
                    return archive.get_store();
                }
                let store = config.create_store()?;
                opened
                    .get_or_init(|| Self::from_store(store, *chain_id))
                    .get_store()
            }
            Backend::Archivers(_) => Err(ArchiveError::Unavailable(
                "the configuration has no [archive] table".into(),
            )),
        }
    }

    async fn put_object(&self, name: &str, bytes: Bytes, mode: PutMode) -> Result<bool> {
        let (path, byte_count) = (Path::from(name), bytes.len() as u64);
        // `object_store` reports every status 409 as `AlreadyExists`, also that of a refused overwrite.
        let is_creation = mode == PutMode::Create;
        match self
            .get_store()?
            .put_opts(&path, bytes.into(), mode.into())
            .await
        {
            Ok(_) => {
                metrics::counter!("rubicon_archive_written_bytes_total").increment(byte_count);
                Ok(true)
            }
            Err(object_store::Error::AlreadyExists { .. }) if is_creation => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

/// Separates a missing or damaged object `name` from an outage of the storage.
pub(crate) fn classify_read<T>(name: &str, result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) if is_media_error(&error) => Err(ArchiveError::new_invalid(
            format!("archive object {name}"),
            error,
        )),
        result => Ok(Some(result?)),
    }
}

/// Whether a file system has reported a bad sector or a failed checksum.
fn is_media_error(error: &(dyn Error + 'static)) -> bool {
    // EIO, EBADMSG and EUCLEAN on Linux.
    const ERROR_CODES: [i32; 3] = [5, 74, 117];
    std::iter::successors(Some(error), |&error| error.source())
        .filter_map(|error| error.downcast_ref::<io::Error>()?.raw_os_error())
        .any(|code| ERROR_CODES.contains(&code))
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
        net::TcpListener,
    };

    use super::*;
    use crate::S3Config;

    /// An archive on an S3 server that sends one response to every request without a body.
    async fn open_mock_archive(status: u16, body: &str) -> Archive {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
        let config = ArchiveConfig::S3(S3Config {
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            region: "test".into(),
            bucket: "test".into(),
            credentials_file: file.path().into(),
        });
        let response = format!(
            "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        tokio::spawn(async move {
            while let Ok((mut stream, _)) = listener.accept().await {
                let mut lines = BufReader::new(&mut stream).lines();
                while (lines.next_line().await.unwrap()).is_some_and(|line| !line.is_empty()) {}
                stream.write_all(response.as_bytes()).await.unwrap();
            }
        });
        Archive::open(&config, Hash::ZERO).unwrap()
    }

    #[tokio::test]
    async fn successful_response_without_a_listing_is_an_error() {
        for body in [
            "<!DOCTYPE html><html><body>Sign in</body></html>",
            "<Error/>",
        ] {
            let archive = open_mock_archive(200, body).await;
            for result in [
                archive.list_objects("a").await,
                archive.list_directories("a").await,
            ] {
                assert!(
                    matches!(result, Err(ArchiveError::Unavailable(_))),
                    "{result:?}"
                );
            }
        }
        let body = "<?xml version='1.0'?>\n<ListBucketResult xmlns='urn:s3'></ListBucketResult>";
        let archive = open_mock_archive(200, body).await;
        assert_eq!(archive.list_objects("a").await, Ok(Vec::new()));
    }

    #[test]
    fn bad_sector_is_damage_and_other_read_errors_are_outages() {
        let classify_code = |code| {
            let source = io::Error::from_raw_os_error(code).into();
            classify_read::<()>(
                "name",
                Err(object_store::Error::Generic {
                    store: "test",
                    source,
                }),
            )
        };
        assert!(matches!(
            classify_code(5),
            Err(ArchiveError::Invalid { .. })
        ));
        assert!(matches!(
            classify_code(13),
            Err(ArchiveError::Unavailable(_))
        ));
    }

    #[tokio::test]
    async fn refused_overwrite_is_an_error() {
        let archive = open_mock_archive(409, "<Error><Code>OperationAborted</Code></Error>").await;
        let result = archive.replace_object("a", Bytes::new()).await;
        assert!(
            matches!(result, Err(ArchiveError::Unavailable(_))),
            "{result:?}"
        );
    }
}
