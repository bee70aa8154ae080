//! Multicast through a two-level relay tree.
//!
//! The recipients form [fixed groups](crate::relay_groups) within their sites, so a process connects to
//! few others. The origin sends each message to one of each group's faster members, in rotation, and tries another if
//! the acknowledgement fails or is late. The origin's signature covers the groups, a timestamp
//! and the payload: a relay can withhold a message but cannot alter, redirect or replay it.
//! An *attachment* at the payload's end is not signed, so that its recipient hashes it only once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rubicon_types::{Hash, NodeId, Signature};

use crate::channel::count_dropped_message;
use crate::endpoint::Endpoint;
use crate::frame::{Frame, FrameKind};
use crate::gate::Rejection;
use crate::inbox::Responder;
use crate::relay_groups::{MAX_GROUP_SIZE, form_groups};
use crate::relays::{GroupLatencies, MAX_CLOCK_DIFFERENCE_US};
use crate::{Channel, Lane, Routing};

const SIGNATURE_NAMESPACE: &[u8] = b"rubicon/multicast/2";
/// Enough for the 10,000 processes of the largest genesis.
const MAX_ENVELOPE_BYTES: usize = 24 << 10;
/// Origins that send within one such interval choose different relays. It divides a tick.
const ROTATION_INTERVAL_US: u64 = 100_000;
/// The acknowledgement timeout, in addition to the observed latency and the transmission time.
const BASE_ACK_TIMEOUT_US: u64 = 60_000;
/// The uplink rate assumed when estimating transmission time: 50 MB/s.
const UPLINK_BYTES_PER_US: u64 = 50;
/// The rate at which a relay encrypts and writes copies, whose cost it charges to the origin.
const FORWARDED_BYTES_PER_US: usize = 2_000;

#[derive(BorshSerialize, BorshDeserialize)]
struct Envelope {
    origin: NodeId,
    epoch: u32,
    /// Strictly increasing per origin, so it also identifies the message.
    timestamp_us: u64,
    /// The recipients. They are listed by group, because processes may disagree about sites.
    groups: Vec<Vec<NodeId>>,
    /// The length of the payload's unsigned end.
    attachment_length: u32,
}

impl Envelope {
    fn encode_signed_content(&self, chain_id: Hash, channel: Channel, payload: &[u8]) -> Vec<u8> {
        let signed = &payload[..payload
            .len()
            .saturating_sub(self.attachment_length as usize)];
        rubicon_types::encode(&(chain_id, channel, self, Hash::of(signed)))
    }

    fn find_group(&self, member: NodeId) -> Option<&[NodeId]> {
        (self.groups.iter().map(Vec::as_slice)).find(|group| group.contains(&member))
    }
}

pub(crate) fn send_multicast(
    endpoint: &Arc<Endpoint>,
    recipients: &[NodeId],
    message: Frame,
    attachment_length: usize,
) {
    let mut recipients: BTreeSet<NodeId> = recipients.iter().copied().collect();
    recipients.retain(|id| endpoint.get_peer(*id).is_some());
    let channel = message.channel;
    if recipients.remove(&endpoint.identity.local_id) {
        endpoint.send_frame(endpoint.identity.local_id, message.clone());
    }
    let (recipients, origin) = (Vec::from_iter(recipients), endpoint.identity.local_id);
    let topology = endpoint.topology.borrow().clone();
    let is_relayed = channel.get_policy().routing == Routing::Relayed && !message.is_oversized();
    let groups = form_groups(&recipients, origin, |node| topology.get_site(node));
    let Some(groups) = groups.filter(|_| is_relayed) else {
        for recipient in recipients {
            endpoint.send_frame(recipient, message.clone());
        }
        return;
    };
    let (envelope, frame) = sign_message(endpoint, groups, message, attachment_length as u32);
    let total_bytes = frame.get_encoded_length() * envelope.groups.len();
    let transmission_us = total_bytes as u64 / UPLINK_BYTES_PER_US;
    let turn = compute_turn(&envelope);
    let task_endpoint = Arc::clone(endpoint);
    endpoint.runtime.spawn("network_multicast", async move {
        let sends = (envelope.groups.iter())
            .map(|group| send_to_group(&task_endpoint, group, &frame, turn, transmission_us));
        futures::future::join_all(sends).await;
    });
}

/// Selects a relay among equal ones. All owners send at the same points of a tick, and their ids
/// are consecutive, so each member of a group then relays for the same number of them.
fn compute_turn(envelope: &Envelope) -> usize {
    let interval = envelope.timestamp_us / ROTATION_INTERVAL_US;
    let [low, high, ..] = Hash::of_value("rubicon/relay-turn", &interval).0;
    usize::from(u16::from_le_bytes([low, high])) + envelope.origin.index()
}

fn sign_message(
    endpoint: &Endpoint,
    groups: Vec<Vec<NodeId>>,
    message: Frame,
    attachment_length: u32,
) -> (Envelope, Frame) {
    let identity = &endpoint.identity;
    let envelope = Envelope {
        origin: identity.local_id,
        epoch: message.epoch,
        timestamp_us: endpoint.multicast.take_timestamp(endpoint.runtime.now_us()),
        groups,
        attachment_length,
    };
    let content =
        envelope.encode_signed_content(identity.chain_id, message.channel, &message.payload);
    let signature = identity.secret_key.sign(SIGNATURE_NAMESPACE, &content);
    let frame = Frame {
        kind: FrameKind::Relay,
        prefix: rubicon_types::encode(&(&envelope, signature)).into(),
        ..message
    };
    (envelope, frame)
}

/// Tries the members of `group` as relays until one acknowledges. The timeout grows with each
/// outstanding attempt, which limits duplicates when the origin's own uplink is the bottleneck.
async fn send_to_group(
    endpoint: &Arc<Endpoint>,
    group: &[NodeId],
    frame: &Frame,
    turn: usize,
    transmission_us: u64,
) {
    let (runtime, lane) = (&endpoint.runtime, frame.channel.get_lane());
    let mut attempts = FuturesUnordered::new();
    // The timeouts of an outage say nothing about a relay that has returned.
    for member in group {
        if (endpoint.get_peer(*member)).is_some_and(|peer| peer.has_failed()) {
            endpoint.multicast.expire_latency(*member);
        }
    }
    let latencies = (endpoint.multicast).get_latencies(group, runtime.monotonic_us());
    // Connecting ahead of need lets a new or recovered member become a relay.
    if let Some(peer) = endpoint.get_peer(group[turn % group.len()]) {
        peer.get_link(lane).connect(endpoint);
    }
    let (mut untried, mut has_tried_failed_peer) = (group.to_vec(), false);
    while let Some((relay, state)) = choose_relay(endpoint, &untried, lane, &latencies, turn) {
        // A lost site would otherwise get a queued copy from every member when it returns.
        if state == RelayState::Failed && std::mem::replace(&mut has_tried_failed_peer, true) {
            return;
        }
        untried.retain(|member| *member != relay);
        let sent_at_us = runtime.monotonic_us();
        let ack = endpoint.send_request(relay, frame.clone());
        // The latency of any other attempt includes a dial or an outage.
        let measured_relay = (state <= RelayState::Slow).then_some(relay);
        attempts.push(ack.map(move |result| (result.is_ok(), measured_relay, sent_at_us)));
        let timeout_us = (BASE_ACK_TIMEOUT_US + latencies.get_allowance_us() + transmission_us)
            * attempts.len() as u64;
        let outcome = runtime
            .timeout(Duration::from_micros(timeout_us), attempts.next())
            .await;

        let now_us = runtime.monotonic_us();
        let (is_acknowledged, measured_relay, latency_us) = match outcome.flatten() {
            Some((true, relay, sent_at_us)) => (true, relay, now_us - sent_at_us),
            Some((false, ..)) => (false, None, 0),
            None => (false, measured_relay, timeout_us),
        };
        if let Some(relay) = measured_relay {
            (endpoint.multicast).record_latency(relay, latency_us, is_acknowledged, now_us);
        }
        if is_acknowledged {
            return;
        }
        metrics::counter!("rubicon_network_relay_failures_total").increment(1);
    }
}

/// How suitable a peer is as a relay, from the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RelayState {
    Fast,
    Slow,
    Unconnected,
    Failed,
}

/// Chooses one of the most suitable `candidates`, each of which is equally likely.
fn choose_relay(
    endpoint: &Endpoint,
    candidates: &[NodeId],
    lane: Lane,
    latencies: &GroupLatencies,
    turn: usize,
) -> Option<(NodeId, RelayState)> {
    let get_state = |relay: NodeId| match endpoint.get_peer(relay) {
        None => RelayState::Failed,
        Some(peer) if peer.has_failed() => RelayState::Failed,
        Some(peer) if !peer.get_link(lane).is_connected() => RelayState::Unconnected,
        Some(_) if latencies.is_slow(relay) => RelayState::Slow,
        Some(_) => RelayState::Fast,
    };
    let mut relays = Vec::from_iter(candidates.iter().map(|relay| (*relay, get_state(*relay))));
    let best_state = relays.iter().map(|(_, state)| *state).min()?;
    relays.retain(|(_, state)| *state == best_state);
    Some(relays[turn % relays.len()])
}

/// Verifies and delivers a [`FrameKind::Relay`] or [`FrameKind::Forward`] frame. An error is the
/// fault of `sender`, so it never reports what an honest relay may have forwarded.
pub(crate) fn handle_frame(
    endpoint: &Arc<Endpoint>,
    sender: NodeId,
    frame: Frame,
) -> Result<(), Rejection> {
    let responder =
        (frame.kind == FrameKind::Relay).then(|| Responder::new(endpoint, sender, &frame));
    let Some((envelope, payload)) = verify_frame(endpoint, sender, &frame)? else {
        return Ok(());
    };
    if let Some(responder) = responder {
        forward_frame(endpoint, &envelope, &frame);
        responder.respond(Bytes::new());
    }
    let message = Frame {
        epoch: envelope.epoch,
        ..Frame::new(FrameKind::Message, frame.channel, payload)
    };
    if !(endpoint.multicast).record_delivery(envelope.origin, envelope.timestamp_us) {
        // The origin has asked this process to relay what it already has.
        let cost_us = frame
            .channel
            .get_policy()
            .compute_cost_us(frame.payload.len());
        endpoint.gate.charge_cost(
            envelope.origin,
            frame.channel,
            cost_us,
            endpoint.runtime.monotonic_us(),
        );
    } else if let Err(rejection) = endpoint.deliver_message(envelope.origin, message) {
        count_dropped_message(rejection.get_label());
    }
    Ok(())
}

/// Sends a verified [`FrameKind::Relay`] frame to the other members of the local process's group.
fn forward_frame(endpoint: &Arc<Endpoint>, envelope: &Envelope, frame: &Frame) {
    let (local_id, now_us) = (endpoint.identity.local_id, endpoint.runtime.monotonic_us());
    let group = envelope.find_group(local_id);
    let cost_us = (frame.payload.len() / FORWARDED_BYTES_PER_US) as u64;
    for member in group.into_iter().flatten().filter(|id| **id != local_id) {
        endpoint
            .gate
            .charge_cost(envelope.origin, frame.channel, cost_us, now_us);
        let forward = Frame::new(FrameKind::Forward, frame.channel, frame.payload.clone());
        endpoint.send_frame(*member, forward);
    }
}

/// Checks the signature last. Returns `None` for a frame that is dropped through no fault of `sender`.
fn verify_frame(
    endpoint: &Endpoint,
    sender: NodeId,
    frame: &Frame,
) -> Result<Option<(Envelope, Bytes)>, Rejection> {
    let prefix = &frame.payload[..frame.payload.len().min(MAX_ENVELOPE_BYTES)];
    let (channel, mut input) = (frame.channel, prefix);
    let (envelope, signature) = <(Envelope, Signature)>::deserialize(&mut input)
        .map_err(|_| Rejection::InvalidMulticast)?;
    let (origin, envelope_bytes) = (envelope.origin, prefix.len() - input.len());
    let mut payload = frame.payload.slice(envelope_bytes..);
    // Inboxes count only the payload, so a small one must not keep its envelope in memory.
    if payload.len() < envelope_bytes {
        payload = Bytes::copy_from_slice(&payload);
    }
    let is_forwarded = frame.kind == FrameKind::Forward;
    let is_well_formed = channel.get_policy().routing == Routing::Relayed
        && is_forwarded == (sender != origin)
        && (envelope.find_group(endpoint.identity.local_id)).is_some_and(|group| {
            group.len() <= MAX_GROUP_SIZE && group.is_sorted_by(|left, right| left < right)
        });
    let peer = endpoint.get_peer(origin).filter(|_| is_well_formed);
    let public_key = peer.ok_or(Rejection::InvalidMulticast)?.address.public_key;

    let now_us = endpoint.runtime.monotonic_us();
    let drop_reason = match endpoint
        .gate
        .check_message(origin, channel, payload.len(), now_us)
    {
        Err(rejection) if !is_forwarded => return Err(rejection),
        Err(rejection) => Some(rejection.get_label()),
        Ok(())
            if envelope.timestamp_us.abs_diff(endpoint.runtime.now_us())
                > MAX_CLOCK_DIFFERENCE_US =>
        {
            Some("invalid_multicast")
        }
        Ok(()) => (is_forwarded
            && endpoint
                .multicast
                .is_delivered(origin, envelope.timestamp_us))
        .then_some("duplicate"),
    };
    if let Some(reason) = drop_reason {
        count_dropped_message(reason);
        return Ok(None);
    }
    let content = envelope.encode_signed_content(endpoint.identity.chain_id, channel, &payload);
    match public_key.verify(SIGNATURE_NAMESPACE, &content, &signature) {
        true => Ok(Some((envelope, payload))),
        false => Err(Rejection::InvalidMulticast),
    }
}

#[cfg(test)]
mod tests {
    use rubicon_runtime::{SimulatedProcess, simulate};

    use super::*;
    use crate::relays::MAX_REMEMBERED_PER_ORIGIN;
    use crate::simulated::Fabric;

    const CHANNEL: Channel = Channel::Batch;

    #[test]
    fn relay_can_alter_only_the_content_of_an_attachment() {
        simulate(1, |context| async move {
            let runtime = SimulatedProcess::start(&context).runtime();
            let fabric = Fabric::new(3);
            let [origin, recipient] = [0, 2].map(|id| fabric.start_node(&runtime, NodeId(id)));
            let message = Frame::new(FrameKind::Message, CHANNEL, "hash:batch".into());
            let (_, frame) = sign_message(&origin.endpoint, vec![vec![NodeId(2)]], message, 5);
            let body = [frame.prefix, frame.payload].concat();
            let is_accepted = |body: Vec<u8>| {
                let frame = Frame::new(FrameKind::Forward, CHANNEL, body.into());
                verify_frame(&recipient.endpoint, NodeId(1), &frame)
                    .is_ok_and(|message| message.is_some())
            };
            for index in 0..body.len() {
                let mut altered = body.clone();
                altered[index] ^= 1;
                assert_eq!(is_accepted(altered), index >= body.len() - 5);
                assert!(!is_accepted(body[..index].to_vec()));
            }
            assert!(!is_accepted([&body[..], b"!"].concat()));
        });
    }

    #[test]
    fn relay_refuses_repeated_members_and_oversized_groups_or_envelopes() {
        simulate(1, |context| async move {
            let runtime = SimulatedProcess::start(&context).runtime();
            let fabric = Fabric::new(100);
            let [origin, relay] = [0, 1].map(|id| fabric.start_node(&runtime, NodeId(id)));
            let max_id = MAX_GROUP_SIZE as u16;
            let pad_group = |count| [vec![vec![1]], vec![Vec::new(); count]].concat();
            for (groups, is_accepted) in [
                (vec![Vec::from_iter(1..=max_id)], true),
                (vec![Vec::from_iter(1..=max_id + 1)], false),
                (vec![vec![1, 2, 2]], false),
                (pad_group(MAX_ENVELOPE_BYTES / 5), true),
                (pad_group(MAX_ENVELOPE_BYTES / 4), false),
            ] {
                let message = Frame::new(FrameKind::Message, CHANNEL, "batch".into());
                let groups = (groups.into_iter())
                    .map(|group| group.into_iter().map(NodeId).collect())
                    .collect();
                let (_, frame) = sign_message(&origin.endpoint, groups, message, 0);
                let body = [frame.prefix, frame.payload].concat();
                let frame = Frame::new(FrameKind::Relay, CHANNEL, body.into());
                assert_eq!(
                    verify_frame(&relay.endpoint, NodeId(0), &frame).is_ok(),
                    is_accepted
                );
            }
        });
    }

    #[test]
    fn relay_cannot_alter_redirect_or_replay() {
        simulate(1, |context| async move {
            let runtime = SimulatedProcess::start(&context).runtime();
            let fabric = Fabric::new(4);
            let [origin, recipient, outsider] =
                [0, 2, 3].map(|id| fabric.start_node(&runtime, NodeId(id)));
            let (mut inbox, mut outsider_inbox) =
                (recipient.register(CHANNEL), outsider.register(CHANNEL));
            let create_body = || {
                let message = Frame::new(FrameKind::Message, CHANNEL, Bytes::from_static(b"batch"));
                let (_, frame) = sign_message(
                    &origin.endpoint,
                    vec![vec![NodeId(1), NodeId(2)]],
                    message,
                    0,
                );
                [frame.prefix, frame.payload].concat()
            };
            let forward = |target: &crate::Network, body: &[u8]| {
                let frame = Frame::new(FrameKind::Forward, CHANNEL, Bytes::copy_from_slice(body));
                let _ = handle_frame(&target.endpoint, NodeId(1), frame);
            };

            let (body, delayed_body) = (create_body(), create_body());
            for index in 0..body.len() {
                let mut altered = body.clone();
                altered[index] ^= 1;
                forward(&recipient, &altered);
                forward(&recipient, &body[..index]);
            }
            assert_eq!(inbox.try_recv(), None);
            forward(&outsider, &body);
            assert_eq!(outsider_inbox.try_recv(), None);

            forward(&recipient, &body);
            assert_eq!(
                inbox.try_recv(),
                Some((NodeId(0), Bytes::from_static(b"batch")))
            );
            for _ in 0..=MAX_REMEMBERED_PER_ORIGIN {
                forward(&recipient, &body);
                assert_eq!(inbox.try_recv(), None);
                forward(&recipient, &create_body());
                assert!(inbox.try_recv().is_some());
            }
            runtime.sleep(Duration::from_secs(31)).await;
            let restarted = fabric.start_node(&runtime, NodeId(2));
            let mut inbox = restarted.register(CHANNEL);
            forward(&restarted, &delayed_body);
            assert_eq!(inbox.try_recv(), None);
        });
    }
}
