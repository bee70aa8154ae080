//! Sends one call to several servers in turn, without waiting long for a silent one.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;
use tonic::{Code, Response, Status};

use crate::{
    ClientError, READ_TIMEOUT,
    server::{Backoff, Server, Stub},
};

/// How long a call waits for one server before it also asks the next.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// How long a definite error or an incomplete response waits for the remaining servers.
const ALTERNATIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an answer without evidence waits for the remaining servers, which may have some.
pub(crate) const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// The calls to a list of servers, started in order.
pub(crate) struct HedgedCalls<'a, C, F> {
    remaining: std::slice::Iter<'a, Arc<Server>>,
    call: C,
    running: FuturesUnordered<F>,
}

impl<'a, C: Fn(Stub) -> F, F: Future> HedgedCalls<'a, C, F> {
    pub fn new(servers: &'a [Arc<Server>], call: C) -> Self {
        Self {
            remaining: servers.iter(),
            call,
            running: FuturesUnordered::new(),
        }
    }

    /// Returns the next outcome. `None` once every server has answered, or the last ones have been
    /// silent for `silence_timeout`.
    pub async fn receive_outcome(&mut self, silence_timeout: Duration) -> Option<F::Output> {
        for server in self.remaining.by_ref() {
            self.running.push((self.call)(server.get_call_stub()));
            if let Ok(outcome) = timeout(HEDGE_DELAY, self.running.next()).await {
                return outcome;
            }
        }
        timeout(silence_timeout, self.running.next()).await.ok()?
    }
}

/// Returns the first success, and repeats retryable failures until [`READ_TIMEOUT`]. Of the errors,
/// a definite one is preferred to a retryable one.
pub(crate) async fn call_any<T, F: Future<Output = Result<Response<T>, Status>>>(
    servers: &[Arc<Server>],
    call: impl Fn(Stub) -> F,
) -> Result<T, ClientError> {
    call_for_best(servers, call, |_| None::<()>).await
}

/// Like [`call_any`], but asks the remaining servers too if `measure_deficit` finds a response
/// incomplete. It returns the first complete response, or else the one with the least deficit.
pub(crate) async fn call_for_best<T, D: Ord, F: Future<Output = Result<Response<T>, Status>>>(
    servers: &[Arc<Server>],
    call: impl Fn(Stub) -> F,
    measure_deficit: impl Fn(&T) -> Option<D>,
) -> Result<T, ClientError> {
    repeat_attempts(servers, || async {
        let (mut calls, mut failure) = (HedgedCalls::new(servers, &call), describe_silence());
        let (mut incomplete, mut refusal_count) = (Vec::new(), 0);
        loop {
            let silence_timeout = match (incomplete.is_empty(), failure.is_retryable()) {
                (true, true) => READ_TIMEOUT,
                _ => ALTERNATIVE_TIMEOUT,
            };
            match calls.receive_outcome(silence_timeout).await {
                Some(Ok(response)) => match measure_deficit(response.get_ref()) {
                    None => return Ok(response.into_inner()),
                    Some(_) => incomplete.push(response.into_inner()),
                },
                Some(Err(status)) => {
                    let error = ClientError::from(status);
                    refusal_count += usize::from(!error.is_retryable());
                    if failure.is_retryable() {
                        failure = error;
                    }
                }
                None => {
                    // A server that has not answered may have what another one lacks.
                    if failure.code == Code::OutOfRange
                        && failure.resume_point.is_none()
                        && refusal_count < servers.len()
                    {
                        failure = describe_silence();
                    }
                    return incomplete
                        .into_iter()
                        .min_by_key(&measure_deficit)
                        .ok_or(failure);
                }
            }
        }
    })
    .await
}

/// Returns the first success of `call`, which verifies its response. An error is unproved, so it
/// is definite, or `OUT_OF_RANGE`, only if every server's is.
pub(crate) async fn call_for_evidence<T, F: Future<Output = Result<T, ClientError>>>(
    servers: &[Arc<Server>],
    call: impl Fn(Stub) -> F,
) -> Result<T, ClientError> {
    let (mut calls, mut errors) = (HedgedCalls::new(servers, call), Vec::new());
    while let Some(outcome) = calls
        .receive_outcome(if errors.is_empty() {
            READ_TIMEOUT
        } else {
            EVIDENCE_TIMEOUT
        })
        .await
    {
        match outcome {
            Ok(value) => return Ok(value),
            Err(error) => errors.push(error),
        }
    }
    errors.resize_with(servers.len(), describe_silence);
    let error = errors
        .into_iter()
        .min_by_key(|error| (!is_repeatable(error), error.code == Code::OutOfRange));
    Err(error.unwrap_or_else(describe_silence))
}

/// Repeats `attempt`, which calls `servers`, after retryable failures until [`READ_TIMEOUT`].
pub(crate) async fn repeat_attempts<T, F: Future<Output = Result<T, ClientError>>>(
    servers: &[Arc<Server>],
    attempt: impl Fn() -> F,
) -> Result<T, ClientError> {
    let mut last_error = describe_silence();
    let attempts = async {
        let mut backoff = Backoff::default();
        loop {
            match attempt().await {
                Err(error) if is_repeatable(&error) => last_error = error,
                outcome => return outcome,
            }
            backoff.wait().await;
        }
    };
    timeout(READ_TIMEOUT, attempts).await.unwrap_or_else(|_| {
        let url = servers.first().map_or("", |server| &server.url);
        let message = format!("{url} did not answer within {READ_TIMEOUT:?}: {last_error}");
        Err(ClientError::new(Code::Unavailable, message))
    })
}

/// Repeating a call that reached a limit would only add load.
fn is_repeatable(error: &ClientError) -> bool {
    error.is_retryable() && error.code != Code::ResourceExhausted
}

pub(crate) fn describe_silence() -> ClientError {
    ClientError::new(Code::Unavailable, "no response")
}
