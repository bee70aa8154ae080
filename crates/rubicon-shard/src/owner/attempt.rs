//! A sealed block of the owner that is not final yet.

use std::{collections::BTreeMap, sync::Arc};

use rubicon_master::{CertifiedHeader, Vote, VoteCollector};
use rubicon_types::{Hash, Header};

use super::draft::Draft;
use crate::{action::Action, context::Context, proposal::Proposal};

/// Without a quorum, the proposal goes again, directly, to those who have not voted.
const RESEND_INTERVAL_MS: u64 = 250;

pub(super) struct Attempt<B> {
    pub proposal: Proposal,
    pub batches: Vec<Arc<B>>,
    /// The header and its hash, once the owner has built the block.
    pub built: Option<(Arc<Header>, Hash)>,
    pub is_durable: bool,
    /// The chain clock when the quorum was complete.
    pub certified_at_ms: Option<u64>,
    binding_limit: &'static str,
    /// The votes that `collector` has not seen, by validator. They can overtake the owner's build.
    new_votes: BTreeMap<u16, (Hash, Vote)>,
    collector: Option<VoteCollector>,
    unsubmitted: Option<Box<CertifiedHeader>>,
    resend_at_ms: u64,
}

impl<B> Attempt<B> {
    pub fn new(draft: Draft<B>, now_ms: u64) -> Self {
        Self {
            proposal: draft.proposal,
            batches: draft.batches,
            built: None,
            is_durable: false,
            certified_at_ms: None,
            binding_limit: draft.binding_limit,
            new_votes: BTreeMap::new(),
            collector: None,
            unsubmitted: None,
            resend_at_ms: now_ms + RESEND_INTERVAL_MS,
        }
    }

    pub fn is_certified(&self) -> bool {
        self.certified_at_ms.is_some()
    }

    pub fn handle_vote(&mut self, validator: u16, block_hash: Hash, vote: Vote) {
        self.new_votes.insert(validator, (block_hash, vote));
    }

    /// Counts the votes and asks for missing ones. Submits the certificate once the owner's own
    /// copy of the block is durable.
    pub fn advance(&mut self, context: &mut Context<B>) {
        if !self.is_certified() {
            self.count_votes(context);
        }
        while !self.is_certified() && context.poll_deadline(self.resend_at_ms) {
            self.resend_proposal(context);
        }
        if let Some(certified) = self.unsubmitted.take_if(|_| self.is_durable) {
            self.log_production(context, &certified);
            context.push_action(Action::SubmitCertificate(certified));
        }
    }

    fn count_votes(&mut self, context: &Context<B>) {
        let Some((header, hash)) = &self.built else {
            return;
        };
        let collector = (self.collector)
            .get_or_insert_with(|| VoteCollector::new(&context.config.committees, header));
        let certificate = (std::mem::take(&mut self.new_votes).into_iter())
            .filter(|(_, (block_hash, _))| block_hash == hash)
            .find_map(|(validator, (_, vote))| collector.add(validator, vote));
        if let Some(certificate) = certificate {
            context.record_phase("certified", header.chain_time_ms);
            self.certified_at_ms = Some(context.now.chain_ms);
            self.unsubmitted = Some(Box::new(CertifiedHeader {
                header: Header::clone(header),
                certificate,
                certified_at_ms: context.now.chain_ms,
            }));
        }
    }

    fn resend_proposal(&mut self, context: &mut Context<B>) {
        self.resend_at_ms = context.now.monotonic_ms + RESEND_INTERVAL_MS;
        let missing = self
            .collector
            .iter()
            .flat_map(VoteCollector::list_missing_validators);
        let missing: Vec<_> = missing.collect();
        let recipients = (context.config.verifiers.iter())
            .filter_map(|(node, validator)| missing.contains(validator).then_some(*node));
        context.push_action(Action::SendProposal(
            self.proposal.clone(),
            recipients.collect(),
        ));
    }

    fn log_production(&self, context: &Context<B>, certified: &CertifiedHeader) {
        let header = &certified.header;
        context.record_phase("produced", header.chain_time_ms);
        count_attempt("produced", "certified");
        tracing::info!(
            shard = header.shard.0,
            height = header.height,
            term = self.proposal.term,
            outcome = "produced",
            external_count = header.external_count,
            internal_count = header.internal_count,
            open_range_count = header.progress.open_range_count,
            limit = self.binding_limit,
            certification_ms = certified
                .certified_at_ms
                .saturating_sub(header.chain_time_ms),
            "attempt"
        );
    }

    pub fn log_abandonment(&self, reason: &'static str) {
        let Proposal {
            shard,
            height,
            term,
            ..
        } = self.proposal;
        count_attempt("abandoned", reason);
        tracing::warn!(
            shard = shard.0,
            height,
            term,
            outcome = "abandoned",
            reason,
            "attempt"
        );
    }
}

pub(super) fn count_attempt(outcome: &'static str, reason: &'static str) {
    metrics::counter!("rubicon_attempts_total", "outcome" => outcome, "reason" => reason)
        .increment(1);
}
