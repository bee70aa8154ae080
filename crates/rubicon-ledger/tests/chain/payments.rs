//! The rules of payments, one case each.

use rubicon_ledger::{
    Account, Action, MAX_GAP_SEQUENCE, OpeningRule, Outcome, PaymentContent, Payments, Recipient,
    Transfer, TransferKind,
};
use rubicon_types::{Address, Hash, Limits};

use crate::harness::{Chain, EXECUTOR, OPENING_BALANCE, create_transfers, get_address, seal};

fn create_chain() -> Chain {
    Chain::new(2, 6, EXECUTOR, &Limits::default())
}

fn execute(chain: &mut Chain, content: &PaymentContent) -> Outcome {
    chain.submit_content(content);
    chain.run_tick()[content.sender.shard(2).index()].outcomes[0]
        .try_into()
        .unwrap()
}

fn get_gain(chain: &Chain, account: u32) -> i64 {
    chain.get_account(account).unwrap().balance as i64 - OPENING_BALANCE as i64
}

fn create_rule(target: u32, share_basis_points: u16) -> Action {
    Action::SetForwarding {
        target: get_address(target),
        share_basis_points,
    }
}

fn create_unsafe_transfer() -> Action {
    Action::Transfers(vec![Recipient {
        address: Address([0; 32]),
        amount: 7,
    }])
}

#[test]
fn payment_debits_amounts_and_fees_then_credits_in_a_later_block() {
    let mut chain = create_chain();
    chain.submit(0, create_transfers([(1, 10), (2, 20), (99, 30)]));
    assert_eq!(chain.run_tick()[0].header.fees, 6);
    assert_eq!(
        [0, 1, 2].map(|account| get_gain(&chain, account)),
        [-66, 0, 0]
    );
    chain.run_tick();
    assert_eq!(
        [0, 1, 2].map(|account| get_gain(&chain, account)),
        [-66, 10, 20]
    );
    assert_eq!(chain.get_account(99), Some(Account::new(30)));
}

#[test]
fn rejected_payments_change_nothing() {
    let mut chain = create_chain();
    let first = PaymentContent {
        sequence: 0,
        allow_gaps: false,
        ..chain.create_content(0, create_transfers([(0, 1)]))
    };
    assert_eq!(execute(&mut chain, &first), Outcome::Executed);
    chain.drain();
    let state_root = chain.shards[0].state.final_header().state_root;
    let next = PaymentContent {
        sequence: 1,
        ..first.clone()
    };
    let cases = [
        (
            PaymentContent {
                expires_at_ms: chain.time_ms - 1,
                ..next.clone()
            },
            Outcome::Expired,
        ),
        (
            PaymentContent {
                expires_at_ms: chain.time_ms + 1_000_601,
                ..next.clone()
            },
            Outcome::LifetimeTooLong,
        ),
        (
            PaymentContent {
                sender: get_address(98),
                ..next.clone()
            },
            Outcome::UnknownSender,
        ),
        (
            PaymentContent {
                sequence: 2,
                ..next.clone()
            },
            Outcome::SequenceGap,
        ),
        (
            PaymentContent {
                sequence: u64::MAX - 1,
                allow_gaps: true,
                ..next.clone()
            },
            Outcome::Invalid,
        ),
        (
            PaymentContent {
                action: create_unsafe_transfer(),
                ..next.clone()
            },
            Outcome::Invalid,
        ),
        (first, Outcome::StaleSequence),
    ];
    for (content, expected) in cases {
        assert_eq!(execute(&mut chain, &content), expected);
        assert_eq!(chain.shards[0].state.final_header().state_root, state_root);
    }
    let last = PaymentContent {
        sequence: MAX_GAP_SEQUENCE,
        allow_gaps: true,
        expires_at_ms: chain.time_ms,
        ..next
    };
    assert_eq!(execute(&mut chain, &last), Outcome::Executed);
    let consecutive = PaymentContent {
        sequence: MAX_GAP_SEQUENCE + 1,
        allow_gaps: false,
        expires_at_ms: chain.time_ms,
        ..last
    };
    assert_eq!(execute(&mut chain, &consecutive), Outcome::Executed);
}

#[test]
fn failed_payment_does_not_run_after_its_sender_is_funded() {
    let mut chain = create_chain();
    let content = chain.create_content(0, create_transfers([(1, OPENING_BALANCE - 1)]));
    assert_eq!(execute(&mut chain, &content), Outcome::InsufficientFunds);
    assert_eq!(get_gain(&chain, 0), -2);
    chain.submit_transfers(3, 0, 3);
    chain.drain();
    assert_eq!(execute(&mut chain, &content), Outcome::StaleSequence);
    let replacement = chain.create_content(0, content.action);
    assert_eq!(execute(&mut chain, &replacement), Outcome::Executed);
    assert_eq!(chain.get_account(0).unwrap().balance, 0);
}

#[test]
fn overflowing_amounts_and_fees_are_insufficient_funds() {
    for (fee, amount) in [(0, u64::MAX), (u64::MAX, 1)] {
        let mut chain = Chain::new(2, 2, Payments { fee, ..EXECUTOR }, &Limits::default());
        let content = chain.create_content(0, create_transfers([(1, amount); 255]));
        assert_eq!(execute(&mut chain, &content), Outcome::InsufficientFunds);
    }
}

#[test]
fn failed_payment_pays_its_fees_up_to_the_balance_and_only_once() {
    let mut chain = create_chain();
    chain.submit(0, create_transfers([(1, OPENING_BALANCE - 9)]));
    chain.drain();
    for (expected_fee, expected_balance) in [(4, 3), (3, 0), (0, 0)] {
        let content = chain.create_content(0, create_transfers([(1, 5); 2]));
        (0..3).for_each(|_| chain.submit_content(&content));
        let fee = chain.run_tick()[0].header.fees;
        assert_eq!(
            (fee, chain.get_account(0).unwrap().balance),
            (expected_fee, expected_balance)
        );
    }
}

#[test]
fn small_credit_to_a_new_account_bounces_once_the_shard_is_large() {
    let opening_rule = OpeningRule {
        free_account_count: 16,
        min_opening_amount: 100,
    };
    let mut chain = Chain::new(
        1,
        15,
        Payments {
            opening_rule,
            ..EXECUTOR
        },
        &Limits::default(),
    );
    // The minimum starts at 16 accounts, and doubles at 18.
    let cases = [
        (20, 1, Some(1)),
        (21, 99, None),
        (21, 100, Some(100)),
        (22, 100, Some(100)),
        (23, 199, None),
        (23, 200, Some(200)),
        (20, 1, Some(2)),
    ];
    for (recipient, amount, expected) in cases {
        chain.submit(0, create_transfers([(recipient, amount)]));
        chain.drain();
        assert_eq!(
            chain.get_account(recipient).map(|account| account.balance),
            expected
        );
    }
    assert_eq!(get_gain(&chain, 0), -402 - 7 * 2);
    assert!(!opening_rule.can_open_account(9 * 16, u64::MAX));
}

#[test]
fn closed_account_bounces_credits_but_accepts_bounces() {
    let mut chain = create_chain();
    chain.submit(0, Action::Close);
    chain.submit(1, Action::Close);
    chain.submit(0, create_transfers([(1, 500)]));
    assert_eq!(chain.drain(), 3);
    assert_eq!([0, 1].map(|account| get_gain(&chain, account)), [-4, -2]);
}

#[test]
fn forwarding_sends_on_the_share_until_the_rule_is_removed() {
    let mut chain = create_chain();
    chain.submit(1, create_rule(2, 2500));
    chain.submit(0, create_transfers([(1, 1003), (1, 3)]));
    chain.drain();
    assert_eq!([1, 2].map(|account| get_gain(&chain, account)), [754, 250]);
    chain.submit(1, create_rule(2, 0));
    chain.submit(0, create_transfers([(1, 100)]));
    chain.drain();
    assert_eq!([1, 2].map(|account| get_gain(&chain, account)), [852, 250]);
}

#[test]
fn forwarding_cycle_ends_after_eight_hops() {
    let mut chain = create_chain();
    chain.submit(1, create_rule(2, 10_000));
    chain.submit(2, create_rule(1, 10_000));
    chain.submit(0, create_transfers([(1, 100)]));
    assert_eq!(chain.drain(), 10);
    assert_eq!([1, 2].map(|account| get_gain(&chain, account)), [98, -2]);
}

#[test]
fn execution_rounds_chain_the_digest() {
    let mut chain = Chain::new(
        1,
        1,
        Payments {
            execution_rounds: 2,
            ..EXECUTOR
        },
        &Limits::default(),
    );
    let content = chain.create_content(0, create_transfers([(0, 5)]));
    chain.submit_content(&content);
    chain.drain();
    let payment_id = *seal(&content).id();
    let credit = Transfer {
        kind: TransferKind::Credit,
        hops: 0,
        payment_id,
        sender: content.sender,
        amount: 5,
    };
    let run_rounds =
        |digest: Hash, message: &[u8]| Hash::of(&Hash::of(&[&digest.0, message].concat()).0);
    let expected = run_rounds(run_rounds(Hash::ZERO, &payment_id.0), &credit.encode());
    assert_eq!(chain.get_account(0).unwrap().digest(), expected);
}

#[test]
fn credit_to_an_address_that_is_no_public_key_bounces() {
    let is_no_key = |address: &Address| rubicon_ledger::check_public_key(address).is_err();
    let no_key = (2..)
        .map(|byte| Address([byte; 32]))
        .find(is_no_key)
        .unwrap();
    let mut chain = Chain::new(1, 1, EXECUTOR, &Limits::default());
    let recipients = [(no_key, 5), (get_address(1000), 7)]
        .map(|(address, amount)| rubicon_ledger::Recipient { address, amount });
    chain.submit(0, Action::Transfers(recipients.into()));
    chain.drain();
    let get_balance = |index| chain.get_account(index).map(|account| account.balance);
    assert_eq!(chain.shards[0].state.get_final_account(&no_key), None);
    assert_eq!(get_balance(1000), Some(7));
    assert_eq!(get_balance(0), Some(OPENING_BALANCE - 2 * EXECUTOR.fee - 7));
}

#[test]
fn address_that_is_no_public_key_bounces_among_many_new_ones() {
    let is_no_key = |address: &Address| rubicon_ledger::check_public_key(address).is_err();
    let no_key = ((2..).map(|byte| Address([byte; 32]))).find(is_no_key);
    for extra_address in [None, no_key] {
        let mut chain = Chain::new(1, 1, EXECUTOR, &Limits::default());
        let addresses = (1000..1254).map(get_address).chain(extra_address);
        let recipients = addresses.map(|address| rubicon_ledger::Recipient { address, amount: 7 });
        chain.submit(0, Action::Transfers(recipients.collect()));
        chain.drain();
        assert_eq!(chain.shards[0].state.final_header().account_count, 255);
    }
}
