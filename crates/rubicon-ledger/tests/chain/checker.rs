//! Checks each final block against P1, P5, P7 and the rules of groups, logical times and positions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rubicon_ledger::{ExecutedMessage, Outcome, PaymentsBlock, Recipient, Transfer};
use rubicon_types::{
    Address, BlockTrace, Hash, Header, Limits, QueueKey, ShardId, TraceEvent, TracedMessage,
    TracedSource,
};

struct QueuedMessage {
    key: QueueKey,
    lt: u64,
    transfer: Transfer,
}

#[derive(Default)]
pub struct Checker {
    supply: u64,
    fees: u64,
    /// The unexecuted messages of each shard's accounts, in key order.
    in_flight: BTreeMap<(ShardId, Address), VecDeque<QueuedMessage>>,
    last_lts: BTreeMap<ShardId, u64>,
    consumed_ids: BTreeSet<Hash>,
    /// Which outcomes occurred, and how many ranges were open at once, to show what a test reached.
    pub outcome_codes: BTreeSet<u8>,
    pub peak_open_ranges: usize,
}

impl Checker {
    pub fn new(supply: u64) -> Self {
        Self {
            supply,
            ..Self::default()
        }
    }

    pub fn count_in_flight(&self) -> usize {
        self.in_flight.values().map(VecDeque::len).sum()
    }

    /// `balance_sum` is less what the accounts have minted, plus what they have burned.
    pub fn check_supply(&self, balance_sum: i128) {
        let in_flight: u64 = self
            .in_flight
            .values()
            .flatten()
            .map(|message| message.transfer.amount)
            .sum();
        assert_eq!(
            balance_sum + i128::from(in_flight) + i128::from(self.fees),
            self.supply.into(),
            "P7: money is conserved"
        );
    }

    pub fn check_block(
        &mut self,
        trace: &BlockTrace,
        block: &PaymentsBlock,
        master_height: u64,
        limits: &Limits,
    ) {
        let emitters = BTreeMap::from_iter(block.diff.iter().flat_map(|(_, slice)| {
            let entries = slice.iter().zip(block.list_emitters(slice));
            entries.map(|(message, emitter)| (message.lt, (message, emitter)))
        }));
        let (mut group_accounts, mut last_lts) = (BTreeSet::new(), BTreeMap::new());
        let (mut account, mut emitted, mut messages) = (Address::default(), Vec::new(), Vec::new());
        for event in trace.events() {
            match event.unwrap() {
                TraceEvent::Group => group_accounts.clear(),
                TraceEvent::Slot(address) => {
                    assert!(
                        group_accounts.insert(address),
                        "an account has one slot per group"
                    );
                    assert!(group_accounts.len() <= limits.max_group_slots.max(1) as usize);
                    account = address;
                }
                TraceEvent::Message(message) => {
                    let last_lt = last_lts.insert(account, message.lt);
                    assert!(
                        last_lt < Some(message.lt),
                        "an account's logical times rise"
                    );
                    self.check_message(block, account, &message);
                    if let TracedSource::External { input_index, .. } = message.source {
                        let payment = &block.externals[input_index as usize];
                        for credit in message.emitted() {
                            assert_eq!(emitters[&credit.lt], (credit, Some(payment)));
                        }
                    }
                    emitted.extend(message.emitted());
                    messages.push(message);
                }
            }
        }
        assert_eq!(
            messages.len() as u32,
            block.header.external_count + block.header.internal_count
        );
        self.check_logical_times(&block.header, messages);
        emitted.sort_by_key(|message| message.lt);
        let mut in_diff: Vec<_> = block
            .diff
            .iter()
            .flat_map(|(_, slice)| slice.iter())
            .collect();
        in_diff.sort_by_key(|message| message.lt);
        assert_eq!(
            in_diff, emitted,
            "the diff holds exactly the emitted messages"
        );
        self.fees += block.header.fees;
        self.enqueue_diff(block, master_height);
        self.check_position(block, limits);
    }

    /// By logical time, the leading externals come first, then the queue, then the other externals.
    fn check_logical_times(&mut self, header: &Header, mut messages: Vec<TracedMessage<'_>>) {
        messages.sort_by_key(|message| message.lt);
        let last_lt = self.last_lts.entry(header.shard).or_default();
        let mut external_count = 0;
        for message in messages {
            assert!(message.lt > *last_lt, "logical times rise");
            *last_lt = message.lt + message.emitted().count() as u64;
            assert!(*last_lt < header.end_lt);
            let (expected_count, added_count) = match message.source {
                TracedSource::External { input_index, .. } => (input_index, 1),
                TracedSource::Internal { .. } => (header.leading_external_count, 0),
            };
            assert_eq!(external_count, expected_count);
            external_count += added_count;
        }
    }

    fn check_message(
        &mut self,
        block: &PaymentsBlock,
        account: Address,
        message: &TracedMessage<'_>,
    ) {
        let header = &block.header;
        self.outcome_codes.insert(message.outcome);
        assert!(
            message
                .emitted()
                .zip(1..)
                .all(|(emitted, offset)| emitted.lt == message.lt + offset)
        );
        match message.source {
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => {
                let expected = self
                    .in_flight
                    .get_mut(&(header.shard, account))
                    .and_then(VecDeque::pop_front)
                    .unwrap();
                let executed = (key, emitted_lt, Transfer::decode(payload).unwrap());
                assert_eq!(
                    executed,
                    (expected.key, expected.lt, expected.transfer),
                    "P1: in order, exactly once"
                );
                assert!(emitted_lt < message.lt && key.master_height <= header.master_ref);
            }
            TracedSource::External { input_index, .. } => {
                let payment = &block.externals[input_index as usize];
                let outcome = Outcome::try_from(message.outcome).unwrap();
                assert_eq!(
                    (payment.sender(), message.outcome),
                    (account, block.outcomes[input_index as usize])
                );
                let is_expired = payment.expires_at_ms() < header.chain_time_ms;
                assert_eq!(
                    outcome == Outcome::Expired,
                    is_expired,
                    "P5: an expired payment never runs"
                );
                assert!(
                    !outcome.consumes_sequence() || self.consumed_ids.insert(*payment.id()),
                    "a payment runs once"
                );
                let credits = rubicon_ledger::list_credits(payment, message.outcome);
                assert_eq!(message.emitted().count(), credits.count());
            }
        }
    }

    fn enqueue_diff(&mut self, block: &PaymentsBlock, master_height: u64) {
        let (source_shard, source_height) = (block.header.shard, block.header.height);
        for (destination, slice) in block.diff.iter() {
            assert_eq!(
                &rubicon_types::Slice::decode(slice.as_bytes().clone()).unwrap(),
                slice
            );
            for (index_in_slice, message) in (0..).zip(slice.iter()) {
                let key = QueueKey {
                    master_height,
                    source_shard,
                    source_height,
                    index_in_slice,
                };
                let queued = QueuedMessage {
                    key,
                    lt: message.lt,
                    transfer: Transfer::decode(message.payload).unwrap(),
                };
                self.in_flight
                    .entry((destination, message.destination))
                    .or_default()
                    .push_back(queued);
            }
        }
    }

    /// The position and its published summary must agree with a recount of the queue.
    fn check_position(&mut self, block: &PaymentsBlock, limits: &Limits) {
        let (position, progress) = (&block.position, &block.header.progress);
        assert!(position.open_ranges.len() <= limits.max_open_ranges as usize);
        assert!(
            position
                .open_ranges
                .is_sorted_by(|left, right| left.account < right.account)
        );
        self.peak_open_ranges = self.peak_open_ranges.max(position.open_ranges.len());
        let mut backlog_count = 0;
        for ((_, account), messages) in self
            .in_flight
            .iter()
            .filter(|((shard, _), _)| *shard == block.header.shard)
        {
            let range = position
                .open_ranges
                .iter()
                .find(|range| range.account == *account);
            let pending_count = messages
                .iter()
                .filter(|message| message.key < position.read_to)
                .count() as u64;
            assert_eq!(
                range.map(|range| range.pending_count),
                (pending_count > 0).then_some(pending_count)
            );
            assert!(range.is_none_or(|range| range.from <= messages[0].key));
            assert!(
                messages
                    .iter()
                    .all(|message| !progress.is_executed(account, &message.key))
            );
            backlog_count += messages
                .iter()
                .filter(|message| message.key.master_height <= block.header.master_ref)
                .count();
        }
        assert!(progress.backlog_count <= backlog_count as u64);
        assert!(progress.backlog_count == backlog_count as u64 || progress.is_shard_congested);
    }
}

/// What the postings of the messages in `trace` add to each account's balance.
pub fn sum_postings(trace: &BlockTrace, block: &PaymentsBlock) -> BTreeMap<Address, i128> {
    let (mut changes, mut account) = (BTreeMap::new(), Address::default());
    let read_amount = |payload| Transfer::decode(payload).unwrap().amount;
    for event in trace.events() {
        let message = match event.unwrap() {
            TraceEvent::Group => continue,
            TraceEvent::Slot(address) => {
                account = address;
                continue;
            }
            TraceEvent::Message(message) => message,
        };
        let executed = match message.source {
            TracedSource::External { input_index, .. } => ExecutedMessage::Payment {
                payment: &block.externals[input_index as usize],
                outcome: message.outcome.try_into().unwrap(),
                fee: message.charge.fee,
            },
            TracedSource::Internal { payload, .. } => ExecutedMessage::Transfer {
                shard: block.header.shard,
                account,
                amount: read_amount(payload),
                emitted: message.emitted().next().map(|emitted| Recipient {
                    address: emitted.destination,
                    amount: read_amount(emitted.payload),
                }),
            },
        };
        *changes.entry(account).or_default() += executed.compute_balance_change();
    }
    changes
}
