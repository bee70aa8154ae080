//! Merges per-shard summaries into the verdict on the whole chain.

use std::collections::BTreeMap;

use rubicon_types::{Address, Genesis, Hash, ShardSet};
use serde::{Deserialize, Serialize};

use crate::{
    ShardPosition, Violation, ViolationKind,
    answers::BlockSettlement,
    bounces::BouncedPayments,
    outbox::{MessageTotals, OutboundSummary},
    violation::{Violations, check},
};

/// The result of auditing one shard. Its size depends on the bounces, but not on the other messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSummary {
    pub(crate) chain_id: Hash,
    /// The shard, its last height and its position there.
    pub end: ShardPosition,
    pub(crate) external_count: u64,
    pub(crate) answer_count: u64,
    pub(crate) unverified_answer_count: u64,
    pub(crate) balances: u128,
    pub(crate) fees: u128,
    /// By the issuer and the fee pool.
    pub(crate) minted: u128,
    pub(crate) burned: u128,
    /// By source shard.
    pub(crate) inbound: Vec<MessageTotals>,
    /// By destination shard.
    pub(crate) outbound: Vec<OutboundSummary>,
    pub(crate) blocks: Vec<BlockSettlement>,
    pub(crate) bounces: BouncedPayments,
    pub(crate) first_execution_ms: BTreeMap<u64, u64>,
    pub(crate) violations: Violations,
}

/// The verdict on a record. It is clean if `violations` is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditReport {
    /// The number of blocks replayed.
    pub blocks: u64,
    /// The number of external and internal messages replayed.
    pub messages: u64,
    /// The number of messages that were emitted and not executed.
    pub messages_in_flight: u64,
    /// The number of client answers.
    pub answers: u64,
    /// The number of answers that arrived too late to be checked; see
    /// [`AuditConfig::answer_retention_ms`](crate::AuditConfig::answer_retention_ms).
    pub unverified_answers: u64,
    /// The number of violations, listed or not.
    pub violation_count: u64,
    /// The first few violations of each kind in each shard.
    pub violations: Vec<Violation>,
}

impl AuditReport {
    fn add_violations(&mut self, violations: Violations) {
        self.violation_count += violations.count_all();
        self.violations.extend(violations.listed);
    }
}

/// Runs the cross-shard checks. `summaries` must hold every shard once, in any order.
pub fn merge_summaries(genesis: &Genesis, summaries: &[ShardSummary]) -> AuditReport {
    let mut summaries: Vec<&ShardSummary> = summaries.iter().collect();
    summaries.sort_by_key(|summary| summary.end.shard);
    let mut report = AuditReport::default();
    let mut chain_violations = Violations::default();
    let is_complete = check_completeness(genesis, &summaries, &mut chain_violations);
    let mut in_flight_amount = 0;
    let all_bounces: Vec<_> = summaries.iter().map(|summary| &summary.bounces).collect();
    for summary in &summaries {
        report.blocks += summary.blocks.len() as u64;
        report.messages += summary.external_count;
        report.messages += summary
            .inbound
            .iter()
            .map(|totals| totals.count)
            .sum::<u64>();
        report.answers += summary.answer_count;
        report.unverified_answers += summary.unverified_answer_count;
        let mut violations = summary.violations.clone();
        if is_complete {
            summary
                .bounces
                .check_reported(&all_bounces, &mut violations);
            let in_flight = check_destination(summary, &summaries, &mut violations);
            report.messages_in_flight += in_flight.count;
            in_flight_amount += in_flight.amount;
        }
        report.add_violations(violations);
    }
    if is_complete {
        let balances: u128 = summaries.iter().map(|summary| summary.balances).sum();
        let fees: u128 = summaries.iter().map(|summary| summary.fees).sum();
        let minted: u128 = summaries.iter().map(|summary| summary.minted).sum();
        let burned: u128 = summaries.iter().map(|summary| summary.burned).sum();
        let supply: u128 = genesis
            .shards
            .iter()
            .map(|shard| u128::from(shard.supply))
            .sum();
        check!(
            chain_violations,
            Conservation,
            balances + in_flight_amount + fees + burned == supply + minted,
            "balances {balances} + in flight {in_flight_amount} + fees {fees} differ from the supply {supply} + minted {minted} - burned {burned}"
        );
    }
    report.add_violations(chain_violations);
    report
}

fn check_completeness(
    genesis: &Genesis,
    summaries: &[&ShardSummary],
    violations: &mut Violations,
) -> bool {
    let (chain_id, shard_count) = (genesis.compute_chain_id(), genesis.shards.len());
    let shards: Vec<u8> = summaries
        .iter()
        .map(|summary| summary.end.shard.0)
        .collect();
    let expected = ShardSet::all(genesis.shard_count())
        .iter()
        .map(|shard| shard.0)
        .collect();
    violations.check_equal(
        ViolationKind::Incomplete,
        "the list of audited shards",
        shards,
        expected,
    );
    for summary in summaries {
        let lengths = [summary.inbound.len(), summary.outbound.len()];
        check!(
            violations,
            Malformed,
            summary.chain_id == chain_id && lengths == [shard_count; 2],
            "the summary of shard {} is not of chain {chain_id}",
            summary.end.shard
        );
    }
    violations.count_all() == 0
}

/// The unexecuted messages to one shard.
#[derive(Default)]
struct InFlight {
    count: u64,
    amount: u128,
    pending_counts: BTreeMap<Address, u64>,
}

fn check_destination(
    destination: &ShardSummary,
    sources: &[&ShardSummary],
    violations: &mut Violations,
) -> InFlight {
    let mut in_flight = InFlight::default();
    for source in sources {
        check_settlement_times(source, destination, violations);
        let outbound = &source.outbound[destination.end.shard.index()];
        let executed = destination.inbound[source.end.shard.index()];
        // If every message was executed, the source need not know the destination's position.
        if executed != outbound.emitted {
            check_partial_delivery(source, destination, violations);
            in_flight.count += outbound.in_flight.count;
            in_flight.amount += outbound.in_flight_amount;
            for (&account, count) in &outbound.pending_counts {
                *in_flight.pending_counts.entry(account).or_default() += count;
            }
        }
    }
    for range in &destination.end.position.open_ranges {
        let recount = in_flight
            .pending_counts
            .get(&range.account)
            .copied()
            .unwrap_or(0);
        check!(
            violations,
            Position,
            range.pending_count == recount,
            "{range:?} differs from the {recount} messages that the sources have in it"
        );
    }
    in_flight
}

/// Checks that the messages that were not executed are exactly those that the position lists.
fn check_partial_delivery(
    source: &ShardSummary,
    destination: &ShardSummary,
    violations: &mut Violations,
) {
    let (source_shard, outbound) = (
        source.end.shard,
        &source.outbound[destination.end.shard.index()],
    );
    let executed = destination.inbound[source_shard.index()];
    let mut total = executed;
    total += outbound.in_flight;
    if total == outbound.emitted {
        let count = outbound.settled_in_flight_count;
        check!(
            violations,
            Answer,
            count == 0,
            "{count} credits from shard {source_shard} are unexecuted, but were reported as Settled"
        );
        return;
    }
    let (kind, explanation) = if outbound.destination_height != destination.end.height {
        (
            ViolationKind::Incomplete,
            "the source's audit did not get this shard's last position",
        )
    } else if outbound.has_overflowed {
        (
            ViolationKind::Incomplete,
            "more may have been in flight than max_in_flight_count",
        )
    } else if total.count > outbound.emitted.count {
        (
            ViolationKind::ExactlyOnce,
            "messages were never emitted, or the source's record ends early",
        )
    } else {
        (
            ViolationKind::ExactlyOnce,
            "messages were skipped or altered",
        )
    };
    violations.add(kind, format_args!(
        "shard {source_shard} emitted {} messages to this shard, {} were executed and {} are in flight, \
         and the digests differ: {explanation}",
        outbound.emitted.count, executed.count, outbound.in_flight.count
    ));
}

/// Checks that no payment was reported as settled before its slice began to be executed.
fn check_settlement_times(
    source: &ShardSummary,
    destination: &ShardSummary,
    violations: &mut Violations,
) {
    for (height, block) in (1u64..).zip(&source.blocks) {
        if let Some(&Some(delay_ms)) = block.delays_ms.get(destination.end.shard.index())
            && let Some(&executed_at_ms) = destination.first_execution_ms.get(&block.master_height)
        {
            let settled_at_ms = block.chain_time_ms.saturating_add(delay_ms.into());
            check!(
                violations,
                Answer,
                settled_at_ms >= executed_at_ms,
                "a payment in block {height} of shard {} was reported as Settled at {settled_at_ms}, \
                 before this shard executed its credit at {executed_at_ms} or later",
                source.end.shard
            );
        }
    }
}
