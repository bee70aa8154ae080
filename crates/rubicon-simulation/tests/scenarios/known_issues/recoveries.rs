//! Payments that a recovery has dropped.

use rubicon_ledger::Action;
use rubicon_simulation::{ChainParameters, run_scenario};
use rubicon_types::{ResendRule, StartReason};

use crate::{SOURCE, epochs::restart_in_next_epoch, mock_collator::MockCollator};

/// suspected-5: only an owner's admission applies the resend rules of a recovery. The mock owner
/// ignores them.
#[test]
#[should_panic(expected = "verifiers vote for a payment that a recovery has made void")]
fn verifiers_refuse_a_payment_that_a_recovery_made_void() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let sender = &cluster.chain.accounts[SOURCE.index()][0];
        let mut content = cluster.create_content(sender, Action::Close);
        content.expires_at_ms += 60_000;
        let payment = cluster.sign_content(&content, sender);
        restart_in_next_epoch(cluster, |start| {
            start.reason = StartReason::Recovery;
            start.recovery.resend_rules = [ResendRule {
                id: ResendRule::shorten_id(payment.id()),
                predecessor_id: None,
            }]
            .into();
        })
        .await;
        let mock = MockCollator::start(cluster).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let count_votes = async |payment| {
            let proposal = mock.create_proposal().await;
            mock.propose(&proposal, &[payment], &verifiers).await.len()
        };
        let vote_count = count_votes(payment).await;
        assert!(
            vote_count == 0,
            "{vote_count} verifiers vote for a payment that a recovery has made void"
        );
        assert_eq!(
            count_votes(mock.create_payment(None)).await,
            verifiers.len()
        );
        mock.stop();
    });
}
