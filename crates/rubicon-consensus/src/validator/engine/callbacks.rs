//! The traits through which the engine calls the validator.

use std::sync::Arc;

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
use crate::validator::{Event, Validator};

#[derive(Clone)]
pub(super) struct Callbacks(pub Arc<Validator>);

impl Callbacks {
    /// Runs `respond` in a task that ends when the engine drops the receiver.
    fn spawn_response<T, F>(
        &self,
        respond: impl FnOnce(Arc<Validator>) -> F,
    ) -> oneshot::Receiver<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (mut sender, receiver) = oneshot::channel();
        let response = respond(Arc::clone(&self.0));
        self.0.node().runtime.spawn("master_response", async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                value = response => drop(sender.send(value)),
            }
        });
        receiver
    }
}

impl Automaton for Callbacks {
    type Context = Context<Digest, Identity>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let (view, parent_hash) = (context.round.view().get(), Hash(context.parent.1.0));
        self.spawn_response(|validator| async move {
            Digest(validator.propose_block(view, parent_hash).await.0)
        })
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        let (view, parent_hash) = (context.round.view().get(), Hash(context.parent.1.0));
        self.spawn_response(|validator| async move {
            validator
                .verify_proposal(view, Hash(payload.0), parent_hash)
                .await
        })
    }
}

impl CertifiableAutomaton for Callbacks {
    /// A quorum has verified the block, so it only needs to be available.
    async fn certify(&mut self, _: Round, payload: Digest) -> oneshot::Receiver<bool> {
        self.spawn_response(|validator| async move {
            validator.obtain_state(Hash(payload.0)).await;
            true
        })
    }
}

impl Relay for Callbacks {
    type Digest = Digest;
    type PublicKey = Identity;
    type Plan = Plan<Identity>;

    /// The driver sends each block together with the leader's notarize vote.
    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Callbacks {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let create_event = |subject: Subject<'_, Digest>, signatures: &[u8]| {
            import_certificate(&subject, signatures).map(Event::CertificateVerified)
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
                import_proposal(&entry.proposal).map(Event::Certified)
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
