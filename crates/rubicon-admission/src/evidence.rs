//! Builds the evidence from which a client derives results. It runs outside the actor.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use rubicon_api::evidence::{
    AccountEvidence, Evidence, HeaderEvidence, OutcomeEvidence, SettlementEvidence,
};
use rubicon_api::proto::PaymentResult;
use rubicon_engine::{Application, ExternalOf};
use rubicon_master::MasterState;
use rubicon_replica::{FinalBlock, ReadError};
use rubicon_runtime::Priority;
use rubicon_types::{
    Address, BounceList, CreditSet, Header, ProcessingPosition, SearchStep, SettlementSearch,
    encode,
};

use crate::{
    error::{AdmissionError, EvidenceError},
    evidence_request::{EvidenceRequest, LeafSelection},
    follower::spawn_with_result,
    handle::{Admission, PaymentQuery},
    outcome_cache::ProvableBlock,
    outcome_window::{Resolution, WINDOW_BLOCKS},
};

/// The limit on waiting for a master block, for the master chain's height, and for the replica.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a stream's results wait for the evidence of resent payments from older blocks.
const OLD_BLOCK_TIMEOUT: Duration = Duration::from_millis(25);
/// A block is older if more blocks than this have followed it.
const MAX_RECENT_AGE: u64 = 8;
/// The limit on the encoded evidence of one response, within gRPC's default of 4 MiB per message.
const MAX_EVIDENCE_BYTES: usize = 3 << 20;

/// What is left of [`MAX_EVIDENCE_BYTES`].
pub(crate) struct ByteBudget(pub usize);

impl ByteBudget {
    /// Subtracts the encoded size of `item` if it fits, and returns whether it does.
    pub fn reserve_item(&mut self, item: &impl borsh::BorshSerialize) -> bool {
        let remaining_bytes = borsh::object_length(item)
            .ok()
            .and_then(|length| self.0.checked_sub(length));
        remaining_bytes.inspect(|&bytes| self.0 = bytes).is_some()
    }
}

impl<A: Application> Admission<A> {
    /// Like [`get_status`](Self::get_status), with the evidence of a final status.
    pub async fn prove_status(
        &self,
        query: &PaymentQuery<ExternalOf<A>>,
    ) -> Result<PaymentResult, EvidenceError> {
        let lookup = self.look_up_payment(query).await?;
        let result = self.describe_lookup(query, &lookup);
        let evidence = match (query, lookup.resolution) {
            (_, Resolution::Open { .. } | Resolution::Pruned) => return Ok(result),
            (PaymentQuery::Payment(payment), resolution) => {
                self.prove_resolution(payment, resolution).await?
            }
            (PaymentQuery::Id(_), Resolution::Executed(execution)) => {
                let source = self.read_block(execution.block.height).await?;
                let payment = &source.block.externals[execution.index];
                let mut evidence = self.prove_resolution(payment, lookup.resolution).await?;
                evidence.payment = payment.as_ref().to_vec();
                evidence
            }
            (PaymentQuery::Id(_), _) => return Ok(result),
        };
        Ok(PaymentResult {
            evidence: encode(&evidence).into(),
            ..result
        })
    }

    /// Builds the evidence for a stream's results. It leaves out what is unavailable, too large or
    /// slow to read; the client gets that through [`prove_status`](Self::prove_status).
    pub async fn prove_results(&self, request: EvidenceRequest) -> Evidence {
        let newest_height = self.get_final_height();
        let (mut recent, mut older) = (Vec::new(), Vec::new());
        for (height, selection) in request.leaves.into_iter().rev() {
            let proof = self.prove_outcomes(height, selection);
            match height + MAX_RECENT_AGE >= newest_height {
                true => recent.push(proof),
                false => older.push(self.context.runtime.timeout(OLD_BLOCK_TIMEOUT, proof)),
            }
        }
        let (recent, older) = futures::join!(join_all(recent), join_all(older));
        let mut budget = ByteBudget(MAX_EVIDENCE_BYTES);
        let outcomes = recent
            .into_iter()
            .chain(older.into_iter().flatten())
            .flatten();
        let outcomes = outcomes
            .filter(|proof| !proof.leaves.is_empty() && budget.reserve_item(proof))
            .collect();
        let mut accounts = Vec::new();
        if !request.accounts.is_empty() {
            accounts.extend(self.prove_accounts(request.accounts, budget).await);
        }
        Evidence {
            payment: Vec::new(),
            outcomes,
            accounts,
        }
    }

    /// Builds the evidence that `payment` has `resolution`.
    async fn prove_resolution(
        &self,
        payment: &ExternalOf<A>,
        resolution: Resolution,
    ) -> Result<Evidence, EvidenceError> {
        let (mut request, mut evidence) = (EvidenceRequest::default(), Evidence::default());
        request.add_resolution::<A::Executor>(payment, resolution);
        for (height, selection) in request.leaves {
            // No leaf of protocol version 1 names a sequence number.
            let proof = self.prove_outcomes(height, selection).await?;
            evidence
                .outcomes
                .extend((!proof.leaves.is_empty()).then_some(proof));
        }
        for address in request.accounts {
            evidence.accounts.push(self.prove_account(address).await?);
        }
        Ok(evidence)
    }

    /// Proves the account `address`, or its absence, in a state that includes every block that a
    /// validator knew to be final when the call began. A collator that was paused or cut off
    /// therefore catches up first, or fails.
    ///
    /// A reader that follows the master chain can replace the validator, which saves a round trip.
    /// It passes the shard's final height as it knows it in `reader_height`.
    pub async fn prove_current_account(
        &self,
        address: Address,
        reader_height: Option<u64>,
    ) -> Result<AccountEvidence, EvidenceError> {
        self.wait_until_current(reader_height).await?;
        self.prove_account(address).await
    }

    /// Waits for the state that [`prove_current_account`](Self::prove_current_account) describes.
    pub(crate) async fn wait_until_current(
        &self,
        reader_height: Option<u64>,
    ) -> Result<(), EvidenceError> {
        let master = &self.context.master;
        let read_master = async {
            match reader_height.is_some() && master.has_recent_head() {
                true => master.get_state(),
                false => master.refresh_state().await,
            }
        };
        self.wait_for_replica(read_master, reader_height.unwrap_or(0))
            .await
    }

    /// Proves which of `credits`, whose recipients must be in this shard, bounced.
    pub async fn prove_settlement(
        &self,
        credits: CreditSet,
    ) -> Result<SettlementEvidence, EvidenceError> {
        self.wait_for_replica(async { self.context.master.get_state() }, 0)
            .await?;
        let (shard, newest_height) = (self.context.shard.shard(), self.get_final_height());
        // A credit runs after its debit, so this covers the windows of the senders' shards.
        let lowest_height = newest_height.saturating_sub(2 * WINDOW_BLOCKS);
        let mut search = SettlementSearch::new(credits.clone(), lowest_height, newest_height);
        let (mut master_heights, mut read_error) = (BTreeMap::new(), EvidenceError::Pruned(shard));
        let proof = loop {
            let step = match search.next_height() {
                0 => search.add_block(
                    &self.context.genesis.get_header(shard),
                    &ProcessingPosition::default(),
                    &BounceList::default(),
                ),
                height => match self.read_block(height).await {
                    // The search may have gone further back than the proof needs.
                    Err(error) if height < newest_height => {
                        read_error = error;
                        search = SettlementSearch::new(credits.clone(), height + 1, newest_height);
                        SearchStep::Continue
                    }
                    // A replica that has just installed a snapshot may not have reached the credits.
                    Err(EvidenceError::Pruned(_)) => return Err(EvidenceError::Incomplete(shard)),
                    result => {
                        let FinalBlock { block, finality } = &*result?;
                        master_heights.insert(height, finality.master_height);
                        search.add_block(&block.header, &block.position, &block.bounces)
                    }
                },
            };
            match step {
                SearchStep::Continue => {}
                SearchStep::Found(proof) => break proof,
                SearchStep::Incomplete => return Err(EvidenceError::Incomplete(shard)),
                SearchStep::Pruned => return Err(read_error),
            }
        };
        let header = &proof.blocks.last().expect("a proof has a block").header;
        let block = self
            .prove_header(header, master_heights[&header.height])
            .await?;
        Ok(SettlementEvidence { block, proof })
    }

    /// Waits until the replica has `min_height` and the block that the state from `read_master` lists.
    async fn wait_for_replica(
        &self,
        read_master: impl Future<Output = Arc<MasterState>>,
        min_height: u64,
    ) -> Result<(), EvidenceError> {
        let (shard, mut statuses) = (
            self.context.shard.shard(),
            self.context.shard.watch_status(),
        );
        let catch_up = async {
            let height = read_master.await.shards[shard.index()].header.height;
            statuses
                .wait_for(|status| status.final_height >= height.max(min_height))
                .await
                .ok()
                .map(drop)
        };
        self.context
            .runtime
            .timeout(READ_TIMEOUT, catch_up)
            .await
            .flatten()
            .ok_or_else(|| self.describe_lag())
    }

    /// Starts loading the block at `height` at once, and does not stop if the future is dropped.
    fn prove_outcomes(
        &self,
        height: u64,
        selection: LeafSelection,
    ) -> impl Future<Output = Result<OutcomeEvidence, EvidenceError>> + use<A> {
        let start_load = || {
            spawn_with_result(
                &self.context.runtime,
                "admission_prove",
                self.clone().load_block(height),
            )
        };
        let load = self
            .outcome_cache
            .lock()
            .get_block(height, self.get_final_height(), start_load);
        load.map(|block| Ok(block?.prove_leaves(selection)))
    }

    async fn load_block(self, height: u64) -> Result<Arc<ProvableBlock>, EvidenceError> {
        let source = self.read_block(height).await?;
        let evidence = self
            .prove_header(&source.block.header, source.finality.master_height)
            .await?;
        let build_tree = move || Arc::new(ProvableBlock::new(evidence, &source.block));
        // Streams wait for the trees of new blocks. Anyone can ask for an old one.
        let priority = match height + MAX_RECENT_AGE >= self.get_final_height() {
            true => Priority::Critical,
            false => Priority::Background,
        };
        Ok(self.context.runtime.compute(priority, build_tree).await)
    }

    pub(crate) async fn prove_header(
        &self,
        header: &Header,
        master_height: u64,
    ) -> Result<HeaderEvidence, EvidenceError> {
        let context = &self.context;
        let fetch_reduced = context.shard.fetch_reduced_master_block(master_height);
        let evidence = tokio::select! {
            biased;
            master = context.master.fetch_block(master_height, READ_TIMEOUT) => {
                master.and_then(|master| HeaderEvidence::prove(&master, header))
            }
            Some(reduced) = fetch_reduced => {
                let index = reduced.headers.iter().position(|listed| listed == header);
                index.and_then(|index| Some(HeaderEvidence {
                    header: header.clone(),
                    inclusion: reduced.prove_header(index)?,
                    finality: reduced.proof.clone(),
                }))
            }
        };
        evidence.ok_or_else(|| {
            EvidenceError::Unavailable(format!(
                "no reachable node has master block {master_height}"
            ))
        })
    }

    async fn read_block(&self, height: u64) -> Result<Arc<FinalBlock<A>>, EvidenceError> {
        let shard = self.context.shard.shard();
        self.context
            .shard
            .read_final_block(height)
            .await
            .map_err(|error| match error {
                ReadError::Pruned => EvidenceError::Pruned(shard),
                _ => EvidenceError::Unavailable(format!(
                    "cannot read shard {shard} at height {height}: {error}"
                )),
            })
    }

    fn get_final_height(&self) -> u64 {
        self.context.shard.watch_status().borrow().final_height
    }

    pub(crate) fn describe_lag(&self) -> EvidenceError {
        AdmissionError::NotSynced(self.context.shard.shard()).into()
    }
}
