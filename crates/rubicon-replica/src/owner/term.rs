//! One ownership term: streams batches, proposes once per tick and turns votes into certificates.
//!
//! Every attempt ends in one log event, with `outcome` set to `produced` (certified and stored),
//! `abandoned` (its externals return to the pool) or `aborted` (it was never built).

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use rubicon_master::{Certificate, CertifiedHeader, VoteCollector};
use rubicon_types::{Hash, Header, MAX_UNFINALIZED_BLOCKS, NodeId, TICK_MS, encode};

use super::{
    Mailbox, Submission,
    pool::{Pool, PooledBatch, measure_batch},
};
use crate::{
    ShardStatus,
    batch::Batch,
    chain::{PreparedBlock, ProposalError},
    inbound::get_missing_input,
    proposals::MAX_CLOCK_DIFFERENCE_MS,
    protocol::{BATCH_CHANNEL, PROPOSAL_CHANNEL, Proposal, VoteMessage},
    shard::Shard,
};

/// Without a certificate, the proposal goes again, directly, to those who have not voted.
const RESEND_INTERVAL_MS: u64 = 250;
/// An attempt is given up at the last tick at which verifiers would still accept its proposal.
const CERTIFICATE_TIMEOUT_MS: u64 = MAX_CLOCK_DIFFERENCE_MS / TICK_MS * TICK_MS;

/// A block that was proposed in this term and is not final.
struct Attempt {
    prepared: Arc<PreparedBlock>,
    batches: Vec<PooledBatch>,
    /// `None` once the block is certified.
    voting: Option<Voting>,
}

struct Voting {
    collector: VoteCollector,
    encoded_proposal: Bytes,
    resend_at_ms: u64,
}

struct Term<'a> {
    shard: &'a Arc<Shard>,
    number: u64,
    pool: Pool,
    /// Oldest first. Only the last one can lack a certificate.
    attempts: VecDeque<Attempt>,
    /// The chain time of the last proposal sent. Verifiers accept one per tick.
    last_tick_ms: u64,
    /// The tick of the last `aborted` event, so that retries within a tick log once.
    aborted_tick_ms: u64,
    /// Certified blocks whose commit record is being synced.
    commits: FuturesOrdered<BoxFuture<'a, Option<CertifiedHeader>>>,
}

/// Runs until the master chain ends the term.
pub(super) async fn run(shard: &Arc<Shard>, number: u64, mailbox: &mut Mailbox) {
    let runtime = &shard.process.runtime;
    let mut term = Term {
        shard,
        number,
        pool: Pool::default(),
        attempts: VecDeque::new(),
        last_tick_ms: 0,
        aborted_tick_ms: 0,
        commits: FuturesOrdered::new(),
    };
    let (mut master_state, mut inbound_view) = (
        shard.process.master.watch_state(),
        shard.inbound.watch_view(),
    );
    while shard.read_master_entry(|entry| entry.term) == number {
        let final_height = shard.final_height();
        term.retire_final_attempts();
        term.resend_proposal();
        // Payments that were admitted before the tick go into its block.
        for _ in 0..mailbox.payments.len() {
            mailbox
                .payments
                .try_recv()
                .into_iter()
                .for_each(|submission| term.pool_payments(&submission));
        }
        let tick_ms = runtime.now_ms() / TICK_MS * TICK_MS;
        term.try_propose(tick_ms).await;
        term.publish_status();
        let wake_at_ms = term
            .get_voting()
            .map_or(u64::MAX, |voting| voting.resend_at_ms)
            .min(tick_ms + TICK_MS);
        tokio::select! {
            biased;
            Some(Some(certified)) = term.commits.next() => term.submit_certificate(certified),
            Some((validator, message)) = mailbox.votes.recv() => term.handle_vote(validator, message),
            Some(submission) = mailbox.payments.recv() => term.pool_payments(&submission),
            Ok(()) = master_state.changed() => {}
            Ok(()) = inbound_view.changed() => {}
            () = shard.wait_for_status(|status| status.final_height > final_height) => {}
            () = runtime.sleep_until_ms(wake_at_ms) => {}
        }
    }
    term.attempts.retain(|attempt| attempt.voting.is_some());
    term.abandon_from(0, "term_ended");
}

impl Term<'_> {
    fn get_voting(&self) -> Option<&Voting> {
        self.attempts.back()?.voting.as_ref()
    }

    fn pool_payments(&mut self, submission: &Submission) {
        let mut payments = submission.payments.as_slice();
        let (shard, process) = (self.shard, &self.shard.process);
        while submission.term == self.number && !payments.is_empty() {
            let (length, work) = measure_batch(payments, &process.epoch.config.limits, |payment| {
                shard.sum_work([payment])
            });
            if length == 0 {
                // Admission answers `expired` in the end.
                tracing::warn!(shard = shard.id.0, id = %payments[0].id(), "dropped a payment that exceeds the block limits");
                payments = &payments[1..];
                continue;
            }
            let (batch, message) = Batch::encode(shard.id, &payments[..length]);
            process
                .network
                .multicast(&shard.peers.providers, BATCH_CHANNEL, message);
            shard.accept_batch(&batch);
            self.pool.push(PooledBatch {
                batch,
                work,
                submitted_at_ms: submission.submitted_at_ms,
            });
            payments = &payments[length..];
        }
    }

    /// Forgets the attempts that became final, and abandons them all if another block won their height.
    fn retire_final_attempts(&mut self) {
        let final_height = self.shard.final_height();
        while let Some(oldest) = self
            .attempts
            .front()
            .map(|attempt| &attempt.prepared)
            .filter(|oldest| oldest.block.header.height <= final_height)
        {
            if self
                .shard
                .archive
                .get_final_hash(oldest.block.header.height)
                != Some(oldest.hash)
            {
                return self.abandon_from(0, "lost_race");
            }
            self.attempts.pop_front();
        }
    }

    fn abandon_from(&mut self, index: usize, reason: &'static str) {
        for attempt in self.attempts.split_off(index).into_iter().rev() {
            let header = &attempt.prepared.block.header;
            count_attempt("abandoned", reason);
            tracing::warn!(
                shard = header.shard.0,
                height = header.height,
                term = self.number,
                outcome = "abandoned",
                reason,
                "attempt"
            );
            self.pool.restore(attempt.batches);
        }
    }

    fn log_abort(
        &mut self,
        tick_ms: u64,
        height: u64,
        reason: &'static str,
        detail: &dyn std::fmt::Display,
    ) {
        if std::mem::replace(&mut self.aborted_tick_ms, tick_ms) != tick_ms {
            count_attempt("aborted", reason);
            tracing::warn!(shard = self.shard.id.0, height, term = self.number, outcome = "aborted", reason, %detail, "attempt");
        }
    }

    fn resend_proposal(&mut self) {
        let (peers, process) = (&self.shard.peers, &self.shard.process);
        let now_ms = process.runtime.now_ms();
        let Some(voting) = self
            .attempts
            .back_mut()
            .and_then(|attempt| attempt.voting.as_mut())
            .filter(|voting| now_ms >= voting.resend_at_ms)
        else {
            return;
        };
        voting.resend_at_ms = now_ms + RESEND_INTERVAL_MS;
        let missing = voting.collector.list_missing_validators();
        let recipients = peers
            .verifiers
            .iter()
            .filter(|(_, validator)| missing.contains(validator));
        recipients.for_each(|(node, _): (&NodeId, _)| {
            process
                .network
                .send(*node, PROPOSAL_CHANNEL, voting.encoded_proposal.clone())
        });
    }

    /// The header to build on at `tick_ms`, if the term can propose now.
    fn choose_parent(&mut self, tick_ms: u64) -> Option<(Header, Hash)> {
        if let Some(last) = self.attempts.back().filter(|last| last.voting.is_some()) {
            if tick_ms < last.prepared.block.header.chain_time_ms + CERTIFICATE_TIMEOUT_MS {
                return None;
            }
            self.pool.record_timeout(&last.batches);
            self.abandon_from(self.attempts.len() - 1, "no_certificate");
        }
        let (final_header, final_hash) = self
            .shard
            .read_master_entry(|entry| (entry.header.clone(), entry.header_hash));
        let parent = match self.attempts.back() {
            Some(last) => (last.prepared.block.header.clone(), last.prepared.hash),
            None if self.shard.final_height() == final_header.height => (final_header, final_hash),
            None => return None,
        };
        if self.attempts.len() >= MAX_UNFINALIZED_BLOCKS {
            self.log_abort(
                tick_ms,
                parent.0.height + 1,
                "not_final",
                &"the master chain has not finalized the previous blocks",
            );
            return None;
        }
        (tick_ms > parent.0.chain_time_ms).then_some(parent)
    }

    async fn try_propose(&mut self, tick_ms: u64) {
        if tick_ms <= self.last_tick_ms {
            return;
        }
        let Some((parent, parent_hash)) = self.choose_parent(tick_ms) else {
            return;
        };
        let (shard, process) = (self.shard, &self.shard.process);
        let (height, view) = (parent.height + 1, shard.inbound.get_view());
        if let Some(missing) = shard.inbound.get_missing_slice() {
            // The attempt with the newest master block cannot run. One with the newest complete block follows.
            self.log_abort(tick_ms, height, "missing_slice", &missing);
        }
        let batches = (self.pool).take_block(
            tick_ms,
            &process.epoch.config.limits,
            shard.get_work_limit(),
        );
        let proposal = Arc::new(Proposal {
            shard: shard.id,
            term: self.number,
            height,
            parent_hash,
            chain_time_ms: tick_ms,
            master_ref: view.complete_master_height.max(parent.master_ref),
            batch_hashes: batches.iter().map(|pooled| pooled.batch.hash).collect(),
        });
        let encoded_proposal = Bytes::from(encode(&*proposal));
        // When the build cannot lack a slice, the verifiers build at the same time as the owner.
        if view.covers_ranges && proposal.master_ref == view.complete_master_height {
            self.send_proposal(tick_ms, &encoded_proposal);
        }
        match shard
            .build_proposal(
                proposal,
                batches.iter().map(|pooled| pooled.batch.clone()).collect(),
                view.queue,
            )
            .await
        {
            Ok(prepared) => {
                self.send_proposal(tick_ms, &encoded_proposal);
                shard.archive.start_commit(&prepared);
                let collector = VoteCollector::new(&process.committees, &prepared.block.header);
                let voting = Voting {
                    collector,
                    encoded_proposal,
                    resend_at_ms: process.runtime.now_ms() + RESEND_INTERVAL_MS,
                };
                self.attempts.push_back(Attempt {
                    prepared,
                    batches,
                    voting: Some(voting),
                });
            }
            Err(error) => {
                self.pool.restore(batches);
                self.handle_build_error(tick_ms, height, &error);
            }
        }
    }

    /// Sends the tick's proposal, unless it has been sent.
    fn send_proposal(&mut self, tick_ms: u64, encoded_proposal: &Bytes) {
        if std::mem::replace(&mut self.last_tick_ms, tick_ms) != tick_ms {
            self.shard.process.network.multicast(
                &self.shard.peers.providers,
                PROPOSAL_CHANNEL,
                encoded_proposal.clone(),
            );
        }
    }

    fn handle_build_error(&mut self, tick_ms: u64, height: u64, error: &ProposalError) {
        match error {
            ProposalError::Build(cause) if let Some(input) = get_missing_input(cause) => {
                self.shard.inbound.demand_input(input);
                self.log_abort(tick_ms, height, "missing_slice", error);
            }
            ProposalError::Build(_) => self.log_abort(tick_ms, height, "build_failed", error),
            ProposalError::AlreadyFinal(_) | ProposalError::ParentUnavailable => {
                self.log_abort(tick_ms, height, "stale_parent", error)
            }
        }
    }

    fn handle_vote(&mut self, validator: u16, message: VoteMessage) {
        let Some(attempt) = self
            .attempts
            .back_mut()
            .filter(|attempt| attempt.prepared.hash == message.block_hash)
        else {
            return;
        };
        if let Some(certificate) = attempt
            .voting
            .as_mut()
            .and_then(|voting| voting.collector.add(validator, message.vote))
        {
            attempt.voting = None;
            let certification_ms = self
                .shard
                .process
                .runtime
                .now_ms()
                .saturating_sub(attempt.prepared.block.header.chain_time_ms);
            self.pool
                .record_certificate(&attempt.batches, certification_ms);
            let prepared = attempt.prepared.clone();
            self.commit_block(prepared, certificate);
        }
    }

    /// The certificate leaves this process only once the owner's own commit record is durable.
    fn commit_block(&mut self, prepared: Arc<PreparedBlock>, certificate: Certificate) {
        let shard = self.shard;
        let certified_at_ms = shard.process.runtime.now_ms();
        let chain_time_ms = prepared.block.header.chain_time_ms;
        shard.record_phase("certified", chain_time_ms, certified_at_ms);
        shard.status.send_modify(|status| {
            status.certification_ms = certified_at_ms.saturating_sub(chain_time_ms)
        });
        let commit = async move {
            let stored = shard.archive.sync_block(&prepared).await.ok()?;
            Some(CertifiedHeader {
                header: stored.header().clone(),
                certificate,
                certified_at_ms,
            })
        };
        self.commits.push_back(commit.boxed());
    }

    fn submit_certificate(&self, certified: CertifiedHeader) {
        let header = &certified.header;
        self.shard.record_phase(
            "produced",
            header.chain_time_ms,
            self.shard.process.runtime.now_ms(),
        );
        count_attempt("produced", "certified");
        tracing::info!(
            shard = header.shard.0,
            height = header.height,
            term = self.number,
            outcome = "produced",
            external_count = header.external_count,
            internal_count = header.internal_count,
            open_range_count = header.progress.open_range_count,
            certification_ms = certified
                .certified_at_ms
                .saturating_sub(header.chain_time_ms),
            "attempt"
        );
        self.shard.process.master.submit_certificate(certified);
    }

    fn publish_status(&self) {
        let waited_ms = self.get_voting().map_or(0, |_| {
            self.shard
                .process
                .runtime
                .now_ms()
                .saturating_sub(self.last_tick_ms)
        });
        let pool_work = self.pool.get_work().declared;
        let max_pool_work =
            (self.shard.get_work_limit()).map(|work| self.pool.estimate_declared_work(work));
        self.shard.status.send_if_modified(|status| {
            let published = ShardStatus {
                pool_work,
                max_pool_work,
                certification_ms: status.certification_ms.max(waited_ms),
                ..*status
            };
            std::mem::replace(status, published) != *status
        });
    }
}

fn count_attempt(outcome: &'static str, reason: &'static str) {
    metrics::counter!("rubicon_attempts_total", "outcome" => outcome, "reason" => reason)
        .increment(1);
}
