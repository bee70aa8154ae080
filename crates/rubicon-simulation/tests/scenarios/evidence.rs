//! The evidence that collators serve, across pauses and failovers.

use futures::future::join_all;
use rubicon_admission::{Admission, EvidenceError, PaymentQuery};
use rubicon_client::{
    evidence::{AccountEntry, Evidence},
    proto::PaymentStatus,
};
use rubicon_ledger::{Account, Action, PaymentContent, PaymentsApplication, Verdict};
use rubicon_simulation::{ChainParameters, Fault, run_scenario};
use rubicon_types::{Address, SecretKey, decode, verify_outcomes};

use crate::{DESTINATION, SOURCE, admission::get_admission, wait_for_answer};

async fn read_balance(
    admission: &Admission<PaymentsApplication>,
    address: Address,
    reader_height: Option<u64>,
) -> Result<u64, EvidenceError> {
    match &admission
        .prove_current_account(address, reader_height)
        .await?
        .accounts[0]
        .1
    {
        AccountEntry::Present(bytes, _) => Ok(Account::from_bytes(bytes).unwrap().balance),
        AccountEntry::Absent(_) => Ok(0),
    }
}

#[test]
fn balance_of_a_woken_or_isolated_owner_is_current_or_unavailable() {
    // The reader may be as outdated as the owner.
    for (is_paused, reader_height) in [
        (true, None),
        (false, None),
        (true, Some(0)),
        (false, Some(0)),
    ] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            cluster.wait_for_blocks(2, 10_000).await;
            let (owner, admission) = (cluster.get_owner(SOURCE), get_admission(cluster));
            let mut address = cluster.chain.get_address(SOURCE, 1);
            address.0[31] ^= 1;
            let address = rubicon_ledger::find_public_key(address);
            assert_eq!(
                read_balance(&admission, address, reader_height).await,
                Ok(0)
            );
            let end_ms = cluster.runtime.now_ms() + 10_000;
            // The validator that is cut off with the owner has an equally old chain.
            let isolated = [owner, cluster.chain.list_verifiers(SOURCE)[0]];
            match is_paused {
                true => cluster.start_fault(&[owner], Fault::Pause, 10_000),
                false => cluster.set_filter(move |delivery| {
                    (isolated.contains(&delivery.origin) == isolated.contains(&delivery.recipient))
                        .then_some(delivery.payload)
                }),
            }
            let payment = cluster.submit_payment(DESTINATION, &[address], 7);
            wait_for_answer(cluster, payment, PaymentStatus::Settled, 7_000).await;
            if !is_paused {
                assert!(matches!(
                    read_balance(&admission, address, reader_height).await,
                    Err(EvidenceError::Unavailable(_))
                ));
            }
            cluster.runtime.sleep_until_ms(end_ms).await;
            cluster.clear_filter();
            assert_eq!(
                read_balance(&admission, address, reader_height).await,
                Ok(7)
            );
        });
    }
}

#[test]
fn balance_read_with_the_readers_height_waits_for_that_block_only() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let (admission, address) = (get_admission(cluster), cluster.chain.get_address(SOURCE, 1));
        let read_height = async |reader_height| {
            let evidence = admission
                .prove_current_account(address, Some(reader_height))
                .await;
            evidence.unwrap().block.unwrap().header.height
        };
        let height = read_height(0).await + 1;
        assert_eq!(read_height(height).await, height);
        cluster.set_filter(|_| None);
        assert_eq!(read_height(height).await, height);
        cluster.clear_filter();
    });
}

#[test]
fn bounce_is_proved_while_the_recipients_owner_is_down() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let key = &cluster.chain.accounts[DESTINATION.index()][3];
        let closing = cluster.submit_content(&cluster.create_content(key, Action::Close), key);
        wait_for_answer(cluster, closing, PaymentStatus::Settled, 5_000).await;
        cluster.start_fault(&[cluster.get_owner(DESTINATION)], Fault::Kill, 10_000);
        let open_address = cluster.chain.get_address(DESTINATION, 4);
        let bounced = cluster.submit_payment(SOURCE, &[open_address, key.address()], 5);
        let settled = cluster.submit_payment(SOURCE, &[open_address], 5);
        wait_for_answer(cluster, bounced, PaymentStatus::Bounced, 8_000).await;
        wait_for_answer(cluster, settled, PaymentStatus::Settled, 1_000).await;
    });
}

#[test]
fn skipped_number_and_unknown_sender_have_evidence() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let key = &cluster.chain.accounts[SOURCE.index()][3];
        let skipped = cluster.sign_content(&cluster.create_content(key, Action::Close), key);
        let removal = Action::SetForwarding {
            target: key.address(),
            share_basis_points: 0,
        };
        let skipping = PaymentContent {
            allow_gaps: true,
            ..cluster.create_content(key, removal)
        };
        wait_for_answer(
            cluster,
            cluster.submit_content(&skipping, key),
            PaymentStatus::Settled,
            5_000,
        )
        .await;
        let prove_status = async |payment| -> Evidence {
            let result = get_admission(cluster)
                .prove_status(&PaymentQuery::Payment(payment))
                .await;
            decode(&result.unwrap().evidence).unwrap()
        };
        let proof = prove_status(skipped.clone()).await.outcomes.remove(0);
        assert!(verify_outcomes(
            &proof.block.header,
            &proof.leaves,
            &proof.nodes
        ));
        assert_eq!(
            rubicon_ledger::decide_payment(
                &proof.leaves[0].1,
                &skipped,
                proof.block.header.chain_time_ms
            ),
            Some(Verdict::Superseded)
        );

        let mut keys = (0..).map(|byte| SecretKey::from_seed(&[byte; 32]));
        let unknown_key = keys
            .find(|key| key.address().shard(cluster.chain.parameters.shard_count) == SOURCE)
            .unwrap();
        let expired = PaymentContent {
            sender: unknown_key.address(),
            expires_at_ms: 0,
            ..skipping
        };
        let proof = prove_status(cluster.sign_content(&expired, &unknown_key))
            .await
            .accounts
            .remove(0);
        let header = proof.block.unwrap().header;
        assert!(
            matches!(&proof.accounts[0].1, AccountEntry::Absent(path) if path.verify(&header, &expired.sender))
        );
    });
}

#[test]
fn absence_in_a_filled_bucket_is_proved_during_a_flood() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        // These share a shard, and a bucket while it has at most 256.
        let template = cluster.chain.get_address(SOURCE, 1);
        let mut addresses = (0u32..).filter_map(|index| {
            let mut address = template;
            address.0[20..24].copy_from_slice(&index.to_le_bytes());
            let is_in_bucket = rubicon_types::absence::compute_key(&address).is_multiple_of(256);
            (is_in_bucket && rubicon_ledger::find_public_key(address) == address).then_some(address)
        });
        for _ in 0..9 {
            let payment =
                cluster.submit_payment(SOURCE, &Vec::from_iter(addresses.by_ref().take(250)), 1);
            wait_for_answer(cluster, payment, PaymentStatus::Settled, 5_000).await;
        }
        let admission = get_admission(cluster);
        let [flood_address, address] = [(); 2].map(|()| addresses.next().unwrap());
        admission
            .prove_current_account(address, Some(0))
            .await
            .unwrap();
        let read_after = async |delay_ms, client_id, address| {
            cluster.sleep_ms(delay_ms).await;
            admission
                .clone()
                .with_client(client_id)
                .prove_current_account(address, Some(0))
                .await
                .err()
        };
        let flood = join_all((0..4_000).map(|delay_ms| read_after(delay_ms, 1, flood_address)));
        let reads = join_all((10..20).map(|index| read_after(index * 100, 2, address)));
        let (_, errors) = futures::join!(flood, reads);
        let error_count = errors.iter().flatten().count();
        assert!(
            error_count == 0,
            "a flood of absence proofs denies another reader {error_count} of 10 reads"
        );
    });
}
