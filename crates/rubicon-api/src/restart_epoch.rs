//! Keeps an indexer that has missed a recovery from answering with the blocks that it dropped.

use rubicon_types::{Epoch, Hash};
use tonic::{Request, Status};

/// The request header with the newest restart epoch that the caller knows.
const RESTART_EPOCH_HEADER: &str = "rubicon-restart-epoch";
/// The id of that epoch. Two recoveries from one backup have the same number.
const RESTART_EPOCH_ID_HEADER: &str = "rubicon-restart-epoch-id";

/// Creates a request that only an indexer which knows the restart `epoch` may answer.
pub fn create_history_request<T>(message: T, epoch: &Epoch) -> Request<T> {
    let mut request = Request::new(message);
    let id = epoch.id.to_string().parse().expect("a hash is hexadecimal");
    (request.metadata_mut()).insert(RESTART_EPOCH_HEADER, epoch.number().into());
    (request.metadata_mut()).insert(RESTART_EPOCH_ID_HEADER, id);
    request
}

/// Fails with `UNAVAILABLE` if the caller of `request` knows a restart epoch that `known_epochs` lack.
pub fn check_restart_epoch<'a, T>(
    request: &Request<T>,
    mut known_epochs: impl Iterator<Item = &'a Epoch>,
) -> Result<(), Status> {
    let get_header = |name| request.metadata().get(name)?.to_str().ok();
    let Some(number) = get_header(RESTART_EPOCH_HEADER).and_then(|text| text.parse::<u32>().ok())
    else {
        return Ok(());
    };
    let id = get_header(RESTART_EPOCH_ID_HEADER).and_then(|text| text.parse::<Hash>().ok());
    match known_epochs.any(|epoch| id.map_or(epoch.number() >= number, |id| epoch.id == id)) {
        true => Ok(()),
        false => Err(Status::unavailable(format!(
            "the indexer has not seen the start of epoch {number}, which may have dropped its blocks"
        ))),
    }
}
