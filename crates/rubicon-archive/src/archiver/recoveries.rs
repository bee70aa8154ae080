//! Compares the archive with the chain that each recovery has kept.

use std::sync::Arc;

use rubicon_engine::Application;
use rubicon_master::BlockSummary;
use rubicon_types::{Hash, StartReason};

use super::Archiver;
use crate::{
    ArchiveError, Result, StateSummary,
    abandoned::RecoveredChain,
    error::ignore_invalid,
    history::{FAILURE_DELAY, Round},
    reader::format_epoch_start_name,
};

/// After this many rounds without a definite answer, the check fails and starts again.
const MAX_ROUND_COUNT: usize = 5;

struct ReplicaChain<'a, A> {
    archiver: &'a Archiver<A>,
    epoch: u32,
    /// Whether the archive lacks the epoch's start. Otherwise the check only repeats an earlier
    /// one, for an archive of version 0.5.0 or a restored backup, and waits for no replica.
    is_first_check: bool,
}

impl<A: Application> Archiver<A> {
    /// Hides the archived blocks that a known recovery has abandoned. Returns the latest restart
    /// epoch that this covers.
    pub(super) async fn check_recoveries(&self) -> Result<u32> {
        let reader = self.history.reader();
        let latest_epoch = reader.verifier().latest_restart_epoch().number();
        for approved in reader.verifier().list_epoch_starts() {
            let number = approved.start.config.epoch;
            if approved.start.reason == StartReason::Recovery
                && number > self.status.borrow().checked_epoch
                && let Some(epoch) = reader.verifier().get_epoch(number)
                && !reader.verifier().is_undone(epoch)
            {
                let start = reader
                    .archive()
                    .get_object(&format_epoch_start_name(number))
                    .await;
                let chain = ReplicaChain {
                    archiver: self,
                    epoch: number,
                    is_first_check: ignore_invalid(start)?.is_none(),
                };
                reader.mark_abandoned_blocks(epoch, &chain).await?;
                (self.status).send_modify(|status| status.checked_epoch = number);
            }
        }
        Ok(latest_epoch)
    }
}

impl<A> ReplicaChain<'_, A> {
    fn handle_missing_answer<T>(&self, name: &str) -> Result<Option<T>> {
        match self.is_first_check {
            true => Err(ArchiveError::Unavailable(format!(
                "it cannot be compared with epoch {} until a validator sends {name}",
                self.epoch
            ))),
            false => Ok(None),
        }
    }
}

impl<A: Application> RecoveredChain for ReplicaChain<'_, A> {
    async fn fetch_summary(&self, height: u64, hash: Hash) -> Result<Option<BlockSummary>> {
        for _ in 0..MAX_ROUND_COUNT {
            match self.archiver.history.ask_for_ancestor(height, hash).await {
                Round::Found(block) => return Ok(Some(block.summary.clone())),
                Round::Lost { .. } => return Ok(None),
                _ => self.archiver.runtime.sleep(FAILURE_DELAY).await,
            }
        }
        self.handle_missing_answer(&format!("master block {height}"))
    }

    async fn fetch_state(&self) -> Result<Option<Arc<StateSummary>>> {
        match self.archiver.history.fetch_master_state(0).await {
            Some(state) if state.config.epoch >= self.epoch => Ok(Some(Arc::new((&*state).into()))),
            _ => self.handle_missing_answer("a state of that epoch"),
        }
    }
}
