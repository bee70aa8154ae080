//! A sender's payments with `allow_gaps` keep their order through congestion and a failover.

use crate::common::{TIMEOUT, create_address, create_local_options};
use rubicon_client::{
    Client, PaymentSender, ResultReceiver, StreamOptions, Submission, get_unix_time_ms,
    proto::{MasterSummary, PaymentStatus},
};
use rubicon_deploy::{ChainSpec, LocalCluster};
use rubicon_ledger::{Action, MAX_TRANSFERS, PaymentContent, Recipient};
use rubicon_types::{Address, Limits, NodeId, Role, SecretKey, ShardId, derive_account_key};

/// Each adds a block of backlog to the hot account.
const FLOODER_COUNT: usize = 16;

fn create_keys(shard: u8, count: usize) -> Vec<SecretKey> {
    let keys = (0..).map(|index| derive_account_key(1, index));
    keys.filter(|key| key.address().shard(2) == ShardId(shard))
        .take(count)
        .collect()
}

/// One sender and its stream.
struct Payer {
    client: Client,
    key: SecretKey,
    stream: (PaymentSender, ResultReceiver),
    sequence: u64,
}

impl Payer {
    fn new(client: &Client, key: SecretKey, resends_under_load: bool) -> Self {
        let stream = client.open_stream(StreamOptions {
            resends_under_load,
            ..StreamOptions::default()
        });
        Self {
            client: client.clone(),
            key,
            stream,
            sequence: 0,
        }
    }

    /// Sends a payment with each of `transfer_counts`. The largest payments go to the hot account.
    async fn send_payments(&mut self, transfer_counts: &[usize]) {
        for &transfer_count in transfer_counts {
            let mut address: Address = create_address(0);
            address.0[0] = (transfer_count != MAX_TRANSFERS).into();
            let address = rubicon_ledger::find_public_key(address);
            self.sequence += 10;
            let content = PaymentContent {
                sender: self.key.address(),
                sequence: self.sequence,
                allow_gaps: true,
                uses_key_sequence: false,
                nonce: None,
                max_fee: None,
                expires_at_ms: get_unix_time_ms() + 600_000,
                reference: Vec::new(),
                action: Action::Transfers(vec![Recipient { address, amount: 1 }; transfer_count]),
            };
            let payment = content.sign(self.client.chain_id(), &self.key).unwrap();
            self.stream
                .0
                .send(vec![Submission::new(self.sequence, &payment)])
                .await
                .unwrap();
        }
    }

    async fn settle_payments(&mut self, transfer_counts: &[usize]) -> Vec<PaymentStatus> {
        self.send_payments(transfer_counts).await;
        let mut statuses = Vec::new();
        while statuses.len() < transfer_counts.len() {
            statuses.extend(
                self.stream
                    .1
                    .recv()
                    .await
                    .unwrap()
                    .iter()
                    .map(|result| result.status()),
            );
        }
        statuses
    }
}

async fn wait_for_summary(client: &Client, condition: impl Fn(&MasterSummary) -> bool) {
    let mut summaries = client.watch_routing();
    summaries
        .wait_for(|summary| summary.as_deref().is_some_and(&condition))
        .await
        .unwrap();
}

#[tokio::test]
async fn later_payment_never_supersedes_a_delayed_one() {
    let (flooder_keys, mut payer_keys) = (create_keys(0, FLOODER_COUNT), create_keys(1, 3));
    let spec = ChainSpec {
        opening_balances: flooder_keys
            .iter()
            .chain(&payer_keys)
            .map(|key| (key.address(), 10_000))
            .collect(),
        limits: Limits {
            max_account_work: 1_000,
            account_quota_work: 1_000,
            ..Limits::default()
        },
        ..ChainSpec::for_test_chain(1, 2, 1)
    };
    let directory = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::create(&spec, directory.path(), create_local_options()).unwrap();
    let (supervisor, deployment) = (&cluster.supervisor, cluster.supervisor.deployment());
    supervisor.start_all().unwrap();
    supervisor.wait_until_ready(TIMEOUT).unwrap();
    let client = Client::connect(deployment.get_gateway_url().unwrap())
        .await
        .unwrap();
    let owner_index = client.get_summary().await.unwrap().shards[1].owner;
    let is_owner = |node: &NodeId| {
        deployment.topology.nodes[node.index()].role
            == Role::Collator {
                index: owner_index as u16,
            }
    };

    let run_payers = async {
        let [mut interrupted, mut resending, mut control] = [false, true, false]
            .map(|resends| Payer::new(&client, payer_keys.pop().unwrap(), resends));
        interrupted.settle_payments(&[1]).await;
        let mut flooders: Vec<_> = flooder_keys
            .into_iter()
            .map(|key| Payer::new(&client, key, true))
            .collect();
        for flooder in &mut flooders {
            flooder.send_payments(&[MAX_TRANSFERS]).await;
        }
        wait_for_summary(&client, |summary| summary.shards[0].is_congested).await;
        supervisor
            .pause_node(supervisor.list_nodes().into_iter().find(is_owner).unwrap())
            .unwrap();
        let transfer_counts = [MAX_TRANSFERS, 1].repeat(2);
        let after_failover = async {
            wait_for_summary(&client, |summary| summary.shards[1].owner != owner_index).await;
            // A call fails until the new owner has started its term, and its payments are then resent, never refused.
            control.settle_payments(&[1]).await;
            tokio::join!(
                resending.settle_payments(&transfer_counts),
                control.settle_payments(&transfer_counts)
            )
        };
        tokio::join!(
            interrupted.settle_payments(&transfer_counts),
            after_failover
        )
    };
    let (interrupted, (resending, control)) =
        tokio::time::timeout(TIMEOUT, run_payers).await.unwrap();
    assert_eq!(interrupted, [PaymentStatus::Settled; 4]);
    assert_eq!(resending, [PaymentStatus::Settled; 4]);
    assert!(
        control.contains(&PaymentStatus::Refused),
        "the recipient was not congested"
    );
}
