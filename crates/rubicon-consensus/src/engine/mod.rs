//! The Simplex engine of `commonware-consensus`, adapted to this crate's types.

mod blocker;
mod callbacks;
mod context;
mod scheme;
mod transport;

use std::{sync::Arc, time::Duration};

use commonware_codec::Encode;
use commonware_consensus::{
    simplex::{self, Floor, ForwardPolicy, SkipPolicy, elector, types as simplex_types},
    types::{Epoch, Participant, Round, ViewDelta},
};
use commonware_cryptography::blake3::Digest;
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_utils::{NZU16, NZUsize, NonZeroDuration, ordered::Set};
use rubicon_master::{QuorumCertificate, TIMING};

use crate::{chain::Chain, message::Vote};
use blocker::MutingBlocker;
use callbacks::Callbacks;
use context::EngineContext;
use scheme::{Identity, Scheme, convert_certificate, convert_vote};
use transport::{DiscardingSender, Input, ResolverSender};

/// The engine stops voting in a view after its own timeout, so this must exceed the pacemaker's.
const ENGINE_TIMEOUT: Duration = Duration::from_secs(3600);

/// The inputs of a running engine. Its outputs are [`ConsensusEvent`](crate::machine::ConsensusEvent)s.
pub(crate) struct Engine {
    votes: Input,
    certificates: Input,
}

impl Engine {
    /// Starts an engine in the view after `finalization`, or in view 1.
    pub fn start(chain: &Arc<Chain>, finalization: Option<&QuorumCertificate>) -> Self {
        let node = &chain.node;
        let floor = match finalization.map(convert_certificate) {
            Some(simplex_types::Certificate::Finalization(finalization)) => {
                Floor::Finalized(finalization)
            }
            _ => Floor::Genesis(Digest(node.members.epoch.base_hash.0)),
        };
        let callbacks = Callbacks(node.mailbox.clone());
        let blocker = MutingBlocker::new(node);
        let config = simplex::Config {
            scheme: Scheme::new(node),
            elector: Elector(Arc::clone(chain)),
            blocker: blocker.clone(),
            automaton: callbacks.clone(),
            relay: callbacks.clone(),
            reporter: callbacks,
            track_historical_votes: false,
            strategy: Sequential,
            partition: "simplex".into(),
            mailbox_size: NZUsize!(256),
            epoch: Epoch::zero(),
            floor,
            replay_buffer: NZUsize!(4096),
            write_buffer: NZUsize!(16_384),
            page_cache: CacheRef::new(NZU16!(1024), NZUsize!(16)),
            leader_timeout: ENGINE_TIMEOUT,
            certification_timeout: ENGINE_TIMEOUT * 2,
            timeout_retry: ENGINE_TIMEOUT,
            view_retention: ViewDelta::new(2),
            skip: SkipPolicy::Disabled,
            // The resolver discards a response that arrives later.
            fetch_timeout: NonZeroDuration::new_panic(Duration::from_millis(
                TIMING.min_response_timeout_ms,
            )),
            fetch_retry_delay: Duration::from_millis(50),
            forward: ForwardPolicy::Disabled,
        };
        let (votes, vote_receiver) = Input::new(node, &blocker);
        let (certificates, certificate_receiver) = Input::new(node, &blocker);
        let context = EngineContext::new(node.runtime.clone());
        simplex::Engine::new(context, config).start(
            (DiscardingSender, vote_receiver),
            (DiscardingSender, certificate_receiver),
            ResolverSender::start(node, &blocker),
        );
        Self {
            votes,
            certificates,
        }
    }

    /// Hands over an unverified vote of validator index `signer`.
    pub fn deliver_vote(&self, signer: u16, vote: Vote) {
        self.votes
            .deliver(signer, convert_vote(signer, vote).encode());
    }

    /// Hands over an unverified certificate. If it is invalid, validator index `origin` is muted.
    pub fn deliver_certificate(&self, origin: u16, certificate: &QuorumCertificate) {
        (self.certificates).deliver(origin, convert_certificate(certificate).encode());
    }
}

/// The engine asks once for each view's leader, when it has the previous view's certificate. If the head
/// then lacks a schedule update, this validator may ignore that view's proposal.
#[derive(Clone)]
struct Elector(Arc<Chain>);

impl elector::Config<Scheme> for Elector {
    type Elector = Self;

    fn build(self, _: &Set<Identity>) -> Self {
        self
    }
}

impl elector::Elector<Scheme> for Elector {
    type Mode = elector::Dynamic;

    fn terms(&self) -> elector::Terms {
        elector::Terms::rotating()
    }

    fn elect(&self, round: Round, _: elector::Input<'_, Scheme, Self>) -> Participant {
        Participant::new(self.0.get_schedule().get_leader(round.view().get()).into())
    }
}
