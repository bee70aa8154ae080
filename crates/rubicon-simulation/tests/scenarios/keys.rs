//! An issuer that replaces a leaked key.

use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{Action, KeySet, PaymentContent, Recipient, get_fee_pool};
use rubicon_simulation::{ChainParameters, run_scenario};
use rubicon_types::SecretKey;

use crate::{SOURCE, wait_for_answer};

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
