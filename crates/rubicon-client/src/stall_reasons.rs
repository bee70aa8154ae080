//! Asks the servers why the chain makes no blocks.

use std::time::Duration;

use futures::{StreamExt, stream};

use crate::{Client, proto::GetStallReasonsRequest};

const MAX_CONCURRENT_CALLS: usize = 4;
const MAX_RESPONSE_BYTES: usize = 64 << 10;
const TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Why validators wait or have halted, according to the first server that responds within 2 s.
    /// The sentences are for diagnosis: nothing proves them.
    pub async fn fetch_stall_reasons(&self) -> Vec<String> {
        let calls = Vec::from_iter(self.list_master_sources().iter().map(|server| {
            let mut stub = server
                .get_call_stub()
                .max_decoding_message_size(MAX_RESPONSE_BYTES);
            async move { stub.get_stall_reasons(GetStallReasonsRequest {}).await }
        }));
        let mut responses = stream::iter(calls).buffer_unordered(MAX_CONCURRENT_CALLS);
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        while let Ok(Some(response)) = tokio::time::timeout_at(deadline, responses.next()).await {
            if let Ok(response) = response {
                let reasons = response.get_ref().reasons.iter();
                return reasons
                    .map(|reason| reason.replace(char::is_control, " "))
                    .collect();
            }
        }
        Vec::new()
    }
}
