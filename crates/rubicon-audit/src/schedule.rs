//! Checks one block's groups, slots, message order and logical times.

use std::ops::Range;

use foldhash::HashMap;
use rubicon_types::{Address, Header, QueueKey, TracedMessage, TracedSource};

use crate::violation::{Violations, check};

/// Orders one account's messages in a block: internals by key, then externals by input index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum MessageRank {
    Internal(QueueKey),
    External(u32),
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
    lt_intervals: Vec<Range<u64>>,
    max_inbound_lt: Option<u64>,
}

impl ScheduleChecker {
    pub fn start_group(&mut self) {
        self.finish_slot();
        self.group += 1;
    }

    pub fn start_slot(&mut self, account: Address, violations: &mut Violations) {
        self.finish_slot();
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

    fn finish_slot(&mut self) {
        if let Some((account, activity)) = self.slot.take() {
            self.finished_slots.insert(account, activity);
        }
    }

    /// Returns the account of the current slot, or `None` if the message is outside any slot.
    pub fn check_message(
        &mut self,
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
        let (account, activity) = self.slot.as_mut()?;
        let rank = match message.source {
            TracedSource::External { input_index, .. } => MessageRank::External(input_index),
            TracedSource::Internal {
                key, emitted_lt, ..
            } => {
                self.max_inbound_lt = self.max_inbound_lt.max(Some(emitted_lt));
                MessageRank::Internal(key)
            }
        };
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
        self.lt_intervals.push(lt..activity.end_lt);
        Some(*account)
    }

    pub fn finish_block(&mut self, parent: &Header, header: &Header, violations: &mut Violations) {
        let mut minimum_lt = self.max_inbound_lt.map_or(0, |lt| lt.saturating_add(1));
        minimum_lt = minimum_lt.max(parent.end_lt);
        self.lt_intervals
            .sort_unstable_by_key(|interval| interval.start);
        for interval in self.lt_intervals.drain(..) {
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
        self.finished_slots.clear();
        (self.group, self.slot, self.max_inbound_lt) = (0, None, None);
    }
}
