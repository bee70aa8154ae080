//! Keeps an indexer that has missed a recovery from answering with the blocks that it dropped.

use tonic::{Request, Status};

/// The request header with the newest restart epoch that the caller knows.
const RESTART_EPOCH_HEADER: &str = "rubicon-restart-epoch";

/// Creates a request that only an indexer which knows the restart `epoch` may answer.
pub fn create_history_request<T>(message: T, epoch: u32) -> Request<T> {
    let mut request = Request::new(message);
    (request.metadata_mut()).insert(RESTART_EPOCH_HEADER, epoch.into());
    request
}

/// Fails with `UNAVAILABLE` if the caller of `request` knows a restart epoch after `known_epoch`.
pub fn check_restart_epoch<T>(request: &Request<T>, known_epoch: u32) -> Result<(), Status> {
    let value = request.metadata().get(RESTART_EPOCH_HEADER);
    match value.and_then(|value| value.to_str().ok()?.parse::<u32>().ok()) {
        Some(epoch) if epoch > known_epoch => Err(Status::unavailable(format!(
            "the indexer has not seen the start of epoch {epoch}, which may have dropped its blocks"
        ))),
        _ => Ok(()),
    }
}
