//! Drives a [`CreditTracker`] with verified master states and settlement proofs.

use std::{sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesUnordered,
};
use rubicon_ledger::SignedPayment;
use rubicon_master::MasterState;
use rubicon_types::{CreditSet, Header, ShardId, decode, encode};
use tokio::time::timeout;

use crate::{
    Client, ClientError, Code,
    evidence::{CreditQuery, CreditTracker, MasterPosition, SettlementEvidence},
    hedging::call_for_evidence,
    proto::{GetSettlementRequest, GetSettlementResponse, PaymentResult, PaymentStatus, Reason},
    routing::StateWatch,
    server::Backoff,
};

/// How long a status read waits for the master state that a gateway has reported.
const STATE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a status or receipt waits for the proofs of executed credits.
const PROOF_TIMEOUT: Duration = Duration::from_secs(4);

enum QueryAnswer {
    /// The logical times that bounced, and the master height of their proof, unless that is pruned.
    Bounces(CreditQuery, Option<(Vec<u64>, u64)>),
    /// The result of [`CreditTracker::take_probe`].
    Probe(ShardId, Result<Arc<SettlementEvidence>, Code>),
}

/// A shard's last probe, with the epoch and height of the header that caused it. All waiting
/// payments of a client share it, so that their number adds no load.
pub(crate) type SharedProbe =
    tokio::sync::Mutex<Option<(u32, u64, Result<Arc<SettlementEvidence>, Code>)>>;

/// Waits for the credits of debited payments, each with the caller's token `T`.
pub(crate) struct Settler<T> {
    client: Client,
    /// Each token has its payment if protocol version 1 debited that.
    tracker: CreditTracker<(T, Option<Box<SignedPayment>>)>,
    /// The payments of version 1 whose credits have been executed.
    v1_decisions: FuturesUnordered<BoxFuture<'static, (T, PaymentResult)>>,
    /// Opened with the first debit.
    states: Option<StateWatch>,
    queries: FuturesUnordered<BoxFuture<'static, QueryAnswer>>,
    /// The newest restart epoch that was known when the tracked debits were proved.
    epoch: u32,
    /// Whether it decides one payment by one master state, and so cannot wait for a later probe.
    is_status_read: bool,
}

impl<T: Send + 'static> Settler<T> {
    pub fn new(client: Client) -> Self {
        Self {
            tracker: CreditTracker::new(client.shard_count()),
            v1_decisions: FuturesUnordered::new(),
            states: None,
            queries: FuturesUnordered::new(),
            epoch: 0,
            is_status_read: false,
            client,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.tracker.is_empty() && self.v1_decisions.is_empty()
    }

    /// Adds `payment` with the `DEBITED` result that was just proved.
    pub fn add_debit(&mut self, token: T, payment: &SignedPayment, debited: PaymentResult) {
        self.adopt_epoch();
        self.track_debit(token, payment, debited);
    }

    /// Moves an empty tracker to the newest restart epoch. What it has learned or still asks about
    /// the shards may be of a branch that the recovery has dropped.
    fn adopt_epoch(&mut self) {
        let epoch = self.client.get_restart_epoch();
        if self.tracker.is_empty() && self.epoch != epoch {
            self.tracker = CreditTracker::new(self.client.shard_count());
            self.queries.clear();
            self.epoch = epoch;
        }
    }

    fn track_debit(&mut self, token: T, payment: &SignedPayment, debited: PaymentResult) {
        let v1_payment = (debited.logical_time == 0).then(|| Box::new(payment.clone()));
        self.tracker
            .add_debit((token, v1_payment), payment, debited);
        // The current state may already show the credits of a resent payment.
        self.states
            .get_or_insert_with(|| self.client.watch_states())
            .mark_changed();
    }

    /// Like [`add_debit`](Self::add_debit), for a debit that was proved in the restart epoch `epoch`.
    /// Returns `token` if a later recovery may have dropped its block.
    pub fn add_debit_of_epoch(
        &mut self,
        token: T,
        payment: &SignedPayment,
        debited: PaymentResult,
        epoch: u32,
    ) -> Result<(), T> {
        self.adopt_epoch();
        if epoch < self.epoch {
            return Err(token);
        }
        self.track_debit(token, payment, debited);
        Ok(())
    }

    /// Ends the wait of each payment whose token `is_abandoned`. Its result becomes `PRUNED`.
    pub fn abandon_debits(&mut self, is_abandoned: impl Fn(&T) -> bool) {
        self.tracker
            .abandon_debits(|(token, _)| is_abandoned(token));
    }

    /// Waits for at least one result. Cancel-safe.
    pub async fn receive_results(&mut self) -> Vec<(T, PaymentResult)> {
        loop {
            let results = self.take_results();
            if !results.is_empty() {
                return results;
            }
            let Some(states) = self.states.as_mut().filter(|_| !self.tracker.is_empty()) else {
                return match self.v1_decisions.next().await {
                    Some(decision) => vec![decision],
                    None => std::future::pending().await,
                };
            };
            let event = tokio::select! {
                Some(decision) = self.v1_decisions.next() => return vec![decision],
                state = states.receive_state() => Ok(state),
                Some(answer) = self.queries.next() => Err(answer),
            };
            if self.epoch != self.client.get_restart_epoch() {
                // A recovery may have dropped the debits' blocks, so they must be proved again.
                let previous = std::mem::replace(self, Self::new(self.client.clone()));
                self.v1_decisions = previous.v1_decisions;
                return (previous.tracker.into_undecided())
                    .map(|(token, _)| (token, PaymentResult::report_unproved()))
                    .collect();
            }
            match event {
                Ok(state) => self.apply_state(&state),
                Err(answer) => self.apply_answer(answer),
            }
        }
    }

    /// Takes the tracker's results, except those that still need a trace.
    fn take_results(&mut self) -> Vec<(T, PaymentResult)> {
        let results = self.tracker.take_results().into_iter();
        let select =
            |((token, v1_payment), result): ((T, Option<Box<SignedPayment>>), PaymentResult)| {
                let Some(payment) = v1_payment.filter(|_| result.is_credit_unproved) else {
                    return Some((token, result));
                };
                let client = self.client.clone();
                self.v1_decisions.push(Box::pin(async move {
                    (token, client.decide_v1_credits(&payment, result).await)
                }));
                None
            };
        results.filter_map(select).collect()
    }

    fn apply_state(&mut self, state: &Arc<MasterState>) {
        let (verifier, epoch) = (self.client.verifier(), state.config.epoch);
        if epoch < self.epoch
            || verifier.finality().is_retired(epoch)
            || verifier.check_fork().is_err()
        {
            return;
        }
        for entry in &state.shards {
            let queries = self.tracker.apply_header(&entry.header, entry.finalized_at);
            self.start_queries(queries);
            if let Some(credits) = self.tracker.take_probe(&entry.header, self.is_status_read) {
                let client = self.client.clone();
                self.queries.push(match self.is_status_read {
                    true => Box::pin(answer_exact_probe(client, entry.header.shard, credits)),
                    false => answer_shared_probe(client, &entry.header, credits),
                });
            }
        }
    }

    fn start_queries(&mut self, queries: Vec<CreditQuery>) {
        for query in queries {
            self.queries
                .push(Box::pin(answer_query(self.client.clone(), query)));
        }
    }

    fn apply_answer(&mut self, answer: QueryAnswer) {
        match answer {
            QueryAnswer::Bounces(query, Some((bounced_lts, master_height))) => self
                .tracker
                .apply_bounces(query, &bounced_lts, master_height),
            QueryAnswer::Bounces(query, None) => self.tracker.mark_pruned(query),
            QueryAnswer::Probe(shard, evidence) => {
                let queries = self.tracker.apply_probe(shard, evidence.as_deref().ok());
                self.start_queries(queries);
            }
        }
    }
}

async fn answer_query(client: Client, query: CreditQuery) -> QueryAnswer {
    let proof = client.wait_for_proof(&query).await;
    let proved = proof.map(|(evidence, bounced_lts)| (bounced_lts, evidence.block.master_height()));
    QueryAnswer::Bounces(query, proved)
}

async fn fetch_probe(
    client: &Client,
    shard: ShardId,
    credits: &CreditSet,
) -> Result<Arc<SettlementEvidence>, Code> {
    let result = client.fetch_settlement(shard, credits).await;
    (result.map(|(evidence, _)| Arc::new(evidence))).map_err(|error| error.code)
}

async fn answer_exact_probe(client: Client, shard: ShardId, credits: CreditSet) -> QueryAnswer {
    let _permit = client.get_call_limits(shard).settlements.acquire().await;
    QueryAnswer::Probe(shard, fetch_probe(&client, shard, &credits).await)
}

/// The probe runs in its own task, so that a caller that is not polled blocks no other.
fn answer_shared_probe(
    client: Client,
    header: &Header,
    credits: CreditSet,
) -> BoxFuture<'static, QueryAnswer> {
    let (shard, epoch, height) = (header.shard, header.epoch, header.height);
    let task = tokio::spawn(async move {
        let mut last_probe = client.get_call_limits(shard).last_probe.lock().await;
        if let Some((last_epoch, last_height, result)) = &*last_probe
            && *last_epoch == epoch
            && *last_height >= height
        {
            return result.clone();
        }
        let result = fetch_probe(&client, shard, &credits).await;
        *last_probe = Some((epoch, height, result.clone()));
        result
    });
    Box::pin(async move { QueryAnswer::Probe(shard, task.await.unwrap_or(Err(Code::Unavailable))) })
}

impl Client {
    /// Returns `decided`, or its settlement if it is a debit whose credits the master state shows as
    /// executed. Behind a gateway, it first waits for the state at `reported_height`. A debit has the
    /// reason `UNAVAILABLE` if no server sends that state, or proves the outcome of an executed credit.
    pub(crate) async fn check_settlement(
        &self,
        payment: &SignedPayment,
        mut decided: PaymentResult,
        reported_height: u64,
    ) -> PaymentResult {
        if decided.status() != PaymentStatus::Debited {
            return decided;
        }
        let mut position = self.verifier().get_newest_position();
        if !self.is_direct() && reported_height > position.height {
            position.height = reported_height;
        }
        let mut settler = Settler::new(self.clone());
        settler.is_status_read = true;
        settler.add_debit((), payment, decided.clone());
        // A state from before a recovery decides nothing.
        position = position.max(MasterPosition {
            epoch: settler.epoch,
            ..MasterPosition::default()
        });
        // If the servers withhold that state, an older one may still show the credits.
        if timeout(STATE_TIMEOUT, self.wait_for_state(position))
            .await
            .is_err()
        {
            decided.set_reason(Reason::Unavailable);
        }
        if let Some(state) = self.routing().get_state() {
            settler.apply_state(&state);
        }
        let answer_queries = async {
            while let Some(answer) = settler.queries.next().await {
                // Only `NOT_FOUND` says that a credit has yet to be executed.
                if let QueryAnswer::Probe(_, Err(code)) = &answer
                    && *code != Code::NotFound
                {
                    decided.set_reason(Reason::Unavailable);
                }
                settler.apply_answer(answer);
            }
            match settler.take_results().pop() {
                None => settler.v1_decisions.next().await,
                decision => decision,
            }
        };
        match timeout(PROOF_TIMEOUT, answer_queries).await {
            Ok(Some(((), result))) => return result,
            Ok(None) => {}
            Err(_) => decided.set_reason(Reason::Unavailable),
        }
        decided
    }

    /// Fetches and verifies the proof of which credits of one block their recipients took.
    pub async fn get_settlement(
        &self,
        request: &GetSettlementRequest,
    ) -> Result<GetSettlementResponse, ClientError> {
        let (shard, credits) = request.parse(self.shard_count())?;
        let (evidence, _) = self.fetch_settlement(shard, &credits).await?;
        Ok(GetSettlementResponse {
            evidence: encode(&evidence).into(),
        })
    }

    /// Returns the proofs for `queries`, whose credits have been executed, or `None` if one is late or pruned.
    pub(crate) async fn fetch_proofs(
        &self,
        queries: &[CreditQuery],
    ) -> Option<Vec<SettlementEvidence>> {
        let fetch_all = join_all(queries.iter().map(|query| self.wait_for_proof(query)));
        let answers = timeout(PROOF_TIMEOUT, fetch_all).await.ok()?;
        answers.into_iter().map(|answer| Some(answer?.0)).collect()
    }

    /// Retries until it has a proof or every server has pruned it: a final header has shown that the credits were executed.
    async fn wait_for_proof(&self, query: &CreditQuery) -> Option<(SettlementEvidence, Vec<u64>)> {
        let mut backoff = Backoff::default();
        loop {
            let permit = self
                .get_call_limits(query.shard)
                .settlements
                .acquire()
                .await;
            match self.fetch_settlement(query.shard, &query.set).await {
                Ok(answer) => return Some(answer),
                Err(error) if error.code == Code::OutOfRange => return None,
                Err(error) => tracing::debug!(shard = %query.shard, %error, "no settlement proof"),
            }
            drop(permit);
            backoff.wait().await;
        }
    }

    /// Returns a valid proof for `credits` to `shard`, and the logical times that bounced.
    async fn fetch_settlement(
        &self,
        shard: ShardId,
        credits: &CreditSet,
    ) -> Result<(SettlementEvidence, Vec<u64>), ClientError> {
        let mut servers = self.list_shard_servers(shard);
        if self.is_direct() {
            servers.extend(self.list_indexers(shard).unwrap_or_default());
        }
        let request = &GetSettlementRequest::new(shard, credits);
        call_for_evidence(&servers, |mut stub| async move {
            let response = stub.get_settlement(request.clone()).await?.into_inner();
            self.verify_with(|verifier| {
                let evidence = decode(&response.evidence)?;
                let bounced_lts = verifier.verify_settlement(shard, credits, &evidence)?;
                Ok((evidence, bounced_lts))
            })
            .await
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Genesis, proto::ChainInfo};

    #[tokio::test]
    async fn empty_settler_drops_the_probes_of_another_epoch() {
        let genesis_json = include_str!("../tests/proofs_v2/genesis.json");
        let genesis = Genesis::from_json(genesis_json.as_bytes()).unwrap();
        let client = Client::from_chain_info(ChainInfo {
            genesis_json: genesis_json.to_owned(),
            collator_urls: vec!["http://127.0.0.1:1".to_owned(); genesis.config.collators.len()],
            ..ChainInfo::default()
        });
        let mut settler = Settler::<()>::new(client.unwrap());
        settler.adopt_epoch();
        settler.queries.push(Box::pin(std::future::pending()));
        settler.adopt_epoch();
        assert_eq!(settler.queries.len(), 1);
        settler.epoch += 1;
        settler.adopt_epoch();
        assert!(settler.queries.is_empty());
    }
}
