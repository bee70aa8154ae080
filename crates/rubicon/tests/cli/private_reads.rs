//! A deployment that requires read tokens, on each of its ports.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    path::Path,
};

use futures::stream;
use rubicon_api::{METHOD_LIMITS, evidence::Evidence};
use rubicon_client::{
    Action, Bytes, Client, PaymentContent, Recipient, SignedPayment, get_unix_time_ms,
    json::PaymentJson,
    proto::{self, PaymentLocator, PaymentStatus, rubicon_client::RubiconClient},
    read_key_file,
};
use rubicon_types::{Address, Hash, Role, decode};
use serde_json::{Value, json};
use tempfile::{TempDir, tempdir};
use tonic::{Code, Request, transport::Channel};

use crate::common::{Devnet, TIMEOUT, parse_json, read_address, run_command, wait_until};

const PUBLIC_METHODS: &str = "Submit SubmitPayment SubmitConfigChange GetSettlement GetChainInfo GetEpochStarts \
    GetStallReasons WatchRouting GetMasterBlock GetIndexerStatus ServerReflectionInfo";
const PRIVATE_METHODS: &str = "GetAccount GetAccounts GetStatus GetReceipt GetTrace GetStatement WatchAccount \
    WatchFeed ExportBlocks";
const PUBLIC_PATHS: &str =
    "/v1/payments /v1/chain /v1/genesis /v1/supply /v1/status /v1/activity /ready";

/// A private chain on which account 0 has paid account 1.
struct PrivateChain {
    devnet: Devnet,
    temporary: TempDir,
    /// The payer, the payee and a stranger.
    accounts: [Address; 3],
    payment_id: Hash,
}

impl PrivateChain {
    fn start() -> Self {
        let temporary = tempdir().unwrap();
        let directory = temporary.path();
        let key = run_command(directory, "keygen --output tokens.key");
        let flags = format!("--shards 1 --validators 1 --read-token-key {key}");
        let mut chain = Self {
            devnet: Devnet::start(directory, &flags),
            accounts: [0, 1, 2].map(|index| read_address(directory, index).parse().unwrap()),
            temporary,
            payment_id: Hash::ZERO,
        };
        let pay = format!(
            "pay --from chain/accounts/0.key --to {} --amount 5 --json",
            chain.accounts[1]
        );
        chain.devnet.run_failing_client(&pay, "needs a token");
        let token = chain.create_account_token(0);
        let result = parse_json(&chain.devnet.run_client(&format!("{pay} --token {token}")));
        chain.payment_id = result["id"].as_str().unwrap().parse().unwrap();
        let path = format!("/v1/payments/{}/trace", chain.payment_id);
        wait_until("the credit is indexed", || {
            chain.fetch_json(&path, &token)["is_complete"] == true
        });
        chain
    }

    fn directory(&self) -> &Path {
        self.temporary.path()
    }

    fn create_token(&self, flags: &str) -> String {
        let arguments = format!("token --key tokens.key {flags}");
        self.devnet.run_client(&arguments).trim().to_owned()
    }

    fn create_account_token(&self, index: usize) -> String {
        self.create_token(&format!("--account {}", self.accounts[index]))
    }

    /// Returns the status and the lines of a GET, or of a POST if there is a `body`.
    fn send_request(
        &self,
        path: &str,
        token: &str,
        body: Option<Value>,
    ) -> (u16, impl Iterator<Item = String> + use<>) {
        let url = format!(
            "{}{path}",
            self.devnet.deployment.get_gateway_url().unwrap()
        );
        let mut request =
            http::Request::builder()
                .uri(url)
                .method(if body.is_some() { "POST" } else { "GET" });
        if !token.is_empty() {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let config = ureq::Agent::config_builder().http_status_as_error(false);
        let agent = config.timeout_global(Some(TIMEOUT)).build().new_agent();
        let request = request.body(body.map(|body| body.to_string()).unwrap_or_default());
        let response = agent.run(request.unwrap()).unwrap();
        let status = response.status().as_u16();
        (
            status,
            BufReader::new(response.into_body().into_reader())
                .lines()
                .map(Result::unwrap),
        )
    }

    fn fetch_json(&self, path: &str, token: &str) -> Value {
        parse_json(&self.send_request(path, token, None).1.next().unwrap())
    }

    /// A payment of the payer to each of `recipients`.
    fn sign_payment(
        &self,
        sequence: u64,
        expires_at_ms: u64,
        recipients: &[Address],
    ) -> SignedPayment {
        let create_transfer = |&address| Recipient { address, amount: 1 };
        let content = PaymentContent {
            sender: self.accounts[0],
            sequence,
            allow_gaps: true,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms,
            reference: Vec::new(),
            action: Action::Transfers(recipients.iter().map(create_transfer).collect()),
        };
        let key = read_key_file(&self.directory().join("chain/accounts/0.key")).unwrap();
        let chain_id = self.devnet.deployment.genesis.compute_chain_id();
        content.sign(&chain_id, &key).unwrap()
    }

    /// A payment of the payer to the stranger, with a signature that is not the payer's.
    fn forge_payment(&self, sequence: u64, expires_at_ms: u64) -> SignedPayment {
        let chain_id = self.devnet.deployment.genesis.compute_chain_id();
        let mut bytes = self
            .sign_payment(sequence, expires_at_ms, &self.accounts[2..])
            .as_bytes()
            .to_vec();
        let offset = bytes.len() - 20;
        bytes[offset] ^= 1;
        SignedPayment::decode(&chain_id, bytes.into()).unwrap()
    }

    /// One API server of each role.
    async fn connect_ports(&self) -> Vec<(Role, RubiconClient<Channel>)> {
        let mut ports = Vec::new();
        for (_, node) in self.devnet.deployment.topology.iter() {
            if let Some(url) = &node.api_url {
                ports.push((
                    node.role,
                    RubiconClient::connect(url.clone()).await.unwrap(),
                ));
            }
        }
        ports
    }
}

fn create_request<T>(message: T, token: &str) -> Request<T> {
    let mut request = Request::new(message);
    if !token.is_empty() {
        let value = format!("Bearer {token}").parse().unwrap();
        request.metadata_mut().insert("authorization", value);
    }
    request
}

/// Reads the payer's account, its payment or its block.
async fn call_method(
    chain: &PrivateChain,
    mut stub: RubiconClient<Channel>,
    method: &str,
    token: &str,
) -> Code {
    let address = Bytes::copy_from_slice(&chain.accounts[0].0);
    let locator = Some(PaymentLocator::from_id(
        &chain.payment_id,
        Some(&chain.accounts[0]),
    ));
    let id = Bytes::copy_from_slice(&chain.payment_id.0);
    macro_rules! call {
        ($name:ident, $type:ident { $($fields:tt)* }) => {{
            #[allow(clippy::needless_update)]
            let message = proto::$type { $($fields)*, ..Default::default() };
            stub.$name(create_request(message, token)).await.map(drop)
        }};
    }
    let outcome = match method {
        "GetAccount" => call!(get_account, GetAccountRequest { address }),
        "GetAccounts" => call!(
            get_accounts,
            GetAccountsRequest {
                addresses: vec![address]
            }
        ),
        "GetStatus" => call!(get_status, GetStatusRequest { locator }),
        "GetReceipt" => call!(get_receipt, GetReceiptRequest { locator }),
        "GetTrace" => call!(get_trace, GetTraceRequest { id }),
        "GetStatement" => call!(get_statement, GetStatementRequest { address }),
        "WatchAccount" => call!(watch_account, WatchAccountRequest { address }),
        "ExportBlocks" => call!(export_blocks, ExportBlocksRequest { from_height: 1 }),
        "WatchFeed" => {
            let message = proto::WatchFeedRequest {
                accounts: address,
                ..Default::default()
            };
            (stub
                .watch_feed(create_request(stream::iter([message]), token))
                .await)
                .map(drop)
        }
        _ => panic!("{method}"),
    };
    outcome.map_or_else(|status| status.code(), |()| Code::Ok)
}

#[test]
fn every_private_read_of_every_port_needs_a_token_that_covers_it() {
    let chain = PrivateChain::start();
    let [payer, payee, stranger] = [0, 1, 2].map(|index| chain.create_account_token(index));
    let all = chain.create_token("--all-accounts");
    let unlisted = chain
        .devnet
        .run_client("token --key chain/accounts/2.key --all-accounts");
    let other_chain = chain.create_token(&format!("--all-accounts --chain-id {}", Hash::ZERO));
    let invalid_tokens = ["", "rbt_00", unlisted.trim(), &other_chain];

    let names = [PUBLIC_METHODS, PRIVATE_METHODS]
        .into_iter()
        .flat_map(str::split_whitespace);
    assert_eq!(
        BTreeSet::from_iter(names),
        BTreeSet::from_iter(METHOD_LIMITS.iter().map(|method| method.name))
    );
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let ports = chain.connect_ports().await;
        let mut served_count = 0;
        for method in PRIVATE_METHODS.split_whitespace() {
            for (role, stub) in &ports {
                let call =
                    async |token: &str| call_method(&chain, stub.clone(), method, token).await;
                match call(&all).await {
                    Code::Unimplemented => continue,
                    code => assert_eq!(code, Code::Ok, "{method} of {role:?}"),
                }
                served_count += 1;
                let expected = if method == "ExportBlocks" {
                    Code::PermissionDenied
                } else {
                    Code::Ok
                };
                assert_eq!(call(&payer).await, expected, "{method} of {role:?}");
                assert_eq!(
                    call(&stranger).await,
                    Code::PermissionDenied,
                    "{method} of {role:?}"
                );
                for token in invalid_tokens {
                    assert_eq!(
                        call(token).await,
                        Code::Unauthenticated,
                        "{method} of {role:?}"
                    );
                }
            }
        }
        assert!(served_count >= 17, "{served_count}");

        let url = chain.devnet.deployment.get_gateway_url().unwrap();
        let chain_id = chain.devnet.deployment.genesis.compute_chain_id();
        let direct = Client::connect_direct(&[url], &chain_id).await.unwrap();
        assert!(direct.get_account(&chain.accounts[2]).await.is_err());
        let key = read_key_file(&chain.directory().join("chain/accounts/2.key")).unwrap();
        let direct = direct.with_token(&stranger).unwrap();
        let sent = direct.pay(&key, chain.accounts[2], 1).await.unwrap();
        assert_eq!(sent.result.status(), PaymentStatus::Settled);
    });

    let document = chain.fetch_json("/openapi.json", "");
    for template in document["paths"].as_object().unwrap().keys() {
        let path = (template.replace("{address}", &chain.accounts[0].to_string()))
            .replace("{id}", &chain.payment_id.to_string())
            .replace("{shard}", "0");
        let body = (path == "/v1/feed").then(|| json!({"accounts": [chain.accounts[0]]}));
        let get_status = |token: &str| chain.send_request(&path, token, body.clone()).0;
        if PUBLIC_PATHS.split_whitespace().any(|public| public == path) {
            assert!([200, 405].contains(&get_status("")), "{path}");
            continue;
        }
        let payer_status = if path.ends_with("/blocks") { 403 } else { 200 };
        let statuses = [&all, &payer, &stranger].map(|token| get_status(token));
        assert_eq!(statuses, [200, payer_status, 403], "{path}");
        assert_eq!(invalid_tokens.map(get_status), [401; 4], "{path}");
    }
    assert_eq!(
        chain
            .send_request("/v1/shards/0/blocks?headers_only=true", "", None)
            .0,
        200
    );

    // A payee sees its own side of a payment, and none of a payment that also has other recipients.
    let trace = chain.fetch_json(&format!("/v1/payments/{}/trace", chain.payment_id), &payee);
    let [entry] = &trace["entries"].as_array().unwrap()[..] else {
        panic!("{trace}")
    };
    assert_eq!(entry["kind"], "credit");
    chain
        .devnet
        .run_client(&format!("receipt {} --token {payee}", chain.payment_id));
    let [_, first, second] = chain.accounts;
    let payroll = chain.sign_payment(1, get_unix_time_ms() + 60_000, &[first, second]);
    let body = json!(PaymentJson::new(
        &chain.devnet.deployment.genesis.compute_chain_id(),
        &payroll
    ));
    assert_eq!(chain.send_request("/v1/payments", "", Some(body)).0, 200);
    let receipt = format!("receipt {} --token {payee}", payroll.id());
    chain
        .devnet
        .run_failing_client(&receipt, "does not cover this payment");

    fs::write(
        chain.directory().join("set.txt"),
        format!("{second}\n{first}\n"),
    )
    .unwrap();
    let feed = chain.create_token("--feed-accounts set.txt");
    let statuses = [
        json!({"accounts": [first, second]}),
        json!({"accounts": chain.accounts}),
        json!({"all_accounts": true}),
    ]
    .map(|body| chain.send_request("/v1/feed", &feed, Some(body)).0);
    assert_eq!(statuses, [200, 403, 403]);
}

#[test]
fn forged_payment_reveals_neither_the_state_nor_the_payments_of_its_sender() {
    let chain = PrivateChain::start();
    let [payer, stranger] = [0, 2].map(|index| chain.create_account_token(index));
    let now_ms = get_unix_time_ms();
    let [superseded, expired] = [(0, now_ms + 60_000), (9, now_ms - 60_000)]
        .map(|(sequence, expires_at_ms)| chain.forge_payment(sequence, expires_at_ms));
    let chain_id = chain.devnet.deployment.genesis.compute_chain_id();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut account_count = 0;
        for (role, stub) in chain.connect_ports().await {
            let request = proto::GetStatusRequest {
                locator: Some(PaymentLocator::from_payment(&superseded)),
                ..Default::default()
            };
            let refusal = stub
                .clone()
                .get_status(create_request(request, &stranger))
                .await;
            assert_eq!(
                refusal.unwrap_err().code(),
                Code::PermissionDenied,
                "{role:?}"
            );

            let submit = async |payment: &SignedPayment, token: &str| {
                let request = proto::SubmitRequest {
                    chain_id: Bytes::copy_from_slice(&chain_id.0),
                    payments: vec![payment.as_bytes().clone()],
                    include_evidence: true,
                    ..Default::default()
                };
                let responses = stub
                    .clone()
                    .submit(create_request(stream::iter([request]), token))
                    .await;
                let response = responses.ok()?.into_inner().message().await.ok()??;
                assert!(response.results[0].superseding_id.is_empty(), "{role:?}");
                Some(decode::<Evidence>(&response.evidence).unwrap_or_default())
            };
            for (payment, token) in [(&superseded, ""), (&expired, ""), (&expired, &stranger)] {
                let evidence = submit(payment, token).await.unwrap_or_default();
                assert_eq!(evidence, Evidence::default(), "{role:?}");
            }
            account_count += submit(&expired, &payer)
                .await
                .map_or(0, |evidence| evidence.accounts.len());
        }
        // The gateway and the shard's owner still prove an expiry to the sender.
        assert_eq!(account_count, 2);
    });
}

#[test]
fn subscriptions_end_when_their_token_expires() {
    let chain = PrivateChain::start();
    let token = chain.create_token("--all-accounts --duration-s 5");
    let (feed_status, pages) =
        chain.send_request("/v1/feed", &token, Some(json!({"all_accounts": true})));
    let path = format!("/v1/accounts/{}/events", chain.accounts[1]);
    let (events_status, events) = chain.send_request(&path, &token, None);
    assert_eq!([feed_status, events_status], [200; 2]);
    assert!(pages.last().unwrap().contains("the read token has expired"));
    assert_eq!(chain.send_request(&path, &token, None).0, 401);

    let (payee, token) = (chain.accounts[1], chain.create_account_token(0));
    chain.devnet.run_client(&format!(
        "pay --from chain/accounts/0.key --to {payee} --amount 9 --reference late --token {token}"
    ));
    let events = String::from_iter(events);
    assert!(
        events.contains("the read token has expired") && !events.contains(r#""late""#),
        "{events}"
    );
}

#[test]
fn trace_lists_only_the_refunds_that_a_token_covers() {
    let chain = PrivateChain::start();
    let [payer, payee] = [0, 1].map(|index| chain.create_account_token(index));
    let (all, id) = (chain.create_token("--all-accounts"), chain.payment_id);
    for recipient in [chain.accounts[0], chain.accounts[2]] {
        chain.devnet.run_client(&format!(
            "refund --from chain/accounts/1.key --payment {id} --to {recipient} --amount 1 --token {payee}"
        ));
    }
    let count_refunds = |token: &str| {
        let trace = chain.fetch_json(&format!("/v1/payments/{id}/trace"), token);
        trace["related_entries"].as_array().unwrap().len()
    };
    wait_until("both refunds are indexed", || count_refunds(&all) == 2);
    assert_eq!([count_refunds(&payer), count_refunds(&payee)], [1, 2]);
}
