//! Mints, burns and the fee pools. The harness checks conservation after every tick.

use rubicon_ledger::{Action, Outcome, Payments, Recipient, get_fee_pool};
use rubicon_types::{Issuer, Limits, ShardId};

use crate::harness::{Chain, EXECUTOR, OPENING_BALANCE, create_transfers, get_address};

const GENESIS_SUPPLY: u64 = 4 * OPENING_BALANCE;
const FEE_ACCOUNT: u32 = 3;

/// Account 0 is the issuer.
fn create_chain() -> Chain {
    let executor = Payments {
        issuer: Some(Issuer {
            address: get_address(0),
            genesis_supply: GENESIS_SUPPLY,
        }),
        fee_account: Some(get_address(FEE_ACCOUNT)),
        ..EXECUTOR
    };
    Chain::new(2, 4, executor, &Limits::default())
}

fn execute_action(chain: &mut Chain, sender: u32, action: Action) -> Outcome {
    chain.submit(sender, action);
    let outcome = chain.run_tick()[sender as usize % 2].outcomes[0];
    chain.drain();
    outcome.try_into().unwrap()
}

fn create_mint(amount: u64) -> Action {
    Action::Mint(Recipient {
        address: get_address(9),
        amount,
    })
}

fn collect_fees(chain: &mut Chain) {
    let recipients = [0, 1].map(|shard| Recipient {
        address: get_fee_pool(ShardId(shard)),
        amount: 1,
    });
    execute_action(chain, 2, Action::Transfers(recipients.into()));
}

fn get_balance(chain: &Chain, account: u32) -> u64 {
    chain.get_account(account).unwrap().balance
}

#[test]
fn supply_stays_within_64_bits() {
    let mut chain = create_chain();
    for (action, expected) in [
        (
            create_mint(u64::MAX - GENESIS_SUPPLY + 1),
            Outcome::InsufficientFunds,
        ),
        (create_mint(u64::MAX - GENESIS_SUPPLY), Outcome::Executed),
        (create_mint(1), Outcome::InsufficientFunds),
        (
            Action::Burn(OPENING_BALANCE + 1),
            Outcome::InsufficientFunds,
        ),
        (Action::Burn(OPENING_BALANCE), Outcome::Executed),
        (create_mint(OPENING_BALANCE), Outcome::Executed),
    ] {
        assert_eq!(execute_action(&mut chain, 0, action), expected);
    }
    assert_eq!(get_balance(&chain, 0), 0);
    assert_eq!(get_balance(&chain, 9), u64::MAX - 3 * OPENING_BALANCE);
}

#[test]
fn other_senders_pay_the_fee_and_neither_mint_nor_burn() {
    let mut chain = create_chain();
    for action in [create_mint(5), Action::Burn(5)] {
        assert_eq!(
            execute_action(&mut chain, 1, action),
            Outcome::InsufficientFunds
        );
    }
    assert_eq!(get_balance(&chain, 1), OPENING_BALANCE - 4);
    assert_eq!(chain.get_account(9), None);
}

#[test]
fn each_fee_reaches_the_fee_account_once() {
    let mut chain = create_chain();
    execute_action(&mut chain, 0, create_transfers([(1, 1); 10]));
    execute_action(&mut chain, 1, create_transfers([(0, 1); 5]));
    // Each collection adds its own two fees and two units.
    for expected_gain in [36, 42] {
        collect_fees(&mut chain);
        assert_eq!(
            get_balance(&chain, FEE_ACCOUNT),
            OPENING_BALANCE + expected_gain
        );
    }
}

#[test]
fn fees_that_a_closed_fee_account_returns_stay_in_the_pool() {
    let mut chain = create_chain();
    execute_action(&mut chain, FEE_ACCOUNT, Action::Close);
    (0..2).for_each(|_| collect_fees(&mut chain));
    let pool = chain.shards[1]
        .state
        .get_final_account(&get_fee_pool(ShardId(1)))
        .unwrap();
    let totals = pool.issuance();
    assert_eq!(
        (pool.balance, totals.minted, totals.burned),
        (0, 2 + 3, 3 + 4)
    );
}

#[test]
fn fee_pool_bounces_credits_without_a_fee_account() {
    let mut chain = Chain::new(2, 4, EXECUTOR, &Limits::default());
    collect_fees(&mut chain);
    assert_eq!(get_balance(&chain, 2), OPENING_BALANCE - 4);
}
