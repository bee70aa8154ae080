//! The verification of standalone shard certificates.

use rubicon_master::{Certificate, CertifiedHeader, Committees};
use rubicon_runtime::Priority;

use crate::machine::{action::Action, context::Context, event::ConsensusEvent};

/// Smaller jobs lose the gain of batch verification (`journal/shard-certificates.md`).
const MIN_CERTIFICATES_PER_JOB: usize = 4;
/// The number of Ed25519 signatures in a batch that take as long as one BLS certificate.
const SIGNATURES_PER_PAIRING: usize = 35;

/// Starts jobs, and returns their number. Each passes its valid certificates and the number of its
/// invalid ones to `create_event`. They use every compute thread, because the cores are idle at
/// this point of the tick and every payment waits for the result.
pub(super) fn verify_certificates(
    context: &mut Context,
    committees: &Committees,
    priority: Priority,
    certificates: &[CertifiedHeader],
    create_event: impl Fn(Vec<CertifiedHeader>, usize) -> ConsensusEvent + Copy + Send + 'static,
) -> usize {
    let job_length = certificates.len().div_ceil(context.thread_count);
    let chunks = certificates.chunks(job_length.max(MIN_CERTIFICATES_PER_JOB));
    for chunk in chunks.clone() {
        let signature_counts = chunk.iter().map(|certified| match &certified.certificate {
            Certificate::Ed25519 { signatures, .. } => signatures.len(),
            _ => SIGNATURES_PER_PAIRING,
        });
        context.push_action(Action::ChargeSignatureChecks(signature_counts.sum()));
        let (committees, chunk, count) = (committees.clone(), chunk.to_vec(), chunk.len());
        context.start_job(priority, move || {
            let valid = committees.retain_valid(chunk);
            let invalid_count = count - valid.len();
            create_event(valid, invalid_count)
        });
    }
    chunks.len()
}
