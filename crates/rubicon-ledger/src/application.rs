//! Payments as an application of a node.

use bytes::Bytes;
use rubicon_engine::{
    AccountSummary, Application, Debit, OutcomeClass, RuleViolation, SenderDenial, SenderStatus,
    SharedBalance,
};
use rubicon_types::{Address, DecodeError, EpochConfig, Hash, ReplacedFee, Slice};

use crate::{
    Account, ActionKind, Counter, Denial, Outcome, Payments, PaymentsBlock, RuleError,
    SignedPayment, codec, decode_payments, verify_payments, verify_payments_with_library,
};

/// The part of [`DEBIT_WORK`](crate::DEBIT_WORK) that hashes, sorts and stores the credit. The rest lets
/// one sender make 277,000 transfers/s by default, with two thirds of `max_external_work`.
const EMISSION_WORK: u64 = 14;

/// The application that the `rubicon` command runs.
#[derive(Clone, Copy, Debug, Default)]
pub struct PaymentsApplication;

impl Application for PaymentsApplication {
    type Executor = Payments;

    const MAX_ACCOUNT_BYTES: u64 = crate::MAX_ACCOUNT_BYTES as u64;

    fn create_executor(&self, config: &EpochConfig) -> Payments {
        Payments::new(config)
    }

    fn create_revised_executor(
        &self,
        config: &EpochConfig,
        replaced_fees: &[ReplacedFee],
    ) -> Payments {
        Payments::new(config).with_replaced_fees(replaced_fees)
    }

    #[inline]
    fn decode_prefix(chain_id: &Hash, bytes: &mut Bytes) -> Result<SignedPayment, DecodeError> {
        SignedPayment::decode_prefix(chain_id, bytes)
    }

    fn decode_many(
        chain_id: &Hash,
        encodings: Vec<Bytes>,
    ) -> Vec<Result<SignedPayment, DecodeError>> {
        SignedPayment::decode_many(chain_id, encodings)
    }

    fn decode_externals(chain_id: &Hash, bytes: Bytes) -> Result<Vec<SignedPayment>, DecodeError> {
        decode_payments(chain_id, bytes)
    }

    #[inline]
    fn move_external(payment: &SignedPayment, copy: Bytes) -> SignedPayment {
        payment.move_to(copy)
    }

    fn compress_batch(payments: &[SignedPayment], sender_indexes: &[Option<u32>]) -> Bytes {
        codec::batch::compress_batch(payments, sender_indexes)
    }

    fn list_batch_accounts(batch: &[u8]) -> Result<Vec<u32>, DecodeError> {
        codec::batch::list_batch_accounts(batch)
    }

    fn expand_batch(
        batch: &Bytes,
        senders: &[Address],
        max_bytes: usize,
    ) -> Result<Bytes, DecodeError> {
        codec::batch::expand_batch(batch, senders, max_bytes)
    }

    fn count_batch_addresses(batch: &[u8]) -> usize {
        codec::batch::count_batch_addresses(batch)
    }

    fn compress_slice(block: &PaymentsBlock, slice: &Slice) -> Option<Bytes> {
        codec::slice::compress_slice(block, slice)
    }

    fn expand_slice(
        chain_id: &Hash,
        bytes: &Bytes,
        max_bytes: usize,
    ) -> Result<Bytes, DecodeError> {
        codec::slice::expand_slice(chain_id, bytes, max_bytes)
    }

    fn verify_signatures<'a>(payments: impl Iterator<Item = &'a SignedPayment>) -> bool {
        verify_payments(payments)
    }

    fn compute_signature_hints(payments: &[SignedPayment]) -> Bytes {
        crate::signatures::compute_payment_hints(payments)
    }

    fn verify_hinted_signatures(lists: &[(&[SignedPayment], &[u8])]) -> bool {
        crate::signatures::verify_hinted_payments(lists)
    }

    fn find_forgeries(payments: &[&SignedPayment]) -> Vec<usize> {
        crate::signatures::find_forged_payments(payments)
    }

    fn verify_signatures_at_admission<'a>(
        payments: impl Iterator<Item = &'a SignedPayment>,
    ) -> bool {
        verify_payments_with_library(payments)
    }

    #[inline]
    fn get_expiry_ms(payment: &SignedPayment) -> u64 {
        payment.expires_at_ms()
    }

    #[inline]
    fn allows_gaps(payment: &SignedPayment) -> bool {
        payment.allow_gaps()
    }

    #[inline]
    fn list_destinations(payment: &SignedPayment) -> impl Iterator<Item = Address> {
        payment.recipients().map(|recipient| recipient.address)
    }

    #[inline]
    fn check_rules(payment: &SignedPayment) -> Result<(), RuleViolation> {
        payment.check_rules().map_err(|error| match error {
            RuleError::SequenceJump(_) => RuleViolation::SequenceTooHigh,
            RuleError::UnsafeAddress(_) => RuleViolation::UnsafeAddress,
        })
    }

    #[inline]
    fn compute_debit(executor: &Payments, payment: &SignedPayment) -> Debit {
        let fee = executor.compute_fee(payment).unwrap_or(u64::MAX);
        let amount = match payment.counter() {
            Counter::Payments | Counter::Keys | Counter::Grant(_) => {
                (payment.sum_debits()).map_or(u64::MAX, |debits| debits + payment.get_held_amount())
            }
            // These take no money that another waiting payment could use, and owe no fee if they fail.
            Counter::Hold(_) | Counter::Control => 0,
        };
        Debit {
            fee,
            total: fee.saturating_add(amount),
        }
    }

    #[inline]
    fn exceeds_max_fee(executor: &Payments, payment: &SignedPayment) -> bool {
        executor.exceeds_max_fee(payment, executor.compute_fee(payment))
    }

    #[inline]
    fn get_next_sequence(account: &Account, payment: &SignedPayment) -> u64 {
        account.get_next_sequence(payment)
    }

    #[inline]
    fn read_sender(
        executor: &Payments,
        account: Option<&Account>,
        payment: &SignedPayment,
        chain_time_ms: u64,
    ) -> Option<SenderStatus> {
        match account {
            Some(account) => Some(read_account(executor, account, payment, chain_time_ms)),
            None => (executor.opens_sender(payment))
                .then(|| read_account(executor, &Account::default(), payment, chain_time_ms)),
        }
    }

    #[inline]
    fn summarize_account(account: &Account) -> AccountSummary {
        AccountSummary {
            next_sequence: account.next_sequence,
            balance: account.balance,
            is_closed: account.is_closed(),
        }
    }

    #[inline]
    fn changes_keys(payment: &SignedPayment) -> bool {
        matches!(
            payment.action_kind(),
            ActionKind::SetKeys | ActionKind::Grant | ActionKind::Revoke | ActionKind::Freeze
        )
    }

    fn list_affected_counters(account: &Account, payment: &SignedPayment) -> Vec<Address> {
        let counters = account.list_affected_counters(payment).into_iter();
        (counters.map(|counter| counter.derive_address(payment.sender()))).collect()
    }

    #[inline]
    fn estimate_parallel_work(payment: &SignedPayment) -> u64 {
        EMISSION_WORK * payment.recipients().len() as u64
    }

    #[inline]
    fn classify_outcome(outcome: u8) -> OutcomeClass {
        match Outcome::try_from(outcome) {
            Ok(Outcome::Executed) => OutcomeClass::Succeeded,
            Ok(outcome) if outcome.consumes_sequence() => OutcomeClass::Failed,
            _ => OutcomeClass::Skipped,
        }
    }
}

#[inline]
fn read_account(
    executor: &Payments,
    account: &Account,
    payment: &SignedPayment,
    chain_time_ms: u64,
) -> SenderStatus {
    let permission = account.check_permission(payment, &executor.controllers, chain_time_ms);
    let spendable = account.compute_spendable(payment, chain_time_ms);
    let can_underpay_fee = account.can_underpay_fee(payment, chain_time_ms);
    SenderStatus {
        next_sequence: account.get_next_sequence(payment),
        balance: match can_underpay_fee {
            true => spendable.max(executor.fee),
            false => spendable,
        },
        denial: permission.err().map(|denial| match denial {
            Denial::WrongSigners => SenderDenial::WrongSigners,
            Denial::OutOfScope => SenderDenial::OutOfScope,
            Denial::Frozen => SenderDenial::Frozen,
        }),
        shared_balance: (account.has_grants() && !can_underpay_fee)
            .then(|| read_shared_balance(account, payment.counter(), chain_time_ms))
            .flatten(),
    }
}

/// The balance that `counter` shares with the other counters of `account`, which has grants.
#[inline(never)]
fn read_shared_balance(
    account: &Account,
    counter: Counter,
    chain_time_ms: u64,
) -> Option<SharedBalance> {
    let max_debit = match counter {
        Counter::Payments => u64::MAX,
        Counter::Grant(id) => account.find_grant(&id, chain_time_ms)?.scope.limit,
        Counter::Keys | Counter::Hold(_) | Counter::Control => return None,
    };
    Some(SharedBalance {
        balance: account.compute_available(chain_time_ms),
        max_debit,
    })
}
