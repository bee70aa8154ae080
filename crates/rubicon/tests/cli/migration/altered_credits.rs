//! Exports of protocol versions 1 and 2 through servers that alter what no header commits to.

use std::{collections::BTreeSet, sync::Mutex};

use futures::{StreamExt, TryStreamExt};
use rubicon_client::{
    Client, ClientError,
    evidence::SliceEvidence,
    proto::{
        ChainInfo, ExportBlocksRequest, ExportedBlock, GetChainInfoRequest, GetEpochStartsRequest,
        GetEpochStartsResponse, MasterSummary, WatchRoutingRequest,
        rubicon_client::RubiconClient,
        rubicon_server::{Rubicon, RubiconServer},
    },
};
use rubicon_ledger::Transfer;
use rubicon_types::{BlockTrace, Header, TraceEvent, TraceWriter, TracedSource, decode, encode};
use tonic::{
    Request, Response, Status,
    codegen::BoxStream,
    transport::{Channel, Endpoint, Server, server::TcpIncoming},
};

use super::Fixture;
use crate::common::Devnet;

type Reply<T> = Result<Response<T>, Status>;

/// What a proxy does to each exported block.
type Alteration = fn(ExportedBlock) -> ExportedBlock;

struct Proxy(RubiconClient<Channel>, Alteration);

#[tonic::async_trait]
impl Rubicon for Proxy {
    async fn get_chain_info(&self, request: Request<GetChainInfoRequest>) -> Reply<ChainInfo> {
        self.0.clone().get_chain_info(request.into_inner()).await
    }

    async fn get_epoch_starts(
        &self,
        request: Request<GetEpochStartsRequest>,
    ) -> Reply<GetEpochStartsResponse> {
        self.0.clone().get_epoch_starts(request.into_inner()).await
    }

    async fn watch_routing(
        &self,
        request: Request<WatchRoutingRequest>,
    ) -> Reply<BoxStream<MasterSummary>> {
        let summaries = self.0.clone().watch_routing(request.into_inner()).await?;
        Ok(Response::new(summaries.into_inner().boxed()))
    }

    async fn export_blocks(
        &self,
        request: Request<ExportBlocksRequest>,
    ) -> Reply<BoxStream<ExportedBlock>> {
        let blocks = self.0.clone().export_blocks(request.into_inner()).await?;
        Ok(Response::new(blocks.into_inner().map_ok(self.1).boxed()))
    }
}

fn alter_first_credit(block: ExportedBlock) -> ExportedBlock {
    let trace = BlockTrace::decode(block.trace.clone()).unwrap();
    let payload = trace.events().find_map(|event| match event.unwrap() {
        TraceEvent::Message(traced) => match traced.source {
            TracedSource::Internal { payload, .. } => Some(payload),
            TracedSource::External { .. } => None,
        },
        _ => None,
    });
    let mut bytes = trace.bytes.to_vec();
    if let Some(payload) = payload {
        let amount = Transfer::decode(payload).unwrap().amount.to_le_bytes();
        let offset = payload
            .windows(8)
            .rposition(|window| window == amount)
            .unwrap();
        bytes[payload.as_ptr().addr() - trace.bytes.as_ptr().addr() + offset + 1] ^= 1;
    }
    ExportedBlock {
        trace: bytes.into(),
        ..block
    }
}

/// Alters a credit, and its message in the source's slice in the same way.
fn alter_credit_and_slice(block: ExportedBlock) -> ExportedBlock {
    let mut altered = alter_first_credit(block.clone());
    let Some(index) =
        std::iter::zip(&block.trace, &altered.trace).position(|(old, new)| old != new)
    else {
        return altered;
    };
    // These bytes of a transfer include its sender and its payment's id.
    let range = index - 64..index + 1;
    for bytes in &mut altered.source_slices {
        let mut evidence: SliceEvidence = decode(bytes).unwrap();
        let mut windows = evidence.slice.windows(range.len());
        if let Some(offset) = windows.position(|window| *window == block.trace[range.clone()]) {
            evidence.slice[offset + 64] ^= 1;
            *bytes = encode(&evidence).into();
            return altered;
        }
    }
    panic!("no slice of block {} has its credit", block.height);
}

/// A gateway of release 0.5.0 sends none.
fn remove_source_slices(mut block: ExportedBlock) -> ExportedBlock {
    block.source_slices.clear();
    block
}

fn start_proxy(url: &str, alteration: Alteration) -> String {
    let channel = Endpoint::from_shared(url.to_owned())
        .unwrap()
        .connect_lazy();
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let proxy_url = format!("http://{}", incoming.local_addr().unwrap());
    let service = RubiconServer::new(Proxy(RubiconClient::new(channel), alteration));
    tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
    proxy_url
}

async fn export_shard(client: &Client, to_height: u64) -> Result<Vec<ExportedBlock>, ClientError> {
    let request = ExportBlocksRequest {
        to_height: Some(to_height),
        ..ExportBlocksRequest::default()
    };
    client
        .export_blocks(request)
        .into_stream()
        .try_collect()
        .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn altered_credit_in_an_export_of_version_1_or_2_is_refused() {
    for release in ["0.3.0", "0.4.0"] {
        let fixture = Fixture::unpack(release);
        let _devnet = Devnet::start(fixture.directory(), "");
        fixture.check_accounts();
        let old_blocks = std::fs::read_to_string(fixture.directory().join("blocks/0.jsonl"));
        let to_height = old_blocks.unwrap().lines().count() as u64;
        let honest = Client::connect(&fixture.get_gateway_url()).await.unwrap();
        let expected = export_shard(&honest, to_height).await.unwrap();
        assert!(
            expected
                .iter()
                .any(|block| alter_first_credit(block.clone()) != *block)
        );

        let export_through_gateway = async |alteration| {
            let url = start_proxy(&fixture.get_gateway_url(), alteration);
            export_shard(&Client::connect(&url).await.unwrap(), to_height).await
        };
        let alterations: [Alteration; _] = [alter_first_credit, alter_credit_and_slice, |block| {
            remove_source_slices(alter_first_credit(block))
        }];
        for alteration in alterations {
            let outcome = export_through_gateway(alteration).await.map(drop);
            let error = outcome.expect_err("a credit that a gateway has altered verifies");
            assert!(error.message.contains("a credit differs"), "{error}");
        }
        let blocks = export_through_gateway(remove_source_slices).await.unwrap();
        assert!(
            (blocks.iter().map(|block| &block.trace)).eq(expected.iter().map(|block| &block.trace))
        );

        let mut chain_info = honest.chain_info().clone();
        let honest_indexer_urls = chain_info.indexer_urls.clone();
        for url in (chain_info.collator_urls.iter_mut()).chain(&mut chain_info.indexer_urls) {
            *url = start_proxy(url, alter_first_credit);
        }
        let client = Client::from_chain_info(chain_info.clone()).unwrap();
        let outcome = export_shard(&client, to_height).await.map(drop);
        let error = outcome.expect_err("an export with an altered credit verifies");
        assert!(error.message.contains("a credit differs"), "{error}");

        chain_info.indexer_urls = honest_indexer_urls;
        let client = Client::from_chain_info(chain_info).unwrap();
        let blocks = export_shard(&client, to_height).await.unwrap();
        assert!(
            std::iter::zip(&blocks, &expected)
                .all(|(block, expected)| block.trace == expected.trace)
        );
    }
}

/// Gives each payment that shares a slot its own group.
fn split_slots(block: ExportedBlock) -> ExportedBlock {
    let trace = BlockTrace::decode(block.trace.clone()).unwrap();
    let mut writer = TraceWriter::new(&trace.header, &trace.position);
    let (mut account, mut is_slot_empty) = (Default::default(), true);
    for event in trace.events() {
        match event.unwrap() {
            TraceEvent::Group => writer.start_group(),
            TraceEvent::Slot(address) => {
                (account, is_slot_empty) = (address, true);
                writer.start_slot(&account);
            }
            TraceEvent::Message(traced) => {
                let is_external = matches!(traced.source, TracedSource::External { .. });
                if !std::mem::take(&mut is_slot_empty) && is_external {
                    writer.start_group();
                    writer.start_slot(&account);
                }
                let emitted = traced.emitted();
                writer.write_message(
                    traced.source,
                    traced.lt,
                    traced.outcome,
                    traced.charge,
                    emitted,
                );
            }
        }
    }
    ExportedBlock {
        trace: writer.finish(),
        ..block
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_with_regrouped_payments_is_refused() {
    let fixture = Fixture::unpack("0.4.0");
    let _devnet = Devnet::start(fixture.directory(), "");
    let old_blocks = std::fs::read_to_string(fixture.directory().join("blocks/0.jsonl"));
    let to_height = old_blocks.unwrap().lines().count() as u64;
    let url = start_proxy(&fixture.get_gateway_url(), split_slots);
    let client = Client::connect(&url).await.unwrap();
    let outcome = export_shard(&client, to_height).await.map(drop);
    let error = outcome.expect_err("an export with other groups verifies");
    assert!(error.message.contains("its externals determine"), "{error}");
}

/// branches-3: each other server would first search for the pruned source block.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sources_of_old_credits_are_read_from_the_exporting_server() {
    static SENT_BLOCKS: Mutex<BTreeSet<(usize, u32)>> = Mutex::new(BTreeSet::new());
    fn record_block<const SERVER_INDEX: usize>(block: ExportedBlock) -> ExportedBlock {
        let header: Header = decode(&block.header).unwrap();
        SENT_BLOCKS
            .lock()
            .unwrap()
            .insert((SERVER_INDEX, header.shard.0.into()));
        remove_source_slices(block)
    }
    let fixture = Fixture::unpack("0.4.0");
    let _devnet = Devnet::start(fixture.directory(), "");
    fixture.check_accounts();
    let honest = Client::connect(&fixture.get_gateway_url()).await.unwrap();
    let mut chain_info = honest.chain_info().clone();
    let urls = (chain_info.collator_urls.iter_mut()).chain(&mut chain_info.indexer_urls);
    let alterations: [Alteration; _] = [record_block::<0>, record_block::<1>, record_block::<2>];
    for (url, alteration) in urls.zip(alterations) {
        *url = start_proxy(url, alteration);
    }
    let old_blocks = std::fs::read_to_string(fixture.directory().join("blocks/0.jsonl"));
    let client = Client::from_chain_info(chain_info).unwrap();
    export_shard(&client, old_blocks.unwrap().lines().count() as u64)
        .await
        .unwrap();
    let sent = SENT_BLOCKS.lock().unwrap();
    let sources = Vec::from_iter(sent.iter().filter(|(_, shard)| *shard == 1));
    assert!(!sources.is_empty());
    assert!(
        sources
            .iter()
            .all(|(server_index, _)| sent.contains(&(*server_index, 0))),
        "{sent:?}"
    );
}
