//! Reads, each tried on every server that may have the answer.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use rubicon_types::{Address, ShardId, SignedPayment};
use tokio::time::Instant;
use tonic::{Code, Response, Status};

use crate::{
    Client, ClientError, Proof, READ_TIMEOUT,
    locator::parse_field,
    proto::{
        GetAccountRequest, GetAccountResponse, GetMasterBlockRequest, GetMasterBlockResponse,
        GetReceiptRequest, GetStatusRequest, PaymentLocator, PaymentResult, PaymentStatus, Receipt,
        payment_locator::Hint,
    },
    server::{Backoff, Server, Stub},
};

/// How long a read waits for one server before it also asks the next.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// How long a status read waits for a further source, without which it still has an answer.
const OPTIONAL_STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a status read waits for the confirmation of an unpaid result.
const STATUS_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Reads an account from final state that reflects every result this client has returned.
    pub async fn get_account(
        &self,
        address: &Address,
        include_proof: bool,
    ) -> Result<GetAccountResponse, ClientError> {
        let shard = address.shard(self.shard_count());
        let minimum_height = match self.is_direct() {
            true => self.get_summary().await?.shards[shard.index()].height,
            false => 0,
        };
        let request = &GetAccountRequest {
            address: Bytes::copy_from_slice(&address.0),
            include_proof,
        };
        call_any(&self.list_shard_servers(shard), |mut stub| async move {
            let mut backoff = Backoff::default();
            loop {
                let response = stub.get_account(request.clone()).await?;
                if response.get_ref().height >= minimum_height {
                    return Ok(response);
                }
                backoff.wait().await;
            }
        })
        .await
    }

    /// Returns what is known about a payment now, from its shard or else from an indexer.
    ///
    /// `FAILED`, `EXPIRED` and `SUPERSEDED` are confirmed as in [`review_result`](Self::review_result),
    /// but for 2 s.
    pub async fn get_status(&self, locator: &PaymentLocator) -> Result<PaymentResult, ClientError> {
        let reported = match self.locate_shard(locator)? {
            _ if !self.is_direct() => return self.ask_shard(ShardId(0), locator).await,
            Some(shard) => {
                let recent = self.ask_shard(shard, locator).await;
                if !recent.as_ref().is_ok_and(is_known) {
                    return self.ask_indexer(locator).await.map_or(recent, Ok);
                }
                recent?
            }
            None => match self.ask_indexer(locator).await {
                // The indexer may lag, so the shard has the last word on the credits.
                Some(indexed) if indexed.status() == PaymentStatus::Debited => {
                    let recent = self
                        .ask_shard(self.parse_shard(indexed.shard)?, locator)
                        .await;
                    let settled = recent
                        .ok()
                        .filter(|recent| recent.status() == PaymentStatus::Settled);
                    return Ok(settled.unwrap_or(indexed));
                }
                Some(indexed) => return Ok(indexed),
                None => self.ask_every_shard(locator).await?,
            },
        };
        let confirmed = self.confirm_unpaid(
            locator,
            reported,
            Instant::now(),
            STATUS_CONFIRMATION_TIMEOUT,
        );
        Ok(confirmed.await)
    }

    /// Returns what an indexer knows about a payment. It may lag, but trusts no collator.
    pub async fn get_indexed_status(
        &self,
        locator: &PaymentLocator,
    ) -> Result<PaymentResult, ClientError> {
        let result = ask_status(self.list_history_servers()?, locator, true).await?;
        self.observe_master_height(
            self.parse_shard(result.shard)?,
            result.get_latest_master_height(),
        );
        Ok(result)
    }

    /// Fetches the proof of an executed payment's result, and verifies it. Its `result` is the proved one.
    pub async fn get_receipt(&self, locator: &PaymentLocator) -> Result<Receipt, ClientError> {
        Ok(self.fetch_receipt(locator).await?.0)
    }

    /// Returns the first valid receipt, and what it proves.
    pub(crate) async fn fetch_receipt(
        &self,
        locator: &PaymentLocator,
    ) -> Result<(Receipt, Proof), ClientError> {
        let (id, _) = &locator.parse(self.chain_id())?;
        let shard = match self.locate_shard(locator)? {
            Some(shard) => shard,
            None if self.is_direct() => {
                let result = match self.ask_indexer(locator).await {
                    Some(indexed) => indexed,
                    None => self.ask_every_shard(locator).await?,
                };
                if !is_known(&result) {
                    let message = format!("no final block is known to have executed payment {id}");
                    return Err(ClientError::new(Code::NotFound, message));
                }
                self.parse_shard(result.shard)?
            }
            None => ShardId(0),
        };
        let locator = &self.add_shard_hint(locator, shard);
        self.call_with_history(&self.list_shard_servers(shard), |mut stub| async move {
            let locator = Some(locator.clone());
            let receipt = stub.get_receipt(GetReceiptRequest { locator }).await?;
            Ok(Response::new(self.check_receipt(id, receipt.into_inner())?))
        })
        .await
    }

    /// Fetches the final master block at `height`, or the newest.
    pub async fn get_master_block(
        &self,
        height: Option<u64>,
    ) -> Result<GetMasterBlockResponse, ClientError> {
        self.call_with_history(self.list_master_sources(), |mut stub| async move {
            stub.get_master_block(GetMasterBlockRequest { height })
                .await
        })
        .await
    }

    /// Asks `servers`, and then the indexers if the data may be older than what `servers` keep, or
    /// their answer was invalid.
    async fn call_with_history<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        servers: &[Arc<Server>],
        call: impl Fn(Stub) -> F,
    ) -> Result<T, ClientError> {
        match call_any(servers, &call).await {
            Err(error)
                if self.is_direct()
                    && matches!(
                        error.code,
                        Code::OutOfRange | Code::NotFound | Code::DataLoss
                    ) =>
            {
                let indexed = call_hedged(self.list_history_servers().unwrap_or_default(), &call);
                let outcome = tokio::time::timeout(READ_TIMEOUT, indexed).await;
                outcome.ok().and_then(Result::ok).ok_or(error)
            }
            outcome => outcome,
        }
    }

    fn locate_shard(&self, locator: &PaymentLocator) -> Result<Option<ShardId>, ClientError> {
        let sender = match &locator.hint {
            None => return parse_field("id", &locator.id).map(|_| None),
            Some(Hint::Shard(index)) => return self.parse_shard(*index).map(Some),
            Some(Hint::Sender(bytes)) => Address(parse_field("sender", bytes)?),
            Some(Hint::Payment(bytes)) => {
                SignedPayment::decode(self.chain_id(), bytes.clone())?.sender()
            }
        };
        Ok(Some(sender.shard(self.shard_count())))
    }

    async fn ask_shard(
        &self,
        shard: ShardId,
        locator: &PaymentLocator,
    ) -> Result<PaymentResult, ClientError> {
        let locator = self.add_shard_hint(locator, shard);
        let result = ask_status(&self.list_shard_servers(shard), &locator, false).await?;
        self.observe_master_height(shard, result.get_latest_master_height());
        Ok(result)
    }

    /// A collator holds several shards, and must be told which one is meant.
    fn add_shard_hint(&self, locator: &PaymentLocator, shard: ShardId) -> PaymentLocator {
        let mut locator = locator.clone();
        if self.is_direct() {
            locator.hint.get_or_insert(Hint::Shard(shard.0.into()));
        }
        locator
    }

    /// Returns an indexer's answer if it is final.
    pub(crate) async fn ask_indexer(&self, locator: &PaymentLocator) -> Option<PaymentResult> {
        wait_for_final(self.get_indexed_status(locator)).await
    }

    /// Returns the answer of the collators of the payment's shard if it is final.
    pub(crate) async fn ask_collators(&self, locator: &PaymentLocator) -> Option<PaymentResult> {
        wait_for_final(self.ask_shard(self.locate_shard(locator).ok()??, locator)).await
    }

    /// A payment is unknown only if every shard says so.
    async fn ask_every_shard(
        &self,
        locator: &PaymentLocator,
    ) -> Result<PaymentResult, ClientError> {
        let mut answers: FuturesUnordered<_> = (0..self.shard_count())
            .map(|shard| self.ask_shard(ShardId(shard), locator))
            .collect();
        let mut fallback = Ok(PaymentResult {
            id: locator.id.clone(),
            ..PaymentResult::default()
        });
        while let Some(answer) = answers.next().await {
            match (answer, &mut fallback) {
                (Ok(result), _) if is_known(&result) => return Ok(result),
                (Ok(result), Ok(unknown)) => {
                    unknown.master_height = unknown.master_height.max(result.master_height);
                    unknown.status = unknown.status.max(result.status);
                }
                (Ok(_), Err(_)) => {}
                (Err(error), _) => fallback = Err(error),
            }
        }
        fallback
    }
}

fn is_known(result: &PaymentResult) -> bool {
    !matches!(
        result.status(),
        PaymentStatus::Unknown | PaymentStatus::Pruned
    )
}

async fn wait_for_final(
    call: impl Future<Output = Result<PaymentResult, ClientError>>,
) -> Option<PaymentResult> {
    let result = tokio::time::timeout(OPTIONAL_STATUS_TIMEOUT, call).await;
    (result.ok()?.ok()).filter(|result| result.status().is_final())
}

/// Returns the first answer that another server cannot improve on.
///
/// A collator that has lost its disk has a shorter outcome window than its peers, and one indexer
/// may lag or have a gap where another does not.
async fn ask_status(
    servers: &[Arc<Server>],
    locator: &PaymentLocator,
    from_indexer: bool,
) -> Result<PaymentResult, ClientError> {
    let (unknown, pruned) = (&OnceLock::new(), &OnceLock::new());
    let outcome = call_any(servers, |mut stub| async move {
        let locator = Some(locator.clone());
        let request = GetStatusRequest {
            locator,
            from_indexer,
            include_evidence: false,
        };
        let response = stub.get_status(request).await?;
        let fallback = match response.get_ref().status() {
            PaymentStatus::Pruned => pruned,
            PaymentStatus::Unknown if from_indexer => unknown,
            _ => return Ok(response),
        };
        fallback.get_or_init(|| response.into_inner());
        Err(Status::not_found("this server cannot decide the payment"))
    })
    .await;
    outcome.or_else(|error| unknown.get().or(pruned.get()).cloned().ok_or(error))
}

/// Asks `servers` in order, hedging, and repeats retryable failures until [`READ_TIMEOUT`].
pub(crate) async fn call_any<T, F: Future<Output = Result<Response<T>, Status>>>(
    servers: &[Arc<Server>],
    call: impl Fn(Stub) -> F,
) -> Result<T, ClientError> {
    let mut last_error = None;
    let call_until_answered = async {
        let mut backoff = Backoff::default();
        loop {
            match call_hedged(servers, &call).await {
                // Retrying against a limit would only add load.
                Err(error) if error.is_retryable() && error.code != Code::ResourceExhausted => {
                    last_error = Some(error);
                }
                outcome => return outcome,
            }
            backoff.wait().await;
        }
    };
    let outcome = tokio::time::timeout(READ_TIMEOUT, call_until_answered).await;
    outcome.unwrap_or_else(|_| {
        let cause = last_error.map_or("no response".to_owned(), |error| error.message);
        let url = servers.first().map_or("", |server| &server.url);
        let message = format!("{url} did not answer within {READ_TIMEOUT:?}: {cause}");
        Err(ClientError::new(Code::Unavailable, message))
    })
}

/// Returns the first success. Of the errors, a definite one is preferred to a retryable one.
async fn call_hedged<T, F: Future<Output = Result<Response<T>, Status>>>(
    servers: &[Arc<Server>],
    call: &impl Fn(Stub) -> F,
) -> Result<T, ClientError> {
    let mut remaining = servers.iter();
    let mut calls = FuturesUnordered::new();
    let mut failure: Option<ClientError> = None;
    loop {
        calls.extend(remaining.next().map(|server| call(server.get_call_stub())));
        if calls.is_empty() {
            break;
        }
        match tokio::time::timeout(HEDGE_DELAY, calls.next()).await {
            Ok(Some(Ok(response))) => return Ok(response.into_inner()),
            Ok(Some(Err(status))) if failure.as_ref().is_none_or(ClientError::is_retryable) => {
                failure = Some(status.into());
            }
            // A definite error stands once the remaining servers have been silent for the delay.
            Err(_)
                if remaining.len() == 0
                    && failure.as_ref().is_some_and(|error| !error.is_retryable()) =>
            {
                break;
            }
            _ => {}
        }
    }
    Err(failure.unwrap_or_else(|| ClientError::new(Code::Unavailable, "no server is known")))
}
