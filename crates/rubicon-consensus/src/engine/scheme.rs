//! The engine's signing scheme, and conversions between its messages and this crate's.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt, RangeCfg};
use commonware_consensus::{
    simplex::types::{self as simplex, Subject},
    types::{Epoch, Participant, Round, View},
};
use commonware_cryptography::{
    Digest, blake3,
    certificate::{self, AssemblyError, Attestation, Membership, Verification},
};
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, iter::NonEmpty, ordered::Set};
use rand::CryptoRng;
use rubicon_master::{Proposal, QuorumCertificate, VoteSubject};
use rubicon_types::{Hash, Signature, decode, encode};

use crate::{machine::ConsensusEvent, message::Vote, node::Node};

/// The engine names validators by key and orders them by its bytes. An identity is therefore the
/// big-endian validator index, padded with zeros. It never verifies a signature.
pub(super) type Identity = commonware_cryptography_curve25519::signing::VerifyingKey;

pub(super) fn encode_identity(index: u16) -> Identity {
    let mut bytes = [0; 32];
    bytes[..2].copy_from_slice(&index.to_be_bytes());
    Identity::decode(Copying(&bytes[..])).expect("any 32 bytes decode")
}

pub(super) fn decode_identity(identity: &Identity) -> u16 {
    u16::from_be_bytes([identity[0], identity[1]])
}

/// Verifies with `ConsensusVerifier`, and passes each request to sign on to the machine.
#[derive(Clone)]
pub(super) struct Scheme {
    node: Arc<Node>,
    participants: Arc<Set<Identity>>,
}

impl Scheme {
    pub fn new(node: &Arc<Node>) -> Self {
        let indexes = 0..node.members.validator_nodes.len() as u16;
        Self {
            node: Arc::clone(node),
            participants: Arc::new(Set::from_iter_dedup(indexes.map(encode_identity))),
        }
    }

    fn verify_votes<D: Digest>(
        &self,
        subject: &Subject<'_, D>,
        attestations: &[Attestation<Self>],
    ) -> bool {
        self.node.charge_signature_checks(attestations.len());
        let signatures: Option<Vec<_>> = attestations.iter().map(import_attestation).collect();
        let verifier = &self.node.members.verifier;
        (import_subject(subject).zip(signatures))
            .is_some_and(|(subject, signatures)| verifier.verify_votes(&subject, &signatures))
    }
}

impl fmt::Debug for Scheme {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Scheme({})",
            self.node.members.get_local_validator()
        )
    }
}

impl certificate::Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = Identity;
    /// The Borsh encoding of [`QuorumCertificate::signatures`].
    type Certificate = Bytes;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        certificate: &Bytes,
        _: &impl Strategy,
    ) -> bool {
        let verifier = &self.node.members.verifier;
        import_certificate(&subject, certificate).is_some_and(|certificate| {
            self.node
                .charge_signature_checks(certificate.signatures.len());
            verifier.verify_certificate(&certificate)
        })
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(participants: u32) -> usize {
        16 + participants as usize * size_of::<(u16, Signature)>()
    }

    fn certificate_codec_config(&self) -> RangeCfg<usize> {
        (..=Self::max_certificate_size(self.participants.len() as u32)).into()
    }

    fn certificate_codec_config_unbounded() -> RangeCfg<usize> {
        (..).into()
    }
}

impl certificate::Scheme for Scheme {
    type Signature = [u8; 64];

    fn me(&self) -> Option<Membership> {
        Some(Membership::Signer(Participant::new(
            self.node.members.get_local_validator().into(),
        )))
    }

    fn participants(&self) -> &Set<Identity> {
        &self.participants
    }

    /// The engine treats `None` as a vote that it need not log or send.
    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        match import_subject(&subject)? {
            // The pacemaker decides when to nullify.
            VoteSubject::Nullify(_) => {}
            subject => self
                .node
                .mailbox
                .send_event(ConsensusEvent::VoteRequested(subject)),
        }
        None
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.verify_votes(&subject, std::slice::from_ref(attestation))
    }

    fn verify_attestations<R, D, I>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        attestations: I,
        _: &impl Strategy,
    ) -> Verification<Self>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>>,
        I::IntoIter: Send,
    {
        let attestations: Vec<_> = attestations.into_iter().collect();
        if self.verify_votes(&subject, &attestations) {
            return Verification::new(attestations, Vec::new());
        }
        let (verified, invalid): (Vec<_>, Vec<_>) = (attestations.into_iter())
            .partition(|entry| self.verify_votes(&subject, std::slice::from_ref(entry)));
        Verification::new(verified, invalid.iter().map(|entry| entry.signer).collect())
    }

    fn optimistic_assemble<'a, R, D, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Bytes, Verification<Self>>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>>,
        I::IntoIter: ExactSizeIterator + Send,
        J: IntoIterator<Item = &'a Attestation<Self>>,
        J::IntoIter: Send,
    {
        certificate::verify_then_assemble::<_, _, D, _, _>(
            self, rng, subject, pending, verified, strategy,
        )
    }

    fn assemble<I>(
        &self,
        attestations: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Bytes, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        let mut signatures: Vec<_> = (attestations.into_iter())
            .filter_map(|attestation| import_attestation(&attestation))
            .collect();
        signatures.sort_by_key(|(signer, _)| *signer);
        signatures.dedup_by_key(|(signer, _)| *signer);
        let (quorum, count) = (self.node.members.verifier.quorum(), signatures.len());
        if count < quorum {
            return Err(AssemblyError::InsufficientAttestations(
                quorum as u32,
                count as u32,
            ));
        }
        Ok(encode(&signatures).into())
    }

    fn is_attributable() -> bool {
        true
    }
}

fn import_attestation(attestation: &Attestation<Scheme>) -> Option<(u16, Signature)> {
    let signer = attestation.signer.get().try_into().ok()?;
    Some((signer, Signature(*attestation.signature.get()?)))
}

pub(super) fn import_proposal<D: Digest>(proposal: &simplex::Proposal<D>) -> Option<Proposal> {
    Some(Proposal {
        view: import_view(proposal.round)?,
        parent_view: proposal.parent.get(),
        block_hash: Hash(proposal.payload.as_ref().try_into().ok()?),
    })
}

/// Votes do not cover the engine's epoch, so only epoch 0 is valid.
fn import_view(round: Round) -> Option<u64> {
    (round.epoch() == Epoch::zero()).then(|| round.view().get())
}

fn import_subject<D: Digest>(subject: &Subject<'_, D>) -> Option<VoteSubject> {
    match subject {
        Subject::Notarize { proposal } => import_proposal(proposal).map(VoteSubject::Notarize),
        Subject::Nullify { round } => import_view(*round).map(VoteSubject::Nullify),
        Subject::Finalize { proposal } => import_proposal(proposal).map(VoteSubject::Finalize),
    }
}

pub(super) fn import_certificate<D: Digest>(
    subject: &Subject<'_, D>,
    signatures: &[u8],
) -> Option<QuorumCertificate> {
    Some(QuorumCertificate {
        subject: import_subject(subject)?,
        signatures: decode(signatures).ok()?,
    })
}

fn convert_view(view: u64) -> Round {
    Round::new(Epoch::zero(), View::new(view))
}

fn convert_proposal(proposal: Proposal) -> simplex::Proposal<blake3::Digest> {
    let (parent, payload) = (
        View::new(proposal.parent_view),
        blake3::Digest(proposal.block_hash.0),
    );
    simplex::Proposal::new(convert_view(proposal.view), parent, payload)
}

pub(super) fn convert_vote(signer: u16, vote: Vote) -> simplex::Vote<Scheme, blake3::Digest> {
    let attestation = Attestation {
        signer: Participant::new(signer.into()),
        signature: vote.signature.0.into(),
    };
    match vote.subject {
        VoteSubject::Notarize(proposal) => simplex::Vote::Notarize(simplex::Notarize {
            proposal: convert_proposal(proposal),
            attestation,
        }),
        VoteSubject::Nullify(view) => simplex::Vote::Nullify(simplex::Nullify {
            round: convert_view(view),
            attestation,
        }),
        VoteSubject::Finalize(proposal) => simplex::Vote::Finalize(simplex::Finalize {
            proposal: convert_proposal(proposal),
            attestation,
        }),
    }
}

pub(super) fn convert_certificate(
    source: &QuorumCertificate,
) -> simplex::Certificate<Scheme, blake3::Digest> {
    let certificate = Bytes::from(encode(&source.signatures));
    match source.subject {
        VoteSubject::Notarize(proposal) => {
            simplex::Certificate::Notarization(simplex::Notarization {
                proposal: convert_proposal(proposal),
                certificate,
            })
        }
        VoteSubject::Nullify(view) => simplex::Certificate::Nullification(simplex::Nullification {
            round: convert_view(view),
            certificate,
        }),
        VoteSubject::Finalize(proposal) => {
            simplex::Certificate::Finalization(simplex::Finalization {
                proposal: convert_proposal(proposal),
                certificate,
            })
        }
    }
}
