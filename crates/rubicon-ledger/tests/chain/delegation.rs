//! Holds, grants and controls. The harness checks conservation and the postings after every tick.

use std::collections::{BTreeSet, HashMap};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_engine::Application;
use rubicon_ledger::{
    Account, Action, ActionKind, Controllers, Counter, GrantTerms, HoldTerms, KeySet,
    MAX_ACCOUNT_BYTES, MAX_GRANTS, MAX_HOLDS, Outcome, Outcome::*, PaymentContent, Payments,
    PaymentsApplication, RandomActions, Recipient, SignedPayment,
};
use rubicon_types::{Address, ControllerKeys, EpochConfig, Hash, Limits, Signature, TICK_MS};

use crate::harness::{Chain, EXECUTOR, OPENING_BALANCE, create_transfers, get_address};

const PAYER: u32 = 0;
const PAYEE: u32 = 1;
const OTHER: u32 = 2;
pub const CONTROLLER: u32 = 100;
const FEE: u64 = EXECUTOR.fee;

pub fn create_executor() -> Payments {
    let keys = vec![get_address(CONTROLLER)];
    Payments {
        controllers: Some(Controllers::from(&ControllerKeys { threshold: 1, keys })),
        ..EXECUTOR
    }
}

fn create_chain() -> Chain {
    Chain::new(2, 4, create_executor(), &Limits::default())
}

fn seal_by(content: &PaymentContent, signers: &[Address]) -> SignedPayment {
    let signatures = vec![Signature([0; 64]); signers.len()];
    (content.seal_with_signers(&Hash::ZERO, signers, |_| signatures)).unwrap()
}

fn to_recipient(index: u32, amount: u64) -> Recipient {
    let address = get_address(index);
    Recipient { address, amount }
}

fn create_authorization(amount: u64, duration_s: u32) -> Action {
    Action::Authorize(HoldTerms {
        payee: get_address(PAYEE),
        amount,
        duration_s,
        capture_keys: None,
    })
}

fn create_capture(hold_id: Hash, payee: u32, amount: u64) -> Action {
    let recipient = to_recipient(payee, amount);
    Action::Capture { hold_id, recipient }
}

fn create_terms(key: u32, limit: u64) -> GrantTerms {
    GrantTerms {
        key: get_address(key),
        limit,
        period_s: 60,
        expires_at_ms: None,
        payee: None,
    }
}

fn create_debit(grant_id: Hash, payee: u32, amount: u64) -> Action {
    (create_transfers([(payee, amount)]).into_granted(grant_id)).unwrap()
}

fn create_revocation(key: u32) -> Action {
    let key = get_address(key);
    Action::Revoke { key }
}

impl Chain {
    fn get_payer(&self) -> Account {
        self.get_account(PAYER).unwrap()
    }

    fn compute_available(&self) -> u64 {
        self.get_payer().compute_available(self.time_ms)
    }

    /// `action` on `account`, with the next number of its counter.
    fn sign_action(&self, account: u32, signer: u32, action: Action) -> SignedPayment {
        let mut content = PaymentContent::new(&EpochConfig::new(1), get_address(account), action);
        let state = self.get_account(account).unwrap_or_default();
        content.sequence = state.get_counter_sequence(content.get_counter()) % u64::MAX;
        (content.expires_at_ms, content.max_fee) = (self.time_ms + 100_000, None);
        seal_by(&content, &[get_address(signer)])
    }

    fn run_payment(&mut self, payment: &SignedPayment) -> Outcome {
        let shard_index = payment.sender().shard(2).index();
        self.shards[shard_index].pool.push(payment.clone());
        self.run_tick()[shard_index].outcomes[0].try_into().unwrap()
    }

    fn run_action(&mut self, signer: u32, action: Action) -> Outcome {
        self.run_payment(&self.sign_action(PAYER, signer, action))
    }

    /// Runs an action of the payer that must succeed, and returns its id.
    fn create_record(&mut self, action: Action) -> Hash {
        let payment = self.sign_action(PAYER, PAYER, action);
        assert_eq!(self.run_payment(&payment), Executed);
        *payment.id()
    }

    #[track_caller]
    fn expect_outcomes<const N: usize>(&mut self, cases: [(u32, Action, Outcome); N]) {
        for (signer, action, expected) in cases {
            assert_eq!(
                self.run_action(signer, action.clone()),
                expected,
                "{action:?}"
            );
        }
    }
}

#[test]
fn only_the_payee_captures_a_hold_once_and_up_to_its_amount() {
    let mut chain = create_chain();
    let hold_id = chain.create_record(create_authorization(500, 60));
    assert_eq!(chain.get_payer().balance, OPENING_BALANCE - 2 * FEE);
    assert_eq!(chain.compute_available(), OPENING_BALANCE - 2 * FEE - 500);
    // The authorization has prepaid the capture, whatever the fee becomes.
    chain.set_executor(Payments {
        fee: 1_000_000,
        ..create_executor()
    });
    chain.expect_outcomes([
        (PAYER, Action::Void { hold_id }, Unauthorized),
        (OTHER, create_capture(hold_id, PAYEE, 1), Unauthorized),
        (PAYEE, create_capture(hold_id, OTHER, 1), Unauthorized),
        (PAYEE, create_capture(hold_id, PAYEE, 501), Unauthorized),
        (PAYEE, create_capture(hold_id, PAYEE, 300), Executed),
        (PAYEE, create_capture(hold_id, PAYEE, 200), Unauthorized),
    ]);
    let mut plain = Account::new(OPENING_BALANCE - 2 * FEE - 300);
    plain.next_sequence = 1;
    assert_eq!(chain.get_payer(), plain);
    assert_eq!(
        chain.get_account(PAYEE).unwrap().balance,
        OPENING_BALANCE + 300
    );
}

#[test]
fn held_money_pays_neither_transfers_nor_holds_nor_fees() {
    let mut chain = create_chain();
    let held_amount = OPENING_BALANCE - 4 * FEE - 1;
    let hold_id = chain.create_record(create_authorization(held_amount, 60));
    chain.expect_outcomes([
        (PAYER, create_authorization(2, 60), InsufficientFunds),
        (PAYER, create_transfers([(OTHER, 1)]), InsufficientFunds),
        (
            PAYER,
            Action::SetKeys(KeySet::new(1, vec![get_address(PAYER)])),
            Executed,
        ),
    ]);
    assert_eq!(chain.get_payer().balance, held_amount);
    chain.expect_outcomes([(PAYEE, create_capture(hold_id, PAYEE, held_amount), Executed)]);
}

#[test]
fn chain_time_of_one_block_decides_between_capture_and_expiry() {
    for (delay_ms, expected, expected_change) in [(3000, Executed, 500), (3001, HoldExpired, 0)] {
        let mut chain = create_chain();
        let start_ms = chain.time_ms;
        let hold_id = chain.create_record(create_authorization(500, 3));
        chain.time_ms = start_ms + delay_ms;
        assert_eq!(
            chain.compute_available(),
            OPENING_BALANCE - 2 * FEE - expected_change
        );
        chain.expect_outcomes([(PAYEE, create_capture(hold_id, PAYEE, 500), expected)]);
        assert_eq!(
            chain.get_payer().balance,
            OPENING_BALANCE - 2 * FEE - expected_change
        );
        assert_eq!(chain.get_payer().find_hold(&hold_id), None);
    }
}

#[test]
fn capture_keys_replace_the_address_of_the_payee() {
    let mut chain = create_chain();
    let key_set = KeySet::new(2, vec![get_address(50), get_address(51)]);
    let hold_id = chain.create_record(Action::Authorize(HoldTerms {
        payee: get_address(PAYEE),
        amount: 5,
        duration_s: 60,
        capture_keys: Some(key_set.clone()),
    }));
    let void = Action::Void { hold_id };
    chain.expect_outcomes([
        (PAYEE, void.clone(), Unauthorized),
        (50, void.clone(), Unauthorized),
    ]);
    let content = chain.sign_action(PAYER, 50, void).to_content();
    assert_eq!(
        chain.run_payment(&seal_by(&content, &key_set.keys)),
        Executed
    );
    assert_eq!(chain.get_payer().to_bytes().len(), 17);
}

#[test]
fn limits_count_only_active_records_and_bound_the_account() {
    let mut chain = create_chain();
    let terms = HoldTerms {
        payee: get_address(PAYEE),
        amount: 1,
        duration_s: 100,
        capture_keys: Some(KeySet::new(1, (50..58).map(get_address).collect())),
    };
    let create_grant = |index, time_ms: u64| {
        Action::Grant(GrantTerms {
            expires_at_ms: Some(time_ms + 100_000),
            payee: Some(get_address(PAYEE)),
            ..create_terms(1000 + index as u32, 1)
        })
    };
    for _ in 0..3 {
        for index in 0..MAX_HOLDS {
            chain.create_record(Action::Authorize(terms.clone()));
            if index < MAX_GRANTS {
                chain.create_record(create_grant(index, chain.time_ms));
            }
        }
        chain.expect_outcomes([
            (PAYER, Action::Authorize(terms.clone()), TooManyHolds),
            (
                PAYER,
                create_grant(MAX_GRANTS, chain.time_ms),
                TooManyGrants,
            ),
            (PAYER, create_grant(0, chain.time_ms), Executed),
        ]);
        chain.time_ms += 100_000;
    }
    let size = chain.get_payer().to_bytes().len();
    assert!(
        (MAX_ACCOUNT_BYTES - 1000..=MAX_ACCOUNT_BYTES).contains(&size),
        "{size}"
    );
}

#[test]
fn grantee_takes_at_most_the_limit_per_period_with_the_fees_of_failures() {
    let mut chain = create_chain();
    let start_ms = chain.time_ms;
    let payee = Some(get_address(PAYEE));
    let id = chain.create_record(Action::Grant(GrantTerms {
        payee,
        ..create_terms(50, 100)
    }));
    chain.expect_outcomes([
        (51, create_debit(id, PAYEE, 1), Unauthorized),
        (50, create_debit(id, OTHER, 1), Unauthorized),
        (50, create_transfers([(PAYEE, 1)]), Unauthorized),
        (50, Action::Close, Unauthorized),
        (50, Action::Grant(create_terms(50, 101)), Unauthorized),
        (50, create_debit(id, PAYEE, 99), LimitExceeded),
        (50, create_debit(id, PAYEE, 95), Executed),
        (50, create_debit(id, PAYEE, 1), LimitExceeded),
    ]);
    chain.time_ms = start_ms + 59_999;
    chain.expect_outcomes([(50, create_debit(id, PAYEE, 1), LimitExceeded)]);
    assert_eq!(chain.get_payer().balance, OPENING_BALANCE - FEE - 100);
    chain.expect_outcomes([(50, create_debit(id, PAYEE, 98), Executed)]);
    // New terms keep the id, the counter and the spending.
    chain.create_record(Action::Grant(create_terms(50, 110)));
    chain.expect_outcomes([(50, create_debit(id, OTHER, 8), Executed)]);
    let grant = chain.get_payer().find_grant(&id, chain.time_ms).unwrap();
    assert_eq!(
        (grant.compute_allowance(), grant.usage.next_sequence),
        (0, 6)
    );
    assert_eq!(chain.get_payer().next_sequence, 2);
}

#[test]
fn revocation_needs_no_money_and_granting_again_replays_nothing() {
    let mut chain = create_chain();
    let id = chain.create_record(Action::Grant(create_terms(50, u64::MAX)));
    let drain = chain.sign_action(
        PAYER,
        50,
        create_debit(id, OTHER, OPENING_BALANCE - 2 * FEE),
    );
    assert_eq!(chain.run_payment(&drain), Executed);
    let waiting = chain.sign_action(PAYER, 50, create_debit(id, OTHER, 1));
    chain.expect_outcomes([
        (PAYER, create_revocation(50), Executed),
        (PAYER, create_revocation(50), InsufficientFunds),
    ]);
    chain.submit(OTHER, create_transfers([(PAYER, OPENING_BALANCE)]));
    chain.drain();
    chain.expect_outcomes([(PAYER, create_revocation(50), NoActiveGrant)]);
    chain.create_record(Action::Grant(create_terms(50, u64::MAX)));
    assert_eq!(
        [&drain, &waiting].map(|payment| chain.run_payment(payment)),
        [Unauthorized; 2]
    );
    // The ended counter still proves that the waiting payment never ran.
    assert_eq!(
        chain.get_payer().get_next_sequence(&waiting),
        waiting.sequence()
    );
}

#[test]
fn replacing_a_leaked_key_ends_the_grants_and_an_ordinary_change_does_not() {
    for (uses_key_sequence, expected) in [(true, Unauthorized), (false, Executed)] {
        let mut chain = create_chain();
        let id = chain.create_record(Action::Grant(create_terms(50, 100)));
        let action = Action::SetKeys(KeySet::new(1, vec![get_address(51)]));
        let content = PaymentContent {
            uses_key_sequence,
            sequence: u64::from(!uses_key_sequence),
            ..chain.sign_action(PAYER, PAYER, action).to_content()
        };
        assert_eq!(
            chain.run_payment(&seal_by(&content, &[content.sender])),
            Executed
        );
        chain.expect_outcomes([(50, create_debit(id, OTHER, 1), expected)]);
    }
}

#[test]
fn frozen_account_takes_credits_and_bounces_and_loses_nothing() {
    let mut chain = create_chain();
    let (target, share_basis_points) = (get_address(OTHER), 10_000);
    chain.create_record(Action::SetForwarding {
        target,
        share_basis_points,
    });
    let holds = [100, 200].map(|amount| chain.create_record(create_authorization(amount, 600)));
    let grants = [50, 51].map(|key| chain.create_record(Action::Grant(create_terms(key, 100))));
    chain.submit(3, Action::Close);
    chain.create_record(create_transfers([(3, 7)]));
    let balance = chain.get_payer().balance;
    chain.expect_outcomes([
        (CONTROLLER, Action::Freeze, Executed),
        (PAYER, Action::Unfreeze, Unauthorized),
        (PAYER, create_transfers([(OTHER, 1)]), Frozen),
        (PAYER, create_transfers([(OTHER, u64::MAX)]), Frozen),
        (PAYER, create_authorization(1, 1), Frozen),
        (PAYER, Action::SetKeys(KeySet::new(1, vec![target])), Frozen),
        (PAYEE, create_capture(holds[0], PAYEE, 1), Frozen),
        (50, create_debit(grants[0], OTHER, 1), Frozen),
        (PAYEE, Action::Void { hold_id: holds[1] }, Executed),
        (PAYER, create_revocation(51), Executed),
        (PAYER, create_revocation(51), Frozen),
    ]);
    chain.submit(PAYEE, create_transfers([(PAYER, 1000)]));
    chain.drain();
    assert_eq!(chain.get_payer().balance, balance + 7 + 1000);
    chain.expect_outcomes([
        (CONTROLLER, Action::Unfreeze, Executed),
        (PAYEE, create_capture(holds[0], PAYEE, 100), Executed),
        (50, create_debit(grants[0], OTHER, 1), Executed),
    ]);
    let balance = chain.get_payer().balance;
    chain.submit(PAYEE, create_transfers([(PAYER, 1000)]));
    chain.drain();
    assert_eq!(chain.get_payer().balance, balance);
}

#[test]
fn seizure_needs_a_freeze_and_outranks_holds_which_credits_then_refill() {
    let mut chain = create_chain();
    let (target, share_basis_points) = (get_address(OTHER), 10_000);
    chain.create_record(Action::SetForwarding {
        target,
        share_basis_points,
    });
    let holds = [400, 500].map(|amount| chain.create_record(create_authorization(amount, 600)));
    let balance = chain.get_payer().balance;
    let seize = |amount| Action::Seize(to_recipient(OTHER, amount));
    chain.expect_outcomes([
        (CONTROLLER, seize(1), NotFrozen),
        (CONTROLLER, Action::Freeze, Executed),
        (OTHER, seize(1), Unauthorized),
        (CONTROLLER, seize(balance + 1), InsufficientFunds),
        (CONTROLLER, seize(balance), Executed),
        (CONTROLLER, Action::Unfreeze, Executed),
        (PAYEE, create_capture(holds[0], PAYEE, 1), InsufficientFunds),
    ]);
    chain.submit(PAYEE, create_transfers([(PAYER, 1000)]));
    chain.drain();
    assert_eq!(chain.get_payer().balance, 500 + FEE);
}

#[test]
fn only_a_freeze_that_executes_creates_its_account() {
    let mut chain = create_chain();
    let freeze = chain.sign_action(9, CONTROLLER, Action::Freeze);
    let with_gap = PaymentContent {
        sequence: 1,
        ..freeze.to_content()
    };
    for payment in [
        chain.sign_action(9, OTHER, Action::Freeze),
        chain.sign_action(9, CONTROLLER, Action::Unfreeze),
        seal_by(&with_gap, &[get_address(CONTROLLER)]),
    ] {
        assert_eq!(chain.run_payment(&payment), UnknownSender);
        assert_eq!(chain.get_account(9), None);
    }
    assert_eq!(
        [(); 2].map(|()| chain.run_payment(&freeze)),
        [Executed, StaleSequence]
    );
    assert_eq!(
        chain.get_account(9).unwrap().freeze().unwrap().id,
        *freeze.id()
    );
    chain.set_executor(EXECUTOR);
    chain.expect_outcomes([(CONTROLLER, Action::Freeze, Unauthorized)]);
}

#[test]
fn delegated_action_has_one_encoding() {
    let chain = create_chain();
    let capture = chain.sign_action(PAYER, PAYEE, create_capture(Hash::ZERO, PAYEE, 1));
    for (offset, bit, expected) in [
        (1, 8, "requires the flag"),
        (1, 1, "allow_gaps"),
        (34, 1, "expected 0"),
    ] {
        let mut bytes = capture.as_bytes().to_vec();
        bytes[offset] ^= bit;
        let error = SignedPayment::decode(&Hash::ZERO, bytes.into()).unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}

#[test]
fn withdrawal_of_authority_overtakes_the_counters_that_it_affects() {
    let mut chain = create_chain();
    let list_affected = |chain: &Chain, action| {
        let payment = chain.sign_action(PAYER, PAYER, action);
        assert!(PaymentsApplication::changes_keys(&payment));
        chain.get_payer().list_affected_counters(&payment)
    };
    let create_grant = |key| Action::Grant(create_terms(key, 9));
    assert_eq!(list_affected(&chain, create_grant(50)), [Counter::Payments]);
    let grant = Counter::Grant(chain.create_record(create_grant(50)));
    let hold = Counter::Hold(chain.create_record(create_authorization(1, 60)));
    let all = [Counter::Payments, Counter::Keys, grant, hold];
    for (action, expected) in [
        (create_grant(50), &all[2..3]),
        (create_grant(51), &[]),
        (create_revocation(50), &all[2..3]),
        (
            Action::SetKeys(KeySet::new(1, vec![get_address(51)])),
            &all[..3],
        ),
        (Action::Freeze, &all),
    ] {
        assert_eq!(list_affected(&chain, action), expected);
    }
}

/// What the outcomes alone say about the accounts.
#[derive(Default)]
struct History {
    /// The amount and the expiry of each open hold.
    holds: HashMap<Hash, (u64, u64)>,
    frozen: BTreeSet<Address>,
    seized: BTreeSet<Address>,
    /// The id of each active grant, by account and key.
    grants: HashMap<(Address, Address), Hash>,
    /// The payments that used a sequence number.
    decided: Vec<SignedPayment>,
}

impl History {
    fn check_payment(&mut self, payment: &SignedPayment, outcome: Outcome, time_ms: u64) {
        let (sender, kind) = (payment.sender(), payment.action_kind());
        if !outcome.consumes_sequence() {
            return;
        }
        self.decided.push(payment.clone());
        let moves_no_money = matches!(kind, ActionKind::Void | ActionKind::Revoke);
        let is_order = payment.counter() == Counter::Control;
        assert!(
            !self.frozen.contains(&sender) || moves_no_money || is_order,
            "{kind:?}"
        );
        if let Counter::Hold(id) = payment.counter() {
            let (amount, expires_at_ms) = self.holds.remove(&id).expect("a hold ends once");
            let is_late = kind == ActionKind::Capture && time_ms > expires_at_ms;
            assert!(payment.sum_debits().unwrap() <= amount);
            assert_eq!(outcome == HoldExpired, is_late);
            assert!(outcome != InsufficientFunds || self.seized.contains(&sender));
        } else if let Counter::Grant(id) = payment.counter() {
            let key = Address(payment.signers()[0]);
            assert!(
                self.grants.contains_key(&(sender, key)),
                "grant {id} has ended"
            );
        }
        match payment.action() {
            _ if outcome != Executed => {}
            Action::Authorize(terms) => {
                let expires_at_ms = time_ms + 1000 * u64::from(terms.duration_s);
                self.holds
                    .insert(*payment.id(), (terms.amount, expires_at_ms));
            }
            Action::Grant(terms) => _ = self.grants.insert((sender, terms.key), *payment.id()),
            Action::Revoke { key } => _ = self.grants.remove(&(sender, key)),
            Action::SetKeys(_) => self.grants.retain(|(account, _), _| *account != sender),
            Action::Freeze => _ = self.frozen.insert(sender),
            Action::Unfreeze => _ = self.frozen.remove(&sender),
            Action::Seize(_) => {
                assert!(self.frozen.contains(&sender));
                self.seized.insert(sender);
            }
            _ => {}
        }
    }
}

#[test]
fn races_at_expiry_revocation_and_freezing_conserve_money() {
    const ACCOUNT_COUNT: u32 = 4;
    let parties = Vec::from_iter((0..ACCOUNT_COUNT).map(get_address));
    let mut seen_outcomes = BTreeSet::new();
    for seed in 0..40 {
        let (mut random, mut history) = (StdRng::seed_from_u64(seed), History::default());
        let mut chain = create_chain();
        chain.submit(
            3,
            Action::SetForwarding {
                target: parties[2],
                share_basis_points: 9000,
            },
        );
        for _ in 0..60 {
            let (time_ms, mut drawn) = (chain.time_ms, Vec::<SignedPayment>::new());
            let actions = RandomActions {
                parties: &parties,
                controller: get_address(CONTROLLER),
                max_amount: 2 * OPENING_BALANCE,
                time_ms,
            };
            let before =
                Vec::from_iter((0..ACCOUNT_COUNT).map(|index| chain.get_account(index).unwrap()));
            for _ in 0..16 {
                let index = random.random_range(0..parties.len());
                let (content, signer) =
                    actions.draw_payment(parties[index], &before[index], |bound| {
                        random.random_range(0..bound)
                    });
                drawn.push(seal_by(&content, &[signer]));
            }
            // An owner may include a payment again.
            drawn.extend(history.decided.iter().rev().step_by(7).take(3).cloned());
            for payment in drawn {
                chain.shards[payment.sender().shard(2).index()]
                    .pool
                    .push(payment);
            }
            let decided_count = history.decided.len();
            for block in chain.run_tick() {
                for (payment, &code) in std::iter::zip(&block.externals, &block.outcomes) {
                    seen_outcomes.insert(code);
                    history.check_payment(payment, code.try_into().unwrap(), time_ms);
                }
            }
            for (index, old) in (0..).zip(&before) {
                let (address, account) = (get_address(index), chain.get_account(index).unwrap());
                let is_own = |payment: &&SignedPayment| payment.sender() == address;
                let recent = Vec::from_iter(history.decided[decided_count..].iter().filter(is_own));
                let has_order = recent
                    .iter()
                    .any(|payment| payment.counter() == Counter::Control);
                assert!(
                    !old.is_frozen() || has_order || account.balance >= old.balance,
                    "seed {seed}"
                );
                assert!(
                    account.sum_holds(time_ms) <= account.balance
                        || history.seized.contains(&address),
                    "seed {seed}"
                );
                for grant in account.list_grants(time_ms) {
                    let old_grant = old.find_grant(&grant.scope.id, time_ms);
                    let has_new_terms = recent
                        .iter()
                        .any(|payment| payment.action_kind() == ActionKind::Grant);
                    let max_spent = old_grant
                        .map_or(0, |old| old.usage.spent)
                        .max(grant.scope.limit);
                    assert!(
                        has_new_terms || grant.usage.spent <= max_spent,
                        "seed {seed}"
                    );
                }
                // Otherwise the account would prove that an executed payment has expired.
                for payment in history.decided.iter().filter(is_own) {
                    assert!(
                        account.get_next_sequence(payment) > payment.sequence(),
                        "seed {seed}"
                    );
                }
            }
            chain.time_ms += random.random_range(0..2) * (1000 - TICK_MS);
        }
        chain.drain();
        let ids = BTreeSet::from_iter(history.decided.iter().map(SignedPayment::id));
        assert_eq!(ids.len(), history.decided.len(), "seed {seed}");
    }
    for outcome in [
        InsufficientFunds,
        Frozen,
        HoldExpired,
        LimitExceeded,
        NoActiveGrant,
        NotFrozen,
    ] {
        assert!(seen_outcomes.contains(&outcome.into()), "{outcome:?}");
    }
}
