//! Faults of individual messages: loss anywhere, and arbitrary content from Byzantine nodes.

use std::collections::BTreeMap;

use bytes::Bytes;
use rubicon_network::Channel;
use rubicon_network::simulated::Delivery;
use rubicon_types::NodeId;

use crate::Cluster;

/// Applies to the payloads between different nodes, until the filter is cleared.
pub(crate) struct MessageFaults {
    pub(crate) loss_percent: u64,
    pub(crate) byzantine_nodes: Vec<NodeId>,
    /// The share of the Byzantine nodes' payloads that is altered.
    pub(crate) corruption_percent: u64,
}

/// For each channel, a payload that a faulty node can replay.
pub(crate) type EarlierPayloads = BTreeMap<Channel, Bytes>;

/// Alters or drops the payloads between different nodes.
pub(crate) trait DeliveryFilter: Sized + Send + 'static {
    fn filter_delivery(
        &self,
        cluster: &Cluster,
        delivery: Delivery,
        earlier_payloads: &EarlierPayloads,
    ) -> Option<Bytes>;

    /// Replaces the cluster's filter.
    fn install(self, cluster: &Cluster) {
        let (filter_cluster, mut earlier_payloads) = (cluster.clone(), EarlierPayloads::new());
        cluster.set_filter(move |delivery| {
            if delivery.origin == delivery.recipient {
                return Some(delivery.payload);
            }
            if filter_cluster.draw_percent(5) {
                earlier_payloads.insert(delivery.channel, delivery.payload.clone());
            }
            self.filter_delivery(&filter_cluster, delivery, &earlier_payloads)
        });
    }
}

impl DeliveryFilter for MessageFaults {
    fn filter_delivery(
        &self,
        cluster: &Cluster,
        delivery: Delivery,
        earlier_payloads: &EarlierPayloads,
    ) -> Option<Bytes> {
        let (origin, channel, payload) = (delivery.origin, delivery.channel, delivery.payload);
        if cluster.draw_percent(self.loss_percent) {
            return None;
        }
        if !self.byzantine_nodes.contains(&origin) || !cluster.draw_percent(self.corruption_percent)
        {
            return Some(payload);
        }
        cluster.events.count_event("fault Corruption".into());
        cluster.history.record_corruption(origin, channel);
        tracing::debug!(%origin, ?channel, "corrupting a payload");
        match earlier_payloads.get(&channel) {
            Some(earlier_payload) if cluster.draw_percent(20) => Some(earlier_payload.clone()),
            _ => Some(corrupt_payload(cluster, payload.into()).into()),
        }
    }
}

/// Mostly alters the first bytes, which hold the tags, heights and lengths.
fn corrupt_payload(cluster: &Cluster, mut payload: Vec<u8>) -> Vec<u8> {
    let max_offset = cluster
        .choose_item(&[12, 80, usize::MAX])
        .min(payload.len());
    let offset = cluster.draw_number(0..=max_offset as u64) as usize;
    let integer = payload.iter_mut().skip(offset).take(8);
    match cluster.draw_number(0..=9) {
        0 => payload.truncate(offset),
        1 => integer.for_each(|byte| *byte = 0),
        2..=4 => integer.for_each(|byte| *byte = u8::MAX),
        _ => integer
            .take(1)
            .for_each(|byte| *byte ^= 1 << cluster.draw_number(0..=7)),
    }
    payload
}
