//! Reads the accounts of a gateway's concurrent clients together, with one proof of their block.
//!
//! A batch is only a shortcut. An account that it does not prove is read alone.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use bytes::Bytes;
use rubicon_api::{evidence::MAX_BATCH_ACCOUNTS, response_budget::get_current_budget};
use rubicon_ledger::Account;
use rubicon_types::{Address, ShardId, decode, encode};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use super::work_queue::{WorkQueue, Worker};
use crate::{
    Client, ClientError,
    age::is_recent,
    evidence::{AccountEntry, AccountEvidence},
    hedging::call_for_evidence,
    proto::{FinalHeader, GetAccountResponse, GetAccountsRequest},
    reads::{AccountAnswer, check_account_block},
};

/// How long reads are collected. A batch costs about as much as five reads in it.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// The last clients of a shard, whose reads run alone while fewer than [`MAX_RUNNING_READS`] do.
const RECENT_CLIENT_COUNT: usize = 8;
const MAX_RUNNING_READS: usize = 4;
/// Long enough to ask a standby after a silent owner.
const BATCH_TIMEOUT: Duration = Duration::from_secs(1);

type QueuedRead = (Address, oneshot::Sender<AccountAnswer<Account>>);

/// One shard's reads.
#[derive(Debug, Default)]
pub(super) struct AccountReads {
    queue: Arc<WorkQueue<QueuedRead>>,
    recent: Mutex<RecentReads>,
    /// Each read that runs alone holds a clone.
    running: Arc<()>,
}

#[derive(Debug, Default)]
struct RecentReads {
    /// The newest first.
    client_ids: [Option<u32>; RECENT_CLIENT_COUNT],
    last_time: Option<Instant>,
}

impl AccountReads {
    /// Records a read of `client_id`, and returns whether others are likely to share a batch with it.
    /// A few clients that each read one account after another are not delayed.
    fn record_read(&self, client_id: u32) -> bool {
        let now = Instant::now();
        let mut recent = self.recent.lock().unwrap_or_else(PoisonError::into_inner);
        let is_new_client = !recent.client_ids.contains(&Some(client_id));
        if is_new_client {
            recent.client_ids.rotate_right(1);
            recent.client_ids[0] = Some(client_id);
        }
        let is_busy =
            (recent.last_time.replace(now)).is_some_and(|time| now - time < BATCH_INTERVAL);
        is_busy && (is_new_client || Arc::strong_count(&self.running) > MAX_RUNNING_READS)
    }
}

impl Client {
    /// Reads `address` in a batch if this is a busy gateway, and otherwise with `read_alone`.
    pub(crate) async fn read_in_batch<
        F: Future<Output = Result<AccountAnswer<Account>, ClientError>>,
    >(
        &self,
        address: &Address,
        read_alone: impl FnOnce() -> F,
    ) -> Result<AccountAnswer<Account>, ClientError> {
        let shard = address.shard(self.shard_count());
        let reads = &self.shared_queues().accounts[shard.index()];
        let is_batched = self.is_direct()
            && get_current_budget().is_some_and(|budget| reads.record_read(budget.client_id()));
        if is_batched {
            let (sender, answer) = oneshot::channel();
            if let Some(worker) = reads.queue.push_items([(*address, sender)]) {
                tokio::spawn(collect_batches(self.clone(), shard, worker));
            }
            if let Ok(answer) = answer.await {
                return Ok(answer);
            }
        }
        let _running = reads.running.clone();
        Box::pin(read_alone()).await
    }

    /// Returns the answers for those of `addresses` that exist, in the order of their addresses.
    async fn fetch_accounts(
        &self,
        shard: ShardId,
        addresses: Vec<Bytes>,
    ) -> Result<Vec<AccountAnswer<Account>>, ClientError> {
        // Every read of the batch has begun, so this state has each result that its caller has seen.
        let state = &self.get_state().await?;
        let request = &GetAccountsRequest {
            addresses,
            reader_height: self.get_reader_height(state, shard),
        };
        call_for_evidence(&self.list_shard_servers(shard), |mut stub| async move {
            let response = stub.get_accounts(request.clone()).await?.into_inner();
            let evidence: AccountEvidence = decode(&response.evidence)?;
            let accounts =
                (self.verify_with(|verifier| verifier.verify_accounts(&evidence))).await?;
            if let Some(first) = accounts.first() {
                check_account_block(&evidence, &first.block, state)?;
                if first.block.shard != shard.0 || !is_recent(first.block.chain_time_ms) {
                    return Err(ClientError::from_response(
                        "the state is old, or of another shard",
                    ));
                }
            }
            let header = evidence.block.as_ref().map(FinalHeader::from);
            let entries = accounts.into_iter().zip(evidence.accounts);
            let mut answers = Vec::from_iter(entries.filter_map(|(proved, (_, entry))| {
                let AccountEntry::Present(account, proof) = entry else {
                    return None;
                };
                let response = GetAccountResponse {
                    account: account.into(),
                    proof: encode(&proof).into(),
                    header: header.clone(),
                    ..GetAccountResponse::default()
                };
                Some((proved, response))
            }));
            answers.sort_by_key(|(proved, _)| proved.address);
            Ok(answers)
        })
        .await
    }
}

async fn collect_batches(client: Client, shard: ShardId, mut worker: Worker<QueuedRead>) {
    loop {
        sleep(BATCH_INTERVAL).await;
        if worker.try_finish() {
            return;
        }
        let mut reads = worker.receive_items().await.into_iter();
        while reads.len() > 0 {
            let batch = reads.by_ref().take(MAX_BATCH_ACCOUNTS).collect();
            tokio::spawn(answer_batch(client.clone(), shard, batch));
        }
    }
}

async fn answer_batch(client: Client, shard: ShardId, reads: Vec<QueuedRead>) {
    let addresses = (reads.iter()).map(|(address, _)| Bytes::copy_from_slice(&address.0));
    let fetch = client.fetch_accounts(shard, addresses.collect());
    let Ok(Ok(answers)) = timeout(BATCH_TIMEOUT, fetch).await else {
        return;
    };
    for (address, sender) in reads {
        if let Ok(index) = answers.binary_search_by_key(&address, |(proved, _)| proved.address) {
            let _ = sender.send(answers[index].clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_close_reads_of_new_clients_or_many_concurrent_reads_are_batched() {
        let reads = AccountReads::default();
        let batched = [1, 1, 2, 1, 2].map(|id| reads.record_read(id));
        assert_eq!(batched, [false, false, true, false, false]);
        let _running = vec![reads.running.clone(); MAX_RUNNING_READS];
        assert!(reads.record_read(2));
        tokio::time::advance(BATCH_INTERVAL).await;
        assert!(!reads.record_read(3));
    }
}
