//! The database of a killed 0.3.0 indexer, whose chain the replicas have pruned.

use std::{fs, path::Path, process::Command};

use rubicon_client::{
    Client,
    json::EntryJson,
    proto::{GetSettlementRequest, GetStatementRequest, PaymentLocator, PaymentStatus},
};
use rubicon_types::{Address, CreditSet, Genesis, ShardId, SourceBlock};
use serde_json::Value;
use tempfile::{TempDir, tempdir};

use crate::{
    cluster::{Cluster, RunningIndexer, wait_until},
    list_files, list_gaps, read_entries,
};

/// The newest master block in the fixture's database.
const MASTER_HEIGHT: u64 = 22;
const DATA_DIRECTORY: &str = "chain/nodes/indexer-0/data";

struct Fixture {
    directory: TempDir,
    cluster: Cluster,
    /// The answers of version 0.3.0.
    expected: Value,
}

impl Fixture {
    async fn unpack() -> Self {
        let directory = tempdir().unwrap();
        let tarball = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../rubicon/tests/fixtures/chain-0.3.0.tar.gz"
        );
        assert!(
            Command::new("tar")
                .args(["-xzf", tarball])
                .current_dir(&directory)
                .status()
                .unwrap()
                .success()
        );
        let read_file = |name: &str| fs::read(directory.path().join(name)).unwrap();
        let states =
            [0, 1].map(|shard| read_file(&format!("chain/genesis_state/shard-{shard}.snapshot")));
        let load_opening_state =
            rubicon_archive::create_opening_loader(states.map(Into::into).into());
        let cluster = Cluster::start(
            Genesis::from_json(&read_file("chain/genesis.json")).unwrap(),
            load_opening_state,
        )
        .await;
        cluster.replica.lock().unwrap().pruned_height = MASTER_HEIGHT;
        let expected = serde_json::from_slice(&read_file("expected.json")).unwrap();
        Self {
            directory,
            cluster,
            expected,
        }
    }

    async fn connect_indexer(&self, data_directory: &str) -> (RunningIndexer, Client) {
        let config = self
            .cluster
            .create_config(&self.directory.path().join(data_directory));
        let (running, client) = self.cluster.connect_indexer(config).await;
        running.wait_for_height(MASTER_HEIGHT).await;
        (running, client)
    }

    /// The mock collator has no master state, without which the SDK reports no settlement itself.
    async fn check_evidence(&self, client: &Client) {
        let [settled, failed] = ["settled", "failed"].map(|name| {
            let id = self.expected["payments"][name]["id"].as_str().unwrap();
            PaymentLocator::from_id(&id.parse().unwrap(), None)
        });
        let result = client.get_status(&failed).await.unwrap();
        assert_eq!(result.status(), PaymentStatus::Failed);
        let result = client.get_status(&settled).await.unwrap();
        assert_eq!(
            (result.status(), result.reason()),
            (
                PaymentStatus::Unknown,
                rubicon_client::proto::Reason::Unavailable
            )
        );
        let error = client.get_receipt(&settled).await.unwrap_err();
        assert!(error.message.contains("is debited, but"), "{error}");
        let credits = CreditSet {
            source: SourceBlock {
                master_height: 10,
                shard: ShardId(0),
                height: 8,
            },
            recipients: vec![self.get_address("payee")],
            // A version 1 leaf has no logical time.
            lts: 0..0,
        };
        client
            .get_settlement(&GetSettlementRequest::new(ShardId(1), &credits))
            .await
            .unwrap();
    }

    fn get_address(&self, account: &str) -> Address {
        serde_json::from_value(self.expected["accounts"][account]["address"].clone()).unwrap()
    }

    fn create_request(&self, account: &str) -> GetStatementRequest {
        GetStatementRequest {
            address: self.get_address(account).0.to_vec().into(),
            ..Default::default()
        }
    }
}

#[tokio::test]
async fn migration_keeps_every_entry_and_cursor_and_archives_them_for_other_indexers() {
    let fixture = Fixture::unpack().await;
    for data_directory in [DATA_DIRECTORY, "new"] {
        let (_running, client) = fixture.connect_indexer(data_directory).await;
        let mut entry_count = 0;
        for (account, expected) in fixture.expected["accounts"].as_object().unwrap() {
            let entries = read_entries(&client, fixture.create_request(account)).await;
            let mut expected = expected["statement"].as_array().unwrap().clone();
            expected.retain(|entry| entry["master_height"].as_u64().unwrap() <= MASTER_HEIGHT);
            let to_old_fields = |entry| {
                let mut json = serde_json::to_value(EntryJson::from(entry)).unwrap();
                json.as_object_mut().unwrap().retain(|name, _| {
                    !["id", "action", "change", "balance", "transfers"].contains(&name.as_str())
                });
                json
            };
            assert_eq!(
                Vec::from_iter(entries.iter().map(to_old_fields)),
                expected,
                "{account}"
            );
            entry_count += entries.len();
        }
        assert_eq!(entry_count, 42);

        // The cursor of version 0.3.0 after the payer's first entry, which is message 0 of block 8.
        let request = GetStatementRequest {
            cursor: vec![0, 0, 0, 0, 8, 0, 0, 0].into(),
            ..fixture.create_request("payer")
        };
        let page = wait_until(async || {
            client
                .get_statement(&request)
                .await
                .ok()
                .filter(|page| page.opening_balance.is_some())
        })
        .await;
        assert_eq!(
            (
                page.opening_balance,
                page.entries[0].amount,
                list_gaps(&page)
            ),
            (Some(998_999), 200, vec![])
        );
        let entries = read_entries(&client, fixture.create_request("payer")).await;
        assert_eq!(entries[0].id[1..], request.cursor);
        fixture.check_evidence(&client).await;
    }
    assert!(
        fixture
            .directory
            .path()
            .join(DATA_DIRECTORY)
            .join("history.migrated")
            .exists()
    );
}

#[tokio::test]
async fn credit_whose_source_block_is_lost_is_left_out_and_reported_as_a_gap() {
    let fixture = Fixture::unpack().await;
    drop(fixture.connect_indexer(DATA_DIRECTORY).await);
    for file in list_files(fixture.cluster.archive_directory.path()) {
        if file
            .ancestors()
            .any(|directory| directory.ends_with(Path::new("shard-0/traces")))
        {
            fs::remove_file(file).unwrap();
        }
    }
    // The closed account is in shard 1. It has a debit, and a credit from shard 0 at master height 13.
    let (_running, client) = fixture.connect_indexer("new").await;
    let page = client
        .get_statement(&fixture.create_request("closed"))
        .await
        .unwrap();
    let entries = Vec::from_iter(
        page.entries
            .iter()
            .map(|entry| (entry.master_height, entry.balance)),
    );
    assert_eq!(entries, [(8, None)]);
    assert!(list_gaps(&page).contains(&(13, 13)));
}

#[tokio::test]
async fn database_with_a_damaged_manifest_is_refused_unchanged() {
    let fixture = Fixture::unpack().await;
    let directory = fixture.directory.path().join(DATA_DIRECTORY);
    let files = list_files(&directory.join("history"));
    let manifest = (files.iter())
        .filter(|file| file.with_file_name("current").exists())
        .find(|file| {
            file.file_name()
                .unwrap()
                .as_encoded_bytes()
                .starts_with(b"v")
        })
        .unwrap();
    let mut bytes = fs::read(manifest).unwrap();
    // The last byte is one that lsm-tree does not read.
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(manifest, bytes).unwrap();
    let config = fixture.cluster.create_config(&directory);
    let indexer = rubicon_indexer::Indexer::open(config, fixture.cluster.create_history()).unwrap();
    let wait_for_migration = wait_until(async || directory.join("history").is_file().then_some(()));
    let error = indexer.follow_chain(wait_for_migration).await.unwrap_err();
    assert!(error.to_string().contains("checksum"), "{error}");
    assert_eq!(list_files(&directory.join("history")), files);
}
