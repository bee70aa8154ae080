//! The traits through which the engine calls the machine.

use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter,
    simplex::{
        Plan,
        types::{Activity, Context, Subject},
    },
    types::Round,
};
use commonware_cryptography::blake3::Digest;

use rubicon_types::Hash;
use tokio::sync::oneshot;

use super::scheme::{Identity, Scheme, import_certificate, import_proposal};
use crate::{
    machine::ConsensusEvent,
    mailbox::{Caller, Mailbox},
};

#[derive(Clone)]
pub(super) struct Callbacks(pub Mailbox);

impl Automaton for Callbacks {
    type Context = Context<Digest, Identity>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let create_event = move |call| ConsensusEvent::ProposalRequested {
            call,
            view: context.round.view().get(),
            parent_hash: Hash(context.parent.1.0),
        };
        self.0.start_call(Caller::Proposal, create_event).await
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        let create_event = move |call| ConsensusEvent::VerificationRequested {
            call,
            view: context.round.view().get(),
            parent_hash: Hash(context.parent.1.0),
            block_hash: Hash(payload.0),
        };
        self.0.start_call(Caller::Verdict, create_event).await
    }
}

impl CertifiableAutomaton for Callbacks {
    async fn certify(&mut self, _: Round, payload: Digest) -> oneshot::Receiver<bool> {
        let create_event =
            move |call| ConsensusEvent::CertificationRequested(call, Hash(payload.0));
        self.0.start_call(Caller::Verdict, create_event).await
    }
}

impl Relay for Callbacks {
    type Digest = Digest;
    type PublicKey = Identity;
    type Plan = Plan<Identity>;

    /// The machine sends each block together with the leader's notarize vote.
    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Callbacks {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let create_event = |subject: Subject<'_, Digest>, signatures: &[u8]| {
            import_certificate(&subject, signatures).map(ConsensusEvent::CertificateVerified)
        };
        let event = match &activity {
            Activity::Notarization(entry) => create_event(
                Subject::Notarize {
                    proposal: &entry.proposal,
                },
                &entry.certificate,
            ),
            Activity::Nullification(entry) => {
                create_event(Subject::Nullify { round: entry.round }, &entry.certificate)
            }
            Activity::Finalization(entry) => create_event(
                Subject::Finalize {
                    proposal: &entry.proposal,
                },
                &entry.certificate,
            ),
            Activity::Certification(entry) => {
                import_proposal(&entry.proposal).map(ConsensusEvent::Certified)
            }
            Activity::ConflictingNotarize(_)
            | Activity::ConflictingFinalize(_)
            | Activity::NullifyFinalize(_) => {
                metrics::counter!("rubicon_master_conflicting_votes_total").increment(1);
                None
            }
            Activity::Notarize(_) | Activity::Nullify(_) | Activity::Finalize(_) => None,
        };
        if let Some(event) = event {
            self.0.send_event(event);
        }
        Feedback::Ok
    }
}
