//! Learns the members from an API server while no peer provides master blocks.
//!
//! A process that has missed its own retirement cannot connect to any peer, and one that has missed the
//! replacement of every validator knows none.

use std::time::Duration;

use futures::future::BoxFuture;
use rubicon_engine::Application;
use rubicon_types::{Epoch, Genesis, Hash, Membership, Role};

use crate::Node;

const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the membership in a final master state from the API server at `url`. It must verify that the
/// state descends from `epoch`, so that the keys of earlier epochs cannot forge it.
pub type MembershipFetcher =
    fn(url: String, chain_id: Hash, epoch: Epoch) -> BoxFuture<'static, Option<Membership>>;

pub(crate) async fn refresh_membership(
    node: Node<impl Application>,
    genesis: Genesis,
    join_api_urls: Vec<String>,
    fetch_membership: MembershipFetcher,
) {
    let mut attempt_index = 0_usize;
    loop {
        let master_height = node.master.get_state().height;
        tokio::time::sleep(POLL_INTERVAL).await;
        let (topology, epoch) = (node.network.get_topology(), node.master.epoch().clone());
        // A process that has lost its log cannot verify the epoch of its `members.json`.
        let is_epoch_known =
            (topology.get_membership()).is_none_or(|known| known.epoch <= epoch.number());
        if node.master.get_state().height != master_height || !is_epoch_known {
            attempt_index = 0;
            continue;
        }
        let mut servers = Vec::from_iter(topology.iter().map(|(_, entry)| entry));
        servers.sort_by_key(|entry| entry.role != Role::Gateway);
        let urls = Vec::from_iter(
            servers
                .iter()
                .filter_map(|entry| entry.api_url.as_ref())
                .chain(&join_api_urls),
        );
        if let Some(index) = attempt_index.checked_rem(urls.len()) {
            let fetch = fetch_membership(urls[index].clone(), genesis.compute_chain_id(), epoch);
            if let Ok(Some(membership)) = tokio::time::timeout(POLL_INTERVAL, fetch).await {
                node.network.update_membership(&genesis, &membership);
            }
        }
        attempt_index += 1;
    }
}
