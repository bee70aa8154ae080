//! Holds, grants and controls. The harness checks conservation and the postings after every tick.

mod controls;
mod grants;
mod holds;
mod races;

use rubicon_engine::Application;
use rubicon_ledger::{
    Account, Action, ActionKind, Controllers, Counter, GrantTerms, HoldTerms, KeySet,
    MAX_ACCOUNT_BYTES, MAX_GRANTS, MAX_HOLDS, Outcome, Outcome::*, PaymentContent, Payments,
    PaymentsApplication, Recipient, SignedPayment,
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
