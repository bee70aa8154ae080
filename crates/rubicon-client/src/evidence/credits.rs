//! Turns proved debits into `SETTLED` or `BOUNCED`, from the final headers of the recipients' shards.

use std::collections::BTreeMap;

use rubicon_ledger::SignedPayment;
use rubicon_types::{
    Address, CreditSet, Hash, Header, ProcessingPosition, QueueKey, ShardId, SourceBlock,
};
use slab::Slab;

use super::{MAX_SETTLEMENT_RECIPIENTS, SettlementEvidence};
use crate::proto::{PaymentResult, PaymentStatus};

/// The debited payments whose credits are undecided, each with the caller's token `T`.
///
/// Call [`add_debit`](Self::add_debit), then [`apply_header`](Self::apply_header) with final
/// headers, which may skip heights. Pass the verified answer to each query that it returns to
/// [`apply_bounces`](Self::apply_bounces). [`take_results`](Self::take_results) returns each payment once.
///
/// A header that does not list all open ranges hides executed credits. So also fetch the settlement
/// proof that [`take_probe`](Self::take_probe) names, for the position in it.
#[derive(Debug)]
pub struct CreditTracker<T> {
    destinations: Vec<Destination>,
    debits: Debits<T>,
}

/// Executed credits that a header cannot decide, because their shard has bounced some credit since.
#[derive(Debug)]
pub struct CreditQuery {
    /// The recipients' shard.
    pub shard: ShardId,
    /// What a settlement proof must cover.
    pub set: CreditSet,
    credits: Vec<Credit>,
}

#[derive(Debug, Default)]
struct Destination {
    credits: BTreeMap<SourceBlock, Vec<Credit>>,
    /// The height of the last header that was applied to all of `credits`.
    applied_height: Option<u64>,
    /// The height of the header that caused the last probe.
    probed_height: u64,
    has_pending_probe: bool,
    /// Whether the last probe got no proof, as when the shard has unread messages.
    has_failed_probe: bool,
    /// The highest `read_to` that a probe has shown.
    read_to: QueueKey,
}

#[derive(Clone, Copy, Debug)]
struct Credit {
    recipient: Address,
    debit_index: usize,
    transfer_index: u32,
    /// The logical time of its emission. A leaf of protocol version 1 does not commit to it.
    lt: Option<u64>,
}

#[derive(Debug)]
struct Debits<T> {
    waiting: Slab<Debit<T>>,
    finished: Vec<(T, PaymentResult)>,
}

#[derive(Debug)]
struct Debit<T> {
    token: T,
    result: PaymentResult,
    undecided_count: usize,
}

impl<T> CreditTracker<T> {
    /// An empty tracker for a chain of `shard_count` shards.
    pub fn new(shard_count: u8) -> Self {
        Self {
            destinations: (0..shard_count).map(|_| Destination::default()).collect(),
            debits: Debits {
                waiting: Slab::new(),
                finished: Vec::new(),
            },
        }
    }

    /// Whether every payment has been returned.
    pub fn is_empty(&self) -> bool {
        self.debits.waiting.is_empty() && self.debits.finished.is_empty()
    }

    /// Adds `payment` with its proved `DEBITED` result.
    pub fn add_debit(&mut self, token: T, payment: &SignedPayment, mut result: PaymentResult) {
        let source = SourceBlock {
            master_height: result.master_height,
            shard: ShardId(result.shard as u8),
            height: result.height,
        };
        let debit_lt = Some(result.logical_time).filter(|lt| *lt > 0);
        let undecided_count = payment.recipients().len();
        result.set_status(PaymentStatus::Settled);
        result.settled_master_height = result.master_height;
        if undecided_count == 0 {
            return self.debits.finished.push((token, result));
        }
        result.is_credit_unproved = debit_lt.is_none();
        let debit_index = self.debits.waiting.insert(Debit {
            token,
            result,
            undecided_count,
        });
        let shard_count = self.destinations.len() as u8;
        for (transfer_index, recipient) in (0..).zip(payment.recipients()) {
            let destination = &mut self.destinations[recipient.address.shard(shard_count).index()];
            destination.applied_height = None;
            destination.credits.entry(source).or_default().push(Credit {
                recipient: recipient.address,
                debit_index,
                transfer_index,
                lt: debit_lt.map(|lt| lt + 1 + u64::from(transfer_index)),
            });
        }
    }

    /// Decides the credits that `header`, final at `master_height`, shows as executed.
    pub fn apply_header(&mut self, header: &Header, master_height: u64) -> Vec<CreditQuery> {
        let destination = &mut self.destinations[header.shard.index()];
        if destination.applied_height.replace(header.height) == Some(header.height) {
            return Vec::new();
        }
        self.decide_executed(header, None, master_height)
    }

    /// Decides the credits that the block with `header` and `position` shows as executed.
    fn decide_executed(
        &mut self,
        header: &Header,
        position: Option<&ProcessingPosition>,
        master_height: u64,
    ) -> Vec<CreditQuery> {
        let (executed_to, ranges) = match position {
            Some(position) => (position.read_to, &position.open_ranges),
            None => (header.progress.executed_to, &header.progress.oldest_ranges),
        };
        let mut queries = Vec::new();
        let destination = &mut self.destinations[header.shard.index()];
        destination.credits.retain(|source, credits| {
            let last_key = source.get_key(u32::MAX);
            if last_key >= executed_to {
                return true;
            }
            let is_executed = |credit: &mut Credit| {
                let index = ranges.binary_search_by(|range| range.account.cmp(&credit.recipient));
                index.ok().is_none_or(|index| last_key < ranges[index].from)
            };
            let mut undecided = Vec::new();
            for credit in credits.extract_if(.., is_executed) {
                match credit.lt.is_none() || header.get_bounce_bound() < source.master_height {
                    true => self.debits.decide_credit(credit, false, master_height),
                    false => undecided.push(credit),
                }
            }
            let chunks = undecided.chunks(MAX_SETTLEMENT_RECIPIENTS);
            queries.extend(
                chunks.map(|chunk| CreditQuery::new(header.shard, *source, chunk.to_vec())),
            );
            !credits.is_empty()
        });
        queries
    }

    /// If the applied `header` may hide executed credits, returns a set whose settlement proof ends
    /// with a position that shows them. Try once to fetch it, and call [`Self::apply_probe`].
    /// With `is_exact`, the set is that of one payment, and its proof is of no use to others.
    pub fn take_probe(&mut self, header: &Header, is_exact: bool) -> Option<CreditSet> {
        let shard_count = self.destinations.len() as u8;
        let destination = &mut self.destinations[header.shard.index()];
        if header.progress.open_range_count as usize <= header.progress.oldest_ranges.len()
            || destination.has_pending_probe
            || header.height <= destination.probed_height
        {
            return None;
        }
        let sources = (destination.credits.iter())
            .filter(|(source, _)| source.master_height <= header.master_ref);
        let (&source, credits) = (sources.clone())
            .find(|(source, _)| source.get_key(u32::MAX) >= destination.read_to)
            .or_else(|| sources.clone().next_back())?;
        // A proof exists only once all of its recipients have their credits. So that one with a
        // backlog delays no other payment, a probe otherwise uses an address that nobody has paid.
        let recipients = match is_exact {
            true => {
                CreditQuery::new(header.shard, source, credits.clone())
                    .set
                    .recipients
            }
            false => Vec::from_iter(
                std::iter::successors(Some(header.hash()), |hash| Some(Hash::of(&hash.0)))
                    .map(|hash| Address(hash.0))
                    .find(|address| address.shard(shard_count) == header.shard),
            ),
        };
        // After a bounce, a proof ends at the first block that has read its source. So the source is
        // the start of the newest segment, unless the shard may not have read that far.
        let source = match is_exact || destination.has_failed_probe {
            true => source,
            false => SourceBlock {
                master_height: header.master_ref,
                shard: ShardId(0),
                height: 0,
            },
        };
        (destination.probed_height, destination.has_pending_probe) = (header.height, true);
        Some(CreditSet {
            source,
            recipients,
            // A proof for an empty range would be accepted without a check of its position.
            lts: 0..1,
        })
    }

    /// Ends the probe of `shard`, with its verified `evidence` if a server had any.
    pub fn apply_probe(
        &mut self,
        shard: ShardId,
        evidence: Option<&SettlementEvidence>,
    ) -> Vec<CreditQuery> {
        let destination = &mut self.destinations[shard.index()];
        (destination.has_pending_probe, destination.has_failed_probe) = (false, evidence.is_none());
        let Some(SettlementEvidence { block, proof }) = evidence else {
            return Vec::new();
        };
        let position = proof.blocks.last().and_then(|last| last.position.as_ref());
        let read_to = position.map_or(block.header.progress.executed_to, |position| {
            position.read_to
        });
        destination.read_to = destination.read_to.max(read_to);
        self.decide_executed(&block.header, position, block.master_height())
    }

    /// Removes the undecided credits to `shard` as queries, whether or not they have been executed.
    pub(crate) fn take_queries(&mut self, shard: ShardId) -> Vec<CreditQuery> {
        let groups = std::mem::take(&mut self.destinations[shard.index()].credits).into_iter();
        groups
            .map(|(source, credits)| CreditQuery::new(shard, source, credits))
            .collect()
    }

    /// Decides the credits of `query` by the `bounced_lts` of a proof that is final at `master_height`.
    pub fn apply_bounces(&mut self, query: CreditQuery, bounced_lts: &[u64], master_height: u64) {
        for credit in query.credits {
            let has_bounced = credit
                .lt
                .is_some_and(|lt| bounced_lts.binary_search(&lt).is_ok());
            self.debits
                .decide_credit(credit, has_bounced, master_height);
        }
    }

    /// Ends the wait for the credits of `query`, which no server can prove. Their payments become `PRUNED`.
    pub(crate) fn mark_pruned(&mut self, query: CreditQuery) {
        for credit in query.credits {
            self.debits.prune_credit(credit);
        }
    }

    /// Ends the wait for the credits of each payment whose token `is_abandoned`. It becomes `PRUNED`.
    pub(crate) fn abandon_debits(&mut self, is_abandoned: impl Fn(&T) -> bool) {
        for destination in &mut self.destinations {
            destination.credits.retain(|_, credits| {
                credits.retain(|credit| {
                    let is_kept = !is_abandoned(&self.debits.waiting[credit.debit_index].token);
                    if !is_kept {
                        self.debits.prune_credit(*credit);
                    }
                    is_kept
                });
                !credits.is_empty()
            });
        }
    }

    /// Returns the payments whose credits have all been decided since the last call.
    pub fn take_results(&mut self) -> Vec<(T, PaymentResult)> {
        std::mem::take(&mut self.debits.finished)
    }

    /// Returns the tokens of the payments with an undecided credit.
    pub fn into_undecided(self) -> impl Iterator<Item = T> {
        self.debits
            .waiting
            .into_iter()
            .map(|(_, debit)| debit.token)
    }
}

impl CreditQuery {
    fn new(shard: ShardId, source: SourceBlock, credits: Vec<Credit>) -> Self {
        let mut recipients: Vec<_> = credits.iter().map(|credit| credit.recipient).collect();
        recipients.sort_unstable();
        recipients.dedup();
        let lts = credits.iter().filter_map(|credit| credit.lt);
        let lts = lts.clone().min().unwrap_or(0)..lts.max().map_or(0, |last| last + 1);
        Self {
            shard,
            set: CreditSet {
                source,
                recipients,
                lts,
            },
            credits,
        }
    }
}

impl<T> Debits<T> {
    fn prune_credit(&mut self, credit: Credit) {
        let result = &mut self.waiting[credit.debit_index].result;
        *result = PaymentResult {
            status: PaymentStatus::Pruned.into(),
            shard: result.shard,
            ..PaymentResult::default()
        };
        self.decide_credit(credit, false, 0);
    }

    fn decide_credit(&mut self, credit: Credit, has_bounced: bool, master_height: u64) {
        let Debit {
            result,
            undecided_count,
            ..
        } = &mut self.waiting[credit.debit_index];
        if result.status() != PaymentStatus::Pruned {
            result.settled_master_height = result.settled_master_height.max(master_height);
            if has_bounced {
                result.set_status(PaymentStatus::Bounced);
                result.bounced_transfers.push(credit.transfer_index);
            }
        }
        *undecided_count -= 1;
        if *undecided_count == 0 {
            result.bounced_transfers.sort_unstable();
            let debit = self.waiting.remove(credit.debit_index);
            self.finished.push((debit.token, debit.result));
        }
    }
}

#[cfg(test)]
mod tests {
    use rubicon_ledger::{Action, PaymentContent, Recipient};
    use rubicon_types::{Hash, OpenRange, QueueKey, SecretKey};

    use super::*;

    const HOT: Address = Address([0; 32]);
    const COLD: Address = Address([2; 32]);
    const REMOTE: Address = Address([1; 32]);
    const SOURCE_MASTER_HEIGHT: u64 = 5;

    /// Adds a payment whose token is its `logical_time`.
    fn add_payment(tracker: &mut CreditTracker<u64>, logical_time: u64, recipients: &[Address]) {
        let key = SecretKey::from_seed(&[1; 32]);
        let content = PaymentContent {
            sender: key.address(),
            sequence: 0,
            allow_gaps: false,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: 0,
            reference: Vec::new(),
            action: Action::Transfers(
                recipients
                    .iter()
                    .map(|&address| Recipient { address, amount: 1 })
                    .collect(),
            ),
        };
        let debited = PaymentResult {
            master_height: SOURCE_MASTER_HEIGHT,
            logical_time,
            ..PaymentResult::default()
        };
        tracker.add_debit(
            logical_time,
            &content.sign(&Hash::ZERO, &key).unwrap(),
            debited,
        );
    }

    /// A header that has read its queue up to the master height `height`.
    fn create_header(shard: u8, height: u64) -> Header {
        let mut header = Header {
            epoch: 1,
            shard: ShardId(shard),
            height,
            ..Header::default()
        };
        header.progress.executed_to = QueueKey::start_of(height + 1);
        header
    }

    fn take_tokens(tracker: &mut CreditTracker<u64>) -> Vec<u64> {
        tracker
            .take_results()
            .into_iter()
            .map(|(token, _)| token)
            .collect()
    }

    #[test]
    fn payment_settles_with_its_last_credit() {
        let mut tracker = CreditTracker::new(2);
        add_payment(&mut tracker, 10, &[HOT]);
        add_payment(&mut tracker, 20, &[COLD]);
        add_payment(&mut tracker, 30, &[COLD, REMOTE]);
        let mut backlogged = create_header(0, 5);
        backlogged.progress.oldest_ranges = vec![OpenRange {
            account: HOT,
            from: QueueKey::start_of(5),
            pending_count: 1,
        }];
        for (header, expected) in [
            (create_header(0, 4), vec![]),
            (backlogged, vec![20]),
            (create_header(1, 5), vec![30]),
            (create_header(0, 9), vec![10]),
        ] {
            assert!(tracker.apply_header(&header, 10).is_empty());
            assert_eq!(take_tokens(&mut tracker), expected);
        }
        assert!(tracker.is_empty());
    }

    #[test]
    fn abandoned_payment_is_removed_without_settling() {
        let mut tracker = CreditTracker::new(2);
        add_payment(&mut tracker, 10, &[HOT, REMOTE]);
        add_payment(&mut tracker, 20, &[HOT]);
        tracker.abandon_debits(|token| *token == 10);
        tracker.apply_header(&create_header(0, 5), 10);
        let results = tracker.take_results().into_iter();
        assert_eq!(
            Vec::from_iter(results.map(|(token, result)| (token, result.status()))),
            [(10, PaymentStatus::Pruned), (20, PaymentStatus::Settled)]
        );
        assert!(tracker.is_empty());
    }

    #[test]
    fn credits_of_one_block_share_a_query_after_a_bounce() {
        let mut tracker = CreditTracker::new(1);
        add_payment(&mut tracker, 10, &[HOT, COLD, HOT]);
        add_payment(&mut tracker, 20, &[COLD]);
        let header = Header {
            last_bounce_master_height: SOURCE_MASTER_HEIGHT,
            ..create_header(0, 5)
        };
        let [query] = tracker.apply_header(&header, 6).try_into().unwrap();
        assert_eq!(
            (&query.set.recipients[..], query.set.lts.clone()),
            (&[HOT, COLD][..], 11..22)
        );
        assert!(tracker.take_results().is_empty());

        tracker.apply_bounces(query, &[13, 15], 6);
        let results = tracker.take_results().into_iter();
        let results: Vec<_> = results
            .map(|(_, result)| (result.status(), result.bounced_transfers))
            .collect();
        assert_eq!(
            results,
            [
                (PaymentStatus::Bounced, vec![2]),
                (PaymentStatus::Settled, vec![])
            ]
        );
    }
}
