//! The SDK, the gateway and the batch payer behind proxies that lie in the name of every collator,
//! the indexer and the gateway of a real chain. `RUBICON_LIE_SEED` selects other lies.

mod exports;
mod proxy;

use std::{fs, path::Path};

use crate::common::{Devnet, TIMEOUT, create_address, create_command};
use futures::future::join_all;
use proxy::{Mutator, start_proxy};
use rubicon_client::{
    Claim, Client, PayOptions, StreamOptions, Submission, Verifier, get_unix_time_ms,
    proto::{
        ChainInfo, GetAccountRequest, GetStatusRequest, PaymentLocator, PaymentResult,
        PaymentStatus::{self, *},
        SubmitPaymentRequest, WaitLevel,
        rubicon_client::RubiconClient,
    },
    read_key_file,
};
use rubicon_gateway::{Gateway, GatewayConfig};
use rubicon_ledger::{Action, PaymentContent, Recipient, SignedPayment};
use rubicon_types::{Address, SecretKey};
use tokio::net::TcpListener;

const OPENING_BALANCE: u64 = 10_000;
const READ_COUNT: usize = 12;

/// A payment with its true status and bounced transfers.
struct Case {
    payment: SignedPayment,
    status: PaymentStatus,
    bounced_transfers: Vec<u32>,
}

/// A funded account, and a recipient that only it pays.
struct Scenario<'a> {
    honest: &'a Client,
    key: SecretKey,
    recipient: Address,
}

fn get_closed_key() -> SecretKey {
    SecretKey::from_seed(&[200; 32])
}

fn create_transfers(transfers: &[(Address, u64)]) -> Action {
    Action::Transfers(
        transfers
            .iter()
            .map(|&(address, amount)| Recipient { address, amount })
            .collect(),
    )
}

impl Case {
    /// Panics if `result` is final and false. Returns whether it is the payment's last result.
    async fn check_result(&self, honest: &Client, result: &PaymentResult) -> bool {
        let status = result.status();
        if status.is_executed() {
            let expected = honest
                .get_status(&PaymentLocator::from_payment(&self.payment))
                .await
                .unwrap();
            let describe = |result: &PaymentResult| {
                (
                    result.shard,
                    result.height,
                    result.master_height,
                    result.fee,
                )
            };
            assert_eq!(describe(result), describe(&expected));
        }
        if !status.is_final() || (status == Debited && self.status.is_debited()) {
            return false;
        }
        assert_eq!(
            (status, &result.bounced_transfers),
            (self.status, &self.bounced_transfers)
        );
        assert!(!result.is_credit_unproved);
        true
    }

    fn list_locators(&self) -> impl Iterator<Item = PaymentLocator> {
        let by_id = |sender| PaymentLocator::from_id(self.payment.id(), sender);
        let sender = self.payment.sender();
        let locators = [
            by_id(None),
            by_id(Some(&sender)),
            PaymentLocator::from_payment(&self.payment),
        ];
        locators.into_iter().cycle().take(READ_COUNT)
    }
}

impl Scenario<'_> {
    /// The payments that execute, those that are ruled out afterwards, and one that is never sent.
    fn create_cases(&self) -> [Vec<Case>; 3] {
        let (open, closed, now_ms) = (
            self.recipient,
            get_closed_key().address(),
            get_unix_time_ms(),
        );
        let create = |sequence, transfers: &[_], status, bounced_transfers: &[u32]| {
            let content = PaymentContent {
                sender: self.key.address(),
                sequence,
                allow_gaps: false,
                uses_key_sequence: false,
                nonce: None,
                max_fee: None,
                expires_at_ms: if status == Expired {
                    now_ms - 60_000
                } else {
                    now_ms + 600_000
                },
                reference: Vec::new(),
                action: create_transfers(transfers),
            };
            let payment = content.sign(self.honest.chain_id(), &self.key).unwrap();
            Case {
                payment,
                status,
                bounced_transfers: bounced_transfers.to_vec(),
            }
        };
        [
            vec![
                create(0, &[(open, 1)], Settled, &[]),
                create(
                    1,
                    &[(open, 2), (closed, 500), (open, 4), (closed, 600)],
                    Bounced,
                    &[1, 3],
                ),
                create(2, &[(open, 2 * OPENING_BALANCE)], Failed, &[]),
                create(3, &[(closed, 1000)], Bounced, &[0]),
            ],
            vec![
                create(0, &[(open, 8)], Superseded, &[]),
                create(1, &[(open, 16)], Expired, &[]),
                create(4, &[(open, 32)], Expired, &[]),
            ],
            vec![create(9, &[(open, 64)], Unknown, &[])],
        ]
    }

    /// Requires the true state after `payment_count` payments that delivered `amount`.
    async fn check_ledger(&self, payment_count: u64, amount: u64) {
        let sender = self.honest.get_account(&self.key.address()).await.unwrap();
        let recipient = self.honest.get_account(&self.recipient).await.unwrap();
        assert_eq!(
            (sender.next_sequence, recipient.balance),
            (payment_count, amount)
        );
    }

    async fn check_sdk(&self, client: &Client) {
        let [executed, ruled_out, unsent] = self.create_cases();
        self.stream_cases(client, &executed).await;
        self.stream_cases(client, &ruled_out).await;
        let cases = executed.iter().chain(&ruled_out).chain(&unsent);
        join_all(cases.flat_map(|case| {
            case.list_locators()
                .map(|locator| self.read_case(client, case, locator))
        }))
        .await;
        for _ in 0..READ_COUNT {
            for (address, expected) in
                [(self.recipient, (true, 7)), (create_address(0), (false, 0))]
            {
                if let Ok(account) = client.get_account(&address).await {
                    assert_eq!(
                        ((account.exists, account.balance), account.next_sequence),
                        (expected, 0)
                    );
                }
            }
        }
        self.pay_once(client).await;
        self.check_ledger(5, 135).await;
    }

    async fn stream_cases(&self, client: &Client, cases: &[Case]) {
        let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
        let create_submission = |index: usize| Submission::new(index as u64, &cases[index].payment);
        sender
            .send((0..cases.len()).map(create_submission).collect())
            .await
            .unwrap();
        let mut remaining_count = cases.len();
        while remaining_count > 0 {
            for result in receiver.recv().await.unwrap() {
                let index = result.index as usize;
                match cases[index].check_result(self.honest, &result).await {
                    true => remaining_count -= 1,
                    false => sender.send(vec![create_submission(index)]).await.unwrap(),
                }
            }
        }
    }

    async fn read_case(&self, client: &Client, case: &Case, locator: PaymentLocator) {
        if let Ok(result) = client.get_status(&locator).await {
            case.check_result(self.honest, &result).await;
        }
        if let Ok(receipt) = client.get_receipt(&locator).await {
            let result = receipt.result.as_ref().unwrap();
            case.check_result(self.honest, result).await;
            let proof = Verifier::new(self.honest.genesis().clone())
                .verify_receipt(&receipt)
                .unwrap();
            let Claim::Receipt {
                status,
                bounced_transfers,
                payment,
                fee,
                ..
            } = proof.claim
            else {
                panic!("expected a receipt");
            };
            assert_eq!(
                (status, &bounced_transfers),
                (result.status().to_name(), &result.bounced_transfers)
            );
            let expected_fee =
                self.honest.get_revised_config().fee * case.payment.recipients().len() as u64;
            assert_eq!(fee.map(|fee| fee.0), Some(expected_fee));
            assert_eq!(payment.to_payment().unwrap(), case.payment);
        }
    }

    async fn pay_once(&self, client: &Client) {
        let (options, mut sequences) = (
            PayOptions {
                timeout: TIMEOUT,
                ..PayOptions::default()
            },
            Vec::new(),
        );
        let sent = loop {
            let action = create_transfers(&[(self.recipient, 128)]);
            let execution = client.execute_action(&self.key, action, &options, |payment| {
                sequences.push(payment.sequence());
                Ok(())
            });
            if let Ok(sent) = execution.await {
                break sent;
            }
        };
        assert_eq!((sent.result.status(), sequences), (Settled, vec![4]));
        self.honest
            .submit_until_final(&sent.payment, WaitLevel::Settled, TIMEOUT)
            .await;
    }

    /// A client that verifies nothing, and trusts the gateway at `url`.
    async fn check_plain_client(&self, url: &str) {
        let stub = RubiconClient::connect(url.to_owned()).await.unwrap();
        let submit_case = async |case: &Case| loop {
            let request = SubmitPaymentRequest {
                payment: case.payment.as_bytes().clone(),
                ..Default::default()
            };
            let result = stub
                .clone()
                .submit_payment(request)
                .await
                .unwrap()
                .into_inner();
            if case.check_result(self.honest, &result).await {
                break;
            }
        };
        let read_case = async |case: &Case, locator| {
            let request = GetStatusRequest {
                locator: Some(locator),
                ..Default::default()
            };
            if let Ok(result) = stub.clone().get_status(request).await {
                case.check_result(self.honest, result.get_ref()).await;
            }
        };
        let [executed, ruled_out, unsent] = self.create_cases();
        join_all(executed.iter().map(&submit_case)).await;
        join_all(ruled_out.iter().map(&submit_case)).await;
        let cases = executed.iter().chain(&ruled_out).chain(&unsent);
        join_all(
            cases.flat_map(|case| case.list_locators().map(|locator| read_case(case, locator))),
        )
        .await;
        for _ in 0..READ_COUNT {
            let request = GetAccountRequest {
                address: self.recipient.0.to_vec().into(),
                ..GetAccountRequest::default()
            };
            if let Ok(account) = stub.clone().get_account(request).await {
                assert_eq!(account.get_ref().balance, 7);
            }
        }
        self.check_ledger(4, 7).await;
    }

    async fn check_batch(&self, directory: &Path, url: &str) {
        let rows: String = (1..=20)
            .map(|amount| format!("{},{amount}\n", self.recipient))
            .collect();
        fs::write(
            directory.join("rows.csv"),
            format!("to,amount (smallest units)\n{rows}"),
        )
        .unwrap();
        rubicon_client::write_key_file(&directory.join("payer.key"), &self.key).unwrap();
        let chain_id = self.honest.chain_id();
        let arguments =
            format!("pay --from payer.key --batch rows.csv --api {url} --chain-id {chain_id}");
        let mut command = create_command(directory, &arguments);
        let run_until_paid = move || (0..20).any(|_| command.status().unwrap().success());
        assert!(tokio::task::spawn_blocking(run_until_paid).await.unwrap());
        assert_eq!(
            self.honest
                .pay(&self.key, self.recipient, 1)
                .await
                .unwrap()
                .result
                .status(),
            Settled
        );
        self.check_ledger(21, 211).await;
    }
}

/// Funds the scenarios' accounts, and closes an account in the shard of some of their recipients.
async fn create_scenarios<'a>(honest: &'a Client, directory: &Path) -> [Scenario<'a>; 5] {
    let scenarios = std::array::from_fn(|index| {
        let mut recipient = create_address(1 + index as u64);
        recipient.0[0] = index as u8;
        Scenario {
            honest,
            key: SecretKey::from_seed(&[index as u8; 32]),
            recipient: rubicon_ledger::find_public_key(recipient),
        }
    });
    let addresses = scenarios
        .iter()
        .map(|scenario: &Scenario| scenario.key.address());
    let transfers: Vec<_> = addresses
        .chain([get_closed_key().address()])
        .map(|address| (address, OPENING_BALANCE))
        .collect();
    let funder = read_key_file(&directory.join("chain/accounts/0.key")).unwrap();
    for (key, action) in [
        (funder, create_transfers(&transfers)),
        (get_closed_key(), Action::Close),
    ] {
        let sent = honest
            .execute_action(&key, action, &PayOptions::default(), |_| Ok(()))
            .await;
        assert_eq!(sent.unwrap().result.status(), Settled);
    }
    scenarios
}

async fn start_gateway(chain_info: ChainInfo) -> String {
    let gateway = Gateway::new(chain_info, GatewayConfig::default()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move { gateway.serve(listener).await });
    url
}

async fn connect_pinned(url: &str, honest: &Client) -> Client {
    loop {
        if let Ok(client) = Client::connect(url)
            .await
            .and_then(|client| client.pin_chain(honest.chain_id()))
        {
            return client;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lies_cause_no_false_result_double_payment_or_frozen_account() {
    let directory = tempfile::tempdir().unwrap();
    let devnet = Devnet::start(directory.path(), "--shards 2 --validators 1");
    let honest = Client::connect(devnet.deployment.get_gateway_url().unwrap())
        .await
        .unwrap();
    let mutator =
        Mutator::new(std::env::var("RUBICON_LIE_SEED").map_or(1, |seed| seed.parse().unwrap()));

    let mut chain_info = honest.chain_info().clone();
    for url in chain_info
        .collator_urls
        .iter_mut()
        .chain(&mut chain_info.indexer_urls)
    {
        *url = start_proxy(url, &mutator);
    }
    let gateway_url = start_gateway(chain_info.clone()).await;
    let lying_gateway_url = start_proxy(&gateway_url, &mutator);
    let direct = Client::from_chain_info(chain_info.clone()).unwrap();
    chain_info.indexer_urls.clear();
    let without_indexer = Client::from_chain_info(chain_info).unwrap();

    let check_all = async {
        let scenarios = create_scenarios(&honest, directory.path()).await;
        let behind_gateway = connect_pinned(&lying_gateway_url, &honest).await;
        tokio::join!(
            scenarios[0].check_sdk(&direct),
            scenarios[1].check_sdk(&without_indexer),
            scenarios[2].check_sdk(&behind_gateway),
            scenarios[3].check_plain_client(&gateway_url),
            scenarios[4].check_batch(directory.path(), &lying_gateway_url),
        );
    };
    tokio::time::timeout(2 * TIMEOUT, Box::pin(check_all))
        .await
        .unwrap();
    let lie_count = mutator.lock().unwrap().lie_count;
    println!("{lie_count} replies were false or withheld");
    assert!(lie_count >= 100);
    exports::check_altered_traces(&honest).await;
}
