//! Waits until the destinations' final headers show that a payment's credits were executed.

use std::collections::BTreeMap;

use rubicon_master::MasterState;
use rubicon_types::{Address, Progress, QueueKey, ShardId, SignedPayment};
use slab::Slab;

use crate::{session::Ticket, window::BlockSummary};

/// A key at or above that of every message of `block` in a destination's queue.
pub(crate) fn get_last_key(shard: ShardId, block: &BlockSummary) -> QueueKey {
    QueueKey {
        master_height: block.master_height,
        source_shard: shard,
        source_height: block.height,
        index_in_slice: u32::MAX,
    }
}

/// Whether `state` shows every credit of `payment`, whose block has the last key `key`, as executed.
pub(crate) fn is_settled(state: &MasterState, payment: &SignedPayment, key: &QueueKey) -> bool {
    payment.recipients().all(|recipient| {
        let shard = recipient.address.shard(state.shards.len() as u8);
        state.shards[shard.index()]
            .header
            .progress
            .is_executed(&recipient.address, key)
    })
}

/// A submission whose payment was debited.
pub(crate) struct Waiter {
    pub ticket: Ticket,
    pub key: QueueKey,
    remaining_credits: usize,
}

/// The credits that one shard has yet to execute, as indexes of waiters.
#[derive(Default)]
struct Destination {
    /// Credits that the shard has not read.
    unread: BTreeMap<QueueKey, Vec<(Address, usize)>>,
    /// Credits that it has read, to accounts with an open range.
    backlogged: BTreeMap<Address, BTreeMap<QueueKey, Vec<usize>>>,
}

/// Each credit is visited at most twice, however many blocks it waits.
pub(crate) struct Settlement {
    destinations: Vec<Destination>,
    waiters: Slab<Waiter>,
    credit_count: usize,
}

impl Settlement {
    pub fn new(shard_count: u8) -> Self {
        Self {
            destinations: (0..shard_count).map(|_| Destination::default()).collect(),
            waiters: Slab::new(),
            credit_count: 0,
        }
    }

    pub fn credit_count(&self) -> usize {
        self.credit_count
    }

    /// Waits for the credits at `key` to `recipients`, of which there must be at least one.
    pub fn add_waiter(
        &mut self,
        ticket: Ticket,
        key: QueueKey,
        recipients: impl ExactSizeIterator<Item = Address>,
    ) {
        let remaining_credits = recipients.len();
        self.credit_count += remaining_credits;
        let waiter = self.waiters.insert(Waiter {
            ticket,
            key,
            remaining_credits,
        });
        let shard_count = self.destinations.len() as u8;
        for recipient in recipients {
            let destination = &mut self.destinations[recipient.shard(shard_count).index()];
            destination
                .unread
                .entry(key)
                .or_default()
                .push((recipient, waiter));
        }
    }

    /// Applies the final `progress` of `shard`, and passes each settled waiter to `settle`.
    pub fn apply_progress(
        &mut self,
        shard: ShardId,
        progress: &Progress,
        mut settle: impl FnMut(Waiter),
    ) {
        let Destination { unread, backlogged } = &mut self.destinations[shard.index()];
        let mut complete_credit = |index: usize| {
            self.credit_count -= 1;
            self.waiters[index].remaining_credits -= 1;
            if self.waiters[index].remaining_credits == 0 {
                settle(self.waiters.remove(index));
            }
        };
        backlogged.retain(|account, credits| {
            while let Some(entry) = credits.first_entry()
                && progress.is_executed(account, entry.key())
            {
                entry.remove().into_iter().for_each(&mut complete_credit);
            }
            !credits.is_empty()
        });
        while let Some(entry) = unread.first_entry()
            && *entry.key() < progress.executed_to
        {
            let (key, credits) = entry.remove_entry();
            for (account, waiter) in credits {
                match progress.is_executed(&account, &key) {
                    true => complete_credit(waiter),
                    false => backlogged
                        .entry(account)
                        .or_default()
                        .entry(key)
                        .or_default()
                        .push(waiter),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rubicon_types::OpenRange;

    use super::*;
    use crate::test_payments::summarize_block;

    const HOT: Address = Address([0; 32]);
    const COLD: Address = Address([2; 32]);
    const REMOTE: Address = Address([1; 32]);

    fn apply(
        settlement: &mut Settlement,
        shard: u8,
        read_to: u64,
        hot_from: Option<u64>,
    ) -> Vec<u64> {
        let range = |from| OpenRange {
            account: HOT,
            from: QueueKey::start_of(from),
            pending_count: 1,
        };
        let progress = Progress {
            executed_to: QueueKey::start_of(read_to),
            oldest_ranges: hot_from.map(range).into_iter().collect(),
            ..Progress::default()
        };
        let mut settled = Vec::new();
        settlement.apply_progress(ShardId(shard), &progress, |waiter| {
            settled.push(waiter.ticket.index)
        });
        settled
    }

    #[test]
    fn payment_settles_with_its_last_credit() {
        let mut settlement = Settlement::new(2);
        let payments = [
            (1, vec![HOT]),
            (2, vec![HOT]),
            (2, vec![COLD]),
            (2, vec![COLD, REMOTE]),
        ];
        for (index, (height, recipients)) in (0..).zip(payments) {
            let ticket = Ticket {
                session: 0,
                index,
                waits_for_settlement: true,
            };
            settlement.add_waiter(
                ticket,
                get_last_key(ShardId(1), &summarize_block(height)),
                recipients.into_iter(),
            );
        }
        assert_eq!(apply(&mut settlement, 0, 1, None), [0u64; 0]);
        assert_eq!(apply(&mut settlement, 0, 3, Some(1)), [2]);
        assert_eq!(apply(&mut settlement, 0, 3, Some(2)), [0]);
        assert_eq!(apply(&mut settlement, 1, 3, None), [3]);
        assert_eq!(apply(&mut settlement, 0, 3, None), [1]);
        assert_eq!(settlement.credit_count(), 0);
    }
}
