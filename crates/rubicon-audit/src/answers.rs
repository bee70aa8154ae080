//! Matches client answers with executions, whichever of the two arrives first.
//!
//! A payment cannot execute after its expiry. So payments are grouped by expiry, and a group is
//! checked and dropped once chain time has passed it by the retention period.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use foldhash::{HashMap, HashSet};
use rubicon_ledger::{Outcome, SignedPayment};
use rubicon_types::{Address, Hash, ShardId};
use serde::{Deserialize, Serialize};

use crate::{
    AnswerStatus, AuditConfig, ClientAnswer,
    bounces::BouncedPayments,
    ledger::Ledger,
    violation::{Violations, check},
};

/// The range of expiries that one bucket covers.
const BUCKET_MS: u64 = 2048;

/// Identifies a payment by its expiry bucket and the first 8 bytes of its id.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct PaymentKey {
    bucket: u64,
    id_prefix: u64,
}

pub(crate) fn get_id_prefix(id: &Hash) -> u64 {
    u64::from_be_bytes(*id.0.first_chunk().expect("a hash has 32 bytes"))
}

impl PaymentKey {
    pub fn new(id: &Hash, expires_at_ms: u64) -> Self {
        Self {
            bucket: expires_at_ms / BUCKET_MS,
            id_prefix: get_id_prefix(id),
        }
    }
}

impl fmt::Display for PaymentKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "payment {:016x}", self.id_prefix)
    }
}

/// The block that consumed a payment's sequence number.
#[derive(Clone, Copy)]
struct Execution {
    block_index: u32,
    /// `Settled`, which stands for every answer that includes the debit, or `Failed`.
    status: AnswerStatus,
    last_destination: Option<ShardId>,
}

#[derive(Clone, Copy, Default)]
struct PaymentState {
    execution: Option<Execution>,
    answer: Option<AnswerStatus>,
}

/// When a block's payments were first reported as settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockSettlement {
    pub master_height: u64,
    pub chain_time_ms: u64,
    /// By destination shard: the earliest such answer, relative to `chain_time_ms`.
    pub delays_ms: Vec<Option<u32>>,
}

pub(crate) struct AnswerChecker {
    buckets: BTreeMap<u64, HashMap<u64, PaymentState>>,
    dropped_buckets: BTreeSet<u64>,
    /// Executed payments that had no answer when their bucket was dropped.
    unanswered: HashMap<PaymentKey, PaymentState>,
    /// The arrival times of the answers whose blocks have not been added yet.
    early_answers: HashMap<PaymentKey, u64>,
    /// The highest sequence number of each sender that was reported as superseded.
    superseded_sequences: BTreeMap<Address, u64>,
    /// The highest expiry that was reported as passed.
    max_expired_at_ms: Option<u64>,
    retention_ms: u64,
    max_unanswered_count: usize,
    shard_count: u8,
    pub blocks: Vec<BlockSettlement>,
    pub bounces: BouncedPayments,
    /// The id prefixes of the payments that were reported only as debited.
    debited: HashSet<u64>,
    pub answer_count: u64,
    pub unverified_count: u64,
}

impl AnswerChecker {
    pub fn new(shard_count: u8, config: &AuditConfig) -> Self {
        Self {
            buckets: BTreeMap::new(),
            dropped_buckets: BTreeSet::new(),
            unanswered: HashMap::default(),
            early_answers: HashMap::default(),
            superseded_sequences: BTreeMap::new(),
            max_expired_at_ms: None,
            retention_ms: config.answer_retention_ms,
            max_unanswered_count: config.max_in_flight_count / usize::from(shard_count),
            shard_count,
            blocks: Vec::new(),
            bounces: BouncedPayments::default(),
            debited: HashSet::default(),
            answer_count: 0,
            unverified_count: 0,
        }
    }

    /// Starts a block, and drops the buckets that its parent's chain time has left behind.
    pub fn start_block(
        &mut self,
        master_height: u64,
        chain_time_ms: u64,
        violations: &mut Violations,
    ) {
        let first_kept_bucket =
            self.get_chain_time_ms().saturating_sub(self.retention_ms) / BUCKET_MS;
        self.drop_buckets(first_kept_bucket, violations);
        self.blocks.push(BlockSettlement {
            master_height,
            chain_time_ms,
            delays_ms: Vec::new(),
        });
    }

    fn get_chain_time_ms(&self) -> u64 {
        self.blocks.last().map_or(0, |block| block.chain_time_ms)
    }

    fn drop_buckets(&mut self, first_kept_bucket: u64, violations: &mut Violations) {
        let kept = self.buckets.split_off(&first_kept_bucket);
        for (bucket, payments) in std::mem::replace(&mut self.buckets, kept) {
            let mut has_execution = false;
            for (id_prefix, state) in payments {
                let key = PaymentKey { bucket, id_prefix };
                has_execution |= state.execution.is_some();
                if state.answer.is_none() && self.unanswered.len() < self.max_unanswered_count {
                    self.unanswered.insert(key, state);
                }
            }
            // Without executions, a late answer can still be checked against an empty bucket.
            if has_execution {
                self.dropped_buckets.insert(bucket);
            }
        }
        self.early_answers.retain(|key, _| {
            let is_kept = key.bucket >= first_kept_bucket;
            check!(
                violations,
                Answer,
                is_kept,
                "{key} was reported as executed, but no block executed it"
            );
            is_kept
        });
    }

    /// Records that the current block consumed the sequence number of `payment`.
    pub fn add_execution(
        &mut self,
        payment: &SignedPayment,
        outcome: Outcome,
        violations: &mut Violations,
    ) {
        let key = PaymentKey::new(payment.id(), payment.expires_at_ms());
        let is_executed = outcome == Outcome::Executed;
        let last_recipient = payment.recipients().last().filter(|_| is_executed);
        let execution = Execution {
            block_index: self.blocks.len() as u32 - 1,
            status: if is_executed {
                AnswerStatus::Settled
            } else {
                AnswerStatus::Failed
            },
            last_destination: last_recipient
                .map(|recipient| recipient.address.shard(self.shard_count)),
        };
        let state = self
            .buckets
            .entry(key.bucket)
            .or_default()
            .entry(key.id_prefix)
            .or_default();
        state.execution = Some(execution);
        if let Some(status) = state.answer {
            let received_at_ms = self.early_answers.remove(&key).unwrap_or(u64::MAX);
            self.compare_answer(key, status, received_at_ms, execution, violations);
        }
    }

    pub fn add_answer(&mut self, answer: &ClientAnswer, violations: &mut Violations) {
        let ClientAnswer {
            status,
            received_at_ms,
            ..
        } = *answer;
        let key = PaymentKey::new(&answer.payment_id, answer.expires_at_ms);
        self.answer_count += 1;
        self.add_preconditions(key, answer, violations);
        let state = if self.dropped_buckets.contains(&key.bucket) {
            self.unanswered.get_mut(&key)
        } else {
            Some(
                self.buckets
                    .entry(key.bucket)
                    .or_default()
                    .entry(key.id_prefix)
                    .or_default(),
            )
        };
        let Some(state) = state else {
            self.unverified_count += 1;
            return;
        };
        let first_status = *state.answer.get_or_insert(status);
        // A forged payment also expires or is superseded. Either answer replaces `Forged`: it
        // forbids an execution too, and a later answer must equal it.
        let is_consistent = match (first_status, status) {
            (AnswerStatus::Forged, AnswerStatus::Expired | AnswerStatus::Superseded) => {
                state.answer = Some(status);
                true
            }
            (AnswerStatus::Expired | AnswerStatus::Superseded, AnswerStatus::Forged) => true,
            _ => status == first_status,
        };
        check!(
            violations,
            Answer,
            is_consistent,
            "{key} was reported as {first_status:?}, and then as {status:?}"
        );
        match (state.execution, status) {
            (Some(execution), _) => {
                self.compare_answer(key, status, received_at_ms, execution, violations)
            }
            (
                None,
                AnswerStatus::Settled
                | AnswerStatus::Bounced
                | AnswerStatus::Debited
                | AnswerStatus::Failed,
            ) => {
                let earliest_ms = self.early_answers.entry(key).or_insert(received_at_ms);
                *earliest_ms = received_at_ms.min(*earliest_ms);
            }
            (None, _) => {}
        }
    }

    /// Records what the end of the record must show for the answer to be true.
    fn add_preconditions(
        &mut self,
        key: PaymentKey,
        answer: &ClientAnswer,
        violations: &mut Violations,
    ) {
        let ClientAnswer {
            sender,
            sequence,
            expires_at_ms,
            received_at_ms,
            ..
        } = *answer;
        match answer.status {
            AnswerStatus::Expired => {
                self.max_expired_at_ms = self.max_expired_at_ms.max(Some(expires_at_ms));
                check!(
                    violations,
                    Answer,
                    received_at_ms > expires_at_ms,
                    "{key} was reported as Expired at {received_at_ms}, before its expiry {expires_at_ms}"
                );
            }
            AnswerStatus::Superseded => {
                let highest = self.superseded_sequences.entry(sender).or_default();
                *highest = sequence.max(*highest);
            }
            AnswerStatus::Bounced => drop(self.bounces.reported.insert(key.id_prefix)),
            AnswerStatus::Debited => drop(self.debited.insert(key.id_prefix)),
            AnswerStatus::Settled | AnswerStatus::Failed | AnswerStatus::Forged => {}
        }
    }

    fn compare_answer(
        &mut self,
        key: PaymentKey,
        status: AnswerStatus,
        received_at_ms: u64,
        execution: Execution,
        violations: &mut Violations,
    ) {
        let block = &mut self.blocks[execution.block_index as usize];
        let (height, chain_time_ms) = (execution.block_index + 1, block.chain_time_ms);
        check!(
            violations,
            Answer,
            match status {
                AnswerStatus::Bounced | AnswerStatus::Debited =>
                    execution.status == AnswerStatus::Settled,
                _ => execution.status == status,
            },
            "{key} was reported as {status:?}; block {height} makes it {:?}",
            execution.status
        );
        check!(
            violations,
            Answer,
            received_at_ms >= chain_time_ms,
            "{key} was reported as {status:?} at {received_at_ms}, before its block at {chain_time_ms}"
        );
        if let Some(shard) = execution.last_destination
            && status != AnswerStatus::Debited
            && let Ok(delay_ms) = u32::try_from(received_at_ms.saturating_sub(chain_time_ms))
        {
            block.delays_ms.resize(self.shard_count.into(), None);
            let earliest_ms = block.delays_ms[shard.index()].get_or_insert(delay_ms);
            *earliest_ms = delay_ms.min(*earliest_ms);
        }
    }

    /// Returns whether an executed payment was reported as settled or bounced.
    pub fn is_settled(&self, key: PaymentKey) -> bool {
        let state = self
            .buckets
            .get(&key.bucket)
            .and_then(|payments| payments.get(&key.id_prefix));
        match state.or_else(|| self.unanswered.get(&key)) {
            Some(state) => matches!(
                state.answer,
                Some(AnswerStatus::Settled | AnswerStatus::Bounced)
            ),
            None => self.is_dropped_as_settled(key.id_prefix),
        }
    }

    /// An executed payment is dropped with its answer, unless `unanswered` had no capacity for it.
    fn is_dropped_as_settled(&self, id_prefix: u64) -> bool {
        self.unanswered.len() < self.max_unanswered_count && !self.debited.contains(&id_prefix)
    }

    /// Checks the answers that depend on the last block.
    pub fn finish(&mut self, ledger: &Ledger, violations: &mut Violations) {
        self.drop_buckets(u64::MAX, violations);
        let unanswered: HashSet<u64> = self.unanswered.keys().map(|key| key.id_prefix).collect();
        let is_settled =
            |id_prefix| !unanswered.contains(&id_prefix) && self.is_dropped_as_settled(id_prefix);
        self.bounces.check_returned(is_settled, violations);
        let chain_time_ms = self.get_chain_time_ms();
        if let Some(expires_at_ms) = self.max_expired_at_ms {
            check!(
                violations,
                Answer,
                expires_at_ms < chain_time_ms,
                "a payment with expiry {expires_at_ms} was reported as Expired; chain time is {chain_time_ms}"
            );
        }
        for (sender, &sequence) in &self.superseded_sequences {
            let next_sequence = ledger.get_next_sequence(sender);
            check!(
                violations,
                Answer,
                sequence < next_sequence,
                "sequence {sequence} of {sender} was reported as Superseded; its next sequence is {next_sequence}"
            );
        }
    }
}
