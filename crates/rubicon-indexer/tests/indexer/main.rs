//! Runs indexers against a mock replica and a real archive, and queries them through the SDK.

mod branches;
mod chain;
mod cluster;
mod cursors;
mod damage;
mod evidence;
mod faults;
mod migration;
mod partitions;
mod prefetch;
mod rebuild;
mod restarts;
mod statements;
mod traces;

use std::path::{Path, PathBuf};

use rubicon_client::{
    Client, ClientError,
    proto::{
        GetStatementRequest, GetTraceRequest, LedgerEntry, PaymentLocator, PaymentStatus,
        PaymentTrace, StatementPage,
    },
};
use rubicon_ledger::SignedPayment;
use rubicon_types::Hash;

use crate::chain::get_address;

/// The status that the SDK has verified.
async fn get_status(client: &Client, payment: &SignedPayment) -> PaymentStatus {
    client
        .get_status(&PaymentLocator::from_payment(payment))
        .await
        .unwrap()
        .status()
}

async fn get_trace(client: &Client, id: &Hash) -> Result<PaymentTrace, ClientError> {
    client
        .get_trace(&GetTraceRequest {
            id: id.0.to_vec().into(),
            ..Default::default()
        })
        .await
}

fn create_statement_request(account: u64) -> GetStatementRequest {
    GetStatementRequest {
        address: get_address(account).0.to_vec().into(),
        ..Default::default()
    }
}

/// The entries of every page of `request`.
async fn read_entries(client: &Client, mut request: GetStatementRequest) -> Vec<LedgerEntry> {
    let mut entries = Vec::new();
    loop {
        let page = client.get_statement(&request).await.unwrap();
        assert!(request.limit == 0 || page.entries.len() <= request.limit as usize);
        entries.extend(page.entries);
        request.cursor = page.next_cursor;
        if !page.has_more {
            return entries;
        }
    }
}

fn list_gaps(page: &StatementPage) -> Vec<(u64, u64)> {
    page.gaps
        .iter()
        .map(|gap| (gap.first_master_height, gap.last_master_height))
        .collect()
}

/// Waits until the shard of `account` has an anchor, and returns the account's first page.
async fn wait_for_balances(client: &Client, account: u64) -> StatementPage {
    let request = create_statement_request(account);
    cluster::wait_until(async || {
        Some(client.get_statement(&request).await.unwrap())
            .filter(|page| page.closing_balance.is_some())
    })
    .await
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                list_files(&path)
            } else {
                vec![path]
            }
        })
        .collect()
}
