//! The survey by which a starting validator bounds the votes that its disk may have lost.
//!
//! To vote in a view, a validator needs a certificate from the view before or from the previous
//! term. A quorum signed that certificate, so a quorum, less this validator, includes a peer
//! that has reached the certificate's view.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rubicon_master::{QuorumCertificate, VoteSubject};

use super::{
    Event, Validator,
    journal::{Recovery, compute_entered_view},
};
use crate::message::{PEER_CHANNEL, PeerRequest, SurveyResponse};

/// The number of each peer's latest votes that a validator keeps for that peer's next survey.
pub(super) const MAX_REMEMBERED_VOTES: usize = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the survey waits for the remaining peers once a quorum has responded.
const GRACE_PERIOD: Duration = Duration::from_millis(150);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than a leader change, so that it suggests that the others lack a quorum.
const STALL_TIMEOUT_MS: u64 = 1_500;
/// Applies instead while a quorum of the others claims to vote, which a faulty one may not do.
const QUORUM_STALL_TIMEOUT_MS: u64 = 5_000;

/// The verified content of a quorum's responses.
pub(super) struct Survey {
    /// The highest view that this validator or a peer has provably entered.
    pub highest_view: u64,
    /// The highest finalization and the entry certificate of `highest_view`, if they are news.
    pub certificates: Vec<QuorumCertificate>,
    /// This validator's own votes.
    pub votes: Vec<VoteSubject>,
    /// Whether the log is undamaged and had reached `highest_view` by itself.
    pub is_log_current: bool,
    /// Whether the others are stalled, and need this validator.
    pub is_stalled: bool,
}

/// Starts surveying the peers, until the validator votes.
pub(super) fn start_survey(validator: &Arc<Validator>, recovery: &Recovery) {
    let view = recovery.entered_view.max(1);
    let finalized_view = (recovery.find_finalization()).map_or(0, |entry| entry.subject.view());
    let trusted_view = recovery.trusted_view;
    let runtime = &validator.node().runtime;
    let validator = Arc::clone(validator);
    runtime.spawn("master_survey", async move {
        while !validator.is_voting() {
            let responses = collect_responses(&validator, view, finalized_view).await;
            let is_stalled = detect_stall(&validator, &responses).await;
            let responses = responses.into_values().collect();
            let survey = summarize_responses(&validator, responses, view, trusted_view, is_stalled);
            validator.send_event(Event::SurveyCompleted(survey));
            validator.node().runtime.sleep(STALL_CHECK_INTERVAL).await;
        }
    });
}

/// Retries until the responders and this validator are a quorum.
async fn collect_responses(
    validator: &Validator,
    view: u64,
    finalized_view: u64,
) -> BTreeMap<u16, SurveyResponse> {
    let node = validator.node();
    let request_survey = |peer: u16, delay: Duration| async move {
        node.runtime.sleep(delay).await;
        let request = PeerRequest::Survey {
            view,
            finalized_view,
        };
        let response = node.request(peer, PEER_CHANNEL, request, REQUEST_TIMEOUT);
        (peer, response.await)
    };
    let mut requests: FuturesUnordered<_> = (0..node.validator_nodes.len() as u16)
        .filter(|&peer| peer != validator.index)
        .map(|peer| request_survey(peer, Duration::ZERO))
        .collect();
    let mut responses = BTreeMap::new();
    while responses.len() + 1 < node.verifier.quorum()
        && let Some((peer, response)) = requests.next().await
    {
        match response {
            Some(response) => drop(responses.insert(peer, response)),
            None => requests.push(request_survey(peer, RETRY_INTERVAL)),
        }
    }
    let collect_remaining = async {
        while let Some((peer, response)) = requests.next().await {
            responses.extend(response.map(|response| (peer, response)));
        }
    };
    node.runtime.timeout(GRACE_PERIOD, collect_remaining).await;
    responses
}

/// Whether at least one honest peer reports a stall that needs this validator's vote to end. That
/// nullify vote may contradict a forgotten finalize vote, so the others get the first chance.
async fn detect_stall(validator: &Validator, responses: &BTreeMap<u16, SurveyResponse>) -> bool {
    let node = validator.node();
    let quorum = node.verifier.quorum();
    let is_stalled_for = |duration_ms: u64| {
        let stalled = (responses.values()).filter(|response| response.stalled_ms >= duration_ms);
        stalled.count() > node.validator_nodes.len() - quorum
    };
    if responses.is_empty() || is_stalled_for(QUORUM_STALL_TIMEOUT_MS) {
        return true;
    }
    if !is_stalled_for(STALL_TIMEOUT_MS) {
        return false;
    }
    let probes = (responses.keys())
        .map(|&peer| node.request(peer, PEER_CHANNEL, PeerRequest::Probe, STALL_CHECK_INTERVAL));
    let voters = join_all(probes)
        .await
        .into_iter()
        .filter(|is_voting| *is_voting == Some(true));
    voters.count() < quorum
}

fn summarize_responses(
    validator: &Validator,
    responses: Vec<SurveyResponse>,
    view: u64,
    trusted_view: u64,
    is_stalled: bool,
) -> Survey {
    let node = validator.node();
    let mut candidates: Vec<&QuorumCertificate> = (responses.iter())
        .flat_map(|response| response.certificates.iter().take(2))
        .collect();
    candidates.sort_by_key(|certificate| Reverse(compute_entered_view(&certificate.subject)));
    let is_valid = |certificate: &&QuorumCertificate| node.verifier.verify_certificate(certificate);
    let entry = candidates.iter().copied().find(is_valid);
    let finalization = (candidates.iter().copied())
        .filter(|certificate| matches!(certificate.subject, VoteSubject::Finalize(_)))
        .find(is_valid);
    let highest_view = entry.map_or(view, |entry| compute_entered_view(&entry.subject).max(view));

    let mut votes = Vec::new();
    for vote in
        (responses.iter()).flat_map(|response| response.votes.iter().take(MAX_REMEMBERED_VOTES))
    {
        if !votes.contains(&vote.subject)
            && (node.verifier).verify_votes(&vote.subject, &[(validator.index, vote.signature)])
        {
            votes.push(vote.subject);
        }
    }

    Survey {
        highest_view,
        certificates: finalization.into_iter().chain(entry).cloned().collect(),
        votes,
        is_log_current: highest_view == trusted_view,
        is_stalled,
    }
}
