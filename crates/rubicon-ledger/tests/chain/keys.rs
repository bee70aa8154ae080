//! Replaced keys, and accounts that need several.

use rubicon_engine::{Application, Executor};
use rubicon_ledger::{
    Account, AccountSigner, Action, Counter, KeyCounter, KeySet, Outcome, PaymentContent, Payments,
    PaymentsApplication, Recipient, SignedPayment, Verdict, decide_payment, decode_payments,
    encode_payments, is_expired_unused, verify_payments, verify_payments_with_library,
};
use rubicon_types::{
    AccountParts, AccountState, Address, ByteReader, Hash, Limits, Signature, derive_account_key,
};

use crate::harness::{Chain, EXECUTOR, OPENING_BALANCE, create_transfers, get_address, seal};

fn list_keys(indexes: &[u32]) -> Vec<Address> {
    indexes.iter().copied().map(get_address).collect()
}

fn create_rotation(threshold: u8, keys: &[u32]) -> Action {
    Action::SetKeys(KeySet::new(threshold, list_keys(keys)))
}

#[test]
fn only_enough_current_keys_change_an_account() {
    let executor = Payments {
        execution_rounds: 1,
        ..EXECUTOR
    };
    let mut chain = Chain::new(1, 2, executor, &Limits::default());
    let transfer = || create_transfers([(1, 5)]);
    let unsafe_keys = Action::SetKeys(KeySet::new(1, vec![Address([0; 32])]));
    for (signers, action, expected) in [
        (&[5][..], transfer(), Outcome::Unauthorized),
        (&[0, 5], transfer(), Outcome::Unauthorized),
        (&[0], transfer(), Outcome::Executed),
        (&[], unsafe_keys, Outcome::Invalid),
        (&[], create_rotation(2, &[5, 6, 7]), Outcome::Executed),
        (&[], transfer(), Outcome::Unauthorized),
        (&[5], create_rotation(1, &[5]), Outcome::Unauthorized),
        (&[0, 5], transfer(), Outcome::Unauthorized),
        (&[5, 7], transfer(), Outcome::Executed),
        (&[5, 6, 7], create_rotation(1, &[0]), Outcome::Executed),
        (&[5, 7], transfer(), Outcome::Unauthorized),
        (&[], transfer(), Outcome::Executed),
    ] {
        let old = chain.get_account(0).unwrap();
        let signatures = vec![Signature([0; 64]); signers.len().max(1)];
        let payment = (chain.create_content(0, action)).seal_with_signers(
            &Hash::ZERO,
            &list_keys(signers),
            |_| signatures,
        );
        chain.shards[0].pool.push(payment.unwrap());
        assert_eq!(
            chain.run_tick()[0].outcomes,
            [u8::from(expected)],
            "{signers:?}"
        );
        let new = &chain.get_account(0).unwrap();
        assert_eq!(*new != old, expected == Outcome::Executed);

        let mut change = Vec::new();
        new.write_change(&old, &mut change);
        assert_eq!(
            Account::read_change(&old, &mut ByteReader::new(&change)).as_ref(),
            Ok(new)
        );
        assert_eq!(Account::from_bytes(&new.to_bytes()).as_ref(), Ok(new));
    }
}

#[test]
fn unusable_key_sets_and_repeated_signers_are_malformed() {
    let mut chain = Chain::new(1, 1, EXECUTOR, &Limits::default());
    for (signers, action) in [
        (&[1][..], create_rotation(0, &[1])),
        (&[1], create_rotation(2, &[1])),
        (&[1], create_rotation(2, &[1, 1])),
        (&[1], create_rotation(1, &[])),
        (&[1], create_rotation(1, &[1, 2, 3, 4, 5, 6, 7, 8, 9])),
        (&[1, 1], Action::Close),
        (&[2, 1], Action::Close),
    ] {
        let signatures = vec![Signature([0; 64]); signers.len()];
        (chain.create_content(0, action))
            .seal_with_signers(&Hash::ZERO, &list_keys(signers), |_| signatures)
            .unwrap_err();
    }
}

#[test]
fn id_covers_the_signers_and_every_signature_is_checked_and_committed() {
    let content = Chain::new(1, 1, EXECUTOR, &Limits::default())
        .create_content(0, create_transfers([(1, 5)]));
    let payments = [[1, 2], [1, 3]].map(|indexes| {
        let keys = indexes.map(|index| derive_account_key(0, index));
        AccountSigner::new(content.sender, keys.into())
            .sign_content(&Hash::ZERO, &content)
            .unwrap()
    });
    assert_ne!(payments[0].id(), payments[1].id());
    assert!(verify_payments(&payments) && verify_payments_with_library(&payments));
    let batch = PaymentsApplication::compress_batch(&payments, &[Some(0); 2]);
    let plain =
        PaymentsApplication::expand_batch(&batch, &[content.sender; 2], usize::MAX).unwrap();
    assert_eq!(plain, encode_payments(&payments));
    assert_eq!(decode_payments(&Hash::ZERO, plain).unwrap(), payments);

    let bytes = payments[0].as_bytes();
    assert_eq!(
        Payments::get_witness(&payments[0]),
        &bytes[bytes.len() - 128..]
    );
    for offset in 0..bytes.len() {
        let mut altered = bytes.to_vec();
        altered[offset] ^= 1;
        if let Ok(payment) = SignedPayment::decode(&Hash::ZERO, altered.into()) {
            assert!(
                !verify_payments([&payment]) && !verify_payments_with_library([&payment]),
                "offset {offset}"
            );
        }
    }
}

#[test]
fn signers_mints_burns_and_key_changes_keep_their_encodings() {
    let mut chain = Chain::new(1, 1, EXECUTOR, &Limits::default());
    let (address, amount) = (Address([7; 32]), 9u64);
    let (key, integer) = (&address.0[..], &amount.to_le_bytes()[..]);
    for (action, expected) in [
        (
            Action::Mint(Recipient { address, amount }),
            [&[3], key, integer].concat(),
        ),
        (Action::Burn(amount), [&[4], integer].concat()),
        (
            Action::SetKeys(KeySet::new(1, vec![address])),
            [&[5, 1, 1], key].concat(),
        ),
    ] {
        let content = chain.create_content(0, action);
        let payment = content.seal_with_signers(&Hash::ZERO, &[address], |_| [Signature([8; 64])]);
        let bytes = payment.unwrap().as_bytes().clone();
        assert_eq!(bytes[..2], [1, 3]);
        assert_eq!(bytes[51..], [&expected[..], &[1], key, &[8; 64]].concat());
    }
}

/// A change of account 0 to its own key, so that it stays authorized after it has run.
fn create_key_change(chain: &mut Chain, sequence: u64) -> PaymentContent {
    PaymentContent {
        sequence,
        allow_gaps: false,
        uses_key_sequence: true,
        ..chain.create_content(0, create_rotation(1, &[0]))
    }
}

#[test]
fn key_change_runs_once_after_payments_took_the_numbers_and_the_balance() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    chain.submit(0, create_transfers([(1, OPENING_BALANCE - 3)]));
    for sequence in [1, 0, 0, 1] {
        let content = create_key_change(&mut chain, sequence);
        chain.submit_content(&content);
    }
    let block = chain.run_tick().remove(0);
    let expected = [
        Outcome::Executed,
        Outcome::SequenceGap,
        Outcome::Executed,
        Outcome::StaleSequence,
        // No payment separates it from the previous key change, so it needs the whole fee.
        Outcome::InsufficientFunds,
    ];
    assert_eq!(block.outcomes, expected.map(u8::from));
    assert_eq!(block.get_outcome_leaf(2).fee, 1);

    let account = &chain.get_account(0).unwrap();
    let counter: KeyCounter = account.as_parts().1.get().unwrap();
    assert_eq!((account.balance, account.next_sequence), (0, 2));
    assert_eq!((counter.next_sequence, counter.payment_sequence), (2, 2));
    assert_eq!(account.key_set(), Some(KeySet::new(1, list_keys(&[0]))));
    let (old, mut change) = (Account::new(OPENING_BALANCE), Vec::new());
    account.write_change(&old, &mut change);
    assert_eq!(
        Account::read_change(&old, &mut ByteReader::new(&change)).as_ref(),
        Ok(account)
    );
}

#[test]
fn leaf_supersedes_only_payments_of_its_own_counter() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    let key_change = create_key_change(&mut chain, 0);
    let rivals = [false, true].map(|uses_key_sequence| {
        let mut content = PaymentContent {
            uses_key_sequence,
            ..key_change.clone()
        };
        chain.submit_content(&content);
        content.reference.push(1);
        seal(&content)
    });
    let block = chain.run_tick().remove(0);
    let verdicts = [0, 1].map(|index| {
        (rivals.each_ref()).map(|rival| decide_payment(&block.get_outcome_leaf(index), rival, 0))
    });
    let superseded = Some(Verdict::Superseded);
    assert_eq!(verdicts, [[superseded, None], [None, superseded]]);
}

#[test]
fn leaf_and_proof_of_expiry_name_the_counter() {
    for (used_counter, unused_counter) in [
        (Counter::Payments, Counter::Keys),
        (Counter::Keys, Counter::Payments),
    ] {
        let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
        let [used, unused] = [used_counter, unused_counter].map(|counter| {
            seal(&PaymentContent {
                uses_key_sequence: counter == Counter::Keys,
                ..create_key_change(&mut chain, 0)
            })
        });
        chain.shards[0].pool.push(used.clone());
        let name = chain.run_tick()[0].get_outcome_leaf(0).sender;
        assert_eq!(name, used_counter.derive_address(get_address(0)));
        assert_eq!(
            SignedPayment::peek_sequence_owner(used.as_bytes()),
            Some(name)
        );
        assert_ne!(name, unused.sequence_owner());
        assert_eq!(name.shard(63), get_address(0).shard(63));

        let account = chain.get_account(0).unwrap();
        let is_expired = |payment: &SignedPayment| {
            is_expired_unused(payment, u64::MAX, account.get_next_sequence(payment))
        };
        assert_eq!([&used, &unused].map(is_expired), [false, true]);
    }
}

#[test]
fn truncated_payment_with_a_named_counter_has_no_sequence_owner() {
    let mut chain = Chain::new(1, 1, EXECUTOR, &Limits::default());
    let payment = seal(&create_key_change(&mut chain, 0));
    for length in 0..payment.as_bytes().len() - size_of::<Signature>() {
        assert_eq!(
            SignedPayment::peek_sequence_owner(&payment.as_bytes()[..length]),
            None
        );
    }
}

#[test]
fn key_sequence_excludes_gaps() {
    let content = PaymentContent {
        allow_gaps: true,
        ..create_key_change(&mut Chain::new(1, 1, EXECUTOR, &Limits::default()), 0)
    };
    let error = content
        .seal(&Hash::ZERO, |_| Signature([0; 64]))
        .unwrap_err();
    assert_eq!(error.0, "uses_key_sequence excludes allow_gaps");
}

/// A transfer of `amount` from account 0 to account 1, with the key sequence number `sequence`.
fn create_key_sequence_transfer(chain: &mut Chain, sequence: u64, amount: u64) -> PaymentContent {
    PaymentContent {
        action: create_transfers([(1, amount)]),
        ..create_key_change(chain, sequence)
    }
}

#[test]
fn account_with_sequence_numbers_left_cannot_pay_with_its_key_sequence() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    let content = create_key_sequence_transfer(&mut chain, 0, 5);
    chain.submit_content(&content);
    assert_eq!(
        chain.run_tick()[0].outcomes[..],
        [u8::from(Outcome::Unauthorized)]
    );
    assert_eq!(chain.get_account(0), Some(Account::new(OPENING_BALANCE)));
}

#[test]
fn account_that_version_1_left_at_the_last_sequence_can_pay() {
    let mut chain = Chain::new(1, 2, EXECUTOR, &Limits::default());
    let mut exhausted = Account::new(OPENING_BALANCE);
    exhausted.next_sequence = u64::MAX;
    let accounts = [
        (get_address(0), exhausted),
        (get_address(1), Account::new(OPENING_BALANCE)),
    ];
    chain.shards[0].state =
        rubicon_ledger::PaymentsState::from_genesis_accounts(rubicon_types::ShardId(0), accounts);
    let skipped = chain.create_content(0, create_transfers([(1, 7)]));
    let balance = chain.get_account(0).unwrap().balance;
    let [first, rival, last] = [(0, 10), (0, 11), (1, balance - 10 - 2 * EXECUTOR.fee)]
        .map(|(sequence, amount)| create_key_sequence_transfer(&mut chain, sequence, amount));
    assert!(
        !chain
            .get_account(0)
            .unwrap()
            .can_underpay_fee(&seal(&first), 0)
    );
    for content in [&first, &first, &rival, &skipped, &last] {
        chain.submit_content(content);
    }
    let block = chain.run_tick().remove(0);
    let (executed, stale) = (Outcome::Executed, Outcome::StaleSequence);
    assert_eq!(
        block.outcomes[..5],
        [executed, stale, stale, stale, executed].map(u8::from),
        "an account with next_sequence 2^64 - 1 cannot pay"
    );
    let verdicts = [&first, &rival, &skipped]
        .map(|content| decide_payment(&block.get_outcome_leaf(0), &seal(content), 0));
    assert_eq!(
        verdicts,
        [Some(Verdict::Executed), Some(Verdict::Superseded), None]
    );
    chain.drain();
    assert_eq!(chain.get_account(0).unwrap().balance, 0);
    assert_eq!(
        chain.get_account(1).unwrap().balance,
        OPENING_BALANCE + balance - 2 * EXECUTOR.fee
    );

    // The emptied account can still replace its keys, once.
    for (sequence, expected) in [(2, executed), (3, Outcome::InsufficientFunds)] {
        let key_change = create_key_change(&mut chain, sequence);
        chain.submit_content(&key_change);
        assert_eq!(chain.run_tick()[0].outcomes[..], [u8::from(expected)]);
    }
}
