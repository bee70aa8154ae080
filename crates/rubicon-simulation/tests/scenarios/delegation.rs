//! Holds, grants and controls under backlogs and faults. The audit checks every block and answer.

use std::collections::BTreeSet;

use rubicon_client::proto::{PaymentStatus, Reason};
use rubicon_ledger::{
    AccountSigner, Action, ActionKind, GrantTerms, HoldTerms, Outcome, PaymentContent, Recipient,
};
use rubicon_simulation::{
    ChainParameters, Cluster, Fault, Traffic, derive_controller_key, run_scenario,
};
use rubicon_types::{Hash, SecretKey, TICK_MS};

use crate::{
    DESTINATION, SOURCE,
    admission::{Session, list_statuses, read_balance},
    wait_for_answer, warm_up,
};

const PAYER_INDEX: usize = 2;

fn create_parameters() -> ChainParameters {
    ChainParameters {
        has_controllers: true,
        ..ChainParameters::default()
    }
}

fn get_payer(cluster: &Cluster) -> &SecretKey {
    &cluster.chain.accounts[SOURCE.index()][PAYER_INDEX]
}

/// `action` on the payer's account, with `sequence` of its counter.
fn create_content(cluster: &Cluster, action: Action, sequence: u64) -> PaymentContent {
    PaymentContent {
        sequence,
        expires_at_ms: cluster.runtime.now_ms() + 60_000,
        ..PaymentContent::new(
            &cluster.chain.genesis.config,
            get_payer(cluster).address(),
            action,
        )
    }
}

/// Settles `action`, signed by `key`, and returns its id.
async fn settle_action(cluster: &Cluster, key: &SecretKey, action: Action, sequence: u64) -> Hash {
    let content = create_content(cluster, action, sequence);
    let index = cluster.submit_with_keys(&content, vec![key.clone()]);
    wait_for_answer(cluster, index, PaymentStatus::Settled, 10_000).await;
    *cluster.sign_content(&content, key).id()
}

/// Grants to a new key, and returns a function that encodes its payment of an amount with a sequence number.
async fn create_grant(
    cluster: &Cluster,
    index: u8,
) -> (SecretKey, impl Fn(u64, u64) -> bytes::Bytes) {
    let key = SecretKey::from_seed(&[index + 1; 32]);
    let terms = GrantTerms {
        key: key.address(),
        limit: u64::MAX,
        period_s: 60,
        expires_at_ms: None,
        payee: None,
    };
    let grant_id = settle_action(
        cluster,
        get_payer(cluster),
        Action::Grant(terms),
        index.into(),
    )
    .await;
    let signer = AccountSigner::new(get_payer(cluster).address(), vec![key.clone()]);
    let encode_debit = move |amount, sequence| {
        let address = cluster.chain.get_address(DESTINATION, 0);
        let recipients = vec![Recipient { address, amount }];
        let content = create_content(
            cluster,
            Action::GrantedTransfers {
                grant_id,
                recipients,
            },
            sequence,
        );
        let payment = signer.sign_content(&cluster.chain.chain_id, &content);
        payment.unwrap().as_bytes().clone()
    };
    (key, encode_debit)
}

fn list_outcomes(cluster: &Cluster) -> Vec<(ActionKind, Outcome)> {
    let shards = cluster.chain.list_shards().into_iter();
    let blocks = shards.flat_map(|shard| cluster.history.list_blocks(shard));
    Vec::from_iter(blocks.flat_map(|source| {
        let pairs = std::iter::zip(&source.block.externals, &source.block.outcomes);
        Vec::from_iter(
            pairs.map(|(payment, &code)| (payment.action_kind(), code.try_into().unwrap())),
        )
    }))
}

#[test]
fn revocation_and_freeze_overtake_the_backlog_of_a_grant() {
    for is_freeze in [false, true] {
        let mut parameters = create_parameters();
        // A grant then sends 3 payments per block.
        parameters.limits.max_account_work = 60;
        run_scenario(1, parameters, async |cluster| {
            cluster.wait_for_blocks(2, 10_000).await;
            let (key, encode_debit) = create_grant(cluster, 0).await;
            let mut session = Session::open(cluster, 100).await;
            session
                .submit_payments((0..25).map(|sequence| encode_debit(1, sequence)))
                .await;
            cluster.sleep_ms(TICK_MS).await;
            let (signer, action, sequence, reason) = match is_freeze {
                true => (
                    &derive_controller_key(),
                    Action::Freeze,
                    0,
                    Reason::AccountFrozen,
                ),
                false => (
                    get_payer(cluster),
                    Action::Revoke { key: key.address() },
                    1,
                    Reason::NotPermitted,
                ),
            };
            settle_action(cluster, signer, action, sequence).await;
            session.submit_payments([encode_debit(1, 25)]).await;
            let mut statuses = list_statuses(&session.wait_for_results(cluster).await);
            assert_eq!(statuses[12].0, PaymentStatus::Refused);
            statuses.dedup();
            let expected = [
                (PaymentStatus::Debited, Reason::None),
                (PaymentStatus::Refused, Reason::SequencePending),
                (PaymentStatus::Refused, reason),
            ];
            assert_eq!(statuses, expected);
            assert!(
                list_outcomes(cluster)
                    .iter()
                    .all(|(_, outcome)| *outcome == Outcome::Executed)
            );
        });
    }
}

#[test]
fn grants_together_cannot_send_more_than_the_balance_pays_for() {
    run_scenario(1, create_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let mut grants = Vec::new();
        for index in 0..3 {
            grants.push(create_grant(cluster, index).await.1);
        }
        let cost = read_balance(cluster, PAYER_INDEX).await / 30;
        let amount = cost - cluster.chain.genesis.config.fee;
        let mut session = Session::open(cluster, 100).await;
        let debits =
            (0..30).flat_map(|sequence| grants.iter().map(move |encode| encode(amount, sequence)));
        session.submit_payments(debits).await;
        let results = session.wait_for_results(cluster).await;
        let count = |status| {
            results
                .iter()
                .filter(|result| result.status() == status)
                .count()
        };
        assert_eq!(
            [PaymentStatus::Debited, PaymentStatus::Failed].map(count),
            [30, 0]
        );
    });
}

#[test]
fn capture_is_executed_once_across_a_failover() {
    for (seed, delay_ms) in (0..4).zip([0, 300, 600, 900]) {
        run_scenario(seed, create_parameters(), async |cluster| {
            cluster.wait_for_blocks(2, 10_000).await;
            let payee = &cluster.chain.accounts[DESTINATION.index()][0];
            let terms = HoldTerms {
                payee: payee.address(),
                amount: 500,
                duration_s: 600,
                capture_keys: None,
            };
            let hold_id =
                settle_action(cluster, get_payer(cluster), Action::Authorize(terms), 0).await;
            let balance = read_balance(cluster, PAYER_INDEX).await;
            let submit_capture = |nonce| {
                let recipient = Recipient {
                    address: payee.address(),
                    amount: 300,
                };
                let mut content =
                    create_content(cluster, Action::Capture { hold_id, recipient }, 0);
                content.nonce = Some(nonce);
                cluster.submit_with_keys(&content, vec![payee.clone()])
            };
            submit_capture(0);
            cluster.sleep_ms(delay_ms).await;
            cluster.start_fault(&[cluster.get_owner(SOURCE)], Fault::Kill, 5_000);
            submit_capture(1);
            (cluster.wait_until("both captures have results", 10_000, || {
                cluster.clients.is_idle()
            }))
            .await;
            let counts = [PaymentStatus::Settled, PaymentStatus::Superseded]
                .map(|status| cluster.clients.count_answers(status));
            assert_eq!(counts, [2, 1]);
            assert_eq!(read_balance(cluster, PAYER_INDEX).await, balance - 300);
        });
    }
}

#[test]
fn random_delegated_traffic_survives_restarts_and_lost_disks() {
    let executed_kinds = std::sync::Mutex::new(BTreeSet::new());
    for (seed, fault) in (0..).zip([Fault::Kill, Fault::PowerLoss, Fault::WipeDisk]) {
        run_scenario(seed, create_parameters(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            cluster.add_delegated_traffic();
            for shard in cluster.chain.list_shards() {
                cluster.sleep_ms(15_000).await;
                cluster.start_fault(&[cluster.get_owner(shard)], fault.clone(), 3_000);
            }
            cluster.sleep_ms(15_000).await;
            let outcomes = list_outcomes(cluster).into_iter();
            let executed = outcomes.filter(|(_, outcome)| *outcome == Outcome::Executed);
            (executed_kinds.lock().unwrap()).extend(executed.map(|(kind, _)| kind as u8));
        });
    }
    let expected = BTreeSet::from_iter(ActionKind::Authorize as u8..=ActionKind::Seize as u8);
    let executed_kinds = executed_kinds.into_inner().unwrap();
    assert!(executed_kinds.is_superset(&expected), "{executed_kinds:?}");
}
