//! An account that replaces a leaked key.

use rubicon_client::proto::{PaymentStatus, Reason};
use rubicon_ledger::{Action, KeySet, Outcome, PaymentContent, Recipient, get_fee_pool};
use rubicon_simulation::{ChainParameters, Cluster, run_scenario};
use rubicon_types::{SecretKey, TICK_MS};

use crate::{
    SOURCE,
    admission::{Session, create_content, encode_payment, list_statuses, read_balance},
    wait_for_answer,
};

#[test]
fn replaced_key_neither_mints_nor_delays_the_new_key() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let issuer = &cluster.chain.accounts[0][1];
        let [leaked_key, new_key] = [7, 8].map(|byte| SecretKey::from_seed(&[byte; 32]));
        let submit_action = |key: &SecretKey, action| {
            cluster.submit_with_keys(&cluster.create_content(issuer, action), vec![key.clone()])
        };
        let create_rotation =
            |key: &SecretKey| Action::SetKeys(KeySet::new(1, vec![key.address()]));
        let create_recipient = |address| Recipient { address, amount: 5 };
        let mint = Action::Mint(create_recipient(leaked_key.address()));
        let rotation = submit_action(issuer, create_rotation(&leaked_key));
        wait_for_answer(cluster, rotation, PaymentStatus::Settled, 5_000).await;

        let rotation = submit_action(&leaked_key, create_rotation(&new_key));
        let content = cluster.create_content(issuer, mint.clone());
        let late_mints = Vec::from_iter((1 << 62..).take(20).map(|sequence| {
            let content = PaymentContent {
                sequence,
                ..content.clone()
            };
            cluster.submit_with_keys(&content, vec![leaked_key.clone()])
        }));
        wait_for_answer(cluster, rotation, PaymentStatus::Settled, 5_000).await;
        cluster
            .wait_until("the late mints are refused", 2_000, || {
                cluster.clients.is_idle()
            })
            .await;
        assert!(
            late_mints
                .iter()
                .all(|&index| cluster.clients.get_answer(index).is_none())
        );

        let collection = Action::Transfers(vec![create_recipient(get_fee_pool(SOURCE))]);
        for payment in
            [mint, Action::Burn(3), collection].map(|action| submit_action(&new_key, action))
        {
            wait_for_answer(cluster, payment, PaymentStatus::Settled, 2_000).await;
        }
    });
}

const LEAKED_INDEX: usize = 2;

fn submit_key_change(cluster: &Cluster, seed_byte: u8, lifetime_ms: i64) -> usize {
    let keys = [
        cluster.chain.accounts[SOURCE.index()][LEAKED_INDEX].clone(),
        SecretKey::from_seed(&[seed_byte; 32]),
    ];
    let content = PaymentContent {
        action: Action::SetKeys(KeySet::new(1, vec![keys[1].address()])),
        uses_key_sequence: true,
        allow_gaps: false,
        expires_at_ms: cluster.runtime.now_ms().saturating_add_signed(lifetime_ms),
        ..create_content(cluster, LEAKED_INDEX, 0, 1)
    };
    cluster.submit_content(&content, &keys[0])
}

#[test]
fn key_change_overtakes_a_backlog_of_the_leaked_key() {
    let mut parameters = ChainParameters::default();
    // An account then sends 10 payments per block.
    parameters.limits.max_account_work = 60;
    run_scenario(1, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let create_payment = |sequence| encode_payment(cluster, LEAKED_INDEX, sequence, 1);
        let mut session = Session::open(cluster, 100).await;
        session.submit_payments((0..100).map(create_payment)).await;
        cluster.sleep_ms(TICK_MS).await;
        let key_change = submit_key_change(cluster, 8, 10_000);
        for sequence in 100..100 + 3 * TICK_MS / 10 {
            session.submit_payments([create_payment(sequence)]).await;
            cluster.sleep_ms(10).await;
        }
        assert_eq!(
            cluster.clients.get_answer(key_change),
            Some(PaymentStatus::Settled)
        );

        let mut statuses = list_statuses(&session.wait_for_results(cluster).await);
        assert_eq!(statuses[30].0, PaymentStatus::Refused);
        statuses.dedup();
        let expected = [
            (PaymentStatus::Debited, Reason::None),
            (PaymentStatus::Refused, Reason::SequencePending),
            (PaymentStatus::Refused, Reason::BadSignature),
        ];
        assert_eq!(statuses, expected);
        for source in cluster.history.list_blocks(SOURCE) {
            assert!(
                !source
                    .block
                    .outcomes
                    .contains(&Outcome::Unauthorized.into())
            );
        }
    });
}

#[test]
fn emptied_account_changes_its_key_and_other_attempts_get_proved_results() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let amount = read_balance(cluster, LEAKED_INDEX).await - cluster.chain.genesis.config.fee;
        let mut session = Session::open(cluster, 100).await;
        session
            .submit_payments([encode_payment(cluster, LEAKED_INDEX, 1 << 62, amount)])
            .await;
        session.wait_for_results(cluster).await;
        assert_eq!(read_balance(cluster, LEAKED_INDEX).await, 0);
        for (seed_byte, lifetime_ms, expected) in [
            (7, -1, PaymentStatus::Expired),
            (8, 20_000, PaymentStatus::Settled),
            (9, 20_000, PaymentStatus::Superseded),
        ] {
            let key_change = submit_key_change(cluster, seed_byte, lifetime_ms);
            wait_for_answer(cluster, key_change, expected, 5_000).await;
        }
    });
}
