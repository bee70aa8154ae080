//! Access to the archive through the archivers, for an indexer that cannot open it, or an archiver of another copy.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::{GetOptions, ObjectStoreExt, path::Path};
use rubicon_network::{Channel, Network};
use rubicon_types::{NodeId, Role, Topology, decode, encode};

use crate::{
    Archive, ArchiveError, Result, legacy::IMPORT_EPOCH, object::MAX_OBJECT_BYTES,
    storage::classify_read, stream::format_epoch_directory,
};

const CHUNK_BYTES: u64 = 8 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CONCURRENT_REQUESTS: usize = 8;

/// The response is a `Result` of the type that each variant names, or of an error message.
#[derive(BorshSerialize, BorshDeserialize)]
enum ObjectRequest {
    /// The object's length and a chunk of it: `Option<(u64, Vec<u8>)>`.
    Get { name: String, offset: u64 },
    /// `Vec<String>`.
    List { directory: String },
    /// `bool`. Only imported history can be created.
    Create { name: String, bytes: Vec<u8> },
}

pub(crate) struct RemoteArchive {
    pub network: Network,
    /// They write one copy. If there is none, the archive is empty.
    pub archivers: Vec<NodeId>,
}

impl RemoteArchive {
    pub async fn get_object(&self, name: &str) -> Result<Option<Bytes>> {
        let mut bytes = Vec::new();
        loop {
            let request = ObjectRequest::Get {
                name: name.to_owned(),
                offset: bytes.len() as u64,
            };
            let response: Option<(u64, Vec<u8>)> = self.send_read(&request).await?;
            let Some((total_bytes, chunk)) = response else {
                return Ok(None);
            };
            bytes.extend_from_slice(&chunk);
            if chunk.is_empty() || bytes.len() as u64 >= total_bytes.min(MAX_OBJECT_BYTES) {
                return Ok(Some(bytes.into()));
            }
        }
    }

    pub async fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        let directory = directory.to_owned();
        self.send_read(&ObjectRequest::List { directory }).await
    }

    pub async fn create_object(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let (name, bytes) = (name.to_owned(), bytes.into());
        self.send_request(&ObjectRequest::Create { name, bytes })
            .await
    }

    async fn send_read<T: BorshDeserialize + Default>(&self, request: &ObjectRequest) -> Result<T> {
        match self.archivers.is_empty() {
            true => Ok(T::default()),
            false => self.send_request(request).await,
        }
    }

    async fn send_request<T: BorshDeserialize>(&self, request: &ObjectRequest) -> Result<T> {
        let payload = Bytes::from(encode(request));
        let mut archivers = self.archivers.clone();
        archivers.sort_by_cached_key(|archiver| !self.network.is_reachable(*archiver));
        let mut failure = "the topology has no archiver".to_owned();
        for archiver in archivers {
            let response = self.network.request(
                archiver,
                Channel::ArchiveObject,
                payload.clone(),
                REQUEST_TIMEOUT,
            );
            let result = match response.await {
                Ok(bytes) => decode(&bytes).unwrap_or_else(|error| Err(error.to_string())),
                Err(error) => Err(error.to_string()),
            };
            match result {
                Ok(value) => return Ok(value),
                Err(reason) => failure = format!("archiver with node id {archiver}: {reason}"),
            }
        }
        Err(ArchiveError::Unavailable(failure))
    }
}

/// Answers the requests of the topology's indexers and archivers.
pub(crate) async fn serve_objects(archive: Archive, network: Network, topology: Arc<Topology>) {
    let requests = stream::unfold(
        network.serve(Channel::ArchiveObject),
        |mut requests| async { Some((requests.recv().await?, requests)) },
    );
    let (archive, topology) = (&archive, &topology);
    requests
        .for_each_concurrent(
            MAX_CONCURRENT_REQUESTS,
            |(peer, bytes, responder)| async move {
                if let (Some(Role::Indexer { .. } | Role::Archiver { .. }), Ok(request)) =
                    (topology.get_role(peer), decode(&bytes))
                {
                    responder.respond(answer_request(archive, request).await);
                }
            },
        )
        .await;
}

async fn answer_request(archive: &Archive, request: ObjectRequest) -> Bytes {
    match request {
        ObjectRequest::Get { name, offset } => {
            encode_response(read_chunk(archive, &name, offset).await)
        }
        ObjectRequest::List { directory } => {
            encode_response(archive.list_objects(&directory).await)
        }
        ObjectRequest::Create { name, bytes } => {
            let prefix = format!("{}/", format_epoch_directory(IMPORT_EPOCH));
            encode_response(match name.starts_with(&prefix) {
                true => archive.create_object(&name, bytes.into()).await,
                false => Err(ArchiveError::new_invalid(
                    name,
                    format!("expected the prefix {prefix}"),
                )),
            })
        }
    }
}

/// An object that is empty or has unreadable sectors is sent as empty, which the reader finds damaged.
async fn read_chunk(archive: &Archive, name: &str, offset: u64) -> Result<Option<(u64, Bytes)>> {
    let (store, path) = (archive.get_store()?, Path::from(name));
    let options = GetOptions::new().with_range(Some(offset..offset.saturating_add(CHUNK_BYTES)));
    let read = async {
        let response = store.get_opts(&path, options).await?;
        Ok((response.meta.size, response.bytes().await?))
    };
    let result = classify_read(name, read.await);
    let is_damaged = match result {
        Ok(_) => false,
        Err(ArchiveError::Invalid { .. }) => true,
        // No range of an empty object is valid.
        Err(_) => store.head(&path).await.is_ok_and(|meta| meta.size == 0),
    };
    match is_damaged {
        true => Ok(Some((0, Bytes::new()))),
        false => result,
    }
}

fn encode_response(result: Result<impl BorshSerialize>) -> Bytes {
    encode(&result.map_err(|error| error.to_string())).into()
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use rubicon_types::Hash;

    use super::*;

    #[tokio::test]
    async fn empty_object_is_sent_and_is_no_outage() {
        let archive = Archive::from_store(Arc::new(InMemory::new()), Hash::ZERO);
        archive.create_object("name", Bytes::new()).await.unwrap();
        assert_eq!(
            read_chunk(&archive, "name", 0).await,
            Ok(Some((0, Bytes::new())))
        );
    }
}
