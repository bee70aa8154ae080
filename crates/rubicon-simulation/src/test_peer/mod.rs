//! Makes a running node flood its peers, under its own keys. It works on any runtime, so the
//! `peer_floods` benchmark sends the same messages as the simulation.

mod payloads;

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use rubicon_ledger::PaymentsApplication;
use rubicon_network::{Channel, Senders};
use rubicon_node::Node;
use rubicon_runtime::Runtime;
use rubicon_types::{Hash, MemberStatus, Role, SecretKey, TICK_MS, Topology};

const SEND_INTERVAL_MS: u64 = 10;

/// One kind of invalid or useless message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flood {
    /// Drafts with full batches of a validly signed payment.
    Batches,
    /// Drafts that list the maximum number of batches, which nobody has.
    ShardProposals,
    /// Probes, each of which an owner answers.
    Probes,
    /// Requests for failover votes, after which a verifier probes the owner.
    FailoverRequests,
    /// Failover votes that nobody has requested.
    FailoverVotes,
    /// Headers of the maximum size.
    Headers,
    /// Valid readiness statements.
    Readiness,
    /// Consensus certificates of a future view, with invalid signatures.
    QuorumCertificates,
    /// Validly signed votes for many blocks in each of the next views.
    ConflictingVotes,
    /// A nullify vote of an old view, which is answered with two certificates.
    OldVotes,
    /// Large, validly signed master proposals.
    MasterProposals,
    /// The same blocks, to collators.
    LeaderProposals,
    /// Final master blocks whose finalization has invalid signatures.
    FinalBlocks,
    /// Validly signed tick votes for blocks that do not exist.
    TickVotes,
    /// Reports that every verifier has stored a block.
    SupportReports,
    /// Requests for the latest consensus certificate.
    CertificateRequests,
    /// The queries of a starting validator.
    RecoveryQueries,
    /// Readiness statements whose failover votes have invalid signatures.
    FailoverCertificates,
    /// Evidence of a fork with one valid and one forged block.
    ForkEvidence,
    /// Requests for master blocks and checkpoints.
    MasterRequests,
    /// Requests for final shard blocks.
    BlockRequests,
    /// Requests for many old slices.
    SliceRequests,
    /// Requests that start a snapshot download.
    SnapshotRequests,
    /// Messages of the maximum size on every channel, filled with zeros.
    LargestMessages,
    /// Empty requests on every channel.
    EmptyRequests,
}

/// How a [`Flood`] is sent.
struct Route {
    senders: Senders,
    recipients: Senders,
    /// `None` is every channel.
    channel: Option<Channel>,
    is_request: bool,
}

impl Flood {
    /// The floods that a process with `role` has the keys for.
    pub fn list_for_role(role: Role) -> Vec<Self> {
        let floods = <Self as clap::ValueEnum>::value_variants().iter().copied();
        floods
            .filter(|flood| {
                flood
                    .get_route()
                    .senders
                    .contains(role, MemberStatus::Active)
            })
            .collect()
    }

    fn get_route(self) -> Route {
        use Senders::{Collators, Replicas, Validators, Verifiers};
        let (senders, recipients, channel, is_request) = match self {
            Self::Batches => (Collators, Verifiers, Some(Channel::Batch), false),
            Self::ShardProposals => (Collators, Verifiers, Some(Channel::Proposal), false),
            Self::Probes => (Replicas, Collators, Some(Channel::Probe), false),
            Self::FailoverRequests => (Collators, Verifiers, Some(Channel::Failover), false),
            Self::FailoverVotes => (Verifiers, Collators, Some(Channel::Failover), false),
            Self::Headers => (Collators, Validators, Some(Channel::Tick), false),
            Self::Readiness | Self::FailoverCertificates => {
                (Collators, Validators, Some(Channel::Submission), false)
            }
            Self::QuorumCertificates
            | Self::ConflictingVotes
            | Self::OldVotes
            | Self::MasterProposals => (Validators, Validators, Some(Channel::Consensus), false),
            Self::LeaderProposals => (Validators, Collators, Some(Channel::Leader), false),
            Self::FinalBlocks => (Validators, Collators, Some(Channel::FinalBlock), false),
            Self::TickVotes => (Verifiers, Validators, Some(Channel::Tick), false),
            Self::SupportReports => (Validators, Collators, Some(Channel::Support), false),
            Self::CertificateRequests => (Validators, Validators, Some(Channel::Resolver), false),
            Self::RecoveryQueries => (
                Validators,
                Validators,
                Some(Channel::ValidatorRequest),
                true,
            ),
            Self::ForkEvidence => (Replicas, Validators, Some(Channel::Fork), false),
            Self::MasterRequests => (Replicas, Validators, Some(Channel::Provider), true),
            Self::BlockRequests | Self::SliceRequests | Self::SnapshotRequests => {
                (Replicas, Verifiers, Some(Channel::ShardData), true)
            }
            Self::LargestMessages => (Replicas, Replicas, None, false),
            Self::EmptyRequests => (Replicas, Replicas, None, true),
        };
        Route {
            senders,
            recipients,
            channel,
            is_request,
        }
    }
}

/// A collator or verifier that keeps doing its job while it floods.
#[derive(Clone)]
pub struct TestPeer {
    /// Runs the flood.
    pub runtime: Runtime,
    /// Provides the network and the chain's state.
    pub node: Node<PaymentsApplication>,
    /// The chain's id.
    pub chain_id: Hash,
    /// The chain's processes.
    pub topology: Arc<Topology>,
    /// The collator's or validator's key from the genesis.
    pub signing_key: SecretKey,
}

impl TestPeer {
    /// Offers `bytes_per_s` of `flood`, divided among its recipients, until the future is dropped.
    /// Each message counts as at least `min_message_bytes`.
    pub async fn send_flood(
        &self,
        flood: Flood,
        bytes_per_s: u64,
        min_message_bytes: usize,
    ) -> Infallible {
        let (route, network) = (flood.get_route(), &self.node.network);
        let recipients: Vec<_> = (self.topology.iter())
            .filter(|(id, entry)| {
                *id != network.local_id()
                    && route.recipients.contains(entry.role, MemberStatus::Active)
            })
            .map(|(id, _)| id)
            .collect();
        let (mut messages, mut tick, mut sent_count, mut credit_bytes) = (Vec::new(), 0, 0, 0);
        loop {
            let interval = self.runtime.sleep(Duration::from_millis(SEND_INTERVAL_MS));
            let current_tick = self.runtime.now_ms() / TICK_MS;
            if messages.is_empty() || (tick != current_tick && route.channel.is_some()) {
                (messages, tick) = (self.create_messages(flood), current_tick);
                sent_count %= recipients.len().max(1);
            }
            credit_bytes += (bytes_per_s * SEND_INTERVAL_MS / 1000) as i64;
            while credit_bytes > 0 && !messages.is_empty() && !recipients.is_empty() {
                let recipient = recipients[sent_count % recipients.len()];
                let (channel, payload) =
                    messages[sent_count / recipients.len() % messages.len()].clone();
                credit_bytes -= payload.len().max(min_message_bytes) as i64;
                sent_count += 1;
                match route.is_request {
                    true => drop(network.request(recipient, channel, payload, Duration::ZERO)),
                    false => network.send(recipient, channel, payload),
                }
            }
            interval.await;
        }
    }

    fn create_messages(&self, flood: Flood) -> Vec<(Channel, Bytes)> {
        let channels =
            (flood.get_route().channel).map_or(Channel::ALL.to_vec(), |channel| vec![channel]);
        let create_messages = |channel| {
            (self.create_payloads(flood, channel).into_iter().flatten())
                .map(move |payload| (channel, payload.into()))
        };
        channels.into_iter().flat_map(create_messages).collect()
    }
}
