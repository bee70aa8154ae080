//! What a signed payment does to its sender's account.

use rubicon_ledger::{Action, ActionKind, Outcome, SignedPayment, Transfer, TransferKind};
use rubicon_types::{Address, Charge};

use super::{Ledger, has_small_order};
use crate::delegation::{Clock, Delegate, find_delegate, is_signed_by};

fn is_invalid(payment: &SignedPayment) -> bool {
    let has_unsafe_target = || match payment.action() {
        Action::SetForwarding {
            target,
            share_basis_points,
        } => share_basis_points > 0 && has_small_order(&target),
        Action::SetKeys(key_set) => key_set.keys.iter().any(has_small_order),
        Action::Authorize(terms) => {
            let mut keys = terms.capture_keys.iter().flat_map(|set| &set.keys);
            has_small_order(&terms.payee) || keys.any(has_small_order)
        }
        Action::Grant(terms) => {
            has_small_order(&terms.key) || terms.payee.iter().any(has_small_order)
        }
        Action::Transfers(_)
        | Action::Close
        | Action::Mint(_)
        | Action::Burn(_)
        | Action::Capture { .. }
        | Action::Void { .. }
        | Action::Refund { .. }
        | Action::Revoke { .. }
        | Action::GrantedTransfers { .. }
        | Action::Freeze
        | Action::Unfreeze
        | Action::Seize(_) => false,
    };
    (payment.allow_gaps() && payment.sequence() >= 1 << 63)
        || payment
            .recipients()
            .any(|recipient| has_small_order(&recipient.address))
        || (payment.recipients().len() == 0 && has_unsafe_target())
}

impl Ledger {
    fn is_authorized(&self, payment: &SignedPayment) -> bool {
        match self.key_sets.get(&payment.sender()) {
            Some(set) => is_signed_by(payment, set.threshold, &set.keys),
            None => is_signed_by(payment, 1, &[payment.sender()]),
        }
    }

    /// The supply, if `address` is the issuer.
    fn get_supply(&self, address: Address) -> Option<u128> {
        let issuer = self
            .money
            .issuer
            .filter(|issuer| issuer.address == address)?;
        let totals = self.issuances.get(&address).copied().unwrap_or_default();
        Some((u128::from(issuer.genesis_supply) + totals.minted).saturating_sub(totals.burned))
    }

    /// The fee of `payment`, and the amount that it debits, or `None` if it fails at any balance.
    fn compute_cost(&self, payment: &SignedPayment) -> (u128, Option<u128>) {
        let fee = u128::from(self.fee) * payment.recipients().len().max(1) as u128;
        let amounts: u128 = payment
            .recipients()
            .map(|transfer| u128::from(transfer.amount))
            .sum();
        match payment.action_kind() {
            ActionKind::Transfers
            | ActionKind::Close
            | ActionKind::SetForwarding
            | ActionKind::SetKeys
            | ActionKind::Refund
            | ActionKind::Grant
            | ActionKind::Revoke
            | ActionKind::GrantedTransfers => (fee, Some(amounts)),
            ActionKind::Authorize => (2 * fee, Some(0)),
            ActionKind::Capture
            | ActionKind::Void
            | ActionKind::Freeze
            | ActionKind::Unfreeze
            | ActionKind::Seize => (0, Some(amounts)),
            ActionKind::Mint | ActionKind::Burn => {
                match (self.get_supply(payment.sender()), payment.action()) {
                    (None, _) => (fee, None),
                    (Some(_), Action::Burn(amount)) => (0, Some(amount.into())),
                    (Some(supply), _) => (0, (supply + amounts < 1 << 64).then_some(0)),
                }
            }
        }
    }

    /// The next number of the counter of `payment`, or the outcome that skips it.
    fn check_payment(
        &self,
        payment: &SignedPayment,
        action: Option<&Action>,
        time_ms: u64,
    ) -> Result<u64, Outcome> {
        if is_invalid(payment) {
            return Err(Outcome::Invalid);
        }
        if payment.expires_at_ms() < time_ms {
            return Err(Outcome::Expired);
        }
        if payment.expires_at_ms() - time_ms > self.max_payment_lifetime_ms {
            return Err(Outcome::LifetimeTooLong);
        }
        let (sender, kind) = (payment.sender(), payment.action_kind());
        let (account, delegations) = (self.get_account(&sender), self.get_delegations(&sender));
        let delegate = action.and_then(find_delegate);
        let next_sequence = match delegate {
            Some(delegate) => {
                let controllers = self.money.controllers.as_ref();
                delegations.authorize_delegate(delegate, payment, controllers, time_ms)
            }
            None if !self.is_authorized(payment) => None,
            None if !payment.uses_key_sequence() => Some(account.next_sequence),
            None => (kind == ActionKind::SetKeys || account.next_sequence == u64::MAX)
                .then(|| self.key_changes.get(&sender).map_or(0, |[next, _]| *next)),
        };
        let opens_account = kind == ActionKind::Freeze && next_sequence == Some(payment.sequence());
        if !opens_account && !self.accounts.contains(&sender) {
            return Err(Outcome::UnknownSender);
        }
        let next_sequence = next_sequence.ok_or(Outcome::Unauthorized)?;
        if delegations.is_frozen()
            && delegate != Some(Delegate::Controllers)
            && kind != ActionKind::Void
            && !self.revokes_grant(&sender, action, time_ms)
        {
            return Err(Outcome::Frozen);
        }
        if payment.sequence() < next_sequence {
            return Err(Outcome::StaleSequence);
        }
        if payment.sequence() > next_sequence && !payment.allow_gaps() {
            return Err(Outcome::SequenceGap);
        }
        Ok(next_sequence)
    }

    fn revokes_grant(&self, sender: &Address, action: Option<&Action>, time_ms: u64) -> bool {
        matches!(action, Some(Action::Revoke { key }) if self.get_delegations(sender).has_active_grant(key, time_ms))
    }

    fn is_fee_too_high(&self, payment: &SignedPayment, fee: u128) -> bool {
        let earliest_sending_ms =
            (payment.expires_at_ms()).saturating_sub(self.max_payment_lifetime_ms);
        let was_far_lower = |&(old_fee, replaced_at_ms): &(u64, u64)| {
            earliest_sending_ms < replaced_at_ms
                && u128::from(old_fee.max(1)) * 10 < self.fee.into()
        };
        match payment.max_fee() {
            Some(max_fee) => fee > max_fee.into(),
            None => fee > 0 && self.old_fees.iter().any(was_far_lower),
        }
    }

    pub fn apply_payment(&mut self, payment: &SignedPayment, time_ms: u64) -> Outcome {
        self.emitted.clear();
        self.charge = Charge::default();
        let action = (!payment.is_transfer()).then(|| payment.action());
        let next_sequence = match self.check_payment(payment, action.as_ref(), time_ms) {
            Ok(next_sequence) => next_sequence,
            Err(outcome) => return outcome,
        };
        let (mut fee, debit) = self.compute_cost(payment);
        if self.is_fee_too_high(payment, fee) {
            return Outcome::FeeTooHigh;
        }
        let (sender, delegate) = (payment.sender(), action.as_ref().and_then(find_delegate));
        if delegate == Some(Delegate::Controllers) {
            self.create_account(sender, 0);
        }
        let (account, delegations) = (self.get_account(&sender), self.get_delegations(&sender));
        let funds = match delegate {
            Some(Delegate::Payee(_) | Delegate::Controllers) => account.balance.into(),
            _ if delegations.is_frozen() => 0,
            _ => u128::from(account.balance).saturating_sub(delegations.sum_holds(time_ms)),
        };
        let (limit, limit_outcome) =
            (delegate.and_then(|delegate| delegations.find_limit(delegate, time_ms))).map_or(
                (u128::MAX, Outcome::InsufficientFunds),
                |(limit, outcome)| (limit.into(), outcome),
            );
        let is_key_change = payment.action_kind() == ActionKind::SetKeys;
        let follows_payment =
            || account.next_sequence != self.key_changes.get(&sender).map_or(0, |[_, last]| *last);
        if (is_key_change && payment.uses_key_sequence() && follows_payment())
            || self.revokes_grant(&sender, action.as_ref(), time_ms)
        {
            fee = fee.min(funds);
        }
        let held_amount = match &action {
            Some(Action::Authorize(terms)) => terms.amount.into(),
            _ => 0,
        };
        let result = match debit {
            Some(debit) if debit + fee > limit => Err(limit_outcome),
            Some(debit) if debit + fee + held_amount <= funds => (action
                .map_or(Ok(()), |action| self.apply_action(payment, action, time_ms)))
            .map(|()| debit as u64),
            _ => Err(Outcome::InsufficientFunds),
        };
        self.charge = Charge {
            sequence_count: payment.sequence() - next_sequence + 1,
            fee: fee.min(funds).min(limit) as u64,
        };
        self.charge_payment(
            payment,
            delegate,
            self.charge.fee + result.unwrap_or(0),
            time_ms,
        );
        let create_credit = |amount| Transfer {
            kind: TransferKind::Credit,
            hops: 0,
            payment_id: *payment.id(),
            sender,
            amount,
        };
        let credits = payment.recipients().filter(|_| result.is_ok());
        (self.emitted).extend(credits.map(|credit| (credit.address, create_credit(credit.amount))));
        result.err().unwrap_or(Outcome::Executed)
    }

    /// Takes `amount`, and uses the sequence number of `payment`.
    fn charge_payment(
        &mut self,
        payment: &SignedPayment,
        delegate: Option<Delegate>,
        amount: u64,
        time_ms: u64,
    ) {
        let (sender, next_sequence) = (payment.sender(), payment.sequence() + 1);
        let account = self.accounts.get_or_create(sender);
        account.balance -= amount;
        self.fees = self.fees.saturating_add(self.charge.fee);
        if let Some(delegate) = delegate {
            let delegations = self.delegations.entry(sender).or_default();
            delegations.charge_delegate(delegate, next_sequence, amount, time_ms);
            if delegations.is_empty() {
                self.delegations.remove(&sender);
            }
        } else if payment.uses_key_sequence() {
            let is_key_change = payment.action_kind() == ActionKind::SetKeys;
            let payment_sequence = u64::from(is_key_change) * account.next_sequence;
            (self.key_changes).insert(sender, [next_sequence, payment_sequence]);
        } else {
            account.next_sequence = next_sequence;
            return;
        }
        (self.named_sequences).insert(payment.sequence_owner(), next_sequence);
    }

    fn apply_action(
        &mut self,
        payment: &SignedPayment,
        action: Action,
        time_ms: u64,
    ) -> Result<(), Outcome> {
        let (sender, id) = (payment.sender(), *payment.id());
        let clock = Clock {
            time_ms,
            lifetime_ms: self.max_payment_lifetime_ms,
        };
        let delegations = self.delegations.entry(sender).or_default();
        match action {
            Action::Close => self.rules.entry(sender).or_default().is_closed = true,
            Action::SetForwarding {
                target,
                share_basis_points,
            } => {
                let rule = self.rules.entry(sender).or_default();
                (rule.target, rule.share_basis_points) = (target, share_basis_points);
            }
            Action::SetKeys(key_set) => {
                if payment.uses_key_sequence() {
                    delegations.revoke_grants(None, time_ms);
                }
                self.key_sets.insert(sender, key_set);
            }
            Action::Mint(recipient) => self.add_issuance(sender, recipient.amount, 0),
            Action::Burn(amount) => self.add_issuance(sender, 0, amount),
            Action::Authorize(terms) => delegations.add_hold(id, terms, clock)?,
            Action::Grant(terms) => delegations.add_grant(id, terms, clock)?,
            Action::Revoke { key } if !delegations.has_active_grant(&key, time_ms) => {
                return Err(Outcome::NoActiveGrant);
            }
            Action::Revoke { key } => delegations.revoke_grants(Some(key), time_ms),
            Action::Freeze => delegations.set_freeze(Some(payment), time_ms),
            Action::Unfreeze => delegations.set_freeze(None, time_ms),
            Action::Transfers(_)
            | Action::Capture { .. }
            | Action::Void { .. }
            | Action::Refund { .. }
            | Action::GrantedTransfers { .. }
            | Action::Seize(_) => {}
        }
        Ok(())
    }
}
