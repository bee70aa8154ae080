//! How a validator ends one epoch and begins the next.

use std::sync::Arc;

use rubicon_master::{
    EpochEnd, FinalMasterBlock, Finality, MasterBlock, Proposal, SyncStatement,
    VoteSubject::{Finalize, Notarize},
};
use rubicon_network::Channel;
use rubicon_types::{ConfigChange, Hash, ShardSet, TICK_MS};

use super::fixture::{
    CALL, Fixture, HEALTHY_REPORT, Process, SHARD_COUNT, create_proposal, derive_key,
};
use crate::{
    last_blocks::prove_next_block,
    machine::{Action, ConsensusEvent, Event, Reply},
    message::{Checkpoint, TickMessage},
};

impl Fixture {
    /// Creates the child of the head from `content`, with a finalization in `view`.
    pub(super) fn complete_block(&self, view: u64, content: MasterBlock) -> Checkpoint {
        let (config, now_ms) = (&self.members.epoch.config, self.get_now().chain_ms);
        let (block, state) = self
            .get_state()
            .complete_block(config, now_ms, content)
            .unwrap();
        let finalization = self.create_certificate(Finalize(create_proposal(view, &block)));
        let proof = Finality {
            descendants: Vec::new(),
            finalization,
        }
        .encode();
        Checkpoint {
            block: Arc::new(FinalMasterBlock { block, proof }),
            state: Arc::new(state),
        }
    }

    /// Commits, in view 1, a block that prepares an epoch with the same members.
    pub(super) fn prepare_epoch(&mut self) {
        let mut change = ConfigChange::new(&self.members.epoch, &self.get_state().revisions);
        change.next.epoch += 1;
        let content = MasterBlock {
            config_change: Some(Arc::new(change.into())),
            ..MasterBlock::default()
        };
        self.handle_event(Event::BlockAdopted(self.complete_block(1, content)));
    }

    /// The statement of member `node`: one of four validators, or of the two collators after them.
    fn sign_statement(&self, node: u16) -> SyncStatement {
        let (shards, run_id) = (ShardSet::all(SHARD_COUNT as u8), (node < 4).then_some(1));
        SyncStatement::sign(
            &self.members.epoch.id,
            &derive_key(node),
            &self.get_state(),
            shards,
            run_id,
        )
    }

    pub(super) fn create_last_block(&self) -> Checkpoint {
        let mut statements = Vec::from_iter((0..6).map(|node| self.sign_statement(node)));
        statements.sort_by_key(|statement| statement.member_key);
        let config = self.get_state().handover.pending.clone().unwrap();
        let content = MasterBlock {
            epoch_end: Some(Arc::new(EpochEnd { config, statements })),
            ..MasterBlock::default()
        };
        self.complete_block(2, content)
    }

    fn accepts_reproposal(&mut self, view: u64, hash: Hash) -> bool {
        self.handle_event(ConsensusEvent::VerificationRequested {
            call: CALL,
            view,
            parent_hash: hash,
            block_hash: hash,
        });
        self.wait_until(Self::take_replies).1 == [Reply::Verdict(true)]
    }

    fn request_proposal_after(&mut self, parent_hash: Hash) -> (u64, Vec<Reply>) {
        self.handle_event(ConsensusEvent::ProposalRequested {
            call: CALL,
            view: self.machine.context.get_view(),
            parent_hash,
        });
        self.wait_until(Self::take_replies)
    }

    fn has_ended_epoch(&self) -> bool {
        (self.actions.iter()).any(|action| matches!(action, Action::EndEpoch(_)))
    }
}

/// A voting validator that leads the term with index `term`, in an epoch whose successor is prepared.
fn start_prepared(term: u64) -> Fixture {
    let mut fixture = Fixture::start_voting(term);
    fixture.prepare_epoch();
    fixture
}

#[test]
fn leader_ends_the_epoch_with_the_valid_statements_that_it_receives() {
    let mut fixture = start_prepared(0);
    let forged = SyncStatement {
        run_id: Some(2),
        ..fixture.sign_statement(3)
    };
    fixture.receive_message(Channel::SyncStatement, 5, &forged);
    assert_eq!(fixture.take_mutes(), [(Channel::SyncStatement, 5)]);
    for node in [0, 1, 3, 4] {
        fixture.receive_message(Channel::SyncStatement, node, &fixture.sign_statement(node));
    }
    fixture.commit_block(2, &[]);
    fixture.advance_to(TICK_MS + 50);
    let (_, replies) = fixture.request_proposal_after(fixture.get_state().block_hash);
    let [Reply::Proposal(block_hash)] = replies[..] else {
        panic!("replies are {replies:?}; expected one proposal");
    };
    fixture.report_certificate(Finalize(Proposal {
        view: 3,
        parent_view: 2,
        block_hash,
    }));
    assert!(fixture.has_ended_epoch());
}

#[test]
fn last_block_with_a_forged_statement_is_refused() {
    let mut fixture = start_prepared(2);
    let mut block = fixture.create_last_block().block.block.clone();
    Arc::make_mut(block.epoch_end.as_mut().unwrap()).statements[0].master_height -= 1;
    assert!(
        fixture
            .get_state()
            .apply(&fixture.members.epoch.config, &block)
            .is_ok()
    );
    assert!(!fixture.verify_proposal(2, &block).1);
}

#[test]
fn only_the_last_block_itself_follows_it_whatever_its_age() {
    let mut fixture = start_prepared(2);
    assert!(!fixture.accepts_reproposal(2, fixture.get_state().block_hash));
    let Checkpoint { block, state } = fixture.create_last_block();
    assert!(fixture.verify_proposal(2, &block.block).1);
    let (child, _) = state.build_block(&state.config, 0, vec![], vec![]).unwrap();
    assert!(!fixture.verify_proposal(3, &child).1);
    fixture.advance_to(10_000);
    assert!(fixture.accepts_reproposal(4, state.block_hash));
}

#[test]
fn leader_proposes_the_last_block_again_after_150_ms() {
    let mut fixture = start_prepared(2);
    let hash = fixture
        .receive_proposal(2, &fixture.create_last_block().block.block)
        .block_hash;
    assert_eq!(
        fixture.request_proposal_after(hash),
        (150, vec![Reply::Proposal(hash)])
    );
}

#[test]
fn validator_signs_nothing_once_its_epoch_has_ended() {
    let mut fixture = start_prepared(2);
    let proposal = fixture.receive_proposal(2, &fixture.create_last_block().block.block);
    fixture.report_certificate(Finalize(proposal));
    assert!(fixture.has_ended_epoch());
    assert!(!fixture.casts_vote(Notarize(Proposal {
        view: 3,
        parent_view: 2,
        ..proposal
    })));
}

#[test]
fn first_run_votes_without_a_recovery_query_and_has_a_complete_log() {
    let mut fixture = Fixture::new(Process::Leader(2), 4);
    fixture.start_validator(Vec::new(), false);
    let vote = Notarize(create_proposal(1, &MasterBlock::default()));
    assert!(!fixture.casts_vote(vote));
    fixture.handle_event(ConsensusEvent::FirstRunProved);
    assert!(fixture.casts_vote(vote) && fixture.is_log_marked_complete());
}

#[test]
fn lost_log_stays_incomplete_if_the_epoch_may_have_ended_before_the_run() {
    for is_last_block in [false, true] {
        let mut fixture = Fixture::new(Process::Leader(2), 4);
        fixture.prepare_epoch();
        fixture.start_validator(Vec::new(), false);
        fixture.complete_query(2, HEALTHY_REPORT, false);
        let block = match is_last_block {
            true => fixture.create_last_block().block,
            false => fixture.create_block(3, &[]).block,
        };
        // The finalization ends the abstention before its block is known.
        fixture.report_certificate(Finalize(create_proposal(3, &block.block)));
        fixture.handle_event(ConsensusEvent::ProposalFetched {
            peer: 0,
            hash: block.block.hash(),
            response: Some(Some(Arc::new(block.block.clone()))),
        });
        assert_eq!(fixture.has_ended_epoch(), is_last_block);
        assert_eq!(fixture.is_log_marked_complete(), !is_last_block);
    }
}

#[test]
fn header_of_another_epoch_is_not_sent() {
    let mut fixture = Fixture::new(Process::Collator, 4);
    for (epoch, expected_count) in [(2, 0), (1, 1)] {
        let header = rubicon_types::Header {
            epoch,
            ..fixture.create_header(0)
        };
        fixture.handle_event(Event::HeaderSubmitted(Box::new(header)));
        assert_eq!(
            fixture.take_messages::<TickMessage>(Channel::Tick).len(),
            expected_count
        );
    }
}

#[test]
fn epoch_start_proves_the_notarized_blocks_that_lead_to_it() {
    let mut fixture = Fixture::start_voting(2);
    let mut head = fixture.get_state();
    fixture.prepare_epoch();
    let (last, finality) = (fixture.create_last_block(), &fixture.members.finality);
    let blocks = [
        last.block.block.clone(),
        fixture
            .machine
            .context
            .head
            .block
            .as_ref()
            .unwrap()
            .block
            .clone(),
    ];
    assert!(prove_next_block(finality, &head, &blocks).is_none());
    finality
        .add_epoch_starts(&[last.block.to_epoch_start(&fixture.members.epoch).unwrap()])
        .unwrap();
    assert!(prove_next_block(finality, &head, &blocks[..1]).is_none());
    while let Some(Checkpoint { block, state }) = prove_next_block(finality, &head, &blocks) {
        finality.verify_block(&block).unwrap();
        head = state;
    }
    assert_eq!(head, last.state);
}
