//! Keeps each `Submit` call within a proxy's limit on the size of a request body. No I/O.
//!
//! A proxy counts all messages of a call as one body, and resets the stream at its limit, which is
//! 1 MiB in a default nginx. A larger backlog would be resent and reset forever (`journal/decisions/api/proxies.md`).

use tonic::{Code, Status};

use crate::{ClientError, server::find_http2_error};

const MIN_CALL_BYTES: usize = 64 << 10;
/// A request can exceed its size by one payment.
const MARGIN_BYTES: usize = 16 << 10;
/// The limit doubles after this many full calls, because a reset can have other causes.
const CALLS_PER_INCREASE: u32 = 8;
/// Enough to halve any limit that results could not keep up with down to [`MIN_CALL_BYTES`].
const MAX_CONSECUTIVE_RESETS: u32 = 12;

#[derive(Debug, Default)]
pub(super) struct CallLimit {
    /// A power of two, as proxies' limits are. `None` until a call was reset.
    max_bytes: Option<usize>,
    sent_bytes: usize,
    full_call_count: u32,
    /// The resets since the last result.
    reset_count: u32,
}

impl CallLimit {
    pub fn start_call(&mut self) {
        if self.count_remaining_bytes() == 0 {
            self.full_call_count += 1;
            if self.full_call_count.is_multiple_of(CALLS_PER_INCREASE) {
                self.max_bytes = self.max_bytes.and_then(|bytes| bytes.checked_mul(2));
            }
        }
        self.sent_bytes = 0;
    }

    pub fn count_remaining_bytes(&self) -> usize {
        (self.max_bytes.unwrap_or(usize::MAX)).saturating_sub(self.sent_bytes + MARGIN_BYTES)
    }

    pub fn record_request(&mut self, byte_count: usize) {
        self.sent_bytes += byte_count;
    }

    pub fn record_result(&mut self) {
        self.reset_count = 0;
    }

    /// Lowers the limit if a proxy may have ended the call for its size.
    ///
    /// # Errors
    ///
    /// Returns the cause if no further call can succeed.
    pub fn apply_failure(&mut self, status: Status) -> Result<(), ClientError> {
        let is_large = self.sent_bytes > MIN_CALL_BYTES;
        if !(is_stream_reset(&status) || is_large && status.code() == Code::InvalidArgument) {
            let error = ClientError::from(status);
            return error.is_retryable().then_some(()).ok_or(error);
        }
        if is_large {
            self.max_bytes = Some(self.sent_bytes.next_power_of_two() / 2);
        }
        let sent_bytes = std::mem::take(&mut self.sent_bytes);
        (self.full_call_count, self.reset_count) = (0, self.reset_count + 1);
        if self.reset_count < MAX_CONSECUTIVE_RESETS {
            return Ok(());
        }
        let message = format!(
            "{} Submit calls were reset without a result, the last after {sent_bytes} bytes; if a proxy \
             finds the request body too large, raise its limit (client_max_body_size in nginx)",
            self.reset_count
        );
        Err(ClientError::new(Code::Unavailable, message))
    }
}

fn is_stream_reset(status: &Status) -> bool {
    find_http2_error(status).is_some_and(|error| error.is_reset() && error.is_remote())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_falls_below_a_refused_call_and_doubles_after_full_calls() {
        let mut limit = CallLimit::default();
        limit.record_request(1_500_000);
        limit.apply_failure(Status::invalid_argument("")).unwrap();
        let mut call_sizes = Vec::new();
        for _ in 0..=CALLS_PER_INCREASE {
            limit.start_call();
            call_sizes.push(limit.count_remaining_bytes() + MARGIN_BYTES);
            limit.record_request(limit.count_remaining_bytes());
        }
        assert_eq!(call_sizes, [&[1 << 20; 8][..], &[2 << 20]].concat());
    }

    #[test]
    fn unavailable_server_sets_no_limit_and_a_denial_is_returned() {
        let mut limit = CallLimit::default();
        limit.record_request(1_500_000);
        limit.apply_failure(Status::unavailable("")).unwrap();
        assert_eq!(limit.max_bytes, None);
        let error = limit.apply_failure(Status::permission_denied("HTTP 403"));
        assert_eq!(error.unwrap_err().message, "HTTP 403");
    }
}
