//! Random actions that race with expiry, revocation and freezing.

use std::collections::{BTreeSet, HashMap};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_ledger::RandomActions;

use super::*;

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
                // `list_outcome_leaves` hashes the counters' addresses together.
                let leaves = (0..block.externals.len()).map(|index| block.get_outcome_leaf(index));
                assert!(block.list_outcome_leaves().eq(leaves), "seed {seed}");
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
