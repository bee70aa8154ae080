//! The sites of a simulated chain. A site is named by its row in
//! [`ChainParameters::site_round_trips_ms`].

use rubicon_types::NodeId;

use crate::{ChainParameters, Cluster, Fault, TestChain};

const SITE_PREFIX: &str = "site-";

impl ChainParameters {
    /// The round trips of `workloads/world.toml`: Virginia, Oregon, Frankfurt, Tokyo and São Paulo.
    pub fn create_world_sites() -> Vec<Vec<u64>> {
        vec![
            vec![2, 65, 90, 150, 115],
            vec![65, 2, 145, 100, 175],
            vec![90, 145, 2, 225, 205],
            vec![150, 100, 225, 2, 260],
            vec![115, 175, 205, 260, 2],
        ]
    }

    /// The round trips of the five sites of `workloads/continent.toml`.
    pub fn create_continent_sites() -> Vec<Vec<u64>> {
        vec![
            vec![2, 12, 25, 60, 65],
            vec![12, 2, 20, 50, 50],
            vec![25, 20, 2, 40, 45],
            vec![60, 50, 40, 2, 22],
            vec![65, 50, 45, 22, 2],
        ]
    }

    /// Returns the site label of the validator, collator or history role with `index`.
    pub(crate) fn get_site_label(&self, index: usize) -> Option<String> {
        let site = index.checked_rem(self.site_round_trips_ms.len())?;
        Some(format!("{SITE_PREFIX}{site}"))
    }
}

impl TestChain {
    /// Returns the site of `node`. A process without a label is in site 0.
    pub fn get_site(&self, node: NodeId) -> usize {
        let label = self.get_entry(node).0.site.unwrap_or_default();
        (label.strip_prefix(SITE_PREFIX)).map_or(0, |site| site.parse().expect("a site's index"))
    }

    /// Returns the collators and verifiers of `site` that are active or joining. Pass them to
    /// [`Cluster::inject_fault`] to kill or pause the site, or to cut its power.
    pub fn list_site_nodes(&self, site: usize) -> Vec<NodeId> {
        let mut nodes = self.list_nodes();
        nodes.retain(|node| self.get_site(*node) == site);
        nodes
    }
}

impl Cluster {
    /// Silently blocks the traffic between `site` and the other sites, and returns when that has
    /// ended. Traffic within the site continues.
    pub async fn cut_off_site(&self, site: usize, duration_ms: u64) {
        let topology = self.chain.get_current_topology();
        let peers = (topology.iter_all().map(|(node, ..)| node))
            .filter(|node| self.chain.get_site(*node) != site);
        let fault = Fault::create_partition(peers.collect());
        (self.inject_fault(&self.chain.list_site_nodes(site), fault, duration_ms)).await;
    }
}
