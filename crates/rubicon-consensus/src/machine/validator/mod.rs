//! A validator's part in master consensus.
//!
//! The Simplex engine runs outside the machine. It tracks views, assembles certificates and says
//! what to vote for, but it neither signs nor stores anything. A validator's own vote reaches its
//! engine as a message, like any other, so no certificate ever contains a vote that a crash could erase.
//!
//! | Module | Decides |
//! |---|---|
//! | `intake`, `tick_intake`, `statement_intake` | What enters the mempool |
//! | `reporter` | When an owner is told the support of its block |
//! | `proposer` | When the leader builds a block |
//! | `receipts`, `backoff` | Which shard blocks it includes before their tick votes |
//! | `verification` | Which proposals a validator accepts |
//! | `proposals` | Which unfinalized blocks are fetched, and which are committed |
//! | `voting` | Which votes are signed, logged and routed |
//! | `outbox` | When and how a vote or certificate is sent |
//! | `pacemaker`, `disk_allowance`, `prober` | When a leader is abandoned |
//! | `lateness`, `schedule_updates` | Which validators should not lead |

mod backoff;
mod disk_allowance;
mod intake;
mod lateness;
mod outbox;
mod pacemaker;
mod prober;
mod proposals;
mod proposer;
mod receipts;
mod reporter;
mod schedule_updates;
mod statement_intake;
mod tick_intake;
mod verification;
mod voting;

use std::{collections::BTreeMap, sync::Arc};

use rubicon_master::{OptimisticBlocks, StoredBlocks};
use rubicon_network::Channel;
use rubicon_types::{Hash, NodeId, SecretKey, decode, encode};

use super::{
    action::{Action, Reply},
    context::Context,
    event::{CallId, ConsensusEvent, Now},
    final_chain::FinalChain,
    rejoin::Recovery,
};
use crate::message::{ConsensusMessage, PeerRequest, ProbeResponse};
use intake::Intake;
use proposer::Proposer;
use receipts::ReceiptExchange;
use schedule_updates::ScheduleUpdates;
use statement_intake::StatementIntake;
use tick_intake::TickIntake;
use verification::Verification;
use voting::Voting;

pub(super) struct Validator {
    intake: Intake,
    tick_intake: TickIntake,
    statement_intake: StatementIntake,
    schedule_updates: ScheduleUpdates,
    pub receipts: ReceiptExchange,
    voting: Voting,
    /// The engine's calls that have no reply yet.
    calls: BTreeMap<CallId, Call>,
}

enum Call {
    Proposal(Proposer),
    Verification(Verification),
    /// A quorum has verified this block, so it only needs to be available.
    Certification(Hash),
}

impl Validator {
    pub fn new(context: &mut Context, key: SecretKey, recovery: Recovery) -> Self {
        Self {
            intake: Intake::new(context),
            tick_intake: TickIntake::default(),
            statement_intake: StatementIntake::default(),
            schedule_updates: ScheduleUpdates::new(key.clone()),
            receipts: ReceiptExchange::default(),
            voting: Voting::new(context, key, recovery),
            calls: BTreeMap::new(),
        }
    }

    pub fn is_reading(&self, channel: Channel) -> bool {
        match channel {
            Channel::Tick => self.tick_intake.is_reading(),
            Channel::SyncStatement => self.statement_intake.is_reading(),
            _ => self.intake.is_reading(channel),
        }
    }

    /// `stored_blocks` has the headers that a compact proposal omits.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        stored_blocks: Option<&StoredBlocks>,
        channel: Channel,
        origin: NodeId,
        payload: &[u8],
    ) {
        match channel {
            Channel::Consensus => {
                self.handle_consensus_message(context, stored_blocks, origin, payload);
            }
            Channel::Tick => {
                (self.tick_intake).handle_message(
                    context,
                    &mut self.intake.mempool,
                    origin,
                    payload,
                );
            }
            Channel::SyncStatement => {
                self.statement_intake
                    .handle_message(context, &self.intake.mempool, origin, payload)
            }
            Channel::Submission => self.intake.handle_readiness(context, origin, payload),
            Channel::ConfigChange => self.intake.handle_config_change(context, payload),
            _ => {}
        }
    }

    fn handle_consensus_message(
        &mut self,
        context: &mut Context,
        stored_blocks: Option<&StoredBlocks>,
        origin: NodeId,
        payload: &[u8],
    ) {
        let Some(peer) = context.members.find_validator(origin) else {
            return;
        };
        let voting = &mut self.voting;
        match decode(payload) {
            Ok(ConsensusMessage::Proposal(vote, block, collectors)) => {
                voting.handle_proposal(context, peer, vote, block, collectors)
            }
            Ok(ConsensusMessage::CompactProposal(vote, block, collectors)) => {
                if let Some(block) = stored_blocks.and_then(|stored| block.restore_block(stored)) {
                    voting.handle_proposal(context, peer, vote, Arc::new(block), collectors);
                }
            }
            Ok(ConsensusMessage::CollectedVote(vote)) => {
                voting.handle_vote(context, peer, vote, true)
            }
            Ok(ConsensusMessage::BroadcastVote(vote)) => {
                voting.handle_vote(context, peer, vote, false)
            }
            Ok(ConsensusMessage::Certificate(certificate)) => {
                voting.handle_peer_certificate(context, peer, certificate)
            }
            Ok(ConsensusMessage::LatenessReport(window, report)) => {
                (self.schedule_updates).handle_report(context, peer, window, report)
            }
            Ok(ConsensusMessage::Receipts(receipts)) => {
                self.receipts.handle_receipts(peer, receipts)
            }
            Err(error) => context.mute(Channel::Consensus, origin, error),
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: ConsensusEvent) {
        let voting = &mut self.voting;
        match event {
            ConsensusEvent::ProposalRequested {
                call,
                view,
                parent_hash,
            } => {
                (self.calls).insert(
                    call,
                    Call::Proposal(Proposer::new(context, view, parent_hash)),
                );
            }
            ConsensusEvent::VerificationRequested {
                call,
                view,
                parent_hash,
                block_hash,
            } => {
                let allowance_ms = voting.get_disk_allowance_ms();
                let verification =
                    Verification::new(call, view, parent_hash, block_hash, allowance_ms);
                self.calls.insert(call, Call::Verification(verification));
            }
            ConsensusEvent::CertificationRequested(call, hash) => {
                self.calls.insert(call, Call::Certification(hash));
            }
            ConsensusEvent::CallCancelled(call) => drop(self.calls.remove(&call)),
            ConsensusEvent::VoteRequested(subject) => voting.handle_vote_request(context, subject),
            ConsensusEvent::CertificateVerified(certificate) => {
                voting.handle_certificate(context, certificate)
            }
            ConsensusEvent::Certified(proposal) => voting.store_certified_branch(context, proposal),
            ConsensusEvent::RecoveryQueryCompleted(query, certificates) => {
                voting.handle_recovery_query(context, &query, certificates)
            }
            ConsensusEvent::FirstRunProved => voting.handle_first_run(context),
            ConsensusEvent::FinalizationWitnessed(finalization) => {
                voting.adopt_certificate(context, finalization);
                voting.outbox.start_sync(context);
            }
            ConsensusEvent::LogSynced(number) => voting.handle_sync(context, number),
            ConsensusEvent::LeadersProbed(results) => {
                voting.handle_probe_results(context, &results)
            }
            ConsensusEvent::ProposalFetched {
                peer,
                hash,
                response,
            } => voting
                .proposals
                .handle_response(context, peer, hash, response),
            ConsensusEvent::SignaturesChecked(call, result) => {
                if let Some(Call::Verification(verification)) = self.calls.get_mut(&call) {
                    verification.handle_job_result(result);
                }
            }
            ConsensusEvent::ReadinessChecked(origin, readiness) => {
                self.intake
                    .handle_checked_readiness(context, origin, readiness);
            }
            ConsensusEvent::StatementsChecked(results) => {
                self.statement_intake
                    .handle_results(context, &mut self.intake.mempool, results)
            }
            ConsensusEvent::ConfigChangeChecked(signed) => {
                self.intake.handle_checked_change(signed)
            }
        }
        // A vote does not wait for the verification of a batch of tick votes.
        (self.voting.outbox).send_durable_votes(context, &self.intake.mempool);
    }

    pub fn answer_request(
        &self,
        context: &Context,
        now: Now,
        origin: NodeId,
        payload: &[u8],
    ) -> Option<Vec<u8>> {
        let peer = context.members.find_validator(origin)?;
        let (epoch, request) = decode::<(u32, PeerRequest)>(payload).ok()?;
        (epoch == context.members.epoch.number()).then(|| match request {
            PeerRequest::Probe => encode(&ProbeResponse {
                is_voting: self.voting.is_voting(),
                vote_delay_ms: self.voting.prober.lateness.get_vote_delay_ms(),
            }),
            PeerRequest::RecoveryQuery {
                view,
                finalized_view,
            } => encode(&(self.voting).answer_recovery_query(
                context,
                now,
                peer,
                view,
                finalized_view,
            )),
            PeerRequest::GetProposal(hash) => encode(&self.voting.proposals.get_block(&hash)),
        })
    }

    /// The peer that lacked the proposal `hash` has been asked for its head.
    pub fn handle_proposal_update(&mut self, context: &Context, hash: Hash) {
        self.voting.proposals.schedule_retry(context, hash);
    }

    /// See [`Voting::commit_blocks`].
    pub fn commit_blocks(&mut self, context: &mut Context, chain: &mut FinalChain) {
        let height = context.get_height();
        self.voting.commit_blocks(context, chain);
        if context.get_height() > height
            && context.leads_view(context.head.view)
            && let Some(head) = &context.head.block
        {
            for validator in self
                .intake
                .mempool
                .list_late_voters(&context.members.epoch.config, &head.block)
            {
                metrics::counter!("rubicon_master_late_votes_total", "validator" => validator.to_string()).increment(1);
            }
        }
    }

    pub fn make_decisions(&mut self, context: &mut Context, stored_blocks: Option<&StoredBlocks>) {
        (self.receipts).make_decisions(context, self.voting.is_voting());
        self.intake.prune_mempool(context);
        self.tick_intake.verify_batch(context, &mut self.intake);
        self.statement_intake.verify_batch(context);
        self.answer_calls(context, stored_blocks);
        (self.tick_intake.reporter).send_reports(context, &self.intake.mempool);
        self.voting.proposals.fetch_missing_blocks(context);
        self.voting.make_decisions(context);
        (self.schedule_updates).make_decisions(context, &self.voting.prober.lateness);
        (self.voting.outbox).send_durable_votes(context, &self.intake.mempool);
    }

    fn answer_calls(&mut self, context: &mut Context, stored_blocks: Option<&StoredBlocks>) {
        let (intake, voting) = (&mut self.intake, &mut self.voting);
        self.calls.retain(|&id, call| {
            let reply = match call {
                Call::Proposal(_) if !voting.is_voting() => None,
                Call::Proposal(proposer) => {
                    let blocks = match voting.allows_optimistic_proposal() {
                        true => self.receipts.select_blocks(context, &intake.mempool),
                        false => OptimisticBlocks::default(),
                    };
                    let config = &context.members.epoch.config;
                    (intake.mempool).set_optimistic_blocks(config, blocks, context.now.chain_ms);
                    let allowance_ms = voting.get_disk_allowance_ms();
                    let (proposals, updates) = (&mut voting.proposals, &self.schedule_updates);
                    (proposer.poll_block(
                        context,
                        proposals,
                        &intake.mempool,
                        updates,
                        allowance_ms,
                    ))
                    .map(Reply::Proposal)
                }
                Call::Verification(verification) => {
                    let verdict = verification.poll_verdict(
                        context,
                        &mut voting.proposals,
                        intake,
                        stored_blocks,
                    );
                    if verdict == Some(false) {
                        voting.abandon_view(verification.view);
                    }
                    verdict.map(Reply::Verdict)
                }
                Call::Certification(hash) => {
                    (voting.proposals.poll_state(context, *hash)).map(|_| Reply::Verdict(true))
                }
            };
            context
                .actions
                .extend(reply.map(|reply| Action::Reply(id, reply)));
            reply.is_none()
        });
    }
}
