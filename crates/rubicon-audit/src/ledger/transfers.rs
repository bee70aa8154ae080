//! What a credit or a bounce does to its receiver's account.

use curve25519_dalek::edwards::CompressedEdwardsY;
use rubicon_ledger::{FULL_SHARE_BASIS_POINTS, MAX_FORWARD_HOPS, Outcome, Transfer, TransferKind};
use rubicon_types::{Address, Charge};

use super::{CreditRule, Ledger, has_small_order};

impl Ledger {
    /// Returns `None` if the fee pool bounces `transfer`.
    fn apply_pool_transfer(&mut self, transfer: &Transfer) -> Option<Outcome> {
        if transfer.kind == TransferKind::Bounce {
            self.uncollected_fees = self.uncollected_fees.saturating_add(transfer.amount);
            self.add_issuance(self.fee_pool, 0, transfer.amount);
            return Some(Outcome::Credited);
        }
        let fee_account = self.money.fee_account.filter(|_| transfer.hops == 0)?;
        let fees = std::mem::take(&mut self.uncollected_fees);
        self.create_account(self.fee_pool, 0);
        self.add_issuance(self.fee_pool, fees, 0);
        let payout = Transfer {
            amount: transfer.amount.saturating_add(fees),
            sender: self.fee_pool,
            hops: 1,
            ..*transfer
        };
        self.emitted.push((fee_account, payout));
        Some(Outcome::Forwarded)
    }

    pub fn apply_transfer(
        &mut self,
        receiver: Address,
        transfer: &Transfer,
        time_ms: u64,
    ) -> Outcome {
        self.emitted.clear();
        self.charge = Charge::default();
        let is_fee_pool = receiver == self.fee_pool;
        if is_fee_pool && let Some(outcome) = self.apply_pool_transfer(transfer) {
            return outcome;
        }
        let rule = match transfer.kind {
            TransferKind::Credit => self.rules.get(&receiver).copied().unwrap_or_default(),
            TransferKind::Bounce => CreditRule::default(),
        };
        let outgoing = Transfer {
            sender: receiver,
            ..*transfer
        };
        let is_unsafe = has_small_order(&receiver);
        let is_too_small =
            u128::from(transfer.amount) < self.opening_amount && !self.accounts.contains(&receiver);
        let is_no_key = !self.accounts.contains(&receiver)
            && CompressedEdwardsY(receiver.0).decompress().is_none();
        if transfer.kind == TransferKind::Credit
            && (is_fee_pool || rule.is_closed || is_unsafe || is_too_small || is_no_key)
        {
            self.emitted.push((
                transfer.sender,
                Transfer {
                    kind: TransferKind::Bounce,
                    ..outgoing
                },
            ));
            return Outcome::Bounced;
        }
        let mut share = 0;
        let mut reserve = u128::from(self.fee);
        if rule.share_basis_points > 0
            && transfer.hops < MAX_FORWARD_HOPS
            && !self.get_delegations(&receiver).is_frozen()
        {
            reserve += self.get_delegations(&receiver).sum_holds(time_ms);
            let scaled_share = u128::from(transfer.amount) * u128::from(rule.share_basis_points);
            share = (scaled_share / u128::from(FULL_SHARE_BASIS_POINTS)) as u64;
        }
        let account = self.accounts.get_or_create(receiver);
        let total = account.balance.saturating_add(transfer.amount);
        share = share.min(u128::from(total).saturating_sub(reserve) as u64);
        // Only a message that was never emitted can overflow, and that is reported separately.
        account.balance = account.balance.saturating_add(transfer.amount - share);
        if share == 0 {
            return Outcome::Credited;
        }
        self.emitted.push((
            rule.target,
            Transfer {
                hops: transfer.hops + 1,
                amount: share,
                ..outgoing
            },
        ));
        Outcome::Forwarded
    }
}
