//! Replays one shard's blocks.

mod header;

use std::sync::Arc;

use foldhash::HashMap;
use rubicon_ledger::{Outcome, SignedPayment, Transfer, TransferKind, create_outcome_leaf};
use rubicon_types::{
    Address, BlockTrace, Bounce, DecodeError, Genesis, GenesisShard, Hash, Header, Limits, Message,
    OutcomeLeaf, QueueKey, Revisions, ShardId, TraceEvent, TracedMessage, TracedSource,
};

use crate::{
    AuditConfig, Entry, ShardPosition, ShardSummary,
    ViolationKind::{self, Balance, Malformed},
    answers::{AnswerChecker, PaymentKey, get_id_prefix},
    ledger::Ledger,
    outbox::{EmittedMessage, MessageTotals, Outbox},
    position::{PositionChecker, PositionTable},
    schedule::ScheduleChecker,
    violation::{Violations, check},
};

/// What the replay of one block has collected so far.
struct BlockReplay<'a> {
    trace: &'a BlockTrace,
    externals: Vec<(u32, SignedPayment, OutcomeLeaf)>,
    /// The bounced credits, with the master heights of their queue keys.
    bounces: Vec<(Bounce, u64)>,
    internal_count: u32,
    emitted: Vec<EmittedMessage<'a>>,
}

pub(crate) struct ShardAuditor {
    shard: ShardId,
    shard_count: u8,
    chain_id: Hash,
    first_epoch: u32,
    opening: GenesisShard,
    limits: Limits,
    revisions: Revisions,
    has_execution_digests: bool,
    /// The last block's header, and the master block that finalized it.
    parent: Header,
    parent_master_height: u64,
    parent_range_count: usize,
    ledger: Ledger,
    schedule: ScheduleChecker,
    position: PositionChecker,
    positions: Arc<PositionTable>,
    outbox: Outbox,
    answers: AnswerChecker,
    signature_check_interval: u64,
    unverified_payments: Vec<SignedPayment>,
    /// The executed messages by source shard.
    inbound: Vec<MessageTotals>,
    /// By master height: the chain time of the first block that executed one of its messages.
    first_execution_ms: HashMap<u64, u64>,
    external_count: u64,
    fees: u128,
    violations: Violations,
}

impl ShardAuditor {
    pub fn new(
        genesis: &Genesis,
        chain_id: Hash,
        shard: ShardId,
        positions: Arc<PositionTable>,
        config: &AuditConfig,
    ) -> Self {
        let shard_count = genesis.shard_count();
        let max_retained_count = config.max_in_flight_count / usize::from(shard_count);
        Self {
            shard,
            shard_count,
            chain_id,
            first_epoch: genesis.config.epoch,
            opening: genesis.shards[shard.index()].clone(),
            limits: genesis.config.limits.clone(),
            has_execution_digests: genesis.config.execution_rounds > 0,
            parent: genesis.get_header(shard),
            parent_master_height: 0,
            parent_range_count: 0,
            revisions: Revisions::default(),
            ledger: Ledger::new(genesis, shard),
            schedule: ScheduleChecker::default(),
            position: PositionChecker::default(),
            outbox: Outbox::new(shard_count, positions.clone(), max_retained_count),
            positions,
            answers: AnswerChecker::new(shard_count, config),
            signature_check_interval: config.signature_check_interval,
            unverified_payments: Vec::new(),
            inbound: vec![MessageTotals::default(); shard_count.into()],
            first_execution_ms: HashMap::default(),
            external_count: 0,
            fees: 0,
            violations: Violations::new(shard),
        }
    }

    pub fn add_entry(&mut self, entry: Entry) {
        match entry {
            Entry::OpeningBalances(balances) => self.add_opening_balances(&balances),
            Entry::Block {
                master_height,
                trace,
            } => match BlockTrace::decode(trace) {
                Ok(trace) => self.add_block(master_height, trace),
                Err(error) => self
                    .violations
                    .add(Malformed, format_args!("next trace: {error}")),
            },
            Entry::Revisions(revisions) => self.revisions = revisions,
            Entry::Answers(answers) => {
                for answer in &answers {
                    self.check_membership(Malformed, &answer.sender);
                    self.answers.add_answer(answer, &mut self.violations);
                }
            }
            Entry::Balances(balances) => {
                for (address, balance) in balances {
                    let expected = self.ledger.get_account(&address).balance;
                    check!(
                        self.violations,
                        Balance,
                        balance == expected,
                        "the balance of {address} was reported as {balance}; expected {expected}"
                    );
                }
            }
        }
    }

    fn check_membership(&mut self, kind: ViolationKind, account: &Address) {
        let shard = account.shard(self.shard_count);
        if shard != self.shard {
            self.violations.add(
                kind,
                format_args!("account {account} belongs to shard {shard}"),
            );
        }
    }

    fn add_opening_balances(&mut self, balances: &[(Address, u64)]) {
        for (address, balance) in balances {
            self.check_membership(Balance, address);
            check!(
                self.violations,
                Balance,
                self.answers.blocks.is_empty() && self.ledger.create_account(*address, *balance),
                "the opening balance of {address} is repeated or follows a block"
            );
        }
    }

    fn check_opening_state(&mut self) {
        // `rubicon genesis` creates listed accounts in address order, whatever order the list has.
        let mut state_root = self.ledger.compute_state_root();
        if state_root != self.opening.state_root {
            self.ledger.sort_accounts();
            state_root = self.ledger.compute_state_root();
        }
        let (ledger, opening) = (&self.ledger, &self.opening);
        let (count, supply) = (ledger.count_accounts(), ledger.sum_balances());
        self.violations.check_equal(
            Balance,
            "opening account count",
            count,
            opening.account_count,
        );
        self.violations
            .check_equal(Balance, "opening supply", supply, opening.supply.into());
        self.violations.check_equal(
            Balance,
            "opening state_root",
            state_root,
            opening.state_root,
        );
    }

    fn add_block(&mut self, master_height: u64, trace: BlockTrace) {
        if self.answers.blocks.is_empty() {
            self.check_opening_state();
        }
        let header = &trace.header;
        self.violations.height = header.height;
        self.check_header_chain(master_height, header);
        self.answers
            .start_block(master_height, header.chain_time_ms, &mut self.violations);
        if let Some(revision) = self.revisions.find_revision(self.parent.master_ref) {
            (self.ledger).apply_revisions(&self.revisions, revision.master_height);
            self.limits = revision.limits.clone();
        }
        self.ledger.start_block();
        let mut replay = BlockReplay {
            trace: &trace,
            externals: Vec::new(),
            bounces: Vec::new(),
            internal_count: 0,
            emitted: Vec::new(),
        };
        if let Err(error) = self.replay_events(&mut replay) {
            self.violations.add(Malformed, format_args!("{error}"));
        }
        self.schedule
            .finish_block(&self.parent, header, &mut self.violations);
        self.position
            .finish_block(header, &trace.position, &mut self.violations);
        self.outbox
            .add_block(header, master_height, &replay.emitted, &mut self.violations);
        self.check_totals(&replay);
        self.check_bounces(&replay);
        self.check_externals(header, replay.externals);
        self.parent_range_count = trace.position.open_ranges.len();
        let (shard, height, position) = (self.shard, header.height, trace.position);
        self.positions.update_position(ShardPosition {
            shard,
            height,
            position,
        });
        (self.parent, self.parent_master_height) = (trace.header, master_height);
    }

    fn replay_events(&mut self, replay: &mut BlockReplay<'_>) -> Result<(), DecodeError> {
        for event in replay.trace.events() {
            match event? {
                TraceEvent::Group => self.schedule.start_group(),
                TraceEvent::Slot(account) => {
                    self.check_membership(ViolationKind::Slot, &account);
                    self.schedule.start_slot(account, &mut self.violations);
                }
                TraceEvent::Message(message) => self.replay_message(replay, &message)?,
            }
        }
        Ok(())
    }

    fn replay_message<'a>(
        &mut self,
        replay: &mut BlockReplay<'a>,
        traced: &TracedMessage<'a>,
    ) -> Result<(), DecodeError> {
        let emitted_count = traced.emitted().count();
        let Some(account) = self.schedule.check_message(
            &replay.trace.header,
            traced,
            emitted_count,
            &mut self.violations,
        ) else {
            return Ok(());
        };
        let mut payment_key = None;
        let outcome = match traced.source {
            TracedSource::External { input_index, bytes } => {
                let bytes = replay.trace.bytes.slice_ref(bytes);
                let payment = SignedPayment::decode(&self.chain_id, bytes)?;
                let outcome = self.replay_payment(&replay.trace.header, account, &payment);
                payment_key = Some(PaymentKey::new(payment.id(), payment.expires_at_ms()));
                if traced.outcome == u8::from(outcome) {
                    let kind = ViolationKind::Execution;
                    self.violations.check_equal(
                        kind,
                        "a payment's charge",
                        traced.charge,
                        self.ledger.charge,
                    );
                }
                let leaf = create_outcome_leaf(traced, &payment);
                replay.externals.push((input_index, payment, leaf));
                outcome
            }
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => {
                replay.internal_count += 1;
                let message = Message {
                    destination: account,
                    lt: emitted_lt,
                    payload,
                };
                self.replay_transfer(replay, key, &message)?
            }
        };
        self.compare_result(account, traced, outcome);
        for message in traced.emitted() {
            let amount = Transfer::decode(message.payload)?.amount;
            replay.emitted.push(EmittedMessage {
                message,
                amount,
                payment: payment_key,
            });
        }
        Ok(())
    }

    fn replay_payment(
        &mut self,
        header: &Header,
        account: Address,
        payment: &SignedPayment,
    ) -> Outcome {
        check!(
            self.violations,
            Slot,
            payment.sender() == account,
            "payment {} of {} is in the slot of {account}",
            payment.id(),
            payment.sender()
        );
        let outcome = self.ledger.apply_payment(payment, header.chain_time_ms);
        if outcome.consumes_sequence() {
            self.answers
                .add_execution(payment, outcome, &mut self.violations);
        }
        outcome
    }

    fn replay_transfer(
        &mut self,
        replay: &mut BlockReplay<'_>,
        key: QueueKey,
        message: &Message<'_>,
    ) -> Result<Outcome, DecodeError> {
        let trace = replay.trace;
        let (account, header) = (message.destination, &trace.header);
        check!(
            self.violations,
            Finality,
            key.master_height <= header.master_ref,
            "account {account} ran {key:?}, which is beyond master_ref {}",
            header.master_ref
        );
        self.position
            .check_execution(&account, key, &trace.position, &mut self.violations);
        let totals = self.inbound.get_mut(key.source_shard.index());
        *totals.ok_or_else(|| DecodeError(format!("{key:?} names an unknown shard")))? +=
            MessageTotals::from_message(key, message);
        self.first_execution_ms
            .entry(key.master_height)
            .or_insert(header.chain_time_ms);
        let transfer = Transfer::decode(message.payload)?;
        let outcome = self
            .ledger
            .apply_transfer(account, &transfer, header.chain_time_ms);
        // The bounce of a forwarded share does not change the payment's result.
        let id_prefix = (transfer.hops == 0).then(|| get_id_prefix(&transfer.payment_id));
        if outcome == Outcome::Bounced {
            let (source_shard, lt) = (key.source_shard, message.lt);
            replay
                .bounces
                .push((Bounce { source_shard, lt }, key.master_height));
            self.answers.bounces.bounced.extend(id_prefix);
        } else if transfer.kind == TransferKind::Bounce {
            self.answers.bounces.returned.extend(id_prefix);
        }
        Ok(outcome)
    }

    /// Compares a traced message with the ledger's outcome and emitted messages.
    fn compare_result(&mut self, account: Address, traced: &TracedMessage<'_>, expected: Outcome) {
        let lt = traced.lt;
        if traced.outcome != u8::from(expected) {
            let actual = Outcome::try_from(traced.outcome);
            let involves = |outcome| expected == outcome || actual.as_ref() == Ok(&outcome);
            let kind = if involves(Outcome::Expired) {
                ViolationKind::Expiry
            } else if involves(Outcome::StaleSequence) || involves(Outcome::SequenceGap) {
                ViolationKind::Sequence
            } else {
                ViolationKind::Execution
            };
            let name = format!("the outcome of account {account} at lt {lt}");
            return self
                .violations
                .check_equal(kind, &name, actual, Ok(expected));
        }
        let actual = traced.emitted().map(|message| {
            let transfer = Transfer::decode(message.payload).ok();
            (message.lt.wrapping_sub(lt), message.destination, transfer)
        });
        let emitted = &self.ledger.emitted;
        let expected = (1..)
            .zip(emitted)
            .map(|(offset, &(to, transfer))| (offset, to, Some(transfer)));
        check!(
            self.violations,
            Execution,
            actual.eq(expected),
            "account {account} emitted the wrong messages at lt {lt}; expected {emitted:?}"
        );
    }

    pub fn finish(mut self) -> ShardSummary {
        if self.answers.blocks.is_empty() {
            self.check_opening_state();
        } else if !self.has_execution_digests {
            // Recomputing the digests would cost as much as running a verifier.
            let expected = self.ledger.compute_state_root();
            self.violations
                .check_equal(Balance, "state_root", self.parent.state_root, expected);
        }
        self.verify_signatures();
        let outbound = self.outbox.finish(|key| self.answers.is_settled(key));
        self.answers.finish(&self.ledger, &mut self.violations);
        let (shard, height, position) = (self.shard, self.parent.height, self.position.position);
        ShardSummary {
            chain_id: self.chain_id,
            end: ShardPosition {
                shard,
                height,
                position,
            },
            external_count: self.external_count,
            answer_count: self.answers.answer_count,
            unverified_answer_count: self.answers.unverified_count,
            balances: self.ledger.sum_balances(),
            fees: self.fees,
            minted: self.ledger.sum_issuances().minted,
            burned: self.ledger.sum_issuances().burned,
            inbound: self.inbound,
            outbound,
            blocks: self.answers.blocks,
            bounces: self.answers.bounces,
            first_execution_ms: self.first_execution_ms.into_iter().collect(),
            violations: self.violations,
        }
    }
}
