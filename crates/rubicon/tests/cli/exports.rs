//! Where an export on a collator's own port ends.

use crate::common::{TIMEOUT, create_local_options, wait_until};
use rubicon_client::{
    Code,
    proto::{ExportBlocksRequest, rubicon_client::RubiconClient},
};
use rubicon_deploy::{ChainSpec, LocalCluster};
use rubicon_types::{Role, derive_account_key};

/// The number of blocks that the collator at `url` exports.
#[tokio::main(flavor = "current_thread")]
async fn count_blocks(url: &str, to_height: Option<u64>) -> Result<u64, Code> {
    let mut stub = RubiconClient::connect(url.to_owned()).await.unwrap();
    let request = ExportBlocksRequest {
        to_height,
        ..ExportBlocksRequest::default()
    };
    let response = stub.export_blocks(request).await;
    let (mut blocks, mut count) = (response.map_err(|status| status.code())?.into_inner(), 0);
    while (blocks.message().await.map_err(|status| status.code())?).is_some() {
        count += 1;
    }
    Ok(count)
}

#[test]
fn collator_without_validators_does_not_end_an_export_at_its_own_tip() {
    let directory = tempfile::tempdir().unwrap();
    let spec = ChainSpec {
        opening_balances: [(derive_account_key(1, 0).address(), 1)].into(),
        ..ChainSpec::for_test_chain(1, 1, 1)
    };
    let cluster = LocalCluster::create(&spec, directory.path(), create_local_options()).unwrap();
    let (supervisor, topology) = (
        &cluster.supervisor,
        &cluster.supervisor.deployment().topology,
    );
    supervisor.start_all().unwrap();
    supervisor.wait_until_ready(TIMEOUT).unwrap();
    let collator = (topology.nodes.iter()).find(|node| matches!(node.role, Role::Collator { .. }));
    let url = collator.unwrap().api_url.as_ref().unwrap();
    wait_until("a block is exported", || {
        count_blocks(url, None).is_ok_and(|count| count > 0)
    });

    let verifiers = topology
        .iter()
        .filter(|(_, node)| matches!(node.role, Role::Verifier { .. }));
    supervisor
        .kill_nodes(&Vec::from_iter(verifiers.map(|(id, _)| id)))
        .unwrap();
    assert_eq!(count_blocks(url, Some(1)), Ok(1));
    assert_eq!(count_blocks(url, None), Err(Code::Unavailable));
}
