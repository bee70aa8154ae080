//! Finds the evidence that decides a payment, on whichever server has it.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rubicon_ledger::{Counter, SignedPayment, verify_payments};
use rubicon_types::{Address, Hash, ShardId, ShardSet, decode, encode};
use tokio::time::{sleep, timeout};

use crate::{
    Client, ClientError, Code,
    evidence::Evidence,
    hedging::{EVIDENCE_TIMEOUT, HedgedCalls, describe_silence, repeat_attempts},
    parse_field,
    proto::{
        GetStatusRequest, PaymentLocator, PaymentResult, PaymentStatus, Reason,
        payment_locator::Hint,
    },
    server::{Server, Stub},
};

/// How long a reported result waits for its evidence.
const PROOF_TIMEOUT: Duration = Duration::from_secs(5);
const PROOF_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How often the collators are asked again while all of them lack a block that is known to be final.
const MAX_LAG_RETRIES: usize = 10;
/// How long a search by id waits for the indexers before it also asks every shard.
const INDEXER_HEAD_DELAY: Duration = Duration::from_millis(250);

/// What a sender's shard has provably decided about a payment.
pub(crate) struct Decision {
    pub payment: SignedPayment,
    /// `DEBITED`, `FAILED`, `SUPERSEDED` or `EXPIRED`.
    pub result: PaymentResult,
    pub evidence: Evidence,
    /// The server's unproved `settled_master_height`.
    pub reported_settlement_height: u64,
}

pub(crate) enum Lookup {
    Decided(Box<Decision>),
    /// `PENDING`, `PRUNED` or `UNKNOWN`; or `REFUSED`, for a hold or grant that nobody knows.
    Undecided(PaymentResult),
}

/// An answer without valid evidence. Of several servers' answers, the highest stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Report {
    /// `Unknown`, from a collator that lacks a final block.
    Outdated,
    Unknown,
    HistoryUnavailable,
    /// The sender does not store the payment's hold or grant, and no indexed block decides the payment.
    UnknownCounter,
    Pruned,
    /// A final status.
    Unproved,
    Pending,
}

/// The combined answers of some servers, none of which decided the payment.
type Reports = Result<Report, ClientError>;
/// The decision, or else the reports.
type Search = Result<Box<Decision>, Reports>;

impl Report {
    fn from_result(result: &PaymentResult) -> Self {
        match (result.status(), result.reason()) {
            (PaymentStatus::Pending, _) => Self::Pending,
            (PaymentStatus::Pruned, _) => Self::Pruned,
            (PaymentStatus::Refused, Reason::NotPermitted) => Self::UnknownCounter,
            (_, Reason::HistoryUnavailable) => Self::HistoryUnavailable,
            (status, reason) if status.is_final() || reason == Reason::Unavailable => {
                Self::Unproved
            }
            _ => Self::Unknown,
        }
    }

    fn to_result(self) -> PaymentResult {
        let (status, reason) = match self {
            Self::Unknown => (PaymentStatus::Unknown, Reason::None),
            Self::HistoryUnavailable => (PaymentStatus::Unknown, Reason::HistoryUnavailable),
            Self::UnknownCounter => (PaymentStatus::Refused, Reason::NotPermitted),
            Self::Pruned => (PaymentStatus::Pruned, Reason::None),
            Self::Outdated | Self::Unproved => (PaymentStatus::Unknown, Reason::Unavailable),
            Self::Pending => (PaymentStatus::Pending, Reason::None),
        };
        PaymentResult {
            status: status.into(),
            reason: reason.into(),
            ..PaymentResult::default()
        }
    }

    /// Combines the collators' report with the indexers'. A collator that has the signed payment
    /// says `Pruned` if an older block may decide it; by id it cannot tell.
    fn add_history(self, history: Reports, payment: Option<&SignedPayment>) -> Self {
        let counter = payment.map(SignedPayment::counter);
        let is_deletable = matches!(counter, Some(Counter::Hold(_) | Counter::Grant(_)));
        match (self, history) {
            (Self::Pruned, Ok(Self::Unknown)) if is_deletable => Self::UnknownCounter,
            (Self::Pending | Self::Unproved, _) => self,
            (Self::Unknown, _) if payment.is_some() => self,
            (Self::Pruned, Err(error)) if error.code == Code::Unimplemented => self,
            (Self::Pruned, Ok(Self::Unknown)) | (_, Err(_)) => Self::HistoryUnavailable,
            (_, Ok(report)) => report,
        }
    }
}

impl Client {
    /// Returns what is known about a payment now. A final status is proved.
    pub async fn get_status(&self, locator: &PaymentLocator) -> Result<PaymentResult, ClientError> {
        let mut result = self.get_status_with_evidence(locator).await?;
        result.evidence.clear();
        Ok(result)
    }

    /// Like [`get_status`](Self::get_status), with `evidence` for a caller that verifies again.
    pub async fn get_status_with_evidence(
        &self,
        locator: &PaymentLocator,
    ) -> Result<PaymentResult, ClientError> {
        loop {
            let Decision {
                payment,
                mut result,
                evidence,
                reported_settlement_height,
            } = match self.look_up_payment(locator).await? {
                Lookup::Decided(decision) => *decision,
                Lookup::Undecided(result) => return Ok(result),
            };
            let epoch = self.get_restart_epoch();
            result = self
                .check_settlement(&payment, result, reported_settlement_height)
                .await;
            // An epoch start that was learned meanwhile may have dropped the debit's block.
            if self.get_restart_epoch() == epoch {
                // `DEBITED` would say that a credit is in flight, although the payment may have settled.
                if result.reason() == Reason::Unavailable {
                    return Ok(PaymentResult {
                        shard: result.shard,
                        ..Report::Unproved.to_result().with_id(payment.id())
                    });
                }
                result.evidence = encode(&evidence).into();
                return Ok(result.with_id(payment.id()));
            }
        }
    }

    /// The payment with `id`, which a final block must have executed.
    pub async fn fetch_payment(&self, id: &Hash) -> Result<SignedPayment, ClientError> {
        let locator = PaymentLocator {
            id: id.0.to_vec().into(),
            hint: None,
        };
        match self.look_up_payment(&locator).await? {
            Lookup::Decided(decision) => Ok(decision.payment),
            Lookup::Undecided(result) => Err(ClientError::new(
                Code::NotFound,
                format!("payment {id} is {}", result.status().to_name()),
            )),
        }
    }

    /// Finds the evidence for a submission that a server did not refuse. Without any, the
    /// submission's result is `PRUNED` or `UNKNOWN`.
    pub(crate) async fn prove_submission(&self, payment: &SignedPayment) -> Lookup {
        let locator = PaymentLocator::from_payment(payment);
        let shard = payment.sender().shard(self.shard_count());
        let lookups = async {
            loop {
                let permit = self.get_call_limits(shard).lookups.acquire().await;
                match self.look_up_payment(&locator).await {
                    Ok(Lookup::Undecided(result))
                        if !matches!(
                            result.status(),
                            PaymentStatus::Pruned | PaymentStatus::Refused
                        ) => {}
                    Ok(lookup) => return lookup,
                    Err(error) => tracing::debug!(%shard, %error, "no evidence of a result"),
                }
                drop(permit);
                sleep(PROOF_RETRY_DELAY).await;
            }
        };
        (timeout(PROOF_TIMEOUT, lookups).await)
            .unwrap_or_else(|_| Lookup::Undecided(PaymentResult::report_unproved()))
    }

    pub(crate) async fn look_up_payment(
        &self,
        locator: &PaymentLocator,
    ) -> Result<Lookup, ClientError> {
        let (id, payment) = locator.parse(self.chain_id())?;
        let shard = match (&locator.hint, &payment) {
            (_, Some(payment)) => Some(payment.sender().shard(self.shard_count())),
            (Some(Hint::Sender(bytes)), _) => {
                Some(Address(parse_field("sender", bytes)?).shard(self.shard_count()))
            }
            (Some(Hint::Shard(index)), _) => Some(self.parse_shard(*index)?),
            _ => None,
        };
        let query = StatusQuery {
            client: self,
            locator,
            id,
            payment,
        };
        let search = match shard {
            _ if !self.is_direct() => query.ask_gateway().await,
            Some(shard) => query.search_shard(shard).await,
            None => query.search_every_shard().await,
        };
        self.verifier().check_fork()?;
        Ok(match search {
            Ok(decision) => Lookup::Decided(decision),
            Err(reports) => Lookup::Undecided(PaymentResult {
                shard: shard.unwrap_or_default().0.into(),
                ..reports?.to_result().with_id(&id)
            }),
        })
    }
}

struct StatusQuery<'a> {
    client: &'a Client,
    locator: &'a PaymentLocator,
    id: Hash,
    payment: Option<SignedPayment>,
}

impl StatusQuery<'_> {
    async fn ask_gateway(&self) -> Search {
        let gateways = &self.client.list_master_sources();
        match repeat_attempts(gateways, || {
            self.ask_server(gateways[0].get_call_stub(), None, 0)
        })
        .await
        {
            Ok(answer) => answer.map_err(Ok),
            Err(error) => Err(Err(error)),
        }
    }

    async fn search_shard(&self, shard: ShardId) -> Search {
        let recent = match self.ask_collators(shard).await {
            Err(reports) => reports,
            decided => return decided,
        };
        let history = match self.client.list_indexers(shard) {
            Ok(indexers) => self.ask_servers(indexers, Some(shard), 0).await,
            Err(error) => Err(Err(error)),
        };
        history.map_err(|history| Ok(recent?.add_history(history, self.payment.as_ref())))
    }

    /// Asks the indexers first, which saves a call to every shard.
    async fn search_every_shard(&self) -> Search {
        let mut ask_indexers = std::pin::pin!(async {
            let groups = self.client.list_indexer_groups().map_err(Err)?.into_iter();
            let searches = groups.map(|(_, servers)| self.ask_servers(servers, None, 0));
            combine_searches(searches.collect()).await
        });
        let early_reports = match timeout(INDEXER_HEAD_DELAY, &mut ask_indexers).await {
            Ok(Ok(decision)) => return Ok(decision),
            outcome => outcome.ok(),
        };
        let shards = ShardSet::all(self.client.shard_count());
        let searches = shards.iter().map(|shard| self.ask_collators(shard));
        let recent = match combine_searches(searches.collect()).await {
            Err(reports) => reports,
            decided => return decided,
        };
        let history = match early_reports {
            Some(reports) => reports,
            None => ask_indexers.await,
        };
        history.map_err(|history| Ok(recent?.add_history(history, None)))
    }

    /// Only a collator that has every block known to be final can tell that none has the payment.
    async fn ask_collators(&self, shard: ShardId) -> Search {
        let state = self.client.routing().get_state();
        let min_height = state.map_or(0, |state| state.shards[shard.index()].header.height);
        for _ in 0..MAX_LAG_RETRIES {
            match self
                .ask_servers(
                    self.client.list_shard_servers(shard),
                    Some(shard),
                    min_height,
                )
                .await
            {
                Err(Ok(Report::Outdated)) => sleep(PROOF_RETRY_DELAY).await,
                search => return search,
            }
        }
        let message =
            format!("no reachable collator has the final block {min_height} of shard {shard}");
        Err(Err(ClientError::new(Code::Unavailable, message)))
    }

    /// Asks servers that hold the same shards. It needs an answer from one.
    async fn ask_servers(
        &self,
        servers: Vec<Arc<Server>>,
        shard: Option<ShardId>,
        min_height: u64,
    ) -> Search {
        let mut calls = HedgedCalls::new(&servers, |stub| self.ask_server(stub, shard, min_height));
        let (mut reports, mut failure) = (Vec::new(), describe_silence());
        while let Some(outcome) = calls.receive_outcome(EVIDENCE_TIMEOUT).await {
            match outcome {
                Ok(Ok(decision)) => return Ok(decision),
                Ok(Err(report)) => reports.push(report),
                Err(error) => failure = error,
            }
        }
        // Only a deployment without indexers may read as one.
        if !matches!(
            failure.code,
            Code::ResourceExhausted | Code::Unauthenticated | Code::PermissionDenied
        ) {
            failure.code = Code::Unavailable;
        }
        // A server that has not answered may have what the others have pruned.
        let is_definite =
            |report: &&Report| **report != Report::Pruned || reports.len() == servers.len();
        Err(reports
            .iter()
            .max()
            .filter(is_definite)
            .copied()
            .ok_or(failure))
    }

    async fn ask_server(
        &self,
        mut stub: Stub,
        shard: Option<ShardId>,
        min_height: u64,
    ) -> Result<Result<Box<Decision>, Report>, ClientError> {
        let mut locator = self.locator.clone();
        // A collator holds several shards, and must be told which one is meant.
        locator.hint = locator
            .hint
            .or(shard.map(|shard| Hint::Shard(shard.0.into())));
        let request = GetStatusRequest {
            locator: Some(locator),
            include_evidence: true,
            ..GetStatusRequest::default()
        };
        let reported = stub.get_status(request).await?.into_inner();
        Ok(self.derive_decision(&reported).await.ok_or_else(|| {
            match Report::from_result(&reported) {
                Report::Unknown if reported.height < min_height => Report::Outdated,
                report => report,
            }
        }))
    }

    async fn derive_decision(&self, reported: &PaymentResult) -> Option<Box<Decision>> {
        let evidence: Evidence = decode(&reported.evidence).ok()?;
        let payment = match &self.payment {
            Some(payment) => payment.clone(),
            None => SignedPayment::decode(self.client.chain_id(), evidence.payment.clone().into())
                .ok()
                .filter(|payment| *payment.id() == self.id && verify_payments([payment]))?,
        };
        let verified = self
            .client
            .verify_with(|verifier| verifier.verify_evidence(&evidence))
            .await;
        Some(Box::new(Decision {
            result: verified.ok()?.decide_payment(&payment)?,
            payment,
            evidence,
            reported_settlement_height: reported.settled_master_height,
        }))
    }
}

/// Combines the searches of different shards. Without a decision, it needs an answer from each.
async fn combine_searches(mut searches: FuturesUnordered<impl Future<Output = Search>>) -> Search {
    let (mut highest, mut failure) = (Report::Unknown, None);
    while let Some(search) = searches.next().await {
        match search {
            Ok(decision) => return Ok(decision),
            Err(Ok(report)) => highest = highest.max(report),
            Err(Err(error)) => failure = Some(error),
        }
    }
    Err(failure
        .filter(|_| highest != Report::Pending)
        .map_or(Ok(highest), Err))
}
