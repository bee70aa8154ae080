//! Checks a block's header against its parent, its replay and its signed payments.

use rubicon_ledger::{SignedPayment, verify_payments};
use rubicon_types::{
    BlockFormat, BlockTrace, BounceList, Hash, Header, OutcomeLeaf, build_outcome_tree,
};

use super::{BlockReplay, ShardAuditor};
use crate::{
    ViolationKind::{Commitment, HeaderChain},
    violation::check,
};

/// Smaller signature batches cost more per signature, so payments are collected across blocks.
const SIGNATURE_BATCH_SIZE: usize = 1024;

impl ShardAuditor {
    pub(super) fn check_header_chain(&mut self, master_height: u64, header: &Header) {
        let (parent, violations) = (&self.parent, &mut self.violations);
        violations.check_equal(HeaderChain, "format", header.format, BlockFormat::V5);
        violations.check_equal(HeaderChain, "shard", header.shard, self.shard);
        check!(
            violations,
            HeaderChain,
            header.epoch >= parent.epoch.max(self.first_epoch),
            "epoch is {}; the parent's is {}, and the genesis has {}",
            header.epoch,
            parent.epoch,
            self.first_epoch
        );
        violations.check_equal(
            HeaderChain,
            "height",
            header.height,
            parent.height.wrapping_add(1),
        );
        violations.check_equal(
            HeaderChain,
            "parent_hash",
            header.parent_hash,
            parent.hash(),
        );
        check!(
            violations,
            HeaderChain,
            header.chain_time_ms > parent.chain_time_ms,
            "chain_time_ms is {}; the parent's is {}",
            header.chain_time_ms,
            parent.chain_time_ms
        );
        check!(
            violations,
            HeaderChain,
            header.master_ref >= parent.master_ref,
            "master_ref is {}; the parent's is {}",
            header.master_ref,
            parent.master_ref
        );
        check!(
            violations,
            Finality,
            master_height > header.master_ref && master_height >= self.parent_master_height,
            "the block is final at master height {master_height}; its master_ref is {}, \
             and its parent is final at {}",
            header.master_ref,
            self.parent_master_height
        );
    }

    pub(super) fn check_totals(&mut self, replay: &BlockReplay<'_>) {
        let BlockTrace {
            header, position, ..
        } = replay.trace;
        let (violations, ledger) = (&mut self.violations, &mut self.ledger);
        violations.check_equal(
            Commitment,
            "fees",
            header.fees,
            std::mem::take(&mut ledger.fees),
        );
        let expected = self.parent.total_fees.wrapping_add(header.fees);
        violations.check_equal(Commitment, "total_fees", header.total_fees, expected);
        ledger.uncollected_fees = ledger.uncollected_fees.saturating_add(header.fees);
        violations.check_equal(
            Commitment,
            "account_count",
            header.account_count,
            ledger.count_accounts(),
        );
        violations.check_equal(
            Commitment,
            "internal_count",
            header.internal_count,
            replay.internal_count,
        );
        violations.check_equal(
            Commitment,
            "position_hash",
            header.position_hash,
            position.hash(),
        );
        let (range_count, limit) = (position.open_ranges.len(), self.limits.max_open_ranges);
        check!(
            violations,
            Limit,
            // Ranges that opened under a higher limit stay open.
            range_count <= self.parent_range_count.max(limit as usize),
            "{range_count} ranges are open; max_open_ranges is {limit}"
        );
        self.fees += u128::from(header.fees);
    }

    pub(super) fn check_bounces(&mut self, replay: &BlockReplay<'_>) {
        let (header, parent) = (&replay.trace.header, &self.parent);
        let (bounces, master_heights): (Vec<_>, Vec<_>) = replay.bounces.iter().copied().unzip();
        let violations = &mut self.violations;
        violations.check_equal(
            Commitment,
            "bounce_count",
            header.bounce_count as usize,
            bounces.len(),
        );
        violations.check_equal(
            Commitment,
            "bounces_root",
            header.bounces_root,
            BounceList::new(bounces).root(),
        );
        violations.check_equal(
            Commitment,
            "last_bounce_master_height",
            header.last_bounce_master_height,
            master_heights
                .into_iter()
                .fold(parent.last_bounce_master_height, u64::max),
        );
    }

    pub(super) fn check_externals(
        &mut self,
        header: &Header,
        mut externals: Vec<(u32, SignedPayment, OutcomeLeaf)>,
    ) {
        let violations = &mut self.violations;
        externals.sort_unstable_by_key(|(input_index, ..)| *input_index);
        check!(
            violations,
            Commitment,
            externals
                .iter()
                .map(|(input_index, ..)| *input_index)
                .eq(0..header.external_count),
            "the {} externals are not one each of the {} inputs",
            externals.len(),
            header.external_count
        );
        let leaves = externals.iter().map(|(.., leaf)| *leaf);
        let outcomes_root = build_outcome_tree(leaves).root();
        violations.check_equal(
            Commitment,
            "outcomes_root",
            header.outcomes_root,
            outcomes_root,
        );
        let payments: Vec<_> = externals
            .into_iter()
            .map(|(_, payment, _)| payment)
            .collect();
        let mut hashed = Vec::new();
        for payment in &payments {
            hashed.extend_from_slice(payment.signatures().as_flattened());
        }
        violations.check_equal(
            Commitment,
            "externals_hash",
            header.externals_hash,
            Hash::of(&hashed),
        );
        let byte_count: usize = payments
            .iter()
            .map(|payment| payment.as_bytes().len())
            .sum();
        let limit = self.limits.max_external_bytes;
        check!(
            violations,
            Limit,
            byte_count as u64 <= limit,
            "the externals have {byte_count} bytes; max_external_bytes is {limit}"
        );
        for payment in payments {
            self.external_count += 1;
            if self
                .external_count
                .is_multiple_of(self.signature_check_interval)
            {
                self.unverified_payments.push(payment);
            }
        }
        // A payment keeps its whole trace in memory, so none waits for long.
        if self.unverified_payments.len() >= SIGNATURE_BATCH_SIZE || header.height.is_multiple_of(4)
        {
            self.verify_signatures();
        }
    }

    pub(super) fn verify_signatures(&mut self) {
        if !verify_payments(&self.unverified_payments) {
            for payment in &self.unverified_payments {
                check!(
                    self.violations,
                    Signature,
                    verify_payments([payment]),
                    "payment {} in one of the last 4 blocks has an invalid signature",
                    payment.id()
                );
            }
        }
        self.unverified_payments.clear();
    }
}
