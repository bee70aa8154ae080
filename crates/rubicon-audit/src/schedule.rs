//! Checks one block's groups, slots, message order and logical times.

use std::ops::Range;

use foldhash::HashMap;
use rubicon_types::{
    Address, Hash, Header, Message, QueueKey, TracedMessage, TracedSource, hash_inbound_messages,
};

use crate::{
    ViolationKind,
    violation::{Violations, check},
};

const GROUP_TAG: u8 = 0;
const SLOT_TAG: u8 = 1;
const INTERNAL_TAG: u8 = 4;

/// Orders one account's messages in a block: externals by input index, and internals by key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum MessageRank {
    LeadingExternal(u32),
    Internal(QueueKey),
    TrailingExternal(u32),
}

/// What one account has done so far in the block.
#[derive(Clone, Copy, Default)]
struct AccountActivity {
    last_group: u32,
    last_rank: Option<MessageRank>,
    end_lt: u64,
}

/// Call order: [`Self::start_group`], [`Self::start_slot`] and [`Self::check_message`] in trace
/// order, then [`Self::finish_block`], which resets the checker.
#[derive(Default)]
pub(crate) struct ScheduleChecker {
    /// The number of the current group, from 1.
    group: u32,
    slot: Option<(Address, AccountActivity)>,
    finished_slots: HashMap<Address, AccountActivity>,
    /// The logical times of each message and its emitted messages.
    lt_intervals: Vec<(Range<u64>, MessageRank)>,
    max_inbound_lt: Option<u64>,
    /// The input of `groups_hash` so far.
    encoded_plan: Vec<u8>,
    /// Where the current group starts in `encoded_plan`.
    group_offset: usize,
    /// The key, destination, logical time and range in `payloads` of each inbound message.
    inbound: Vec<(QueueKey, Address, u64, Range<usize>)>,
    payloads: Vec<u8>,
}

impl ScheduleChecker {
    pub fn start_group(&mut self) {
        self.finish_slot();
        self.group += 1;
        self.group_offset = self.encoded_plan.len();
        self.encoded_plan.push(GROUP_TAG);
    }

    pub fn start_slot(&mut self, account: Address, violations: &mut Violations) {
        self.finish_slot();
        self.encode_step(SLOT_TAG);
        let activity = self
            .finished_slots
            .get(&account)
            .copied()
            .unwrap_or_default();
        let group = self.group;
        check!(
            violations,
            Slot,
            activity.last_group < group,
            "account {account} has more than one slot in group {group}"
        );
        self.slot = Some((
            account,
            AccountActivity {
                last_group: group,
                ..activity
            },
        ));
    }

    fn encode_step(&mut self, step: impl borsh::BorshSerialize) {
        step.serialize(&mut self.encoded_plan)
            .expect("writing to a vector cannot fail");
    }

    fn finish_slot(&mut self) {
        if let Some((account, activity)) = self.slot.take() {
            self.finished_slots.insert(account, activity);
        }
    }

    /// Returns the account of the current slot, or `None` if the message is outside any slot.
    pub fn check_message(
        &mut self,
        header: &Header,
        message: &TracedMessage<'_>,
        emitted_count: usize,
        violations: &mut Violations,
    ) -> Option<Address> {
        let lt = message.lt;
        check!(
            violations,
            Slot,
            self.slot.is_some(),
            "the message at lt {lt} is in no slot"
        );

        let rank = match message.source {
            TracedSource::External { input_index, .. } => {
                // The hash covers only the queue's groups.
                self.encoded_plan.truncate(self.group_offset);
                match input_index < header.leading_external_count {
                    true => MessageRank::LeadingExternal(input_index),
                    false => MessageRank::TrailingExternal(input_index),
                }
            }
            TracedSource::Internal {
                key,
                emitted_lt,
                payload,
            } => {
                self.encode_step((INTERNAL_TAG, key));
                let destination = self.slot.map(|(account, _)| account).unwrap_or_default();
                let start = self.payloads.len();
                self.payloads.extend_from_slice(payload);
                (self.inbound).push((key, destination, emitted_lt, start..self.payloads.len()));
                self.max_inbound_lt = self.max_inbound_lt.max(Some(emitted_lt));
                MessageRank::Internal(key)
            }
        };
        let (account, activity) = self.slot.as_mut()?;
        let AccountActivity {
            last_rank, end_lt, ..
        } = *activity;
        check!(
            violations,
            ExactlyOnce,
            Some(rank) != last_rank,
            "account {account} ran {rank:?} twice"
        );
        check!(
            violations,
            Order,
            Some(rank) >= last_rank,
            "account {account} ran {rank:?} after {last_rank:?}"
        );
        check!(
            violations,
            LogicalTime,
            lt >= end_lt,
            "account {account} ran a message at lt {lt}; expected at least {end_lt}"
        );
        activity.last_rank = Some(rank);
        activity.end_lt = lt.saturating_add(1 + emitted_count as u64);
        self.lt_intervals.push((lt..activity.end_lt, rank));
        Some(*account)
    }

    /// Checks that logical times are distinct, follow the inbound messages' and, apart from the
    /// order among internal messages, rise with the rank.
    fn check_logical_times(
        &mut self,
        parent: &Header,
        header: &Header,
        violations: &mut Violations,
    ) {
        let mut minimum_lt = parent.end_lt;
        let minimum_queue_lt = self.max_inbound_lt.map_or(0, |lt| lt.saturating_add(1));
        let mut last_rank = None;
        self.lt_intervals
            .sort_unstable_by_key(|(interval, _)| interval.start);
        for (interval, mut rank) in self.lt_intervals.drain(..) {
            if !matches!(rank, MessageRank::LeadingExternal(_)) {
                minimum_lt = minimum_lt.max(minimum_queue_lt);
            }
            if let MessageRank::Internal(key) = &mut rank {
                *key = QueueKey::start_of(0);
            }
            check!(
                violations,
                LogicalTime,
                Some(rank) >= last_rank,
                "{rank:?} has lt {}, which is above that of {last_rank:?}",
                interval.start
            );
            last_rank = Some(rank);
            check!(
                violations,
                LogicalTime,
                interval.start >= minimum_lt,
                "a message has lt {}; expected at least {minimum_lt}",
                interval.start
            );
            minimum_lt = interval.end;
        }
        check!(
            violations,
            LogicalTime,
            header.end_lt >= minimum_lt,
            "end_lt is {}; expected at least {minimum_lt}",
            header.end_lt
        );
    }

    pub fn finish_block(&mut self, parent: &Header, header: &Header, violations: &mut Violations) {
        self.check_logical_times(parent, header, violations);
        let messages = self.inbound.drain(..).map(|(key, destination, lt, range)| {
            let payload = &self.payloads[range];
            (
                key,
                Message {
                    destination,
                    lt,
                    payload,
                },
            )
        });
        (self.encoded_plan).extend(hash_inbound_messages(messages.collect()));
        self.payloads.clear();
        self.encode_step(header.end_lt);
        let expected = Hash::of(&self.encoded_plan);
        violations.check_equal(
            ViolationKind::Commitment,
            "groups_hash",
            header.groups_hash,
            expected,
        );
        self.encoded_plan.clear();
        self.group_offset = 0;
        self.finished_slots.clear();
        (self.group, self.slot, self.max_inbound_lt) = (0, None, None);
    }
}
