//! Advances a snapshot's state by the account changes of later blocks, wherever those are stored.

use bytes::Bytes;
use rubicon_engine::{BlockError, Executor, ShardState};
use rubicon_runtime::{Priority, Runtime};

/// Provides the commit records of one shard's final blocks.
pub trait BlockSource {
    /// The reason that a read failed.
    type Error;

    /// Returns the records of consecutive blocks from `first_height`, or none after the last block.
    fn read_records(
        &mut self,
        first_height: u64,
    ) -> impl Future<Output = Result<Vec<Bytes>, Self::Error>>;
}

/// Applies every record of `source` to `state`, and hashes the result once. The caller checks that the resulting header is final.
///
/// The work runs on the compute threads of `runtime`, or else on the calling one.
///
/// # Errors
///
/// The outer error is that of `source`. The inner one says that its records do not continue `state`.
pub async fn restore_state<E: Executor, S: BlockSource>(
    state: ShardState<E>,
    source: &mut S,
    runtime: Option<&Runtime>,
) -> Result<Result<ShardState<E>, BlockError>, S::Error> {
    let mut replay = state.start_replay();
    loop {
        let records = source.read_records(replay.header().height + 1).await?;
        if records.is_empty() {
            return Ok(run_restore_job(runtime, || replay.finish()).await);
        }
        let apply = move || {
            (records
                .iter()
                .try_for_each(|record| replay.apply_record(record)))
            .map(|()| replay)
        };
        replay = match run_restore_job(runtime, apply).await {
            Ok(replay) => replay,
            Err(error) => return Ok(Err(error)),
        };
    }
}

/// Runs `job` on a compute thread of `runtime`, or else on the calling one.
pub async fn run_restore_job<T: Send + 'static>(
    runtime: Option<&Runtime>,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    match runtime {
        Some(runtime) => runtime.compute(Priority::Critical, job).await,
        None => job(),
    }
}
