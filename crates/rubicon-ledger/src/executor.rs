//! The rules of payments and transfers.

use rubicon_engine::{Cost, Executor, Outbox, SizeBounds, SlotContext};
use rubicon_types::{Address, CREDIT_WORK, EpochConfig, Hash, Issuer, ReplacedFee};

use crate::{
    Account, ActionKind, Controllers, FULL_SHARE_BASIS_POINTS, MAX_FORWARD_HOPS, OpeningRule,
    Outcome, SignedPayment, Transfer, TransferKind,
    action::ActionContext,
    cost::{declare_cost, declare_work},
    extension::Digest,
    fee_pool::is_fee_pool,
};

/// The outcome of a payload that is not a [`Transfer`]. No block of this executor emits one.
const MALFORMED_PAYLOAD: u8 = u8::MAX;

/// The work of testing a new address and creating its account (`journal/decisions/payments/opening-accounts.md`).
const OPENING_WORK: u64 = 11;

/// A payment without `max_fee` allows this multiple of the lowest fee at which it can have been sent.
const IMPLICIT_MAX_FEE_FACTOR: u64 = 10;

/// The credits that `payment` emits if its outcome code is `outcome`, with their destinations.
#[inline(always)]
pub fn list_credits(
    payment: &SignedPayment,
    outcome: u8,
) -> impl Iterator<Item = (Address, Transfer)> {
    let (payment_id, sender) = (*payment.id(), payment.sender());
    let count = if outcome == Outcome::Executed as u8 {
        usize::MAX
    } else {
        0
    };
    payment.recipients().take(count).map(move |recipient| {
        let credit = Transfer {
            kind: TransferKind::Credit,
            hops: 0,
            payment_id,
            sender,
            amount: recipient.amount,
        };
        (recipient.address, credit)
    })
}

/// The payments executor, with the epoch's parameters that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payments {
    /// See [`EpochConfig::fee`].
    pub fee: u64,
    /// A payment without `max_fee` that expires earlier can have been sent at a far lower fee.
    pub min_expiry_without_max_fee_ms: u64,
    /// See [`EpochConfig::max_payment_lifetime_ms`].
    pub max_payment_lifetime_ms: u64,
    /// See [`EpochConfig::execution_rounds`].
    pub execution_rounds: u32,
    /// Which credits create an account.
    pub opening_rule: OpeningRule,
    /// The account that may mint and burn.
    pub issuer: Option<Issuer>,
    /// The account to which the fee pools pay out.
    pub fee_account: Option<Address>,
    /// The keys that freeze, unfreeze and seize.
    pub controllers: Option<Controllers>,
}

impl Payments {
    /// The executor of the epoch with `config`.
    pub fn new(config: &EpochConfig) -> Self {
        Self {
            fee: config.fee,
            min_expiry_without_max_fee_ms: 0,
            max_payment_lifetime_ms: config.max_payment_lifetime_ms,
            execution_rounds: config.execution_rounds,
            issuer: config.money.issuer,
            fee_account: config.money.fee_account,
            controllers: config.money.controllers.as_ref().map(Controllers::from),
            opening_rule: OpeningRule {
                free_account_count: config.free_account_count,
                min_opening_amount: config.min_opening_amount,
            },
        }
    }

    /// Applies the implicit maximum fee after `replaced_fees`. A payment does not show when it was
    /// sent, but that was at most `max_payment_lifetime_ms` before its expiry.
    pub fn with_replaced_fees(self, replaced_fees: &[ReplacedFee]) -> Self {
        let expiries_ms = (replaced_fees.iter())
            .filter(|old| old.fee.max(1).saturating_mul(IMPLICIT_MAX_FEE_FACTOR) < self.fee)
            .map(|old| (old.replaced_at_ms).saturating_add(self.max_payment_lifetime_ms));
        Self {
            min_expiry_without_max_fee_ms: expiries_ms.max().unwrap_or(0),
            ..self
        }
    }

    /// Whether `fee`, which is `None` above 64 bits, exceeds the signed or implicit maximum of `payment`.
    #[inline(always)]
    pub(crate) fn exceeds_max_fee(&self, payment: &SignedPayment, fee: Option<u64>) -> bool {
        match payment.max_fee() {
            Some(max_fee) => fee.is_none_or(|fee| fee > max_fee),
            None => payment.expires_at_ms() < self.min_expiry_without_max_fee_ms && fee != Some(0),
        }
    }

    /// The work that `payment` counts against `max_external_work`.
    #[inline]
    pub fn declare_work(&self, payment: &SignedPayment) -> u64 {
        declare_work(payment, self.execution_rounds)
    }

    /// The work of one credit.
    #[inline]
    pub fn credit_work(&self) -> u64 {
        CREDIT_WORK + u64::from(self.execution_rounds)
    }

    /// The fee of `payment`, or `None` if it exceeds 64 bits.
    #[inline(always)]
    pub fn compute_fee(&self, payment: &SignedPayment) -> Option<u64> {
        if self.find_issuer(payment).is_some() && payment.changes_supply() {
            return Some(0);
        }
        self.fee.checked_mul(payment.encoded_action().count_fees())
    }

    /// The issuer, if it is the sender of `payment`.
    fn find_issuer(&self, payment: &SignedPayment) -> Option<Issuer> {
        self.issuer
            .filter(|issuer| issuer.address == payment.sender())
    }

    #[inline(always)]
    fn execute_payment(
        &self,
        slot: &mut SlotContext<'_, Account>,
        payment: &SignedPayment,
    ) -> Outcome {
        if payment.check_rules().is_err() {
            return Outcome::Invalid;
        }
        let time_ms = slot.chain_time_ms();
        let Some(lifetime_ms) = payment.expires_at_ms().checked_sub(time_ms) else {
            return Outcome::Expired;
        };
        if lifetime_ms > self.max_payment_lifetime_ms {
            return Outcome::LifetimeTooLong;
        }
        let account = match slot.get_account() {
            Some(account) => account,
            None if self.opens_sender(payment) => slot.get_or_create_account(),
            None => return Outcome::UnknownSender,
        };
        if let Err(denial) = account.check_permission(payment, &self.controllers, time_ms) {
            return denial.into();
        }
        let next_sequence = account.get_next_sequence(payment);
        if payment.sequence() < next_sequence {
            return Outcome::StaleSequence;
        }
        if payment.sequence() > next_sequence && !payment.allow_gaps() {
            return Outcome::SequenceGap;
        }
        let mut fee = self.compute_fee(payment);
        if self.exceeds_max_fee(payment, fee) {
            return Outcome::FeeTooHigh;
        }
        let spendable = account.compute_spendable(payment, time_ms);
        if account.can_underpay_fee(payment, time_ms) {
            fee = fee.min(Some(spendable));
        }
        self.run_rounds(account, &payment.id().0);

        let debit = fee.and_then(|fee| fee.checked_add(payment.sum_debits()?));
        let fee = fee.unwrap_or(u64::MAX).min(spendable);
        let is_transfer = payment.is_transfer();
        let previous_target = (!is_transfer)
            .then(|| get_forwarding_target(account))
            .flatten();
        let result = match debit.filter(|&debit| debit <= spendable) {
            Some(debit) if is_transfer => Ok(debit),
            Some(debit) => {
                std::hint::cold_path();
                (self.apply_action(account, payment, time_ms, spendable - debit)).map(|()| debit)
            }
            None => Err(account.explain_shortfall(payment, debit, time_ms)),
        };
        account.charge_payment(payment, result.unwrap_or(fee), time_ms);
        if previous_target.is_some() && previous_target != get_forwarding_target(account) {
            slot.end_forwarding();
        }
        slot.collect_fee(fee);
        slot.use_sequences(payment.sequence() + 1 - next_sequence);
        result.err().unwrap_or(Outcome::Executed)
    }

    /// Whether `payment` creates its missing sender: it is a freeze that then executes.
    #[cold]
    pub(crate) fn opens_sender(&self, payment: &SignedPayment) -> bool {
        (payment.action_kind(), payment.sequence()) == (ActionKind::Freeze, 0)
            && (self.controllers).is_some_and(|keys| keys.accepts_signers(payment.signers()))
    }

    /// Applies an action apart from its postings. If it fails, it changes nothing.
    #[inline(never)]
    fn apply_action(
        &self,
        account: &mut Account,
        payment: &SignedPayment,
        chain_time_ms: u64,
        remaining_funds: u64,
    ) -> Result<(), Outcome> {
        let context = ActionContext {
            payment,
            issuer: self.find_issuer(payment),
            chain_time_ms,
            max_payment_lifetime_ms: self.max_payment_lifetime_ms,
            remaining_funds,
        };
        payment.encoded_action().apply_to(account, &context)
    }

    /// Runs `transfer` on the shard's fee pool. Returns `None` for a credit that must bounce.
    #[cold]
    fn run_fee_pool(
        &self,
        slot: &mut SlotContext<'_, Account>,
        transfer: Transfer,
        outbox: &mut Outbox,
    ) -> Option<Outcome> {
        let mut issuance = (slot.get_account().map(|pool| pool.issuance())).unwrap_or_default();
        let outcome = if transfer.kind == TransferKind::Bounce {
            issuance.burned += u128::from(transfer.amount);
            Outcome::Credited
        } else {
            let fee_account = self.fee_account.filter(|_| transfer.hops == 0)?;
            // The totals may wrap, but the uncollected fees are part of the supply, which fits in 64 bits.
            let paid_fees = issuance.minted.wrapping_sub(issuance.burned) as u64;
            let fees = slot.parent_total_fees().wrapping_sub(paid_fees);
            issuance.minted += u128::from(fees);
            let payout = Transfer {
                hops: 1,
                sender: slot.address(),
                amount: transfer.amount.saturating_add(fees),
                ..transfer
            };
            outbox.forward(fee_account, &payout.encode());
            Outcome::Forwarded
        };
        let pool = slot.get_or_create_account();
        pool.set_issuance(issuance);
        self.run_rounds(pool, &transfer.encode());
        Some(outcome)
    }

    /// Whether the slot's account does not take a credit of `amount`.
    #[inline(always)]
    fn refuses_credit(&self, slot: &mut SlotContext<'_, Account>, amount: u64) -> bool {
        let is_closed = slot.get_account().map(|account| account.is_closed());
        // Converted credits and forwarding rules of protocol version 1 can still name such an address.
        crate::has_small_order(slot.get_address())
            || is_closed.unwrap_or_else(|| {
                !self
                    .opening_rule
                    .can_open_account(slot.parent_account_count(), amount)
                    || !(slot.has_checked_address()
                        || crate::public_keys::is_curve_point(slot.get_address()))
            })
    }

    #[inline(always)]
    fn accept_transfer(
        &self,
        account: &mut Account,
        address: &Address,
        transfer: Transfer,
        chain_time_ms: u64,
        outbox: &mut Outbox,
    ) -> Outcome {
        let is_credit = transfer.kind == TransferKind::Credit;
        let rule = account
            .forwarding()
            .filter(|_| is_credit && transfer.hops < MAX_FORWARD_HOPS && !account.is_frozen());
        let share = rule.map_or(0, |rule| {
            // Without one fee beside its holds, the account could never change its rule.
            let reserve = self.fee.saturating_add(account.sum_holds(chain_time_ms));
            let shortfall = reserve.saturating_sub(account.balance);
            compute_share(transfer.amount, rule.share_basis_points)
                .min(transfer.amount.saturating_sub(shortfall))
        });
        // The supply fits in 64 bits, so this never saturates.
        account.balance = account.balance.saturating_add(transfer.amount - share);
        match rule {
            Some(rule) if share > 0 => {
                let forwarded = Transfer {
                    hops: transfer.hops + 1,
                    sender: *address,
                    amount: share,
                    ..transfer
                };
                // An edge to itself means that an account's own bounces queue up.
                match rule.target == *address {
                    true => outbox.send(rule.target, &forwarded.encode()),
                    false => outbox.forward(rule.target, &forwarded.encode()),
                }
                Outcome::Forwarded
            }
            _ => Outcome::Credited,
        }
    }

    /// Chains `execution_rounds` hashes from the account's digest and `message`.
    #[inline]
    fn run_rounds(&self, account: &mut Account, message: &[u8]) {
        if self.execution_rounds == 0 {
            return;
        }
        let mut seed = [0; 32 + Transfer::ENCODED_BYTES];
        seed[..32].copy_from_slice(&account.digest().0);
        seed[32..][..message.len()].copy_from_slice(message);
        let first = blake3::hash(&seed[..32 + message.len()]);
        let last =
            (1..self.execution_rounds).fold(first, |digest, _| blake3::hash(digest.as_bytes()));
        account.extensions.set(Some(Digest(Hash(last.into()))));
    }
}

/// The account to which credits to `account` are forwarded.
fn get_forwarding_target(account: &Account) -> Option<Address> {
    let rule = account
        .forwarding()
        .filter(|_| !account.is_closed() && !account.is_frozen());
    rule.map(|rule| rule.target)
}

fn compute_share(amount: u64, share_basis_points: u16) -> u64 {
    let share_basis_points = share_basis_points.min(FULL_SHARE_BASIS_POINTS);
    (u128::from(amount) * u128::from(share_basis_points) / u128::from(FULL_SHARE_BASIS_POINTS))
        as u64
}

impl Executor for Payments {
    type External = SignedPayment;
    type Account = Account;

    #[inline]
    fn get_sender(payment: &SignedPayment) -> Address {
        payment.sender()
    }

    #[inline]
    fn get_id(payment: &SignedPayment) -> Hash {
        *payment.id()
    }

    #[inline(always)]
    fn get_witness(payment: &SignedPayment) -> &[u8] {
        payment.signatures().as_flattened()
    }

    #[inline]
    fn get_sequence(payment: &SignedPayment) -> u64 {
        payment.sequence()
    }

    #[inline(always)]
    fn get_sequence_owner(payment: &SignedPayment) -> Address {
        payment.sequence_owner()
    }

    fn derive_sequence_owners(payments: &[SignedPayment]) -> Option<Vec<Address>> {
        (payments.iter().any(SignedPayment::has_named_counter))
            .then(|| crate::counter::derive_counter_addresses(payments))
    }

    #[inline]
    fn is_bounce(outcome: u8) -> bool {
        outcome == u8::from(Outcome::Bounced)
    }

    #[inline(always)]
    fn declare_external(&self, payment: &SignedPayment) -> Cost {
        let (work, credit_count) = declare_cost(payment, self.execution_rounds);
        Cost {
            work,
            max_emitted: credit_count as u8,
        }
    }

    #[inline]
    fn declare_internal(&self, _payload: &[u8]) -> Cost {
        Cost {
            work: self.credit_work(),
            max_emitted: 1,
        }
    }

    fn declare_opening_work(&self) -> u64 {
        OPENING_WORK
    }

    fn check_new_addresses(&self, addresses: &[&Address]) -> bool {
        rubicon_crypto::are_curve_points(addresses.iter().map(|address| &address.0))
    }

    fn get_size_bounds(&self) -> SizeBounds {
        crate::compute_size_bounds(self.execution_rounds)
    }

    #[inline(always)]
    fn execute_external(
        &self,
        slot: &mut SlotContext<'_, Account>,
        payment: &SignedPayment,
        _outbox: &mut Outbox,
    ) -> u8 {
        self.execute_payment(slot, payment).into()
    }

    #[inline(always)]
    fn emit_external(&self, payment: &SignedPayment, outcome: u8, outbox: &mut Outbox) {
        list_credits(payment, outcome)
            .for_each(|(destination, credit)| outbox.send(destination, &credit.encode()));
    }

    #[inline(always)]
    fn execute_internal(
        &self,
        slot: &mut SlotContext<'_, Account>,
        payload: &[u8],
        outbox: &mut Outbox,
    ) -> u8 {
        let Ok(transfer) = Transfer::decode(payload) else {
            return MALFORMED_PAYLOAD;
        };
        let address = slot.get_address();
        let is_fee_pool = is_fee_pool(address, slot.shard());
        if is_fee_pool && let Some(outcome) = self.run_fee_pool(slot, transfer, outbox) {
            return outcome.into();
        }
        if transfer.kind == TransferKind::Credit
            && (is_fee_pool || self.refuses_credit(slot, transfer.amount))
        {
            if let Some(account) = slot.get_account() {
                self.run_rounds(account, payload);
            }
            let bounce = Transfer {
                kind: TransferKind::Bounce,
                sender: *address,
                ..transfer
            };
            outbox.send(transfer.sender, &bounce.encode());
            return Outcome::Bounced.into();
        }
        if transfer.kind == TransferKind::Bounce && transfer.hops == 0 {
            slot.record_bounce();
        }
        let time_ms = slot.chain_time_ms();
        let account = slot.get_or_create_account();
        self.run_rounds(account, payload);
        self.accept_transfer(account, address, transfer, time_ms, outbox)
            .into()
    }
}
