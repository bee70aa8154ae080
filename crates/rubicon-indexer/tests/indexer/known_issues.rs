//! Expected failures for the README's known issues.

use tempfile::tempdir;

use crate::{
    chain::{MockChain, create_transfers},
    cluster::wait_until,
    create_statement_request,
    faults::{read_amounts, recover_onto},
};

/// known-11: a cursor of release 0.4.0 names no block, and this recovery lists none.
#[tokio::test]
#[should_panic(expected = "a 0.4.0 cursor of an unlisted branch is accepted")]
async fn old_cursor_of_an_unlisted_branch_is_refused() {
    let mut cursors = Vec::new();
    for (amount, is_kept) in [(10, false), (20, true)] {
        let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
        chain.submit_payment(0, create_transfers(&[(1, amount)]));
        chain.run_ticks(4);
        if is_kept {
            recover_onto(&chain, &chain, Vec::new());
        }
        let config = chain.cluster.create_config(directory.path());
        let (_running, client) = chain.cluster.connect_indexer(config).await;
        let request = create_statement_request(1);
        cursors.push(
            wait_until(async || client.get_statement(&request).await.ok())
                .await
                .next_cursor,
        );
        if is_kept {
            wait_until(async || read_amounts(&client, &cursors[0]).await.err()?.resume_point).await;
            let amounts = read_amounts(&client, &cursors[0][..8]).await;
            assert!(
                amounts.is_err(),
                "a 0.4.0 cursor of an unlisted branch is accepted"
            );
        }
    }
}
