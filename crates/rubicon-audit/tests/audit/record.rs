//! A record in a form that tests can alter.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rubicon_audit::*;
use rubicon_ledger::*;
use rubicon_types::*;

#[derive(Clone)]
pub enum Source {
    External {
        input_index: u32,
        bytes: Vec<u8>,
    },
    Internal {
        key: QueueKey,
        emitted_lt: u64,
        transfer: Transfer,
    },
}

#[derive(Clone)]
pub struct Execution {
    pub source: Source,
    pub lt: u64,
    pub outcome: Outcome,
    pub charge: Charge,
    /// The destination, logical time and payload of each emitted message.
    pub emitted: Vec<(Address, u64, Transfer)>,
}

#[derive(Clone)]
pub struct Slot {
    pub account: Address,
    pub executions: Vec<Execution>,
}

#[derive(Clone)]
pub struct Block {
    pub master_height: u64,
    pub header: Header,
    pub position: ProcessingPosition,
    pub groups: Vec<Vec<Slot>>,
}

#[derive(Clone, Default)]
pub struct ShardRecord {
    pub opening: Vec<(Address, u64)>,
    pub blocks: Vec<Block>,
    pub answers: Vec<ClientAnswer>,
    pub balances: Vec<(Address, u64)>,
}

#[derive(Clone)]
pub struct Record {
    pub genesis: Genesis,
    pub shards: Vec<ShardRecord>,
}

impl Execution {
    fn from_traced(message: &TracedMessage<'_>) -> Self {
        let decode = |payload| Transfer::decode(payload).unwrap();
        let source = match message.source {
            TracedSource::External { input_index, bytes } => Source::External {
                input_index,
                bytes: bytes.to_vec(),
            },
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => Source::Internal {
                key,
                emitted_lt,
                transfer: decode(payload),
            },
        };
        let emitted = message
            .emitted()
            .map(|emitted| (emitted.destination, emitted.lt, decode(emitted.payload)));
        Self {
            source,
            lt: message.lt,
            outcome: message.outcome.try_into().unwrap(),
            charge: message.charge,
            emitted: emitted.collect(),
        }
    }

    fn write_to(&self, writer: &mut TraceWriter) {
        let payloads: Vec<_> = self
            .emitted
            .iter()
            .map(|(.., transfer)| transfer.encode())
            .collect();
        let emitted = self.emitted.iter().zip(&payloads);
        let emitted = emitted.map(|(&(destination, lt, _), payload)| Message {
            destination,
            lt,
            payload,
        });
        let source = match &self.source {
            Source::External { input_index, bytes } => TracedSource::External {
                input_index: *input_index,
                bytes,
            },
            &Source::Internal {
                key,
                emitted_lt,
                transfer,
            } => TracedSource::Internal {
                key,
                emitted_lt,
                payload: &transfer.encode(),
            },
        };
        writer.write_message(source, self.lt, self.outcome.into(), self.charge, emitted);
    }

    pub fn is_internal(&self) -> bool {
        matches!(self.source, Source::Internal { .. })
    }
}

impl Block {
    pub fn decode(master_height: u64, bytes: Bytes) -> Self {
        let trace = BlockTrace::decode(bytes).unwrap();
        let mut groups: Vec<Vec<Slot>> = Vec::new();
        for event in trace.events() {
            match event.unwrap() {
                TraceEvent::Group => groups.push(Vec::new()),
                TraceEvent::Slot(account) => groups.last_mut().unwrap().push(Slot {
                    account,
                    executions: Vec::new(),
                }),
                TraceEvent::Message(message) => {
                    let slot = groups.last_mut().unwrap().last_mut().unwrap();
                    slot.executions.push(Execution::from_traced(&message));
                }
            }
        }
        Self {
            master_height,
            header: trace.header,
            position: trace.position,
            groups,
        }
    }

    pub fn encode_trace(&self) -> Bytes {
        let mut writer = TraceWriter::new(&self.header, &self.position);
        for group in &self.groups {
            writer.start_group();
            for slot in group {
                writer.start_slot(&slot.account);
                slot.executions
                    .iter()
                    .for_each(|execution| execution.write_to(&mut writer));
            }
        }
        writer.finish()
    }

    pub fn list_executions(&self) -> impl Iterator<Item = &Execution> {
        self.groups
            .iter()
            .flatten()
            .flat_map(|slot| &slot.executions)
    }
}

impl ShardRecord {
    /// Lists the entries, with each answer `answer_delay_ms` of chain time after it was received.
    pub fn list_entries(&self, answer_delay_ms: i64) -> Vec<Entry> {
        let mut answers = self.answers.clone();
        answers.sort_by_key(|answer| answer.received_at_ms);
        let mut entries = vec![Entry::OpeningBalances(self.opening.clone())];
        for block in &self.blocks {
            let count = answers.partition_point(|answer| {
                answer.received_at_ms.saturating_add_signed(answer_delay_ms)
                    < block.header.chain_time_ms
            });
            entries.push(Entry::Answers(answers.drain(..count).collect()));
            entries.push(Entry::Block {
                master_height: block.master_height,
                trace: block.encode_trace(),
            });
        }
        entries.extend([
            Entry::Answers(answers),
            Entry::Balances(self.balances.clone()),
        ]);
        entries
    }
}

impl Record {
    pub fn list_blocks(&self) -> impl Iterator<Item = &Block> {
        self.shards.iter().flat_map(|shard| &shard.blocks)
    }

    pub fn list_blocks_mut(&mut self) -> impl Iterator<Item = &mut Block> {
        self.shards.iter_mut().flat_map(|shard| &mut shard.blocks)
    }

    pub fn list_slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.list_blocks_mut()
            .flat_map(|block| block.groups.iter_mut().flatten())
    }

    pub fn find_execution(&mut self, outcome: Outcome) -> &mut Execution {
        let mut executions = self.list_slots_mut().flat_map(|slot| &mut slot.executions);
        executions
            .find(|execution| execution.outcome == outcome)
            .unwrap()
    }

    /// Gives each payment the final answer that is true by the end of the record, if any.
    pub fn derive_answers(&mut self, payments: &[SignedPayment]) {
        let chain_id = self.genesis.compute_chain_id();
        let (mut statuses, mut bounced_ids) = (BTreeMap::new(), BTreeSet::new());
        let mut credit_times_ms: BTreeMap<Hash, Vec<u64>> = BTreeMap::new();
        for block in self.list_blocks() {
            let time_ms = block.header.chain_time_ms;
            for execution in block.list_executions() {
                match &execution.source {
                    Source::External { bytes, .. } => {
                        let payment =
                            SignedPayment::decode(&chain_id, bytes.clone().into()).unwrap();
                        let status = match execution.outcome {
                            Outcome::Executed => AnswerStatus::Settled,
                            outcome if outcome.consumes_sequence() => AnswerStatus::Failed,
                            Outcome::Expired => AnswerStatus::Expired,
                            Outcome::StaleSequence => AnswerStatus::Superseded,
                            _ => continue,
                        };
                        statuses.entry(*payment.id()).or_insert((status, time_ms));
                    }
                    Source::Internal { transfer, .. }
                        if (transfer.kind, transfer.hops) == (TransferKind::Credit, 0) =>
                    {
                        if execution.outcome == Outcome::Bounced {
                            bounced_ids.insert(transfer.payment_id);
                        }
                        credit_times_ms
                            .entry(transfer.payment_id)
                            .or_default()
                            .push(time_ms);
                    }
                    Source::Internal { .. } => {}
                }
            }
        }
        for payment in payments {
            let Some(&(status, time_ms)) = statuses.get(payment.id()) else {
                continue;
            };
            let times_ms = credit_times_ms
                .get(payment.id())
                .cloned()
                .unwrap_or_default();
            if status != AnswerStatus::Settled || times_ms.len() == payment.recipients().len() {
                let answer = ClientAnswer::new(
                    payment,
                    if bounced_ids.contains(payment.id()) {
                        AnswerStatus::Bounced
                    } else {
                        status
                    },
                    times_ms.into_iter().fold(time_ms, u64::max) + 100,
                );
                self.shards[payment.sender().shard(self.genesis.shard_count()).index()]
                    .answers
                    .push(answer);
            }
        }
    }

    /// Recomputes the parent hashes, position hashes and internal counts, as a faulty node would.
    pub fn repair_headers(&mut self) {
        for shard in &mut self.shards {
            let mut parent_hash = shard.blocks[0].header.parent_hash;
            for block in &mut shard.blocks {
                block.header.parent_hash = parent_hash;
                block.header.position_hash = block.position.hash();
                block.header.internal_count = block
                    .list_executions()
                    .filter(|execution| execution.is_internal())
                    .count() as u32;
                parent_hash = block.header.hash();
            }
        }
    }

    pub fn create_audit(&self, config: AuditConfig) -> Audit {
        Audit::new(
            &self.genesis,
            ShardSet::all(self.genesis.shard_count()),
            config,
        )
    }

    pub fn add_shard(&self, audit: &Audit, shard: ShardId, answer_delay_ms: i64) {
        for entry in self.shards[shard.index()].list_entries(answer_delay_ms) {
            audit.add_entry(shard, entry).unwrap();
        }
    }

    pub fn complete_audit(&self, audit: Audit, answer_delay_ms: i64) -> AuditReport {
        for shard in ShardSet::all(self.genesis.shard_count()).iter() {
            self.add_shard(&audit, shard, answer_delay_ms);
        }
        merge_summaries(&self.genesis, &audit.finish().unwrap())
    }

    pub fn run_audit(&self) -> AuditReport {
        self.complete_audit(self.create_audit(AuditConfig::default()), 0)
    }
}

pub fn list_kinds(report: &AuditReport) -> Vec<ViolationKind> {
    let kinds: BTreeSet<_> = report
        .violations
        .iter()
        .map(|violation| violation.kind)
        .collect();
    kinds.into_iter().collect()
}

#[track_caller]
pub fn assert_violation(report: &AuditReport, kind: ViolationKind, text: &str) {
    let is_expected =
        |violation: &Violation| violation.kind == kind && violation.detail.contains(text);
    assert!(
        report.violations.iter().any(is_expected),
        "expected {kind:?} with {text:?}: {report:#?}"
    );
}
